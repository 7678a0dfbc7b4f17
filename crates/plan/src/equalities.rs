//! What follows from a block's equalities.

use tributary_schema::SortKey;
use tributary_value::Expr;

use crate::logic::*;
use crate::tally::table_of;

/// `a.x = $1 AND b.id = a.x` names the same row of `b` as `b.id = $1 AND a.x = b.id`, but only the
/// second says so before any row of `a` is read. This turns the first into the second.
pub fn name_rows_directly(block: &mut Block) {
    let all = block.vars();
    for stored in block.items.iter().filter(|item| item.is_inner()).filter_map(Item::stored) {
        let mut conditions = block.conditions.clone();
        let mut is_named = |var: &Var| name_directly(*var, stored, &mut conditions, &all).is_some();
        if stored.base.key.iter().all(&mut is_named) {
            block.conditions = conditions;
        }
    }
}

/// Has `conditions` give `var` its value from outside the block, if they give it to an equal.
fn name_directly(var: Var, of: &Stored, conditions: &mut [Expr], all: &Vars) -> Option<()> {
    let (column, own) = (Expr::Column(var), of.vars().into_iter().collect());
    let given = |column: &Expr| {
        conditions.iter().enumerate().find_map(|(at, condition)| {
            let (inside, value) = binding(condition, all)?;
            (inside == column).then(|| (at, value.clone()))
        })
    };
    if given(&column).is_some() {
        return Some(());
    }
    let ties = conditions.iter().filter_map(|condition| binding(condition, &own));
    let equals =
        ties.filter(|(inside, other)| **inside == column && matches!(other, Expr::Column(_)));
    let (at, value) = equals.map(|(_, other)| other).find_map(given)?;
    conditions[at] = equal(column, value);
    Some(())
}

/// Drops the tests that a table's key is not null. They would only keep sources from being shared.
pub fn drop_idle_tests(block: &mut Block) {
    for table in block.items.iter().filter(|item| item.is_inner()).filter_map(table_of) {
        let tests: Vec<_> = columns_of(&table.key).into_iter().map(is_not_null).collect();
        block.conditions.retain(|condition| !tests.contains(condition));
    }
}

/// The start of `order` that already tells all of one table's rows apart. What follows orders only
/// the rows that one of those is joined to, and a window holds all of them or none.
pub fn deciding_keys<'a>(block: &Block, order: &'a [SortKey]) -> &'a [SortKey] {
    let all = block.vars();
    let given = block.conditions.iter().filter_map(|it| binding(it, &all)).map(|it| it.0);
    let given: Vec<&Expr> = given.collect();
    let decides = |keys: &&[SortKey]| {
        let is_settled = |it: &Expr| sorted_by(keys).chain(given.iter().copied()).any(|e| e == it);
        let read = mentions(sorted_by(keys));
        block.items.iter().filter(|item| item.is_inner()).any(|item| {
            let key = item.stored().map(|stored| columns_of(&stored.base.key));
            read.is_subset(&item.vars())
                && key.is_some_and(|key| {
                    key.iter().all(is_settled) && !key.iter().all(|it| given.contains(&it))
                })
        })
    };
    (1..order.len()).map(|length| &order[..length]).find(decides).unwrap_or(order)
}
