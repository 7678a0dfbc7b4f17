//! One connection through a stock driver.
//!
//! Invariant: every call is recorded, with times that enclose it, and no call waits for ever.

mod steps;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::SinkExt;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Error, NoTls, SimpleQueryMessage, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

pub use self::steps::Step;
use super::{Load, Target};
use crate::history::{Call, Event, Micros, Reply, Request, Route, SECOND};
use crate::model::archive::{MIGRATION_COUNTER, MUTEX_COUNTER, REWRITE_COUNTER, REWRITTEN_ROW};
use crate::model::{BULK_COUNTER, NULL, Query, Row, SPLIT_COUNTER};

pub const DEFAULT_TIMEOUT: Micros = 5 * SECOND;
/// How long past its timeout a statement is waited for, and how long DDL is.
pub const PATIENCE: Micros = 10 * SECOND;
/// So many timeouts outlast any fault that holds up a `COPY`, and the healing after it.
const ABANDON_TIMEOUTS: u64 = 8;
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

const INCREMENT: &str = "UPDATE counters SET n = n + 1 WHERE id = $1 RETURNING n";
/// How long a transaction stays open when it wants others to pass it.
const DAWDLE: Duration = Duration::from_millis(40);

/// In PostgreSQL, a table that is rewritten looks empty to an older snapshot that has not locked it.
const UPSTREAM_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; \
    LOCK forum_users, forum_threads, forum_comments, forum_votes, forum_follows, accounts IN ACCESS SHARE MODE";

/// A connection whose statements are not part of the history.
pub struct Connection {
    pub client: Client,
    driver: JoinHandle<Result<(), Error>>,
}

impl Connection {
    pub async fn open(Target { sql: address, login, .. }: &Target) -> Result<Self> {
        let mut config: tokio_postgres::Config = match address.contains("://") {
            true => address.parse()?,
            false => format!("postgresql://tributary@{address}/tributary").parse()?,
        };
        let connect = async {
            let Some(login) = login else {
                let (client, driver) = config.connect(NoTls).await?;
                return Ok(Self { client, driver: tokio::spawn(driver) });
            };
            config.user(&login.user).password(&login.password).ssl_mode(SslMode::Require);
            let tls = MakeRustlsConnect::new((*login.tls).clone());
            let (client, driver) = config.connect(tls).await?;
            Ok(Self { client, driver: tokio::spawn(driver) })
        };
        timeout(CONNECT_TIMEOUT, connect).await.context("no answer")?
    }

    pub async fn read_uncached(&self, query: Query) -> Result<Vec<Row>, Error> {
        let key = Vec::from_iter(query.key);
        let rows = self.client.query(&query.shape.sql(false), &parameters(&key)).await?;
        rows.iter().map(|row| decode(row, 1)).collect()
    }

    pub async fn text(&self, sql: &str) -> Result<Vec<Vec<String>>> {
        let messages = self.client.simple_query(sql).await.with_context(|| sql.to_owned())?;
        let cells = |message: &SimpleQueryMessage| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|index| row.get(index).unwrap_or("").to_owned()).collect())
        };
        Ok(messages.iter().filter_map(cells).collect())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

#[derive(Clone, Copy, Default)]
pub struct Settings {
    pub timeout: Option<Micros>,
    /// `synchronous_commit = local`.
    pub local: bool,
}

/// How the statements of one write are sent.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// In one simple query, with literals.
    Script,
    /// As prepared statements, inside `BEGIN` and `COMMIT` if there are several.
    Prepared,
}

pub struct Session {
    load: Arc<Load>,
    id: u64,
    pub node: usize,
    address: String,
    pub settings: Settings,
    connection: Connection,
    prepared: BTreeMap<String, Statement>,
    /// How long the call under way has spent on preparing statements with success.
    preparing: Micros,
    broken: bool,
    may_be_stale: bool,
}

impl Session {
    pub async fn open(load: &Arc<Load>, target: &Target, settings: Settings) -> Option<Self> {
        let connection = Connection::open(target).await.ok()?;
        let (id, mut set) = (load.unique() as u64, String::new());
        // These go on reading where a node is cut off, and all other promises must hold there.
        let may_be_stale = load.upstream.is_none() && id.is_multiple_of(3);
        if may_be_stale {
            set += "SET tributary.max_staleness = '1h';";
        }
        if let Some(limit) = settings.timeout {
            set += &format!("SET statement_timeout = {};", limit / 1000);
        }
        if settings.local {
            set += "SET synchronous_commit = local;";
        }
        timeout(CONNECT_TIMEOUT, connection.client.batch_execute(&set)).await.ok()?.ok()?;
        Some(Self {
            load: load.clone(),
            id,
            may_be_stale,
            node: target.node,
            address: target.sql.clone(),
            settings,
            connection,
            prepared: BTreeMap::new(),
            preparing: 0,
            broken: false,
        })
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    pub fn is_usable(&self) -> bool {
        let is_welcome = || self.load.targets().iter().any(|target| target.sql == self.address);
        !self.broken && (self.bypasses() || is_welcome())
    }

    /// Whether it goes straight to the PostgreSQL that the cluster follows.
    pub fn bypasses(&self) -> bool {
        self.node == 0
    }

    pub async fn increment_bulk(&mut self) -> Reply {
        let sql = "WITH new AS (UPDATE bulk SET n = n + 1 RETURNING n) SELECT max(n) FROM new";
        let run = async |this: &mut Self| this.rows(sql, &[], 0).await;
        self.call(Request::Increment { counter: BULK_COUNTER }, Some(1), run).await
    }

    pub async fn read(&mut self, query: Query, route: Route) -> Reply {
        let disguise = self.load.upstream.as_ref().and_then(|it| it.disguise(route));
        self.read_disguised(query, route, disguise).await
    }

    /// `disguise` is one more column, in front.
    pub async fn read_disguised(
        &mut self,
        query: Query,
        route: Route,
        disguise: Option<&str>,
    ) -> Reply {
        let (sql, skip) = match disguise {
            Some(column) => (query.shape.sql(true).replacen(' ', &format!(" {column}, "), 1), 1),
            None => {
                (query.shape.sql(route != Route::Uncached), usize::from(route == Route::Uncached))
            }
        };
        let key = Vec::from_iter(query.key);
        let run = async |this: &mut Self| this.rows(&sql, &key, skip).await;
        self.call(Request::Read { query, route }, Some(1), run).await
    }

    pub async fn draw(&mut self, sequence: usize, sql: &str) -> Reply {
        let run = async |this: &mut Self| this.rows(sql, &[], 0).await;
        self.call(Request::Draw { sequence }, Some(1), run).await
    }

    pub async fn increment(&mut self, counter: i64) -> Reply {
        let run = async |this: &mut Self| this.rows(INCREMENT, &[counter], 0).await;
        self.call(Request::Increment { counter }, Some(1), run).await
    }

    /// Reads both halves of a split counter, and writes one back, in a way that must be safe.
    pub async fn increment_split(
        &mut self,
        counter: i64,
        half: usize,
        level: &str,
        select: &str,
    ) -> Reply {
        let table = if counter == SPLIT_COUNTER { "halves" } else { "locked_halves" };
        let update = format!("UPDATE {table} SET n = $2 WHERE id = $1");
        let body = async |this: &mut Self| {
            let Reply::Rows(rows) = this.rows(select, &[], 0).await? else {
                return Ok(Reply::Error("the halves are not numbers".into()));
            };
            let halves = rows.concat();
            let raised = halves.get(half).map_or(NULL, |n| n + 1);
            this.execute(&update, &[half as i64, raised]).await?;
            Ok(Reply::Rows(vec![vec![halves.iter().sum::<i64>() + 1]]))
        };
        let begin = format!("BEGIN ISOLATION LEVEL {level}");
        let run = async |this: &mut Self| this.transaction(&begin, body).await;
        self.call(Request::Increment { counter }, Some(3), run).await
    }

    /// Increments a counter, and in the same transaction runs statements that are made of its value.
    pub async fn mark(
        &mut self,
        counter: i64,
        statements: impl FnOnce(i64) -> Vec<String>,
        commits: bool,
    ) -> Reply {
        let body = async |this: &mut Self| {
            let reply = this.rows(INCREMENT, &[counter], 0).await?;
            let Reply::Rows(rows) = &reply else { return Ok(reply) };
            let all = rows.concat().first().copied().map(statements).unwrap_or_default();
            let announced = if this.id.is_multiple_of(2) { all.len() } else { all.len() / 2 };
            for (done, sql) in (1..).zip(&all) {
                this.command(sql).await?;
                if done == announced && counter == MIGRATION_COUNTER {
                    this.load.migrating.send_replace(this.node);
                }
            }
            Ok(if commits { reply } else { Reply::Refused })
        };
        let end = if commits { "COMMIT" } else { "ROLLBACK" };
        let run = async |this: &mut Self| this.block(["BEGIN", end], body).await;
        self.call(Request::Increment { counter }, None, run).await
    }

    /// Counts an event's seats and adds one. The event says what keeps two bookings apart: a row's
    /// lock, a write that changes nothing under `REPEATABLE READ`, or else `SERIALIZABLE`.
    pub async fn book_seat(&mut self, event: i64) -> Reply {
        let (id, locks, rewrites) =
            (self.load.unique(), event == MUTEX_COUNTER, event == REWRITE_COUNTER);
        let body = async |this: &mut Self| {
            if locks {
                this.rows("SELECT id FROM counters WHERE id = $1 FOR UPDATE", &[event], 0).await?;
            }
            let count = "SELECT count(*) + 1 FROM seats WHERE event = $1";
            let reply = this.rows(count, &[event], 0).await?;
            sleep(DAWDLE).await;
            if rewrites {
                this.execute("UPDATE counters SET n = n WHERE id = $1", &[REWRITTEN_ROW]).await?;
            }
            this.execute("INSERT INTO seats VALUES ($1, $2)", &[event, id]).await?;
            Ok(reply)
        };
        let begin = match event {
            MUTEX_COUNTER => "BEGIN",
            REWRITE_COUNTER => "BEGIN ISOLATION LEVEL REPEATABLE READ",
            _ => "BEGIN ISOLATION LEVEL SERIALIZABLE",
        };
        let run = async |this: &mut Self| this.transaction(begin, body).await;
        self.call(
            Request::Increment { counter: event },
            Some(3 + u64::from(locks || rewrites)),
            run,
        )
        .await
    }

    /// Runs one statement in a transaction, and waits a little before it commits.
    pub async fn write_slowly(
        &mut self,
        request: Request,
        (sql, values): &(String, Vec<i64>),
    ) -> Reply {
        let body = async |this: &mut Self| {
            let count = this.execute(sql, values).await?;
            sleep(DAWDLE).await;
            Ok(judge_counts(&[count]))
        };
        let run = async |this: &mut Self| this.transaction("BEGIN", body).await;
        self.call(request, Some(2), run).await
    }

    pub async fn claim(&mut self, row: i64, claim: i64, handle: i64) -> Reply {
        let sql = match row == claim {
            true => "INSERT INTO handles (id, claim, handle) VALUES ($1, $2, $3) RETURNING serial",
            false => "UPDATE handles SET claim = $2, handle = $3 WHERE id = $1 RETURNING serial",
        };
        let run = async |this: &mut Self| this.rows(sql, &[row, claim, handle], 0).await;
        self.call(Request::Claim { row, claim, handle }, Some(1), run).await
    }

    /// Loads parcels, each a line of `lines`. A `COPY` is not held to a timeout here.
    pub async fn copy(&mut self, request: Request, lines: String, in_transaction: bool) -> Reply {
        let in_batches = matches!(request, Request::Copy { atomic: false, .. });
        let body = async |this: &mut Self| {
            if in_batches {
                this.command("SET tributary.copy_in_batches = on").await?;
            }
            let count = lines.lines().count() as u64;
            let statement = this.prepare("COPY parcels (id, batch, filling) FROM STDIN").await?;
            let mut sink = pin!(this.connection.client.copy_in(&statement).await?);
            sink.send(Bytes::from(lines)).await?;
            Ok(if sink.finish().await? == count { Reply::Done } else { Reply::PartlyDone })
        };
        let run = async |this: &mut Self| match in_transaction {
            true => this.transaction("BEGIN", body).await,
            false => body(this).await,
        };
        self.call(request, None, run).await
    }

    /// Waits for a `COPY` that hung to end, and leaves its transaction, so that the next statement is
    /// timed and judged by itself.
    pub async fn abandon(&mut self) {
        let run = async |this: &mut Self| this.command("ROLLBACK").await;
        self.call(Request::Abandon, Some(ABANDON_TIMEOUTS), run).await;
    }

    pub async fn snapshot(&mut self, open: bool) -> bool {
        let begins = [
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
            "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY",
        ];
        let sql = match open {
            true if self.load.upstream.is_some() => UPSTREAM_SNAPSHOT,
            true => begins[self.id as usize % begins.len()],
            false => "ROLLBACK",
        };
        let run = async |this: &mut Self| this.command(sql).await;
        self.call(Request::Snapshot(open), Some(1), run).await.succeeded()
    }

    /// Runs statements that each affect one row, as one write.
    pub async fn write(
        &mut self,
        request: Request,
        all: &[(String, Vec<i64>)],
        form: Form,
    ) -> Reply {
        let each = async |this: &mut Self| {
            let mut counts = Vec::new();
            for (sql, values) in all {
                counts.push(this.execute(sql, values).await?);
            }
            Ok(judge_counts(&counts))
        };
        let run = async |this: &mut Self| match form {
            Form::Script => Ok(judge_counts(&this.script(all).await?)),
            Form::Prepared if all.len() == 1 => each(this).await,
            Form::Prepared => this.transaction("BEGIN", each).await,
        };
        let statements = if all.len() == 1 { 1 } else { all.len() as u64 + 1 };
        self.call(request, Some(statements), run).await
    }

    pub async fn token(&mut self) -> Option<String> {
        let run = async |this: &mut Self| {
            let row = this.connection.client.query_typed("SHOW tributary.token", &[]).await?;
            let token = row.first().map(|row| row.try_get(0)).transpose()?;
            Ok(token.map_or(Reply::Error("no token".into()), Reply::Token))
        };
        match self.call(Request::ShowToken, Some(1), run).await {
            Reply::Token(token) => Some(token),
            _ => None,
        }
    }

    pub async fn adopt(&mut self, token: &str) -> bool {
        let sql = format!("SET tributary.token = '{token}'");
        let run = async |this: &mut Self| this.command(&sql).await;
        self.call(Request::SetToken(token.into()), Some(1), run).await.succeeded()
    }

    pub async fn operate(&mut self, sql: &str) -> Reply {
        let run = async |this: &mut Self| this.command(sql).await;
        self.call(Request::Operate(sql.into()), None, run).await
    }

    /// Records how many hits and misses the caches have had, which no reply to a read shows.
    pub async fn count_hits(&self) -> Option<()> {
        let show = self.connection.client.simple_query("SHOW CACHES");
        let messages = timeout(CONNECT_TIMEOUT, show).await.ok()?.ok()?;
        let total = |column: &str| {
            let cell = |message: &SimpleQueryMessage| match message {
                SimpleQueryMessage::Row(row) => row.try_get(column).ok()??.parse::<u64>().ok(),
                _ => None,
            };
            messages.iter().filter_map(cell).sum()
        };
        self.load.recorder.record(Event::Caches { hits: total("hits"), misses: total("misses") });
        Some(())
    }

    async fn call(
        &mut self,
        request: Request,
        statements: Option<u64>,
        run: impl AsyncFnOnce(&mut Self) -> Result<Reply, Error>,
    ) -> Reply {
        let each = self.settings.timeout.unwrap_or(DEFAULT_TIMEOUT);
        let limit = statements.map(|count| count * each);
        let patience = Duration::from_micros(limit.unwrap_or(0) + PATIENCE);
        let start = self.load.recorder.now();
        let reply = match timeout(patience, run(self)).await {
            Ok(result) => result.unwrap_or_else(|error| judge_error(&error)),
            Err(_) => Reply::Hung,
        };
        let span = self.load.recorder.since(start);
        let reply = self.load.interpret(reply);
        // Preparing is an exchange of its own, with its own timeout. Neither lends time to the other.
        let preparing = std::mem::take(&mut self.preparing);
        let running = (span.end - span.start).saturating_sub(preparing);
        let apart = each + preparing.min(running).min(each);
        let limit = if statements == Some(1) { Some(apart) } else { limit };
        self.broken |= matches!(reply, Reply::Lost | Reply::Hung);
        let (session, node, may_be_stale) = (self.id, self.node, self.may_be_stale);
        let call = Call { session, node, span, limit, may_be_stale, request, reply: reply.clone() };
        self.load.recorder.record(Event::Call(call));
        reply
    }

    async fn command(&mut self, sql: &str) -> Result<Reply, Error> {
        self.connection.client.batch_execute(sql).await.map(|()| Reply::Done)
    }

    async fn prepare(&mut self, sql: &str) -> Result<Statement, Error> {
        if !self.prepared.contains_key(sql) {
            let start = self.load.recorder.now();
            self.prepared.insert(sql.into(), self.connection.client.prepare(sql).await?);
            self.preparing += self.load.recorder.now() - start;
        }
        Ok(self.prepared[sql].clone())
    }

    async fn rows(&mut self, sql: &str, values: &[i64], skip: usize) -> Result<Reply, Error> {
        let statement = self.prepare(sql).await?;
        let rows = self.connection.client.query(&statement, &parameters(values)).await?;
        let rows: Result<Vec<Row>, Error> = rows.iter().map(|row| decode(row, skip)).collect();
        Ok(rows.map_or_else(|error| Reply::Error(error.to_string()), Reply::Rows))
    }

    async fn execute(&mut self, sql: &str, values: &[i64]) -> Result<u64, Error> {
        let statement = self.prepare(sql).await?;
        self.connection.client.execute(&statement, &parameters(values)).await
    }

    async fn script(&mut self, statements: &[(String, Vec<i64>)]) -> Result<Vec<u64>, Error> {
        let spell = |(sql, values): &(String, Vec<i64>)| {
            let fill = |sql: String, (n, value): (u32, &i64)| {
                sql.replace(&format!("${n}"), &value.to_string())
            };
            (1..).zip(values).fold(sql.clone(), fill) + ";"
        };
        let script: String = statements.iter().map(spell).collect();
        let messages = self.connection.client.simple_query(&script).await?;
        let count = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::CommandComplete(count) => Some(*count),
            _ => None,
        };
        Ok(messages.iter().filter_map(count).collect())
    }

    async fn transaction(
        &mut self,
        begin: &str,
        body: impl AsyncFnOnce(&mut Self) -> Result<Reply, Error>,
    ) -> Result<Reply, Error> {
        self.block([begin, "COMMIT"], body).await
    }

    async fn block(
        &mut self,
        [begin, end]: [&str; 2],
        body: impl AsyncFnOnce(&mut Self) -> Result<Reply, Error>,
    ) -> Result<Reply, Error> {
        self.command(begin).await?;
        match body(self).await {
            Ok(reply) => self.command(end).await.map(|_| reply),
            Err(error) => {
                self.broken |= self.command("ROLLBACK").await.is_err();
                Ok(match judge_error(&error) {
                    Reply::Lost | Reply::Unknown => Reply::Refused,
                    reply => reply,
                })
            }
        }
    }
}

fn parameters(values: &[i64]) -> Vec<&(dyn ToSql + Sync)> {
    values.iter().map(|value| value as _).collect()
}

fn decode(row: &tokio_postgres::Row, skip: usize) -> Result<Row, Error> {
    let cell = |index: usize| match row.try_get::<_, Option<i64>>(index) {
        Ok(value) => Ok(value.unwrap_or(NULL)),
        Err(_) => row.try_get::<_, &str>(index).map(|text| text.len() as i64),
    };
    (skip..row.len()).map(cell).collect()
}

pub fn judge_counts(counts: &[u64]) -> Reply {
    match counts {
        _ if counts.iter().all(|&count| count == 1) => Reply::Done,
        _ if counts.iter().all(|&count| count == 0) => Reply::AlreadyDone,
        _ => Reply::PartlyDone,
    }
}

fn judge_error(error: &Error) -> Reply {
    error.as_db_error().map_or(Reply::Lost, |error| judge_state(error.code(), error.message()))
}

pub fn judge_state(state: &SqlState, message: &str) -> Reply {
    match *state {
        SqlState::T_R_SERIALIZATION_FAILURE | SqlState::T_R_DEADLOCK_DETECTED => Reply::Refused,
        SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN => Reply::Unknown,
        SqlState::UNIQUE_VIOLATION => Reply::AlreadyDone,
        SqlState::ADMIN_SHUTDOWN => Reply::Lost,
        _ => Reply::Error(format!("{}: {message}", state.code())),
    }
}
