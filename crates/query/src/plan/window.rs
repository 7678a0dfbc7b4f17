//! Plans window functions: a sort by partition and order, unless an index gives that, and one pass.
//!
//! Invariant: only what keeps or drops whole partitions is passed below a window.

use tributary_schema::{Over, Rel};
use tributary_value::{Expr, SqlResult};

use super::{Demand, Plan, PlanNode, Planner, copies};

impl Planner<'_> {
    pub(super) fn window(
        &mut self,
        rel: &Rel,
        input: &Rel,
        over: &Over,
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let is_key = |column| over.partition.contains(&Expr::Column(column));
        // A condition could tell apart the spellings within one partition.
        let held = demand.hold_back(|at| is_key(at) && copies::is_plain(input, at, self.catalog));
        demand.rename(|column| is_key(column).then_some(column));
        demand.columns.retain(|column| *column < input.width());
        let Demand { filters, columns, probe, .. } = demand;
        let below = Demand { filters, columns, probe, ..Demand::default() };
        let (below, order) = (below.reading(over.expressions()), over.whole_order());
        let sorted = match order.is_empty() {
            true => self.plan(input, below)?,
            false => self.sort(rel, input, &order, below)?,
        };
        let plan = sorted.under(rel, |input| PlanNode::Window { input, over: over.clone() });
        Ok(self.filtered(plan.unordered(), held))
    }
}
