//! Finds the rows of an `UPDATE` or a `DELETE`.
//!
//! Invariant: the evaluation that found them lasts until those that changed have been rechecked.

use tributary_schema::{Rel, Table};
use tributary_value::{Expr, Row, Scope, SqlResult, Value};

use super::recheck::Stale;
use super::{Execution, Statement};
use crate::locks::Changed;
use crate::tables::{Tables, encoded_key};

pub(crate) struct Found<'e> {
    execution: Execution<'e>,
    /// Each starts with a row of the table. A join may have that more than once.
    pub rows: Vec<Row>,
}

impl Statement<'_> {
    /// All rows of `rel`, or at least `enough`.
    pub async fn first_rows(
        &self,
        rel: &Rel,
        params: &[Value],
        tables: &dyn Tables,
        enough: usize,
    ) -> SqlResult<Vec<Row>> {
        let (execution, scope) = (self.prepare(rel, false, params, tables)?, Scope::default());
        let operator = execution.operator(&scope);
        operator.collect(operator.run(&execution.plan, &[]), enough).await
    }

    /// It stops once it has `enough`.
    pub async fn find<'e>(
        &'e self,
        target: &Rel,
        params: &[Value],
        tables: &'e dyn Tables,
        enough: usize,
    ) -> SqlResult<Found<'e>> {
        let execution = self.prepare(target, self.locking().is_some(), params, tables)?;
        let scope = Scope::default();
        let operator = execution.operator(&scope);
        let rows = operator.collect(operator.run(&execution.plan, &[]), enough).await?;
        Ok(Found { execution, rows })
    }
}

impl Found<'_> {
    /// Makes again those of `table` that have `changed`, or leaves them out.
    pub async fn recheck(&mut self, table: &Table, changed: &Changed) -> SqlResult<()> {
        let Self { execution, rows } = self;
        let old = Vec::from_iter(
            rows.extract_if(.., |row| changed.contains_key(&encoded_key(table, row))),
        );
        let stale = old
            .iter()
            .map(|row| Stale { row, versions: vec![changed[&encoded_key(table, row)].clone()] });
        let (stale, scope) =
            (Vec::from_iter(stale.filter(|it| it.versions[0].is_some())), Scope::default());
        let plan = (&execution.plan, &execution.recheck);
        let remade = execution.operator(&scope).recheck(plan, [&table.key[..]; 2], &stale).await?;
        rows.extend(remade.into_iter().flatten());
        Ok(())
    }

    /// An expression of the statement, over [`Found::rows`].
    pub fn widen(&self, expr: &Expr) -> Expr {
        expr.clone().map_columns(|at| self.execution.recheck.places[at])
    }

    /// With the columns that the statement gave them.
    pub fn into_rows(self) -> Vec<Row> {
        self.rows.into_iter().map(|row| self.execution.recheck.narrow(row)).collect()
    }
}
