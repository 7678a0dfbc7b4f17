//! Cached trees and ranks: at their limits, and while a node is down.

use crate::stage::{Stage, Statistic};

const ANCESTORS: &str = "WITH RECURSIVE up AS (SELECT id, author FROM threads WHERE id = $1
    UNION ALL SELECT t.id, t.author FROM up JOIN threads t ON t.id = up.author) SELECT";
const RANK: &str =
    "SELECT n FROM (SELECT id, rank() OVER (ORDER BY score DESC) n FROM threads) r WHERE id = $1";

#[tokio::test(start_paused = true)]
async fn a_recursion_that_is_too_deep_or_endless_is_left_to_the_executor() {
    let stage = Stage::new().await;
    let (all, some) =
        (format!("{ANCESTORS} count(*) FROM up"), format!("{ANCESTORS} id FROM up LIMIT 4"));
    stage.run("INSERT INTO threads SELECT n, n - 1, 0 FROM generate_series(1, 1100) n").await;
    stage.run(&format!("CREATE CACHE every AS {all}; CREATE CACHE few AS {some}")).await;
    stage.expect(&all.replace("$1", "1100"), "1100").await;
    let [all, some] = [all, some].map(|it| it.replace("$1", "3"));
    stage.expect(&all, "3").await;
    stage.expect(&some, "3 2 1").await;

    stage.run("UPDATE threads SET author = 3 WHERE id = 1").await;
    stage.expect(&some, "3 2 1 3").await;
    assert_eq!(stage.try_on(0, &all).await.unwrap_err().state.as_str(), "54000");
    stage.run("UPDATE threads SET author = 0 WHERE id = 2").await;
    stage.expect(&all, "2").await;
}

#[tokio::test(start_paused = true)]
async fn trees_and_ranks_stay_current_while_a_node_is_down() {
    let stage = Stage::new().await;
    let best = "SELECT id FROM (SELECT id, rank() OVER (ORDER BY score DESC) n FROM threads
        WHERE author = $1) r WHERE n <= 2 ORDER BY id";
    let queries = [format!("{ANCESTORS} id FROM up"), best.into(), RANK.into()];
    stage.run("INSERT INTO threads SELECT n, n / 4, n * 100 FROM generate_series(1, 400) n").await;
    for (number, query) in queries.iter().enumerate() {
        stage.run(&format!("CREATE CACHE c{number} AS {query}")).await;
    }
    let expect = async |answers: [&str; 3]| {
        for (query, answer) in queries.iter().zip(answers) {
            stage.expect(&query.replace("$1", "20"), answer).await;
        }
    };
    expect(["20 5 1", "82 83", "381"]).await;
    stage.fleet.kill(2);
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    stage.run("UPDATE threads SET author = 9, score = 8200 WHERE id IN (5, 81)").await;
    expect(["20 5 9 2", "82 83", "382"]).await;
    stage.run("UPDATE threads SET score = 8200 WHERE id IN (20, 80)").await;
    stage.fleet.boot(2);
    stage.fleet.until_healthy().await;
    expect(["20 5 9 2", "80 82 83", "319"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_rank_takes_under_a_kilobyte_on_a_quiet_node() {
    let stage = Stage::new().await;
    stage.run("INSERT INTO threads SELECT n, 0, n * 7 FROM generate_series(1, 3000) n").await;
    stage.run(&format!("CREATE CACHE ranks AS {RANK}")).await;
    for round in 0..4 {
        for id in (100..3000).step_by(300) {
            let rank = stage.run(&RANK.replace("$1", &id.to_string())).await;
            assert_eq!(rank, (3001 - id + round).to_string());
        }
        stage.run(&format!("UPDATE threads SET score = 99999 WHERE id = {round} + 1")).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    let (keys, bytes) =
        (stage.statistic(Statistic::Keys).await, stage.statistic(Statistic::Bytes).await);
    assert!(keys >= 10 && bytes < 1000 * keys, "{bytes} bytes for {keys} keys");
}
