//! Values that are equal but can be told apart: `5` and `5.00`, `'1 mon'` and `'30 days'`, `0` and
//! `-0`. Each is a *spelling* of the other.
//!
//! A key or a place is the same for every spelling, so a stored total can show only one of them,
//! and would go on showing it after the last row that was spelled so had left.
//!
//! Invariant: no tally has a group with two spellings. Where there could be, it is also grouped by
//! [`spelling_of`] the value, and the parts are added up in memory.

use tributary_value::{Expr, Function, JsonOp, TimeOp, Value};

use crate::logic::*;

pub fn spelling_of(value: &Expr) -> Expr {
    Expr::Call(Function::Spelling, vec![value.clone()])
}

/// `false` promises that if `expr` is equal for two of the block's rows, it is the same.
pub fn has_spellings(expr: &Expr, block: &Block) -> bool {
    may_differ(expr, block, false)
}

/// Whether it is of a type that has spellings, whatever is declared of it.
pub fn has_spellings_if_mixed(expr: &Expr, block: &Block) -> bool {
    may_differ(expr, block, true)
}

/// A declared scale or length gives a value one spelling, but not if it `is_mixed` with other values,
/// which may have been declared otherwise.
fn may_differ(expr: &Expr, block: &Block, is_mixed: bool) -> bool {
    let of = |expr: &Expr| may_differ(expr, block, is_mixed);
    let among = |mut choices: Vec<&Expr>| {
        choices.retain(|choice| **choice != Expr::NULL);
        let is_mixed = is_mixed || choices.iter().any(|choice| *choice != choices[0]);
        choices.iter().any(|choice| may_differ(choice, block, is_mixed))
    };
    match expr {
        Expr::Column(var) => {
            let mut bases = block.items.iter().filter_map(Item::stored).map(|it| &it.base);
            let differs =
                |it: &Base| it.spelled.contains(var) || is_mixed && it.fitted.contains(var);
            bases.find(|base| base.vars.contains(var)).is_none_or(differs)
        }
        Expr::Const(value) => is_spelled(value),
        Expr::Cast { to, modifier, .. } => to.has_spellings(if is_mixed { -1 } else { *modifier }),
        Expr::Case { arms, otherwise } => {
            among(arms.iter().map(|(_, then)| then).chain([&**otherwise]).collect())
        }
        Expr::Compare(..) | Expr::Any(..) | Expr::IsNull(_) => false,
        Expr::And(_) | Expr::Or(_) | Expr::Not(_) => false,
        Expr::Call(Function::Math(_, ty) | Function::Attempt(_, ty), _) => ty.has_spellings(-1),
        Expr::Call(Function::IsDistinct | Function::Print(_) | Function::Spelling, _) => false,
        Expr::Call(Function::Text(_) | Function::Pattern(_), _) => false,
        Expr::Call(Function::Time(TimeOp::Truncate), _) => false,
        Expr::Call(Function::Json(JsonOp::Part { as_text: true }), _) => false,
        Expr::Call(Function::NullIf | Function::Subscript, args) => args.iter().any(of),
        Expr::Call(Function::Greatest | Function::Least | Function::Array(_), args)
        | Expr::Coalesce(args)
        | Expr::Array(args) => among(args.iter().collect()),
        Expr::Call(..) | Expr::Param(_) | Expr::Outer { .. } => true,
    }
}

fn is_spelled(value: &Value) -> bool {
    match value {
        Value::Float(_) | Value::Numeric(_) | Value::Padded(_) | Value::Interval(_) => true,
        Value::Array(elements) => elements.iter().any(is_spelled),
        _ => false,
    }
}

/// Whether `expr` does anything but compare `var`, and so may depend on how it is spelled.
pub fn may_see_spelling(expr: &Expr, var: Var) -> bool {
    let only_compares = matches!(expr, Expr::Compare(..) | Expr::Any(..) | Expr::IsNull(_));
    let sees = |child: &Expr| match *child == Expr::Column(var) {
        true => !only_compares,
        false => may_see_spelling(child, var),
    };
    expr.children().into_iter().any(sees)
}
