//! A statement that reads for longer than the shards remember its epoch, while others rewrite all that it reads.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::stage::Stage;

const STEPS: usize = 400;

/// Each thread names the next as its author, so this takes a round trip for each of them. All have one score.
const WALK: &str = "WITH RECURSIVE walk AS (SELECT id, author, score FROM threads WHERE id = 1 \
    UNION ALL SELECT t.id, t.author, t.score FROM walk w JOIN threads t ON t.id = w.author)";

/// Runs `script` while every thread's score is raised again and again, in rounds.
async fn beside_large_writes(script: &str) -> (Stage, String) {
    let mut layout = Layout { replicas: 1, shards: 6, ..Layout::default() };
    let naming = &mut layout.config.cluster.epochs.naming;
    *naming = naming.in_rounds_of(32);
    let (stage, is_over) = (Stage::with(layout).await, Cell::new(false));
    let fill = format!("INSERT INTO threads SELECT n, n + 1, 0 FROM generate_series(1, {STEPS}) n");
    stage.run(&fill).await;
    stage.run("INSERT INTO users VALUES (1, 'ann'), (2, 'bob')").await;
    let delay = Duration::from_millis(25);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    let write = async {
        while !is_over.get() {
            stage.on(1, "UPDATE threads SET score = score + 1").await;
            sleep(Duration::from_millis(500)).await;
        }
    };
    let read = async {
        sleep(Duration::from_secs(2)).await;
        let began = Instant::now();
        let shown = stage.run_at_length(&format!("SET statement_timeout = '90s'; {script}")).await;
        assert!(began.elapsed() > Duration::from_secs(12), "it took only {:?}", began.elapsed());
        is_over.set(true);
        shown
    };
    let ((), shown) = tokio::join!(biased; write, read);
    (stage, shown)
}

#[tokio::test(start_paused = true)]
async fn a_long_query_is_of_one_epoch_alone_and_in_a_transaction() {
    let query = format!(
        "{WALK} SELECT count(*), count(DISTINCT score), \
         (SELECT count(*) FROM threads WHERE score = (SELECT min(score) FROM walk)) FROM walk"
    );
    for before in ["", "BEGIN; INSERT INTO users VALUES (3, 'cy');"] {
        let (_, shown) = beside_large_writes(&format!("{before} {query}")).await;
        assert_eq!(shown, format!("{STEPS},1,{STEPS}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_with_a_long_search_ends_alone_and_in_a_transaction() {
    let delete =
        format!("DELETE FROM users WHERE id = ({WALK} SELECT count(DISTINCT score) FROM walk)");
    for script in [delete.clone(), format!("BEGIN; {delete}; COMMIT")] {
        let (stage, _) = beside_large_writes(&script).await;
        assert_eq!(stage.run("SELECT name FROM users").await, "bob");
    }
}
