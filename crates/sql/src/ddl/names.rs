//! Which names are taken, and the ones that PostgreSQL would choose for what is left unnamed.

use std::collections::BTreeSet;

use tributary_schema::{Catalog, Table, TableId};

use super::Editor;
use crate::parse::MAX_NAME;

/// Each index's name, with its table. A unique constraint is an index.
fn indexes(catalog: &Catalog) -> impl Iterator<Item = (&String, TableId)> {
    let tables = catalog.tables.values().filter(|table| !table.hidden);
    let own = tables.flat_map(|table| {
        let built = table.indexes.iter().map(|it| &it.name);
        let names = built.chain(table.uniques.iter().map(|it| &it.name)).chain([&table.key_name]);
        names.map(|name| (name, table.id))
    });
    let recorded = catalog.texts.indexes.iter().map(|(name, it)| (name, it.table));
    let implied = catalog.declarations.iter().filter(|known| known.references.is_none());
    own.chain(recorded).chain(implied.map(|it| (&it.name, it.table)))
}

pub(crate) fn table_with_index(catalog: &Catalog, name: &str) -> Option<TableId> {
    indexes(catalog).find(|it| it.0 == name).map(|(_, table)| table)
}

/// Tables, views, sequences and indexes share one namespace.
fn relations(catalog: &Catalog) -> impl Iterator<Item = &String> {
    let tables = catalog.tables.values().filter(|table| !table.hidden).map(|it| &it.name);
    let sequences = catalog.sequences.values().map(|it| &it.name);
    sequences.chain(tables).chain(catalog.views.keys()).chain(indexes(catalog).map(|it| it.0))
}

pub(crate) fn is_relation(catalog: &Catalog, name: &str) -> bool {
    relations(catalog).any(|it| it == name)
}

pub(super) fn relation_names(catalog: &Catalog) -> BTreeSet<&str> {
    relations(catalog).map(String::as_str).collect()
}

impl Editor {
    pub(super) fn is_relation(&self, name: &str) -> bool {
        is_relation(&self.catalog, name)
    }

    pub(super) fn table_with_index(&self, name: &str) -> Option<TableId> {
        table_with_index(&self.catalog, name)
    }

    pub(super) fn has_constraint(&self, id: TableId, name: &str) -> bool {
        has_own_constraint(self.table(id), name)
            || self.catalog.declarations_of(id).any(|known| known.name == name)
    }

    /// `table_column_label`, with a number after it if that is taken.
    pub(super) fn choose_name(&self, id: TableId, columns: &[usize], label: &str) -> String {
        let table = self.table(id);
        let columns: Vec<_> =
            columns.iter().map(|&column| table.columns[column].name.as_str()).collect();
        self.name_after(id, &columns.join("_"), label)
    }

    /// Likewise, with the middle part written out.
    pub(super) fn name_after(&self, id: TableId, columns: &str, label: &str) -> String {
        let table = self.table(id);
        let labels =
            std::iter::once(label.to_owned()).chain((1_u32..).map(|n| format!("{label}{n}")));
        let mut names = labels.map(|label| fitted(&table.name, columns, &label));
        names
            .find(|name| !self.is_relation(name) && !self.has_constraint(id, name))
            .expect("numbers do not run out")
    }
}

/// Apart from its declarations.
pub(crate) fn has_own_constraint(table: &Table, name: &str) -> bool {
    table.key_name == name
        || table.checks.iter().any(|check| check.name == name)
        || table.uniques.iter().any(|unique| unique.name == name)
}

/// Shortens whichever of the first two parts is longer until the whole fits.
fn fitted(table: &str, columns: &str, label: &str) -> String {
    let (mut table, mut columns) = (table.to_owned(), columns.to_owned());
    let room = MAX_NAME - label.len() - if columns.is_empty() { 1 } else { 2 };
    while table.len() + columns.len() > room {
        if table.len() > columns.len() {
            table.pop()
        } else {
            columns.pop()
        };
    }
    if columns.is_empty() {
        format!("{table}_{label}")
    } else {
        format!("{table}_{columns}_{label}")
    }
}
