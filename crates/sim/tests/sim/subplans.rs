//! Keys that show the same subquery hold it once.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tributary_host::Bug;
use tributary_sim::Layout;

use crate::stage::{Stage, Statistic, UPQUERIES};

const MS: Duration = Duration::from_millis(1);

/// No shard keeps these products, since they may overflow. The first holds every one, and the second only reads them.
#[tokio::test(start_paused = true)]
async fn a_subquery_that_many_keys_show_is_read_held_and_stepped_once() {
    share("2 * count(DISTINCT v.voter::float8 * v.thread)", 10_000).await;
    share("max(v.voter::float8 * v.thread)", 1000).await;
}

async fn share(value: &str, least_bytes: u64) {
    let query = format!(
        "SELECT (SELECT {value} FROM votes v WHERE v.thread = t.author) FROM threads t WHERE t.id = $1"
    );
    let best = |thread: i32| query.replace("$1", &thread.to_string());
    let stage = Stage::with(Layout { nodes: 1, replicas: 1, ..Layout::default() }).await;
    stage.run("INSERT INTO threads SELECT n, 2, 0 FROM generate_series(1, 200) n").await;
    stage.run("INSERT INTO votes SELECT 2, n FROM generate_series(1, 3000) n").await;
    stage.run(&format!("CREATE CACHE c AS {query}")).await;
    stage.expect(&best(1), "6000").await;
    let one = stage.statistic(Statistic::Bytes).await;
    stage.expect(&best(2), "6000").await;
    let two = stage.statistic(Statistic::Bytes).await;
    for thread in 3..=200 {
        assert_eq!(stage.cost_of_miss(&best(thread), "6000").await, 1);
    }
    let all = stage.statistic(Statistic::Bytes).await;
    assert!(one > least_bytes && two > 2 * one && all < two + 200 * 800, "{one} {two} {all}");
    for voter in (2995..=3000).rev() {
        stage.run(&format!("DELETE FROM votes WHERE thread = 2 AND voter = {voter}")).await;
        let upqueries = stage.total(UPQUERIES);
        for thread in 1..=200 {
            stage.expect_resident(&best(thread), &(2 * voter - 2).to_string()).await;
        }
        assert_eq!(stage.total(UPQUERIES), upqueries);
    }
    for thread in 1..=200 {
        stage.run(&format!("EVICT CACHE c ({thread})")).await;
        sleep(20 * MS).await;
    }
    sleep(1000 * MS).await;
    stage.expect_empty().await;
}

/// Results are parked, evicted and filled at different epochs, over subplans that read ever other keys.
async fn share_at_different_epochs(bug: Option<Bug>) {
    const QUERY: &str = "SELECT f.followee, \
        (SELECT max(t.score * v.voter + $2) FROM votes v JOIN threads t ON t.id = v.voter WHERE v.thread = f.followee), \
        (SELECT v.voter FROM votes v JOIN threads t ON t.id = v.voter \
            WHERE v.thread = f.followee AND t.score * 2 > v.voter ORDER BY v.voter LIMIT 1) \
        FROM follows f WHERE f.follower = $1 ORDER BY 1";
    for (seed, eager_results, memory) in [(1, 0, 8 << 20), (2, 24, 8 << 20), (3, 1, 48 << 10)] {
        let (mut layout, mut rng) = (Layout::default(), SmallRng::seed_from_u64(seed));
        (layout.config.eager_results, layout.config.cache_memory) = (eager_results, memory);
        layout.config.thresholds.least_shared = 0;
        let stage = &Stage::spread_out_from(layout).await;
        bug.inspect(|bug| stage.fleet.nodes().iter().for_each(|node| node.host.plant(*bug)));
        stage.run("INSERT INTO threads SELECT n, 0, n FROM generate_series(0, 11) n").await;
        stage.run(&format!("CREATE CACHE c AS {QUERY}")).await;
        for _ in 0..250 {
            let [user, thread, voter, score] = [9, 2, 12, 9].map(|end| rng.random_range(0..end));
            let write = match rng.random_range(0..9) {
                0 | 1 => {
                    format!("INSERT INTO follows VALUES ({user}, {thread}) ON CONFLICT DO NOTHING")
                }
                2 => format!("DELETE FROM follows WHERE follower = {user} AND followee = {thread}"),
                3 | 4 => {
                    format!("INSERT INTO votes VALUES ({thread}, {voter}) ON CONFLICT DO NOTHING")
                }
                5 => format!("DELETE FROM votes WHERE thread = {thread} AND voter = {voter}"),
                6 => format!("EVICT CACHE c ({user}, {thread})"),
                _ => format!("UPDATE threads SET score = {score} WHERE id = {voter}"),
            };
            stage.run(&write).await;
            let check = async |[user, extra, node]: [usize; 3]| {
                let sql = QUERY.replace("$1", &user.to_string()).replace("$2", &extra.to_string());
                let uncached =
                    stage.run(&sql.replace("ORDER BY 1", "AND f.followee >= 0 ORDER BY 1")).await;
                assert_eq!(
                    stage.on(node, &sql).await,
                    uncached,
                    "a wrong answer in seed {seed}, after {write}"
                );
            };
            join_all([(); 3].map(|()| check([9, 2, 3].map(|end| rng.random_range(0..end))))).await;
            stage.assert_within_budget();
        }
        assert_eq!(stage.total("tributary_inconsistent_results_total"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn results_at_different_epochs_share_subplans_and_are_right() {
    share_at_different_epochs(None).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a wrong answer")]
async fn a_shared_subplan_that_goes_stale_is_caught() {
    share_at_different_epochs(Some(Bug::SubplanGoesStale)).await;
}
