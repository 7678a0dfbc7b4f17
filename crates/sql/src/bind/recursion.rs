//! A query of `WITH RECURSIVE`. Its step is bound one level deeper, where its name means [`Rel::Working`].
//!
//! Invariant: as in PostgreSQL, a step names its query once, and not where rows could be lost by it.

use tributary_schema::Rel;
use tributary_value::{Expr, SqlResult};

use super::from::Named;
use super::scope::{Clause, Scope};
use super::select::Selection;
use super::types::{check_equality, check_not_jsonb, common};
use super::with::State;
use super::{Binder, check_depth};
use crate::ast::{N, Node, pg, required};
use crate::error::{bail, refuse};
use crate::reference::reference;

impl Binder<'_> {
    /// The query's entry is `at`.
    pub(super) fn recursion(
        &mut self,
        at: usize,
        alias: &pg::Alias,
        query: &pg::SelectStmt,
    ) -> SqlResult<Named> {
        if query.op() == pg::SetOperation::SetopUnion {
            let counts = self.counts();
            match self.with(query.with_clause.as_ref(), |it| it.terms(at, alias, query))? {
                Some(recursion) => return Ok(recursion),
                None => self.restore(counts),
            }
            self.ctes[at].state = State::Started;
        }
        self.subquery_rows(query)
    }

    /// Binds a part of a query. If it is such a `place`, no step that it is in may name its query there.
    pub(super) fn barring_steps<T>(
        &mut self,
        place: Option<&str>,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let Some(place) = place else { return bind(self) };
        let steps = self.ctes.iter().enumerate();
        let steps = steps.filter(|(_, cte)| matches!(cte.state, State::Recursing(_)));
        let before = Vec::from_iter(steps.map(|(at, cte)| (at, cte.uses)));
        let bound = bind(self)?;
        match before.into_iter().find(|(at, uses)| self.ctes[*at].uses > *uses) {
            Some((at, _)) => misplaced(&self.ctes[at].name, place),
            None => Ok(bound),
        }
    }

    /// For an `item` in the `FROM` of a query that has aggregates.
    pub(super) fn check_aggregated(&self, item: &Node) -> SqlResult<()> {
        match &item.node {
            Some(N::JoinExpr(join)) => {
                join.larg.iter().chain(&join.rarg).try_for_each(|side| self.check_aggregated(side))
            }
            Some(N::RangeVar(name)) => match self.cte_named(name).map(|at| &self.ctes[at].state) {
                Some(State::Recursing(_)) => misplaced(&name.relname, "an aggregate"),
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// `None` if the second term does not name the query, whose entry is `at`.
    fn terms(
        &mut self,
        at: usize,
        alias: &pg::Alias,
        query: &pg::SelectStmt,
    ) -> SqlResult<Option<Named>> {
        let name = &alias.aliasname;
        let Named { rel: first, scope } = self.subquery_rows(required(&query.larg)?)?;
        let row: Vec<Expr> = (0..first.width()).map(|column| reference(1, column)).collect();
        let working =
            Named { rel: Rel::Working { row }, scope: scope.clone().aliased(Some(alias))? };
        self.ctes[at].state = State::Recursing(working);
        self.ctes[at].levels = self.levels.len() + 1;
        let bind = |binder: &mut Self| binder.select(required(&query.rarg)?);
        let (mut step, _) = self.within(Scope::default(), Clause::scalar("FROM"), bind)?;
        match self.ctes[at].uses {
            0 => return Ok(None),
            1 => {}
            _ => bail!(
                INVALID_RECURSION,
                "recursive reference to query \"{name}\" must not appear more than once"
            ),
        }
        refuse(&[
            (!query.sort_clause.is_empty(), "ORDER BY in a recursive query"),
            (
                query.limit_count.is_some() || query.limit_offset.is_some(),
                "LIMIT or OFFSET in a recursive query",
            ),
            (
                !query.locking_clause.is_empty() || step.input.locks_rows(),
                "FOR UPDATE in a recursive query",
            ),
            (first.width() == 0, "UNION of no columns"),
        ])?;
        self.fit_step(&mut step, &scope, name, !query.all)?;
        let rel = Rel::Recursive {
            first: Box::new(first),
            step: Box::new(step.into_rel()),
            distinct: !query.all,
        };
        check_depth(&rel)?;
        Ok(Some(Named { rel, scope }))
    }

    /// The first term alone decides the types.
    fn fit_step(
        &mut self,
        step: &mut Selection,
        first: &Scope,
        name: &str,
        distinct: bool,
    ) -> SqlResult<()> {
        if first.columns.len() != step.outputs.len() {
            bail!(SYNTAX_ERROR, "each UNION query must have the same number of columns");
        }
        for ((first, next), number) in first.columns.iter().zip(&mut step.outputs).zip(1..) {
            let (own, (ty, modifier)) =
                (first.value.ty, common("UNION", [&first.value, &next.value].into_iter())?);
            if (ty, modifier) != (own, first.value.modifier) {
                bail!(
                    DATATYPE_MISMATCH,
                    "recursive query \"{name}\" column {number} has type {own} in non-recursive term but type {ty} overall"
                );
            }
            self.coerce_in_place(&mut next.value, ty)?;
            if distinct {
                check_equality(ty)?;
                check_not_jsonb(ty, "a recursive UNION")?;
            }
        }
        Ok(())
    }
}

fn misplaced<T>(name: &str, place: &str) -> SqlResult<T> {
    bail!(
        INVALID_RECURSION,
        "recursive reference to query \"{name}\" must not appear within {place}"
    )
}
