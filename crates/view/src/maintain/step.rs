//! One step: takes every resident result, and every new one, to the newest epoch.
//!
//! A step covers all the epochs that have arrived, so a node that falls behind catches up with
//! fewer, larger steps. A change that is late parks only the results that depend on it, and one that
//! cannot be learned evicts only those. So one busy or unreachable shard holds back nothing else.
//!
//! Invariant: readers see a step's versions only once `done` reaches its end, and by then every
//! result that missed a change has been parked or evicted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;
use tributary_epoch::{Epoch, Frame};
use tributary_host::Bug;
use tributary_schema::{Catalog, KeyHash, SourceId};
use tributary_shard::Sieve;

use super::Maintainer;
use super::arrears::Behind;
use super::cell_steps::CellSteps;
use super::changes::{Backlog, Changes, Dated, Upqueries};
use super::gather::{Interest, gather};
use super::inventory::{Held, Inventory, Slot, distinct};
use super::routes::raise;
use crate::history::Step;
use crate::resident::Resident;

/// Results that readers will have again once this step is done.
#[derive(Default)]
pub struct Arrivals {
    /// New ones, and those that are back from a job in the background.
    pub results: BTreeMap<Slot, Arrival>,
    /// The keys whose earlier changes those need, and since when.
    pub keys: FxHashMap<KeyHash, Epoch>,
    /// The hashes of parked results that have been asked for.
    pub wanted: BTreeSet<u64>,
    pub unparked: Vec<Arc<Resident>>,
}

pub struct Arrival {
    pub exact_at: Epoch,
    /// The keys whose changes since then have not been kept for it. None for all, as it is new.
    pub unheard: Option<Vec<KeyHash>>,
}

impl Arrival {
    /// The keys that it reads, and whose changes since it was exact have to be gathered for it.
    pub fn unheard(&self, held: &Held) -> impl Iterator<Item = KeyHash> {
        let all = distinct(held.keys()).take_while(|_| self.unheard.is_none());
        all.chain(self.unheard.iter().flatten().copied())
    }
}

impl Arrivals {
    pub fn listen_since<'a>(
        &mut self,
        epoch: Epoch,
        step: Step,
        keys: impl Iterator<Item = &'a KeyHash>,
    ) {
        for hash in keys.take_while(|_| epoch < step.start) {
            let earliest = self.keys.entry(*hash).or_insert(epoch);
            *earliest = epoch.min(*earliest);
        }
    }
}

/// One result's part in a step.
pub struct Work {
    /// When it was last exact, unless it is parked.
    pub start: Epoch,
    /// See [`Job`](super::job::Job).
    pub is_blurred: bool,
    pub is_wanted: bool,
    pub backlog: Backlog,
}

impl Work {
    pub fn new(start: Epoch) -> Self {
        Self { start, is_blurred: false, is_wanted: false, backlog: Backlog::default() }
    }

    fn add(&mut self, hash: KeyHash, dated: &Dated, step: Step) {
        self.is_blurred |= dated.0 < step.end;
        self.backlog.push(hash, dated);
    }
}

impl Interest for Inventory {
    fn wants_key(&self, source: SourceId, hash: KeyHash, _: Epoch) -> bool {
        self.is_watched((source, hash)) || self.routes.is_read(hash) && !self.is_lost(source)
    }

    fn wants_source(&self, source: SourceId) -> bool {
        self.uses(source)
    }

    fn has_crowd(&self, hash: KeyHash) -> bool {
        self.routes.has_crowd(hash)
    }

    fn sieve(&self, most_bytes: usize) -> Sieve {
        let ((routed, routes), (watched, cells)) = (self.routes.keys(), self.watched_keys());
        Sieve::new(routed.chain(watched), routes + cells, most_bytes)
    }
}

impl Maintainer {
    /// `frames` run from the earliest newcomer's fill to the end of `step`. Returns whether any
    /// change was lost, in which case earlier versions of pages may be keeping lost cells alive.
    pub(super) async fn step(
        &mut self,
        step: Step,
        frames: &[Arc<Frame>],
        arrivals: &mut Arrivals,
        catalog: &Catalog,
    ) -> bool {
        let (shards, thresholds) = (self.keeping.shards.clone(), self.config.thresholds);
        let (passed, frames) = frames.split_at(frames.partition_point(|it| it.epoch <= step.start));
        let behind = Behind::new(arrivals, &self.inventory, step);
        let ((mut changes, late), (arrears, overdue)) = futures::join!(
            gather(&shards, frames, &self.inventory, thresholds),
            gather(&shards, passed, &behind, thresholds),
        );
        let mut optional_cells = self.optional_cells(&behind, &arrears, &changes);
        let waiting_cells = self.turn_away(&behind, &arrears, overdue.as_ref());
        changes.put_after(arrears);
        self.late_cells.hear(&self.inventory, step, &changes);
        let repaid = self.repay(step);
        if self.keeping.host.has_bug(Bug::DeltaAppliedTwice) {
            repeat_rises(&mut changes, catalog);
        }
        let mut lost = changes.lost_keys.clone();
        self.bereft(&lost).into_iter().for_each(|slot| self.evict(slot));
        let signals = self.inventory.routes.log(&changes, step.start, step.end);
        if !changes.lost_sources.is_empty() {
            self.lose_sources(|source| changes.lost_sources.contains(&source));
        }

        let upqueries = Arc::new(Upqueries::new(shards, step.end));
        let mut work = self.work_for(step, &changes, arrivals);
        let debts = [
            late.map(|late| self.debt_of_step(late, step, arrivals)),
            overdue.map(|late| self.debt_of_arrears((late, waiting_cells), step, arrivals)),
        ];
        debts.into_iter().flatten().for_each(|debt| self.borrow(debt, &changes, step, &mut work));
        self.hold_back(&mut work, &repaid, step);
        let (kept, membership) =
            ((&self.inventory, &self.late_cells), self.keeping.cluster.membership().clone());
        let CellSteps { mut known, to_look_up } =
            CellSteps::new(kept, step, &changes, catalog, &membership);
        let asking = to_look_up.ask(catalog, &upqueries, Instant::now() + thresholds.pull_patience);
        let (answers, ()) =
            futures::join!(asking, self.schedule(work, step.end, &upqueries, arrivals));
        for (id, key, first) in answers {
            match (first, optional_cells.remove(&id)) {
                (Some(first), _) => known.push((id, Some((key, first)))),
                (None, Some(stragglers)) => self.evict_stragglers(stragglers),
                (None, None) => self.late_cells.miss((id, key), &self.inventory, step),
            }
        }
        for (id, update) in known {
            match update {
                Some((key, first)) => self.inventory.set_cell(id, &key, step, first),
                None => _ = lost.insert(id),
            }
        }
        // A cell that was late is not known at earlier epochs either.
        self.lose_cells(lost.iter().copied(), Step { start: Epoch(0), ..step });
        let has_lost_cells = self.settle_cells(step.end, catalog, &upqueries);
        raise(signals);
        has_lost_cells || !lost.is_empty() || !changes.lost_sources.is_empty()
    }

    /// The results that lack a change to a `lost` key. A crowd tells its own members.
    fn bereft(&self, lost: &FxHashSet<(SourceId, KeyHash)>) -> BTreeSet<Slot> {
        lost.iter().flat_map(|(_, hash)| self.inventory.routes.readers(*hash)).collect()
    }

    /// What each result has to apply, beside what it has put off and what its crowds have logged.
    fn work_for(&self, step: Step, changes: &Changes, arrivals: &Arrivals) -> BTreeMap<Slot, Work> {
        let mut work = BTreeMap::<Slot, Work>::new();
        for (slot, arrival @ Arrival { exact_at, .. }) in &arrivals.results {
            let Some(held) = self.inventory.results().get(*slot) else { continue };
            let work = work.entry(*slot).or_insert(Work::new(*exact_at));
            for hash in arrival.unheard(held).take_while(|_| *exact_at < step.start) {
                let earlier = changes.since(hash, *exact_at).filter(|it| it.0 <= step.start);
                earlier.for_each(|dated| work.add(hash, dated, step));
            }
        }
        for hash in changes.by_hash.keys() {
            for slot in self.inventory.routes.readers(*hash) {
                let exact_at = arrivals.results.get(&slot).map_or(step.start, |it| it.exact_at);
                for dated in changes.since(*hash, exact_at.max(step.start)) {
                    work.entry(slot)
                        .or_insert_with(|| Work::new(step.start))
                        .add(*hash, dated, step);
                }
            }
        }
        for slot in arrivals.wanted.iter().filter_map(|hash| self.inventory.slot_of(*hash)) {
            work.entry(slot).or_insert_with(|| Work::new(step.start)).is_wanted = true;
        }
        work
    }
}

/// [`Bug::DeltaAppliedTwice`]. Any other delta would trip an assertion before a client saw it.
fn repeat_rises(changes: &mut Changes, catalog: &Catalog) {
    for (_, key) in changes.by_hash.values_mut().flatten() {
        if catalog.sources.get(&key.source).is_some_and(|it| it.definition.tally.is_some()) {
            let key = Arc::make_mut(key);
            key.changes.extend(key.changes.clone().into_iter().filter(|it| it.old.is_none()));
        }
    }
}
