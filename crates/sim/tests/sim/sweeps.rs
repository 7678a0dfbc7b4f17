//! Single writes that change more of a cache or an index than one log entry may.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_sim::Layout;

use crate::stage::{EVICTIONS, Stage};

const COUNT: &str = "SELECT count(*) FROM items WHERE board = $1";
const TOP: &str = "SELECT i.board, i.id FROM items i JOIN boards b ON b.id = i.board \
    WHERE i.kind = $1 ORDER BY b.boost DESC, i.id LIMIT 2";

/// Board 1 has 40,000 items and board 2 has two. Returns the two caches' queries, now resident.
async fn with_a_large_board(stage: &Stage) -> [String; 2] {
    stage.run("CREATE TABLE boards (id int PRIMARY KEY, boost int)").await;
    stage.run("CREATE TABLE items (board int, id int, kind int, PRIMARY KEY (board, id))").await;
    stage.run("INSERT INTO boards VALUES (1, 1), (2, 2)").await;
    stage.run("INSERT INTO items SELECT 1, n, n % 100 FROM generate_series(1, 40000) n").await;
    stage.run("INSERT INTO items VALUES (2, 1, 1), (2, 2, 2)").await;
    stage.run(&format!("CREATE CACHE counts AS {COUNT}")).await;
    stage.run(&format!("CREATE CACHE top AS {TOP}")).await;
    let [count, top] = [COUNT, TOP].map(|sql| sql.replace("$1", "1"));
    stage.expect(&count, "40000").await;
    stage.expect(&top, "2,1 1,1").await;
    [count, top]
}

async fn expect_to_be_cached_again(stage: &Stage, sql: &str, expected: &str) {
    stage.expect(sql, expected).await;
    sleep(Duration::from_secs(5)).await;
    stage.expect(sql, expected).await;
    stage.expect_resident(sql, expected).await;
}

#[tokio::test(start_paused = true)]
async fn a_change_to_a_row_that_orders_many_shows_at_once() {
    let stage = Stage::spread_out().await;
    let [count, top] = with_a_large_board(&stage).await;
    stage.run("UPDATE boards SET boost = 3 WHERE id = 1").await;
    stage.expect_resident(&count, "40000").await;
    expect_to_be_cached_again(&stage, &top, "1,1 1,101").await;
}

#[tokio::test(start_paused = true)]
async fn a_change_to_a_row_that_orders_many_leaves_other_keys_resident() {
    let stage = Stage::spread_out().await;
    with_a_large_board(&stage).await;
    stage.run("INSERT INTO items VALUES (2, 3, 500)").await;
    let other = TOP.replace("$1", "500");
    expect_to_be_cached_again(&stage, &other, "2,3").await;
    let evictions = stage.total(EVICTIONS);
    stage.run("UPDATE boards SET boost = 3 WHERE id = 1").await;
    stage.expect_resident(&other, "2,3").await;
    assert_eq!(stage.total(EVICTIONS), evictions);
}

/// As [`Stage::spread_out`], but a shard reads only so much of a table that it empties.
async fn reading_at_most(wiped: usize) -> Stage {
    let mut layout = Layout::default();
    layout.config.cluster.epochs.naming.wiped = wiped;
    Stage::spread_out_from(layout).await
}

#[tokio::test(start_paused = true)]
async fn a_large_table_is_truncated_with_its_transaction() {
    for wiped in [0, 32 << 20] {
        truncates_with_its_transaction(reading_at_most(wiped).await).await;
    }
}

async fn truncates_with_its_transaction(stage: Stage) {
    let [count, top] = with_a_large_board(&stage).await;
    stage.run("CREATE INDEX ON items (kind)").await;
    stage.run("BEGIN; TRUNCATE items; INSERT INTO items VALUES (1, 7, 1); COMMIT").await;
    stage.expect("SELECT board, id FROM items WHERE kind = 1", "1,7").await;
    stage.expect(&top, "1,7").await;
    expect_to_be_cached_again(&stage, &count, "1").await;
    expect_to_be_cached_again(&stage, &top, "1,7").await;
}

/// Each node has readers of resident keys, of missing ones, and of a query that has no cache.
#[tokio::test(start_paused = true)]
async fn reads_that_are_under_way_when_a_cache_is_built_again_are_answered() {
    for wiped in [0, 32 << 20] {
        answers_reads_beside_a_truncation(reading_at_most(wiped).await).await;
    }
}

async fn answers_reads_beside_a_truncation(stage: Stage) {
    const UNCACHED: &str = "SELECT count(*) FROM boards b JOIN items i ON i.board = b.id + $1";
    with_a_large_board(&stage).await;
    let is_over = Cell::new(false);
    let read = async |reader: usize| {
        let (mut session, mut errors) = (stage.session(reader % 3).await.unwrap(), Vec::new());
        let (sql, stride) = [(COUNT, 0), (COUNT, 1), (TOP, 1), (UNCACHED, 1)][reader % 4];
        for round in (0..).take_while(|_| !is_over.get()) {
            let key = 1000 + reader + 100 * stride * round;
            let answer = session.execute(&sql.replace("$1", &key.to_string()), &[]).await;
            errors.extend(answer.err().map(|error| format!("{sql}: {error}")));
            sleep(Duration::from_millis(1)).await;
        }
        errors
    };
    let truncate = async {
        sleep(Duration::from_millis(50)).await;
        stage.run("TRUNCATE items").await;
        sleep(Duration::from_millis(300)).await;
        is_over.set(true);
    };
    let (errors, ()) = tokio::join!(join_all((0..48).map(read)), truncate);
    assert_eq!(errors.concat(), [""; 0]);
}

/// A cache's sources go in the same way when it is built again, but dropping it leaves the rows to be read.
#[tokio::test(start_paused = true)]
async fn a_snapshots_read_is_answered_if_its_cache_goes_meanwhile() {
    let stage = Stage::spread_out().await;
    with_a_large_board(&stage).await;
    let read = async |reader: usize| {
        let (mut session, mut errors) = (stage.session(reader % 3).await.unwrap(), Vec::new());
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[]).await.unwrap();
        for round in 0..20 {
            let sql = COUNT.replace("$1", &(1000 + reader + 100 * round).to_string());
            errors.extend(session.execute(&sql, &[]).await.err().map(|it| it.to_string()));
            sleep(Duration::from_millis(1)).await;
        }
        errors
    };
    let drop = async {
        sleep(Duration::from_millis(20)).await;
        stage.run("DROP CACHE counts").await;
    };
    let (errors, ()) = tokio::join!(join_all((0..48).map(read)), drop);
    assert_eq!(errors.concat(), [""; 0]);
}
