//! A statement starts and ends as in PostgreSQL, and one that is refused is told truly why.

use tokio_postgres::NoTls;

use super::operations::TABLE;
use super::{Pair, answer, run, until};

#[tokio::test]
async fn a_query_of_tributarys_tables_stops_at_its_timeout_or_cancellation() {
    const ENDLESS: &str = "SELECT count(*) FROM tributary.nodes, generate_series(1, 100000) a,
        generate_series(1, 100000) b";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "SET statement_timeout = 300").await;
    assert_eq!(answer(&client, ENDLESS).await, "57014");
    let client = pair.through(0, "app").await;
    let cancelling =
        until("the end", async || client.cancel_token().cancel_query(NoTls).await.is_err());
    tokio::select! {
        ended = answer(&client, ENDLESS) => assert_eq!(ended, "57014"),
        () = cancelling => panic!("the node stopped listening"),
    }
}

#[tokio::test]
async fn a_watch_of_a_cache_that_is_out_of_use_is_refused_as_such() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    run(&client, "CREATE CACHE c AS SELECT stddev(id) FROM t WHERE n = $1").await;
    assert_eq!(answer(&client, "WATCH CACHE c (1)").await, "0A000");
    assert_eq!(answer(&client, "WATCH CACHE missing (1)").await, "42704");
}

#[tokio::test]
async fn a_simple_query_starts_with_its_transaction() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    assert_eq!(answer(&client, "SELECT now() = statement_timestamp()").await, "t");
}

#[tokio::test]
async fn a_simple_query_starts_with_its_transaction_in_a_view_too() {
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, TABLE).await;
    run(&client, "CREATE VIEW v AS SELECT now() = statement_timestamp()").await;
    assert_eq!(answer(&client, "SELECT * FROM v").await, "t");
}

#[tokio::test]
async fn a_watch_of_a_cache_whose_table_is_being_copied_can_be_tried_again() {
    let pair = Pair::start(1).await;
    let (client, writer) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&writer, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    // The copy waits for this.
    run(&writer, "BEGIN; INSERT INTO t VALUES (1, 0)").await;
    let creator = pair.through(0, "app").await;
    let watch = async {
        until("the cache", async || answer(&client, "SHOW CACHES").await.contains("building"))
            .await;
        assert_eq!(answer(&client, "WATCH CACHE c (1)").await, "40001");
        run(&writer, "COMMIT").await;
    };
    tokio::join!(run(&creator, "CREATE CACHE c AS SELECT n FROM t WHERE id = $1"), watch);
    run(&client, "WATCH CACHE c (1)").await;
}
