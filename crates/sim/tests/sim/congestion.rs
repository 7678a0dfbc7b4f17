//! Leases on a network that has become slow, and laggards among many nodes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::{LEASE, NodeId};
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Fleet, Layout};

use crate::leases::{QUESTIONS, assert_needs, misses, outsider, voter_restarts};
use crate::mirrors::calls;
use crate::pools::{CACHED, MS, NETWORK, WRITE, root, stage_with};
use crate::stage::Stage;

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
