//! Where a group's history went on after an accepted loss.
//!
//! A replica that was missing then may have committed entries that the group has lost. The group's log
//! shows that only until it is discarded, so each such place is also kept with the state, and travels
//! with snapshots. Every replica finds the same places, since the terms alone mark them.
//!
//! Invariant: a group that has never been restarted under an accepted loss has none.

use serde::{Deserialize, Serialize};

use crate::EntryId;

/// A term that is adopted under an accepted loss is later by this much, which no other ever is.
pub const LOSS_LEAP: u64 = 1 << 32;

/// Two committed entries in a row, between which any others may have been lost.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Leap {
    pub from: EntryId,
    pub to: EntryId,
}

impl Leap {
    pub fn between(from: EntryId, to: EntryId) -> Option<Leap> {
        (to.term >= from.term + LOSS_LEAP).then_some(Leap { from, to })
    }
}
