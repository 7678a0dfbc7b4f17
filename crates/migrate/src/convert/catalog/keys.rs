//! Foreign keys, and the constraints that older rows have not been checked against.
//!
//! `cad0be8` recorded foreign keys, but did not enforce them. Each becomes what a dump of it would load as: a key
//! that is `NOT VALID`. But that release stored `REFERENCES t` with the shard key first, whatever order the primary
//! key was written in, and no check of the rows can tell a wrong pairing from a right one.
//!
//! Invariant: a key whose columns may be paired wrongly has no action, and binds no write.

use std::sync::Arc;

use anyhow::Result;
use tributary_schema::{
    Addition, Catalog, Constraint, Declaration, Reaction, Reference, Table, TableId,
};
use tributary_sql::{Statement, apply_ddl, bind, parse, quoted};
use tributary_value::{SqlError, SqlResult};

use crate::convert::{by_name, table};
use crate::v8;

/// `new` must have its tables.
pub(super) fn add_constraints(old: &v8::Catalog, new: &mut Catalog) -> Result<()> {
    for it in &old.declarations {
        new.declarations.extend(declaration(it)?);
    }
    let (bare, mut declarations) = (new.clone(), Vec::new());
    for it in &old.declarations {
        let v8::References::Unenforced((parent, columns)) = &it.references else {
            declarations.extend(declaration(it)?);
            continue;
        };
        let options = old.texts.constraints.get(&(it.table, it.name.clone()));
        match declared_again(it, (*parent, columns), options.map_or("", |it| it), &bare) {
            Ok(key) => {
                new.unvalidated.insert((key.table, Constraint::Check(key.name.clone())));
                declarations.push(key);
            }
            Err(error) => tracing::warn!(
                "the foreign key {}, which was never enforced, is dropped: {error}",
                it.name
            ),
        }
    }
    new.declarations = declarations.into();
    for (id, constraint) in &old.unvalidated {
        match constraint {
            v8::Constraint::Unfinished(it) => {
                new.unfinished
                    .insert(by_name(&it.owner)?, Arc::new(addition(&it.addition, &bare)?));
            }
            other => _ = new.unvalidated.insert((TableId(*id), by_name(other)?)),
        }
    }
    Ok(())
}

/// `None` for a key that was not enforced.
fn declaration(old: &v8::Declaration) -> Result<Option<Declaration>> {
    let references = match &old.references {
        v8::References::Nothing => None,
        v8::References::Unenforced(_) => return Ok(None),
        v8::References::Enforced((parent, columns), rules) => {
            let (parent, columns) = (TableId(*parent), columns.clone());
            Some(Reference { parent, columns, rules: by_name(rules)? })
        }
    };
    let (name, columns) = (old.name.clone(), old.columns.clone());
    Ok(Some(Declaration { table: TableId(old.table), name, columns, references }))
}

fn addition(old: &v8::Addition, catalog: &Catalog) -> Result<Addition> {
    let before = Arc::new(table(&old.before)?);
    let default =
        |(at, it): &(usize, _)| (*at, super::texts::default(it, &before.columns[*at], catalog).0);
    let defaults = old.defaults.iter().map(default).collect();
    let declarations = old.declarations.iter().filter_map(|it| declaration(it).transpose());
    Ok(Addition {
        before,
        after: Arc::new(table(&old.after)?),
        declarations: declarations.collect::<Result<_>>()?,
        defaults,
    })
}

/// Only the text of its `options` says what it does, and only DDL knows which keys can be enforced.
fn declared_again(
    old: &v8::Declaration,
    (parent, referenced): (v8::TableId, &[usize]),
    options: &str,
    catalog: &Catalog,
) -> SqlResult<Declaration> {
    let (child, parent) = (&catalog.tables[&TableId(old.table)], &catalog.tables[&TableId(parent)]);
    let listed = |table: &Table, columns: &[usize]| {
        Vec::from_iter(columns.iter().map(|at| quoted(&table.columns[*at].name))).join(", ")
    };
    let sql = format!(
        "ALTER TABLE public.{} ADD FOREIGN KEY ({}) REFERENCES public.{} ({}){options} NOT VALID",
        quoted(&child.name),
        listed(child, &old.columns),
        quoted(&parent.name),
        listed(parent, referenced),
    );
    let lost = || SqlError::internal("it declares no foreign key");
    let Statement::Ddl(ddl) = bind(&parse(&sql)?.pop().ok_or_else(lost)?, catalog, &[])? else {
        return Err(lost());
    };
    let mut key = apply_ddl(catalog, &ddl)?.catalog.declarations.pop_back().ok_or_else(lost)?;
    let rules = &mut key.references.as_mut().ok_or_else(lost)?.rules;
    if referenced.len() > 1 && referenced == parent.key {
        tracing::warn!(
            "the foreign key {} is still not enforced: check its columns, drop it and add it again",
            old.name
        );
        (rules.on_delete, rules.on_update) = (Reaction::NoAction, Reaction::NoAction);
        (rules.binds_children, rules.binds_parents) = (false, false);
        rules.set_on_delete.clone_from(&key.columns);
    }
    Ok(Declaration { name: old.name.clone(), ..key })
}
