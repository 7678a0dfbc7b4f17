//! Arithmetic in a source.
//!
//! A write must never fail on account of a cache, and `ups - downs` can overflow. So a source holds
//! an *attempt* at it, which is null where it would fail, and whether it did. A read then fails just
//! where it would have without the source: an ordering puts the rows that failed first, where the
//! ranking evaluates them for itself, and a tally counts them.

use tributary_schema::SortKey;
use tributary_value::{Direction, Expr, Function, MathOp, Type, Value};

use crate::logic::*;

pub struct Attempt {
    pub value: Expr,
    pub fails: Expr,
    /// Whether the only way to fail is a result that is out of range.
    pub only_overflows: bool,
}

/// None unless `expr` can fail, and only in arithmetic on integers or floats at its top.
pub fn attempt(expr: &Expr) -> Option<Attempt> {
    if expr.is_total() {
        return None;
    }
    let (mut operands, mut only_overflows) = (Vec::new(), true);
    let value = rewrite(expr, &mut operands, &mut only_overflows)?;
    // Each step gives null exactly if it fails or is given one.
    let present = operands.into_iter().filter(|it| it.as_const().is_none_or(Value::is_null));
    let fails = Expr::all([is_null(value.clone())].into_iter().chain(present.map(is_not_null)));
    // So a null beside a step hides that the step has failed.
    let mut failures = vec![fails];
    for step in steps_beside_nulls(expr) {
        failures.push(attempt(step)?.fails);
    }
    let fails = if failures.len() == 1 { failures.remove(0) } else { Expr::Or(failures) };
    fails.is_total().then_some(Attempt { value, fails, only_overflows })
}

/// The largest parts of `expr` that can fail, and whose result is combined with a value that may be null.
fn steps_beside_nulls(expr: &Expr) -> Vec<&Expr> {
    let mut operands = expr.children();
    operands.retain(|it| it.as_const().is_none_or(Value::is_null));
    match operands[..] {
        [only] => steps_beside_nulls(only),
        _ => operands.into_iter().filter(|it| !it.is_total()).collect(),
    }
}

fn rewrite(expr: &Expr, operands: &mut Vec<Expr>, only_overflows: &mut bool) -> Option<Expr> {
    use MathOp::{Abs, Add, Multiply, Negate, Subtract};
    if expr.is_total() {
        operands.push(expr.clone());
        return Some(expr.clone());
    }
    let mut rewritten = expr.clone();
    match &mut rewritten {
        Expr::Call(function, _) => {
            let Function::Math(op, ty) = *function else { return None };
            *only_overflows &= matches!(op, Add | Subtract | Multiply | Negate | Abs);
            *function = (ty.is_integer() || ty.is_float()).then_some(Function::Attempt(op, ty))?;
        }
        Expr::Cast { .. } => {}
        _ => return None,
    }
    for child in rewritten.children_mut() {
        *child = rewrite(child, operands, only_overflows)?;
    }
    Some(rewritten)
}

/// An order that a source can keep, and that agrees with `order` for the rows that have one.
pub fn storable_order(order: &[SortKey]) -> Vec<SortKey> {
    let (mut failures, mut keys) = (Vec::new(), order.to_vec());
    for key in &mut keys {
        if let Some(Attempt { value, fails, .. }) = attempt(&key.expr) {
            failures.push(SortKey { expr: fails, direction: Direction::DESCENDING });
            key.expr = value;
        }
    }
    [failures, keys].concat()
}

/// Fails as an integer of type `ty` that is out of range does, if `count` is positive.
pub fn overflow(ty: Type, count: Expr) -> Expr {
    Expr::Call(Function::Math(MathOp::Add, ty), vec![Expr::Const(Value::Int(i64::MAX)), count])
}

/// The sum of two counts of rows, or null, which is no limit, if it is too large.
pub fn sum_of_counts(a: Expr, b: Expr) -> Expr {
    Expr::Call(Function::Attempt(MathOp::Add, Type::Int8), vec![a, b]).fold()
}
