//! How a cache depends on the time.
//!
//! No plan reads the clock. What a query makes of `now()` is a *reading*, which each read works out and
//! passes as a further argument. One that changes in steps, as `CURRENT_DATE` does, is then like any other.
//!
//! A *bound* is a time that rows are only compared with, and that may differ from read to read. A cache with
//! bounds has a second plan, whose key has a *span* around each bound in its place. That plan's rows are
//! enough for any bounds within those spans, and each read [finishes](Finish) them for its own.
//!
//! Invariant: finishing the second plan's rows gives what the first plan gives for the same bounds.

use serde::{Deserialize, Serialize};
use tributary_value::{AmbientCall, Expr, Function, Row, Scope, SqlResult, Value};

use crate::{Aggregate, Plan, Ranking};

/// The default is that of a cache for which time stands still.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    /// Expressions of the query's parameters and `now()`. Their values follow the parameters as the arguments
    /// of the cache's plan.
    pub readings: Vec<Expr>,
    pub sliding: Option<Box<Sliding>>,
}

/// The plan that serves all the bounds within some spans.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sliding {
    pub bounds: Vec<Bound>,
    /// The cache's arguments that only bounds read.
    pub moving: Vec<usize>,
    /// Whether it reads a few rows however wide its spans are.
    pub is_lookup: bool,
    /// Its arguments are the cache's, with nulls for those that move; then the two ends of each span, which lie
    /// strictly around its bound; and then how many rows to hold, if it [is capped](Finish::is_capped).
    /// Its outputs are the query's, unless the finish has those, and then the columns that the finish reads.
    pub plan: Plan,
    pub finish: Finish,
}

/// A time that rows are compared with by `<`, `<=`, `>` or `>=`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    /// An expression of the cache's arguments.
    pub value: Expr,
    pub origin: BoundOrigin,
}

/// Where a bound comes from, and so how likely its value is to come again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BoundOrigin {
    Clock,
    Parameter,
    /// A parameter at which a page starts.
    Cursor,
}

/// What is left to do when a result is read, in this order.
///
/// The parameters of its expressions are the plan's arguments, then the bounds, and then the values of the folds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finish {
    pub folds: Vec<Fold>,
    pub filter: Vec<Expr>,
    /// Without an order of its own, rows keep the plan's.
    pub ranking: Ranking,
    /// Empty if the plan makes them.
    pub outputs: Vec<Expr>,
    /// Each value, or array of values, that is compared with a bound, and that bound's position. A row
    /// finishes alike for two bounds that have none of these between them.
    pub edges: Vec<(Expr, usize)>,
}

/// An aggregate over the parts of a group, which a row holds as arrays of one length.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fold {
    /// Each is one column of the parts. They are null if there are no parts.
    pub arrays: Vec<Expr>,
    /// Over a part.
    pub filter: Vec<Expr>,
    /// Over a part. They are the columns that `aggregate` reads, and the first is its argument.
    pub inputs: Vec<Expr>,
    pub aggregate: Aggregate,
}

impl Finish {
    /// Whether the plan holds only its first rows, so that too few of them may pass.
    pub fn is_capped(&self) -> bool {
        self.ranking.limit.is_some() && self.ranking.order.is_empty()
    }
}

impl Clock {
    /// The arguments of the cache's plan, for a read at the time `now`.
    pub fn arguments(&self, params: &[Value], now: &Value) -> SqlResult<Row> {
        let mut ambient = |_, tick: &[Value]| {
            Ok(match (now, tick) {
                (Value::Timestamp(now), [Value::Int(tick)]) => {
                    Value::Timestamp(now - now.rem_euclid(*tick))
                }
                _ => now.clone(),
            })
        };
        let mut arguments = Row::with_capacity(params.len() + self.readings.len());
        arguments.extend_from_slice(params);
        for reading in &self.readings {
            arguments.push(reading.eval_with(&[], &Scope::new(params), &mut ambient)?);
        }
        Ok(arguments)
    }

    /// Whether its `now()` may be earlier than its reader's.
    pub fn has_tick(&self) -> bool {
        self.readings.iter().any(|reading| reading.contains(&|it| matches!(as_now(it), Some([_]))))
    }
}

/// The arguments of `expr`, if it is `now()`. In a cache with a `clock_tick` it has one: that tick, in microseconds.
pub fn as_now(expr: &Expr) -> Option<&[Expr]> {
    if let Expr::Call(Function::Ambient(AmbientCall::Now), tick) = expr { Some(tick) } else { None }
}
