//! The locks that an op needs, whether or not its writer has asked for them.
//!
//! Invariant: leaders and clients both go by this, so a write that has been granted all of them passes.

use tributary_schema::Catalog;

use super::name::{LockName, Mode, Want};
use crate::protocol::{OnDuplicate, Op, Verb};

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

impl Want {
    /// All that these ops need, in their order.
    pub fn of_ops(catalog: &Catalog, ops: &[Op]) -> Vec<Want> {
        let each = |(name, modes): (LockName, &'static [Mode])| {
            modes.iter().map(move |&mode| Want { name: name.clone(), mode })
        };
        ops.iter().filter_map(|op| needs(op, catalog)).flat_map(each).collect()
    }
}
