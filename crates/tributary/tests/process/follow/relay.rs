//! Whatever works on PostgreSQL works through the relay, message for message.

use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryStreamExt};
use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, NoTls};
use tributary_epoch::steering::mix;
use tributary_testkit::Postgres;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};
use crate::budgets::await_connections;
use crate::cluster::{Cluster, connect, succeed};
use crate::protocol::compare;
use crate::raw::{Raw, encode, message};

/// Returns how many reads a cache answered.
fn converse(conversation: &str) -> u64 {
    let (postgres, twin) = (Postgres::start_with("wal_level = logical"), Postgres::start());
    let pair = Pair { cluster: Cluster::stopped(1), postgres };
    succeed(pair.cluster.up_command().args(["--follow", &pair.postgres.connection_string()]));
    let [ours, theirs] =
        [pair.cluster.port(0), twin.port()].map(|port| Raw::start(port, "postgres"));
    compare(conversation, ours, theirs);
    pair.cached_reads(0)
}

#[test]
fn the_conversations_of_own_tables() {
    converse(include_str!("../conversations/simple"));
    converse(include_str!("../conversations/extended"));
    converse(include_str!("../conversations/pipelines"));
    converse(include_str!("../conversations/transactions"));
    converse(include_str!("../conversations/copy"));
}

#[test]
fn caches_among_relayed_messages() {
    assert!(converse(include_str!("../conversations/relayed")) > 0);
}

#[test]
fn early_copies_lasting_portals_and_any_names() {
    converse(include_str!("../conversations/unusual"));
}

#[tokio::test]
async fn a_commit_that_is_only_flushed_is_held_too() {
    const READ: &str = "SELECT n FROM t";
    let pair = Pair {
        cluster: Cluster::stopped(1),
        postgres: Postgres::start_with("wal_level = logical"),
    };
    succeed(pair.cluster.up_command().args(["--follow", &pair.postgres.connection_string()]));
    let url = format!("postgres://postgres@127.0.0.1:{}/postgres", pair.cluster.port(0));
    let (reader, mut writer) =
        (connect(&url).await.unwrap(), Raw::start(pair.cluster.port(0), "postgres"));
    run(&reader, "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (0); CREATE CACHE c AS SELECT n FROM t").await;
    pair.expect_cached(&reader, READ, "0").await;
    for n in 1..=10 {
        writer.query(&format!("BEGIN; UPDATE t SET n = {n}"));
        writer.send(&["Run COMMIT", "Flush"].map(encode).concat());
        writer.read_through("C");
        assert_eq!(answer(&reader, READ).await, n.to_string());
        writer.send(&encode("Sync"));
        writer.read_through("Z");
    }
}

#[tokio::test]
async fn large_messages_cancelling_and_listening() {
    let pair = Pair::start(2).await;
    let client = pair.through(0, "app").await;
    run(
        &client,
        "CREATE TABLE t (id int PRIMARY KEY, body text); CREATE CACHE c AS SELECT count(*) FROM t",
    )
    .await;

    let large = "x".repeat(5 << 20);
    let echoed = client.query_one("SELECT $1::text || 'y'", &[&large]).await.unwrap();
    assert_eq!(echoed.get::<_, &str>(0).len(), large.len() + 1);
    assert_eq!(
        answer(&client, &format!("SELECT length('{large}')")).await,
        large.len().to_string()
    );

    let rows: String = (0..50_000).map(|id| format!("{id}\trow {id}\n")).collect();
    let mut sink = std::pin::pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    sink.send(Bytes::from(rows.clone())).await.unwrap();
    sink.finish().await.unwrap();
    pair.expect_cached(&client, "SELECT count(*) FROM t", "50000").await;
    let copied = client.copy_out("COPY (SELECT * FROM t ORDER BY id) TO STDOUT").await.unwrap();
    assert_eq!(copied.try_collect::<Vec<_>>().await.unwrap().concat(), rows.as_bytes());

    // A balancer may send the cancellation to another node.
    let token = client.cancel_token();
    let keep_cancelling = until("the cancellation", async || {
        let other = tokio::net::TcpStream::connect(("127.0.0.1", pair.cluster.port(1))).await;
        token.cancel_query_raw(other.unwrap(), NoTls).await.is_err()
    });
    tokio::select! {
        slept = client.simple_query("SELECT pg_sleep(600)") => {
            assert_eq!(slept.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        }
        () = keep_cancelling => panic!("the node stopped listening"),
    }

    // A listener that is told of a commit finds it in the cache.
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(0));
    let (listener, mut connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    let (sender, mut heard) = futures::channel::mpsc::unbounded();
    let messages = futures::stream::poll_fn(move |context| connection.poll_message(context));
    tokio::spawn(messages.map(Ok).forward(sender));
    run(&listener, "LISTEN news").await;
    let direct = pair.direct("app").await;
    for round in 1..=20 {
        run(&direct, &format!("INSERT INTO t VALUES (-{round}); NOTIFY news")).await;
        assert!(matches!(heard.next().await, Some(Ok(AsyncMessage::Notification(_)))));
        pair.expect_cached(&listener, "SELECT count(*) FROM t", &(50_000 + round).to_string())
            .await;
    }
}

#[tokio::test]
async fn a_session_sees_its_writes_and_never_goes_back() {
    const READ: &str = "SELECT n FROM t WHERE id = 1";
    let pair = Pair::start(3).await;
    let (client, other, direct) =
        (pair.through(0, "app").await, pair.through(1, "app").await, pair.direct("app").await);
    run(
        &client,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
        CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING n';
        CREATE CACHE c AS SELECT n FROM t WHERE id = $1",
    )
    .await;
    // Neither log is flushed when these are acknowledged.
    run(&direct, "SET synchronous_commit = off").await;
    run(&other, "SET synchronous_commit = off").await;
    let mut n = 0;
    let mut next = || {
        n += 1;
        n.to_string()
    };
    for _ in 0..15 {
        for write in ["UPDATE t SET n = n + 1", "SELECT bump()", "BEGIN; SELECT bump(); COMMIT"] {
            run(&client, write).await;
            pair.expect_cached(&client, READ, &next()).await;
        }
        // What a relayed read has shown, a cache must.
        run(&direct, "SELECT bump()").await;
        let shown = next();
        assert_eq!(answer(&client, "SELECT max(n) FROM t").await, shown);
        pair.expect_cached(&client, READ, &shown).await;

        run(&other, "SELECT bump()").await;
        run(
            &client,
            &format!("SET tributary.token = '{}'", answer(&other, "SHOW tributary.token").await),
        )
        .await;
        pair.expect_cached(&client, READ, &next()).await;
    }
    let last = answer(&direct, READ).await;
    run(&client, "BEGIN").await;
    pair.expect_cached(&client, READ, &last).await;
    run(&client, "UPDATE t SET n = -1").await;
    pair.expect_relayed(&client, READ, "-1", "this transaction has written").await;
    run(&client, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    run(&direct, "UPDATE t SET n = -2").await;
    pair.expect_relayed(&client, READ, &last, "this transaction").await;
    run(&client, "COMMIT").await;
    pair.expect_cached(&client, READ, "-2").await;
}

#[tokio::test]
async fn a_forged_token_does_not_keep_a_session_from_the_caches() {
    const READ: &str = "SELECT n FROM t WHERE id = 1";
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(
        &client,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
        CREATE CACHE c AS SELECT n FROM t WHERE id = $1",
    )
    .await;
    pair.expect_cached(&client, READ, "0").await;
    let token = answer(&client, "SHOW tributary.token").await;
    let cluster = u64::from_str_radix(token.split('-').next().unwrap(), 16).unwrap();
    let epoch = 1 << 40;
    let forged = format!("{cluster:x}-{epoch:x}-{:08x}", mix(mix(cluster) ^ epoch) as u32);
    // It cannot be told from a real one that is ahead, so it covers all that has committed.
    run(&direct, "UPDATE t SET n = 1").await;
    run(&client, &format!("SET tributary.token = '{forged}'")).await;
    pair.expect_cached(&client, READ, "1").await;
    assert_ne!(answer(&client, "SHOW tributary.token").await, forged);
}

#[tokio::test]
async fn a_commit_that_postgresql_does_not_show_yet_is_in_no_cache() {
    const READ: &str = "SELECT n FROM t";
    let pair = Pair::start(1).await;
    let (client, writer, admin) =
        (pair.through(0, "app").await, pair.direct("app").await, pair.direct("postgres").await);
    run(&client, "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE CACHE c AS SELECT n FROM t").await;
    pair.expect_cached(&client, READ, "1").await;
    // It is in the log, and so in the stream, while it waits for a standby that never comes.
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = nobody").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    until("the setting", async || {
        answer(&writer, "SHOW synchronous_standby_names").await == "nobody"
    })
    .await;
    run(&admin, "CHECKPOINT").await;
    let watch = async {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        until("the commit to wait", async || answer(&admin, waiting).await == "1").await;
        for _ in 0..50 {
            assert_eq!(answer(&client, READ).await, "1");
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        run(&admin, "ALTER SYSTEM RESET synchronous_standby_names").await;
        run(&admin, "SELECT pg_reload_conf()").await;
    };
    tokio::join!(run(&writer, "UPDATE t SET n = 2"), watch);
    until("the commit", async || answer(&client, READ).await == "2").await;
    pair.expect_cached(&client, READ, "2").await;
}

#[tokio::test]
async fn a_locking_read_of_a_cached_shape_holds_its_lock() {
    const READ: &str = "SELECT n FROM t WHERE id = 1";
    let pair = Pair::start(1).await;
    let (client, rival) = (pair.through(0, "app").await, pair.direct("app").await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE CACHE c AS SELECT n FROM t WHERE id = $1";
    run(&client, setup).await;
    let contest = format!("{READ} FOR UPDATE NOWAIT");
    for lock in ["FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE"] {
        for is_prepared in [false, true] {
            pair.expect_cached(&client, READ, "7").await;
            // PostgreSQL hears of this only with the next statement that it is sent.
            run(&client, "BEGIN ISOLATION LEVEL READ COMMITTED").await;
            let locking = format!("{READ} {lock}");
            if is_prepared {
                client.query_typed(&locking, &[]).await.unwrap();
            } else {
                run(&client, &locking).await;
            }
            assert_eq!(answer(&rival, &contest).await, "55P03", "{lock}");
            run(&client, "COMMIT").await;
            assert_eq!(answer(&rival, &contest).await, "7");
        }
    }
}

#[tokio::test]
async fn a_string_is_never_cut_where_the_session_would_not_end_it() {
    let pair = Pair::start(1).await;
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(0));
    let from_the_start = format!("{url}?options=-c%20standard_conforming_strings%3Doff");
    let (later, from_the_start) = (connect(&url).await.unwrap(), connect(&from_the_start).await);
    assert_eq!(answer(&later, "SELECT 'a\\'; SHOW CACHES; SELECT 'b'").await, "a\\;b");
    run(&later, "SET standard_conforming_strings = off").await;
    for client in [later, from_the_start.unwrap()] {
        for text in ["; SHOW CACHES; x", " tributary.nodes"] {
            let said = answer(&client, &format!("SELECT 'it\\'s{text}'")).await;
            assert_eq!(said, format!("it's{text}"));
        }
    }
}

#[tokio::test]
async fn a_question_of_ours_never_fails_the_clients_transaction() {
    const READ: &str = "SELECT n FROM t WHERE id = 1";
    let pair = Pair::start(1).await;
    let (app, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7);
        CREATE TABLE 注文 (id int PRIMARY KEY); CREATE CACHE a AS SELECT n FROM t WHERE id = $1;
        CREATE CACHE b AS SELECT count(*) FROM 注文";
    run(&app, setup).await;
    pair.expect_cached(&app, "SELECT count(*) FROM 注文", "0").await;
    let transact = async || {
        for (sql, expected) in
            [("BEGIN", ""), ("SELECT 1", "1"), (READ, "7"), ("SELECT 2", "2"), ("COMMIT", "")]
        {
            assert_eq!(answer(&app, sql).await, expected, "{sql}");
        }
    };
    run(&app, "SET client_encoding = SJIS").await;
    transact().await;
    assert!(!pair.postgres.log().contains("invalid byte sequence"));
    run(&app, "RESET client_encoding").await;
    run(&admin, "REVOKE EXECUTE ON FUNCTION pg_relation_size(regclass, text) FROM PUBLIC").await;
    until("the question to fail", async || {
        transact().await;
        pair.postgres.log().contains("permission denied for function pg_relation_size")
    })
    .await;
}

#[tokio::test]
async fn a_session_that_waits_for_postgresql_on_its_own_behalf_ends_with_its_client() {
    let pair = Pair::start(1).await;
    let holder = pair.direct("app").await;
    run(&holder, "CREATE TABLE t (id int PRIMARY KEY)").await;
    run(&holder, "BEGIN; LOCK t").await;
    let mut leaver = Raw::open(pair.cluster.port(0));
    leaver.send(&message(0, b"\0\x03\0\0user\0app\0\0")[1..]);
    assert_eq!(leaver.read_through("Z").last().unwrap(), "Z I");
    leaver.send(&encode("Query EXPLAIN SELECT * FROM t"));
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    until("the wait to begin", async || answer(&holder, waiting).await != "0").await;
    drop(leaver);
    await_connections(&pair.cluster, 0);
}

#[tokio::test]
async fn what_is_bound_here_is_given_up_if_that_takes_too_much() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    // Each `z` is looked for among 32,000 columns.
    let columns = Vec::from_iter((0..1600).map(|i| format!("1 a{i}"))).join(",");
    let tables = Vec::from_iter((0..20).map(|i| format!("w w{i}"))).join(",");
    let names = vec!["z"; 115_000].join(",");
    let slow = format!(
        "WITH w AS (SELECT {columns}) SELECT coalesce({names}) FROM {tables}, (SELECT 1 z) z"
    );
    let plan = answer(&client, &format!("EXPLAIN {slow} WHERE $1")).await;
    assert!(plan.contains("takes too long to plan"), "{plan}");
    assert_eq!(answer(&client, &format!("{slow}, tributary.nodes")).await, "54001");
}

#[tokio::test]
async fn statements_of_ours_answer_in_the_sessions_encoding() {
    let pair = Pair::start(1).await;
    let setup = "CREATE TABLE café (id int PRIMARY KEY); CREATE VIEW v AS TABLE café;
        CREATE CACHE c AS SELECT count(*) FROM café";
    run(&pair.through(0, "app").await, setup).await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    for (encoding, name) in [("LATIN1", r"caf\xe9"), ("UTF8", r"caf\xc3\xa9")] {
        raw.query(&format!("SET client_encoding = {encoding}"));
        for sql in ["SHOW tributary.tables", "SHOW CACHES", "EXPLAIN SELECT * FROM v"] {
            let said = raw.query(sql).concat();
            assert!(said.contains(name), "{encoding}, {sql}: {said}");
        }
    }
    // As PostgreSQL says of a character that the encoding lacks.
    raw.query("SET client_encoding = KOI8R");
    assert!(raw.query("SHOW CACHES").concat().contains("22P05"));
}

#[tokio::test]
async fn statements_of_ours_are_read_in_the_sessions_encoding() {
    let pair = Pair::start(1).await;
    let (client, mut raw) = (pair.through(0, "app").await, Raw::start(pair.cluster.port(0), "app"));
    // It owns a table whose name its encoding lacks, and does not own the database.
    let setup = "CREATE ROLE cook ROLE app; CREATE TABLE café (id int PRIMARY KEY, thé text);
        INSERT INTO café VALUES (1, 'é'), (2, 'Ã©'); CREATE TABLE чай ();
        GRANT CREATE ON SCHEMA public TO cook; ALTER TABLE café OWNER TO cook; ALTER TABLE чай OWNER TO cook";
    run(&client, setup).await;
    raw.query("SET ROLE cook; SET client_encoding = LATIN1");
    let mut say = |messages: &[(u8, &str)]| {
        for (tag, text) in messages {
            raw.send(&message(*tag, &Vec::from_iter(text.chars().map(|it| it as u8))));
        }
        let replies = std::iter::repeat_with(|| raw.read_whole().unwrap());
        let replies = replies.take_while(|(tag, _)| *tag != b'Z');
        let said = String::from_iter(replies.flat_map(|(_, body)| body).map(char::from));
        assert!(!said.contains("client_encoding"), "{said}");
        said
    };
    let create = "CREATE CACHE crème AS SELECT thé FROM café WHERE id = $1 AND thé = 'é'\0";
    assert!(say(&[(b'Q', create)]).ends_with("CREATE CACHE\0"));
    pair.expect_cached(&client, "SELECT thé FROM café WHERE id = 1 AND thé = 'é'", "é").await;
    assert!(say(&[(b'Q', create)]).contains("cache \"crème\" already exists"));
    let script = "BEGIN; DROP CACHE IF EXISTS brûlée; DROP CACHE crème; COMMIT\0";
    assert!(say(&[(b'Q', script)]).contains("cache \"brûlée\" does not exist, skipping"));
    // These bytes are valid in UTF-8 too.
    let parse = "\0CREATE CACHE c AS SELECT count(*) FROM cafe WHERE tea = 'Ã©'\0\0\0";
    run(
        &client,
        "CREATE TABLE cafe (id int PRIMARY KEY, tea text); ALTER TABLE cafe OWNER TO cook",
    )
    .await;
    let said = say(&[(b'P', parse), (b'B', "\0\0\0\0\0\0\0\0"), (b'E', "\0\0\0\0\0"), (b'S', "")]);
    assert!(said.ends_with("CREATE CACHE\0"), "{said}");
    let caches = answer(&client, "SHOW CACHES").await;
    assert!(caches.contains("'Ã©'") && !caches.contains("crème"), "{caches}");
}

#[tokio::test]
async fn a_commit_is_held_whatever_its_session_says_of_replication() {
    let pair = Pair::start(1).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&reader, TABLE).await;
    for (n, value) in (1..).zip(["false", "database"]) {
        let startup = format!("follower\0database\0app\0replication\0{value}");
        let mut writer = Raw::start(pair.cluster.port(0), &startup);
        pair.agree(&reader, READ).await;
        // The follower's probe now waits, so no barrier passes.
        run(&admin, "BEGIN; LOCK pg_enum").await;
        writer.query(&format!("UPDATE t SET n = {n}"));
        assert_eq!(answer(&reader, READ).await, n.to_string(), "{value}");
        run(&admin, "COMMIT").await;
    }
}

/// Sends the lines as one batch, and returns the replies.
fn batch(raw: &mut Raw, lines: &[&str]) -> Vec<String> {
    raw.send(&lines.iter().chain(&["Sync"]).flat_map(|line| encode(line)).collect::<Vec<_>>());
    raw.read_through("Z")
}

#[tokio::test]
async fn a_commit_is_held_for_a_write_by_a_portal_of_an_earlier_batch() {
    let pair = Pair::start(1).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let view =
        "CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = 1 RETURNING n';
        CREATE VIEW bumped AS SELECT bump()";
    run(&reader, &format!("{TABLE}; {view}")).await;
    let mut writer = Raw::start(pair.cluster.port(0), "app");
    writer.query("BEGIN");
    batch(&mut writer, &["Parse | TABLE bumped", "Bind p"]);
    batch(&mut writer, &["Describe P | p", "Execute p"]);
    pair.expect_cached(&reader, READ, "0").await;
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    writer.query("COMMIT");
    assert_eq!(answer(&reader, READ).await, "1");
}

#[tokio::test]
async fn no_cache_answers_for_a_statement_that_has_been_replaced() {
    let pair = Pair::start(1).await;
    let free =
        "CREATE FUNCTION free() RETURNS void LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; END'";
    run(&pair.through(0, "app").await, &format!("{TABLE}; {free}")).await;
    let (long, other) = ("s".repeat(63), "AS SELECT 7 AS n");
    for (name, replace) in [
        ("s", format!("DO $$ BEGIN DEALLOCATE s; EXECUTE 'PREPARE s {other}'; END $$")),
        ("s", format!("SELECT free(); PREPARE s {other}")),
        (&long, format!("DEALLOCATE {long}x; PREPARE {long}y {other}")),
    ] {
        let mut raw = Raw::start(pair.cluster.port(0), "app");
        batch(&mut raw, &[&format!("Parse {name} | {READ}")]);
        let mut read = || batch(&mut raw, &[&format!("Bind | {name}"), "Execute"]);
        let (before, old) = (pair.cached_reads(0), read());
        until("a cache to answer", async || read() == old && pair.cached_reads(0) > before).await;
        raw.query(&replace);
        assert_ne!(batch(&mut raw, &[&format!("Bind | {name}"), "Execute"]), old, "{replace}");
    }
}

const BUMP: &str =
    "CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING n'";

#[tokio::test]
async fn a_commit_is_held_for_a_write_while_a_statement_is_parsed_or_planned() {
    let pair = Pair::start(1).await;
    let (reader, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let writers = "CREATE DOMAIN d AS int CHECK (bump() > 0); CREATE TABLE u (a d[]);
        CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT bump()'";
    run(&reader, &format!("{TABLE}; {BUMP}; {writers}")).await;
    let mut writer = Raw::start(pair.cluster.port(0), "app");
    let replace = "CREATE FUNCTION swap() RETURNS void LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL;
        PREPARE b AS UPDATE t SET n = n + 1; PREPARE s AS SELECT bump(); END'";
    run(&reader, replace).await;
    batch(&mut writer, &["Parse b | SHOW port", "Parse s | SELECT 1"]);
    writer.query("SELECT swap()");
    for lines in [
        &["Bind | b", "Execute", "Sync"][..],
        &["Bind | s", "Execute", "Sync"],
        &["Parse | SELECT '{1}'::d[]", "Sync"],
        &["Parse | INSERT INTO u VALUES ($${1}$$)", "Sync"],
        &["Parse | CREATE TABLE v AS SELECT '{1}'::d[]", "Sync"],
        &["Query BEGIN", "Parse | SELECT '{1}'::d[]", "Sync", "Query COMMIT"],
        &["Query PREPARE p AS SELECT '{1}'::d[]"],
        &["Query EXPLAIN SELECT folded()"],
        &["Query EXPLAIN SELECT folded(); SHOW port"],
        &["Query BEGIN; SHOW port", "Query EXPLAIN SELECT folded()", "Query COMMIT"],
    ] {
        pair.agree(&reader, READ).await;
        let before = answer(&admin, READ).await;
        // No barrier passes while it is stopped. A lock on the catalogs would stop `EXPLAIN` too.
        let sender = answer(&admin, "SELECT active_pid FROM pg_replication_slots").await;
        let sender = sender.parse().ok().and_then(Pid::from_raw);
        _ = sender.map(|pid| kill_process(pid, Signal::STOP));
        for line in lines {
            writer.send(&encode(line));
            _ = (line.starts_with("Query") || *line == "Sync").then(|| writer.read_through("Z"));
        }
        let (cached, after) = (answer(&reader, READ).await, answer(&admin, READ).await);
        _ = sender.map(|pid| kill_process(pid, Signal::CONT));
        assert!(cached == after && after != before, "{lines:?}: {before} {cached} {after}");
    }
}

#[tokio::test]
async fn a_transaction_that_has_only_parsed_or_planned_goes_on_reading_caches() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    run(&client, "BEGIN").await;
    client.prepare("SELECT n, 'a' FROM t").await.unwrap();
    client.prepare("UPDATE t SET n = '1'").await.unwrap();
    run(&client, "EXPLAIN SELECT count(*) FROM t").await;
    pair.expect_cached(&client, READ, "0").await;
}

#[tokio::test]
async fn no_cache_answers_for_a_statement_that_a_function_has_freed() {
    let pair = Pair::start(1).await;
    let free =
        "CREATE FUNCTION act(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'";
    run(&pair.through(0, "app").await, &format!("{TABLE}; {free}")).await;
    for (act, expected) in
        [("DEALLOCATE s", "26000"), ("DEALLOCATE s; PREPARE s AS SELECT 7777", "7777")]
    {
        let mut raw = Raw::start(pair.cluster.port(0), "app");
        batch(&mut raw, &[&format!("Parse s | {READ}"), &format!("Parse kept | {READ}")]);
        let until_cached = async |raw: &mut Raw, name: &str| {
            let (before, bind) = (pair.cached_reads(0), format!("Bind | {name}"));
            until("a cache to answer", async || {
                batch(raw, &[&bind, "Execute"]);
                pair.cached_reads(0) > before
            })
            .await;
        };
        until_cached(&mut raw, "s").await;
        raw.query(&format!("SELECT act('{act}')"));
        until_cached(&mut raw, "kept").await;
        let replies = batch(&mut raw, &["Bind | s", "Execute"]).concat();
        assert!(replies.contains(expected), "{replies}");
    }
}

#[tokio::test]
async fn no_statement_is_answered_for_once_a_view_or_a_trigger_has_freed_it() {
    let pair = Pair::start(1).await;
    let free = "CREATE FUNCTION free() RETURNS int LANGUAGE plpgsql AS 'BEGIN DEALLOCATE s; RETURN 1; END';
        CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT free()';
        CREATE VIEW freeing AS SELECT free(); CREATE VIEW folding AS SELECT folded(); CREATE TABLE u (a int);
        CREATE FUNCTION replace() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN DEALLOCATE s; PREPARE s AS SELECT 7777; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER replace AFTER INSERT ON u INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION replace()";
    run(&pair.through(0, "app").await, &format!("{TABLE}; {free}")).await;
    for statement in [READ, "BEGIN"] {
        for (acts, expected) in [
            (&["TABLE freeing"][..], "26000"),
            (&["EXPLAIN SELECT * FROM folding"], "26000"),
            (&["BEGIN", "INSERT INTO u VALUES (1)", &format!("EXPLAIN {READ}"), "COMMIT"], "7777"),
        ] {
            let mut raw = Raw::start(pair.cluster.port(0), "app");
            batch(&mut raw, &[&format!("Parse s | {statement}")]);
            batch(&mut raw, &["Bind | s", "Execute"]);
            raw.query("ROLLBACK");
            acts.iter().for_each(|sql| drop(raw.query(sql)));
            let replies = batch(&mut raw, &["Bind | s", "Execute"]).concat();
            assert!(replies.contains(expected), "{statement}, {acts:?}: {replies}");
        }
    }
}

/// As JDBC sends them.
#[tokio::test]
async fn a_prepared_begin_and_read_are_cached_right_after_a_relayed_query() {
    let pair = Pair::start(1).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    batch(&mut raw, &["Parse b | BEGIN", &format!("Parse s | {READ}")]);
    let before = pair.cached_reads(0);
    until("a cache to answer", async || {
        raw.query("SELECT count(*) FROM t");
        batch(&mut raw, &["Bind | b", "Execute", "Bind | s", "Execute"]);
        raw.query("COMMIT");
        pair.cached_reads(0) > before
    })
    .await;
}

#[tokio::test]
async fn a_cached_read_may_follow_an_explain_in_its_batch() {
    let pair = Pair::start(1).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    let read = format!("Parse | {READ}");
    let lines = ["Parse | EXPLAIN SELECT 1", "Bind", "Execute", &read, "Bind", "Execute"];
    until("a cache to answer", async || !batch(&mut raw, &lines).concat().contains("0A000")).await;
}

/// The notice makes PostgreSQL send what it has before the commit.
#[tokio::test]
async fn a_simple_query_is_not_said_to_be_complete_before_its_commit() {
    let pair = Pair::start(1).await;
    let reader = pair.through(0, "app").await;
    let slow = "CREATE VIEW bumped AS SELECT bump();
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'wait';
            PERFORM pg_sleep(0.3); ASSERT NEW.n = 1; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER UPDATE ON t INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION slow()";
    run(&reader, &format!("{TABLE}; {BUMP}; {slow}")).await;
    pair.expect_cached(&reader, READ, "0").await;
    let mut writer = Raw::start(pair.cluster.port(0), "app");
    writer.send(&encode("Query TABLE bumped"));
    writer.read_through("C");
    assert_eq!(answer(&reader, READ).await, "1");
    writer.read_through("Z");

    // This time the commit fails.
    let mut direct = Raw::start(pair.postgres.port(), "app");
    assert_eq!(writer.query("TABLE bumped"), direct.query("TABLE bumped"));
}

#[tokio::test]
async fn describing_a_statement_fixes_no_snapshot() {
    let pair = Pair::start(1).await;
    run(&pair.through(0, "app").await, TABLE).await;
    let [ours, theirs] = [pair.cluster.port(0), pair.postgres.port()].map(|port| {
        let mut raw = Raw::start(port, "app");
        batch(&mut raw, &["Parse s | SELECT n, 'a' FROM t"]);
        raw.query("BEGIN");
        [
            batch(&mut raw, &["Describe S | s"]),
            raw.query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"),
        ]
    });
    assert_eq!(ours, theirs);
}
