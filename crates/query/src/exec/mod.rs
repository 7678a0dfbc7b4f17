//! Runs a plan. Each operator is a stream of batches that does no work until it is asked, so a
//! `LIMIT` stops the reads below it and a scan is never held in memory.
//!
//! Invariants: whatever an operator keeps is charged to the statement's budget, and every loop
//! that can run long reports its work to [`Statement::pace`]. Expressions count their own work on
//! the [`meter`], so a statement is stopped even in the middle of one.

mod aggregate;
mod analysis;
mod apply;
mod in_order;
mod join;
mod keyed;
mod lock;
mod once;
mod partition;
mod percentile;
mod read;
mod recheck;
mod recursion;
mod shared;
mod shortlist;
mod sort;
mod target;
#[cfg(test)]
mod tests;
mod walk;
mod window;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

pub use aggregate::aggregate;
pub use analysis::Analysis;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
pub use partition::extend_partition;
pub(crate) use read::{fetch, fetch_selected};
pub use recursion::endless_recursion;
use rustc_hash::FxHashSet;
pub(crate) use shortlist::Shortlists;
use tributary_schema::{Catalog, Rel};
use tributary_value::{
    AmbientCall, ArrayOp, Direction, Expr, Function, Meter, Row, Scope, SqlError, SqlResult,
    SqlState, Value, key, meter, row,
};

use crate::Deadline;
use crate::ambient::{Draws, World};
use crate::budget::Budget;
use crate::copy::Outlet;
use crate::locks::Locking;
use crate::plan::{IndexOrder, Part, Plan, PlanNode, Planned, Recheck};
use crate::scalar::row_size;
use crate::tables::{Batches, Tables};

/// How many rows an operator aims to put in a batch.
const BATCH_ROWS: usize = 1024;
/// How many rows a statement handles before it lets other tasks run.
const TURN_ROWS: usize = 2048;
/// Or after this long: not all work is counted, such as what a store does for a page.
const LONGEST_RUN: Duration = Duration::from_millis(50);
/// What handling a row costs, besides its expressions.
const ROW_STEPS: u64 = 100;

/// What all the evaluations of one statement share.
pub(crate) struct Statement<'a> {
    pub catalog: &'a Catalog,
    world: &'a dyn World,
    budget: Budget<'a>,
    /// Without one, it never yields either.
    deadline: Option<&'a Deadline>,
    work: AtomicUsize,
}

impl<'a> Statement<'a> {
    pub fn new(
        catalog: &'a Catalog,
        world: &'a dyn World,
        budget: Budget<'a>,
        deadline: Option<&'a Deadline>,
    ) -> Self {
        Self { catalog, world, budget, deadline, work: AtomicUsize::new(0) }
    }

    /// Without it, a statement takes no locks.
    pub fn locking(&self) -> Option<&'a Locking<'a>> {
        self.world.locking()
    }

    pub async fn query(
        &self,
        rel: &Rel,
        params: &[Value],
        tables: &dyn Tables,
    ) -> SqlResult<Vec<Row>> {
        self.query_into(rel, params, tables, None).await
    }

    /// With an `outlet`, the rows go there as they are made, and none is returned.
    pub async fn query_into(
        &self,
        rel: &Rel,
        params: &[Value],
        tables: &dyn Tables,
        outlet: Option<&Outlet>,
    ) -> SqlResult<Vec<Row>> {
        if let (None, Some(keyed)) = (outlet, keyed::Keyed::of(rel, params, self.catalog)) {
            let rows = keyed.read(tables).await?;
            return self.budget.charge().add_rows(&rows).map(|()| rows);
        }
        let (execution, scope) = (self.prepare(rel, false, params, tables)?, Scope::default());
        let operator = execution.operator(&scope);
        let mut rows = operator.run(&execution.plan, &[]);
        let Some(outlet) = outlet else { return operator.collect(rows, usize::MAX).await };
        while let Some(batch) = rows.try_next().await? {
            self.pace(batch.len()).await?;
            outlet.send(batch).await?;
        }
        Ok(Vec::new())
    }

    /// See [`Planned::new`].
    fn prepare<'e>(
        &'e self,
        rel: &Rel,
        is_target: bool,
        params: &[Value],
        tables: &'e dyn Tables,
    ) -> SqlResult<Execution<'e>> {
        let (mut rel, effects) = (rel.clone(), Effects::of(rel));
        let mut resolved = Ok(());
        // The constants are all kept, so together they may take no more than one evaluation.
        Meter::new(meter::EVALUATION_STEPS).run(|| {
            rel.each_expression_mut(0, &mut |expr, _| {
                let constant = match effects.changes_a_setting_for(expr) {
                    true => with_params(expr, params),
                    false => self.resolve(expr, params),
                };
                match constant {
                    Ok(constant) => *expr = constant,
                    Err(error) => resolved = Err(error),
                }
            });
        });
        resolved?;
        let Planned { plan, recheck, slots, lacking } =
            Planned::new(&rel, is_target, self.catalog, &|id| tables.has_index(id))?;
        let slots = (0..slots).map(|_| shared::Slot::default()).collect();
        let (kept, drawn) = (self.budget.charge().into(), once::Drawn::default());
        Ok(Execution {
            statement: self,
            plan,
            recheck,
            tables,
            slots,
            kept,
            drawn,
            effects,
            lacking,
            rows_read: 0.into(),
            counts: self.world.analysis().map(analysis::Counts::new),
        })
    }

    /// Replaces parameters, and the ambient calls that need not be made again for each row.
    pub fn resolve(&self, expr: &Expr, params: &[Value]) -> SqlResult<Expr> {
        match expr {
            Expr::Const(_) | Expr::Column(_) => Ok(expr.clone()),
            _ if expr.is_volatile() => with_params(expr, params),
            _ => self.resolve_for_one_row(expr, params),
        }
    }

    /// Replaces parameters, and every ambient call that does not depend on the row.
    pub fn resolve_for_one_row(&self, expr: &Expr, params: &[Value]) -> SqlResult<Expr> {
        expr.resolve(params, &mut |call: AmbientCall, args: &[Value]| self.world.call(call, args))
    }

    pub fn eval(&self, expr: &Expr, row: &[Value], scope: &Scope) -> SqlResult<Value> {
        let ambient = &mut |call: AmbientCall, args: &[Value]| self.world.call(call, args);
        expr.eval_with(row, scope, ambient)
    }

    pub fn eval_all<'e>(
        &self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        row: &[Value],
        scope: &Scope,
    ) -> SqlResult<Row> {
        let exprs = exprs.into_iter();
        let (mut values, mut charge) =
            (Vec::with_capacity(exprs.size_hint().0), self.budget.charge());
        for expr in exprs {
            let value = self.eval(expr, row, scope)?;
            charge.add(value.heap_size())?;
            values.push(value);
        }
        Ok(values)
    }

    /// Counts work on `rows`, and now and then lets other tasks run and looks at the time.
    pub async fn pace(&self, rows: usize) -> SqlResult<()> {
        let Some(deadline) = self.deadline else { return Ok(()) };
        meter::spend(ROW_STEPS * (rows as u64 + 1))?;
        let is_turn_over = self.work.fetch_add(rows + 1, Ordering::Relaxed) + rows >= TURN_ROWS
            || meter::is_turn_over();
        if is_turn_over {
            self.work.store(0, Ordering::Relaxed);
            deadline.end_turn(true);
        }
        if is_turn_over || deadline.running_for() > LONGEST_RUN {
            tokio::task::yield_now().await;
            deadline.check()?;
        }
        Ok(())
    }
}

/// `expr` with its parameters as constants, and all of its calls left to be made.
fn with_params(expr: &Expr, params: &[Value]) -> SqlResult<Expr> {
    let resolved = expr.clone().transform(&mut |node| match node {
        Expr::Param(at) => params.get(at).cloned().map_or(node, Expr::Const),
        _ => node,
    });
    meter::spend(resolved.weight() as u64).map(|()| resolved)
}

/// Which of its own effects a query can see, or leave behind if it fails. It must then have them as
/// PostgreSQL would, which takes each row through all of its operators before it makes the next.
#[derive(Clone, Copy)]
struct Effects {
    /// Whether it has any at all, seen or not.
    has_any: bool,
    on_settings: bool,
    on_sequences: bool,
    on_locks: bool,
}

impl Effects {
    fn of(rel: &Rel) -> Self {
        use AmbientCall::{CurrVal, CurrentSetting, LastVal, SetConfig, SetVal};
        let has_any = rel.calls(AmbientCall::has_effect);
        let calls = |wanted| has_any && rel.calls(|call| call == wanted);
        Self {
            has_any,
            on_settings: calls(SetConfig) && calls(CurrentSetting),
            on_sequences: calls(CurrVal) || calls(LastVal) || calls(SetVal),
            on_locks: has_any && rel.calls(AmbientCall::is_advisory),
        }
    }

    fn changes_a_setting_for(self, expr: &Expr) -> bool {
        self.on_settings && expr.calls(|call| call == AmbientCall::CurrentSetting)
    }

    fn goes_row_by_row(self) -> bool {
        self.on_settings || self.on_sequences || self.on_locks
    }
}

/// One evaluation of one plan.
struct Execution<'a> {
    statement: &'a Statement<'a>,
    plan: Plan,
    recheck: Recheck,
    tables: &'a dyn Tables,
    slots: Vec<shared::Slot>,
    /// For what the slots hold.
    kept: shared::KeptBytes<'a>,
    drawn: once::Drawn<'a>,
    effects: Effects,
    /// See [`Planned::lacking`].
    lacking: Vec<IndexOrder>,
    rows_read: AtomicUsize,
    counts: Option<analysis::Counts<'a>>,
}

impl<'e> Execution<'e> {
    fn operator<'a>(&'a self, scope: &'a Scope<'a>) -> Operator<'a, 'e> {
        Operator { execution: self, scope, run: &once::Run::STATEMENT }
    }
}

/// Where an operator runs: in an execution, and for some outer rows.
#[derive(Clone, Copy)]
struct Operator<'a, 'e> {
    execution: &'a Execution<'e>,
    scope: &'a Scope<'a>,
    run: &'a once::Run<'a>,
}

/// An operator that is easier to write as a loop than with combinators.
trait Cursor: Send {
    fn next(&mut self) -> impl Future<Output = SqlResult<Option<Vec<Row>>>> + Send;
}

fn batches<'a>(cursor: impl Cursor + 'a) -> Batches<'a> {
    let batches = stream::try_unfold(cursor, |mut cursor| async move {
        Ok(cursor.next().await?.map(|rows| (rows, cursor)))
    });
    batches.boxed()
}

/// The rows that `compute` gives when they are first asked for.
fn deferred<'a>(compute: impl Future<Output = SqlResult<Vec<Row>>> + Send + 'a) -> Batches<'a> {
    let chunks = |rows: Vec<Row>| stream::iter(rows).chunks(BATCH_ROWS).map(Ok);
    stream::once(compute).map_ok(chunks).try_flatten().boxed()
}

/// Appends a part of a key that rows are sorted, grouped or joined by.
fn write_key(key: &mut Vec<u8>, value: &Value, direction: Direction) -> SqlResult<()> {
    meter::spend(10 + 2 * value.weight() as u64)?;
    key::write(key, value, direction);
    row::check_length(key.len())
}

fn failure<'a>(error: SqlError) -> Batches<'a> {
    stream::iter([Err(error)]).boxed()
}

impl<'a, 'e> Operator<'a, 'e> {
    /// `probe` has the tuples of a join, if the plan is probed.
    fn run(self, plan: &'a Plan, probe: &[Row]) -> Batches<'a> {
        let rows = self.start(plan, probe);
        match &self.execution.counts {
            Some(counts) => counts.watch(plan, rows),
            None => rows,
        }
    }

    fn start(self, plan: &'a Plan, probe: &[Row]) -> Batches<'a> {
        match &plan.node {
            PlanNode::Read(access) => self.read(access, probe).unwrap_or_else(failure),
            PlanNode::System { name, width, subjects } => {
                let subjects = subjects.as_ref().and_then(|part| self.values_of(part, probe));
                deferred(async move {
                    let mut rows = self.statement().world.relation(name, subjects.as_deref())?;
                    rows.iter_mut().for_each(|row| row.truncate(*width));
                    Ok(rows)
                })
            }
            PlanNode::Values { rows } if self.execution.effects.goes_row_by_row() => {
                let alone = move |row| self.gather([self.eval_all(row, &[])].into_iter());
                let made = stream::iter(rows.iter().map(Vec::as_slice).map(alone));
                self.draw_ahead(rows).map_ok(|()| made).try_flatten_stream().boxed()
            }
            PlanNode::Values { rows } => deferred(async move {
                self.draw_ahead(rows).await?;
                self.gather(rows.iter().map(|row| self.eval_all(row, &[])))
            }),
            PlanNode::Unnest { array } => self.unnest(array).unwrap_or_else(failure),
            PlanNode::Filter { input, condition } => {
                let passing = move |row: Row| Ok(self.holds(condition, &row)?.then_some(row));
                self.each(self.run(input, probe), passing)
            }
            PlanNode::Guard { input, condition } => match self.holds(condition, &[]) {
                Ok(true) => self.run(input, probe),
                Ok(false) => stream::empty().boxed(),
                Err(error) => failure(error),
            },
            PlanNode::Project { input, columns } => {
                let input = self.drawing_ahead(self.run(input, probe), columns);
                self.each(input, move |row| self.eval_all(columns, &row).map(Some))
            }
            PlanNode::InOrder { input, subqueries, columns } => {
                self.in_order(input, *subqueries, columns, probe)
            }
            PlanNode::Join(join) => self.join(join, probe),
            PlanNode::Apply(apply) => self.apply(apply, probe),
            PlanNode::Seeded { input, .. } if self.rechecks(input) => self.run(input, &[]),
            PlanNode::Seeded { values, input } => self.seeded(values, input),
            PlanNode::Aggregate { input, groups, aggregates, .. } => {
                deferred(self.group(self.run(input, probe), groups, aggregates))
            }
            PlanNode::DistinctOn { input, on } => self.distinct(self.run(input, probe), on),
            PlanNode::Union { inputs } => {
                let inputs: Vec<_> = inputs.iter().map(|input| self.run(input, probe)).collect();
                stream::iter(inputs).flatten().boxed()
            }
            PlanNode::Sort { input, by, exact, keep } => {
                deferred(self.sort(self.run(input, probe), by, exact, *keep))
            }
            PlanNode::Limit { input, limit, offset } => {
                self.limit(self.run(input, probe), limit, offset).unwrap_or_else(failure)
            }
            PlanNode::Window { input, over, is_eager } => {
                self.window(self.run(input, probe), over, *is_eager)
            }
            PlanNode::Recursion(recursion) => self.recursion(recursion),
            PlanNode::Working { levels_out } => self.working(*levels_out),
            PlanNode::Shared(shared) if self.rechecks(&shared.input) => {
                self.run(&shared.input, &[])
            }
            PlanNode::Shared(shared) => self.shared(shared, probe),
            PlanNode::Once(once) => self.once(once),
            PlanNode::Lock(lock) => self.lock(lock, probe),
            PlanNode::Source(source) => self.source(source, probe),
        }
    }

    fn statement(self) -> &'e Statement<'e> {
        self.execution.statement
    }

    /// Takes the numbers that these rows will draw from sequences, which evaluation could not wait for.
    async fn draw_ahead(self, rows: &[Vec<Expr>]) -> SqlResult<()> {
        match self.execution.effects.has_any {
            true => self.statement().world.expect(&Draws::of(rows.iter().flatten()), 1).await,
            false => Ok(()),
        }
    }

    /// The same before each batch that `columns` are computed for.
    fn drawing_ahead(self, input: Batches<'a>, columns: &'a [Expr]) -> Batches<'a> {
        if !self.execution.effects.has_any {
            return input;
        }
        let expect = move |rows: Vec<Row>| async move {
            self.statement().world.expect(&Draws::of(columns), rows.len()).await.map(|()| rows)
        };
        input.and_then(expect).boxed()
    }

    /// `None` if they cannot be evaluated. Whoever tests rows against them then says why.
    fn values_of(self, part: &Part, probe: &[Row]) -> Option<Vec<Value>> {
        Some(match part {
            Part::One(expr) => vec![self.eval(expr, &[]).ok()?],
            Part::AnyOf(expr) => self.eval(expr, &[]).ok()?.as_array()?.to_vec(),
            Part::Probe(at) => probe.iter().map(|tuple| tuple[*at].clone()).collect(),
        })
    }

    fn eval(self, expr: &Expr, row: &[Value]) -> SqlResult<Value> {
        self.statement().eval(expr, row, self.scope)
    }

    fn eval_all(self, exprs: &[Expr], row: &[Value]) -> SqlResult<Row> {
        self.statement().eval_all(exprs, row, self.scope)
    }

    fn holds(self, condition: &Expr, row: &[Value]) -> SqlResult<bool> {
        Ok(self.eval(condition, row)? == Value::Bool(true))
    }

    /// Fills `key` with bytes that are equal where the values of `exprs` are, and says whether none
    /// of those is null.
    fn encode(self, exprs: &[Expr], row: &[Value], key: &mut Vec<u8>) -> SqlResult<bool> {
        key.clear();
        let mut known = true;
        for expr in exprs {
            let value = self.eval(expr, row)?;
            known &= !value.is_null();
            write_key(key, &value, Direction::ASCENDING)?;
        }
        Ok(known)
    }

    /// At least the first `enough` rows, or all.
    async fn collect(self, mut input: Batches<'a>, enough: usize) -> SqlResult<Vec<Row>> {
        let mut charge = self.statement().budget.charge();
        let mut rows = Vec::new();
        while rows.len() < enough
            && let Some(batch) = input.try_next().await?
        {
            charge.add_rows(&batch)?;
            self.statement().pace(batch.len()).await?;
            rows.extend(batch);
        }
        Ok(rows)
    }

    /// One batch. An expression can make a row of any size, so each is charged as it is made.
    fn gather(self, rows: impl Iterator<Item = SqlResult<Row>>) -> SqlResult<Vec<Row>> {
        let mut charge = self.statement().budget.charge();
        rows.map(|row| row.and_then(|row| charge.add(row_size(&row)).map(|()| row))).collect()
    }

    /// Replaces or drops each row.
    fn each(
        self,
        input: Batches<'a>,
        step: impl FnMut(Row) -> SqlResult<Option<Row>> + Send + 'a,
    ) -> Batches<'a> {
        batches(Each {
            operator: self,
            input,
            waiting: Vec::new().into_iter(),
            step,
            failure: None,
        })
    }

    fn unnest(self, array: &Expr) -> SqlResult<Batches<'a>> {
        if let Some(numbers) = self.series(array)? {
            let batch = move |rows: Vec<Row>| async move {
                self.statement().pace(rows.len()).await.map(|()| rows)
            };
            let rows = stream::iter(numbers.map(|it| vec![Value::Int(it)]));
            return Ok(rows.chunks(BATCH_ROWS).then(batch).boxed());
        }
        let Value::Array(elements) = self.eval(array, &[])? else {
            return Ok(stream::empty().boxed());
        };
        let mut charge = self.statement().budget.charge();
        charge.add(row_size(&elements))?;
        let starts = stream::iter((0..elements.len()).step_by(BATCH_ROWS));
        let batch = move |start: usize| {
            let _held = &charge;
            let rows: Vec<Row> =
                elements[start..].iter().take(BATCH_ROWS).map(|it| vec![it.clone()]).collect();
            async move { self.statement().pace(rows.len()).await.map(|()| rows) }
        };
        Ok(starts.then(batch).boxed())
    }

    /// The numbers of a `generate_series`, which may be more than an array holds.
    fn series(self, array: &Expr) -> SqlResult<Option<impl Iterator<Item = i64> + use<>>> {
        let Expr::Call(Function::Array(ArrayOp::Series), args) = array else { return Ok(None) };
        if array.is_volatile() {
            return Ok(None);
        }
        let (first, last, step) = match self.eval_all(args, &[])?[..] {
            [Value::Int(first), Value::Int(last)] => (first, last, 1),
            [Value::Int(first), Value::Int(last), Value::Int(step)] if step != 0 => {
                (first, last, step)
            }
            _ => return Ok(None),
        };
        let all = std::iter::successors(Some(first), move |it| it.checked_add(step));
        Ok(Some(all.take_while(move |it| it.cmp(&last) != step.cmp(&0))))
    }

    fn distinct(self, input: Batches<'a>, on: &'a [Expr]) -> Batches<'a> {
        let mut charge = self.statement().budget.charge();
        let (mut seen, mut key) = (FxHashSet::<Vec<u8>>::default(), Vec::new());
        self.each(input, move |row| {
            self.encode(on, &row, &mut key)?;
            if seen.contains(&key) {
                return Ok(None);
            }
            charge.add(2 * size_of::<Vec<u8>>() + key.len())?;
            seen.insert(key.clone());
            Ok(Some(row))
        })
    }

    fn limit(
        self,
        input: Batches<'a>,
        limit: &Option<Expr>,
        offset: &Option<Expr>,
    ) -> SqlResult<Batches<'a>> {
        let count = |expr: &Option<Expr>, clause: &str, state| {
            let value = expr.as_ref().map(|expr| self.eval(expr, &[])).transpose()?;
            let count = value.and_then(|value| value.as_int()).map(usize::try_from).transpose();
            count.map_err(|_| SqlError::new(state, format!("{clause} must not be negative")))
        };
        let skip = count(offset, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_OFFSET)?;
        let take = count(limit, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT)?;
        Ok(batches(Limit { input, skip: skip.unwrap_or(0), take: take.unwrap_or(usize::MAX) }))
    }
}

struct Each<'a, 'e, F> {
    operator: Operator<'a, 'e>,
    input: Batches<'a>,
    waiting: std::vec::IntoIter<Row>,
    step: F,
    /// Of the row after the last batch. A `LIMIT` may never ask for that.
    failure: Option<SqlError>,
}

impl<F: FnMut(Row) -> SqlResult<Option<Row>> + Send> Cursor for Each<'_, '_, F> {
    /// A batch ends early if its rows are costly.
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        self.failure.take().map_or(Ok(()), Err)?;
        if self.waiting.len() == 0 {
            let Some(rows) = self.input.try_next().await? else { return Ok(None) };
            self.waiting = rows.into_iter();
        }
        if meter::is_turn_over() {
            self.operator.statement().pace(0).await?;
        }
        let (mut is_first, is_alone) = (true, self.operator.execution.effects.goes_row_by_row());
        let in_turn = std::iter::from_fn(|| {
            (std::mem::take(&mut is_first) || !(is_alone || meter::is_turn_over()))
                .then(|| self.waiting.next())?
        });
        let made = in_turn.filter_map(|row| (self.step)(row).transpose());
        let until_failure = made.map_while(|row| match row {
            Err(error) if apply::is_about_values(error.state) => {
                self.failure = Some(error);
                None
            }
            row => Some(row),
        });
        self.operator.gather(until_failure).map(Some)
    }
}

struct Limit<'a> {
    input: Batches<'a>,
    skip: usize,
    take: usize,
}

impl Cursor for Limit<'_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        if self.take == 0 {
            return Ok(None);
        }
        let Some(mut rows) = self.input.try_next().await? else { return Ok(None) };
        self.skip -= rows.drain(..self.skip.min(rows.len())).count();
        rows.truncate(self.take);
        self.take -= rows.len();
        Ok(Some(rows))
    }
}
