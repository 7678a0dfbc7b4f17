//! A node whose link is far narrower than the others' leads nothing for as long as it is.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_sim::{Fleet, Layout};

use crate::stage::Stage;

const MS: Duration = Duration::from_millis(1);
/// For each byte, at 5,000 a second.
const NARROW: Duration = Duration::from_micros(200);
const ELECTIONS: &str = "tributary_raft_elections_total";

async fn stage(nodes: usize, shards: usize) -> Stage {
    let stage = Stage::with(Layout { nodes, shards, ..Layout::default() }).await;
    stage.run("CREATE CACHE v AS SELECT count(*) FROM votes WHERE thread = $1").await;
    sleep(10_000 * MS).await;
    stage
}

/// The nodes that lead the sequencer, and a shard.
fn leaders(fleet: &Fleet) -> [usize; 2] {
    let membership = fleet.membership().unwrap();
    let shard = &membership.shards().next().unwrap().replication;
    [membership.sequencer(), shard].map(|it| fleet.machine_of(it.leader.unwrap()).unwrap())
}

pub fn set_byte_time(fleet: &Fleet, node: usize, byte_time: Duration) {
    for other in fleet.members().into_iter().filter(|other| *other != node) {
        fleet.network.narrow_link(&fleet.address(node), &fleet.address(other), byte_time);
        fleet.network.narrow_link(&fleet.address(other), &fleet.address(node), byte_time);
    }
}

/// Thirty clients on other nodes than `narrow` each write forty rows a second. Returns the seconds
/// in which a write that failed began.
async fn failures(stage: &Stage, narrow: usize, seconds: u64) -> Vec<u64> {
    let others = Vec::from_iter(stage.fleet.members().into_iter().filter(|it| *it != narrow));
    failures_on(stage, &others, seconds).await
}

async fn failures_on(stage: &Stage, others: &[usize], seconds: u64) -> Vec<u64> {
    let (started, failures, written) = (Instant::now(), &RefCell::new(Vec::new()), &Cell::new(0));
    let write = async |id: u32| {
        let mut writer = stage.fleet.connect(others[id as usize % others.len()]).unwrap();
        sleep(1000 * MS * id / 30).await;
        while started.elapsed().as_secs() < seconds {
            let (second, first) =
                (started.elapsed().as_secs(), written.replace(written.get() + 40));
            let values = format!("SELECT {first} + n, 0 FROM generate_series(1, 40) n");
            if writer.execute(&format!("INSERT INTO votes {values}"), &[]).await.is_err() {
                failures.borrow_mut().push(second);
            }
            sleep(1000 * MS).await;
        }
    };
    join_all((0..30).map(write)).await;
    failures.take()
}

fn elections_on(stage: &Stage, node: usize) -> f64 {
    stage.fleet.node(node).unwrap().host.metrics().total(ELECTIONS)
}

/// Whether any node has timed an echo for another.
fn has_compared(stage: &Stage) -> bool {
    let is_count = |line: &str| line.contains("replica.time_echo") && !line.ends_with(" 0");
    stage.fleet.nodes().iter().any(|node| node.host.metrics().render().lines().any(is_count))
}

#[tokio::test(start_paused = true)]
async fn a_narrow_leader_makes_way_within_seconds_and_only_once() {
    for (nodes, shards) in [(3, 1), (3, 3), (5, 3)] {
        for role in 0..2 {
            let stage = stage(nodes, shards).await;
            let (narrow, before) = (leaders(&stage.fleet)[role], stage.total(ELECTIONS));
            set_byte_time(&stage.fleet, narrow, NARROW);
            let failures = failures(&stage, narrow, 75).await;
            assert!(failures.iter().all(|second| *second < 2), "{failures:?}");
            assert!((1..=2).contains(&(stage.total(ELECTIONS) - before)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_leads_again_once_its_link_is_wide() {
    let stage = stage(3, 3).await;
    let narrow = leaders(&stage.fleet)[1];
    let before = elections_on(&stage, narrow);
    set_byte_time(&stage.fleet, narrow, NARROW);
    failures(&stage, narrow, 10).await;
    assert!(!leaders(&stage.fleet).contains(&narrow));
    set_byte_time(&stage.fleet, narrow, Duration::ZERO);
    sleep(60_000 * MS).await;
    assert!(elections_on(&stage, narrow) > before);
}

/// The only other node that is left has a shorter log.
#[tokio::test(start_paused = true)]
async fn a_narrow_node_leads_if_no_other_can() {
    const WRITE: &str = "INSERT INTO votes VALUES (0, 1) ON CONFLICT DO NOTHING";
    let stage = stage(3, 1).await;
    let (fleet, narrow) = (&stage.fleet, leaders(&stage.fleet)[1]);
    set_byte_time(fleet, narrow, NARROW);
    failures(&stage, narrow, 4).await;
    set_byte_time(fleet, narrow, Duration::ZERO);
    sleep(10_000 * MS).await;
    let (leader, before) = (leaders(fleet)[1], elections_on(&stage, narrow));
    let third = fleet.address(3 - leader - narrow);
    fleet.network.isolate(&third);
    sleep(3000 * MS).await;
    stage.on(leader, WRITE).await;
    fleet.kill(leader);
    fleet.network.heal();
    sleep(4000 * MS).await;
    stage.on(narrow, WRITE).await;
    assert!(elections_on(&stage, narrow) > before);
}

#[tokio::test(start_paused = true)]
async fn a_narrow_follower_deposes_nobody() {
    let stage = stage(3, 1).await;
    let narrow = (0..3).find(|node| !leaders(&stage.fleet).contains(node)).unwrap();
    let before = stage.total(ELECTIONS);
    set_byte_time(&stage.fleet, narrow, NARROW);
    failures(&stage, narrow, 40).await;
    assert_eq!(stage.total(ELECTIONS), before);
}

/// Each entry takes a link nearly a second.
#[tokio::test(start_paused = true)]
async fn no_leader_makes_way_where_all_links_are_narrow() {
    let stage = stage(3, 1).await;
    let before = stage.total(ELECTIONS);
    (0..3).for_each(|node| set_byte_time(&stage.fleet, node, Duration::from_micros(3)));
    stage.run("CREATE TABLE posts (id int PRIMARY KEY, body text)").await;
    for id in 0..10 {
        let insert = format!("INSERT INTO posts VALUES ({id}, repeat('x', 300000))");
        stage.on(leaders(&stage.fleet)[1], &insert).await;
    }
    assert!(has_compared(&stage));
    assert_eq!(stage.total(ELECTIONS), before);
}

/// An open bug. A shard that has replicas on both commits only as fast as their links allow.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes still fail")]
async fn writes_go_on_without_two_narrow_nodes_of_five() {
    for offset in 1..5 {
        let stage = stage(5, 3).await;
        let leader = leaders(&stage.fleet)[0];
        let narrow = [leader, (leader + offset) % 5];
        narrow.into_iter().for_each(|node| set_byte_time(&stage.fleet, node, NARROW));
        let wide = Vec::from_iter((0..5).filter(|node| !narrow.contains(node)));
        let failures = failures_on(&stage, &wide, 20).await;
        assert!(failures.iter().all(|second| *second < 5), "writes still fail: {failures:?}");
    }
}
