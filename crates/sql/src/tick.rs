//! A cache's `clock_tick`: how old its `now()` may be.
//!
//! Invariant: a tick is a positive number of microseconds.

use tributary_schema::{Catalog, Query};
use tributary_value::wire::Format;
use tributary_value::{AmbientCall, Expr, Function, Interval, SqlResult, Type, Value};

use crate::error::error;

const MILLISECOND: i64 = 1000;
const DAY: i64 = 86_400_000 * MILLISECOND;

/// The tick that an interval such as `1 min` stands for.
pub(crate) fn parse(text: &str) -> SqlResult<i64> {
    let tick = match Catalog::default().read_value(text.as_bytes(), Type::Interval, Format::Text) {
        Ok(Value::Interval(Interval { months: 0, days: days @ 0..=1, micros })) => {
            micros.checked_add(i64::from(days) * DAY)
        }
        _ => None,
    };
    tick.filter(|tick| (MILLISECOND..=DAY).contains(tick)).ok_or_else(|| {
        error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"clock_tick\": \"{text}\"")
            .with_hint("It must be an interval from '1 ms' to '1 day'.")
    })
}

/// Gives each `now()` of a cache's query its [tick](tributary_schema::as_now).
pub fn set_clock_tick(query: &mut Query, tick: Option<i64>) {
    query.rel.each_expression_mut(0, &mut |expr, _| {
        expr.visit_mut(&mut |node| {
            if let Expr::Call(Function::Ambient(AmbientCall::Now), args) = node {
                *args = Vec::from_iter(tick.map(|tick| Expr::Const(Value::Int(tick))));
            }
        });
    });
}
