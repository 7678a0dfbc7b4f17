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

/// `order` in the columns of a table that has a key, if it is by equal columns of one that has none.
/// `ORDER BY users.id` over a group's members is then a window on the memberships.
pub fn in_keyed_columns(block: &Block, order: &[SortKey]) -> Option<Vec<SortKey>> {
    let is_keyed = |item: &Item| {
        let keys = block.conditions.iter().filter(|it| block.is_narrow_key(it));
        !mentions(keys).is_disjoint(&item.vars())
    };
    let keyed =
        block.items.iter().filter(|it| it.is_inner() && it.stored().is_some() && is_keyed(it));
    let keyed: Vec<Vars> = keyed.map(Item::vars).collect();
    let read = mentions(sorted_by(order));
    let in_columns_of = |own: &Vars| {
        let equal = |key: &SortKey| {
            let mut ties = block.conditions.iter().filter_map(|it| binding(it, own));
            let tie = ties
                .find(|(inside, other)| **other == key.expr && matches!(inside, Expr::Column(_)));
            let expr = if is_over(&key.expr, own) { &key.expr } else { tie?.0 };
            Some(SortKey { expr: expr.clone(), direction: key.direction })
        };
        order.iter().map(equal).collect()
    };
    keyed.iter().all(|own| !read.is_subset(own)).then(|| keyed.iter().find_map(in_columns_of))?
}

/// The start of `order`, if that already tells all the rows of `item` apart. What follows orders only
/// the rows that one of those is joined to, and a window on `item` holds all of them or none.
pub fn deciding_keys<'a>(
    block: &Block,
    item: &Item,
    order: &'a [SortKey],
) -> Option<&'a [SortKey]> {
    let (all, key) =
        (block.vars(), columns_of(&item.stored().filter(|_| item.is_inner())?.base.key));
    let given = block.conditions.iter().filter_map(|it| binding(it, &all)).map(|it| it.0);
    let given: Vec<&Expr> = given.collect();
    let open: Vec<&Expr> = key.iter().filter(|it| !given.contains(it)).collect();
    let decides = |keys: &&[SortKey]| {
        open.iter().all(|column| sorted_by(keys).any(|it| it == *column))
            && sorted_by(keys).all(|it| it.is_total() && it.columns().is_subset(&item.vars()))
    };
    (1..order.len()).map(|length| &order[..length]).find(decides).filter(|_| !open.is_empty())
}
