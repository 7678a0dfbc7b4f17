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
pub async fn insert(stage: &Stage, node: usize, batch: usize) {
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

/// The sequencer calls a node up once its replicas have caught up, which may be before it takes clients.
/// `resume` returns as soon as an inquiry finds nobody waiting, so one is made in every millisecond.
#[tokio::test(start_paused = true)]
async fn resume_waits_until_every_node_takes_clients() {
    for (shards, missing) in [1, 2, 6].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let stage = Stage::with(Layout { nodes: 6, shards, ..Layout::default() }).await;
        let fleet = &stage.fleet;
        insert(&stage, 0, 0).await;
        (0..6).for_each(|node| fleet.cut_power(node));
        (0..6).filter(|node| *node != missing).for_each(|node| fleet.boot(node));
        sleep(Duration::from_millis(500)).await;

        let (operator, asked) = (fleet.network.start("inquirer"), fleet.address(3));
        let inquiring = async {
            while !tributary_fleet::inquire(&operator, &asked).await.unwrap().waiting.is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            fleet.nodes().len()
        };
        let both = async { tokio::join!(fleet.resume_service(3), inquiring) };
        let (outcome, serving) = tokio::time::timeout(LONG, both).await.unwrap();
        assert!(outcome.unwrap().waiting.is_empty());
        assert_eq!(serving, 5, "of {shards} shards, and without node {missing}");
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

/// The sequencer's leader first.
pub fn by_rank(stage: &Stage) -> Vec<usize> {
    let sequencer = stage.fleet.membership().unwrap().sequencer().clone();
    let mut voters = sequencer.replicas;
    voters.sort_by_key(|voter| Some(*voter) != sequencer.leader);
    voters.into_iter().map(|voter| stage.fleet.machine_of(voter).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn the_sequencer_survives_as_many_deaths_as_a_shard() {
    let stage = Stage::with(Layout { nodes: 9, replicas: 7, ..Layout::default() }).await;
    by_rank(&stage).into_iter().take(3).for_each(|node| stage.fleet.kill(node));
    sleep(Duration::from_secs(5)).await;
    let survivor = (0..9).find(|node| stage.fleet.node(*node).is_some()).unwrap();
    insert(&stage, survivor, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_shrank_to_four_takes_a_clean_restart_beside_a_dead_node() {
    let stage = Stage::with(Layout { nodes: 5, shards: 5, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    tributary_fleet::drain(&operator, &fleet.address(0), NodeId(5)).await.unwrap();
    fleet.stop(4).await;
    sleep(Duration::from_secs(4)).await;
    let [leader, dead, restarted, ..] = by_rank(&stage)[..] else { panic!("too few voters") };
    fleet.kill(dead);
    sleep(Duration::from_secs(3)).await;
    fleet.stop(restarted).await;
    sleep(Duration::from_secs(1)).await;
    fleet.boot(restarted);
    sleep(LONG).await;
    insert(&stage, leader, 0).await;
}

/// The node that is away gets its parent as a snapshot, and so never applies the split.
#[tokio::test(start_paused = true)]
async fn a_shard_that_was_split_off_while_a_node_was_away_outlives_another() {
    for restarts in [false, true] {
        let mut layout = Layout { shards: 1, ..Layout::default() };
        (layout.config.replicas.flush_bytes, layout.config.replicas.retained_bytes) = (1024, 1024);
        let stage = Stage::with(layout).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
        fleet.network.isolate(&fleet.address(2));
        sleep(Duration::from_secs(3)).await;
        tributary_fleet::split(&operator, &fleet.address(1), ShardId(1)).await.unwrap();
        for batch in 0..10 {
            insert(&stage, 1, batch).await;
        }
        fleet.kill(0);
        if restarts {
            fleet.kill(2);
            fleet.boot(2);
        }
        fleet.network.heal();
        sleep(LONG).await;
        if restarts {
            let outcome = fleet.resume_service(1).await.unwrap();
            assert!(outcome.waiting.is_empty(), "{outcome:?}");
        }
        insert(&stage, 1, 10).await;
        stage.expect(COUNT, "220").await;
    }
}

/// The third node has the longest log, answers the survey, and dies at one moment after another.
#[tokio::test(start_paused = true)]
async fn the_operators_word_is_taken_although_a_dead_node_had_answered() {
    for millis in [2, 5, 10, 20, 40, 80] {
        let stage = Stage::new().await;
        let fleet = &stage.fleet;
        let [leader, first, second] = by_rank(&stage)[..] else { panic!("not three voters") };
        [first, second].into_iter().for_each(|node| fleet.kill(node));
        let ddl = stage.try_on(leader, "CREATE TABLE late (id int PRIMARY KEY)");
        _ = tokio::time::timeout(Duration::from_millis(200), ddl).await;
        fleet.kill(leader);
        [first, second].into_iter().for_each(|node| fleet.boot(node));
        sleep(Duration::from_secs(1)).await;
        // It cannot save a vote in that time.
        fleet.slow_disk(leader, Duration::from_secs(1));
        fleet.boot(leader);
        sleep(Duration::from_millis(millis)).await;
        fleet.kill(leader);
        let outcome = fleet.resume_service(first).await.unwrap();
        assert!(outcome.waiting.is_empty(), "after {millis} ms: {outcome:?}");
        insert(&stage, first, 0).await;
    }
}

/// The emptied disk is given the leader's entries, but cannot recover, and then restarts.
#[tokio::test(start_paused = true)]
async fn the_operators_word_is_not_taken_for_a_disk_that_is_half_refilled() {
    let stage = Stage::new().await;
    let fleet = &stage.fleet;
    let [leader, emptied, laggard] = by_rank(&stage)[..] else { panic!("not three voters") };
    fleet.network.isolate(&fleet.address(laggard));
    sleep(Duration::from_secs(3)).await;
    insert(&stage, leader, 0).await;
    fleet.empty_disk(emptied);
    fleet.boot(emptied);
    sleep(Duration::from_secs(3)).await;
    [leader, emptied].into_iter().for_each(|node| fleet.kill(node));
    fleet.network.heal();
    fleet.boot(emptied);
    let outcome = fleet.resume_service(laggard).await.unwrap();
    let complaint = &outcome.waiting[&fleet.address(emptied)][0];
    assert!(complaint.contains("the sequencer: this node has lost data"), "{outcome:?}");
    fleet.boot(leader);
    fleet.until_healthy().await;
    stage.expect(COUNT, "20").await;
}

#[tokio::test(start_paused = true)]
async fn most_voters_restart_beside_a_dead_store_while_the_other_stores_run() {
    let stage = Stage::with(Layout { nodes: 8, voters: 5, shards: 2, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    // The first stores are voters too, so one is replaced by a store that is none.
    let dead = fleet.add();
    fleet.until_healthy().await;
    tributary_fleet::drain(&operator, &fleet.address(0), NodeId(3)).await.unwrap();
    fleet.until_healthy().await;
    assert!(!by_rank(&stage).contains(&dead));
    fleet.kill(dead);
    sleep(Duration::from_secs(3)).await;
    let restarted = Vec::from_iter(by_rank(&stage).into_iter().filter(|it| *it > 2));
    assert_eq!(restarted.len(), 3);
    restarted.iter().for_each(|node| fleet.kill(*node));
    restarted.iter().for_each(|node| fleet.boot(*node));
    sleep(LONG).await;
    insert(&stage, 0, 0).await;
}
