//! What is added to the load when the cluster follows a PostgreSQL.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tokio::time::{Instant, sleep, timeout};

use super::session::{Session, Settings};
use super::{Client, Connection, Load, Target, explain};
use crate::history::{Event, Recorder, Reply, Route, SECOND};
use crate::model::traps::create_bulk;
use crate::model::{LOCKED_COUNTER, LOCKED_HALVES, Query, Shape};

const BULK: Query = Query { shape: Shape::Bulk, key: None };
/// Well within the shortest fault.
const CLOCK_READING: Duration = Duration::from_millis(250);

/// As many as the native caches must have.
const LEAST_KEPT_HITS: u64 = 200;
/// How long they may take for those, once the caches are in use.
const WARMING: Duration = Duration::from_secs(40);

pub struct Upstream {
    pub target: Target,
    pub bulk_rows: i64,
    pub keeps_results: bool,
}

impl Upstream {
    /// A column to put in front of a read. With the first nothing can cache it.
    /// Each constant makes a shape for which a cache is made unasked. A rarer one comes later in the run.
    pub(super) fn disguise(&self, route: Route) -> Option<&'static str> {
        const CONSTANTS: [&str; 5] =
            ["1::bigint", "2::bigint", "3::bigint", "4::bigint", "5::bigint"];
        match route {
            _ if !self.keeps_results => None,
            Route::Uncached => Some("pg_backend_pid()::bigint"),
            _ if rand::random_bool(0.5) => None,
            _ => CONSTANTS.get(rand::random::<u32>().trailing_zeros() as usize).copied(),
        }
    }

    pub(super) async fn prepare(&self, connection: &Connection, recorder: &Recorder) -> Result<()> {
        let bulk_rows = self.bulk_rows;
        recorder.record(Event::Follows { bulk_rows });
        for sql in create_bulk(bulk_rows) {
            connection.text(&sql).await?;
        }
        connection
            .text("CREATE TABLE locked_halves (id bigint PRIMARY KEY, n bigint NOT NULL)")
            .await?;
        connection.text("INSERT INTO locked_halves VALUES (0, 0), (1, 0)").await?;
        let cache = format!("CREATE CACHE locked_halves_cache AS {LOCKED_HALVES}");
        connection.text(&cache).await.map(drop)
    }
}

impl Load {
    pub(super) fn keeps_results(&self) -> bool {
        self.upstream.as_ref().is_some_and(|it| it.keeps_results)
    }

    /// Answers from PostgreSQL are always right, so a run proves nothing unless the caches return.
    pub async fn check_caches_in_use(&self, connection: &Connection) -> Result<()> {
        let shapes = Shape::cacheable().filter(|shape| *shape != Shape::CommentsBy);
        for shape in shapes
            .chain([Shape::Bulk])
            .chain(self.extras.shapes())
            .filter(|_| self.upstream.is_some())
        {
            let plan = explain(connection, shape, true).await?.concat().concat();
            ensure!(plan.starts_with("Served by"), "{shape:?} to be cached, and not: {plan}");
        }
        Ok(())
    }

    /// Nor does one with kept results, unless they are answering when its faults begin. Cheap reads are relayed at first.
    pub async fn await_kept_results(&self) -> Result<()> {
        if !self.keeps_results() {
            return Ok(());
        }
        let (connection, began) = (Connection::open(&self.target(0)).await?, Instant::now());
        loop {
            let sql = "SELECT hits FROM tributary.queries WHERE query LIKE '%to_tsvector%'";
            let hits = connection.text(sql).await?.concat();
            let hits = hits.iter().map(|it| it.parse::<u64>()).sum::<Result<u64, _>>()?;
            if hits >= LEAST_KEPT_HITS {
                eprintln!("kept results answered {hits} reads after {:.1?}", began.elapsed());
                return Ok(());
            }
            ensure!(began.elapsed() < WARMING, "kept results to answer more than {hits} reads");
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// PostgreSQL has more ways than 40001 to say that nothing happened, and its own for going away.
    pub(super) fn interpret(&self, reply: Reply) -> Reply {
        let Reply::Error(error) = &reply else { return reply };
        match error.get(..5).filter(|_| self.upstream.is_some()) {
            // A timeout, a deadlock, and a timeout for a lock.
            Some("57014" | "40P01" | "55P03") => Reply::Refused,
            Some("57P02" | "57P03" | "08006") => Reply::Lost,
            _ => reply,
        }
    }

    /// On a session that goes straight to PostgreSQL.
    async fn bypass(self: &Arc<Self>) -> Result<Session> {
        let upstream = self.upstream.as_ref().context("a PostgreSQL")?;
        let settings = Settings { timeout: Some(120 * SECOND), local: false };
        Session::open(self, &upstream.target, settings).await.context("PostgreSQL to answer")
    }

    /// Both return whether they succeeded.
    pub async fn operate_upstream(self: &Arc<Self>, sql: &str) -> Result<bool> {
        Ok(self.bypass().await?.operate(sql).await.succeeded())
    }

    pub async fn increment_bulk(self: &Arc<Self>) -> Result<bool> {
        Ok(self.bypass().await?.increment_bulk().await.succeeded())
    }
}

/// Reads the bulk counter, and between times something that changes often, to tie the two in order.
pub async fn bulk_reader(mut client: Client) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            session.read(Query { shape: Shape::BankTotal, key: None }, Route::Cached).await;
            session.read(BULK, Route::Cached).await;
            client.rest(30).await;
        }
    }
}

/// Increments a split counter under locks alone. Its read has a cache's shape, and comes after a
/// `BEGIN` that a node may keep to itself, so an increment is lost unless both reach PostgreSQL.
pub async fn locking_rival(mut client: Client, may_bypass: bool) {
    let select = format!("{LOCKED_HALVES} FOR UPDATE");
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect_writer(may_bypass, settings).await else { continue };
        while client.load.is_running() && client.rng.random_bool(0.9) && session.is_usable() {
            let half = client.rng.random_range(0..2);
            session.increment_split(LOCKED_COUNTER, half, "READ COMMITTED", &select).await;
            client.rest(20).await;
        }
    }
}

/// Has every node read its wall clock. One that only relays never does, so nothing would show that
/// a jump of that clock had taken effect.
pub async fn timekeeper(client: Client) {
    let ask = async |target: &Target| {
        Connection::open(target).await.ok()?.text("SELECT now() FROM tributary.nodes").await.ok()
    };
    while client.load.is_running() {
        let targets = client.load.targets();
        let asked = targets.iter().map(|target| timeout(4 * CLOCK_READING, ask(target)));
        futures::future::join_all(asked).await;
        sleep(CLOCK_READING).await;
    }
}
