//! All that a shard does differently for an entry that names earlier [`Rules`].
//!
//! Invariant: such an entry stores the same bytes, and counts the same steps, as on a replica that applied it before an
//! upgrade. Under the latest rules, nothing here has any effect.

use tributary_value::{Rules, SqlError};

use crate::{Expect, OnDuplicate, Op, Verb};

/// A record had no `untold`, which takes a byte when empty.
pub(super) fn record_size(encoded: usize) -> u64 {
    encoded as u64 - u64::from(!Rules::V7.hold())
}

/// Whether a source lapses where its changes could go untold.
pub(super) fn tells_all() -> bool {
    !Rules::V7.hold()
}

/// Whether a source lapses if another reads it, or if not even its keys can be named.
pub(super) fn lapses_readily() -> bool {
    !Rules::V9.hold()
}

pub(super) fn decodes_for_free() -> bool {
    !Rules::V8.hold()
}

/// What printing counts is taken from the reserve, and so may decide the entry's later writes.
pub(super) fn prints_whole_values() -> bool {
    !Rules::V8.hold()
}

/// An error did not say what it was about.
pub(super) fn stored_error(error: SqlError) -> SqlError {
    if Rules::V9.hold() { error } else { SqlError { subject: None, cause: None, ..error } }
}

/// Whether the children of one parent wait for each other.
pub(super) fn locks_parents_alone() -> bool {
    !Rules::V9.hold()
}

/// Whether a split waits until no source is filling.
pub(super) fn splits_between_builds() -> bool {
    !Rules::V9.hold()
}

/// There were no row locks, and each op that would have taken one gave its write a position.
pub(super) fn stands_for_a_lock(op: &Op) -> bool {
    let is_lock = match op.verb {
        Verb::Read { .. } => op.expect == Some(Expect::Locking),
        _ => matches!(op.verb, Verb::Insert { on_duplicate: OnDuplicate::Update(_), .. }),
    };
    is_lock && !Rules::V9.hold()
}
