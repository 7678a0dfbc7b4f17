//! A `UNIQUE` that is added to a large table, whose claims are made in bulk while nobody writes it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::memory::Conditions;
use tributary_sim::Layout;
use tributary_value::SqlState;

use crate::stage::Stage;

const ROWS: u64 = 10_000;
const ADD: &str = "ALTER TABLE users ADD UNIQUE (name)";
const MS: Duration = Duration::from_millis(1);

async fn with_users() -> Stage {
    let mut layout = Layout { replicas: 1, shards: 2, ..Layout::default() };
    let naming = &mut layout.config.cluster.epochs.naming;
    *naming = naming.in_rounds_of(128);
    let stage = Stage::with(layout).await;
    stage
        .run(&format!("INSERT INTO users SELECT n, n::text FROM generate_series(1, {ROWS}) n"))
        .await;
    stage.fleet.network.set_conditions(Conditions { delay: 2 * MS, ..Conditions::default() });
    stage
}

/// How many of the first names a new row can have.
async fn free_names(stage: &Stage) -> String {
    let all = format!("SELECT -n, n::text FROM generate_series(1, {ROWS}) n");
    stage.run(&format!("INSERT INTO users {all} ON CONFLICT DO NOTHING")).await;
    stage.run("SELECT count(*) FROM users WHERE id < 0").await
}

#[tokio::test(start_paused = true)]
async fn most_claims_of_a_quiet_table_are_one_write() {
    let stage = with_users().await;
    let before = stage.total("tributary_writes_total");
    stage.run(ADD).await;
    let writes = stage.total("tributary_writes_total") - before;
    assert!(writes < 12, "{writes} writes, where batches alone take 20");
    assert_eq!(free_names(&stage).await, "0");
}

#[tokio::test(start_paused = true)]
async fn a_writer_hardly_waits_whenever_it_comes_and_leaves_no_claim_behind() {
    for after in [0, 20, 60, 120] {
        let stage = with_users().await;
        let write = async {
            while stage.total("tributary_locks") < 2 {
                sleep(MS).await;
            }
            sleep(after * MS).await;
            let (began, ids) = (Instant::now(), Vec::from_iter((1..=40).map(|it| it.to_string())));
            stage.on(1, &format!("DELETE FROM users WHERE id IN ({})", ids.join(", "))).await;
            assert!(began.elapsed() < 150 * MS, "{:?} after {after} ms", began.elapsed());
        };
        tokio::join!(biased; stage.run(ADD), write);
        assert_eq!(free_names(&stage).await, "40", "after {after} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_is_found_wherever_it_is() {
    let stage = with_users().await;
    for id in 2..=5 {
        stage.run(&format!("UPDATE users SET name = '{}' WHERE id = {id}", id + 100)).await;
        let error = stage.try_on(0, ADD).await.unwrap_err();
        assert_eq!(error.state, SqlState::UNIQUE_VIOLATION, "{error}");
        stage.run(&format!("UPDATE users SET name = '{id}' WHERE id = {id}")).await;
    }
}
