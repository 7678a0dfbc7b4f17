//! Batches that meet at a hot row, and a `COPY` that is a transaction of its own. Neither takes locks.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::stage::Stage;

async fn stage() -> Stage {
    let stage = Stage::spread_out().await;
    stage.run("INSERT INTO threads VALUES (1, 1, 7000)").await;
    stage
}

/// Returns how far the batch was told that the score had risen, or `None` if its user was a duplicate.
async fn batch(stage: &Stage, user: usize) -> Option<usize> {
    let sql = format!(
        "UPDATE threads SET score = score + 1 WHERE id = 1 RETURNING score; \
         INSERT INTO users VALUES ({user}, 'a')"
    );
    let said = stage.converse(&[&sql]).await;
    if said.contains("23505") {
        return None;
    }
    let (_, score) = said.split_once("\0\0\0\x047").expect(&said);
    Some(score[..3].parse().unwrap())
}

async fn copy(stage: &Stage, sql: &str, data: &str) -> String {
    let data = [b"d", &(data.len() as u32 + 4).to_be_bytes()[..], data.as_bytes(), b"c\0\0\0\x04"];
    stage.converse_with(&[sql], &data.concat()).await
}

#[tokio::test(start_paused = true)]
async fn sixty_batches_at_a_hot_row_take_as_long_as_a_few_and_each_has_its_own_answer() {
    let (stage, started) = (stage().await, Instant::now());
    for user in 0..10 {
        batch(&stage, user).await;
    }
    let ten_in_turn = started.elapsed();
    let mut scores = join_all((10..70).map(|user| batch(&stage, user))).await;
    assert!(started.elapsed() < 2 * ten_in_turn, "{:?}, {ten_in_turn:?}", started.elapsed());
    scores.sort_unstable();
    assert_eq!(scores, Vec::from_iter((11..=70).map(Some)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_fails_or_meets_a_lock_takes_no_other_with_it() {
    let stage = stage().await;
    let scores = join_all((0..40).map(|user| batch(&stage, user % 30))).await;
    assert_eq!(scores.iter().flatten().count(), 30);

    let mut holder = stage.session(1).await.unwrap();
    for sql in ["BEGIN", "UPDATE threads SET score = score + 100 WHERE id = 1"] {
        holder.execute(sql, &[]).await.unwrap();
    }
    let (scores, _) = tokio::join!(join_all((30..50).map(|user| batch(&stage, user))), async {
        sleep(Duration::from_millis(500)).await;
        holder.execute("COMMIT", &[]).await.unwrap()
    });
    assert!(scores.iter().all(|score| *score > Some(130)), "{scores:?}");
    stage.expect("SELECT score, (SELECT count(*) FROM users) FROM threads", "7150,50").await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_copy_is_all_or_nothing_and_blames_its_first_bad_line() {
    const COPY: &str = "COPY users FROM STDIN";
    let stage = stage().await;
    assert!(copy(&stage, COPY, "1\ta\n2\tb\n3\tc\n").await.contains("COPY 3"));
    for data in ["4\ta\n2\tb\n", "4\ta\n4\tb\n", "4\ta\n\\N\tb\n", "4\ta\nfive\tb\n"] {
        let said = copy(&stage, COPY, data).await;
        assert!(said.contains("COPY users, line 2"), "{said}");
    }
    assert!(copy(&stage, &format!("{COPY}; SELECT 1 / 0"), "4\ta\n5\tb\n").await.contains("22012"));
    stage.expect("SELECT count(*) FROM users", "3").await;

    let mut holder = stage.session(1).await.unwrap();
    for sql in ["BEGIN", "DELETE FROM users WHERE id = 2"] {
        holder.execute(sql, &[]).await.unwrap();
    }
    let (said, _) = tokio::join!(copy(&stage, COPY, "4\td\n2\te\n"), async {
        sleep(Duration::from_millis(500)).await;
        holder.execute("COMMIT", &[]).await.unwrap()
    });
    assert!(said.contains("COPY 2"), "{said}");
    stage.expect("SELECT name FROM users ORDER BY id", "a e c d").await;
}
