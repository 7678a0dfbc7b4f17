//! Whether what a backup says could have come from a cluster. Its checksums have no key, so they
//! show only that it is as it was written.
//!
//! Invariant: only what no version has ever stored is refused, since a true backup must always restore.
//! So rows are not held to their constraints, which may never have been validated.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tributary_schema::{Piece, Sql, TableId};
use tributary_value::{Type, Value};

use super::{Column, Declaration, Definitions, Id, IndexKey, Table, rows};

/// Whether `value` is held as those of its type are.
fn fits(value: &Value, ty: Type) -> bool {
    use Type::*;
    match value {
        Value::Null => true,
        Value::Bool(_) => ty == Bool,
        Value::Int(_) => matches!(ty, Int2 | Int4 | Int8 | Oid | Reg(_)),
        Value::Float(_) => ty.is_float(),
        Value::Numeric(_) => ty == Numeric,
        Value::Text(_) | Value::Padded(_) => {
            matches!(ty, Text | Varchar | Bpchar | Name | Char | Json | Jsonb | Unknown | Void)
        }
        Value::Bytes(_) => matches!(ty, Bytea | Inet | Enum(_)),
        Value::Date(_) => ty == Date,
        Value::Time(_) => ty == Time,
        Value::Timestamp(_) => matches!(ty, Timestamp | Timestamptz),
        Value::Interval(_) => ty == Interval,
        Value::Uuid(_) => ty == Uuid,
        Value::Failed(_) => false,
        Value::Array(elements) => {
            let element = ty.element().or((ty == Int2Vector).then_some(Int2));
            element.is_some_and(|ty| elements.iter().all(|value| fits(value, ty)))
        }
    }
}

impl Definitions {
    fn table(&self, id: Id) -> Result<&Table> {
        let table = self.tables.iter().find(|table| table.id == id);
        table.with_context(|| format!("it has no table {id}"))
    }

    pub fn validate(&self) -> Result<()> {
        let ids = self.tables.iter().map(|it| it.id).chain(self.sequences.iter().map(|it| it.id));
        let (mut seen, mut names) = (BTreeSet::new(), BTreeSet::new());
        ensure!(self.last_id < 1 << 31, "its last id is out of range");
        for id in ids.chain(self.notes.roles.values().map(|role| role.id)) {
            ensure!(id <= self.last_id && seen.insert(id), "the id {id} could be used twice");
        }
        for table in &self.tables {
            ensure!(table.hidden || names.insert(&table.name), "it has {} twice", table.name);
            self.validate_table(table).with_context(|| format!("in the table {}", table.name))?;
        }
        for Declaration { table, columns, references, .. } in &self.notes.declarations {
            if let Some((parent, key, rules)) = references {
                self.table(*table)?.has(columns.iter().chain(&rules.set_on_delete))?;
                self.table(*parent)?.has(key)?;
                ensure!(!key.is_empty() && key.len() == columns.len(), "a foreign key is uneven");
            }
        }
        for index in self.notes.indexes.values() {
            let keys = index.parts.iter().filter_map(|part| match &part.key {
                IndexKey::Column(column) => Some(column),
                IndexKey::Expression(_) => None,
            });
            self.table(index.table)?.has(keys.chain(&index.reads))?;
            let expressions = index.parts.iter().filter_map(|part| match &part.key {
                IndexKey::Column(_) => None,
                IndexKey::Expression(sql) => Some(sql),
            });
            expressions
                .chain(&index.predicate)
                .try_for_each(|it| self.validate_sql(it, Some(index.table)))?;
        }
        let checks = self.notes.checks.iter().map(|((table, _), it)| (&it.0, Some(*table)));
        let defaults = self.notes.defaults.values().map(|it| (&it.0, None));
        let mut all = self.views.iter().map(|it| (&it.sql, None)).chain(defaults).chain(checks);
        all.try_for_each(|(sql, row)| self.validate_sql(sql, row))
    }

    /// Its columns are those of a `row` of that table.
    fn validate_sql(&self, sql: &Sql, row: Option<Id>) -> Result<()> {
        for piece in &sql.0 {
            match piece {
                Piece::Column(at) => {
                    self.table(row.context("a column has no table")?)?.has([at])?
                }
                Piece::Table(it) => {
                    self.table(it.table.0)?.has(it.columns.iter().map(|it| &it.at))?;
                    ensure!(it.aliased <= it.columns.len(), "a view has too many aliases");
                }
                _ => {}
            }
        }
        let is_known = |oid| self.enums.iter().any(|it| it.oid == oid);
        ensure!(sql.enums().all(is_known), "a definition names an enum that it lacks");
        Ok(())
    }

    fn validate_table(&self, table: &Table) -> Result<()> {
        ensure!(!table.key.is_empty(), "there is no key");
        table.has(&table.key)?;
        table.columns.iter().try_for_each(|column| column.holds(&column.missing))?;
        table.checks.iter().try_for_each(|(_, condition)| table.has(&condition.columns()))?;
        for unique in &table.uniques {
            table.has(&unique.columns)?;
            let claims = self.table(unique.claims)?;
            let mut exprs =
                unique.formula.iter().flat_map(|(values, tests)| values.iter().chain(tests));
            exprs.try_for_each(|expr| table.has(&expr.columns()))?;
            let width = unique.formula.as_ref().map_or(unique.columns.len(), |it| it.0.len());
            let is_apt = claims.hidden && claims.key.len() == width;
            ensure!(is_apt, "the claims of {} are another table's", unique.name);
        }
        Ok(())
    }

    /// The definitions must be valid.
    pub fn validate_rows(&self, table: TableId, stored: &[impl AsRef<[u8]>]) -> Result<()> {
        let table = self.table(table.0)?;
        let validated = stored.iter().try_for_each(|row| table.validate_row(row.as_ref()));
        validated.with_context(|| format!("in the table {}", table.name))
    }
}

impl Table {
    fn has<'a>(&self, columns: impl IntoIterator<Item = &'a usize>) -> Result<()> {
        let has_all = columns.into_iter().all(|column| *column < self.columns.len());
        ensure!(has_all, "a definition names a column that {} lacks", self.name);
        Ok(())
    }

    fn validate_row(&self, stored: &[u8]) -> Result<()> {
        let row = rows::decode(stored).context("a row is malformed")?;
        self.columns.iter().zip(&row).try_for_each(|(column, value)| column.holds(value))?;
        let mut key = self.key.iter().map(|at| row.get(*at).unwrap_or(&self.columns[*at].missing));
        ensure!(!key.any(Value::is_null), "a row's key is null");
        Ok(())
    }
}

impl Column {
    fn holds(&self, value: &Value) -> Result<()> {
        ensure!(fits(value, self.ty), "a value of {} is not of its type", self.name);
        Ok(())
    }
}
