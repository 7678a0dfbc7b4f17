//! Cache nodes, which an autoscaler starts and kills at will.

use std::cell::Cell;
use std::num::NonZero;
use std::thread::available_parallelism;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::{LEASE, NodeId};
use tributary_host::Bug;
use tributary_sim::{Fleet, Layout, run_all};

use crate::leases::{assert_needs, misses};
use crate::pools::{CACHED, MS, WRITE, stage_with};
use crate::stage::Stage;

const FORGOTTEN: Duration = Duration::from_secs(7);
const PROVEN: Duration = Duration::from_secs(62);

async fn stage(nodes: usize, cache_nodes: usize) -> Stage {
    stage_with(Layout { nodes, cache_nodes, ..Layout::default() }).await
}

fn id(fleet: &Fleet, index: usize) -> NodeId {
    fleet.node(index).unwrap().cluster.node_id()
}

/// Starts one, which must answer within two seconds.
async fn scale_out(stage: &Stage) -> usize {
    let (began, new) = (Instant::now(), stage.fleet.add_cache_node());
    while stage.fleet.node(new).is_none() {
        sleep(MS).await;
    }
    stage.on(new, CACHED).await;
    assert!(began.elapsed() < 2000 * MS, "it served after {:?}", began.elapsed());
    new
}

async fn longest_write(fleet: &Fleet, meanwhile: impl Future) -> Duration {
    let (mut writer, longest) = (fleet.connect(0).unwrap(), Cell::new(Duration::ZERO));
    let write = async {
        loop {
            let began = Instant::now();
            writer.execute(WRITE, &[]).await.unwrap();
            longest.update(|it| it.max(began.elapsed()));
        }
    };
    let story = async {
        meanwhile.await;
        sleep(4000 * MS).await;
    };
    tokio::select! { biased; () = story => {} () = write => {} }
    longest.get()
}

#[test]
fn seeds_with_cache_nodes_keep_every_promise() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(20_000_000_000..20_000_000_060, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn a_thousand_that_have_come_and_gone_leave_nothing() {
    let stage = stage(3, 0).await;
    let (fleet, before) = (&stage.fleet, stage.fleet.membership().unwrap());
    for _ in 0..1000 {
        fleet.discard(scale_out(&stage).await);
    }
    sleep(FORGOTTEN).await;
    let after = fleet.membership().unwrap();
    assert!(after.nodes().eq(before.nodes()) && after.groups().eq(before.groups()));
    assert_eq!((after.next_node_id(), after.slow_nodes().len()), (NodeId(1004), 0));
    assert_eq!(stage.run(WRITE).await, "1");
}

#[tokio::test(start_paused = true)]
async fn writes_wait_a_lease_for_a_death_and_not_at_all_for_a_start_or_a_goodbye() {
    for (stores, others) in [(3, 0), (7, 12)] {
        let stage = stage(stores, others).await;
        let (fleet, new) = (&stage.fleet, stores + others);
        let usual = longest_write(fleet, async {}).await;
        let starts =
            longest_write(fleet, async { [scale_out(&stage).await, scale_out(&stage).await] })
                .await;
        let goodbye = longest_write(fleet, fleet.stop(new)).await;
        assert!(fleet.membership().unwrap().node_at(&fleet.address(new)).is_none());
        let death = longest_write(fleet, async { fleet.kill(new + 1) }).await;
        let is_prompt = starts.max(goodbye) < 2 * usual && death < usual + LEASE;
        assert!(is_prompt, "{stores} stores: {usual:?} {starts:?} {goodbye:?} {death:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn they_own_keys_and_relay_only_after_a_minute_and_never_hold_a_replica() {
    let stage = stage(3, 14).await;
    let fleet = &stage.fleet;
    let duties = || {
        let membership = fleet.membership().unwrap();
        let mut owners = (0..100).filter_map(|hash| membership.owner(hash));
        let mut parents = fleet.nodes().into_iter().filter_map(|it| it.cluster.relay_parent());
        let is_cache = |id| membership.is_cache_node(id);
        (owners.any(is_cache), parents.any(is_cache))
    };
    sleep(50_000 * MS).await;
    assert_eq!(duties(), (false, false));
    // Nobody else is left to take its replicas.
    fleet.kill(2);
    sleep(PROVEN).await;
    assert_eq!(duties(), (true, true));
    let membership = fleet.membership().unwrap();
    assert!(membership.groups().all(|(_, it)| it.wanted == [1, 2, 3].map(NodeId)));
    assert_eq!(stage.on(16, WRITE).await, "1");
    stage.expect(CACHED, "1").await;
    stage.expect("SELECT count(*) FROM tributary.nodes WHERE role = 'cache'", "14").await;
}

#[tokio::test(start_paused = true)]
async fn one_that_was_forgotten_comes_back_as_itself_and_one_that_restarts_as_another() {
    let stage = stage(3, 1).await;
    let (fleet, mut session) = (&stage.fleet, stage.fleet.connect(3).unwrap());
    fleet.network.isolate(&fleet.address(3));
    sleep(FORGOTTEN).await;
    assert_eq!(stage.run(&format!("{WRITE}; SELECT id FROM tributary.nodes")).await, "1 2 3");
    assert!(session.execute(CACHED, &[]).await.is_err());
    fleet.network.heal();
    sleep(2000 * MS).await;
    assert!(fleet.is_up(3) && id(fleet, 3) == NodeId(4));
    assert_eq!(session.execute(CACHED, &[]).await.unwrap().rows[0][0].as_int(), Some(1));
    fleet.kill(3);
    fleet.boot(3);
    fleet.until_healthy().await;
    assert_eq!(stage.run("SELECT id FROM tributary.nodes").await, "1 2 3 5");
}

#[tokio::test(start_paused = true)]
async fn the_lease_of_one_that_is_forgotten_is_waited_out() {
    let story = async |bug| {
        let stage = stage_with(Layout { cache_nodes: 1, bug, ..Layout::default() }).await;
        let (fleet, cluster) = (&stage.fleet, stage.fleet.node(3).unwrap().cluster);
        let cut_off = async {
            while fleet.membership().unwrap().nodes().len() > 3 {
                sleep(MS).await;
            }
            fleet.network.isolate(&fleet.address(3));
        };
        misses(fleet, (0, 3), futures::future::join(cluster.stand_aside(), cut_off)).await
    };
    assert_needs(Bug::LeaseForgottenWithNode, story).await;
}

#[tokio::test(start_paused = true)]
async fn only_one_that_reads_seeds_mirrors() {
    let mut layout = Layout { nodes: 6, shards: 6, cache_nodes: 2, ..Layout::default() };
    layout.config.cluster.epochs.novitiate = Duration::ZERO;
    let stage = Stage::with(layout).await;
    let names = "SELECT name FROM follows JOIN users ON id = followee WHERE follower =";
    stage.run("INSERT INTO users SELECT n, 'u' FROM generate_series(1, 40) n").await;
    stage.run("INSERT INTO follows SELECT a, b FROM generate_series(1, 400) a, generate_series(1, 8) b").await;
    stage.run(&format!("CREATE CACHE names AS {names} $1")).await;
    for follower in 1..=400 {
        assert_eq!(stage.on(6, &format!("{names} {follower}")).await, "u u u u u u u u");
        sleep(20 * MS).await;
    }
    let idle = stage.fleet.add_cache_node();
    sleep(5000 * MS).await;
    let has_mirrors =
        |node| stage.fleet.node(node).unwrap().host.metrics().total("tributary_mirror_bytes") > 0.0;
    assert_eq!([0, 6, idle].map(has_mirrors), [true, true, false]);
}
