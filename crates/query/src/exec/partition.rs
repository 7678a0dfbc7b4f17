//! Computes window functions over one sorted partition.
//!
//! An aggregate follows its frame: it takes in the rows that enter, and gives back those that leave.
//! One that cannot give a row back starts again, as in PostgreSQL.
//!
//! Invariant: all work is counted on the [`meter`], since such a frame can take quadratic time.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;

use tributary_schema::{
    Aggregate, FrameEdge, FrameExclusion, FrameUnit, Over, WindowCall, WindowFrame, WindowFunction,
};
use tributary_value::{Expr, Interval, Row, SqlError, SqlResult, SqlState, Value, meter};

use super::aggregate::State;

/// Appends the value of each call to the `rows` of one partition, which are in the window's order.
pub fn extend_partition(
    over: &Over,
    rows: &mut [Row],
    eval: &dyn Fn(&Expr, &[Value]) -> SqlResult<Value>,
) -> SqlResult<()> {
    let partition = Partition::new(over, rows, eval)?;
    let columns = over.calls.iter().map(|call| partition.column(call));
    for column in columns.collect::<SqlResult<Vec<_>>>()? {
        rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value));
    }
    Ok(())
}

type Eval<'a> = &'a dyn Fn(&Expr, &[Value]) -> SqlResult<Value>;

struct Partition<'a> {
    over: &'a Over,
    rows: &'a [Row],
    eval: Eval<'a>,
    /// The sort keys of one row after another.
    keys: Vec<Value>,
    /// For each row, the number of its group of peers.
    groups: Vec<usize>,
    /// Where each group starts, and then where the last one ends.
    starts: Vec<usize>,
    /// How far the start and the end of a range have come, for the call that is being computed.
    reached: [Cell<usize>; 2],
}

/// The rows of a frame before those that are excluded, among them, and after them.
type Framed = [Range<usize>; 3];

impl<'a> Partition<'a> {
    fn new(over: &'a Over, rows: &'a [Row], eval: Eval<'a>) -> SqlResult<Self> {
        let (mut keys, mut groups, mut starts) = (Vec::new(), Vec::new(), Vec::new());
        let width = over.order.len();
        for (at, row) in rows.iter().enumerate() {
            for key in &over.order {
                keys.push(eval(&key.expr, row)?);
            }
            let differs = |key: usize| keys[key].sql_cmp(&keys[key - width]).is_ne();
            if at == 0 || (at * width..keys.len()).any(differs) {
                starts.push(at);
            }
            groups.push(starts.len() - 1);
        }
        starts.push(rows.len());
        Ok(Self { over, rows, eval, keys, groups, starts, reached: Default::default() })
    }

    fn peers(&self, at: usize) -> Range<usize> {
        self.starts[self.groups[at]]..self.starts[self.groups[at] + 1]
    }

    fn column(&self, call: &WindowCall) -> SqlResult<Vec<Value>> {
        self.reached.iter().for_each(|edge| edge.set(0));
        let mut running = match &call.function {
            WindowFunction::Aggregate(aggregate) => Some(Running::new(aggregate, self)),
            WindowFunction::Ntile => return self.tiles(&call.arguments[0]),
            _ => None,
        };
        let value = |at| {
            let value = match &mut running {
                Some(running) => running.over(self.frame(&call.frame, at)?)?,
                None => self.value(call, at)?,
            };
            meter::make(size_of::<Value>() + value.weight()).map(|()| value)
        };
        (0..self.rows.len()).map(value).collect()
    }

    /// As in PostgreSQL, they start at the first row for which their `count` is not null.
    fn tiles(&self, count: &Expr) -> SqlResult<Vec<Value>> {
        let (mut column, state) = (Vec::new(), SqlState::INVALID_ARGUMENT_FOR_NTILE);
        let length = self.rows.len();
        meter::make(length * size_of::<Value>())?;
        for row in self.rows {
            if let Some(tiles) = positive((self.eval)(count, row)?, "ntile", state)? {
                let number = |at| Value::Int(tile(at, length, tiles) as i64 + 1);
                column.extend((0..length - column.len()).map(number));
                break;
            }
            column.push(Value::Null);
        }
        Ok(column)
    }

    fn value(&self, call: &WindowCall, at: usize) -> SqlResult<Value> {
        use WindowFunction as F;
        let argument =
            |index: usize, row: usize| (self.eval)(&call.arguments[index], &self.rows[row]);
        let framed = || self.frame(&call.frame, at).map(|parts| parts.into_iter().flatten());
        let ordinal = |before: usize| Ok(Value::Int(before as i64 + 1));
        let share = |part: usize, all: usize| Ok(Value::float(part as f64 / all.max(1) as f64));
        let length = self.rows.len();
        let row = match &call.function {
            F::RowNumber => return ordinal(at),
            F::Rank => return ordinal(self.peers(at).start),
            F::DenseRank => return ordinal(self.groups[at]),
            F::PercentRank => return share(self.peers(at).start, length - 1),
            F::CumeDist => return share(self.peers(at).end, length),
            F::Lag | F::Lead => {
                let Some(offset) = argument(1, at)?.as_int() else { return Ok(Value::Null) };
                let offset = if call.function == F::Lag { -offset } else { offset };
                let row = at.checked_add_signed(offset as isize).filter(|row| *row < length);
                return row.map_or_else(|| argument(2, at), |row| argument(0, row));
            }
            F::FirstValue => framed()?.next(),
            F::LastValue => framed()?.next_back(),
            F::NthValue => {
                let state = SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE;
                let (nth, mut rows) = (positive(argument(1, at)?, "nth_value", state)?, framed()?);
                nth.and_then(|nth| rows.nth(nth - 1))
            }
            F::Aggregate(_) | F::Ntile => unreachable!("it runs along its column"),
        };
        row.map_or(Ok(Value::Null), |row| argument(0, row))
    }

    fn frame(&self, frame: &WindowFrame, at: usize) -> SqlResult<Framed> {
        let start = self.edge(frame.unit, &frame.start, at, false)?;
        let end = self.edge(frame.unit, &frame.end, at, true)?.max(start);
        let (gap, kept) = match frame.exclusion {
            FrameExclusion::Nothing => (end..end, 0..0),
            FrameExclusion::CurrentRow => (at..at + 1, 0..0),
            FrameExclusion::Group => (self.peers(at), 0..0),
            FrameExclusion::Ties => (self.peers(at), at..at + 1),
        };
        let within = |part: Range<usize>| part.start.clamp(start, end)..part.end.clamp(start, end);
        Ok([start..gap.start, kept, gap.end..end].map(within))
    }

    /// The first row of a frame, or the first after it.
    fn edge(&self, unit: FrameUnit, edge: &FrameEdge, at: usize, is_end: bool) -> SqlResult<usize> {
        let distance = match edge {
            FrameEdge::Unbounded => return Ok(if is_end { self.rows.len() } else { 0 }),
            FrameEdge::Current => 0,
            FrameEdge::Offset { amount, is_preceding, moved_key } => {
                let amount = (self.eval)(amount, &self.rows[at])?;
                let distance = checked_offset(&amount, unit, is_end)?;
                let distance = if *is_preceding { -distance } else { distance };
                if unit == FrameUnit::Range && !self.keys[at].is_null() {
                    let descends = self.over.order[0].direction.descending;
                    let moved = match (&self.keys[at], amount, moved_key) {
                        (Value::Float(key), Value::Float(by), _) => {
                            let by = if *is_preceding == descends { by.0 } else { -by.0 };
                            Value::float(moved_float(key.0, by, is_end != descends))
                        }
                        (_, _, Some(moved)) => (self.eval)(moved, &self.rows[at])?,
                        (integer, _, None) => integer.clone(),
                    };
                    return Ok(self.edge_of_range(at, distance, &moved, is_end));
                }
                // Only nulls are within any distance of a null.
                if unit == FrameUnit::Range { 0 } else { distance }
            }
        };
        let moved = |from: usize, most: usize| {
            (from as i128 + distance + i128::from(is_end)).clamp(0, most as i128) as usize
        };
        Ok(match unit {
            FrameUnit::Rows => moved(at, self.rows.len()),
            _ => self.starts[moved(self.groups[at], self.starts.len() - 1)],
        })
    }

    /// Such a window has exactly one sort key.
    fn edge_of_range(&self, at: usize, distance: i128, moved: &Value, is_end: bool) -> usize {
        let (own, direction) = (&self.keys[at], self.over.order[0].direction);
        let compare = |key: &Value| match (key, own) {
            (Value::Int(key), Value::Int(own)) => {
                let ahead = i128::from(*key) - i128::from(*own);
                (if direction.descending { -ahead } else { ahead }).cmp(&distance)
            }
            _ => direction.compare(key, moved),
        };
        let is_before = if is_end { Ordering::is_le } else { Ordering::is_lt };
        // A month before a later time can be an earlier one. PostgreSQL's edges do not move back for that.
        let reached = &self.reached[usize::from(is_end)];
        reached.set(reached.get().max(self.keys.partition_point(|key| is_before(compare(key)))));
        reached.get()
    }
}

/// It may overflow. An infinite distance back from infinity takes in every number, as the greatest or the least.
fn moved_float(key: f64, by: f64, is_greatest: bool) -> f64 {
    match key + by {
        moved if !moved.is_nan() || key.is_nan() => moved,
        _ if is_greatest => f64::INFINITY,
        _ => f64::NEG_INFINITY,
    }
}

/// An aggregate of the rows that it holds, which follow the frame.
struct Running<'a> {
    aggregate: &'a Aggregate,
    partition: &'a Partition<'a>,
    /// For each row that has been in a frame: its argument, unless the filter rejects it.
    inputs: Vec<Option<Option<Value>>>,
    held: Range<usize>,
    state: State,
    /// Peers often have one frame.
    last: Option<(Framed, Value)>,
}

impl<'a> Running<'a> {
    fn new(aggregate: &'a Aggregate, partition: &'a Partition) -> Self {
        let inputs = vec![None; partition.rows.len()];
        Self { aggregate, partition, inputs, held: 0..0, state: State::Empty, last: None }
    }

    fn over(&mut self, frame: Framed) -> SqlResult<Value> {
        if let Some((_, value)) = self.last.as_ref().filter(|(last, _)| *last == frame) {
            return Ok(value.clone());
        }
        let [first, kept, rest] = frame.clone();
        let mut state = std::mem::take(&mut self.state);
        let moves_on = self.held.contains(&first.start) && self.held.end <= first.end;
        let leaving = self.inputs.get(self.held.start..first.start).unwrap_or_default();
        if !(moves_on
            && leaving.iter().flatten().flatten().all(|it| state.remove(self.aggregate, it)))
        {
            (state, self.held.end) = (State::Empty, first.start);
        }
        self.add(&mut state, self.held.end..first.end)?;
        (self.state, self.held) = (state.clone(), first);
        self.add(&mut state, kept)?;
        self.add(&mut state, rest)?;
        let value = state.finish(self.aggregate)?;
        self.last = Some((frame, value.clone()));
        Ok(value)
    }

    fn add(&mut self, state: &mut State, places: Range<usize>) -> SqlResult<()> {
        let Self { aggregate, partition: Partition { rows, eval, .. }, .. } = *self;
        for (input, row) in self.inputs[places.clone()].iter_mut().zip(&rows[places]) {
            if input.is_none() {
                *input = Some(match &aggregate.filter {
                    Some(filter) if eval(filter, row)? != Value::Bool(true) => None,
                    _ => Some(eval(&aggregate.argument, row)?),
                });
            }
            let add = |value: Value| state.add(&aggregate.function, value);
            meter::make(5 + input.clone().flatten().map_or(Ok(0), add)?)?;
        }
        Ok(())
    }
}

/// Which of so many `tiles` has the row `at`. The first ones take a row more, if some are left over.
fn tile(at: usize, rows: usize, tiles: usize) -> usize {
    let (size, larger) = (rows / tiles, rows % tiles);
    if at < larger * (size + 1) { at / (size + 1) } else { (at - larger) / size }
}

fn positive(value: Value, function: &str, state: SqlState) -> SqlResult<Option<usize>> {
    match value.as_int() {
        Some(..=0) => {
            Err(SqlError::new(state, format!("argument of {function} must be greater than zero")))
        }
        count => Ok(count.map(|count| count as usize)),
    }
}

/// The offset if it is an integer, and otherwise zero.
fn checked_offset(amount: &Value, unit: FrameUnit, is_end: bool) -> SqlResult<i128> {
    let which = if is_end { "ending" } else { "starting" };
    let is_negative = match amount {
        Value::Int(it) => *it < 0,
        Value::Float(it) => it.0 < 0.0 || it.0.is_nan(),
        Value::Numeric(it) => it.is_negative() || it.is_nan(),
        Value::Interval(_) => amount.sql_cmp(&Value::Interval(Interval::default())).is_lt(),
        _ => {
            let message = format!("frame {which} offset must not be null");
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
    };
    let message = match unit {
        _ if !is_negative => return Ok(amount.as_int().unwrap_or(0).into()),
        FrameUnit::Range => "invalid preceding or following size in window function".into(),
        _ => format!("frame {which} offset must not be negative"),
    };
    Err(SqlError::new(SqlState::INVALID_FRAME_OFFSET, message))
}
