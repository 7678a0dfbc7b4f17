//! Lets a subquery's answers drive the lookups of the rows that it tests.
//!
//! `id IN (SELECT …)` and `id = (SELECT …)` run for each input row, so on their own they scan the
//! input. If the values that can pass are known beforehand, they become the input's probe instead.
//! The subquery still runs afterwards, so the seed need only be a superset.

use tributary_schema::{Rel, SubqueryKind};
use tributary_value::{Expr, SqlResult};

use super::{Demand, Plan, PlanNode, Planner, Traits, bare_column, equality};
use crate::scalar::{conjuncts, outer_references};

/// The values, one for each row of `rows`, among which an input row must have its `column`.
pub(super) struct Seed {
    column: usize,
    /// It stands where the subquery does, but does not refer to the input row.
    rows: Rel,
}

impl Seed {
    /// `filters` are over input rows with the subquery's answer appended as column `answer`.
    pub fn find(kind: SubqueryKind, query: &Rel, answer: usize, filters: &[Expr]) -> Option<Self> {
        let seed = match kind {
            SubqueryKind::Exists if filters.contains(&Expr::Column(answer)) => {
                Self::of_exists(query)
            }
            SubqueryKind::Exists => None,
            SubqueryKind::Scalar => {
                let is_input =
                    |side: &Expr| bare_column(side).is_some_and(|column| column < answer);
                let is_answer = |side: &Expr| *side == Expr::Column(answer);
                let (input, _) = filters.iter().find_map(|f| equality(f, is_input, is_answer))?;
                Some(Self { column: bare_column(&input)?, rows: query.clone() })
            }
        }?;
        let mut independent = outer_references(&seed.rows).iter().all(|(depth, _)| *depth > 0);
        seed.rows.each_expression(0, &mut |expr, _| independent &= expr.is_deterministic());
        independent.then_some(seed)
    }

    fn of_exists(query: &Rel) -> Option<Self> {
        let (input, mut terms) = match query {
            Rel::Project { input, .. } => return Self::of_exists(input),
            Rel::Filter { input, condition } => (input.clone(), conjuncts(condition)),
            _ => return None,
        };
        let is_input = |side: &Expr| matches!(side, Expr::Outer { depth: 0, .. });
        let mut links = terms.iter().map(|term| equality(term, is_input, |_| true)).enumerate();
        let Some((at, Some((Expr::Outer { column, .. }, value)))) =
            links.find(|(_, it)| it.is_some())
        else {
            return None;
        };
        terms.remove(at);
        let input = Box::new(Rel::Filter { input, condition: Expr::all(terms) });
        Some(Self { column, rows: Rel::Project { input, columns: vec![value] } })
    }
}

impl Planner<'_> {
    /// Plans the input of a subquery, by way of `seed` if that saves a scan.
    pub(super) fn seeded(
        &mut self,
        input: &Rel,
        demand: Demand,
        seed: Option<Seed>,
    ) -> SqlResult<Plan> {
        let plain = self.plan(input, demand.clone())?;
        let Some(seed) = seed.filter(|_| !plain.traits.narrow && self.alternatives > 0) else {
            return Ok(plain);
        };
        self.alternatives -= 1;
        let input = self.plan(input, Demand { probe: vec![Some(seed.column)], ..demand })?;
        let values = self.plan(&seed.rows, Demand::all(&seed.rows))?;
        if !input.traits.probed || !values.traits.narrow {
            return Ok(plain);
        }
        let correlated = input.traits.correlated || values.traits.correlated;
        let traits = Traits { probed: false, correlated, ..input.traits };
        Ok(Plan {
            node: PlanNode::Seeded { values: Box::new(values), input: Box::new(input) },
            traits,
        })
    }
}
