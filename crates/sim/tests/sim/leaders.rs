//! Caches that show a few rows of many hold only those, and some in reserve.

use crate::stage::{Stage, Statistic};

#[tokio::test(start_paused = true)]
async fn first_rows_take_little_memory_and_outlast_their_reserve() {
    for query in [
        "SELECT DISTINCT ON (author) author, id FROM threads WHERE id > 0 ORDER BY author, score DESC, id",
        "SELECT author, max(score), min(-score) FROM threads WHERE id > 0 GROUP BY 1 ORDER BY 1",
        "SELECT id FROM threads WHERE id > 0 ORDER BY ln(score) + author DESC, id LIMIT 5",
    ] {
        let stage = Stage::new().await;
        stage.run("INSERT INTO threads SELECT n, n % 3, n FROM generate_series(1, 20000) n").await;
        stage.run(&format!("CREATE CACHE first AS {query}")).await;
        let uncached = query.replace("id > 0", "id >= 1");
        for change in [
            "DELETE FROM threads WHERE id = 20000",
            "DELETE FROM threads WHERE score > 19990",
            "DELETE FROM threads WHERE score > 18000",
            "UPDATE threads SET score = score + 30000 WHERE id < 1500",
            "UPDATE threads SET score = 1 WHERE score > 30100",
            "DELETE FROM threads WHERE author = 2",
        ] {
            stage.run(change).await;
            assert_eq!(
                stage.run(query).await,
                stage.run(&uncached).await,
                "{query} after {change}"
            );
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            let (keys, bytes) =
                (stage.statistic(Statistic::Keys).await, stage.statistic(Statistic::Bytes).await);
            assert!(keys > 0 && bytes / keys < 32 << 10, "{query}: {bytes} bytes after {change}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_whose_key_cannot_stay_says_so_and_why() {
    const QUERY: &str = "SELECT count(DISTINCT score) FROM threads";
    const STATE: &str = "SELECT state, warning FROM tributary.caches";
    let stage = Stage::with_budget(1 << 20).await;
    stage.run("INSERT INTO threads SELECT n, 0, n FROM generate_series(1, 20000) n").await;
    stage.run(&format!("CREATE CACHE scores AS {QUERY}")).await;
    assert_eq!(stage.run(STATE).await, "ready,null");
    stage.expect(QUERY, "20000").await;
    let state = stage.run(STATE).await;
    let words = ["oversized,", "--cache-memory", "every row of threads"];
    assert!(words.iter().all(|it| state.contains(it)), "{state}");

    stage.run("DELETE FROM threads WHERE id > 10").await;
    tokio::time::sleep(std::time::Duration::from_secs(70)).await;
    stage.expect(QUERY, "10").await;
    stage.expect_resident(QUERY, "10").await;
    assert_eq!(stage.run(STATE).await, "ready,null");
}
