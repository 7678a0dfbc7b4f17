//! Takes an aggregate through a join, so that the join never makes the rows that are summed up.

use tributary_schema::{Aggregate, AggregateFunction, Matching};
use tributary_value::{Comparison, Expr};

use crate::arrange::tighten_outer_joins;
use crate::exists::{add_test, could_drive, drive_if_keyless};
use crate::logic::*;
use crate::split::MOST_BRANCHES;
use crate::stages::{combine, count_all, int, partials};
use crate::summarise::{from_sources, summarise};
use crate::tally::table_of;

/// `count(DISTINCT c.id), count(DISTINCT v.id)` over two left joins is how an ORM counts two things
/// at once. Repeated rows make no difference to such aggregates, so each needs only its own joins.
pub fn side_by_side(names: &mut Names, input: &Select, all: &[Aggregate]) -> Option<Select> {
    use AggregateFunction::{BoolAnd, BoolOr, Max, Min};
    let ignores_repeats =
        |it: &Aggregate| it.distinct || matches!(it.function, Min | Max | BoolAnd | BoolOr);
    if !input.columns.is_empty() || !all.iter().all(ignores_repeats) {
        return None;
    }
    let mut sides: Vec<(Block, Vec<usize>)> = Vec::new();
    for (at, aggregate) in all.iter().enumerate() {
        let mut block = input.block.clone();
        block.drop_unread(&mentions(inputs_of(aggregate)), |item| item.matching == Matching::Left);
        match sides.iter_mut().find(|(other, _)| other.vars() == block.vars()) {
            Some((_, own)) => own.push(at),
            None if block.items.len() == input.block.items.len() => return None,
            None => sides.push((block, vec![at])),
        }
    }
    let mut joined = Select { block: Block::default(), columns: vec![Expr::NULL; all.len()] };
    for (block, own) in sides {
        let aggregates = own.iter().map(|at| all[*at].clone()).collect();
        let side = summarise(names, Select { block, columns: Vec::new() }, aggregates);
        own.into_iter().zip(side.columns).for_each(|(at, column)| joined.columns[at] = column);
        joined.block.absorb(side.block);
    }
    Some(joined)
}

/// Where each row of some items is a group of its own: those rows, each with the aggregates of its
/// rows of the other items. A limit on the groups can then be a window on the rows.
pub fn for_each_row(names: &mut Names, input: &Select, all: &[Aggregate]) -> Option<Select> {
    if input.columns.is_empty() {
        return None;
    }
    let (mut rows, many) = divide(&input.block, &determined(&input.block, &input.columns))?;
    let is_sound = mentions(&input.columns).is_disjoint(&many.vars())
        && determined(&rows, &input.columns).into_iter().all(|is| is);
    if many.items.is_empty() {
        return all.is_empty().then(|| input.clone());
    }
    let may_be_empty = many.items.iter().any(Item::is_inner) || !many.conditions.is_empty();
    if is_sound && all.is_empty() && may_be_empty {
        return with_any_match(names, rows, many).map(|block| Select { block, ..input.clone() });
    } else if !is_sound || !is_reached_from(&many, &rows) {
        return None;
    }
    let all = all.iter().cloned().chain(may_be_empty.then(count_all)).collect();
    let mut each = summarise(names, Select { block: many, columns: Vec::new() }, all);
    rows.conditions.extend(each.columns.pop_if(|_| may_be_empty).map(is_positive));
    rows.absorb(each.block);
    Some(Select { block: rows, columns: [input.columns.clone(), each.columns].concat() })
}

/// The `rows` that have any of `many`, if either can be found from the other.
fn with_any_match(names: &mut Names, mut rows: Block, many: Block) -> Option<Block> {
    if let ([Expr::Or(terms)], false) =
        (&many.conditions[..], many.items.iter().any(Item::is_inner))
    {
        return with_any_alternative(names, rows, &many, terms);
    }
    let is_reached = is_reached_from(&many, &rows);
    let holds = add_test(names, &mut rows, many);
    let is_cheap = is_reached || could_drive(&rows, &holds);
    rows.conditions.push(holds);
    drive_if_keyless(names, &mut rows);
    is_cheap.then_some(rows)
}

/// Outer joins give every row some match, so one that passes any of `terms` can be sought for each
/// term apart. That is how an ORM asks for what a user owns or is a member of.
fn with_any_alternative(
    names: &mut Names,
    mut rows: Block,
    many: &Block,
    terms: &[Expr],
) -> Option<Block> {
    let mut tests = Vec::new();
    for term in terms {
        let mut side = Block { conditions: term.clone().into_conjuncts(), ..many.clone() };
        side.drop_unread(&Vars::new(), |item| item.matching == Matching::Left);
        tighten_outer_joins(&mut side);
        if side.items.is_empty() {
            tests.push(term.clone());
        } else {
            let is_tied = side.conditions.iter().any(|it| side.is_key(it));
            tests.push(is_tied.then(|| add_test(names, &mut rows, side))?);
        }
    }
    rows.conditions.push(Expr::Or(tests));
    (terms.len() <= MOST_BRANCHES).then_some(rows)
}

/// Where only one table is aggregated: its totals for each row of the others, added up in memory.
pub fn in_parts(names: &mut Names, input: &Select, all: &[Aggregate]) -> Option<Select> {
    let (partials, items) = (partials(all)?, &input.block.items);
    (0..items.len()).rev().find_map(|at| {
        let is_kept: Vec<_> = (0..items.len()).map(|other| other != at).collect();
        let (mut rows, many) = divide(&input.block, &is_kept)?;
        let (item, own) = (&many.items[0], many.vars());
        let conditions = [&item.on[..], &many.conditions].concat();
        let is_many = table_of(item).is_some() && !item.stored()?.is_unique_under(&conditions);
        let is_alone = mentions(all.iter().flat_map(inputs_of)).is_subset(&own);
        let is_own = |group: &&Expr| !group.columns().is_disjoint(&own);
        let finer: Vec<Expr> = input.columns.iter().filter(is_own).cloned().collect();
        if !(is_many && is_alone && is_reached_from(&many, &rows)) {
            return None;
        }
        // A group exists only if it has rows.
        let must_count = item.is_inner() && finer.is_empty() && !input.columns.is_empty();
        let totals: Vec<_> = partials.iter().cloned().chain(must_count.then(count_all)).collect();
        let mut each =
            from_sources(names, &Select { block: many, columns: finer.clone() }, &totals)?;
        rows.conditions.extend(each.columns.pop_if(|_| must_count).map(is_positive));
        rows.absorb(each.block);
        let totals = each.columns.split_off(finer.len());
        let group = |it: &Expr| {
            finer.iter().position(|own| own == it).map_or(it.clone(), |at| each.columns[at].clone())
        };
        let groups = input.columns.iter().map(group).collect();
        Some(combine(names, Select { block: rows, columns: groups }, totals, all))
    })
}

/// Where the table that is aggregated is also the one to start from: its totals for each value
/// that the joins and groups read of it, joined in place of its rows.
pub fn before_joins(names: &mut Names, input: &Select, all: &[Aggregate]) -> Option<Select> {
    let partials = partials(all).filter(|it| !it.is_empty() && input.block.items.len() > 1)?;
    input.block.items.iter().enumerate().find_map(|(at, item)| {
        let (table, own) = (table_of(item).filter(|_| item.is_inner())?, item.vars());
        let (mut rest, mut many) = (input.block.clone(), Block::of(item.relation.clone()));
        rest.items.remove(at);
        let others = rest.vars();
        many.conditions
            .extend(rest.conditions.extract_if(.., |it| it.columns().is_disjoint(&others)));
        let read: Vec<Var> =
            (&(&rest.mentions() | &mentions(&input.columns)) & &own).into_iter().collect();
        let finer = columns_of(&read);
        let is_coarser = !read.is_empty()
            && determined(&many, &finer) == [false]
            && read.iter().all(|var| !table.spelled.contains(var));
        if !(is_coarser
            && many.has_key()
            && mentions(all.iter().flat_map(inputs_of)).is_subset(&own))
        {
            return None;
        }
        let parts = from_sources(names, &Select { block: many, columns: finer }, &partials)?;
        let totals = names.fresh(partials.len());
        let (vars, form) = ([read, totals.clone()].concat(), Form::Union(vec![parts]));
        rest.items.insert(at, Item::inner(Relation::Derived { vars, form }));
        let groups = Select { block: rest, columns: input.columns.clone() };
        Some(combine(names, groups, columns_of(&totals), all))
    })
}

fn is_positive(count: Expr) -> Expr {
    Expr::compare(Comparison::Gt, count, int(0))
}

/// The items that are kept, and the others with the conditions that read them. None if no item is
/// kept, or one depends on the others.
pub fn divide(block: &Block, is_kept: &[bool]) -> Option<(Block, Block)> {
    let (mut kept, mut is_kept) = (block.clone(), is_kept.iter());
    let items = kept.items.extract_if(.., |_| is_kept.next() == Some(&false)).collect();
    let mut others = Block { items, conditions: Vec::new() };
    let own = others.vars();
    others.conditions.extend(kept.conditions.extract_if(.., |it| !it.columns().is_disjoint(&own)));
    (!kept.items.is_empty() && kept.mentions().is_disjoint(&own)).then_some((kept, others))
}

/// Whether it is best to start from `rows`, and look up the rows of `many` for each.
fn is_reached_from(many: &Block, rows: &Block) -> bool {
    let (own, others) = (many.vars(), rows.vars());
    let has_arguments = |block: &Block| !mentions(&block.conditions).is_subset(&(&own | &others));
    let mut conditions = many.items.iter().flat_map(|item| &item.on).chain(&many.conditions);
    let is_key = |it: &Expr| binding(it, &own).is_some_and(|(_, it)| !it.columns().is_empty());
    let is_outer = !many.items.iter().any(Item::is_inner) && many.conditions.is_empty();
    conditions.any(is_key) && (is_outer || has_arguments(rows) || !has_arguments(many))
}

/// For each item, whether the groups determine its row, by way of equalities and other keys.
pub fn determined(block: &Block, groups: &[Expr]) -> Vec<bool> {
    undetermined(block, groups).1
}

/// The variables that the groups leave open, and then what [`determined`] gives.
pub fn undetermined(block: &Block, groups: &[Expr]) -> (Vars, Vec<bool>) {
    let mut unknown = block.vars();
    unknown.retain(|var| !groups.contains(&Expr::Column(*var)));
    let mut is_determined = vec![false; block.items.len()];
    loop {
        let before = (unknown.len(), is_determined.clone());
        for condition in &block.conditions {
            if let Some((Expr::Column(var), _)) = binding(condition, &unknown) {
                unknown.remove(var);
            }
        }
        for (item, is_determined) in block.items.iter().zip(&mut is_determined) {
            let has_known_key = |it: &Stored| it.base.key.iter().all(|var| !unknown.contains(var));
            *is_determined |= item.is_inner() && item.stored().is_some_and(has_known_key)
                || item.is_at_most_one_row()
                    && (&item.mentions() - &item.vars()).is_disjoint(&unknown);
            if *is_determined {
                unknown = &unknown - &item.vars();
            }
        }
        if before == (unknown.len(), is_determined.clone()) {
            return (unknown, is_determined);
        }
    }
}
