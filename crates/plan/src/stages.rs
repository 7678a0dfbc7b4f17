//! An aggregate in two stages: totals of the parts of each group, which shards can keep, and then
//! the total of those in memory.

use tributary_schema::{Aggregate, AggregateFunction};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Comparison, Expr, Type, Value};

use crate::logic::*;

/// What to compute for each part. None if some aggregate cannot be put together from parts.
pub fn partials(aggregates: &[Aggregate]) -> Option<Vec<Aggregate>> {
    use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
    let mut partials = Vec::new();
    for aggregate in aggregates {
        let with = |function| Aggregate { function, ..aggregate.clone() };
        let is_exact =
            aggregate.argument_type.is_integer() || aggregate.argument_type == Type::Numeric;
        match aggregate.function {
            Min | Max | BoolAnd | BoolOr => partials.push(aggregate.clone()),
            _ if aggregate.distinct => return None,
            Count => partials.push(aggregate.clone()),
            Sum if is_exact => partials.push(aggregate.clone()),
            Avg if is_exact => partials.extend([with(Sum), with(Count)]),
            _ => return None,
        }
    }
    Some(partials)
}

/// The `aggregates` of the groups of `parts`, each row of which has the [`partials`] `totals`.
pub fn combine(
    names: &mut Names,
    parts: Select,
    totals: Vec<Expr>,
    aggregates: &[Aggregate],
) -> Select {
    let vars = names.fresh(parts.columns.len() + totals.len());
    let (groups, results) = vars.split_at(parts.columns.len());
    let (mut totals, mut merges) = (totals.into_iter().zip(results), Vec::new());
    let mut merge = |function, argument_type| {
        let (argument, var) = totals.next().expect("a total for each partial");
        let (distinct, filter, order) = Default::default();
        merges.push(Aggregate { function, argument, argument_type, distinct, filter, order });
        Expr::Column(*var)
    };
    let mut finish = |aggregate| merged(aggregate, &mut merge);
    let columns =
        columns_of(groups).into_iter().chain(aggregates.iter().map(&mut finish)).collect();
    let form = Form::Aggregate { input: parts, aggregates: merges };
    Select { block: Block::of(Relation::Derived { vars, form }), columns }
}

/// The value of `aggregate`. For each of its [`partials`] in turn, `merge` gives some aggregate of those of all the parts.
pub fn merged(
    aggregate: &Aggregate,
    mut merge: impl FnMut(AggregateFunction, Type) -> Expr,
) -> Expr {
    use AggregateFunction::{Avg, Count, Sum};
    // As a sum of `integer`s, a sum of counts is a `bigint`.
    let is_narrow = matches!(aggregate.argument_type, Type::Int2 | Type::Int4);
    let summed = if is_narrow { Type::Int4 } else { Type::Numeric };
    match &aggregate.function {
        Count => Expr::Coalesce(vec![merge(Sum, Type::Int4), int(0)]),
        Sum => merge(Sum, summed),
        Avg => {
            let (sum, count) = (merge(Sum, summed), merge(Sum, Type::Int4));
            unless_empty(count.clone(), quotient(sum, summed, count))
        }
        extreme => merge(extreme.clone(), aggregate.argument_type),
    }
}

pub fn int(value: i64) -> Expr {
    Expr::Const(Value::Int(value))
}

pub fn numeric(integer: Expr) -> Expr {
    resolve::cast(integer, Type::Int8, Type::Numeric, -1, Coercion::Implicit)
        .expect("integers cast to numeric")
}

pub fn count_all() -> Aggregate {
    Aggregate {
        function: AggregateFunction::Count,
        argument: int(1),
        argument_type: Type::Int4,
        distinct: false,
        filter: None,
        order: Vec::new(),
    }
}

/// The average of `count` values of type `summed`, from their `sum`.
pub fn quotient(sum: Expr, summed: Type, count: Expr) -> Expr {
    let sum = if matches!(summed, Type::Int2 | Type::Int4) { numeric(sum) } else { sum };
    resolve::operator("/", Some(Type::Numeric), Type::Numeric)
        .expect("numerics can be divided")
        .build(vec![sum, numeric(count)])
}

/// A sum or an average of no values is null.
pub fn unless_empty(count: Expr, value: Expr) -> Expr {
    when(Expr::compare(Comparison::Gt, count, int(0)), value, Expr::NULL)
}
