//! Reads that ask the voters what has settled: because they are held, or because their node has no lease.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tributary_host::{Bug, Lane};
use tributary_sim::{Connection, Fleet, Layout};

use crate::leases::{QUESTIONS, assert_needs, bystanders, misses, outsider};
use crate::mirrors::calls;
use crate::pools::{CACHED, MS, UNCACHED, WRITE, root, stage_with};
use crate::stage::Stage;

async fn stage(nodes: usize, bug: Option<Bug>) -> Stage {
    stage_with(Layout { nodes, shards: 1, bug, ..Layout::default() }).await
}

async fn score(connection: &mut Connection) -> i64 {
    connection.execute(CACHED, &[]).await.unwrap().rows[0][0].as_int().unwrap()
}

async fn write_locally(fleet: &Fleet, node: usize) {
    let mut writer = fleet.connect(node).unwrap();
    for sql in ["SET synchronous_commit = local", WRITE] {
        writer.execute(sql, &[]).await.unwrap();
    }
}

/// But for the root.
fn other_voters(fleet: &Fleet) -> Vec<usize> {
    let seats = fleet.membership().unwrap().sequencer().replicas.clone();
    let voters = seats.into_iter().filter_map(|it| fleet.machine_of(it));
    voters.filter(|it| *it != root(fleet)).collect()
}

/// Nothing settles for a lease, since `paused` is. Returns the longest read of a changed key meanwhile.
async fn longest_hold(stage: &Stage, paused: usize, readers: &[usize]) -> Duration {
    let fleet = &stage.fleet;
    fleet.pause(paused);
    write_locally(fleet, root(fleet)).await;
    let end = Instant::now() + 150 * MS;
    let read = async |node: &usize| {
        let (mut reader, mut longest) = (fleet.connect(*node).unwrap(), Duration::ZERO);
        while Instant::now() < end {
            let began = Instant::now();
            assert_eq!(score(&mut reader).await, 0);
            longest = longest.max(began.elapsed());
            sleep(MS).await;
        }
        longest
    };
    join_all(readers.iter().map(read)).await.into_iter().max().unwrap()
}

/// A round trip takes up to 4 ms.
#[tokio::test(start_paused = true)]
async fn a_held_read_waits_a_round_trip_and_in_a_flat_tree_five_milliseconds_more() {
    for (nodes, most) in [(8, 9), (20, 4)] {
        let stage = stage(nodes, None).await;
        let (fleet, paused) = (&stage.fleet, outsider(&stage.fleet));
        let readers = Vec::from_iter((0..nodes).filter(|it| *it != paused));
        let longest = longest_hold(&stage, paused, &readers).await;
        assert!((2 * MS..=most * MS).contains(&longest), "{longest:?} on {nodes} nodes");
        let metrics = fleet.node(root(fleet)).unwrap().host.metrics().render();
        assert!(!metrics.contains("tributary_held_reads_gone_back_total 0\n"));
    }
}

/// It is in the majority that some nodes ask first.
#[tokio::test(start_paused = true)]
async fn a_voter_that_is_paused_holds_reads_up_only_briefly() {
    let stage = stage(8, None).await;
    let voters = other_voters(&stage.fleet);
    let paused = bystanders(&stage.fleet).into_iter().find(|it| voters.contains(it)).unwrap();
    let readers = Vec::from_iter((0..8).filter(|it| *it != paused));
    let longest = longest_hold(&stage, paused, &readers).await;
    assert!(longest <= 20 * MS, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn the_voters_of_a_large_cluster_hear_only_from_deputies() {
    let stage = stage(100, None).await;
    let (paused, before) = (outsider(&stage.fleet), calls(&stage, "epoch.settled"));
    let readers = Vec::from_iter((0..100).filter(|it| *it != paused));
    let longest = longest_hold(&stage, paused, &readers).await;
    assert!(longest <= 12 * MS, "{longest:?}");
    // Five voters and seven deputies each ask three voters, at most once in 2 ms.
    let asked = calls(&stage, "epoch.settled") - before;
    assert!(asked <= 12 * 3 * 75, "{asked} calls");
}

/// It stands aside, and so has no lease.
async fn leaseless(fleet: &Fleet) -> usize {
    let node = outsider(fleet);
    fleet.node(node).unwrap().cluster.stand_aside().await;
    assert!(!fleet.node(node).unwrap().cluster.holds_lease());
    node
}

#[tokio::test(start_paused = true)]
async fn a_node_without_a_lease_reads_while_the_root_is_silent() {
    let stage = stage(8, None).await;
    let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
    stage.on(root(fleet), WRITE).await;
    fleet.pause(root(fleet));
    let (began, asked) = (Instant::now(), stage.total(QUESTIONS));
    assert_eq!(score(&mut fleet.connect(node).unwrap()).await, 1);
    assert!(began.elapsed() <= 30 * MS && stage.total(QUESTIONS) > asked, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_reaches_only_one_voter_reads_through_that() {
    let stage = stage(8, None).await;
    let (fleet, node) = (&stage.fleet, outsider(&stage.fleet));
    let unreached = Vec::from_iter(other_voters(fleet).into_iter().map(|it| fleet.address(it)));
    fleet.network.partition(&[fleet.address(node)], &unreached);
    sleep(5000 * MS).await;
    stage.on(root(fleet), WRITE).await;
    assert!(!fleet.node(node).unwrap().cluster.holds_lease());
    assert_eq!(score(&mut fleet.connect(node).unwrap()).await, 1);
}

/// The node hears no frames, and only the voters can tell it that it lacks some.
async fn deaf_and_leaseless(nodes: usize, bug: Option<Bug>) -> usize {
    let stage = stage(nodes, bug).await;
    let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
    fleet.network.spare(Some(Lane::Lease));
    misses(fleet, (root(fleet), node), async { fleet.network.isolate(&fleet.address(node)) }).await
}

#[tokio::test(start_paused = true)]
async fn a_deputy_asks_again_for_each_question() {
    assert_needs(Bug::DeputyAnswersFromMemory, async |bug| deaf_and_leaseless(70, bug).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_has_no_bound_before_it_has_that_frame() {
    assert_needs(Bug::BoundWithoutFrames, async |bug| deaf_and_leaseless(8, bug).await).await;
}

/// Its views are ahead of what has settled, so a read that started there would have to ask again.
#[tokio::test(start_paused = true)]
async fn an_uncached_read_without_a_lease_asks_once() {
    let stage = stage(8, None).await;
    let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
    let paused = bystanders(fleet).into_iter().rfind(|it| *it != node).unwrap();
    fleet.pause(paused);
    write_locally(fleet, root(fleet)).await;
    sleep(10 * MS).await;
    let held = || {
        let metrics = fleet.node(node).unwrap().host.metrics().render();
        metrics
            .lines()
            .find(|it| it.starts_with("tributary_held_read_seconds_count"))
            .map(String::from)
    };
    let (before, rows) =
        (held(), fleet.connect(node).unwrap().execute(UNCACHED, &[]).await.unwrap().rows);
    assert_eq!((rows[0][0].as_int(), held()), (Some(0), before));
}

/// The root loses its links to the other voters just as an epoch settles. One reader asks it, and the next does not.
#[tokio::test(start_paused = true)]
async fn a_read_tells_the_voters_what_only_the_root_knew() {
    let story = async |bug| {
        let stage = stage(8, bug).await;
        let (fleet, first) = (&stage.fleet, outsider(&stage.fleet));
        let (root, voters) = (root(fleet), other_voters(fleet));
        let addresses = Vec::from_iter(voters.iter().map(|it| fleet.address(*it)));
        let newest = |node: usize| fleet.node(node).unwrap().cluster.newest();
        fleet.network.partition(&[fleet.address(first)], &addresses[..2]);
        // It is the last to report the epoch done, by when all have its frame.
        fleet.pause(first);
        write_locally(fleet, root).await;
        sleep(10 * MS).await;
        assert!(voters.iter().all(|it| newest(*it) == newest(root)));
        fleet.network.partition(&[fleet.address(root)], &addresses);
        fleet.resume(first);
        sleep(10 * MS).await;
        assert_eq!(score(&mut fleet.connect(first).unwrap()).await, 1);
        usize::from(score(&mut fleet.connect(voters[0]).unwrap()).await < 1)
    };
    assert_needs(Bug::GroundNotWrittenBack, story).await;
}

/// Only one other voter hears that every node shows an epoch. It answers a read, and the next is on a node that
/// can ask neither the root nor, among five, that voter.
async fn only_one_voter_hears(nodes: usize, bug: Option<Bug>) -> usize {
    let stage = stage(nodes, bug).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let first = bystanders(fleet)[0];
    let rest = Vec::from_iter(other_voters(fleet).into_iter().filter(|it| *it != first));
    let addresses = Vec::from_iter(rest.iter().map(|it| fleet.address(*it)));
    fleet.pause(first);
    write_locally(fleet, root).await;
    sleep(10 * MS).await;
    fleet.network.partition(&[fleet.address(root)], &addresses);
    if nodes > 3 {
        fleet.network.partition(&[fleet.address(first)], &addresses);
    }
    fleet.resume(first);
    sleep(10 * MS).await;
    let mut reader = fleet.connect(first).unwrap();
    reader.execute("SET statement_timeout = 20", &[]).await.unwrap();
    let shown = reader.execute(CACHED, &[]).await.map_or(0, |it| it.rows[0][0].as_int().unwrap());
    assert!(nodes > 3 || shown == 1);
    usize::from(score(&mut fleet.connect(rest[0]).unwrap()).await < shown)
}

#[tokio::test(start_paused = true)]
async fn a_voter_notes_the_motion_that_it_seconds() {
    assert_needs(Bug::MotionNotNoted, async |bug| only_one_voter_hears(3, bug).await).await;
}

#[tokio::test(start_paused = true)]
async fn two_of_five_voters_settle_nothing() {
    assert_needs(Bug::MotionAmongFive, async |bug| only_one_voter_hears(5, bug).await).await;
}

#[tokio::test(start_paused = true)]
async fn three_voters_call_the_roll_only_with_the_heartbeat() {
    for cache_nodes in [0, 2] {
        let stage = stage_with(Layout { shards: 1, cache_nodes, ..Layout::default() }).await;
        let (before, began) = (calls(&stage, "epoch.roll"), Instant::now());
        for written in 1..=100 {
            stage.on(written % (3 + cache_nodes), WRITE).await;
        }
        assert!(began.elapsed() < 2500 * MS, "{:?}", began.elapsed());
        let (rolls, beats) =
            (calls(&stage, "epoch.roll") - before, began.elapsed().as_millis() / 100);
        assert!(u128::from(rolls) <= 3 * (3 * beats / 2 + 1), "{rolls} in {beats} heartbeats");
    }
}

#[tokio::test(start_paused = true)]
async fn every_leg_of_a_write_is_timed() {
    let stage = stage(5, None).await;
    let write = async |id: usize| {
        let mut writer = stage.fleet.connect(id % 5).unwrap();
        for voter in 0..20 {
            writer
                .execute(&format!("INSERT INTO votes VALUES ({id}, {voter})"), &[])
                .await
                .unwrap();
        }
    };
    let total = |leg: &str, part: &str| -> f64 {
        let name = format!("tributary_write_leg_seconds_{part}{{leg=\"{leg}\"}} ");
        let pages = stage.fleet.nodes().into_iter().map(|it| it.host.metrics().render());
        pages
            .filter_map(|it| it.lines().find_map(|it| it.strip_prefix(&name)?.parse::<f64>().ok()))
            .sum()
    };
    let legs =
        ["sequencing", "settling", "closing", "queueing", "committing", "showing", "agreeing"];
    let totals = || legs.map(|leg| [total(leg, "sum"), total(leg, "count")]);
    let before = totals();
    join_all((0..10).map(write)).await;
    for ((leg, after), before) in legs.into_iter().zip(totals()).zip(before) {
        let (count, millis) = (after[1] - before[1], 1e3 * (after[0] - before[0]));
        let least = if matches!(leg, "closing" | "queueing") { 0.0 } else { 2.0 };
        assert!(
            count >= 5.0 && (least..20.0).contains(&(millis / count)),
            "{leg}: {millis}, {count}"
        );
    }
}

/// The root and one other voter settle a write. That voter restarts, and the third can ask only it.
#[tokio::test(start_paused = true)]
async fn a_voter_that_has_restarted_says_nothing_before_a_roll() {
    let story = async |bug| {
        let stage = stage(3, bug).await;
        let (fleet, root) = (&stage.fleet, root(&stage.fleet));
        let [forgetful, node] = [1, 2].map(|it| (root + it) % 3);
        fleet.network.isolate(&fleet.address(node));
        sleep(2000 * MS).await;
        stage.on(root, WRITE).await;
        fleet.kill(forgetful);
        fleet.kill(root);
        fleet.network.heal();
        fleet.boot(forgetful);
        stale_bounds(&stage, node).await
    };
    assert_needs(Bug::NewVoterAnswers, story).await;
}

/// For how many of its requests in four seconds the node finds a bound that lacks the stage's last write.
async fn stale_bounds(stage: &Stage, node: usize) -> usize {
    let (cluster, mut stale) = (stage.fleet.node(node).unwrap().cluster, 0);
    for _ in 0..40 {
        let (bound, ()) = tokio::join!(timeout(100 * MS, cluster.find_bound()), sleep(100 * MS));
        stale += usize::from(matches!(bound, Ok(Ok(bound)) if bound < stage.epoch()));
    }
    stale
}

/// A seat moves while three voters hear of that only by Raft, and a node not at all. Then it reaches only those three.
#[tokio::test(start_paused = true)]
async fn a_voter_says_nothing_for_seats_that_have_changed() {
    let story = async |bug| {
        let stage = stage(12, bug).await;
        let (fleet, root, node) = (&stage.fleet, root(&stage.fleet), outsider(&stage.fleet));
        let untold = other_voters(fleet)[..3].to_vec();
        // Unlike a cut, it spares no lane.
        let block = |from: usize, to: usize| {
            fleet.network.narrow_link(&fleet.address(from), &fleet.address(to), 3_600_000 * MS);
        };
        let [leaver, cluster] = [untold[0], root].map(|it| fleet.node(it).unwrap().cluster);
        leaver.stand_aside().await;
        (0..12).filter(|it| !untold.contains(it)).for_each(|other| block(other, node));
        fleet.pause(node);
        fleet.network.spare(Some(Lane::Control));
        for voter in &untold {
            fleet.network.cut_one_way(&fleet.address(root), &fleet.address(*voter));
        }
        let mut membership = cluster.watch_membership();
        let moved = membership.wait_for(|it| !it.sequencer().replicas.contains(&leaver.node_id()));
        timeout(60_000 * MS, moved).await.unwrap().unwrap();
        sleep(1000 * MS).await;
        stage.on(root, WRITE).await;
        fleet.network.spare(Some(Lane::Lease));
        fleet.network.isolate(&fleet.address(node));
        untold.iter().for_each(|voter| block(root, *voter));
        fleet.resume(node);
        stale_bounds(&stage, node).await
    };
    assert_needs(Bug::UnseatedVoterAnswers, story).await;
}
