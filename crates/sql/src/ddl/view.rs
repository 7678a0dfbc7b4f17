//! `CREATE VIEW`.

use std::collections::BTreeSet;
use std::sync::Arc;

use pg_query::protobuf::ViewCheckOption;
use tributary_schema::{Query, View};
use tributary_value::SqlResult;

use super::{Editor, new_name};
use crate::Parsed;
use crate::ast::{self, pg, required};
use crate::definition::{record_parsed_view, with_names};
use crate::error::{bail, refuse};

impl Editor {
    pub(super) fn create_view(&mut self, view: &pg::ViewStmt, parsed: &Parsed) -> SqlResult<()> {
        refuse(&[
            (!view.options.is_empty(), "a view's options"),
            (view.with_check_option() != ViewCheckOption::NoCheckOption, "WITH CHECK OPTION"),
        ])?;
        let name = new_name(&view.view)?;
        self.check_not_enum(name)?;
        let (sql, select) = (parsed.after_as()?, ast::select(required(&view.query)?)?);
        let start = parsed.text().len() - sql.text().len();
        let recorded = record_parsed_view(name, (select, sql.text(), start), &self.catalog)?;
        let construct = "a view with a timestamptz that has no offset";
        self.require_utc(recorded.has_local_literal, construct)?;
        self.check_literals(&recorded.literals)?;
        let mut new = recorded.bound;
        name_columns(&mut new.query, &ast::names(&view.aliases))?;
        if !view.aliases.is_empty() {
            // The text is all that tools see of it.
            new.sql = with_names(new.sql, &ast::names(&view.aliases));
        }
        let View { query, views, .. } = &new;
        match self.catalog.views.get(name).filter(|_| view.replace) {
            Some(old) if !query.columns.starts_with(&old.query.columns) => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot drop, rename or retype the columns of view \"{name}\""
                )
            }
            Some(_) => {
                // They hold a copy of the old definition.
                let is_used = views.contains(name)
                    || self.catalog.views.values().any(|v| v.views.contains(name));
                refuse(&[(is_used, "replacing a view that another view reads")])?;
            }
            None => drop(self.is_new(name, false)?),
        }

        self.catalog.views.insert(name.to_owned(), Arc::new(new));
        Ok(())
    }
}

fn name_columns(query: &mut Query, names: &[&str]) -> SqlResult<()> {
    if names.len() > query.columns.len() {
        bail!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    query.columns.iter_mut().zip(names).for_each(|(column, name)| column.name = (*name).to_owned());
    let mut seen = BTreeSet::new();
    match query.columns.iter().find(|column| !seen.insert(&column.name)) {
        Some(column) => {
            bail!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", column.name)
        }
        None => Ok(()),
    }
}
