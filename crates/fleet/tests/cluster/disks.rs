//! Old and empty disks, at the moments when a replica's own view of its group is misleading.

use tokio::time::sleep;
use tributary_epoch::*;
use tributary_fleet::{Config, *};
use tributary_host::Address;
use tributary_schema::KeyHash;

use crate::harness::*;
use crate::shard::{Append, Entry, SOURCE};

fn addresses(nodes: impl IntoIterator<Item = usize>) -> Vec<Address> {
    nodes.into_iter().map(address).collect()
}

fn replication(harness: &Harness, at: usize, shard: ShardId) -> Replication {
    harness.cluster(at).membership().shard(shard).unwrap().replication.clone()
}

/// Whichever of `nodes` gets a majority to hold the write, whether or not the sequencer hears of it.
async fn commit_among(harness: &Harness, nodes: &[usize], shard: ShardId, key: u64) -> usize {
    for &node in nodes.iter().cycle() {
        let append = Append(shard, Entry::Write(KeyHash(key)));
        if let Ok(Some(_)) = harness.operator.call(&address(node), append, millis(500)).await {
            return node;
        }
    }
    unreachable!("there is a node")
}

fn was_sequenced(harness: &Harness, key: u64) -> bool {
    let frames = harness.frames.lock();
    frames.values().any(|frame| !frame.digest.column(SOURCE).of(KeyHash(key)).is_empty())
}

/// Returns false if the first move off `leaver` takes too many of the sequencer's voters with it.
async fn call_off_a_move_that_has_happened(leaver: usize) -> bool {
    let config = Config { rebuild_after: millis(2000), ..Config::default() };
    let harness = Harness::up(1, 9, config).await;
    let moving = |at: usize| {
        let membership = harness.cluster(at).membership().clone();
        membership.shards().find(|it| it.replication.is_moving()).map(|it| it.id)
    };
    let asked = address(leaver);
    tokio::select! {
        biased;
        () = until(5000, "all hear of a move", || (1..=9).all(|at| moving(at).is_some())) => {}
        _ = drain(&harness.operator, &asked, NodeId(leaver as u32)) => return false,
    }
    let shard = moving(leaver).unwrap();
    let Replication { replicas, wanted, .. } = replication(&harness, leaver, shard);
    let membership = harness.cluster(leaver).membership().clone();
    if wanted.iter().all(|node| membership.sequencer().involves(*node)) {
        return false;
    }
    let newcomer = wanted.iter().find(|node| !replicas.contains(node)).unwrap().0 as usize;
    let movers: Vec<_> = wanted.iter().map(|node| node.0 as usize).collect();

    // The group finishes its move where the sequencer cannot hear, and the sequencer calls it off.
    let others = (1..=9).filter(|node| !movers.contains(node));
    harness.network.partition(&addresses(movers.clone()), &addresses(others));
    sleep(millis(8000)).await;
    assert!(!replication(&harness, leaver, shard).involves(NodeId(newcomer as u32)));

    // Only the newcomer and one other hold the write, and that other loses its disk.
    let leader = within(5000, commit_among(&harness, &movers, shard, 1)).await;
    let mut stayers: Vec<_> = movers.iter().copied().filter(|node| *node != newcomer).collect();
    stayers.sort_by_key(|node| *node != leader);
    let [loser, laggard] = stayers[..] else { panic!("three replicas were wanted") };
    harness.network.isolate(&address(laggard));
    within(5000, commit_among(&harness, &[loser, newcomer], shard, 2)).await;
    harness.kill(loser);
    harness.network.heal();
    harness.network.isolate(&address(laggard));
    sleep(millis(20_000)).await;

    harness.start(loser, Disk::default());
    harness.network.heal();
    harness.all_up().await;
    within(10_000, harness.write(laggard, shard.0, 3)).await;
    assert!(was_sequenced(&harness, 2), "a write that a majority held is lost");
    true
}

#[tokio::test(start_paused = true)]
async fn a_voter_keeps_its_replica_though_its_move_was_called_off() {
    let mut staged = 0;
    for leaver in 6..=9 {
        staged += usize::from(call_off_a_move_that_has_happened(leaver).await);
    }
    assert!(staged > 0);
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_when_the_cluster_was_one_node_waits_for_its_join_peers() {
    let mut harness = Harness::up(1, 1, Config::default()).await;
    let old = harness.member(1).disk.crash_image();
    (2..=3).for_each(|node| harness.start(node, Disk::default()));
    harness.config.provenance = Provenance::Unbroken;
    harness.name_in_join(2);
    harness.config.provenance = Provenance::Unknown;
    harness.all_up().await;
    let replicated =
        || harness.cluster(2).membership().groups().all(|(_, it)| it.replicas.len() == 3);
    until(60_000, "all have three replicas", replicated).await;
    let written = harness.write(2, 1, 1).await;

    harness.kill(1);
    harness.network.isolate(&address(1));
    harness.start(1, old);
    sleep(millis(30_000)).await;
    assert!(harness.joined(1).is_none());
    harness.network.heal();
    harness.all_up().await;
    assert!(within(5000, harness.write(1, 1, 2)).await > written);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_of_one_grows_only_by_way_of_a_node_that_its_join_names() {
    let mut harness = Harness::up(1, 1, Config::default()).await;
    (2..=4).for_each(|node| harness.start(node, Disk::default()));
    sleep(millis(30_000)).await;
    assert_eq!(harness.cluster(1).membership().nodes().len(), 1);
    let advice = status(&harness.operator, &address(2)).await.unwrap_err().0;
    assert!(advice.contains("restart node1:1 with --join node1:1,node2:1"), "{advice}");

    // The named node answers, and is lost before it can vote. It would never hear of any growth.
    harness.name_in_join(2);
    until(5000, "the first node is back", || harness.joined(1).is_some()).await;
    harness.network.isolate(&address(2));
    sleep(millis(30_000)).await;
    assert!(harness.joined(3).is_none() && harness.joined(4).is_none());
    harness.network.heal();
    harness.all_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_of_one_restarts_alone_or_once_its_join_peers_know_no_better() {
    let mut harness = Harness::up(1, 1, Config::default()).await;
    let disk = harness.kill(1);
    harness.start(1, disk);
    harness.all_up().await;
    let written = within(5000, harness.write(1, 1, 1)).await;

    let disk = harness.kill(1);
    harness.config.join = addresses(1..=2);
    harness.start(1, disk);
    sleep(millis(5000)).await;
    harness.start(2, Disk::default());
    sleep(millis(30_000)).await;
    assert!(harness.joined(1).is_none(), "a blank disk was taken for a witness");
    let shown = inquire(&harness.operator, &address(1)).await.unwrap();
    assert!(shown.waiting[&address(1)].concat().contains("tributary resume"), "{shown:?}");
    resume(&harness.operator, &address(1), &shown).await.unwrap();
    harness.all_up().await;
    assert!(within(5000, harness.write(2, 1, 2)).await > written);
}

#[tokio::test(start_paused = true)]
async fn an_old_first_disk_and_an_empty_second_are_no_cluster_of_their_own() {
    let (mut harness, old) = grown_from_one().await;
    harness.network.isolate(&address(3));
    for (node, disk) in [(2, Disk::default()), (1, old)].map(|it| (harness.kill(it.0), it).1) {
        harness.start(node, disk);
    }
    sleep(millis(30_000)).await;
    assert!(harness.joined(1).is_none() && harness.joined(2).is_none());

    // The second must not have learnt the old charter from the first, and give that as its own.
    harness.name_in_join(2);
    sleep(millis(30_000)).await;
    assert!(harness.joined(1).is_none());
}

#[tokio::test(start_paused = true)]
async fn an_old_first_disk_and_two_empty_stores_are_not_taken_for_growth() {
    let (harness, old) = grown_from_one().await;
    (1..=3).for_each(|node| _ = harness.kill(node));
    (2..=3).for_each(|node| harness.start(node, Disk::default()));
    harness.start(1, old);
    sleep(millis(30_000)).await;
    assert!(harness.joined(1).is_none());
}

/// Grows a cluster of one that has restarted by itself. Returns a disk from before the growth.
async fn grown_from_one() -> (Harness, Disk) {
    let mut harness = Harness::up(1, 1, Config::default()).await;
    (2..=3).for_each(|node| harness.start(node, Disk::default()));
    for _ in 0..2 {
        harness.start(1, harness.kill(1));
        until(5000, "the first node is back", || harness.joined(1).is_some()).await;
    }
    let old = harness.member(1).disk.crash_image();
    harness.name_in_join(2);
    harness.all_up().await;
    let replicated =
        || harness.cluster(2).membership().groups().all(|(_, it)| it.replicas.len() == 3);
    until(60_000, "all have three replicas", replicated).await;
    (harness, old)
}

#[tokio::test(start_paused = true)]
async fn the_node_that_a_cluster_grew_from_refuses_to_run_without_another_in_its_join() {
    let (mut harness, old) = grown_from_one().await;
    let disk = harness.kill(1);
    harness.config.join = addresses([1]);
    harness.start(1, disk);
    until(5000, "it decides", || harness.joined(1).is_some()).await;
    let refusal = harness.joined(1).unwrap().err().unwrap().0;
    assert!(refusal.contains("add node2:1 to --join"), "{refusal}");

    // An old disk that has not run by itself is only old.
    harness.kill(1);
    harness.config.join = addresses(1..=2);
    harness.start(1, old);
    harness.all_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_second_history_stops_for_good_at_its_first_contact_and_leaves_no_trace() {
    for restarts_first in [false, true] {
        let (mut harness, old) = grown_from_one().await;
        let written = harness.write(2, 1, 1).await;
        // Its frames are not the others', which the harness would object to.
        let frames = std::mem::take(&mut harness.frames);
        harness.kill(1);
        harness.network.isolate(&address(1));
        harness.config.join = addresses([1]);
        harness.start(1, old);
        within(10_000, harness.write(1, 1, 666)).await;
        if restarts_first {
            harness.name_in_join(2);
        }
        harness.frames = frames;

        harness.network.heal();
        until(2000, "it stops", || !harness.network.is_running(&address(1))).await;
        let (_, reason) = harness.network.take_failures().pop().unwrap();
        assert!(reason.contains("before the cluster grew"), "{reason}");
        harness.network.isolate(&address(1));
        harness.start(1, harness.kill(1));
        until(100, "it decides", || harness.joined(1).is_some()).await;
        assert_eq!(harness.joined(1).unwrap().err().unwrap().0, reason);

        harness.kill(1);
        harness.network.heal();
        harness.config.join = addresses(1..=2);
        harness.start(1, Disk::default());
        harness.all_up().await;
        assert!(within(5000, harness.write(1, 1, 2)).await > written);
        assert!(!was_sequenced(&harness, 666));
    }
}

/// An open bug, in docs/known-issues.md. Nothing tells an image of that machine from a restart of a cluster of one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it runs by itself")]
async fn a_first_node_that_is_put_back_with_its_old_join_does_not_run_by_itself() {
    put_back_with_its_old_join(Provenance::Unknown).await;
}

#[tokio::test(start_paused = true)]
async fn a_first_node_whose_files_are_put_back_with_its_old_join_does_not_run_by_itself() {
    put_back_with_its_old_join(Provenance::Copied).await;
}

async fn put_back_with_its_old_join(provenance: Provenance) {
    let (mut harness, old) = grown_from_one().await;
    (harness.frames, harness.config.provenance) = (Default::default(), provenance);
    harness.kill(1);
    harness.network.isolate(&address(1));
    harness.config.join = addresses([1]);
    harness.start(1, old);
    sleep(millis(30_000)).await;
    assert!(harness.joined(1).is_none(), "it runs by itself");
}
