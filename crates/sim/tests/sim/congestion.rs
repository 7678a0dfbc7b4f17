//! Leases on a network that has become slow, and laggards among many nodes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::{Epoch, LEASE, NodeId, NodeState};
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Fleet, Layout};

use crate::leases::{QUESTIONS, assert_needs, misses, outsider, voter_restarts};
use crate::mirrors::calls;
use crate::pools::{CACHED, MS, NETWORK, WRITE, root, stage_with};
use crate::stage::Stage;
use crate::words::{busy, faults};

/// A renewal through a deputy takes 160 to 280 ms.
const CONGESTED: Conditions =
    Conditions { delay: Duration::from_millis(40), jitter: Duration::from_millis(30), ..NETWORK };

async fn stage(nodes: usize, bug: Option<Bug>) -> Stage {
    stage_with(Layout { nodes, shards: 1, bug, ..Layout::default() }).await
}

async fn congested(nodes: usize, bug: Option<Bug>) -> Stage {
    let stage = stage(nodes, bug).await;
    stage.fleet.network.set_conditions(CONGESTED);
    sleep(3000 * MS).await;
    stage
}

fn longest_lease(fleet: &Fleet) -> Duration {
    let lengths =
        fleet.nodes().into_iter().map(|it| it.host.metrics().total("tributary_lease_seconds"));
    Duration::from_secs_f64(lengths.fold(0.0, f64::max))
}

#[tokio::test(start_paused = true)]
async fn no_lease_lapses_and_nobody_goes_round_its_deputy() {
    let stage = congested(48, None).await;
    let (questions, extensions) = (stage.total(QUESTIONS), calls(&stage, "epoch.extend"));
    let began = Instant::now();
    while began.elapsed() < 5000 * MS {
        stage.expect(CACHED, "0").await;
        sleep(20 * MS).await;
    }
    assert_eq!(stage.total(QUESTIONS), questions);
    // Five voters and four deputies each ask five voters, 12.5 times a second.
    let rate = (calls(&stage, "epoch.extend") - extensions) / began.elapsed().as_secs();
    assert!(rate <= 565, "{rate} calls a second");
    stage.fleet.network.set_conditions(NETWORK);
    sleep(5000 * MS).await;
    assert_eq!(longest_lease(&stage.fleet), LEASE);
}

#[tokio::test(start_paused = true)]
async fn a_small_clusters_leases_stay_short() {
    assert_eq!(longest_lease(&congested(16, None).await.fleet), LEASE);
}

/// The network is quick again, but the node is cut off before it has asked for a short one.
#[tokio::test(start_paused = true)]
async fn writes_wait_out_the_whole_of_a_long_lease() {
    let story = async |bug| {
        let stage = congested(20, bug).await;
        let (fleet, node) = (&stage.fleet, outsider(&stage.fleet));
        fleet.network.set_conditions(NETWORK);
        sleep(200 * MS).await;
        misses(fleet, (root(fleet), node), async { fleet.network.isolate(&fleet.address(node)) })
            .await
    };
    assert_needs(Bug::LongLeaseTakenForShort, story).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_restarts_allows_for_the_longest() {
    let restart_after = async |bug, millis: u32| {
        let stage = congested(20, bug).await;
        let easing = async {
            sleep(millis * MS).await;
            stage.fleet.network.set_conditions(NETWORK);
            sleep(200 * MS).await;
        };
        // Its deputy would reach all five voters for it.
        let fleet = &stage.fleet;
        let block = (17..20).map(|id| fleet.address(fleet.machine_of(NodeId(id)).unwrap()));
        fleet.network.partition(&[fleet.address(outsider(fleet))], &Vec::from_iter(block));
        voter_restarts(&stage, easing).await
    };
    let story = async |bug| {
        let mut missed = 0;
        for offset in [0, 20, 40, 60, 80, 100] {
            missed += restart_after(bug, 2000 + offset).await;
        }
        missed
    };
    assert_needs(Bug::LongLeaseTakenForShort, story).await;
}

/// Its frames take two seconds to arrive, while it renews its lease and is heard from as usual.
#[tokio::test(start_paused = true)]
async fn one_laggard_among_many_holds_a_write_up_for_under_a_second() {
    let stage = stage(150, None).await;
    let (fleet, node) = (&stage.fleet, outsider(&stage.fleet));
    let parent = fleet.node(node).unwrap().cluster.relay_parent().unwrap();
    let link = [fleet.machine_of(parent).unwrap(), node].map(|it| fleet.address(it));
    // A queue grows slowly, so the node never hears a silence, and keeps its parent.
    for delay in (1..=20).map(|step| 100 * step * MS) {
        fleet.network.set_link_conditions(&link[0], &link[1], Conditions { delay, ..NETWORK });
        sleep(75 * MS).await;
    }
    let began = Instant::now();
    stage.on(root(fleet), WRITE).await;
    assert!((LEASE..1000 * MS).contains(&began.elapsed()), "{:?}", began.elapsed());
}

async fn longest_write(stage: &Stage, time: Duration) -> Duration {
    let (end, mut longest) = (Instant::now() + time, Duration::ZERO);
    while Instant::now() < end {
        let began = Instant::now();
        stage.on(root(&stage.fleet), WRITE).await;
        longest = longest.max(began.elapsed());
    }
    longest
}

/// Five nodes take turns to be cut off, so that one nearly always is. None is for long enough to be called down or slow.
#[tokio::test(start_paused = true)]
async fn nodes_that_keep_losing_their_leases_do_without_until_they_are_steady() {
    let stage = stage(70, None).await;
    let fleet = &stage.fleet;
    let victims = Vec::from_iter((0..5).map(|it| outsider(fleet) - it));
    let flicker = async {
        for victim in victims.iter().cycle() {
            fleet.network.isolate(&fleet.address(*victim));
            sleep(400 * MS).await;
            fleet.network.heal();
            sleep(50 * MS).await;
        }
    };
    let measure = async {
        assert!(longest_write(&stage, 3000 * MS).await > 200 * MS);
        let longest = longest_write(&stage, 2500 * MS).await;
        assert!(longest < 120 * MS, "{longest:?}");
        assert_eq!(misses(fleet, (root(fleet), victims[0]), async {}).await, 0);
        fleet.stop(root(fleet)).await;
        longest_write(&stage, 1000 * MS).await;
        let longest = longest_write(&stage, 2500 * MS).await;
        assert!(longest < 120 * MS, "{longest:?} under the next root");
    };
    let story = async {
        sleep(1000 * MS).await;
        tokio::select! { biased; () = measure => {} () = flicker => {} }
        fleet.network.heal();
        sleep(500 * MS).await;
        let clusters = Vec::from_iter(victims.iter().map(|it| fleet.node(*it).unwrap().cluster));
        let witness = fleet.node(root(fleet)).unwrap().cluster;
        assert!(clusters.iter().all(|it| !it.holds_lease() && it.is_in_step()));
        assert!(clusters.iter().all(|it| witness.is_present(it.node_id())));
        sleep(3500 * MS).await;
        assert!(clusters.iter().all(|it| it.holds_lease()));
    };
    busy(fleet, story).await;
}

/// A third of the nodes are cut off for a moment. Then another is, which has done nothing wrong before.
#[tokio::test(start_paused = true)]
async fn once_many_nodes_falter_no_write_waits_for_a_lease_and_no_read_is_stale() {
    let stage = stage(70, None).await;
    let (fleet, last) = (&stage.fleet, outsider(&stage.fleet));
    let holders = || fleet.nodes().iter().filter(|it| it.cluster.holds_lease()).count();
    let story = async {
        sleep(1000 * MS).await;
        (last - 24..last).for_each(|node| fleet.network.isolate(&fleet.address(node)));
        sleep(400 * MS).await;
        fleet.network.heal();
        sleep(1000 * MS).await;
        assert_eq!(holders(), 0);
        fleet.network.isolate(&fleet.address(last));
        let longest = longest_write(&stage, 400 * MS).await;
        assert!(longest < 120 * MS, "{longest:?}");
        fleet.network.heal();
        sleep(4000 * MS).await;
        assert_eq!(holders(), 70);
    };
    assert_eq!(faults(fleet, story).await, 0);
}

/// For a second, one node after another says that it is behind, and soon that it is not.
#[tokio::test(start_paused = true)]
async fn changes_of_many_nodes_share_few_memberships() {
    let stage = stage(100, None).await;
    let fleet = &stage.fleet;
    let mut memberships = fleet.node(root(fleet)).unwrap().cluster.watch_membership();
    let (mut changes, nodes) = (0, fleet.nodes());
    let falter = async {
        for node in &nodes {
            node.cluster.steering().report_state(NodeState::Recovering, Epoch(0));
            sleep(10 * MS).await;
        }
    };
    let count = async {
        while memberships.changed().await.is_ok() {
            changes += 1;
        }
    };
    tokio::select! { biased; () = falter => {} () = count => {} }
    assert!((15..=21).contains(&changes), "{changes}");
    sleep(1000 * MS).await;
    assert_eq!(fleet.ailment(), None);
}
