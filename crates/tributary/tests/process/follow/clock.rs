//! Caches that compare with the time go by PostgreSQL's.

use super::{Pair, answer, run, until};

const LIVE: &str = "SELECT count(*) FROM sessions WHERE expires > now()";

#[tokio::test]
async fn a_cached_count_lies_between_postgresqls_own_as_rows_expire() {
    let pair = Pair::start(1).await;
    let (client, direct) = (pair.through(0, "app").await, pair.direct("app").await);
    run(&client, "CREATE TABLE sessions (id int PRIMARY KEY, expires timestamptz)").await;
    run(&client, "INSERT INTO sessions VALUES (0, now() + interval '1 day')").await;
    run(&client, &format!("CREATE CACHE live AS {LIVE}")).await;
    pair.expect_cached(&client, LIVE, "1").await;

    let rows = "n, now() + n * interval '10 ms' FROM generate_series(1, 200) n";
    run(&client, &format!("INSERT INTO sessions SELECT {rows}")).await;
    let count = async |client| answer(client, LIVE).await.parse::<u32>().unwrap();
    let mut before = count(&direct).await;
    while before > 1 {
        let (cached, after) = (count(&client).await, count(&direct).await);
        assert!((after..=before).contains(&cached), "{before}, {cached}, {after}");
        before = after;
    }
    pair.expect_cached(&client, LIVE, "1").await;

    // It expires after the transaction has begun.
    run(&client, "BEGIN").await;
    assert_eq!(count(&client).await, 1);
    run(&pair.through(0, "app").await, "UPDATE sessions SET expires = now() WHERE id = 0").await;
    until("the session to expire", async || count(&direct).await == 0).await;
    assert_eq!(count(&client).await, 1);
    run(&client, "COMMIT").await;
    pair.expect_cached(&client, LIVE, "0").await;
}

#[tokio::test]
async fn an_age_is_cached_only_with_a_tick() {
    const AGES: &str = "SELECT id FROM posts ORDER BY now() - at LIMIT 1";
    let pair = Pair::start(1).await;
    let client = pair.through(0, "app").await;
    run(&client, "CREATE TABLE posts (id int PRIMARY KEY, at timestamptz)").await;
    run(&client, "INSERT INTO posts VALUES (1, '2020-01-01'), (2, '2021-01-01')").await;
    assert_eq!(answer(&client, &format!("CREATE CACHE ages AS {AGES}")).await, "0A000");
    run(&client, &format!("CREATE CACHE ages WITH (clock_tick = '1 min') AS {AGES}")).await;
    pair.expect_cached(&client, AGES, "2").await;
}
