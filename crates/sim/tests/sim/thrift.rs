//! A node with no time to spare repeats replies, and fills parked results directly.

use std::time::Duration;

use tokio::time::sleep;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::stage::{EVICTIONS, Stage, Statistic, UPQUERIES};

const MS: Duration = Duration::from_millis(1);
const DIRECT: &str = "tributary_direct_fills_total";
const REPEATS: &str = "tributary_repeated_replies_total";
const WAITS: &str = "tributary_statement_seconds";
const VOTERS: &str = "SELECT v.voter, u.name FROM votes v LEFT JOIN users u ON u.id = v.voter \
    WHERE v.thread = $1 ORDER BY v.voter";

fn voters(thread: i64) -> String {
    VOTERS.replace("$1", &thread.to_string())
}

/// One node, with a cache of `query`. Each thread has one vote.
async fn thrifty(query: &str, memory: usize) -> Stage {
    let mut layout = Layout { nodes: 1, replicas: 1, ..Layout::default() };
    (layout.config.cache_memory, layout.config.thresholds.keeping_burst) = (memory, Duration::ZERO);
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO votes SELECT n, 1 FROM generate_series(1, 3000) n").await;
    stage.run(&format!("INSERT INTO users VALUES (1, 'ann'); CREATE CACHE c AS {query}")).await;
    sleep(1000 * MS).await;
    stage
}

/// How many direct fills and repeated replies a read takes. It must not wait.
async fn cost(stage: &Stage, sql: &str, expected: &str) -> [u64; 2] {
    let totals = || [DIRECT, REPEATS, WAITS].map(|it| stage.total(it));
    let before = totals();
    stage.expect(sql, expected).await;
    assert_eq!(totals()[2], before[2], "{sql} waited");
    [0, 1].map(|at| totals()[at] - before[at])
}

async fn read_often(stage: &Stage, threads: std::ops::Range<i64>, times: usize) {
    let mut connection = stage.session(0).await.unwrap();
    for _ in 0..times {
        for thread in threads.clone() {
            connection.execute(VOTERS, &[Value::Int(thread)]).await.unwrap();
        }
        sleep(250 * MS).await;
        stage.assert_within_budget();
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_is_repeated_until_something_that_it_read_changes() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    assert_eq!(cost(&stage, &voters(1), "1,ann").await, [1, 0]);
    for (statement, rows, fills) in [
        ("INSERT INTO votes VALUES (2, 2); INSERT INTO users VALUES (3, 'cy')", "1,ann", 0),
        ("INSERT INTO votes VALUES (1, 2)", "1,ann 2,null", 1),
        ("INSERT INTO users VALUES (2, 'bo')", "1,ann 2,bo", 1),
        ("EVICT CACHE c (2)", "1,ann 2,bo", 0),
        ("EVICT CACHE c (1)", "1,ann 2,bo", 1),
        ("EVICT CACHE c", "1,ann 2,bo", 1),
        ("TRUNCATE votes", "", 1),
    ] {
        stage.run(statement).await;
        assert_eq!(cost(&stage, &voters(1), rows).await, [fills, 1 - fills], "{statement}");
        assert_eq!(cost(&stage, &voters(1), rows).await, [0, 1], "{statement}");
    }
    assert_eq!(stage.statistic(Statistic::Keys).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_gets_no_later_reply() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    let mut old = stage.session(0).await.unwrap();
    old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[]).await.unwrap();
    let before = old.execute(&voters(1), &[]).await.unwrap().rows;
    stage.run("UPDATE users SET name = 'bo'").await;
    for _ in 0..2 {
        stage.expect(&voters(1), "1,bo").await;
        assert_eq!(old.execute(&voters(1), &[]).await.unwrap().rows, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_key_becomes_resident_and_stays_so_while_its_readers_reassemble_it() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    read_often(&stage, 1..2, 33).await;
    assert_eq!(cost(&stage, &voters(1), "1,ann").await, [0, 0]);
    let mut fills = 0;
    for voter in 2..=200 {
        stage.run(&format!("UPDATE votes SET voter = {voter} WHERE thread = 1")).await;
        fills += cost(&stage, &voters(1), &format!("{voter},null")).await[0];
        stage.expect_resident(&voters(1), &format!("{voter},null")).await;
    }
    // Its circuit takes the changes in a few batches.
    assert!((190..199).contains(&fills), "{fills}");
    assert_eq!(stage.total(EVICTIONS), 0);
}

#[tokio::test(start_paused = true)]
async fn a_result_that_cannot_be_reassembled_is_answered_by_its_circuit() {
    let count = "SELECT count(*) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1 \
        AND length(repeat(u.name, v.voter)) > 0";
    let (stage, sql) = (thrifty(count, 8 << 20).await, count.replace("$1", "1"));
    for _ in 0..40 {
        stage.expect(&sql, "1").await;
        sleep(10 * MS).await;
    }
    stage.run("INSERT INTO users VALUES (900000, 'b'); INSERT INTO votes VALUES (1, 900000)").await;
    let fills = stage.total(DIRECT);
    stage.expect_resident(&sql, "2").await;
    assert_eq!(stage.total(DIRECT), fills);
    stage.run("DELETE FROM users WHERE id = 1").await;
    assert_eq!(cost(&stage, &sql, "1").await, [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_list_is_one_direct_fill() {
    let list = "SELECT thread FROM votes WHERE thread = ANY($1) ORDER BY thread";
    let (stage, sql) = (thrifty(list, 8 << 20).await, list.replace("$1", "'{3,1,NULL,2,3,0}'"));
    let upqueries = stage.total(UPQUERIES);
    assert_eq!(cost(&stage, &sql, "1 2 3").await, [1, 0]);
    assert_eq!(cost(&stage, &sql, "1 2 3").await, [0, 1]);
    assert_eq!(stage.total(UPQUERIES) - upqueries, 4);
}

#[tokio::test(start_paused = true)]
async fn memos_take_room_from_resident_results_only_if_their_keys_come_back() {
    let stage = thrifty(VOTERS, 256 << 10).await;
    for first in (1..500).step_by(25) {
        read_often(&stage, first..first + 25, 48).await;
    }
    let resident = stage.statistic(Statistic::Keys).await;
    for first in (1000..3000).step_by(100) {
        read_often(&stage, first..first + 100, 1).await;
    }
    assert!(resident > 200 && stage.statistic(Statistic::Keys).await >= resident, "{resident}");
    read_often(&stage, 600..850, 60).await;
    let fills = stage.total(DIRECT);
    read_often(&stage, 600..850, 1).await;
    assert_eq!(stage.total(DIRECT), fills);
    assert!(stage.statistic(Statistic::Keys).await < resident);
}

#[tokio::test(start_paused = true)]
async fn a_write_to_many_results_leaves_most_to_later_steps_and_no_reader_waits() {
    // A fill of this costs more than a step, but little enough that a reader does not mind.
    let sum = "SELECT sum(length(repeat(u.name, 1000))) FROM votes v JOIN users u ON u.id = v.voter \
        WHERE v.thread = $1";
    let (stage, of) = (thrifty(sum, 8 << 20).await, |it: u64| sum.replace("$1", &it.to_string()));
    stage.run("INSERT INTO users SELECT n, 'b' FROM generate_series(2, 30) n").await;
    stage.run("INSERT INTO votes SELECT t, v FROM generate_series(1, 100) t, generate_series(2, 30) v").await;
    for thread in (0..70).flat_map(|_| 1..=100) {
        stage.expect(&of(thread), "32000").await;
    }
    sleep(10 * MS).await;
    assert_eq!(stage.statistic(Statistic::Keys).await, 100);
    let fills_for_all = async |expected| {
        let mut fills = 0;
        for thread in 1..=100 {
            fills += cost(&stage, &of(thread), expected).await[0];
        }
        fills
    };
    stage.run("UPDATE users SET name = 'al' WHERE id = 1").await;
    let fills = fills_for_all("31000").await;
    assert!((50..100).contains(&fills), "{fills}");
    stage.run("UPDATE users SET name = 'a' WHERE id = 1").await;
    for other in 100..140 {
        stage.run(&format!("INSERT INTO users VALUES ({other}, 'c')")).await;
    }
    assert_eq!(fills_for_all("30000").await, 0);
}
