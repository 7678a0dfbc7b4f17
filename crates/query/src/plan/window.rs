//! Plans window functions: a sort by partition and order, unless an index gives that, and one pass.
//!
//! Invariant: only what keeps or drops whole partitions is passed below a window.

use tributary_schema::{Over, Rel, WindowCall, WindowFunction};
use tributary_value::{Expr, SqlResult};

use super::{Demand, Plan, PlanNode, Planner};

impl Planner<'_> {
    pub(super) fn window(
        &mut self,
        rel: &Rel,
        input: &Rel,
        over: &Over,
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let is_key = |column| over.partition.contains(&Expr::Column(column));
        let held = demand.hold_back_from_groups(rel, self.catalog, is_key);
        let mut over = over.clone();
        for (call, column) in over.calls.iter_mut().zip(input.width()..) {
            if !demand.columns.contains(&column)
                && !rel.expressions().into_iter().any(Expr::has_effect)
            {
                let (arguments, frame) = Default::default();
                *call = WindowCall { function: WindowFunction::RowNumber, arguments, frame };
            }
        }
        demand.rename(|column| is_key(column).then_some(column));
        demand.columns.retain(|column| *column < input.width());
        let Demand { filters, columns, probe, .. } = demand;
        let below = Demand { filters, columns, probe, ..Demand::default() };
        let (below, order) = (below.reading(over.expressions()), over.whole_order());
        let sorted = match order.is_empty() {
            true => self.plan(input, below)?,
            false => self.sort(rel, input, &order, below)?,
        };
        let is_eager = order.is_empty()
            && over.calls.iter().all(WindowCall::only_looks_back)
            && !rel.is_volatile()
            && input.any(&|it| matches!(it, Rel::Recursive { .. }));
        let plan = sorted.under(rel, |input| PlanNode::Window { input, over, is_eager });
        Ok(self.filtered(plan.unordered(), held))
    }
}
