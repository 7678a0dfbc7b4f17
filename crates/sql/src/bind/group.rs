//! Grouping: turns expressions over the rows of `FROM` into expressions over their groups.

use std::collections::BTreeSet;

use tributary_schema::Rel;
use tributary_value::{Expr, SqlResult};

use super::Binder;
use super::scope::Level;
use super::subquery::{AGGREGATES, APPENDED, Stage};
use crate::build;
use crate::error::bail;
use crate::reference::{lift, reference, referenced};

impl Binder<'_> {
    /// Aggregates `stage`, and rewrites the expressions that are evaluated `afterwards`.
    pub(super) fn group<'e>(
        &mut self,
        mut stage: Stage,
        written: Vec<Expr>,
        afterwards: impl Iterator<Item = &'e mut Expr>,
    ) -> SqlResult<Stage> {
        let aggregates = std::mem::take(&mut self.level().aggregates);
        let count = aggregates.len();
        let mut rel =
            Rel::Aggregate { input: Box::new(build::unit()), groups: written.clone(), aggregates };
        self.reach_aggregates(&mut stage, &mut rel)?;
        rel.expressions_mut().into_iter().try_for_each(|expr| self.place(&mut stage, expr))?;

        let mut grouping = Grouping { level: self.level(), groups: written, done: BTreeSet::new() };
        for expr in afterwards {
            grouping.regroup(expr, 0)?;
        }
        let (width, mut all) = (grouping.groups.len(), grouping.groups);
        if let Rel::Aggregate { input, groups, .. } = &mut rel {
            **input = stage.rel;
            self.record_determined(&all[groups.len()..]);
            groups.extend(all.drain(groups.len()..));
        }
        Ok(Stage {
            rel,
            placed: (0..count).map(|index| (AGGREGATES + index, width + index)).collect(),
            touched: Default::default(),
        })
    }
}

struct Grouping<'a> {
    level: &'a mut Level,
    /// Those that were written, then the columns that they determine.
    groups: Vec<Expr>,
    /// The subqueries that are already rewritten.
    done: BTreeSet<usize>,
}

impl Grouping<'_> {
    /// `expr` reaches the grouped row at `reach`.
    fn regroup(&mut self, expr: &mut Expr, reach: usize) -> SqlResult<()> {
        if matches!(expr, Expr::Const(_) | Expr::Param(_)) {
            return Ok(());
        }
        let is_same = |group: &Expr| {
            if reach == 0 { group == expr } else { lift(group.clone(), reach) == *expr }
        };
        if let Some(index) = self.groups.iter().position(is_same) {
            *expr = reference(reach, index);
            return Ok(());
        }
        match referenced(expr).filter(|found| found.0 == reach) {
            Some((_, AGGREGATES..)) => Ok(()),
            Some((_, column @ APPENDED..)) => self.regroup_subquery(column - APPENDED),
            Some((_, column)) => {
                self.check_determined(column)?;
                *expr = reference(reach, self.groups.len());
                self.groups.push(Expr::Column(column));
                Ok(())
            }
            None => {
                expr.children_mut().into_iter().try_for_each(|child| self.regroup(child, reach))
            }
        }
    }

    fn regroup_subquery(&mut self, index: usize) -> SqlResult<()> {
        if !self.done.insert(index) {
            return Ok(());
        }
        let mut query = std::mem::replace(&mut self.level.appended[index].query, build::unit());
        let mut outcome = Ok(());
        query.each_expression_mut(1, &mut |expr, reach| {
            if outcome.is_ok() {
                outcome = self.regroup(expr, reach);
            }
        });
        self.level.appended[index].query = query;
        outcome
    }

    /// A column may stay ungrouped if the whole primary key of its table is grouped.
    fn check_determined(&self, column: usize) -> SqlResult<()> {
        let mut name = String::new();
        for item in &self.level.scope.items {
            let Some(found) = item.columns.iter().find(|c| c.value.expr == Expr::Column(column))
            else {
                continue;
            };
            let is_grouped = |part: &usize| self.groups.contains(&Expr::Column(*part));
            if item.key.as_ref().is_some_and(|key| key.iter().all(is_grouped)) {
                return Ok(());
            }
            name = format!("{}.{}", item.name, found.name);
        }
        bail!(
            GROUPING_ERROR,
            "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
        )
    }
}
