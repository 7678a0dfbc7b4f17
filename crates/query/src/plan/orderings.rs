//! The orders in which a table's indexes can be read.
//!
//! Invariant: an ordering with a source may be read at the statement's epoch.

use tributary_schema::{Aggregate, AggregateFunction, Index, Ordering, Rel, Table};
use tributary_value::{Direction, Expr, SqlResult, Value};

use super::{Demand, IndexOrder, Plan, PlanNode, Planner};

impl Planner<'_> {
    /// Those that are stored, and then those that it [supposes](Planner::supposes).
    pub(super) fn orderings(&self, table: &Table, demand: &Demand) -> Vec<IndexOrder> {
        let stored = |Index { name, columns, source }: &Index| {
            let ordering = Ordering::of(&self.catalog.sources.get(source)?.definition)?;
            let (name, columns) = (name.clone(), columns.clone());
            Some(IndexOrder { table: table.id, name, columns, ordering, source: Some(*source) })
        };
        let mut all = Vec::from_iter(table.indexes.iter().filter_map(stored));
        if self.supposes
            && !(demand.filters.is_empty() && demand.order.is_empty() && demand.probe.is_empty())
        {
            // What is still being built may be just what is needed.
            let is_built = |name: &String| {
                table.indexes.iter().all(|it| it.name != *name || (self.published)(it.source))
            };
            for (name, columns) in table.orderable().filter(|(name, _)| is_built(name)) {
                let keyed = (*columns != table.key).then_some(Some(columns[0]));
                all.extend(keyed.into_iter().chain([None]).map(|key| {
                    let ordering = self.suiting(table, columns, key, demand);
                    let (name, columns) = (name.clone(), columns.clone());
                    IndexOrder { table: table.id, name, columns, ordering, source: None }
                }));
            }
        }
        all.retain(|it| it.source.is_none_or(self.published));
        all
    }

    /// `columns` in the demanded directions. Any other goes the way of the one before it, as a query that
    /// also broke its ties would most likely have it.
    fn suiting(
        &self,
        table: &Table,
        columns: &[usize],
        key: Option<usize>,
        demand: &Demand,
    ) -> Ordering {
        let rest = columns.iter().skip(key.iter().len()).map(|it| (*it, Direction::ASCENDING));
        let (mut ordering, mut last) = (Ordering::new(table, key, rest), Direction::ASCENDING);
        for element in ordering.order.iter_mut().filter(|it| demand.varies(it.0)) {
            let wanted = demand.order.iter().find(|it| it.0 == element.0);
            *element = self.plainly(table, *wanted.unwrap_or(&(element.0, last)), demand);
            last = if element.1.descending { Direction::DESCENDING } else { Direction::ASCENDING };
        }
        ordering
    }

    /// Just the rows of `input` that decide `aggregates`, if those are all `min` or `max` and each has an order to read.
    pub(super) fn extremes(
        &mut self,
        input: &Rel,
        aggregates: &[Aggregate],
        demand: &Demand,
    ) -> SqlResult<Option<Plan>> {
        let table = if let Rel::Filter { input, .. } = input { input } else { input };
        let mut inputs = Vec::new();
        for Aggregate { function, argument, filter, .. } in aggregates {
            let (Rel::Table { .. }, Expr::Column(column), None) = (table, argument, filter) else {
                return Ok(None);
            };
            let way = match function {
                AggregateFunction::Min => Direction::ASCENDING,
                AggregateFunction::Max => Direction::DESCENDING,
                _ => return Ok(None),
            };
            let filters = vec![Expr::Not(Expr::IsNull(argument.clone().into()).into())];
            let (order, rows) = (vec![(*column, way)], Some(1));
            let read = self.plan(
                input,
                Demand { filters, order, rows, stops_early: true, ..demand.clone() },
            )?;
            if !read.traits.ordered || !matches!(read.node, PlanNode::Read(_)) {
                return Ok(None);
            }
            let limit = Some(Expr::Const(Value::Int(1)));
            inputs.push(read.under(table, |input| PlanNode::Limit { input, limit, offset: None }));
        }
        Ok(if inputs.len() > 1 { Some(Plan::union(inputs)) } else { inputs.pop() })
    }
}
