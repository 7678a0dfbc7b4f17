//! Lookups beside a large write that an index has yet to take, or has just taken.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::Epoch;
use tributary_schema::SourceKind;
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{KeyRange, ReadClass, Verb};
use tributary_value::{Row, row};

use crate::bank::*;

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
