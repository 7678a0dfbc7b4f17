//! Turns a long list of constants, or a `CASE` that compares one value with many, into a binary search.
//!
//! The search is written with `CASE` and `<`, so whoever could evaluate the expression still can.
//!
//! Invariant: the expression has the same value, or the same error, for every row.

use tributary_value::{Comparison, Expr, Value, sorted_distinct};

/// So many are as quickly gone through in turn.
const FEW: usize = 32;
/// A shorter list is left as it is.
const MANY: usize = 4 * FEW;
/// The most that a part may weigh if each branch is to have a copy.
const COPIED_BYTES: usize = 1024;

pub(crate) fn bisected(mut expr: Expr) -> Expr {
    expr.visit_mut(&mut |node| {
        let search = match &*node {
            Expr::Any(Comparison::Eq, subject, list) => of_list(subject, list),
            Expr::Case { arms, otherwise } if arms.len() >= MANY => of_case(arms, otherwise),
            _ => None,
        };
        search.into_iter().for_each(|search| *node = search);
    });
    expr
}

fn may_be_copied(expr: &Expr) -> bool {
    expr.is_deterministic() && expr.weight() <= COPIED_BYTES
}

fn of_list(subject: &Expr, list: &Expr) -> Option<Expr> {
    let list =
        list.as_const()?.as_array().filter(|it| it.len() >= MANY && may_be_copied(subject))?;
    let (nulls, values): (Vec<_>, Vec<_>) =
        sorted_distinct(list).into_iter().map(|it| (it, ())).partition(|it| it.0.is_null());
    let among = |few: &[(&Value, ())]| {
        let few = Value::array(few.iter().chain(&nulls).map(|it| it.0.clone()));
        Expr::Any(Comparison::Eq, subject.clone().into(), Expr::Const(few).into())
    };
    Some(search(subject, &values, &among))
}

fn of_case(arms: &[(Expr, Expr)], otherwise: &Expr) -> Option<Expr> {
    fn sides(test: &Expr) -> Option<(&Expr, &Value)> {
        let Expr::Compare(Comparison::Eq, subject, value) = test else { return None };
        Some((subject, value.as_const()?))
    }
    let (subject, _) =
        sides(&arms[0].0).filter(|it| may_be_copied(it.0) && may_be_copied(otherwise))?;
    let keyed = arms.iter().map(|arm| Some((sides(&arm.0).filter(|it| it.0 == subject)?.1, arm)));
    let mut keyed = keyed.collect::<Option<Vec<_>>>()?;
    keyed.retain(|(value, _)| !value.is_null());
    // Of arms with equal values, only the first is ever taken.
    keyed.sort_by(|a, b| a.0.sql_cmp(b.0));
    keyed.dedup_by(|a, b| a.0.sql_cmp(b.0).is_eq());
    let choice = |few: &[(&Value, &(Expr, Expr))]| Expr::Case {
        arms: few.iter().map(|(_, arm)| (*arm).clone()).collect(),
        otherwise: otherwise.clone().into(),
    };
    Some(search(subject, &keyed, &choice))
}

/// Leads to the `leaf` of those few of the `sorted` entries among which `subject` would be.
fn search<T>(
    subject: &Expr,
    sorted: &[(&Value, T)],
    leaf: &impl Fn(&[(&Value, T)]) -> Expr,
) -> Expr {
    if sorted.len() <= FEW {
        return leaf(sorted);
    }
    let (low, high) = sorted.split_at(sorted.len() / 2);
    let is_low = Expr::compare(Comparison::Lt, subject.clone(), Expr::Const(high[0].0.clone()));
    let [low, high] = [low, high].map(|half| search(subject, half, leaf));
    Expr::Case { arms: vec![(is_low, low)], otherwise: high.into() }
}
