//! A write parks no result that is being read. One that is parked is caught up for its reader, whatever other results are waiting for.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::stage::{EVICTIONS, MISSES, Stage};

const MS: Duration = Duration::from_millis(1);
pub const NAME: &str =
    "SELECT max(u.name) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";

/// Every write parks the results that it touches, until they are read. Each shard is on one node, and nothing is mirrored.
pub fn always_parked() -> Layout {
    let mut layout = Layout { replicas: 1, shards: 3, ..Layout::default() };
    (layout.config.lookup_memory, layout.config.eager_results) = (0, 0);
    layout.config.thresholds.spare_burst = Duration::ZERO;
    layout
}

pub fn name(thread: i32) -> String {
    NAME.replace("$1", &thread.to_string())
}

/// Each result has to look up a voter of its own, and together they wait for seconds. Their owners'
/// answers are late too, and the reader's node has room for only half as many fills.
#[tokio::test(start_paused = true)]
async fn results_that_catch_up_at_once_do_not_cost_each_other_their_places() {
    const THREADS: i32 = 1200;
    let (stage, all) =
        (&Stage::with(always_parked()).await, format!("generate_series(1, {THREADS}) n"));
    stage.run(&format!("INSERT INTO users SELECT n + 1, 'u' || n FROM {all}")).await;
    stage.run(&format!("CREATE CACHE c AS {NAME}")).await;
    for thread in (1..=THREADS).flat_map(|thread| [thread; 3]) {
        assert_eq!(stage.run(&name(thread)).await, "null");
    }
    stage.run(&format!("INSERT INTO votes SELECT n, n + 1 FROM {all}")).await;
    sleep(1000 * MS).await;
    stage.fleet.network.set_conditions(Conditions { delay: 120 * MS, ..Conditions::default() });
    let read = async |thread| assert_eq!(stage.run(&name(thread)).await, format!("u{thread}"));
    join_all((1..=THREADS).map(read)).await;
    sleep(5000 * MS).await;
    assert_eq!(stage.total(EVICTIONS), 0);
}

/// Its changes are at hand, but the maintainer is busy for longer than a reader waits before it fills.
#[tokio::test(start_paused = true)]
async fn a_parked_result_is_answered_when_its_fill_needs_a_shard_that_is_lost() {
    let mut layout = always_parked();
    layout.config.thresholds.before_steps = 60 * MS;
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(1, 12) n").await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(1, 12) n").await;
    stage.run(&format!("CREATE CACHE c AS {NAME}")).await;
    for _ in 0..200 {
        stage.expect(&name(1), "a").await;
        sleep(5 * MS).await;
    }
    stage.fleet.kill(2);
    sleep(5000 * MS).await;
    let mut writes = 0;
    for id in 1..=12 {
        let new = format!("b{}", 10 + id);
        if stage
            .try_on(0, &format!("UPDATE users SET name = '{new}' WHERE id = {id}"))
            .await
            .is_ok()
        {
            stage.expect(&name(1), &new).await;
            writes += 1;
        }
    }
    assert!((1..12).contains(&writes), "{writes} of the users are on the other shards");
}

/// Each name is over a megabyte once it has been repeated.
const DIGEST: &str = "SELECT count(*), max(length(repeat(u.name, 1000000))) \
    FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";

#[tokio::test(start_paused = true)]
async fn a_result_whose_changes_are_too_much_work_is_computed_afresh_in_its_place() {
    for (eager_results, voters) in [(24, 20), (0, 100)] {
        let mut layout = Layout { nodes: 1, replicas: 1, ..Layout::default() };
        layout.config.eager_results = eager_results;
        let (stage, digest) = (Stage::with(layout).await, DIGEST.replace("$1", "1"));
        stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(0, 100) n").await;
        stage.run(&format!("INSERT INTO votes VALUES (1, 0); CREATE CACHE c AS {DIGEST}")).await;
        for _ in 0..30 {
            stage.expect(&digest, "1,1000000").await;
            sleep(5 * MS).await;
        }
        stage
            .run(&format!("INSERT INTO votes SELECT 1, n FROM generate_series(1, {voters}) n"))
            .await;
        stage.expect_resident(&digest, &format!("{},1000000", voters + 1)).await;
        // It hears of the keys that it has taken up, and of those that it had.
        stage
            .run("UPDATE users SET name = 'ab' WHERE id = 7; DELETE FROM users WHERE id = 0")
            .await;
        stage.expect_resident(&digest, &format!("{voters},2000000")).await;
        assert_eq!(stage.total(EVICTIONS), 0);
    }
}

const FEED: &str = "SELECT t.id FROM follows f JOIN threads t ON t.author = f.followee \
    WHERE f.follower = $1 ORDER BY t.id DESC LIMIT 1";

/// One node, on which so many users follow one author, and have just read their feeds.
async fn followers(users: i64) -> Stage {
    let stage = Stage::with(Layout { nodes: 1, replicas: 1, ..Layout::default() }).await;
    stage.run(&format!("INSERT INTO follows SELECT n, 1 FROM generate_series(1, {users}) n")).await;
    stage.run(&format!("INSERT INTO threads VALUES (1, 1, 0); CREATE CACHE c AS {FEED}")).await;
    for _ in 0..3 {
        read_feeds(&stage, users, 1).await;
        sleep(50 * MS).await;
    }
    stage
}

async fn read_feeds(stage: &Stage, users: i64, newest: i64) {
    let mut connection = stage.session(0).await.unwrap();
    for user in 1..=users {
        let rows = connection.execute(FEED, &[Value::Int(user)]).await.unwrap().rows;
        assert_eq!(rows, [[Value::Int(newest)]]);
    }
}

/// Counts the statements that were not answered at once.
const WAITS: &str = "tributary_statement_seconds";

/// Most of them are in a crowd.
#[tokio::test(start_paused = true)]
async fn a_write_leaves_behind_no_result_that_was_read_in_the_last_second() {
    let stage = followers(1000).await;
    for post in 2..6 {
        sleep(900 * MS).await;
        stage.run(&format!("INSERT INTO threads VALUES ({post}, 1, 0)")).await;
        let before = [MISSES, WAITS].map(|it| stage.total(it));
        read_feeds(&stage, 1000, post).await;
        assert_eq!([MISSES, WAITS].map(|it| stage.total(it)), before);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_read_of_a_result_that_was_left_behind_counts_as_a_miss() {
    let stage = followers(100).await;
    sleep(1500 * MS).await;
    stage.run("INSERT INTO threads VALUES (2, 1, 0)").await;
    let [misses, waits] = [MISSES, WAITS].map(|it| stage.total(it));
    read_feeds(&stage, 100, 2).await;
    assert_eq!((stage.total(WAITS) - waits, stage.total(MISSES) - misses), (76, 76));
    assert_eq!(stage.total(EVICTIONS), 0);
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_a_costly_result_that_is_being_read() {
    let stage = Stage::with(Layout { nodes: 1, replicas: 1, ..Layout::default() }).await;
    stage.run("INSERT INTO users SELECT n, 'a' FROM generate_series(1, 10) n").await;
    stage.run(&format!("INSERT INTO votes VALUES (1, 1); CREATE CACHE c AS {DIGEST}")).await;
    for voters in 1..10 {
        let waits = stage.total(WAITS);
        stage.expect(&DIGEST.replace("$1", "1"), &format!("{voters},1000000")).await;
        assert_eq!(stage.total(WAITS) - waits, u64::from(voters == 1), "with {voters} votes");
        sleep(50 * MS).await;
        stage.run(&format!("INSERT INTO votes VALUES (1, {voters} + 1)")).await;
    }
}
