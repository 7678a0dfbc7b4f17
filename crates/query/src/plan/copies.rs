//! Finds the `LIMIT`s and `DISTINCT ON`s that a statement has more than once.
//!
//! A `WITH` query is written out wherever it is named, and the binder copies other subqueries too.
//! Among rows that tie, each copy would take those that it meets first. That depends on its plan, and
//! even on where a replica ends a page. So the copies must share one evaluation, or have no ties.

use rustc_hash::{FxHashMap, FxHashSet};
use tributary_schema::Rel;
use tributary_value::{Expr, Value};

use crate::scalar::outer_references;

/// Each as [`anywhere`] gives it, with a slot of its own.
pub(super) struct Copies(FxHashMap<Rel, usize>);

impl Copies {
    pub fn within(rel: &Rel) -> Self {
        let mut choices = Vec::new();
        find_choices(rel, &mut choices);
        let (mut seen, mut copies) = (FxHashSet::default(), FxHashMap::default());
        if choices.len() > 1 {
            for copy in choices.into_iter().filter_map(|it| seen.replace(anywhere(it))) {
                let slot = copies.len();
                copies.entry(copy).or_insert(slot);
            }
        }
        Self(copies)
    }

    /// How many slots they take, from the first.
    pub fn slots(&self) -> usize {
        self.0.len()
    }

    /// Two that were merely written alike have one too. Either's rows will do for the other.
    pub fn slot_of(&self, rel: &Rel) -> Option<usize> {
        (!self.0.is_empty()).then(|| self.0.get(&anywhere(rel)).copied())?
    }
}

fn find_choices<'a>(rel: &'a Rel, choices: &mut Vec<&'a Rel>) {
    let chooses = match rel {
        Rel::Limit { limit: None, offset: None | Some(Expr::Const(Value::Int(0))), .. } => false,
        // The binder never copies what is volatile, so two of those are two draws.
        Rel::Limit { .. } | Rel::DistinctOn { .. } => !rel.is_volatile(),
        _ => false,
    };
    choices.extend(chooses.then_some(rel));
    rel.inputs().into_iter().for_each(|(input, _)| find_choices(input, choices));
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
