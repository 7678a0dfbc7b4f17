//! No value reaches PostgreSQL's log or another role, and nothing is done for a login that lacks the right.

use tokio_postgres::Client;

use super::automatic::earn_cache;
use super::kept::{expect_kept, unnative, with_blog, with_blog_and};
use super::operations::{READ, TABLE};
use super::ownership::talk;
use super::{BLIND, Pair, answer, run, until};
use crate::raw::Raw;

const MEMBERS: &str = "SELECT oid, prrelid::regclass FROM pg_publication_rel ORDER BY 1";

async fn guest(pair: &Pair) -> Client {
    run(&pair.direct("postgres").await, "CREATE ROLE guest LOGIN").await;
    pair.through(0, "guest").await
}

#[tokio::test]
async fn a_query_is_kept_without_its_values_being_logged() {
    let (pair, client) = with_blog().await;
    for sql in [
        "SELECT md5(name || 'hush'), concat(E'hush', $$hush$$) FROM users WHERE id = 1 /* hush */",
        "SELECT json_build_object('hush', id + 7654321, text 'hush', 7654321.5) FROM users",
        "SELECT name = 'hush', id / 7654321 FROM users GROUP BY name = 'hush', 2",
        "SELECT 'hush'::varchar(9) FROM users WHERE name IS DISTINCT FROM 'hush' AND id > -7654321",
    ] {
        let sql = unnative(sql);
        expect_kept(&pair, &client, &sql, &answer(&pair.direct("app").await, &sql).await).await;
    }
    let log = pair.postgres.log();
    assert_eq!(log.lines().find(|it| it.contains("hush") || it.contains("7654321")), None);
}

#[tokio::test]
async fn lists_of_many_lengths_share_a_few_studies() {
    let (pair, client) = with_blog().await;
    let studies = || pair.postgres.log().matches("WHERE id IN").count();
    for length in 1..=64 {
        let sql = format!("SELECT name FROM users WHERE id IN ({}1)", "7, ".repeat(length));
        expect_kept(&pair, &client, &unnative(&sql), "(a)").await;
    }
    assert!(studies() < 32, "{}", studies());
    let sql = unnative("SELECT name FROM users WHERE id IN (7, 7, 1)");
    run(&client, "UPDATE users SET name = 'c' WHERE id = 1").await;
    expect_kept(&pair, &client, &sql, "(c)").await;
}

#[tokio::test]
async fn no_table_is_published_for_a_login_that_may_not_read_it() {
    let (pair, client) = with_blog().await;
    let (describer, shadower) = (guest(&pair).await, pair.through(0, "guest").await);
    run(&client, "GRANT SELECT ON users TO guest").await;
    run(&shadower, "CREATE TEMPORARY TABLE posts (id int PRIMARY KEY, author int)").await;
    // What is allowed is granted meanwhile, so the rest has had the time to be.
    for columns in ["name", "name AS a", "name AS b"] {
        for _ in 0..100 {
            describer.prepare("SELECT id FROM posts").await.unwrap();
            run(&describer, &unnative("WITH unused AS (TABLE posts) TABLE users")).await;
            run(&shadower, "SELECT author FROM posts WHERE id = 1").await;
        }
        earn_cache(&describer, &format!("SELECT {columns} FROM users WHERE id = 1"), "a").await;
    }
    let members = answer(&client, MEMBERS).await;
    assert!(members.contains("users") && !members.contains("posts"), "{members}");
}

#[tokio::test]
async fn only_its_owners_migration_unpublishes_a_table() {
    let (pair, client) = with_blog().await;
    let guest = guest(&pair).await;
    expect_kept(&pair, &client, &unnative("SELECT name FROM users WHERE id = 1"), "(a)").await;
    let before = answer(&client, MEMBERS).await;
    assert_eq!(answer(&guest, "ALTER TABLE users SET UNLOGGED").await, "42501");
    assert_eq!(answer(&client, MEMBERS).await, before);
    run(&client, "INSERT INTO users VALUES (3, 'alter table users rename to us')").await;
    assert_eq!(answer(&client, MEMBERS).await, before);
    run(&pair.direct("postgres").await, "ALTER ROLE app RENAME TO shop").await;
    run(
        &client,
        "DO $$ DECLARE s text := 'ALTER TABLE users SET UNLOGGED'; BEGIN EXECUTE s; END $$",
    )
    .await;
}

#[tokio::test]
async fn a_new_role_is_not_shown_the_queries_of_an_old_one_of_its_name() {
    let (pair, client) = with_blog().await;
    let first = guest(&pair).await;
    run(&client, "GRANT SELECT ON users TO guest").await;
    earn_cache(&first, "SELECT name || 'hush' FROM users WHERE id = 1", "ahush").await;
    run(&pair.direct("postgres").await, "ALTER ROLE guest RENAME TO former").await;
    let second = guest(&pair).await;
    for report in ["SELECT query FROM tributary.queries", "SHOW CACHES"] {
        assert!(answer(&first, report).await.contains("hush"), "{report}");
        assert!(!answer(&second, report).await.contains("hush"), "{report}");
    }
}

#[tokio::test]
async fn no_cache_answers_a_session_whose_libraries_nobody_can_see() {
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    run(&admin, "REVOKE pg_read_all_settings FROM follower").await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    pair.expect_cached(&pair.through(0, "postgres").await, READ, "0").await;
    for _ in 0..3 {
        pair.expect_relayed(&client, READ, "0", "GRANT pg_read_all_settings").await;
    }
    assert_eq!(answer(&client, "WATCH CACHE c (1)").await, "0A000");
    run(&admin, "GRANT pg_read_all_settings TO follower").await;
    pair.expect_cached(&client, READ, "0").await;
}

#[tokio::test]
async fn while_libraries_cannot_be_seen_postgresql_confirms_a_cache_for_each_other_role() {
    let (pair, client) = with_blog_and(&BLIND).await;
    let sql = "SELECT name FROM users WHERE id = ";
    run(&client, &format!("GRANT SELECT ON users TO PUBLIC; CREATE CACHE c AS {sql}$1")).await;
    run(&pair.direct("postgres").await, "REVOKE pg_read_all_settings FROM follower").await;
    pair.expect_cached(&client, &format!("{sql}1"), "a").await;
    let (guest, before) = (guest(&pair).await, pair.cached_reads(0));
    run(&pair.direct("postgres").await, "GRANT app TO guest").await;
    for (id, name) in [(7, ""), (7, ""), (7, ""), (1, "a")] {
        assert_eq!(answer(&guest, &format!("{sql}{id}")).await, name);
    }
    assert_eq!(pair.cached_reads(0), before);
    pair.expect_cached(&guest, &format!("{sql}2"), "b").await;
}

#[tokio::test]
async fn while_libraries_cannot_be_seen_postgresql_confirms_a_cache_for_its_owner_too() {
    let pair = Pair::start_with(1, &BLIND).await;
    let (client, admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    run(&admin, "REVOKE pg_read_all_settings FROM follower").await;
    run(&client, TABLE).await;
    // PostgreSQL now refuses the read for a reason that no catalog shows, as a library would.
    run(&admin, "BEGIN; LOCK t").await;
    run(&client, "SET lock_timeout = 20").await;
    for _ in 0..50 {
        assert_eq!(answer(&client, READ).await, "55P03");
    }
    run(&admin, "COMMIT").await;
    pair.expect_cached(&client, "SELECT n FROM t WHERE id = 2", "").await;
    let before = pair.cached_reads(0);
    until("a hit for a connection's only read", async || {
        assert_eq!(answer(&pair.through(0, "app").await, READ).await, "0");
        pair.cached_reads(0) > before
    })
    .await;
}

#[tokio::test]
async fn an_owner_that_fetches_only_the_first_row_has_its_cache_confirmed() {
    let (pair, client) = with_blog_and(&BLIND).await;
    run(&pair.direct("postgres").await, "REVOKE pg_read_all_settings FROM follower").await;
    let sql = "SELECT name FROM users ORDER BY id";
    run(&client, &format!("CREATE CACHE c AS {sql}")).await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    until("a hit", async || {
        talk(&mut raw, &[&format!("Parse | {sql}"), "Bind", "Execute | 1", "Sync"], 1);
        pair.cached_reads(0) > 0
    })
    .await;
}

#[tokio::test]
async fn an_owner_has_a_cache_confirmed_whose_rows_depend_on_the_plan() {
    let pair = Pair::start_with(1, &BLIND).await;
    let client = pair.through(0, "app").await;
    run(&pair.direct("postgres").await, "REVOKE pg_read_all_settings FROM follower").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, stars int, price float8);
        INSERT INTO t SELECT g, g % 5, g * 0.37 FROM generate_series(1, 2000) g ORDER BY md5(g::text)";
    run(&client, setup).await;
    let queries = [
        "SELECT id FROM t ORDER BY stars DESC LIMIT 10",
        "SELECT stars, avg(price) FROM t GROUP BY stars",
        "SELECT stars, array_agg(id) FROM t GROUP BY stars",
    ];
    for (at, sql) in queries.iter().enumerate() {
        run(&client, &format!("CREATE CACHE c{at} AS {sql}")).await;
        let before = pair.cached_reads(0);
        until(sql, async || {
            run(&client, sql).await;
            pair.cached_reads(0) > before
        })
        .await;
    }
}
