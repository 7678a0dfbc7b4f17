//! PostgreSQL's own replies are kept until a change touches what they read, and no longer.

mod manners;
mod random;
mod unseen;

use tokio_postgres::Client;
use tributary_testkit::Postgres;

use super::automatic::follow_again;
use super::ownership::talk;
use super::{Pair, answer, run, until};
use crate::cluster::{Cluster, succeed};
use crate::protocol::compare;
use crate::raw::Raw;

const BLOG: &str = "CREATE TABLE users (id int PRIMARY KEY, name text);
    CREATE TABLE posts (id int PRIMARY KEY, author int, at timestamptz DEFAULT 'infinity');
    INSERT INTO users VALUES (1, 'a'), (2, 'b'); INSERT INTO posts VALUES (1, 1), (2, 2)";

/// The rows of a query, in order, and in a form that no native cache takes over.
pub fn unnative(sql: &str) -> String {
    format!("SELECT q::text FROM ({sql}) q WHERE 'a'::tsvector @@ 'a'::tsquery ORDER BY 1")
}

fn hits(pair: &Pair, node: usize) -> u64 {
    pair.cluster.metric(node, "tributary_kept_hits_total") as u64
}

/// Reads through node 0 until a kept result answers. Every answer must be `expected`.
pub async fn expect_kept(pair: &Pair, client: &Client, sql: &str, expected: &str) {
    let before = hits(pair, 0);
    until(&format!("a kept result to answer {sql:.300}"), async || {
        assert_eq!(answer(client, sql).await, expected, "{sql:.300}");
        hits(pair, 0) > before
    })
    .await;
}

pub async fn with_blog() -> (Pair, Client) {
    with_blog_and(&[]).await
}

pub async fn with_blog_and(flags: &[&str]) -> (Pair, Client) {
    let pair = Pair::start_with(1, &[&super::AUTOMATIC, flags].concat()).await;
    let client = pair.through(0, "app").await;
    run(&client, BLOG).await;
    (pair, client)
}

#[tokio::test]
async fn only_a_change_to_rows_that_a_result_read_ends_it() {
    let (pair, client) = with_blog().await;
    let sql =
        unnative("SELECT p.id, name FROM posts p JOIN users u ON u.id = author WHERE author = 1");
    expect_kept(&pair, &client, &sql, "(1,a)").await;
    let others = "UPDATE users SET name = 'c' WHERE id = 2; INSERT INTO posts VALUES (3, 2);
        DELETE FROM posts WHERE id = 2";
    run(&client, others).await;
    assert_eq!(pair.cluster.metric(0, "tributary_kept_ended_total"), 0.0);
    for (write, expected) in [
        ("UPDATE users SET name = 'd' WHERE id = 1", "(1,d)"),
        ("UPDATE posts SET author = 1 WHERE id = 3", "(1,d);(3,d)"),
        ("UPDATE posts SET author = 2 WHERE id = 1", "(3,d)"),
        ("DELETE FROM posts WHERE id = 3", ""),
    ] {
        run(&client, write).await;
        expect_kept(&pair, &client, &sql, expected).await;
    }
}

#[tokio::test]
async fn what_can_change_with_no_commit_in_the_stream_is_never_kept() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE SEQUENCE s; CREATE UNLOGGED TABLE loose (n int PRIMARY KEY); INSERT INTO loose VALUES (0);
        CREATE TABLE keyless AS SELECT 0 AS n FROM generate_series(1, 5000);
        CREATE FUNCTION liar() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE loose); END';
        CREATE VIEW hiding AS SELECT liar(); CREATE MATERIALIZED VIEW copied AS TABLE loose";
    run(&client, setup).await;
    let change = "UPDATE loose SET n = nextval('s') + nextval('s'); UPDATE keyless SET n = n + 1;
        REFRESH MATERIALIZED VIEW copied";
    let values = [
        "random()",
        "now()",
        "localtimestamp",
        "'now'::timestamptz",
        "('no' || 'w')::timestamptz",
        "(TABLE hiding)",
        "(TABLE loose)",
        "(TABLE copied)",
        "(SELECT max(n) FROM keyless)",
        "(SELECT last_value FROM s)",
    ];
    let mut seen = std::collections::BTreeSet::new();
    for round in 0..6 {
        // A new shape is kept meanwhile, so these have had the time to be.
        let plain = unnative(&format!("SELECT {round} FROM users WHERE id = 1"));
        expect_kept(&pair, &client, &plain, &format!("({round})")).await;
        for value in values {
            let got =
                answer(&client, &unnative(&format!("SELECT {value} FROM users WHERE id = 1")))
                    .await;
            assert!(seen.insert((value, got)), "{value} was the same twice: {seen:?}");
        }
        run(&client, change).await;
    }
}

#[tokio::test]
async fn a_result_that_compares_with_the_clock_ends_when_a_row_crosses() {
    let (pair, client) = with_blog().await;
    let direct = pair.direct("app").await;
    let sql = unnative("SELECT id FROM posts WHERE at > now() - interval '1 hour'");
    expect_kept(&pair, &client, &sql, "(1);(2)").await;
    let soon = "UPDATE posts SET at = now() - interval '3599.7 s' WHERE id = 1";
    let mut was_kept = false;
    // On a slow machine the row may cross before its result is kept.
    until("a result to be kept until its row crosses", async || {
        run(&client, soon).await;
        loop {
            let before = (answer(&direct, &sql).await, hits(&pair, 0));
            let got = answer(&client, &sql).await;
            assert!(got == before.0 || got == answer(&direct, &sql).await, "{got}");
            was_kept |= got != "(2)" && hits(&pair, 0) > before.1;
            if before.0 == "(2)" {
                return was_kept;
            }
        }
    })
    .await;

    run(&client, soon).await;
    run(&client, "BEGIN").await;
    let at_first = answer(&client, &sql).await;
    until("the row to cross", async || answer(&direct, &sql).await == "(2)").await;
    expect_kept(&pair, &pair.through(0, "app").await, &sql, "(2)").await;
    assert_eq!(answer(&client, &sql).await, at_first, "now() moved in a transaction");
}

#[tokio::test]
async fn a_right_that_comes_and_goes_between_probes_leaves_no_result_behind() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE ROLE ann LOGIN; CREATE ROLE staff; GRANT SELECT ON users TO ann;
        ALTER TABLE users ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON users TO staff USING (true)";
    run(&client, setup).await;
    let (ann, direct) = (pair.through(0, "ann").await, pair.direct("postgres").await);
    let sql = unnative("SELECT id FROM users");
    let rights = [
        ("CREATE POLICY p ON users USING (true)", "DROP POLICY p ON users"),
        ("GRANT staff TO ann", "REVOKE staff FROM ann"),
    ];
    for (give, take) in rights.repeat(4) {
        expect_kept(&pair, &ann, &sql, "").await;
        run(&client, "UPDATE users SET name = name").await;
        run(&direct, give).await;
        answer(&ann, &sql).await;
        run(&direct, take).await;
        run(&ann, "SELECT random()").await;
    }
    expect_kept(&pair, &ann, &sql, "").await;
}

#[tokio::test]
async fn a_name_that_is_hidden_for_a_moment_or_for_good_is_noticed() {
    let (pair, client) = with_blog().await;
    let setup = "CREATE TYPE word AS ENUM ('abc'); CREATE SCHEMA s; SET search_path = s, public;
        CREATE TABLE s.spare (id int PRIMARY KEY, name text); INSERT INTO spare VALUES (1, 'z')";
    run(&client, setup).await;
    let (sql, direct) =
        (unnative("SELECT name, 'abc'::word FROM users WHERE id = 1"), pair.direct("app").await);
    for _ in 0..8 {
        expect_kept(&pair, &client, &sql, "(a,abc)").await;
        run(&client, "UPDATE users SET name = name").await;
        run(&direct, "ALTER TABLE s.spare RENAME TO users").await;
        answer(&client, &sql).await;
        run(&direct, "ALTER TABLE s.users RENAME TO spare").await;
        run(&client, "SELECT random()").await;
    }
    expect_kept(&pair, &client, &sql, "(a,abc)").await;
    run(&client, "CREATE DOMAIN s.word AS varchar(1)").await;
    assert_eq!(answer(&client, &sql).await, "(a,a)");
}

#[tokio::test]
async fn a_fill_that_times_out_fails_as_the_query_would() {
    let (pair, client) = with_blog().await;
    let (sql, holder) = (unnative("SELECT name FROM users WHERE id = 1"), pair.direct("app").await);
    expect_kept(&pair, &client, &sql, "(a)").await;
    run(&client, "UPDATE users SET name = 'c'; SET lock_timeout = '20ms'").await;
    run(&holder, "BEGIN; LOCK users").await;
    run(&client, "BEGIN").await;
    assert_eq!(answer(&client, &sql).await, "55P03");
    assert_eq!(answer(&client, "SELECT 1").await, "25P02");
    tokio::join!(run(&client, "ROLLBACK"), run(&holder, "ROLLBACK"));
    run(&client, "RESET lock_timeout").await;
    expect_kept(&pair, &client, &sql, "(c)").await;
}

#[tokio::test]
async fn kept_results_stay_within_the_memory_for_caches() {
    let pair =
        Pair::start_with(1, &["--auto-cache=on", "--include=public.*", "--cache-memory", "16MiB"])
            .await;
    let client = pair.through(0, "app").await;
    run(&client, BLOG).await;
    let wide = format!("({})", "a".repeat(200_000));
    for key in 2..100 {
        let sql = format!("SELECT repeat(name, 200000) FROM users WHERE id = 1 AND id < {key}");
        expect_kept(&pair, &client, &unnative(&sql), &wide).await;
    }
    let mebibytes = |name| pair.cluster.metric(0, name) / f64::from(1 << 20);
    assert!(mebibytes("tributary_kept_bytes") <= 8.0);
    until("them to be counted", async || {
        mebibytes("tributary_cache_bytes") >= mebibytes("tributary_kept_bytes")
    })
    .await;
}

#[tokio::test]
async fn a_table_that_is_excluded_is_unpublished_and_its_results_are_freed() {
    let (pair, client) = with_blog().await;
    let sql = unnative("SELECT name FROM users WHERE id = 1");
    expect_kept(&pair, &client, &sql, "(a)").await;
    follow_again(&pair, "--exclude users");
    until("the table to be let go", async || {
        assert_eq!(answer(&client, &sql).await, "(a)");
        pair.cluster.metric(0, "tributary_kept_results") == 0.0
            && answer(&client, "TABLE pg_publication_tables").await.is_empty()
    })
    .await;
}

/// Each time, more of it is answered without PostgreSQL.
#[tokio::test]
async fn a_conversation_is_the_same_whether_relayed_filled_or_kept() {
    let (postgres, twin) = (Postgres::start_with("wal_level = logical"), Postgres::start());
    let pair = Pair { cluster: Cluster::stopped(1), postgres };
    let url = pair.postgres.connection_string();
    succeed(pair.cluster.up_command().args([
        "--follow",
        &url,
        "--auto-cache=on",
        "--include=public.*",
    ]));
    let converse = |conversation: &str| {
        let [ours, theirs] =
            [pair.cluster.port(0), twin.port()].map(|it| Raw::start(it, "postgres"));
        compare(conversation, ours, theirs);
    };
    let (setup, conversation) =
        include_str!("../../conversations/kept").split_once("\n\n").unwrap();
    converse(setup);
    let mut rounds_of_hits = 0;
    until("its reads to be kept", async || {
        let before = hits(&pair, 0);
        converse(&[conversation; 2].join("\n"));
        rounds_of_hits += u32::from(hits(&pair, 0) >= before + 24);
        rounds_of_hits == 3
    })
    .await;
}

#[tokio::test]
async fn a_tenant_is_set_just_when_postgresql_would_set_it() {
    const OWN: &str = "SELECT tenant FROM notes";
    const CHOOSE: &str = "Parse | SELECT set_config('app.tenant', $1, true)";
    let (pair, client) = with_blog().await;
    let notes =
        "CREATE TABLE notes (tenant int PRIMARY KEY); INSERT INTO notes VALUES (111), (222), (333);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY own ON notes USING (tenant = current_setting('app.tenant')::int)";
    run(&client, notes).await;
    expect_kept(&pair, &client, &unnative("SELECT id FROM users WHERE id = 1"), "(1)").await;
    // Its study fails, since the literals become different parameters.
    let report = "SELECT min(tenant), tenant + 1, now() FROM notes GROUP BY tenant + 1";
    for default in ["SELECT", "SET app.tenant = 111"] {
        let (mut raw, before) = (Raw::start(pair.cluster.port(0), "app"), hits(&pair, 0));
        raw.query(default);
        until("kept results to answer", async || {
            raw.query("BEGIN");
            talk(&mut raw, &[CHOOSE, "Bind | | 222", "Execute", "Sync"], 1);
            talk(&mut raw, &[CHOOSE, "Bind | | 333", "Close P", "Sync"], 1);
            for sql in [OWN, report, OWN] {
                let replies = raw.query(sql).concat();
                assert!(replies.contains(r"\x03222"), "{sql}: {replies}");
            }
            raw.query("COMMIT");
            hits(&pair, 0) > before + 20
        })
        .await;
    }
}
