//! Large writes, which are made in rounds and ingested in steps, and the lookups and other writes beside them.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::{Epoch, ShardId};
use tributary_host::Traffic;
use tributary_host::memory::Conditions;
use tributary_schema::SourceKind;
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{Commit, KeyRange, OnDuplicate, ReadClass, Verb, Want, WriteError};
use tributary_value::{Expr, Row, Value, row};

use crate::bank::*;
use crate::reads::audit;

const ACCOUNT_COUNT: i64 = 12_000;
const PAGE: usize = 10;

async fn total(cluster: &TestCluster, metric: &str) -> f64 {
    let mut sum = 0.0;
    for node in 0..3 {
        sum += cluster.node(node).await.host.metrics().total(metric);
    }
    sum
}

async fn richest(node: &TestNode, bank: &Bank, kind: SourceKind, epoch: Epoch) -> Vec<Row> {
    let (source, page) =
        (bank.source(&ranking(kind)), [KeyRange { limit: PAGE, ..whole_key(&[0]) }]);
    let windows = node.shards.lookup(&source, epoch, &page, ReadClass::Fill).await.unwrap();
    windows[0].entries.iter().map(|entry| row::decode(&entry.row).unwrap()).collect()
}

async fn richest_by_scan(node: &TestNode, epoch: Epoch) -> Vec<Row> {
    let mut rows = scan(node, ACCOUNTS, epoch).await.unwrap();
    rows.retain(|row| int(&row[1]) == 0);
    rows.sort_by_key(|row| (-int(&row[2]), int(&row[0])));
    rows.into_iter().take(PAGE).collect()
}

#[tokio::test(start_paused = true)]
async fn a_page_is_exact_on_both_sides_of_a_large_write_and_reads_little_of_it() {
    let kinds = [SourceKind::Index, SourceKind::Scattered];
    let (cluster, bank) =
        Bank::open(Setup::default(), ACCOUNT_COUNT, kinds.map(ranking).into()).await;
    let (node, all) = (cluster.node(1).await, 0..ACCOUNT_COUNT);
    let close = |id| bank.op(ACCOUNTS, Verb::Delete { key: ints(&[id]), filter: None });
    let open = |id| [bank.open_account(id), bank.deposit(id, 50)];
    // To find the first rows that a write has left in place, a reader has to pass over those that it took.
    let (page, key) = (40.0 * PAGE as f64, 4.0 * (ACCOUNT_COUNT / BRANCHES) as f64);
    let writes: [(Vec<_>, _); 3] = [
        (all.clone().map(|id| bank.deposit(id, 1 + id % 7)).collect(), [page, key]),
        (all.clone().skip(30).map(close).collect(), [key, page]),
        (all.skip(30).flat_map(open).collect(), [page, key]),
    ];
    for (ops, most) in writes {
        sleep(Duration::from_secs(1)).await;
        // An index that has just taken a batch rests before the next.
        let before = bank.commit(&node, vec![bank.deposit(0, 1)]).await;
        sleep(Duration::from_millis(20)).await;
        let after = bank.commit(&node, ops).await;
        // First the index is behind the reader, and then ahead.
        for (epoch, most) in [after, before].into_iter().zip(most) {
            let read = total(&cluster, "tributary_change_log_changes_read_total").await;
            let found = richest(&node, &bank, SourceKind::Index, epoch).await;
            let read = total(&cluster, "tributary_change_log_changes_read_total").await - read;
            assert!(
                0.0 < read && read <= most,
                "{read} changes were read at {epoch:?} of {before:?}..{after:?}, of at most {most}"
            );
            assert_eq!(found, richest(&node, &bank, SourceKind::Scattered, epoch).await);
            assert_eq!(found, richest_by_scan(&node, epoch).await);
            sleep(Duration::from_millis(600)).await;
        }
    }
    assert_eq!(total(&cluster, "tributary_change_log_decoded_bytes_total").await, 0.0);
}

/// Three nodes with one shard, whose messages take a millisecond.
async fn one_shard(
    accounts: i64,
    sources: Vec<tributary_schema::Definition>,
) -> (TestCluster, Bank) {
    let mut setup = Setup { shards: 1, ..Setup::default() };
    setup.config.epochs.naming = setup.config.epochs.naming.in_rounds_of(2048);
    let (cluster, bank) = Bank::open(setup, accounts, sources).await;
    cluster
        .network
        .set_conditions(Conditions { delay: Duration::from_millis(1), ..Conditions::default() });
    sleep(Duration::from_secs(1)).await;
    (cluster, bank)
}

#[tokio::test(start_paused = true)]
async fn a_large_write_shows_at_once_and_lets_writes_to_other_tables_go_between_its_rounds() {
    let (cluster, bank) = one_shard(ACCOUNT_COUNT, definitions()).await;
    let node = cluster.node(1).await;
    let before = node.cluster.newest();
    let large = bank.commit(&node, (0..ACCOUNT_COUNT).map(|id| bank.deposit(id, 1)).collect());
    // Each of these has a shard hash that the first round has locked.
    let account =
        (0..ACCOUNT_COUNT).min_by_key(|id| tributary_value::key::shard_hash(&Value::Int(*id)));
    let small = async {
        let mut epochs = Vec::new();
        for write in 0..20 {
            let row = ints(&[account.unwrap(), write, 0, 1]);
            let mark = bank.op(MARKS, Verb::Insert { row, on_duplicate: OnDuplicate::Fail });
            epochs.push(bank.commit(&node, vec![mark]).await);
        }
        epochs
    };
    let (shown, small) = tokio::join!(large, small);
    let between = small.iter().filter(|epoch| **epoch < shown).count();
    assert!(between >= 3, "{small:?} beside {shown:?}");

    let mut prepares = 0;
    for epoch in (before.0 + 1..=node.cluster.newest().0).map(Epoch) {
        let rows = scan(&node, ACCOUNTS, epoch).await.unwrap();
        let balance = OPENING_BALANCE + i64::from(epoch >= shown);
        assert!(rows.iter().all(|row| int(&row[2]) == balance), "half of it shows at {epoch:?}");
        prepares += node
            .cluster
            .frame(epoch)
            .unwrap()
            .spans
            .iter()
            .map(|it| it.prepares.len())
            .sum::<usize>();
    }
    assert_eq!(prepares, (ACCOUNT_COUNT as usize).div_ceil(node.cluster.naming().round));
    audit(&node, shown).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_in_rounds_fails_whole_with_its_first_error_and_frees_its_rows() {
    let (cluster, bank) = one_shard(50, Vec::new()).await;
    let node = cluster.node(1).await;
    // Some round has the first op that fails, and it is not always the first round.
    for first in 0..8 {
        let ids = (50..ACCOUNT_COUNT).chain(first..50);
        let written = bank.write(&node, ids.map(|id| bank.open_account(id)).collect()).await;
        let Err(WriteError::Failed { op, .. }) = written.result else { panic!("{written:?}") };
        assert_eq!(op as i64, ACCOUNT_COUNT - 50);
    }
    let began = Instant::now();
    let epoch = bank.commit(&node, (50..100).map(|id| bank.open_account(id)).collect()).await;
    assert!(began.elapsed() < Duration::from_millis(100));
    assert_eq!(scan(&node, ACCOUNTS, epoch).await.unwrap().len(), 100);
}

#[tokio::test(start_paused = true)]
async fn an_index_is_exact_all_the_while_that_it_takes_a_large_write_in_steps() {
    let mut wide = ranking(SourceKind::Index);
    wide.columns.push(Expr::Const(Value::text("x".repeat(1000))));
    let (cluster, bank) = one_shard(ACCOUNT_COUNT, vec![wide.clone()]).await;
    let (node, source) = (cluster.node(1).await, bank.source(&wide));
    let before = node.cluster.newest();
    let after =
        bank.commit(&node, (0..ACCOUNT_COUNT).map(|id| bank.deposit(id, id % 7)).collect()).await;
    let expected = [richest_by_scan(&node, before).await, richest_by_scan(&node, after).await];
    let (page, mut pulls) = ([KeyRange { limit: PAGE, ..whole_key(&[0]) }], Vec::new());
    for _ in 0..300 {
        for (epoch, expected) in [before, after].into_iter().zip(&expected) {
            let pulled = total(&cluster, "tributary_pulls_total").await;
            let found = node.shards.lookup(&source, epoch, &page, ReadClass::Fill).await.unwrap();
            let found =
                found[0].entries.iter().map(|it| row::decode(&it.row).unwrap()[..3].to_vec());
            assert_eq!(Vec::from_iter(found), *expected);
            pulls.push(total(&cluster, "tributary_pulls_total").await > pulled);
        }
        sleep(Duration::from_millis(2)).await;
    }
    // Only while the index is owed a part of the write do both epochs need a pull.
    assert!(pulls.chunks(2).filter(|both| *both == [true, true]).count() > 2, "{pulls:?}");
    assert_eq!(pulls.last(), Some(&false));
}

/// As if every node had other clients.
async fn crowd(cluster: &TestCluster) {
    for node in 0..3 {
        let traffic = Traffic { queueing: Some(Duration::ZERO), ..Traffic::default() };
        cluster.node(node).await.host.set_traffic(traffic);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_of_some_thousand_rows_is_divided_only_beside_other_clients() {
    let (cluster, bank) =
        Bank::open(Setup { shards: 1, ..Setup::default() }, ACCOUNT_COUNT, Vec::new()).await;
    let (node, ops) =
        (cluster.node(1).await, || (0..ACCOUNT_COUNT).map(|id| bank.deposit(id, 1)).collect());
    assert!(matches!(bank.write(&node, ops()).await.commit, Some(Commit::Logged { .. })));
    crowd(&cluster).await;
    assert!(matches!(bank.write(&node, ops()).await.commit, Some(Commit::Sequenced(_))));
}

#[tokio::test(start_paused = true)]
async fn a_row_of_a_round_that_is_yet_to_be_stored_is_locked_and_written_at_once() {
    let (cluster, bank) = one_shard(4 * ACCOUNT_COUNT, Vec::new()).await;
    let (node, all) = (cluster.node(1).await, 0..4 * ACCOUNT_COUNT);
    crowd(&cluster).await;
    bank.commit(&node, all.clone().map(|id| bank.deposit(id, 1)).collect()).await;
    let unstored =
        || node.cluster.moment(ShardId(1), node.cluster.newest()).unwrap().committed.len();
    let last = all.max_by_key(|id| tributary_value::key::shard_hash(&Value::Int(*id))).unwrap();
    let (ops, locker) = (vec![bank.deposit(last, 1)], node.shards.locker());
    let deadline = Instant::now() + TIMEOUT;
    locker.lock(&Want::of_ops(&bank.catalog, &ops)).await.unwrap();
    let written = locker.write(&bank.catalog, ops, None, deadline).await.unwrap();
    let epoch = node.shards.visible(written.commit.unwrap()).await;
    assert!(unstored() > 12, "it waited for the rounds before its own");
    let rows = scan(&node, ACCOUNTS, epoch).await.unwrap();
    assert_eq!(int(&rows[last as usize][2]), OPENING_BALANCE + 2);
    sleep(TIMEOUT).await;
    assert_eq!(unstored(), 0);
}

/// How long a large write takes to show, and then to be stored, where requests wait so long for a worker.
async fn times_beside(queueing: Duration, is_building: bool) -> [Duration; 2] {
    let (cluster, bank) = one_shard(4 * ACCOUNT_COUNT, Vec::new()).await;
    let (node, began) = (cluster.node(1).await, Instant::now());
    for node in 0..3 {
        let traffic = Traffic { queueing: Some(queueing), ..Traffic::default() };
        cluster.node(node).await.host.set_traffic(traffic);
    }
    if is_building {
        let current = node.cluster.catalog();
        let next = with_sources(&current, vec![ranking(SourceKind::Index)]);
        node.cluster.swap_catalog(current.version, next).await.unwrap();
    }
    bank.commit(&node, (0..4 * ACCOUNT_COUNT).map(|id| bank.deposit(id, 1)).collect()).await;
    let shown = Instant::now();
    while !node.cluster.moment(ShardId(1), node.cluster.newest()).unwrap().committed.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    [shown - began, shown.elapsed()]
}

#[tokio::test(start_paused = true)]
async fn a_large_write_rests_longer_while_requests_queue_but_not_without_end() {
    let calm = times_beside(Duration::ZERO, false).await;
    let queueing = times_beside(Duration::from_secs(1), false).await;
    for (calm, queueing) in calm.into_iter().zip(queueing) {
        assert!(calm * 3 / 2 < queueing && queueing < 5 * calm, "{queueing:?} against {calm:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_being_built_does_not_hurry_the_outcomes_of_a_large_write() {
    let [_, alone] = times_beside(Duration::ZERO, false).await;
    let [_, beside] = times_beside(Duration::ZERO, true).await;
    assert!(beside > alone * 9 / 10, "{beside:?} against {alone:?}");
}
