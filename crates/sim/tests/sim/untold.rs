//! A write that is too much to derive takes only the keys that it touches out of memory.

use std::time::Duration;

use tokio::time::sleep;
use tributary_sim::Layout;

use crate::stage::{EVICTIONS, Stage};

const MS: Duration = Duration::from_millis(1);

/// Reads until the key is resident, and once more from memory.
async fn warm(stage: &Stage, sql: &str, expected: &str) {
    for _ in 0..60 {
        stage.expect(sql, expected).await;
        sleep(MS).await;
    }
    stage.expect_resident(sql, expected).await;
}

/// With the real limits. By `author`, the source is an index, and by `board` it is stored with its rows.
#[tokio::test(start_paused = true)]
async fn a_row_that_is_too_much_for_a_cache_leaves_its_other_keys_resident() {
    let order = (0..80).map(|n| format!("coalesce(nullif(body, '{n}'), '')"));
    let order = Vec::from_iter(order).join(", ");
    for column in ["author", "board"] {
        let of = |key| {
            format!("SELECT id FROM posts WHERE {column} = {key} ORDER BY {order}, id LIMIT 5")
        };
        let layout = Layout { nodes: 1, replicas: 1, shards: 1, ..Layout::default() };
        let stage = Stage::without_tables(layout).await;
        stage.run("CREATE TABLE posts (board int, id int, author int, body text, PRIMARY KEY (board, id))").await;
        stage.run("INSERT INTO posts VALUES (1, 1, 1, 'b'), (2, 2, 2, 'b')").await;
        stage.run(&format!("CREATE CACHE c AS {}", of("$1"))).await;
        warm(&stage, &of("1"), "1").await;
        stage.run("INSERT INTO posts VALUES (9, 9, 9, repeat('x', 8000000))").await;
        sleep(1000 * MS).await;
        stage.expect_resident(&of("1"), "1").await;
        stage.run("INSERT INTO posts VALUES (1, 3, 1, 'a'), (2, 4, 2, 'a')").await;
        stage.expect_resident(&of("1"), "3 1").await;
        stage.expect(&of("2"), "4 2").await;

        stage.run("UPDATE posts SET body = 'c' WHERE board = 9 AND id = 9").await;
        sleep(5000 * MS).await;
        stage.expect_resident(&of("1"), "3 1").await;
        warm(&stage, &of("9"), "9").await;
        assert_eq!(stage.total(EVICTIONS), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_too_much_for_a_filter_leaves_other_keys_resident() {
    let query = format!("SELECT count(*) FROM posts WHERE thread = $1 AND {}", costly_filter());
    assert_eq!(evictions_by_a_huge_post(&query).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_too_much_for_a_tally_that_orders_a_cache_leaves_its_other_keys_resident() {
    let count = format!("SELECT count(*) FROM posts WHERE thread = t.id AND {}", costly_filter());
    let query =
        format!("SELECT id FROM threads t WHERE author = $1 ORDER BY ({count}), id LIMIT 5");
    assert!(evictions_by_a_huge_post(&query).await == 0, "keys were evicted");
}

fn costly_filter() -> String {
    let conditions = (0..80).map(|n| format!("coalesce(nullif(body, '{n}'), '') >= body"));
    Vec::from_iter(conditions).join(" AND ")
}

/// The query gives 1 for key 1, and the post is another's.
async fn evictions_by_a_huge_post(query: &str) -> u64 {
    let stage = Stage::with(Layout { nodes: 1, replicas: 1, shards: 1, ..Layout::default() }).await;
    stage.run("CREATE TABLE posts (thread int, id int, body text, PRIMARY KEY (thread, id))").await;
    stage.run("INSERT INTO threads VALUES (1, 1, 0), (9, 9, 0)").await;
    stage.run("INSERT INTO posts VALUES (1, 1, 'a')").await;
    stage.run(&format!("CREATE CACHE c AS {query}")).await;
    warm(&stage, &query.replace("$1", "1"), "1").await;
    stage.run("INSERT INTO posts VALUES (9, 9, repeat('x', 30000000))").await;
    sleep(1000 * MS).await;
    stage.expect_resident(&query.replace("$1", "1"), "1").await;
    stage.run("DELETE FROM posts WHERE thread = 9 AND id = 9").await;
    sleep(5000 * MS).await;
    stage.expect_resident(&query.replace("$1", "1"), "1").await;
    let ninth = query.replace("$1", "9");
    warm(&stage, &ninth, &stage.run(&ninth).await).await;
    stage.total(EVICTIONS)
}

/// One of each kind of source, with its answers for key 1, and for key 2 before and after the write.
const QUERIES: [(&str, [&str; 3]); 5] = [
    ("SELECT b FROM t WHERE a = $1 ORDER BY b LIMIT 2", ["1", "2", "0 2"]),
    ("SELECT b FROM t WHERE a = $1 ORDER BY d, b LIMIT 2", ["1", "2", "2 0"]),
    ("SELECT sum(d) FROM t WHERE a = $1", ["1", "2", "9"]),
    ("SELECT b FROM t WHERE c = $1 ORDER BY d, b LIMIT 2", ["1", "2", "2 0"]),
    ("SELECT sum(d) FROM t WHERE c = $1", ["1", "2", "9"]),
];

/// The keys get notices, are listed, or have to be asked for. With several shards, the write is prepared.
#[tokio::test(start_paused = true)]
async fn a_write_of_too_many_rows_evicts_only_the_keys_that_it_touches() {
    for (shards, noticed, listed) in [(1, 1024, 0), (3, 1024, 0), (3, 10, 1 << 20), (3, 10, 10)] {
        let mut layout = Layout { shards, ..Layout::default() };
        let naming = &mut layout.config.cluster.epochs.naming;
        (naming.noticed, naming.listed, naming.derived) = (noticed, listed, 20_000);
        let stage = Stage::without_tables(layout).await;
        stage.run("CREATE TABLE t (a int, b int, c int, d int, PRIMARY KEY (a, b))").await;
        stage.run("INSERT INTO t VALUES (1, 1, 1, 1), (2, 2, 2, 2)").await;
        for (n, (query, [one, two, _])) in QUERIES.iter().enumerate() {
            stage.run(&format!("CREATE CACHE c{n} AS {query}")).await;
            warm(&stage, &query.replace("$1", "1"), one).await;
            warm(&stage, &query.replace("$1", "2"), two).await;
        }
        let mut old = stage.session(0).await.unwrap();
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", &[]).await.unwrap();
        old.execute("SELECT count(*) FROM t", &[]).await.unwrap();

        stage.run("INSERT INTO t SELECT n, 0, n, 7 FROM generate_series(2, 900) n").await;
        for _ in 0..30 {
            for (query, [one, two, later]) in QUERIES {
                stage.expect_resident(&query.replace("$1", "1"), one).await;
                stage.expect(&query.replace("$1", "2"), later).await;
                let answer = old.execute(&query.replace("$1", "2"), &[]).await.unwrap();
                assert_eq!(format!("{:?}", answer.rows), format!("[[Int({two})]]"));
            }
            sleep(50 * MS).await;
        }
        for (query, [.., later]) in QUERIES {
            warm(&stage, &query.replace("$1", "2"), later).await;
        }
    }
}

/// With several shards, one empties a range and the others delete row by row.
#[tokio::test(start_paused = true)]
async fn a_large_truncation_evicts_only_the_keys_that_it_touches() {
    const SHOWN: &str = "SELECT id, (SELECT count(*) FROM t WHERE c = h.id) FROM threads h WHERE author = $1 ORDER BY id";
    for shards in [1, 4] {
        let stage = Stage::with(Layout { shards, ..Layout::default() }).await;
        stage.run("CREATE TABLE t (a int, b int, c int, d int, PRIMARY KEY (a, b))").await;
        stage.run("INSERT INTO t SELECT 9, n, 100 + n, 0 FROM generate_series(1, 20000) n").await;
        stage.run("INSERT INTO t VALUES (2, 2, 2, 2), (3, 3, 3, 3), (9, 0, 9, 9)").await;
        stage
            .run("INSERT INTO threads VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0), (4, 4, 0), (9, 9, 0)")
            .await;
        let queries = Vec::from_iter(QUERIES.iter().map(|it| it.0).chain([SHOWN]));
        let of = |query: &str, key: i32| query.replace("$1", &key.to_string());
        let mut unchanged = Vec::new();
        for (n, query) in queries.iter().enumerate() {
            stage.run(&format!("CREATE CACHE c{n} AS {query}")).await;
            for key in [1, 2, 3, 4, 9] {
                warm(&stage, &of(query, key), &stage.run(&of(query, key)).await).await;
            }
            unchanged.push(stage.run(&of(query, 1)).await);
        }
        stage
            .run("BEGIN; TRUNCATE t; INSERT INTO t VALUES (3, 5, 3, 5), (4, 5, 4, 5); COMMIT")
            .await;
        for _ in 0..20 {
            for (query, unchanged) in queries.iter().zip(&unchanged) {
                stage.expect_resident(&of(query, 1), unchanged).await;
                for (key, has_row) in [(2, false), (3, true), (4, true), (9, false)] {
                    let expected = match (*query == SHOWN, has_row) {
                        (true, _) => format!("{key},{}", u8::from(has_row)),
                        (false, true) => "5".into(),
                        (false, false) => unchanged.clone(),
                    };
                    stage.expect(&of(query, key), &expected).await;
                }
            }
            sleep(50 * MS).await;
        }
        for query in &queries[..QUERIES.len()] {
            warm(&stage, &of(query, 3), "5").await;
        }
    }
}

/// No row of the table is read, as if it were huge. One count has a cell by then, and one cache is ordered by the counts.
#[tokio::test(start_paused = true)]
async fn a_truncation_that_names_no_keys_evicts_none() {
    const SHOWN: &str = "SELECT (SELECT count(*) FROM t WHERE c = h.id) FROM threads h WHERE author = $1 ORDER BY id";
    const RANKED: &str = "SELECT id FROM threads h WHERE author = $1 \
        ORDER BY (SELECT count(*) FROM t WHERE a = h.id) DESC, id LIMIT 2";
    for shards in [1, 4] {
        let mut layout = Layout { shards, ..Layout::default() };
        let naming = &mut layout.config.cluster.epochs.naming;
        (naming.small_table, naming.wiped) = (0, 0);
        let stage = Stage::with(layout).await;
        stage.run("CREATE TABLE t (a int, b int, c int, d int, PRIMARY KEY (a, b))").await;
        stage.run("INSERT INTO threads VALUES (1, 2, 0), (2, 2, 0)").await;
        let queries = Vec::from_iter(QUERIES.iter().map(|it| it.0).chain([SHOWN, RANKED]));
        let mut empty = Vec::new();
        for (n, query) in queries.iter().enumerate() {
            stage.run(&format!("CREATE CACHE c{n} AS {query}")).await;
            empty.push(stage.run(&query.replace("$1", "2")).await);
            warm(&stage, &query.replace("$1", "2"), &empty[n]).await;
        }
        for _ in 0..2 {
            stage.run("INSERT INTO t VALUES (2, 5, 2, 5)").await;
            for (query, full) in queries.iter().zip(["5", "5", "5", "5", "5", "0 1", "2 1"]) {
                warm(&stage, &query.replace("$1", "2"), full).await;
            }
            stage.run("TRUNCATE t").await;
            for (query, empty) in queries.iter().zip(&empty) {
                stage.expect(&query.replace("$1", "2"), empty).await;
            }
            sleep(3000 * MS).await;
            for (query, empty) in queries.iter().zip(&empty) {
                stage.expect(&query.replace("$1", "2"), empty).await;
                sleep(50 * MS).await;
                stage.expect_resident(&query.replace("$1", "2"), empty).await;
            }
        }
        assert_eq!(stage.total(EVICTIONS), 0, "on {shards} shards");
    }
}
