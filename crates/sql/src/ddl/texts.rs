//! Keeps the catalog's [`Texts`](tributary_schema::Texts) in step with what they describe.

use std::collections::BTreeSet;

use tributary_schema::TableId;

use super::Editor;
use super::names::has_own_constraint;

impl Editor {
    pub(super) fn forget_dropped(&mut self) {
        let mut texts = std::mem::take(&mut self.catalog.texts);
        let tables = &self.catalog.tables;
        let column = |id: &TableId, column: usize| {
            tables.get(id).map(|table| &table.columns[column]).filter(|column| !column.hidden)
        };
        let declared = self.catalog.declarations.iter().map(|known| (known.table, &*known.name));
        let declared: BTreeSet<_> = declared.collect();
        let has_constraint = |id: &TableId, name: &str| {
            tables.get(id).is_some_and(|table| has_own_constraint(table, name))
                || declared.contains(&(*id, name))
        };
        texts
            .defaults
            .retain(|(id, at), _| column(id, *at).is_some_and(|column| column.default.is_some()));
        texts.checks.retain(|(id, name), _| has_constraint(id, name));
        texts.shard_key_places.retain(|id, _| tables.contains_key(id));
        texts.indexes.retain(|name, index| {
            tables.contains_key(&index.table)
                && index.reads.iter().all(|at| column(&index.table, *at).is_some())
                && (!index.unique || has_constraint(&index.table, name))
        });
        self.catalog.texts = texts;
    }
}
