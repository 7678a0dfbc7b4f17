//! One connection of an application, which serves a page at a time.
//!
//! Statements are prepared once. One that is refused is sent again, from the start of its
//! transaction if it is in one. Any other error ends the run.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, Row};

use super::World;
use super::app::{Step, Value};
use super::world::Outcome;
use crate::client::{PATIENCE, Raw, connect};
use crate::random::hash;

const BACKOFF: Duration = Duration::from_millis(1);

/// A statement, by its position in the application, and its arguments.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Call {
    pub statement: usize,
    pub args: Vec<Value>,
}

impl Call {
    pub fn describe(&self, world: &World) -> String {
        let args: Vec<_> = self.args.iter().map(Value::to_string).collect();
        format!("{}({})", world.app.statements[self.statement].name, args.join(", "))
    }

    /// Equal for equal answers to this call.
    pub fn digest(&self, world: &World, rows: &[Row]) -> u64 {
        let fields = |row: &Row| {
            let field = |index| row.try_get::<_, Raw>(index).ok().map(|raw| raw.0);
            digest_of((0..row.len()).map(field).collect::<Vec<_>>())
        };
        let mut rows: Vec<_> = rows.iter().map(fields).collect();
        if !world.app.statements[self.statement].ordered {
            rows.sort_unstable();
        }
        digest_of(rows)
    }
}

fn digest_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

pub struct Session<'a> {
    world: &'a World,
    pub client: Client,
    prepared: Vec<tokio_postgres::Statement>,
}

impl<'a> Session<'a> {
    pub async fn open(world: &'a World, address: &str) -> Result<Session<'a>> {
        let client = connect(address).await?;
        let prepared = world.app.statements.iter().map(async |statement| {
            let prepared = client.prepare(&statement.sql).await;
            prepared.with_context(|| format!("cannot prepare {}", statement.name))
        });
        let prepared = try_join_all(prepared).await?;
        Ok(Session { world, client, prepared })
    }

    pub async fn call(&self, call: &Call) -> Result<Vec<Row>, Error> {
        self.client.query_raw(&self.prepared[call.statement], &call.args).await?.try_collect().await
    }

    /// Shows `answered` each call with its rows and its time, which includes the attempts that were
    /// refused. Returns how many those were.
    pub async fn serve(
        &self,
        page: usize,
        dice: u64,
        mut answered: impl FnMut(Call, &[Row], Duration),
    ) -> Result<u64> {
        let page = &self.world.app.pages[page];
        let (mut done, mut begun, mut retries) = (Vec::new(), None, 0);
        let (started, mut refused) = (Instant::now(), None);
        while let Some(step) = page.steps.get(done.len()) {
            let (sent, dice) =
                (refused.unwrap_or_else(Instant::now), hash(dice, done.len() as u64));
            let report = |call, rows: &[Row]| answered(call, rows, sent.elapsed());
            match self.take(step, &done, dice, report).await {
                Ok(None) => break,
                Ok(Some(outcome)) => {
                    match step {
                        Step::Begin => begun = Some(done.len()),
                        Step::Commit => begun = None,
                        _ => {}
                    }
                    done.push(outcome);
                    refused = None;
                }
                Err(error) if is_refusal(&error) && started.elapsed() < PATIENCE => {
                    if let Some(begin) = begun {
                        self.client.batch_execute("ROLLBACK").await?;
                        done.truncate(begin);
                    }
                    (retries, refused) = (retries + 1, Some(sent));
                    tokio::time::sleep(BACKOFF).await;
                }
                Err(error) => {
                    return Err(error)
                        .with_context(|| format!("step {} of {}", done.len() + 1, page.name));
                }
            }
        }
        Ok(retries)
    }

    /// `None` ends the page.
    async fn take(
        &self,
        step: &Step,
        done: &[Outcome],
        dice: u64,
        answered: impl FnOnce(Call, &[Row]),
    ) -> Result<Option<Outcome>, Error> {
        let value = |(index, expr)| self.world.argument(expr, done, hash(dice, index as u64));
        Ok(Some(match step {
            Step::Let(expr) => value((0, expr)).map_or(Outcome::Nothing, Outcome::Value),
            Step::OnlyIf(expr) => return Ok(value((0, expr)).map(Outcome::Value)),
            Step::Begin => self.client.batch_execute("BEGIN").await.map(|()| Outcome::Nothing)?,
            Step::Commit => self.client.batch_execute("COMMIT").await.map(|()| Outcome::Nothing)?,
            Step::Call(statement, args) => match args.iter().enumerate().map(value).collect() {
                None => Outcome::Nothing,
                Some(args) => {
                    let call = Call { statement: *statement, args };
                    let rows = self.call(&call).await?;
                    answered(call, &rows);
                    Outcome::Rows(rows)
                }
            },
        }))
    }
}

fn is_refusal(error: &Error) -> bool {
    matches!(error.code().map(SqlState::code), Some("40001" | "40P01" | "57P03"))
}
