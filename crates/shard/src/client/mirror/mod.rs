//! Mirrors: copies of sources in memory, so that a fill's many small lookups need not leave the node.
//!
//! A feed looks up some 125 keys: each author's posts, names and counts. Hashing scatters them, so
//! in a large cluster each would be a call of its own. But such sources are narrow, and every node
//! hears their changes anyway. So each node keeps a copy, or if that is too large a *slice* of one,
//! and a *pod* of neighbours has all the slices between them.
//!
//! ```text
//!  lookups ──(demand)──> survey ──> plan: which sources, in how many slices
//!     │                               │
//!   probe ──> copy <── feed <── frames│     pod: who has which slice
//!     │         ^── seed <── another mirror, or the shards
//!     └──> the shards, for whatever a mirror does not have
//! ```
//!
//! Invariant: every key of a mirror is exact at the epoch that its *label* gives, or its block is not there. A lookup
//! rolls from that epoch to its own, as it does for an index. Nobody waits for a mirror, and it has
//! no log and no vote, so whatever is in doubt is thrown away and seeded again.

mod block;
mod copy;
mod excerpts;
mod feed;
mod loan;
mod news;
mod plan;
mod pod;
mod probe;
mod seed;
mod survey;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tributary_host::{Counter, Gauge, Metrics};
use tributary_schema::SourceId;
use tributary_store::Store;

use self::copy::Copy;
use self::plan::Layout;
use self::pod::Pod;
pub(super) use self::probe::{Probed, Prober};
use super::Fetcher;

/// A mirror that is further from the epoch than this would cost more to roll than it saves.
const MOST_ROLLED: u64 = 256;

/// How much a node may mirror, and how soon it adapts.
#[derive(Clone, Copy, Debug)]
pub struct MirrorConfig {
    /// The most that mirrors may borrow of the store's memory for lookups, in bytes.
    pub memory: usize,
    /// How often a node says what it has been looking up, and learns what to mirror.
    pub survey_every: Duration,
    /// A mirror lets other tasks run after changing this many keys. A simulation lowers it, so that they see it half changed.
    pub keys_in_a_turn: usize,
}

impl Default for MirrorConfig {
    fn default() -> Self {
        Self { memory: 0, survey_every: Duration::from_secs(1), keys_in_a_turn: 1024 }
    }
}

/// This node's slice of one source, and where the other slices are.
pub(super) struct Mirror {
    layout: Layout,
    pod: Pod,
    /// Without blocks, and never fed, unless it `is_kept`.
    copy: Arc<RwLock<Copy>>,
    /// A cache node whose own lookups would not pay for its slice asks the pod for that too.
    is_kept: bool,
}

/// All of one node's mirrors.
pub(super) struct Mirrors {
    config: MirrorConfig,
    held: ArcSwap<FxHashMap<SourceId, Arc<Mirror>>>,
    /// Keys that were looked up together with others, here or further down the survey's tree, and
    /// have yet to be reported.
    demand: RwLock<FxHashMap<SourceId, AtomicU64>>,
    excerpts: excerpts::Excerpts,
    bytes: AtomicUsize,
    /// It gives up as much of its cache as the mirrors take.
    store: Arc<dyn Store>,
    meters: Meters,
}

struct Meters {
    bytes: Gauge,
    missing: Gauge,
    lookups: Counter,
    excerpt_loans: Counter,
    corrupt: Counter,
}

impl Mirrors {
    /// Also starts keeping them, and answering other nodes from them.
    pub fn start(config: MirrorConfig, store: Arc<dyn Store>, fetcher: &Arc<Fetcher>) -> Arc<Self> {
        let mirrors = Arc::new(Self::new(config, store, fetcher.host.metrics()));
        probe::answer_probes(fetcher.clone(), mirrors.clone());
        seed::answer_seeders(&fetcher.host, mirrors.clone());
        survey::start_surveys(fetcher.clone(), mirrors.clone());
        fetcher.host.spawn(excerpts::hear_frames(fetcher.clone(), mirrors.clone()));
        mirrors
    }

    fn new(config: MirrorConfig, store: Arc<dyn Store>, metrics: &Metrics) -> Self {
        let meters = Meters {
            bytes: metrics.gauge("tributary_mirror_bytes", "Storage cache held by mirrors."),
            missing: metrics
                .gauge("tributary_mirror_missing_blocks", "Blocks that mirrors have yet to get."),
            lookups: metrics
                .counter("tributary_mirror_lookups_total", "Key lookups that mirrors answered."),
            excerpt_loans: metrics.counter(
                "tributary_excerpt_lookups_total",
                "Key lookups answered with rows that were fetched from another node earlier.",
            ),
            corrupt: metrics.counter(
                "tributary_mirror_corrupt_total",
                "Blocks of mirrors that were found to be wrong, and thrown away.",
            ),
        };
        let (held, demand, excerpts, bytes) = Default::default();
        Self { config, held, demand, excerpts, bytes, store, meters }
    }

    pub fn of(&self, source: SourceId) -> Option<Arc<Mirror>> {
        self.held.load().get(&source).cloned()
    }

    pub fn note_demand(&self, source: SourceId, keys: u64) {
        if let Some(count) = self.demand.read().get(&source) {
            count.fetch_add(keys, Relaxed);
            return;
        }
        self.demand.write().entry(source).or_default().fetch_add(keys, Relaxed);
    }

    /// How many more bytes the mirrors may take.
    fn room(&self) -> usize {
        self.config.memory.saturating_sub(self.bytes.load(Relaxed))
    }

    /// The last of the room is left for what is there to grow into.
    fn may_seed(&self) -> bool {
        self.room() > self.config.memory / 64
    }

    /// Accounts for a copy that has gone from one [`Copy::size`] to another.
    fn account(&self, before: copy::Size, after: copy::Size) {
        if before != after {
            let growth = after.bytes.wrapping_sub(before.bytes);
            let bytes = self.bytes.fetch_add(growth, Relaxed).wrapping_add(growth);
            self.store.lend_cache(bytes);
            self.meters.bytes.set(bytes as f64);
            self.meters.missing.add(after.missing as f64 - before.missing as f64);
        }
    }

    /// How many other nodes a lookup of this many keys calls, on average.
    pub fn calls_for(&self, source: SourceId, keys: usize, fetcher: &Fetcher) -> f32 {
        let without = || fetcher.cover().calls_for(keys);
        match self.held.load().get(&source) {
            Some(mirror) if !mirror.is_kept => (mirror.layout.calls_for(keys) + 1.0).min(without()),
            Some(mirror) if mirror.copy.read().is_mostly_there() => match mirror.layout.slices {
                1 => 0.0,
                _ => mirror.layout.calls_for(keys).min(without()),
            },
            _ => without(),
        }
    }
}
