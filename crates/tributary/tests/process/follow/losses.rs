//! A client that has lost its connection finds its write on any other, once PostgreSQL shows it.

use tokio_postgres::Client;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode, message};

/// The `write` goes through the last node, and is never answered, since `sever` ends its connection.
async fn assert_found(pair: &Pair, write: &str, sever: impl AsyncFn(&Client)) {
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let writer = pair.through(pair.cluster.nodes() - 1, "app").await;
    let direct = pair.direct("postgres").await;
    run(&reader, TABLE).await;
    pair.expect_cached(&reader, READ, "0").await;
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    assert_ne!(tokio::join!(answer(&writer, write), sever(&direct)).0, "");
    assert_eq!(answer(&direct, READ).await, "1");
    assert_eq!(answer(&reader, READ).await, "1");
}

#[tokio::test]
async fn when_its_backend_was_ended() {
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = absent").await;
    run(&admin, "ALTER SYSTEM SET synchronous_commit = local").await;
    pair.postgres.stop();
    pair.postgres.resume();
    let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE wait_event = 'SyncRep' AND usename = 'app'";
    assert_found(&pair, "SET synchronous_commit = on; UPDATE t SET n = 1", async |direct| {
        until("the commit", async || answer(direct, end).await == "t").await
    })
    .await;
}

#[tokio::test]
async fn when_its_node_was_killed() {
    let pair = Pair::start(3).await;
    let write = "DO 'BEGIN UPDATE t SET n = 1; COMMIT; PERFORM pg_sleep(600); END'";
    assert_found(&pair, write, async |direct| {
        until("the commit", async || answer(direct, READ).await == "1").await;
        let breaks = || pair.cluster.metric(0, "tributary_peer_breaks_total");
        let before = breaks();
        pair.cluster.kill(2);
        until("the reader's node to notice", async || breaks() > before).await;
    })
    .await;
}

/// The `write` goes through the second node, and its client hangs up once `is_time`, which `release` then follows.
async fn assert_found_after_hanging_up(write: &str, is_time: &str, release: &str) {
    let pair = Pair::start(2).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let (mut writer, direct) = (Raw::start(pair.cluster.port(1), "app"), pair.direct("app").await);
    run(&reader, TABLE).await;
    pair.expect_cached(&reader, READ, "0").await;
    run(&direct, "SELECT pg_advisory_lock(1)").await;
    let heard = || pair.cluster.metric(0, "tributary_follow_orphans_total");
    let (before, stall) = (heard(), "BEGIN; LOCK pg_enum");
    if release.is_empty() {
        run(&admin, stall).await;
    }
    writer.send(&encode(&format!("Query {write}")));
    until("the write", async || answer(&direct, is_time).await == "1").await;
    drop(writer);
    until("the reader's node to hear", async || heard() > before).await;
    if !release.is_empty() {
        pair.expect_cached(&reader, READ, "0").await;
        run(&admin, stall).await;
        run(&direct, release).await;
        until("it to hear of the end", async || heard() > before + 1.0).await;
    }
    assert_eq!(answer(&reader, READ).await, "1");
}

#[tokio::test]
async fn when_it_hung_up_after_the_commit() {
    assert_found_after_hanging_up("UPDATE t SET n = 1", READ, "").await;
}

#[tokio::test]
async fn when_it_hung_up_before_the_commit() {
    let write = "UPDATE t SET n = 1 FROM pg_advisory_xact_lock(1)";
    let waiters = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    assert_found_after_hanging_up(write, waiters, "SELECT pg_advisory_unlock(1)").await;
}

#[tokio::test]
async fn a_session_that_is_ended_in_mid_statement_gets_only_postgresqls_error() {
    let pair = Pair::start(1).await;
    let (admin, mut raw) = (pair.direct("postgres").await, Raw::start(pair.cluster.port(0), "app"));
    raw.send(&encode("Query SELECT pg_sleep(100)"));
    let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE wait_event = 'PgSleep' AND usename = 'app'";
    until("the statement to start", async || answer(&admin, end).await == "t").await;
    let mut replies = raw.read_through("Z");
    replies.retain(|reply| reply.starts_with('E'));
    assert_eq!(replies, ["E FATAL 57P01"]);
}

#[tokio::test]
async fn a_node_that_cannot_reach_postgresql_sends_a_login_on() {
    let pair = Pair::start(1).await;
    pair.postgres.stop();
    let mut raw = Raw::open(pair.cluster.port(0));
    raw.send(&message(0, b"\0\x03\0\0user\0app\0\0")[1..]);
    assert_eq!(raw.read_through("Z"), ["E FATAL 57P03"]);
}
