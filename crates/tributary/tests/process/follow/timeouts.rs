//! What Tributary waits for counts against a relayed statement's `statement_timeout`.
//!
//! No such wait lasts over a second, so a busy machine can spoil an attempt. Each is repeated until one tells.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use tokio_postgres::Client;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};

const TIMEOUT: Duration = Duration::from_millis(1500);
const BUMP: &str =
    "CREATE FUNCTION bumped() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING n';
    CREATE VIEW bump AS SELECT bumped()";

#[derive(Debug, PartialEq)]
enum Outcome {
    Done,
    TimedOutUpstream,
    TimedOutHere,
}

async fn start() -> (Pair, Client) {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLE}; {BUMP}")).await;
    run(&client, &format!("SET statement_timeout = {}", TIMEOUT.as_millis())).await;
    (pair, client)
}

/// Has `sql` wait for a lock in PostgreSQL. Just before its timeout, barriers stop passing, and the lock
/// is freed if it `is_let_through`.
async fn run_late(pair: &Pair, client: &Client, sql: &str, is_let_through: bool) -> Outcome {
    pair.agree(&pair.through(0, "app").await, READ).await;
    let (locker, admin) = (pair.direct("app").await, pair.direct("postgres").await);
    run(&locker, "BEGIN; LOCK t").await;
    let stall = async {
        sleep(TIMEOUT - Duration::from_millis(250)).await;
        // The follower's probe now waits.
        run(&admin, "BEGIN; LOCK pg_enum").await;
        run(&locker, if is_let_through { "COMMIT" } else { "" }).await;
    };
    let Err(error) = tokio::join!(client.simple_query(sql), stall).0 else { return Outcome::Done };
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "57014");
    if error.detail().is_some() { Outcome::TimedOutHere } else { Outcome::TimedOutUpstream }
}

#[tokio::test]
async fn a_result_is_not_held_past_its_timeout() {
    let (pair, client) = start().await;
    let (sql, overdue) = ("SELECT max(n) FROM t", Outcome::TimedOutHere);
    until("a timeout", async || run_late(&pair, &client, sql, true).await == overdue).await;
    assert_eq!(answer(&client, sql).await, "0");
}

#[tokio::test]
async fn a_result_that_is_overdue_fails_its_transaction() {
    let (pair, client) = start().await;
    until("a timeout", async || {
        run(&client, "ROLLBACK; BEGIN").await;
        run_late(&pair, &client, "SELECT * FROM bump", true).await == Outcome::TimedOutHere
    })
    .await;
    assert_eq!(answer(&client, READ).await, "25P02");
    run(&client, "COMMIT").await;
    assert_eq!(answer(&client, READ).await, "0");
}

#[tokio::test]
async fn a_query_that_has_committed_a_write_does_not_time_out() {
    let (pair, client) = start().await;
    until("PostgreSQL is in time", async || {
        let outcome = run_late(&pair, &client, "SELECT * FROM bump", true).await;
        assert_ne!(outcome, Outcome::TimedOutHere);
        outcome == Outcome::Done
    })
    .await;
    assert_eq!(answer(&pair.direct("app").await, READ).await, "1");
}

#[tokio::test]
async fn postgresqls_own_timeout_is_not_held() {
    let (pair, client) = start().await;
    for sql in ["SELECT max(n) FROM t", "UPDATE t SET n = 1"] {
        until("a prompt error", async || {
            pair.agree(&pair.through(0, "app").await, READ).await;
            let began = Instant::now();
            assert_eq!(run_late(&pair, &client, sql, false).await, Outcome::TimedOutUpstream);
            began.elapsed() < TIMEOUT + Duration::from_millis(450)
        })
        .await;
    }
}

#[tokio::test]
async fn a_session_that_reads_caches_is_not_idle() {
    let (pair, client) = start().await;
    let (admin, pid) =
        (pair.direct("postgres").await, answer(&client, "SELECT pg_backend_pid()").await);
    run(&client, "SET idle_session_timeout = '20s'").await;
    let idle_since = format!("SELECT state_change FROM pg_stat_activity WHERE pid = {pid}");
    for _ in 0..4 {
        pair.expect_cached(&client, READ, "0").await;
        let before = answer(&admin, &idle_since).await;
        sleep(Duration::from_millis(250)).await;
        assert_eq!(answer(&client, READ).await, "0");
        assert_ne!(answer(&admin, &idle_since).await, before);
    }
}
