//! `--accept-data-loss` loses no more than was agreed to.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::ShardId;
use tributary_sim::Layout;
use tributary_value::SqlState;

use crate::histories::boot_all;
use crate::losses::{holders, restart_all};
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
    leave_the_flag_on(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_remembers_being_told_that_the_flag_is_spent() {
    leave_the_flag_on(true).await;
}

async fn leave_the_flag_on(replaces_a_disk: bool) {
    let mut stage = stage().await;
    (1..3).for_each(|node| stage.fleet.empty_disk(node));
    restart_all(&mut stage, true).await;
    if replaces_a_disk {
        stage.fleet.empty_disk(0);
        boot_all(&stage.fleet).await;
    }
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

#[tokio::test(start_paused = true)]
async fn numbers_that_fitted_an_integer_still_do_after_an_accepted_loss() {
    for (options, ty) in [
        ("INCREMENT 50", "int"),
        ("INCREMENT -50", "int"),
        ("START 2000000000", "int"),
        ("START 2147483640", "bigint"),
        ("START 5000000000", "bigint"),
    ] {
        let mut stage = stage().await;
        stage.run(&format!("CREATE SEQUENCE q {options}")).await;
        sleep(SECOND).await;
        let draw =
            |count| format!("SELECT max(abs(nextval('q')::{ty})) FROM generate_series(1, {count})");
        let given: u64 = run_past_the_first(&stage, &draw(10_000)).await.parse().unwrap();
        (1..3).for_each(|node| stage.fleet.empty_disk(node));
        restart_all(&mut stage, true).await;
        assert!(stage.run(&draw(1)).await.parse::<u64>().unwrap() > given, "{options}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flag_is_spent_although_a_node_stays_down() {
    let mut stage = Stage::with(Layout { nodes: 8, shards: 1, ..Layout::default() }).await;
    let [first, second, third] = holders(&stage, ShardId(1))[..] else { panic!("it has three") };
    let absent = (5..8).find(|it| ![first, second, third].contains(it)).unwrap();
    stage.fleet.discard(absent);
    sleep(5 * SECOND).await;
    restart_all(&mut stage, true).await;

    let fleet = &stage.fleet;
    fleet.kill(first);
    sleep(3 * SECOND).await;
    stage.on(second, "INSERT INTO users VALUES (1, 'kept')").await;
    let unmounted = [second, third].map(|node| (node, fleet.copy_disk(node)));
    [second, third].into_iter().for_each(|node| fleet.empty_disk(node));
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    sleep(30 * SECOND).await;
    assert!(!fleet.is_up(first), "it went on without the row");
    unmounted.into_iter().for_each(|(node, disk)| fleet.swap_disk(node, disk));
    boot_all(fleet).await;
    stage.expect("SELECT name FROM users", "kept").await;
}

/// The sequencer keeps its majority, and so the token's epoch.
#[tokio::test(start_paused = true)]
async fn the_token_of_a_write_that_a_shard_has_lost_is_refused() {
    let mut stage = Stage::with(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
    let holders = holders(&stage, ShardId(1));
    stage.fleet.kill(holders[0]);
    sleep(3 * SECOND).await;
    let write = |id| format!("INSERT INTO users VALUES ({id}, 'a'); SHOW tributary.token");
    let read = |token| format!("SET tributary.token = '{token}'; SELECT id FROM users");
    let lost = read(stage.on(holders[1], &write(1)).await);
    holders[1..].iter().for_each(|node| stage.fleet.empty_disk(*node));
    for accepts_loss in [true, false] {
        restart_all(&mut stage, accepts_loss).await;
        let refusal = stage.try_on(0, &lost).await.unwrap_err();
        assert_eq!(refusal.state, SqlState::INVALID_PARAMETER_VALUE);
    }
    assert_eq!(stage.on(1, &read(stage.run(&write(2)).await)).await, "2");
}

/// An open bug, in docs/known-issues.md. Nothing that is left says in which epoch the lost entries began.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "its token is refused")]
async fn the_token_of_a_write_that_outlived_a_loss_is_taken() {
    let mut stage = Stage::with(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
    let holders = holders(&stage, ShardId(1));
    let token = stage.run("INSERT INTO users VALUES (1, 'kept'); SHOW tributary.token").await;
    sleep(SECOND).await;
    stage.fleet.kill(holders[0]);
    sleep(3 * SECOND).await;
    stage.on(holders[1], "INSERT INTO users VALUES (2, 'lost')").await;
    holders[1..].iter().for_each(|node| stage.fleet.empty_disk(*node));
    restart_all(&mut stage, true).await;
    stage.expect("SELECT name FROM users", "kept").await;
    let read = format!("SET tributary.token = '{token}'; SELECT name FROM users");
    assert_eq!(stage.try_on(0, &read).await.expect("its token is refused"), "kept");
}

/// Only the first node keeps its process, and so the flag. If it still accepted a loss, sequences would skip for that.
#[tokio::test(start_paused = true)]
async fn a_flag_that_is_spent_no_longer_holds_on_a_node_that_runs_on() {
    let mut stage = stage().await;
    restart_all(&mut stage, true).await;
    stage.fleet.layout.config.replicas.accepts_loss = false;
    let old = [1, 2].map(|node| (node, stage.fleet.copy_disk(node)));
    let draw = async || stage.run("SELECT nextval('s')").await.parse::<u64>().unwrap();
    let before = draw().await;
    sleep(SECOND).await;
    old.into_iter().for_each(|(node, disk)| stage.fleet.swap_disk(node, disk));
    boot_all(&stage.fleet).await;
    assert!(draw().await - before < 100_000_000);
}

#[tokio::test(start_paused = true)]
async fn a_needless_flag_in_a_healthy_cluster_refuses_no_token() {
    let mut stage = stage().await;
    stage.run("INSERT INTO users VALUES (1, 'kept')").await;
    stage.fleet.layout.config.replicas.accepts_loss = true;
    stage.fleet.stop(2).await;
    boot_all(&stage.fleet).await;
    stage.expect("SELECT name FROM users", "kept").await;
}
