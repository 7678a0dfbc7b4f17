//! Carries a transaction's ops over an `ALTER TABLE` that came after they were drafted.
//!
//! A column keeps its position, so an op can be made to do what it would have done just before the
//! change. That fails for a new `UNIQUE`, whose claims the ops lack, and wherever rows were moved
//! to another column or table meanwhile, since these would be left behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_schema::{Catalog, Table, TableId};
use tributary_shard::{Expect, OnDuplicate, Op, Verb};
use tributary_value::{Expr, Row, SqlResult};

use crate::engine::serialization_failure;
use crate::tables::Overlay;

/// Each table as it was when a transaction first drafted an op for it.
#[derive(Default)]
pub(crate) struct Revisions(BTreeMap<TableId, Arc<Table>>);

impl Revisions {
    pub fn note(&mut self, table: &Arc<Table>) {
        self.0.entry(table.id).or_insert_with(|| table.clone());
    }

    /// Fails if others have changed a table so that the rows in `overlay` cannot be carried over.
    /// A statement would miss those: they lack a new `UNIQUE`'s claims, or were left behind by a copy.
    pub fn check_overlay(&self, overlay: &Overlay, catalog: &Catalog) -> SqlResult<()> {
        let is_left_behind = |old: &Arc<Table>| {
            let Some(new) = overlay.held(old.id).or(catalog.tables.get(&old.id)) else {
                return true;
            };
            let is_rewritten =
                || catalog.rewritten.get(&old.id).is_some_and(|at| old.revision < *at);
            old.revision != new.revision && (is_rewritten() || !carries_over(old, new))
        };
        if self.0.values().any(|old| overlay.touches(old.id) && is_left_behind(old)) {
            let detail = "A table that the transaction wrote has been altered or dropped.";
            return Err(serialization_failure().with_detail(detail));
        }
        Ok(())
    }

    /// Makes `ops` fit `catalog`. One that cannot is left as it is, for the shard to refuse.
    ///
    /// Only the upkeep of a dropped `UNIQUE` can be left out. A guard on its claims stood for rows
    /// that remain, and a dropped table may have been copied first.
    pub fn revise(&self, ops: &mut Vec<Op>, catalog: &Catalog) -> SqlResult<()> {
        if ops.iter().any(|op| !catalog.tables.contains_key(&op.table) && !self.keeps_claim(op)) {
            let detail = "A table or a unique index that the transaction used has been dropped.";
            return Err(serialization_failure().with_detail(detail));
        }
        ops.retain_mut(|op| {
            let Some(table) = catalog.tables.get(&op.table) else { return false };
            let is_rewritten = catalog.rewritten.get(&op.table).is_some_and(|at| op.revision < *at);
            let carries = || {
                !is_rewritten && self.0.get(&op.table).is_none_or(|old| carries_over(old, table))
            };
            if op.revision < table.revision && carries() {
                op.revision = table.revision;
                widen(op, table);
            }
            true
        });
        Ok(())
    }

    /// Whether `op` is needed only for as long as a `UNIQUE` is.
    fn keeps_claim(&self, op: &Op) -> bool {
        let mut uniques = self.0.values().flat_map(|table| &table.uniques);
        !matches!(op.verb, Verb::Read { .. }) && uniques.any(|unique| unique.claims == op.table)
    }
}

fn carries_over(old: &Table, new: &Table) -> bool {
    let columns = || old.columns.iter().zip(&new.columns);
    let may_have_moved = new.columns.len() > old.columns.len()
        && columns().any(|(old, new)| new.hidden && !old.hidden);
    !may_have_moved
        && columns().all(|(old, new)| (old.ty, old.modifier) == (new.ty, new.modifier))
        && new.uniques.iter().all(|new| old.uniques.iter().any(|old| old.claims == new.claims))
}

fn widen(op: &mut Op, table: &Table) {
    let pad = |row: &mut Row| {
        row.extend(table.columns.iter().skip(row.len()).map(|column| column.missing.clone()));
    };
    if let Some(Expect::Rows(rows)) = &mut op.expect {
        rows.iter_mut().for_each(pad);
    }
    match &mut op.verb {
        Verb::Insert { row, on_duplicate } => {
            if let OnDuplicate::Update(upsert) = on_duplicate {
                // The columns of `excluded` follow those of the existing row.
                let (width, added) = (row.len(), table.columns.len() - row.len());
                let shift = |column| if column < width { column } else { column + added };
                for expr in upsert.set.iter_mut().map(|(_, expr)| expr).chain(&mut upsert.condition)
                {
                    *expr = std::mem::replace(expr, Expr::NULL).map_columns(shift);
                }
            }
            pad(row);
        }
        Verb::Swap { old, new, .. } => old.iter_mut().chain(new).for_each(pad),
        Verb::Update { .. } | Verb::Delete { .. } | Verb::Put { .. } | Verb::Read { .. } => {}
    }
}
