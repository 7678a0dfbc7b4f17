//! The locks that an op needs, whether or not its writer has asked for them.
//!
//! Invariant: leaders and clients both go by this, so a write that has been granted all of them passes.

use std::collections::BTreeSet;

use tributary_schema::{Catalog, Column, Table, TableMode};
use tributary_value::{AmbientCall, Expr, Function};

use super::name::{Lock, LockName, Mode, Want};
use crate::protocol::{Disturbance, Expect, OnDuplicate, Op, Verb};

/// Whether it has no primary key, so that each new row gets a hidden one at random.
pub fn has_drawn_keys(table: &Table) -> bool {
    let [key] = table.key[..] else { return false };
    let Column { hidden, default, .. } = &table.columns[key];
    *hidden && matches!(default, Some(Expr::Call(Function::Ambient(AmbientCall::RandomUuid), _)))
}

/// The rows that `op` is for, and the modes that it needs of them. `None` if it cannot run.
pub(super) fn needs(op: &Op, catalog: &Catalog) -> Option<(LockName, &'static [Mode])> {
    use Mode::*;
    let table = catalog.tables.get(&op.table)?;
    let key = op.key_prefix(Some(table))?;
    let modes: &[Mode] = match &op.verb {
        Verb::Insert { on_duplicate: OnDuplicate::Update(_), .. } => &[NoKeyUpdate, Presence],
        Verb::Insert { .. } | Verb::Swap { old: None, .. } => &[Presence],
        Verb::Update { .. } | Verb::Swap { new: Some(_), .. } => &[NoKeyUpdate],
        // It does not find the rows that others have yet to insert, so it need not wait for those.
        Verb::Delete { .. } if key.len() < table.key.len() => &[Update],
        Verb::Delete { .. } | Verb::Swap { .. } | Verb::Vacate { .. } => &[Update, Presence],
        Verb::Read { .. } if op.is_referring() => &[KeyShare],
        // A put is made under a lease on its table, which fails the commits of the rows' holders.
        Verb::Read { .. } | Verb::Put { .. } => &[],
    };
    Some((LockName::row(op.table, key), modes))
}

/// What an op that [`needs`] these `modes` of `rows` needs of their table.
pub(super) fn needs_of_table(op: &Op, rows: &LockName, modes: &[Mode]) -> Option<Lock> {
    let here = |hash| LockName::table_at(op.table, hash, 0);
    let (name, mode) = match (modes, rows.shard_hash()) {
        ([], _) => return None,
        (_, None) => (LockName::table(op.table), TableMode::Exclusive),
        ([Mode::KeyShare], Some(hash)) => (here(hash), TableMode::RowShare),
        (_, Some(hash)) => (here(hash), TableMode::RowExclusive),
    };
    Some(Want { name, mode: Mode::Table(mode) }.passing())
}

/// The rows that `ops` delete or vacate and then insert again, of those that `matter`.
pub(super) fn supplanted(
    ops: &[Op],
    catalog: &Catalog,
    matter: impl Fn(&LockName) -> bool,
) -> Vec<LockName> {
    let (mut deleted, mut rows) = (BTreeSet::new(), Vec::new());
    for op in ops {
        if !matches!(op.verb, Verb::Insert { .. } | Verb::Swap { old: None, .. }) {
            deleted.extend(LockName::emptied_by(op).map(|it| it.0).filter(&matter));
        } else if !deleted.is_empty() {
            rows.extend(needs(op, catalog).and_then(|(name, _)| deleted.take(&name)));
        }
    }
    rows
}

impl LockName {
    /// The row that `op` cannot fail to delete or to move away, unless its whole write fails.
    pub(crate) fn emptied_by(op: &Op) -> Option<(Self, Disturbance)> {
        match (&op.verb, &op.expect) {
            (Verb::Swap { key, old: Some(_), new: None }, _)
            | (Verb::Delete { key, .. }, Some(Expect::Count(1))) => {
                Some((Self::row(op.table, key), Disturbance::Removal))
            }
            (Verb::Vacate { key, .. }, _) => Some((Self::row(op.table, key), Disturbance::Move)),
            _ => None,
        }
    }
}

impl Want {
    /// All that these ops need, in their order.
    pub fn of_ops(catalog: &Catalog, ops: &[Op]) -> Vec<Want> {
        let each = |(name, modes): (LockName, &'static [Mode])| {
            modes.iter().map(move |&mode| Want { name: name.clone(), mode })
        };
        ops.iter().filter_map(|op| needs(op, catalog)).flat_map(each).collect()
    }
}
