//! The second half of adding a constraint to a table that has rows.
//!
//! The constraint is installed first, marked as unvalidated. Once it binds every new write, the
//! older rows are a fixed set, and can be checked without stopping anyone.
//!
//! Meanwhile the catalog lists the statement as [unfinished](Catalog::unfinished). Other
//! DDL on its table waits, and any node can [`abandon`] it.

use tributary_schema::{Addition, Catalog, Constraint, LeaseId, Query, TableId};
use tributary_value::{Cause, SqlError, SqlResult};

use super::Editor;

/// The error of a statement that has done nothing, and has to wait for an unfinished one.
pub(super) fn table_is_being_altered() -> SqlError {
    SqlError::refused("another statement is still checking the rows of the table")
        .because(Cause::TableBeingAltered)
}

/// Whether a statement failed only because it has to wait for an unfinished one.
pub fn is_being_altered(error: &SqlError) -> bool {
    error.is(Cause::TableBeingAltered)
}

/// Fails if `next` changes, or defines a query on, a table that a statement in `current` is altering.
pub fn check_finished(current: &Catalog, next: &Catalog) -> SqlResult<()> {
    for table in current.unfinished.values().map(|it| it.table()) {
        let (caches, views) =
            (current.caches.edits(&next.caches), current.views.edits(&next.views));
        let caches = caches.iter().flat_map(|(_, cache)| cache).map(|cache| &cache.query);
        let views = views.iter().flat_map(|(_, view)| view).map(|view| &view.query);
        if current.tables.get(&table) != next.tables.get(&table)
            || caches.chain(views).any(|query| query.rel.tables().contains(&table))
        {
            return Err(table_is_being_altered());
        }
    }
    Ok(())
}

/// Ends the lease of `owner`, and takes back the unfinished statement that it may stand for.
pub fn abandon(mut catalog: Catalog, owner: LeaseId) -> Catalog {
    match catalog.end_lease(owner) {
        Some(addition) => undo(&addition, &catalog),
        None => catalog,
    }
}

/// `catalog` with nothing of its unfinished statements, which may yet fail.
pub fn without_unfinished(catalog: &Catalog) -> Catalog {
    catalog.unfinished.keys().copied().fold(catalog.clone(), abandon)
}

/// Work on existing rows. Install [`Applied::catalog`](super::Applied::catalog), wait until it
/// binds every new write, and run the tasks. Then install [`FollowUp::confirm`], or
/// [`FollowUp::undo`] if one failed.
#[derive(Clone, Debug)]
pub struct FollowUp {
    pub tasks: Vec<Task>,
    pub addition: Addition,
    constraints: Vec<Constraint>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Task {
    /// Fails with `error` if `violations` returns a row.
    Validate { violations: Query, error: SqlError },
    /// Writes the claim of every row of `table` to `claims`. Fails with `23505` on a duplicate.
    BuildClaims { table: TableId, claims: TableId },
    /// Fails with `23503` if a row of `table` breaks its foreign key of that name.
    FindParents { table: TableId, name: String },
}

impl Editor {
    pub(super) fn follow_up(&mut self) -> Option<FollowUp> {
        let original = &self.original;
        let id = self.pending.first()?.0;
        let (constraints, tasks): (Vec<_>, _) =
            self.pending.drain(..).map(|(_, constraint, task)| (constraint, task)).unzip();
        let added = self.catalog.declarations_of(id);
        let added = added.filter(|known| !original.declarations.contains(known));
        let defaults = original.texts.defaults.iter().filter(|((table, _), _)| *table == id);
        let addition = Addition {
            before: original.tables[&id].clone(),
            after: self.table(id).clone(),
            declarations: added.cloned().collect(),
            defaults: defaults.map(|((_, column), text)| (*column, text.clone())).collect(),
        };
        Some(FollowUp { tasks, addition, constraints: constraints.into_iter().flatten().collect() })
    }
}

impl FollowUp {
    pub fn confirm(&self, catalog: &Catalog) -> Catalog {
        let mut catalog = catalog.clone();
        for constraint in &self.constraints {
            catalog.unvalidated.remove(&(self.addition.table(), constraint.clone()));
        }
        catalog
    }

    pub fn undo(&self, catalog: &Catalog) -> Catalog {
        undo(&self.addition, catalog)
    }
}

fn undo(
    Addition { before, after, declarations, defaults }: &Addition,
    catalog: &Catalog,
) -> Catalog {
    let id = after.id;
    let Some(now) = catalog.tables.get(&id) else { return catalog.clone() };
    let mut editor = Editor::new(catalog);
    let checks =
        now.checks.iter().filter(|c| after.checks.contains(c) && !before.checks.contains(c));
    let uniques =
        now.uniques.iter().filter(|u| after.uniques.contains(u) && !before.uniques.contains(u));
    for name in checks.map(|check| &check.name).chain(uniques.map(|unique| &unique.name)) {
        editor.remove_constraint(id, name);
        if catalog.texts.is_check_of_index(id, name) {
            editor.catalog.texts.indexes.remove(name);
            editor.annotate(id).indexes.retain(|index| index.name != *name);
        }
    }
    editor.remove_declarations(|known| declarations.contains(known));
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
            let text = defaults.iter().find(|(column, _)| *column == index);
            texts.extend(text.map(|(_, text)| ((id, index), text.clone())));
        }
        if new.not_null && !old.not_null {
            editor.revise(id).columns[index].not_null = false;
            editor.catalog.unvalidated.remove(&(id, Constraint::NotNull(index)));
        }
    }
    editor.mark_reshaped();
    editor.finish()
}
