//! Finds the `LIMIT`s and `DISTINCT ON`s that a statement would evaluate more than once.
//!
//! A `WITH` query is written out wherever it is named, and the binder copies other subqueries too. A
//! plan also runs a subquery for each outer row and for its seed, and one side of a join for each block.
//! Among rows that tie, each copy would take those that it meets first. That depends on its plan, and
//! even on where a page or a batch ends. So the copies must share one evaluation, or have no ties.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use tributary_schema::Rel;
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
    pub fn add_written_twice(&mut self, rel: &Rel, slots: &mut usize) {
        let (choices, mut seen) = (choices(rel), FxHashSet::default());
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

    /// Adds the `LIMIT`s of a join's side, outside its subqueries. A `DISTINCT ON` is left to be
    /// narrowed to each block's keys.
    pub fn add_of_side(&mut self, side: &Rel, slots: &mut usize) {
        for (choice, level) in choices(side) {
            if level == 0 && matches!(choice, Rel::Limit { .. }) {
                self.add(anywhere(choice), slots);
            }
        }
    }

    fn add(&mut self, copy: Rel, slots: &mut usize) {
        self.slots.entry(copy).or_insert_with(|| std::mem::replace(slots, *slots + 1));
    }

    pub fn count(&self) -> usize {
        self.slots.len()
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
    find_choices(rel, 0, &mut choices);
    choices
}

fn find_choices<'a>(rel: &'a Rel, level: usize, choices: &mut Vec<(&'a Rel, usize)>) {
    let chooses = match rel {
        Rel::Limit { limit: None, offset: None | Some(Expr::Const(Value::Int(0))), .. } => false,
        // The binder never copies what is volatile, so two of those are two draws.
        Rel::Limit { .. } | Rel::DistinctOn { .. } => !rel.is_volatile(),
        _ => false,
    };
    choices.extend(chooses.then_some((rel, level)));
    for (input, deeper) in rel.inputs() {
        find_choices(input, level + deeper, choices);
    }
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
