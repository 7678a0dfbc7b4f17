//! A cache's results as one *cohort*, so that evicting them all takes no longer than evicting one.
//!
//! The members share a flag. Once it is set they are *dead*: no reader finds them and no step works
//! on them, but they hold their memory until they are [swept](super::tidy). The cache's later
//! results form a new cohort.
//!
//! Invariant: a cache's counts of keys and bytes are those of its living cohort.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustc_hash::FxHashSet;
use tributary_schema::{Cache, CacheId, SourceId};

use super::inventory::Slot;
use crate::cache::published::CacheHandle;
use crate::circuit::resident::Resident;
use crate::circuit::resident::parking::Doom;

#[derive(Default)]
pub struct Cohorts {
    living: BTreeMap<CacheId, Cohort>,
    /// None is empty. A slot may have been freed since, and be in use again.
    dead: Vec<BTreeSet<Slot>>,
    /// Those that the living read.
    pub sources: FxHashSet<SourceId>,
}

struct Cohort {
    cache: CacheHandle,
    doom: Doom,
    members: BTreeSet<Slot>,
}

impl Cohorts {
    pub fn join(&mut self, cache: &CacheHandle, slot: Slot, size: usize) -> Doom {
        let new = || Cohort { cache: cache.clone(), doom: Doom::default(), members: [].into() };
        let cohort = self.living.entry(cache.definition.id).or_insert_with(new);
        self.sources.extend(&cache.definition.sources);
        cohort.members.insert(slot);
        cohort.cache.keys.fetch_add(1, Relaxed);
        cohort.cache.bytes.fetch_add(size, Relaxed);
        cohort.doom.clone()
    }

    fn of(&mut self, resident: &Resident) -> Option<&mut Cohort> {
        self.living.get_mut(&resident.cache.definition.id).filter(|_| !resident.parking.is_dead())
    }

    pub fn resize(&mut self, resident: &Resident, before: usize, after: usize) {
        if let Some(cohort) = self.of(resident) {
            cohort.cache.bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    pub fn leave(&mut self, resident: &Resident, slot: Slot, size: usize) {
        let Some(cohort) = self.of(resident) else { return };
        cohort.members.remove(&slot);
        cohort.cache.keys.fetch_sub(1, Relaxed);
        cohort.cache.bytes.fetch_sub(size, Relaxed);
        if cohort.members.is_empty() {
            self.living.remove(&resident.cache.definition.id);
            self.list_sources();
        }
    }

    fn list_sources(&mut self) {
        self.sources =
            self.living.values().flat_map(|it| &it.cache.definition.sources).copied().collect();
    }

    /// Returns how many results died.
    pub fn kill(&mut self, is_doomed: impl Fn(&Cache) -> bool) -> usize {
        let mut died = 0;
        for (_, cohort) in self.living.extract_if(.., |_, it| is_doomed(&it.cache.definition)) {
            cohort.doom.store(true, SeqCst);
            cohort.cache.keys.store(0, Relaxed);
            cohort.cache.bytes.store(0, Relaxed);
            died += cohort.members.len();
            self.dead.push(cohort.members);
        }
        self.list_sources();
        died
    }

    pub fn has_dead(&self) -> bool {
        !self.dead.is_empty()
    }

    /// A slot that a dead result had. The latest cohort comes first, as a small one is soon gone.
    pub fn pop_dead(&mut self) -> Option<Slot> {
        let slot = self.dead.last_mut()?.pop_last();
        self.dead.pop_if(|members| members.is_empty());
        slot
    }
}
