//! How a cache's readings of the clock move between two times.
//!
//! Invariant: a reading is taken to stay between its values at those times only if its form proves that.

use tributary_schema::{Clock, as_now};
use tributary_value::{Comparison, Expr, Function, MathOp, TimeOp, Type, Value, ZoneOp};

/// In microseconds. No field of a time comes round again sooner, and no zone or month sets a time back by less.
const SHORTEST_CYCLE: u64 = 60_000_000;

/// How an operation follows the one operand that moves.
enum Following {
    /// It never turns round.
    Monotonic,
    /// It goes the same way, but may jump back by a cycle.
    Cyclic,
}

/// Whether each of the readings stands still or moves one way, from the first of the `times` to the second.
pub fn is_straight(clock: &Clock, params: &[Value], times: [i64; 2]) -> bool {
    clock.readings.iter().all(|reading| movement(reading, params, times).is_some())
}

/// `None` if it may turn round. Otherwise its values at the two times, if they differ.
fn movement(expr: &Expr, params: &[Value], times: [i64; 2]) -> Option<Option<[Value; 2]>> {
    let mut moving = Vec::new();
    for (place, child) in expr.children().into_iter().enumerate() {
        moving.extend(movement(child, params, times)?.map(|ends| (place, ends)));
    }
    if moving.is_empty() && as_now(expr).is_none() {
        return Some(None);
    }
    let clock = Clock { readings: vec![expr.clone()], sliding: None };
    let at = |time| clock.arguments(params, &Value::Timestamp(time)).ok()?.pop();
    let (first, last) = (at(times[0])?, at(times[1])?);
    let is_straight = match &moving[..] {
        [] => true,
        [(place, [from, to])] => match following(expr, *place, from)? {
            Following::Monotonic => true,
            Following::Cyclic => {
                distance(from, to)? < SHORTEST_CYCLE
                    && (first == last || (first < last) == (from < to))
            }
        },
        _ => false,
    };
    is_straight.then(|| (first != last).then_some([first, last]))
}

/// In microseconds.
fn distance(from: &Value, to: &Value) -> Option<u64> {
    match (from, to) {
        (Value::Timestamp(from), Value::Timestamp(to)) | (Value::Time(from), Value::Time(to)) => {
            Some(from.abs_diff(*to))
        }
        (Value::Interval(from), Value::Interval(to)) => ((from.months, from.days)
            == (to.months, to.days))
            .then(|| from.micros.abs_diff(to.micros)),
        _ => None,
    }
}

/// For the operand at this `place`, which has had this `value`.
fn following(expr: &Expr, place: usize, value: &Value) -> Option<Following> {
    use MathOp::{Add, Ceil, Divide, Floor, Multiply, Negate, Round, Subtract, Trunc};
    use Type::{Date, Float4, Float8, Int4, Int8, Numeric, Timestamp, Timestamptz};
    Some(match expr {
        _ if matches!(value, Value::Bool(_)) => Following::Monotonic,
        Expr::Compare(Comparison::Eq | Comparison::Ne, ..) => return None,
        Expr::Compare(..) | Expr::Coalesce(_) | Expr::Case { .. } => Following::Monotonic,
        Expr::Cast { to: Type::Time, .. } => Following::Cyclic,
        Expr::Cast {
            to: Date | Timestamp | Timestamptz | Int4 | Int8 | Numeric | Float4 | Float8,
            ..
        } => Following::Monotonic,
        Expr::Call(function, _) => match function {
            Function::Math(Divide, _) if place == 0 => Following::Monotonic,
            Function::Math(Round | Trunc, _) if place == 0 => Following::Monotonic,
            Function::Time(TimeOp::Subtract) if place == 1 => Following::Monotonic,
            Function::Math(Add | Subtract | Multiply | Negate | Floor | Ceil, _)
            | Function::Time(TimeOp::Truncate | TimeOp::FromUnix)
            | Function::Greatest
            | Function::Least => Following::Monotonic,
            Function::Time(TimeOp::Add | TimeOp::Subtract | TimeOp::Extract | TimeOp::Part) => {
                Following::Cyclic
            }
            Function::Zone(op) if *op != ZoneOp::Parse => Following::Cyclic,
            _ => return None,
        },
        _ => return None,
    })
}
