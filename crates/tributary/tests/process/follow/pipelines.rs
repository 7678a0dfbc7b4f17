//! What a batch does depends neither on its client's pauses, nor on whether there is a cache yet.

use std::time::Duration;

use tokio::time::sleep;

use super::operations::READ;
use super::ownership::{cached, talk};
use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode};

const CREATE: &str = "Run CREATE CACHE extra AS SELECT count(*) FROM t";

async fn without_caches() -> (Pair, Raw) {
    let pair = Pair::start(1).await;
    run(&pair.direct("app").await, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    let raw = Raw::start(pair.cluster.port(0), "app");
    (pair, raw)
}

/// The batch that these `lines` end must succeed, and leave the cache `extra`, which is then dropped.
fn assert_creates(raw: &mut Raw, lines: &[&str]) {
    let replies = talk(raw, lines, 1);
    assert!(!replies.contains("ERROR") && replies.ends_with("Z I"), "{lines:?}: {replies}");
    assert_eq!(replies.matches("C ").count(), lines.len() - 1, "{lines:?}: {replies}");
    assert!(raw.query("DROP CACHE extra").contains(&"C DROP CACHE.".into()), "{lines:?}");
}

#[tokio::test]
async fn the_first_cache_can_be_made_behind_a_begin() {
    let (_pair, mut raw) = without_caches().await;
    assert_creates(&mut raw, &["Run BEGIN", CREATE, "Run COMMIT", "Sync"]);
}

#[tokio::test]
async fn a_cache_can_be_made_after_a_pause_behind_a_begin() {
    for (_pair, mut raw) in [without_caches().await, cached().await] {
        for flush in [Vec::new(), encode("Flush")] {
            raw.send(&[encode("Run BEGIN"), flush].concat());
            assert_eq!(raw.read_through("C"), ["1 ", "2 ", "C BEGIN."]);
            assert_creates(&mut raw, &[CREATE, "Run COMMIT", "Sync"]);
        }
    }
}

#[tokio::test]
async fn what_cannot_be_in_a_transaction_may_follow_a_new_cache() {
    let (_pair, mut raw) = cached().await;
    for next in ["VACUUM t", "CREATE INDEX CONCURRENTLY ON t (n)", "EVICT CACHE extra"] {
        assert_creates(&mut raw, &[CREATE, &format!("Run {next}"), "Sync"]);
    }
    talk(&mut raw, &["Parse clean | VACUUM t", "Sync"], 1);
    raw.send(&encode(CREATE));
    raw.read_through("C");
    raw.send(&encode("Bind | clean"));
    assert_creates(&mut raw, &["Execute", "Sync"]);
}

#[tokio::test]
async fn a_commit_runs_although_its_client_never_pauses() {
    let (pair, mut raw) = cached().await;
    let direct = pair.direct("app").await;
    raw.query("BEGIN; UPDATE t SET n = 1");
    raw.send(&encode("Run COMMIT"));
    // One byte at a time, this outlasts the test, and is not too large to hold.
    let next = encode(&format!("Run SELECT '{}'", " ".repeat(200_000)));
    let trickle = async {
        for byte in next.chunks(1) {
            raw.send(byte);
            sleep(Duration::from_millis(1)).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        () = until("the commit", async || answer(&direct, READ).await == "1") => {}
        () = trickle => {}
    }
}

#[tokio::test]
async fn a_watcher_is_told_and_its_statements_run_before_their_batch_ends() {
    let (pair, mut raw) = cached().await;
    let direct = pair.direct("app").await;
    run(&direct, "CREATE TABLE events (n int)").await;
    assert!(raw.query("WATCH CACHE c (1)").contains(&"C WATCH CACHE.".into()));
    let writer = pair.through(0, "app").await;
    for round in 1..=5 {
        raw.send(&["Run INSERT INTO events VALUES (1)", "Run COMMIT"].map(encode).concat());
        run(&writer, "UPDATE t SET n = n + 1").await;
        let count = "SELECT count(*) FROM events";
        until("the commit", async || answer(&direct, count).await == round.to_string()).await;
        assert!(talk(&mut raw, &["Sync"], 1).ends_with("Z I"));
    }
}
