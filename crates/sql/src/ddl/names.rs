//! Which names are taken, and the ones that PostgreSQL would choose for what is left unnamed.

use tributary_schema::{Table, TableId};

use super::Editor;
use crate::parse::MAX_NAME;

impl Editor {
    /// Tables, views, sequences and indexes share one namespace. A unique constraint is an index.
    pub(super) fn is_relation(&self, name: &str) -> bool {
        self.catalog.table_named(name).is_some()
            || self.catalog.views.contains_key(name)
            || self.catalog.sequence_named(name).is_some()
            || self.table_with_index(name).is_some()
    }

    pub(super) fn table_with_index(&self, name: &str) -> Option<TableId> {
        let mut tables = self.catalog.tables.values().filter(|table| !table.hidden);
        let found = tables.find(|table| {
            table.key_name == name
                || table.indexes.iter().any(|index| index.name == name)
                || table.uniques.iter().any(|unique| unique.name == name)
        });
        let mut implied =
            self.catalog.declarations.iter().filter(|known| known.references.is_none());
        found
            .map(|table| table.id)
            .or_else(|| Some(self.catalog.texts.indexes.get(name)?.table))
            .or_else(|| Some(implied.find(|known| known.name == name)?.table))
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
