//! What a lookup costs, and how indexes come through loads and outages.

use std::time::Duration;

use futures::FutureExt;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Epoch, ShardId};
use tributary_fleet::Config;
use tributary_host::memory::Conditions;
use tributary_schema::SourceKind;
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{KeyRange, ReadClass, ReadError};
use tributary_value::{Expr, Value};

use crate::audit::Books;
use crate::bank::*;

pub async fn audit(node: &TestNode, epoch: Epoch) {
    let (books, mut rng) = (Books::read(node, epoch).await.unwrap(), StdRng::seed_from_u64(0));
    for source in node.cluster.catalog().sources.values() {
        books.check_source(node, source, &mut rng).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn local_lookups_never_wait_and_are_counted_by_lane() {
    let (cluster, bank) = Bank::open(Setup::default(), 24, definitions()).await;
    let node = cluster.node(1).await;
    let epoch = bank.commit(&node, bank.transfer(0, 0, 1, 5)).await;
    sleep(Duration::from_millis(20)).await;
    let ranges: Vec<_> = (0..BRANCHES).map(|branch| whole_key(&[branch])).collect();
    for source in bank.catalog.sources.values().filter(|it| !it.definition.key.is_empty()) {
        node.shards
            .lookup(source, epoch, &ranges, ReadClass::Maintenance)
            .now_or_never()
            .unwrap()
            .unwrap();
    }
    let upqueries = || node.host.metrics().total("tributary_upqueries_total");
    assert_eq!(upqueries(), 0.0);
    let index = bank.source(&ranking(SourceKind::Index));
    node.shards.lookup(&index, epoch, &ranges, ReadClass::Fill).now_or_never().unwrap().unwrap();
    assert_eq!(upqueries(), 3.0);
}

#[tokio::test(start_paused = true)]
async fn lookups_that_need_the_disk_are_made_elsewhere_and_are_exact() {
    for cold_one_in in [1, 3] {
        let setup = Setup { cold_one_in, ..Setup::default() };
        let (cluster, bank) = Bank::open(setup, 24, definitions()).await;
        let node = cluster.node(1).await;
        let before = bank.commit(&node, bank.transfer(0, 0, 1, 5)).await;
        let after = bank.commit(&node, bank.transfer(1, 1, 2, 3)).await;
        audit(&node, before).await;
        audit(&node, after).await;
        assert!(node.host.metrics().total("tributary_disk_reads_total") > 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_replica_costs_one_hedge() {
    let setup = Setup { nodes: 5, shards: 10, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 24, definitions()).await;
    let (node, source) = (cluster.node(0).await, bank.source(&all_rows(ACCOUNTS)));
    for victim in (1..5).map(TestCluster::address) {
        sleep(Duration::from_secs(2)).await;
        cluster.network.pause(&victim);
        let (started, epoch) = (Instant::now(), node.cluster.newest());
        for _ in 0..100 {
            let windows =
                node.shards.lookup(&source, epoch, &[whole_key(&[])], ReadClass::Fill).await;
            assert_eq!(windows.unwrap()[0].entries.len(), 24);
        }
        assert!(started.elapsed() < Duration::from_millis(30), "{:?}", started.elapsed());
        cluster.network.resume(&victim);
    }
    assert!(node.host.metrics().total("tributary_hedges_total") > 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_asks_each_shard_once_for_a_ranking_that_every_node_wants() {
    const NODES: usize = 12;
    let setup = Setup { nodes: NODES, shards: 20, ..Setup::default() };
    let definitions = vec![ranking(SourceKind::Index), ranking(SourceKind::Scattered)];
    let (cluster, bank) = Bank::open(setup, 40, definitions).await;
    let (mut nodes, mut epochs) = (Vec::new(), Vec::new());
    for index in 0..NODES {
        let (node, id) = (cluster.node(index).await, index as i64);
        epochs.push(bank.commit(&node, bank.transfer(id, id, id + BRANCHES, 5)).await);
        nodes.push(node);
    }
    let [index, scattered] =
        [SourceKind::Index, SourceKind::Scattered].map(|kind| bank.source(&ranking(kind)));
    // Starting in the middle makes some nodes roll the window forward, and others backward.
    epochs.rotate_left(NODES / 2);
    let ranges = [KeyRange { limit: 100, ..whole_key(&[0]) }];
    for (node, epoch) in nodes.iter().zip(epochs.clone()) {
        let expected =
            node.shards.lookup(&index, epoch, &ranges, ReadClass::Maintenance).await.unwrap();
        assert_eq!(
            node.shards.lookup(&scattered, epoch, &ranges, ReadClass::Fill).await,
            Ok(expected)
        );
    }
    let upqueries = nodes.iter().map(|node| node.host.metrics().total("tributary_upqueries_total"));
    assert_eq!(upqueries.sum::<f64>(), 20.0);
    for (node, epoch) in nodes.iter().zip(epochs) {
        audit(node, epoch).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_makes_no_epochs() {
    let (cluster, bank) = Bank::open(Setup::default(), 24, definitions()).await;
    let node = cluster.node(0).await;
    bank.commit(&node, bank.transfer(0, 0, 1, 5)).await;
    sleep(Duration::from_secs(60)).await;
    let epoch = node.cluster.newest();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(node.cluster.newest(), epoch);
    audit(&node, epoch).await;
}

#[tokio::test(start_paused = true)]
async fn large_backfills_and_loads_reach_the_indexes() {
    let (cluster, bank) = Bank::open(Setup::default(), 20_000, Vec::new()).await;
    let node = cluster.node(1).await;
    let load = |first: i64| (first..first + 6000).map(|id| bank.open_account(id)).collect();
    let defining = cluster.define(with_sources(&bank.catalog, definitions()));
    tokio::join!(defining, bank.commit(&node, load(20_000)));
    audit(&node, bank.commit(&node, load(30_000)).await).await;
    sleep(Duration::from_secs(1)).await;
    audit(&node, node.cluster.newest()).await;
}

/// With one replica each, so that a shard is lost with its node.
struct Outage {
    cluster: TestCluster,
    bank: Bank,
    node: TestNode,
    victim: usize,
    /// The branch that the lost shard changed last, and another. Their entries are elsewhere.
    branches: [i64; 2],
}

impl Outage {
    /// Loses a shard after it has changed an index, and before that has ingested the change.
    async fn begin(config: Config) -> Outage {
        let setup = Setup { nodes: 4, shards: 4, replicas: 1, config, ..Setup::default() };
        let (cluster, bank) = Bank::open(setup, 24, vec![ranking(SourceKind::Index)]).await;
        let node = cluster.node(0).await;
        let lost = (1..=4).map(ShardId).find(|shard| leader(&node, *shard) != 0).unwrap();
        let (victim, account) = (leader(&node, lost), bank.accounts_on(&node, lost)[0]);
        let kept = (100..).find(|branch| home(&node, *branch) != lost).unwrap();
        let mut beside = (kept..).filter(|branch| home(&node, *branch) == home(&node, kept));
        let branches = [beside.next().unwrap(), beside.next().unwrap()];
        // Enough changes to the key that they do not ride inline.
        let moves = |branch| {
            let accounts = bank.accounts_on(&node, lost).into_iter();
            accounts.flat_map(|id| bank.relocate(branch, id, branch)).collect()
        };
        sleep(Duration::from_secs(1)).await;
        bank.commit(&node, bank.relocate(0, account, 0)).await;
        bank.commit(&node, moves(branches[0])).await;
        cluster.network.kill(&TestCluster::address(victim));
        sleep(Duration::from_secs(10)).await;
        Outage { cluster, bank, node, victim, branches }
    }

    async fn count(&self, branch: i64) -> Result<usize, ReadError> {
        let index = self.bank.source(&ranking(SourceKind::Index));
        let (epoch, ranges) = (self.node.cluster.newest(), [whole_key(&[branch])]);
        Ok(self.node.shards.lookup(&index, epoch, &ranges, ReadClass::Fill).await?[0].entries.len())
    }

    async fn move_one(&self, write: i64, branch: i64) {
        let account = self.bank.accounts_on(&self.node, home(&self.node, branch))[0];
        self.bank.commit(&self.node, self.bank.relocate(write, account, branch)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_refuses_only_owed_keys_and_is_repaid() {
    let mut outage = Outage::begin(Config::default()).await;
    let [owed, other] = outage.branches;
    outage.move_one(1, other).await;
    sleep(Duration::from_secs(120)).await;
    assert_eq!(outage.count(owed).await, Err(ReadError::Owed));
    assert_eq!(outage.count(other).await, Ok(1));

    outage.cluster.restart(outage.victim);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(outage.node.cluster.catalog(), outage.bank.catalog);
    audit(&outage.node, outage.node.cluster.newest()).await;
}

#[tokio::test(start_paused = true)]
async fn an_index_that_falls_past_retention_is_rebuilt() {
    let config = Config {
        epochs: tributary_epoch::Config {
            retained_bytes: 4 << 10,
            timeline_bytes: 64 << 10,
            ..Default::default()
        },
        ..Config::default()
    };
    let setup = Setup { nodes: 4, shards: 4, replicas: 1, config, ..Setup::default() };
    let (mut cluster, bank) = Bank::open(setup, 24, vec![ranking(SourceKind::Index)]).await;
    let node = cluster.node(0).await;
    let lost = (1..=4).map(ShardId).find(|shard| leader(&node, *shard) != 0).unwrap();
    let victim = leader(&node, lost);
    cluster.network.kill(&TestCluster::address(victim));
    let account = (0..).find(|id| home(&node, *id) != lost).unwrap();
    for write in 0..2000 {
        bank.commit(&node, bank.relocate(write, account, write)).await;
        sleep(Duration::from_millis(20)).await;
    }

    cluster.restart(victim);
    let mut schema = node.cluster.watch_schema();
    let renewed = schema.wait_for(|schema| schema.catalog != bank.catalog);
    timeout(Duration::from_secs(30), renewed).await.expect("the index gets a new id").unwrap();
    let sources: Vec<_> = node.cluster.catalog().sources.keys().copied().collect();
    audit(&node, node.cluster.wait_published(&sources).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn inline_changes_do_not_overtake_a_debt() {
    let setup = Setup { nodes: 3, shards: 3, replicas: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 24, vec![ranking(SourceKind::Index)]).await;
    let (source, index) = (ShardId(2), ShardId(3));
    let node = cluster.node(leader(&cluster.node(0).await, ShardId(1))).await;
    let [from, to] = [source, index].map(|shard| [TestCluster::address(leader(&node, shard))]);
    let branch = (100..).find(|branch| home(&node, *branch) == index).unwrap();
    let accounts = bank.accounts_on(&node, source);
    cluster.network.partition(&from, &to);
    sleep(Duration::from_secs(3)).await;

    bank.commit(&node, accounts.iter().flat_map(|id| bank.relocate(0, *id, branch)).collect())
        .await;
    sleep(Duration::from_secs(10)).await;
    let epoch = bank.commit(&node, bank.relocate(1, accounts[0], 0)).await;
    sleep(Duration::from_secs(10)).await;
    let cut_off = cluster.node(leader(&node, index)).await;
    let (index, ranges) = (bank.source(&ranking(SourceKind::Index)), [whole_key(&[branch])]);
    let owed = cut_off.shards.lookup(&index, epoch, &ranges, ReadClass::Fill).await;
    assert_eq!(owed, Err(ReadError::Owed));
    // A node that reaches both shards makes up for the debt.
    audit(&node, epoch).await;

    cluster.network.heal();
    sleep(Duration::from_secs(10)).await;
    audit(&node, node.cluster.newest()).await;
}

#[tokio::test(start_paused = true)]
async fn an_index_takes_a_large_backlog_in_steps() {
    let mut wide = ranking(SourceKind::Index);
    wide.columns.push(Expr::Const(Value::text("x".repeat(100_000))));
    let setup = Setup { nodes: 4, shards: 4, replicas: 1, ..Setup::default() };
    let (mut cluster, bank) = Bank::open(setup, 1, vec![wide.clone()]).await;
    let node = cluster.node(0).await;
    let branch = (1..BRANCHES).find(|it| leader(&node, home(&node, *it)) != 0).unwrap();
    let (lost, index) = (home(&node, branch), bank.source(&wide));
    let victim = leader(&node, lost);
    cluster.network.kill(&TestCluster::address(victim));
    sleep(Duration::from_secs(5)).await;

    // Each transfer moves entries that earlier writes made, alone or in a transaction.
    let ids = (0..).filter(|id| id % BRANCHES == branch && home(&node, *id) != lost);
    let ids: Vec<i64> = ids.take(1200).collect();
    for (write, some) in ids.chunks(10).enumerate() {
        bank.commit(&node, vec![bank.open_account(some[0])]).await;
        bank.commit(&node, some[1..].iter().map(|id| bank.open_account(*id)).collect()).await;
        bank.commit(&node, bank.transfer(write as i64, ids[write / 2], some[1], 1)).await;
    }
    let delay = Duration::from_millis(2);
    cluster.network.set_conditions(Conditions { delay, ..Conditions::default() });
    cluster.restart(victim);

    let (back, mut pulls) = (cluster.node(victim).await, 0.0);
    sleep(Duration::from_secs(10)).await;
    for other in (0..4).filter(|it| *it != victim) {
        pulls += cluster.node(other).await.host.metrics().total("tributary_pulls_total");
    }
    assert!(pulls >= 15.0, "over 120 MB came in {pulls} pulls");
    let (epoch, all) = (back.cluster.newest(), [whole_key(&[branch])]);
    let found = back.shards.lookup(&index, epoch, &all, ReadClass::Fill).await.unwrap();
    assert_eq!(found[0].entries.len(), ids.len());
    assert_eq!(node.cluster.catalog(), bank.catalog, "it was not built again");
}
