//! Statements that take longer than the shards usually remember an epoch.

use std::pin::pin;
use std::time::Duration;

use tokio::time::sleep;

use crate::client::Database;

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)";

#[tokio::test(start_paused = true)]
async fn an_epoch_lasts_while_nothing_is_written() {
    let database = Database::start(1, TABLES).await;
    let mut client = database.connect(0);
    client.ok("INSERT INTO t SELECT generate_series(1, 100)").await;
    client.ok("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM other").await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(client.ok("SELECT count(*) FROM t").await, ["100"]);
}

#[tokio::test(start_paused = true)]
async fn a_lone_insert_outlasts_its_epoch_and_still_finds_a_duplicate() {
    let database = Database::start(1, TABLES).await;
    let (mut client, mut other) = (database.connect(0), database.connect(0));
    client.leeway = Duration::from_secs(60);
    for (first, expected) in [(1, Ok(20_000)), (20_000, Err("23505".into()))] {
        let sql = format!("INSERT INTO t SELECT generate_series({first}, {first} + 19999)");
        let mut insert = pin!(client.run(&sql));
        // It has its epoch, and has paused among its rows.
        assert!(futures::poll!(&mut insert).is_pending());
        for second in 0..15 {
            other.ok(&format!("INSERT INTO other VALUES ({first} + {second})")).await;
            sleep(Duration::from_secs(1)).await;
        }
        let answer = insert.await.map(|it| it.count).map_err(|error| error.state.to_string());
        assert_eq!(answer, expected);
    }
    assert_eq!(client.ok("SELECT count(*) FROM t").await, ["20000"]);
    assert_eq!(client.retries(), 0.0);
}
