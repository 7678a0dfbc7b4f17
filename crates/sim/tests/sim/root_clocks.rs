//! Each node of a large cluster bounds the root's clock on both sides, although no two clocks agree.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Fleet, Layout};

use crate::histories::boot_all;
use crate::leases::{assert_needs, outsider};
use crate::mirrors::calls;
use crate::pools::{MS, NETWORK, root, stage_with};
use crate::stage::Stage;

const DISAGREEMENTS: &str = "tributary_clock_disagreements_total";

async fn stage(nodes: usize, bug: Option<Bug>) -> Stage {
    stage_with(Layout { nodes, shards: 1, bug, ..Layout::default() }).await
}

fn term(fleet: &Fleet, node: usize) -> u64 {
    fleet.node(node).unwrap().cluster.steady_now().0
}

/// Writes overlap meanwhile, so that the cluster has a tick.
pub async fn busy<T>(fleet: &Fleet, story: impl Future<Output = T>) -> T {
    let write = async |thread: u32| {
        let node = outsider(fleet);
        let (mut writer, host) = (fleet.connect(node).unwrap(), fleet.node(node).unwrap().host);
        loop {
            let voter = host.random() >> 33;
            _ = writer.execute(&format!("INSERT INTO votes VALUES ({thread}, {voter})"), &[]).await;
            sleep(10 * MS).await;
        }
    };
    tokio::select! { biased; end = story => end, _ = join_all((0..12).map(write)) => unreachable!() }
}

/// The same as [`look`], in a cluster that has been busy for so long.
async fn watch(fleet: &Fleet, root: usize, millis: u32) -> (usize, usize) {
    busy(fleet, async {
        sleep(millis * MS).await;
        look(fleet, root).await
    })
    .await
}

/// Looks at every node for two seconds. Returns how often some bounds were wrong, and how often there were none.
async fn look(fleet: &Fleet, root: usize) -> (usize, usize) {
    let (mut wrong, mut missing) = (0, 0);
    for _ in 0..100 {
        let (time, term) = (fleet.node(root).unwrap().host.boot_clock(), term(fleet, root));
        for bounds in fleet.nodes().iter().map(|it| it.cluster.root_clock(term)) {
            wrong += usize::from(bounds.as_ref().is_some_and(|it| !it.contains(&time)));
            missing += usize::from(bounds.is_none());
        }
        sleep(20 * MS).await;
    }
    (wrong, missing)
}

#[tokio::test(start_paused = true)]
async fn the_doubt_is_about_a_round_trip() {
    let stage = stage(12, None).await;
    let clocks = Vec::from_iter(stage.fleet.nodes().iter().map(|it| it.host.boot_clock()));
    assert!(clocks.windows(2).all(|it| it[0].abs_diff(it[1]) > 1000 * MS));
    assert_eq!(watch(&stage.fleet, root(&stage.fleet), 1000).await, (0, 0));
    for node in stage.fleet.nodes() {
        let doubt = node.host.metrics().total("tributary_clock_doubt_seconds");
        assert!(doubt < 0.0045, "{doubt}");
    }
    assert_eq!(stage.total(DISAGREEMENTS), 0);
}

#[tokio::test(start_paused = true)]
async fn a_small_cluster_reads_no_clocks() {
    let stage = stage(8, None).await;
    busy(&stage.fleet, sleep(2000 * MS)).await;
    assert_eq!(calls(&stage, "epoch.read_clock"), 0);
}

/// Bounds that are wrong may also be caught out by the next reading, and then there are none.
async fn faults_on(conditions: Conditions, bug: Option<Bug>) -> usize {
    let stage = stage(12, bug).await;
    stage.fleet.network.set_conditions(conditions);
    let (wrong, missing) = watch(&stage.fleet, root(&stage.fleet), 3000).await;
    wrong + missing
}

#[tokio::test(start_paused = true)]
async fn bounds_allow_for_drift_and_for_delay() {
    assert_needs(Bug::ClockIgnoresDrift, async |bug| faults_on(Conditions::default(), bug).await)
        .await;
    let slow = Conditions { delay: 5 * MS, jitter: Duration::ZERO, ..NETWORK };
    assert_needs(Bug::ClockIgnoresDelay, async |bug| faults_on(slow, bug).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_reading_says_nothing_of_the_next_root() {
    let story = async |bug| {
        let stage = stage(12, bug).await;
        let (fleet, old) = (&stage.fleet, root(&stage.fleet));
        busy(fleet, sleep(1000 * MS)).await;
        fleet.kill(old);
        while root(fleet) == old {
            sleep(MS).await;
        }
        let wrong = watch(fleet, root(fleet), 0).await.0;
        let (still_wrong, missing) = watch(fleet, root(fleet), 0).await;
        wrong + still_wrong + missing + stage.total(DISAGREEMENTS) as usize
    };
    assert_needs(Bug::ClockOfAnotherTerm, story).await;
}

/// Its time daemon adds 0.5%, which it can see. The doubt grows, and the bounds hold.
#[tokio::test(start_paused = true)]
async fn bounds_allow_for_a_time_daemon_on_either_side() {
    for is_root in [false, true] {
        let story = async |bug| {
            let stage = stage(12, bug).await;
            let (fleet, root) = (&stage.fleet, root(&stage.fleet));
            let address = fleet.address(if is_root { root } else { outsider(fleet) });
            fleet.network.set_clock_rates(&address, [0, 5000]);
            let (wrong, missing) = watch(fleet, root, 3000).await;
            wrong + missing
        };
        assert_needs(Bug::ClockIgnoresSlew, story).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crystal_that_runs_too_fast_gives_no_bounds_until_it_is_right_again() {
    let stage = stage(12, None).await;
    let (fleet, root) = (&stage.fleet, root(&stage.fleet));
    let address = fleet.address(outsider(fleet));
    fleet.network.set_clock_rates(&address, [20_000, 0]);
    assert_eq!(watch(fleet, root, 3000).await, (0, 100));
    assert!(stage.total(DISAGREEMENTS) > 0);
    fleet.network.set_clock_rates(&address, [0, 0]);
    assert_eq!(watch(fleet, root, 4000).await, (0, 0));
}

/// The voters go back to old disks. So the next root has a Raft term that was used before, on another clock.
#[tokio::test(start_paused = true)]
async fn no_word_and_no_reading_outlives_a_rebuild() {
    let story = async |bug| {
        let stage = stage(12, bug).await;
        let fleet = &stage.fleet;
        let seats = fleet.membership().unwrap().sequencer().replicas.clone();
        let voters = Vec::from_iter(seats.into_iter().filter_map(|it| fleet.machine_of(it)));
        let old = Vec::from_iter(voters.iter().map(|it| fleet.copy_disk(*it)));
        for _ in 0..5 {
            fleet.stop(root(fleet)).await;
            boot_all(fleet).await;
        }
        busy(fleet, sleep(1000 * MS)).await;
        let before = term(fleet, root(fleet));
        voters.iter().zip(old).for_each(|(node, disk)| fleet.swap_disk(*node, disk));
        boot_all(fleet).await;
        let after = term(fleet, root(fleet));
        assert!(after > before && (after as u32) < before as u32, "{before}, {after}");
        let (wrong, missing) = watch(fleet, root(fleet), 1000).await;
        wrong + missing + stage.total(DISAGREEMENTS) as usize
    };
    assert_needs(Bug::WordOutlivesRebuild, story).await;
}
