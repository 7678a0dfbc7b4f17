//! A transaction that caches answer meets a migration as it would in PostgreSQL.

use tokio_postgres::Client;

use super::ownership::talk;
use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode, message};

const TABLES: &str =
    "CREATE TABLE users (id int PRIMARY KEY, rank bigint); INSERT INTO users VALUES (1, 7);
    CREATE TABLE posts (id int PRIMARY KEY, author int); INSERT INTO posts VALUES (555, 1)";
const WAITING: &str = "SELECT 1 FROM pg_locks WHERE NOT granted";
const RANKED: &str = "SELECT id + 1000 FROM users WHERE rank = $1";

async fn with_cache(query: &str, expected: &str) -> (Pair, Client, Raw) {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, &format!("{TABLES}; CREATE CACHE c AS {query}")).await;
    pair.expect_cached(&client, &query.replace("$1", "7"), expected).await;
    let raw = Raw::start(pair.cluster.port(0), "app");
    (pair, client, raw)
}

async fn until_one_waits(pair: &Pair) {
    let admin = pair.direct("postgres").await;
    until("a wait for a lock", async || !answer(&admin, WAITING).await.is_empty()).await;
}

/// Runs a statement that has one parameter, which is sent in binary.
fn run_with(raw: &mut Raw, statement: &str, value: &[u8]) -> String {
    let length = (value.len() as u32).to_be_bytes();
    let body = [b"\0", statement.as_bytes(), &[0, 0, 1, 0, 1, 0, 1], &length, value, &[0, 0]];
    raw.send(&message(b'B', &body.concat()));
    talk(raw, &["Execute", "Sync"], 1)
}

#[tokio::test]
async fn a_join_locks_its_tables_in_its_own_order() {
    let join = "SELECT p.id FROM users u JOIN posts p ON author = u.id WHERE rank = $1";
    let (pair, migration, mut reader) = with_cache(join, "555").await;
    run(&migration, "BEGIN; ALTER TABLE users ADD bio text").await;
    reader.query("BEGIN");
    reader.send(&encode(&format!("Query {}", join.replace("$1", "7"))));
    until_one_waits(&pair).await;
    run(&migration, "LOCK posts NOWAIT; COMMIT").await;
    assert!(reader.read_through("Z").concat().contains("555"));
}

#[tokio::test]
async fn a_statement_that_waited_for_a_migration_is_described_as_that_left_it() {
    let (pair, _, mut reader) = with_cache(RANKED, "1001").await;
    let migration = pair.direct("app").await;
    run(&migration, "BEGIN; ALTER TABLE users ALTER rank TYPE float8").await;
    reader.query("BEGIN");
    let describe = [&*format!("Parse | {RANKED}"), "Describe S", "Sync"];
    talk(&mut reader, &describe, 0);
    until_one_waits(&pair).await;
    run(&migration, "COMMIT").await;
    let mut direct = Raw::start(pair.postgres.port(), "app");
    direct.query("BEGIN");
    assert_eq!(talk(&mut reader, &[], 1), talk(&mut direct, &describe, 1));
}

#[tokio::test]
async fn an_unnamed_statement_keeps_the_types_that_its_client_was_told() {
    let (_pair, migration, mut reader) = with_cache(RANKED, "1001").await;
    talk(&mut reader, &[&format!("Parse | {RANKED}"), "Describe S", "Sync"], 1);
    run(&migration, "ALTER TABLE users ALTER rank TYPE float8").await;
    let replies = run_with(&mut reader, "", &7i64.to_be_bytes());
    assert!(replies.contains("1001"), "{replies}");
}

#[tokio::test]
async fn a_kept_statement_outlives_the_widening_of_its_parameters_column() {
    let pair = Pair::start_automatic(1).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLES).await;
    let sql = super::kept::unnative("SELECT id FROM posts WHERE author = $1");
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    let request = |raw: &mut Raw, statement, value: &[u8]| {
        raw.query("BEGIN");
        let (before, replies) = (pair.cached_reads(0), run_with(raw, statement, value));
        assert!(replies.contains("555"), "{replies}");
        raw.query("COMMIT");
        pair.cached_reads(0) > before
    };
    talk(&mut raw, &[&format!("Parse old | {sql}"), "Sync"], 1);
    until("a kept result", async || request(&mut raw, "old", &1i32.to_be_bytes())).await;
    run(&client, "ALTER TABLE posts ALTER author TYPE bigint").await;
    talk(&mut raw, &[&format!("Parse new | {sql}"), "Sync"], 1);
    until("a kept result of the new shape", async || {
        let is_kept = request(&mut raw, "new", &1i64.to_be_bytes());
        request(&mut raw, "old", &1i32.to_be_bytes());
        is_kept
    })
    .await;
}

#[tokio::test]
async fn postgresql_sees_that_a_waiting_client_has_said_goodbye() {
    let (pair, ..) = with_cache(RANKED, "1001").await;
    let holder = pair.direct("app").await;
    run(&holder, "BEGIN; LOCK posts").await;
    for last in [message(b'X', &[]), encode("Query SHOW CACHES")] {
        let mut raw = Raw::start(pair.cluster.port(0), "app");
        raw.query("SET client_connection_check_interval = 50");
        raw.send(&encode("Query DELETE FROM posts"));
        until_one_waits(&pair).await;
        raw.send(&last);
        drop(raw);
        until("its backend to end", async || answer(&holder, WAITING).await.is_empty()).await;
    }
}

#[tokio::test]
async fn a_reply_is_not_held_by_a_later_read_that_waits() {
    let (pair, _, mut raw) = with_cache(RANKED, "1001").await;
    let holder = pair.direct("app").await;
    run(&holder, "BEGIN; LOCK users").await;
    let read = format!("Query {}", RANKED.replace("$1", "7"));
    assert_eq!(talk(&mut raw, &["Query BEGIN", &read], 1), "C BEGIN., Z T");
}

#[tokio::test]
async fn a_fill_that_waited_for_a_migration_does_not_misread_a_parameter() {
    let pair = Pair::start_automatic(1).await;
    let migration = pair.direct("app").await;
    run(&pair.through(0, "app").await, TABLES).await;
    run(&migration, "INSERT INTO users VALUES (888, 8)").await;
    let sql = super::kept::unnative("SELECT id FROM users WHERE rank = $1");
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    talk(&mut raw, &[&format!("Parse s | {sql}"), "Sync"], 1);
    until("kept results", async || {
        run_with(&mut raw, "s", &7i64.to_be_bytes());
        pair.cached_reads(0) > 20
    })
    .await;
    run_with(&mut raw, "s", &8i64.to_be_bytes());
    run(&migration, "BEGIN; ALTER TABLE users ALTER rank TYPE float8").await;
    let read = std::thread::spawn(move || run_with(&mut raw, "s", &8i64.to_be_bytes()));
    until_one_waits(&pair).await;
    run(&migration, "COMMIT").await;
    assert!(read.join().unwrap().contains("888"));
}
