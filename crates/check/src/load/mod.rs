//! The clients of a run, from loading the tables to the final reads. They know the cluster only
//! as a list of SQL addresses.

mod archive;
mod author;
mod batch;
mod clients;
mod kin;
mod locks;
mod registry;
mod session;
mod tickets;
mod tls;
mod traps;
mod trespass;
mod upstream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::author::Author;
pub use self::session::Connection;
use self::session::{Session, Settings};
pub use self::tls::Login;
pub use self::upstream::Upstream;
use crate::history::{Event, Micros, Recorder, Route, SECOND};
use crate::model::archive::SHELVES;
use crate::model::traps::{DEBTORS_PER_NODE, Trap};
use crate::model::{self, FOUNDERS, INBOXES_PER_NODE, MOST_INBOXES, Query, Shape, Table, WORLDS};

const READERS: usize = 10;
const TELLERS: usize = 32;
const STRANGERS: usize = 4;
const CROWDS: usize = 2;
const JOINERS: usize = 5;
const RUSHERS_PER_NODE: usize = 8;
/// How long clients get to finish, and then each node to answer the final reads.
const WIND_DOWN: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Target {
    pub node: usize,
    /// `host:port`, or a `postgresql://` URL.
    pub sql: String,
    pub login: Option<Login>,
}

/// The parts of the load that a run has to ask for.
pub struct Extras {
    pub migrations: bool,
    pub ballast: i64,
    pub joins: bool,
    pub traps: Vec<Trap>,
    pub foreign_keys: bool,
    pub locks: bool,
    /// Others may load the nodes too, and an overloaded one may send its clients elsewhere.
    pub is_shared: bool,
}

impl Extras {
    fn joined(&self) -> impl Iterator<Item = Shape> {
        Shape::JOINED.into_iter().chain([Shape::Listed]).filter(move |_| self.joins)
    }

    fn kin(&self) -> impl Iterator<Item = Shape> {
        [Shape::Everyone, Shape::Family].into_iter().filter(move |_| self.foreign_keys)
    }

    /// The cached queries that only some runs have.
    fn shapes(&self) -> impl Iterator<Item = Shape> {
        self.joined().chain(self.kin())
    }
}

struct Counter {
    id: i64,
    /// When the newest increment that was acknowledged had been sent.
    last_sent: AtomicU64,
}

pub struct Load {
    pub recorder: Arc<Recorder>,
    /// Names a node each time that a transfer is sent to it.
    pub committing: watch::Sender<usize>,
    /// Names a node in the middle of each migration that it runs, or just before the commit.
    pub migrating: watch::Sender<usize>,
    /// Names a node that is adding a constraint outside a transaction.
    pub constraining: watch::Sender<usize>,
    /// Fires each time that `CREATE CACHE` is sent.
    pub backfilling: Notify,
    targets: Mutex<Arc<[Target]>>,
    pub upstream: Option<Upstream>,
    pub extras: Extras,
    /// One on each shard.
    counters: Vec<Counter>,
    inboxes: i64,
    debtors: i64,
    /// Shared with each client of a trap until that has gone through once.
    untried: Arc<()>,
    newest_token: Mutex<Option<String>>,
    /// The batch of the last `COPY` to begin.
    newest_batch: AtomicI64,
    next_unique: AtomicI64,
    running: AtomicBool,
    /// Tells authors to stop even though a write is still in doubt.
    abandoned: AtomicBool,
}

impl Load {
    /// Makes the tables and caches, in a cluster that must not have them yet.
    pub async fn prepare(
        recorder: Arc<Recorder>,
        targets: Vec<Target>,
        upstream: Option<Upstream>,
        extras: Extras,
    ) -> Result<Arc<Self>> {
        let connection = Connection::open(&targets[0]).await?;
        connection.text("SET statement_timeout = 60000").await?;
        let mut statements = [model::schema(), model::archive::ballast(extras.ballast)].concat();
        if extras.migrations {
            statements.extend(model::archive::schema());
            let shapes = [Shape::Scrolls, Shape::Heap, Shape::PeggedScrolls, Shape::PeggedHeap];
            statements.extend(shapes.map(Shape::create_cache));
        }
        let debtors = DEBTORS_PER_NODE * targets.len() as i64;
        statements.extend(extras.traps.iter().flat_map(|trap| trap.schema(debtors)));
        statements.extend(model::kin::schema().into_iter().filter(|_| extras.foreign_keys));
        statements.extend(locks::schema().into_iter().filter(|_| extras.locks));
        for statement in statements {
            connection.text(&statement).await?;
        }
        let counters = place_counters(&connection).await?;
        match &upstream {
            Some(upstream) => upstream.prepare(&connection, &recorder).await?,
            // In front of a PostgreSQL, sequences would be that one's.
            None => tickets::prepare(&targets).await?,
        }
        for shape in Shape::cacheable().chain(extras.shapes()) {
            connection.text(&shape.create_cache()).await?;
            for cached in [true, false] {
                let plan = explain_when_current(&connection, shape, cached).await?;
                // An uncached plan may name the cache too, as the nearest one.
                let heading = format!("Served by cache {}", shape.cache_name());
                let served = plan.concat().contains(&heading);
                ensure!(served == cached, "{shape:?} is planned the wrong way: {plan:?}");
            }
        }
        Ok(Arc::new(Self {
            recorder,
            committing: watch::Sender::new(0),
            migrating: watch::Sender::new(0),
            constraining: watch::Sender::new(0),
            debtors,
            untried: Arc::default(),
            backfilling: Notify::new(),
            inboxes: INBOXES_PER_NODE * targets.len() as i64,
            targets: Mutex::new(targets.into()),
            upstream,
            extras,
            counters,
            newest_token: Mutex::default(),
            newest_batch: AtomicI64::new(0),
            next_unique: AtomicI64::new(FOUNDERS),
            running: AtomicBool::new(true),
            abandoned: AtomicBool::new(false),
        }))
    }

    pub fn start(self: &Arc<Self>, seed: u64, rush: bool) -> JoinSet<()> {
        let mut seeds = StdRng::seed_from_u64(seed);
        let mut client = || Client { load: self.clone(), rng: StdRng::from_rng(&mut seeds) };
        let mut tasks = JoinSet::new();
        for world in 0..WORLDS {
            tasks.spawn(Author::new(client(), world).run());
        }
        for _ in 0..READERS {
            tasks.spawn(clients::reader(client()));
        }
        for teller in 0..TELLERS {
            tasks.spawn(clients::teller(client(), teller % 4 == 0));
        }
        for _ in 0..3 {
            tasks.spawn(clients::browser(client()));
            tasks.spawn(clients::batch_teller(client()));
            tasks.spawn(clients::rival(client()));
        }
        for counter in 0..self.counters.len() {
            // Through three nodes, so that one is left when any two are lost.
            for slot in counter..counter + 3 {
                tasks.spawn(clients::prober(client(), counter, slot));
            }
        }
        for slot in 0..self.targets().len() {
            tasks.spawn(clients::watcher(client(), slot));
        }
        tasks.spawn(clients::evictor(client()));
        tasks.spawn(clients::builder(client()));
        for _ in 0..3 {
            tasks.spawn(clients::fan(client()));
            tasks.spawn(registry::claimant(client()));
        }
        tasks.spawn(registry::courier(client()));
        tasks.spawn(registry::inspector(client()));
        tasks.spawn(registry::alterer(client()));
        if self.upstream.is_some() {
            tasks.spawn(upstream::bulk_reader(client()));
            (0..3).for_each(|_| _ = tasks.spawn(clients::switcher(client())));
        }
        if self.keeps_results() {
            (0..3).for_each(|_| _ = tasks.spawn(clients::rereader(client())));
        }
        if self.target(0).login.is_some() {
            tasks.spawn(trespass::trespasser(client()));
        }
        for slot in 0..if rush { RUSHERS_PER_NODE * self.targets().len() } else { 0 } {
            tasks.spawn(clients::rusher(client(), slot));
        }
        if self.extras.migrations {
            tasks.spawn(archive::migrator(client()));
            tasks.spawn(archive::sweeper(client()));
            for shape in [Shape::PeggedScrolls, Shape::PeggedHeap] {
                tasks.spawn(archive::stranger(client(), shape, 0..SHELVES));
            }
            for _ in 0..3 {
                tasks.spawn(archive::scribe(client()));
                tasks.spawn(archive::scholar(client()));
                tasks.spawn(archive::usher(client()));
            }
        }
        for _ in 0..if self.extras.ballast > 0 { STRANGERS } else { 0 } {
            tasks.spawn(archive::stranger(client(), Shape::Inbox, self.inboxes..MOST_INBOXES));
        }
        // Each client draws its seed in turn, so new ones go last and leave the others theirs.
        if self.upstream.is_some() {
            for rival in 0..3 {
                tasks.spawn(upstream::locking_rival(client(), rival == 0));
            }
            tasks.spawn(upstream::timekeeper(client()));
        }
        for _ in 0..if self.extras.migrations { CROWDS } else { 0 } {
            tasks.spawn(archive::crowd(client()));
        }
        for _ in 0..if self.extras.joins { JOINERS } else { 0 } {
            tasks.spawn(clients::joiner(client()));
        }
        self.set_traps(&mut tasks, &mut client);
        if self.extras.foreign_keys {
            self.start_kin(&mut tasks, &mut client);
        }
        if self.extras.locks {
            self.start_locks(&mut tasks, &mut client);
        }
        let sequences = if self.upstream.is_none() { self.targets().len() } else { 0 };
        for slot in 0..sequences {
            tasks.spawn(tickets::drawer(client(), slot, sequences));
        }
        (0..sequences).for_each(|slot| _ = tasks.spawn(tickets::regular(client(), slot)));
        tasks
    }

    /// Lets every call in flight end, since a write that went unrecorded would look like a ghost.
    pub async fn abandon(&self, tasks: JoinSet<()>) {
        self.running.store(false, Relaxed);
        self.abandoned.store(true, Relaxed);
        tasks.join_all().await;
    }

    /// Stops the clients, and then reads everything on every node, on sessions that know nothing.
    pub async fn finish(self: &Arc<Self>, mut tasks: JoinSet<()>, settling: Duration) {
        self.running.store(false, Relaxed);
        let settled = async {
            while let Some(ended) = tasks.join_next().await {
                ended.expect("clients do not panic");
            }
        };
        if timeout(WIND_DOWN, settled).await.is_err() {
            self.recorder.stuck("the last writes to be settled".into());
            self.abandon(tasks).await;
        }
        sleep(settling).await;
        self.recorder.record(Event::Quiet { at: self.recorder.now() });
        let audit = async |target: &Target| {
            if timeout(WIND_DOWN, self.audit(target)).await.is_err() {
                self.recorder.stuck(format!("node {} to answer the final reads", target.node));
            }
        };
        join_all(self.targets().iter().map(audit)).await;
    }

    async fn audit(self: &Arc<Self>, target: &Target) {
        let bulk = self.upstream.as_ref().map(|_| Query { shape: Shape::Bulk, key: None });
        let counters = self.counter_queries().chain(bulk).chain(self.marked_queries());
        let cached =
            Shape::cacheable().filter(|&shape| shape != Shape::Page).chain(self.extras.shapes());
        let cached: Vec<Query> = cached.flat_map(Shape::queries).chain(counters).collect();
        let tables =
            Table::ALL.map(Shape::Dump).into_iter().chain([Shape::Ledger, Shape::Deliveries]);
        let tables = tables.chain(self.extras.migrations.then_some(Shape::Roll));
        let uncached = cached.iter().copied().chain(tables.flat_map(Shape::queries));
        let inboxes = (1..self.inboxes).map(|key| Shape::Inbox.of(key));
        let mut reads = (cached.iter().copied().chain(inboxes).map(|query| (query, Route::Cached)))
            .chain(uncached.map(|query| (query, Route::Uncached)))
            .chain(self.final_trap_reads(target.node))
            .peekable();
        while reads.peek().is_some() {
            if let Some(mut session) = Session::open(self, target, Settings::default()).await {
                while let Some(&(query, route)) = reads.peek()
                    && session.read(query, route).await.succeeded()
                {
                    reads.next();
                }
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn targets(&self) -> Arc<[Target]> {
        self.targets.lock().clone()
    }

    pub fn target(&self, slot: usize) -> Target {
        let targets = self.targets();
        targets[slot % targets.len()].clone()
    }

    pub fn retarget(&self, targets: Vec<Target>) {
        *self.targets.lock() = targets.into();
    }

    pub fn counter_queries(&self) -> impl Iterator<Item = Query> {
        self.counters.iter().map(|counter| Shape::Counter.of(counter.id))
    }

    /// Those of the tables that are migrated and truncated, if the run has them.
    pub fn marked_queries(&self) -> impl Iterator<Item = Query> {
        archive::MARKED.into_iter().filter(|_| self.extras.migrations)
    }

    /// Those of the tables with foreign keys, if the run has them.
    pub fn kin_queries(&self) -> impl Iterator<Item = Query> {
        self.extras.kin().flat_map(Shape::queries)
    }

    /// The counters that these shards have now. A split may have moved one.
    pub async fn counters_on(&self, shards: &[u32]) -> Result<Vec<i64>> {
        let connection = Connection::open(&self.target(0)).await?;
        let mut found = Vec::new();
        for &Counter { id, .. } in &self.counters {
            found.extend(shards.contains(&shard_of(&connection, id).await?).then_some(id));
        }
        Ok(found)
    }

    /// Whether every shard has acknowledged a write that was sent after `time`.
    pub fn has_written_since(&self, time: Micros) -> bool {
        self.counters.iter().all(|counter| counter.last_sent.load(Relaxed) >= time)
    }

    pub fn is_running(&self) -> bool {
        self.running.load(Relaxed)
    }

    pub fn unique(&self) -> i64 {
        self.next_unique.fetch_add(1, Relaxed)
    }

    fn publish(&self, token: &str) {
        *self.newest_token.lock() = Some(token.into());
    }
}

async fn explain(connection: &Connection, shape: Shape, cached: bool) -> Result<Vec<Vec<String>>> {
    connection.text(&format!("EXPLAIN {}", shape.sql(cached))).await
}

/// In front of a PostgreSQL, the bulk loads of the set-up can leave the caches behind for a moment,
/// and a plan then says only that.
async fn explain_when_current(
    connection: &Connection,
    shape: Shape,
    cached: bool,
) -> Result<Vec<Vec<String>>> {
    let poll = async {
        loop {
            let plan = explain(connection, shape, cached).await?;
            if !plan.concat().concat().contains("Sent to PostgreSQL: the caches are") {
                return Ok(plan);
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(WIND_DOWN, poll).await.context("the caches stay behind")?
}

async fn shard_of(connection: &Connection, id: i64) -> Result<u32> {
    let shard = connection.text(&format!("SELECT tributary_shard_of({id})")).await?;
    Ok(shard.concat().concat().parse()?)
}

async fn place_counters(connection: &Connection) -> Result<Vec<Counter>> {
    let shards = connection.text("SELECT shard FROM tributary.shards").await?.len();
    let mut ids = BTreeMap::new();
    let mut candidates = 0..100_000;
    while ids.len() < shards {
        let id = candidates.next().context("some shard holds no key")?;
        ids.entry(shard_of(connection, id).await?).or_insert(id);
    }
    for id in ids.values() {
        connection.text(&format!("INSERT INTO counters VALUES ({id}, 0)")).await?;
    }
    Ok(ids.into_values().map(|id| Counter { id, last_sent: AtomicU64::new(0) }).collect())
}

/// What every kind of client has: its own randomness, and ways to come and go.
struct Client {
    load: Arc<Load>,
    rng: StdRng,
}

impl Client {
    /// Connects to the node in a slot, or to any. It pauses first, so that no retry loop spins.
    async fn connect(&mut self, slot: Option<usize>, settings: Settings) -> Option<Session> {
        self.rest(20).await;
        let slot = slot.unwrap_or_else(|| self.rng.random_range(0..self.load.targets().len()));
        Session::open(&self.load, &self.load.target(slot), settings).await
    }

    /// A writer that `may_bypass` the cluster goes straight to its PostgreSQL, if it has one.
    async fn connect_writer(&mut self, may_bypass: bool, settings: Settings) -> Option<Session> {
        let load = self.load.clone();
        let Some(upstream) = load.upstream.as_ref().filter(|_| may_bypass) else {
            return self.connect(None, settings).await;
        };
        self.rest(20).await;
        Session::open(&load, &upstream.target, settings).await
    }

    fn stays(&mut self, session: &Session) -> bool {
        session.is_usable() && !self.rng.random_bool(0.005)
    }

    async fn rest(&mut self, mean_millis: u64) {
        sleep(Duration::from_millis(self.rng.random_range(0..=2 * mean_millis))).await;
    }

    /// Most sessions give up on a bad node soon, which keeps the load up during a fault.
    fn some_settings(&mut self) -> Settings {
        Settings { timeout: self.rng.random_bool(0.75).then_some(SECOND), local: false }
    }

    /// For a client that waits for DDL's locks. Only a timeout that is set binds such a wait.
    fn some_timeout(&mut self) -> Settings {
        let settings = self.some_settings();
        Settings { timeout: settings.timeout.or(Some(session::DEFAULT_TIMEOUT)), ..settings }
    }

    fn some_route(&mut self) -> Route {
        if self.rng.random_bool(0.1) { Route::Uncached } else { Route::Cached }
    }
}
