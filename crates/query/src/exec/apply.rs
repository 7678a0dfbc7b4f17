//! Runs subqueries and lateral joins.
//!
//! Three things keep a correlated subquery from costing a scan for each row: an answer is reused
//! for rows with the same arguments, several run at once, and the part that is the same for every
//! row is kept and hashed.
//!
//! So a subquery runs before anyone knows whether a `CASE` or an `OR` will skip it. If it fails, its
//! column is [`Value::Failed`], and the error is raised by whichever expression reads that.

use std::collections::VecDeque;

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tributary_schema::SubqueryKind;
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value, meter};

use super::{Cursor, Operator, batches};
use crate::budget::{Charge, STATEMENT_BYTES};
use crate::plan::{Apply, Combine, Plan};
use crate::scalar::{pick, row_size};
use crate::tables::Batches;

/// How many runs of a subquery are in flight, by its depth. Nested subqueries multiply these.
const CONCURRENT_RUNS: [usize; 2] = [16, 4];
/// Past this, remembered answers are forgotten.
const ANSWER_BYTES: usize = STATEMENT_BYTES / 16;

struct Applying<'a, 'e> {
    operator: Operator<'a, 'e>,
    apply: &'a Apply,
    input: Batches<'a>,
    waiting: VecDeque<Row>,
    /// By arguments.
    answers: FxHashMap<Row, Vec<Row>>,
    charge: Charge<'a>,
}

/// Whether an error comes of what was evaluated, and not of a limit, a cancellation or the cluster.
pub(super) fn is_about_values(state: SqlState) -> bool {
    matches!(state.0, [b'2', b'1' | b'2', ..] | [b'4', b'2', ..] | [b'0', b'A', ..])
        || state == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
}

impl<'a> Operator<'a, '_> {
    pub(super) fn apply(self, apply: &'a Apply, probe: &[Row]) -> Batches<'a> {
        let (input, charge) = (self.run(&apply.input, probe), self.statement().budget.charge());
        let (waiting, answers) = Default::default();
        batches(Applying { operator: self, apply, input, waiting, answers, charge })
    }

    /// The rows to put beside `row`. A subquery has one, of one value.
    async fn answer(self, apply: &'a Apply, row: &[Value]) -> SqlResult<Vec<Row>> {
        match apply.combine {
            Combine::Column(kind) => Ok(vec![vec![self.value(apply, kind, row).await?]]),
            Combine::Lateral { .. } => self.first_rows(&apply.query, row, usize::MAX).await,
        }
    }

    pub(super) async fn value(
        self,
        apply: &'a Apply,
        kind: SubqueryKind,
        row: &[Value],
    ) -> SqlResult<Value> {
        let enough = if kind == SubqueryKind::Exists { 1 } else { 2 };
        let rows = self.first_rows(&apply.query, row, enough).await;
        let value = rows.and_then(|rows| match (kind, &rows[..]) {
            (SubqueryKind::Exists, _) => Ok(Value::Bool(!rows.is_empty())),
            (SubqueryKind::Scalar, []) => Ok(Value::Null),
            (SubqueryKind::Scalar, [only]) => Ok(only[0].clone()),
            (SubqueryKind::Scalar, _) => Err(SqlError::new(
                SqlState::CARDINALITY_VIOLATION,
                "more than one row returned by a subquery used as an expression",
            )),
        });
        match value {
            // One with an effect runs only where it is reached, and must not be left half done.
            Err(error) if is_about_values(error.state) && !apply.has_effect => {
                Ok(Value::Failed(error.into()))
            }
            value => value,
        }
    }

    /// At least `enough` of the rows that `query` has for `row`, or all.
    fn first_rows<'r>(
        self,
        query: &'a Plan,
        row: &'r [Value],
        enough: usize,
    ) -> BoxFuture<'r, SqlResult<Vec<Row>>>
    where
        'a: 'r,
    {
        async move {
            let scope = self.scope.nested(row);
            let run = self.execution.drawn.start(self.run);
            let nested = Operator { execution: self.execution, scope: &scope, run: &run };
            let rows = nested.collect(nested.run(query, &[]), enough).await;
            self.execution.drawn.end(&run);
            rows
        }
        .boxed()
    }

    fn combine(
        self,
        how: &Combine,
        mut row: Row,
        answer: &[Row],
        out: &mut Vec<Row>,
    ) -> SqlResult<()> {
        match how {
            Combine::Column(_) => row.push(answer[0][0].clone()),
            Combine::Lateral { on, padding } => {
                let (before, mut charge) = (out.len(), self.statement().budget.charge());
                for right in answer {
                    let joined = [&row[..], right].concat();
                    meter::spend(8 * joined.len() as u64)?;
                    if self.holds(on, &joined)? {
                        charge.add(size_of_val(&joined[..]))?;
                        out.push(joined);
                    }
                }
                let Some(padding) = padding.filter(|_| out.len() == before) else { return Ok(()) };
                row.resize(row.len() + padding, Value::Null);
            }
        }
        out.push(row);
        Ok(())
    }

    pub(super) fn seeded(self, values: &'a Plan, input: &'a Plan) -> Batches<'a> {
        let rows = async move {
            let scope = self.scope.nested(&[]);
            let run = self.execution.drawn.start(self.run);
            let nested = Operator { execution: self.execution, scope: &scope, run: &run };
            let probe = nested.collect(nested.run(values, &[]), usize::MAX).await?;
            self.execution.drawn.end(&run);
            SqlResult::Ok(self.run(input, &probe))
        };
        stream::once(rows).try_flatten().boxed()
    }
}

impl Cursor for Applying<'_, '_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let Self { operator, apply, .. } = *self;
        if self.waiting.is_empty() {
            let Some(rows) = self.input.try_next().await? else { return Ok(None) };
            self.waiting = rows.into();
        }
        if self.charge.bytes() > ANSWER_BYTES || !apply.is_stable {
            self.answers.clear();
            self.charge.clear();
        }
        let (mut rows, mut runs) = (Vec::new(), Vec::new());
        let at_once = CONCURRENT_RUNS.get(apply.depth).filter(|_| !apply.locks);
        while runs.len() < at_once.copied().unwrap_or(1)
            && let Some(row) = self.waiting.pop_front()
        {
            let arguments = match apply.is_stable {
                true => pick(&row, &apply.arguments),
                false => vec![Value::Int(rows.len() as i64)],
            };
            if !self.answers.contains_key(&arguments) {
                self.answers.insert(arguments.clone(), Vec::new());
                runs.push(rows.len());
            }
            rows.push((row, arguments));
        }
        let answers: Vec<_> = runs.iter().map(|at| operator.answer(apply, &rows[*at].0)).collect();
        for (at, answer) in runs.into_iter().zip(try_join_all(answers).await?) {
            self.charge.add(2 * row_size(&rows[at].1))?;
            self.charge.add_rows(&answer)?;
            self.answers.insert(rows[at].1.clone(), answer);
        }
        let (mut out, mut charge) = (Vec::new(), operator.statement().budget.charge());
        for (row, arguments) in rows {
            let (before, answer) = (out.len(), &self.answers[&arguments]);
            operator.combine(&apply.combine, row, answer, &mut out)?;
            charge.add_rows(&out[before..])?;
            operator.statement().pace(answer.len()).await?;
        }
        Ok(Some(out))
    }
}
