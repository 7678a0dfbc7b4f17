//! Forming a cluster, restarting its nodes on any disk, and healing it.

use tokio::time::{sleep, timeout};
use tributary_epoch::*;
use tributary_fleet::{Config, *};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn init_waits_for_its_nodes_and_makes_one_cluster_however_often_it_runs() {
    let harness = Harness::new(1, Config { join: vec![address(2)], ..Config::default() });
    (1..=3).for_each(|node| harness.start(node, Disk::default()));
    assert!(timeout(millis(5000), harness.init(3, 4)).await.is_err());
    assert!(status(&harness.operator, &address(1)).await.is_err());
    harness.start(4, Disk::default());
    let (one, other) =
        within(10_000, async { tokio::join!(harness.init(3, 4), harness.init(4, 4)) }).await;
    let (one, again) = (one.unwrap(), harness.init(1, 3).await.unwrap());
    assert_eq!([other.unwrap().cluster, again.cluster], [one.cluster; 2]);
    assert!(again.membership.nodes().all(|it| it.address == address(it.id.0 as usize)));
    assert_eq!(again.membership.nodes().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_knows_only_itself_is_found_after_losing_its_disk() {
    let harness = Harness::up(1, 3, Config::default()).await;
    let (id, written) = (harness.cluster(1).id(), harness.write(1, 1, 1).await);
    harness.kill(1);
    harness.start(1, Disk::default());
    assert_eq!(within(10_000, harness.init(1, 1)).await.unwrap().cluster, id);
    harness.all_up().await;
    assert_eq!(harness.cluster(1).node_id(), NodeId(1));
    assert!(harness.write(1, 1, 2).await > written);
}

#[tokio::test(start_paused = true)]
async fn all_nodes_restart_at_once_even_with_an_old_and_an_empty_disk() {
    let harness = Harness::up(1, 7, Config::default()).await;
    let old = harness.member(2).disk.crash_image();
    let written = harness.write(1, 1, 1).await;
    let cut = harness.cluster(1).moment(ShardId(1), written).unwrap().position;
    let mut disks: Vec<_> = (1..=7).map(|node| harness.kill(node)).collect();
    (disks[0], disks[1]) = (Disk::default(), old);
    disks.into_iter().zip(1..).for_each(|(disk, node)| harness.start(node, disk));
    harness.all_up().await;
    for node in 1..=7 {
        let cluster = harness.cluster(node);
        assert_eq!(cluster.node_id(), NodeId(node as u32));
        assert!(cluster.moment(ShardId(1), cluster.floor()).unwrap().position >= cut);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_is_not_ready_until_it_hears_from_the_sequencer() {
    let harness = Harness::up(1, 3, Config::default()).await;
    let disk = harness.kill(3);
    harness.network.isolate(&address(3));
    harness.start(3, disk);
    sleep(millis(10_000)).await;
    assert!(harness.joined(3).is_none());
    harness.network.heal();
    harness.all_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_directory_of_another_cluster_or_node_is_refused() {
    let foreign = Harness::up(2, 3, Config::default()).await.kill(3);
    let harness = Harness::up(1, 3, Config::default()).await;
    for (disk, complaint) in
        [(foreign, "another cluster"), (harness.member(2).disk.crash_image(), "node2")]
    {
        harness.kill(3);
        harness.start(3, disk);
        until(2000, "it is refused", || harness.joined(3).is_some()).await;
        assert!(harness.joined(3).unwrap().is_err_and(|refusal| refusal.0.contains(complaint)));
    }
}

fn replicas_on(harness: &Harness, at: usize, node: u32) -> usize {
    harness.cluster(at).membership().groups().filter(|(_, it)| it.involves(NodeId(node))).count()
}

fn at_rest(harness: &Harness, at: usize) -> bool {
    let membership = harness.cluster(at).membership().clone();
    let led_as_wanted =
        |it: &Replication| it.wanted_leader.is_none() || it.leader == it.wanted_leader;
    membership.groups().all(|(_, it)| !it.is_moving() && led_as_wanted(it))
}

#[tokio::test(start_paused = true)]
async fn the_replicas_of_a_node_that_stays_down_are_rebuilt_elsewhere() {
    let harness = Harness::up(1, 4, Config::default()).await;
    let (held, disk) = (replicas_on(&harness, 2, 1), harness.kill(1));
    assert!(harness.cluster(2).membership().sequencer().involves(NodeId(1)));
    sleep(millis(50_000)).await;
    assert_eq!(replicas_on(&harness, 2, 1), held);
    until(40_000, "it is replaced", || replicas_on(&harness, 2, 1) == 0).await;
    harness.all_up().await;
    let second = harness.kill(2);
    for shard in 1..=4 {
        within(5000, harness.write(3, shard, 1)).await;
    }
    harness.start(1, disk);
    harness.start(2, second);
    harness.all_up().await;
    until(30_000, "it takes a share again", || {
        replicas_on(&harness, 3, 1) > 0 && at_rest(&harness, 3)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_grows_from_one_node_and_outlives_it() {
    let mut harness = Harness::up(1, 1, Config::default()).await;
    let written = harness.write(1, 1, 1).await;
    assert!(drain(&harness.operator, &address(1), NodeId(1)).await.is_err());
    harness.start(2, Disk::default());
    sleep(millis(1000)).await;
    harness.name_in_join(2);
    harness.all_up().await;
    harness.config.join = vec![address(1)];
    for node in 3..=4 {
        harness.start(node, Disk::default());
        harness.all_up().await;
    }
    let replicated =
        || harness.cluster(2).membership().groups().all(|(_, it)| it.replicas.len() == 3);
    until(60_000, "all have three replicas", replicated).await;
    within(60_000, drain(&harness.operator, &address(2), NodeId(1))).await.unwrap();
    harness.kill(1);
    until(5000, "it is retired", || harness.state(2, 1).is_none() && at_rest(&harness, 2)).await;
    // Their `--join` list now names nobody.
    let disks = [2, 3, 4].map(|node| (node, harness.kill(node)));
    disks.into_iter().for_each(|(node, disk)| harness.start(node, disk));
    harness.all_up().await;
    assert!(within(5000, harness.write(4, 1, 2)).await > written);
}

/// Returns false if the leaver has no group whose other replicas all end up on slow disks.
async fn restart_as_it_leaves(leaver: NodeId) -> bool {
    let harness = Harness::up(1, 16, Config::default()).await;
    let before = harness.cluster(1).membership().clone();
    let asked = address(1);
    let slow = |node: &NodeId| *node != leaver && !before.sequencer().involves(*node);
    for node in before.live_nodes().iter().filter(|node| slow(node)) {
        harness.member(node.0 as usize).disk.set_latency(millis(150));
    }
    let left_slow_disks = || {
        let now = harness.cluster(16).membership().clone();
        let mut groups = before.groups().zip(now.groups());
        groups.any(|((_, old), (_, new))| old.involves(leaver) && new.replicas.iter().all(slow))
    };
    tokio::select! {
        biased;
        () = until(60_000, "it leaves a group of slow disks", left_slow_disks) => {}
        _ = drain(&harness.operator, &asked, leaver) => return false,
    }
    sleep(millis(20)).await;
    let disks: Vec<_> = (1..=16).map(|node| (node, harness.kill(node))).collect();
    disks.into_iter().for_each(|(node, disk)| harness.start(node, disk));
    harness.all_up().await;
    true
}

#[tokio::test(start_paused = true)]
async fn all_nodes_restart_before_slow_disks_have_saved_that_a_replica_left() {
    let mut staged = false;
    for leaver in 7..=16 {
        staged |= restart_as_it_leaves(NodeId(leaver)).await;
    }
    assert!(staged);
}

#[tokio::test(start_paused = true)]
async fn a_log_of_another_cluster_is_refused_beside_any_store() {
    let foreign = Harness::up(2, 3, Config::default()).await.kill(3);
    let harness = Harness::up(1, 3, Config::default()).await;
    let own = harness.kill(3);
    for store in [Disk::default(), own.crash_image()] {
        harness.start(3, store.with_log_of(foreign.crash_image()));
        until(2000, "it is refused", || harness.joined(3).is_some()).await;
        assert!(harness.joined(3).unwrap().is_err_and(|it| it.0.contains("another cluster")));
        harness.kill(3);
    }
    harness.start(3, Disk::default().with_log_of(own));
    harness.all_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_directory_of_another_cluster_does_no_harm_when_all_start_together() {
    let earlier = Harness::up(2, 3, Config::default()).await;
    // Its logs are longer than the others', and of later terms.
    for _ in 0..3 {
        let disks = [1, 2, 3].map(|node| (node, earlier.kill(node)));
        disks.into_iter().for_each(|(node, disk)| earlier.start(node, disk));
        earlier.all_up().await;
    }
    let foreign = earlier.kill(1);
    drop(earlier);

    let mut harness = Harness::up(1, 3, Config::default()).await;
    let written = harness.write(1, 1, 1).await;
    let [own, second, third] = [1, 2, 3].map(|node| harness.kill(node));
    harness.config.join = (1..=3).map(address).collect();
    (1..).zip([foreign, second, third]).for_each(|(node, disk)| harness.start(node, disk));
    sleep(millis(5000)).await;
    assert!(harness.joined(1).is_none_or(|joined| joined.is_err()));
    harness.kill(1);
    harness.start(1, own);
    harness.all_up().await;
    assert!(within(5000, harness.write(1, 1, 2)).await > written);
}

#[tokio::test(start_paused = true)]
async fn a_running_node_is_not_drained_onto_a_dead_one() {
    let harness = Harness::up(1, 4, Config::default()).await;
    harness.kill(4);
    until(5000, "it is down", || harness.state(1, 4) == Some(NodeState::Down)).await;
    within(5000, drain(&harness.operator, &address(1), NodeId(1))).await.unwrap_err();
    within(60_000, drain(&harness.operator, &address(1), NodeId(4))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_drain_is_called_off_so_that_its_node_can_replace_a_dead_one() {
    let harness =
        Harness::up(1, 4, Config { rebuild_after: millis(2000), ..Config::default() }).await;
    let (operator, peer) = (&harness.operator, &address(2));
    let call_off = async {
        let is_draining = || harness.cluster(2).membership().node(NodeId(1)).unwrap().draining;
        until(5000, "the drain begins", is_draining).await;
        harness.kill(4);
        sleep(millis(20_000)).await;
        cancel_drain(operator, peer, NodeId(1)).await.unwrap();
    };
    let (drained, ()) =
        within(60_000, async { tokio::join!(drain(operator, peer, NodeId(1)), call_off) }).await;
    assert!(drained.unwrap_err().0.contains("called off"));
    let survivors = [1, 2, 3].map(NodeId);
    let is_whole = || harness.cluster(2).membership().groups().all(|it| it.1.replicas == survivors);
    until(60_000, "every group is repaired", is_whole).await;
    within(5000, cancel_drain(operator, peer, NodeId(9))).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_drain_that_is_called_off_at_once_does_not_begin_again() {
    let harness = Harness::up(1, 4, Config::default()).await;
    let (operator, peer) = (&harness.operator, &address(2));
    let is_draining = || harness.cluster(2).membership().node(NodeId(4)).unwrap().draining;
    let call_off = async {
        while !is_draining() {
            sleep(millis(1)).await;
        }
        within(1000, cancel_drain(operator, peer, NodeId(4))).await.unwrap();
    };
    let (drained, ()) =
        within(60_000, async { tokio::join!(drain(operator, peer, NodeId(4)), call_off) }).await;
    assert!(drained.unwrap_err().0.contains("called off"));
    assert!(!is_draining());
}

#[tokio::test(start_paused = true)]
async fn a_cache_node_does_not_tie_emptied_stores_to_its_cluster() {
    let mut harness = Harness::up(1, 3, Config::default()).await;
    harness.config.role = NodeRole::Cache;
    harness.start(4, Disk::default());
    harness.all_up().await;
    (harness.config.role, harness.frames) = (NodeRole::Store, Default::default());
    (1..=3).for_each(|node| _ = harness.kill(node));
    (1..=3).for_each(|node| harness.start(node, Disk::default()));
    sleep(millis(5000)).await;
    let obey = |news: &str| {
        if news.starts_with("node4:1") && news.ends_with("stop that node") {
            harness.kill(4);
        }
    };
    let request = Init { nodes: 3, shards: None, replicas: 3 };
    within(20_000, init(&harness.operator, &address(1), request, obey)).await.unwrap();
}
