//! `--accept-data-loss` loses no more than was agreed to.

use std::time::Duration;

use tokio::time::sleep;
use tributary_sim::Layout;

use crate::histories::boot_all;
use crate::losses::restart_all;
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);

async fn stage() -> Stage {
    let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
    stage.run("CREATE SEQUENCE s").await;
    sleep(SECOND).await;
    stage
}

/// Only nodes 1 and 2 get to know of it.
async fn run_past_the_first(stage: &Stage, script: &str) -> String {
    stage.fleet.kill(0);
    sleep(3 * SECOND).await;
    stage.on(1, script).await
}

#[tokio::test(start_paused = true)]
async fn a_flag_that_was_left_on_accepts_no_later_loss() {
    let mut stage = stage().await;
    (1..3).for_each(|node| stage.fleet.empty_disk(node));
    restart_all(&mut stage, true).await;
    run_past_the_first(&stage, "INSERT INTO users VALUES (1, 'kept')").await;
    let fleet = &stage.fleet;
    let unmounted = [1, 2].map(|node| (node, fleet.copy_disk(node)));
    (1..3).for_each(|node| fleet.empty_disk(node));
    (0..3).for_each(|node| fleet.boot(node));
    sleep(30 * SECOND).await;
    assert!(fleet.nodes().is_empty(), "it went on without the row");
    unmounted.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
    boot_all(fleet).await;
    stage.expect("SELECT name FROM users", "kept").await;
}

#[tokio::test(start_paused = true)]
async fn no_number_is_given_again_after_an_accepted_loss() {
    let mut stage = stage().await;
    let draw = "SELECT max(nextval('s')) FROM generate_series(1, 100000)";
    let given: u64 = run_past_the_first(&stage, draw).await.parse().unwrap();
    (1..3).for_each(|node| stage.fleet.empty_disk(node));
    restart_all(&mut stage, true).await;
    assert!(stage.run("SELECT nextval('s')::int").await.parse::<u64>().unwrap() > given);
}
