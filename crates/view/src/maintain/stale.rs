//! Results that read a source of which any key may have changed, as after a very large `TRUNCATE`.
//!
//! Such a result is *stale*. It stays resident, so its readers are owed their answers, and it is computed afresh in its
//! place when it is next read. If the source cannot be read yet, it stays as it is.
//!
//! Invariant: a stale result is parked, takes no changes, and none of its pages is read again. So the source's cells
//! can start anew, from the copies in the pages that are yet to be made.

use tributary_epoch::Epoch;

use super::Maintainer;
use super::changes::{Changes, Name};
use super::inventory::Held;
use super::job::Update;
use super::salvage::keys_of;
use super::tables::Slot;
use crate::resident::history::Step;

impl Maintainer {
    /// For the sources that `changes` has lost. What else it has of those is of no use, and is taken out.
    pub(super) fn make_stale(&mut self, changes: &mut Changes, step: Step) {
        let Changes { by_hash, lost_sources, salvaged, .. } = changes;
        let is_lost =
            |(source, hash): Name| lost_sources.contains(&source) && !salvaged.contains(&hash);
        // One that is away in a job may come back with other keys.
        let is_salvaged = |it: &Held| {
            !salvaged.is_empty()
                && it.state.is_some()
                && keys_of(it).iter().all(|key| salvaged.contains(key))
        };
        let mut next = 0;
        while let Some(slot) = self.inventory.results().first_from(next) {
            next = slot + 1;
            let held = &self.inventory.results()[slot];
            if lost_sources.iter().any(|it| held.reads_source(*it)) && !is_salvaged(held) {
                self.inventory.set_stale(slot, Some(step.end));
                self.inventory.park(slot, step.start);
            }
        }
        self.inventory.reset_cells(is_lost, step);
        by_hash.iter_mut().for_each(|(hash, all)| all.retain(|it| !is_lost((it.1.source, *hash))));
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
