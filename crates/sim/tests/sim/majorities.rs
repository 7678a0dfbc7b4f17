//! A majority that is alive serves again while a machine is missing: by itself where that is safe
//! against an old disk, and otherwise on an operator's word.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::{NodeId, ShardId};
use tributary_sim::Layout;

use crate::stage::Stage;

const LONG: Duration = Duration::from_secs(20);
const COUNT: &str = "SELECT count(*) FROM users";

/// Enough rows to reach every shard.
async fn insert(stage: &Stage, node: usize, batch: usize) {
    for id in 20 * batch..20 * (batch + 1) {
        stage.on(node, &format!("INSERT INTO users VALUES ({id}, 'a')")).await;
    }
}

fn safe_to_stop(stage: &Stage, asked: usize) -> Vec<NodeId> {
    stage.fleet.node(asked).unwrap().cluster.status().safe_to_stop().into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn a_clean_restart_beside_a_dead_node_needs_no_operator_whatever_the_disk() {
    for turn in 0..6 {
        let (stage, [stayer, restarted, dead]) =
            (Stage::new().await, [0, 1, 2].map(|it| (it + turn) % 3));
        let fleet = &stage.fleet;
        assert_eq!(safe_to_stop(&stage, stayer).len(), 3);
        fleet.kill(dead);
        sleep(Duration::from_secs(3)).await;
        insert(&stage, stayer, 0).await;
        assert_eq!(safe_to_stop(&stage, stayer), []);
        fleet.stop(restarted).await;
        if turn >= 3 {
            fleet.empty_disk(restarted);
        }
        sleep(LONG).await;
        fleet.boot(restarted);
        sleep(Duration::from_secs(3)).await;
        insert(&stage, restarted, 1).await;
        fleet.boot(dead);
        fleet.until_healthy().await;
        stage.expect(COUNT, "40").await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_the_nodes_that_came_back_serve_on_the_operators_word() {
    for (nodes, missing) in [(3, 0), (5, 4), (5, 1), (9, 2)] {
        let stage = Stage::with(Layout { nodes, shards: 2 * nodes, ..Layout::default() }).await;
        let fleet = &stage.fleet;
        insert(&stage, 0, 0).await;
        (0..nodes).for_each(|node| fleet.cut_power(node));
        (0..nodes).filter(|node| *node != missing).for_each(|node| fleet.boot(node));
        sleep(LONG).await;
        assert!(fleet.nodes().is_empty());

        let asked = if missing == nodes - 1 { 0 } else { nodes - 1 };
        let outcome = fleet.resume_service(asked).await.unwrap();
        assert!(outcome.waiting.is_empty() && outcome.missing == [fleet.address(missing)]);
        insert(&stage, asked, 1).await;
        stage.expect(COUNT, "40").await;
        fleet.boot(missing);
        fleet.until_healthy().await;
        stage.expect(COUNT, "40").await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_operators_word_is_not_taken_for_an_empty_disk() {
    let stage = Stage::new().await;
    let fleet = &stage.fleet;
    fleet.network.isolate(&fleet.address(0));
    sleep(Duration::from_secs(3)).await;
    insert(&stage, 1, 0).await;
    fleet.kill(2);
    fleet.empty_disk(1);
    fleet.network.heal();
    fleet.boot(1);
    let outcome = fleet.resume_service(0).await.unwrap();
    assert!(outcome.waiting[&fleet.address(1)][0].contains("has lost data"), "{outcome:?}");
    fleet.boot(2);
    fleet.until_healthy().await;
    stage.expect(COUNT, "20").await;
}

/// The power fails at each moment of a split in turn. At some, the survivors have the split in
/// their logs, and no trace yet of the shard that it makes.
#[tokio::test(start_paused = true)]
async fn the_operators_word_is_taken_for_a_shard_that_was_being_born() {
    for millis in (0..120).step_by(4) {
        let stage = Stage::new().await;
        let fleet = &stage.fleet;
        insert(&stage, 0, 0).await;
        (0..3).for_each(|node| fleet.slow_disk(node, Duration::from_millis(5)));
        let (operator, asked) = (fleet.network.start("splitter"), fleet.address(0));
        let split = tributary_fleet::split(&operator, &asked, ShardId(1));
        _ = tokio::time::timeout(Duration::from_millis(millis), split).await;
        (0..3).for_each(|node| fleet.cut_power(node));
        (0..2).for_each(|node| fleet.boot(node));
        sleep(Duration::from_secs(3)).await;

        let outcome = fleet.resume_service(0).await.unwrap();
        assert!(outcome.waiting.is_empty(), "after {millis} ms: {outcome:?}");
        insert(&stage, 0, 1).await;
        stage.expect(COUNT, "40").await;
    }
}
