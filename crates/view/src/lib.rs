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
//! Invariant: an answer is the cache's query at the epoch that it is labelled with. Anything that
//! might not be is evicted, never repaired.

mod barrier;
mod cells;
mod dataflow;
mod history;
mod maintain;
mod parking;
mod policy;
mod render;
mod resident;
mod serve;
mod stats;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bytes::BytesMut;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Counter, Host};
use tributary_schema::{Cache, CacheId, Catalog, Scan, SourceId};
use tributary_shard::Shards;
use tributary_value::wire::Format;
use tributary_value::{SqlError, SqlResult, Value};

use crate::maintain::{Eviction, Inbox, Maintainer};
use crate::policy::{FillCost, Policy, Upkeep};
use crate::resident::{Key, Residents};
use crate::serve::{Fills, Forwarding};
pub use crate::stats::CacheStats;

const HITS: (&str, &str) = ("tributary_cache_hits_total", "Reads answered by a resident result.");
const MISSES: (&str, &str) =
    ("tributary_cache_misses_total", "Reads that found no resident result.");

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// In bytes. It covers all view state on this node.
    pub budget: usize,
    /// How many results each thread steps at once without their having been asked for. Eight times
    /// as many may have routes from one key. With none, all maintenance is in the background.
    pub eager_results: usize,
}

/// One node's views. Clones are cheap.
#[derive(Clone)]
pub struct Views(Arc<Inner>);

struct Inner {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    config: Config,
    caches: papaya::HashMap<CacheId, CacheHandle, FxBuildHasher>,
    residents: Arc<Residents>,
    policy: Policy,
    inbox: Inbox,
    fills: Fills,
    fill_budget: serve::FillBudget,
    forwarding: Forwarding,
    /// The done epoch at which a reader last gave up waiting for the maintainer.
    stuck_at: AtomicU64,
}

/// A published cache. Keep it with the prepared statement.
pub type CacheHandle = Arc<Published>;

pub struct Published {
    definition: Arc<Cache>,
    /// The first epoch at which it can be read.
    published: Epoch,
    /// How many fields each row of a page has.
    width: usize,
    /// The argument that names the shard where its fills start.
    start: Option<usize>,
    /// Whether it can be filled without building state.
    is_flat: bool,
    fill_cost: FillCost,
    upkeep: Upkeep,
    hits: Counter,
    misses: Counter,
    /// Key lookups that fills made, for each of the definition's sources.
    upqueries: Vec<Counter>,
    keys: AtomicUsize,
    bytes: AtomicUsize,
}

impl Published {
    fn new(definition: Arc<Cache>, published: Epoch) -> Self {
        let plan = &definition.plan;
        Self {
            published,
            width: plan.body.width() + plan.decorations.iter().map(Scan::width).sum::<usize>(),
            is_flat: dataflow::flat::is_flat(&plan.body),
            start: serve::start_of(&definition),
            fill_cost: FillCost::default(),
            upkeep: Upkeep::default(),
            hits: Counter::default(),
            misses: Counter::default(),
            upqueries: definition.sources.iter().map(|_| Counter::default()).collect(),
            keys: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            definition,
        }
    }

    /// Each with its name and help among the metrics.
    fn counters(&self) -> [(String, &'static str, &Counter); 2] {
        [(HITS, &self.hits), (MISSES, &self.misses)].map(|((family, help), counter)| {
            (format!("{family}{{cache={:?}}}", self.definition.name), help, counter)
        })
    }

    fn accepts(&self, args: &[Value]) -> bool {
        args.len() == self.definition.query.params.len()
    }
}

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub cache: &'a CacheHandle,
    pub args: &'a [Value],
    pub formats: Formats,
    pub at: At,
}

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
pub struct Formats(u64);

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
        Some(Self(bits))
    }

    fn of_column(self, column: usize) -> Format {
        if self.0 >> column.min(63) & 1 == 1 { Format::Binary } else { Format::Text }
    }
}

impl Views {
    pub fn start(host: Host, cluster: Cluster, shards: Shards, config: Config) -> Self {
        let (metrics, budget) = (host.metrics(), config.budget);
        metrics
            .gauge("tributary_cache_budget_bytes", "The limit on view state.")
            .set(budget as f64);
        for (name, help) in [HITS, MISSES] {
            metrics.counter(name, help);
        }
        let done = cluster.newest();
        let (inbox, offers) = Inbox::new(budget, done);
        let views = Views(Arc::new(Inner {
            caches: papaya::HashMap::default(),
            residents: Arc::new(Residents::new(budget, done)),
            policy: Policy::new(budget),
            fills: Fills::default(),
            fill_budget: Default::default(),
            forwarding: Forwarding::new(metrics),
            stuck_at: AtomicU64::new(u64::MAX),
            host,
            cluster,
            shards,
            config,
            inbox,
        }));
        views.answer_peers();
        views.answer_stats();
        views.answer_barriers();
        views.0.host.spawn(views.clone().hand_over_keys());
        views.0.host.spawn(Maintainer::new(views.clone(), offers).run());
        views
    }

    /// `None` until all of the cache's sources are published, and again once it is dropped.
    pub fn handle_of(&self, id: CacheId) -> Option<CacheHandle> {
        let caches = self.0.caches.pin();
        if let Some(handle) = caches.get(&id) {
            return Some(handle.clone());
        }
        let schema = self.0.cluster.schema();
        let definition = schema.catalog.caches.get(&id)?.clone();
        let published = schema.published(&definition.sources)?;
        let handle = caches.get_or_insert(id, Arc::new(Published::new(definition, published)));
        for (name, help, counter) in handle.counters() {
            self.0.host.metrics().enlist(&name, help, counter);
        }
        Some(handle.clone())
    }

    /// Forgets the caches that `catalog` lacks, and their counts.
    fn forget_dropped(&self, catalog: &Catalog) {
        let caches = self.0.caches.pin();
        for (id, cache) in caches.iter().filter(|(id, _)| !catalog.caches.contains_key(*id)) {
            for (name, _, counter) in cache.counters() {
                self.0.host.metrics().retire(&name, counter);
            }
            caches.remove(id);
        }
    }

    /// Appends the result if it is resident on this node. Otherwise, call [`Views::read`].
    pub fn hit(&self, request: &Request, out: &mut BytesMut) -> Option<Served> {
        let (start, epoch) = (out.len(), self.epoch_for(request));
        let served =
            self.0.residents.read(request, &Key::new(request.cache, request.args), epoch, out)?;
        if matches!(request.at, At::Exactly(_)) && served.epoch != epoch {
            out.truncate(start);
            return None;
        }
        request.cache.hits.increment();
        Some(served)
    }

    /// Drops one key of a cache, or all of them, on every node that is up.
    pub async fn evict(&self, cache: CacheId, args: Option<&[Value]>) -> SqlResult<()> {
        let Some(handle) = self.handle_of(cache) else { return Ok(()) };
        let keys =
            args.map(|args| serve::parts(&handle, args).unwrap_or_else(|| vec![args.to_vec()]));
        let hashes =
            keys.map(|keys| keys.iter().map(|args| Key::new(&handle, args).hash).collect());
        let eviction = Eviction { cache, hashes };
        let message = postcard::to_stdvec(&eviction).expect("an eviction is plain data");
        let announced = self.0.cluster.announce(message.into()).await;
        let epoch = announced.map_err(|_| SqlError::refused("the sequencer cannot be reached"))?;
        self.0.cluster.wait_settled(epoch).await;
        self.wait_done_everywhere(epoch).await;
        Ok(())
    }

    /// The sources of the caches that have been read here.
    fn sources_in_use(&self) -> BTreeSet<SourceId> {
        let caches = self.0.caches.pin();
        caches.values().flat_map(|cache| cache.definition.sources.iter().copied()).collect()
    }
}
