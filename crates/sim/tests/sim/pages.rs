//! A node with no time to spare keeps pages: replies that it checks and patches when they are read.

use std::time::Duration;

use tokio::time::sleep;
use tributary_host::Bug;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::leases::assert_needs;
use crate::stage::{EVICTIONS, MISSES, Stage, Statistic, UPQUERIES};

const MS: Duration = Duration::from_millis(1);
const DIRECT: &str = "tributary_direct_fills_total";
const PATCHES: &str = "tributary_patched_pages_total";
const WAITS: &str = "tributary_statement_seconds";
const VOTERS: &str = "SELECT v.voter, u.name FROM votes v LEFT JOIN users u ON u.id = v.voter \
    WHERE v.thread = $1 ORDER BY v.voter";

fn voters(thread: i64) -> String {
    VOTERS.replace("$1", &thread.to_string())
}

async fn thrifty(query: &str, memory: usize) -> Stage {
    stage(|it| it.config.cache_memory = memory, query).await
}

/// One node, with a cache of `query`. Each thread has one vote.
async fn stage(change: impl Fn(&mut Layout), query: &str) -> Stage {
    let mut layout = Layout { nodes: 1, replicas: 1, ..Layout::default() };
    layout.config.thresholds.keeping_burst = Duration::ZERO;
    change(&mut layout);
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO votes SELECT n, 1 FROM generate_series(1, 3000) n").await;
    stage.run(&format!("INSERT INTO users VALUES (1, 'ann'); CREATE CACHE c AS {query}")).await;
    sleep(1000 * MS).await;
    stage
}

/// How many runs of its program and patches a read takes. It must not wait.
async fn cost(stage: &Stage, sql: &str, expected: &str) -> [u64; 2] {
    let totals = || [DIRECT, PATCHES, WAITS].map(|it| stage.total(it));
    let before = totals();
    stage.expect(sql, expected).await;
    assert_eq!(totals()[2], before[2], "{sql} waited");
    [0, 1].map(|at| totals()[at] - before[at])
}

async fn read_often(stage: &Stage, threads: std::ops::Range<i64>, times: usize) {
    let mut connection = stage.session(0).await.unwrap();
    for _ in 0..times {
        for thread in threads.clone() {
            connection.execute(VOTERS, &[Value::Int(thread)]).await.unwrap();
        }
        sleep(250 * MS).await;
        stage.assert_within_budget();
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_is_patched_for_a_decoration_and_filled_again_for_its_body() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    assert_eq!(cost(&stage, &voters(1), "1,ann").await, [1, 0]);
    for (statement, rows, work) in [
        ("INSERT INTO votes VALUES (2, 2); INSERT INTO users VALUES (3, 'cy')", "1,ann", [0, 0]),
        ("INSERT INTO votes VALUES (1, 2)", "1,ann 2,null", [1, 0]),
        ("INSERT INTO users VALUES (2, 'bo')", "1,ann 2,bo", [0, 1]),
        ("UPDATE users SET name = upper(name)", "1,ANN 2,BO", [0, 1]),
        ("DELETE FROM users WHERE id = 1", "1,null 2,BO", [0, 1]),
        ("EVICT CACHE c (2)", "1,null 2,BO", [0, 0]),
        ("EVICT CACHE c (1)", "1,null 2,BO", [1, 0]),
        ("EVICT CACHE c", "1,null 2,BO", [1, 0]),
        ("TRUNCATE votes", "", [1, 0]),
    ] {
        stage.run(statement).await;
        assert_eq!(cost(&stage, &voters(1), rows).await, work, "{statement}");
        assert_eq!(cost(&stage, &voters(1), rows).await, [0, 0], "{statement}");
        assert_eq!(stage.statistic(Statistic::Keys).await, 1);
    }
    stage.run("EVICT CACHE c").await;
    assert_eq!(stage.statistic(Statistic::Keys).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_gets_no_later_reply() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    let mut old = stage.session(0).await.unwrap();
    old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[]).await.unwrap();
    let before = old.execute(&voters(1), &[]).await.unwrap().rows;
    stage.run("UPDATE users SET name = 'bo'").await;
    for _ in 0..2 {
        stage.expect(&voters(1), "1,bo").await;
        assert_eq!(old.execute(&voters(1), &[]).await.unwrap().rows, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_stays_resident_however_often_it_changes() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    read_often(&stage, 1..2, 1).await;
    for voter in 2..=200 {
        stage.run(&format!("UPDATE votes SET voter = {voter} WHERE thread = 1")).await;
        let fills = stage.total(DIRECT);
        stage.expect_resident(&voters(1), &format!("{voter},null")).await;
        assert_eq!(cost(&stage, &voters(1), &format!("{voter},null")).await, [0, 0]);
        assert_eq!(stage.total(DIRECT), fills + 1);
    }
    assert_eq!(stage.total(EVICTIONS), 0);
}

#[tokio::test(start_paused = true)]
async fn a_key_whose_program_is_dear_to_run_again_gets_a_circuit() {
    let count = "SELECT count(*) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1 \
        AND length(repeat(u.name, v.voter)) > 0";
    // The first is merely dearer than a step, and the second is too much for a run on the spot.
    for length in [90_000, 900_000] {
        let (stage, sql) = (thrifty(count, 8 << 20).await, count.replace("$1", "1"));
        stage.expect(&sql, "1").await;
        let rows = "INSERT INTO users VALUES ($1, 'b'); INSERT INTO votes VALUES (1, $1)";
        stage.run(&rows.replace("$1", &length.to_string())).await;
        for voter in 2..100 {
            stage.run(&rows.replace("$1", &voter.to_string())).await;
            let expected = (voter + 1).to_string();
            match voter < 80 {
                true => stage.expect(&sql, &expected).await,
                false => assert_eq!(cost(&stage, &sql, &expected).await, [0, 0], "{length}"),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_is_one_direct_fill() {
    let list = "SELECT thread FROM votes WHERE thread = ANY($1) ORDER BY thread";
    let (stage, sql) = (thrifty(list, 8 << 20).await, list.replace("$1", "'{3,1,NULL,2,3,0}'"));
    let upqueries = stage.total(UPQUERIES);
    assert_eq!(cost(&stage, &sql, "1 2 3").await, [1, 0]);
    assert_eq!(cost(&stage, &sql, "1 2 3").await, [0, 0]);
    assert_eq!(stage.total(UPQUERIES) - upqueries, 4);
}

#[tokio::test(start_paused = true)]
async fn cold_keys_push_out_no_pages_but_keys_that_come_back_do() {
    let stage = thrifty(VOTERS, 128 << 10).await;
    let fills_for = async |threads: std::ops::Range<i64>| {
        let fills = stage.total(DIRECT);
        read_often(&stage, threads, 1).await;
        stage.total(DIRECT) - fills
    };
    read_often(&stage, 1..400, 40).await;
    for first in (1000..3000).step_by(100) {
        assert_eq!(fills_for(first..first + 100).await, 100);
        assert_eq!(fills_for(1..400).await, 0);
    }
    read_often(&stage, 500..900, 60).await;
    assert!(fills_for(500..900).await < 10);
    assert!(fills_for(1..400).await > 50);
}

#[tokio::test(start_paused = true)]
async fn a_write_to_many_pages_visits_none_and_no_reader_waits() {
    let sum = "SELECT sum(length(u.name)) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";
    let (stage, of) = (thrifty(sum, 8 << 20).await, |it: u64| sum.replace("$1", &it.to_string()));
    for thread in (0..40).flat_map(|_| 1..=100) {
        stage.expect(&of(thread), "3").await;
    }
    assert_eq!(stage.statistic(Statistic::Keys).await, 100);
    let upqueries = stage.total(UPQUERIES);
    stage.run("UPDATE users SET name = 'al' WHERE id = 1").await;
    sleep(1000 * MS).await;
    assert_eq!(stage.total(UPQUERIES), upqueries);
    for thread in 1..=100 {
        assert_eq!(cost(&stage, &of(thread), "2").await, [1, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn pages_hit_while_the_circuits_are_late() {
    let stage = stage(|it| it.config.thresholds.before_steps = 5000 * MS, VOTERS).await;
    stage.expect(&voters(1), "1,ann").await;
    stage.run("INSERT INTO votes VALUES (2, 2)").await;
    assert_eq!(cost(&stage, &voters(1), "1,ann").await, [0, 0]);
    stage.run("UPDATE users SET name = 'bo'").await;
    assert_eq!(cost(&stage, &voters(1), "1,bo").await, [0, 1]);
}

/// A snapshot finds a page that is older than it is, while the newest epoch is later.
#[tokio::test(start_paused = true)]
async fn a_patch_has_every_slot_and_is_of_its_readers_epoch() {
    let story = async |bug| {
        let stage = stage(|it| it.bug = bug, VOTERS).await;
        stage.run("INSERT INTO votes VALUES (1, 2); INSERT INTO users VALUES (2, 'bo')").await;
        stage.expect(&voters(1), "1,ann 2,bo").await;
        stage.run("UPDATE users SET name = upper(name)").await;
        let mut old = stage.session(0).await.unwrap();
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[]).await.unwrap();
        old.execute(&voters(2), &[]).await.unwrap();
        stage.run("UPDATE users SET name = 'x'").await;
        let rows = old.execute(&voters(1), &[]).await.unwrap().rows;
        assert_eq!(stage.total(PATCHES), 1);
        rows.iter().zip(["ANN", "BO"]).filter(|(row, name)| row[1] != Value::text(*name)).count()
    };
    assert_needs(Bug::PatchMissed, story).await;
    assert_needs(Bug::SlotRunsAhead, story).await;
}

#[tokio::test(start_paused = true)]
async fn inserts_that_change_no_page_of_a_cursor_soon_visit_none() {
    let next =
        "SELECT voter FROM votes WHERE thread = 0 AND voter < $1 ORDER BY voter DESC LIMIT 2";
    let (usual, of) =
        (Layout::default().config.thresholds, |it: u64| next.replace("$1", &it.to_string()));
    let stage = stage(|it| it.config.thresholds = usual, next).await;
    stage.run("INSERT INTO votes SELECT 0, n FROM generate_series(1, 999) n").await;
    let read_all = async || {
        for cursor in (3..999).step_by(2) {
            stage.expect(&of(cursor), &format!("{} {}", cursor - 1, cursor - 2)).await;
        }
    };
    read_all().await;
    assert_eq!(stage.statistic(Statistic::Keys).await, 498);
    let misses = stage.total(MISSES);
    for voter in 1000..1100 {
        read_all().await;
        stage.run(&format!("INSERT INTO votes VALUES (0, {voter})")).await;
    }
    // Each circuit has made way for a page, and no key has ceased to be resident.
    assert!(stage.total(EVICTIONS) >= 490, "{}", stage.total(EVICTIONS));
    assert_eq!(stage.total(MISSES), misses);
}

#[tokio::test(start_paused = true)]
async fn a_change_outside_a_pages_window_runs_nothing() {
    let next =
        "SELECT voter FROM votes WHERE thread = 0 AND voter < $1 ORDER BY voter DESC LIMIT 2";
    let (stage, sql) = (thrifty(next, 8 << 20).await, next.replace("$1", "55"));
    stage.run("INSERT INTO votes SELECT 0, 10 * n FROM generate_series(1, 9) n").await;
    assert_eq!(cost(&stage, &sql, "50 40").await, [1, 0]);
    for (statement, rows, runs) in [
        ("INSERT INTO votes VALUES (0, 56), (0, 100)", "50 40", 0),
        ("INSERT INTO votes VALUES (0, 1); DELETE FROM votes WHERE voter = 60", "50 40", 0),
        ("INSERT INTO votes VALUES (0, 54)", "54 50", 1),
        ("DELETE FROM votes WHERE voter = 50", "54 40", 1),
        ("DELETE FROM votes WHERE thread = 0 AND voter < 50", "54", 1),
        ("INSERT INTO votes VALUES (0, 0)", "54 0", 1),
    ] {
        stage.run(statement).await;
        assert_eq!(cost(&stage, &sql, rows).await, [runs, 0], "{statement}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_serves_readers_on_either_side_of_a_change_without_its_program() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    stage.expect(&voters(1), "1,ann").await;
    stage.run("INSERT INTO votes VALUES (2, 2)").await;
    let mut old = stage.session(0).await.unwrap();
    for sql in ["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1 FROM threads"] {
        old.execute(sql, &[]).await.unwrap();
    }
    stage.run("UPDATE users SET name = 'bo'").await;
    assert_eq!(cost(&stage, &voters(1), "1,bo").await, [0, 1]);
    stage.run("INSERT INTO votes VALUES (1, 2)").await;
    let runs = stage.total(DIRECT);
    assert_eq!(old.execute(&voters(1), &[]).await.unwrap().rows[0][1], Value::text("ann"));
    assert_eq!((stage.total(DIRECT), stage.total(PATCHES)), (runs, 2));
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_has_only_pages_says_what_their_hits_have_saved() {
    let stage = thrifty(VOTERS, 8 << 20).await;
    let saved = async || stage.run("SELECT saved_ms > 0 FROM tributary.caches").await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(2, 100) n").await;
    read_often(&stage, 1..2, 1).await;
    assert_eq!(saved().await, "f");
    read_often(&stage, 1..2, 200).await;
    assert_eq!(saved().await, "t");
}
