//! Rows that a node has fetched from others, and keeps for its fills.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;
use tributary_host::Bug;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::leases::assert_needs;
use crate::mirrors::calls;
use crate::pools::MS;
use crate::stage::Stage;

const LOANS: &str = "tributary_excerpt_lookups_total";
const WAITS: &str = "tributary_statement_seconds";
/// One reads a table, and the other an index.
const QUERIES: [&str; 2] = [
    "SELECT v.voter, u.name FROM votes v LEFT JOIN users u ON u.id = v.voter
     WHERE v.thread = $1 ORDER BY v.voter LIMIT 3",
    "SELECT id, score FROM threads WHERE author = $1 ORDER BY score DESC, id LIMIT 3",
];

/// Each shard is on one node, the nodes are thrifty, and no circuit or page fits in their memory.
async fn stage(memory: usize, bug: Option<Bug>) -> Stage {
    let mut layout = Layout { nodes: 4, bug, ..Layout::default() };
    let config = &mut layout.config;
    (config.cache_memory, config.lookup_memory) = (1 << 10, memory);
    (config.survey_every, config.thresholds.keeping_burst) = (100 * MS, Duration::ZERO);
    let stage = Stage::spread_out_from(layout).await;
    let rows = "INSERT INTO users VALUES (1, 'ann'), (2, 'bo');
        INSERT INTO votes SELECT t, v FROM generate_series(0, 999) t, generate_series(1, 5) v;
        INSERT INTO threads SELECT n, n % 20, n FROM generate_series(1, 200) n";
    stage.run(rows).await;
    for (name, query) in ["a", "b"].into_iter().zip(QUERIES) {
        stage.run(&format!("CREATE CACHE {name} AS {query}")).await;
    }
    for _ in 0..10 {
        read(&stage, 0..20).await;
        sleep(200 * MS).await;
    }
    stage
}

async fn read(stage: &Stage, keys: Range<i64>) {
    let mut connection = stage.session(0).await.unwrap();
    for (key, query) in keys.flat_map(|key| QUERIES.map(|it| (key, it))) {
        connection.execute(query, &[Value::Int(key)]).await.unwrap();
    }
}

fn all_calls(stage: &Stage) -> u64 {
    calls(stage, "view.read") + calls(stage, "shard.read")
}

/// How many answers differ from those of the same query in a shape that no cache serves.
async fn wrong(stage: &Stage) -> usize {
    let mut wrong = 0;
    for (key, query) in (0..20).flat_map(|key| QUERIES.map(|it| (key, it))) {
        let expected = stage.on(1, &query.replace("$1", &format!("{key} AND 1 = 1 + 0"))).await;
        wrong += usize::from(stage.run(&query.replace("$1", &key.to_string())).await != expected);
    }
    wrong
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_calls_once_for_a_key_until_that_changes() {
    let stage = stage(4 << 20, None).await;
    // These outlast the frames that are kept, and the epochs over which a window is rolled.
    for voter in 10..400 {
        stage.run(&format!("INSERT INTO votes VALUES (500, {voter})")).await;
        sleep(30 * MS).await;
    }
    let (before, loans) = (all_calls(&stage), stage.total(LOANS));
    read(&stage, 0..20).await;
    assert_eq!(all_calls(&stage), before);
    assert!(stage.total(LOANS) >= loans + 20);
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_change_ends_an_excerpt() {
    let story = async |bug| {
        let (stage, mut wrongs) = (stage(4 << 20, bug).await, 0);
        for change in [
            "DELETE FROM votes WHERE thread < 10 AND voter = 1",
            "UPDATE threads SET score = 1000 WHERE id < 10",
            "BEGIN; UPDATE threads SET author = author + 1 WHERE id < 10;
             INSERT INTO votes VALUES (3, 0), (4, 0), (5, 0); COMMIT",
            // So many keys that they are only listed, and then that the list is too long to go through.
            "INSERT INTO votes SELECT t, -1 FROM generate_series(0, 9000) t",
            "INSERT INTO votes SELECT t, -2 FROM generate_series(0, 30000) t",
            "TRUNCATE votes, threads",
        ] {
            stage.run(change).await;
            wrongs += wrong(&stage).await + wrong(&stage).await;
        }
        wrongs
    };
    assert_needs(Bug::ExcerptNeverEnds, story).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_of_cold_keys_keeps_within_the_memory_and_spares_those_in_use() {
    let memory = 512 << 10;
    let stage = stage(memory, None).await;
    for first in (20..2000).step_by(20) {
        read(&stage, first..first + 20).await;
        let before = all_calls(&stage);
        read(&stage, 0..20).await;
        assert_eq!(all_calls(&stage), before, "after {first} keys");
    }
    let bytes = stage.fleet.node(0).unwrap().host.metrics().total("tributary_mirror_bytes");
    assert!((memory / 3..=memory / 2).contains(&(bytes as usize)), "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_asks_the_owner_of_a_key_whose_shard_is_gone() {
    let mut layout = Layout { nodes: 6, ..Layout::default() };
    layout.config.thresholds.keeping_burst = Duration::ZERO;
    let stage = Stage::spread_out_from(layout).await;
    let query = "SELECT voter FROM votes WHERE thread = $1 ORDER BY voter";
    stage.run("INSERT INTO votes SELECT t, 1 FROM generate_series(0, 199) t").await;
    stage.run(&format!("CREATE CACHE c AS {query}")).await;
    let refusals = async |node, keys: Range<i64>| {
        let (mut connection, mut refusals) = (stage.session(node).await.unwrap(), 0);
        for key in keys {
            refusals += usize::from(connection.execute(query, &[Value::Int(key)]).await.is_err());
        }
        refusals
    };
    for node in (0..40).flat_map(|_| 1..5) {
        assert_eq!(refusals(node, 0..90).await, 0);
    }
    assert_eq!(refusals(0, 100..200).await, 0);
    stage.fleet.kill(5);
    sleep(5000 * MS).await;
    assert_eq!(refusals(0, 0..90).await, 0);
    assert!(refusals(0, 200..290).await > 0);
}

/// Small enough that their changes ride in the frames. They enter windows, leave them, move within them, and miss them.
async fn change_a_little(stage: &Stage, round: i64) {
    let (key, id) = (round % 20, round * 7 % 200 + 1);
    for change in [
        format!("INSERT INTO votes VALUES ({key}, -{round}), ({key}, 100 + {round})"),
        format!("UPDATE threads SET score = score + 200 WHERE id = {id}"),
        format!("INSERT INTO threads VALUES (1000 + {round}, {key}, 150 + {round})"),
    ] {
        stage.on(1, &change).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_excerpt_takes_small_changes_without_a_call() {
    let story = async |bug| {
        let stage = stage(4 << 20, bug).await;
        for round in 1..=40 {
            change_a_little(&stage, round).await;
        }
        // So that none of those can be rolled any more.
        for voter in 10..400 {
            stage.run(&format!("INSERT INTO votes VALUES (500, {voter})")).await;
        }
        let waits = || stage.fleet.node(0).unwrap().host.metrics().total(WAITS);
        let before = waits();
        read(&stage, 0..20).await;
        assert_eq!(waits(), before, "some reads had to wait");
        wrong(&stage).await
    };
    assert_needs(Bug::ExcerptNeverEnds, story).await;
}

#[tokio::test(start_paused = true)]
async fn an_excerpt_that_loses_rows_or_goes_unread_is_fetched_again() {
    let stage = stage(4 << 20, None).await;
    for voter in 1..=5 {
        stage.on(1, &format!("DELETE FROM votes WHERE thread = 3 AND voter = {voter}")).await;
        let best = "SELECT id FROM threads WHERE author = 3 ORDER BY score DESC LIMIT 2";
        stage.on(1, &format!("DELETE FROM threads WHERE id IN ({best})")).await;
        assert_eq!(wrong(&stage).await, 0);
    }
    for round in 1..=40 {
        change_a_little(&stage, 20 * round).await;
    }
    assert_eq!(wrong(&stage).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_filled_on_the_spot_from_mirrors_and_excerpts_that_have_moved_on() {
    let stage = stage(4 << 20, None).await;
    let (mut snapshot, mut expected) = (stage.session(0).await.unwrap(), Vec::new());
    let reads = || (0..20).flat_map(|key| QUERIES.map(|query| (query, [Value::Int(key)])));
    snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", &[]).await.unwrap();
    for (query, args) in reads() {
        expected.push(snapshot.execute(query, &args).await.unwrap().rows);
    }
    stage.on(1, "UPDATE users SET name = 'al' WHERE id = 1").await;
    for round in 1..=20 {
        change_a_little(&stage, round).await;
    }
    let waits = || stage.fleet.node(0).unwrap().host.metrics().total(WAITS);
    let before = waits();
    for ((query, args), expected) in reads().zip(expected) {
        assert_eq!(snapshot.execute(query, &args).await.unwrap().rows, expected);
    }
    assert_eq!(waits(), before, "some reads took the slow way");
}
