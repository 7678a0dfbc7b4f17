//! The partial half of the dataflow: query results in memory, kept current by deltas.
//!
//! ```text
//!  read ──> resident ──(miss)──> serve ──> the key's owner, or a fill ──> dataflow::open
//!              ^                                        │ candidate
//!              └──────────── maintain <─────────────────┘
//!                               │  ^ frames and changes
//!                        dataflow::step
//! ```
//!
//! [`Views`] answers hits itself. In `serve`, `Misses` decides where any other read goes: `Direct` repeats a
//! memo or fills it on the spot, or a `Forwarder` asks another node, whose `Owner` answers, or the `Filler` answers here.
//! `Caches` knows which caches can be read, and the `Maintainer` is a task of its own.
//!
//! Invariant: an answer is the cache's query at the epoch that it is labelled with. Anything that
//! might not be is evicted or computed afresh, never repaired.

mod barrier;
mod caches;
mod cells;
mod dataflow;
mod history;
mod maintain;
mod memos;
mod parking;
mod policy;
mod render;
mod resident;
mod serve;
mod sliding;
mod stats;
mod subplans;
mod thrift;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::Either;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Counter, Host};
use tributary_schema::{Cache, CacheId, Scan, SourceId};
use tributary_shard::Shards;
use tributary_value::wire::Format;
use tributary_value::{SqlError, SqlResult, Value};

use crate::caches::Caches;
use crate::dataflow::shared::{Sharing, Subplans};
use crate::maintain::{Eviction, Inbox, Maintainer};
use crate::memos::Memos;
use crate::parking::Quarter;
use crate::policy::{FillCost, Policy, Upkeep, Wagers};
use crate::resident::{Key, Resident, Residents};
pub use crate::serve::TooLarge;
use crate::serve::{Absences, Misses, Oversized};
use crate::sliding::Slider;
pub use crate::stats::CacheStats;
use crate::thrift::{Debt, Thrift};

/// How much a node keeps in memory, and how much of that it keeps current at once.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// In bytes. It covers all view state on this node.
    pub budget: usize,
    /// How many results each thread steps at once without their having been asked for. With none,
    /// all maintenance is in the background.
    pub eager_results: usize,
    pub thresholds: Thresholds,
}

/// Where maintenance turns to its rarer ways. No answer depends on these, so a simulation lowers them.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// So many times [`Config::eager_results`] may have routes from one key. The rest form a crowd.
    pub routes_per_eager: usize,
    /// A member of a crowd that is more changes behind than these is filled again.
    pub longest_log: usize,
    /// A result may always put off this many changes. After that, only while they cost less than a fill.
    pub few_put_off: usize,
    /// With this many, it takes them in the background.
    pub most_put_off: usize,
    /// About so many evicted results are freed at once, and then the maintainer pauses for so long.
    pub slice: usize,
    pub between_slices: Duration,
    /// A step waits this long for a pull, or for a cell's lookup, and then goes on without it.
    pub pull_patience: Duration,
    /// If it has not come after this much longer, the results that need it are evicted.
    pub longest_debt: Duration,
    /// A result whose changes take more of the meter's steps than these while a write waits for
    /// them, or eight times as many otherwise, is computed afresh.
    pub most_steps: u64,
    /// The most that a node sends of the keys that it reads, when it asks which of them a write changed.
    pub sieve_bytes: usize,
    /// A subplan may be shared if its state packs into so many bytes, for each kibibyte of its rows.
    pub least_shared: usize,
    /// How long each thread may spend at once on keeping results, before the node is thrifty.
    pub keeping_burst: Duration,
    /// A test holds the maintainer still for so long before each step.
    pub before_steps: Duration,
}

impl Default for Thresholds {
    fn default() -> Self {
        Self {
            routes_per_eager: 8,
            longest_log: 256,
            few_put_off: 64,
            most_put_off: 4096,
            slice: 128,
            between_slices: Duration::ZERO,
            pull_patience: Duration::from_millis(40),
            longest_debt: Duration::from_secs(4),
            most_steps: 1 << 25,
            sieve_bytes: 128 << 10,
            least_shared: 4 << 10,
            keeping_burst: Duration::from_secs(1),
            before_steps: Duration::ZERO,
        }
    }
}

/// One node's views. It answers hits itself, and hands all else to its parts. Clones are cheap.
#[derive(Clone)]
pub struct Views(Arc<Parts>);

struct Parts {
    host: Host,
    cluster: Cluster,
    caches: Arc<Caches>,
    residents: Arc<Residents>,
    inbox: Arc<Inbox>,
    misses: Misses,
}

/// What fills and the maintainer have in common: where results come from, where they are kept, who
/// decides on that, and how a result gets from the one to the other.
struct Keeping {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    residents: Arc<Residents>,
    memos: Memos,
    subplans: Arc<Subplans>,
    policy: Policy,
    thrift: Thrift,
    absences: Arc<Absences>,
    inbox: Arc<Inbox>,
}

impl Keeping {
    fn is_thrifty_with(&self, cache: &Published) -> bool {
        self.thrift.applies_to(&cache.debt, self.residents.quarter())
    }

    /// Whether this node does without a cache's owners. While a cache is quiet, a hop costs nothing that is
    /// scarce, and saves memory.
    fn is_self_sufficient(&self, cache: &Published) -> bool {
        cache.fill_cost.is_at_hand() && (cache.wagers.are_spent() || self.is_thrifty_with(cache))
    }

    /// Whether a result's readers fill it directly while it is parked, so that no step has to wait for it.
    fn reassembles(&self, Resident { cache, reassembly, .. }: &Resident) -> bool {
        let price = reassembly.get().unwrap_or(cache.fill_cost.direct());
        self.is_thrifty_with(cache) && cache.fill_cost.is_at_hand() && cache.upkeep.exceeds(price)
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Quarter::LENGTH).await;
            self.residents.begin_quarter();
            // Memos may have earned more room, though no write or offer comes.
            if self.thrift.applies_to_any(self.residents.quarter()) {
                self.inbox.nudge();
            }
            self.memos.sweep().await;
        }
    }
}

/// A published cache. Keep it with the prepared statement.
pub type CacheHandle = Arc<Published>;

/// A cache that can be read, and what this node has learned of its costs.
pub struct Published {
    definition: Arc<Cache>,
    /// The first epoch at which it can be read.
    published: Epoch,
    /// How many fields each row of a page has.
    width: usize,
    /// The argument that names the shard where its fills start.
    start: Option<usize>,
    /// Whether a fill that may have to call other nodes is better off without building state.
    is_flat: bool,
    slider: Option<Slider>,
    fill_cost: FillCost,
    upkeep: Upkeep,
    wagers: Wagers,
    debt: Debt,
    oversized: Oversized,
    hits: Counter,
    misses: Counter,
    fills: Counter,
    /// Key lookups that fills made, for each of the definition's sources.
    upqueries: Vec<Counter>,
    keys: AtomicUsize,
    bytes: AtomicUsize,
    /// Of the subplans that its results share.
    shared_bytes: Arc<AtomicUsize>,
}

impl Published {
    fn new(definition: Arc<Cache>, published: Epoch) -> Self {
        let plan = &definition.plan;
        let mut cache = Self {
            published,
            slider: None,
            width: plan.body.width() + plan.decorations.iter().map(Scan::width).sum::<usize>(),
            is_flat: dataflow::flat::is_batched(&plan.body),
            start: serve::start_of(&definition),
            fill_cost: FillCost::default(),
            upkeep: Upkeep::default(),
            wagers: Wagers::default(),
            debt: Debt::default(),
            oversized: Oversized::default(),
            hits: Counter::default(),
            misses: Counter::default(),
            fills: Counter::default(),
            upqueries: definition.sources.iter().map(|_| Counter::default()).collect(),
            keys: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            shared_bytes: Arc::default(),
            definition,
        };
        cache.slider = Slider::of(&cache);
        cache
    }

    fn sharing<'a>(&'a self, subplans: &'a Subplans, epoch: Epoch) -> Sharing<'a> {
        Sharing { subplans, cache: &self.definition, bytes: &self.shared_bytes, epoch }
    }

    fn count_upqueries(&self, source: SourceId, keys: usize) {
        if let Some(at) = self.definition.sources.iter().position(|id| *id == source) {
            self.upqueries[at].add(keys as u64);
        }
    }

    /// How many its plan takes.
    fn arguments(&self) -> usize {
        self.definition.query.params.len() + self.definition.clock.readings.len()
    }

    /// Itself, and the handle of its [sliding] plan if it has one.
    fn plans(self: &Arc<Self>) -> impl Iterator<Item = &CacheHandle> {
        std::iter::once(self).chain(self.slider.as_ref().map(|slider| &slider.held))
    }
}

/// One read of one key.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub cache: &'a CacheHandle,
    pub args: &'a [Value],
    pub formats: Formats,
    pub at: At,
}

impl Request<'_> {
    /// Whether only one epoch will do.
    fn is_exact(&self) -> bool {
        matches!(self.at, At::Exactly(_))
    }

    /// The earliest epoch at which it may be answered.
    fn earliest(&self, cluster: &Cluster) -> Epoch {
        match self.at {
            At::Exactly(epoch) => epoch,
            At::Latest(epoch) | At::Earliest(epoch) => {
                epoch.max(cluster.settled()).max(self.cache.published)
            }
        }
    }

    /// The earliest epoch of an answer that was, or will be, computed for another request.
    fn earliest_shared(&self, floor: Epoch, residents: &Residents) -> Epoch {
        if let At::Latest(_) = self.at { floor.max(residents.done()) } else { floor }
    }
}

/// The epochs at which a read may be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    /// The newest answer that the answering node has, for a session at this epoch. A write is
    /// acknowledged once every healthy node has it, so this shows other clients' writes too.
    Latest(Epoch),
    /// The first answer that is known from this epoch on.
    Earliest(Epoch),
    /// A transaction's snapshot.
    Exactly(Epoch),
}

/// What was appended: this many `DataRow` messages, exact at this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub epoch: Epoch,
    pub rows: u64,
}

/// Which columns are sent in binary, a bit for each. The last bit stands for all from there on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    binary: u64,
    /// Whether each row has its [rank](render::merge) before it. No other node is asked for that.
    #[serde(skip)]
    has_ranks: bool,
}

impl Formats {
    /// `None` if the columns past the 63rd differ, in which case no cache can serve the statement.
    pub fn of(is_binary: impl IntoIterator<Item = bool>) -> Option<Self> {
        let mut bits = 0;
        for (column, is_binary) in is_binary.into_iter().enumerate() {
            match column {
                ..64 => bits |= u64::from(is_binary) << column,
                _ if (bits >> 63 == 1) != is_binary => return None,
                _ => {}
            }
        }
        Some(Self { binary: bits, has_ranks: false })
    }

    fn of_column(self, column: usize) -> Format {
        if self.binary >> column.min(63) & 1 == 1 { Format::Binary } else { Format::Text }
    }
}

impl Views {
    /// Also starts the maintainer, and answering other nodes.
    pub fn start(host: Host, cluster: Cluster, shards: Shards, config: Config) -> Self {
        let (metrics, budget) = (host.metrics(), config.budget);
        metrics
            .gauge("tributary_cache_budget_bytes", "The limit on view state.")
            .set(budget as f64);
        let done = cluster.newest();
        let (inbox, offers) = Inbox::new(budget, done);
        let (inbox, policy) = (Arc::new(inbox), Policy::new(budget));
        let residents = Arc::new(Residents::new(budget, done));
        let caches = Arc::new(Caches::new(host.clone(), cluster.clone()));
        let keeping = Arc::new(Keeping {
            host: host.clone(),
            cluster: cluster.clone(),
            shards,
            residents: residents.clone(),
            memos: Memos::new(budget),
            subplans: Arc::new(Subplans::new(
                host.clone(),
                cluster.clone(),
                budget,
                config.thresholds.least_shared,
            )),
            policy,
            thrift: Thrift::new(config.thresholds.keeping_burst, host.threads() as u32),
            absences: Arc::default(),
            inbox: inbox.clone(),
        });
        let misses = Misses::start(keeping.clone(), caches.clone(), budget);
        stats::answer(&host, caches.clone());
        barrier::answer(&host, inbox.clone());
        host.spawn(keeping.clone().keep_time());
        let refiller = misses.refiller(budget);
        host.spawn(Maintainer::new(keeping, caches.clone(), config, offers, refiller).run());
        Views(Arc::new(Parts { host, cluster, caches, residents, inbox, misses }))
    }

    /// The most memory that cached results may take, of all kinds together.
    pub fn budget(&self) -> usize {
        self.0.residents.budget
    }

    /// Counts this many bytes against the budget, for results that are kept elsewhere.
    pub fn leave_room(&self, bytes: usize) {
        self.0.residents.foreign_bytes.store(bytes, std::sync::atomic::Ordering::Relaxed);
    }

    /// `None` until all of the cache's sources are published, and again once it is dropped.
    pub fn handle_of(&self, id: CacheId) -> Option<CacheHandle> {
        self.0.caches.handle_of(id)
    }

    /// Appends the result if it is resident on this node, or can be filled on the spot. Otherwise, call [`Views::read`].
    #[inline]
    pub fn hit(&self, request: &Request, out: &mut BytesMut) -> Option<Served> {
        match request.cache.slider {
            Some(_) => self.hit_through(request, None, out),
            None => self.hit_key(request, out),
        }
    }

    fn hit_key(&self, request: &Request, out: &mut BytesMut) -> Option<Served> {
        let (key, epoch) =
            (Key::new(request.cache, request.args), request.earliest(&self.0.cluster));
        let Some(served) = self.0.residents.read(request, &key, epoch, out) else {
            return self.0.misses.read_at_once(request, &key, epoch, out);
        };
        request.cache.hits.increment();
        Some(served)
    }

    /// Appends the result, wherever it has to come from. The caller bounds the wait.
    pub fn read(
        &self,
        request: &Request<'_>,
        out: &mut BytesMut,
    ) -> impl Future<Output = SqlResult<Served>> {
        match request.cache.slider {
            Some(_) => Either::Left(Box::pin(self.read_through(request, None, out))),
            None => Either::Right(self.0.misses.read(request, out)),
        }
    }

    /// What each cache holds on this node, and how its readers here have fared.
    pub fn local_stats(&self) -> BTreeMap<CacheId, CacheStats> {
        self.0.caches.local_stats()
    }

    /// The same, summed over the nodes that answer.
    pub async fn stats(&self) -> BTreeMap<CacheId, CacheStats> {
        stats::gather(&self.0.host, &self.0.cluster).await
    }

    /// How many key lookups this node's fills have made, for each cache and source.
    pub fn upqueries(&self) -> Vec<(CacheId, SourceId, u64)> {
        self.0.caches.upqueries()
    }

    /// Drops one key of a cache, or all of them, on every node that is up.
    pub async fn evict(&self, cache: CacheId, args: Option<&[Value]>) -> SqlResult<()> {
        let Some(handle) = self.handle_of(cache) else { return Ok(()) };
        let hashes_of = |(handle, args): (_, Vec<Value>)| {
            let list = serve::List::of(handle, &args);
            let keys = list.iter().flat_map(serve::List::parts).chain([args.clone()]);
            Vec::from_iter(keys.map(|args| Key::new(handle, &args).hash))
        };
        let keys = args.map(|args| self.keys_for(&handle, args)).transpose()?;
        let hashes = keys.map(|keys| keys.into_iter().flat_map(hashes_of).collect());
        let eviction = Eviction { cache, hashes };
        let message = postcard::to_stdvec(&eviction).expect("an eviction is plain data");
        let announced = self.0.cluster.announce(message.into()).await;
        let epoch = announced.map_err(|_| SqlError::refused("the sequencer cannot be reached"))?;
        self.0.cluster.wait_settled(epoch).await;
        barrier::wait_everywhere(&self.0.host, &self.0.cluster, epoch).await;
        self.0.inbox.wait_done(epoch).await;
        Ok(())
    }
}
