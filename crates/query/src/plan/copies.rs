//! Finds the `LIMIT`s and `DISTINCT ON`s that a statement would evaluate more than once.
//!
//! A `WITH` query is written out wherever it is named, and the binder copies other subqueries too. A
//! plan also runs a subquery for each outer row and for its seed. [Ties](super::ties) sees to the sides of joins.
//! Among rows that tie, each copy would take those that it meets first. That depends on its plan, and
//! even on where a page or a batch ends. So the copies must share one evaluation, or have no ties.
//!
//! Grouping chooses too, among equal values that print differently, such as `1.0` and `1.00`.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use tributary_schema::{Aggregate, AggregateFunction, Catalog, Rel, Spellings};
use tributary_value::{Expr, Value};

use super::Demand;
use crate::scalar::outer_references;

/// Each as [`anywhere`] gives it.
#[derive(Default)]
pub(super) struct Copies {
    slots: FxHashMap<Rel, usize>,
    /// All that its copies read. Keeping the others too could take far more memory.
    columns: FxHashMap<Rel, BTreeSet<usize>>,
    /// Whether one was planned without a column that a later one reads.
    is_short: bool,
}

impl Copies {
    /// What to plan the statement again with, if it must be. The columns only grow, so this ends.
    pub fn for_another_pass(self) -> Option<Self> {
        self.is_short.then(|| Self { columns: self.columns, ..Self::default() })
    }

    /// Adds those that `rel` has twice. Like the others, it takes its slots from the count of `slots`.
    pub fn add_written_twice(&mut self, rel: &Rel, catalog: &Catalog, slots: &mut usize) {
        let chooses = |rel: &Rel| chooses_rows(rel) || chooses_values(rel, catalog);
        let (mut choices, mut seen) = (Vec::new(), FxHashSet::default());
        find_choices(rel, 0, &chooses, &mut choices);
        if choices.len() > 1 {
            let copies = choices.into_iter().filter_map(|(it, _)| seen.replace(anywhere(it)));
            copies.for_each(|copy| self.add(copy, slots));
        }
    }

    /// Adds those of a subquery that are the same for all of its outer rows.
    pub fn add_of_subquery(&mut self, query: &Rel, slots: &mut usize) {
        for (choice, level) in choices(query) {
            if outer_references(choice).first().is_none_or(|(depth, _)| *depth > level) {
                self.add(anywhere(choice), slots);
            }
        }
    }

    /// Adds those of the subqueries of `rel`, which is planned twice, that read no outer row.
    pub fn add_of_subqueries_in(&mut self, rel: &Rel, slots: &mut usize) {
        for (choice, level) in choices(rel) {
            if level > 0 && outer_references(choice).is_empty() {
                self.add(anywhere(choice), slots);
            }
        }
    }

    fn add(&mut self, copy: Rel, slots: &mut usize) {
        self.slots.entry(copy).or_insert_with(|| std::mem::replace(slots, *slots + 1));
    }

    /// Two that were merely written alike have one too. Either's rows will do for the other.
    pub fn slot_of(&self, rel: &Rel) -> Option<usize> {
        (!self.slots.is_empty()).then(|| self.slots.get(&anywhere(rel)).copied())?
    }

    /// The columns that each copy of `rel` has to give, now that one has `demand`.
    pub fn columns_of(&mut self, rel: &Rel, demand: &Demand) -> BTreeSet<usize> {
        let wanted = demand.clone().reading(&demand.filters).columns;
        let columns = self.columns.entry(anywhere(rel)).or_insert_with(|| wanted.clone());
        self.is_short |= !wanted.is_subset(columns);
        columns.extend(wanted);
        columns.clone()
    }
}

/// Each with the number of subqueries between `rel` and it.
fn choices(rel: &Rel) -> Vec<(&Rel, usize)> {
    let mut choices = Vec::new();
    find_choices(rel, 0, &chooses_rows, &mut choices);
    choices
}

fn find_choices<'a>(
    rel: &'a Rel,
    level: usize,
    chooses: &impl Fn(&Rel) -> bool,
    choices: &mut Vec<(&'a Rel, usize)>,
) {
    // The binder never copies what is volatile, so two of those are two draws.
    choices.extend((chooses(rel) && !rel.is_volatile()).then_some((rel, level)));
    for (input, deeper) in rel.inputs() {
        find_choices(input, level + deeper, chooses, choices);
    }
}

pub(super) fn chooses_rows(rel: &Rel) -> bool {
    match rel {
        _ if rel.fenced().is_some() => false,
        Rel::Limit { limit: None, offset: None | Some(Expr::Const(Value::Int(0))), .. } => false,
        _ => matches!(rel, Rel::Limit { .. } | Rel::DistinctOn { .. } | Rel::Window { .. }),
    }
}

/// Whether it has groups, and what one shows may depend on the order in which its rows come.
pub(super) fn chooses_values(rel: &Rel, catalog: &Catalog) -> bool {
    use AggregateFunction as F;
    let (input, keys, aggregates) = match rel {
        Rel::Aggregate { input, groups, aggregates } => (input, groups, &aggregates[..]),
        Rel::DistinctOn { input, on } => (input, on, &[][..]),
        _ => return false,
    };
    let columns = std::cell::LazyCell::new(|| input.spellings(catalog));
    let has_spellings = |expr: &Expr| {
        !matches!(expr, Expr::Const(_) | Expr::Param(_))
            && Spellings::of(expr, &|at| columns[at]) == Spellings::Many
    };
    let depends =
        |Aggregate { function, argument, argument_type: ty, distinct, order, .. }: &Aggregate| {
            let is_spelled = || ty.has_spellings(-1) && has_spellings(argument);
            match function {
                F::Count | F::BoolAnd | F::BoolOr => false,
                F::Min | F::Max => is_spelled(),
                F::PercentileCont | F::PercentileDisc | F::Mode => has_spellings(&order[0].expr),
                F::Sum | F::Avg | F::Spread { .. } => ty.is_float() || *distinct && is_spelled(),
                _ if *distinct => is_spelled(),
                // Rows that tie in its order must have the same argument.
                _ => is_spelled() || order.iter().all(|key| key.expr != *argument),
            }
        };
    keys.iter().any(has_spellings) || aggregates.iter().any(depends)
}

/// `rel` as if it stood directly in the innermost subquery whose outer row it reads.
fn anywhere(rel: &Rel) -> Rel {
    let nearest = outer_references(rel).first().map_or(0, |(depth, _)| *depth);
    let mut rel = rel.clone();
    rel.each_expression_mut(0, &mut |expr, level| {
        *expr = std::mem::replace(expr, Expr::NULL).transform(&mut |node| match node {
            Expr::Outer { depth, column } if depth >= level => {
                Expr::Outer { depth: depth - nearest, column }
            }
            other => other,
        });
    });
    rel
}
