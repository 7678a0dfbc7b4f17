//! The clients of `--locks`, who take turns under row locks and advisory locks, and share a queue of jobs.
//!
//! Each reads a count under its lock, dawdles, and writes the next. Nothing but the lock keeps two of
//! them from reading the same, and none of them tries anything again.
//!
//! Invariant: every attempt that may have had its lock is recorded, with a time for which it surely had.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::session::{Connection, judge_state};
use super::{Client, Load};
use crate::history::{Event, Exclusion, Reply, Span, Turn};

const JOBS: i64 = 20;
const WORKERS: usize = 4;
const RIVALS: usize = 3;
/// Longer than any fault lasts, since a wait for a lock has no timeout.
const PATIENCE: Duration = Duration::from_secs(40);

pub(super) fn schema() -> [String; 4] {
    [
        "CREATE TABLE mutexes (id bigint PRIMARY KEY); INSERT INTO mutexes VALUES (1)".into(),
        "CREATE TABLE turns (id bigint PRIMARY KEY, n bigint NOT NULL)".into(),
        "INSERT INTO turns SELECT g, 0 FROM generate_series(0, 3) g".into(),
        format!(
            "CREATE TABLE jobs (id bigint PRIMARY KEY, n bigint NOT NULL); \
             INSERT INTO jobs SELECT g, 0 FROM generate_series(1, {JOBS}) g"
        ),
    ]
}

impl Exclusion {
    /// What takes the lock and gives its number, what gives it up, and the table of its counts.
    fn statements(self) -> [&'static str; 3] {
        match self {
            Self::Row => {
                ["BEGIN; SELECT 0 FROM mutexes WHERE id = 1 FOR UPDATE", "COMMIT", "turns"]
            }
            Self::Key => [
                "BEGIN; INSERT INTO mutexes VALUES (2); DELETE FROM mutexes WHERE id = 2 RETURNING 1",
                "COMMIT",
                "turns",
            ],
            Self::Transaction => ["BEGIN; SELECT 2, pg_advisory_xact_lock(2)", "COMMIT", "turns"],
            Self::Session => {
                ["SELECT 3, pg_advisory_lock(3)", "SELECT pg_advisory_unlock(3)", "turns"]
            }
            Self::Job => [
                "BEGIN; SELECT id FROM jobs ORDER BY n, id LIMIT 1 FOR UPDATE SKIP LOCKED",
                "COMMIT",
                "jobs",
            ],
        }
    }
}

impl Load {
    pub(super) fn start_locks(&self, tasks: &mut JoinSet<()>, mut client: impl FnMut() -> Client) {
        for by in Exclusion::ALL {
            for _ in 0..if by == Exclusion::Job { WORKERS } else { RIVALS } {
                tasks.spawn(rival(client(), by));
            }
        }
    }
}

/// After any failure it takes a new connection, so a lock that is not freed with the old one stops the rest.
async fn rival(mut client: Client, by: Exclusion) {
    while client.load.is_running() {
        client.rest(20).await;
        let target = client.load.target(client.rng.random_range(0..usize::MAX));
        let Ok(connection) = Connection::open(&target).await else { continue };
        while client.load.is_running() && !client.rng.random_bool(0.02) {
            let (recorder, node) = (client.load.recorder.clone(), target.node);
            let span = recorder.since(recorder.now());
            let mut turn = Turn { by, node, span, held: None, reply: Reply::Refused };
            turn.reply =
                match timeout(PATIENCE, take_turn(&mut client, &connection, &mut turn)).await {
                    Ok(Ok(())) => Reply::Done,
                    Ok(Err(error)) => client.load.interpret(judge(&error)),
                    Err(_) => Reply::Hung,
                };
            let has_failed = turn.reply != Reply::Done;
            recorder.record(Event::Turn(Turn { span: recorder.since(span.start), ..turn }));
            if has_failed {
                break;
            }
            client.rest(5).await;
        }
    }
}

async fn take_turn(client: &mut Client, connection: &Connection, turn: &mut Turn) -> Result<()> {
    let number = async |sql: &str| -> Result<i64> {
        let rows = connection.text(sql).await?;
        Ok(rows
            .first()
            .and_then(|row| row.first())
            .with_context(|| format!("no row: {sql}"))?
            .parse()?)
    };
    let [take, give_up, table] = turn.by.statements();
    let lock = number(take).await?;
    let start = client.load.recorder.now();
    let count = number(&format!("SELECT n FROM {table} WHERE id = {lock}")).await?;
    client.rest(5).await;
    let held = turn.held.insert((lock, count, Span { start, end: start }));
    connection.text(&format!("UPDATE {table} SET n = {} WHERE id = {lock}", count + 1)).await?;
    held.2.end = client.load.recorder.now();
    ensure!(connection.text(give_up).await?.concat() != ["f"], "the lock was not its own");
    Ok(())
}

fn judge(error: &anyhow::Error) -> Reply {
    match error.downcast_ref::<tokio_postgres::Error>().map(tokio_postgres::Error::as_db_error) {
        Some(Some(error)) => judge_state(error.code(), error.message()),
        Some(None) => Reply::Lost,
        None => Reply::Error(error.to_string()),
    }
}
