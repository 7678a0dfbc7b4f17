//! Plans the queries whose rows get locked: `FOR UPDATE` and its kin, and the targets of writes.
//!
//! Invariant: each can [recheck](super::recheck) its rows.

use tributary_schema::{Rel, RowLock};
use tributary_value::SqlResult;

use super::ties::Rerun;
use super::{Demand, Plan, PlanNode, Planner, Recheck, Traits, sorts};
use crate::scalar::{conjoin, is_correlated};

/// For the rows that other workers have, or have just finished with.
const SPARE_ROWS: usize = 32;

/// Locks rows as they are asked for. See [`Rel::Lock`].
pub(crate) struct Lock {
    pub input: Plan,
    /// The same for only so many of its first rows, which are nearly always enough. There is none if they need no sort.
    pub head: Option<(Plan, usize)>,
    /// Over the rows of `input`.
    pub locks: Vec<RowLock>,
    pub recheck: Recheck,
    /// How many rows will be taken, if that is known.
    pub rows: Option<usize>,
}

impl Planner<'_> {
    pub(super) fn target(&mut self, rel: &Rel) -> SqlResult<(Plan, Recheck)> {
        self.for_recheck(rel.clone(), &[0], |planner, rel, recheck| {
            let mut plan = planner.plan(rel, Demand::all(rel))?;
            planner.keep_choices(&mut plan, Rerun::AboveSources);
            Ok((plan, recheck))
        })
    }

    /// As in PostgreSQL, a condition of the query around it spares rows their locks.
    pub(super) fn lock(
        &mut self,
        input: &Rel,
        locks: &[RowLock],
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let mut held = demand.hold_back(|_| true);
        held.extend(demand.filters.extract_if(.., |filter| is_correlated(filter)));
        let source = match conjoin(std::mem::take(&mut demand.filters)) {
            Some(condition) => Rel::Filter { input: Box::new(input.clone()), condition },
            None => input.clone(),
        };
        // A sort above it takes every row.
        let rows = demand.rows.filter(|_| held.is_empty() && demand.order.is_empty());
        demand.rows = rows.into_iter().chain(demand.fewest).min();
        let scans = Vec::from_iter(locks.iter().map(|lock| lock.scan));
        let plan = self.for_recheck(source, &scans, |planner, source, recheck| {
            planner.lock_widened(source, (locks.to_vec(), recheck), demand.reading(&held))
        })?;
        Ok(self.filtered(plan, held))
    }

    fn lock_widened(
        &mut self,
        source: &Rel,
        (mut locks, recheck): (Vec<RowLock>, Recheck),
        Demand { columns, probe, rows, .. }: Demand,
    ) -> SqlResult<Plan> {
        locks.iter_mut().flat_map(|lock| &mut lock.key).for_each(|at| *at = recheck.places[*at]);
        let columns = columns.into_iter().map(|at| recheck.places[at]);
        let columns = columns.chain(locks.iter().flat_map(|lock| lock.key.clone())).collect();
        let mut below = Demand { columns, probe, ..Demand::default() };
        below.rename(|at| Some(recheck.places[at]));
        let first_rows = rows.filter(|_| sorts(source) && !source.is_volatile());
        if first_rows.is_some() {
            self.copies.add_of_subqueries_in(source, &mut self.slots);
        }
        let (mut input, mut head) = (self.plan(source, below.clone())?, None);
        let carried = recheck.columns(&input);
        if !carried.is_subset(&below.columns) {
            below.columns.extend(carried);
            input = self.plan(source, below.clone())?;
        }
        if let Some(rows) = first_rows.filter(|_| !input.is_probed()) {
            let rows = rows.saturating_add(SPARE_ROWS);
            match self.plan(source, Demand { rows: Some(rows), ..below })? {
                // Only a sort drops the rows that were not asked for.
                first if !first.sorts() => input = first,
                first if first.chooses_in_a_source() => {}
                first => head = Some((first, rows)),
            }
        }
        self.keep_choices(&mut input, Rerun::AboveSources);
        let traits = Traits { ordered: false, ..input.traits };
        Ok(Plan {
            node: PlanNode::Lock(Box::new(Lock { input, head, locks, recheck, rows })),
            traits,
        })
    }
}
