//! Caches that nobody asked for, and the report on them.

use tokio_postgres::Client;

use super::{Pair, answer, run, until};
use crate::cluster::{succeed, tributary};

pub const PUBLISHED: &str = "SELECT tablename FROM pg_publication_tables ORDER BY 1";

pub fn table(name: &str) -> String {
    format!("CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 0);")
}

pub fn read(table: &str) -> String {
    format!("SELECT n FROM {table} WHERE id = 1")
}

pub async fn report(client: &Client, columns: &str, pattern: &str) -> String {
    let sql = format!("SELECT {columns} FROM tributary.queries WHERE query LIKE '%{pattern}%'");
    answer(client, &sql).await
}

/// Repeats `sql` until a cache of the dataflow serves it.
pub async fn earn_cache(client: &Client, sql: &str, expected: &str) {
    until(&format!("a cache for {sql}"), async || {
        for _ in 0..20 {
            assert_eq!(answer(client, sql).await, expected);
        }
        answer(client, &format!("EXPLAIN {sql}")).await.starts_with("Served by cache auto_")
    })
    .await;
}

pub fn follow_again(pair: &Pair, flags: &str) {
    let (url, peer) = (pair.upstream_url("follower"), pair.cluster.describe(0, "peer"));
    succeed(
        tributary(&format!("follow {url} --peer {peer} {flags}"))
            .env_remove("TRIBUTARY_AUTO_CACHE"),
    );
}

#[tokio::test]
async fn a_cache_appears_by_default_and_outlives_a_restart_and_a_migration() {
    let pair = Pair::prepare(3, "").await;
    let mut up = pair.cluster.up_command();
    succeed(
        up.args(["--follow", &pair.upstream_url("follower"), "--include=t,rare"])
            .env_remove("TRIBUTARY_AUTO_CACHE"),
    );
    let client = pair.through(0, "app").await;
    run(&client, &[table("t"), table("rare"), read("rare")].concat()).await;
    run(&client, &read("rare")).await;
    // It was prepared before there was a cache.
    let statement = client.prepare("SELECT n FROM t WHERE id = $1").await.unwrap();
    until("the statement to get hits", async || {
        for _ in 0..20 {
            assert_eq!(client.query_one(&statement, &[&1]).await.unwrap().get::<_, i32>(0), 0);
        }
        answer(&client, "SELECT hits > 0 FROM tributary.caches").await == "t"
    })
    .await;
    assert_eq!(answer(&client, PUBLISHED).await, "t");

    pair.cluster.down();
    succeed(&mut up);
    let client = pair.through(0, "app").await;
    assert_eq!(answer(&client, "SELECT name FROM tributary.caches").await, "auto_t_by_id");
    run(&client, "ALTER TABLE t ADD k int DEFAULT 5; UPDATE t SET n = 1").await;
    pair.expect_cached(&client, &read("t"), "1").await;
    earn_cache(&client, "SELECT n, k FROM t WHERE id = 1", "1|5").await;

    run(&client, "CREATE CACHE mine AS SELECT n FROM t WHERE id = $1").await;
    let names = "SELECT name FROM tributary.caches ORDER BY 1";
    assert_eq!(answer(&client, names).await, "auto_t_by_id_2;mine");
    follow_again(&pair, "--auto-cache off");
    assert_eq!(answer(&client, names).await, "mine");
}

#[tokio::test]
async fn a_slow_query_gets_a_cache_although_its_arguments_never_repeat() {
    let pair = Pair::start_automatic(1).await;
    let (client, locker) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, &table("t")).await;
    for id in 2..12 {
        run(&locker, "BEGIN; LOCK t").await;
        let waiting = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";
        let release = async {
            until("the read to wait", async || answer(&locker, waiting).await == "t").await;
            run(&locker, "SELECT pg_sleep(0.03); COMMIT").await;
        };
        let sql = format!("SELECT n FROM t WHERE id = {id}");
        tokio::join!(run(&client, &sql), release);
    }
    let states = "SELECT state FROM tributary.caches";
    until("its cache", async || answer(&client, states).await == "ready").await;
}

#[tokio::test]
async fn an_excluded_table_is_neither_published_nor_held() {
    let pair =
        Pair::start_with(1, &["--auto-cache=on", "--include=public.*", "--exclude=Public.secret"])
            .await;
    let client = pair.through(0, "app").await;
    run(&client, &[table("t"), table("secret")].concat()).await;
    for _ in 0..50 {
        run(&client, &read("secret")).await;
    }
    earn_cache(&client, &read("t"), "0").await;
    assert_eq!(answer(&client, PUBLISHED).await, "t");
    let row = report(&client, "served_by, calls, hits, reason", "secret").await;
    assert!(row.starts_with("postgres|50|0|") && row.contains("it is excluded"), "{row}");

    follow_again(&pair, "--exclude t");
    until("the table to be let go", async || answer(&client, PUBLISHED).await.is_empty()).await;
    for table in ["t", "secret"] {
        pair.expect_relayed(&client, &read(table), "0", "it is excluded").await;
    }
    follow_again(&pair, "--include public.secret");
    earn_cache(&client, &read("secret"), "0").await;
}

#[tokio::test]
async fn no_migration_fails_for_a_table_that_was_published_unasked() {
    const DROP: &str = "ALTER TABLE t DROP CONSTRAINT t_pkey";
    const BACK: &str = "ALTER TABLE u SET LOGGED; ALTER TABLE u RENAME TO t; COMMIT";
    const ADD: &str = "ALTER TABLE t ADD PRIMARY KEY (id)";
    let pair = Pair::start_automatic(2).await;
    let (client, migrator) = (pair.through(0, "app").await, pair.through(1, "app").await);
    run(&client, &table("t")).await;
    let (script, publication) =
        (format!("{DROP}; UPDATE t SET n = 1; {ADD}"), "SELECT oid FROM pg_publication");
    let migrations: [&[&str]; 5] = [
        &[&script],
        &["ALTER TABLE t SET UNLOGGED", "UPDATE t SET n = 2", "ALTER TABLE t SET LOGGED"],
        &["BEGIN", "LOCK t", "UPDATE t SET n = 3", DROP, ADD, "COMMIT"],
        &["BEGIN", "LOCK t", DROP, "UPDATE t SET n = 4", ADD, "COMMIT"],
        &[
            "BEGIN",
            "ALTER TABLE t RENAME TO u",
            "ALTER TABLE u SET UNLOGGED",
            "UPDATE u SET n = 5",
            BACK,
        ],
    ];
    earn_cache(&client, &read("t"), "0").await;
    for (n, statements) in (1..).zip(migrations) {
        let before = answer(&client, publication).await;
        for statement in statements {
            run(&migrator, statement).await;
        }
        earn_cache(&client, &read("t"), &n.to_string()).await;
        assert_eq!(answer(&client, publication).await, before, "{n}");
    }
}

#[tokio::test]
async fn the_report_covers_all_nodes_and_shows_no_role_the_text_of_another() {
    const PRIVATE: &str = "SELECT n, 'hunter2' FROM t WHERE id = 1";
    let pair = Pair::start_automatic(2).await;
    let (here, there) = (pair.through(0, "app").await, pair.through(1, "app").await);
    let setup = "CREATE ROLE guest LOGIN; GRANT SELECT ON t TO guest; CREATE UNLOGGED TABLE u AS SELECT 1 id, 0 n";
    run(&here, &[&table("t"), setup].concat()).await;
    for client in [&here, &there, &there] {
        for sql in [&read("u"), "BEGIN", "UPDATE t SET n = 0", "SELECT max(n) FROM t", "COMMIT"] {
            run(client, sql).await;
        }
    }
    for (pattern, reason) in [("from u", "it is unlogged"), ("max", "its transaction has written")]
    {
        let row = report(&here, "served_by, calls, spent_ms > 0, saved_ms, reason", pattern).await;
        assert!(row.starts_with("postgres|3|t|0|") && row.contains(reason), "{row}");
    }
    earn_cache(&here, PRIVATE, "0|hunter2").await;
    for _ in 0..200 {
        pair.expect_cached(&here, PRIVATE, "0|hunter2").await;
    }
    let (guest, admin) = (pair.through(0, "guest").await, pair.through(1, "postgres").await);
    let columns = "served_by, cache, hits >= 200, saved_ms > 0, reason";
    assert_eq!(report(&admin, columns, "hunter2").await, "cache|auto_t_by_id|t|t|NULL");

    run(&guest, &read("t")).await;
    assert_eq!(report(&guest, "query", "").await, "select n from t where id = $1");
    for sql in ["TABLE tributary.queries", "TABLE tributary.caches", "SHOW CACHES"] {
        let theirs = answer(&guest, sql).await;
        assert!(theirs.contains('|') && !theirs.contains("hunter2"), "{theirs}");
        assert!(answer(&admin, sql).await.contains("hunter2"), "{sql}");
    }
}
