//! Has the `regclass` literals of views and defaults follow a table or an index that is renamed.
//!
//! PostgreSQL reads such a literal once. Here it stays a name, both in the text and in what was bound.
//!
//! Invariant: a definition without such a literal is left alone. `'name'::text::regclass` is none.

use std::collections::BTreeSet;
use std::sync::Arc;

use pg_query::protobuf::{ObjectType, Token};
use tributary_schema::{DefaultText, public_name, relation_looked_up};
use tributary_value::{Expr, SqlResult, Value};

use super::Editor;
use super::view_text::meaning;
use crate::ast::{self, pg, required};
use crate::bind::{Binder, Wording};
use crate::parse::scan;
use crate::spelling::{read_expression, write_column};

struct Renaming<'a> {
    old: &'a str,
    /// As a `regclass` is written.
    new: String,
}

impl Editor {
    /// After `rename` has been carried out.
    pub(super) fn rename_in_literals(&mut self, rename: &pg::RenameStmt) -> SqlResult<()> {
        let old = ast::relation_name(required(&rename.relation)?)?;
        let is_column = rename.rename_type() == ObjectType::ObjectColumn;
        if !is_column && !self.is_relation(old) && Editor::new(&self.original).is_relation(old) {
            let renaming =
                Renaming { old, new: format!("public.{}", write_column(&rename.newname)?) };
            self.rename_in_views(&renaming);
            self.rename_in_defaults(&renaming);
        }
        Ok(())
    }

    fn rename_in_views(&mut self, renaming: &Renaming) {
        let wording = |sql: &str| meaning(sql, &self.catalog).map(|(_, wording)| wording);
        let views = self.catalog.views.values().filter(|view| {
            let mut found = false;
            view.query.rel.each_expression(0, &mut |expr, _| found |= renaming.is_in(expr));
            found
        });
        let mut due = Vec::from_iter(
            views
                .map(|it| (it.name.clone(), renaming.in_text(&it.sql, wording)))
                .filter(|it| it.1.is_some()),
        );
        let mut done = BTreeSet::new();
        while let Some((name, sql)) = due.pop() {
            let Some(view) = self.catalog.views.get_mut(&name).map(Arc::make_mut) else { continue };
            view.query.rel.each_expression_mut(0, &mut |expr, _| renaming.in_bound(expr));
            if let Some(sql) = sql {
                view.sql = sql;
            }
            // Each view that reads it holds a copy.
            let readers = self.catalog.views.values().filter(|it| it.views.contains(&name));
            due.extend(
                readers.filter(|it| done.insert(it.name.clone())).map(|it| (it.name.clone(), None)),
            );
        }
    }

    fn rename_in_defaults(&mut self, renaming: &Renaming) {
        for (&(id, at), text) in self.catalog.texts.defaults.clone().iter() {
            let column = &self.table(id).columns[at];
            let wording = |sql: &str| {
                let mut binder = Binder::new(&self.catalog);
                binder.column_default(&read_expression(sql).ok()?, column).ok()?;
                Some(binder.into_wording())
            };
            let bound = column.default.as_ref().filter(|it| renaming.is_in(it));
            let Some(sql) = bound.and_then(|_| renaming.in_text(&text.sql, wording)) else {
                continue;
            };
            self.catalog.texts.defaults.insert((id, at), DefaultText { sql, ..*text });
            self.revise(id).columns[at].default.iter_mut().for_each(|it| renaming.in_bound(it));
        }
    }
}

impl Renaming<'_> {
    fn is_old(&self, text: &str) -> bool {
        public_name(text).is_some_and(|name| name == self.old)
    }

    fn looks_up_old(&self, node: &Expr) -> bool {
        relation_looked_up(node).is_some_and(|name| name == self.old)
    }

    fn is_in(&self, expr: &Expr) -> bool {
        expr.contains(&|node| self.looks_up_old(node))
    }

    fn in_bound(&self, expr: &mut Expr) {
        expr.visit_mut(&mut |node| {
            if self.looks_up_old(node)
                && let Expr::Call(_, args) = node
            {
                *args = vec![Expr::Const(Value::text(&self.new))];
            }
        });
    }

    /// `None` if `sql` has no such literal. Only binding tells one from a string that looks the same.
    fn in_text(&self, sql: &str, wording: impl Fn(&str) -> Option<Wording>) -> Option<String> {
        let count = |sql: &str| {
            Some(wording(sql)?.relation_literals.iter().filter(|it| self.is_old(it)).count())
        };
        let (mut text, mut left) = (sql.to_owned(), count(sql)?);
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
