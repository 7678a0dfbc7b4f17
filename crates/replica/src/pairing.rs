//! Whether a store and a log are from the same time, for a node that has no other to catch up from.
//!
//! A replica whose log does not meet its store drops the log, and goes on as an old disk. That is right
//! only if others have what it lacks.
//!
//! Invariant: looking changes nothing, so the right store or log can still be put back.

use tributary_store::{Result, Store};

use crate::apply::own_keys::{OwnKeys, Record};
use crate::storage::LogState;
use crate::{GroupId, Log};

/// The first group whose log ends before its state in the store, or begins after it.
pub fn find_gap(store: &dyn Store, log: &dyn Log) -> Result<Option<GroupId>> {
    for group in OwnKeys::groups(store)? {
        if has_gap(store, log, group)? {
            return Ok(Some(group));
        }
    }
    Ok(None)
}

fn has_gap(store: &dyn Store, log: &dyn Log, group: GroupId) -> Result<bool> {
    let (keys, state) = (OwnKeys(group), LogState::read(log, group)?);
    let Record::Applied(applied) = keys.record(store)? else { return Ok(false) };
    // A staged snapshot takes the place of the state, and a removed replica is about to be erased.
    if state.removed || keys.manifest(store)?.is_some() {
        return Ok(false);
    }
    let last = log.last_index(group).unwrap_or(0).max(state.base.index);
    // A split gives birth to a state before it has a log.
    let is_newborn = applied.entry == applied.membership.entry;
    Ok(applied.entry.index < state.base.index || applied.entry.index > last && !is_newborn)
}
