//! What may be done with the [spare padding](super::lift::Lifted::spare_padding) of a left join.
//!
//! A spare row stands beside a true one with the same left side, which may or may not be padded. Every value of
//! the right side is written as `CASE WHEN matches THEN … END`, where `matches` is the join's moving condition.
//!
//! Invariant: it says that spare rows are harmless only if that follows from the form of the expressions.

use tributary_schema::{Aggregate, AggregateFunction};
use tributary_value::{Expr, Function, JsonOp, TextOp};

/// Whether `expr` may differ between a spare row and its true one.
fn sees_padding(expr: &Expr, matches: &Expr) -> bool {
    expr.contains(&|it| it == matches)
}

/// Whether a spare row passes `condition` only if its true one does, and so stays spare.
pub fn keeps_true_rows(condition: &Expr, matches: &Expr) -> bool {
    match condition {
        Expr::And(terms) | Expr::Or(terms) => terms.iter().all(|it| keeps_true_rows(it, matches)),
        _ => !sees_padding(condition, matches) || rejects_padding(condition, matches),
    }
}

/// Whether no padded row passes `condition`.
pub fn rejects_padding(condition: &Expr, matches: &Expr) -> bool {
    match condition {
        _ if condition == matches => true,
        Expr::And(terms) => terms.iter().any(|it| rejects_padding(it, matches)),
        Expr::Or(terms) => terms.iter().all(|it| rejects_padding(it, matches)),
        Expr::Not(test) if tests_for_padding(test, matches) => true,
        Expr::Any(_, value, _) => is_null_if_padded(value, matches),
        _ => is_null_if_padded(condition, matches),
    }
}

fn tests_for_padding(test: &Expr, matches: &Expr) -> bool {
    matches!(test, Expr::IsNull(value) if is_null_if_padded(value, matches))
}

fn is_null_if_padded(expr: &Expr, matches: &Expr) -> bool {
    let is_null = |it: &Expr| is_null_if_padded(it, matches);
    match expr {
        Expr::Const(value) => value.is_null(),
        Expr::Case { arms, otherwise } => {
            arms.iter().all(|(when, then)| rejects_padding(when, matches) || is_null(then))
                && is_null(otherwise)
        }
        Expr::Coalesce(all) | Expr::And(all) | Expr::Or(all) => all.iter().all(is_null),
        Expr::Compare(..) | Expr::Not(_) | Expr::Cast { .. } => {
            expr.children().into_iter().any(is_null)
        }
        Expr::Call(function, args) => match function {
            Function::Text(TextOp::Concat | TextOp::ConcatWith) => false,
            Function::Math(..) | Function::Text(_) | Function::Pattern(_) => {
                args.iter().any(is_null)
            }
            Function::Time(_) | Function::Zone(_) | Function::Subscript => args.iter().any(is_null),
            Function::Greatest | Function::Least => args.iter().all(is_null),
            Function::NullIf | Function::Json(JsonOp::Get | JsonOp::GetText) => is_null(&args[0]),
            _ => false,
        },
        _ => false,
    }
}

/// Whether `aggregate` gives the same with spare rows as without.
pub fn ignores_padding(aggregate: &Aggregate, matches: &Expr) -> bool {
    use AggregateFunction::{Array, BoolAnd, BoolOr, Max, Min};
    let Aggregate { function, argument, filter, distinct, .. } = aggregate;
    let skips_it = filter.iter().any(|it| rejects_padding(it, matches))
        || *function != Array && is_null_if_padded(argument, matches);
    let takes_it_for_a_repeat = (*distinct || matches!(function, Min | Max | BoolAnd | BoolOr))
        && !aggregate.inputs().any(|it| sees_padding(it, matches));
    // The true row's test is not null, and the spare one's cannot outvote it.
    let is_outvoted = filter.is_none()
        && match (function, argument) {
            (BoolOr, Expr::Not(test)) => tests_for_padding(test, matches),
            _ => *function == BoolAnd && tests_for_padding(argument, matches),
        };
    skips_it || takes_it_for_a_repeat || is_outvoted
}
