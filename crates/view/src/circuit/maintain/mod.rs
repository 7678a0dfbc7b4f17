//! The maintainer: the one task on a node that changes resident state.
//!
//! It admits what fills offer, takes a [step] to the newest epoch, reports that epoch as done, and
//! [tidies](tidy) up. The work on each result is a [job], which it [schedules](schedule).
//! Since nothing else writes, it needs no locks, and since
//! readers only follow atomic pointers, it blocks none of them.

mod arrears;
pub mod barrier;
mod changes;
mod cohorts;
mod feed;
mod gather;
pub mod inbox;
mod inventory;
mod job;
mod pulls;
#[cfg(test)]
pub mod races;
mod rounds;
mod routes;
mod salvage;
mod schedule;
mod stale;
mod step;
mod tidy;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_epoch::{Epoch, Frame, Gone, Schema};
use tributary_host::Bug;
use tributary_host::workers::{COSTLY, aside_if_costly};
use tributary_host::{Counter, Gauge};
use tributary_schema::{Cache, CacheId, Catalog};

use self::changes::Name;
use self::feed::Feed;
use self::inventory::{Inventory, Slot};
pub use self::job::Update;
use self::pulls::Pulls;
use self::rounds::Rounds;
use self::routes::Routes;
use self::schedule::Elsewhere;
use self::step::{Arrival, Arrivals};
use self::tidy::Chores;
use crate::cache::{Caches, was_dropped};
use crate::circuit::maintain::inbox::{Candidate, Offers};
use crate::circuit::resident::history::Step;
use crate::circuit::resident::resting::Resting;
use crate::config::{Config, Thresholds};
use crate::keep::Keeping;
use crate::keep::allowance::Allowance;
use crate::serve::Refiller;

/// For how long steps may hold up writes in a row.
const MOST_CREDIT: Duration = Duration::from_secs(2);
/// One step lets in no more results than these.
const MOST_NEWCOMERS: usize = 1024;
/// While nothing happens, old versions are dropped this long after the last step.
const TIDY_AFTER: Duration = Duration::from_millis(500);
/// How long an offer waits for the next epoch, so as to share a step with it and with others.
const GATHER: Duration = Duration::from_millis(3);
/// A fill that ends more epochs behind than this is not worth rolling forward.
const MOST_EPOCHS_BEHIND: u64 = 2000;

/// `EVICT CACHE`, as it is announced to every node.
#[derive(Serialize, Deserialize)]
pub struct Eviction {
    pub cache: CacheId,
    /// The [`Key::hash`] of each key, or none for all.
    pub hashes: Option<Vec<u64>>,
}

fn evictions(frames: &[Arc<Frame>]) -> Vec<Eviction> {
    let messages = frames.iter().flat_map(|frame| frame.announcements());
    messages.filter_map(|message| postcard::from_bytes(message).ok()).collect()
}

/// Lets other tasks run.
async fn pause(length: Duration) {
    match length.is_zero() {
        true => tokio::task::yield_now().await,
        false => tokio::time::sleep(length).await,
    }
}

pub struct Maintainer {
    keeping: Arc<Keeping>,
    caches: Arc<Caches>,
    config: Config,
    inventory: Inventory,
    offers: Offers,
    schema: Arc<Schema>,
    elsewhere: Elsewhere,
    credit: Allowance,
    refiller: Arc<Refiller>,
    chores: Chores,
    rounds: Rounds,
    pulls: Pulls,
    /// Drives the sampling of victims.
    random: u64,
    evictions: Counter,
    inconsistencies: Counter,
    bytes: Gauge,
}

impl Maintainer {
    pub fn new(
        keeping: Arc<Keeping>,
        caches: Arc<Caches>,
        config: Config,
        offers: Offers,
        refiller: Refiller,
    ) -> Self {
        let (host, cluster) = (&keeping.host, &keeping.cluster);
        let Thresholds { routes_per_eager, longest_log, spare_burst, .. } = config.thresholds;
        Self {
            inventory: Inventory::new(
                keeping.residents.clone(),
                Routes::new(routes_per_eager * config.eager_results, Feed::new(longest_log)),
            ),
            offers,
            schema: cluster.schema().clone(),
            elsewhere: Elsewhere::new(host),
            credit: Allowance::new(MOST_CREDIT, 1),
            refiller: Arc::new(refiller),
            chores: Chores::default(),
            rounds: Rounds::new(Allowance::new(spare_burst, host.threads())),
            pulls: Pulls::new(keeping.inbox.is_wanted.clone()),
            random: host.random(),
            evictions: host.metrics().counter("tributary_evictions_total", "Results evicted."),
            inconsistencies: host.metrics().counter(
                "tributary_inconsistent_results_total",
                "Results evicted because a change did not fit their state. Each is a bug.",
            ),
            bytes: host.metrics().gauge("tributary_cache_bytes", "Memory held by view state."),
            keeping,
            caches,
            config,
        }
    }

    pub async fn run(mut self) {
        let keeping = self.keeping.clone();
        let cluster = &keeping.cluster;
        let mut is_tidy = false;
        loop {
            let next = Epoch(self.keeping.residents.done().0 + 1);
            let (has_room, has_chores) = (!self.chores.is_over_budget(), self.has_chores());
            let first = tokio::select! {
                biased;
                () = std::future::ready(()), if !self.elsewhere.late.is_empty() => None,
                () = cluster.wait_epoch(next) => None,
                outcome = self.elsewhere.outcomes.recv() => {
                    self.elsewhere.late.extend(outcome);
                    None
                }
                () = keeping.inbox.is_wanted.notified() => None,
                offer = self.offers.0.recv(), if has_room => offer,
                () = pause(self.config.thresholds.between_slices), if has_chores => {
                    self.tidy();
                    continue;
                }
                () = tokio::time::sleep(TIDY_AFTER), if !is_tidy => {
                    self.tidy();
                    is_tidy = self.rounds.are_over();
                    continue;
                }
            };
            if first.is_some() {
                tokio::select! {
                    biased;
                    () = cluster.wait_epoch(next) => {}
                    () = keeping.inbox.is_wanted.notified() => {}
                    () = tokio::time::sleep(GATHER) => {}
                }
            }
            let rest = std::iter::from_fn(|| self.offers.0.try_recv().ok());
            let rest = rest.take(if has_room { MOST_NEWCOMERS - 1 } else { 0 });
            let (candidates, _room): (Vec<_>, Vec<_>) = first.into_iter().chain(rest).unzip();
            let planted = Duration::from_secs(if self.is_planted_to_stall() { 3 } else { 0 });
            let stall = planted + self.config.thresholds.before_steps;
            if !stall.is_zero() {
                tokio::time::sleep(stall).await;
            }
            self.advance(candidates).await;
            self.tidy();
            is_tidy = false;
            tokio::task::consume_budget().await;
        }
    }

    fn is_planted_to_stall(&self) -> bool {
        let Keeping { host, cluster, residents, .. } = &*self.keeping;
        let ahead = || self.frames(residents.done(), cluster.newest()).unwrap_or_default();
        host.has_bug(Bug::MaintenanceDelayed)
            || host.has_bug(Bug::HitWaitsForEviction) && !evictions(&ahead()).is_empty()
    }

    async fn advance(&mut self, mut candidates: Vec<Candidate>) {
        let keeping = self.keeping.clone();
        let (cluster, residents) = (&keeping.cluster, &keeping.residents);
        // The epoch is read first, so that the schema is at least as new.
        let step = Step { start: residents.done(), end: cluster.newest() };
        keeping.stamp_frames(step.end);
        self.follow_schema();
        let has_left_offers = candidates.len() == MOST_NEWCOMERS || self.chores.is_over_budget();
        let oldest = Epoch(step.start.0.saturating_sub(MOST_EPOCHS_BEHIND));
        let oldest = oldest.max(cluster.oldest().min(step.start));
        candidates.retain(|candidate| candidate.epoch >= oldest && self.is_welcome(candidate));
        self.decline_outrun(&mut candidates, step.start);
        self.decline_repeated_pulls(&mut candidates);
        let mut late = self.late_outcomes();
        let frames = self.frames_of_step(step, oldest, &mut candidates, &mut late);
        let flights: Vec<_> =
            candidates.iter_mut().map(|candidate| candidate.flight.take()).collect();
        let wanted = std::mem::take(&mut *keeping.inbox.wanted.lock());
        let mut arrivals = Arrivals { wanted, ..Arrivals::default() };
        let mut announced = Vec::new();
        match frames {
            Ok(frames) => {
                let news = &frames[frames.partition_point(|it| it.epoch <= step.start)..];
                announced = evictions(news);
                late.into_iter().for_each(|outcome| self.take_back(outcome, step, &mut arrivals));
                candidates
                    .into_iter()
                    .for_each(|candidate| self.enter(candidate, step, &mut arrivals));
                let schema = self.schema.clone();
                self.step(step, &frames, &mut arrivals, &schema.catalog).await
            }
            Err(Gone) => {
                tracing::warn!("fell behind the retained epochs, so every view starts again");
                self.evict_caches(|_| true);
            }
        }
        residents.set_done(step.end);
        let new = arrivals.results.iter().filter(|(_, arrival)| arrival.unheard.is_none());
        for held in new.filter_map(|(slot, _)| self.inventory.get(*slot)) {
            residents.insert(held.resident.clone());
        }
        let unparked = arrivals.unparked.iter().map(|resident| &resident.parking);
        unparked.filter(|parking| !parking.is_evicted()).for_each(|parking| parking.unmark());
        drop(flights);
        if has_left_offers && !announced.is_empty() {
            self.decline_offers();
        }
        // Last, so that it also reaches a key that was filled just before it was announced.
        announced.into_iter().for_each(|eviction| self.obey(eviction));
        keeping.inbox.done.send_replace(step.end);
        if step.end > step.start {
            cluster.report_done(step.end);
        }
    }

    /// Drops the fills from before a write whose keys no frame names. Its shard would have to be asked
    /// for those again, while all hits wait.
    fn decline_outrun(&self, candidates: &mut Vec<Candidate>, done: Epoch) {
        let earliest = candidates.iter().map(|it| it.epoch).fold(done, Epoch::min);
        for frame in self.frames(earliest, done).unwrap_or_default() {
            let is_used = |source| {
                self.inventory.uses(source)
                    || candidates.iter().any(|it| it.cache.definition.sources.contains(&source))
            };
            if frame.digest.unlisted().any(|it| is_used(it.source)) {
                candidates.retain(|candidate| candidate.epoch >= frame.epoch);
            }
        }
    }

    /// Drops a snapshot's fill if it lacks a change that would be pulled again, to a key that resident
    /// results read. Every write would wait for that pull, and an old snapshot seldom repays that.
    fn decline_repeated_pulls(&self, candidates: &mut Vec<Candidate>) {
        let shared = |it: &Candidate| -> Vec<Name> {
            let routed = it.keys.iter().filter(|it| self.inventory.routes.is_read(**it));
            routed
                .flat_map(|hash| it.cache.definition.sources.iter().map(|it| (*it, *hash)))
                .collect()
        };
        let old = || candidates.iter().filter(|it| it.epoch < it.began);
        let (after, through) = (old().map(|it| it.epoch).min(), old().map(|it| it.began).max());
        let (Some(after), Some(through)) = (after, through) else { return };
        let frames = self.frames(after, through).unwrap_or_default();
        let pulls = gather::pulls_of(&frames, &old().flat_map(shared).collect());
        candidates.retain(|it| {
            let (first, last) = (Epoch(it.epoch.0 + 1), it.began);
            let is_pulled = |name| pulls.range((name, first)..=(name, last)).next().is_some();
            first > last || !shared(it).into_iter().any(is_pulled)
        });
    }

    /// A fill that this step had no room for must not outlive an eviction that came after it.
    fn decline_offers(&mut self) {
        let offers: Vec<_> = std::iter::from_fn(|| self.offers.0.try_recv().ok()).collect();
        self.drop_aside(offers);
    }

    /// Those whose results are still here.
    fn late_outcomes(&mut self) -> Vec<job::JobResult> {
        let mut late = std::mem::take(&mut self.elsewhere.late);
        late.extend(std::iter::from_fn(|| self.elsewhere.outcomes.try_recv().ok()));
        late.retain(|outcome| !outcome.resident.parking.is_evicted());
        late
    }

    /// From the earliest arrival on. One from before `oldest` cannot be rolled forward, and goes. So do
    /// all that are behind if their frames have just been dropped, which must cost no other result.
    fn frames_of_step(
        &mut self,
        step: Step,
        oldest: Epoch,
        candidates: &mut Vec<Candidate>,
        late: &mut Vec<job::JobResult>,
    ) -> Result<Vec<Arc<Frame>>, Gone> {
        let mut frames_from = |oldest| {
            candidates.retain(|candidate| candidate.epoch >= oldest);
            late.extract_if(.., |it| it.step.end < oldest).for_each(|it| self.evict(it.slot));
            let exact = candidates.iter().map(|it| it.epoch);
            let exact = exact.chain(late.iter().map(|it| it.step.end));
            self.frames(exact.fold(step.start, Epoch::min), step.end)
        };
        frames_from(oldest).or_else(|Gone| frames_from(step.start))
    }

    fn frames(&self, after: Epoch, through: Epoch) -> Result<Vec<Arc<Frame>>, Gone> {
        self.keeping.cluster.frames_for_views(after, through)
    }

    fn is_welcome(&self, candidate: &Candidate) -> bool {
        let size = candidate.size();
        let policy = &self.keeping.policy;
        policy.admits(candidate.saving, policy.estimate(candidate.key.hash), size)
            && self.schema.catalog.caches.contains_key(&candidate.cache.definition.id)
    }

    fn enter(&mut self, candidate: Candidate, step: Step, arrivals: &mut Arrivals) {
        let slot = candidate.key.hash;
        match self.inventory.get(slot) {
            Some(rival) if rival.resident.parking.is_dead() => self.evict(slot),
            Some(_) => return,
            None => {}
        }
        let is_unrolled = self.keeping.host.has_bug(Bug::FillNotRolledForward);
        let epoch = if is_unrolled { step.end } else { candidate.epoch };
        let reads = self.keeping.policy.estimate(candidate.key.hash);
        arrivals.listen_since(epoch, step, candidate.keys.iter());
        // A node that has no time for a cache's circuits builds only those that it needs.
        let is_needed = self.keeping.prefers_pages(&candidate.cache);
        self.inventory.add(Candidate { epoch, ..candidate }, reads, step, is_needed);
        arrivals.results.insert(slot, Arrival { exact_at: epoch, unheard: None });
    }

    /// A dropped cache's sources stop sending notices, so its results must go before the next step.
    fn follow_schema(&mut self) {
        let schema = self.keeping.cluster.schema().clone();
        if schema.catalog.version != self.schema.catalog.version {
            let Catalog { caches, sources, .. } = &*schema.catalog;
            let has_sources = |it: &Cache| it.sources.iter().all(|it| sources.contains_key(it));
            self.evict_caches(|cache| !caches.contains_key(&cache.id) || !has_sources(cache));
            self.evict_pages(|id| was_dropped(id, &schema.catalog));
            self.caches.forget_dropped(&schema.catalog);
        }
        self.schema = schema;
    }

    fn obey(&mut self, Eviction { cache, hashes }: Eviction) {
        let Some(hashes) = hashes else {
            self.evict_pages(|id| id == cache);
            return self.evict_caches(|it| it.id == cache);
        };
        for hash in hashes {
            self.keeping.pages.remove(hash);
            if self.inventory.get(hash).is_some() {
                self.evict(hash);
            }
        }
    }

    fn evict(&mut self, slot: Slot) {
        if let Some(state) = self.inventory.take_state(slot).filter(Resting::is_slow_to_free) {
            self.drop_aside(vec![state]);
        }
        let resident = self.inventory.remove(slot);
        self.keeping
            .policy
            .remember(resident.key.hash, resident.reads.get(self.keeping.residents.now()));
        self.evictions.add(u64::from(!resident.parking.is_dead()));
    }

    /// Evicts all the results of some caches, in a time that does not depend on how many they are.
    fn evict_caches(&mut self, is_doomed: impl Fn(&Cache) -> bool) {
        self.drop_aside(self.keeping.subplans.remove(&is_doomed));
        self.evictions.add(self.inventory.kill(is_doomed) as u64);
    }

    fn evict_pages(&self, is_doomed: impl Fn(CacheId) -> bool) {
        for cache in self.caches.handles().iter().filter(|it| is_doomed(it.definition.id)) {
            let pages = cache.plans().map(|it| self.keeping.pages.clear(&it.shelves));
            self.evictions.add(pages.sum::<usize>() as u64);
        }
    }

    /// For what may take long to free.
    fn drop_aside(&self, all: Vec<impl Send + 'static>) {
        if !all.is_empty() {
            self.keeping.host.spawn(aside_if_costly(COSTLY, Box::pin(async { drop(all) })));
        }
    }
}
