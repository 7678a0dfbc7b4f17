//! Once one connection has been told of a commit, in any way, the caches show it to all.

use super::operations::{READ, TABLE};
use super::{Pair, answer, run};
use crate::raw::{Raw, encode};

/// The `write` is made straight in PostgreSQL. The teller is then sent the `lines`, and read up to a `tag`.
async fn assert_shown_to_all(write: &str, lines: &[&str], tag: &str) {
    assert_shown_after(&["LISTEN news"], write, lines, tag).await;
}

/// The same, for a teller that has run some `queries` first.
async fn assert_shown_after(queries: &[&str], write: &str, lines: &[&str], tag: &str) {
    let pair = Pair::start(1).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let procedure =
        "CREATE PROCEDURE bump(fails bool) LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET n = 1;
        COMMIT; ASSERT NOT fails; RAISE NOTICE 'saved'; PERFORM pg_sleep(2); END $$";
    run(&reader, &format!("{TABLE}; {procedure}")).await;
    let (mut teller, writer) = (Raw::start(pair.cluster.port(0), "app"), pair.direct("app").await);
    pair.expect_cached(&reader, READ, "0").await;
    queries.iter().for_each(|sql| drop(teller.query(sql)));
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&writer, write).await;
    teller.send(&Vec::from_iter(lines.iter().flat_map(|line| encode(line))));
    teller.read_through(tag);
    assert_eq!(answer(&reader, READ).await, "1");
}

#[tokio::test]
async fn by_a_notification() {
    assert_shown_to_all("UPDATE t SET n = 1; NOTIFY news", &[], "A").await;
}

#[tokio::test]
async fn by_a_procedures_notice() {
    assert_shown_to_all("", &["Run CALL bump(false)", "Flush"], "N").await;
}

#[tokio::test]
async fn by_a_procedures_error() {
    assert_shown_to_all("", &["Run CALL bump(true)", "Flush"], "E").await;
}

#[tokio::test]
async fn by_a_relayed_read() {
    assert_shown_to_all("UPDATE t SET n = 1", &["Query SELECT max(n) FROM t"], "Z").await;
}

#[tokio::test]
async fn by_a_read_whose_transaction_gives_way_to_another() {
    for end in ["ROLLBACK AND CHAIN", "ABORT; BEGIN"] {
        let read = format!("Query BEGIN; SELECT max(n) FROM t; {end}");
        assert_shown_to_all("UPDATE t SET n = 1", &[&read], "Z").await;
    }
}

#[tokio::test]
async fn by_not_being_notified_of_it() {
    assert_shown_to_all("UPDATE t SET n = 1; NOTIFY jobs", &["Query LISTEN jobs"], "Z").await;
}

#[tokio::test]
async fn by_a_read_after_a_transaction_that_did_not_mind() {
    let opt_out = "SELECT set_config('tributary.monotonic_reads', 'off', true)";
    let (before, read) = (["BEGIN", opt_out, READ, "COMMIT"], ["Query SELECT max(n) FROM t"]);
    assert_shown_after(&before, "UPDATE t SET n = 1", &read, "Z").await;
}
