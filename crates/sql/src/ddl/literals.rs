//! The `regclass` literals of views, defaults and indexes. They have to name a relation, follow it if it
//! is renamed, and depend on it if it is dropped.
//!
//! PostgreSQL reads such a literal once. Here it stays a name, both in the text and in what was bound.
//! `'name'::text::regclass` is no such literal, but is bound alike, so only the text tells them apart.
//!
//! Invariant: a definition without such a literal is left alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use pg_query::protobuf::{ObjectType, Token};
use tributary_schema::{
    Catalog, Column, DefaultText, IndexKey, IndexText, Rel, SystemRelation, Table, View,
    no_relation, public_name, qualified, relation_looked_up,
};
use tributary_value::resolve::postgres;
use tributary_value::{Expr, SqlResult, Value};

use super::Editor;
use super::view_text::meaning;
use crate::ast::{self, pg, required};
use crate::bind::{Binder, Wording};
use crate::parse::scan;
use crate::spelling::{read_expression, write_column};

/// Whether a text is worth binding. No column has this type, so it takes a cast or `to_regclass`.
fn may_have_literal(sql: &str) -> bool {
    sql.to_ascii_lowercase().contains("regclass")
}

/// `None` if it looks nothing up. That spares each `nextval('name'::regclass)`, which is bound to an id.
fn default_meaning(sql: &str, column: &Column, catalog: &Catalog) -> Option<(Expr, Wording)> {
    column.default.as_ref().filter(|it| it.contains(&|node| relation_looked_up(node).is_some()))?;
    let mut binder = Binder::new(catalog);
    let bound = binder.column_default(&read_expression(sql).ok()?, column).ok()?;
    Some((bound.fold(), binder.into_wording()))
}

fn index_wording(sql: &str, table: &Table, catalog: &Catalog) -> Option<Wording> {
    let mut binder = Binder::new(catalog);
    binder.conversion(&read_expression(sql).ok()?, table).ok()?;
    Some(binder.into_wording())
}

fn expressions(index: &mut IndexText) -> impl Iterator<Item = &mut String> {
    let keys = index.parts.iter_mut().filter_map(|part| match &mut part.key {
        IndexKey::Column(_) => None,
        IndexKey::Expression(sql) => Some(sql),
    });
    keys.chain(&mut index.predicate).filter(|sql| may_have_literal(sql))
}

struct Renaming<'a> {
    old: &'a str,
    name: &'a str,
    /// As a `regclass` is written.
    new: String,
}

impl Editor {
    /// For a new definition. With a literal that names nothing, no dump would load.
    pub(super) fn check_literals(&self, literals: &[String]) -> SqlResult<()> {
        for text in literals.iter().filter(|_| !self.names_ahead) {
            let (schema, name) = qualified(text)?;
            let system = schema.as_deref().unwrap_or("pg_catalog");
            let exists = text.parse::<u32>().is_ok()
                || SystemRelation::named(system, &name).is_some()
                || system == "pg_catalog" && postgres::has(postgres::Kind::Relation, &name)
                || schema.is_none_or(|it| it == "public") && self.is_relation(&name);
            if !exists {
                return Err(no_relation(text));
            }
        }
        Ok(())
    }

    /// After `rename` has been carried out.
    pub(super) fn rename_in_literals(&mut self, rename: &pg::RenameStmt) -> SqlResult<()> {
        let old = ast::relation_name(required(&rename.relation)?)?;
        let is_column = rename.rename_type() == ObjectType::ObjectColumn;
        if !is_column && !self.is_relation(old) && Editor::new(&self.original).is_relation(old) {
            let new = format!("public.{}", write_column(&rename.newname)?);
            let renaming = Renaming { old, name: &rename.newname, new };
            self.rename_in_views(&renaming);
            self.rename_in_defaults(&renaming);
            self.rename_in_indexes(&renaming);
        }
        Ok(())
    }

    /// A view holds a copy of those that it reads, and so is bound again after them.
    fn rename_in_views(&mut self, renaming: &Renaming) {
        let mut waiting = BTreeSet::from_iter(self.catalog.views.keys().cloned());
        let mut changed = BTreeSet::new();
        let mut path = Vec::new();
        while let Some(name) = path.pop().or_else(|| waiting.pop_first()) {
            let view = self.catalog.views[&name].clone();
            if let Some(read) = view.views.iter().find_map(|it| waiting.take(it)) {
                path.extend([name, read]);
                continue;
            }
            let sql = renaming.in_text(&view.sql, |sql| Some(meaning(sql, &self.catalog)?.1));
            if sql.is_none() && view.views.is_disjoint(&changed) {
                continue;
            }
            let mut view = View { sql: sql.unwrap_or(view.sql.clone()), ..View::clone(&view) };
            let meant = meaning(&view.sql, &self.catalog).map(|(query, _)| query);
            let meant = meant.filter(|it| it.columns == view.query.columns).map(|it| it.rel);
            renaming.in_bound(&mut view.query.rel, meant);
            changed.insert(name.clone());
            self.catalog.views.insert(name, Arc::new(view));
        }
    }

    fn rename_in_defaults(&mut self, renaming: &Renaming) {
        for (&(id, at), text) in self.catalog.texts.defaults.clone().iter() {
            let column = &self.table(id).columns[at];
            let meaning = |sql: &str| default_meaning(sql, column, &self.catalog);
            let sql = renaming.in_text(&text.sql, |sql| Some(meaning(sql)?.1));
            let Some((sql, default)) = sql.zip(column.default.as_ref()) else { continue };
            let mut bound = Rel::Unnest { array: default.clone() };
            renaming.in_bound(&mut bound, meaning(&sql).map(|(array, _)| Rel::Unnest { array }));
            self.catalog.texts.defaults.insert((id, at), DefaultText { sql, ..*text });
            self.revise(id).columns[at].default = bound.expressions().pop().cloned();
        }
    }

    fn rename_in_indexes(&mut self, renaming: &Renaming) {
        for (name, old) in self.catalog.texts.indexes.clone().iter() {
            let (mut new, table) = (old.clone(), self.table(old.table));
            for sql in expressions(&mut new) {
                let wording = |sql: &str| index_wording(sql, table, &self.catalog);
                renaming.in_text(sql, wording).into_iter().for_each(|edited| *sql = edited);
            }
            if new != *old {
                self.catalog.texts.indexes.insert(name.clone(), new);
            }
        }
    }

    /// After a drop. Refuses it if a literal names what has gone, or else drops what has that literal.
    pub(super) fn drop_literals(&mut self, cascade: bool) -> SqlResult<()> {
        // Or else the text of an index would keep its name in use.
        self.forget_dropped();
        let before = Editor::new(&self.original);
        // What goes may be named in turn.
        while self.drop_some_literals(&before, cascade)? {}
        Ok(())
    }

    /// Whether it has dropped anything.
    fn drop_some_literals(&mut self, before: &Editor, cascade: bool) -> SqlResult<bool> {
        let (old, new) = (&before.catalog, self.catalog.clone());
        let lost = |editor: &Editor, wording: Option<Wording>| {
            let mut names =
                wording?.relation_literals.into_iter().filter_map(|it| public_name(&it));
            let name = names.find(|it| before.is_relation(it) && !editor.is_relation(it))?;
            Some(format!("relation {name}"))
        };
        for view in new.views.values().filter(|it| may_have_literal(&it.sql)) {
            if let Some(subject) = lost(self, meaning(&view.sql, old).map(|it| it.1)) {
                self.cascade(&subject, vec![format!("view {}", view.name)], cascade)?;
                return self.drop_views(&[&view.name], cascade).map(|()| true);
            }
        }
        for (&(id, at), text) in new.texts.defaults.iter().filter(|it| may_have_literal(&it.1.sql))
        {
            let table = &new.tables[&id];
            let column = &table.columns[at];
            if let Some(subject) =
                lost(self, default_meaning(&text.sql, column, old).map(|it| it.1))
            {
                let default = format!("the default of {}.{}", table.name, column.name);
                self.cascade(&subject, vec![default], cascade)?;
                self.revise(id).columns[at].default = None;
                return Ok(true);
            }
        }
        for (name, index) in new.texts.indexes.iter() {
            let wording = |sql: &str| index_wording(sql, old.tables.get(&index.table)?, old);
            if let Some(subject) =
                expressions(&mut index.clone()).find_map(|it| lost(self, wording(it)))
            {
                self.cascade(&subject, vec![format!("index {name}")], cascade)?;
                return self.drop_index(name, cascade).map(|()| true);
            }
        }
        Ok(false)
    }
}

impl Renaming<'_> {
    fn is_old(&self, text: &str) -> bool {
        public_name(text).is_some_and(|name| name == self.old)
    }

    /// Visits each lookup of either name, and says whether it has the new one.
    fn each_lookup(&self, rel: &mut Rel, mut visit: impl FnMut(&mut Expr, bool)) {
        rel.each_expression_mut(0, &mut |expr, _| {
            expr.visit_mut(&mut |node| match relation_looked_up(node) {
                Some(name) if name == self.old || name == self.name => {
                    visit(node, name == self.name)
                }
                _ => {}
            });
        });
    }

    /// Renames those lookups that have the new name in `meant`, which the edited text is bound to.
    fn in_bound(&self, stored: &mut Rel, mut meant: Option<Rel>) {
        let flags = |rel: &mut Rel| {
            let mut are_new = Vec::new();
            self.each_lookup(rel, |_, is_new| are_new.push(is_new));
            are_new
        };
        let are_new = meant.as_mut().map(flags).unwrap_or_default();
        // They do not pair off if the two spellings were bound as one, as equal aggregates are.
        if let Some(meant) =
            meant.filter(|_| are_new.contains(&false) && are_new.len() != flags(stored).len())
        {
            return *stored = meant;
        }
        let mut are_new = are_new.into_iter();
        self.each_lookup(stored, |node, _| {
            if let (true, Expr::Call(_, args)) = (are_new.next().unwrap_or(true), node) {
                *args = vec![Expr::Const(Value::text(&self.new))];
            }
        });
    }

    /// `None` if `sql` has no such literal. Only binding tells one from a string that looks the same.
    fn in_text(&self, sql: &str, wording: impl Fn(&str) -> Option<Wording>) -> Option<String> {
        let count = |sql: &str| {
            Some(wording(sql)?.relation_literals.iter().filter(|it| self.is_old(it)).count())
        };
        let mut left = may_have_literal(sql).then(|| count(sql))?.filter(|it| *it > 0)?;
        let mut text = sql.to_owned();
        let literal = format!("'{}'", self.new.replace('\'', "''"));
        for token in scan(sql).ok()?.iter().rev().filter(|it| it.token() == Token::Sconst) {
            let (start, end) = (token.start as usize, token.end as usize);
            let word = read_expression(&sql[start..end]).ok().and_then(|it| ast::word(&it));
            if word.is_some_and(|it| self.is_old(&it)) {
                let edited = [&text[..start], &literal, &text[end..]].concat();
                if let Some(fewer) = count(&edited).filter(|it| *it < left) {
                    (text, left) = (edited, fewer);
                }
            }
        }
        (text != sql).then_some(text)
    }
}
