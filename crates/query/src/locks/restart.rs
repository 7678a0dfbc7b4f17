//! When a statement that cannot go on at its epoch may start again at a later one.
//!
//! One that has not waited for anybody has then only begun later. But others can tell that one which has waited had begun, and
//! in PostgreSQL it would not touch what they have committed since. So it starts again only if all that it reads are the rows
//! that it locks, and then has to do with the locks that it has.
//!
//! Invariant: a statement that has waited sees no later change but to rows that it had found before, or fails with `40001`.

use std::cell::Cell;

use tributary_schema::{Rel, Strength, Table};
use tributary_shard::{LockName, Want};
use tributary_value::{Cause, SqlError, SqlResult};

use super::Locking;
use super::statement::mode;
use crate::engine::serialization_failure;

/// Which rows one run of a statement may lock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Leash {
    #[default]
    Any,
    /// Those that it has. Another may be one of those under a new key, or one that it had yet to come to.
    Held,
}

/// Has a statement start again, if it may.
pub(crate) fn overtaken() -> SqlError {
    serialization_failure()
        .with_detail("A row changed while the statement waited for it.")
        .because(Cause::Overtaken)
}

pub(super) fn outlasted() -> SqlError {
    let why = "The statement waited for a lock, and can no longer read the tables as they were when it began.";
    serialization_failure().with_detail(why)
}

/// Whether `rel` reads any stored rows but those of one table that it `locks`.
pub(crate) fn reads_unlocked_rows(rel: &Rel, locks: bool) -> bool {
    let has_met = Cell::new(!locks);
    rel.any(&|rel| matches!(rel, Rel::Table { .. }) && has_met.replace(true))
}

impl Locking<'_> {
    /// For a lone write whose joins and subqueries read only rows that it has locked, and are to see the change to one.
    pub fn start_again_with_all_locked(&self) -> SqlError {
        self.notes.lock().has_all_that_it_reads = true;
        overtaken()
    }

    /// That of the next run, or `None` if there may be none.
    pub(super) fn next_leash(&self, has_all_that_it_reads: bool) -> Option<Leash> {
        let locker = &self.locks.locker;
        if !locker.has_waited() && self.leash == Leash::Any {
            Some(Leash::Any)
        } else {
            let is_exact = !self.reads_unlocked_rows && !locker.has_awaited_deletion();
            (has_all_that_it_reads || is_exact).then_some(Leash::Held)
        }
    }

    /// Fails unless the statement may go on with a row that it has found.
    pub fn admit(&self, table: &Table, key: &[u8], strength: Strength) -> SqlResult<()> {
        let want = || Want { name: LockName::encoded(table.id, key), mode: mode(strength) };
        let is_admitted = self.leash == Leash::Any
            || self.overlay.hides(table.id, key)
            || !self.is_open(table)
            || self.locks.locker.holds(&want());
        if is_admitted { Ok(()) } else { Err(outlasted()) }
    }
}
