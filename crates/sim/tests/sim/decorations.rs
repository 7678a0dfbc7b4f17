//! Decorations that stand for more than a lookup: an inner join, and the first row of a key.

use std::time::Duration;

use tokio::time::sleep;

use crate::stage::Stage;

const PAGE: &str = "SELECT t.id, upper(u.name), (SELECT max(voter) FROM votes WHERE thread = t.id)
    FROM threads t JOIN users u ON u.id = t.author WHERE t.score = $1 ORDER BY t.id DESC LIMIT 2";

async fn with_page() -> Stage {
    let stage = Stage::new().await;
    stage
        .run(
            "INSERT INTO users VALUES (1, 'ann'), (2, 'bo'), (3, 'cy');
             INSERT INTO threads VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0);
             INSERT INTO votes VALUES (3, 5), (3, 7)",
        )
        .await;
    stage.run(&format!("CREATE CACHE c AS {PAGE}")).await;
    read_until_resident(&stage).await;
    stage
}

/// The page, and what the same query gives in a shape that no cache serves.
async fn page_and_answer(stage: &Stage) -> (String, String) {
    (PAGE.replace("$1", "0"), stage.run(&PAGE.replace("$1", "0 AND 1 = 1 + 0")).await)
}

async fn read_until_resident(stage: &Stage) {
    let (page, answer) = page_and_answer(stage).await;
    for _ in 0..12 {
        stage.expect(&page, &answer).await;
        sleep(Duration::from_millis(20)).await;
    }
    stage.expect_resident(&page, &answer).await;
}

#[tokio::test(start_paused = true)]
async fn a_page_whose_presumed_row_is_missing_is_right_at_once_and_resident_again() {
    for change in ["DELETE FROM users WHERE id = 3", "INSERT INTO threads VALUES (4, 9, 0)"] {
        let stage = with_page().await;
        stage.run(change).await;
        read_until_resident(&stage).await;
        // It now joins for itself, so it hears of the missing row's coming too.
        stage.run("INSERT INTO users VALUES (3, 'back'), (9, 'new') ON CONFLICT DO NOTHING").await;
        let (page, answer) = page_and_answer(&stage).await;
        stage.expect_resident(&page, &answer).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_row_follows_its_key_without_a_miss() {
    let stage = with_page().await;
    for change in [
        "INSERT INTO votes VALUES (3, 6)",
        "INSERT INTO votes VALUES (3, 9), (2, 1)",
        "DELETE FROM votes WHERE voter = 6",
        "DELETE FROM votes WHERE voter = 9",
        "BEGIN; INSERT INTO votes VALUES (3, 20); DELETE FROM votes WHERE voter > 5; COMMIT",
        "DELETE FROM votes; UPDATE users SET name = 'renamed'",
        "INSERT INTO votes VALUES (3, 1)",
    ] {
        stage.run(change).await;
        let (page, answer) = page_and_answer(&stage).await;
        stage.expect_resident(&page, &answer).await;
    }
}
