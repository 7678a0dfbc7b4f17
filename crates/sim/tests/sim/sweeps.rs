//! Single writes that change more of a cache or an index than one log entry may.

use std::time::Duration;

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
    tokio::time::sleep(Duration::from_secs(5)).await;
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

#[tokio::test(start_paused = true)]
async fn a_large_table_is_truncated_with_its_transaction() {
    let stage = Stage::spread_out().await;
    let [count, top] = with_a_large_board(&stage).await;
    stage.run("CREATE INDEX ON items (kind)").await;
    stage.run("BEGIN; TRUNCATE items; INSERT INTO items VALUES (1, 7, 1); COMMIT").await;
    stage.expect("SELECT board, id FROM items WHERE kind = 1", "1,7").await;
    stage.expect(&top, "1,7").await;
    expect_to_be_cached_again(&stage, &count, "1").await;
    expect_to_be_cached_again(&stage, &top, "1,7").await;
}
