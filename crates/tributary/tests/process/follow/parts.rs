//! Transactions that PostgreSQL sends in parts, while they are open.

use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::Client;

use super::{Pair, answer, run, until};
use crate::cluster::succeed;

const ROWS: &str = "SELECT * FROM t ORDER BY id";
/// Far more than the sender may hold, in a table with no cache.
const BULK: &str = "INSERT INTO other SELECT 'x' FROM generate_series(1, 5000)";

async fn with_small_parts() -> (Pair, Client) {
    let pair = Pair::prepare(1, "").await;
    let settings = "ALTER ROLE follower SET logical_decoding_work_mem = '64kB';
        ALTER ROLE follower SET log_statement = 'all'";
    run(&pair.direct("postgres").await, settings).await;
    let app = pair.direct("app").await;
    let tables = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other (body text);
        ALTER TABLE other ALTER body SET STORAGE EXTERNAL";
    run(&app, tables).await;
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    run(&pair.through(0, "app").await, &format!("CREATE CACHE c AS {ROWS}")).await;
    (pair, app)
}

async fn until_sent(pair: &Pair) {
    let admin = pair.direct("postgres").await;
    run(&admin, "INSERT INTO other VALUES ('flushed')").await;
    let end = answer(&admin, "SELECT pg_current_wal_flush_lsn()").await;
    let is_sent = format!("SELECT sent_lsn >= '{end}' FROM pg_stat_replication");
    until("the sender", async || answer(&admin, &is_sent).await == "t").await;
}

/// Runs `work` while PostgreSQL's sender is paused.
pub async fn with_sender_behind(pair: &Pair, work: impl Future<Output = ()>) {
    let sender = "SELECT active_pid FROM pg_replication_slots";
    let pid = answer(&pair.direct("postgres").await, sender).await;
    let pid = Pid::from_raw(pid.parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    work.await;
    kill_process(pid, Signal::CONT).unwrap();
}

#[tokio::test]
async fn rows_that_are_rolled_back_without_a_word_reach_no_cache() {
    let (pair, app) = with_small_parts().await;
    // Memory fills in the middle of a large value, so the savepoint is spilled before it is sent.
    let import = "BEGIN; INSERT INTO t VALUES (0); SAVEPOINT import; INSERT INTO t VALUES (1), (2);
        INSERT INTO other SELECT repeat('x', 10000000)";
    run(&app, import).await;
    until_sent(&pair).await;
    run(&app, "ROLLBACK TO import; COMMIT").await;
    pair.expect_cached(&pair.through(0, "app").await, ROWS, "0|NULL").await;
}

#[tokio::test]
async fn a_row_that_is_sent_by_an_outdated_definition_loses_no_value() {
    let (pair, app) = with_small_parts().await;
    run(&app, "CREATE TABLE jobs (id int)").await;
    let work = async {
        let begin =
            "BEGIN; INSERT INTO jobs VALUES (1); SAVEPOINT import; INSERT INTO other VALUES ('b')";
        run(&app, begin).await;
        run(&pair.direct("app").await, "ALTER TABLE t ADD score int").await;
        let end = format!("{BULK}; ROLLBACK TO import; INSERT INTO t VALUES (1, 2, 3); COMMIT");
        run(&app, &end).await;
    };
    with_sender_behind(&pair, work).await;
    pair.expect_cached(&pair.through(0, "app").await, ROWS, "1|2|3").await;
    run(&app, "UPDATE t SET score = 4").await;
    pair.expect_cached(&pair.through(0, "app").await, ROWS, "1|2|4").await;
}

#[tokio::test]
async fn only_a_committed_transaction_whose_rows_are_many_or_in_doubt_costs_a_copy() {
    let (pair, app) = with_small_parts().await;
    for (begin, end, copies) in [
        ("INSERT INTO t VALUES (1)", "ROLLBACK", 1),
        ("ALTER TABLE t ADD never int; INSERT INTO t VALUES (1)", "ROLLBACK", 1),
        ("", "COMMIT", 1),
        ("INSERT INTO t VALUES (1)", "COMMIT", 1),
        ("SAVEPOINT s; INSERT INTO t VALUES (2); RELEASE s; UPDATE t SET n = 3", "COMMIT", 1),
        ("INSERT INTO t VALUES (3); SAVEPOINT s; DELETE FROM t", "ROLLBACK TO s; COMMIT", 2),
        ("INSERT INTO t SELECT -generate_series(1, 60000)", "COMMIT", 3),
    ] {
        run(&app, &format!("BEGIN; {begin}; {BULK}")).await;
        until_sent(&pair).await;
        for sql in [end, "INSERT INTO t SELECT 10 + count(*), 7 FROM t"] {
            run(&app, sql).await;
            pair.agree(&pair.through(0, "app").await, ROWS).await;
        }
        assert_eq!(pair.copies(), copies, "{begin}; {end}");
    }
}

#[tokio::test]
async fn a_small_transaction_that_is_sent_in_parts_beside_a_large_value_costs_no_copy() {
    let (pair, loader) = with_small_parts().await;
    let app = pair.through(0, "app").await;
    pair.agree(&app, ROWS).await;
    run(&app, "BEGIN; INSERT INTO t VALUES (1, 2)").await;
    run(&loader, "BEGIN; INSERT INTO other SELECT repeat('x', 1000000)").await;
    until_sent(&pair).await;
    run(&app, "UPDATE t SET n = 3; COMMIT").await;
    pair.expect_cached(&app, ROWS, "1|3").await;
    assert_eq!(pair.copies(), 1);
}

/// The outdated definition has the same names and types as the new one.
#[tokio::test]
async fn a_row_that_is_sent_by_an_outdated_definition_of_the_same_names_loses_no_value() {
    let (pair, app) = with_small_parts().await;
    let reader = pair.through(0, "app").await;
    pair.agree(&reader, ROWS).await;
    run(&app, "CREATE TABLE jobs (id int)").await;
    let work = async {
        let begin =
            "BEGIN; INSERT INTO jobs VALUES (1); SAVEPOINT import; INSERT INTO other VALUES ('b')";
        run(&app, begin).await;
        for change in ["DROP n", "ADD n int"] {
            run(&reader, &format!("ALTER TABLE t {change}")).await;
        }
        run(&app, &format!("{BULK}; ROLLBACK TO import; INSERT INTO t VALUES (1, 2); COMMIT"))
            .await;
    };
    with_sender_behind(&pair, work).await;
    pair.expect_cached(&reader, ROWS, "1|2").await;
}
