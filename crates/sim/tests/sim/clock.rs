//! Caches that read the clock, while simulated time passes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::Bug;
use tributary_value::{SqlState, Value};

use crate::stage::{MISSES, Stage, Statistic};

const MINUTE: Duration = Duration::from_secs(60);
const SESSION: &str = "SELECT owner FROM sessions WHERE token = 1 AND expires > now()";

async fn with_a_session() -> Stage {
    let stage = Stage::new().await;
    stage
        .run("CREATE TABLE sessions (token int PRIMARY KEY, owner int, expires timestamptz)")
        .await;
    stage.run(&format!("CREATE CACHE live AS {}", SESSION.replace("= 1", "= $1"))).await;
    stage.run("INSERT INTO sessions VALUES (1, 7, now() + interval '2 min')").await;
    stage.expect(SESSION, "7").await;
    stage
}

/// A post every ten seconds, from a day ago to an hour ahead.
async fn with_posts() -> Stage {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE posts (id int PRIMARY KEY, score int, at timestamptz)").await;
    let rows = "n, (n + 400) * 7919 % 1009, now() - n * interval '10 s' FROM generate_series(-360, 8640) n";
    stage.run(&format!("INSERT INTO posts SELECT {rows}")).await;
    stage
}

#[tokio::test(start_paused = true)]
async fn a_session_expires_and_is_renewed_without_a_miss() {
    let stage = with_a_session().await;
    sleep(MINUTE).await;
    stage.expect_resident(SESSION, "7").await;
    sleep(MINUTE).await;
    stage.expect_resident(SESSION, "").await;
    stage.run("UPDATE sessions SET expires = now() + interval '1 day'").await;
    stage.expect_resident(SESSION, "7").await;
    stage.run("EVICT CACHE live (1)").await;
    assert_eq!(stage.statistic(Statistic::Keys).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_bound_that_stands_still_keeps_a_session_alive() {
    let stage = with_a_session().await;
    stage.fleet.node(0).unwrap().host.plant(Bug::BoundStandsStill);
    sleep(2 * MINUTE).await;
    assert_eq!([stage.on(0, SESSION).await, stage.on(1, SESSION).await], ["7", ""]);
}

#[tokio::test(start_paused = true)]
async fn time_stands_still_in_a_transaction() {
    for level in ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"] {
        let stage = with_a_session().await;
        stage.run("UPDATE sessions SET expires = now() + interval '1 s'").await;
        let mut session = stage.session(0).await.unwrap();
        session.execute(&format!("BEGIN ISOLATION LEVEL {level}"), &[]).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(session.execute(SESSION, &[]).await.unwrap().rows.len(), 1);
        assert_eq!(stage.run(SESSION).await, "");
        session.execute("INSERT INTO users VALUES (7, '')", &[]).await.unwrap();
        session.execute("COMMIT", &[]).await.unwrap();
        assert_eq!(session.execute(SESSION, &[]).await.unwrap().rows.len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_never_goes_back_although_clocks_differ_or_are_set_back() {
    let stage = with_a_session().await;
    let set_clock = |millis| stage.fleet.network.set_clock_offset(&stage.fleet.address(0), millis);
    set_clock(180_000);
    let mut ahead = stage.session(0).await.unwrap();
    assert!(ahead.execute(SESSION, &[]).await.unwrap().rows.is_empty());
    set_clock(0);
    assert!(ahead.execute(SESSION, &[]).await.unwrap().rows.is_empty());

    let token = ahead.execute("SHOW tributary.token", &[]).await.unwrap().rows.concat();
    let with = |token: &[Value]| {
        format!("SET tributary.token = '{}'; {SESSION}", token[0].as_str().unwrap())
    };
    // Minutes ahead of every clock, it cannot be told from one that was edited.
    assert_eq!(stage.on(1, &with(&token)).await, "7");

    stage.run("UPDATE sessions SET expires = now() + interval '0.4 s'").await;
    set_clock(450);
    let mut ahead = stage.session(0).await.unwrap();
    assert!(ahead.execute(SESSION, &[]).await.unwrap().rows.is_empty());
    let token = ahead.execute("SHOW tributary.token", &[]).await.unwrap().rows.concat();
    assert_eq!(stage.on(1, SESSION).await, "7");
    let began = Instant::now();
    assert_eq!(stage.on(1, &with(&token)).await, "");
    assert!(began.elapsed() < Duration::from_millis(500));
    assert_eq!(stage.on(1, SESSION).await, "", "the token put now() ahead of its node's clock");
}

#[tokio::test(start_paused = true)]
async fn a_token_carries_the_time_of_a_node_whose_clock_is_far_ahead() {
    let stage = with_a_session().await;
    stage.fleet.network.set_clock_offset(&stage.fleet.address(0), 180_000);
    let mut ahead = stage.session(0).await.unwrap();
    assert!(ahead.execute(SESSION, &[]).await.unwrap().rows.is_empty());
    let token = ahead.execute("SHOW tributary.token", &[]).await.unwrap().rows.concat();
    let with = |token: &str| format!("SET tributary.token = '{token}'; {SESSION}");
    let token = token[0].as_str().unwrap();
    assert_eq!(stage.on(1, &with(token)).await, "");

    let (rest, time) = token.rsplit_once('.').unwrap();
    let later = i64::from_str_radix(time, 16).unwrap() + 60_000_000;
    assert_eq!(stage.on(1, &with(&format!("{rest}.{later:x}"))).await, "7", "it was edited");
}

#[tokio::test(start_paused = true)]
async fn rankings_and_counts_over_a_period_are_exact_and_seldom_miss() {
    let stage = with_posts().await;
    for query in [
        "SELECT id FROM posts WHERE at > # - interval '1 hour' ORDER BY score DESC, id LIMIT 25",
        "SELECT id FROM posts WHERE at > # - interval '20 hours' ORDER BY score DESC, id LIMIT 25",
        "SELECT id FROM posts WHERE at <= # ORDER BY at DESC LIMIT 25",
        "SELECT count(*), sum(score) FROM posts WHERE at > # - interval '1 hour'",
    ] {
        for clock in ["now()", "$1::timestamptz"] {
            stage.run(&format!("CREATE CACHE period AS {}", query.replace('#', clock))).await;
            let misses = stage.total(MISSES);
            for _ in 0..60 {
                sleep(Duration::from_millis(701)).await;
                let passed = format!("'{}'::timestamptz", stage.run("SELECT now()").await);
                let cached = query.replace('#', if clock == "now()" { clock } else { &passed });
                let mut session = stage.session(0).await.unwrap();
                let mut rows = async |sql: &str| session.execute(sql, &[]).await.unwrap().rows;
                rows("BEGIN").await;
                assert_eq!(
                    rows(&cached).await,
                    rows(&cached.replace("WHERE", "WHERE id = id AND")).await
                );
            }
            let misses = stage.total(MISSES) - misses;
            assert!((1..=6).contains(&misses), "{query} with {clock}: {misses} misses");
            stage.run("DROP CACHE period").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_score_that_decays_needs_a_tick_and_is_then_no_older_than_that() {
    const AGE: &str = "SELECT floor(extract(epoch FROM now() - at)) FROM posts WHERE id = 6";
    let stage = with_posts().await;
    let refusal = stage.try_on(0, &format!("CREATE CACHE age AS {AGE}")).await.unwrap_err();
    assert_eq!(refusal.state, SqlState::NOT_SUPPORTED);
    assert!(refusal.message.contains("clock_tick"), "{refusal}");
    stage.run(&format!("CREATE CACHE age WITH (clock_tick = '10 s') AS {AGE}")).await;
    let misses = stage.total(MISSES);
    for _ in 0..30 {
        sleep(Duration::from_secs(1)).await;
        let cached: i64 = stage.run(AGE).await.parse().unwrap();
        let exact: i64 = stage.run(&format!("{AGE} AND id = id")).await.parse().unwrap();
        assert!((0..=10).contains(&(exact - cached)), "{cached} for {exact}");
    }
    assert!((3..=4).contains(&(stage.total(MISSES) - misses)));
}
