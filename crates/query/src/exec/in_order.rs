//! Runs a projection whose subqueries use a sequence or a setting or lock rows, each only where it is reached.
//!
//! An expression cannot wait. So a subquery's column starts as an error, which stops the expression that
//! reads it. The subquery is then run, and the expression starts again with the answers that it has had.
//!
//! Invariant: each call is made once, in the order in which the columns reach it.

use std::sync::Arc;

use futures::TryStreamExt;
use tributary_schema::SubqueryKind;
use tributary_value::{AmbientCall, Expr, Row, SqlError, SqlResult, Value};

use super::{Cursor, Operator, batches};
use crate::budget::Charge;
use crate::plan::{Apply, Combine, Plan, PlanNode};
use crate::tables::Batches;

struct InOrder<'a, 'e> {
    operator: Operator<'a, 'e>,
    input: Batches<'a>,
    waiting: std::vec::IntoIter<Row>,
    /// In the order of their columns, which follow the input's.
    subqueries: Vec<Subquery<'a>>,
    columns: &'a [Expr],
    /// For the answers that are kept.
    charge: Charge<'a>,
}

struct Subquery<'a> {
    apply: &'a Apply,
    kind: SubqueryKind,
    /// What reading its column raises until it has run. It is like no other error.
    unknown: Arc<SqlError>,
    /// If it reads nothing of the row, it runs only for the first that reaches it.
    kept: Option<Value>,
}

impl Subquery<'_> {
    fn has_yet_to_run(&self, column: &Value) -> bool {
        matches!(column, Value::Failed(error) if *error == self.unknown)
    }
}

impl<'a> Operator<'a, '_> {
    pub(super) fn in_order(
        self,
        mut input: &'a Plan,
        count: usize,
        columns: &'a [Expr],
        probe: &[Row],
    ) -> Batches<'a> {
        let mut subqueries = Vec::new();
        while subqueries.len() < count
            && let PlanNode::Apply(apply) = &input.node
            && let Combine::Column(kind) = apply.combine
        {
            let unknown = SqlError::internal(format!("subquery {} has not run", subqueries.len()));
            subqueries.push(Subquery { apply, kind, unknown: unknown.into(), kept: None });
            input = &apply.input;
        }
        assert_eq!(subqueries.len(), count, "no filter is put between the subqueries");
        subqueries.reverse();
        let (input, charge) = (self.run(input, probe), self.statement().budget.charge());
        let waiting = Vec::new().into_iter();
        batches(InOrder { operator: self, input, waiting, subqueries, columns, charge })
    }
}

impl InOrder<'_, '_> {
    async fn eval(&mut self, expr: &Expr, row: &mut Row) -> SqlResult<Value> {
        let (Operator { scope, .. }, statement) = (self.operator, self.operator.statement());
        let (mut answers, mut charge) = (Vec::<Value>::new(), statement.budget.charge());
        loop {
            let mut given = 0;
            let outcome = expr.eval_with(row, scope, &mut |call: AmbientCall, args: &[Value]| {
                if given == answers.len() {
                    answers.push(statement.world.call(call, args)?);
                    charge.add(answers[given].heap_size())?;
                }
                given += 1;
                Ok(answers[given - 1].clone())
            });
            let is_wanted = |it: &Subquery| outcome.as_ref().err() == Some(&it.unknown);
            let Some(wanted) = self.subqueries.iter().position(is_wanted) else { return outcome };
            self.run(wanted, row).await?;
        }
    }

    /// Fills in the column of one subquery, after those of any that it reads.
    async fn run(&mut self, wanted: usize, row: &mut Row) -> SqlResult<()> {
        let (first, mut due) = (row.len() - self.subqueries.len(), vec![wanted]);
        while let Some(&at) = due.last() {
            let Subquery { apply, kind, .. } = self.subqueries[at];
            let mut read = apply.arguments.iter().filter_map(|column| column.checked_sub(first));
            let is_unknown = |at: &usize| self.subqueries[*at].has_yet_to_run(&row[first + at]);
            if let Some(earlier) = read.find(is_unknown) {
                due.push(earlier);
                continue;
            }
            let value = match self.subqueries[at].kept.clone() {
                Some(kept) => kept,
                None => self.operator.value(apply, kind, &row[..first + at]).await?,
            };
            if apply.arguments.is_empty() && self.subqueries[at].kept.is_none() {
                self.charge.add(value.heap_size())?;
                self.subqueries[at].kept = Some(value.clone());
            }
            row[first + at] = value;
            due.pop();
        }
        Ok(())
    }
}

impl Cursor for InOrder<'_, '_> {
    /// One row at a time, so that what is above sees its effects before the next row's.
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let mut row = loop {
            if let Some(row) = self.waiting.next() {
                break row;
            }
            let Some(rows) = self.input.try_next().await? else { return Ok(None) };
            self.waiting = rows.into_iter();
        };
        row.extend(self.subqueries.iter().map(|it| Value::Failed(it.unknown.clone())));
        let statement = self.operator.statement();
        let (mut values, mut charge) = (Vec::new(), statement.budget.charge());
        for column in self.columns {
            let value = self.eval(column, &mut row).await?;
            charge.add(value.heap_size())?;
            values.push(value);
        }
        statement.pace(1).await?;
        Ok(Some(vec![values]))
    }
}
