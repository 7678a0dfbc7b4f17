//! What only the maintainer knows of the resident results: their operators' state, which source
//! keys lead to them, and what all of it weighs.
//!
//! Invariants: a result has a route from each source key that its circuit reads. A key is watched,
//! and may have a cell, for as long as any readable version of any page shows it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use slab::Slab;
use tributary_epoch::Epoch;
use tributary_schema::{KeyHash, SourceId};

use super::changes::Backlog;
use super::{Candidate, RESULT_OVERHEAD, Resting, least_size};
use crate::cells::Content;
use crate::dataflow::Page;
use crate::history::{History, Step, Version};
use crate::policy::{Popularity, Saving, Tick};
use crate::resident::{Resident, Residents, Shown};

/// A route in a B-tree that is two thirds full, and the result's own copy of the hash.
const ROUTE_SIZE: usize = 32;
/// An entry of a hash table that is half full.
const WATCH_SIZE: usize = 32;
/// A place in a backlog, and a share of the change, which many results have in common.
const BACKLOG_SIZE: usize = 96;
const OLD_CELL_SIZE: usize = 112;

pub type Slot = usize;

pub struct Ledger {
    residents: Arc<Residents>,
    results: Slab<Held>,
    by_hash: FxHashMap<u64, Slot>,
    routes: BTreeSet<(KeyHash, u32)>,
    /// How many slots of pages show each key.
    watched: FxHashMap<KeyHash, u32>,
    /// Versions whose predecessors are still readable, oldest first.
    superseding: VecDeque<Superseding>,
    bytes: usize,
    /// Of earlier versions of pages, which `bytes` leaves out.
    superseded_bytes: usize,
}

pub struct Held {
    pub resident: Arc<Resident>,
    /// Absent while it is being stepped.
    pub state: Option<Resting>,
    keys: Box<[KeyHash]>,
    /// If it is parked: the epoch at which it was last exact, and what has changed since.
    parked: Option<Box<(Epoch, Backlog)>>,
    saving: Saving,
    /// Of its state, its routes and its latest page.
    size: usize,
    /// How many its latest page has.
    slots: u32,
}

enum Superseding {
    Page(Arc<Version<Shown>>),
    Cell(Arc<Version<Content>>),
}

impl Held {
    pub fn score(&self, now: Tick) -> f32 {
        self.saving
            .score(self.resident.reads.get(now), self.size + self.slots as usize * WATCH_SIZE / 2)
    }

    pub fn backlog_length(&self) -> usize {
        self.parked.as_ref().map_or(0, |parked| parked.1.len())
    }

    pub fn uses(&self, source: SourceId) -> bool {
        self.resident.cache.definition.sources.contains(&source)
    }

    pub fn shows_any(&self, is_wanted: impl Fn(&KeyHash) -> bool) -> bool {
        self.resident.history.latest().value.page.slots.iter().any(is_wanted)
    }
}

pub fn size_of_result(state: &Resting, keys: &[KeyHash], page: &Page) -> usize {
    least_size(page) + state.size() + keys.len() * ROUTE_SIZE
}

impl Ledger {
    pub fn new(residents: Arc<Residents>) -> Self {
        let (results, by_hash, routes, watched, superseding) = Default::default();
        Self {
            residents,
            results,
            by_hash,
            routes,
            watched,
            superseding,
            bytes: 0,
            superseded_bytes: 0,
        }
    }

    /// With a seventh more for the holes that eviction leaves in the allocator's pages.
    pub fn bytes(&self) -> usize {
        let held = self.bytes + self.superseded_bytes + self.watched.len() * WATCH_SIZE;
        held + held / 7
    }

    pub fn superseded_bytes(&self) -> usize {
        self.superseded_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.results.is_empty() && self.watched.is_empty()
    }

    pub fn results(&self) -> &Slab<Held> {
        &self.results
    }

    pub fn slot_of(&self, hash: u64) -> Option<Slot> {
        self.by_hash.get(&hash).copied()
    }

    pub fn take_state(&mut self, slot: Slot) -> Option<(Arc<Resident>, Resting)> {
        let held = self.results.get_mut(slot)?;
        Some((held.resident.clone(), held.state.take()?))
    }

    /// Puts off changes to a result that is exact, but for any that were put off before, at `exact_at`.
    pub fn park(&mut self, slot: Slot, exact_at: Epoch, changes: Backlog) {
        let held = &mut self.results[slot];
        self.bytes += changes.len() * BACKLOG_SIZE;
        let parked = held.parked.get_or_insert_with(|| {
            held.resident.set_parked(true);
            Box::new((exact_at, Backlog::new()))
        });
        parked.1.extend(changes);
    }

    /// Readers go on taking it for parked until they are told otherwise.
    pub fn unpark(&mut self, slot: Slot) -> Option<(Epoch, Backlog)> {
        let parked = self.results[slot].parked.take()?;
        self.bytes -= parked.1.len() * BACKLOG_SIZE;
        Some(*parked)
    }

    /// The results whose circuits read a key.
    pub fn readers(&self, hash: KeyHash) -> impl Iterator<Item = Slot> {
        self.routes.range((hash, 0)..=(hash, u32::MAX)).map(|(_, slot)| *slot as Slot)
    }

    pub fn is_watched(&self, hash: KeyHash) -> bool {
        self.watched.contains_key(&hash)
    }

    /// Routes changes to a candidate. Readers do not see it until it is inserted in the table, which
    /// must wait for the end of `step`.
    pub fn add(&mut self, candidate: Candidate, reads: u8, step: Step) -> Slot {
        let Candidate { cache, key, state, keys, page, saving, .. } = candidate;
        let size = size_of_result(&state, &keys, &page);
        let slot = self.results.vacant_key();
        self.by_hash.insert(key.hash, slot);
        self.routes.extend(keys.iter().map(|hash| (*hash, slot as u32)));
        self.watch(&page);
        self.bytes += size;
        cache.bytes.fetch_add(size, Relaxed);
        cache.keys.fetch_add(1, Relaxed);
        let slots = page.slots.len() as u32;
        let history = History::new(step, Shown::new(page));
        let reads = Popularity::new(reads, self.residents.now());
        let resident = Arc::new(Resident::new(cache, key, reads, history));
        self.results.insert(Held {
            resident,
            state: Some(state),
            keys,
            parked: None,
            saving,
            size,
            slots,
        })
    }

    /// Records what a step made of a result.
    pub fn update(
        &mut self,
        slot: Slot,
        step: Step,
        state: Resting,
        keys: Box<[KeyHash]>,
        page: Option<Arc<Page>>,
    ) {
        let resident = self.results[slot].resident.clone();
        if let Some(page) = page {
            self.watch(&page);
            self.results[slot].slots = page.slots.len() as u32;
            self.superseded_bytes += least_size(&resident.history.latest().value.page);
            let version = resident.history.push(step, Shown::new(page));
            self.superseding.push_back(Superseding::Page(version));
        }
        let held = &mut self.results[slot];
        if held.keys != keys {
            for gone in held.keys.iter().filter(|hash| keys.binary_search(hash).is_err()) {
                self.routes.remove(&(*gone, slot as u32));
            }
            let new = keys.iter().filter(|hash| held.keys.binary_search(hash).is_err());
            self.routes.extend(new.map(|hash| (*hash, slot as u32)));
        }
        let size = size_of_result(&state, &keys, &resident.history.latest().value.page);
        self.bytes = self.bytes + size - held.size;
        resident.cache.bytes.fetch_add(size.wrapping_sub(held.size), Relaxed);
        (held.state, held.keys, held.size) = (Some(state), keys, size);
    }

    pub fn set_cell(&mut self, hash: KeyHash, key: &[u8], step: Step, row: Option<&[u8]>) {
        if self.is_watched(hash) {
            let (version, growth) = self.residents.cells.set(hash, key, step, row);
            self.bytes = self.bytes.wrapping_add_signed(growth) + OLD_CELL_SIZE;
            self.superseding.push_back(Superseding::Cell(version));
        }
    }

    pub fn remove(&mut self, slot: Slot) -> Arc<Resident> {
        self.unpark(slot);
        let Held { resident, keys, size, .. } = self.results.remove(slot);
        self.residents.remove(resident.key.hash);
        self.by_hash.remove(&resident.key.hash);
        for hash in keys {
            self.routes.remove(&(hash, slot as u32));
        }
        // Its earlier versions keep their cells until they are forgotten in their turn.
        self.release(&resident.history.latest().value);
        self.bytes -= size;
        resident.cache.bytes.fetch_sub(size, Relaxed);
        resident.cache.keys.fetch_sub(1, Relaxed);
        resident
    }

    /// Drops the versions that no read at `epoch` or later needs. It must not be past `done`.
    pub fn forget_before(&mut self, epoch: Epoch) {
        let is_due = |superseding: &mut Superseding| match superseding {
            Superseding::Page(version) => version.step.end <= epoch,
            Superseding::Cell(version) => version.step.end <= epoch,
        };
        while let Some(superseding) = self.superseding.pop_front_if(is_due) {
            match superseding {
                Superseding::Page(version) => {
                    let earlier = version.forget_earlier().expect("it superseded one");
                    self.release(&earlier.value);
                    self.superseded_bytes -= least_size(&earlier.value.page);
                }
                Superseding::Cell(version) => {
                    version.forget_earlier();
                    self.bytes -= OLD_CELL_SIZE;
                }
            }
        }
    }

    /// Gives back the room of tables that are mostly empty.
    pub fn shrink(&mut self) {
        if self.results.is_empty() && self.results.capacity() * RESULT_OVERHEAD > 1 << 20 {
            (self.results, self.by_hash) = Default::default();
        }
        if self.watched.len() * 8 < self.watched.capacity() {
            self.watched.shrink_to(self.watched.len() * 2);
        }
    }

    fn watch(&mut self, page: &Page) {
        page.slots.iter().for_each(|hash| *self.watched.entry(*hash).or_default() += 1);
    }

    fn release(&mut self, shown: &Shown) {
        shown.retire();
        shown.drop_reply();
        for hash in &shown.page.slots {
            let Entry::Occupied(mut watchers) = self.watched.entry(*hash) else {
                unreachable!("a page's keys are watched until it is released");
            };
            *watchers.get_mut() -= 1;
            if *watchers.get() == 0 {
                watchers.remove();
                self.bytes -= self.residents.cells.remove(*hash);
            }
        }
    }
}
