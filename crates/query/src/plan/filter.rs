//! Where a plan applies each filter.
//!
//! Invariant: a filter goes beneath a grouping or a [fence](Rel::fence) only if that cannot show.

use tributary_schema::{Catalog, Rel, passes_fences};
use tributary_value::{Expr, SqlResult};

use super::{Demand, Plan, PlanNode, Planner, Traits, is_fixed, varies};
use crate::bisect::bisected;
use crate::scalar::{conjoin, conjuncts, is_correlated};

impl Demand {
    /// Removes and returns the filters that cannot move below an operator.
    fn hold_back_unless(&mut self, moves: impl Fn(&Expr) -> bool) -> Vec<Expr> {
        let stays = |filter: &mut Expr| !(filter.is_deterministic() && moves(filter));
        let held = Vec::from_iter(self.filters.extract_if(.., stays));
        self.columns.extend(held.iter().flat_map(Expr::columns));
        held
    }

    /// The same for an operator that `passes` only some columns on.
    pub(super) fn hold_back(&mut self, passes: impl Fn(usize) -> bool) -> Vec<Expr> {
        self.hold_back_unless(|filter| filter.columns().into_iter().all(&passes))
    }

    /// The same for `rel`, whose groups or partitions have to stay whole.
    pub(super) fn hold_back_from_groups(
        &mut self,
        rel: &Rel,
        catalog: &Catalog,
        is_key: impl Fn(usize) -> bool,
    ) -> Vec<Expr> {
        self.hold_back_unless(|filter| {
            filter.columns().into_iter().all(&is_key) && !rel.shows_spellings_to(filter, catalog)
        })
    }
}

impl Planner<'_> {
    pub(super) fn filtered(&mut self, mut plan: Plan, filters: Vec<Expr>) -> Plan {
        let correlated = filters.iter().any(is_correlated);
        if correlated && !plan.traits.correlated && !plan.traits.probed {
            plan = self.shared(plan, &filters);
        }
        let Some(condition) = conjoin(filters).map(bisected) else { return plan };
        let traits =
            Traits { correlated: plan.traits.correlated || varies(&condition), ..plan.traits };
        Plan { node: PlanNode::Filter { input: Box::new(plan), condition }, traits }
    }

    pub(super) fn fence(&mut self, input: &Rel, mut demand: Demand) -> SqlResult<Plan> {
        let held = demand.hold_back_unless(passes_fences);
        demand.rows = demand.rows.filter(|_| held.is_empty());
        let plan = self.plan(input, demand)?;
        Ok(self.filtered(plan, held))
    }

    /// As in PostgreSQL, the terms of `condition` that read only outer rows are tested before anything is
    /// evaluated for the others, such as a key. Those are left to `plan`.
    pub(super) fn guarded(
        &mut self,
        condition: &Expr,
        plan: impl FnOnce(&mut Self, Vec<Expr>) -> SqlResult<Plan>,
    ) -> SqlResult<Plan> {
        let mut terms = conjuncts(condition);
        let guard = conjoin(terms.extract_if(.., |it| is_correlated(it) && is_fixed(it)));
        let input = plan(self, terms)?;
        let Some(condition) = guard else { return Ok(input) };
        let traits = Traits { correlated: true, ..input.traits };
        Ok(Plan { node: PlanNode::Guard { input: Box::new(input), condition }, traits })
    }
}
