//! A session's locks as `pg_locks` shows them.
//!
//! Invariant: the key of every advisory lock that the session holds or awaits is known, though its name is a hash.

use std::collections::BTreeMap;

use tributary_schema::TableMode;
use tributary_shard::{Listed, LockName, Locked, Locker};
use tributary_system::backends::{Holdings, Lock, Mode, Wait};
use tributary_value::Value;

use super::Locks;
use crate::{Engine, SessionState};

/// So many keys are kept before any is looked over.
const FEW_KEYS: usize = 16;

/// Of the advisory locks that a session has asked for.
#[derive(Default)]
pub(super) struct Keys {
    by_name: BTreeMap<LockName, Vec<i64>>,
    /// How many were left when those that it no longer holds were last dropped.
    kept: usize,
}

impl Engine {
    /// Those of a session, which has none until it is asked.
    pub fn locks(&self, session: &mut SessionState) -> Locks {
        self.locks_of(session)
    }
}

impl Locks {
    /// Before it asks for the advisory lock of this key.
    pub(super) fn remember(&self, key: &[Value]) {
        let Keys { by_name, kept } = &mut *self.keys.lock();
        if by_name.len() >= FEW_KEYS + 2 * *kept {
            by_name.retain(|name, _| self.locker.holds_name(name));
            *kept = by_name.len();
        }
        by_name.insert(LockName::advisory(key), key.iter().filter_map(Value::as_int).collect());
    }

    /// Each of one node's `sessions`, in their order. `now` is in microseconds.
    pub async fn list(sessions: &[&Locks], now: i64) -> Vec<Holdings> {
        let lockers = Vec::from_iter(sessions.iter().map(|it| &it.locker));
        let listed = Locker::list(&lockers).await;
        sessions.iter().zip(listed).map(|(locks, listed)| locks.holdings(listed, now)).collect()
    }

    fn holdings(&self, Listed { id, held, wait }: Listed, now: i64) -> Holdings {
        let keys = &self.keys.lock().by_name;
        let lock = |locked| match locked {
            Locked::Table(table, mode) => Lock::Relation(table, shown(mode)),
            Locked::Rows => Lock::Rows,
            Locked::Advisory(name, is_shared) => {
                let mode = if is_shared { Mode::Share } else { Mode::Exclusive };
                Lock::Advisory(keys.get(&name).cloned().unwrap_or_default(), mode)
            }
        };
        let wait = wait.map(|it| Wait {
            lock: lock(it.lock),
            since: now - it.lasted.as_micros() as i64,
            blockers: it.blockers.into_iter().map(|(node, number)| (node.0, number)).collect(),
        });
        Holdings { locker: (id.0.0, id.1), held: held.into_iter().map(lock).collect(), wait }
    }
}

fn shown(mode: TableMode) -> Mode {
    match mode {
        TableMode::RowShare => Mode::RowShare,
        TableMode::RowExclusive => Mode::RowExclusive,
        TableMode::Share => Mode::Share,
        TableMode::ShareRowExclusive => Mode::ShareRowExclusive,
        TableMode::Exclusive => Mode::Exclusive,
    }
}
