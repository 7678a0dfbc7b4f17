//! The aggregates that are written with `WITHIN GROUP`: percentiles and the mode.
//!
//! Invariant: the values are sorted, none is null, and there is at least one.

use tributary_schema::AggregateFunction;
use tributary_value::{Expr, Scope, SqlError, SqlResult, SqlState, Type, Value, resolve};

/// For an array of fractions, the answer is an array too.
pub(super) fn of_sorted(
    function: &AggregateFunction,
    values: &[Value],
    fraction: &Value,
) -> SqlResult<Value> {
    let fraction = match fraction {
        _ if *function == AggregateFunction::Mode => return Ok(mode(values)),
        Value::Array(all) => {
            return Value::try_array(all.iter().map(|it| of_sorted(function, values, it)));
        }
        Value::Float(fraction) => fraction.0,
        _ => return Ok(Value::Null),
    };
    if *function == AggregateFunction::PercentileDisc {
        let position = (fraction * values.len() as f64).ceil() as usize;
        return Ok(values[position.saturating_sub(1)].clone());
    }
    let position = fraction * (values.len() - 1) as f64;
    let (low, high) = (&values[position.floor() as usize], &values[position.ceil() as usize]);
    if position.fract() == 0.0 { Ok(low.clone()) } else { between(low, high, position.fract()) }
}

/// PostgreSQL checks a lone fraction even if there are no rows, but not an array of them.
pub(super) fn check(fraction: &Value, has_rows: bool) -> SqlResult<()> {
    match fraction {
        Value::Array(all) if has_rows => all.iter().try_for_each(|it| check(it, true)),
        Value::Float(it) if !(0.0..=1.0).contains(&it.0) => Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("percentile value {} is not between 0 and 1", it.0),
        )),
        _ => Ok(()),
    }
}

/// The first of the most frequent.
fn mode(values: &[Value]) -> Value {
    let runs = values.chunk_by(|a, b| a.sql_cmp(b).is_eq());
    runs.rev().max_by_key(|run| run.len()).map_or(Value::Null, |run| run[0].clone())
}

fn between(low: &Value, high: &Value, share: f64) -> SqlResult<Value> {
    if let (Value::Float(low), Value::Float(high)) = (low, high) {
        return Ok(Value::float(low.0 + share * (high.0 - low.0)));
    }
    let apply = |name, left: Expr, right: &Value, ty| {
        let operator = resolve::operator(name, Some(Type::Interval), ty)?;
        SqlResult::Ok(operator.build(vec![left, Expr::Const(right.clone())]))
    };
    let distance = apply("-", Expr::Const(high.clone()), low, Type::Interval)?;
    let part = apply("*", distance, &Value::float(share), Type::Float8)?;
    apply("+", part, low, Type::Interval)?.eval(&[], &Scope::default())
}
