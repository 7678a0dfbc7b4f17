//! A database in a few vectors, so that what the binder produces can be run.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_schema::{Action, Arbiter, Catalog, Mutation, OnConflict, Query, Table, TableId};
use tributary_sql::{Applied, Ddl, Statement, Task, Template, apply_ddl, bind, parse};
use tributary_value::{Expr, Row, Scope, SqlError, SqlResult, SqlState, Value};

#[derive(Default)]
pub struct Database {
    pub catalog: Catalog,
    pub arguments: Vec<Value>,
    tables: BTreeMap<TableId, Vec<Row>>,
    /// How often each sequence was drawn from.
    pub calls: RefCell<BTreeMap<i64, i64>>,
}

fn collide(columns: &[usize], a: &[Value], b: &[Value]) -> bool {
    columns.iter().all(|&column| !a[column].is_null() && a[column].sql_cmp(&b[column]).is_eq())
}

fn unique_keys(table: &Table, arbiter: Arbiter) -> Vec<&Vec<usize>> {
    match arbiter {
        Arbiter::PrimaryKey => vec![&table.key],
        Arbiter::Unique(index) => vec![&table.uniques[index].columns],
        Arbiter::Any => {
            table.uniques.iter().map(|unique| &unique.columns).chain([&table.key]).collect()
        }
    }
}

fn check_unique(keys: &[&Vec<usize>], rows: &[Row]) -> SqlResult<()> {
    let mut pairs =
        rows.iter().enumerate().flat_map(|(i, a)| rows[..i].iter().map(move |b| (a, b)));
    if pairs.any(|(a, b)| keys.iter().any(|key| collide(key, a, b))) {
        return Err(SqlError::new(SqlState::UNIQUE_VIOLATION, "duplicate key"));
    }
    Ok(())
}

impl Database {
    pub fn bind(&self, sql: &str) -> SqlResult<Statement> {
        let parsed = parse(sql)?;
        assert_eq!(parsed.len(), 1, "{sql}");
        bind(&parsed[0], &self.catalog, &[])
    }

    /// Binds the text's template instead, if it has one that will do, and keeps its arguments.
    pub fn bind_template(&mut self, sql: &str) -> Option<Statement> {
        let template = Template::of(sql)?;
        let statement =
            bind(&parse(&template.text).ok()?[0], &self.catalog, &template.declared).ok()?;
        self.arguments = template.arguments(statement.params(), &self.catalog)?;
        Some(statement)
    }

    pub fn execute(&mut self, statement: &Statement) -> SqlResult<Vec<Row>> {
        match statement {
            Statement::Select { query, .. } => return self.rows(&query.rel, &Scope::default()),
            Statement::Mutation(mutation) => return self.mutate(mutation),
            Statement::Truncate(deletes, ..) => {
                deletes.iter().try_for_each(|delete| self.mutate(delete).map(drop))?
            }
            Statement::Ddl(ddl) => drop(self.define(ddl)?),
            Statement::CreateCache { name, sql, query, .. } => self.add_cache(name, sql, query),
            _ => {}
        }
        Ok(Vec::new())
    }

    /// With the plan of a trivial query, since nothing here reads a plan.
    fn add_cache(&mut self, name: &str, sql: &str, query: &Query) {
        let Ok(Statement::Select { query: trivial, .. }) = self.bind("SELECT 1") else { panic!() };
        self.catalog = tributary_plan::create_cache(&self.catalog, name, sql, trivial).unwrap();
        let cache = self.catalog.caches.values_mut().last().unwrap();
        Arc::make_mut(cache).query = query.clone();
    }

    pub fn define(&mut self, ddl: &Ddl) -> SqlResult<Applied> {
        let applied = apply_ddl(&self.catalog, &ddl.at(Value::from_unix_micros(0)))?;
        self.catalog = applied.catalog.clone();
        if let Some(follow_up) = &applied.follow_up {
            let outcome = follow_up.tasks.iter().try_for_each(|task| self.perform(task));
            self.catalog = if outcome.is_ok() {
                follow_up.confirm(&self.catalog)
            } else {
                follow_up.undo(&self.catalog)
            };
            outcome?;
        }
        Ok(applied)
    }

    fn perform(&self, task: &Task) -> SqlResult<()> {
        match task {
            Task::Validate { violations, error } => {
                if self.rows(&violations.rel, &Scope::default())?.is_empty() {
                    Ok(())
                } else {
                    Err(error.clone())
                }
            }
            // This interpreter knows nothing of foreign keys.
            Task::FindParents { .. } => Ok(()),
            Task::BuildClaims { table, claims } => {
                let unique = self.catalog.tables[table]
                    .uniques
                    .iter()
                    .find(|unique| unique.claims == *claims);
                check_unique(&[&unique.unwrap().columns], &self.stored(*table))
            }
        }
    }

    /// At the table's full width.
    pub fn stored(&self, table: TableId) -> Vec<Row> {
        let columns = &self.catalog.tables[&table].columns;
        let widen = |row: &Row| {
            row.iter().chain(columns[row.len()..].iter().map(|c| &c.missing)).cloned().collect()
        };
        self.tables.get(&table).into_iter().flatten().map(widen).collect()
    }

    fn mutate(&mut self, mutation: &Mutation) -> SqlResult<Vec<Row>> {
        let (table, scope) = (self.catalog.tables[&mutation.table].clone(), Scope::default());
        let (mut stored, mut touched) = (self.stored(table.id), Vec::new());
        match &mutation.action {
            Action::Insert { rows, on_conflict } => {
                for row in self.rows(rows, &scope)? {
                    touched.extend(self.insert(&table, &mut stored, row, on_conflict.as_ref())?);
                }
            }
            Action::Update { target, set } => {
                let targets = self.rows(target, &scope)?;
                for row in &mut stored {
                    if let Some(joined) = targets.iter().find(|joined| joined.starts_with(row)) {
                        touched.push(self.assign(row, set, joined)?);
                    }
                }
            }
            Action::Delete { target } => {
                let targets = self.rows(target, &scope)?;
                touched
                    .extend(stored.extract_if(.., |row| {
                        targets.iter().any(|joined| joined.starts_with(row))
                    }));
            }
        }
        self.check(&table, &stored)?;
        self.tables.insert(table.id, stored);
        let returning: Vec<_> = mutation.returning.iter().map(|(_, expr)| expr.clone()).collect();
        touched
            .iter()
            .filter(|_| !returning.is_empty())
            .map(|row| self.eval_all(&returning, row, &scope))
            .collect()
    }

    fn assign(&self, row: &mut Row, set: &[(usize, Expr)], over: &[Value]) -> SqlResult<Row> {
        for (column, value) in set {
            row[*column] = self.eval(value, over, &Scope::default())?;
        }
        Ok(row.clone())
    }

    fn insert(
        &self,
        table: &Table,
        stored: &mut Vec<Row>,
        row: Row,
        on_conflict: Option<&OnConflict>,
    ) -> SqlResult<Option<Row>> {
        assert_eq!(row.len(), table.columns.len());
        let keys = on_conflict.map_or(Vec::new(), |clause| unique_keys(table, clause.arbiter));
        let Some(existing) =
            stored.iter_mut().find(|old| keys.iter().any(|key| collide(key, old, &row)))
        else {
            stored.push(row.clone());
            return Ok(Some(row));
        };
        let Some(upsert) = on_conflict.and_then(|clause| clause.update.as_ref()) else {
            return Ok(None);
        };
        let both = vec![[existing.clone(), row].concat()];
        let both =
            self.filter(both, upsert.condition.as_ref().unwrap_or(&Expr::TRUE), &Scope::default())?;
        both.first().map(|both| self.assign(existing, &upsert.set, both)).transpose()
    }

    fn check(&self, table: &Table, rows: &[Row]) -> SqlResult<()> {
        for row in rows {
            if table
                .columns
                .iter()
                .zip(row)
                .any(|(column, value)| column.not_null && value.is_null())
            {
                return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, "null value"));
            }
            for check in &table.checks {
                if self.eval(&check.condition, row, &Scope::default())? == Value::Bool(false) {
                    return Err(SqlError::new(SqlState::CHECK_VIOLATION, &check.name));
                }
            }
        }
        check_unique(&unique_keys(table, Arbiter::Any), rows)
    }
}
