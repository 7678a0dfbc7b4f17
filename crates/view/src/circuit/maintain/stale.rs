//! Results that read a source of which any key may have changed, as after a very large `TRUNCATE`.
//!
//! Such a result is *stale*. It stays resident, so its readers are owed their answers, and it is computed afresh in its
//! place when it is next read. If the source cannot be read yet, it stays as it is.
//!
//! Invariant: a stale result is parked, takes no changes, and none of its versions is read again.

use tributary_epoch::Epoch;

use super::Maintainer;
use super::changes::Changes;
use super::inventory::{Held, Slot};
use super::job::Update;
use crate::circuit::resident::history::Step;

impl Maintainer {
    /// For the sources that `changes` has lost.
    pub(super) fn make_stale(&mut self, changes: &Changes, step: Step) {
        let Changes { lost_sources, salvaged, .. } = changes;
        // One that is away in a job may come back with other keys.
        let is_salvaged = |it: &Held| {
            !salvaged.is_empty()
                && it.state.is_some()
                && it.keys().all(|key| salvaged.contains(key))
        };
        let is_stale = |held: &Held| {
            lost_sources.iter().any(|it| held.reads_source(*it)) && !is_salvaged(held)
        };
        let stale = self.inventory.from(0).filter(|(_, held)| is_stale(held));
        for slot in Vec::from_iter(stale.map(|(slot, _)| slot)) {
            self.inventory.set_stale(slot, Some(step.end));
            self.inventory.park(slot, step.start);
        }
    }

    /// For a job that took a result to `end`. Returns its `update`, unless the result is still stale.
    pub(super) fn unless_stale(
        &mut self,
        slot: Slot,
        end: Epoch,
        update: Update,
    ) -> Option<Update> {
        match self.inventory[slot].stale_since {
            Some(since) if since > end || update.afresh.is_none() => {
                self.inventory.put_state(slot, update.state);
                return None;
            }
            _ => self.inventory.set_stale(slot, None),
        }
        Some(update)
    }
}
