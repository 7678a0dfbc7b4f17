//! Decides the order of a block's joins, and where each condition is checked.
//!
//! Known values flow down: at each step the next item is the one that they narrow the most, and
//! the conditions that it can use as a key or filter move inside it. With arguments on both sides
//! of a join, one side is thus probed from the other.

use tributary_schema::{Matching, SortKey, tells_equals_apart};
use tributary_value::{Comparison, Expr};

use crate::equalities::deciding_keys;
use crate::logic::*;
use crate::spelling::has_spellings;
use crate::spread::Spread;
use crate::tally::table_of;

/// One join of a block.
#[derive(Clone)]
pub struct JoinStep {
    /// Its `on` holds only what has to be checked for each pair of rows.
    pub item: Item,
    /// Checked after the join, so also against padding.
    pub filter: Vec<Expr>,
    /// The order in which to read a window of it, if the block's order is this item's.
    pub leads: Option<Vec<SortKey>>,
}

/// When the item that is in the block's order is joined.
#[derive(Clone, Copy, PartialEq)]
pub enum Lead {
    /// When it is as cheap as any other.
    InTurn,
    /// Before any other that may have many rows.
    Early,
    /// After every other that has a narrow key.
    Late,
}

/// `known` is the environment. `order` is given if only the first rows by it are wanted.
pub fn arrange(
    mut block: Block,
    known: &Vars,
    order: Option<&[SortKey]>,
    lead: Lead,
) -> Vec<JoinStep> {
    let leader =
        order.filter(|order| !order.is_empty()).and_then(|order| find_leader(&mut block, order));
    let leads = |item: &Item| {
        item.stored().is_some_and(|s| Some(s.base.witness()) == leader.map(|it| it.0))
    };
    let (all, mut steps) = (block.vars(), Vec::<JoinStep>::new());
    // What the environment alone decides must not wait for a row, or a window would never fill.
    let is_guard = |it: &mut Expr| it.is_total() && it.columns().is_subset(known);
    let guards: Vec<_> = block.conditions.extract_if(.., is_guard).collect();
    steps.extend((!guards.is_empty()).then(|| JoinStep { filter: guards, ..unit() }));
    while !block.items.is_empty() {
        let pending = block.vars();
        let joined = &all - &pending;
        let is_ready = |item: &Item| (&item.mentions() - &item.vars()).is_disjoint(&pending);
        let ready = block.items.iter().enumerate().filter(|(_, item)| is_ready(item));
        let best = ready.min_by_key(|(_, item)| {
            let cost = match cost(item, &block.conditions, &pending, &joined, known) {
                cost if cost == Cost::OneRow || !leads(item) || lead == Lead::InTurn => cost,
                _ if lead == Lead::Early => Cost::KeyPrefix,
                _ => Cost::Limited,
            };
            (cost, !leads(item))
        });
        let mut item = block.items.remove(best.expect("items depend only on earlier ones").0);
        if !item.is_inner() && steps.is_empty() {
            steps.push(unit());
        }
        let pending = block.vars();
        let mut filter =
            block.conditions.extract_if(.., |c| c.columns().is_disjoint(&pending)).collect();
        if item.is_inner() {
            item.on = std::mem::take(&mut filter);
        }
        push_conditions(&mut item, known);
        push_comparisons(&mut item, &joined, steps.iter().all(|it| it.item.is_at_most_one_row()));
        if steps.is_empty() {
            filter = std::mem::take(&mut item.on);
        }
        let leads = leader.filter(|_| leads(&item)).map(|(_, order)| order.to_vec());
        steps.push(JoinStep { item, filter, leads });
    }
    if steps.is_empty() {
        steps.push(unit());
    }
    steps[0].filter.extend(block.conditions);
    // In no particular order, the rows to read only a few of are the first that may be many.
    if order.is_some_and(<[SortKey]>::is_empty) {
        let stored = steps.iter_mut().filter(|it| it.item.is_inner() && it.item.stored().is_some());
        if let Some(leader) = stored.min_by_key(|it| it.item.is_at_most_one_row()) {
            leader.leads = Some(Vec::new());
        }
    }
    steps
}

fn unit() -> JoinStep {
    let relation = Relation::Derived { vars: Vec::new(), form: Form::Values(vec![Vec::new()]) };
    JoinStep { item: Item::inner(relation), filter: Vec::new(), leads: None }
}

/// A left join whose padding a condition rejects is an inner join, and may come first. Its own
/// conditions may then do the same to an earlier one.
pub fn tighten_outer_joins(block: &mut Block) {
    for item in block.items.iter_mut().rev().filter(|item| item.matching == Matching::Left) {
        let own = item.vars();
        let is_own = |side: &Expr| matches!(side, Expr::Column(var) if own.contains(var));
        let rejects = |condition: &Expr| match condition {
            Expr::Compare(_, left, right) => is_own(left) || is_own(right),
            Expr::Not(test) => matches!(&**test, Expr::IsNull(value) if is_own(value)),
            _ => false,
        };
        if block.conditions.iter().any(rejects) {
            item.matching = Matching::Inner;
            block.conditions.append(&mut item.on);
        }
    }
}

/// How much of an item must be read if it is joined next.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    OneRow,
    KeyPrefix,
    OtherKey(Spread),
    Limited,
    /// By a flag, say.
    BroadKey,
    /// It removes no rows, so it can wait for all that do.
    Outer,
    Everything,
    OuterWithNoInput,
}

fn cost(item: &Item, conditions: &[Expr], pending: &Vars, joined: &Vars, known: &Vars) -> Cost {
    let own = item.vars();
    // In `x = (SELECT …)`, a subquery that runs only once gives a key like any argument.
    let runs_once = || item.mentions().is_disjoint(joined);
    let gives_key = || conditions.iter().any(|condition| binding(condition, &own).is_some());
    match item.matching {
        Matching::Inner => {}
        Matching::Scalar if gives_key() && runs_once() => return Cost::OneRow,
        _ => return if joined.is_empty() { Cost::OuterWithNoInput } else { Cost::Outer },
    }
    let bindings = conditions.iter().filter_map(|condition| binding(condition, &own));
    let bindings: Vec<_> =
        bindings.filter(|(_, value)| value.columns().is_disjoint(pending)).collect();
    let is_bound = |var: &Var| bindings.iter().any(|(inside, _)| **inside == Expr::Column(*var));
    let keys = bindings.iter().filter(|(_, value)| reads_any(value));
    let spread = |(inside, _): &(&Expr, _)| {
        item.stored().map_or(Spread::Unknown, |it| it.base.spread_of(inside))
    };
    match &item.relation {
        Relation::Stored(stored) if stored.base.key.iter().all(is_bound) => Cost::OneRow,
        Relation::Stored(stored)
            if stored.base.uniques.iter().any(|it| it.iter().all(is_bound)) =>
        {
            Cost::OneRow
        }
        Relation::Stored(stored) if is_bound(&stored.base.key[0]) => Cost::KeyPrefix,
        Relation::Derived { form: Form::Values(_) | Form::Unnest { .. }, .. } => Cost::OneRow,
        Relation::Derived { form: Form::Top(_), .. }
            if item.is_at_most_one_row() && runs_once() =>
        {
            Cost::OneRow
        }
        Relation::Derived { form: Form::Top(_), .. } => Cost::Limited,
        Relation::Derived { .. } if !item.mentions().is_disjoint(known) => {
            Cost::OtherKey(Spread::Indexed)
        }
        _ => match keys.map(spread).min() {
            Some(Spread::Few) => Cost::BroadKey,
            Some(spread) => Cost::OtherKey(spread),
            None => Cost::Everything,
        },
    }
}

/// Moves inside the relation those conditions that do not multiply its instances needlessly.
pub fn push_conditions(item: &mut Item, known: &Vars) {
    let own = item.vars();
    let visible = &own | known;
    let is_key = |condition| binding(condition, &own).is_some_and(|(inside, _)| inside.is_total());
    let conditions = std::mem::take(&mut item.on);
    for condition in &conditions {
        let belongs = condition.columns().is_subset(&visible) || is_key(condition);
        if !(belongs && push(&mut item.relation, condition)) {
            item.on.push(condition.clone());
        }
    }
}

/// Moves into a stored relation what compares it with the `joined` rows, where a lookup for each of
/// those reads less than one for them all: if there is only one, or for a range that is closed or
/// lies within a key that they give.
fn push_comparisons(item: &mut Item, joined: &Vars, is_one_row: bool) {
    let (own, is_lookup) =
        (item.vars(), item.is_at_most_one_row() && item.matching != Matching::Scalar);
    let Relation::Stored(stored) = &mut item.relation else { return };
    let is_keyed = !mentions(&stored.conditions).is_disjoint(joined);
    let is_lower = |comparison| matches!(comparison, Comparison::Gt | Comparison::Ge);
    let range = |condition| {
        let (comparison, inside, _) = bound(condition, &own)?;
        (comparison != Comparison::Ne && inside.is_total())
            .then_some((inside, is_lower(comparison)))
    };
    let on = item.on.clone();
    let ranges: Vec<_> = on.iter().map(range).collect();
    let mut moves = ranges.iter().map(|range| {
        let is_narrow =
            |(inside, is_lower): (_, bool)| is_keyed || ranges.contains(&Some((inside, !is_lower)));
        !is_lookup && (is_one_row || range.is_some_and(is_narrow))
    });
    stored.conditions.extend(item.on.extract_if(.., |_| moves.next() == Some(true)));
}

fn push(relation: &mut Relation, condition: &Expr) -> bool {
    let (vars, form) = match relation {
        Relation::Stored(stored) => {
            stored.conditions.push(condition.clone());
            return true;
        }
        Relation::Derived { vars, form } => (&*vars, form),
    };
    let push_into = |select: &mut Select, passed: usize| {
        let is_over_passed = vars[passed..].iter().all(|var| !condition.columns().contains(var));
        let inside = substitute(condition, &vars[..passed], &select.columns);
        let can_pass = is_over_passed && is_manageable(&inside);
        select.block.conditions.extend(can_pass.then_some(inside));
        can_pass
    };
    // `price::text = '5'` holds for only some of the rows of a group.
    let keeps_groups_whole = |vars: &[Var], input: &Select| {
        !tells_equals_apart(condition, &|read| {
            let mut columns = vars.iter().zip(&input.columns);
            columns.any(|(var, it)| *var == read && has_spellings(it, &input.block))
        })
    };
    match form {
        Form::Union(branches) => branches.iter_mut().all(|branch| push_into(branch, vars.len())),
        Form::Aggregate { input, .. } => {
            let groups = input.columns.len();
            groups > 0 && keeps_groups_whole(vars, input) && push_into(input, groups)
        }
        Form::First { input, groups, .. } => {
            let is_group = |column: &Expr| input.columns[..*groups].contains(column);
            let mut read = vars.iter().zip(&input.columns);
            read.all(|(var, column)| is_group(column) || !condition.columns().contains(var))
                && keeps_groups_whole(vars, input)
                && push_into(input, vars.len())
        }
        Form::Over(it) => {
            it.note_cut(vars, condition);
            let (Partitioned { input: Ranked { select, .. }, over, .. }, read) =
                (&mut **it, condition.columns());
            let (calls, vars) = vars.split_at(over.calls.len());
            let mut columns = vars.iter().zip(&select.columns);
            let inside = substitute(condition, vars, &select.columns);
            let can_pass = calls.iter().all(|var| !read.contains(var))
                && columns.all(|(var, it)| over.partition.contains(it) || !read.contains(var))
                && keeps_groups_whole(vars, select)
                && is_manageable(&inside);
            select.block.conditions.extend(can_pass.then_some(inside));
            can_pass
        }
        Form::Values(_) | Form::Unnest { .. } | Form::Top(_) | Form::Recursive(_) => false,
    }
}

/// The witness of a stored item that can be kept in `order`, after attaching to it any other
/// items that the order reads. Also as much of the order as it must be kept in.
fn find_leader<'a>(block: &mut Block, order: &'a [SortKey]) -> Option<(Var, &'a [SortKey])> {
    let decider =
        |item: &Item| Some((table_of(item)?.witness(), deciding_keys(block, item, order)?));
    if let Some(leader) = block.items.iter().find_map(decider) {
        return Some(leader);
    }
    let read = mentions(sorted_by(order));
    if !read.is_subset(&block.vars()) || !sorted_by(order).all(Expr::is_total) {
        return None;
    }
    let (fused, leader) = (0..block.items.len()).find_map(|leader| fuse(block, leader, &read))?;
    *block = fused;
    Some((leader, order))
}

/// If no source can be in `order`, but one can have all that the block reads, it then does. A join
/// beneath the ranking would keep every row in memory, where a scan keeps none.
pub fn attach_for_ranking(block: &mut Block, order: &[SortKey]) {
    let read = mentions(sorted_by(order));
    if read.is_subset(&block.vars()) && sorted_by(order).all(Expr::is_total) {
        return;
    }
    let mut fused = (0..block.items.len()).filter_map(|leader| fuse(block, leader, &read));
    if let Some((only, _)) = fused.find(|(it, _)| it.items.len() == 1) {
        *block = only;
    }
}

fn fuse(block: &Block, leader: usize, read: &Vars) -> Option<(Block, Var)> {
    let mut stored =
        block.items[leader].stored().filter(|_| block.items[leader].is_inner())?.clone();
    let witness = stored.base.witness();
    let (mut items, mut conditions) = (Vec::new(), block.conditions.clone());
    for (_, item) in block.items.iter().enumerate().filter(|(other, _)| *other != leader) {
        if item.vars().is_disjoint(read) {
            items.push(item.clone());
        } else {
            stored.attachments.push(attachment(&stored.base, item, &mut conditions)?);
        }
    }
    // A tally that is summed across shards exists only in its index, in the order of its groups.
    let reads_only_key = read.iter().all(|var| stored.base.key.contains(var));
    if !stored.base.colocated && !reads_only_key {
        return None;
    }
    items.insert(leader.min(items.len()), Item::inner(Relation::Stored(stored)));
    Some((Block { items, conditions }, witness))
}

/// `item` as an attachment of `base`. The equalities that join them leave `conditions`.
///
/// Their keys must be equally long, so that a changed row changes one entry. A parent may have any
/// number of rows under it, and a write that changed too many would cost the cache its source.
fn attachment(base: &Base, item: &Item, conditions: &mut Vec<Expr>) -> Option<Attached> {
    let other = &item.stored()?.base;
    if !base.colocated || !other.colocated || other.key.len() != base.key.len() {
        return None;
    }
    let own = item.vars();
    let mut on = item.on.clone();
    let links = if item.is_inner() { conditions } else { &mut on };
    for (inside, outside) in columns_of(&other.key).iter().zip(&columns_of(&base.key)) {
        let link = links.iter().position(|c| binding(c, &own) == Some((inside, outside)))?;
        links.remove(link);
    }
    // A tally's later groups may be null, which a key would match but SQL's equality does not.
    let is_null_safe = base.tally.is_none() || other.key.len() == 1;
    (on.is_empty() && is_null_safe)
        .then(|| Attached { base: other.clone(), required: item.is_inner() })
}
