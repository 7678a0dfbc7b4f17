//! Results that read a source of which any key may have changed, as after a very large `TRUNCATE`.
//!
//! Such a result is *stale*. It stays resident, so its readers are owed their answers, and it is computed afresh in its
//! place when it is next read. If the source cannot be read yet, it stays as it is.
//!
//! Invariant: a stale result is parked, takes no changes, and none of its pages is read again. So the source's cells
//! can start anew, from the copies in the pages that are yet to be made.

use tributary_epoch::Epoch;

use super::Maintainer;
use super::changes::Changes;
use super::job::Update;
use super::tables::Slot;
use crate::history::Step;

impl Maintainer {
    /// For the sources that `changes` has lost. What else it has of those is of no use, and is taken out.
    pub(super) fn make_stale(&mut self, changes: &mut Changes, step: Step) {
        let Changes { by_hash, lost_sources, .. } = changes;
        let mut next = 0;
        while let Some(slot) = self.inventory.results().first_from(next) {
            next = slot + 1;
            if lost_sources.iter().any(|it| self.inventory.results()[slot].reads_source(*it)) {
                self.inventory.set_stale(slot, Some(step.end));
                self.inventory.park(slot, step.start);
            }
        }
        self.inventory.reset_cells(|source| lost_sources.contains(&source), step);
        by_hash.values_mut().for_each(|all| all.retain(|it| !lost_sources.contains(&it.1.source)));
    }

    /// For a job that took a result to `end`. Returns its `update`, unless the result is still stale.
    pub(super) fn unless_stale(
        &mut self,
        slot: Slot,
        end: Epoch,
        update: Update,
    ) -> Option<Update> {
        match self.inventory.results()[slot].stale_since {
            Some(since) if since > end || update.afresh.is_none() => {
                self.inventory.put_state(slot, update.state);
                return None;
            }
            _ => self.inventory.set_stale(slot, None),
        }
        Some(update)
    }
}
