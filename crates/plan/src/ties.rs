//! Completes the order of a `LIMIT` or a `DISTINCT ON`, so that no two different rows tie.
//!
//! SQL lets either take any of the rows that tie. But one subquery may be held many times over: for
//! each outer row, each page, and each place that names it. The copies keep different columns and
//! open their windows at different times, and must all take the same rows.
//!
//! Invariant: a completed order depends on the subquery alone, and not on what is read of it. It
//! starts with all the keys that a window's source is kept in, so a window holds its first rows.

use tributary_schema::SortKey;
use tributary_value::{Direction, Expr};

use crate::access::Conditions;
use crate::arrange::{JoinStep, Lead, arrange, tighten_outer_joins};
use crate::attempt::storable_order;
use crate::equalities::{in_keyed_columns, name_rows_directly};
use crate::logic::*;
use crate::regroup::undetermined;
use crate::split::{expand_lists, order_within};
use crate::stages::int;

/// The keys that an order lacks.
#[derive(Default)]
struct Completion {
    /// A window, if there is one, must be in the order of these too.
    leading: Vec<Expr>,
    /// These order only the rows that one entry of the window is joined to.
    trailing: Vec<Expr>,
}

pub fn break_ties(names: &mut Names, Ranked { select, ranking, ties }: &mut Ranked) {
    if ranking.order.is_empty() {
        ranking.order.append(ties);
    }
    // As a source breaks its own ties, so that it needs no other.
    let last = ranking.order.last().filter(|_| ties.is_empty());
    let direction = last.map_or(Direction::ASCENDING, |key| key.direction);
    let Completion { leading, trailing } = complete(names, &mut select.block, &ranking.order);
    ranking.order.extend(leading.into_iter().map(|expr| SortKey { expr, direction }));
    ties.retain(|tie| sorted_by(&ranking.order).all(|it| *it != tie.expr));
    ties.extend(trailing.into_iter().map(|expr| SortKey { expr, direction }));
}

fn complete(names: &mut Names, block: &mut Block, order: &[SortKey]) -> Completion {
    if block.single().is_some()
        && let Relation::Derived { vars, form: Form::Union(branches) } =
            &mut block.items[0].relation
    {
        return of_union(names, (vars, branches), order, &block.conditions);
    }
    let steps = likely_steps(block, order);
    let leader = steps.iter().find(|step| step.leads.is_some()).and_then(|step| step.item.stored());
    let mut known: Vec<Expr> = sorted_by(order).cloned().collect();
    let mut leading = leader.map_or(Vec::new(), |it| Conditions::own_order(it, order.is_empty()));
    let unknown = undetermined(block, &known).0;
    leading.retain(|key| !key.columns().is_disjoint(&unknown));
    known.extend(leading.iter().cloned());
    let mut trailing = Vec::new();
    // In the order of the joins, a row that is looked up by its key adds nothing.
    for joined in steps.iter().map(|step| step.item.vars()) {
        for at in 0..block.items.len() {
            let own = block.items[at].vars();
            if !own.is_disjoint(&joined) {
                let unknown = undetermined(block, &known).0;
                if !own.is_disjoint(&unknown) {
                    let keys = identity(names, &mut block.items[at].relation).into_iter();
                    let is_open = |var: &Var| unknown.contains(var) || !own.contains(var);
                    trailing.extend(keys.filter(|key| key.columns().iter().any(is_open)));
                }
                known.extend(columns_of(&block.items[at].relation.vars()));
            }
        }
    }
    // Should lowering find a window after all, it has to be in the whole order.
    if leader.is_none() || order.is_empty() && leading.is_empty() {
        leading.append(&mut trailing);
    }
    Completion { leading, trailing }
}

/// How lowering will join the block, as far as can be told yet.
pub fn likely_steps(block: &Block, order: &[SortKey]) -> Vec<JoinStep> {
    let mut block = block.clone();
    let defined: Vars = block.items.iter().flat_map(|item| item.relation.defines()).collect();
    let outside = &block.mentions() - &defined;
    tighten_outer_joins(&mut block);
    name_rows_directly(&mut block);
    let order = storable_order(in_keyed_columns(&block, order).as_deref().unwrap_or(order));
    expand_lists(&mut block, &outside, &mut Names(Var::MAX / 2));
    arrange(block, &outside, Some(&order), Lead::InTurn)
}

/// What tells apart the rows that a relation has for one row of those before it. It may gain
/// variables for that.
fn identity(names: &mut Names, relation: &mut Relation) -> Vec<Expr> {
    let (vars, form) = match relation {
        Relation::Stored(stored) => return columns_of(&stored.base.key),
        Relation::Derived { vars, form } => (vars, form),
    };
    match form {
        Form::Values(_) | Form::Recursive(_) => columns_of(vars),
        Form::Unnest { .. } => columns_of(&vars[vars.len() - 1..]),
        Form::Aggregate { input, .. } => columns_of(&vars[..input.columns.len()]),
        Form::First { groups, .. } => columns_of(&vars[..*groups]),
        Form::Union(branches) => {
            let Completion { leading, trailing } = of_union(names, (vars, branches), &[], &[]);
            [leading, trailing].concat()
        }
        // Its own order is complete, and its last columns are the keys of that.
        Form::Top(top) => columns_of(&vars[vars.len().saturating_sub(top.whole_order().len())..]),
        Form::Over(it) => columns_of(&vars[vars.len() - it.input.whole_order().len()..]),
    }
}

/// The branch's number and then its own keys, in columns that the union gains.
fn of_union(
    names: &mut Names,
    (vars, branches): (&mut Vec<Var>, &mut [Select]),
    order: &[SortKey],
    conditions: &[Expr],
) -> Completion {
    let is_numbered = branches.len() > 1;
    let of_branch = |(branch, number): (&mut Select, i64)| {
        let inside = conditions.iter().map(|it| substitute(it, vars, &branch.columns));
        let own = branch.block.conditions.len();
        branch.block.conditions.extend(inside.filter(is_manageable));
        let mut order = order_within(order, vars, branch);
        order.retain(|key| is_manageable(&key.expr));
        let mut keys = complete(names, &mut branch.block, &order);
        branch.block.conditions.truncate(own);
        keys.leading.splice(..0, is_numbered.then(|| int(number)));
        keys
    };
    let all: Vec<Completion> = branches.iter_mut().zip(0..).map(of_branch).collect();
    let mut export = |part: fn(&Completion) -> &[Expr]| {
        let new = names.fresh(all.iter().map(|keys| part(keys).len()).max().unwrap_or(0));
        vars.extend(&new);
        for (branch, keys) in branches.iter_mut().zip(&all) {
            branch.columns.extend_from_slice(part(keys));
            branch.columns.resize(vars.len(), Expr::NULL);
        }
        columns_of(&new)
    };
    Completion { leading: export(|it| &it.leading), trailing: export(|it| &it.trailing) }
}
