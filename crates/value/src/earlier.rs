//! The rules of an earlier release, for the log entries that it wrote.
//!
//! A few casts and functions have been mended in place since, and some work is counted that was free.
//! But other replicas have applied such an entry already, and a client has been told what it did. So each
//! of those places asks whether the earlier rules [apply]. A further change is a new variant instead.
//!
//! Invariant: they apply only while a replica applies an entry, which never suspends.

use std::cell::Cell;

use crate::meter;

thread_local!(static APPLY: Cell<bool> = const { Cell::new(false) });

/// Says which rules this thread goes by, until it is dropped.
#[must_use]
pub struct Rules(bool);

impl Rules {
    pub fn apply_if(is_earlier: bool) -> Rules {
        Rules(APPLY.replace(is_earlier))
    }
}

impl Drop for Rules {
    fn drop(&mut self) {
        APPLY.set(self.0);
    }
}

pub(crate) fn apply() -> bool {
    APPLY.get()
}

/// [`meter::count`], for work that was free then.
pub(crate) fn count_since(steps: u64) {
    if !apply() {
        meter::count(steps);
    }
}
