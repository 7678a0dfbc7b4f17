//! Once one connection has been told of a commit, in any way, the caches show it to all.

use std::time::{Duration, Instant};

use tokio_postgres::Client;

use super::operations::{READ, TABLE};
use super::{MINORITY, Pair, answer, run, until};
use crate::raw::{Raw, encode, message};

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

#[tokio::test]
async fn by_a_read_after_an_opt_out_was_undone() {
    let (off, read) = ("SET tributary.monotonic_reads = off", "SELECT max(n) FROM t");
    let undone = ["BEGIN", "SAVEPOINT s", off, "ROLLBACK TO s"];
    assert_shown_after(&undone, "UPDATE t SET n = 1", &[&format!("Query {read}")], "Z").await;
    let reset = format!("Query RESET tributary.monotonic_reads; {read}");
    assert_shown_after(&[off, read], "UPDATE t SET n = 1", &[&reset], "Z").await;
}

#[tokio::test]
async fn by_a_check_of_deferred_constraints() {
    let check = ["Query SET CONSTRAINTS ALL IMMEDIATE"];
    assert_shown_after(&["BEGIN"], "UPDATE t SET n = 1", &check, "Z").await;
}

#[tokio::test]
async fn by_a_read_in_a_transaction_that_is_still_open() {
    assert_shown_to_all("UPDATE t SET n = 1", &["Query BEGIN; SELECT max(n) FROM t"], "Z").await;
}

#[tokio::test]
async fn by_a_read_whose_batch_has_not_ended() {
    assert_shown_to_all("UPDATE t SET n = 1", &["Run SELECT max(n) FROM t", "Flush"], "C").await;
}

#[tokio::test]
async fn a_node_without_a_majority_holds_no_read_for_caches_that_nobody_can_have() {
    let pair = Pair::start_with(3, &MINORITY).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    (1..3).for_each(|node| pair.cluster.kill(node));
    until("no lease is held", async || {
        pair.cluster.metric(0, "tributary_follow_lag_seconds") > 3.0
    })
    .await;
    // A read that is held takes a whole second.
    until("a read is not held", async || {
        let sent = Instant::now();
        assert_eq!(answer(&client, READ).await, "0");
        sent.elapsed() < Duration::from_millis(900)
    })
    .await;
    run(&client, "UPDATE t SET n = 1").await;
    pair.cluster.up();
    pair.expect_cached(&client, READ, "1").await;
}

pub const WRITING_VIEW: &str =
    "CREATE FUNCTION bumped() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = 1 RETURNING n';
    CREATE VIEW v AS SELECT bumped()";

#[tokio::test]
async fn by_a_commit_that_runs_a_cursor_which_writes() {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&client, &format!("{TABLE}; {WRITING_VIEW}")).await;
    pair.expect_cached(&client, READ, "0").await;
    for sql in ["BEGIN", "DECLARE k CURSOR WITH HOLD FOR SELECT * FROM v", READ, READ, READ] {
        run(&client, sql).await;
    }
    run(&admin, "BEGIN; LOCK pg_enum").await;
    run(&client, "COMMIT").await;
    assert_eq!(answer(&client, READ).await, "1");
}

#[tokio::test]
async fn by_the_flushed_commit_of_a_view_that_wrote() {
    let pair = Pair::start(1).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&reader, &format!("{TABLE}; {WRITING_VIEW}")).await;
    let mut writer = Raw::start(pair.cluster.port(0), "app");
    writer.query("BEGIN");
    writer.query("SELECT * FROM v");
    pair.expect_cached(&reader, READ, "0").await;
    run(&admin, "BEGIN; LOCK pg_enum").await;
    writer.send(&["Run COMMIT", "Flush"].map(encode).concat());
    writer.read_through("C");
    assert_eq!(answer(&reader, READ).await, "1");
}

/// The rows fill PostgreSQL's buffer, so they are sent long before their end.
#[tokio::test]
async fn by_the_first_rows_of_a_long_result() {
    let rows = "SELECT n, repeat('x', 20000), pg_sleep(g / 3 * 2) FROM t, generate_series(1, 3) g";
    for (line, tag) in
        [(format!("Query {rows}"), "D"), (format!("Query COPY ({rows}) TO STDOUT"), "d")]
    {
        assert_shown_to_all("UPDATE t SET n = 1", &[&line], tag).await;
    }
}

/// Tries a `story` until it comes true. Each time the caches have just stopped, so that results are held until
/// their lease ends. It is given a new session, and one that reads the caches.
async fn until_beside_stopped_caches(what: &str, story: impl AsyncFn(&Pair, Raw, &Client) -> bool) {
    let pair = Pair::start(1).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let writer = pair.direct("app").await;
    run(&reader, TABLE).await;
    until(what, async || {
        run(&reader, "UPDATE t SET n = 0").await;
        let session = Raw::start(pair.cluster.port(0), "app");
        pair.expect_cached(&reader, READ, "0").await;
        run(&admin, "BEGIN; LOCK pg_enum").await;
        // No result is held while nothing has been committed.
        run(&writer, "UPDATE t SET n = n").await;
        let is_true = story(&pair, session, &reader).await;
        run(&admin, "ROLLBACK").await;
        is_true
    })
    .await;
}

#[tokio::test]
async fn a_transaction_is_idle_only_once_its_held_result_has_been_sent() {
    until_beside_stopped_caches("a late end", async |_, mut session, _| {
        let sent = Instant::now();
        session.query("SET idle_in_transaction_session_timeout = 700; BEGIN; SELECT max(n) FROM t");
        let last_words = session.read_through("E").concat();
        last_words.contains("25P03") && sent.elapsed() > Duration::from_millis(1400)
    })
    .await;
}

#[tokio::test]
async fn a_transaction_is_not_idle_while_its_first_rows_are_held() {
    until_beside_stopped_caches("a late commit", async |_, mut session, _| {
        let sent = Instant::now();
        session.query(
            "SET idle_in_transaction_session_timeout = 700; BEGIN;
            SELECT n, repeat('x', 100) FROM t, generate_series(1, 300)",
        );
        sent.elapsed() > Duration::from_millis(900)
            && session.query("COMMIT") == ["C COMMIT.", "Z I"]
    })
    .await;
}

#[tokio::test]
async fn a_client_that_has_said_goodbye_gets_all_of_a_held_result() {
    until_beside_stopped_caches("a late result", async |_, mut session, _| {
        let sent = Instant::now();
        let write =
            "Query UPDATE t SET n = 1; SELECT repeat('x', 1000) FROM generate_series(1, 200)";
        session.send(&[encode(write), message(b'X', b"")].concat());
        assert_eq!(session.read_through("Z").last().unwrap(), "Z I");
        sent.elapsed() > Duration::from_millis(100)
    })
    .await;
}

#[tokio::test]
async fn a_session_that_reads_no_cache_can_opt_out() {
    until_beside_stopped_caches("a result that is not held", async |pair, mut session, reader| {
        run(&pair.direct("app").await, "UPDATE t SET n = 1").await;
        for sql in ["SET tributary.monotonic_reads = off", "BEGIN", "UPDATE t SET n = n"] {
            session.query(sql);
        }
        answer(reader, READ).await == "0"
    })
    .await;
}

#[tokio::test]
async fn no_result_has_the_catalogs_checked_while_nothing_is_committed() {
    let pair = Pair::prepare(1, "").await;
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    crate::cluster::succeed(
        pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]),
    );
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let checks = || pair.postgres.log().matches("EXECUTE wire").count();
    let held = || pair.cluster.metric(0, "tributary_follow_held_total");
    let before = (checks(), held());
    for _ in 0..100 {
        run(&client, "SELECT max(n) FROM t").await;
    }
    // The follower commits now and then itself, and so may a vacuum.
    assert!(held() >= before.1 + 100.0 && checks() < before.0 + 10, "{before:?}, {}", checks());
}

#[tokio::test]
async fn a_table_that_is_not_included_has_no_result_held() {
    let pair = Pair::start_with(1, &["--auto-cache=on", "--include=other"]).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE t (n int PRIMARY KEY)")
        .await;
    until("its results to be turned down", async || {
        run(&client, "SELECT max(n) FROM t").await;
        answer(&client, "SELECT reason FROM tributary.queries").await.contains("public.t: ")
    })
    .await;
    let (mut key, held) = (0, || pair.cluster.metric(0, "tributary_follow_held_total"));
    until("a read that is not held", async || {
        key += 1;
        let before = held();
        run(&direct, &format!("INSERT INTO t VALUES ({key})")).await;
        run(&client, "SELECT max(n) FROM t").await;
        held() == before
    })
    .await;
}
