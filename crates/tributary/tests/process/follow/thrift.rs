//! What is served although an app's habits are in the way, and what is not since it would not pay.

use super::kept::{unnative, with_blog};
use super::operations::{READ, TABLE, tool};
use super::{Pair, answer, run, until};

#[tokio::test]
async fn a_tracers_comment_is_no_part_of_a_query() {
    let (pair, client) = with_blog().await;
    let (sql, mut request) = (unnative("SELECT name FROM users WHERE id = 1"), 0);
    for is_leading in [false, true] {
        until("a kept result", async || {
            request += 1;
            let (before, trace) = (pair.cached_reads(0), format!("/*request='{request}'*/"));
            let traced =
                if is_leading { format!("{trace} {sql}") } else { format!("{sql} {trace}") };
            assert_eq!(answer(&client, &traced).await, "(a)");
            pair.cached_reads(0) > before
        })
        .await;
    }
}

#[tokio::test]
async fn a_table_that_is_reloaded_is_cached_again_beside_an_open_transaction() {
    let pair = Pair::start(1).await;
    let (client, job) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, &format!("CREATE TABLE log (n int); {TABLE}")).await;
    pair.expect_cached(&client, READ, "0").await;
    run(&job, "BEGIN; INSERT INTO log VALUES (1)").await;
    run(&client, "TRUNCATE t; INSERT INTO t VALUES (1, 1)").await;
    pair.expect_cached(&client, READ, "1").await;
    run(&job, "UPDATE t SET n = 2; COMMIT").await;
    run(&client, "SELECT max(n) FROM t").await;
    pair.expect_cached(&client, READ, "2").await;
}

#[tokio::test]
async fn only_a_read_that_costs_more_than_its_lock_is_served_in_transactions() {
    let pair = Pair::start(1).await;
    let (client, costly) = (pair.through(0, "app").await, "SELECT count(DISTINCT n) FROM many");
    let many =
        "CREATE TABLE many (n int PRIMARY KEY); INSERT INTO many SELECT generate_series(1, 50000)";
    run(&client, &format!("{TABLE}; {many}; CREATE CACHE total AS {costly}")).await;
    let hits = async |sql, count| {
        let before = pair.cached_reads(0);
        for _ in 0..count {
            for statement in ["BEGIN", sql, "COMMIT"] {
                run(&client, statement).await;
            }
        }
        pair.cached_reads(0) - before
    };
    // PostgreSQL is timed on reads that no cache may answer.
    let time = async |sql: &str, count| {
        run(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        for _ in 0..count {
            run(&client, sql).await;
        }
        run(&client, "COMMIT").await;
    };
    time(costly, 1).await;
    let mut served = 0;
    until("more hits than it takes to judge a shape", async || {
        served += hits(costly, 20).await;
        served > 300
    })
    .await;
    until("the cheap read to be left to PostgreSQL", async || {
        time(READ, 20).await;
        hits(READ, 20).await == 0
            && answer(&client, "SELECT reason FROM tributary.queries").await.contains("its locks")
    })
    .await;
    pair.expect_cached(&client, READ, "0").await;
}

#[tokio::test]
async fn follow_prints_the_remedy_for_each_included_table_without_a_key() {
    let pair = Pair::prepare(1, "").await;
    let tables = r#"CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE "Links" (a int, b int);
        CREATE TABLE log (n int); CREATE TABLE whole (n int); ALTER TABLE whole REPLICA IDENTITY FULL"#;
    run(&pair.direct("app").await, tables).await;
    pair.cluster.up();
    let url = pair.upstream_url("follower");
    let mut follow = tool(
        &pair.cluster,
        &format!("follow {url} --auto-cache=on --include=public.* --exclude=log"),
    );
    let notes = String::from_utf8(follow.output().unwrap().stderr).unwrap();
    let remedies = Vec::from_iter(notes.lines().filter(|it| it.contains("ALTER TABLE")));
    assert_eq!(remedies, [r#"    ALTER TABLE public."Links" REPLICA IDENTITY FULL;"#], "{notes}");
}
