//! The orders in which a table's indexes can be read.
//!
//! Invariant: an ordering with a source may be read at the statement's epoch.

use tributary_schema::{Index, Ordering, Table};

use super::{Demand, IndexOrder, Planner};

impl Planner<'_> {
    pub(super) fn orderings(&self, table: &Table, _demand: &Demand) -> Vec<IndexOrder> {
        let stored = |Index { name, columns, source }: &Index| {
            let ordering = Ordering::of(&self.catalog.sources.get(source)?.definition)?;
            let (name, columns) = (name.clone(), columns.clone());
            Some(IndexOrder { table: table.id, name, columns, ordering, source: Some(*source) })
        };
        let mut all = Vec::from_iter(table.indexes.iter().filter_map(stored));
        all.retain(|it| it.source.is_none_or(self.published));
        all
    }
}
