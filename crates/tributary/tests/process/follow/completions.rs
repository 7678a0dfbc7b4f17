//! A statement's completion comes no sooner than from PostgreSQL. Some drivers take it for the commit.

use std::io::ErrorKind::WouldBlock;

use tokio_postgres::Client;

use super::ownership::{cached, talk};
use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode};

const COPY: [&str; 4] = ["Run COPY load FROM STDIN", "Sync", "CopyData 1\\n", "CopyDone"];
const WAITERS: &str = "FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
/// A commit of a row waits for advisory lock 1.
const LOAD: &str = "CREATE TABLE load (n int);
    CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER wait AFTER INSERT ON load INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION wait()";

async fn loading() -> (Pair, Raw) {
    let (pair, raw) = cached().await;
    run(&pair.direct("app").await, LOAD).await;
    (pair, raw)
}

async fn await_the_commit(direct: &Client) {
    let waiters = format!("SELECT count(*) {WAITERS}");
    until("the commit to wait", async || answer(direct, &waiters).await == "1").await;
}

/// The tags of the replies that have arrived.
fn heard(raw: &mut Raw) -> String {
    raw.stream.set_nonblocking(true).unwrap();
    let tags = std::iter::from_fn(|| match raw.read_whole() {
        Err(error) if error.kind() == WouldBlock => None,
        reply => Some(reply.unwrap().0 as char),
    });
    let tags = tags.collect();
    raw.stream.set_nonblocking(false).unwrap();
    tags
}

#[tokio::test]
async fn a_copy_is_not_complete_until_it_has_committed() {
    let (pair, mut raw) = loading().await;
    let direct = pair.direct("app").await;
    for (release, end) in [
        ("SELECT pg_advisory_unlock(1)".into(), "C COPY 1., Z I"),
        (format!("SELECT pg_terminate_backend(pid) {WAITERS}"), "E FATAL 57P01"),
    ] {
        run(&direct, "SELECT pg_advisory_lock(1)").await;
        talk(&mut raw, &[&COPY[..], &["Sync"]].concat(), 0);
        await_the_commit(&direct).await;
        assert_eq!(heard(&mut raw), "12G");
        run(&direct, &release).await;
        assert_eq!(talk(&mut raw, &[], 1), end);
        assert_eq!(answer(&direct, "SELECT count(*) FROM load").await, "1");
    }
}

#[tokio::test]
async fn a_write_whose_sync_is_late_is_not_complete_before_it() {
    let (pair, mut raw) = loading().await;
    let direct = pair.direct("app").await;
    let (write, sync) = (encode("Run INSERT INTO load VALUES (1)"), encode("Sync"));
    for (first, rest, end) in [
        (&[][..], &sync[..], "C INSERT 0 1., Z I"),
        (&sync[..2], &sync[2..], "C INSERT 0 1., Z I"),
        (&encode("Close P"), &sync, "C INSERT 0 1., 3 , Z I"),
    ] {
        run(&direct, "SELECT pg_advisory_lock(1)").await;
        raw.send(&[&write, first].concat());
        assert_eq!(raw.read_through("2"), ["1 ", "2 "]);
        raw.send(rest);
        await_the_commit(&direct).await;
        assert_eq!(heard(&mut raw), "");
        run(&direct, "SELECT pg_advisory_unlock(1)").await;
        assert_eq!(talk(&mut raw, &[], 1), end);
    }
}

/// PostgreSQL sends what it has with any notice.
#[tokio::test]
async fn a_notice_of_the_commit_is_not_kept_back() {
    let (pair, mut raw) = loading().await;
    let direct = pair.direct("app").await;
    let loud = "CREATE OR REPLACE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE NOTICE 'waiting'; PERFORM pg_advisory_xact_lock(1); RETURN NULL; END $$";
    run(&direct, &format!("{loud}; SELECT pg_advisory_lock(1)")).await;
    talk(&mut raw, &[&COPY[..], &["Sync"]].concat(), 0);
    assert_eq!(raw.read_through("N")[3..], ["C COPY 1.", "N "]);
}

#[tokio::test]
async fn a_client_that_flushes_is_told_before_its_sync() {
    let (_pair, mut raw) = loading().await;
    talk(&mut raw, &[&COPY[..], &["Flush"]].concat(), 0);
    assert_eq!(raw.read_through("C").last().unwrap(), "C COPY 1.");
    assert_eq!(talk(&mut raw, &["Sync", "Run INSERT INTO load VALUES (2)"], 1), "Z I");
    raw.read_through("2");
    raw.send(&encode("Flush"));
    assert_eq!(raw.read_through("C"), ["C INSERT 0 1."]);
}

#[tokio::test]
async fn a_flush_of_ours_brings_no_row_before_its_commit() {
    let (pair, mut raw) = loading().await;
    let direct = pair.direct("app").await;
    let write = "INSERT INTO load VALUES (1) RETURNING n";
    let huge = format!("{write} /* {} */", "x".repeat(300_000));
    for (sql, is_sync_late) in [(write, true), (&huge, false)] {
        run(&direct, "SELECT pg_advisory_lock(1)").await;
        let (start, sync) = (encode(&format!("Run {sql}")), encode("Sync"));
        raw.send(&[&start[..], if is_sync_late { &[] } else { &sync }].concat());
        assert_eq!(raw.read_through("2"), ["1 ", "2 "]);
        raw.send(if is_sync_late { &sync } else { &[] });
        await_the_commit(&direct).await;
        assert_eq!(heard(&mut raw), "");
        run(&direct, "SELECT pg_advisory_unlock(1)").await;
        assert_eq!(String::from_iter(raw.read_through("Z").iter().map(|it| &it[..1])), "DCZ");
    }
}

#[tokio::test]
async fn a_query_that_ends_in_a_statement_of_ours_is_not_complete_if_its_commit_fails() {
    let (pair, mut raw) = loading().await;
    let direct = pair.direct("app").await;
    run(&direct, "SELECT pg_advisory_lock(1)").await;
    for last in ["CREATE CACHE one AS SELECT 1", "SHOW tributary.token"] {
        raw.send(&encode(&format!("Query INSERT INTO load VALUES (1); {last}")));
        await_the_commit(&direct).await;
        run(&direct, &format!("SELECT pg_cancel_backend(pid) {WAITERS}")).await;
        let mut replies = raw.read_through("Z");
        replies.retain(|it| !it.starts_with(['T', 'D']));
        assert_eq!(replies, ["C INSERT 0 1.", "E ERROR 57014", "Z I"], "{last}");
    }
}
