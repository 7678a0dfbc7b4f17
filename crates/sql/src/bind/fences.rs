//! Settles which rows each condition of a whole statement meets, wherever that can show.
//!
//! It completes the statement's [fences](Rel::fence). Then it takes each condition that tells equal values apart
//! beneath the grouping of those values, if no fence is in the way, because PostgreSQL does.
//!
//! Invariant: doing this again changes nothing, so a view means the same within any statement.

use std::collections::{HashMap, HashSet};

use tributary_schema::{Catalog, JoinKind, Rel, SubqueryKind};
use tributary_value::Expr;

use super::expr_size;
use super::set::is_difference;
use crate::build;
use crate::reference::{reference, rewrite};

/// Putting expressions in place of its columns can double a condition at each level.
const MOST_NODES: usize = 10_000;

/// A view keeps its conditions as they are written, since an upgrade recognises its text by them. They are
/// moved in each statement that reads it.
pub(super) fn settle(rel: &mut Rel, catalog: &Catalog, is_view: bool) {
    let (mut fenced, mut groupings) = (HashSet::new(), Vec::new());
    each_operator(rel, &mut |it| {
        fenced.extend(it.fenced().map(at_any_depth));
        groupings.extend(is_grouping(it).then_some(it));
    });
    if fenced.is_empty() && groupings.is_empty() {
        return;
    }
    let mut copies = HashMap::new();
    for grouping in groupings.iter().filter(|_| groupings.len() > 1) {
        *copies.entry(at_any_depth(grouping)).or_default() += 1;
    }
    add_fences(rel, false, &fenced);
    if !is_view {
        Sinker { catalog, copies }.visit(rel, false);
    }
}

fn is_grouping(rel: &Rel) -> bool {
    match rel {
        Rel::Aggregate { groups: keys, .. } | Rel::DistinctOn { on: keys, .. } => !keys.is_empty(),
        _ => matches!(rel, Rel::Window { over, .. } if !over.partition.is_empty()),
    }
}

fn each_operator<'a>(rel: &'a Rel, visit: &mut impl FnMut(&'a Rel)) {
    visit(rel);
    rel.inputs().into_iter().for_each(|(input, _)| each_operator(input, visit));
}

/// What the copies of `rel` have in common, however many subqueries are around each.
fn at_any_depth(rel: &Rel) -> Rel {
    let mut rel = rel.clone();
    rel.drop_fences();
    rel.each_expression_mut(0, &mut |it, _| rewrite(it, |reach, at| reference(reach.min(1), at)));
    rel
}

/// For each `EXCEPT`, and for the first mention of a query that only a later one showed to be `fenced`.
fn add_fences(rel: &mut Rel, has_one: bool, fenced: &HashSet<Rel>) {
    let is_named = matches!(rel, Rel::Project { .. }) && !fenced.is_empty();
    let needs_one =
        !has_one && (is_difference(rel) || is_named && fenced.contains(&at_any_depth(rel)));
    let is_one = rel.fenced().is_some();
    rel.inputs_mut().into_iter().for_each(|(input, _)| add_fences(input, is_one, fenced));
    if needs_one {
        *rel = Rel::fence(std::mem::replace(rel, build::unit()));
    }
}

struct Sinker<'a> {
    catalog: &'a Catalog,
    /// How often each grouping is written. Copies must keep the same groups.
    copies: HashMap<Rel, usize>,
}

impl Sinker<'_> {
    /// PostgreSQL takes the outer row for a constant in a subquery that `is_scalar`, and makes a join of most others.
    fn visit(&self, rel: &mut Rel, is_scalar: bool) {
        let has_scalar = matches!(rel, Rel::Subquery { kind: SubqueryKind::Scalar, .. });
        for (input, deeper) in rel.inputs_mut() {
            self.visit(input, if deeper > 0 { has_scalar } else { is_scalar });
        }
        let (Rel::Filter { condition, .. } | Rel::Join { on: condition, .. }) = &*rel else {
            return;
        };
        let mut terms = condition.clone().into_conjuncts();
        let count = terms.len();
        terms.retain(|term| {
            let is_own = is_scalar || !term.contains(&|it| matches!(it, Expr::Outer { .. }));
            if !(is_own && term.is_deterministic() && rel.shows_spellings_to(term, self.catalog)) {
                return true;
            }
            match rel {
                Rel::Join { kind: JoinKind::Left, left, right, lateral, .. } => {
                    !self.sink_right(left, (right, *lateral), term)
                }
                _ => !self.sink(rel, term),
            }
        });
        if terms.len() < count {
            *rel.expressions_mut()[0] = Expr::all(terms);
        }
    }

    /// Has `rel` apply `condition` beneath a grouping, or else leaves it as it is and says false.
    fn sink(&self, rel: &mut Rel, condition: &Expr) -> bool {
        let read = condition.columns();
        let is_within = |input: &Rel| read.last().is_some_and(|last| *last < input.width());
        let is_copy = || self.copies.get(&at_any_depth(rel)).is_some_and(|count| *count > 1);
        if rel.is_in_order() || is_grouping(rel) && is_copy() {
            return false;
        }
        match rel {
            Rel::Filter { input, .. }
            | Rel::Sort { input, .. }
            | Rel::Subquery { input, .. }
            | Rel::Join { left: input, .. }
                if is_within(input) =>
            {
                self.sink(input, condition)
            }
            Rel::Window { input, over }
                if read.iter().all(|at| over.partition.contains(&Expr::Column(*at))) =>
            {
                if let Rel::Window { .. } = **input {
                    return self.sink(input, condition);
                }
                self.apply(input, condition.clone());
                true
            }
            Rel::Join { kind: JoinKind::Inner, left, right, lateral, .. } => {
                self.sink_right(left, (right, *lateral), condition)
            }
            Rel::Project { input, columns } => {
                substituted(condition, columns).is_some_and(|it| self.sink(input, &it))
            }
            Rel::Aggregate { input, groups, .. } => {
                substituted(condition, groups).map(|it| self.apply(input, it)).is_some()
            }
            Rel::DistinctOn { input, on }
                if read.iter().all(|at| on.contains(&Expr::Column(*at))) =>
            {
                self.apply(input, condition.clone());
                true
            }
            Rel::Union { inputs } => {
                let (all, mut left_over) = (inputs.len(), Vec::from_iter(inputs));
                left_over.retain_mut(|input| !self.sink(input, condition));
                let has_sunk = left_over.len() < all;
                let left_over = left_over.into_iter().filter(|_| has_sunk);
                left_over.for_each(|input| self.apply(input, condition.clone()));
                has_sunk
            }
            _ => false,
        }
    }

    fn sink_right(
        &self,
        left: &Rel,
        (right, is_lateral): (&mut Rel, bool),
        condition: &Expr,
    ) -> bool {
        let (start, mut inner) = (left.width(), condition.clone());
        if condition.columns().first().is_none_or(|first| *first < start) {
            return false;
        }
        rewrite(&mut inner, |reach, at| match reach {
            0 => Expr::Column(at - start),
            _ => reference(reach + usize::from(is_lateral), at),
        });
        self.sink(right, &inner)
    }

    /// A sort stays directly beneath its `DISTINCT ON`.
    fn apply(&self, rel: &mut Rel, condition: Expr) {
        if let Rel::Sort { input, .. } = rel {
            self.apply(input, condition);
        } else if !self.sink(rel, &condition) {
            *rel = build::filter(std::mem::replace(rel, build::unit()), condition);
        }
    }
}

/// `condition` with one of `values` in place of each column, if they have them all and can be evaluated twice.
fn substituted(condition: &Expr, values: &[Expr]) -> Option<Expr> {
    let mut nodes = Some(0);
    condition.visit(&mut |node| {
        let size = || match node {
            Expr::Column(at) => values.get(*at).filter(|it| it.is_deterministic()).map(expr_size),
            _ => Some(1),
        };
        nodes = nodes.and_then(|sum| Some(sum + size()?)).filter(|sum| *sum <= MOST_NODES);
    });
    let inner = nodes.map(|_| condition.clone().replace_columns(|at| values[at].clone()));
    inner.filter(|it| !it.columns().is_empty())
}
