//! Rewrites a block so that a choice among keys becomes a lookup of each.

use tributary_schema::{Matching, Ranking, SortKey};
use tributary_value::{Comparison, Expr};

use crate::attempt::sum_of_counts;
use crate::exists::could_drive;
use crate::logic::*;
use crate::regroup::determined;
use crate::stages::int;

/// Each branch repeats the terms before it.
pub const MOST_BRANCHES: usize = 8;

/// Turns `x = ANY(array)` into a join with the array's elements, so that each is a key.
pub fn expand_lists(block: &mut Block, known: &Vars, names: &mut Names) {
    for condition in &mut block.conditions {
        let Expr::Any(Comparison::Eq, value, array) = condition else { continue };
        if !is_over(array, known) || value.columns().is_subset(known) {
            continue;
        }
        let vars = names.fresh(1);
        let equality = Expr::compare(Comparison::Eq, (**value).clone(), Expr::Column(vars[0]));
        let form = Form::Unnest { array: (**array).clone(), distinct: true };
        block.items.push(Item::inner(Relation::Derived { vars, form }));
        *condition = equality;
    }
}

/// Turns `x = $1 OR y = $1` into a union with a branch for each, if every branch then has a key and
/// the block had none. Under a limit, a narrower key for the same table is reason enough.
///
/// Each branch is a copy of the block, so a plan has an `allowance` of them.
pub fn split_alternatives(
    block: &mut Block,
    needed: &Vars,
    is_limited: bool,
    allowance: &mut usize,
) {
    let (all, has_key) = (block.vars(), block.has_key());
    let is_keyed = |term: &Expr| {
        let narrows = |it: &Expr| block.is_key(it) || !has_key && could_drive(block, it);
        term.clone().into_conjuncts().iter().any(narrows)
    };
    // As in `$1 IS NULL OR x = $1`.
    let is_guard = |term: &Expr| term.is_total() && term.columns().is_disjoint(&all);
    let is_worth_splitting = |condition: &Expr| {
        let Expr::Or(terms) = condition else { return false };
        terms.len() <= MOST_BRANCHES.min(*allowance)
            && terms.iter().any(is_keyed)
            && terms.iter().all(|term| is_keyed(term) || is_guard(term))
            && (!has_key || is_limited && narrows_a_key(block, condition))
    };
    let Some(position) = block.conditions.iter().position(is_worth_splitting) else { return };
    let Expr::Or(terms) = block.conditions.remove(position) else { unreachable!("it was chosen") };
    *allowance -= terms.len();
    *block = Block::of(union_of(block, &terms, (needed & &all).into_iter().collect()));
}

/// Whether `condition` reads only a table that has a key already, but many rows for it.
fn narrows_a_key(block: &Block, condition: &Expr) -> bool {
    let read = &condition.columns() & &block.vars();
    block.items.iter().filter(|item| item.is_inner() && read.is_subset(&item.vars())).any(|item| {
        let is_own_key = |it: &Expr| block.is_key(it) && !it.columns().is_disjoint(&item.vars());
        item.stored().is_some_and(|stored| !stored.is_unique_under(&block.conditions))
            && block.conditions.iter().any(is_own_key)
    })
}

/// A row belongs to the branch of the first term that holds for it.
fn union_of(block: &Block, terms: &[Expr], vars: Vec<Var>) -> Relation {
    let fails = |term: &Expr| when(term.clone(), Expr::FALSE, Expr::TRUE);
    let branch = |(position, term): (usize, &Expr)| {
        let mut block = block.clone();
        block.conditions.extend(term.clone().into_conjuncts());
        block.conditions.extend(terms[..position].iter().map(fails));
        Select { block, columns: columns_of(&vars) }
    };
    let form = Form::Union(terms.iter().enumerate().map(branch).collect());
    Relation::Derived { vars, form }
}

/// The same for a `UNION` without `ALL`, if no branch has a row twice.
fn limit_distinct_branches(input: &mut Select, window: Limited, names: &mut Names) {
    let Some(Relation::Derived { vars, form: Form::Union(branches) }) =
        input.block.single().map(|item| &item.relation)
    else {
        return;
    };
    let is_distinct = |branch: &Select| {
        let columns: Vec<_> =
            input.columns.iter().map(|it| substitute(it, vars, &branch.columns)).collect();
        !determined(&branch.block, &columns).contains(&false)
    };
    if branches.iter().all(is_distinct) {
        limit_branches(&mut input.block, window, names);
    }
}

/// An order over `vars` as one over the select that defines them, less what is constant there.
pub fn order_within(order: &[SortKey], vars: &[Var], select: &Select) -> Vec<SortKey> {
    let mut order = map_order(order, |it| substitute(it, vars, &select.columns));
    order.retain(|key| key.expr.as_const().is_none());
    order
}

/// The first rows of a union are among the first rows of its branches.
pub fn limit_branches(block: &mut Block, Limited { ranking, ties }: Limited, names: &mut Names) {
    let [Item { relation, matching: Matching::Inner, .. }] = &mut block.items[..] else { return };
    if let Relation::Derived { vars, form: Form::Aggregate { input, aggregates } } = relation
        && aggregates.is_empty()
        && block.conditions.is_empty()
        && sorted_by(&ranking.order).all(|it| matches!(it, Expr::Column(_)))
    {
        let [order, ties] = [&ranking.order, ties].map(|it| order_within(it, vars, input));
        let ranking = &Ranking { order, ..ranking.clone() };
        return limit_distinct_branches(input, Limited { ranking, ties: &ties }, names);
    }
    let Relation::Derived { vars, form: Form::Union(branches) } = relation else { return };
    let can_enter = |branch: &Select| {
        let mut moved =
            block.conditions.iter().chain(sorted_by(&ranking.order)).chain(sorted_by(ties));
        moved.all(|expr| is_manageable(&substitute(expr, vars, &branch.columns)))
    };
    if !branches.iter().all(can_enter) {
        return;
    }
    let conditions = std::mem::take(&mut block.conditions);
    let limit = rows_needed(ranking);
    for branch in branches {
        let mut select = std::mem::take(branch);
        let inside = |expr: &Expr| substitute(expr, vars, &select.columns);
        select.block.conditions.extend(conditions.iter().map(inside));
        let [order, ties] = [&ranking.order, ties].map(|it| order_within(it, vars, &select));
        let ranking = Ranking { order, limit: limit.clone(), offset: None };
        let (vars, form) = (names.fresh(vars.len()), Form::Top(Ranked { select, ranking, ties }));
        branch.columns = columns_of(&vars);
        branch.block = Block::of(Relation::Derived { vars, form });
    }
}

/// The limit, with the rows that the offset passes over.
pub fn rows_needed(ranking: &Ranking) -> Option<Expr> {
    match ranking.offset.clone() {
        None => ranking.limit.clone(),
        Some(offset) => {
            ranking.limit.clone().map(|it| sum_of_counts(it, Expr::Coalesce(vec![offset, int(0)])))
        }
    }
}
