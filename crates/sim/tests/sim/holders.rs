//! Beside a lost shard, a key that is resident on any node is answered through every node.

use std::time::Duration;

use tokio::time::sleep;
use tributary_sim::Layout;

use crate::pools::MS;
use crate::stage::Stage;

/// Each shard is on one node, and no node keeps another's rows.
fn layout() -> Layout {
    let mut layout = Layout { nodes: 6, ..Layout::default() };
    layout.config.lookup_memory = 0;
    layout
}

async fn lose_a_shard(stage: &Stage) {
    stage.fleet.kill(5);
    sleep(5000 * MS).await;
}

async fn keep_on(stage: &Stage, node: usize, queries: &[String]) {
    for query in (0..40).flat_map(|_| queries) {
        stage.on(node, query).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keys_and_lists_are_answered_by_whichever_nodes_have_them() {
    for keeping_burst in [Duration::ZERO, Duration::MAX] {
        let mut layout = layout();
        layout.config.thresholds.keeping_burst = keeping_burst;
        let stage = Stage::spread_out_from(layout).await;
        let of = |list: &str| {
            format!("SELECT voter FROM votes WHERE thread IN ({list}) ORDER BY voter DESC")
        };
        stage.run("INSERT INTO votes SELECT t, t FROM generate_series(0, 59) t").await;
        stage.run(&format!("CREATE CACHE c AS {}", of("$1"))).await;
        let keys = Vec::from_iter((0..60).rev().map(|key| key.to_string()));
        let queries = Vec::from_iter(keys.iter().map(|key| of(key)));
        keep_on(&stage, 1, &queries[..15]).await;
        keep_on(&stage, 2, &queries[15..30]).await;
        lose_a_shard(&stage).await;
        stage.expect(&of(&keys[..30].join(",")), &keys[..30].join(" ")).await;
        for key in &keys[..30] {
            stage.expect(&of(key), key).await;
        }
        assert!(stage.try_on(0, &of(&keys[30..].join(","))).await.is_err(), "no shard is lost");
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_is_sent_however_large_it_is_if_its_reader_cannot_fill_it() {
    let stage = Stage::spread_out_from(layout()).await;
    let query = "SELECT repeat(max(name), 5000000) FROM users";
    stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(1, 60) n").await;
    stage.run(&format!("CREATE CACHE c AS {query}")).await;
    for _ in 0..4 {
        stage.on(1, query).await;
        sleep(600 * MS).await;
    }
    lose_a_shard(&stage).await;
    for node in 0..5 {
        assert_eq!(stage.on(node, query).await.len(), 5_000_000);
    }
}

/// The more results there are, the more of them are in a crowd.
#[tokio::test(start_paused = true)]
async fn results_that_nobody_reads_take_their_changes_while_they_can() {
    let mut layout = layout();
    layout.config.thresholds.routes_per_eager = 1;
    layout.config.eager_results = 8;
    let stage = Stage::spread_out_from(layout).await;
    let query = "SELECT max(u.name) FROM follows f JOIN votes v ON v.thread = f.followee \
        JOIN users u ON u.id = v.voter WHERE f.follower = $1";
    let rows = "INSERT INTO users SELECT n, 'u' || n FROM generate_series(10, 49) n;
        INSERT INTO follows SELECT n, 1 FROM generate_series(1, 30) n";
    stage.run(&format!("{rows}; CREATE CACHE c AS {query}")).await;
    let queries = Vec::from_iter((1..=30).map(|key| query.replace("$1", &key.to_string())));
    for query in (0..16).flat_map(|_| &queries) {
        stage.run(query).await;
    }
    sleep(3000 * MS).await;
    for first in (10..50).step_by(8) {
        let voters = format!("generate_series({first}, {first} + 7) n");
        stage.run(&format!("INSERT INTO votes SELECT 1, n FROM {voters}")).await;
    }
    sleep(2000 * MS).await;
    lose_a_shard(&stage).await;
    for query in &queries {
        assert_eq!(stage.run(query).await, "u49");
    }
}
