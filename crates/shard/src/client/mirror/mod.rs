//! This node's cache of source keys: whole sources where they fit, and otherwise the keys in use.
//!
//! A feed looks up some 125 keys: each author's posts, names and counts. Hashing scatters them, so
//! in a large cluster each would be a call of its own. But such sources are narrow, and every node
//! hears their changes anyway. So each node keeps a copy, a *mirror*, or if that is too large a *slice* of one,
//! and a *pod* of neighbours has all the slices between them. Any other key that a fill fetches is kept
//! as an *excerpt*, in the memory that the mirrors leave.
//!
//! ```text
//!  lookups ──(demand)──> survey ──> plan: which sources, in how many slices
//!     │                                      │
//!     ├──> copy, past <── feed <── frames    pod: who has which slice
//!     │      ^── seed <── another mirror, or the shards
//!     ├──> excerpts <── frames
//!     │      ^── kept
//!     └──> the pod, or else the shards
//! ```
//!
//! Both kinds follow the newest frame, and keep a changed key's earlier rows until the floor has passed the change.
//! So a fill [borrows](loan) a key where it lies, at any epoch that it may read at.
//!
//! Invariant: every key of a mirror is exact at the epoch that its *label* gives, or its block is not there. A lookup
//! rolls from that epoch to its own, as it does for an index. Only a fill waits for a mirror, and only
//! briefly, while that takes a large write. It has no log and no vote, so whatever is in doubt is thrown away and seeded again.

mod block;
mod copy;
mod excerpt;
mod excerpts;
mod feed;
mod loan;
mod lock;
mod news;
mod past;
mod plan;
mod pod;
mod probe;
mod seed;
mod stretch;
mod survey;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;
use tributary_epoch::Epoch;
use tributary_host::{Counter, Gauge};
use tributary_schema::SourceId;
use tributary_store::Store;

use self::copy::Copy;
pub use self::excerpt::Hold;
use self::excerpts::Excerpts;
use self::plan::Layout;
use self::pod::Pod;
pub(super) use self::probe::{Probed, Prober};
use super::Fetcher;
use crate::service::Service;

/// A mirror that is further from the epoch than this would cost more to roll than it saves.
const MOST_ROLLED: u64 = 256;
/// The longest that a fill waits for a mirror to take a large write.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(1);
/// Excerpts may always take one part in this many of the memory, whatever mirrors want. Half of that may be held.
const SURE_SHARE: usize = 16;
/// One part in so many is left for mirrors to grow into, and no excerpt is larger.
const SPARE_SHARE: usize = 64;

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

impl Mirror {
    /// Whether it is taking a large write that `epoch` may show. Rolling a key over that searches each of its rounds, which
    /// costs a fill many times what it usually does, on the cores that the mirror needs.
    pub fn is_catching_up_with(&self, epoch: Epoch) -> bool {
        let copy = self.copy.read();
        copy.is_in_slices && copy.label.behind < epoch
    }
}

/// All of one node's mirrors.
pub(super) struct Mirrors {
    config: MirrorConfig,
    held: ArcSwap<FxHashMap<SourceId, Arc<Mirror>>>,
    /// Keys that were looked up together with others, here or further down the survey's tree, and
    /// have yet to be reported.
    demand: RwLock<FxHashMap<SourceId, AtomicU64>>,
    pub excerpts: Excerpts,
    /// Of the mirrors alone.
    bytes: AtomicUsize,
    is_warm: AtomicBool,
    /// Places for the seeds that a mirror has under way beyond its own few.
    further_seeds: Arc<Semaphore>,
    /// Told when one has taken a large write, or given that up.
    caught_up: Notify,
    /// Told when a fill begins to wait for that.
    wanted: Notify,
    service: Arc<Service>,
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
        let mirrors = Arc::new(Self::new(config, store, fetcher));
        probe::answer_probes(fetcher.clone(), mirrors.clone());
        seed::answer_seeders(&fetcher.host, mirrors.clone());
        survey::start_surveys(fetcher.clone(), mirrors.clone());
        fetcher.host.spawn(excerpts::hear_frames(fetcher.clone(), mirrors.clone()));
        fetcher.host.spawn(excerpts::outlast_doubts(mirrors.clone()));
        mirrors
    }

    fn new(config: MirrorConfig, store: Arc<dyn Store>, fetcher: &Fetcher) -> Self {
        let metrics = fetcher.host.metrics();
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
        let (held, demand, bytes, is_warm, caught_up, wanted) = Default::default();
        let excerpts = Excerpts::new(config.memory / SPARE_SHARE, config.memory / SURE_SHARE / 2);
        let service = fetcher.service.clone();
        let further_seeds = Arc::new(Semaphore::new(seed::FURTHER_SEEDS));
        Self {
            config,
            held,
            demand,
            excerpts,
            bytes,
            is_warm,
            further_seeds,
            caught_up,
            wanted,
            service,
            store,
            meters,
        }
    }

    pub fn of(&self, source: SourceId) -> Option<Arc<Mirror>> {
        self.held.load().get(&source).cloned()
    }

    /// Waits while `mirror` [is catching up](Mirror::is_catching_up_with), but not for long.
    pub async fn let_catch_up(&self, mirror: &Mirror, epoch: Epoch) {
        self.wanted.notify_waiters();
        let caught_up = async {
            while let (told, true) = (self.caught_up.notified(), mirror.is_catching_up_with(epoch))
            {
                told.await;
            }
        };
        _ = timeout(CATCH_UP_PATIENCE, caught_up).await;
    }

    /// See [`Shards::is_warm`](super::Shards::is_warm).
    pub fn is_warm(&self, fetcher: &Fetcher) -> bool {
        let needs_none =
            || fetcher.cluster.catalog().caches.is_empty() || fetcher.cover().calls_for(1) == 0.0;
        if !self.is_warm.load(Relaxed) && needs_none() {
            self.is_warm.store(true, Relaxed);
        }
        self.is_warm.load(Relaxed)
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
        let excerpts = self.excerpts.bytes().min(self.config.memory / SURE_SHARE);
        self.config.memory.saturating_sub(self.bytes.load(Relaxed) + excerpts)
    }

    /// The last of the room is left for what is there to grow into.
    fn may_seed(&self) -> bool {
        self.room() > self.config.memory / SPARE_SHARE
    }

    /// Accounts for a copy that has gone from one [`Copy::size`] to another.
    fn account(&self, before: copy::Size, after: copy::Size) {
        if before != after {
            self.bytes.fetch_add(after.bytes.wrapping_sub(before.bytes), Relaxed);
            self.meters.missing.add(after.missing as f64 - before.missing as f64);
            self.fit_excerpts();
        }
    }

    /// Evicts excerpts towards what the mirrors leave, of which half is for this node's replicas if it has any.
    pub fn fit_excerpts(&self) {
        let (memory, mirrors) = (self.config.memory, self.bytes.load(Relaxed));
        let left = memory.saturating_sub(mirrors + memory / SPARE_SHARE);
        let share = if self.service.replica_count() > 0 { left / 2 } else { left };
        self.excerpts.fit(share.max(memory / SURE_SHARE), memory.saturating_sub(mirrors));
        let bytes = mirrors + self.excerpts.bytes();
        self.store.lend_cache(bytes);
        self.meters.bytes.set(bytes as f64);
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
