//! The second half of adding a constraint to a table that has rows.
//!
//! The constraint is installed first, marked as unvalidated. Once it binds every new write, the
//! older rows are a fixed set, and can be checked without stopping anyone.
//!
//! Other DDL may run meanwhile. So the outcome is applied to whatever the catalog is by then, and
//! touches only what this statement added.

use std::sync::Arc;

use tributary_schema::{Catalog, Constraint, Declaration, DefaultText, Map, Query, Table, TableId};
use tributary_value::SqlError;

use super::Editor;

/// Work on existing rows. Install [`Applied::catalog`](super::Applied::catalog), wait until it
/// binds every new write, and run the tasks. Then install [`FollowUp::confirm`], or
/// [`FollowUp::undo`] if one failed.
#[derive(Clone, Debug)]
pub struct FollowUp {
    pub tasks: Vec<Task>,
    before: Arc<Table>,
    after: Arc<Table>,
    constraints: Vec<Constraint>,
    declarations: Vec<Declaration>,
    defaults_before: Map<(TableId, usize), DefaultText>,
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a statement has one or two")]
pub enum Task {
    /// Fails with `error` if `violations` returns a row.
    Validate { violations: Query, error: SqlError },
    /// Writes the claim of every row of `table` to `claims`. Fails with `23505` on a duplicate.
    BuildClaims { table: TableId, claims: TableId },
}

impl Editor {
    pub(super) fn follow_up(&mut self) -> Option<FollowUp> {
        let original = &self.original;
        let id = self.pending.first()?.0;
        let (constraints, tasks): (Vec<_>, _) =
            self.pending.drain(..).map(|(_, constraint, task)| (constraint, task)).unzip();
        let added = self.catalog.declarations_of(id);
        let added = added.filter(|known| !original.declarations.contains(known));
        Some(FollowUp {
            tasks,
            before: original.tables[&id].clone(),
            after: self.table(id).clone(),
            constraints: constraints.into_iter().flatten().collect(),
            declarations: added.cloned().collect(),
            defaults_before: original.texts.defaults.clone(),
        })
    }
}

impl FollowUp {
    pub fn confirm(&self, catalog: &Catalog) -> Catalog {
        let mut catalog = catalog.clone();
        let Some(table) = catalog.tables.get(&self.after.id) else { return catalog };
        for added in self.before.columns.len()..self.after.columns.len() {
            catalog.provisional.remove(&(table.id, added));
        }
        for constraint in &self.constraints {
            // The name may since have been given to another condition.
            let is_replaced = matches!(constraint, Constraint::Check(name)
                if table.checks.iter().any(|check| check.name == *name && !self.after.checks.contains(check)));
            if !is_replaced {
                catalog.unvalidated.remove(&(table.id, constraint.clone()));
            }
        }
        catalog
    }

    pub fn undo(&self, catalog: &Catalog) -> Catalog {
        let (before, after, id) = (&self.before, &self.after, self.after.id);
        let Some(now) = catalog.tables.get(&id) else { return catalog.clone() };
        let mut editor = Editor::new(catalog);
        let checks =
            now.checks.iter().filter(|c| after.checks.contains(c) && !before.checks.contains(c));
        let uniques =
            now.uniques.iter().filter(|u| after.uniques.contains(u) && !before.uniques.contains(u));
        for name in checks.map(|check| &check.name).chain(uniques.map(|unique| &unique.name)) {
            editor.remove_constraint(id, name);
        }
        editor.remove_declarations(|known| self.declarations.contains(known));
        for (index, new) in
            after.columns.iter().enumerate().filter(|(index, _)| !now.columns[*index].hidden)
        {
            let Some(old) = before.columns.get(index) else {
                editor.remove_column(id, index);
                continue;
            };
            if new.default != old.default {
                editor.revise(id).columns[index].default = old.default.clone();
                let texts = &mut editor.catalog.texts.defaults;
                texts.remove(&(id, index));
                texts.extend(
                    self.defaults_before.get(&(id, index)).map(|text| ((id, index), text.clone())),
                );
            }
            if new.not_null && !old.not_null {
                editor.revise(id).columns[index].not_null = false;
                editor.catalog.unvalidated.remove(&(id, Constraint::NotNull(index)));
            }
        }
        editor.finish()
    }
}
