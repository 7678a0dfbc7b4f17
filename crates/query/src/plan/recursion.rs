//! Plans `WITH RECURSIVE`. The rows of the last round count as few, so they drive the step's joins.
//!
//! Invariant: no demand is passed into a recursion, since a row that is not wanted may lead to one that is.

use tributary_schema::Rel;
use tributary_value::{Expr, SqlResult};

use super::{Demand, Plan, PlanNode, Planner, Traits};
use crate::scalar::outer_references;

/// Each round that reads a table may wait for another node, so this many take seconds.
const MOST_ROUNDS_OF_READS: usize = 10_000;
const MOST_ROUNDS: usize = 1_000_000;

/// See [`Rel::Recursive`].
pub(crate) struct Recursion {
    pub first: Plan,
    pub step: Plan,
    pub distinct: bool,
    pub most_rounds: usize,
}

impl Planner<'_> {
    pub(super) fn recursion(
        &mut self,
        rel: &Rel,
        [first, step]: [&Rel; 2],
        distinct: bool,
        filters: Vec<Expr>,
    ) -> SqlResult<Plan> {
        let most_rounds = if step.tables().is_empty() { MOST_ROUNDS } else { MOST_ROUNDS_OF_READS };
        self.copies.add_of_subquery(step, &mut self.slots);
        let first = self.plan(first, Demand::all(first))?;
        self.depth += 1;
        let step = self.plan(step, Demand::all(step))?;
        self.depth -= 1;
        let correlated = rel.is_volatile() || !outer_references(rel).is_empty();
        let traits = Traits { ordered: false, probed: false, correlated, ..first.traits };
        let node = PlanNode::Recursion(Box::new(Recursion { first, step, distinct, most_rounds }));
        Ok(self.filtered(Plan { node, traits }, filters))
    }
}
