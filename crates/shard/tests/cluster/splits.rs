//! The ways in which a split could go wrong, one story each.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Membership, ShardId};
use tributary_fleet::{Config, Splitting};
use tributary_host::Traffic;
use tributary_host::memory::Conditions;
use tributary_replica::Options;
use tributary_schema::SourceKind;
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{ReadClass, ReadError, Verb};

use crate::bank::*;
use crate::reads::audit;

const PATIENCE: Duration = Duration::from_secs(120);

async fn split(node: &TestNode, shard: ShardId) -> ShardId {
    let splitting = tributary_fleet::split(&node.host, node.host.address(), shard);
    timeout(PATIENCE, splitting).await.expect("the split ends").unwrap()
}

async fn until(node: &TestNode, holds: impl Fn(&Membership) -> bool) {
    let mut membership = node.cluster.watch_membership();
    let is_still = |it: &Membership| it.groups().all(|(_, group)| !group.is_moving());
    let reached =
        timeout(PATIENCE, membership.wait_for(|it| is_still(it) && holds(it))).await.is_ok();
    assert!(reached, "{:?}", node.cluster.status());
}

fn replicas(membership: &Membership, shard: ShardId) -> &[tributary_epoch::NodeId] {
    &membership.shard(shard).unwrap().replication.replicas
}

async fn pay_everyone(bank: &Bank, node: &TestNode) {
    let epoch = bank.commit(node, (0..bank.accounts).map(|id| bank.deposit(id, 1)).collect()).await;
    audit(node, epoch).await;
}

async fn assert_balances(node: &TestNode, accounts: i64, balance: i64) {
    let rows = scan(node, ACCOUNTS, node.cluster.newest()).await.unwrap();
    let balances: Vec<_> = rows.iter().map(|row| int(&row[2])).collect();
    assert_eq!(balances, vec![balance; accounts as usize]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_born_without_a_replica_that_is_down() {
    let setup = Setup { shards: 1, ..Setup::default() };
    let (mut cluster, bank) = Bank::open(setup, 40, definitions()).await;
    let node = cluster.node(0).await;
    cluster.network.kill(&TestCluster::address(2));
    sleep(Duration::from_secs(2)).await;
    let child = split(&node, ShardId(1)).await;
    split(&node, child).await;
    pay_everyone(&bank, &node).await;

    cluster.restart(2);
    cluster.wait_up().await;
    cluster.network.kill(&TestCluster::address(0));
    sleep(Duration::from_secs(2)).await;
    let node = cluster.node(2).await;
    pay_everyone(&bank, &node).await;
    assert_balances(&node, 40, OPENING_BALANCE + 2).await;
}

/// The parent's log still reaches back to when it wrote the child's rows.
#[tokio::test(start_paused = true)]
async fn a_parent_that_moves_in_with_its_child_leaves_the_childs_rows_alone() {
    let setup = Setup { nodes: 4, shards: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 40, definitions()).await;
    let (node, parent) = (cluster.node(0).await, ShardId(1));
    pay_everyone(&bank, &node).await;
    let child = split(&node, parent).await;
    until(&node, |it| replicas(it, parent) != replicas(it, child)).await;
    pay_everyone(&bank, &node).await;

    let membership = node.cluster.membership().clone();
    let shared =
        replicas(&membership, parent).iter().find(|it| replicas(&membership, child).contains(it));
    tributary_fleet::drain(&node.host, node.host.address(), *shared.unwrap()).await.unwrap();
    until(&node, |it| replicas(it, parent) == replicas(it, child)).await;
    for number in 0..4 {
        assert_balances(&cluster.node(number).await, 40, OPENING_BALANCE + 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_op_without_a_key_reaches_each_row_once_while_shards_split() {
    let setup = Setup { shards: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 40, definitions()).await;
    let (node, operator) = (cluster.node(0).await, cluster.node(1).await);
    let mut raise = bank.deposit(0, 1);
    let Verb::Update { key, .. } = &mut raise.verb else { unreachable!() };
    key.clear();
    let splitting = async {
        for shard in [1, 2, 1, 3] {
            split(&operator, ShardId(shard)).await;
        }
    };
    let raising = async {
        let mut raises = 0;
        while node.cluster.membership().shards().len() < 5 {
            let written = bank.write(&node, vec![raise.clone()]).await;
            assert_eq!(written.result.unwrap()[0].count, 40);
            raises += 1;
        }
        raises
    };
    let ((), raises) = futures::join!(splitting, raising);
    pay_everyone(&bank, &node).await;
    assert_balances(&node, 40, OPENING_BALANCE + raises + 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_is_refused_before_a_split_and_whole_after_it() {
    const ACCOUNT_COUNT: i64 = 3000;
    let setup = Setup { shards: 1, ..Setup::default() };
    let (cluster, bank) =
        Bank::open(setup, ACCOUNT_COUNT, vec![ranking(SourceKind::Scattered)]).await;
    let node = cluster.node(0).await;
    let mut scan = node.shards.scan(Arc::new(all_rows(ACCOUNTS)), node.cluster.newest());
    let mut rows = scan.next_page().await.unwrap().unwrap();
    split(&node, ShardId(1)).await;
    split(&node, ShardId(1)).await;
    assert_eq!(scan.next_page().await, Err(ReadError::TooOld));
    scan.continue_at(node.cluster.newest());
    while let Some(page) = scan.next_page().await.unwrap() {
        rows.extend(page);
    }
    let seen = rows.len();
    rows.sort();
    rows.dedup();
    assert_eq!([seen, rows.len()], [ACCOUNT_COUNT as usize; 2]);
    pay_everyone(&bank, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_childs_changes_do_not_overtake_its_parents_debt() {
    let setup = Setup { nodes: 4, shards: 3, replicas: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 60, vec![ranking(SourceKind::Index)]).await;
    let (node, parent, index) = (cluster.node(0).await, ShardId(2), ShardId(3));
    let address = |shard| [TestCluster::address(leader(&node, shard))];
    let branch = (100..).find(|branch| home(&node, *branch) == index).unwrap();
    let accounts = bank.accounts_on(&node, parent);
    cluster.network.partition(&address(parent), &address(index));
    cluster.network.partition(&[TestCluster::address(3)], &address(index));
    sleep(Duration::from_secs(3)).await;
    let relocate =
        |write, to| accounts.iter().flat_map(|id| bank.relocate(write, *id, to)).collect();
    bank.commit(&node, relocate(0, branch)).await;
    let child = split(&node, parent).await;
    until(&node, |it| replicas(it, parent) != replicas(it, child)).await;

    cluster.network.heal();
    cluster.network.partition(&address(parent), &address(index));
    sleep(Duration::from_secs(3)).await;
    let epoch = bank.commit(&node, relocate(1, 0)).await;
    sleep(Duration::from_secs(10)).await;
    let (source, ranges) = (bank.source(&ranking(SourceKind::Index)), [whole_key(&[branch])]);
    let cut_off = cluster.node(leader(&node, index)).await;
    let owed = cut_off.shards.lookup(&source, epoch, &ranges, ReadClass::Fill).await;
    assert_eq!(owed, Err(ReadError::Owed));
    // A node that reaches them all makes up for both debts, in order.
    let windows = node.shards.lookup(&source, epoch, &ranges, ReadClass::Fill).await;
    assert_eq!(windows.unwrap()[0].entries[..], []);

    cluster.network.heal();
    sleep(Duration::from_secs(10)).await;
    let windows =
        node.shards.lookup(&source, node.cluster.newest(), &ranges, ReadClass::Fill).await;
    assert_eq!(windows.unwrap()[0].entries[..], []);
}

#[tokio::test(start_paused = true)]
async fn only_a_large_shard_splits_by_itself() {
    let splitting = Some(Splitting { bytes: Some(16 << 10), operations: u64::MAX });
    let setup =
        Setup { shards: 1, config: Config { splitting, ..Config::default() }, ..Setup::default() };
    let (cluster, mut bank) = Bank::open(setup, 10, Vec::new()).await;
    let node = cluster.node(0).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.cluster.membership().shards().len(), 1);

    bank.accounts = 2000;
    let ops = (10..bank.accounts).map(|id| bank.open_account(id)).collect();
    node.shards.write(&bank.catalog, ops, Instant::now() + TIMEOUT).await.result.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!((3..=8).contains(&node.cluster.membership().shards().len()));
    assert_balances(&node, bank.accounts, OPENING_BALANCE).await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_has_not_heard_of_a_split_gets_all_rows_or_none() {
    let setup = Setup { shards: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 40, vec![ranking(SourceKind::Scattered)]).await;
    let node = cluster.node(leader(&cluster.node(0).await, ShardId(1))).await;
    cluster
        .network
        .set_conditions(Conditions { delay: Duration::from_millis(5), ..Conditions::default() });
    let (source, ranges) = (bank.source(&ranking(SourceKind::Scattered)), [whole_key(&[0])]);
    let look_up = || node.shards.lookup(&source, node.cluster.newest(), &ranges, ReadClass::Fill);
    let (whole, mut refusals) = (look_up().await.unwrap(), 0);
    let reading = async {
        while node.cluster.membership().shards().len() == 1 {
            match look_up().await {
                Err(ReadError::TooOld) => refusals += 1,
                windows => assert_eq!(windows.unwrap(), whole),
            }
            let rows = scan(&node, ACCOUNTS, node.cluster.newest()).await.map(|rows| rows.len());
            assert!(matches!(rows, Ok(40) | Err(ReadError::TooOld)), "{rows:?}");
            sleep(Duration::from_millis(1)).await;
        }
    };
    futures::join!(split(&node, ShardId(1)), reading);
    assert!(refusals > 0, "no read came between the split and its epoch");
}

#[tokio::test(start_paused = true)]
async fn an_index_rolls_back_across_a_split() {
    let setup = Setup { shards: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, 40, vec![ranking(SourceKind::Index)]).await;
    let node = cluster.node(0).await;
    let (source, epoch) = (bank.source(&ranking(SourceKind::Index)), node.cluster.newest());
    let ranges: Vec<_> = (0..BRANCHES).map(|branch| whole_key(&[branch])).collect();
    let before = node.shards.lookup(&source, epoch, &ranges, ReadClass::Fill).await.unwrap();
    pay_everyone(&bank, &node).await;
    split(&node, ShardId(1)).await;
    pay_everyone(&bank, &node).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(node.shards.lookup(&source, epoch, &ranges, ReadClass::Fill).await, Ok(before));
}

/// Its parent has much to replay, and its child nothing that it could not take at once.
#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_split_catches_up_with_the_parent_first() {
    let setup = Setup { shards: 1, ..Setup::default() };
    let (mut cluster, bank) = Bank::open(setup, 2000, Vec::new()).await;
    let node = cluster.node(0).await;
    cluster.network.kill(&TestCluster::address(2));
    sleep(Duration::from_secs(2)).await;
    for _ in 0..40 {
        pay_everyone(&bank, &node).await;
    }
    split(&node, ShardId(1)).await;
    pay_everyone(&bank, &node).await;
    cluster
        .network
        .set_conditions(Conditions { delay: Duration::from_millis(20), ..Conditions::default() });
    cluster.restart(2);
    cluster.wait_up().await;
    assert_balances(&cluster.node(2).await, 2000, OPENING_BALANCE + 41).await;
}

#[tokio::test(start_paused = true)]
async fn the_halves_of_a_large_scattered_source_follow_writes_while_they_fill() {
    const ACCOUNT_COUNT: i64 = 6000;
    let setup = Setup { shards: 1, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, ACCOUNT_COUNT, definitions()).await;
    let node = cluster.node(0).await;
    cluster
        .network
        .set_conditions(Conditions { delay: Duration::from_millis(2), ..Conditions::default() });
    let writing = async {
        let mut write = 0;
        while node.cluster.membership().shards().len() < 3 {
            write += 1;
            let accounts = (0..8).map(|step| (write * 8 + step) * 37 % ACCOUNT_COUNT);
            let ops = accounts.flat_map(|id| bank.relocate(write, id, write % BRANCHES));
            bank.commit(&node, ops.collect()).await;
        }
    };
    let splitting = async {
        split(&node, ShardId(1)).await;
        split(&node, ShardId(1)).await;
    };
    futures::join!(splitting, writing);
    audit(&node, node.cluster.newest()).await;
}

/// The splits find each kind of source at its start, in either half, and at its end.
#[tokio::test(start_paused = true)]
async fn a_split_waits_for_no_build_and_both_halves_finish_it() {
    const ACCOUNT_COUNT: i64 = 1250;
    for millis in (0..1400).step_by(91) {
        let setup = Setup { shards: 1, ..Setup::default() };
        let (cluster, bank) =
            Bank::open(setup, ACCOUNT_COUNT, vec![ranking(SourceKind::Scattered)]).await;
        let (node, delay) = (cluster.node(0).await, Duration::from_millis(2));
        cluster.network.set_conditions(Conditions { delay, ..Conditions::default() });
        // Beside queueing requests, each source takes five steps of 20 ms.
        for index in 0..Setup::default().nodes {
            let traffic = Traffic { queueing: Some(Duration::from_secs(1)), ..Traffic::default() };
            cluster.node(index).await.host.set_traffic(traffic);
        }
        let is_built = || node.cluster.schema().sources.values().all(|it| it.backfilled.is_some());
        let building =
            cluster.define(with_sources(&bank.catalog, [definitions(), definitions()].concat()));
        let splitting = async {
            sleep(Duration::from_millis(millis)).await;
            split(&node, ShardId(1)).await;
        };
        let writing = async {
            for write in 0..40 {
                let ops = bank.relocate(write, write * 37 % ACCOUNT_COUNT, write % BRANCHES);
                bank.commit(&node, ops).await;
            }
        };
        let watching = async {
            until(&node, |it| it.shards().len() == 2).await;
            assert!(millis > 700 || !is_built(), "the split waited, after {millis} ms");
        };
        futures::join!(building, splitting, writing, watching);
        audit(&node, node.cluster.newest()).await;
    }
}

/// The split is committed by the leader and a witness, which dies before it hears so. Both followers
/// are then far enough behind for a snapshot of the parent, in which the child has no part.
#[tokio::test(start_paused = true)]
async fn a_follower_that_holds_a_split_applies_it_before_it_takes_a_snapshot() {
    let options = Options { flush_bytes: 1 << 10, retained_bytes: 1 << 10, ..Options::default() };
    let setup = Setup { nodes: 5, shards: 1, options, ..Setup::default() };
    let (mut cluster, bank) = Bank::open(setup, 40, vec![ranking(SourceKind::Scattered)]).await;
    sleep(Duration::from_secs(2)).await;
    let (parent, delay) = (ShardId(1), Duration::from_millis(5));
    let keeper = leader(&cluster.node(0).await, parent);
    let node = cluster.node(keeper).await;
    let membership = node.cluster.membership().clone();
    let holders = replicas(&membership, parent).iter().map(|id| id.0 as usize - 1);
    let followers: Vec<_> = holders.filter(|holder| *holder != keeper).collect();
    let [laggard, witness] = followers[..] else { panic!("there are three replicas") };
    let outrun_the_log = async || {
        for _ in 0..30 {
            let accounts = bank.accounts_on(&node, parent).into_iter();
            bank.commit(&node, accounts.map(|id| bank.deposit(id, 0)).collect()).await;
        }
    };
    cluster.network.isolate(&TestCluster::address(laggard));
    sleep(Duration::from_secs(3)).await;
    pay_everyone(&bank, &node).await;
    outrun_the_log().await;

    cluster.network.set_conditions(Conditions { delay, ..Conditions::default() });
    let has_split = async {
        let (source, ranges) = (bank.source(&ranking(SourceKind::Scattered)), [whole_key(&[0])]);
        let look_up =
            || node.shards.lookup(&source, node.cluster.newest(), &ranges, ReadClass::Fill);
        while look_up().await != Err(ReadError::TooOld) {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = has_split => cluster.network.kill(&TestCluster::address(witness)),
        _ = split(&node, parent) => panic!("no read came between the split and its epoch"),
    }
    cluster.network.heal();
    sleep(Duration::from_secs(3)).await;
    outrun_the_log().await;

    cluster.network.isolate(&TestCluster::address(laggard));
    cluster.restart(witness);
    sleep(Duration::from_secs(3)).await;
    cluster.replace(keeper);
    cluster.network.heal();
    timeout(PATIENCE, cluster.wait_up()).await.expect("one lost disk loses no shard");
    assert_balances(&cluster.node(keeper).await, 40, OPENING_BALANCE + 1).await;
}
