//! Keys that have been read, and are to be answered from memory. One that should panic is an open bug. Each test first does without its trigger.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::parking::{NAME, always_parked, name};
use crate::pools::MS;
use crate::stage::Stage;

async fn read_often(stage: &Stage, sql: &str, times: usize) {
    for _ in 0..times {
        stage.run(sql).await;
        sleep(5 * MS).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cheap_key_that_a_busy_node_has_read_is_served_beside_a_lost_shard() {
    let refusals = async |is_busy, written| {
        let mut layout = Layout { replicas: 1, shards: 3, ..Layout::default() };
        if is_busy {
            layout.config.thresholds.keeping_burst = Duration::ZERO;
        }
        let stage = Stage::with(layout).await;
        let query = "SELECT voter + 1 FROM votes WHERE thread = $1 ORDER BY voter DESC LIMIT 1";
        stage.run(&format!("CREATE CACHE c AS {query}")).await;
        let reads = Vec::from_iter((1..=12).map(|it| query.replace("$1", &it.to_string())));
        for sql in &reads {
            read_often(&stage, sql, 10).await;
        }
        stage
            .run(&format!("INSERT INTO votes SELECT n, 1 FROM generate_series(1, {written}) n"))
            .await;
        sleep(2000 * MS).await;
        stage.fleet.kill(2);
        sleep(5000 * MS).await;
        let mut refusals = 0;
        for sql in &reads {
            refusals += usize::from(stage.try_on(0, sql).await.is_err());
        }
        refusals
    };
    assert_eq!(refusals(false, 12).await, 0);
    assert_eq!(refusals(true, 12).await, 0, "a busy node refuses keys that it has read");
    assert_eq!(refusals(true, 30_000).await, 0, "they do not outlast a large write");
}

const VOTERS: &str = "SELECT u.name FROM votes v JOIN users u ON u.id = v.voter \
    WHERE v.thread = $1 ORDER BY v.voter";
const NEW_VOTES: &str =
    "INSERT INTO votes SELECT t, v FROM generate_series(1, 12) t, generate_series(13, 24) v";

/// A node, which is busy unless that is changed, has read twelve threads. Those have twelve voters, of the twenty-four users.
async fn with_results(change: impl Fn(&mut Layout)) -> (Stage, Vec<String>) {
    let mut layout = Layout { replicas: 1, shards: 3, ..Layout::default() };
    layout.config.thresholds.keeping_burst = Duration::ZERO;
    change(&mut layout);
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO users SELECT n, n::text FROM generate_series(1, 24) n").await;
    let votes = "SELECT t, v FROM generate_series(1, 12) t, generate_series(1, 12) v";
    stage.run(&format!("INSERT INTO votes {votes}; CREATE CACHE c AS {VOTERS}")).await;
    let reads = Vec::from_iter((1..=12).map(|it| VOTERS.replace("$1", &it.to_string())));
    for sql in &reads {
        read_often(&stage, sql, 20).await;
    }
    (stage, reads)
}

fn names(voters: std::ops::RangeInclusive<i32>) -> String {
    Vec::from_iter(voters.map(|it| it.to_string())).join(" ")
}

#[tokio::test(start_paused = true)]
async fn a_page_that_nobody_reads_gets_the_keys_of_its_new_rows_while_it_can() {
    let (stage, reads) = with_results(|it| it.config.lookup_memory = 0).await;
    stage.run(NEW_VOTES).await;
    sleep(2000 * MS).await;
    stage.fleet.kill(2);
    sleep(5000 * MS).await;
    for sql in &reads {
        assert_eq!(stage.run(sql).await, names(1..=24));
    }
}

/// Its node has since become busy, so its next reader would have made a page of it.
#[tokio::test(start_paused = true)]
async fn a_circuit_that_nobody_reads_gets_them_too() {
    let (stage, reads) = with_results(|it| {
        (it.config.lookup_memory, it.config.thresholds.keeping_burst) = (0, 20 * MS)
    })
    .await;
    let (stage, threads) = (&stage, &Cell::new(100));
    let keep_busy = async |_| loop {
        let thread = threads.replace(threads.get() + 1);
        read_often(stage, &VOTERS.replace("$1", &thread.to_string()), 1).await;
    };
    let write = async {
        sleep(2000 * MS).await;
        stage.run(NEW_VOTES).await;
        sleep(2000 * MS).await;
    };
    tokio::select! { biased; () = write => {} _ = join_all((0..8).map(keep_busy)) => {} }
    assert!(stage.total("tributary_direct_fills_total") > 1000, "it was never busy");
    stage.fleet.kill(2);
    sleep(5000 * MS).await;
    for sql in &reads {
        assert_eq!(stage.run(sql).await, names(1..=24));
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_outlasts_a_lull_in_which_its_mirror_is_not_needed() {
    for is_lost_first in [false, true] {
        let (stage, reads) = with_results(|it| it.config.survey_every = 20 * MS).await;
        let loans = || stage.total("tributary_mirror_lookups_total");
        // All the pages are made again, until the names come from a mirror.
        while loans() < 2 * 12 * 12 {
            stage.run("EVICT CACHE c").await;
            for sql in &reads {
                read_often(&stage, sql, 3).await;
            }
        }
        // No excerpt has these voters.
        stage.run("UPDATE votes SET voter = voter + 12").await;
        for sql in &reads {
            read_often(&stage, sql, 1).await;
        }
        if is_lost_first {
            stage.fleet.kill(2);
        }
        sleep(30_000 * MS).await;
        if !is_lost_first {
            stage.fleet.kill(2);
        }
        sleep(5000 * MS).await;
        for (thread, sql) in (1..).zip(&reads) {
            let delete = format!("DELETE FROM votes WHERE thread = {thread} AND voter = 13");
            let first = if stage.try_on(0, &delete).await.is_ok() { 14 } else { 13 };
            assert_eq!(stage.run(sql).await, names(first..=24));
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "its reader waits")]
async fn the_reader_of_a_result_that_has_put_off_a_change_does_not_wait() {
    let stage = Stage::with(always_parked()).await;
    stage.run("INSERT INTO users SELECT n, 'u' || n FROM generate_series(10, 29) n").await;
    stage.run(&format!("CREATE CACHE c AS {NAME}")).await;
    read_often(&stage, &name(1), 60).await;
    stage.fleet.network.set_conditions(Conditions { delay: 30 * MS, ..Conditions::default() });
    let wait = async |expected| {
        let began = Instant::now();
        assert_eq!(stage.run(&name(1)).await, expected);
        began.elapsed()
    };
    sleep(2000 * MS).await;
    assert!(wait("null").await < 5 * MS);
    sleep(2000 * MS).await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(10, 29) n").await;
    let waited = wait("u29").await;
    assert!(waited < 5 * MS, "its reader waits {waited:?}");
}
