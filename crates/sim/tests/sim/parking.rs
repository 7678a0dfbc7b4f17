//! A result that is parked is caught up for its reader, whatever other results are waiting for.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::stage::{EVICTIONS, Stage};

const MS: Duration = Duration::from_millis(1);
const NAME: &str =
    "SELECT max(u.name) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";

/// Every write parks the results that it touches. Each shard is on one node, and nothing is mirrored.
fn always_parked() -> Layout {
    let mut layout = Layout { replicas: 1, shards: 3, ..Layout::default() };
    (layout.config.lookup_memory, layout.config.eager_results) = (0, 0);
    layout
}

fn name(thread: i32) -> String {
    NAME.replace("$1", &thread.to_string())
}

/// Each result has to look up a voter of its own, and together they wait for seconds. Their owners'
/// answers are late too, and the reader's node has room for only half as many fills.
#[tokio::test(start_paused = true)]
async fn results_that_catch_up_at_once_do_not_cost_each_other_their_places() {
    const THREADS: i32 = 1200;
    let (stage, all) =
        (&Stage::with(always_parked()).await, format!("generate_series(1, {THREADS}) n"));
    stage.run(&format!("INSERT INTO users SELECT n + 1, 'u' || n FROM {all}")).await;
    stage.run(&format!("CREATE CACHE c AS {NAME}")).await;
    for thread in (1..=THREADS).flat_map(|thread| [thread; 3]) {
        assert_eq!(stage.run(&name(thread)).await, "null");
    }
    stage.run(&format!("INSERT INTO votes SELECT n, n + 1 FROM {all}")).await;
    sleep(1000 * MS).await;
    stage.fleet.network.set_conditions(Conditions { delay: 120 * MS, ..Conditions::default() });
    let read = async |thread| assert_eq!(stage.run(&name(thread)).await, format!("u{thread}"));
    join_all((1..=THREADS).map(read)).await;
    sleep(5000 * MS).await;
    assert_eq!(stage.total(EVICTIONS), 0);
}

/// Its changes are at hand, but the maintainer is busy for longer than a reader waits before it fills.
#[tokio::test(start_paused = true)]
async fn a_parked_result_is_answered_when_its_fill_needs_a_shard_that_is_lost() {
    let mut layout = always_parked();
    layout.config.thresholds.before_steps = 60 * MS;
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(1, 12) n").await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(1, 12) n").await;
    stage.run(&format!("CREATE CACHE c AS {NAME}")).await;
    for _ in 0..200 {
        stage.expect(&name(1), "a").await;
        sleep(5 * MS).await;
    }
    stage.fleet.kill(2);
    sleep(5000 * MS).await;
    let mut writes = 0;
    for id in 1..=12 {
        let new = format!("b{}", 10 + id);
        if stage
            .try_on(0, &format!("UPDATE users SET name = '{new}' WHERE id = {id}"))
            .await
            .is_ok()
        {
            stage.expect(&name(1), &new).await;
            writes += 1;
        }
    }
    assert!((1..12).contains(&writes), "{writes} of the users are on the other shards");
}

/// Each name is over a megabyte once it has been repeated.
const DIGEST: &str = "SELECT count(*), max(length(repeat(u.name, 1000000))) \
    FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";

#[tokio::test(start_paused = true)]
async fn a_result_whose_changes_are_too_much_work_is_computed_afresh_in_its_place() {
    for (eager_results, voters) in [(24, 20), (0, 100)] {
        let mut layout = Layout { nodes: 1, replicas: 1, ..Layout::default() };
        layout.config.eager_results = eager_results;
        let (stage, digest) = (Stage::with(layout).await, DIGEST.replace("$1", "1"));
        stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(0, 100) n").await;
        stage.run(&format!("INSERT INTO votes VALUES (1, 0); CREATE CACHE c AS {DIGEST}")).await;
        for _ in 0..30 {
            stage.expect(&digest, "1,1000000").await;
            sleep(5 * MS).await;
        }
        stage
            .run(&format!("INSERT INTO votes SELECT 1, n FROM generate_series(1, {voters}) n"))
            .await;
        stage.expect_resident(&digest, &format!("{},1000000", voters + 1)).await;
        // It hears of the keys that it has taken up, and of those that it had.
        stage
            .run("UPDATE users SET name = 'ab' WHERE id = 7; DELETE FROM users WHERE id = 0")
            .await;
        stage.expect_resident(&digest, &format!("{voters},2000000")).await;
        assert_eq!(stage.total(EVICTIONS), 0);
    }
}
