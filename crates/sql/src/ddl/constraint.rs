//! Adds constraints to a table, and notes what its existing rows must be checked against.

use std::sync::Arc;

use pg_query::protobuf::ConstrType;
use tributary_schema::{
    Check, CheckText, ClaimFormula, Column, Constraint, Declaration, Field, Query, Rel, Table,
    TableId, Unique,
};
use tributary_value::{Expr, SqlError, SqlResult, Type, Value};

use super::table::plain_column;
use super::{Editor, Task};
use crate::ast::{self, Node, pg, required};
use crate::bind::{Binder, check_equality, column_of};
use crate::build;
use crate::definition::{Recorded, record_check, recorded_as};
use crate::error::{At, bail, error, refuse, unsupported};

/// PostgreSQL's limit on the columns of an index.
pub(super) const MAX_KEY: usize = 32;

/// A constraint, and the column in whose definition it stands, if any.
#[derive(Clone, Copy)]
pub(super) struct Written<'a> {
    pub constraint: &'a pg::Constraint,
    pub column: Option<usize>,
    /// In a column's definition, `DEFERRABLE` and the like are nodes of their own that follow it.
    pub attributes: &'a [Node],
}

pub(super) fn listed(
    table: &Table,
    names: &[Node],
    column: Option<usize>,
) -> SqlResult<Vec<usize>> {
    let mut columns = Vec::from_iter(column);
    for name in ast::names(names) {
        let column = column_of(table, name)?;
        if columns.contains(&column) {
            bail!(DUPLICATE_COLUMN, "column \"{name}\" appears twice in a constraint");
        }
        columns.push(column);
    }
    Ok(columns)
}

pub(super) fn key_columns(table: &Table, written: Written) -> SqlResult<Vec<usize>> {
    let columns =
        listed(table, &written.constraint.keys, written.column).at(written.constraint.location)?;
    check_indexable(table, &columns)?;
    check_unique(table, &columns)?;
    Ok(columns)
}

pub(super) fn check_unique(table: &Table, columns: &[usize]) -> SqlResult<()> {
    let is_jsonb = |&column: &usize| {
        let ty = table.columns[column].ty;
        ty.element().unwrap_or(ty) == Type::Jsonb
    };
    // A key would tell 1.0 from 1.00, which are equal.
    refuse(&[(columns.iter().any(is_jsonb), "jsonb in a primary or unique key")])
}

pub(super) fn check_indexable(table: &Table, columns: &[usize]) -> SqlResult<()> {
    if columns.len() > MAX_KEY {
        bail!(TOO_MANY_COLUMNS, "cannot use more than {MAX_KEY} columns in an index");
    }
    match columns
        .iter()
        .map(|&column| table.columns[column].ty)
        .find(|ty| check_equality(*ty).is_err())
    {
        Some(ty) => {
            bail!(UNDEFINED_OBJECT, "data type {ty} has no default operator class for an index")
        }
        None => Ok(()),
    }
}

/// Of a primary key or a `UNIQUE`.
pub(super) fn check_options(constraint: &pg::Constraint) -> SqlResult<()> {
    refuse(&[
        (constraint.deferrable || constraint.initdeferred, "a deferrable constraint"),
        (constraint.nulls_not_distinct, "NULLS NOT DISTINCT"),
        (constraint.without_overlaps, "WITHOUT OVERLAPS"),
        (!constraint.including.is_empty(), "INCLUDE"),
        (!constraint.indexname.is_empty(), "USING INDEX"),
        (
            !constraint.options.is_empty() || !constraint.indexspace.is_empty(),
            "an index's storage options",
        ),
    ])
}

impl Editor {
    pub(super) fn add_constraint(&mut self, id: TableId, written: Written) -> SqlResult<()> {
        let constraint = written.constraint;
        match constraint.contype() {
            ConstrType::ConstrCheck => self.add_check(id, constraint),
            ConstrType::ConstrForeign => self.add_foreign_key(id, written),
            ConstrType::ConstrPrimary => self.add_primary_key(id, written),
            ConstrType::ConstrUnique => {
                check_options(constraint)?;
                let columns = key_columns(self.table(id), written)?;
                let name = self.index_name(id, &constraint.conname, &columns, "key")?;
                self.add_unique(id, name, columns);
                Ok(())
            }
            ConstrType::ConstrExclusion => unsupported("an exclusion constraint"),
            _ => unsupported("NOT NULL as a table constraint"),
        }
    }

    pub(super) fn constraint_name(
        &self,
        id: TableId,
        given: &str,
        columns: &[usize],
        label: &str,
    ) -> SqlResult<String> {
        if given.is_empty() {
            return Ok(self.choose_name(id, columns, label));
        }
        if self.has_constraint(id, given) {
            bail!(
                DUPLICATE_OBJECT,
                "constraint \"{given}\" for relation \"{}\" already exists",
                self.table(id).name
            );
        }
        Ok(given.to_owned())
    }

    pub(super) fn index_name(
        &mut self,
        id: TableId,
        given: &str,
        columns: &[usize],
        label: &str,
    ) -> SqlResult<String> {
        if !given.is_empty() {
            self.is_new(given, false)?;
        }
        self.constraint_name(id, given, columns, label)
    }

    /// Has the statement fail with `error` if any row is `violating`.
    pub(super) fn forbid(
        &mut self,
        id: TableId,
        constraint: Option<Constraint>,
        violating: Expr,
        error: SqlError,
    ) {
        let input = Box::new(build::filter(build::scan(self.table(id)), violating));
        let first = Rel::Limit { input, limit: Some(Expr::Const(Value::Int(1))), offset: None };
        let violations = Query {
            rel: build::project(first, Vec::new()),
            params: Vec::new(),
            columns: Vec::new(),
        };
        self.postpone(id, constraint, Task::Validate { violations, error });
    }

    pub(super) fn postpone(&mut self, id: TableId, constraint: Option<Constraint>, task: Task) {
        self.catalog.unvalidated.extend(constraint.clone().map(|constraint| (id, constraint)));
        self.pending.push((id, constraint, task));
    }

    pub(super) fn validate(&mut self, id: TableId, constraint: Constraint) {
        let table = self.table(id).clone();
        let relation = &table.name;
        match &constraint {
            Constraint::NotNull(column) => {
                let name = &table.columns[*column].name;
                let error = error!(
                    NOT_NULL_VIOLATION,
                    "column \"{name}\" of relation \"{relation}\" contains null values"
                )
                .about_column(relation, name);
                self.forbid(
                    id,
                    Some(constraint.clone()),
                    build::is_null(Expr::Column(*column)),
                    error,
                );
            }
            Constraint::Check(name) if self.catalog.foreign_key(id, name).is_some() => {
                self.validate_foreign_key(id, name.clone())
            }
            Constraint::Check(name) => {
                let check = table
                    .checks
                    .iter()
                    .find(|check| check.name == *name)
                    .expect("it was just named");
                let error = error!(
                    CHECK_VIOLATION,
                    "check constraint \"{name}\" of relation \"{relation}\" is violated by some row"
                )
                .about_constraint(relation, name);
                self.forbid(
                    id,
                    Some(constraint.clone()),
                    build::not(check.condition.clone()),
                    error,
                );
            }
            &Constraint::Unique(claims) => {
                self.postpone(id, Some(constraint), Task::BuildClaims { table: id, claims })
            }
        }
    }

    pub(super) fn set_not_null(&mut self, id: TableId, column: usize) {
        let constraint = Constraint::NotNull(column);
        if !self.table(id).columns[column].not_null
            || self.catalog.unvalidated.contains(&(id, constraint.clone()))
        {
            self.revise(id).columns[column].not_null = true;
            self.validate(id, constraint);
        }
    }

    fn add_check(&mut self, id: TableId, constraint: &pg::Constraint) -> SqlResult<()> {
        let (node, table) = (required(&constraint.raw_expr)?, self.table(id));
        let bind = || Binder::new(&self.catalog).check(node, table);
        let Recorded { bound: condition, sql, reads_zone, has_local_literal, .. } =
            recorded_as(node, bind, |text| record_check(text, table, &self.catalog))?;
        self.require_utc(has_local_literal || reads_zone, "a CHECK that depends on the time zone")?;
        refuse(&[
            (!constraint.is_enforced, "NOT ENFORCED"),
            // Each replica evaluates it, and all must agree.
            (!condition.is_deterministic(), "a function such as now() or random() in a CHECK"),
        ])?;
        let read = Vec::from_iter(condition.columns());
        let name = self.constraint_name(
            id,
            &constraint.conname,
            if read.len() == 1 { &read } else { &[] },
            "check",
        )?;
        self.catalog.texts.checks.insert((id, name.clone()), CheckText { sql, reads_zone });
        // PostgreSQL reports the first that fails, by name, and comes to the indexes last.
        let place = self.table(id).checks.partition_point(|check| {
            check.name < name && !self.catalog.texts.is_check_of_index(id, &check.name)
        });
        self.revise(id).checks.insert(place, Check { name: name.clone(), condition });
        if constraint.skip_validation {
            self.catalog.unvalidated.insert((id, Constraint::Check(name)));
        } else {
            self.validate(id, Constraint::Check(name));
        }
        Ok(())
    }

    /// The rows already have their places, by a generated key, so this one is kept with claims.
    fn add_primary_key(&mut self, id: TableId, written: Written) -> SqlResult<()> {
        let table = self.table(id);
        if table.declared_key().is_some() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
        }
        check_options(written.constraint)?;
        let columns = key_columns(table, written)?;
        let name = self.index_name(id, &written.constraint.conname, &[], "pkey")?;
        columns.iter().for_each(|&column| self.set_not_null(id, column));
        self.revise(id).key_name = name.clone();
        self.add_unique(id, name, columns);
        Ok(())
    }

    pub(super) fn add_unique(&mut self, id: TableId, name: String, columns: Vec<usize>) {
        let table = self.table(id).clone();
        if table.key.iter().all(|column| columns.contains(column)) {
            return self.catalog.declarations.push_back(Declaration {
                table: id,
                name,
                columns,
                references: None,
            });
        }
        let claimed = columns.iter().map(|column| table.columns[*column].field()).collect();
        self.add_claims(id, name, (columns, None), claimed);
    }

    /// Adds a [`Unique`] of these columns and this formula, whose values are `claimed`.
    pub(super) fn add_claims(
        &mut self,
        id: TableId,
        name: String,
        (columns, formula): (Vec<usize>, Option<ClaimFormula>),
        claimed: Vec<Field>,
    ) {
        let (table, width) = (self.table(id).clone(), claimed.len());
        let key = table.key.iter().map(|column| table.columns[*column].field());
        let copied = claimed.into_iter().chain(key).map(|Field { name, ty, modifier }| Column {
            not_null: true,
            ..plain_column(&name, ty, modifier)
        });
        let claims = TableId(self.catalog.next_id());
        let definition = Table {
            columns: copied.collect(),
            key: (0..width).collect(),
            key_name: name.clone(),
            hidden: true,
            ..Table::empty(claims, &name)
        };
        self.catalog.tables.insert(claims, Arc::new(definition));
        self.revise(id).uniques.push(Unique { name, columns, claims, formula });
        self.validate(id, Constraint::Unique(claims));
    }
}
