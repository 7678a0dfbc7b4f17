//! What names mean: the columns of `FROM`, at each level of subquery.

use std::collections::BTreeMap;

use tributary_schema::{Aggregate, Catalog, Field, Over, SystemRelation, Table};
use tributary_value::{Expr, SqlError, SqlResult, Type, Value, planning};

use super::Binder;
use super::frame::Window;
use super::subquery::Appended;
use super::types::Typed;
use crate::ast::{self, pg};
use crate::error::{bail, error, refuse, unsupported};
use crate::reference::{lift, reference};

#[derive(Clone, Debug)]
pub(super) struct Output {
    pub name: String,
    pub value: Typed,
}

impl Output {
    pub fn field(&self) -> Field {
        Field { name: self.name.clone(), ty: self.value.ty, modifier: self.value.modifier }
    }

    /// `tableoid`, of a relation whose first column is null only where a join has padded it.
    fn table_oid(oid: u32) -> Output {
        let arms = vec![(Expr::IsNull(Box::new(Expr::Column(0))), Expr::NULL)];
        let expr = Expr::Case { arms, otherwise: Box::new(Expr::Const(Value::Int(oid.into()))) };
        Output { name: "tableoid".into(), value: Typed::new(expr, Type::Oid) }
    }

    /// Whether it is there only for those who name it.
    pub fn is_implicit(&self) -> bool {
        self.name == "tableoid" && matches!(self.value.expr, Expr::Case { .. })
    }

    /// The column at `index` of some row.
    pub fn column(index: usize, field: Field) -> Output {
        let value = Typed::modified(Expr::Column(index), field.ty, field.modifier);
        Output { name: field.name, value }
    }
}

/// A name that can qualify columns.
#[derive(Clone, Debug)]
pub(super) struct Item {
    pub name: String,
    pub columns: Vec<Output>,
    /// A table's primary key, which determines all its columns.
    pub key: Option<Vec<usize>>,
    pub whole: Whole,
}

/// What it takes to use an item's whole row as a value.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Whole {
    /// Whether an outer join may pad it. It is then null, which differs from a row of nulls.
    pub is_padded: bool,
    /// A column that is null only if it is padded.
    pub witness: Option<usize>,
    /// Whether PostgreSQL would take it for something other than its columns by these names.
    pub is_irregular: bool,
}

pub(super) struct WholeRow {
    pub columns: Vec<Output>,
    /// The row is null if this is.
    pub witness: Option<Expr>,
}

/// The names of one row. Their expressions are over that row.
#[derive(Clone, Debug, Default)]
pub(super) struct Scope {
    pub items: Vec<Item>,
    /// What an unqualified name can mean, in the order of `*`.
    pub columns: Vec<Output>,
}

impl Scope {
    fn of_columns(name: &str, columns: Vec<Output>) -> Scope {
        let item = Item {
            name: name.to_owned(),
            columns: columns.clone(),
            key: None,
            whole: Whole::default(),
        };
        Scope { items: vec![item], columns }
    }

    pub fn of_fields(name: &str, fields: impl IntoIterator<Item = Field>) -> Scope {
        let columns = fields.into_iter().enumerate().map(|(i, field)| Output::column(i, field));
        Scope::of_columns(name, columns.collect())
    }

    pub fn of_system(relation: &SystemRelation, name: &str) -> Scope {
        let column = |(index, &(name, ty)): (usize, &(&str, Type))| {
            Output::column(index, Field { name: name.into(), ty, modifier: -1 })
        };
        let columns = relation.columns.iter().enumerate().map(column);
        Scope::of_columns(name, columns.chain([Output::table_oid(relation.oid)]).collect())
    }

    /// As a query sees it, without the columns that are being added.
    pub fn of_table(table: &Table, name: &str, catalog: &Catalog) -> Scope {
        Scope::of_some(table, name, |column| !catalog.is_being_added(table.id, column))
    }

    /// As the table's own definitions see it. A `CHECK` may come with the column that it reads.
    pub fn of_definition(table: &Table) -> Scope {
        Scope::of_some(table, &table.name, |_| true)
    }

    fn of_some(table: &Table, name: &str, is_shown: impl Fn(usize) -> bool) -> Scope {
        let columns = table.visible_columns().filter(|(i, _)| is_shown(*i));
        let columns = columns.map(|(i, column)| Output::column(i, column.field()));
        let mut scope = Scope::of_columns(name, columns.collect());
        scope.items[0].key = Some(table.declared_key().unwrap_or(&table.key).to_vec());
        scope.items[0].whole.witness =
            table.key.iter().copied().find(|at| table.columns[*at].not_null);
        scope
    }

    /// For a table whose declared key cannot yet be relied on to tell its rows apart.
    pub fn keyed_by(mut self, key: &[usize]) -> Scope {
        self.items[0].key = Some(key.to_vec());
        self
    }

    /// All of it under one name.
    pub fn aliased(mut self, alias: Option<&pg::Alias>) -> SqlResult<Scope> {
        let Some(alias) = alias else { return Ok(self) };
        let names = ast::names(&alias.colnames);
        if names.len() > self.columns.len() {
            let (table, have, given) = (&alias.aliasname, self.columns.len(), names.len());
            bail!(
                INVALID_COLUMN_REFERENCE,
                "table \"{table}\" has {have} columns available but {given} columns specified"
            );
        }
        for (column, name) in self.columns.iter_mut().zip(names) {
            column.name = name.to_owned();
        }
        let (key, whole) = match &mut self.items[..] {
            [only] => (only.key.take(), only.whole),
            _ => Default::default(),
        };
        let mut scope = Scope::of_columns(&alias.aliasname, self.columns);
        (scope.items[0].key, scope.items[0].whole) = (key, whole);
        Ok(scope)
    }

    /// For a side of an outer join, which may have nulls in place of a row.
    pub fn pad(&mut self) {
        self.items.iter_mut().for_each(|item| item.whole.is_padded = true);
    }

    pub fn irregular_if(mut self, is_irregular: bool) -> Scope {
        self.items.iter_mut().for_each(|item| item.whole.is_irregular |= is_irregular);
        self
    }

    /// The same names, once `offset` other columns come first.
    pub fn offset(mut self, offset: usize) -> Scope {
        let qualified = self.items.iter_mut().flat_map(|item| &mut item.columns);
        for column in qualified.chain(&mut self.columns) {
            column.value.expr.visit_mut(&mut |node| {
                if let Expr::Column(index) = node {
                    *index += offset;
                }
            });
        }
        self.items.iter_mut().flat_map(|item| &mut item.key).flatten().for_each(|i| *i += offset);
        self.items.iter_mut().flat_map(|item| &mut item.whole.witness).for_each(|i| *i += offset);
        self
    }

    pub fn merge(mut self, other: Scope) -> SqlResult<Scope> {
        for item in other.items {
            if !item.name.is_empty() && self.items.iter().any(|known| known.name == item.name) {
                bail!(DUPLICATE_ALIAS, "table name \"{}\" specified more than once", item.name);
            }
            self.items.push(item);
        }
        self.columns.extend(other.columns);
        Ok(self)
    }
}

/// Where an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clause {
    /// As an error puts it: "not allowed in …".
    pub name: &'static str,
    pub subqueries: bool,
    pub aggregates: bool,
    pub sets: bool,
    pub windows: bool,
    /// Whether it is an entry of `ORDER BY` or the like.
    pub is_key: bool,
}

impl Clause {
    pub const SELECT: Clause = Clause { sets: true, windows: true, ..Clause::grouped("SELECT") };

    pub const fn scalar(name: &'static str) -> Clause {
        Clause {
            name,
            subqueries: false,
            aggregates: false,
            windows: false,
            sets: false,
            is_key: false,
        }
    }

    pub const fn row(name: &'static str) -> Clause {
        Clause { subqueries: true, ..Clause::scalar(name) }
    }

    pub const fn grouped(name: &'static str) -> Clause {
        Clause { aggregates: true, ..Clause::row(name) }
    }
}

/// A row, and what the expressions over it have asked to have computed beside it.
#[derive(Debug)]
pub(super) struct Level {
    pub scope: Scope,
    pub clause: Clause,
    /// Earlier items of a `FROM` are only visible to one that is lateral.
    pub hidden: bool,
    pub appended: Vec<Appended>,
    pub aggregates: Vec<Aggregate>,
    /// Which of `appended` is `count(*) OVER ()`.
    pub total: Option<usize>,
    /// One for each call of a window function.
    pub windows: Vec<Over>,
    pub named_windows: BTreeMap<String, Window>,
}

pub(super) fn find<'a>(columns: &'a [Output], name: &str) -> SqlResult<Option<&'a Output>> {
    // Comparing a name is far quicker than visiting a node.
    planning::checkpoints(columns.len() as u64 / 8);
    let mut found = columns.iter().filter(|column| column.name == name);
    match (found.next(), found.next()) {
        (_, Some(_)) => bail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous"),
        (first, None) => Ok(first),
    }
}

fn missing_column(name: &str, written: &str) -> SqlError {
    if matches!(name, "ctid" | "xmin" | "xmax" | "cmin" | "cmax" | "tableoid") {
        return SqlError::unsupported(format_args!("the system column {name}"));
    }
    error!(UNDEFINED_COLUMN, "column {written} does not exist")
}

impl Binder<'_> {
    /// Runs `bind` over a row of `scope`.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, Scope)> {
        let (appended, aggregates, windows, named_windows) = Default::default();
        self.levels.push(Level {
            scope,
            clause,
            hidden: false,
            appended,
            aggregates,
            total: None,
            windows,
            named_windows,
        });
        let bound = bind(self);
        let level = self.levels.pop().expect("levels are pushed and popped in pairs");
        Ok((bound?, level.scope))
    }

    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound within a level")
    }

    pub(super) fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.level().clause, clause);
        let bound = bind(self);
        self.level().clause = outer;
        bound
    }

    /// For a `construct` that may skip its arguments, which cannot then repeat the row.
    pub(super) fn without_sets<T>(
        &mut self,
        construct: &'static str,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        match self.levels.last().map(|level| level.clause).filter(|clause| clause.sets) {
            Some(clause) => self.in_clause(Clause { name: construct, sets: false, ..clause }, bind),
            None => bind(self),
        }
    }

    /// Nearest first, each with its reach.
    fn scopes(&self) -> impl Iterator<Item = (usize, &Scope)> {
        let levels = self.levels.iter().rev().enumerate();
        levels.filter(|(_, level)| !level.hidden).map(|(reach, level)| (reach, &level.scope))
    }

    fn item(&self, path: &[&str]) -> SqlResult<(usize, &Item)> {
        let name = match path {
            [name] | ["public" | "pg_catalog" | "information_schema" | "tributary", name] => name,
            _ => {
                bail!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{}\"", path.join("."))
            }
        };
        let mut found = self.scopes().filter_map(|(reach, scope)| {
            Some((reach, scope.items.iter().find(|item| item.name == *name)?))
        });
        found.next().ok_or_else(|| {
            error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\"")
        })
    }

    pub(super) fn column(&mut self, path: &[&str]) -> SqlResult<Typed> {
        let (reach, column) = match path.split_last() {
            Some((name, [])) => self.unqualified(name)?,
            Some((name, qualifier)) => {
                let (reach, item) = self.item(qualifier)?;
                let missing = || missing_column(name, &format!("{}.{name}", item.name));
                (reach, find(&item.columns, name)?.ok_or_else(missing)?)
            }
            None => bail!(SYNTAX_ERROR, "a column needs a name"),
        };
        Ok(Typed { expr: lift(column.value.expr.clone(), reach), ..column.value })
    }

    fn unqualified(&self, name: &str) -> SqlResult<(usize, &Output)> {
        for (reach, scope) in self.scopes() {
            if let Some(column) = find(&scope.columns, name)? {
                return Ok((reach, column));
            }
        }
        if self.item(&[name]).is_ok() {
            return unsupported("a whole row as a value");
        }
        if self.levels.last().is_some_and(|level| level.clause.name == "DEFAULT expressions") {
            bail!(NOT_SUPPORTED, "cannot use column reference in DEFAULT expression");
        }
        Err(missing_column(name, &format!("\"{name}\"")))
    }

    /// The row that `path`, or `path.*`, stands for, unless it is a column.
    pub(super) fn whole_row(
        &mut self,
        path: &[&str],
        is_star: bool,
    ) -> SqlResult<Option<WholeRow>> {
        let is_column = |name: &str| {
            self.scopes().any(|(_, scope)| scope.columns.iter().any(|column| column.name == name))
        };
        let is_item = matches!(path, [name] if !is_column(name) && self.item(path).is_ok());
        if path.is_empty() || !(is_star || is_item) {
            return Ok(None);
        }
        let (reach, item) = self.item(path)?;
        let Whole { is_padded, witness, is_irregular } = item.whole;
        refuse(&[
            (
                is_irregular,
                "the whole row of a function, or of a table whose columns have aliases,",
            ),
            // It would have to follow the table's columns as they change.
            (item.key.is_some() && self.params.is_none(), "a table's whole row in a definition"),
        ])?;
        if is_padded && witness.is_none() {
            self.marks_padding = true;
            return unsupported("the whole row of a subquery in an outer join, here,");
        }
        let witness = witness.filter(|_| is_padded).map(|column| reference(reach, column));
        let columns = self.star(path)?;
        columns.iter().for_each(|it| self.record_use(&it.value));
        self.record_positions(&columns);
        Ok(Some(WholeRow { columns, witness }))
    }

    /// A star in a select list. That of a definition is noted, since it must never grow.
    pub(super) fn listed_star(&mut self, star: &pg::ColumnRef) -> SqlResult<Vec<Output>> {
        let qualifier = ast::names(&star.fields);
        let outputs = self.star(&qualifier)?;
        self.record_star(star, &outputs);
        Ok(outputs)
    }

    /// What `*` or `qualifier.*` stands for.
    pub(super) fn star(&mut self, qualifier: &[&str]) -> SqlResult<Vec<Output>> {
        if qualifier.is_empty() {
            let scope = &self.level().scope;
            if scope.items.is_empty() {
                bail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
            }
            return Ok(scope.columns.iter().filter(|it| !it.is_implicit()).cloned().collect());
        }
        let (reach, item) = self.item(qualifier)?;
        let lifted =
            item.columns.iter().filter(|it| !it.is_implicit()).cloned().map(|mut column| {
                column.value.expr = lift(column.value.expr, reach);
                column
            });
        Ok(lifted.collect())
    }
}
