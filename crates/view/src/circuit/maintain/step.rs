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

use rustc_hash::FxHashMap;
use tributary_epoch::{Epoch, Frame};
use tributary_host::Bug;
use tributary_schema::{Catalog, KeyHash, SourceId};
use tributary_shard::Sieve;

use super::Maintainer;
use super::arrears::Behind;
use super::changes::{Changes, Upqueries};
use super::feed::{News, Run, Standing};
use super::gather::{Interest, Late, gather};
use super::inventory::{Held, Inventory, Slot, distinct};
use super::routes::raise;
use super::salvage::{Keys, keys_in_demand};
use crate::circuit::resident::Resident;
use crate::circuit::resident::history::Step;
use crate::circuit::resident::parking::Signal;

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
#[derive(Default)]
pub struct Work {
    /// When it was last exact, unless it is parked.
    pub start: Epoch,
    pub is_wanted: bool,
    /// Whether this step is known to have changes for it as the member of a crowd.
    pub has_crowd_news: bool,
    /// Whether a [round](super::rounds) has come to it.
    pub has_turn: bool,
}

/// By result.
pub type Works = BTreeMap<Slot, Work>;

fn work_of(works: &mut Works, slot: Slot, start: Epoch) -> &mut Work {
    works.entry(slot).or_insert(Work { start, ..Work::default() })
}

impl Interest for Inventory {
    fn wants_key(&self, _: SourceId, hash: KeyHash, _: Epoch) -> bool {
        self.routes.is_read(hash)
    }

    fn wants_source(&self, source: SourceId) -> bool {
        self.uses(source)
    }

    fn has_crowd(&self, hash: KeyHash) -> bool {
        self.routes.has_crowd(hash)
    }

    fn keys_in_demand(&self) -> Keys {
        keys_in_demand(self)
    }

    fn sieve(&self, most_bytes: usize) -> Sieve {
        let (keys, count) = self.routes.keys();
        Sieve::new(keys, count, most_bytes)
    }
}

impl Maintainer {
    /// `frames` run from the earliest newcomer's fill to the end of `step`.
    pub(super) async fn step(
        &mut self,
        step: Step,
        frames: &[Arc<Frame>],
        arrivals: &mut Arrivals,
        catalog: &Catalog,
    ) {
        let (shards, thresholds) = (self.keeping.shards.clone(), self.config.thresholds);
        let (passed, frames) = frames.split_at(frames.partition_point(|it| it.epoch <= step.start));
        self.tolerate_excess();
        let behind = Behind::new(arrivals, &self.inventory, step);
        let ((mut changes, late), (mut arrears, overdue)) = futures::join!(
            gather(&shards, frames, &self.inventory, thresholds),
            gather(&shards, passed, &behind, thresholds),
        );
        if self.keeping.host.has_bug(Bug::DeltaAppliedTwice) {
            [&mut changes, &mut arrears].into_iter().for_each(|it| repeat_rises(it, catalog));
        }
        for slot in behind.slots {
            let held = &self.inventory[slot];
            if arrears.lost_sources.iter().any(|source| held.reads_source(*source)) {
                self.evict(slot);
            }
        }
        let gathered = [(&changes, late), (&arrears, overdue)];
        let (mut work, signals) = self.hear(step, gathered, arrivals);
        if !changes.lost_sources.is_empty() {
            self.make_stale(&changes, step);
        }
        self.take_deliveries(step, &mut work);
        let is_behind = |slot: &Slot| self.inventory[*slot].put_off().changes > 0;
        self.rounds.is_due |= !signals.is_empty() || work.keys().any(is_behind);
        for slot in self.rounds.found.drain(..).filter(|it| self.inventory.get(*it).is_some()) {
            work_of(&mut work, slot, step.start).has_turn = true;
        }
        work.retain(|slot, work| self.may_go_on(*slot, work, self.inventory.standing(*slot)));
        self.reserve_for_step(work.len());
        work.retain(|slot, _| self.inventory.get(*slot).is_some());
        self.schedule(work, step.end, &Arc::new(Upqueries::new(shards, step.end)), arrivals).await;
        raise(signals);
    }

    /// Gives the feed what was gathered for a step, and for its newcomers. Returns the results that have a part
    /// in the step, and the signals to raise at its end.
    fn hear(
        &mut self,
        step: Step,
        [(changes, late), (arrears, overdue)]: [(&Changes, Option<Late>); 2],
        arrivals: &Arrivals,
    ) -> (Works, Vec<(Signal, Epoch)>) {
        let news = News::new(Run::CURRENT, step.end, changes);
        let arrears = News::new(self.inventory.routes.feed.new_run(), step.start, arrears);
        let mut works = self.follow(step, [&news, &arrears], arrivals);
        self.pulls.go_on(&self.keeping.host, &news, late);
        self.pulls.go_on(&self.keeping.host, &arrears, overdue);
        let feed = &mut self.inventory.routes.feed;
        feed.hear(&arrears);
        let signals = feed.hear(&news);
        if !signals.is_empty() {
            self.visit_members(step, &news, &mut works);
        }
        (works, signals)
    }

    /// Gives a part in the step to those members of crowds that are in demand, and that it would park.
    fn visit_members(&self, step: Step, news: &News, works: &mut Works) {
        let members = self.keeping.residents.members_in_demand();
        for (slot, held) in members.into_iter().filter_map(|it| Some((it, self.inventory.get(it)?)))
        {
            if self.is_owed_a_step(held) && held.crowds().any(|it| news.has_after(it, step.start)) {
                work_of(works, slot, step.start).has_crowd_news = true;
            }
        }
    }

    /// Gives a cursor to each result that has a route from a key which has changed since it was exact.
    fn follow(&mut self, step: Step, [news, arrears]: [&News; 2], arrivals: &Arrivals) -> Works {
        let (inventory, mut works, mut found) = (&mut self.inventory, Works::new(), Vec::new());
        for (slot, arrival @ Arrival { exact_at, .. }) in &arrivals.results {
            let Some(held) = inventory.get(*slot) else { continue };
            work_of(&mut works, *slot, *exact_at);
            let missed = arrival.unheard(held).take_while(|_| *exact_at < step.start);
            found.extend(
                missed.filter(|hash| arrears.has_after(*hash, *exact_at)).map(|hash| (*slot, hash)),
            );
            for (slot, hash) in found.drain(..) {
                inventory.follow(slot, arrears, hash, *exact_at);
            }
        }
        for hash in news.hashes() {
            found.extend(inventory.routes.readers(hash).map(|slot| (slot, hash)));
            for (slot, hash) in found.drain(..) {
                let exact_at = arrivals.results.get(&slot).map_or(step.start, |it| it.exact_at);
                if inventory.follow(slot, news, hash, exact_at.max(step.start)) {
                    work_of(&mut works, slot, step.start);
                }
            }
        }
        for slot in arrivals.wanted.iter().copied().filter(|it| inventory.get(*it).is_some()) {
            work_of(&mut works, slot, step.start).is_wanted = true;
        }
        works
    }

    /// Fills the holes whose pulls have ended, and gives a turn to the results that may have waited for those.
    fn take_deliveries(&mut self, step: Step, works: &mut Works) {
        let (inventory, mut waiting) = (&mut self.inventory, BTreeSet::new());
        for delivery in self.pulls.take_ended() {
            inventory.routes.feed.deliver(&delivery);
            waiting.extend(
                delivery.names.iter().flat_map(|(_, hash)| inventory.routes.readers(*hash)),
            );
            waiting.append(&mut self.pulls.awaited_by);
        }
        for slot in waiting {
            let Some(held) = inventory.get(slot) else { continue };
            let is_wanted = held.resident.parking.is_wanted();
            if inventory.weigh_again(slot) || is_wanted {
                work_of(works, slot, step.start).is_wanted |= is_wanted;
            }
        }
    }

    /// Whether a result can take its changes. If not, it is parked until it can, or is evicted.
    pub(super) fn may_go_on(&mut self, slot: Slot, work: &Work, standing: Standing) -> bool {
        match standing {
            Standing::Known => {}
            Standing::NotYet => {
                self.inventory.park(slot, work.start);
                self.pulls.awaited_by.extend(work.is_wanted.then_some(slot));
            }
            Standing::Gone => self.evict(slot),
        }
        standing == Standing::Known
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
