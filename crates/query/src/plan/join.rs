//! Plans a join: which side drives, and whether its rows become lookups in the other.

use tributary_schema::{JoinKind, Rel};
use tributary_value::{AmbientCall, Comparison, Expr, Function, SqlResult};

use super::ties::Rerun;
use super::{Demand, Join, Plan, PlanNode, Planner, Traits, bare_column, equality, sorts, varies};
use crate::bisect::bisected;
use crate::scalar::conjoin;

/// One input of a join, with the part of the join's demand that it can meet alone.
struct Side<'a> {
    rel: &'a Rel,
    demand: Demand,
    keys: Vec<Expr>,
    /// Whether its key is an array, in which the other's is to be found.
    has_list: bool,
}

impl<'a> Side<'a> {
    /// `rel` has the columns of the join from `start`.
    fn new(rel: &'a Rel, start: usize, join: &Demand, filters: &[Expr], keys: &[Expr]) -> Self {
        let own = |column: usize| column.checked_sub(start).filter(|own| *own < rel.width());
        let shift = |expr: &Expr| expr.clone().map_columns(|column| column - start);
        let keys: Vec<Expr> = keys.iter().map(shift).collect();
        let mut demand = Demand {
            filters: filters.iter().map(shift).collect(),
            columns: join.columns.iter().copied().filter_map(own).collect(),
            // A join may drop rows, so a sort below it must keep them all.
            rows: join.rows.filter(|_| !sorts(rel)),
            fewest: join.fewest,
            order: join.order.clone(),
            stops_early: join.stops_early,
            probe: join.probe.clone(),
            ..Demand::default()
        };
        demand.rename(own);
        Self { rel, demand: demand.reading(&keys), keys, has_list: false }
    }

    /// What its rows can be found by, given the other side's keys.
    fn sought_by(&self) -> &[Expr] {
        if self.has_list { &[] } else { &self.keys }
    }

    /// What is wanted of it when the other side drives.
    fn driven(&self) -> Demand {
        let probe = self.sought_by().iter().map(bare_column).collect();
        Demand { probe, order: Vec::new(), rows: None, fewest: None, ..self.demand.clone() }
    }
}

/// Takes out an `x = ANY(array)` between the sides of a join whose left one has this `width`. Gives each side's
/// part, and whether the array is the left one's. Neither can fail, so it does not matter which rows they meet.
fn take_membership(on: &mut Vec<Expr>, width: usize) -> Option<((Expr, Expr), bool)> {
    let is_safe = |part: &Expr| part.is_total() && part.is_deterministic();
    let is_left = |part: &Expr| {
        let is_safe = match part {
            // A statement looks at the locks only once.
            Expr::Call(Function::Ambient(AmbientCall::BlockingPids), args) => is_safe(&args[0]),
            _ => is_safe(part),
        };
        let columns = Some(part.columns()).filter(|_| is_safe)?;
        let (first, last) = (*columns.first()? < width, *columns.last()? < width);
        (first == last).then_some(first)
    };
    let (at, found) = on.iter().enumerate().find_map(|(at, filter)| {
        let Expr::Any(Comparison::Eq, value, list) = filter else { return None };
        let (value, list) = (Expr::clone(value), Expr::clone(list));
        match (is_left(&value)?, is_left(&list)?) {
            (true, false) => Some((at, ((value, list), false))),
            (false, true) => Some((at, ((list, value), true))),
            _ => None,
        }
    })?;
    on.remove(at);
    Some(found)
}

impl Planner<'_> {
    pub(super) fn join(
        &mut self,
        kind: JoinKind,
        [left, right]: [&Rel; 2],
        mut on: Vec<Expr>,
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let width = left.width();
        let on_left = |e: &Expr| e.is_deterministic() && e.columns().iter().all(|c| *c < width);
        let on_right = |e: &Expr| e.is_deterministic() && e.columns().iter().all(|c| *c >= width);
        let mut above = std::mem::take(&mut demand.filters);
        let left_filters: Vec<Expr> = match kind {
            JoinKind::Inner => {
                on.append(&mut above);
                on.extract_if(.., |filter| on_left(filter)).collect()
            }
            JoinKind::Left => above.extract_if(.., |filter| on_left(filter)).collect(),
        };
        let right_filters: Vec<Expr> = on.extract_if(.., |filter| on_right(filter)).collect();
        let correlated = on.iter().any(varies);
        let mut keys = (Vec::new(), Vec::new());
        on.retain(|filter| {
            let pair = equality(filter, on_left, on_right);
            let is_key = pair.is_some();
            keys.extend(pair);
            !is_key
        });
        let listed = keys.0.is_empty().then(|| take_membership(&mut on, width)).flatten();
        let list_is_left = listed.as_ref().map(|it| it.1);
        keys.extend(listed.map(|it| it.0));

        let demand = demand.reading(on.iter().chain(&above));
        let padding = (kind == JoinKind::Left).then(|| right.width());
        let mut left = Side::new(left, 0, &demand, &left_filters, &keys.0);
        let mut right = Side::new(right, width, &demand, &right_filters, &keys.1);
        (left.has_list, right.has_list) = (list_is_left == Some(true), list_is_left == Some(false));
        let (driver, other, swapped) = self.choose_driver(kind, &left, &right)?;
        let reads_once = if swapped { left.rel } else { right.rel }.is_volatile();
        let (driver_keys, other_keys) =
            if swapped { (right.keys, left.keys) } else { (left.keys, right.keys) };
        let correlated = correlated || driver.traits.correlated || other.traits.correlated;
        let narrow = driver.traits.narrow && other.traits.narrow;
        let traits = Traits { correlated, narrow, ..driver.traits };
        let (condition, keeps_order) = (conjoin(on).map(bisected), traits.ordered);
        let join = Join {
            driver,
            other,
            driver_keys,
            other_keys,
            by_element: list_is_left.is_some(),
            swapped,
            padding,
            condition,
            keeps_order,
            reads_once,
            is_steady: self.is_steady && !keeps_order,
        };
        Ok(self.filtered(Plan { node: PlanNode::Join(Box::new(join)), traits }, above))
    }

    /// The left side drives, unless that takes a scan and the right side does not. In a join that is run again and
    /// again, a side that stays the same is better kept and looked up in.
    fn choose_driver(
        &mut self,
        kind: JoinKind,
        left: &Side,
        right: &Side,
    ) -> SqlResult<(Plan, Plan, bool)> {
        let driver = self.plan(left.rel, left.demand.clone())?;
        let Traits { narrow, correlated, ordered, probed } = driver.traits;
        let is_same =
            self.depth > 0 && !(correlated || ordered || probed || left.sought_by().is_empty());
        let is_few = narrow && !(is_same && driver.reads().is_empty());
        if kind == JoinKind::Inner && !is_few && self.alternatives > 0 {
            self.alternatives -= 1;
            let rival = self.plan(right.rel, right.demand.clone())?;
            let reads_less = !narrow && (rival.traits.narrow || driver.scans() && !rival.scans());
            if reads_less || is_same && rival.traits.correlated && rival.traits.narrow >= narrow {
                return self
                    .pair((right, rival), left)
                    .map(|(driver, other)| (driver, other, true));
            }
        }
        self.pair((left, driver), right).map(|(driver, other)| (driver, other, false))
    }

    /// The plans of both sides. Without a probe the driver is read in large blocks, so it cannot stop early.
    fn pair(&mut self, (side, mut driver): (&Side, Plan), other: &Side) -> SqlResult<(Plan, Plan)> {
        let other = self.driven(other)?;
        if !other.is_probed() && driver.traits.ordered && !driver.traits.narrow {
            let demand = Demand { order: Vec::new(), rows: None, ..side.demand.clone() };
            driver = self.plan(side.rel, demand)?;
        }
        Ok((driver, other))
    }

    /// It is run again for each block of the driver's rows, unless it is volatile.
    fn driven(&mut self, side: &Side) -> SqlResult<Plan> {
        let mut plan = self.plan(side.rel, side.driven())?;
        if !side.rel.is_volatile() {
            self.keep_choices(&mut plan, Rerun::Whole);
        }
        Ok(self.shared_side(plan, side.sought_by()))
    }
}
