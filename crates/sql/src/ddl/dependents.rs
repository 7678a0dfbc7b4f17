//! What a drop or a rename does to the definitions whose [SQL](Sql) names its subject.
//!
//! Invariant: once a statement is done, no piece of SQL names what that statement has dropped or renamed.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use pg_query::protobuf::ObjectType;
use tributary_schema::{Catalog, Piece, Sql, View};
use tributary_value::SqlResult;

use super::Editor;
use super::names::{is_relation, relation_names};
use crate::ast::{self, pg, required};
use crate::definition::{Viewpoint, record_default, record_view, relation_literal};

/// What `sql` needs that was there `before`, and is not `now`. The relations with such names are `gone`.
fn lost_by<'g>(
    sql: &Sql,
    (before, now): (&Catalog, &Catalog),
    gone: impl Fn() -> &'g BTreeSet<&'g str>,
) -> Option<String> {
    for mention in sql.mentions() {
        let Some(table) = now.tables.get(&mention.table) else {
            return Some(format!("table {}", before.tables.get(&mention.table)?.name));
        };
        let mut used =
            mention.columns.iter().filter(|it| it.is_used).map(|it| &table.columns[it.at]);
        if let Some(column) = used.find(|it| it.hidden) {
            return Some(format!("column {} of table {}", column.name, table.name));
        }
    }
    if let Some(name) = sql.relations().find(|it| gone().contains(it.as_str())) {
        return Some(format!("relation {name}"));
    }
    let oid = sql.enums().find(|it| !now.enums.contains_key(it))?;
    Some(format!("type {}", before.enums[&oid].name))
}

/// Whether it has a literal that names `old`, and now names `new`.
fn follow_rename(sql: &mut Sql, (old, new): (&str, &str)) -> bool {
    let mut has_changed = false;
    for piece in &mut sql.0 {
        if matches!(piece, Piece::RelationLiteral { name, .. } if name == old) {
            (*piece, has_changed) = (relation_literal(new), true);
        }
    }
    has_changed
}

impl Editor {
    /// After a drop. Refuses it if a definition names what has gone, or else drops that definition.
    pub(super) fn drop_dependents(&mut self, cascade: bool) -> SqlResult<()> {
        // What goes may be named in turn.
        while self.drop_some_dependents(cascade)? {}
        Ok(())
    }

    /// Whether it has dropped anything.
    fn drop_some_dependents(&mut self, cascade: bool) -> SqlResult<bool> {
        // Or else the text of an index would keep its name in use.
        self.forget_dropped();
        let (before, now) = (self.original.clone(), self.catalog.clone());
        let gone = LazyCell::new(|| &relation_names(&before) - &relation_names(&now));
        let lost = |sql: &Sql| lost_by(sql, (&before, &now), || &*gone);
        for view in now.views.values() {
            if let Some(subject) =
                lost(&view.sql).filter(|_| self.catalog.views.contains_key(&view.name))
            {
                self.cascade(&subject, vec![format!("view {}", view.name)], cascade)?;
                self.drop_views(&[&view.name], cascade)?;
            }
        }
        for (&(id, at), text) in now.texts.defaults.iter() {
            if let Some(subject) = lost(&text.sql) {
                let table = &now.tables[&id];
                let default = format!("the default of {}.{}", table.name, table.columns[at].name);
                self.cascade(&subject, vec![default], cascade)?;
                self.revise(id).columns[at].default = None;
            }
        }
        for (name, index) in now.texts.indexes.iter() {
            if let Some(subject) = index.expressions().find_map(lost) {
                self.cascade(&subject, vec![format!("index {name}")], cascade)?;
                self.drop_index(name, cascade)?;
            }
        }
        for ((id, name), text) in now.texts.checks.iter() {
            if let Some(subject) = lost(&text.sql) {
                self.cascade(&subject, vec![format!("constraint {name}")], cascade)?;
                self.remove_constraint(*id, name);
            }
        }
        Ok(!tributary_schema::Delta::between(&now, &self.catalog).is_empty())
    }

    /// After `rename` has been carried out. What a literal is bound to has the name too, so it is bound again.
    pub(super) fn rename_in_literals(&mut self, rename: &pg::RenameStmt) -> SqlResult<()> {
        let old = ast::relation_name(required(&rename.relation)?)?;
        let is_column = rename.rename_type() == ObjectType::ObjectColumn;
        if is_column || self.is_relation(old) || !is_relation(&self.original, old) {
            return Ok(());
        }
        let names = (old, rename.newname.as_str());
        let names_it = |sql: &Sql| sql.relations().any(|it| it == old);
        let texts = self.catalog.texts.clone();
        for (name, _) in texts.indexes.iter().filter(|it| it.1.expressions().any(names_it)) {
            let index = &mut self.catalog.texts.indexes[name];
            index.expressions_mut().for_each(|sql| _ = follow_rename(sql, names));
        }
        for (&(id, at), _) in texts.defaults.iter().filter(|it| names_it(&it.1.sql)) {
            follow_rename(&mut self.catalog.texts.defaults[&(id, at)].sql, names);
            let (table, sql) = (self.table(id), &self.catalog.texts.defaults[&(id, at)].sql);
            let text = Viewpoint::of(&self.catalog).default(sql, table, at)?;
            let bound = record_default(&text, &table.columns[at], &self.catalog)?.bound;
            self.revise(id).columns[at].default = Some(bound);
        }
        self.rename_in_views(names)
    }

    /// A view holds a copy of those that it reads, and so is bound again after them.
    fn rename_in_views(&mut self, names: (&str, &str)) -> SqlResult<()> {
        let mut changed = BTreeSet::new();
        for name in self.catalog.views_in_order() {
            let mut view = View::clone(&self.catalog.views[&name]);
            if follow_rename(&mut view.sql, names) || !view.views.is_disjoint(&changed) {
                let text = Viewpoint::of(&self.catalog).view(&view)?;
                view.query.rel = record_view(&name, &text, &self.catalog)?.query.rel;
                self.catalog.views.insert(name.clone(), Arc::new(view));
                changed.insert(name);
            }
        }
        Ok(())
    }
}
