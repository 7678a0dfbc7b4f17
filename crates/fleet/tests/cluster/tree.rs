//! The relay tree when nodes and links fail.

use tokio::time::sleep;
use tributary_epoch::*;
use tributary_fleet::Config;

use crate::harness::*;

/// Three levels. Returns a relay near the top that does not lead the sequencer, and its child.
async fn deep_cluster() -> (Harness, usize, usize) {
    let harness = Harness::up(1, 80, Config::default()).await;
    sleep(millis(3000)).await;
    let parent = |node: usize| harness.cluster(node).relay_parent().map(|it| it.0 as usize);
    let root = Some(harness.sequencer_leader(1));
    let child = (17..60).find(|node| parent(*node).and_then(parent) == root).unwrap();
    let relay = parent(child).unwrap();
    (harness, relay, child)
}

/// A shard that `node` does not lead.
fn shard_not_led_by(harness: &Harness, node: usize) -> u32 {
    let membership = harness.cluster(node).membership().clone();
    let mut shards = membership.shards();
    shards.find(|it| it.replication.leader != Some(NodeId(node as u32))).unwrap().id.0
}

#[tokio::test(start_paused = true)]
async fn a_paused_relay_delays_settling_briefly_and_only_it_is_marked_down() {
    let (harness, relay, orphan) = deep_cluster().await;
    let (shard, start) = (shard_not_led_by(&harness, relay), harness.cluster(3).newest());
    harness.network.pause(&address(relay));
    // Its lease, which its last plea can still renew from its deputy.
    within(380, harness.write(60, shard, 1)).await;
    within(30, harness.write(60, shard, 2)).await;
    within(400, harness.write(orphan, shard, 3)).await;
    until(900, "it is down", || harness.state(orphan, relay) == Some(NodeState::Down)).await;
    sleep(millis(3000)).await;
    let frames = harness.frames.lock().split_off(&start.next());
    for event in frames.values().flat_map(|frame| &frame.events) {
        if let Event::Membership(Amendment::State(node, _)) = event {
            assert_eq!(node.0 as usize, relay);
        }
    }
    harness.network.resume(&address(relay));
    harness.all_up().await;
}

#[tokio::test(start_paused = true)]
async fn frames_and_reports_find_a_way_round_one_cut_link() {
    let (harness, relay, child) = deep_cluster().await;
    let root = harness.sequencer_leader(1);
    for (from, to) in [(relay, child), (child, relay), (root, relay), (relay, root)] {
        harness.network.cut_one_way(&address(from), &address(to));
        sleep(millis(1000)).await;
        for shard in 1..=16 {
            let epoch = within(100, harness.write(60, shard, 1)).await;
            assert!(harness.running().iter().all(|node| harness.cluster(*node).newest() >= epoch));
        }
        assert_eq!(harness.cluster(60).membership().live_nodes().len(), 80);
        harness.network.heal();
        sleep(millis(2000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_soon_after_the_sequencers_leader_dies() {
    for nodes in [3, 80] {
        let harness = Harness::up(1, nodes, Config::default()).await;
        sleep(millis(3000)).await;
        let root = harness.sequencer_leader(1);
        let (shard, gateway) =
            (shard_not_led_by(&harness, root), if root == nodes { 1 } else { nodes });
        harness.kill(root);
        within(1000, harness.write(gateway, shard, 1)).await;
        sleep(millis(3000)).await;
        assert_eq!(harness.cluster(gateway).membership().live_nodes().len(), nodes - 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_node_knows_it_and_resumes_from_a_state_if_its_frames_are_gone() {
    let harness = Harness::up(1, 4, Config::default()).await;
    let cluster = harness.cluster(4);
    harness.network.isolate(&address(4));
    let mut pending = cluster.begin(vec![ShardId(1)], millis(100));
    for key in 0..30 {
        harness.write(1, 1, key).await;
        sleep(millis(1000)).await;
    }
    let stale = cluster.newest();
    assert!(cluster.is_cut_off() && cluster.lag() > millis(25_000));
    harness.network.heal();
    assert_eq!(within(2000, pending.outcome()).await, Err(Gone));
    assert_eq!(cluster.next_frame(stale).await, Err(Gone));
    harness.all_up().await;
    assert!(!cluster.is_cut_off());
}

#[tokio::test(start_paused = true)]
async fn an_idle_node_sends_a_bounded_number_of_messages() {
    let (harness, ..) = deep_cluster().await;
    let sent = |node| harness.member(node).host.metrics().total("tributary_peer_messages_total");
    let holds_nothing = |node: &usize| {
        harness.cluster(1).membership().groups().all(|(_, it)| !it.involves(NodeId(*node as u32)))
    };
    let is_leaf = |node: &usize| {
        (1..=80).all(|other| harness.cluster(other).relay_parent() != Some(NodeId(*node as u32)))
    };
    let leaf = (20..=80).filter(is_leaf).find(holds_nothing).unwrap();
    let before = sent(leaf);
    sleep(millis(10_000)).await;
    // A heartbeat in each 100 ms, and a plea for its lease in each 80.
    assert!(sent(leaf) - before <= 101.0 + 126.0);
}
