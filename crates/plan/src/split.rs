//! Rewrites a block so that a choice among keys becomes a lookup of each.

use tributary_schema::{Matching, Ranking};
use tributary_value::{Comparison, Expr};

use crate::attempt::sum_of_counts;
use crate::logic::*;
use crate::stages::int;

/// Each branch repeats the terms before it.
const MOST_BRANCHES: usize = 8;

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

/// Where nothing else gives a key, turns `x = $1 OR y = $1` into a union with a branch for each.
pub fn split_alternatives(block: &mut Block, known: &Vars) {
    let all = block.vars();
    let is_key = |condition: &Expr| match condition {
        Expr::Any(Comparison::Eq, value, array) => is_over(value, &all) && is_over(array, known),
        _ => binding(condition, &all).is_some_and(|(_, value)| is_over(value, known)),
    };
    if block.conditions.iter().any(is_key) {
        return;
    }
    for (position, condition) in block.conditions.iter().enumerate() {
        let Expr::Or(terms) = condition else { continue };
        let has_key = |term: &Expr| term.clone().into_conjuncts().iter().any(is_key);
        let read = &condition.columns() - known;
        let holds_all = |item: &&mut Item| {
            item.is_inner() && item.stored().is_some() && read.is_subset(&item.vars())
        };
        if terms.len() <= MOST_BRANCHES
            && terms.iter().all(has_key)
            && let Some(item) = block.items.iter_mut().find(holds_all)
        {
            item.relation = union_of(&item.relation, terms);
            block.conditions.remove(position);
            return;
        }
    }
}

/// A row belongs to the branch of the first term that holds for it.
fn union_of(relation: &Relation, terms: &[Expr]) -> Relation {
    let vars = relation.vars();
    let fails = |term: &Expr| when(term.clone(), Expr::FALSE, Expr::TRUE);
    let branch = |(position, term): (usize, &Expr)| {
        let mut block = Block::of(relation.clone());
        block.conditions = term.clone().into_conjuncts();
        block.conditions.extend(terms[..position].iter().map(fails));
        Select { block, columns: columns_of(&vars) }
    };
    let form = Form::Union(terms.iter().enumerate().map(branch).collect());
    Relation::Derived { vars, form }
}

/// The first rows of a union are among the first rows of its branches.
pub fn limit_branches(block: &mut Block, ranking: &Ranking, names: &mut Names) {
    let [Item { relation, matching: Matching::Inner, .. }] = &mut block.items[..] else { return };
    let Relation::Derived { vars, form: Form::Union(branches) } = relation else { return };
    let can_enter = |branch: &Select| {
        let mut moved = block.conditions.iter().chain(sorted_by(&ranking.order));
        moved.all(|expr| is_manageable(&substitute(expr, vars, &branch.columns)))
    };
    if !branches.iter().all(can_enter) {
        return;
    }
    let conditions = std::mem::take(&mut block.conditions);
    let limit = match ranking.offset.clone() {
        None => ranking.limit.clone(),
        Some(offset) => {
            ranking.limit.clone().map(|it| sum_of_counts(it, Expr::Coalesce(vec![offset, int(0)])))
        }
    };
    for branch in branches {
        let mut select = std::mem::take(branch);
        let inside = |expr: &Expr| substitute(expr, vars, &select.columns);
        select.block.conditions.extend(conditions.iter().map(inside));
        let ranking = Ranking {
            order: map_order(&ranking.order, inside),
            limit: limit.clone(),
            offset: None,
        };
        let (vars, form) = (names.fresh(vars.len()), Form::Top(Ranked::new(select, ranking)));
        branch.columns = columns_of(&vars);
        branch.block = Block::of(Relation::Derived { vars, form });
    }
}
