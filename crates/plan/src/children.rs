//! A limit whose order reads both a parent and its children, such as pinned threads' comments first.
//!
//! No source is kept in such an order, since one parent's change would move all of its children. But
//! among one parent's children only their own part of the order counts. So each parent gets a window
//! of its own, and a fill costs in proportion to the parents, however many children they have.
//!
//! Invariant: nothing after the join drops a row, so a child that is not among the first of its parent
//! is not among the first of all. The order is [complete](crate::ties), so both agree on ties.

use tributary_schema::{Ranking, SortKey};

use crate::arrange::JoinStep;
use crate::logic::*;
use crate::rivals::may_be_many;
use crate::split::rows_needed;

/// Limits the last of `steps` for each row that it is joined to, if none of them has a window.
pub fn limit_children(steps: &mut [JoinStep], Limited { ranking, ties }: Limited) {
    let has_window = steps.iter().any(|step| step.leads.is_some());
    let [parents @ .., JoinStep { item, filter, .. }] = steps else { return };
    let is_plain = item.is_inner() && item.on.is_empty() && filter.is_empty() && may_be_many(item);
    let Some(mut stored) = item.stored().filter(|_| is_plain && !has_window).cloned() else {
        return;
    };
    let (own, joined) =
        (item.vars(), Vars::from_iter(parents.iter().flat_map(|it| it.item.vars())));
    let (order, others): (Vec<SortKey>, Vec<SortKey>) =
        ranking.order.iter().chain(ties).cloned().partition(|key| is_over(&key.expr, &own));
    let others = mentions(sorted_by(&others));
    let is_child =
        stored.base.colocated && stored.are_fixed(&stored.base.key[..1], &stored.conditions);
    let is_divided = !order.is_empty() && others.is_disjoint(&own) && !others.is_disjoint(&joined);
    if !is_child || !is_divided || !sorted_by(&order).all(|key| key.is_total()) {
        return;
    }
    let (vars, conditions) = (stored.vars(), std::mem::take(&mut stored.conditions));
    let block = Block { conditions, ..Block::of(Relation::Stored(stored)) };
    let select = Select { block, columns: columns_of(&vars) };
    let ranking = Ranking { order, limit: rows_needed(ranking), offset: None };
    item.relation = Relation::Derived { vars, form: Form::Top(Ranked::new(select, ranking)) };
}
