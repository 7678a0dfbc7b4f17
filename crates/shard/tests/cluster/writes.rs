//! What a writer is told, and how soon, in simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_epoch::{ShardId, ShardInfo};
use tributary_host::Address;
use tributary_host::memory::{Conditions, Network};
use tributary_schema::Catalog;
use tributary_shard::testing::{Setup, TestCluster};
use tributary_shard::{Commit, Expect, Op, Verb, WriteError};
use tributary_value::{Expr, SqlError, SqlState, Value};

use crate::audit::Books;
use crate::bank::*;

const NEAR: Conditions = Conditions {
    delay: Duration::from_millis(1),
    jitter: Duration::from_millis(1),
    loss: 0.0,
    duplication: 0.0,
};

async fn bank(seed: u64) -> (TestCluster, Bank) {
    let (cluster, bank) = Bank::open(Setup { seed, ..Setup::default() }, 24, definitions()).await;
    cluster.network.set_conditions(NEAR);
    (cluster, bank)
}

#[tokio::test(start_paused = true)]
async fn a_failure_names_the_first_op_that_fails_and_undoes_the_rest() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(1).await;
    let [a, b, c] = [1, 2, 3].map(|shard| bank.accounts_on(&node, ShardId(shard))[0]);
    let guard = Op { expect: Some(Expect::Count(2)), ..bank.deposit(b, 1) };

    let ops = vec![bank.deposit(a, 1), bank.open_account(c), guard.clone()];
    let written = bank.write(&node, ops).await;
    let Err(WriteError::Failed { op: 1, error }) = written.result else { panic!("{written:?}") };
    assert_eq!(error.state, SqlState(*b"23505"));
    node.shards.visible(written.commit.unwrap()).await;

    let written = bank.write(&node, vec![bank.deposit(a, 1), guard, bank.open_account(c)]).await;
    assert_eq!(written.result, Err(WriteError::Conflict { op: 1 }));

    let written = bank.write(&node, vec![bank.deposit(a, 1), bank.open_account(a)]).await;
    assert!(matches!(written.result, Err(WriteError::Failed { op: 1, .. })), "{written:?}");
    let epoch = node.shards.visible(written.commit.unwrap()).await;
    Books::read(&node, epoch).await.unwrap().writes(&bank);
}

#[tokio::test(start_paused = true)]
async fn an_op_without_a_key_runs_on_every_shard() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(2).await;
    let delete = bank.op(ACCOUNTS, Verb::Delete { key: Vec::new(), filter: None });
    let ops = vec![bank.open_account(100), Op { returning: true, ..delete }];
    let written = bank.write(&node, ops).await;
    let sizes: Vec<_> =
        written.result.unwrap().iter().map(|it| (it.count, it.rows.len())).collect();
    assert_eq!(sizes, [(1, 0), (25, 25)]);
    let epoch = node.shards.visible(written.commit.unwrap()).await;
    assert_eq!(scan(&node, ACCOUNTS, epoch).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn nobody_starves_on_hot_keys() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(0).await;
    let [first, second] = [1, 2].map(|shard| bank.accounts_on(&node, ShardId(shard)));
    let hot = [first[0], first[1], second[0], second[1]];
    let (cluster, bank) = (&cluster, &bank);
    let clients = (0..24).map(|client: usize| async move {
        let node = cluster.node(client % 3).await;
        for round in 0..10 {
            let (from, to) = (hot[client % 4], hot[(client + 1 + round % 3) % 4]);
            bank.commit(&node, bank.transfer((client * 10 + round) as i64, from, to, 1)).await;
        }
    });
    join_all(clients).await;
    sleep(Duration::from_millis(100)).await;
    let books = Books::read(&node, node.cluster.newest()).await.unwrap();
    assert_eq!(books.writes(bank).len(), 240);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_queues_for_all_of_its_time_is_refused_and_not_left_in_doubt() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(0).await;
    let [from, to] = [1, 2].map(|shard| bank.accounts_on(&node, ShardId(shard))[0]);
    cluster.network.set_conditions(Conditions { delay: Duration::from_millis(15), ..NEAR });
    let (cluster, bank) = (&cluster, &bank);
    let deadline = Instant::now() + Duration::from_secs(5);
    let clients = (0..90).map(|client: usize| async move {
        let (node, ops) =
            (cluster.node(client % 3).await, bank.transfer(client as i64, from, to, 1));
        node.shards.write(&bank.catalog, ops, deadline).await.result
    });
    let errors: Vec<_> = join_all(clients).await.into_iter().filter_map(Result::err).collect();
    assert!(!errors.is_empty(), "too few to queue for so long");
    assert!(errors.iter().all(|error| matches!(error, WriteError::Refused(_))), "{errors:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_share_requests_and_all_count() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(0).await;
    let sent = || node.host.metrics().total("tributary_peer_messages_total");
    let before = (sent(), node.host.metrics().total("tributary_writes_total"));
    let writes = (0..5000).map(|n| bank.commit(&node, bank.relocate(n, n % 24, n % BRANCHES)));
    let epoch = join_all(writes).await.into_iter().max().unwrap();
    assert!(sent() - before.0 < 500.0, "{} messages", sent() - before.0);
    assert_eq!(node.host.metrics().total("tributary_writes_total") - before.1, 5000.0);
    assert_eq!(Books::read(&node, epoch).await.unwrap().writes(&bank).len(), 5000);
}

#[tokio::test(start_paused = true)]
async fn writes_resume_within_a_second_of_losing_a_leader() {
    let faults: [fn(&Network, &Address); 3] = [Network::kill, Network::pause, Network::isolate];
    for (seed, fault) in (0..24).zip(faults.iter().cycle()) {
        let (cluster, bank) = bank(seed).await;
        sleep(Duration::from_secs(2)).await;
        let shard = ShardId(1 + seed as u32 % 4);
        let victim = leader(&cluster.node(0).await, shard);
        let node = cluster.node((victim + 1) % 3).await;
        let account = bank.accounts_on(&node, shard)[0];
        let other = (0..).find(|id| home(&node, *id) != shard).unwrap();

        fault(&cluster.network, &TestCluster::address(victim));
        let struck = Instant::now();
        let writes = [bank.relocate(0, account, 0), bank.transfer(1, account, other, 1)];
        let epochs = join_all(writes.map(|ops| bank.commit(&node, ops))).await;
        let epoch = epochs[0].max(epochs[1]);
        node.cluster.wait_settled(epoch).await;
        assert!(struck.elapsed() < Duration::from_secs(1), "seed {seed}: {:?}", struck.elapsed());
        assert_eq!(Books::read(&node, epoch).await.unwrap().writes(&bank).len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_acknowledges_nothing_and_comes_to_refuse() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(0).await;
    cluster.network.isolate(node.host.address());
    let writes =
        |first| (first..first + 24).map(|n| bank.write(&node, bank.relocate(n, n % 24, 0)));
    assert!(join_all(writes(0)).await.iter().all(|written| written.result.is_err()));
    for written in join_all(writes(100)).await {
        assert_eq!(SqlError::from(written.result.unwrap_err()).state, SqlState::REFUSED);
    }
    cluster.network.heal();
    sleep(Duration::from_secs(2)).await;
    cluster.wait_up().await;
    let epoch = bank.commit(&node, bank.transfer(200, 0, 1, 1)).await;
    let shown = Books::read(&node, epoch).await.unwrap().writes(&bank);
    assert_eq!(shown.range(100..).collect::<Vec<_>>(), [&200]);
}

/// How long a write goes on after cuts of its node, of 5 to 19 s. Only a bulk load waits so long.
async fn waits_after(cut: impl Fn(&Network, &Address, &Address)) -> Vec<Duration> {
    let mut waits = Vec::new();
    for seconds in 5..20 {
        let (cluster, bank) = bank(seconds).await;
        sleep(Duration::from_secs(2)).await;
        let shard = ShardId(1);
        let leader = leader(&cluster.node(0).await, shard);
        let node = cluster.node((leader + 1) % 3).await;
        let ops = bank.relocate(0, bank.accounts_on(&node, shard)[0], 0);
        for other in [leader, (leader + 2) % 3] {
            cut(&cluster.network, node.host.address(), cluster.node(other).await.host.address());
        }
        let heal = async {
            sleep(Duration::from_secs(seconds)).await;
            cluster.network.heal();
            Instant::now()
        };
        let deadline = Instant::now() + Duration::from_secs(30);
        let (_, healed) = tokio::join!(node.shards.write(&bank.catalog, ops, deadline), heal);
        waits.push(healed.elapsed());
    }
    waits
}

#[tokio::test(start_paused = true)]
async fn a_write_that_outlasts_a_cut_ends_soon_after_it() {
    let both_ways = waits_after(|network, node, _| network.isolate(node)).await;
    let unheard = waits_after(|network, node, other| network.cut_one_way(node, other)).await;
    let deaf = waits_after(|network, node, other| network.cut_one_way(other, node)).await;
    let all = [both_ways, unheard, deaf];
    assert!(all.iter().flatten().all(|wait| *wait < Duration::from_secs(1)), "{all:?}");
}

#[tokio::test(start_paused = true)]
async fn a_fence_shows_every_write_of_an_older_catalog() {
    let (cluster, bank) = bank(0).await;
    let node = cluster.node(1).await;
    let mut altered = (*bank.catalog).clone();
    std::sync::Arc::make_mut(altered.tables.get_mut(&ACCOUNTS).unwrap()).revision += 1;
    let writers = (0..8).map(async |writer| {
        for n in 0.. {
            match bank
                .write(&node, bank.transfer(n * 8 + writer, writer, writer + 8, 1))
                .await
                .result
            {
                Ok(_) => {}
                Err(WriteError::Stale) => return n as usize,
                Err(other) => panic!("{other:?}"),
            }
        }
        unreachable!()
    });
    let alter = async {
        sleep(Duration::from_millis(100)).await;
        node.shards.fence(&*cluster.define(altered).await).await
    };
    let (counts, epoch) = tokio::join!(join_all(writers), alter);
    let shown = Books::read(&node, epoch).await.unwrap().writes(&bank);
    assert_eq!(shown.len(), counts.iter().sum::<usize>());
}

#[tokio::test(start_paused = true)]
async fn writes_go_round_a_broken_link() {
    for (near, far) in [(0, 1), (1, 2), (2, 0), (1, 0), (2, 1), (0, 2)] {
        let (cluster, bank) = bank(0).await;
        let node = cluster.node(near).await;
        cluster.network.partition(&[TestCluster::address(near)], &[TestCluster::address(far)]);
        sleep(Duration::from_secs(3)).await;
        let mut epoch = node.cluster.newest();
        for account in 0..12 {
            bank.commit(&node, bank.relocate(account, account, 0)).await;
            epoch = bank.commit(&node, bank.transfer(100 + account, account, account + 1, 1)).await;
        }
        assert_eq!(Books::read(&node, epoch).await.unwrap().writes(&bank).len(), 24);
    }
}

#[tokio::test(start_paused = true)]
async fn transactions_that_queue_behind_a_paused_node_are_not_held_up_further() {
    for seed in 0..12 {
        let (cluster, bank) = Bank::open(Setup { seed, ..Setup::default() }, 60, Vec::new()).await;
        cluster.network.set_conditions(NEAR);
        let (node, started) = (cluster.node(seed as usize % 3).await, Instant::now());
        let client = async |_| {
            let mut slowest = Duration::ZERO;
            while started.elapsed() < Duration::from_millis(1500) {
                let account = || (node.host.random() % 60) as i64;
                let (ops, sent) = ([1, -1].map(|sum| bank.deposit(account(), sum)), Instant::now());
                bank.commit(&node, ops.into()).await;
                slowest = slowest.max(sent.elapsed());
            }
            slowest
        };
        let pause = async {
            sleep(Duration::from_millis(500)).await;
            cluster.network.pause(&TestCluster::address((seed as usize + 1) % 3));
        };
        let (slowest, ()) = tokio::join!(join_all((0..16).map(client)), pause);
        let slowest = slowest.into_iter().max().unwrap();
        assert!(slowest < Duration::from_secs(1), "seed {seed}: {slowest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_write_is_given_time_to_travel_and_is_logged_once() {
    let setup = Setup { shards: 1, replicas: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 2, Vec::new()).await;
    let leader = leader(&cluster.node(0).await, ShardId(1));
    let gateway = (leader + 1) % 3;
    let node = cluster.node(gateway).await;
    let position = async |op| match bank.write(&node, vec![op]).await.commit {
        Some(Commit::Logged { position, .. }) => position.0,
        other => panic!("{other:?}"),
    };
    let before = position(bank.deposit(0, 1)).await;
    let (from, to) = (TestCluster::address(leader), TestCluster::address(gateway));
    let slow = Conditions { delay: Duration::from_millis(700), ..NEAR };
    cluster.network.set_link_conditions(&from, &to, slow);
    position(bank.update(1, (2, Expr::Const(Value::text("x".repeat(20 << 20)))))).await;
    cluster.network.set_link_conditions(&from, &to, NEAR);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(position(bank.deposit(0, 1)).await, before + 2);
}

/// Its shards decline it just after its abort. Were it sent again and prepared, a sequencer that lost
/// the abort would commit it.
#[tokio::test(start_paused = true)]
async fn no_prepare_is_on_its_way_when_a_write_that_no_shard_voted_on_is_refused() {
    let setup = Setup { nodes: 4, shards: 4, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 24, Vec::new()).await;
    let membership = cluster.node(0).await.cluster.membership().clone();
    let away =
        membership.shards().filter(|it| it.replication.leader != membership.sequencer().leader);
    let [near, first, second] = Vec::from_iter(away)[..] else { panic!("leaders are not spread") };
    let leader = |shard: &ShardInfo| cluster.node(shard.replication.leader.unwrap().0 as usize - 1);
    let (client, prepares) = (leader(near).await, Arc::new(AtomicUsize::new(0)));
    for shard in [first, second] {
        let (far, prepares) = (leader(shard).await.host, prepares.clone());
        let slow = Conditions { delay: Duration::from_millis(370), ..Conditions::default() };
        cluster.network.set_link_conditions(client.host.address(), far.address(), slow);
        far.screen(move |_, name| {
            prepares.fetch_add(usize::from(name == "shard.canvass"), Relaxed);
            true
        });
    }
    let [from, to] = [first, second].map(|shard| bank.accounts_on(&client, shard.id)[0]);
    let unheard_of = Catalog { version: bank.catalog.version + 1, ..Catalog::clone(&bank.catalog) };
    let deadline = Instant::now() + Duration::from_millis(400);
    let written = client.shards.write(&unheard_of, bank.transfer(0, from, to, 1), deadline).await;
    assert!(matches!(written.result, Err(WriteError::Refused(_))), "{written:?}");
    sleep(Duration::from_secs(1)).await;
    assert_eq!(prepares.load(Relaxed), 2);
}
