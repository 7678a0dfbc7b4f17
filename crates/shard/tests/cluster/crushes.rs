//! One shard that every node's misses need, on replicas that are swamped by their own clients.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::memory::{Conditions, Stalls};
use tributary_schema::SourceKind;
use tributary_shard::testing::{Setup, TestNode};
use tributary_shard::{ReadClass, Work, Worth};

use crate::bank::*;

const MS: Duration = Duration::from_millis(1);
const NODES: usize = 9;
/// Each asks again as soon as it is answered, and soon after it is refused.
const CLIENTS: usize = 1500;

#[derive(Default)]
struct Tally {
    answered: AtomicUsize,
    refused: AtomicUsize,
}

fn swamp(node: &TestNode) {
    for _ in 0..500 {
        let shards = node.shards.clone();
        node.host.spawn(async move {
            loop {
                _ = shards.admission().run(Work::Read(Worth::ManyReads), sleep(MS)).await;
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn more_askers_make_larger_calls_and_no_refusals() {
    let setup = Setup { nodes: NODES, shards: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 24, definitions()).await;
    cluster.network.set_conditions(Conditions { delay: 5 * MS, ..Conditions::default() });
    cluster.network.set_stalls(Stalls { work: MS, ..Stalls::default() });
    let (source, tally) = (bank.source(&ranking(SourceKind::Index)), Arc::new(Tally::default()));
    let (mut replicas, mut askers) = (Vec::new(), Vec::new());
    for index in 0..NODES {
        let node = cluster.node(index).await;
        let membership = node.cluster.membership().clone();
        let holders = &membership.shards().next().unwrap().replication.replicas;
        if holders.contains(&node.cluster.node_id()) { &mut replicas } else { &mut askers }
            .push(node);
    }
    replicas.iter().for_each(swamp);
    sleep(1000 * MS).await;
    assert!(replicas.iter().all(|it| it.shards.admission().is_overloaded()));

    let calls = || -> f64 {
        askers.iter().map(|it| it.host.metrics().total("tributary_peer_messages_total")).sum()
    };
    let (before, began) = (calls(), Instant::now());
    for (node, client) in askers.iter().flat_map(|it| (0..CLIENTS).map(move |client| (it, client)))
    {
        let (node, source, tally) = (node.clone(), source.clone(), tally.clone());
        node.host.clone().spawn(async move {
            for round in 0.. {
                let (epoch, key) = (node.cluster.newest(), whole_key(&[client as i64, round]));
                match node.shards.lookup(&source, epoch, &[key], ReadClass::Fill).await {
                    Ok(_) => tally.answered.fetch_add(1, Relaxed),
                    Err(_) => (sleep(50 * MS).await, tally.refused.fetch_add(1, Relaxed)).1,
                };
            }
        });
    }
    sleep(1000 * MS).await;
    let [answered, refused] = [&tally.answered, &tally.refused].map(|it| it.load(Relaxed));
    let (calls, took) = ((calls() - before) as usize, began.elapsed());
    let figures = format!("{answered} answered, {refused} refused, {calls} calls in {took:?}");
    println!("{figures}");
    assert!(refused == 0 && answered > 5 * askers.len() * CLIENTS, "{figures}");
    assert!(calls < answered / 10, "{figures}");
}
