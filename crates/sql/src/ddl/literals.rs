//! The `regclass`, `regtype` and `regnamespace` literals of views, defaults and indexes. They have to name
//! something, follow it if it is renamed, and depend on it if it is dropped. So does a cast to an enum.
//!
//! PostgreSQL reads such a literal once. Here it stays a name, both in the text and in what was bound.
//! `'name'::text::regclass` is no such literal, but is bound alike, so only the text tells them apart.
//!
//! Invariant: a definition without such a literal is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pg_query::protobuf::{ObjectType, Token};
use tributary_schema::{
    Catalog, Column, DefaultText, IndexKey, IndexText, Rel, SystemRelation, Table, View,
    identifiers, invalid_name, is_schema, no_relation, no_schema, public_name, qualified,
    relation_looked_up, schema_among, schema_name,
};
use tributary_value::resolve::postgres;
use tributary_value::{Expr, Named, SqlResult, SqlState, Type, Value};

use super::Editor;
use super::view_text::meaning;
use crate::ast::{self, N, pg, required};
use crate::bind::{Binder, Literal, Wording, type_named};
use crate::error::{bail, error};
use crate::parse::scan;
use crate::spelling::{read_expression, write_column};

/// Whether a text is worth binding. No column has these types, so it takes a cast or a function.
fn may_have_literal(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    ["regclass", "regtype", "regnamespace", "pg_typeof"].iter().any(|word| sql.contains(word))
}

/// `None` if it has just been dropped, and for a mere `nextval('name'::regclass)`, which is bound to an id.
pub(super) fn default_meaning(
    sql: &str,
    column: &Column,
    catalog: &Catalog,
) -> Option<(Expr, Wording)> {
    let drawn = sql.strip_prefix("nextval('").and_then(|it| it.strip_suffix("'::regclass)"));
    if column.default.is_none() || drawn.is_some_and(|name| !name.contains('\'')) {
        return None;
    }
    let mut binder = Binder::new(catalog);
    let bound = binder.column_default(&read_expression(sql).ok()?, column).ok()?;
    Some((bound.fold(), binder.into_wording()))
}

/// Of an index's expression, or a `CHECK`.
pub(super) fn row_wording(sql: &str, table: &Table, catalog: &Catalog) -> Option<Wording> {
    let mut binder = Binder::new(catalog);
    binder.conversion(&read_expression(sql).ok()?, table).ok()?;
    Some(binder.into_wording())
}

pub(super) fn expressions(index: &mut IndexText) -> impl Iterator<Item = &mut String> {
    let keys = index.parts.iter_mut().filter_map(|part| match &mut part.key {
        IndexKey::Column(_) => None,
        IndexKey::Expression(sql) => Some(sql),
    });
    keys.chain(&mut index.predicate)
}

/// Writes what `replacement` gives for each literal of `sql`. `None` if that is nothing. Only binding
/// tells a literal from a string that looks the same.
pub(super) fn with_literals_replaced(
    sql: &str,
    wording: impl Fn(&str) -> Option<Wording>,
    replacement: impl Fn(&Literal) -> Option<String>,
) -> Option<String> {
    let unwanted = |sql: &str| {
        let literals = wording(sql)?.literals.into_iter();
        Some(Vec::from_iter(literals.filter_map(|it| Some((replacement(&it)?, it)))))
    };
    let mut left = may_have_literal(sql).then(|| unwanted(sql))?.filter(|it| !it.is_empty())?;
    let wanted = BTreeSet::from_iter(left.iter().map(|(_, it)| &it.text));
    let mut strings = strings_of(sql)?;
    strings.retain(|(_, word)| wanted.contains(word));
    let at_once = replaced_at_once(sql, &strings, &wording, &replacement);
    if at_once.as_deref().and_then(unwanted).is_some_and(|it| it.is_empty()) {
        return at_once;
    }
    let mut text = sql.to_owned();
    for (Range { start, end }, word) in strings.into_iter().rev() {
        // The same string may be a literal of another type elsewhere.
        let alike = left.iter().filter(|(_, it)| it.text == word);
        for new in BTreeSet::from_iter(alike.map(|(new, _)| new.clone())) {
            let edited = [&text[..start], &new, &text[end..]].concat();
            if let Some(fewer) = unwanted(&edited).filter(|it| it.len() < left.len()) {
                (text, left) = (edited, fewer);
                break;
            }
        }
    }
    (text != sql).then_some(text)
}

/// Where each string of `sql` is, and what it says.
fn strings_of(sql: &str) -> Option<Vec<(Range<usize>, String)>> {
    let mut tokens = scan(sql).ok()?;
    tokens.retain(|it| matches!(it.token(), Token::Sconst | Token::Usconst));
    let word = |at: Range<usize>| Some((at.clone(), ast::word(&read_expression(&sql[at]).ok()?)?));
    Some(tokens.iter().filter_map(|it| word(it.start as usize..it.end as usize)).collect())
}

/// Finds which `strings` are literals with one binding, in which each is replaced by a mark. `None` if
/// one that is no literal does not take that, as `'t'::bool`.
fn replaced_at_once(
    sql: &str,
    strings: &[(Range<usize>, String)],
    wording: impl Fn(&str) -> Option<Wording>,
    replacement: impl Fn(&Literal) -> Option<String>,
) -> Option<String> {
    let mark = |number: usize| format!("string {number}");
    let spliced = |new: &dyn Fn(usize) -> Option<String>| {
        let (mut text, mut done) = (String::new(), 0);
        for (at, new) in strings.iter().enumerate().filter_map(|(n, it)| Some((&it.0, new(n)?))) {
            text.extend([&sql[done..at.start], &new]);
            done = at.end;
        }
        text + &sql[done..]
    };
    let found = wording(&spliced(&|number| Some(string(&mark(number)))))?.literals;
    let found = BTreeMap::from_iter(found.into_iter().map(|it| (it.text, it.named)));
    Some(spliced(&|number| {
        replacement(&Literal { named: *found.get(&mark(number))?, text: strings[number].1.clone() })
    }))
}

pub(super) fn string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The type that a `regtype` literal names. `None` for one that only PostgreSQL has.
pub fn type_in(text: &str, catalog: &Catalog) -> SqlResult<Option<Type>> {
    let invalid = || error!(SYNTAX_ERROR, "invalid type name \"{text}\"");
    // The text must not close the parenthesis.
    let mut depth = 0;
    for token in scan(text).map_err(|_| invalid())?.iter() {
        depth +=
            i32::from(token.token() == Token::Ascii40) - i32::from(token.token() == Token::Ascii41);
        if depth < 0 {
            return Err(invalid());
        }
    }
    let cast = read_expression(&format!("CAST(NULL AS {text}\n)")).map_err(|_| invalid())?;
    let N::TypeCast(cast) = ast::kind(&cast)? else { return Err(invalid()) };
    let mut name = pg::TypeName { location: -1, ..required(&cast.type_name)?.clone() };
    if name.setof {
        return Err(invalid());
    }
    let parts = ast::names(&name.names);
    let (&last, qualifiers) = parts.split_last().ok_or_else(invalid)?;
    match schema_among(qualifiers)? {
        Some(&"public") => {}
        // The binder is laxer: it takes `regproc` for `name`, and `"integer"` for `int4`.
        None | Some(&"pg_catalog") if last == "regproc" => return Ok(None),
        None | Some(&"pg_catalog") if Type::from_name(last).is_none_or(|it| it.name() == last) => {}
        Some(schema) if !is_schema(schema) => return Err(no_schema(schema)),
        _ => bail!(UNDEFINED_OBJECT, "type \"{text}\" does not exist"),
    }
    name.names.drain(..name.names.len().saturating_sub(2));
    match type_named(&name, catalog) {
        Err(error) if error.state == SqlState::NOT_SUPPORTED => Ok(None),
        found => Ok(Some(found?.0)),
    }
}

struct Renaming<'a> {
    old: &'a str,
    name: &'a str,
    /// As a `regclass` is written.
    new: String,
}

impl Editor {
    /// For a new definition. With a literal that names nothing, no dump would load.
    pub(super) fn check_literals(&self, literals: &[Literal]) -> SqlResult<()> {
        literals.iter().filter(|_| !self.names_ahead).try_for_each(|it| self.check_literal(it))
    }

    pub(super) fn check_literal(&self, Literal { named, text }: &Literal) -> SqlResult<()> {
        match named {
            _ if text.parse::<u32>().is_ok() => Ok(()),
            Named::Type => type_in(text, &self.catalog).map(drop),
            Named::Schema => {
                let name = schema_name(text)?;
                if is_schema(&name) { Ok(()) } else { Err(no_schema(&name)) }
            }
            Named::Relation if identifiers(text, '.').any(|it| it.is_none()) => Err(invalid_name()),
            Named::Relation => {
                let (schema, name) = qualified(text)?;
                let system = schema.as_deref().unwrap_or("pg_catalog");
                let exists = SystemRelation::named(system, &name).is_some()
                    || system == "pg_catalog" && postgres::has(postgres::Kind::Relation, &name)
                    || schema.is_none_or(|it| it == "public") && self.is_relation(&name);
                if exists { Ok(()) } else { Err(no_relation(text)) }
            }
        }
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
                let wording = |sql: &str| row_wording(sql, table, &self.catalog);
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

    /// What the text names that was there `before`, and has gone.
    fn lost(&self, before: &Editor, wording: Option<Wording>) -> Option<String> {
        let Wording { literals, mut enums, .. } = wording?;
        for Literal { named, text } in literals {
            match named {
                Named::Relation => {
                    let is_lost = |it: &String| before.is_relation(it) && !self.is_relation(it);
                    if let Some(name) = public_name(&text).filter(is_lost) {
                        return Some(format!("relation {name}"));
                    }
                }
                Named::Type => {
                    let ty = type_in(&text, &before.catalog).ok().flatten();
                    enums.extend(ty.and_then(Type::enum_oid));
                }
                Named::Schema => {}
            }
        }
        let oid = enums.iter().find(|it| !self.catalog.enums.contains_key(*it))?;
        Some(format!("type {}", before.catalog.enums.get(oid)?.name))
    }

    /// Whether it has dropped anything.
    fn drop_some_literals(&mut self, before: &Editor, cascade: bool) -> SqlResult<bool> {
        let (old, new) = (&before.catalog, self.catalog.clone());
        let gone = old.enums.values().filter(|it| !new.enums.contains_key(&it.oid));
        // A text doubles the quotes in a name.
        let gone = Vec::from_iter(gone.map(|it| it.name.replace('"', "\"\"").to_ascii_lowercase()));
        let may_cast = |sql: &str| gone.iter().any(|name| sql.to_ascii_lowercase().contains(name));
        let may_depend = |sql: &str| may_have_literal(sql) || may_cast(sql);
        for view in new.views.values().filter(|it| may_depend(&it.sql)) {
            if let Some(subject) = self.lost(before, meaning(&view.sql, old).map(|it| it.1)) {
                self.cascade(&subject, vec![format!("view {}", view.name)], cascade)?;
                return self.drop_views(&[&view.name], cascade).map(|()| true);
            }
        }
        for (&(id, at), text) in new.texts.defaults.iter().filter(|it| may_depend(&it.1.sql)) {
            let table = &new.tables[&id];
            let column = &table.columns[at];
            if let Some(subject) =
                self.lost(before, default_meaning(&text.sql, column, old).map(|it| it.1))
            {
                let default = format!("the default of {}.{}", table.name, column.name);
                self.cascade(&subject, vec![default], cascade)?;
                self.revise(id).columns[at].default = None;
                return Ok(true);
            }
        }
        for (name, index) in new.texts.indexes.iter() {
            let wording = |sql: &str| row_wording(sql, old.tables.get(&index.table)?, old);
            if let Some(subject) = expressions(&mut index.clone())
                .filter(|it| may_depend(it))
                .find_map(|it| self.lost(before, wording(it)))
            {
                self.cascade(&subject, vec![format!("index {name}")], cascade)?;
                return self.drop_index(name, cascade).map(|()| true);
            }
        }
        for ((id, name), sql) in new.texts.checks.iter().filter(|it| may_cast(it.1)) {
            let has_check = |table: &&Arc<Table>| table.checks.iter().any(|it| it.name == *name);
            let table = new.tables.get(id).filter(has_check);
            if let Some(subject) = self.lost(before, table.and_then(|it| row_wording(sql, it, old)))
            {
                self.cascade(&subject, vec![format!("constraint {name}")], cascade)?;
                self.remove_constraint(*id, name);
                return Ok(true);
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

    /// `None` if `sql` has no such literal.
    fn in_text(&self, sql: &str, wording: impl Fn(&str) -> Option<Wording>) -> Option<String> {
        with_literals_replaced(sql, wording, |it| {
            (it.named == Named::Relation && self.is_old(&it.text)).then(|| string(&self.new))
        })
    }
}
