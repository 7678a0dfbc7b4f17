//! An `ORDER BY` whose keys go by [an alphabet](CollateOp::Letters), which settles the order of most pairs of texts but not of all.
//!
//! The rows are sorted by those keys, and each is compared with the next, as far as the first that is not shown.
//!
//! Invariant: the query fails unless its rows are in the order of the collation that the alphabet is from, and no other row
//! belongs among them. Rows whose order is open lie together, so if one of those is among the first, so is an open pair.

use tributary_schema::{Over, Ranking, Rel, SortKey, WindowCall, WindowFunction};
use tributary_value::{CollateOp, Expr, Function, TextOp, Type, Value};

use crate::attempt::{overflow, sum_of_counts};
use crate::logic::{equal, when};
use crate::split::rows_needed;
use crate::stages::int;

fn text_of(key: &SortKey) -> Option<&Expr> {
    match &key.expr {
        Expr::Call(Function::Collate(CollateOp::Letters { .. }), args) => args.first(),
        _ => None,
    }
}

/// Puts the check in a whole query, if it needs one. Only its first `shown` rows count.
pub fn check_order(rel: &mut Rel, shown: Option<Expr>) {
    match rel {
        Rel::Project { input, .. } => check_order(input, shown),
        Rel::Limit { input, limit, offset } => {
            let ranking =
                Ranking { order: Vec::new(), limit: limit.clone(), offset: offset.clone() };
            check_order(input, rows_needed(&ranking))
        }
        Rel::Sort { input, by } if by.iter().any(|key| text_of(key).is_some()) => {
            *rel = checked(input.clone(), by, shown)
        }
        _ => {}
    }
}

fn checked(input: Box<Rel>, keys: &[SortKey], shown: Option<Expr>) -> Rel {
    let (width, mut by) = (input.width(), Vec::new());
    let mut calls = vec![call(WindowFunction::RowNumber, Vec::new())];
    let mut next = |value: &Expr| {
        calls.push(call(WindowFunction::Lead, vec![value.clone(), int(1), Expr::NULL]));
        Expr::Column(width + calls.len() - 1)
    };
    // Past the limit, a row with the same text may hide one whose order is open.
    let is_last = shown.clone().map_or(Expr::FALSE, |it| equal(Expr::Column(width), it));
    let (mut tied, mut doubts) = (Vec::new(), Vec::new());
    let last = keys.iter().rposition(|key| text_of(key).is_some()).unwrap_or(0);
    for key in &keys[..=last] {
        let value = text_of(key).unwrap_or(&key.expr);
        let differs = Expr::Call(Function::IsDistinct, vec![value.clone(), next(value)]);
        by.push(key.clone());
        if text_of(key).is_some() {
            by.push(SortKey { expr: value.clone(), ..*key });
            let text = |op, args| Expr::Call(Function::Text(op), args);
            let mark = Expr::Const(Value::text(CollateOp::OPEN.to_string()));
            let start = text(TextOp::TrimEnd, vec![key.expr.clone(), mark]);
            let is_open = text(TextOp::StartsWith, vec![next(&key.expr), start]);
            let matters = Expr::Or(vec![differs.clone(), is_last.clone()]);
            doubts.push(Expr::all(tied.iter().cloned().chain([matters, is_open])));
        }
        tied.push(Expr::Not(Box::new(differs)));
    }
    by.extend_from_slice(&keys[last + 1..]);
    let mut rows = Rel::Sort { input, by };
    if let Some(shown) = shown {
        let limit = Some(sum_of_counts(shown, int(1)));
        rows = Rel::Limit { input: Box::new(rows), limit, offset: None };
    }
    let rows = Rel::Window { input: Box::new(rows), over: Over { calls, ..Over::default() } };
    let failure = equal(overflow(Type::Int8, Expr::Column(width)), int(0));
    let condition = when(Expr::Or(doubts), failure, Expr::TRUE);
    let input = Box::new(Rel::Filter { input: Box::new(rows), condition });
    Rel::Project { input, columns: (0..width).map(Expr::Column).collect() }
}

fn call(function: WindowFunction, arguments: Vec<Expr>) -> WindowCall {
    WindowCall { function, arguments, frame: Default::default() }
}
