//! What `status` and `drain` tell an operator is true, and stays so.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_epoch::{NodeId, ShardId};
use tributary_node::Node;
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

/// Cuts a drained node off until the sequencer has all but given up on it, or has just done so.
async fn expect_to_outlast_short_cuts(latency: Duration) {
    let stage = Stage::with(Layout { nodes: 6, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    tributary_fleet::drain(&operator, &fleet.address(0), NodeId(6)).await.unwrap();
    (0..5).for_each(|node| fleet.slow_disk(node, latency));
    let mut was_down = false;
    for millis in (600..1500).step_by(50) {
        fleet.network.isolate(&fleet.address(5));
        sleep(Duration::from_millis(millis)).await;
        fleet.network.heal();
        for _ in 0..1000 {
            was_down |= !fleet.membership().unwrap().is_live(NodeId(6));
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(fleet.network.failures(), [], "after a cut of {millis} ms");
    }
    assert!(was_down);
    (0..5).for_each(|node| fleet.slow_disk(node, Duration::ZERO));
    // Disks that slow cost the sequencer its leader, and the syncs that are under way stay slow.
    sleep(2 * latency).await;
    insert(&stage, 5).await;
    fleet.kill(5);
    sleep(Duration::from_secs(3)).await;
    assert!(fleet.membership().unwrap().node(NodeId(6)).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_that_is_cut_off_for_a_moment_goes_on_serving() {
    expect_to_outlast_short_cuts(Duration::ZERO).await;
}

/// It cannot object to being called down until that is committed.
#[tokio::test(start_paused = true)]
async fn a_slow_sequencer_gives_a_drained_node_as_long_to_come_back() {
    expect_to_outlast_short_cuts(Duration::from_secs(2)).await;
}

/// The leader that began to count is gone before the time is up.
#[tokio::test(start_paused = true)]
async fn a_drained_node_that_has_stopped_is_retired_under_a_new_leader() {
    for millis in (0..2500).step_by(400) {
        let stage = Stage::with(Layout { nodes: 6, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
        tributary_fleet::drain(&operator, &fleet.address(0), NodeId(6)).await.unwrap();
        let leader = fleet.membership().unwrap().sequencer().leader.unwrap();
        let leader = fleet.machine_of(leader).unwrap();
        fleet.kill(5);
        sleep(Duration::from_millis(millis)).await;
        fleet.kill(leader);
        sleep(Duration::from_secs(6)).await;
        assert!(fleet.membership().unwrap().node(NodeId(6)).is_none(), "after {millis} ms");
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
    // If it found a link that works, the shard would be led from there, and it would get the replica.
    fleet.nodes().iter().for_each(|node| node.host.screen(|_, name| name != "epoch.verified"));
    fleet.boot(newcomer);
    sleep(Duration::from_secs(10)).await;
    assert!(fleet.node(newcomer).is_some() && !fleet.is_up(newcomer));
    fleet.network.heal();
    timeout(LONG, fleet.until_healthy()).await.unwrap();
}

/// The shard has split, and the sequencer does not hear so. A node with an empty disk lacks the new
/// shard, although it has every replica that the membership shows.
#[tokio::test(start_paused = true)]
async fn a_node_that_lost_its_disk_is_not_up_before_a_split_has_been_reported() {
    let stage = Stage::with(Layout { nodes: 9, shards: 1, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
    insert(&stage, 0).await;
    let membership = fleet.membership().unwrap();
    let shard = &membership.shard(ShardId(1)).unwrap().replication;
    let machine = |id: NodeId| fleet.machine_of(id).unwrap();
    let root = machine(membership.sequencer().leader.unwrap());
    let leader = machine(shard.leader.unwrap());
    let mut followers = shard.replicas.iter().map(|id| machine(*id)).filter(|it| *it != leader);
    let [emptied, follower] = [(); 2].map(|()| followers.next().unwrap());
    assert!(![leader, emptied, follower].contains(&root));
    fleet.empty_disk(emptied);
    sleep(Duration::from_secs(3)).await;

    let is_muted = Arc::new(AtomicBool::new(false));
    let screen = |node: &Node| {
        let (is_muted, mutes) = (is_muted.clone(), [leader, follower].map(|it| fleet.address(it)));
        node.host.screen(move |from, name| {
            !(is_muted.load(Relaxed) && name == "epoch.up" && mutes.contains(from))
        });
    };
    fleet.nodes().iter().for_each(screen);
    let mut memberships = fleet.node(leader).unwrap().cluster.watch_membership();
    let peer = fleet.address(root);
    tokio::select! {
        biased;
        _ = memberships.wait_for(|it| it.shards().any(|it| it.splitting.is_some())) => {}
        _ = tributary_fleet::split(&operator, &peer, ShardId(1)) => panic!("it was not ordered"),
    }
    is_muted.store(true, Relaxed);
    sleep(Duration::from_secs(3)).await;
    fleet.boot(emptied);
    while fleet.node(emptied).is_none() {
        sleep(Duration::from_millis(1)).await;
    }
    screen(&fleet.node(emptied).unwrap());
    sleep(Duration::from_secs(10)).await;
    assert_eq!(fleet.membership().unwrap().shards().len(), 1);
    assert!(!fleet.is_up(emptied));
    is_muted.store(false, Relaxed);
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    stage.expect("SELECT count(*) FROM users", "20").await;
}

#[tokio::test(start_paused = true)]
async fn a_node_counts_only_once_it_has_read_its_disk_and_serves_meanwhile() {
    let stage = Stage::new().await;
    let fleet = &stage.fleet;
    insert(&stage, 0).await;
    let restart = |node| {
        let disk = fleet.copy_disk(node);
        disk.set_verified(false);
        fleet.swap_disk(node, disk.clone());
        fleet.boot(node);
        disk
    };
    let mut disks = vec![restart(0)];
    sleep(Duration::from_secs(5)).await;
    let (operator, peer) = (fleet.network.start("asker"), fleet.address(1));
    let status = async || tributary_fleet::status(&operator, &peer).await.unwrap();
    let (seen, id) = (status().await, fleet.node(0).unwrap().cluster.node_id());
    assert_eq!(seen.state_of(seen.membership.node(id).unwrap()), "checking");
    assert_eq!(seen.safe_to_stop(), [id].into());
    assert!(seen.membership.shards().any(|it| it.replication.leader == Some(id)));
    assert!((0..100).any(|hash| seen.membership.owner(hash) == Some(id)));

    disks.extend([1, 2].map(restart));
    sleep(LONG).await;
    stage.run("CREATE CACHE names AS SELECT name FROM users WHERE id = $1").await;
    stage.run("UPDATE users SET name = 'read'").await;
    stage.expect("SELECT name FROM users WHERE id = 1", "read").await;
    assert!(status().await.safe_to_stop().is_empty());
    disks.iter().for_each(|disk| disk.set_verified(true));
    timeout(LONG, fleet.until_healthy()).await.unwrap();
    assert_eq!(status().await.safe_to_stop().len(), 3);
}
