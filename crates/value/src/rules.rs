//! The rules that a log entry is applied by, which its first byte names.
//!
//! Other replicas may have applied an entry before an upgrade, and a client been told what it did. So it
//! gives the same, at the same cost, under every later release. To change what a command, a cast or a
//! function does, add a variant of it. Where that cannot be done, as for a price, add rules here.
//!
//! Invariant: other rules than the latest are in force only while a replica applies an entry, or a
//! migration converts a catalog. Neither suspends.

use std::cell::Cell;

use crate::meter;

/// Each is numbered as the format of data directories that brought it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    V3 = 3,
    /// A few casts and functions are as in PostgreSQL, more of their work counts, a source's changes may go
    /// untold, and a sequence's block makes an epoch.
    V7 = 7,
    /// Decoding a stored row counts, and an error prints only the start of a value.
    V8 = 8,
    /// An error says what it is about.
    V9 = 9,
    /// Dates are read in more styles, `to_char` has more fields, and a numeric can be NaN.
    V10 = 10,
}

thread_local!(static IN_FORCE: Cell<Rules> = const { Cell::new(Rules::LATEST) });

impl Rules {
    /// Those of new entries, and of everything outside a log.
    pub const LATEST: Rules = Rules::V10;

    pub fn numbered(number: u8) -> Option<Rules> {
        [Rules::V3, Rules::V7, Rules::V8, Rules::V9, Rules::V10]
            .into_iter()
            .find(|it| *it as u8 == number)
    }

    /// Whether this thread goes by these rules or later ones.
    #[inline]
    pub fn hold(self) -> bool {
        IN_FORCE.get() >= self
    }

    /// Has this thread go by these rules during `work`.
    pub fn govern<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Rules);
        impl Drop for Restore {
            fn drop(&mut self) {
                IN_FORCE.set(self.0);
            }
        }
        let _restore = Restore(IN_FORCE.replace(self));
        work()
    }

    /// [`meter::count`], for work that is free before these rules.
    pub(crate) fn count(self, steps: u64) {
        if self.hold() {
            meter::count(steps);
        }
    }
}
