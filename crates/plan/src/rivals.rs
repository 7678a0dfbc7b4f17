//! Two join orders for one ranking, where only the data can say which is better.
//!
//! The newest stories of a tag can be found *by keys*: read the tag's taggings, look up each story,
//! and sort. Or *in order*: read stories from the newest, and look up whether each has the tag. The
//! first is cheap for a rare tag and the second for a common one, and each is ruinous for the
//! other. So the plan has both, and a fill chooses for its own key.

use tributary_schema::SortKey;
use tributary_value::Comparison;

use crate::arrange::{JoinStep, Lead, arrange};
use crate::exists::drive;
use crate::logic::*;

/// Both orders, the likelier first. None unless starting from keys would leave nothing to window.
pub fn rivals(
    names: &mut Names,
    block: &Block,
    (needed, known): (&Vars, &Vars),
    order: &[SortKey],
) -> Option<[Vec<JoinStep>; 2]> {
    let mut driven = block.clone();
    drive(names, &mut driven, Block::has_key);
    driven.drop_unread(needed, Item::changes_no_rows);
    let by_keys = arrange(driven, known, Some(order).filter(|it| !it.is_empty()), Lead::Late);
    let (before, from) = by_keys.split_at(by_keys.iter().position(|step| step.leads.is_some())?);
    if !from[0].item.is_at_most_one_row() || !before.iter().any(|step| may_be_many(&step.item)) {
        return None;
    }
    let in_order = arrange(block.clone(), known, Some(order), Lead::Early);
    let leader = in_order
        .iter()
        .find(|step| step.leads.is_some() && may_be_many(&step.item))?
        .item
        .stored()?;
    let own = leader.vars().into_iter().collect();
    let mut keys = leader.conditions.iter().filter_map(|it| binding(it, &own));
    // Without a key, every shard is asked, and every write to the table reaches the result.
    Some(if keys.any(|(_, value)| reads_any(value)) {
        [in_order, by_keys]
    } else {
        [by_keys, in_order]
    })
}

/// The best stories of a period can be found *by time*: read the period's, and sort. Or in order, until enough
/// have been of the period. The first is cheap for an hour and the second for a year. None without such a period.
pub fn by_time_or_in_order(
    block: &Block,
    (known, times): (&Vars, &Vars),
    order: &[SortKey],
) -> Option<[Vec<JoinStep>; 2]> {
    if order.is_empty() || block.mentions().is_disjoint(times) {
        return None;
    }
    let in_order = arrange(block.clone(), known, Some(order), Lead::InTurn);
    let at = in_order.iter().position(|step| step.leads.is_some() && may_be_many(&step.item))?;
    let (leader, own) = (in_order[at].item.stored()?, in_order[at].item.vars());
    let (fixed, ranges): (Vec<_>, Vec<_>) = (leader.conditions.iter())
        .filter_map(|it| bound(it, &own).filter(|it| it.0 != Comparison::Ne && it.1.is_total()))
        .partition(|it| it.0 == Comparison::Eq);
    let first = sorted_by(order).find(|key| fixed.iter().all(|it| it.1 != *key))?;
    let has_period = ranges.iter().any(|(.., value)| !value.columns().is_disjoint(times));
    if !has_period || ranges.iter().any(|(_, inside, _)| *inside == first) {
        return None;
    }
    let mut by_time = in_order.clone();
    by_time[at].leads = None;
    // A first window is small, and shows whether the period has enough of the best.
    Some([in_order, by_time])
}

/// Whether what is stored decides how many rows it has.
pub fn may_be_many(item: &Item) -> bool {
    match &item.relation {
        _ if item.is_at_most_one_row() => false,
        Relation::Stored(it) => {
            !it.base.uniques.iter().any(|key| it.are_fixed(key, &it.conditions))
        }
        Relation::Derived { form, .. } => {
            !matches!(form, Form::Values(_) | Form::Unnest { .. } | Form::Top(_))
        }
    }
}
