//! Agreeing on what to mirror.
//!
//! The live nodes form a tree by id. Each tells its parent what it and those below it have been
//! looking up, and gets the plan in return. The root makes the plan. So no node hears from more than
//! a few others, and none of this needs the sequencer.
//!
//! Invariant: a node that cannot reach its parent keeps the plan that it has. One with an old plan,
//! or none, is only slower.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tributary_epoch::Epoch;
use tributary_host::{self as host, AbortHandle, Address, Responder};
use tributary_schema::{Source, SourceId, SourceKind};

use super::block::Builder;
use super::copy::{Copy, weight};
use super::feed::Feeder;
use super::plan::{Fleet, Layout, MOST_SOURCES, Plan, Usage};
use super::pod::Pod;
use super::seed::extract;
use super::{Mirror, Mirrors};
use crate::client::Fetcher;
use crate::service::WIDE_CALLS;

/// Each level costs a cold cluster a survey on the way up, and another on the way down.
const CHILDREN: usize = 32;
/// More levels than any cluster's tree has, with some to spare.
const DEPTH: u64 = 8;
/// Lookups are remembered for about this many surveys, so that a lull drops no mirror.
const LOOKUP_MEMORY: f64 = 64.0;
/// Changes for fewer, so that a bulk load soon does.
const CHANGE_MEMORY: f64 = 4.0;
/// Below this many lookups a second, a source is forgotten.
const FORGOTTEN: f64 = 0.001;
/// The size of a source that is not mirrored is measured again after this many surveys.
const SAMPLE_EVERY: u64 = 64;
/// What a sweep counts as: the least number of keys that causes one.
const BULK_KEYS: f64 = 1024.0;
/// The usual length of a batch, by which calls are priced.
const BATCH: usize = 32;
/// A node counts as warm after so many surveys without getting a block. That outlasts a silent donor.
const WARMING_PATIENCE: u32 = 12;

#[derive(Serialize, Deserialize)]
struct Demand {
    keys: Vec<(SourceId, u64)>,
    /// For a parent that has restarted, lest it take everyone's mirrors away.
    plan: Option<Arc<Plan>>,
}

impl host::Message for Demand {
    const NAME: &str = "seed.survey";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Demand {
    /// `None` from a node that has only just started.
    type Response = Option<Arc<Plan>>;
}

struct Surveyor {
    fetcher: Arc<Fetcher>,
    mirrors: Arc<Mirrors>,
    plan: Arc<Mutex<Option<Arc<Plan>>>>,
    feeders: BTreeMap<SourceId, AbortHandle>,
    /// What the nodes below have looked up since the last survey.
    below: Arc<Mutex<BTreeMap<SourceId, u64>>>,
    /// The cluster's at the root, its own at a cache node, and otherwise empty.
    usages: BTreeMap<SourceId, Usage>,
    /// How many surveys this node has made as the root, and after how many it may change the plan.
    rounds: u64,
    first_decision: u64,
    /// When the last survey was.
    last: (Instant, Epoch),
    /// The fewest blocks that have been missing so far, and how many surveys ago that was.
    warming: (usize, u32),
}

pub(super) fn start_surveys(fetcher: Arc<Fetcher>, mirrors: Arc<Mirrors>) {
    let plan = Arc::<Mutex<Option<Arc<Plan>>>>::default();
    let below = Arc::<Mutex<BTreeMap<SourceId, u64>>>::default();
    let (host, asked, known) = (fetcher.host.clone(), below.clone(), plan.clone());
    host.on_request(move |_, Demand { keys, plan }, responder: Responder<Demand>| {
        keys.into_iter().for_each(|(id, keys)| *asked.lock().entry(id).or_default() += keys);
        let mut known = known.lock();
        *known = known.take().or(plan);
        responder.reply(known.clone());
    });
    let (feeders, usages, rounds, first_decision) = Default::default();
    let last = (Instant::now(), fetcher.cluster.newest());
    let warming = (usize::MAX, 0);
    host.spawn(
        Surveyor {
            fetcher,
            mirrors,
            plan,
            feeders,
            below,
            usages,
            rounds,
            first_decision,
            last,
            warming,
        }
        .run(),
    );
}

impl Surveyor {
    async fn run(mut self) {
        loop {
            sleep(self.mirrors.config.survey_every).await;
            if !self.fetcher.cluster.catalog().sources.is_empty()
                && !self.has_what_is_lost()
                && let Some(plan) = self.survey().await
            {
                *self.plan.lock() = Some(plan);
            }
            let plan = self.plan.lock().clone();
            self.follow(&plan.clone().unwrap_or_default());
            if !self.mirrors.is_warm.load(Relaxed) && self.has_warmed_up(plan.is_some()) {
                self.mirrors.is_warm.store(true, Relaxed);
            }
        }
    }

    /// Whether this node has the mirrors that it can get without traffic, or has stopped getting any nearer.
    fn has_warmed_up(&mut self, has_plan: bool) -> bool {
        let held = self.mirrors.held.load();
        let missing: usize = held.values().map(|it| it.copy.read().size().missing).sum();
        let missing = if has_plan || !self.are_fills_wide() { missing } else { usize::MAX };
        let (fewest, surveys) = self.warming;
        self.warming = if missing < fewest { (missing, 0) } else { (fewest, surveys + 1) };
        missing == 0 || !self.mirrors.may_seed() || self.warming.1 >= WARMING_PATIENCE
    }

    /// Whether its mirrors have keys of a shard that is stopped. Results may rest on those, so the plan stays as it is.
    fn has_what_is_lost(&self) -> bool {
        let cluster = &self.fetcher.cluster;
        !self.feeders.is_empty()
            && cluster.membership().shards().any(|it| cluster.is_stopped(it.id))
    }

    /// Without mirrors, that is.
    fn are_fills_wide(&self) -> bool {
        self.fetcher.cover().calls_for(BATCH) >= WIDE_CALLS
    }

    async fn survey(&mut self) -> Option<Arc<Plan>> {
        let demand = std::mem::take(&mut *self.mirrors.demand.write());
        let own: BTreeMap<_, _> =
            demand.into_iter().map(|(id, it)| (id, it.into_inner())).collect();
        let mut demand = std::mem::take(&mut *self.below.lock());
        own.iter().for_each(|(id, keys)| *demand.entry(*id).or_default() += keys);
        let Some(parent) = self.parent() else { return self.decide(demand).await.map(Arc::new) };
        self.rounds = 0;
        if self.is_cache_node() {
            self.measure_rates(&own, &Plan::new());
        } else {
            self.usages.clear();
        }
        self.last = (Instant::now(), self.fetcher.cluster.newest());
        let patience = self.mirrors.config.survey_every;
        let demand = Demand { keys: demand.into_iter().collect(), plan: self.plan.lock().clone() };
        self.fetcher.host.call(&parent, demand, patience).await.ok()?
    }

    fn is_cache_node(&self) -> bool {
        self.fetcher.cluster.membership().is_cache_node(self.fetcher.cluster.node_id())
    }

    /// A node with a disk always does, since its pod relies on it.
    fn should_keep(&self, source: SourceId, layout: Layout) -> bool {
        let pays = |it: &Usage| it.pays_for(layout, BATCH, self.feeders.contains_key(&source));
        !self.is_cache_node() || self.usages.get(&source).is_some_and(pays)
    }

    fn parent(&self) -> Option<Address> {
        let (cluster, membership) = (&self.fetcher.cluster, self.fetcher.cluster.membership());
        let live = membership.live_nodes();
        let rank = live.partition_point(|node| *node < cluster.node_id());
        membership.address(live[rank.checked_sub(1)? / CHILDREN]).cloned()
    }

    async fn decide(&mut self, demand: BTreeMap<SourceId, u64>) -> Option<Plan> {
        let current = self.plan.lock().clone().unwrap_or_default();
        let is_inherited = current.keys().any(|id| !self.usages.contains_key(id));
        if self.rounds == 0 || is_inherited && self.rounds < self.first_decision {
            // A new root has yet to hear from the bottom of the tree.
            self.first_decision = self.rounds + if is_inherited { DEPTH } else { 2 };
        }
        self.note_expected();
        self.measure_rates(&demand, &current);
        self.measure_sizes().await;
        self.rounds += 1;
        if self.rounds <= self.first_decision {
            return None;
        }
        let membership = self.fetcher.cluster.membership();
        let nodes = membership.nodes_with_disks().count();
        let fleet = Fleet {
            nodes,
            most_slices: nodes / membership.replication_factor().max(1),
            calls_each: f64::from(self.fetcher.cover().calls_for(BATCH)) / BATCH as f64,
            memory: self.mirrors.config.memory.max(1),
        };
        let catalog = self.fetcher.cluster.catalog();
        let measured =
            self.usages.iter().filter(|(id, it)| it.bytes > 0 && catalog.sources.contains_key(*id));
        Some(fleet.plan(&measured.map(|(id, usage)| (*id, *usage)).collect(), &current))
    }

    fn note_expected(&mut self) {
        let catalog = self.fetcher.cluster.catalog();
        let is_wide = self.are_fills_wide();
        let caches = catalog.caches.values().filter(|_| is_wide);
        let probed = caches.flat_map(|cache| cache.plan.probes()).map(|scan| &scan.source);
        let mirrorable = probed.filter(|it| it.definition.kind != SourceKind::Scattered);
        let expected: BTreeSet<_> = mirrorable.map(|source| source.id).collect();
        self.usages.values_mut().for_each(|usage| usage.is_expected = false);
        for id in expected.into_iter().take(MOST_SOURCES) {
            self.usages.entry(id).or_default().is_expected = true;
        }
    }

    fn measure_rates(&mut self, demand: &BTreeMap<SourceId, u64>, current: &Plan) {
        let cluster = &self.fetcher.cluster;
        let (then, after) = std::mem::replace(&mut self.last, (Instant::now(), cluster.newest()));
        let seconds = then.elapsed().as_secs_f64();
        let mut changes = BTreeMap::<SourceId, f64>::new();
        demand.keys().chain(current.keys()).for_each(|id| _ = self.usages.entry(*id).or_default());
        // A node that has skipped epochs has no frames for them, and they may be billions.
        let after = after.max(cluster.oldest());
        let epochs = (after.0 + 1..=self.last.1.0).filter(|_| !self.usages.is_empty());
        for frame in epochs.filter_map(|epoch| cluster.frame(Epoch(epoch)).ok()) {
            let noticed = frame.digest.columns().map(|it| (it.source, it.len() as f64));
            // Each shard sweeps a source as it builds it. No mirror ever hears that, and it will not recur.
            let was_built =
                |id| cluster.schema().published(&[id]).is_some_and(|it| it < frame.epoch);
            let swept = frame.digest.sweeps().iter().filter(|it| was_built(it.source));
            let swept = swept.map(|it| (it.source, BULK_KEYS));
            noticed.chain(swept).for_each(|(id, keys)| *changes.entry(id).or_default() += keys);
        }
        let catalog = cluster.catalog();
        self.usages.retain(|id, usage| {
            let lookups = demand.get(id).map_or(0.0, |keys| *keys as f64 / seconds);
            // Rising at once lets a cold cluster get its mirrors when it needs them most.
            usage.lookups = lookups.max(usage.lookups * (1.0 - 1.0 / LOOKUP_MEMORY));
            usage.changes +=
                (changes.get(id).unwrap_or(&0.0) / seconds - usage.changes) / CHANGE_MEMORY;
            catalog.sources.contains_key(id) && (usage.lookups > FORGOTTEN || usage.is_expected)
                || current.contains_key(id)
        });
    }

    async fn measure_sizes(&mut self) {
        let catalog = self.fetcher.cluster.catalog();
        for (id, usage) in &mut self.usages {
            let is_due =
                usage.bytes == 0 || (self.rounds + u64::from(id.0)).is_multiple_of(SAMPLE_EVERY);
            let bytes = match (self.mirrors.of(*id), catalog.sources.get(id)) {
                (Some(mirror), _) if !is_due || mirror.copy.read().is_mostly_there() => {
                    mirror.copy.read().estimate()
                }
                (_, Some(source)) if is_due => sample(&self.fetcher, source).await,
                _ => None,
            };
            usage.bytes = bytes.unwrap_or(usage.bytes);
        }
    }

    /// Starts and stops mirrors to match the plan, and brings their pods up to date.
    fn follow(&mut self, plan: &Plan) {
        let (mirrors, cluster) = (&self.mirrors, &self.fetcher.cluster);
        let (membership, schema) = (cluster.membership(), cluster.schema());
        let (mut held, mut feeders) = (FxHashMap::default(), BTreeMap::new());
        for (id, layout) in plan.iter().filter(|(_, it)| it.may_fit(mirrors.config.memory)) {
            let source =
                schema.catalog.sources.get(id).filter(|_| schema.published(&[*id]).is_some());
            let pod = Pod::new(&membership, cluster.node_id(), layout.slices);
            let Some((source, pod)) = source.zip(pod) else { continue };
            if !self.should_keep(*id, *layout) {
                let copy = Arc::new(RwLock::new(Copy::new(*layout, 0..0, cluster.newest())));
                held.insert(*id, Arc::new(Mirror { layout: *layout, pod, copy, is_kept: false }));
                continue;
            }
            let old = mirrors.of(*id).filter(|it| (it.layout, it.pod.own) == (*layout, pod.own));
            let (copy, feeder) =
                match old.and_then(|it| Some((it.copy.clone(), self.feeders.remove(id)?))) {
                    Some(running) => running,
                    None => self.start(source, *layout, pod.own),
                };
            held.insert(*id, Arc::new(Mirror { layout: *layout, pod, copy, is_kept: true }));
            feeders.insert(*id, feeder);
        }
        let (old, stopped) =
            (mirrors.held.swap(Arc::new(held)), std::mem::replace(&mut self.feeders, feeders));
        stopped.values().for_each(AbortHandle::abort);
        if !stopped.is_empty() {
            // Freeing a million blocks must not fall to whichever reader lets go of them last.
            let (host, every) = (self.fetcher.host.clone(), mirrors.config.survey_every);
            self.fetcher.host.spawn(async move {
                sleep(every).await;
                host.blocking(move || drop(old)).await;
            });
        }
    }

    fn start(
        &self,
        source: &Arc<Source>,
        layout: Layout,
        slice: usize,
    ) -> (Arc<RwLock<Copy>>, AbortHandle) {
        let copy = Copy::new(layout, layout.blocks_of(slice), self.fetcher.cluster.newest());
        let copy = Arc::new(RwLock::new(copy));
        let feeder = Feeder::new(
            self.fetcher.clone(),
            self.mirrors.clone(),
            source.clone(),
            layout,
            copy.clone(),
        );
        (copy, self.fetcher.host.spawn(async move { _ = feeder.run().await }))
    }
}

/// What a mirror of the whole source would take, judging by a few thousand of its rows.
async fn sample(fetcher: &Fetcher, source: &Source) -> Option<usize> {
    /// Spread over the hashes, so that one crowded key does not decide the estimate.
    const PLACES: u32 = 4;
    let (mut bytes, mut hashes) = (0, 0.0);
    for first in (0..PLACES).map(|place| place * (u32::MAX / PLACES + 1)) {
        let (_, extract) = extract(fetcher, source, first..=u32::MAX).await?;
        let mut builder = Builder::default();
        extract.keys.iter().for_each(|(key, window)| builder.add(key, window));
        bytes += builder.len();
        hashes += f64::from(extract.through - first) + 1.0;
    }
    // Each block also has a pointer and a checksum.
    Some((weight(bytes + bytes / 16) as f64 * 2f64.powi(32) / hashes) as usize)
}
