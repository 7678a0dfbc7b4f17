//! What a node runs to keep a result never fails or holds up a client, scans a table, or fills or leaks into the log.

use super::super::automatic::report;
use super::super::inclusion::expect_reason;
use super::{answer, expect_kept, hits, run, unnative, until, with_blog};
use crate::raw::{Raw, encode};

#[tokio::test]
async fn the_next_row_to_cross_the_clock_is_found_by_an_index_or_not_at_all() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE TABLE events (id int PRIMARY KEY, at timestamp, ends timestamptz);
        INSERT INTO events SELECT i, now() + i * interval '1 s', 'infinity' FROM generate_series(1, 20000) i;
        CREATE INDEX ON events (at); ANALYZE events";
    run(&pair.direct("app").await, setup).await;
    let latest = |column, order| {
        unnative(&format!(
            "SELECT id FROM events WHERE {column} > now() - interval '9 days' ORDER BY {order} DESC LIMIT 1"
        ))
    };
    expect_kept(&pair, &client, &latest("at", "at"), "(20000)").await;
    expect_reason(&client, &latest("ends", "id"), "ends", "a column that has no index").await;

    run(&client, "DELETE FROM events WHERE id = 20000").await;
    let client = pair.through(0, "app").await;
    run(&client, "BEGIN").await;
    expect_kept(&pair, &client, &latest("at", "at"), "(19999)").await;
    let read = "SELECT seq_tup_read + idx_tup_fetch < 19000 FROM pg_stat_xact_user_tables WHERE relname = 'events'";
    assert_eq!(answer(&client, read).await, "t");
}

#[tokio::test]
async fn a_read_does_not_wait_for_a_partition_that_it_does_not_need() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE TABLE orders (id int PRIMARY KEY, buyer int) PARTITION BY RANGE (id);
        CREATE TABLE past PARTITION OF orders FOR VALUES FROM (0) TO (9);
        CREATE TABLE present PARTITION OF orders FOR VALUES FROM (9) TO (99); SET lock_timeout = '10s'";
    run(&client, setup).await;
    let orders = |column, buyer| {
        unnative(&format!("SELECT {column} FROM orders WHERE id > 9 AND buyer = {buyer}"))
    };
    expect_kept(&pair, &client, &orders("id", 1), "").await;
    let holder = pair.direct("app").await;
    run(&holder, "BEGIN; LOCK past").await;
    // The first is filled, and the second studied.
    for column in ["id", "buyer"].repeat(10) {
        assert_eq!(answer(&client, &orders(column, 2)).await, "");
    }
    assert_eq!(answer(&client, "SHOW lock_timeout").await, "10s");
}

#[tokio::test]
async fn a_fill_takes_its_locks_in_the_order_of_its_query() {
    let (pair, client) = with_blog().await;
    let join = |id| {
        unnative(&format!(
            "SELECT name FROM users u JOIN posts p ON author = u.id WHERE p.id = {id}"
        ))
    };
    expect_kept(&pair, &client, &join(1), "(a)").await;
    let (sql, migrator) = (join(2), pair.direct("app").await);
    run(&client, &sql).await;
    run(&migrator, "BEGIN; LOCK users").await;
    let migrate = async {
        let waiting = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";
        until("the read to wait", async || answer(&migrator, waiting).await == "t").await;
        run(&migrator, "LOCK posts; COMMIT").await;
    };
    assert_eq!(tokio::join!(answer(&client, &sql), migrate).0, "(b)");
}

#[tokio::test]
async fn a_fill_computes_no_more_rows_than_were_asked_for() {
    let (pair, _client) = with_blog().await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    let mut fetch = |limit| {
        let parse = "Parse | SELECT 1 / (2 - id), name::tsvector FROM users";
        raw.send(&[parse, "Bind", &format!("Execute | {limit}"), "Sync"].map(encode).concat());
        String::from_iter(raw.read_through("Z").iter().map(|it| &it[..1]))
    };
    until("its first row to be kept", async || {
        assert_eq!(fetch(1), "12DsZ");
        assert!(!pair.postgres.log().contains("division by zero"));
        hits(&pair, 0) > 0
    })
    .await;
    assert_eq!(fetch(0), "12DEZ");
}

#[tokio::test]
async fn a_question_that_postgresql_refuses_is_not_asked_at_each_read() {
    let (pair, client) = with_blog().await;
    let hide = "GRANT SELECT ON pg_database TO follower; REVOKE SELECT ON pg_database FROM PUBLIC";
    run(&pair.direct("postgres").await, hide).await;
    for _ in 0..100 {
        assert_eq!(answer(&client, "SELECT name FROM users WHERE id = 1").await, "a");
    }
    assert!(pair.postgres.log().matches("permission denied").count() < 10);
}

#[tokio::test]
async fn no_string_of_a_view_or_a_policy_reaches_the_log() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE VIEW signed AS SELECT md5(name || 'zzzz') FROM users; CREATE VIEW above AS TABLE signed;
        ALTER TABLE posts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY sealed ON posts USING (id::text <> 'zzzz')";
    run(&client, setup).await;
    for name in ["above", "posts"] {
        expect_reason(&client, &format!("SELECT * FROM {name}"), name, "would log a string").await;
    }
    assert!(!pair.postgres.log().contains("122 122"));
}

#[tokio::test]
async fn no_number_of_a_view_or_a_policy_reaches_the_log() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE VIEW masked AS SELECT id # 2054847098 FROM users;
        CREATE VIEW priced AS SELECT id * 1.0735 FROM users;
        CREATE VIEW flagged AS SELECT name FROM users WHERE (id = 1) = true AND id > 0::bigint;
        ALTER TABLE posts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY sealed ON posts USING (id <> 31354)";
    run(&client, setup).await;
    for name in ["masked", "priced", "posts"] {
        let sql = format!("SELECT * FROM {name}");
        until("a verdict", async || {
            run(&client, &sql).await;
            assert!(!pair.postgres.log().contains("122 122") && pair.cached_reads(0) == 0);
            report(&client, "reason", name).await.contains("would log")
        })
        .await;
    }
    expect_kept(&pair, &client, "SELECT * FROM flagged", "a").await;
}

#[tokio::test]
async fn no_string_of_a_policy_that_binds_a_views_owner_reaches_the_log() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE ROLE partner; GRANT SELECT ON users TO partner; ALTER TABLE users ENABLE ROW LEVEL SECURITY;
        CREATE POLICY sealed ON users USING (name <> 'zzzz'); CREATE VIEW theirs AS SELECT id FROM users;
        ALTER VIEW theirs OWNER TO partner; GRANT SELECT ON theirs TO app";
    run(&pair.through(0, "postgres").await, setup).await;
    until("a verdict", async || {
        run(&client, "SELECT * FROM theirs").await;
        assert!(!pair.postgres.log().contains("122 122"));
        report(&client, "reason", "theirs").await.contains("would log")
    })
    .await;
}

#[tokio::test]
async fn a_description_ahead_of_its_values_waits_for_a_migration() {
    let (pair, client) = with_blog().await;
    let (mut raw, admin) = (Raw::start(pair.cluster.port(0), "app"), pair.direct("app").await);
    let send = |raw: &mut Raw, lines: &[&str]| {
        raw.send(&Vec::from_iter(lines.iter().flat_map(|line| encode(line))))
    };
    run(&client, "CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY)").await;
    let parse = "Parse | SELECT * FROM s.t WHERE id = $1";
    for (end, last, column) in [("Flush", "T", "first"), ("Sync", "Z", "second")] {
        let before = hits(&pair, 0);
        until("kept results", async || {
            send(&mut raw, &[parse, "Describe S", "Bind | | 1", "Execute", "Sync"]);
            raw.read_through("Z");
            hits(&pair, 0) > before + 3
        })
        .await;
        run(&admin, &format!("BEGIN; ALTER TABLE s.t ADD {column} int")).await;
        send(&mut raw, &[parse, "Describe S", end]);
        let is_waiting = "SELECT bool_or(NOT granted) FROM pg_locks";
        until("it to wait", async || answer(&admin, is_waiting).await == "t").await;
        run(&admin, "COMMIT").await;
        assert!(raw.read_through(last).concat().contains(column));
        send(&mut raw, &["Bind | | 2", "Execute", "Sync"]);
        assert_eq!(raw.read_through("Z"), ["2 ", "C SELECT 0.", "Z I"]);
    }
}

#[tokio::test]
async fn a_transaction_that_is_left_after_a_held_fill_ends_for_being_idle() {
    let (pair, writer) = with_blog().await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    let sql = unnative("SELECT name FROM users WHERE id = 1");
    run(&client, "SET idle_in_transaction_session_timeout = '5s'").await;
    expect_kept(&pair, &client, &sql, "(a)").await;
    for _ in 0..50 {
        run(&client, &sql).await;
    }
    run(&writer, "UPDATE users SET name = 'c' WHERE id = 1").await;
    run(&client, "BEGIN").await;
    // The follower's probe now waits, so no barrier passes.
    run(&admin, "BEGIN; LOCK pg_enum").await;
    assert_eq!(answer(&client, &sql).await, "(c)");
    run(&admin, "ROLLBACK").await;
    until("the session to end", async || client.is_closed()).await;
}
