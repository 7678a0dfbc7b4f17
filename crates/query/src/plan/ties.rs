//! Makes a plan that is run several times in one statement choose alike among ties each time.
//!
//! One side of a join is run for each block of the other, and a [recheck](super::recheck) runs a plan again
//! for rows that have changed. The order in which rows arrive may differ between those runs.
//!
//! Invariant: in such a plan, a choice that reads only near a probe meets its rows in an order that their
//! values decide. Every other choice is evaluated once.

use std::collections::BTreeSet;

use tributary_schema::{Rel, SortKey, SubqueryKind};
use tributary_value::{Expr, Value};

use super::{Combine, Once, Plan, PlanNode, Planner};

/// How much of a plan is run again.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rerun {
    Whole,
    AboveSources,
}

impl Plan {
    /// The rows of `rel`, which this is the plan of, sorted `by` some keys. If it is probed, rows that still
    /// tie are the same in `columns`, or else keep an order that the query gave them.
    pub(super) fn settled(self, rel: &Rel, by: &[SortKey], columns: BTreeSet<usize>) -> Self {
        let exact =
            Vec::from_iter(columns.into_iter().filter(|_| self.is_probed() && !is_sorted(rel)));
        if by.is_empty() && exact.is_empty() {
            return self;
        }
        let (traits, by) = (self.traits, by.to_vec());
        Self { node: PlanNode::Sort { input: Box::new(self), by, exact, keep: None }, traits }
    }

    fn wrap(&mut self, node: impl FnOnce(Plan) -> PlanNode) {
        let inner = std::mem::replace(&mut self.node, PlanNode::Values { rows: Vec::new() });
        self.node = node(Plan { node: inner, traits: self.traits });
    }
}

fn is_sorted(rel: &Rel) -> bool {
    match rel {
        Rel::Project { input, .. }
        | Rel::Filter { input, .. }
        | Rel::Subquery { input, .. }
        | Rel::Lock { input, .. }
        | Rel::DistinctOn { input, .. } => is_sorted(input),
        _ if let Some(input) = rel.fenced() => is_sorted(input),
        _ => matches!(rel, Rel::Sort { .. } | Rel::Window { .. }),
    }
}

impl Planner<'_> {
    /// Has the choices in `plan` that no probe narrows keep their rows from one of its runs to the next.
    pub(super) fn keep_choices(&mut self, plan: &mut Plan, rerun: Rerun) {
        let is_probed = plan.is_probed();
        let inputs = match &mut plan.node {
            PlanNode::Limit { .. }
            | PlanNode::Window { .. }
            | PlanNode::DistinctOn { .. }
            | PlanNode::Aggregate { chooses: true, .. }
                if !is_probed =>
            {
                return self.keep(plan, 0);
            }
            PlanNode::Apply(apply) => {
                // Any other subquery has had its choices shared as [copies](super::copies).
                if let (Combine::Column(kind), []) = (&apply.combine, &apply.arguments[..])
                    && !matches!(&apply.query.node, PlanNode::Once(once) if once.levels_out > 0)
                {
                    let enough = if *kind == SubqueryKind::Exists { 1 } else { 2 };
                    let limit = Some(Expr::Const(Value::Int(enough)));
                    apply.query.wrap(|it| PlanNode::Limit {
                        input: it.into(),
                        limit,
                        offset: None,
                    });
                    self.keep(&mut apply.query, 1);
                }
                vec![&mut apply.input]
            }
            PlanNode::Filter { input, .. }
            | PlanNode::Guard { input, .. }
            | PlanNode::Project { input, .. }
            | PlanNode::InOrder { input, .. }
            | PlanNode::Seeded { input, .. }
            | PlanNode::Aggregate { input, .. }
            | PlanNode::DistinctOn { input, .. }
            | PlanNode::Sort { input, .. }
            | PlanNode::Limit { input, .. }
            | PlanNode::Window { input, .. } => vec![&mut **input],
            PlanNode::Join(join) => vec![&mut join.driver, &mut join.other],
            PlanNode::Union { inputs } => inputs.iter_mut().collect(),
            PlanNode::Recursion(recursion) => vec![&mut recursion.first],
            PlanNode::Lock(lock) => vec![&mut lock.input],
            PlanNode::Source(source) if rerun == Rerun::Whole => vec![&mut source.input],
            PlanNode::Source(_)
            | PlanNode::Read(_)
            | PlanNode::System { .. }
            | PlanNode::Values { .. }
            | PlanNode::Unnest { .. }
            | PlanNode::Working { .. }
            | PlanNode::Shared(_)
            | PlanNode::Once(_) => Vec::new(),
        };
        inputs.into_iter().for_each(|input| self.keep_choices(input, rerun));
    }

    fn keep(&mut self, plan: &mut Plan, levels_out: usize) {
        let slot = self.new_slot();
        plan.wrap(|input| PlanNode::Once(Box::new(Once { slot, input, levels_out })));
    }
}
