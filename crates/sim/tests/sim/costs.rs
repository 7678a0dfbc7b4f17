//! What misses cost, and what happens at the limits of memory and retention.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_sim::Layout;
use tributary_value::SqlState;

use crate::stage::{EVICTIONS, Stage, Statistic, UPQUERIES};

const COUNT: &str = "SELECT count(*) FROM votes WHERE thread = ";

#[tokio::test(start_paused = true)]
async fn a_miss_on_a_count_is_one_upquery_however_many_rows_it_counts() {
    let stage = Stage::new().await;
    stage.run(&format!("CREATE CACHE c AS {COUNT} $1")).await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(1, 50000) n").await;
    stage.run("INSERT INTO votes SELECT 2, n FROM generate_series(1, 10) n").await;
    assert_eq!(stage.cost_of_miss(&format!("{COUNT} 1"), "50000").await, 1);
    assert_eq!(stage.cost_of_miss(&format!("{COUNT} 2"), "10").await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_herd_on_an_evicted_key_makes_at_most_one_upquery_for_each_node() {
    let stage = &Stage::spread_out().await;
    stage.run(&format!("CREATE CACHE c AS {COUNT} $1")).await;
    for thread in 0..8 {
        stage.run(&format!("INSERT INTO votes VALUES ({thread}, 1); EVICT CACHE c")).await;
        let before = stage.total(UPQUERIES);
        let read = async |reader: usize| {
            sleep(Duration::from_millis(reader as u64 % 40)).await;
            assert_eq!(stage.on(reader % 3, &format!("{COUNT} {thread}")).await, "1");
        };
        join_all((0..1500).map(read)).await;
        assert!((1..=3).contains(&(stage.total(UPQUERIES) - before)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_too_large_to_keep_is_answered() {
    let stage = Stage::with_budget(64 << 10).await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(1, 20000) n").await;
    stage.run("CREATE CACHE c AS SELECT voter FROM votes WHERE thread = $1 ORDER BY voter").await;
    let voters: Vec<_> = (1..=20000).map(|voter| voter.to_string()).collect();
    for _ in 0..3 {
        stage
            .expect("SELECT voter FROM votes WHERE thread = 1 ORDER BY voter", &voters.join(" "))
            .await;
    }
    assert_eq!(stage.statistic(Statistic::Keys).await, 0);
    stage.assert_within_budget();
}

#[tokio::test(start_paused = true)]
async fn a_budget_of_two_mebibytes_serves_several_times_that() {
    let stage = Stage::with_budget(2 << 20).await;
    stage
        .run("INSERT INTO users SELECT n, repeat('x', 10000) FROM generate_series(0, 1999) n")
        .await;
    stage.run("CREATE CACHE c AS SELECT name FROM users WHERE id = $1").await;
    let name = |id: usize| format!("SELECT name FROM users WHERE id = {id}");
    for id in 0..2000 {
        for key in [id, id, id % 5] {
            assert_eq!(stage.on(id % 3, &name(key)).await.len(), 10000);
        }
        sleep(Duration::from_millis(1)).await;
        stage.assert_within_budget();
    }
    assert!(stage.total(EVICTIONS) > 0 && stage.statistic(Statistic::Bytes).await > 4 << 20);
    stage.run("UPDATE users SET name = 'y' WHERE id = 0").await;
    stage.expect_resident(&name(0), "y").await;
}

#[tokio::test(start_paused = true)]
async fn an_index_that_falls_past_retention_rebuilds_itself_and_its_cache() {
    let mut layout = Layout { nodes: 4, replicas: 1, ..Layout::default() };
    (layout.config.cluster.epochs.retained_bytes, layout.config.cluster.epochs.timeline_bytes) =
        (4096, 32 << 10);
    let stage = Stage::with(layout).await;
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes WHERE voter = $1").await;
    let sources = || Vec::from_iter(stage.fleet.node(0).unwrap().cluster.catalog().sources.clone());
    let last_id = || stage.fleet.node(0).unwrap().cluster.catalog().last_id;
    let (before, first_id, mut counts) = (sources(), last_id(), [0; 20]);
    stage.fleet.kill(3);
    sleep(Duration::from_secs(2)).await;
    for thread in 0..600 {
        let voter = thread % counts.len();
        match stage.try_on(0, &format!("INSERT INTO votes VALUES ({thread}, {voter})")).await {
            Ok(_) => counts[voter] += 1,
            Err(error) => assert_eq!(error.state, SqlState::REFUSED),
        }
        sleep(Duration::from_millis(50)).await;
    }
    stage.fleet.boot(3);
    sleep(Duration::from_secs(10)).await;
    assert!(last_id() > first_id, "no spare was built");
    assert_eq!(sources(), before);
    for (voter, count) in counts.iter().enumerate() {
        let sql = format!("SELECT count(*) FROM votes WHERE voter = {voter}");
        stage.run(&sql).await;
        stage.expect_resident(&sql, &count.to_string()).await;
    }
}
