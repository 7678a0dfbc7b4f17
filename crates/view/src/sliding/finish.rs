//! Makes an answer of the rows that a span holds.
//!
//! Each comes as a `DataRow` message with a *tail*: the columns that only the finish reads, as an encoded row, and
//! then the length of that. Usually the rest of the message is already what the client is to get.
//!
//! Invariant: it looks at every row that could be in the answer, or could displace one that is.

use std::ops::Range;

use bytes::BytesMut;
use smallvec::SmallVec;
use tributary_schema::{AggregateFunction, Finish, Fold};
use tributary_value::wire::write_data_row;
use tributary_value::{Expr, Meter, Row, Scope, SqlError, SqlResult, Sum, Value, key, meter, row};

use super::in_doubt;
use super::spans::Spans;
use crate::circuit::dataflow::{Accumulator, evaluate, shown_range};
use crate::render::MOST_STEPS;
use crate::request::Request;

/// A read may pass over this many rows and parts, beyond a few for each row that it keeps.
const TOLERATED: usize = 128;
/// What a row or a part costs on the meter, besides its expressions.
const STEPS: u64 = 32;

pub struct Finisher<'a> {
    pub request: &'a Request<'a>,
    pub finish: &'a Finish,
    pub spans: &'a Spans,
    /// The finish's parameters, up to its folds. It is left as it was.
    pub env: &'a mut Row,
}

pub struct Finished {
    pub rows: u64,
    /// Whether it reached its limit, so that no later row could matter.
    pub is_full: bool,
    /// Whether a narrower span would have been much less work.
    pub is_wasteful: bool,
}

/// A row that has passed.
struct Passed {
    /// Its message, up to the tail, and its tail.
    message: Range<usize>,
    tail: Range<usize>,
    rank: Range<usize>,
}

/// The message that starts at `at` without its tail, and the tail.
fn split(held: &[u8], at: usize) -> Option<(Range<usize>, Range<usize>)> {
    let length = |at: usize| Some(u32::from_be_bytes(*held.get(at..)?.first_chunk()?) as usize);
    let end = (at + 1 + length(at + 1)?).checked_sub(4)?;
    let middle = end.checked_sub(length(end)?)?;
    Some((at..middle, middle..end))
}

/// Nearly every condition is a bare comparison, for which the evaluator's own cost would be most of the work.
#[inline]
fn all_hold(conditions: &[Expr], row: &[Value], env: &[Value]) -> SqlResult<bool> {
    for condition in conditions {
        let holds = match condition {
            Expr::Compare(comparison, left, right) => {
                let (left, right) = (evaluate(left, row, env)?, evaluate(right, row, env)?);
                !left.is_null() && !right.is_null() && comparison.accepts(left.sql_cmp(&right))
            }
            _ => condition.holds(row, &Scope::new(env))?,
        };
        if !holds {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The value of a fold for `row`, and how many parts that has.
fn fold(fold: &Fold, row: &[Value], env: &[Value]) -> SqlResult<(Value, usize)> {
    let Fold { arrays, filter, inputs, aggregate } = fold;
    let arrays = arrays.iter().map(|it| evaluate(it, row, env));
    let arrays = arrays.collect::<SqlResult<SmallVec<[_; 4]>>>()?;
    let columns: SmallVec<[_; 4]> = arrays.iter().map(|it| it.as_array().unwrap_or(&[])).collect();
    let parts = columns[0].len();
    meter::spend(STEPS * parts as u64)?;
    let is_count = aggregate.function == AggregateFunction::Count && !aggregate.distinct;
    let is_sum = aggregate.function == AggregateFunction::Sum
        && !aggregate.distinct
        && aggregate.argument_type.is_integer();
    let (mut part, mut sum, mut rows) = (SmallVec::<[Value; 4]>::new(), Sum::default(), Vec::new());
    for at in 0..parts {
        part.clear();
        part.extend(columns.iter().map(|column| column[at].clone()));
        if !all_hold(filter, &part, env)? {
            continue;
        }
        if is_sum || is_count {
            let value = evaluate(&inputs[0], &part, env)?;
            Accumulator::add_to(&mut sum, aggregate, &value, 1);
        } else {
            let values = inputs.iter().map(|it| Ok(evaluate(it, &part, env)?.into_owned()));
            rows.push(values.collect::<SqlResult<Row>>()?);
        }
    }
    let value = match () {
        () if is_count => Value::Int(sum.count()),
        () if is_sum => sum.sum(aggregate.argument_type)?,
        () => tributary_query::aggregate(aggregate, &rows)?,
    };
    Ok((value, parts))
}

impl Finisher<'_> {
    /// Replaces the held rows, which are in `out` from `start`, with the answer.
    pub fn run(mut self, start: usize, out: &mut BytesMut) -> SqlResult<Finished> {
        let params = self.env.len();
        self.env.resize(params + self.finish.folds.len(), Value::Null);
        let finished = Meter::new(MOST_STEPS).run(|| self.run_metered(start, out));
        self.env.truncate(params);
        finished
    }

    fn run_metered(&mut self, start: usize, out: &mut BytesMut) -> SqlResult<Finished> {
        let (order, shown) =
            (&self.finish.ranking.order, shown_range(&self.finish.ranking, self.env)?);
        let (mut passed, mut ranks) = (SmallVec::<[Passed; 32]>::new(), Vec::new());
        let (mut at, mut work, mut row) = (start, 0, Row::new());
        while at < out.len() && (passed.len() < shown.end || !order.is_empty()) {
            let (message, tail) = split(out, at).ok_or_else(|| SqlError::corrupt("row"))?;
            at = tail.end + 4;
            work += self.load(&out[tail.clone()], &mut row)?;
            self.check_edges(&row)?;
            if all_hold(&self.finish.filter, &row, self.env)? {
                let first = ranks.len();
                for by in order {
                    key::write(&mut ranks, &*evaluate(&by.expr, &row, self.env)?, by.direction);
                }
                passed.push(Passed { message, tail, rank: first..ranks.len() });
            }
        }
        let (is_full, is_wasteful) =
            (passed.len() >= shown.end, work > TOLERATED + 2 * passed.len());
        if !order.is_empty() {
            let rank = |it: &Passed| (&ranks[it.rank.clone()], it.message.start);
            if shown.end < passed.len() {
                passed.select_nth_unstable_by_key(shown.end, rank);
                passed.truncate(shown.end);
            }
            passed.sort_unstable_by_key(rank);
        }
        let passed = &passed[shown.start.min(passed.len())..];
        self.write(passed, start, out)?;
        Ok(Finished { rows: passed.len() as u64, is_full, is_wasteful })
    }

    /// Decodes a tail into `row` and works out its folds. Returns how many parts it has, and at least one.
    fn load(&mut self, tail: &[u8], row: &mut Row) -> SqlResult<usize> {
        meter::spend(STEPS)?;
        row.clear();
        row::decode_into(tail, row)?;
        let (first, mut most) = (self.env.len() - self.finish.folds.len(), 1);
        for (at, each) in self.finish.folds.iter().enumerate() {
            let (value, parts) = fold(each, row, self.env)?;
            (self.env[first + at], most) = (value, most.max(parts));
        }
        Ok(most)
    }

    fn check_edges(&self, row: &[Value]) -> SqlResult<()> {
        for (edge, bound) in self.finish.edges.iter().take_while(|_| !self.spans.are_exact()) {
            let edge = evaluate(edge, row, self.env)?;
            let times = edge.as_array().unwrap_or(std::slice::from_ref(&edge));
            if times.iter().any(|time| self.spans.is_in_doubt(*bound, time)) {
                return Err(in_doubt());
            }
        }
        Ok(())
    }

    /// Appends the answer to the held rows, and then moves it down in their place.
    fn write(&mut self, passed: &[Passed], start: usize, out: &mut BytesMut) -> SqlResult<()> {
        let (Request { cache, formats, .. }, end) = (*self.request, out.len());
        let mut row = Row::new();
        for Passed { message, tail, .. } in passed {
            if self.finish.outputs.is_empty() {
                let at = out.len();
                out.resize(at + message.len(), 0);
                out.copy_within(message.clone(), at);
                out[at + 1..at + 5].copy_from_slice(&(message.len() as u32 - 1).to_be_bytes());
                continue;
            }
            self.load(&out[tail.clone()], &mut row)?;
            let values = self.finish.outputs.iter().map(|it| evaluate(it, &row, self.env));
            let values = values.collect::<SqlResult<SmallVec<[_; 8]>>>()?;
            let fields = values.iter().zip(&cache.definition.query.columns).enumerate();
            write_data_row(
                out,
                fields.map(|(at, (it, field))| (&**it, field.ty, formats.of_column(at))),
            );
        }
        out.copy_within(end.., start);
        out.truncate(start + out.len() - end);
        Ok(())
    }
}
