//! Has a `setval` in a subquery of a condition, an aggregate or a sort key made only where it is reached.
//!
//! A `setval` outlasts its statement's failure, so it shows whether its subquery ran before the error. Such
//! expressions therefore become columns of a projection that [is in order](Rel::is_in_order), and their clause
//! reads those columns.
//!
//! Invariant: a clause that has no such subquery is bound as if this module did not exist.

use tributary_schema::{Aggregate, Rel};
use tributary_value::{AmbientCall, Expr, SqlResult};

use super::effects::Touched;
use super::subquery::{APPENDED, Stage, is_not_true};
use super::{Binder, check_depth};
use crate::build;
use crate::reference::correlated_columns;

impl Binder<'_> {
    /// Whether `expr` needs a subquery that calls `setval`, and that `stage` lacks so far.
    pub(super) fn sets_in_subquery(&mut self, stage: &Stage, expr: &Expr) -> bool {
        self.effects_of(expr).into_iter().any(|at| {
            !stage.placed.contains_key(&(APPENDED + at))
                && self.level().appended[at].query.calls(|call| call == AmbientCall::SetVal)
        })
    }

    /// PostgreSQL's plan may have another order than the written one, so that must not show.
    pub(super) fn check_unordered<'e>(
        &mut self,
        stage: &Stage,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> SqlResult<()> {
        let mut unordered = Stage { placed: stage.placed.clone(), ..Stage::new(build::unit()) };
        exprs.into_iter().try_for_each(|expr| self.check_overtaking(&mut unordered, expr))
    }

    /// Appends `exprs` to the rows of `stage`, evaluated in turn, and makes them those columns.
    pub(super) fn append_in_order<'e>(
        &mut self,
        stage: &mut Stage,
        exprs: impl IntoIterator<Item = &'e mut Expr>,
    ) -> SqlResult<()> {
        // A literal or a parameter stays where it is, since it may have no type yet.
        let is_computed = |it: &&mut Expr| !matches!(it, Expr::Const(_) | Expr::Param(_));
        let mut computed = Vec::from_iter(exprs.into_iter().filter(is_computed));
        let (width, placed) = (stage.rel.width(), stage.placed.clone());
        let mut row = Vec::from_iter((0..width).map(Expr::Column));
        for expr in &mut computed {
            row.push(std::mem::replace(*expr, Expr::Column(row.len())));
        }
        if !self.place_in_order(stage, &mut Vec::from_iter(&mut row))? {
            row.iter_mut().try_for_each(|expr| self.place(stage, expr))?;
            stage.wrap(|input| build::project(input, row));
        }
        (stage.placed, stage.touched) = (placed, Touched::default());
        check_depth(&stage.rel)
    }

    /// Conjuncts that come before the `setval`, or cannot fail, stay where an index or a join can use them.
    /// PostgreSQL tests a subquery that runs for each row after all that have none.
    pub(super) fn reach_condition(
        &mut self,
        stage: &mut Stage,
        condition: Expr,
    ) -> SqlResult<Expr> {
        if !self.sets_in_subquery(stage, &condition) {
            return Ok(condition);
        }
        self.check_unordered(stage, [&condition])?;
        let reads_row = self
            .effects_of(&condition)
            .into_iter()
            .any(|at| !correlated_columns(&self.level().appended[at].query).is_empty());
        let (mut first, mut rest) = (Vec::new(), Vec::new());
        for term in condition.into_conjuncts() {
            let is_plain = self.subqueries_of(&term).is_empty();
            let is_first = is_plain && (rest.is_empty() || reads_row || term.is_total());
            if is_first { first.push(term) } else { rest.push(term) }
        }
        if !first.is_empty() {
            self.place_filter(stage, Expr::all(first))?;
        }
        // Unlike `AND`, this stops at a null, as a filter does.
        let arms = rest.into_iter().map(|term| (is_not_true(term), Expr::FALSE));
        let mut rest = Expr::Case { arms: arms.collect(), otherwise: Box::new(Expr::TRUE) };
        self.append_in_order(stage, [&mut rest])?;
        Ok(rest)
    }

    /// For the groups and arguments of `rel`, an aggregation of `stage`.
    pub(super) fn reach_aggregates(&mut self, stage: &mut Stage, rel: &mut Rel) -> SqlResult<()> {
        if !rel.expressions().into_iter().any(|expr| self.sets_in_subquery(stage, expr)) {
            return Ok(());
        }
        self.check_unordered(stage, rel.expressions())?;
        let Rel::Aggregate { groups, aggregates, .. } = rel else { return Ok(()) };
        let mut due = Vec::from_iter(groups);
        for Aggregate { argument, filter, order, .. } in aggregates {
            // A filter becomes a column first, since each of the values reads it.
            if let Some(filter) = filter {
                let earlier = due.drain(..).map(|it| &mut *it);
                self.append_in_order(stage, earlier.chain([&mut *filter]))?;
            }
            for value in std::iter::once(argument).chain(order.iter_mut().map(|it| &mut it.expr)) {
                if let Some(filter) = filter.clone().filter(|_| value.as_const().is_none()) {
                    let arms = vec![(filter, std::mem::replace(value, Expr::NULL))];
                    *value = Expr::Case { arms, otherwise: Box::new(Expr::NULL) };
                }
                due.push(value);
            }
        }
        self.append_in_order(stage, due)
    }

    /// Expands the set-returning functions of `expr`, so that what is left of it can be put in order.
    pub(super) fn expand_sets(&mut self, stage: &mut Stage, expr: &Expr) -> SqlResult<()> {
        for column in expr.columns() {
            let appended =
                column.checked_sub(APPENDED).and_then(|at| self.level().appended.get(at));
            if appended.is_some_and(|it| it.kind.is_none()) {
                self.place(stage, &mut Expr::Column(column))?;
            }
        }
        stage.touched = Touched::default();
        Ok(())
    }
}
