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
    let of = |expr: &Expr| has_spellings(expr, block);
    match expr {
        Expr::Column(var) => {
            let mut bases = block.items.iter().filter_map(Item::stored).map(|it| &it.base);
            bases.find(|base| base.vars.contains(var)).is_none_or(|base| base.spelled.contains(var))
        }
        Expr::Const(value) => is_spelled(value),
        Expr::Cast { to, modifier, .. } => to.has_spellings(*modifier),
        Expr::Case { arms, otherwise } => arms.iter().any(|(_, then)| of(then)) || of(otherwise),
        Expr::Compare(..) | Expr::Any(..) | Expr::IsNull(_) => false,
        Expr::And(_) | Expr::Or(_) | Expr::Not(_) => false,
        Expr::Call(Function::Math(_, ty) | Function::Attempt(_, ty), _) => ty.has_spellings(-1),
        Expr::Call(Function::IsDistinct | Function::Print(_) | Function::Spelling, _) => false,
        Expr::Call(Function::Text(_) | Function::Pattern(_), _) => false,
        Expr::Call(Function::Time(TimeOp::Truncate), _) => false,
        Expr::Call(Function::Json(JsonOp::Part { as_text: true }), _) => false,
        Expr::Call(Function::NullIf | Function::Greatest | Function::Least, args)
        | Expr::Call(Function::Subscript | Function::Array(_), args)
        | Expr::Coalesce(args)
        | Expr::Array(args) => args.iter().any(of),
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
