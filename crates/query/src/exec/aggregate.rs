//! Aggregates. A group keeps one accumulator for each, and its rows only if an aggregate has to
//! sort them.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use rustc_hash::FxHashMap;
use tributary_schema::{Aggregate, AggregateFunction, SortKey};
use tributary_value::{Direction, Expr, Moments, Row, Scope, SqlResult, Sum, Value, meter};

use super::{Operator, percentile, write_key};
use crate::scalar::row_size;
use crate::tables::Batches;

/// One aggregate over one group's input rows. Its expressions refer to nothing but the row.
pub fn aggregate<'a>(
    aggregate: &Aggregate,
    rows: impl IntoIterator<Item = &'a Row>,
) -> SqlResult<Value> {
    let mut accumulator = Accumulator::default();
    for row in rows {
        meter::make(accumulator.feed(aggregate, |expr| expr.eval(row, &Scope::default()))?)?;
    }
    accumulator.finish(aggregate)
}

#[derive(Default)]
struct Accumulator {
    state: State,
    /// For `DISTINCT` or `ORDER BY`: the inputs by their order and then, if distinct, themselves.
    sorted: BTreeMap<Vec<u8>, Vec<Value>>,
}

#[derive(Clone, Default)]
pub(super) enum State {
    #[default]
    Empty,
    Count(i64),
    Sum(Box<Sum>),
    Extreme(Value),
    /// How many values are false, and how many true.
    Truths([usize; 2]),
    Spread(Box<Moments>),
    /// Of an ordered set: its fraction, and its values in any order.
    Set(Value, Vec<Value>),
    Array(Vec<Value>),
    Text(String),
}

impl Accumulator {
    /// Takes in the row that `eval` evaluates over, and returns about how many bytes that kept.
    fn feed(
        &mut self,
        aggregate: &Aggregate,
        eval: impl Fn(&Expr) -> SqlResult<Value>,
    ) -> SqlResult<usize> {
        if let Some(filter) = &aggregate.filter
            && eval(filter)? != Value::Bool(true)
        {
            return Ok(0);
        }
        let value = eval(&aggregate.argument)?;
        meter::spend(20 + value.weight() as u64)?;
        if aggregate.function.is_ordered_set() {
            return Ok(self.state.add_to_set(value, eval(&aggregate.order[0].expr)?));
        }
        if !aggregate.distinct && aggregate.order.is_empty() {
            return self.state.add(&aggregate.function, value);
        }
        let mut place = Vec::new();
        for SortKey { expr, direction } in &aggregate.order {
            write_key(&mut place, &eval(expr)?, *direction)?;
        }
        if aggregate.distinct {
            write_key(&mut place, &value, Direction::ASCENDING)?;
        }
        let bytes = place.len() + 2 * row_size(std::slice::from_ref(&value));
        let values = self.sorted.entry(place).or_insert_with(|| Vec::with_capacity(1));
        if aggregate.distinct && !values.is_empty() {
            return Ok(0);
        }
        values.push(value);
        Ok(bytes)
    }

    fn finish(mut self, aggregate: &Aggregate) -> SqlResult<Value> {
        let mut bytes = 0;
        for value in self.sorted.into_values().flatten() {
            bytes += self.state.add(&aggregate.function, value)?;
            // This counts more than the value will weigh, which is checked below.
            meter::check_size(bytes / 4)?;
            meter::spend(0)?;
        }
        self.state.finish(aggregate)
    }
}

impl State {
    pub fn finish(self, aggregate: &Aggregate) -> SqlResult<Value> {
        match (self, &aggregate.function) {
            (State::Empty, AggregateFunction::Count) => Ok(Value::Int(0)),
            (State::Empty, _) => Ok(Value::Null),
            (State::Count(count), _) => Ok(Value::Int(count)),
            (State::Sum(sum), AggregateFunction::Avg) => sum.avg(),
            (State::Sum(sum), _) => sum.sum(aggregate.argument_type),
            (State::Extreme(value), _) => Ok(value),
            (State::Truths([0, 0]), _) => Ok(Value::Null),
            (State::Truths([falses, _]), AggregateFunction::BoolAnd) => Ok((falses == 0).into()),
            (State::Truths([_, trues]), _) => Ok((trues > 0).into()),
            (State::Spread(moments), &AggregateFunction::Spread { of_sample, is_root }) => {
                moments.spread(of_sample, is_root)
            }
            (State::Spread(_), _) => unreachable!("only a spread has moments"),
            (State::Set(fraction, mut values), function) => {
                percentile::check(&fraction, !values.is_empty())?;
                meter::spend(100 * values.len() as u64)?;
                values.sort_by(|a, b| aggregate.order[0].direction.compare(a, b));
                match values.is_empty() {
                    true => Ok(Value::Null),
                    false => percentile::of_sorted(function, &values, &fraction),
                }
            }
            (State::Array(values), _) => Value::try_array(values.into_iter().map(Ok)),
            (State::Text(text), _) => meter::check_size(text.len()).map(|()| Value::text(text)),
        }
    }

    fn add_to_set(&mut self, fraction: Value, value: Value) -> usize {
        let bytes = size_of::<Value>() + value.heap_size();
        let value = Some(value).filter(|it| !it.is_null());
        match self {
            State::Set(_, values) => values.extend(value),
            _ => *self = State::Set(fraction, Vec::from_iter(value)),
        }
        bytes
    }

    /// Takes back a value that was added. If that cannot be done exactly, the state is of no more use.
    pub fn remove(&mut self, aggregate: &Aggregate, value: &Value) -> bool {
        match self {
            _ if value.is_null() => return aggregate.function != AggregateFunction::Array,
            State::Count(count) => *count -= 1,
            State::Truths(counts) => counts[usize::from(*value == Value::Bool(true))] -= 1,
            // The extreme is then another row's.
            State::Extreme(best) => return value.sql_cmp(best).is_ne(),
            _ if aggregate.argument_type.is_float() => return false,
            State::Sum(sum) => sum.add(value, -1),
            State::Spread(moments) => return moments.add(value, -1).is_ok(),
            _ => return false,
        }
        true
    }

    /// Returns about how many bytes the state grew by.
    pub fn add(&mut self, function: &AggregateFunction, value: Value) -> SqlResult<usize> {
        use AggregateFunction as F;
        if value.is_null() && *function != F::Array {
            return Ok(0);
        }
        let grows = matches!(function, F::Array | F::String { .. });
        let bytes = if grows { size_of::<Value>() + value.heap_size() } else { 0 };
        match (&mut *self, function) {
            (State::Count(count), _) => *count += 1,
            (State::Sum(sum), _) => sum.add(&value, 1),
            (State::Extreme(best), F::Min) if value.sql_cmp(best).is_gt() => {}
            (State::Extreme(best), F::Max) if value.sql_cmp(best).is_lt() => {}
            (State::Array(values), _) => values.push(value),
            (State::Text(text), F::String { separator }) => {
                text.extend([separator, value.as_str().unwrap_or_default()]);
                return Ok(bytes + separator.len());
            }
            (_, F::Count) => *self = State::Count(1),
            (_, F::Sum | F::Avg) => {
                *self = State::Sum(Box::default());
                return Ok(size_of::<Sum>() + self.add(function, value)?);
            }
            (State::Spread(moments), _) => moments.add(&value, 1)?,
            (_, F::Spread { .. }) => {
                *self = State::Spread(Box::default());
                return Ok(size_of::<Moments>() + self.add(function, value)?);
            }
            (_, F::PercentileCont | F::PercentileDisc | F::Mode) => unreachable!("it has a set"),
            (State::Truths(counts), _) => counts[usize::from(value == Value::Bool(true))] += 1,
            (_, F::BoolAnd | F::BoolOr) => {
                *self = State::Truths([0, 0]);
                return self.add(function, value);
            }
            (_, F::Min | F::Max) => *self = State::Extreme(value),
            (_, F::Array) => *self = State::Array(vec![value]),
            (_, F::String { .. }) => *self = State::Text(value.as_str().unwrap_or_default().into()),
        }
        Ok(bytes)
    }
}

impl<'a> Operator<'a, '_> {
    /// The groups come in the order of their first rows.
    pub(super) async fn group(
        self,
        mut input: Batches<'a>,
        keys: &[Expr],
        aggregates: &[Aggregate],
    ) -> SqlResult<Vec<Row>> {
        let fresh = || aggregates.iter().map(|_| Accumulator::default()).collect::<Vec<_>>();
        let mut charge = self.statement().budget.charge();
        let mut groups = Vec::from_iter(keys.is_empty().then(|| (Row::new(), fresh())));
        let (mut positions, mut key) = (FxHashMap::<Vec<u8>, usize>::default(), Vec::new());
        let is_volatile = keys.iter().any(Expr::is_volatile);
        let columns: Vec<Expr> = (0..keys.len()).map(Expr::Column).collect();
        while let Some(rows) = input.try_next().await? {
            for row in &rows {
                // A volatile key must show the value that it was grouped by.
                let drawn = is_volatile.then(|| self.eval_all(keys, row)).transpose()?;
                match &drawn {
                    Some(values) => self.encode(&columns, values, &mut key)?,
                    None => self.encode(keys, row, &mut key)?,
                };
                let known = if keys.is_empty() { Some(0) } else { positions.get(&key).copied() };
                let at = known.unwrap_or(groups.len());
                if known.is_none() {
                    let values = drawn.map_or_else(|| self.eval_all(keys, row), Ok)?;
                    let accumulators = fresh();
                    charge.add(2 * row_size(&values) + size_of_val(&accumulators[..]))?;
                    positions.insert(key.clone(), at);
                    groups.push((values, accumulators));
                }
                for (accumulator, aggregate) in groups[at].1.iter_mut().zip(aggregates) {
                    charge.add(accumulator.feed(aggregate, |expr| self.eval(expr, row))?)?;
                }
                if meter::is_turn_over() {
                    self.statement().pace(0).await?;
                }
            }
        }
        // A separator is counted only once it is used, which for sorted inputs is now.
        charge.clear();
        let (mut rows, mut finished) = (Vec::with_capacity(groups.len()), charge);
        for (mut row, accumulators) in groups {
            for (accumulator, aggregate) in accumulators.into_iter().zip(aggregates) {
                let value = accumulator.finish(aggregate)?;
                if matches!(aggregate.function, AggregateFunction::String { .. }) {
                    finished.add(value.heap_size())?;
                }
                row.push(value);
            }
            rows.push(row);
            self.statement().pace(0).await?;
        }
        Ok(rows)
    }
}
