//! What a step's arrivals have missed: the changes of epochs that the resident results have passed.
//!
//! A fill, or a job in the background, ends at an epoch of its own. The changes since then are gathered
//! again, apart from the step's, and their shard may have been lost meanwhile.
//!
//! Invariants: of one source's key, all the changes since some epoch are gathered or none is, since a cell
//! may be made from the last. Arrears that are late or lost park or evict only the arrivals that are behind.
//! A cell is made to wait for them only if no other page shows it, or if it is waiting already.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use tributary_epoch::Epoch;
use tributary_schema::{KeyHash, SourceId};
use tributary_shard::Sieve;
use tributary_value::row;

use super::Maintainer;
use super::changes::Changes;
use super::gather::Interest;
use super::inventory::Inventory;
use super::step::Arrivals;
use super::tables::Slot;
use crate::dataflow::Page;
use crate::resident::Resident;
use crate::resident::cells::CellId;
use crate::resident::history::Step;

/// The arrivals that are exact only at some epoch before the step's start.
pub struct Behind<'a> {
    arrivals: &'a Arrivals,
    all: Vec<Straggler>,
    /// Those that any of them reads.
    sources: FxHashSet<SourceId>,
}

/// One of them, with the page that it came with.
#[derive(Clone)]
pub struct Straggler {
    slot: Slot,
    resident: Arc<Resident>,
    page: Arc<Page>,
}

/// For some cells, the stragglers that show them, once for each slot that does.
pub type Showings = BTreeMap<CellId, Vec<Straggler>>;

impl<'a> Behind<'a> {
    pub fn new(arrivals: &'a Arrivals, inventory: &Inventory, step: Step) -> Self {
        let behind = arrivals.results.iter().filter(|(_, it)| it.exact_at < step.start);
        let straggler = |(&slot, _)| {
            let resident = inventory.results().get(slot)?.resident.clone();
            Some(Straggler { slot, page: resident.history.latest().value.page.clone(), resident })
        };
        let all: Vec<_> = behind.filter_map(straggler).collect();
        let sources = all.iter().flat_map(|it| &it.resident.cache.definition.sources);
        Self { arrivals, sources: sources.copied().collect(), all }
    }

    fn showing(&self, ids: &FxHashSet<CellId>) -> Showings {
        let mut showings = Showings::new();
        for straggler in self.all.iter().take_while(|_| !ids.is_empty()) {
            let cells = straggler.page.cells(&straggler.resident.cache.definition.plan);
            for id in cells.filter(|id| ids.contains(id)) {
                showings.entry(id).or_default().push(straggler.clone());
            }
        }
        showings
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

impl Straggler {
    fn uses(&self, source: SourceId) -> bool {
        self.resident.cache.definition.sources.contains(&source)
    }

    /// Whether a cell overrides all its copies of a key, so that it does not matter how old they are.
    fn is_covered(&self, id: CellId, inventory: &Inventory) -> bool {
        let (guard, plan) = (inventory.cells().guard(), &self.resident.cache.definition.plan);
        let Some(cell) = inventory.cells().get(id, &guard).filter(|it| it.overrides()) else {
            return false;
        };
        let args = row::decode(&self.resident.key.args);
        let keys = args.and_then(|args| self.page.keys_of(id, plan, &args));
        keys.is_ok_and(|keys| keys.iter().all(|key| key.as_deref() == Some(&*cell.key)))
    }
}

impl Maintainer {
    /// Evicts the stragglers that read a source which `arrears` has lost, or show a cell that cannot wait
    /// for it. Returns the cells that have to wait, in order.
    pub(super) fn turn_away(&mut self, behind: &Behind, arrears: &Changes) -> Vec<CellId> {
        let lacks = |it: &&Straggler| arrears.lost_sources.iter().any(|source| it.uses(*source));
        let mut bereft: Vec<_> = behind.all.iter().filter(lacks).cloned().collect();
        let unknown = arrears.late_keys.iter().chain(&arrears.lost_keys);
        let mut owed = Vec::new();
        for (id, mut stragglers) in behind.showing(&unknown.copied().collect()) {
            let may_wait = !arrears.lost_keys.contains(&id)
                && (self.late_cells.contains(id) || !self.is_shown_beside(id, &stragglers));
            stragglers.retain(|it| !it.is_covered(id, &self.inventory));
            match may_wait {
                true => owed.extend((!stragglers.is_empty()).then_some(id)),
                false => bereft.extend(stragglers),
            }
        }
        self.evict_stragglers(bereft);
        owed
    }

    /// The cells that only `arrears` call for, though other pages show them too. Those pages' copies
    /// are right, so if such a cell cannot be made in time, its stragglers go instead.
    pub(super) fn optional_cells(
        &self,
        behind: &Behind,
        arrears: &Changes,
        changes: &Changes,
    ) -> Showings {
        let (cells, guard) = (self.inventory.cells(), self.inventory.cells().guard());
        let is_new = |id: &CellId| {
            self.inventory.is_watched(*id)
                && cells.get(*id, &guard).is_none_or(|it| !it.overrides())
                && !changes.has(*id)
        };
        let mut showings = behind.showing(&arrears.names().filter(is_new).collect());
        showings.retain(|id, stragglers| self.is_shown_beside(*id, stragglers));
        showings
    }

    fn is_shown_beside(&self, id: CellId, stragglers: &[Straggler]) -> bool {
        self.inventory.showings(id) > stragglers.len()
    }

    pub(super) fn evict_stragglers(&mut self, stragglers: Vec<Straggler>) {
        for Straggler { slot, resident, .. } in stragglers {
            if self.inventory.holds(slot, &resident) {
                self.evict(slot);
            }
        }
    }
}
