//! Finds the `LIMIT`s and `DISTINCT ON`s that a statement has more than once.
//!
//! A `WITH` query is written out wherever it is named, and the binder copies other subqueries too.
//! Among rows that tie, each copy takes those that it meets first, and that depends on its plan. So
//! the planner must not let what is demanded of a copy change which rows it takes.

use rustc_hash::FxHashSet;
use tributary_schema::Rel;
use tributary_value::Expr;

/// Each as [`anywhere`] gives it.
pub(super) struct Copies(FxHashSet<Rel>);

impl Copies {
    pub fn within(rel: &Rel) -> Self {
        let mut choices = Vec::new();
        find_choices(rel, &mut choices);
        let (mut seen, mut copies) = (FxHashSet::default(), FxHashSet::default());
        if choices.len() > 1 {
            copies.extend(choices.into_iter().filter_map(|it| seen.replace(anywhere(it))));
        }
        Self(copies)
    }

    /// It may also say so of one that only looks like another, which costs a better plan at most.
    pub fn include(&self, rel: &Rel) -> bool {
        !self.0.is_empty() && self.0.contains(&anywhere(rel))
    }
}

fn find_choices<'a>(rel: &'a Rel, choices: &mut Vec<&'a Rel>) {
    choices.extend(matches!(rel, Rel::Limit { .. } | Rel::DistinctOn { .. }).then_some(rel));
    rel.inputs().into_iter().for_each(|(input, _)| find_choices(input, choices));
}

/// `rel` without what depends on where it stands.
fn anywhere(rel: &Rel) -> Rel {
    let mut rel = rel.clone();
    rel.each_expression_mut(0, &mut |expr, _| {
        *expr = std::mem::replace(expr, Expr::NULL).transform(&mut |node| match node {
            Expr::Outer { .. } => Expr::Outer { depth: 0, column: 0 },
            other => other,
        });
    });
    rel
}
