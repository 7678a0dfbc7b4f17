//! Limits that need no ranking. ORMs write one on nearly every subquery, often as a parameter.

use tributary_schema::{Aggregate, Ranking};
use tributary_value::{Comparison, Expr, Function, MathOp, Type, Value};

use crate::logic::*;
use crate::stages::{count_all, int};

/// The count, or `otherwise` if it is null or not given. It fails if it is negative.
fn checked(count: &Option<Expr>, is_offset: bool, otherwise: i64) -> Expr {
    let count =
        Expr::Call(Function::RowCount { is_offset }, vec![count.clone().unwrap_or(Expr::NULL)]);
    Expr::Coalesce(vec![count, int(otherwise)])
}

/// Over at most one row, a limit and an offset only say whether that row is kept.
pub fn drop_limit_of_one_row(Ranked { select, ranking, .. }: &mut Ranked) {
    let stored = select.block.single().and_then(Item::stored);
    if stored.is_some_and(|it| it.is_unique_under(&select.block.conditions)) {
        let starts = equal(checked(&ranking.offset.take(), true, 0), int(0));
        let has_room =
            Expr::compare(Comparison::Gt, checked(&ranking.limit.take(), false, 1), int(0));
        // Both are evaluated, since either may fail.
        let mut tests: Vec<_> =
            [starts, has_room].into_iter().flat_map(|it| it.fold().into_conjuncts()).collect();
        if tests.len() > 1 {
            tests = vec![Expr::Call(Function::Least, tests)];
        }
        select.block.conditions.extend(tests);
    }
}

/// Whether there is any row is the same with a limit of one or more as without.
pub fn drop_limit_of_test(ranking: &mut Ranking) {
    if ranking.offset.is_none() {
        ranking.limit.take_if(|it| matches!(it, Expr::Const(Value::Int(1..))));
    }
}

/// If only `count(*)` is taken of the rows after an offset: that offset, which `ranking` loses.
pub fn take_offset_of_count(
    ranking: &mut Ranking,
    groups: &[Expr],
    all: &[Aggregate],
) -> Option<Expr> {
    let counts_rows = |it: &Aggregate| {
        let is_present = it.argument.as_const().is_some_and(|value| !value.is_null());
        is_present
            && (&it.function, it.distinct, &it.filter) == (&count_all().function, false, &None)
    };
    let applies = ranking.limit.is_none() && groups.is_empty() && all.iter().all(counts_rows);
    ranking.offset.take_if(|_| applies).map(|offset| checked(&Some(offset), true, 0).fold())
}

/// How many of `count` rows are after `offset`.
pub fn count_after(count: Expr, offset: Expr) -> Expr {
    let rest = Expr::Call(Function::Math(MathOp::Subtract, Type::Int8), vec![count, offset]);
    Expr::Call(Function::Greatest, vec![rest, int(0)])
}
