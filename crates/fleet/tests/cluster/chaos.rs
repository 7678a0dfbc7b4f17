//! Writes and transactions under random faults, checked against the frames that the nodes saw.
//!
//! `EPOCH_SEEDS=100..200` runs other seeds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_epoch::*;
use tributary_fleet::Config;
use tributary_host::memory::Conditions;
use tributary_schema::KeyHash;

use crate::harness::*;
use crate::shard::Entry;

const FAULTS: usize = 8;

/// What clients were told: the epoch at which each key changed, or that it never will.
#[derive(Default)]
struct Record {
    keys: Cell<u64>,
    told: RefCell<BTreeMap<KeyHash, Option<Epoch>>>,
    pairs: RefCell<Vec<[KeyHash; 2]>>,
    stop: Cell<bool>,
}

impl Record {
    fn key(&self) -> KeyHash {
        KeyHash(self.keys.replace(self.keys.get() + 1))
    }
}

fn draw(harness: &Harness, below: usize) -> usize {
    harness.operator.random() as usize % below
}

async fn write(harness: &Harness, node: usize, record: &Record) -> Option<()> {
    let (cluster, key) = (harness.joined(node)?.ok()?, record.key());
    let (shard, since) = (ShardId(1 + draw(harness, 4) as u32), cluster.newest());
    let position = harness.append(node, shard, Entry::Write(key)).await?;
    let epoch = cluster.wait_covered(shard, position).await;
    // After skipping epochs, a node gives only an upper bound.
    if cluster.oldest() <= since {
        record.told.borrow_mut().insert(key, Some(epoch));
    }
    cluster.wait_settled(epoch).await;
    Some(())
}

async fn transact(harness: &Harness, node: usize, record: &Record) -> Option<()> {
    let (cluster, keys) = (harness.joined(node)?.ok()?, [record.key(), record.key()]);
    let shards = [1, 3].map(|first| ShardId(first + draw(harness, 2) as u32));
    let mut pending = cluster.begin(shards.into(), millis(300));
    record.pairs.borrow_mut().push(keys);
    let transaction = pending.transaction().clone();
    let prepare =
        |at: usize| harness.append(node, shards[at], Entry::Prepare(transaction.clone(), keys[at]));
    let (impatient, patience) = (draw(harness, 4) == 0, millis(draw(harness, 12) as u64));
    let verdict = async {
        sleep(patience).await;
        if impatient { pending.abort().await } else { pending.outcome().await }
    };
    let (_, _, outcome) = tokio::join!(biased; prepare(0), prepare(1), verdict);
    let epoch = match outcome.ok()? {
        Outcome::Committed(epoch) => Some(epoch),
        Outcome::Aborted => None,
    };
    record.told.borrow_mut().extend(keys.map(|key| (key, epoch)));
    Some(())
}

async fn client(harness: &Harness, node: usize, record: &Record) {
    while !record.stop.get() {
        _ = timeout(millis(1000), write(harness, node, record)).await;
        _ = timeout(millis(1000), transact(harness, node, record)).await;
        sleep(millis(20)).await;
    }
}

async fn fault(harness: &Harness, nodes: usize, old: &BTreeMap<usize, Disk>) {
    let network = &harness.network;
    let aimed = draw(harness, 3) == 0;
    let victim = if aimed { harness.sequencer_leader(1) } else { 1 + draw(harness, nodes) };
    let (other, outage) = (1 + draw(harness, nodes), sleep(millis(draw(harness, 4000) as u64)));
    match draw(harness, 8) {
        kind @ 0..=2 => {
            let disk = harness.kill(victim);
            outage.await;
            harness
                .start(victim, [disk, old[&victim].crash_image(), Disk::default()][kind].clone());
        }
        3 => {
            let disks: Vec<_> = (1..=nodes).map(|node| (node, harness.kill(node))).collect();
            disks.into_iter().for_each(|(node, disk)| harness.start(node, disk));
        }
        4 => {
            network.pause(&address(victim));
            outage.await;
            network.resume(&address(victim));
        }
        5 => {
            network.isolate(&address(victim));
            outage.await;
        }
        6 => {
            network.cut_one_way(&address(victim), &address(other));
            outage.await;
        }
        _ => {
            let (delay, jitter) = (millis(1), millis(30));
            network.set_conditions(Conditions { delay, jitter, loss: 0.1, duplication: 0.1 });
            outage.await;
            network.set_conditions(Conditions { delay, ..Conditions::default() });
        }
    }
    network.heal();
    harness.all_up().await;
}

async fn check(harness: &Harness, record: &Record) {
    let mut noticed = BTreeMap::new();
    for frame in harness.frames.lock().values() {
        for (_, hash) in frame.digest.names() {
            assert_eq!(noticed.insert(hash.unwrap(), frame.epoch), None, "noticed twice");
        }
    }
    let seen = |epoch: &Epoch| harness.frames.lock().contains_key(epoch);
    for (key, told) in
        record.told.borrow().iter().filter(|(_, told)| told.as_ref().is_none_or(seen))
    {
        assert_eq!(noticed.get(key), told.as_ref(), "{key:?}");
    }
    for [one, other] in record.pairs.borrow().iter() {
        assert_eq!(noticed.get(one), noticed.get(other), "half a transaction");
    }
    assert!(record.told.borrow().values().flatten().count() > 500, "too little got done");
    let cluster = harness.cluster(1);
    let resolved =
        |shard| cluster.moment(ShardId(shard), cluster.newest()).unwrap().committed.is_empty();
    until(5000, "every outcome is logged", || (1..=4).all(resolved)).await;
}

async fn run(seed: u64) {
    let nodes = [3, 5, 12][seed as usize % 3];
    let config = Config {
        rebuild_after: millis(2500),
        epochs: tributary_epoch::Config { retention: millis(2000), ..Default::default() },
        ..Config::default()
    };
    let (harness, record) = (&Harness::up(seed, nodes, config).await, &Record::default());
    let faults = async {
        sleep(millis(500)).await;
        let old = (1..=nodes).map(|node| (node, harness.member(node).disk.crash_image())).collect();
        for _ in 0..FAULTS {
            fault(harness, nodes, &old).await;
            sleep(millis(500)).await;
        }
        record.stop.set(true);
    };
    let clients = join_all((0..6).map(|number| client(harness, 1 + number * 5 % nodes, record)));
    tokio::join!(biased; faults, clients);
    for shard in 1..=4 {
        within(5000, harness.write(1, shard, record.key().0)).await;
    }
    check(harness, record).await;
}

#[test]
fn faults_cost_time_but_never_a_right_answer() {
    let seeds = std::env::var("EPOCH_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..12");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("EPOCH_SEEDS={seed}..{}", seed + 1);
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed));
    }
}
