//! What is refused, and how soon, when shards have too much to do or have lost their majority.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_epoch::ShardId;
use tributary_host::memory::Conditions;
use tributary_shard::testing::{Setup, TestCluster};
use tributary_shard::{ReadClass, ReadError, WriteError};
use tributary_value::row;

use crate::audit::Books;
use crate::bank::*;

#[tokio::test(start_paused = true)]
async fn writes_beyond_a_full_queue_are_refused_and_leave_no_trace() {
    let (cluster, bank) = Bank::open(Setup::default(), 24, Vec::new()).await;
    let node = cluster.node(0).await;
    let account = bank.accounts_on(&node, ShardId(1))[0];
    let flood = (0..20_000).map(|n| bank.write(&node, bank.relocate(n, account, 0)));
    let flood = tokio::task::unconstrained(join_all(flood)).await;
    let (done, refused): (Vec<_>, Vec<_>) = (0..).zip(flood).partition(|(_, it)| it.result.is_ok());
    assert!(done.len() >= 10_000 && !refused.is_empty(), "{} done", done.len());
    assert!(refused.iter().all(|(_, it)| matches!(it.result, Err(WriteError::Refused(_)))));

    let epoch = bank.commit(&node, bank.relocate(20_000, account, 0)).await;
    let shown = Books::read(&node, epoch).await.unwrap().writes(&bank);
    assert!(shown.into_iter().eq(done.into_iter().map(|(n, _)| n).chain([20_000])));
}

#[tokio::test(start_paused = true)]
async fn writes_behind_a_standing_queue_are_refused_at_once_until_it_moves() {
    let (cluster, bank) = Bank::open(Setup::default(), 24, Vec::new()).await;
    let shard = ShardId(1);
    let node = cluster.node((leader(&cluster.node(0).await, shard) + 1) % 3).await;
    let account = bank.accounts_on(&node, shard)[0];
    cluster
        .network
        .set_conditions(Conditions { delay: Duration::from_secs(1), ..Conditions::default() });
    let write = async |n: i64| {
        sleep(Duration::from_millis(5) * n as u32).await;
        let sent = Instant::now();
        (bank.write(&node, bank.relocate(n, account, 0)).await.result, sent.elapsed())
    };
    let outcomes = join_all((0..400).map(write)).await;
    assert!(matches!(outcomes[399], (Err(WriteError::Refused(_)), Duration::ZERO)));

    cluster.network.set_conditions(Conditions::default());
    sleep(Duration::from_secs(10)).await;
    let epoch = bank.commit(&node, bank.relocate(400, account, 0)).await;
    let shown = Books::read(&node, epoch).await.unwrap().writes(&bank);
    for (n, (result, _)) in (0..).zip(outcomes) {
        assert!(result == Err(WriteError::Unknown) || shown.contains(&n) == result.is_ok(), "{n}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_a_slow_shard_has_no_time_for_are_refused_within_a_second() {
    let (cluster, bank) = Bank::open(Setup::default(), 24, Vec::new()).await;
    let shard = ShardId(1);
    let node = cluster.node((leader(&cluster.node(0).await, shard) + 1) % 3).await;
    let account = bank.accounts_on(&node, shard)[0];
    bank.commit(&node, bank.relocate(9000, account, 0)).await;
    let delay = Duration::from_millis(45);
    cluster.network.set_conditions(Conditions { delay, ..Conditions::default() });
    let write = async |n: i64| {
        sleep(Duration::from_millis(n as u64)).await;
        let sent = Instant::now();
        let result = bank.write(&node, bank.relocate(n, account, 0)).await.result;
        assert!(sent.elapsed() < Duration::from_secs(1), "{n}: {:?}", sent.elapsed());
        assert!(matches!(result, Ok(_) | Err(WriteError::Refused(_))));
        result.is_ok().then_some(n)
    };
    let done = Vec::from_iter(join_all((0..4000).map(write)).await.into_iter().flatten());
    assert!((1000..4000).contains(&done.len()), "{} done", done.len());

    cluster.network.set_conditions(Conditions::default());
    let epoch = bank.commit(&node, bank.relocate(9001, account, 0)).await;
    let shown = Books::read(&node, epoch).await.unwrap().writes(&bank);
    assert!(shown.into_iter().eq(done.into_iter().chain([9000, 9001])));
}

#[tokio::test(start_paused = true)]
async fn what_is_left_of_a_lost_shard_answers_or_refuses_without_waiting() {
    let mut refusals = 0;
    for seed in 0..4 {
        let setup = Setup { seed, nodes: 5, shards: 5, ..Setup::default() };
        let (cluster, bank) = Bank::open(setup, 24, definitions()).await;
        let shard = ShardId(1 + seed as u32);
        let membership = cluster.node(0).await.cluster.membership().clone();
        let replicas = &membership.shard(shard).unwrap().replication.replicas;
        let holds = |node: &usize| {
            replicas.contains(&membership.node_at(&TestCluster::address(*node)).unwrap().id)
        };
        let (mut holders, others): (Vec<_>, Vec<_>) = (0..5).partition(holds);
        let node = cluster.node(others[0]).await;
        holders.sort_by_key(|holder| *holder != leader(&node, shard));
        let (account, survivor) =
            (bank.accounts_on(&node, shard)[0], TestCluster::address(holders[2]));

        // In half of the runs, the replica that survives has missed a write.
        if seed % 2 == 0 {
            cluster.network.partition(&[TestCluster::address(holders[0])], &[survivor]);
        }
        let epoch = bank.commit(&node, bank.relocate(0, account, 1)).await;
        sleep(Duration::from_millis(120)).await;
        holders[..2]
            .iter()
            .for_each(|holder| cluster.network.pause(&TestCluster::address(*holder)));
        sleep(Duration::from_secs(4)).await;

        let (source, asked) = (bank.source(&all_rows(ACCOUNTS)), Instant::now());
        let found = node.shards.lookup(&source, epoch, &[whole_key(&[])], ReadClass::Fill).await;
        assert!(asked.elapsed() < Duration::from_millis(10), "seed {seed}: {:?}", asked.elapsed());
        match found {
            Err(ReadError::Unavailable) if seed % 2 == 0 => refusals += 1,
            found => {
                let branch = |id| if id == account { 1 } else { id % BRANCHES };
                let rows = (0..24).map(|id| row::encode(&ints(&[id, branch(id), OPENING_BALANCE])));
                let entries = &found.unwrap()[0].entries;
                assert!(entries.iter().map(|entry| entry.row.to_vec()).eq(rows), "seed {seed}");
            }
        }
    }
    assert!(refusals > 0);
}
