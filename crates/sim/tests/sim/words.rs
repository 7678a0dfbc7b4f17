//! The schedule. Each of its rules has a story in which a node has too early a bound if that rule alone is broken.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_host::memory::{Conditions, Stalls};
use tributary_host::{Address, Bug, Lane};
use tributary_sim::{Fleet, Layout};
use tributary_value::SqlState;

use crate::leases::{QUESTIONS, assert_needs, bystanders, misses, outsider};
use crate::mirrors::calls;
use crate::pools::{CACHED, MS, NETWORK, UNCACHED, WRITE, root, stage_with};
use crate::stage::Stage;

const NODES: usize = 12;

async fn stage(bug: Option<Bug>) -> Stage {
    stage_with(Layout { nodes: NODES, shards: 1, bug, ..Layout::default() }).await
}

/// Writes overlap meanwhile, even while none settles, so that there are words.
pub async fn busy<T>(fleet: &Fleet, story: impl Future<Output = T>) -> T {
    let node = bystanders(fleet)[0];
    let write = async |thread: u32| {
        sleep(5 * thread * MS).await;
        for voter in 0.. {
            let (next, sql) =
                (sleep(60 * MS), format!("INSERT INTO votes VALUES ({thread}, {voter})"));
            _ = timeout(60 * MS, fleet.connect(node).unwrap().execute(&sql, &[])).await;
            next.await;
        }
    };
    let write = join_all((0..24).map(write));
    tokio::select! { biased; end = story => end, _ = write => unreachable!() }
}

/// Looks at every node in each millisecond of a busy story. Returns how often one would have read, or searched for
/// a write, before an epoch that another took for released.
pub async fn faults(fleet: &Fleet, story: impl Future) -> usize {
    let (faults, mut released) = (Cell::new(0), Epoch(0));
    let look = async {
        loop {
            let clusters = Vec::from_iter(fleet.nodes().into_iter().map(|it| it.cluster));
            let bounds =
                Vec::from_iter(clusters.iter().map(|it| it.bound().map(|at| at.min(it.shown()))));
            for cluster in &clusters {
                released = released.max(cluster.released());
                while cluster.has_settled(released.next()) {
                    released = released.next();
                }
            }
            faults.update(|sum| sum + bounds.iter().flatten().filter(|it| **it < released).count());
            sleep(MS).await;
        }
    };
    tokio::select! { biased; _ = busy(fleet, story) => faults.get(), () = look => unreachable!() }
}

/// It stands aside, and so has no lease.
async fn leaseless(fleet: &Fleet) -> usize {
    let node = outsider(fleet);
    fleet.node(node).unwrap().cluster.stand_aside().await;
    assert!(!fleet.node(node).unwrap().cluster.holds_lease());
    node
}

fn all_but(fleet: &Fleet, node: usize) -> Vec<Address> {
    (0..NODES).filter(|it| *it != node).map(|it| fleet.address(it)).collect()
}

/// Promises follow a slow network at once, and a quick one only by a few milliseconds a second.
async fn lengthen_promises(fleet: &Fleet) {
    fleet.network.set_conditions(Conditions { delay: 7 * MS, ..NETWORK });
    sleep(3000 * MS).await;
    fleet.network.set_conditions(NETWORK);
    sleep(1000 * MS).await;
    assert!(promise(fleet) > 30 * MS, "{:?}", promise(fleet));
}

fn promise(fleet: &Fleet) -> Duration {
    let host = fleet.node(root(fleet)).unwrap().host;
    Duration::from_secs_f64(host.metrics().total("tributary_promise_seconds"))
}

#[tokio::test(start_paused = true)]
async fn promises_stay_at_their_longest_on_a_bad_network_and_shrink_once_it_recovers() {
    let stage = stage(None).await;
    let fleet = &stage.fleet;
    let story = async {
        sleep(2000 * MS).await;
        let usual = promise(fleet);
        fleet.network.set_conditions(Conditions { delay: 20 * MS, jitter: 20 * MS, ..NETWORK });
        sleep(5000 * MS).await;
        for _ in 0..30 {
            sleep(100 * MS).await;
            assert_eq!(promise(fleet), 100 * MS);
        }
        fleet.network.set_conditions(NETWORK);
        sleep(14_000 * MS).await;
        assert!(promise(fleet) <= usual + 2 * MS, "{:?}, and {usual:?} before", promise(fleet));
    };
    assert_eq!(faults(fleet, story).await, 0);
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_hot_key_seldom_wait_and_ask_nobody_even_without_a_lease() {
    let stage = stage(None).await;
    let (fleet, aside) = (&stage.fleet, leaseless(&stage.fleet).await);
    let write = async {
        loop {
            stage.on(root(fleet), WRITE).await;
        }
    };
    let read = async |(node, sql): (usize, &str)| {
        let (mut reader, mut waits) = (fleet.connect(node).unwrap(), Vec::new());
        for _ in 0..300 {
            let began = Instant::now();
            reader.execute(sql, &[]).await.unwrap();
            waits.push(began.elapsed());
            sleep(7 * MS).await;
        }
        waits.sort();
        (waits[150], waits[297])
    };
    let story = async {
        sleep(2000 * MS).await;
        join_all((0..NODES).map(|node| read((node, CACHED)))).await;
        let asked = calls(&stage, "epoch.settled");
        let waits = join_all((0..NODES).map(|node| read((node, CACHED)))).await;
        for (median, worst) in waits {
            assert!(median.is_zero() && worst <= 8 * MS, "{median:?}, {worst:?}");
        }
        read((aside, UNCACHED)).await;
        let asked = calls(&stage, "epoch.settled") - asked;
        assert!(asked < 300 && stage.total(QUESTIONS) < 60, "{asked}, {}", stage.total(QUESTIONS));
    };
    tokio::select! { biased; () = busy(fleet, story) => {} () = write => {} }
}

#[tokio::test(start_paused = true)]
async fn a_pool_misses_no_write_on_a_node_that_reads_by_words() {
    let story = async |bug| {
        let stage = stage(bug).await;
        let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
        busy(fleet, misses(fleet, (root(fleet), node), async {})).await
    };
    assert_needs(Bug::ReleasedWhenAnnounced, story).await;
}

#[tokio::test(start_paused = true)]
async fn no_epoch_is_released_before_its_time_has_surely_come() {
    let story = async |bug| faults(&stage(bug).await.fleet, sleep(2000 * MS)).await;
    for bug in [Bug::ReleasedBeforePromise, Bug::ReleasedInDoubt, Bug::RelayMixesWords] {
        assert_needs(bug, story).await;
    }
}

async fn cut_off(bug: Option<Bug>, spared: Option<Lane>) -> usize {
    let stage = stage(bug).await;
    let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
    let story = async {
        sleep(1000 * MS).await;
        fleet.network.spare(spared);
        fleet.network.isolate(&fleet.address(node));
        sleep(3000 * MS).await;
        assert!(bug.is_some() || fleet.node(node).unwrap().cluster.is_adrift());
    };
    faults(fleet, story).await
}

#[tokio::test(start_paused = true)]
async fn a_promise_ends() {
    assert_needs(Bug::PromiseNeverEnds, async |bug| cut_off(bug, None).await).await;
}

#[tokio::test(start_paused = true)]
async fn each_request_reads_the_clock_for_itself() {
    let story = async |bug| {
        let stage = stage(bug).await;
        let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
        let cluster = fleet.node(node).unwrap().cluster;
        let story = async {
            sleep(1000 * MS).await;
            cluster.find_bound().await.unwrap();
            fleet.pause(node);
            stage.on(root(fleet), WRITE).await;
            usize::from(cluster.bound().is_some_and(|bound| bound < stage.epoch()))
        };
        busy(fleet, story).await
    };
    assert_needs(Bug::ClockBeforeRequest, story).await;
}

#[tokio::test(start_paused = true)]
async fn a_word_gives_no_bound_without_its_frames() {
    assert_needs(Bug::WordWithoutFrames, async |bug| cut_off(bug, Some(Lane::Lease)).await).await;
}

/// It wakes as the root of a busy cluster, and hears of its successor on no lane but the one that is `spared`.
async fn replaced_root(bug: Option<Bug>, spared: Option<Lane>) -> usize {
    let stage = stage(bug).await;
    let (fleet, old) = (&stage.fleet, root(&stage.fleet));
    let story = async {
        sleep(1000 * MS).await;
        fleet.pause(old);
        fleet.network.spare(spared);
        fleet.network.isolate(&fleet.address(old));
        sleep(2000 * MS).await;
        assert_ne!(root(fleet), old);
        fleet.resume(old);
        sleep(100 * MS).await;
    };
    faults(fleet, story).await
}

#[tokio::test(start_paused = true)]
async fn a_root_that_has_been_replaced_promises_nothing() {
    assert_needs(Bug::WordBeforeMajority, async |bug| replaced_root(bug, None).await).await;
    assert_needs(Bug::ReplacedRootNoted, async |bug| replaced_root(bug, Some(Lane::Lease)).await)
        .await;
}

/// Runs `then` at the moment that the root, which is stopping, has handed over.
async fn hand_over(fleet: &Fleet, then: impl Future) {
    let old = root(fleet);
    let then = async {
        while fleet.node(old).is_some_and(|it| it.cluster.relay_parent().is_none()) {
            sleep(MS).await;
        }
        then.await;
    };
    tokio::join!(biased; then, fleet.stop(old));
}

/// A node without a lease hears the last words of the old root, and nothing of the new.
async fn miss_the_new_root(stage: Stage) -> usize {
    let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
    let story = async {
        lengthen_promises(fleet).await;
        hand_over(fleet, async { fleet.network.isolate(&fleet.address(node)) }).await;
    };
    faults(fleet, story).await
}

#[tokio::test(start_paused = true)]
async fn a_new_root_waits_out_the_promises_of_the_last() {
    let story = async |bug| miss_the_new_root(stage(bug).await).await;
    assert_needs(Bug::NewRootIgnoresPromises, story).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_takes_that_node_to_be_barred() {
    let story = async |bug| {
        let mut layout = Layout { nodes: NODES, shards: 1, bug, ..Layout::default() };
        layout.config.cluster.epochs.few_nodes = 8;
        miss_the_new_root(stage_with(layout).await).await
    };
    assert_needs(Bug::NewRootTrustsBars, story).await;
}

/// A node without a lease misses the last words of the old root. The new one can release nothing, since another is paused.
#[tokio::test(start_paused = true)]
async fn a_new_root_tells_of_all_that_the_last_may_have_released() {
    let story = async |bug| {
        let stage = stage(bug).await;
        let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
        let paused = bystanders(fleet).into_iter().rfind(|it| *it != node).unwrap();
        let story = async {
            lengthen_promises(fleet).await;
            fleet.network.isolate(&fleet.address(node));
            let heal = async {
                fleet.pause(paused);
                sleep(20 * MS).await;
                fleet.network.heal();
            };
            hand_over(fleet, heal).await;
        };
        faults(fleet, story).await
    };
    assert_needs(Bug::NewRootHidesInherited, story).await;
}

/// Its crystal is too fast, so it can date no word, and asks the voters instead.
#[tokio::test(start_paused = true)]
async fn whoever_asks_the_voters_waits_for_the_time_of_their_epoch() {
    let story = async |bug| {
        let stage = stage(bug).await;
        let (fleet, node) = (&stage.fleet, outsider(&stage.fleet));
        fleet.network.set_clock_rates(&fleet.address(node), [15_000, 0]);
        let cluster = fleet.node(node).unwrap().cluster;
        let ask = async {
            for _ in 0..100 {
                cluster.common_ground(cluster.newest()).await.unwrap();
                sleep(7 * MS).await;
            }
        };
        // Until two readings disagree, its bounds are wrong.
        busy(fleet, sleep(3000 * MS)).await;
        faults(fleet, ask).await
    };
    assert_needs(Bug::GroundIgnoresSchedule, story).await;
}

/// A node is not heard until its lease has ended. Then it is, but gets no more frames, and so stays at an epoch that
/// is soon between the released one and the ready one.
#[tokio::test(start_paused = true)]
async fn a_lease_is_regained_only_at_the_ready_epoch() {
    let story = async |bug| {
        let stage = stage(bug).await;
        let fleet = &stage.fleet;
        // Its word of what it shows goes straight to the root.
        let parent = |it: usize| fleet.machine_of(fleet.node(it)?.cluster.relay_parent()?);
        let node =
            bystanders(fleet).into_iter().rfind(|it| parent(*it) == Some(root(fleet))).unwrap();
        let (own, others) = (fleet.address(node), all_but(fleet, node));
        let story = async {
            for mute in (270..350).step_by(8) {
                lengthen_promises(fleet).await;
                others.iter().for_each(|other| fleet.network.cut_one_way(&own, other));
                sleep(mute * MS).await;
                fleet.network.heal();
                fleet.network.spare(Some(Lane::Lease));
                others.iter().for_each(|other| fleet.network.cut_one_way(other, &own));
                sleep(300 * MS).await;
                fleet.network.heal();
                fleet.network.spare(None);
            }
        };
        faults(fleet, story).await
    };
    assert_needs(Bug::LeaseFromReleased, story).await;
}

#[tokio::test(start_paused = true)]
async fn words_end_with_the_writes_and_a_lone_write_waits_for_no_promise() {
    let stage = stage(None).await;
    let lone_writes = async || {
        let began = Instant::now();
        for _ in 0..50 {
            stage.on(outsider(&stage.fleet), WRITE).await;
        }
        began.elapsed() / 50
    };
    let before = lone_writes().await;
    assert_eq!(calls(&stage, "epoch.word") + calls(&stage, "epoch.promise"), 0);
    busy(&stage.fleet, sleep(1000 * MS)).await;
    sleep(500 * MS).await;
    let sent = || ["epoch.word", "epoch.promise", "epoch.read_clock"].map(|it| calls(&stage, it));
    let (then, after) = (sent(), lone_writes().await);
    assert!(then.iter().all(|it| *it > 0) && sent() == then, "{then:?}, {:?}", sent());
    assert!(after < before + Duration::from_millis(2), "{before:?}, {after:?}");
}

/// The voters commit epochs, but the root's rolls no longer reach them.
#[tokio::test(start_paused = true)]
async fn writes_are_refused_once_nothing_has_settled_for_seconds() {
    let stage = stage(None).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    fleet.network.spare(Some(Lane::Control));
    let seats = fleet.membership().unwrap().sequencer().replicas.clone();
    let voters = seats.into_iter().filter_map(|it| fleet.machine_of(it)).filter(|it| *it != root);
    fleet
        .network
        .partition(&[fleet.address(root)], &Vec::from_iter(voters.map(|it| fleet.address(it))));
    let mut writer = fleet.connect(outsider(fleet)).unwrap();
    let mut vote = async |voter: u32| {
        let outcome = writer.execute(&format!("INSERT INTO votes VALUES (1, {voter})"), &[]).await;
        outcome.map(drop).map_err(|error| error.state)
    };
    assert_eq!(vote(1).await, Err(SqlState::OUTCOME_UNKNOWN));
    assert_eq!(vote(2).await, Err(SqlState::REFUSED));
    fleet.network.heal();
    sleep(1000 * MS).await;
    assert_eq!(vote(2).await, Ok(()));
}

/// Its views are often late, and have a respite, so it has not reported done the epoch that a word lets it read.
#[tokio::test(start_paused = true)]
async fn a_search_starts_no_earlier_than_the_bound_of_a_word() {
    let story = async |bug| {
        let stage = stage(bug).await;
        let (fleet, node) = (&stage.fleet, leaseless(&stage.fleet).await);
        let stalls = Stalls { probability: 0.15, longest: 40 * MS, work: Duration::ZERO };
        fleet.node(node).unwrap().cluster.ask_respite(Epoch(u64::MAX));
        fleet.network.starve(&fleet.address(node), Some((Default::default(), stalls)));
        faults(fleet, sleep(2800 * MS)).await
    };
    assert_needs(Bug::SearchIgnoresWord, story).await;
}
