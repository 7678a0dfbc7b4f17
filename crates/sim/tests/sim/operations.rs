//! What `status` and `drain` tell an operator is true, and stays so.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_epoch::NodeId;
use tributary_sim::{Fleet, Layout};

use crate::stage::Stage;

const LONG: Duration = Duration::from_secs(30);

/// Of a cluster of three with one shard: its leader, and a node that leads nothing.
async fn leader_and_follower() -> (Stage, usize, usize) {
    let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
    let membership = stage.fleet.membership().unwrap();
    let leaders = membership.groups().map(|(_, it)| stage.fleet.machine_of(it.leader.unwrap()));
    let leaders = Vec::from_iter(leaders.flatten());
    let follower = (0..3).find(|node| !leaders.contains(node)).unwrap();
    (stage, leaders[1], follower)
}

async fn insert(stage: &Stage, node: usize) {
    for id in 0..20 {
        stage.on(node, &format!("INSERT INTO users VALUES ({id}, 'a')")).await;
    }
}

/// Until the follower's disk is quick again, no other node may be stopped.
async fn expect_to_wait_for(fleet: &Fleet, leader: usize, follower: usize) {
    let safe = || fleet.node(leader).unwrap().cluster.status().safe_to_stop();
    for _ in 0..500 {
        assert!(!safe().contains(&fleet.node(leader).unwrap().cluster.node_id()));
        sleep(Duration::from_millis(10)).await;
    }
    fleet.slow_disk(follower, Duration::ZERO);
    sleep(LONG).await;
    assert_eq!(safe().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_away_counts_only_once_it_has_caught_up() {
    for is_paused in [true, false] {
        let (stage, leader, away) = leader_and_follower().await;
        let fleet = &stage.fleet;
        if is_paused {
            fleet.pause(away)
        } else {
            fleet.network.isolate(&fleet.address(away))
        }
        sleep(Duration::from_secs(2)).await;
        insert(&stage, leader).await;
        fleet.slow_disk(away, Duration::from_secs(10));
        fleet.resume(away);
        fleet.network.heal();
        expect_to_wait_for(fleet, leader, away).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_falls_behind_while_it_is_in_touch_stops_counting() {
    let (stage, leader, slow) = leader_and_follower().await;
    stage.fleet.slow_disk(slow, Duration::from_secs(20));
    insert(&stage, leader).await;
    sleep(Duration::from_secs(3)).await;
    expect_to_wait_for(&stage.fleet, leader, slow).await;
}

fn replicas_on(fleet: &Fleet, node: usize) -> usize {
    let membership = fleet.membership().unwrap();
    let id = membership.node_at(&fleet.address(node)).map(|member| member.id);
    membership.groups().filter(|(_, it)| id.is_some_and(|id| it.involves(id))).count()
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_takes_no_replicas_until_its_directory_is_emptied() {
    for is_dead_meanwhile in [false, true] {
        let stage = Stage::with(Layout { nodes: 5, shards: 10, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
        if is_dead_meanwhile {
            fleet.kill(4);
        }
        tributary_fleet::drain(&operator, &fleet.address(0), NodeId(5)).await.unwrap();
        for _ in 0..2 {
            fleet.network.isolate(&fleet.address(4));
            sleep(Duration::from_secs(12)).await;
            fleet.network.heal();
            sleep(Duration::from_secs(3)).await;
            fleet.network.take_failures();
            fleet.boot(4);
            sleep(Duration::from_secs(10)).await;
            assert_eq!(replicas_on(fleet, 4), 0);
        }
        fleet.empty_disk(4);
        sleep(Duration::from_secs(3)).await;
        fleet.boot(4);
        sleep(Duration::from_secs(10)).await;
        assert!(replicas_on(fleet, 4) > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_that_has_set_its_disk_aside_takes_no_replicas() {
    let mut stage = Stage::with(Layout { nodes: 5, shards: 10, ..Layout::default() }).await;
    stage.fleet.layout.config.cluster.epochs.has_lost_disk = true;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    tributary_fleet::drain(&operator, &fleet.address(0), NodeId(5)).await.unwrap();
    for (node, is_drained) in [(4, true), (3, false)] {
        fleet.empty_disk(node);
        sleep(Duration::from_secs(12)).await;
        fleet.boot(node);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(replicas_on(fleet, node) == 0, is_drained);
    }
}

/// The node dies as a learner, and the move to it is called off.
#[tokio::test(start_paused = true)]
async fn a_power_cut_as_a_drain_ends_leaves_nobody_waiting_for_that_node() {
    let mut layout = Layout { shards: 8, ..Layout::default() };
    layout.config.cluster.rebuild_after = Duration::from_secs(3);
    let stage = Stage::with(layout).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    let newcomer = fleet.add();
    while replicas_on(fleet, newcomer) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    fleet.kill(newcomer);
    sleep(Duration::from_secs(2)).await;
    (0..3).for_each(|node| fleet.slow_disk(node, Duration::from_millis(200)));
    tributary_fleet::drain(&operator, &fleet.address(0), NodeId(4)).await.unwrap();
    (0..3).for_each(|node| fleet.cut_power(node));
    (0..3).for_each(|node| fleet.slow_disk(node, Duration::ZERO));
    (0..3).for_each(|node| fleet.boot(node));
    sleep(Duration::from_secs(10)).await;
    assert!((0..3).all(|node| fleet.is_up(node)));
    insert(&stage, 0).await;
}

/// Each of the three waits to hear from the other two, as if they were missing.
#[tokio::test(start_paused = true)]
async fn voters_that_cannot_hear_each_other_after_a_power_cut_go_on_at_the_operators_word() {
    let stage = Stage::with(Layout { nodes: 8, shards: 2, ..Layout::default() }).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let voters = membership.sequencer().replicas.iter().map(|id| membership.address(*id));
    let voters = Vec::from_iter(voters.flatten().cloned());
    let asked = fleet.machine_of(membership.sequencer().replicas[4]).unwrap();
    (0..8).for_each(|node| fleet.cut_power(node));
    (1..3).for_each(|at| fleet.network.partition(&voters[..at], &voters[at..3]));
    (0..8).for_each(|node| fleet.boot(node));
    sleep(LONG).await;
    assert!(fleet.nodes().is_empty());
    let operator = fleet.network.start("inquirer");
    let inquiry = tributary_fleet::inquire(&operator, &fleet.address(asked)).await.unwrap();
    assert!(inquiry.waiting[&voters[0]][0].contains("waiting to hear from"), "{inquiry:?}");
    timeout(2 * LONG, fleet.resume_service(asked)).await.unwrap().unwrap();
    stage.on(asked, "CREATE ROLE clerk").await;
}

/// The shard's leader may have made it a voter, and not yet told the sequencer.
#[tokio::test(start_paused = true)]
async fn a_node_that_lost_its_disk_during_a_move_is_up_only_once_it_has_that_replica() {
    let stage = Stage::with(Layout { shards: 8, ..Layout::default() }).await;
    let fleet = &stage.fleet;
    let newcomer = fleet.add();
    while replicas_on(fleet, newcomer) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    let membership = fleet.membership().unwrap();
    let (_, moving) = membership.groups().find(|(_, it)| it.is_moving()).unwrap();
    let leader = membership.address(moving.leader.unwrap()).unwrap().clone();
    fleet.empty_disk(newcomer);
    fleet.network.partition(&[leader], &[fleet.address(newcomer)]);
    fleet.boot(newcomer);
    sleep(Duration::from_secs(10)).await;
    assert!(fleet.node(newcomer).is_some() && !fleet.is_up(newcomer));
    fleet.network.heal();
    timeout(LONG, fleet.until_healthy()).await.unwrap();
}
