//! A slow machine slows only itself, and a pool still sees its own writes there.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_host::memory::Conditions;
use tributary_sim::{Fleet, Layout};
use tributary_value::Value;

use crate::stage::Stage;

const NODES: usize = 40;
const KEYS_EACH: usize = 8;
const MS: Duration = Duration::from_millis(1);
const NETWORK: Conditions = Conditions { delay: MS, jitter: MS, loss: 0.0, duplication: 0.0 };

#[derive(Debug, Default)]
struct Record {
    /// Of the nodes that are not slow.
    writes: Vec<Duration>,
    /// Of reads at the slow node.
    reads: Vec<Duration>,
    stale: usize,
}

fn p99(times: &[Duration]) -> Duration {
    let mut times = times.to_vec();
    times.sort_unstable();
    times[times.len() * 99 / 100]
}

async fn stage() -> Stage {
    let stage = Stage::with(Layout { nodes: NODES, shards: NODES, ..Layout::default() }).await;
    let rows = NODES * KEYS_EACH;
    stage
        .run(&format!("INSERT INTO threads SELECT n, 0, 0 FROM generate_series(0, {rows}) n"))
        .await;
    stage.run("CREATE CACHE c AS SELECT score FROM threads WHERE id = $1").await;
    stage.fleet.network.set_conditions(NETWORK);
    (0..NODES).for_each(|node| stage.fleet.slow_disk(node, MS));
    stage
}

/// Each node but `slow` writes, and then reads its write at `slow` with no token, as a pool would.
async fn work(fleet: &Fleet, slow: usize, seconds: u32) -> Record {
    let (record, until) = (&RefCell::new(Record::default()), Instant::now() + 1000 * seconds * MS);
    let pool = async |node: usize| {
        let [mut writer, mut reader] = [node, slow].map(|it| fleet.connect(it).unwrap());
        while Instant::now() < until {
            let random = fleet.node(node).unwrap().host.random();
            sleep(MS * (random % 150) as u32).await;
            let id = Value::Int((node * KEYS_EACH + (random >> 32) as usize % KEYS_EACH) as i64);
            let (args, started) = ([id, Value::Int((random >> 40) as i64)], Instant::now());
            writer.execute("UPDATE threads SET score = $2 WHERE id = $1", &args).await.unwrap();
            record.borrow_mut().writes.push(started.elapsed());
            let started = Instant::now();
            let read = reader.execute("SELECT score FROM threads WHERE id = $1", &args[..1]).await;
            record.borrow_mut().reads.push(started.elapsed());
            record.borrow_mut().stale += usize::from(read.unwrap().rows[0][0] != args[1]);
        }
    };
    join_all((0..NODES).filter(|node| *node != slow).map(pool)).await;
    record.take()
}

/// As a CPU quota does it.
async fn throttle_to_a_quarter(fleet: &Fleet, node: usize) {
    loop {
        fleet.pause(node);
        sleep(75 * MS).await;
        fleet.resume(node);
        sleep(25 * MS).await;
    }
}

async fn delay_its_links(fleet: &Fleet, node: usize) {
    let (slow, own) = (Conditions { delay: 25 * MS, ..NETWORK }, fleet.address(node));
    for other in (0..NODES).map(|other| fleet.address(other)) {
        fleet.network.set_link_conditions(&own, &other, slow);
        fleet.network.set_link_conditions(&other, &own, slow);
    }
    std::future::pending().await
}

async fn assert_slows_only_itself(stage: &Stage, node: usize, slowness: impl Future<Output = ()>) {
    let before = p99(&work(&stage.fleet, node, 3).await.writes);
    let measure = async {
        work(&stage.fleet, node, 5).await;
        work(&stage.fleet, node, 5).await
    };
    let Record { writes, reads, stale } = tokio::select! {
        biased;
        record = measure => record,
        () = slowness => unreachable!("it never ends"),
    };
    let (after, reads) = (p99(&writes), p99(&reads));
    println!("writes: {before:?}, then {after:?}; its reads: {reads:?}, {stale} stale");
    assert!(after <= before * 3 / 2 && reads < 300 * MS && stale == 0);
}

fn sequencers_leader(fleet: &Fleet) -> usize {
    fleet.machine_of(fleet.membership().unwrap().sequencer().leader.unwrap()).unwrap()
}

/// Past the sequencer's voters, the first nodes relay. Like all, this one leads a shard.
const RELAY: usize = 6;

#[tokio::test(start_paused = true)]
async fn a_relay_that_gets_a_quarter_of_its_cpu() {
    let stage = stage().await;
    assert_slows_only_itself(&stage, RELAY, throttle_to_a_quarter(&stage.fleet, RELAY)).await;
}

#[tokio::test(start_paused = true)]
async fn a_sequencers_leader_that_gets_a_quarter_of_its_cpu() {
    let stage = stage().await;
    let node = sequencers_leader(&stage.fleet);
    assert_slows_only_itself(&stage, node, throttle_to_a_quarter(&stage.fleet, node)).await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_behind_a_slow_link() {
    let stage = stage().await;
    assert_slows_only_itself(&stage, RELAY, delay_its_links(&stage.fleet, RELAY)).await;
}

/// Each keeps its lease meanwhile, so a write waits out the stall, and nothing more.
#[tokio::test(start_paused = true)]
async fn machines_that_each_stall_now_and_then() {
    let fleet = &stage().await.fleet;
    let stall = async {
        for node in (10..NODES).cycle() {
            sleep(880 * MS).await;
            fleet.pause(node);
            sleep(120 * MS).await;
            fleet.resume(node);
        }
    };
    let (writes, stale) = tokio::select! {
        biased;
        record = work(fleet, 10, 15) => (p99(&record.writes), record.stale),
        () = stall => unreachable!("it never ends"),
    };
    println!("writes: {writes:?}");
    assert!(writes < 170 * MS && stale == 0);
}

/// It runs for a seventh of the time, and is never silent for long enough to be deposed.
async fn stutter(fleet: &Fleet, node: usize, mut random: impl FnMut(u64) -> u32) {
    loop {
        fleet.pause(node);
        sleep((20 + random(280)) * MS).await;
        fleet.resume(node);
        sleep((2 + random(58)) * MS).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stutters_soon_leads_nothing_and_gets_it_back_once_it_is_steady() {
    for (nodes, victim) in [3, 5].into_iter().flat_map(|n| (0..n).map(move |it| (n, it))) {
        let stage = Stage::with(Layout { nodes, shards: 2 * nodes, ..Layout::default() }).await;
        let (fleet, other) = (&stage.fleet, (victim + 1) % nodes);
        fleet.network.set_conditions(NETWORK);
        (0..nodes).for_each(|node| fleet.slow_disk(node, 10 * MS));
        sleep(3000 * MS).await;
        let witness = fleet.node(other).unwrap();
        let id = fleet.node(victim).unwrap().cluster.node_id();
        let leads = || witness.cluster.membership().groups().any(|(_, it)| it.leader == Some(id));
        assert!(leads());
        let write = async {
            sleep(1500 * MS).await;
            for id in 0..30 {
                assert!(!leads(), "node {victim} of {nodes} leads");
                let started = Instant::now();
                stage.on(other, &format!("INSERT INTO users VALUES ({id}, 'a')")).await;
                assert!(started.elapsed() < 400 * MS, "{:?}", started.elapsed());
            }
        };
        tokio::select! {
            biased;
            () = write => fleet.resume(victim),
            () = stutter(fleet, victim, |below| (witness.host.random() % below) as u32) => {}
        }
        sleep(45_000 * MS).await;
        assert!(leads());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stood_aside_to_stop_is_not_slow_once_all_have_restarted() {
    let Stage { fleet, .. } = &Stage::with(Layout { nodes: 3, ..Layout::default() }).await;
    let follower = fleet.node((sequencers_leader(fleet) + 1) % 3).unwrap();
    follower.cluster.stand_aside().await;
    sleep(100 * MS).await;
    assert_eq!(fleet.membership().unwrap().slow_nodes().len(), 1);
    (0..3).for_each(|node| fleet.kill(node));
    (0..3).for_each(|node| fleet.boot(node));
    sleep(5000 * MS).await;
    assert_eq!(fleet.membership().unwrap().slow_nodes().len(), 0);
}

/// That is over a quarter of them.
#[tokio::test(start_paused = true)]
async fn a_third_of_the_machines_get_a_quarter_of_their_cpu() {
    let stage = stage().await;
    let throttle = async |node: usize| {
        sleep(7 * node as u32 * MS).await;
        throttle_to_a_quarter(&stage.fleet, node).await;
    };
    let fleet = &stage.fleet;
    let measure = async {
        sleep(5000 * MS).await;
        assert_eq!(fleet.membership().unwrap().slow_nodes().len(), NODES / 3);
    };
    let throttled = join_all((0..NODES / 3).map(|it| throttle(3 * it + 2)));
    let all = futures::future::join(work(fleet, 2, 5), measure);
    tokio::select! { biased; (record, ()) = all => assert_eq!(record.stale, 0), _ = throttled => {} }
}
