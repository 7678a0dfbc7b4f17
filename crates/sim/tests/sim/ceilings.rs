//! Results that grow keep to the limits by which they were let in.

use std::time::Duration;

use tokio::time::sleep;
use tributary_sim::Layout;

use crate::stage::{Stage, Statistic};

const BUDGET: usize = 2 << 20;

async fn lone_node() -> Stage {
    let mut layout = Layout { nodes: 1, replicas: 1, ..Layout::default() };
    layout.config.cache_memory = BUDGET;
    // So that an excess lasts long enough to be seen.
    layout.config.thresholds.between_slices = Duration::from_millis(5);
    layout.config.thresholds.keeping_burst = Duration::MAX;
    Stage::with(layout).await
}

#[tokio::test(start_paused = true)]
async fn a_subquery_that_grows_is_given_up_at_its_share_whether_or_not_keys_share_it() {
    const QUERY: &str = "SELECT (SELECT count(DISTINCT v.voter::float8 * v.thread) FROM votes v
        WHERE v.thread = t.author) FROM threads t WHERE t.id = $1";
    for keys in [1, 2] {
        let stage = lone_node().await;
        stage.run("INSERT INTO threads VALUES (1, 2, 0), (2, 2, 0)").await;
        stage.run(&format!("CREATE CACHE c AS {QUERY}")).await;
        let mut most = 0;
        for votes in (200..=12_000).step_by(200) {
            let voters = format!("generate_series({votes} - 199, {votes})");
            stage.run(&format!("INSERT INTO votes SELECT 2, {voters}")).await;
            for key in (1..=keys).cycle().take(6) {
                stage.expect(&QUERY.replace("$1", &key.to_string()), &votes.to_string()).await;
            }
            most = most.max(stage.statistic(Statistic::Bytes).await as usize);
        }
        // The first key to come keeps an instance of its own.
        assert!((BUDGET / 8..keys * BUDGET / 4 + 4096).contains(&most), "{most} for {keys}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_to_every_result_does_not_take_them_past_the_budget() {
    const QUERY: &str = "SELECT id, body FROM inbox WHERE owner = $1 ORDER BY id DESC LIMIT 20";
    let stage = lone_node().await;
    stage.run("CREATE TABLE inbox (owner int, id int, body text, PRIMARY KEY (owner, id))").await;
    stage.run(&format!("CREATE CACHE c AS {QUERY}")).await;
    stage.run("INSERT INTO inbox SELECT n, 0, 'x' FROM generate_series(1, 3000) n").await;
    for owner in (1..=3000).flat_map(|owner| [owner; 2]) {
        stage.run(&QUERY.replace("$1", &owner.to_string())).await;
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_millis(50)).await;
    assert!(stage.total("tributary_cache_bytes") as usize > BUDGET * 3 / 4);
    let write = "INSERT INTO inbox SELECT n, 1, repeat('y', 400) FROM generate_series(1, 3000) n";
    let watch = async {
        for _ in 0..1000 {
            stage.assert_within_budget();
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::join!(biased; stage.run(write), watch);
    assert!(stage.statistic(Statistic::Keys).await > 500);
    assert!(stage.run(&QUERY.replace("$1", "7")).await.contains("yyy"));
}
