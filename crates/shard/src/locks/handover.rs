//! The rows that commits hand on to their next holders, as soon as they are proposed.
//!
//! A hot row would otherwise pass between transactions once for each sync and epoch. Instead the leader takes the new
//! row from the commit's swap, and gives it with the lock to a waiter that will only update it. That one *takes over*: it
//! works out its own swap from that row, and shows its client nothing of it until it has [caught up](super::wire::Question::CatchUp).
//!
//! The committer keeps its locks until it knows the outcome, so one row can have a line of holders. Each has a higher
//! [`Rank`] than those that it took over from, which it tells every new leader. Its write is held while a holder of a
//! lower rank may yet be proposed again. All others wait for the whole line, as they would for one holder.
//!
//! A commit across shards hands on its rows when it proposes its prepares. Its heirs' commits are then prepares too, which
//! [follow](crate::Terms::after) it.
//!
//! Invariant: a row here is what the log will hold if every proposal so far succeeds. If one does not, the swaps that
//! rest on it fail in the log, so none of this can lose an update.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tributary_epoch::TransactionId;
use tributary_schema::Catalog;
use tributary_value::{Row, Value};

use super::name::LockName;
use super::table::Owner;
use super::wire::{Handed, Rank};
use crate::protocol::{Expect, OnDuplicate, Op, Verb};

/// A longer commit might be more work than its entry may take, and gains little.
const MOST_OPS: usize = 64;
/// Of a row that is worth copying.
const MOST_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Handovers(BTreeMap<LockName, Handover>);

struct Handover {
    handed: Handed,
    /// The row's holders whose commits are proposed.
    by: SmallVec<[Owner; 2]>,
    /// Whether it has been there since the last tick.
    is_old: bool,
}

/// Whether only a fault can fail these `ops`, given that their writer has read each row under its lock.
pub(crate) fn is_sure(ops: &[Op], catalog: &Catalog) -> bool {
    let is_sure = |op: &Op| {
        let is_plain = match &op.verb {
            Verb::Read { .. } => op.is_referring(),
            Verb::Insert { on_duplicate, .. } => *on_duplicate == OnDuplicate::Fail,
            Verb::Swap { .. } | Verb::Delete { .. } | Verb::Vacate { .. } => true,
            Verb::Update { .. } | Verb::Put { .. } => false,
        };
        is_plain
            && matches!(op.expect, None | Some(Expect::Count(1) | Expect::Referring))
            && catalog.tables.get(&op.table).is_some_and(|it| it.revision == op.revision)
    };
    ops.len() <= MOST_OPS && ops.iter().all(is_sure)
}

/// The row before and after `op`, if that can be handed on. One that stays as it was could not show whether it has been written.
pub(super) fn swapped(op: &Op) -> Option<(&Row, &Row)> {
    let Verb::Swap { old: Some(old), new: Some(new), .. } = &op.verb else { return None };
    (new.iter().map(Value::weight).sum::<usize>() <= MOST_BYTES && old != new).then_some((old, new))
}

impl Handovers {
    pub fn get(&self, row: &LockName) -> Option<&Handed> {
        self.0.get(row).map(|it| &it.handed)
    }

    /// Whether `holder` has handed on `row`.
    pub fn is_by(&self, row: &LockName, holder: Owner) -> bool {
        self.0.get(row).is_some_and(|it| it.by.contains(&holder))
    }

    /// For a swap that is about to be proposed.
    pub fn add(
        &mut self,
        name: &LockName,
        op: &Op,
        (holder, rank): (Owner, Rank),
        prepare: Option<TransactionId>,
    ) {
        let Some((old, new)) = swapped(op) else { return };
        let earlier = self.0.remove(name).filter(|it| it.handed.row == *old);
        let mut by = earlier.map(|it| it.by).unwrap_or_default();
        by.push(holder);
        let handed =
            Handed { row: new.clone(), revision: op.revision, rank: Rank(rank.0 + 1), prepare };
        self.0.insert(name.clone(), Handover { handed, by, is_old: false });
    }

    /// For any other write to these `rows`.
    pub fn forget(&mut self, rows: &LockName) {
        while let Some((name, _)) = self.0.range(rows..).next().filter(|it| rows.includes(it.0)) {
            self.0.remove(&name.clone());
        }
    }

    /// For the prepares that `fate` knows of: whether each has committed.
    pub fn end_prepares(&mut self, fate: &dyn Fn(TransactionId) -> Option<bool>) {
        self.0.retain(|_, Handover { handed, .. }| {
            let has_committed = handed.prepare.and_then(fate);
            handed.prepare.take_if(|_| has_committed.is_some());
            has_committed != Some(false)
        });
    }

    pub fn forget_all(&mut self) {
        self.0.clear();
    }

    /// The row stays, since its write may not show yet.
    pub fn note_release(&mut self, row: &LockName, holder: Owner) {
        self.0.get_mut(row).into_iter().for_each(|it| it.by.retain(|by| *by != holder));
    }

    /// Forgets the rows that have had time to show.
    pub fn tick(&mut self) {
        self.0.retain(|_, it| !it.by.is_empty() || !std::mem::replace(&mut it.is_old, true));
    }
}
