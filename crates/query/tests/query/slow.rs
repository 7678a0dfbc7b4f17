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

#[tokio::test(start_paused = true)]
async fn an_insert_that_outlasts_its_epoch_finds_conflicts_as_they_are_by_then() {
    let database = Database::start(1, TABLES).await;
    let (mut client, mut other) = (database.connect(0), database.connect(0));
    client.leeway = Duration::from_secs(60);
    let rows = "SELECT generate_series(1, 20000)";
    for (begin, tail, expected) in [
        (false, "ON CONFLICT DO NOTHING", Ok(19_999)),
        (true, "ON CONFLICT DO NOTHING", Ok(19_999)),
        (true, "", Err("23505".into())),
    ] {
        client.ok("DELETE FROM t; DELETE FROM other").await;
        if begin {
            client.ok("BEGIN").await;
        }
        let sql = format!("INSERT INTO t {rows} {tail}");
        let answer = {
            let mut insert = pin!(client.run(&sql));
            assert!(futures::poll!(&mut insert).is_pending());
            other.ok("INSERT INTO t VALUES (7)").await;
            for second in 0..15 {
                other.ok(&format!("INSERT INTO other VALUES ({second})")).await;
                sleep(Duration::from_secs(1)).await;
            }
            insert.await.map(|it| it.count).map_err(|error| error.state.to_string())
        };
        assert_eq!(answer, expected, "{sql}");
        if begin && answer.is_ok() {
            client.ok("COMMIT").await;
        }
    }
    assert_eq!(client.retries(), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_batch_goes_on_at_the_epoch_that_its_slow_insert_has_moved_to() {
    let database = Database::start(1, TABLES).await;
    let (mut client, mut other) = (database.connect(0), database.connect(0));
    client.leeway = Duration::from_secs(60);
    let script = "INSERT INTO t SELECT generate_series(1, 20000) ON CONFLICT DO NOTHING;
        DELETE FROM t WHERE id < 10";
    let mut batch = pin!(client.batch(script));
    assert!(futures::poll!(&mut batch).is_pending());
    other.ok("INSERT INTO t VALUES (7)").await;
    for second in 0..15 {
        other.ok(&format!("INSERT INTO other VALUES ({second})")).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(batch.await, Ok(vec![19_999, 9]));
}
