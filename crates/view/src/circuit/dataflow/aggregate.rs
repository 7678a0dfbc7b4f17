//! Grouping in memory, for aggregates that the shards cannot tally and for `DISTINCT ON`.
//!
//! A delta replaces the output row of each group that it touches. Counts and exact sums keep a
//! running total. A `min`, a `max` and a `DISTINCT ON` keep their [`Leaders`], and all else its inputs.
//!
//! Invariant: between steps, no group's leaders are exhausted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tributary_schema::{Aggregate, AggregateFunction, Blob, Operator};
use tributary_value::{Row, Scope, SqlError, SqlResult, Sum, Value, key, meter, row};

use super::bulk::Bulk;
use super::float_sum::FloatSum;
use super::leaders::{Leaders, Order};
use super::rows::{Bag, Rows, Sorter, consolidate, count_copies, count_row, prefix_length};
use super::{Cutoff, Env, Opened, Sources, State, Stepping};

#[derive(Debug, Serialize, Deserialize)]
pub struct Groups {
    pub input: State,
    /// By the key encoding of the group, under which values that SQL calls equal are.
    groups: BTreeMap<Vec<u8>, Aggregated>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Aggregated {
    /// For an aggregate, the spellings of the group, such as 1.0 and 1.00. For a first, its rows in order.
    members: Leaders,
    accumulators: Vec<Accumulator>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Accumulator {
    Total(Sum),
    /// For `min`, `max`, `bool_and` and `bool_or`: each value's key encoding, which sorts them, then its row encoding.
    Sorted(Leaders),
    /// For `count(DISTINCT …)`: key encodings.
    Distinct(Bag),
    /// For a `sum` or `avg` of `DISTINCT` integers: the values, and the total of one of each.
    DistinctTotal(Bag, Sum),
    /// For a `sum` or `avg` of floats: whole input rows, and the exact sum of so many values.
    Floats(Bag, FloatSum, i64),
    /// Whole input rows.
    Inputs(Bag),
}

/// Fewer floats than these are added up one by one, and so round just as some order of them would in
/// PostgreSQL. That is too slow for more, whose exact sum is rounded once.
const FEW_FLOATS: i64 = 256;

/// An instance opens with so many rows at a time, so that leaders pass over most rows without sorting them.
const BATCH: usize = if cfg!(test) { 4 } else { 1 << 14 };

/// An input row, encoded and decoded, and its count.
pub type Input = (Blob, Row, i64);

pub async fn open(
    operator: &Operator,
    input: &Operator,
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let inputs = super::open(input, envs, cutoff, sources).await?;
    let instance = |(input, env): (Opened, &Env)| {
        let mut groups = Groups { input: input.state, groups: BTreeMap::new() };
        let mut rest = input.rows.into_iter();
        while rest.len() > 0 {
            for (key, inputs) in by_group(operator, rest.by_ref().take(BATCH))? {
                groups.groups.entry(key).or_default().apply(operator, &inputs, env)?;
            }
        }
        let mut rows = groups.rows(operator)?;
        consolidate(&mut rows);
        Ok(Opened { state: State::Groups(Box::new(groups)), rows })
    };
    inputs.into_iter().zip(envs).map(instance).collect()
}

impl Groups {
    pub fn weigh(&self, bulk: &mut Bulk) {
        use Accumulator::{Distinct, DistinctTotal, Floats, Inputs, Sorted, Total};
        bulk.bytes += size_of::<Self>();
        bulk.add_state(&self.input);
        bulk.add_map(&self.groups);
        for Aggregated { members, accumulators } in self.groups.values() {
            members.weigh(bulk);
            bulk.bytes += size_of_val(&**accumulators);
            for accumulator in accumulators {
                match accumulator {
                    Total(_) => {}
                    Sorted(leaders) => leaders.weigh(bulk),
                    Distinct(bag) | DistinctTotal(bag, _) | Floats(bag, ..) | Inputs(bag) => {
                        bulk.add_rows(bag.len())
                    }
                }
            }
        }
    }

    pub async fn step(
        &mut self,
        operator: &Operator,
        input: &Operator,
        env: &[Value],
        stepping: &mut Stepping<'_, impl Sources>,
    ) -> SqlResult<Rows> {
        let delta =
            super::step(input, &mut self.input, env, &mut Cutoff::default(), stepping).await?;
        let (mut out, is_exhausted) = self.apply(operator, delta, env)?;
        if is_exhausted {
            // Whatever an exhausted group has just put out is taken back with the rest.
            out.extend(self.rows(operator)?.into_iter().map(|(row, count)| (row, -count)));
            let (envs, mut cutoff) = ([env.into()], Cutoff::default());
            let opening = Box::pin(open(operator, input, &envs, &mut cutoff, stepping.sources));
            let opened = opening.await?.remove(0);
            let State::Groups(groups) = opened.state else { unreachable!("it opens as groups") };
            super::keys(input, &self.input, env, &mut |hash| stepping.reroutes.push((hash, -1)));
            *self = *groups;
            super::keys(input, &self.input, env, &mut |hash| stepping.reroutes.push((hash, 1)));
            out.extend(opened.rows);
        }
        consolidate(&mut out);
        Ok(out)
    }

    fn rows(&self, operator: &Operator) -> SqlResult<Rows> {
        let none = self.groups.is_empty().then(Aggregated::default);
        let rows =
            self.groups.values().chain(&none).filter_map(|it| it.output(operator).transpose());
        rows.map(|row| Ok((row?, 1))).collect()
    }

    /// How its rows change, and whether some group is left exhausted.
    fn apply(
        &mut self,
        operator: &Operator,
        mut delta: Rows,
        env: &[Value],
    ) -> SqlResult<(Rows, bool)> {
        // No accumulator then sees a row leave before it has come.
        delta.sort_by_key(|(_, count)| *count < 0);
        let (mut out, mut is_exhausted) = (Rows::new(), false);
        for (key, inputs) in by_group(operator, delta)? {
            let mut group = self.groups.remove(&key).unwrap_or_default();
            out.extend(group.output(operator)?.map(|old| (old, -1)));
            group.apply(operator, &inputs, env)?;
            out.extend(group.output(operator)?.map(|new| (new, 1)));
            is_exhausted |= group.is_exhausted();
            if !group.members.is_empty() {
                self.groups.insert(key, group);
            }
        }
        Ok((out, is_exhausted))
    }
}

/// By the key of their group. Rows are left encoded unless there are aggregates to read them.
fn by_group(
    operator: &Operator,
    rows: impl IntoIterator<Item = (Blob, i64)>,
) -> SqlResult<BTreeMap<Vec<u8>, Vec<Input>>> {
    let ((groups, aggregates), mut touched) = (shape(operator), BTreeMap::<_, Vec<_>>::new());
    for (encoded, count) in rows {
        let read =
            if aggregates.is_empty() { prefix_length(&encoded, groups)? } else { encoded.len() };
        let row = row::decode(&encoded[..read])?;
        count_row(encoded.len() + size_of_val(&row[..]))?;
        touched.entry(key::encode(&row[..groups])).or_default().push((encoded, row, count));
    }
    Ok(touched)
}

/// The number of grouping columns, and the aggregates.
fn shape(operator: &Operator) -> (usize, &[Aggregate]) {
    match operator {
        Operator::Aggregate { groups, aggregates, .. } => (*groups, aggregates),
        Operator::First { groups, .. } => (*groups, &[]),
        _ => unreachable!("only these have groups"),
    }
}

impl Aggregated {
    fn apply(&mut self, operator: &Operator, inputs: &[Input], env: &[Value]) -> SqlResult<()> {
        let (groups, aggregates) = shape(operator);
        if let Operator::First { order, .. } = operator {
            let delta = inputs.iter().map(|(row, _, count)| (row.clone(), *count)).collect();
            self.members.apply(delta, Order::By(&mut Sorter::new(order, env)))?;
            self.members.trim();
            return Ok(());
        }
        let member =
            |(row, _, count): &Input| Ok((row.part(&row[..prefix_length(row, groups)?]), *count));
        self.members.apply(inputs.iter().map(member).collect::<SqlResult<_>>()?, Order::Least)?;
        if self.accumulators.is_empty() {
            self.accumulators = aggregates.iter().map(Accumulator::new).collect();
        }
        for (accumulator, aggregate) in self.accumulators.iter_mut().zip(aggregates) {
            accumulator.apply(aggregate, inputs, &Scope::new(env))?;
        }
        Ok(())
    }

    fn is_exhausted(&self) -> bool {
        let is_so = |it: &Accumulator| matches!(it, Accumulator::Sorted(it) if it.is_exhausted());
        self.members.is_exhausted() || self.accumulators.iter().any(is_so)
    }

    /// An aggregate without groups has a row even when its input has none.
    fn output(&self, operator: &Operator) -> SqlResult<Option<Blob>> {
        let first = self.members.first();
        if let Operator::First { .. } = operator {
            return Ok(first.cloned());
        }
        let (groups, aggregates) = shape(operator);
        let mut out = match first {
            Some(spelling) => spelling.to_vec(),
            None if groups == 0 => Vec::new(),
            None => return Ok(None),
        };
        for (position, aggregate) in aggregates.iter().enumerate() {
            let empty = Accumulator::new(aggregate);
            row::write(
                &mut out,
                &self.accumulators.get(position).unwrap_or(&empty).finish(aggregate)?,
            );
            row::check_length(out.len())?;
        }
        count_row(out.len())?;
        Ok(Some(out.into()))
    }
}

impl Accumulator {
    pub fn new(aggregate: &Aggregate) -> Self {
        use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min};
        let is_invertible = !aggregate.distinct && Sum::is_invertible(aggregate.argument_type);
        match aggregate.function {
            Count if aggregate.distinct => Self::Distinct(Bag::default()),
            Count => Self::Total(Sum::default()),
            AggregateFunction::Sum | Avg if is_invertible => Self::Total(Sum::default()),
            AggregateFunction::Sum | Avg if aggregate.argument_type.is_integer() => {
                Self::DistinctTotal(Bag::default(), Sum::default())
            }
            AggregateFunction::Sum | Avg if !aggregate.distinct && aggregate.order.is_empty() => {
                Self::Floats(Bag::default(), FloatSum::default(), 0)
            }
            Min | Max | BoolAnd | BoolOr => Self::Sorted(Leaders::default()),
            _ => Self::Inputs(Bag::default()),
        }
    }

    /// The planner makes an argument null where its filter fails, so only `Inputs` needs the filter.
    pub fn apply(
        &mut self,
        aggregate: &Aggregate,
        inputs: &[Input],
        scope: &Scope,
    ) -> SqlResult<()> {
        let mut delta = Rows::new();
        for (encoded, row, count) in inputs {
            let value = aggregate.argument.eval(row, scope)?;
            match self {
                Self::Total(_) => meter::spend(20 + value.weight() as u64)?,
                _ => count_row(2 * value.weight())?,
            }
            match self {
                Self::Inputs(_) => delta.push((encoded.clone(), *count)),
                Self::Floats(_, sum, values) => {
                    delta.push((encoded.clone(), *count));
                    if let Value::Float(float) = value {
                        sum.add(float.0, *count);
                        *values += count;
                    }
                }
                _ if value.is_null() => {}
                Self::DistinctTotal(values, sum) => {
                    let before = values.len() as i64;
                    values.apply(Rows::from_buf([(key::encode([&value]).into(), *count)]))?;
                    sum.add(&value, values.len() as i64 - before);
                }
                Self::Total(sum) => Self::add_to(sum, aggregate, &value, *count),
                Self::Distinct(_) => delta.push((key::encode([&value]).into(), *count)),
                Self::Sorted(_) => {
                    let mut both = key::encode([&value]);
                    row::write(&mut both, &value);
                    delta.push((both.into(), *count));
                }
            }
        }
        match self {
            Self::Inputs(bag) | Self::Floats(bag, ..) | Self::Distinct(bag) => bag.apply(delta)?,
            Self::Sorted(values) => {
                let is_least = matches!(
                    aggregate.function,
                    AggregateFunction::Min | AggregateFunction::BoolAnd
                );
                values.apply(delta, if is_least { Order::Least } else { Order::Greatest })?;
                values.trim();
            }
            Self::Total(_) | Self::DistinctTotal(..) => {}
        }
        Ok(())
    }

    /// Adds an argument, so many times, to a [total](Self::Total).
    pub fn add_to(sum: &mut Sum, aggregate: &Aggregate, value: &Value, count: i64) {
        match aggregate.function {
            _ if value.is_null() => {}
            AggregateFunction::Count => sum.add(&Value::Bool(true), count),
            _ => sum.add(value, count),
        }
    }

    pub fn finish(&self, aggregate: &Aggregate) -> SqlResult<Value> {
        match (self, &aggregate.function) {
            (Self::Total(sum), AggregateFunction::Count) => Ok(Value::Int(sum.count())),
            (Self::Total(sum) | Self::DistinctTotal(_, sum), AggregateFunction::Avg) => sum.avg(),
            (Self::Total(sum) | Self::DistinctTotal(_, sum), _) => sum.sum(aggregate.argument_type),
            (Self::Distinct(values), _) => Ok(Value::Int(values.len() as i64)),
            (Self::Sorted(values), _) => {
                let Some(both) = values.first() else { return Ok(Value::Null) };
                let (_, value) = key::split_first(both).ok_or_else(|| SqlError::corrupt("key"))?;
                Ok(row::column(value, 0)?.unwrap_or(Value::Null))
            }
            // Only the inputs know the sign of a zero.
            (Self::Floats(_, sum, count @ FEW_FLOATS..), function)
                if let Some(total) = sum.value().filter(|total| *total != 0.0) =>
            {
                if *function == AggregateFunction::Avg {
                    return Ok(Value::float(total / *count as f64));
                }
                let mut rounded = Sum::default();
                rounded.add(&Value::float(total), 1);
                rounded.sum(aggregate.argument_type)
            }
            (Self::Inputs(inputs) | Self::Floats(inputs, ..), _) => {
                let mut rows = Vec::new();
                for (encoded, count) in inputs.iter() {
                    let row = row::decode(encoded)?;
                    count_copies(encoded.len() + size_of_val(&row[..]), *count)?;
                    rows.extend(std::iter::repeat_n(row, *count as usize));
                }
                tributary_query::aggregate(aggregate, &rows)
            }
        }
    }
}
