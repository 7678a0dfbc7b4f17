//! What comes with a cache's rows, and what depends on PostgreSQL's release. These pass with any release,
//! and `sql/tests/releases/` tries far more values.

use tokio_postgres::Client;

use super::{Pair, answer, run};

const TABLES: &str =
    "CREATE TABLE t (id int PRIMARY KEY, s text, v varchar, n numeric, b bytea, at date);
    CREATE TABLE u (id bigint PRIMARY KEY, yes bool); INSERT INTO u VALUES (1);
    INSERT INTO t VALUES (1, 'a', 'b', 0.00123, 'c', '2024-01-31')";

async fn columns(client: &Client, sql: &str) -> String {
    format!("{:?}", client.query_typed(sql, &[]).await.unwrap()[0].columns())
}

#[tokio::test]
async fn a_column_is_its_tables_own_only_where_postgresql_says_so() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, TABLES).await;
    for (at, sql) in [
        r#"SELECT s, s COLLATE "C", s::text, v::text::varchar, +id, id::int FROM t"#,
        r#"SELECT x, y::varchar FROM (SELECT s COLLATE "C" x, v::text y FROM t) nested"#,
        r#"SELECT DISTINCT s COLLATE "C" FROM t ORDER BY s COLLATE "C""#,
        "SELECT id FROM t JOIN u USING (id)",
        "SELECT id, s, u.id FROM t FULL JOIN u USING (id)",
        r#"SELECT "varchar"(text(v)), int4(id) FROM t"#,
        "SELECT yes AND true, NOT NOT yes, yes FROM u",
    ]
    .into_iter()
    .enumerate()
    {
        run(&client, &format!("CREATE CACHE c{at} AS {sql}")).await;
        let expected = columns(&direct, sql).await;
        super::until(&format!("a cache to describe {sql}"), async || {
            let before = pair.cached_reads(0);
            assert_eq!(columns(&client, sql).await, expected, "{sql}");
            pair.cached_reads(0) > before
        })
        .await;
    }
}

#[tokio::test]
async fn a_query_of_which_postgresql_has_more_to_say_is_relayed() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let caches =
        "CREATE CACHE s AS SELECT s FROM t; CREATE CACHE at AS SELECT at::timestamp(6) FROM t";
    run(&client, &format!("{TABLES}; {caches}")).await;
    pair.agree(&client, &format!("SELECT s AS {} FROM t", "a".repeat(63))).await;
    pair.agree(&client, "SELECT at::timestamp(6) FROM t").await;
    for (sql, reason) in [
        (&*format!("SELECT s AS {} FROM t", "a".repeat(64)), "a name of over 63 bytes"),
        (&format!("SELECT s FROM t \"{}\"", "é".repeat(32)), "a name of over 63 bytes"),
        ("SELECT at::timestamp(7) FROM t", "more than six digits"),
    ] {
        pair.expect_relayed(&client, sql, &answer(&direct, sql).await, reason).await;
    }
    let before = pair.cached_reads(0);
    assert_eq!(answer(&client, r#"SELECT at::timestamp(6) COLLATE "C" FROM t"#).await, "42804");
    assert_eq!(pair.cached_reads(0), before);
}

#[tokio::test]
async fn a_query_is_cached_only_where_the_release_agrees() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    let version: u32 = answer(&direct, "SHOW server_version_num").await.parse().unwrap();
    run(&client, TABLES).await;
    run(&client, "CREATE CACHE ids AS SELECT id FROM (SELECT id FROM t) x WHERE id = $1").await;
    run(&client, "CREATE CACHE power AS SELECT id FROM t WHERE n ^ 12 > 0").await;
    run(&client, "CREATE CACHE year AS SELECT extract(year FROM at) / 7 FROM t").await;
    for (sql, releases) in [
        ("SELECT id FROM (SELECT id FROM t) x WHERE id = 1", 0..=u32::MAX),
        ("SELECT id FROM (SELECT id FROM t) WHERE id = 1", 16..=18),
        ("SELECT id FROM (SELECT id FROM t) x WHERE id = 0_1", 16..=18),
        ("SELECT id FROM t WHERE n ^ 12 > 0", 13..=15),
        ("SELECT extract(year FROM at) / 7 FROM t", 14..=18),
    ] {
        if releases.contains(&(version / 10_000)) {
            pair.agree(&client, sql).await;
        } else {
            let before = pair.cached_reads(0);
            assert_eq!(answer(&client, sql).await, answer(&direct, sql).await, "{sql}");
            assert_eq!(pair.cached_reads(0), before, "a cache answered {sql}");
        }
    }
}
