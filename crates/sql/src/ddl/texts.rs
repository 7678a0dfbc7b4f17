//! Keeps the catalog's [`Texts`](tributary_schema::Texts) in step with what they describe.

use std::collections::BTreeSet;

use tributary_schema::{IndexKey, TableId, Timing};
use tributary_value::SqlResult;

use super::Editor;
use super::constraint::Written;
use super::names::has_own_constraint;
use crate::ast;
use crate::spelling::write_column;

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
        texts.constraints.retain(|(id, name), _| *id == TableId::LOCKS || has_constraint(id, name));
        texts.indexes.retain(|name, index| {
            tables.contains_key(&index.table)
                && index.reads.iter().all(|at| column(&index.table, *at).is_some())
                && (!index.unique || has_constraint(&index.table, name))
        });
        self.catalog.provisional.retain(|(id, at)| column(id, *at).is_some());
        self.catalog.texts = texts;
    }

    /// Has `rename` edit every text that can name the table or its columns.
    pub(super) fn rename_in_texts(
        &mut self,
        id: TableId,
        rename: impl Fn(&mut String) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let checks = self.table(id).checks.iter().map(|check| check.name.clone());
        let keys = self.catalog.declarations_of(id).map(|key| key.name.clone());
        for name in checks.chain(keys).collect::<Vec<_>>() {
            self.catalog.texts.constraints.get_mut(&(id, name)).map_or(Ok(()), &rename)?;
        }
        let indexes = &mut self.catalog.texts.indexes;
        for (name, _) in indexes.clone().iter().filter(|(_, index)| index.table == id) {
            let index = &mut indexes[name];
            let expressions = index.parts.iter_mut().filter_map(|part| match &mut part.key {
                IndexKey::Column(_) => None,
                IndexKey::Expression(sql) => Some(sql),
            });
            expressions.chain(&mut index.predicate).try_for_each(&rename)?;
        }
        Ok(())
    }
}

/// What follows the columns that a foreign key refers to.
pub(super) fn foreign_key_options(written: Written) -> SqlResult<String> {
    let (key, timing) = (written.constraint, super::foreign::timing(written)?);
    let set = ast::names(&key.fk_del_set_cols).into_iter().map(write_column);
    let set = set.collect::<SqlResult<Vec<_>>>()?.join(", ");
    let action = |event: &str, code: &str| {
        let actions =
            [("r", "RESTRICT"), ("c", "CASCADE"), ("n", "SET NULL"), ("d", "SET DEFAULT")];
        let action = actions.iter().find(|(known, _)| *known == code);
        action.map(|(_, action)| format!(" ON {event} {action}")).unwrap_or_default()
    };
    let word = |present: bool, word: &'static str| if present { word } else { "" };
    let options = [
        word(key.fk_matchtype == "f", " MATCH FULL"),
        &action("UPDATE", &key.fk_upd_action),
        &action("DELETE", &key.fk_del_action),
        &if set.is_empty() { set } else { format!(" ({set})") },
        word(timing != Timing::NotDeferrable, " DEFERRABLE"),
        word(timing == Timing::Deferred, " INITIALLY DEFERRED"),
    ];
    Ok(options.concat())
}
