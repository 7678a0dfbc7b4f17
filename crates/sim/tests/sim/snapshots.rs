//! A transaction's snapshot, and the token that it leaves, are one epoch.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tributary_host::memory::{Conditions, Stalls};
use tributary_value::Value;

use crate::stage::Stage;

const MS: Duration = Duration::from_millis(1);
const QUERY: &str = "SELECT score FROM threads WHERE id = $1";

/// A cache is published at an epoch that has yet to settle. A read that finds it so goes uncached,
/// and may wait its turn while further epochs settle.
#[tokio::test(start_paused = true)]
async fn a_snapshot_that_begins_at_a_cache_that_is_too_new_is_of_the_sessions_epoch() {
    let stage = Stage::new().await;
    let (fleet, is_over) = (&stage.fleet, &Cell::new(false));
    stage.run("INSERT INTO threads VALUES (1, 1, 0)").await;
    fleet.network.set_conditions(Conditions { delay: 10 * MS, ..Conditions::default() });
    fleet.network.set_stalls(Stalls { work: 10 * MS, ..Stalls::default() });
    let write = async |writer: usize| {
        let (mut connection, mut epochs) = (fleet.connect(writer % 3).unwrap(), Vec::new());
        while !is_over.get() {
            let increment = "UPDATE threads SET score = score + 1 WHERE id = 1";
            connection.execute(increment, &[]).await.unwrap();
            epochs.push(connection.epoch());
            sleep(writer as u32 * MS).await;
        }
        epochs
    };
    let read = async |node: usize| {
        let (mut connection, mut reads) = (fleet.connect(node % 3).unwrap(), Vec::new());
        while !is_over.get() {
            connection
                .execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[])
                .await
                .unwrap();
            if let Ok(answer) = connection.execute(QUERY, &[Value::Int(1)]).await {
                reads.push((connection.epoch(), answer.rows[0][0].clone()));
            }
            connection.execute("ROLLBACK", &[]).await.unwrap();
            sleep(5 * MS).await;
        }
        reads
    };
    let build = async {
        let mut connection = fleet.connect(0).unwrap();
        for _ in 0..20 {
            connection.execute(&format!("CREATE CACHE c AS {QUERY}"), &[]).await.unwrap();
            connection.execute("DROP CACHE c", &[]).await.unwrap();
        }
        is_over.set(true);
    };
    let (writes, reads, ()) =
        tokio::join!(biased; join_all((0..9).map(write)), join_all((0..6).map(read)), build);
    let (writes, reads) = (writes.concat(), reads.concat());
    assert!(reads.len() >= 20);
    for (epoch, score) in reads {
        let written = writes.iter().filter(|written| **written <= epoch).count();
        assert_eq!(score, Value::Int(written as i64), "at {epoch:?}");
    }
}

/// The fill fails, and further epochs have settled by the time that the query is run without its cache.
#[tokio::test(start_paused = true)]
async fn a_snapshot_that_begins_at_a_key_that_cannot_be_filled_is_of_the_sessions_epoch() {
    // Only a fill looks up a key that its guard rules out.
    const GUARDED: &str = "SELECT max(t.score) FROM users u JOIN threads t ON t.id = u.id \
        WHERE u.name = $1 OR ($1 ~ '^[0-9]+$' AND u.id = $1::int)";
    let stage = Stage::spread_out().await;
    let (fleet, is_over) = (&stage.fleet, &Cell::new(false));
    stage.run("INSERT INTO threads VALUES (1, 1, 0); INSERT INTO users VALUES (1, 'ann')").await;
    stage.run(&format!("CREATE CACHE c AS {GUARDED}")).await;
    fleet.network.set_stalls(Stalls { work: 10 * MS, ..Stalls::default() });
    let write = async |writer: usize| {
        let (mut connection, mut epochs) = (fleet.connect(writer % 3).unwrap(), Vec::new());
        while !is_over.get() {
            let increment = "UPDATE threads SET score = score + 1 WHERE id = 1";
            connection.execute(increment, &[]).await.unwrap();
            epochs.push(connection.epoch());
            sleep(writer as u32 * MS).await;
        }
        epochs
    };
    let read = async {
        let mut reads = Vec::new();
        for turn in 0..60 {
            let mut connection = stage.session(turn % 3).await.unwrap();
            let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
            connection.execute(begin, &[]).await.unwrap();
            let answer = connection.execute(GUARDED, &[Value::text("ann")]).await.unwrap();
            reads.push((connection.epoch(), answer.rows[0][0].clone()));
        }
        is_over.set(true);
        reads
    };
    let (writes, reads) = tokio::join!(biased; join_all((0..9).map(write)), read);
    let writes = writes.concat();
    for (epoch, score) in reads {
        let written = writes.iter().filter(|written| **written <= epoch).count();
        assert_eq!(score, Value::Int(written as i64), "at {epoch:?}");
    }
}
