//! Keeps the catalog's [`Texts`](tributary_schema::Texts) in step with what they describe.

use std::collections::BTreeSet;

use tributary_schema::{IndexKey, TableId};
use tributary_value::SqlResult;

use super::Editor;
use super::names::has_own_constraint;
use crate::ast::pg;
use crate::spelling::rename_column;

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
        texts.constraints.retain(|(id, name), _| has_constraint(id, name));
        texts.indexes.retain(|name, index| {
            tables.contains_key(&index.table)
                && index.reads.iter().all(|at| column(&index.table, *at).is_some())
                && (!index.unique || has_constraint(&index.table, name))
        });
        self.catalog.provisional.retain(|(id, at)| column(id, *at).is_some());
        self.catalog.texts = texts;
    }

    pub(super) fn rename_in_texts(&mut self, id: TableId, old: &str, new: &str) -> SqlResult<()> {
        for check in self.table(id).checks.clone() {
            if let Some(sql) = self.catalog.texts.constraints.get_mut(&(id, check.name)) {
                rename_column(sql, old, new)?;
            }
        }
        let indexes = &mut self.catalog.texts.indexes;
        for (name, _) in indexes.clone().iter().filter(|(_, index)| index.table == id) {
            let index = &mut indexes[name];
            let expressions = index.parts.iter_mut().filter_map(|part| match &mut part.key {
                IndexKey::Column(_) => None,
                IndexKey::Expression(sql) => Some(sql),
            });
            expressions
                .chain(&mut index.predicate)
                .try_for_each(|sql| rename_column(sql, old, new))?;
        }
        Ok(())
    }
}

/// What follows the columns that a foreign key refers to.
pub(super) fn foreign_key_options(key: &pg::Constraint) -> String {
    let action = |event: &str, code: &str| {
        let actions =
            [("r", "RESTRICT"), ("c", "CASCADE"), ("n", "SET NULL"), ("d", "SET DEFAULT")];
        let action = actions.iter().find(|(known, _)| *known == code);
        action.map(|(_, action)| format!(" ON {event} {action}")).unwrap_or_default()
    };
    let word = |present: bool, word: &'static str| if present { word } else { "" };
    [
        word(key.fk_matchtype == "f", " MATCH FULL"),
        &action("UPDATE", &key.fk_upd_action),
        &action("DELETE", &key.fk_del_action),
        word(key.deferrable, " DEFERRABLE"),
        word(key.initdeferred, " INITIALLY DEFERRED"),
    ]
    .concat()
}
