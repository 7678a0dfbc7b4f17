//! PostgreSQL owns a relayed session's transaction, its errors and its names, and only it answers our questions.

use std::net::Shutdown;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::operations::{READ, TABLE};
use super::{Pair, TOLERATE, answer, run, until};
use crate::raw::{Raw, encode};

const WRITE: &str = "UPDATE t SET n = n + 1";

pub async fn cached() -> (Pair, Raw) {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    let raw = Raw::start(pair.cluster.port(0), "app");
    (pair, raw)
}

/// Sends the lines at once, and returns the replies up to so many `ReadyForQuery`s.
pub fn talk(raw: &mut Raw, lines: &[&str], readies: usize) -> String {
    raw.send(&Vec::from_iter(lines.iter().flat_map(|line| encode(line))));
    Vec::from_iter((0..readies).flat_map(|_| raw.read_through("Z"))).join(", ")
}

/// Plays a scene until a cache has had a part in it. Each time it must go as it does in PostgreSQL.
async fn assert_as_in_postgresql(pair: &Pair, scene: impl Fn(&mut Raw) -> String) {
    let (expected, before) =
        (scene(&mut Raw::start(pair.postgres.port(), "app")), pair.cached_reads(0));
    until("a cache to answer", async || {
        assert_eq!(scene(&mut Raw::start(pair.cluster.port(0), "app")), expected);
        pair.cached_reads(0) > before
    })
    .await;
}

#[tokio::test]
async fn a_login_cannot_answer_the_question_about_its_rights() {
    let (pair, _) = cached().await;
    run(&pair.direct("postgres").await, "CREATE ROLE guest LOGIN").await;
    let [ours, theirs] = [pair.cluster.port(0), pair.postgres.port()].map(|port| {
        let mut guest = Raw::start(port, "guest\0database\0app");
        guest.query("CREATE TEMPORARY TABLE mine (n int)");
        let forged = "Run SELECT 't'::regclass::oid, 't'::regclass::oid FROM pg_sleep(0.3)";
        let lines = ["Run COPY mine FROM STDIN", "CopyData bad\\n", "Sync", forged, "Sync"];
        [talk(&mut guest, &lines, 1), talk(&mut guest, &[&format!("Query {READ}")], 2)].concat()
    });
    assert!(ours.ends_with("E ERROR 42501, Z I"), "{ours}");
    assert_eq!(ours, theirs);
}

#[tokio::test]
async fn a_client_finds_no_statement_of_ours_to_replace() {
    let (pair, _) = cached().await;
    assert_as_in_postgresql(&pair, |raw| {
        [READ, "SELECT max(n) FROM t", "SELECT name FROM pg_prepared_statements"]
            .map(|sql| raw.query(sql))
            .concat()
            .concat()
    })
    .await;
}

#[tokio::test]
async fn a_sync_amid_a_copy_is_answered_only_if_that_has_failed() {
    let (pair, mut raw) = cached().await;
    raw.query("CREATE TABLE load (n int); CREATE VIEW v AS SELECT 1 AS n");
    let (relayed, read) = ("Query SELECT max(n) FROM t", &format!("Query {READ}"));
    for (start, data, readies) in [
        ("Run COPY v FROM STDIN", "CopyData 1\\n", 5),
        ("Run COPY load FROM STDIN", "CopyData bad\\n", 4),
        ("Query COPY load FROM STDIN", "CopyData 1\\n", 4),
        ("Query COPY load FROM STDIN", "CopyData bad\\n", 5),
    ] {
        let lines = [start, "Sync", data, "Sync", "CopyDone", "Sync", relayed, read];
        assert_as_in_postgresql(&pair, |raw| talk(raw, &lines, readies)).await;
    }
    let intruded = talk(&mut raw, &["Query COPY load FROM STDIN", "Sync", relayed], 1);
    assert!(intruded.ends_with("E FATAL 08P01"), "{intruded}");
}

/// As PHP's PDO does, which ignores an error of the `DEALLOCATE`.
#[tokio::test]
async fn any_prepared_statement_can_be_freed_in_its_transaction() {
    let (pair, mut raw) = cached().await;
    let direct = pair.direct("app").await;
    let statements =
        ["EXPLAIN SELECT n FROM t", "SHOW tributary.token", "CREATE CACHE d AS SELECT n FROM t"];
    for (n, sql) in (1..).zip(statements) {
        raw.query(&format!("BEGIN; {WRITE}"));
        let parse = format!("Parse s | {sql}");
        let lines =
            [&parse, "Sync", "Bind | s", "Execute", "Sync", "Query DEALLOCATE s", "Query COMMIT"];
        let replies = talk(&mut raw, &lines, 4);
        assert!(!replies.contains("ERROR"), "{sql}: {replies}");
        assert_eq!(answer(&direct, READ).await, n.to_string());
    }
}

#[tokio::test]
async fn an_error_of_ours_fails_its_transaction_and_skips_its_batch() {
    let (pair, mut raw) = cached().await;
    let large = format!("Run {WRITE} -- {}", "x".repeat(300_000));
    for failing in
        ["SET tributary.token = 'bad'", "DROP CACHE missing", "EXPLAIN SELECT FROM missing"]
    {
        let lines = [
            "Run BEGIN",
            &format!("Run {failing}"),
            "Sync",
            &format!("Query {WRITE}"),
            "Query COMMIT",
        ];
        let replies = talk(&mut raw, &lines, 3);
        assert!(replies.ends_with("Z E, E ERROR 25P02, Z E, C ROLLBACK., Z I"), "{replies}");
        let replies = talk(&mut raw, &[lines[1], "Flush", &large, "Sync", "Run BEGIN", "Sync"], 2);
        assert!(replies.ends_with("Z I, 1 , 2 , C BEGIN., Z T"), "{replies}");
        raw.query("ROLLBACK");
    }
    assert_eq!(answer(&pair.direct("app").await, READ).await, "0");
}

#[tokio::test]
async fn a_write_may_follow_a_statement_of_ours_in_its_batch() {
    let (_pair, mut raw) = cached().await;
    for first in ["Run SHOW tributary.token", "Run EXPLAIN SELECT n FROM t"] {
        let replies = talk(&mut raw, &["Run BEGIN", first, &format!("Run {WRITE}"), "Sync"], 1);
        assert!(replies.ends_with("C UPDATE 1., Z T"), "{replies}");
        raw.query("ROLLBACK");
    }
}

#[tokio::test]
async fn an_interrupted_read_fails_the_transaction_that_its_batch_began() {
    const KEPT: &str = "Run SELECT n FROM t WHERE 'a'::tsvector @@ 'a'::tsquery";
    let pair = Pair::start_automatic(1).await;
    let (holder, mut raw) = (pair.direct("app").await, Raw::start(pair.cluster.port(0), "app"));
    raw.query(TABLE);
    raw.query("SET lock_timeout = '100ms'");
    for lines in [&["Run BEGIN", KEPT, "Sync"][..], &["Run BEGIN", KEPT, "Run COMMIT", "Sync"]] {
        let before = pair.cached_reads(0);
        until("a result to be kept", async || {
            talk(&mut raw, &[KEPT, "Sync"], 1);
            pair.cached_reads(0) > before
        })
        .await;
        raw.query(WRITE);
        run(&holder, "BEGIN; LOCK t").await;
        let replies = talk(&mut raw, lines, 1);
        assert!(
            replies.contains("C BEGIN") && replies.ends_with("E ERROR 55P03, Z E"),
            "{replies}"
        );
        run(&holder, "ROLLBACK").await;
        raw.query("ROLLBACK");
    }
}

#[tokio::test]
async fn the_unnamed_statement_and_portal_are_what_the_client_made_them() {
    let (pair, _) = cached().await;
    let (read, simple) = (&*format!("Run {READ}"), &*format!("Query {READ}"));
    for lines in [
        &[read, "Sync", "Execute missing", "Run SELECT 2", "Sync", "Bind p", "Execute p", "Sync"][..],
        &[simple, "Bind", "Execute", "Sync"],
        &[simple, "Query SELECT 1 / n FROM t", "Bind", "Execute", "Sync"],
        &[read, "Flush", "Describe P", "Execute", "Sync"],
        &["Run BEGIN", "Sync", simple, "Execute", "Sync"],
        &[
            read,
            "Sync",
            "Parse e | COMMIT",
            "Run BEGIN",
            "Sync",
            "Describe S | e",
            "Sync",
            "Query SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        ],
    ] {
        assert_as_in_postgresql(&pair, |raw| {
            talk(raw, &["Run SELECT 6 + 1", "Sync"], 1);
            let batches =
                lines.split_inclusive(|line| *line == "Sync" || line.starts_with("Query"));
            batches.map(|batch| talk(raw, batch, 1)).collect()
        })
        .await;
    }
}

#[tokio::test]
async fn a_simple_query_with_statements_of_ours_is_one_transaction() {
    let (pair, _) = cached().await;
    let client = pair.through(0, "app").await;
    for middle in ["SHOW CACHES", "CREATE CACHE undone AS SELECT n FROM t", "DROP CACHE c"] {
        assert_eq!(answer(&client, &format!("{WRITE}; {middle}; SELECT 1 / 0")).await, "22012");
    }
    assert_eq!(answer(&client, &format!("{WRITE}; DROP CACHE undone")).await, "42704");
    for tail in ["SHOW CACHES; SELEC 1", "CREATE CACHE AS"] {
        assert_eq!(answer(&client, &format!("BEGIN; {WRITE}; COMMIT; {tail}")).await, "42601");
    }
    pair.expect_cached(&client, READ, "0").await;
    let committed = format!("{WRITE}; COMMIT; {WRITE}; SHOW CACHES; SELECT 1 / 0");
    assert_eq!(answer(&client, &committed).await, "22012");
    run(&client, &format!("{WRITE}; SHOW CACHES; BEGIN; {WRITE}")).await;
    run(&client, "ROLLBACK").await;
    pair.expect_cached(&client, READ, "1").await;
    assert_eq!(
        answer(&client, "CREATE TABLE u (); CREATE CACHE d AS SELECT missing FROM u").await,
        "42703"
    );
    run(&client, "CREATE TABLE u (); CREATE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'")
        .await;
    assert_eq!(answer(&client, "SHOW CACHES; CALL p()").await, "2D000");
    let body = "BEGIN; COMMIT; CREATE FUNCTION one() RETURNS int BEGIN ATOMIC SELECT 1; END; DROP CACHE c; SELECT one()";
    assert_eq!(answer(&client, body).await, "1");
}

#[tokio::test]
async fn a_transaction_begins_at_its_begin_and_locks_what_it_reads() {
    let (pair, _) = cached().await;
    let (client, other) = (pair.through(0, "app").await, pair.direct("app").await);
    pair.expect_cached(&client, READ, "0").await;
    until("a cache to answer at once", async || {
        run(&client, "BEGIN").await;
        let (later, before) =
            (answer(&other, "SELECT clock_timestamp()").await, pair.cached_reads(0));
        assert_eq!(answer(&client, READ).await, "0");
        assert_eq!(answer(&client, &format!("SELECT now() < '{later}'")).await, "t");
        assert_eq!(answer(&other, "SELECT 1; LOCK t NOWAIT").await, "55P03");
        run(&client, "COMMIT").await;
        pair.cached_reads(0) > before
    })
    .await;
}

#[tokio::test]
async fn a_read_that_waited_for_a_lock_shows_its_holders_commit() {
    let (pair, mut reader) = cached().await;
    let (holder, admin) = (pair.direct("app").await, pair.direct("postgres").await);
    let before = pair.cached_reads(0);
    until("a cache to answer", async || {
        reader.query(READ);
        pair.cached_reads(0) > before
    })
    .await;
    reader.query("BEGIN");
    run(&holder, "BEGIN; LOCK t; UPDATE t SET n = 777").await;
    reader.send(&encode(&format!("Query {READ}")));
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    until("the read to wait", async || answer(&admin, waiting).await != "0").await;
    run(&holder, "COMMIT").await;
    assert!(reader.read_through("Z").concat().contains("777"));
}

#[tokio::test]
async fn a_kept_read_locks_its_partition() {
    const KEPT: &str = "SELECT id FROM parted";
    let pair = Pair::start_automatic(1).await;
    let (client, other) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, "CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT").await;
    until("a kept result to answer", async || {
        for sql in ["BEGIN", KEPT] {
            run(&client, sql).await;
        }
        assert_eq!(answer(&other, "SELECT 1; LOCK part NOWAIT").await, "55P03");
        run(&client, "COMMIT").await;
        pair.cached_reads(0) > 0
    })
    .await;
}

#[tokio::test]
async fn a_transaction_that_reads_caches_is_not_idle() {
    let (pair, mut raw) = cached().await;
    let admin = pair.direct("postgres").await;
    let since = "SELECT state_change FROM pg_stat_activity WHERE usename = 'app' AND xact_start IS NOT NULL";
    raw.query("BEGIN");
    for _ in 0..10 {
        let before = answer(&admin, since).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
        raw.query(READ);
        assert_ne!(answer(&admin, since).await, before);
    }
}

#[tokio::test]
async fn what_a_client_sends_as_it_leaves_is_run() {
    let (pair, mut raw) = cached().await;
    talk(
        &mut raw,
        &["Query COPY t FROM STDIN", "CopyData 2\\t0\\n", "CopyDone", &format!("Query {WRITE}")],
        0,
    );
    raw.stream.shutdown(Shutdown::Write).unwrap();
    let direct = pair.direct("app").await;
    until("both writes", async || answer(&direct, "SELECT sum(n) FROM t").await == "2").await;
}

#[tokio::test]
async fn only_a_transaction_of_cached_reads_outlives_postgresql() {
    let pair = Pair::start_tolerant(1).await;
    let (reader, notifier) = (pair.through(0, "app").await, pair.through(0, "app").await);
    run(&reader, TABLE).await;
    for (client, sql) in [(&reader, ""), (&notifier, "BEGIN; NOTIFY news")] {
        run(client, TOLERATE).await;
        run(client, sql).await;
        pair.expect_cached(client, READ, "0").await;
    }
    let pids = answer(&pair.direct("postgres").await, "SELECT pid FROM pg_stat_activity").await;
    let signal = |signal| {
        pids.split(';')
            .filter_map(|pid| Pid::from_raw(pid.parse().ok()?))
            .for_each(|pid| _ = kill_process(pid, signal))
    };
    signal(Signal::STOP);
    let transaction = async {
        [
            answer(&reader, "BEGIN").await,
            answer(&reader, READ).await,
            answer(&reader, "COMMIT").await,
        ]
    };
    let answers = tokio::time::timeout(Duration::from_secs(30), transaction).await;
    signal(Signal::KILL);
    assert_eq!(answers.unwrap(), ["", "0", ""]);
    assert_ne!(answer(&notifier, "COMMIT").await, "");
}

#[tokio::test]
async fn a_client_that_has_finished_sending_gets_all_its_replies() {
    let (pair, _) = cached().await;
    assert_as_in_postgresql(&pair, |raw| {
        let slowly = |n| format!("Query UPDATE t SET n = {n} FROM pg_sleep(0.05)");
        raw.send(&[slowly(1), format!("Query {READ}"), slowly(2)].map(|it| encode(&it)).concat());
        raw.stream.shutdown(Shutdown::Write).unwrap();
        raw.read_through("the end").join(", ")
    })
    .await;
}

#[tokio::test]
async fn each_kept_read_of_a_transaction_locks_its_partition() {
    let pair = Pair::start_automatic(1).await;
    let (client, other) = (pair.through(0, "app").await, pair.direct("app").await);
    let setup = "CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE one PARTITION OF parted FOR VALUES IN (1); CREATE TABLE rest PARTITION OF parted DEFAULT";
    run(&client, setup).await;
    until("kept results to answer both", async || {
        let before = pair.cached_reads(0);
        run(&client, "BEGIN").await;
        for id in [1, 2] {
            run(&client, &format!("SELECT id FROM parted WHERE id = {id}")).await;
        }
        assert_eq!(answer(&other, "SELECT 1; LOCK rest NOWAIT").await, "55P03");
        run(&client, "COMMIT").await;
        pair.cached_reads(0) == before + 2
    })
    .await;
}

#[tokio::test]
async fn an_edit_of_a_cache_shares_the_fate_of_its_batch() {
    let (pair, mut raw) = cached().await;
    let client = pair.through(0, "app").await;
    let (create, drop) =
        ("Run CREATE CACHE extra AS SELECT count(*) FROM t", "Run DROP CACHE extra");
    let failure = "Run SELECT 1 / 0";
    for (lines, status, exists) in [
        (&[create, failure][..], "Z I", false),
        (&[create, "Flush", failure], "Z I", false),
        (&[create, create], "Z I", false),
        (&[create, "Run BEGIN"], "Z T", false),
        (&[create, "Run SELECT 1"], "Z I", true),
        (&[drop, failure], "Z I", true),
        (&[drop, "Flush", "Flush"], "Z I", false),
    ] {
        let all = lines.iter().chain(&["Sync", "Query SELECT 7"]);
        raw.send(&Vec::from_iter(all.flat_map(|line| encode(line))));
        let replies = raw.read_through("Z");
        assert!(replies.ends_with(&[status.into()]), "{lines:?}: {replies:?}");
        assert!(!replies.concat().contains("WARNING 25"), "{lines:?}: {replies:?}");
        assert!(raw.read_through("Z").contains(&"C SELECT 1.".into()), "{lines:?}");
        raw.query("ROLLBACK");
        assert_eq!(answer(&client, "SHOW CACHES").await.contains("extra"), exists, "{lines:?}");
    }
}

#[tokio::test]
async fn a_read_of_the_clock_at_a_flush_begins_its_transaction() {
    let (pair, mut raw) = cached().await;
    let timely = format!("{READ} AND now() > '2000-01-01 00:00Z'");
    raw.query(&format!("CREATE CACHE timely AS {}", timely.replace("= 1", "= $1")));
    pair.expect_cached(&pair.through(0, "app").await, &timely, "0").await;
    talk(&mut raw, &[&format!("Run {timely}"), "Flush"], 0);
    raw.read_through("C");
    assert_eq!(answer(&pair.direct("app").await, "SELECT 1; LOCK t NOWAIT").await, "55P03");
}

#[tokio::test]
async fn no_rows_of_a_new_type_follow_the_description_of_an_old_one() {
    let (pair, mut raw) = cached().await;
    let (migrator, parse) = (pair.through(0, "app").await, format!("Parse | {READ}"));
    until("a cache to describe it", async || {
        talk(&mut raw, &["Sync"], 1);
        talk(&mut raw, &[&parse, "Describe S", "Flush"], 0);
        raw.read_through("T");
        answer(&migrator, "LOCK t NOWAIT; ALTER TABLE t ALTER n TYPE real").await.is_empty()
    })
    .await;
    let replies = talk(&mut raw, &[&parse, "Bind", "Execute", "Sync"], 1);
    assert!(replies.ends_with("E FATAL 0A000"), "{replies}");
}

#[tokio::test]
async fn nothing_overtakes_the_commit_of_a_batch_that_edits_a_cache() {
    let (pair, mut raw) = cached().await;
    let write = "Run UPDATE t SET n = n + 1";
    talk(&mut raw, &["Run CREATE CACHE extra AS SELECT count(*) FROM t", write, "Sync", "Sync"], 2);
    let batch = ["Run DROP CACHE extra", write, "Sync"].map(encode).concat();
    raw.send(&[&batch[..], b"X\0\0\0\x04"].concat());
    raw.read_through("Z");
    assert_eq!(answer(&pair.direct("app").await, READ).await, "2");
}
