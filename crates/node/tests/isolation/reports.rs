//! A transaction of plain reads keeps its snapshot for as long as it takes.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::ShardId;

use crate::stage::SETUP;
use crate::wire::{self, Connection};

const ROWS: &str = "INSERT INTO accounts SELECT n, n, n FROM generate_series(3, 300) n; \
    INSERT INTO entries SELECT n % 3, n FROM generate_series(1, 3000) n; \
    CREATE INDEX ON accounts (balance)";
const READS: [&str; 9] = [
    "SELECT balance FROM accounts WHERE id = 7",
    "SELECT * FROM accounts WHERE id IN (1, 50, 299, 1000) ORDER BY id",
    "SELECT id, balance FROM accounts WHERE email = '9'",
    "SELECT id FROM accounts WHERE balance = 100 ORDER BY id",
    "SELECT sum(balance), max(id) FROM accounts",
    "SELECT amount FROM entries WHERE account = 1 AND amount < 2000 ORDER BY amount DESC LIMIT 3",
    "SELECT amount FROM entries WHERE account = 2 AND amount % 500 = 0 ORDER BY amount",
    "SELECT count(*), sum(amount) FROM entries WHERE account IN (0, 1) AND amount > 10",
    "SELECT sum(balance) FROM entries JOIN accounts ON id = amount",
];

/// The splits come first, before the snapshot is old.
async fn outlast(splits: &[u32], seconds: u32) {
    let (_network, nodes) = wire::start(0).await;
    let (mut report, mut writer) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    for sql in SETUP.into_iter().chain([ROWS]) {
        writer.ok(sql).await;
    }
    let mut expected = Vec::new();
    for sql in READS {
        expected.push(writer.ok(sql).await);
    }
    report.ok("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1").await;
    let host = &nodes[0].host;
    for shard in splits {
        tributary_fleet::split(host, host.address(), ShardId(*shard)).await.unwrap();
    }
    for second in 0..seconds {
        let thin = format!("DELETE FROM entries WHERE amount % 100 = {second}");
        writer.ok(&format!("UPDATE accounts SET balance = balance + 1; {thin}")).await;
        sleep(Duration::from_secs(1)).await;
    }
    for (sql, expected) in READS.into_iter().zip(expected) {
        assert_eq!(report.ok(sql).await, expected, "{sql}");
    }
    report.ok("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_outlasts_writes() {
    outlast(&[], 40).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_outlasts_splits() {
    outlast(&[1], 0).await;
    outlast(&[1, 1, 2], 8).await;
}
