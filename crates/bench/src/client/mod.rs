//! Connections to whatever is being measured, with the retries that an application would make.
//!
//! Invariant: a write is retried until its outcome is known. Every write names its one row and
//! its new value, so a second attempt after an unknown outcome does no harm.
//!
//! Nothing here waits for ever. A server that loses power closes no connection, and TCP takes from
//! a quarter of an hour to two hours to notice, or never does if the server is only frozen.

mod driver;
mod lean;
mod lookaside;
mod sql;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use jiff::Timestamp;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;

use self::driver::Table;
pub use self::lookaside::connect_redis;
use self::lookaside::{Assembled, Lookaside};
use self::sql::Prepared;
pub use self::sql::{Raw, allow_batches, connect, twin_sql};
use crate::job::{Line, Query, Read, RowKey, Write};

/// A request that still fails after this long fails the run.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// A connection that gives no answer for this long is taken to be dead. A live node refuses sooner.
const SILENCE: Duration = Duration::from_secs(10);
const CONNECTING: Duration = Duration::from_secs(5);
/// The seconds for which a connection that has moved stays away, as a pool's lasts until the pool renews it.
const LIFETIME: Range<f64> = 10.0..30.0;
const LONGEST_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    Tributary,
    /// PostgreSQL alone
    Postgres,
    /// PostgreSQL with a look-aside Redis
    PostgresRedis,
}

impl System {
    pub fn name(self) -> &'static str {
        ["tributary", "postgres", "postgres-redis"][self as usize]
    }
}

/// Where to connect. Addresses are `host:port`.
#[derive(Clone)]
pub struct Target {
    pub system: System,
    pub sql: Vec<String>,
    pub redis: Vec<String>,
    /// Whether pages of comments are read through [`twin_sql`].
    pub twin: bool,
    /// Whether sessions set `synchronous_commit = local`.
    pub local_commit: bool,
    /// Whether a connection that is lost moves to any other node, and not to the next. It then [returns](Link::renew).
    pub spreads: bool,
    pub unready: Unready,
    /// Whether to use the lean client in place of the stock driver. The rival with Redis cannot.
    pub lean: bool,
}

/// The nodes, by their places in [`Target::sql`], that a lost connection tries only if no other takes it.
pub type Unready = Arc<Mutex<BTreeSet<usize>>>;

impl Target {
    /// Every node once, in the order in which to try them. The one that was lost is last.
    fn fallbacks(&self, lost: usize) -> Vec<usize> {
        let count = self.sql.len();
        let mut nodes: Vec<_> = (lost + 1..lost + count).map(|node| node % count).collect();
        if self.spreads {
            nodes.shuffle(&mut rand::rng());
        }
        let unready = self.unready.lock();
        nodes.sort_by_key(|node| unready.contains(node));
        nodes.push(lost % count);
        nodes
    }
}

enum Failure {
    /// Nothing happened.
    Refused(anyhow::Error),
    Unknown(anyhow::Error),
    /// The connection is gone, and the outcome with it.
    Lost(anyhow::Error),
    /// The same, but its node ended it and said so. That node may take another.
    Ended(anyhow::Error),
    /// Trying again will not help.
    Fatal(anyhow::Error),
}

impl Failure {
    /// The kind for a SQLSTATE. An error without one is the connection's.
    fn of(code: Option<&str>) -> fn(anyhow::Error) -> Failure {
        match code {
            Some("40001" | "40P01" | "57P03" | "53300") => Failure::Refused,
            Some("40003") => Failure::Unknown,
            Some("57P01") => Failure::Ended,
            None => Failure::Lost,
            Some(_) => Failure::Fatal,
        }
    }
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Failure {
        Failure::of(error.code().map(SqlState::code))(error.into())
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Failure {
        Failure::Lost(error.into())
    }
}

impl From<redis::RedisError> for Failure {
    fn from(error: redis::RedisError) -> Failure {
        Failure::Fatal(error.into())
    }
}

pub struct Answer(Rows);

enum Rows {
    Sql(Query, Table),
    Assembled(Assembled),
    Count(i64),
}

impl Answer {
    pub fn lines(&self) -> Result<Vec<Line<'_>>> {
        match &self.0 {
            Rows::Sql(query, rows) => sql::lines(*query, rows),
            Rows::Assembled(assembled) => assembled.lines(),
            Rows::Count(votes) => Ok(vec![Line { votes: *votes, ..Line::default() }]),
        }
    }
}

struct Session {
    sql: Prepared,
    cache: Option<Lookaside>,
}

impl Session {
    async fn open(target: &Target, node: usize) -> Result<Session, Failure> {
        let sql = within(CONNECTING, Prepared::open(target, node)).await?;
        let cache = match target.system {
            System::PostgresRedis => Some(Lookaside::open(&target.redis, sql.client()).await?),
            _ => None,
        };
        Ok(Session { sql, cache })
    }

    async fn read(&self, read: Read) -> Result<Answer, Failure> {
        Ok(Answer(match &self.cache {
            Some(cache) => Box::pin(cache.read(&self.sql, read)).await?,
            None => self.sql.read(read).await?,
        }))
    }

    async fn write(&self, write: &Write) -> Result<bool, Failure> {
        let changed = self.sql.write(write).await?;
        if let Some(cache) = &self.cache {
            Box::pin(cache.invalidate(self.sql.client(), write)).await?;
        }
        Ok(changed)
    }
}

async fn within<T>(
    limit: Duration,
    attempt: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let silent = |_| Err(Failure::Lost(anyhow!("no answer for {limit:?}")));
    timeout(limit, attempt).await.unwrap_or_else(silent)
}

/// What it took to get an outcome.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    pub retries: u32,
    pub longest_attempt: Duration,
    /// Some attempt may or may not have happened.
    pub in_doubt: bool,
}

/// One connection. If it is lost it moves to another node.
pub struct Link {
    target: Target,
    home: usize,
    current: RefCell<(usize, Rc<Session>)>,
    /// When to try its home again.
    expiry: Cell<Option<Instant>>,
}

impl Link {
    /// Connects to one of the target's nodes, counting round, and prepares every statement.
    pub async fn open(target: &Target, node: usize) -> Result<Link> {
        let mut attempts = Attempts::default();
        loop {
            match Session::open(target, node).await {
                Ok(session) => {
                    let current = RefCell::new((node, Rc::new(session)));
                    let (home, expiry) = (node % target.sql.len(), Cell::new(None));
                    return Ok(Link { target: target.clone(), home, current, expiry });
                }
                Err(Failure::Lost(error)) => return Err(error.context("cannot connect")),
                Err(failure) => attempts.back_off(failure).await?,
            }
        }
    }

    /// [`Link::open`], or to the next node that answers if that one is gone.
    pub async fn open_any(target: &Target, node: usize) -> Result<Link> {
        let mut link = Link::open(target, node).await;
        for next in node + 1..node + target.sql.len() {
            if link.is_err() {
                link = Link::open(target, next).await;
            }
        }
        link
    }

    pub async fn read(&self, read: Read) -> Result<(Answer, Effort)> {
        self.retry(async |session| session.read(read).await).await
    }

    /// [`Link::read`], which tells `refused` when each such attempt was sent and answered.
    pub async fn read_noting(
        &self,
        read: Read,
        refused: impl Fn(Range<Timestamp>),
    ) -> Result<(Answer, Effort)> {
        let attempt = async |session: &Session| {
            let (sent, outcome) = (Timestamp::now(), session.read(read).await);
            if let Err(Failure::Refused(_)) = outcome {
                refused(sent..Timestamp::now());
            }
            outcome
        };
        self.retry(attempt).await
    }

    /// `None` at the first refusal.
    pub async fn read_unless_refused(&self, read: Read) -> Result<Option<(Answer, Effort)>> {
        let attempt = async |session: &Session| match session.read(read).await {
            Err(Failure::Refused(_)) => Ok(None),
            outcome => outcome.map(Some),
        };
        let (answer, effort) = self.retry(attempt).await?;
        Ok(answer.map(|answer| (answer, effort)))
    }

    /// Also says whether the last attempt changed a row.
    pub async fn write(&self, write: &Write) -> Result<(bool, Effort)> {
        self.retry(async |session| session.write(write).await).await
    }

    /// The row's text, from its table and not from a cache.
    pub async fn row(&self, row: RowKey) -> Result<Option<String>> {
        Ok(self.retry(async |session| session.sql.row(row).await).await?.0)
    }

    async fn retry<T>(
        &self,
        attempt: impl AsyncFn(&Session) -> Result<T, Failure>,
    ) -> Result<(T, Effort)> {
        let mut attempts = Attempts::default();
        loop {
            let (node, session) = self.current.borrow().clone();
            let (sent, outcome) = (Instant::now(), within(SILENCE, attempt(&session)).await);
            attempts.effort.longest_attempt = attempts.effort.longest_attempt.max(sent.elapsed());
            match outcome {
                Ok(outcome) => return Ok((outcome, attempts.effort)),
                Err(failure) => {
                    if matches!(failure, Failure::Lost(_) | Failure::Ended(_)) {
                        Box::pin(self.move_on(node)).await;
                    }
                    Box::pin(attempts.back_off(failure)).await?;
                }
            }
        }
    }

    async fn move_on(&self, lost: usize) {
        for node in self.target.fallbacks(lost) {
            if self.move_to(node).await {
                return;
            }
        }
    }

    /// Between two requests: goes back to its first node if it has been away for long, and that is ready. A balancer
    /// would likewise give a node that has recovered the connections that pools renew.
    pub async fn renew(&self) {
        if self.expiry.get().is_some_and(|it| it <= Instant::now()) {
            self.expiry.set(Some(end_of_lifetime()));
            if !self.target.unready.lock().contains(&self.home) {
                Box::pin(self.move_to(self.home)).await;
            }
        }
    }

    async fn move_to(&self, node: usize) -> bool {
        let Ok(session) = Session::open(&self.target, node).await else { return false };
        self.current.replace((node, Rc::new(session)));
        self.expiry.set((self.target.spreads && node != self.home).then(end_of_lifetime));
        true
    }
}

fn end_of_lifetime() -> Instant {
    Instant::now() + Duration::from_secs_f64(rand::random_range(LIFETIME))
}

#[derive(Default)]
struct Attempts {
    effort: Effort,
    first_failure: Option<Instant>,
}

impl Attempts {
    /// The first retry is immediate.
    async fn back_off(&mut self, failure: Failure) -> Result<()> {
        self.effort.in_doubt |= !matches!(failure, Failure::Refused(_));
        let error = match failure {
            Failure::Fatal(error) => return Err(error),
            Failure::Refused(error)
            | Failure::Unknown(error)
            | Failure::Lost(error)
            | Failure::Ended(error) => error,
        };
        if self.first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return Err(anyhow!("still failing after {PATIENCE:?}: {error:#}"));
        }
        tell_of_retry(&error);
        if self.effort.retries > 0 {
            let pause = Duration::from_micros(500 << self.effort.retries.min(10));
            tokio::time::sleep(pause.min(LONGEST_BACKOFF)).await;
        }
        self.effort.retries += 1;
        Ok(())
    }
}

/// Says on stderr why requests are sent again: at the first time for each reason, the tenth, and so on.
fn tell_of_retry(error: &anyhow::Error) {
    const MOST_REASONS: usize = 32;
    static TIMES: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
    let (reason, mut reasons) = (error.root_cause().to_string(), TIMES.lock());
    if reasons.len() < MOST_REASONS {
        let times = reasons.entry(reason).or_default();
        *times += 1;
        if *times == 10_u64.pow(times.ilog10()) {
            eprintln!("retry {times} after: {}", error.root_cause());
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::servers::Servers;

    #[test]
    fn lost_connections_spread_over_the_nodes_that_are_ready() {
        let mut target = Servers::remote(vec![String::new(); 5], Vec::new()).target;
        assert_eq!(target.fallbacks(3), [4, 0, 1, 2, 3]);
        target.spreads = true;
        target.unready.lock().insert(4);
        let orders: Vec<_> = (0..200).map(|_| target.fallbacks(3)).collect();
        assert!(orders.iter().all(|order| order[3..] == [4, 3]));
        assert!((0..3).all(|node| orders.iter().any(|order| order[0] == node)));
    }
}
