//! Resident keys outlast large writes for other keys, slow pulls, and shards that they do not need.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_sim::{Connection, Layout};

use crate::stage::{EVICTIONS, Stage, Statistic};

const PULLS: &str = "tributary_pulls_total";
const FILLS: &str = "tributary_cache_fills_total";
const VOTES: &str = "SELECT count(*) FROM votes WHERE thread = $1";
/// The other query shows a cell. This one has a route.
const VOTERS: &str = "SELECT voter + 1 FROM votes WHERE thread = $1 ORDER BY voter DESC LIMIT 1";
const THREADS: i32 = 20;

/// Each shard is on one node, and nothing is mirrored, so only results have changes pulled.
fn spread_out() -> Layout {
    let mut layout = Layout { replicas: 1, shards: 3, ..Layout::default() };
    layout.config.lookup_memory = 0;
    layout
}

fn of(query: &str, key: i32) -> String {
    query.replace("$1", &key.to_string())
}

/// The threads' counts, all of one vote, are resident. A call then takes a quarter of a second.
async fn with_slow_links(layout: Layout) -> Stage {
    let stage = Stage::with(layout).await;
    stage.run(&format!("INSERT INTO votes SELECT n, 0 FROM generate_series(1, {THREADS}) n")).await;
    stage.run(&format!("CREATE CACHE c AS {VOTES}; CREATE CACHE d AS {VOTERS}")).await;
    for thread in (1..=THREADS).flat_map(|thread| [thread; 40]) {
        stage.expect(&of(VOTES, thread), "1").await;
        stage.expect(&of(VOTERS, thread), "1").await;
    }
    let delay = Duration::from_millis(120);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    stage
}

/// No result may leave memory for `write`, and the threads must then have these counts.
async fn expect_kept(stage: &Stage, write: &str, count: impl Fn(i32) -> &'static str) {
    let before = [EVICTIONS, FILLS].map(|it| stage.total(it));
    stage.run(write).await;
    sleep(Duration::from_secs(2)).await;
    for thread in 1..=THREADS {
        stage.expect(&of(VOTES, thread), count(thread)).await;
        stage.expect(&of(VOTERS, thread), count(thread)).await;
    }
    assert_eq!([EVICTIONS, FILLS].map(|it| stage.total(it)), before, "{write}");
}

#[tokio::test(start_paused = true)]
async fn a_large_write_for_other_keys_is_not_even_pulled() {
    let stage = with_slow_links(spread_out()).await;
    let pulls = stage.total(PULLS);
    for write in [
        "INSERT INTO votes SELECT n, 0 FROM generate_series(1000, 7000) n",
        "UPDATE votes SET thread = thread + 10000 WHERE thread >= 1000",
        "DELETE FROM votes WHERE thread >= 1000",
    ] {
        expect_kept(&stage, write, |_| "1").await;
    }
    assert_eq!(stage.total(PULLS), pulls);
}

#[tokio::test(start_paused = true)]
async fn a_write_with_too_many_keys_to_list_evicts_no_others() {
    let mut layout = spread_out();
    layout.config.cluster.epochs.naming.listed = 100;
    let stage = with_slow_links(layout).await;
    let write = "INSERT INTO votes SELECT n, 1 FROM generate_series(20, 6000) n";
    expect_kept(&stage, write, |thread| if thread < 20 { "1" } else { "2" }).await;
}

#[tokio::test(start_paused = true)]
async fn a_result_whose_changes_come_late_waits_for_them_in_memory() {
    let stage = with_slow_links(spread_out()).await;
    let write = "INSERT INTO votes SELECT n, 1 FROM generate_series(11, 6000) n";
    expect_kept(&stage, write, |thread| if thread < 11 { "1" } else { "2" }).await;
}

#[tokio::test(start_paused = true)]
async fn a_result_is_right_while_its_changes_are_late() {
    let stage = with_slow_links(spread_out()).await;
    let evictions = stage.total(EVICTIONS);
    for voter in 1..6 {
        let votes = format!("INSERT INTO votes SELECT n, {voter} FROM generate_series(1, 6000) n");
        stage.run(&votes).await;
        let expected = (voter + 1).to_string();
        let check = async |sql: String| stage.expect(&sql, &expected).await;
        join_all((1..=THREADS).flat_map(|it| [of(VOTES, it), of(VOTERS, it)]).map(check)).await;
    }
    assert_eq!(stage.total(EVICTIONS), evictions);
}

#[tokio::test(start_paused = true)]
async fn a_key_whose_changes_are_too_many_to_pull_is_read_again() {
    let stage = with_slow_links(spread_out()).await;
    stage.fleet.network.set_conditions(Conditions::default());
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(1, 40000) n").await;
    for (thread, count) in [(1, "40001"), (2, "1")] {
        stage.expect(&of(VOTES, thread), count).await;
        stage.expect(&of(VOTERS, thread), count).await;
    }
}

/// A link takes five seconds over the write's rosters, and a fetch of frames is given one.
#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_large_write_catches_up_over_a_slow_link() {
    let stage = with_slow_links(Layout { nodes: 4, ..spread_out() }).await;
    let network = &stage.fleet.network;
    network.set_conditions(Conditions::default());
    let membership = stage.fleet.membership().unwrap();
    let holders = membership.shards().flat_map(|it| &it.replication.replicas);
    let holders: Vec<_> = holders.filter_map(|id| stage.fleet.machine_of(*id)).collect();
    let idle = (0..4).find(|it| !holders.contains(it)).unwrap();
    network.isolate(&stage.fleet.address(idle));
    sleep(Duration::from_secs(3)).await;
    stage.on(holders[0], "INSERT INTO votes SELECT n, 1 FROM generate_series(20, 12000) n").await;
    sleep(Duration::from_secs(1)).await;
    network.set_byte_time(Duration::from_micros(50));
    network.heal();
    sleep(Duration::from_secs(15)).await;
    for (thread, count) in [(19, "1"), (20, "2")] {
        stage.expect(&of(VOTES, thread), count).await;
        stage.expect(&of(VOTERS, thread), count).await;
    }
}

/// Votes for threads that nobody reads.
async fn copy(stage: &Stage, threads: Range<i32>, is_in_batches: &str) {
    let mut sent = Vec::new();
    for line in threads.clone().map(|thread| format!("{thread}\t0\n")) {
        sent.extend([b"d", &(line.len() as u32 + 4).to_be_bytes()[..], line.as_bytes()].concat());
    }
    sent.extend(b"c\0\0\0\x04");
    let setting = format!("SET tributary.copy_in_batches = {is_in_batches}");
    let said = stage.converse_with(&[&setting, "COPY votes FROM STDIN"], &sent).await;
    assert!(said.contains(&format!("COPY {}", threads.len())), "{said}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_either_kind_and_a_backfill_leave_other_keys_alone() {
    let stage = with_slow_links(spread_out()).await;
    let before = [EVICTIONS, PULLS].map(|it| stage.total(it));
    copy(&stage, 1000..7000, "off").await;
    copy(&stage, 10_000..40_000, "on").await;
    assert_eq!([EVICTIONS, PULLS].map(|it| stage.total(it)), before);
    expect_kept(&stage, "CREATE INDEX ON votes (voter)", |_| "1").await;
}

/// Each batch takes a round to the shard's other replicas, and then one to all the nodes.
#[tokio::test(start_paused = true)]
async fn a_load_sends_a_shard_no_batch_until_the_last_one_shows() {
    let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
    let delay = Duration::from_millis(20);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    let (mut counts, mut most) = (vec![0], 0);
    let watch = async {
        loop {
            let count: i32 = stage.run("SELECT count(*) FROM votes").await.parse().unwrap();
            most = most.max(count - counts[counts.len() - 1]);
            counts.push(count);
            sleep(Duration::from_millis(10)).await;
        }
    };
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes").await;
    tokio::select! {
        () = copy(&stage, 0..40_000, "on") => {}
        _ = watch => {}
    }
    assert!((1..5000).contains(&most), "{most} rows came at once");
}

#[tokio::test(start_paused = true)]
async fn an_index_that_lagged_for_long_keeps_its_caches_keys() {
    let mut layout = spread_out();
    layout.config.cluster.epochs.retained_bytes = 1;
    let stage = Stage::with(layout).await;
    let newest = "SELECT id FROM threads WHERE author = $1 ORDER BY id DESC LIMIT 2";
    stage.run(&format!("CREATE CACHE c AS {newest}")).await;
    for _ in 0..40 {
        stage.run(&of(newest, 1)).await;
        sleep(Duration::from_millis(1)).await;
    }
    stage.fleet.kill(2);
    for id in 0..300 {
        _ = stage.try_on(0, &format!("INSERT INTO threads VALUES ({id}, {id} + 2, 0)")).await;
        sleep(Duration::from_millis(100)).await;
    }
    let evictions = stage.total(EVICTIONS);
    stage.fleet.boot(2);
    sleep(Duration::from_secs(10)).await;
    assert!(stage.total(EVICTIONS) == evictions, "an index that lagged took resident keys with it");
}

/// Every author's threads are on all shards, and the index of them is on one.
async fn outlasts_a_lost_shard(query: &str) {
    let stage = Stage::with(spread_out()).await;
    stage.run("INSERT INTO threads SELECT n, n % 6, 0 FROM generate_series(1, 120) n").await;
    stage.run("INSERT INTO follows SELECT n, n FROM generate_series(0, 5) n").await;
    stage.run(&format!("CREATE CACHE c AS {query}")).await;
    for author in (0..6).flat_map(|author| [author; 200]) {
        stage.run(&of(query, author)).await;
        sleep(Duration::from_millis(1)).await;
    }
    stage.fleet.kill(2);
    sleep(Duration::from_secs(5)).await;
    let (evictions, mut newest) = (stage.total(EVICTIONS), [const { Vec::new() }; 6]);
    for id in 1000..1300 {
        let author = id % 6;
        if stage.try_on(0, &format!("INSERT INTO threads VALUES ({id}, {author}, 0)")).await.is_ok()
        {
            newest[author as usize].insert(0, id.to_string());
        }
        let shown = stage.run(&of(query, author)).await;
        if let Some(expected) = newest[author as usize].get(..2) {
            assert_eq!(shown, expected.join(" "));
        }
    }
    assert!(newest.iter().all(|ids| ids.len() > 20), "every window grew long");
    assert_eq!(stage.total(EVICTIONS), evictions);
}

#[tokio::test(start_paused = true)]
async fn a_long_window_needs_no_shard() {
    outlasts_a_lost_shard("SELECT id FROM threads WHERE author = $1 ORDER BY id DESC LIMIT 2")
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_long_window_of_a_join_needs_no_shard() {
    let feed = "SELECT t.id FROM follows f JOIN threads t ON t.author = f.followee \
        WHERE f.follower = $1 ORDER BY t.id DESC LIMIT 2";
    outlasts_a_lost_shard(feed).await;
}

/// To keep what it reads, the lost shard would have to be asked again which keys that write changed.
#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_a_large_write_evicts_nothing_beside_a_lost_shard() {
    let mut layout = spread_out();
    layout.config.cluster.epochs.naming.listed = 100;
    let stage = with_slow_links(layout).await;
    stage.fleet.network.set_conditions(Conditions::default());
    let mut snapshots = Vec::new();
    for _ in 0..12 {
        snapshots.push(stage.session(0).await.unwrap());
        for sql in ["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1 FROM users"] {
            snapshots.last_mut().unwrap().execute(sql, &[]).await.unwrap();
        }
    }
    stage.run("INSERT INTO votes SELECT n, 0 FROM generate_series(1000, 7000) n").await;
    sleep(Duration::from_secs(1)).await;
    stage.fleet.kill(2);
    let evictions = stage.total(EVICTIONS);
    let read = async |(mut snapshot, thread): (Connection, i32)| {
        snapshot.execute(&of(VOTERS, thread), &[]).await.is_ok_and(|it| it.rows.is_empty())
    };
    assert!(join_all(snapshots.into_iter().zip(1000..).map(read)).await.contains(&true));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(stage.total(EVICTIONS), evictions);
}

/// The shard answers the snapshots' fills, and is lost before it can be asked for what they lack.
#[tokio::test(start_paused = true)]
async fn an_old_snapshot_does_not_cost_others_the_keys_that_they_share_with_it() {
    let (listed, noticed) = (6000, THREADS);
    for last in [listed, noticed] {
        let (stage, other) = (with_slow_links(spread_out()).await, VOTERS.replace("+ 1", "+ 2"));
        stage.fleet.network.set_conditions(Conditions::default());
        stage.run(&format!("CREATE CACHE e AS {other}")).await;
        let mut snapshots = Vec::new();
        for _ in 0..THREADS {
            snapshots.push(stage.session(0).await.unwrap());
            for sql in ["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1 FROM users"] {
                snapshots.last_mut().unwrap().execute(sql, &[]).await.unwrap();
            }
        }
        let voters = 12_000 / last;
        let votes = format!("generate_series(1, {last}) n, generate_series(1, {voters}) v");
        stage.run(&format!("INSERT INTO votes SELECT n, v FROM {votes}")).await;
        sleep(Duration::from_secs(2)).await;
        let delay = Duration::from_millis(120);
        stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
        let read = async |(mut snapshot, thread): (Connection, i32)| {
            _ = snapshot.execute(&of(&other, thread), &[]).await
        };
        let kill = async {
            sleep(Duration::from_millis(300)).await;
            stage.fleet.kill(2);
            stage.total(EVICTIONS)
        };
        let (_, evictions) = tokio::join!(join_all(snapshots.into_iter().zip(1..).map(read)), kill);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(stage.total(EVICTIONS), evictions, "{last} keys were written");
    }
}

/// It reads the threads' votes first, and then takes seconds over other tables.
fn slow_query() -> String {
    let join = |n| format!(" JOIN threads t{n} ON t{n}.id = t{}.author", n - 1);
    let joins: String = (2..=14).map(join).collect();
    format!(
        "SELECT v.thread, t14.score, (SELECT count(*) FROM votes WHERE thread = v.thread) \
        FROM follows f JOIN votes v ON v.thread = f.followee JOIN threads t1 ON t1.id = v.thread{joins} \
        WHERE f.follower = $1 ORDER BY t14.score, v.thread, v.voter"
    )
}

/// Rows change during a fill, and their shard is lost just as that ends. The others' results were
/// there to take the change, or came after it.
#[tokio::test(start_paused = true)]
async fn a_slow_fill_does_not_cost_others_the_keys_that_they_share_with_it() {
    for (rides, came_after) in [(false, false), (false, true), (true, true)] {
        let mut layout = spread_out();
        layout.config.cluster.epochs.inline_bytes *= usize::from(rides);
        let (stage, all) =
            (with_slow_links(layout).await, format!("generate_series(1, {THREADS}) n"));
        stage.run(&format!("INSERT INTO threads SELECT n, n % {THREADS} + 1, 0 FROM {all}")).await;
        stage.run(&format!("INSERT INTO follows SELECT 1, n FROM {all}")).await;
        stage.run(&format!("CREATE CACHE slow AS {}", slow_query())).await;
        if came_after {
            stage.run("EVICT CACHE c; EVICT CACHE d").await;
        }
        let fill = async {
            stage.run(&of(&slow_query(), 1)).await;
            stage.fleet.kill(2);
            stage.total(EVICTIONS)
        };
        let write = async {
            sleep(Duration::from_millis(300)).await;
            stage.run(&format!("INSERT INTO votes SELECT n, 1 FROM {all}")).await;
            let read = async |sql: String| assert_eq!(stage.run(&sql).await, "2");
            join_all((1..=THREADS).flat_map(|it| [of(VOTES, it), of(VOTERS, it)]).map(read)).await;
        };
        let (evictions, ()) = tokio::join!(fill, write);
        sleep(Duration::from_secs(10)).await;
        let evicted = stage.total(EVICTIONS) - evictions;
        assert!(evicted <= 2, "{evicted} went, of which the fill has at most one on each node");
    }
}

/// The same fill is kept, and is right, if its arrears are only late.
#[tokio::test(start_paused = true)]
async fn a_slow_fill_waits_in_memory_for_what_it_has_missed() {
    for has_company in [false, true] {
        let mut layout = spread_out();
        layout.config.cluster.epochs.inline_bytes = 0;
        let (stage, all) =
            (with_slow_links(layout).await, format!("generate_series(1, {THREADS}) n"));
        stage.run(&format!("INSERT INTO threads SELECT n, n % {THREADS} + 1, 0 FROM {all}")).await;
        stage.run(&format!("INSERT INTO follows SELECT 1, n FROM {all}")).await;
        stage.run(&format!("CREATE CACHE slow AS {}", slow_query())).await;
        if !has_company {
            stage.run("EVICT CACHE c; EVICT CACHE d").await;
        }
        let (slow, evictions) = (of(&slow_query(), 1), stage.total(EVICTIONS));
        let write = async {
            sleep(Duration::from_millis(300)).await;
            stage.run("DELETE FROM votes WHERE thread > 10").await;
            stage.run("INSERT INTO votes SELECT n, 1 FROM generate_series(1, 10) n").await;
        };
        tokio::join!(stage.run(&slow), write);
        let rows: Vec<_> = (1..=10).flat_map(|it| [it; 2]).map(|it| format!("{it},0,2")).collect();
        for _ in 0..3 {
            assert_eq!(stage.run(&slow).await, rows.join(" "));
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(stage.total(EVICTIONS), evictions);
    }
}

/// Each step begins only once its first epochs are older than anything that can be read.
#[tokio::test(start_paused = true)]
async fn a_maintainer_that_is_slow_keeps_the_keys_that_no_write_touches() {
    const HELD: Duration = Duration::from_secs(30);
    let mut layout = spread_out();
    layout.config.thresholds.before_steps = HELD;
    let stage = Stage::with(layout).await;
    stage
        .run(&format!("INSERT INTO votes VALUES (1, 0), (2, 0); CREATE CACHE d AS {VOTERS}"))
        .await;
    for _ in 0..3 {
        sleep(3 * HELD).await;
        stage.expect(&of(VOTERS, 1), "1").await;
        stage.expect(&of(VOTERS, 2), "1").await;
    }
    sleep(3 * HELD).await;
    stage.expect_resident(&of(VOTERS, 1), "1").await;
    stage.run("INSERT INTO votes VALUES (2, 1)").await;
    for thread in 1000..1100 {
        stage.run(&format!("INSERT INTO votes VALUES ({thread}, 0)")).await;
        sleep(Duration::from_millis(500)).await;
    }
    sleep(3 * HELD).await;
    stage.expect_resident(&of(VOTERS, 1), "1").await;
    stage.expect(&of(VOTERS, 2), "2").await;
}

/// Their answers are late, as those of nodes that are short of CPU are, but none is marked down.
#[tokio::test(start_paused = true)]
async fn the_keys_of_a_slow_node_are_counted() {
    let stage = Stage::with(spread_out()).await;
    stage.run(&format!("CREATE CACHE d AS {VOTERS}")).await;
    for thread in (1..=30).flat_map(|thread| [thread; 3]) {
        stage.run(&of(VOTERS, thread)).await;
    }
    let keys = stage.statistic(Statistic::Keys).await;
    assert!(keys >= 30);
    (1..3).for_each(|node| stage.fleet.pause(node));
    let resuming = async {
        sleep(Duration::from_millis(650)).await;
        (1..3).for_each(|node| stage.fleet.resume(node));
    };
    assert_eq!(tokio::join!(stage.statistic(Statistic::Keys), resuming).0, keys);
}
