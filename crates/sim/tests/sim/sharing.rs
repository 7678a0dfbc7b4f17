//! Caches on a table with many indexes share one for each key, and get their own once they are read.

use std::time::Duration;

use tokio::time::sleep;

use crate::stage::{MISSES, Stage};

const STATES: usize = 10;
const SHAPES: [&str; 5] = [
    "SELECT id, b FROM items WHERE a = $1 AND state = # ORDER BY b DESC, id LIMIT 3",
    "SELECT id FROM items WHERE a = $1 AND state = # AND c > 2 ORDER BY c, id LIMIT 4 OFFSET 1",
    "SELECT id, a FROM items WHERE b = $1 AND state <> # ORDER BY id",
    "SELECT max(c) FROM items WHERE b = $1 AND state = #",
    "SELECT i.id, u.name FROM items i JOIN users u ON u.id = i.c
     WHERE i.b = $1 AND i.state = # ORDER BY i.a, i.id LIMIT 2",
];

fn queries() -> Vec<String> {
    (0..STATES).flat_map(|state| SHAPES.map(|it| it.replace('#', &state.to_string()))).collect()
}

async fn crowded() -> Stage {
    let stage = Stage::new().await;
    let columns = "id int PRIMARY KEY, state int, a int, b int, c int, unread text";
    stage.run(&format!("CREATE TABLE items ({columns})")).await;
    let rows = "SELECT n, n % 11, n % 3, n % 4, nullif(n % 7, 0) FROM generate_series(1, 600) n";
    stage.run(&format!("INSERT INTO items {rows}")).await;
    stage.run("INSERT INTO users SELECT n, 'u' || n FROM generate_series(2, 6) n").await;
    for (at, query) in queries().iter().enumerate() {
        stage.run(&format!("CREATE CACHE c{at} AS {query}")).await;
    }
    stage
}

fn indexes(stage: &Stage) -> usize {
    let catalog = stage.fleet.node(0).unwrap().cluster.catalog();
    let sources = catalog.sources.values();
    sources.filter(|it| it.definition.kind == tributary_schema::SourceKind::Index).count()
}

/// Through its cache, against the same in a form that no cache matches.
async fn check(stage: &Stage, query: &str, key: usize) {
    let sql = query.replace("$1", &key.to_string());
    let scans = || stage.total("tributary_uncached_scans_total");
    let expected = stage.run(&sql.replace(" AND ", " AND abs(a) >= 0 AND ")).await;
    let before = scans();
    stage.expect(&sql, &expected).await;
    assert_eq!(scans(), before, "{sql} was read uncached");
}

#[tokio::test(start_paused = true)]
async fn caches_that_nobody_reads_add_one_index_for_each_key() {
    let stage = crowded().await;
    sleep(Duration::from_secs(5)).await;
    // A `max` is the first entry of an index in its order, so the last seven of those have their own too.
    assert_eq!(indexes(&stage), 16 + 2 + 7);
    let catalog = stage.fleet.node(0).unwrap().cluster.catalog();
    let unread = tributary_value::Expr::Column(5);
    assert!(catalog.sources.values().all(|it| !it.definition.columns.contains(&unread)));
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_is_read_gets_its_own_index_and_is_right_throughout() {
    let (stage, queries) = (crowded().await, queries());
    let (shared, misses) = (indexes(&stage), stage.total(MISSES));
    check(&stage, &queries[45], 1).await;
    assert!(stage.total(MISSES) > misses);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(indexes(&stage), shared + 1);

    for turn in 0..3 * queries.len() {
        let change = format!("state = (state + 1) % 11, c = {turn} % 8 WHERE id % 9 = {turn} % 9");
        stage.on(turn % 3, &format!("UPDATE items SET {change}")).await;
        // So that each is read before, during and after its move.
        for back in [0, 1, 4, 9] {
            check(&stage, &queries[(turn + back) % queries.len()], turn % 3).await;
        }
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(5)).await;
    let catalog = stage.fleet.node(0).unwrap().cluster.catalog();
    assert_eq!(
        indexes(&stage),
        queries.len(),
        "the shared ones are gone, and no other is left over"
    );
    sleep(Duration::from_secs(5)).await;
    assert_eq!(stage.fleet.node(0).unwrap().cluster.catalog().version, catalog.version);
}

#[tokio::test(start_paused = true)]
async fn a_table_can_be_altered_and_dropped_while_an_index_is_being_built() {
    let (stage, queries) = (crowded().await, queries());
    let shared = indexes(&stage);
    check(&stage, &queries[45], 1).await;
    while indexes(&stage) == shared {
        sleep(Duration::from_millis(1)).await;
    }
    stage.run("ALTER TABLE items DROP COLUMN unread").await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(indexes(&stage), shared + 1);
    check(&stage, &queries[40], 1).await;
    while indexes(&stage) == shared + 1 {
        sleep(Duration::from_millis(1)).await;
    }
    stage.run("BEGIN; DROP TABLE items CASCADE; COMMIT").await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(indexes(&stage), 0);
}

#[tokio::test(start_paused = true)]
async fn caches_whose_key_is_a_flag_do_not_share() {
    let stage = crowded().await;
    stage.run("ALTER TABLE items ADD is_open bool").await;
    for state in 0..3 {
        let before = indexes(&stage);
        let query = format!("SELECT id FROM items WHERE is_open = $1 AND state = {state}");
        stage.run(&format!("CREATE CACHE open{state} AS {query}")).await;
        assert_eq!(indexes(&stage), before + 1);
    }
}
