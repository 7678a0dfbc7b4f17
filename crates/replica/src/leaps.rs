//! Where a group's history went on after an accepted loss, or on an operator's word.
//!
//! A replica that was missing then may have committed entries that the group has lost. The group's log
//! shows that only until it is discarded, so each such place is also kept with the state, and travels
//! with snapshots. Every replica finds the same places, since the terms alone mark them.
//!
//! Invariant: a group has none unless it has been resumed, or restarted under an accepted loss.

use serde::{Deserialize, Serialize};

use crate::EntryId;

/// More elections than can have succeeded unknown to all who have reported.
pub const LEAST_LEAP: u64 = 1 << 16;
/// A term that is adopted as a loss is accepted is later by this much, which no other ever is.
pub const LOSS_LEAP: u64 = 1 << 32;

/// Two committed entries in a row, between which any others may have been lost.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Leap {
    pub from: EntryId,
    pub to: EntryId,
}

impl Leap {
    pub fn between(from: EntryId, to: EntryId) -> Option<Leap> {
        (to.term >= from.term + LEAST_LEAP).then_some(Leap { from, to })
    }

    /// Whether a loss was accepted between its entries.
    pub fn is_loss(&self) -> bool {
        self.to.term >= self.from.term + LOSS_LEAP
    }
}
