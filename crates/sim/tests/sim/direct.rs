//! Misses that are filled on the spot, once memory is full.

use std::ops::Range;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::memory::Stalls;
use tributary_value::Value;

use crate::mirrors::calls;
use crate::stage::{MISSES, Stage};

const DIRECT: &str = "tributary_direct_fills_total";
const FEED: &str = "SELECT t.id, upper(u.name), (SELECT count(*) FROM votes WHERE thread = t.id)
    FROM follows f JOIN threads t ON t.author = f.followee LEFT JOIN users u ON u.id = t.author
    WHERE f.follower = $1 ORDER BY t.score DESC, t.id LIMIT 2 OFFSET 1";

fn feed(user: usize) -> String {
    FEED.replace("$1", &user.to_string())
}

/// The feeds of the first 200 users fill the memory. All the others have one feed, which shares no row with those.
async fn full() -> Stage {
    let stage = Stage::with_budget(64 << 10).await;
    let rows = "INSERT INTO users VALUES (1, 'ann');
        INSERT INTO threads VALUES (1, 1, 9), (2, 2, 8), (3, 1, 7), (4, 2, 6), (5, 3, 5), (6, 4, 4), (7, 3, 3);
        INSERT INTO follows SELECT u, a FROM generate_series(1, 200) u, generate_series(3, 4) a;
        INSERT INTO follows SELECT u, a FROM generate_series(201, 500) u, generate_series(1, 2) a";
    stage.run(&format!("{rows}; CREATE CACHE c AS {FEED}")).await;
    for user in (1..=200).flat_map(|user| [user; 3]) {
        stage.expect(&feed(user), "6,null,0 7,null,0").await;
        sleep(Duration::from_millis(4)).await;
    }
    stage
}

#[tokio::test(start_paused = true)]
async fn cold_keys_ask_no_other_node_and_show_the_last_write() {
    let stage = full().await;
    let (direct, forwards) = (stage.total(DIRECT), calls(&stage, "view.read"));
    assert!(forwards > 0);
    for votes in 1..=40 {
        stage.run(&format!("INSERT INTO votes VALUES (3, {votes})")).await;
        assert_eq!(
            stage.on(votes % 3, &feed(400 + votes)).await,
            format!("2,null,0 3,ANN,{votes}")
        );
    }
    // A few keys seem to have been read before, and try to be kept.
    let others = 40 - (stage.total(DIRECT) - direct);
    assert!(others <= 4 && calls(&stage, "view.read") <= forwards + others, "{others}");
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_read_often_still_becomes_resident() {
    let stage = full().await;
    for _ in 0..70 {
        stage.expect(&feed(500), "2,null,0 3,ANN,0").await;
        sleep(Duration::from_millis(4)).await;
    }
    let misses = stage.total(MISSES);
    stage.run("UPDATE users SET name = 'bo'").await;
    stage.expect_resident(&feed(500), "2,null,0 3,BO,0").await;
    assert_eq!(stage.total(MISSES), misses);
}

/// Each fill is taken to last a millisecond, so most have to wait for their turn.
#[tokio::test(start_paused = true)]
async fn a_busy_cache_forwards_nothing_and_its_direct_fills_take_turns() {
    let (stage, work) = (full().await, Duration::from_millis(1));
    // An empty feed would be a trifle, which neither waits nor is forwarded.
    stage.run("INSERT INTO follows SELECT u, 1 FROM generate_series(1000, 9999) u").await;
    stage.fleet.network.set_stalls(Stalls { work, ..Stalls::default() });
    let mut connection = stage.fleet.connect(0).unwrap();
    let mut read_cold = async |users: Range<i64>| {
        for user in users {
            assert_eq!(connection.execute(FEED, &[Value::Int(user)]).await.unwrap().rows.len(), 1);
        }
    };
    read_cold(1000..9000).await;
    let (direct, forwards, began) =
        (stage.total(DIRECT), calls(&stage, "view.read"), Instant::now());
    read_cold(9000..10_000).await;
    assert_eq!(calls(&stage, "view.read"), forwards);
    assert!(stage.total(DIRECT) > direct + 900);
    assert!(began.elapsed() > 200 * work, "only a fill that waits its turn lets time pass");
    for _ in 0..70 {
        assert_eq!(stage.run(&feed(500)).await, "2,null,0 3,ANN,0");
        sleep(4 * work).await;
    }
    let misses = stage.total(MISSES);
    stage.run(&feed(500)).await;
    assert_eq!(stage.total(MISSES), misses, "a hot key is kept all the same");
}
