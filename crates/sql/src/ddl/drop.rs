//! Dropping things, and what depends on them.

use pg_query::protobuf::{DropBehavior, ObjectType};
use tributary_schema::{Column, Constraint, Declaration, Rel, SequenceId, TableId};
use tributary_value::{Expr, SqlResult};

use super::Editor;
use super::lineage::{reads_column, reads_table};
use crate::ast::{self, pg};
use crate::error::{bail, error, unsupported};

impl Editor {
    pub(super) fn drop(&mut self, drop: &pg::DropStmt) -> SqlResult<()> {
        let kind = drop.remove_type();
        let mut names = Vec::new();
        for object in &drop.objects {
            let name = ast::public_path(&ast::names(ast::items(object)))?;
            if self.is_droppable(kind, name, drop.missing_ok)? && !names.contains(&name) {
                names.push(name);
            }
        }
        let cascade = drop.behavior() == DropBehavior::DropCascade;
        match kind {
            ObjectType::ObjectTable => self.drop_tables(&names, cascade),
            ObjectType::ObjectView => self.drop_views(&names, cascade),
            ObjectType::ObjectIndex => {
                names.iter().try_for_each(|name| self.drop_index(name, cascade))
            }
            _ => names.iter().try_for_each(|name| self.drop_named_sequence(name, cascade)),
        }?;
        self.drop_dependents(cascade)
    }

    fn is_droppable(&mut self, kind: ObjectType, name: &str, missing_ok: bool) -> SqlResult<bool> {
        let (noun, exists) = match kind {
            ObjectType::ObjectTable => ("table", self.catalog.table_named(name).is_some()),
            ObjectType::ObjectView => ("view", self.catalog.views.contains_key(name)),
            ObjectType::ObjectIndex => ("index", self.table_with_index(name).is_some()),
            _ => ("sequence", self.catalog.sequence_named(name).is_some()),
        };
        match noun {
            _ if exists => {}
            _ if self.is_relation(name) => {
                bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not of the kind {noun}")
            }
            _ if missing_ok => self.notice(format!("{noun} \"{name}\" does not exist, skipping")),
            "index" => bail!(UNDEFINED_OBJECT, "index \"{name}\" does not exist"),
            _ => bail!(UNDEFINED_TABLE, "{noun} \"{name}\" does not exist"),
        }
        Ok(exists)
    }

    /// Refuses to drop `subject` if it has `dependents`, or else says that they go with it.
    pub(super) fn cascade(
        &mut self,
        subject: &str,
        dependents: Vec<String>,
        cascade: bool,
    ) -> SqlResult<()> {
        if !cascade && !dependents.is_empty() {
            let verb = if dependents.len() == 1 { "depends" } else { "depend" };
            let all = dependents.join(", ");
            let error = error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop {subject} because {all} {verb} on it"
            );
            return Err(error.with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        dependents
            .into_iter()
            .for_each(|dependent| self.notice(format!("drop cascades to {dependent}")));
        Ok(())
    }

    /// The caches and views whose queries pass `test`.
    pub(super) fn readers(&self, test: impl Fn(&Rel) -> bool) -> Vec<String> {
        let caches = self.catalog.caches.values().filter(|cache| test(&cache.query.rel));
        let views = self.catalog.views.values().filter(|view| test(&view.query.rel));
        let views = views.map(|view| format!("view {}", view.name));
        caches.map(|cache| format!("cache {}", cache.name)).chain(views).collect()
    }

    /// Removes and names the caches and views that `reads`, and the foreign keys that `refers`.
    fn remove_dependents(
        &mut self,
        reads: impl Fn(&Rel) -> bool,
        refers: impl Fn(&Declaration) -> bool,
    ) -> Vec<String> {
        let mut dependents = self.readers(&reads);
        self.catalog.caches.retain(|_, cache| !reads(&cache.query.rel));
        self.catalog.views.retain(|_, view| !reads(&view.query.rel));
        let keys = self.catalog.declarations.iter().filter(|known| refers(known));
        dependents.extend(keys.map(|key| format!("constraint {}", key.name)));
        self.remove_declarations(refers);
        dependents
    }

    pub(super) fn remove_declarations(&mut self, goes: impl Fn(&Declaration) -> bool) {
        while let Some(at) = self.catalog.declarations.iter().position(&goes) {
            let Declaration { table, name, .. } = self.catalog.declarations.remove(at);
            self.catalog.unvalidated.remove(&(table, Constraint::Check(name)));
        }
    }

    fn drop_tables(&mut self, names: &[&str], cascade: bool) -> SqlResult<()> {
        let tables: Vec<_> =
            names.iter().filter_map(|name| self.catalog.table_named(name).cloned()).collect();
        for table in &tables {
            self.catalog
                .tables
                .retain(|id, _| *id != table.id && table.uniques.iter().all(|u| u.claims != *id));
            self.remove_declarations(|known| known.table == table.id);
            self.catalog.unvalidated.retain(|(id, _)| *id != table.id);
        }
        for table in tables {
            let mut dependents = self
                .remove_dependents(|rel| reads_table(rel, table.id), |key| key.refers_to(table.id));
            for column in 0..table.columns.len() {
                dependents.extend(self.remove_sequence_of(table.id, column));
            }
            self.cascade(&format!("table {}", table.name), dependents, cascade)?;
        }
        Ok(())
    }

    /// A cache has its own copy of a view, and so outlives it.
    pub(super) fn drop_views(&mut self, names: &[&str], cascade: bool) -> SqlResult<()> {
        let mut dropped: Vec<String> = names.iter().map(|name| (*name).to_owned()).collect();
        self.catalog.views.retain(|name, _| !dropped.contains(name));
        while let Some(name) = dropped.pop() {
            let readers = self.catalog.views.values().filter(|view| view.views.contains(&name));
            let readers: Vec<_> = readers.map(|reader| reader.name.clone()).collect();
            self.catalog.views.retain(|name, _| !readers.contains(name));
            self.cascade(
                &format!("view {name}"),
                readers.iter().map(|reader| format!("view {reader}")).collect(),
                cascade,
            )?;
            dropped.extend(readers);
        }
        Ok(())
    }

    pub(super) fn drop_index(&mut self, name: &str, cascade: bool) -> SqlResult<()> {
        let Some(id) = self.table_with_index(name) else { return Ok(()) };
        if self.table(id).key_name == name {
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop index {name} because a primary key requires it"
            );
        }
        if self.catalog.texts.is_check_of_index(id, name)
            && self.table(id).checks.iter().any(|it| it.name == name)
        {
            self.remove_constraint(id, name);
        }
        let text = self.catalog.texts.indexes.remove(name);
        if text.is_none() && self.has_constraint(id, name) {
            let error = error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop index {name} because constraint {name} requires it"
            );
            return Err(error.with_hint("Use ALTER TABLE ... DROP CONSTRAINT."));
        }
        let is_built = self.table(id).indexes.iter().any(|index| index.name == name);
        match is_built && text.is_none_or(|text| !text.unique) {
            true => self.annotate(id).indexes.retain(|index| index.name != name),
            false => self.drop_constraint(id, name, cascade)?,
        }
        Ok(())
    }

    fn drop_named_sequence(&mut self, name: &str, cascade: bool) -> SqlResult<()> {
        let Some(sequence) = self.catalog.sequence_named(name).cloned() else { return Ok(()) };
        let dependents = self.remove_sequence(sequence.id);
        self.cascade(
            &format!("sequence {name}"),
            dependents,
            cascade && sequence.identity.is_none(),
        )
    }

    fn remove_sequence_of(&mut self, table: TableId, column: usize) -> Vec<String> {
        let owned = self.catalog.sequence_of(table, column).map(|sequence| sequence.id);
        owned.map_or(Vec::new(), |id| self.remove_sequence(id))
    }

    /// Also removes, and names, the defaults and views that use it.
    fn remove_sequence(&mut self, id: SequenceId) -> Vec<String> {
        let Some(sequence) = self.catalog.sequences.remove(&id) else { return Vec::new() };
        let draws = |expr: &Expr| expr.contains(&|node| sequence.is_called_by(node));
        let reads = |rel: &Rel| sequence.is_used_by(rel);
        let mut dependents = self.remove_dependents(reads, |_| false);
        for table in self.catalog.tables.clone().values() {
            for (index, column) in
                table.visible_columns().filter(|(_, c)| c.default.as_ref().is_some_and(draws))
            {
                dependents.push(format!("the default of {}.{}", table.name, column.name));
                self.revise(table.id).columns[index].default = None;
            }
        }
        dependents
    }

    pub(super) fn drop_constraint(
        &mut self,
        id: TableId,
        name: &str,
        cascade: bool,
    ) -> SqlResult<()> {
        if self.table(id).key_name == name {
            return unsupported("dropping a primary key");
        }
        let before = self.catalog.clone();
        self.remove_constraint(id, name);
        let keys = self.unique_keys(id);
        let has_lost_its_key = |key: &Declaration| {
            key.foreign_key().filter(|key| key.parent == id).is_some_and(|key| {
                // As in PostgreSQL, another `UNIQUE` of the same columns cannot take over.
                !keys.contains(&key.referenced.iter().copied().collect())
                    || before.anchor(key).is_some_and(|unique| unique.name == name)
            })
        };
        let dependents = self.remove_dependents(|_| false, has_lost_its_key);
        self.cascade(&format!("constraint {name}"), dependents, cascade)
    }

    pub(super) fn remove_constraint(&mut self, id: TableId, name: &str) {
        self.remove_declarations(|known| known.table == id && known.name == name);
        self.catalog.unvalidated.remove(&(id, Constraint::Check(name.to_owned())));
        let table = self.revise(id);
        table.checks.retain(|check| check.name != name);
        if table.key_name == name {
            table.key_name.clear();
        }
        if let Some(position) = table.uniques.iter().position(|unique| unique.name == name) {
            table.indexes.retain(|index| index.name != name);
            let claims = table.uniques.remove(position).claims;
            self.catalog.tables.remove(&claims);
            self.catalog.unvalidated.remove(&(id, Constraint::Unique(claims)));
        }
    }

    pub(super) fn drop_column(
        &mut self,
        id: TableId,
        column: usize,
        cascade: bool,
    ) -> SqlResult<()> {
        let table = self.table(id);
        if table.declared_key().is_some_and(|key| key.contains(&column)) {
            return unsupported("dropping a column of the primary key");
        }
        let subject = format!("column {} of table {}", table.columns[column].name, table.name);
        // An index also goes with a column that it only includes, or has in its `WHERE`.
        let is_in_key = |name: &String| {
            table.uniques.iter().any(|it| it.name == *name && it.columns.contains(&column))
        };
        let indexes = self.catalog.texts.indexes.iter().filter(|(name, index)| {
            index.table == id && index.reads.contains(&column) && !is_in_key(name)
        });
        for name in Vec::from_iter(indexes.map(|(name, _)| name.clone())) {
            self.drop_index(&name, cascade)?;
        }
        let dependents = self.remove_column(id, column);
        self.cascade(&subject, dependents, cascade)
    }

    /// Hides the column and removes all that involves it. Names what lay outside its own table.
    pub(super) fn remove_column(&mut self, id: TableId, column: usize) -> Vec<String> {
        let table = self.table(id).clone();
        let checks =
            table.checks.iter().filter(|check| check.condition.columns().contains(&column));
        let uniques = table.uniques.iter().filter(|unique| unique.columns.contains(&column));
        for name in checks.map(|check| &check.name).chain(uniques.map(|unique| &unique.name)) {
            self.remove_constraint(id, name);
        }
        self.remove_declarations(|known| known.table == id && known.columns.contains(&column));
        self.catalog.unvalidated.remove(&(id, Constraint::NotNull(column)));
        let revised = self.revise(id);
        revised.indexes.retain(|index| !index.columns.contains(&column));
        revised.columns[column] = Column {
            hidden: true,
            not_null: false,
            default: None,
            ..table.columns[column].clone()
        };

        let refers = |key: &Declaration| {
            key.references
                .as_ref()
                .is_some_and(|it| it.parent == id && it.columns.contains(&column))
        };
        let mut dependents = self.remove_dependents(|rel| reads_column(rel, id, column), refers);
        dependents.extend(self.remove_sequence_of(id, column));
        dependents
    }
}
