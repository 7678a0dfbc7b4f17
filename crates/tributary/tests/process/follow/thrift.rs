//! What is served although an app's habits are in the way, and what is not since it would not pay.

use super::kept::{unnative, with_blog};
use super::operations::{READ, TABLE};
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
    let is_hit = async |sql| {
        let before = pair.cached_reads(0);
        for statement in ["BEGIN", sql, "COMMIT"] {
            run(&client, statement).await;
        }
        pair.cached_reads(0) > before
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
    for _ in 0..40 {
        until("a hit", async || is_hit(costly).await).await;
    }
    until("the cheap read to be left to PostgreSQL", async || {
        time(READ, 20).await;
        !is_hit(READ).await
            && answer(&client, "SELECT reason FROM tributary.queries").await.contains("its locks")
    })
    .await;
    pair.expect_cached(&client, READ, "0").await;
}
