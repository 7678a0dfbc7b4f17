//! Moves aggregates towards the shards, so that a fill reads a count and not the rows behind it.
//!
//! The rules, in the order in which they are tried:
//!
//! - Counts and exact sums of one table become a [tally](crate::tally).
//! - `min` and `max` of one table each become the first row of an ordering.
//! - An aggregate of a join is taken [through](crate::regroup) it, and the rules apply again.
//!
//! Whatever is left is aggregated in memory.

use tributary_schema::{Aggregate, AggregateFunction, Matching, Ranking, SortKey};
use tributary_value::{Comparison, Direction, Expr, Type, Value};

use crate::arrange::tighten_outer_joins;
use crate::logic::*;
use crate::regroup::{before_joins, for_each_row, in_parts, side_by_side};
use crate::spelling::{has_spellings, spelling_of};
use crate::stages::{count_all, int, numeric};
use crate::tally::{optional, table_of, tally};

/// The columns of `input` are the groups. Those of the result are the groups, then the aggregates.
pub fn summarise(names: &mut Names, mut input: Select, aggregates: Vec<Aggregate>) -> Select {
    let read = mentions(aggregates.iter().flat_map(inputs_of).chain(&input.columns));
    input.block.drop_unread(&read, Item::changes_no_rows);
    tighten_outer_joins(&mut input.block);
    let summary = from_sources(names, &input, &aggregates)
        .or_else(|| side_by_side(names, &input, &aggregates))
        .or_else(|| for_each_row(names, &input, &aggregates))
        .or_else(|| in_parts(names, &input, &aggregates))
        .or_else(|| before_joins(names, &input, &aggregates));
    summary.unwrap_or_else(|| {
        let vars = names.fresh(input.columns.len() + aggregates.len());
        let columns = columns_of(&vars);
        let form = Form::Aggregate { input, aggregates };
        Select { block: Block::of(Relation::Derived { vars, form }), columns }
    })
}

/// The aggregates of one table, if a few entries of sources give them.
pub fn from_sources(names: &mut Names, input: &Select, all: &[Aggregate]) -> Option<Select> {
    let [item] = &input.block.items[..] else { return None };
    let table = table_of(item)?;
    if !item.is_inner() {
        return padded(names, input, all);
    }
    // No two rows have one key.
    let is_key = |aggregate: &Aggregate| columns_of(&table.key) == [aggregate.argument.clone()];
    let plain = |it: &Aggregate| Aggregate { distinct: it.distinct && !is_key(it), ..it.clone() };
    let all: Vec<_> = all.iter().map(plain).collect();
    tally(names, input, &all).or_else(|| extremes(names, input, &all))
}

/// Of a table that is padded with a row of nulls if it has no other, and has no groups.
fn padded(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let item = &input.block.items[0];
    if item.matching != Matching::Left
        || !input.columns.is_empty()
        || !input.block.conditions.is_empty()
    {
        return None;
    }
    let own = item.relation.vars();
    let instead = aggregates.iter().map(|it| of_padding(it, &own)).collect::<Option<Vec<_>>>()?;
    let counts = instead.iter().any(Option::is_some).then(count_all);
    let block = Block { conditions: item.on.clone(), ..Block::of(item.relation.clone()) };
    let all: Vec<_> = aggregates.iter().cloned().chain(counts).collect();
    let mut rows = from_sources(names, &Select { block, columns: Vec::new() }, &all)?;
    if let Some(count) = rows.columns.split_off(aggregates.len()).pop() {
        for (column, instead) in rows.columns.iter_mut().zip(instead) {
            let has_rows = Expr::compare(Comparison::Gt, count.clone(), int(0));
            *column = instead.map_or(column.clone(), |it| when(has_rows, column.clone(), it));
        }
    }
    Some(rows)
}

/// What an aggregate gives for one row of nulls: `Some(None)` if the same as for no row at all.
fn of_padding(aggregate: &Aggregate, own: &[Var]) -> Option<Option<Expr>> {
    use AggregateFunction::{Array, BoolAnd, BoolOr, Count, Max, Min, Sum};
    let nulls = vec![Expr::NULL; own.len()];
    let value = |expr: &Expr| substitute(expr, own, &nulls).fold().as_const().cloned();
    if aggregate.filter.as_ref().map_or(Some(true.into()), value)? != Value::Bool(true) {
        return Some(None);
    }
    let argument = Expr::Const(value(&aggregate.argument)?);
    match (&aggregate.function, aggregate.argument_type) {
        (Array, _) => None,
        _ if argument == Expr::NULL => Some(None),
        (Count, _) => Some(Some(int(1))),
        (Sum, Type::Int8) => Some(Some(numeric(argument))),
        (Sum | Min | Max | BoolAnd | BoolOr, _) => Some(Some(argument)),
        _ => None,
    }
}

/// Each group takes a lookup, so there must be few: none, or only those that arguments name.
fn extremes(names: &mut Names, input: &Select, aggregates: &[Aggregate]) -> Option<Select> {
    let others: Vec<_> = aggregates.iter().filter(|a| direction_of(a).is_none()).cloned().collect();
    let (own, mut rows) = (input.block.vars(), input.block.clone());
    for group in &input.columns {
        let named =
            |it: &Expr| listed(it, &own).or(binding(it, &own).map(|it| it.0)) == Some(group);
        rows.conditions.remove(rows.conditions.iter().position(named)?);
    }
    let Select { mut block, mut columns } = match (others.len(), input.columns.len()) {
        (count, _) if count == aggregates.len() => return None,
        (0, 0) => Select::default(),
        _ => tally(names, input, &others)?,
    };
    let mut tallied = columns.split_off(input.columns.len()).into_iter();
    let equal = |(a, b): (&Expr, &Expr)| Expr::compare(Comparison::Eq, a.clone(), b.clone());
    rows.conditions.extend(input.columns.iter().zip(&columns).map(equal));
    for aggregate in aggregates {
        let Some(direction) = direction_of(aggregate) else {
            columns.extend(tallied.next());
            continue;
        };
        let (vars, form) = (names.fresh(1), Form::Top(first_value(&rows, aggregate, direction)));
        columns.push(Expr::Column(vars[0]));
        block.absorb(optional(Relation::Derived { vars, form }, Vec::new()));
    }
    Some(Select { block, columns })
}

fn first_value(block: &Block, aggregate: &Aggregate, direction: Direction) -> Ranked {
    let expr = aggregate.argument.clone();
    let mut block = block.clone();
    block.conditions.extend(aggregate.filter.iter().cloned().chain([is_not_null(expr.clone())]));
    let mut order = vec![SortKey { expr: expr.clone(), direction }];
    order_spellings(&mut order, &block);
    let ranking = Ranking { order, limit: Some(int(1)), offset: None };
    Ranked::new(Select { block, columns: vec![expr] }, ranking)
}

/// `form` as a `LIMIT 1`, if it is a `DISTINCT ON`, or a lone `min` or `max`, of a single group.
pub fn as_first_row(form: &Form) -> Option<Ranked> {
    let (mut select, groups, mut order) = match form {
        Form::First { input, groups, order } => (input.clone(), *groups, order.clone()),
        Form::Aggregate { input, aggregates } if !input.columns.is_empty() => {
            let [aggregate @ Aggregate { filter: None, .. }] = &aggregates[..] else { return None };
            let direction = Direction { nulls_first: false, ..direction_of(aggregate)? };
            let order = vec![SortKey { expr: aggregate.argument.clone(), direction }];
            (input.clone(), input.columns.len(), order)
        }
        _ => return None,
    };
    let own = select.block.vars();
    let fixed = select.block.conditions.iter().filter_map(|it| binding(it, &own));
    let fixed: Vec<Expr> = fixed.map(|(inside, _)| inside.clone()).collect();
    if let Form::Aggregate { .. } = form {
        select.columns.extend(sorted_by(&order).cloned());
        order_spellings(&mut order, &select.block);
    }
    order.retain(|key| !fixed.contains(&key.expr));
    let is_one_group = select.columns[..groups].iter().all(|group| fixed.contains(group));
    is_one_group.then(|| Ranked::new(select, Ranking { order, limit: Some(int(1)), offset: None }))
}

/// Of `1.0` and `1.00`, a `min` or `max` must take the one that it would take in memory, since a copy
/// of its subquery may be evaluated there.
fn order_spellings(order: &mut Vec<SortKey>, block: &Block) {
    let spelled = order.first().filter(|key| has_spellings(&key.expr, block));
    order.extend(spelled.map(|key| SortKey { expr: spelling_of(&key.expr), ..*key }));
}

/// The order in which a `min` or `max` comes first.
fn direction_of(aggregate: &Aggregate) -> Option<Direction> {
    match aggregate.function {
        AggregateFunction::Min => Some(Direction::ASCENDING),
        AggregateFunction::Max => Some(Direction::DESCENDING),
        _ => None,
    }
}
