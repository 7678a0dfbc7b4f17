//! What a step's arrivals have missed: the changes of epochs that the resident results have passed.
//!
//! A fill, or a job in the background, ends at an epoch of its own. The changes since then are gathered
//! again, apart from the step's, and their shard may have been lost meanwhile.
//!
//! Invariant: arrears that are late or lost park or evict only the arrivals that are behind.

use rustc_hash::FxHashSet;
use tributary_epoch::Epoch;
use tributary_schema::{KeyHash, SourceId};
use tributary_shard::Sieve;

use super::gather::Interest;
use super::inventory::{Inventory, Slot};
use super::step::Arrivals;
use crate::circuit::resident::history::Step;

/// The arrivals that are exact only at some epoch before the step's start.
pub struct Behind<'a> {
    arrivals: &'a Arrivals,
    pub slots: Vec<Slot>,
    /// Those that any of them reads.
    sources: FxHashSet<SourceId>,
}

impl<'a> Behind<'a> {
    pub fn new(arrivals: &'a Arrivals, inventory: &Inventory, step: Step) -> Self {
        let behind = arrivals.results.iter().filter(|(_, it)| it.exact_at < step.start);
        let held = behind.filter_map(|(slot, _)| Some((*slot, inventory.get(*slot)?)));
        let sources = held.clone().flat_map(|(_, it)| &it.resident.cache.definition.sources);
        Self { arrivals, sources: sources.copied().collect(), slots: held.map(|it| it.0).collect() }
    }
}

impl Interest for Behind<'_> {
    /// Another source's key may have the same hash, and that source's rosters are not looked at.
    fn wants_key(&self, source: SourceId, hash: KeyHash, epoch: Epoch) -> bool {
        self.arrivals.keys.get(&hash).is_some_and(|filled| epoch > *filled)
            && self.wants_source(source)
    }

    fn wants_source(&self, source: SourceId) -> bool {
        !self.arrivals.keys.is_empty() && self.sources.contains(&source)
    }

    /// No crowd's log needs any of this.
    fn has_crowd(&self, _: KeyHash) -> bool {
        false
    }

    fn sieve(&self, most_bytes: usize) -> Sieve {
        Sieve::new(self.arrivals.keys.keys().copied(), self.arrivals.keys.len(), most_bytes)
    }
}
