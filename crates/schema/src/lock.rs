//! What `FOR UPDATE`, its kin and `LOCK TABLE` ask for.

use serde::{Deserialize, Serialize};

use crate::{Rel, TableId};

/// PostgreSQL's modes of row locks. Each keeps out all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Strength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// PostgreSQL's modes of table locks. Plain reads take none, so `ACCESS EXCLUSIVE` is `Exclusive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TableMode {
    /// For whoever locks its rows.
    RowShare,
    /// For whoever writes them.
    RowExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
}

impl TableMode {
    /// Whether it is one of those that ordinary statements take. No two of those conflict.
    pub fn is_weak(self) -> bool {
        self <= TableMode::RowExclusive
    }
}

/// What to do about a row that another has locked. Where two clauses differ, the later here wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum WhenLocked {
    Wait,
    Skip,
    Fail,
}

/// One table whose rows a [`Rel::Lock`] locks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowLock {
    pub table: TableId,
    /// Which of the input's [scans](Rel::scans_mut) reads it.
    pub scan: usize,
    /// The input's columns that have its primary key. They are null where an outer join found no row.
    pub key: Vec<usize>,
    pub strength: Strength,
    pub when_locked: WhenLocked,
}

impl Rel {
    /// Whether it has a `FOR UPDATE` or the like, even in a subquery.
    pub fn locks_rows(&self) -> bool {
        self.any(&|rel| matches!(rel, Rel::Lock { .. }))
    }

    /// The tables whose rows it locks, each with the mode that this takes.
    pub fn table_locks(&self) -> Vec<(TableId, TableMode)> {
        let own = if let Rel::Lock { locks, .. } = self { &locks[..] } else { &[] };
        let below = self.inputs().into_iter().flat_map(|(input, _)| input.table_locks());
        own.iter().map(|lock| (lock.table, TableMode::RowShare)).chain(below).collect()
    }

    /// Each [`Rel::Table`] in it, from left to right.
    pub fn scans_mut(&mut self) -> Vec<&mut Rel> {
        match self {
            Rel::Table { .. } => vec![self],
            _ => self.inputs_mut().into_iter().flat_map(|(input, _)| input.scans_mut()).collect(),
        }
    }
}
