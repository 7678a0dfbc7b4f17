//! Decides whether a transaction's ops outlast the DDL that came after they were drafted.
//!
//! PostgreSQL would have made that DDL wait, and so whatever its author did next would have seen
//! the transaction's rows. Here it has not. So ops are carried over only a change that gives no
//! reason to move rows, such as a new `CHECK`, which the shard tests by itself. Every other change,
//! and every lock, is marked in [`Catalog::rewritten`].

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_schema::{Catalog, LEASED, Table, TableId};
use tributary_shard::{Op, Verb};
use tributary_value::SqlResult;

use crate::engine::serialization_failure;
use crate::tables::Overlay;

/// The definitions that a transaction's statements went by.
#[derive(Default)]
pub(crate) struct Revisions {
    /// Each table as it was when the transaction first drafted an op for it.
    tables: BTreeMap<TableId, Arc<Table>>,
    /// Those in which it has selected rows with a lock. DDL does not wait for such a lock.
    locked: BTreeMap<TableId, u32>,
}

impl Revisions {
    pub fn note(&mut self, table: &Arc<Table>) {
        self.tables.entry(table.id).or_insert_with(|| table.clone());
    }

    pub fn note_locked(&mut self, table: &Table) {
        self.locked.entry(table.id).or_insert(table.revision);
    }

    pub fn tables_locked(&self) -> impl Iterator<Item = TableId> {
        self.locked.keys().copied()
    }

    /// Fails if others have changed a table so that the rows in `overlay` cannot be carried over.
    /// A statement would miss those: they lack a new `UNIQUE`'s claims, or were left behind by a copy.
    pub fn check_overlay(&self, overlay: &Overlay, catalog: &Catalog) -> SqlResult<()> {
        // A held table was checked when it came to be held. The rest is the transaction's own doing.
        let is_left_behind = |old: &Arc<Table>| {
            overlay.held(old.id).is_none()
                && (!catalog.tables.contains_key(&old.id)
                    || catalog.is_rewritten_since(old.id, old.revision))
        };
        if self.tables.values().any(|old| overlay.touches(old.id) && is_left_behind(old)) {
            let detail = "A table that the transaction wrote has been altered, locked or dropped.";
            return Err(serialization_failure().with_detail(detail));
        }
        Ok(())
    }

    /// Fails unless ops for these revisions of these tables can all be carried over to `catalog`.
    pub fn check_tables(
        &self,
        mut used: impl Iterator<Item = (TableId, u32)>,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        if used
            .any(|(id, it)| !catalog.tables.contains_key(&id) || catalog.is_rewritten_since(id, it))
        {
            let detail = "A table that the transaction used has been altered or locked.";
            return Err(serialization_failure().with_detail(detail));
        }
        Ok(())
    }

    /// Makes `ops` fit `catalog`, or fails.
    ///
    /// Only the upkeep of a dropped `UNIQUE` can be left out. A guard on its claims stood for rows
    /// that remain, and a dropped table may have been copied first.
    pub fn revise(&self, ops: &mut Vec<Op>, catalog: &Catalog) -> SqlResult<()> {
        if ops.iter().any(|op| !catalog.tables.contains_key(&op.table) && !self.keeps_claim(op)) {
            let detail = "A table or a unique index that the transaction used has been dropped.";
            return Err(serialization_failure().with_detail(detail));
        }
        let written = ops.iter().map(|op| (op.table, op.revision));
        let mut used =
            written.chain(self.locked.iter().map(|(table, revision)| (*table, *revision)));
        if used.any(|(table, revision)| catalog.is_rewritten_since(table, revision)) {
            let detail = "A table that the transaction used has been altered or locked.";
            return Err(serialization_failure().with_detail(detail));
        }
        ops.retain_mut(|op| {
            let Some(table) = catalog.tables.get(&op.table) else { return false };
            // A guard may be from under DDL of the transaction's own that has been rolled back.
            if op.revision != LEASED {
                op.revision = table.revision;
            }
            true
        });
        Ok(())
    }

    /// Whether `op` is needed only for as long as a `UNIQUE` is.
    fn keeps_claim(&self, op: &Op) -> bool {
        let mut uniques = self.tables.values().flat_map(|table| &table.uniques);
        !matches!(op.verb, Verb::Read { .. }) && uniques.any(|unique| unique.claims == op.table)
    }
}
