//! A query of `WITH RECURSIVE`. Its step is bound one level deeper, where its name means [`Rel::Working`].
//!
//! Invariant: as in PostgreSQL, a step names its query once, and not where rows could be lost by it.

use tributary_schema::{JoinKind, Rel};
use tributary_value::{Expr, SqlResult};

use super::from::Named;
use super::scope::{Clause, Scope};
use super::select::{Cte, Selection};
use super::types::{check_equality, check_not_jsonb, common};
use super::{Binder, check_depth};
use crate::ast::{pg, required};
use crate::error::{bail, refuse};
use crate::reference::reference;

impl Binder<'_> {
    pub(super) fn recursion(
        &mut self,
        alias: &pg::Alias,
        query: &pg::SelectStmt,
    ) -> SqlResult<Named> {
        let (name, levels, at) = (alias.aliasname.clone(), self.levels.len() + 1, self.ctes.len());
        self.ctes.push(Cte { name, named: None, levels, is_volatile: false, uses: 0 });
        let bound = match query.op() {
            pg::SetOperation::SetopUnion => {
                self.with(query.with_clause.as_ref(), |it| it.terms(at, alias, query))
            }
            _ => Ok(None),
        };
        let bound = bound.and_then(|it| it.map_or_else(|| self.subquery_rows(query), Ok));
        self.ctes.truncate(at);
        bound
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
        self.ctes[at].named =
            Some(Named { rel: Rel::Working { row }, scope: scope.clone().aliased(Some(alias))? });
        let bind = |binder: &mut Self| binder.select(required(&query.rarg)?);
        let (mut step, _) = self.within(Scope::default(), Clause::scalar("FROM"), bind)?;
        match self.ctes[at].uses {
            0 => return Ok(None),
            1 => check_place(&step.input, 1, name)?,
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
                !query.locking_clause.is_empty()
                    || step.input.any(&|it| matches!(it, Rel::Lock { .. })),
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

/// `rel` is so many levels inside the recursion.
fn check_place(rel: &Rel, level: usize, name: &str) -> SqlResult<()> {
    let names_it = |rel: &Rel, level: usize| {
        let mut is_named = false;
        rel.each_expression(level, &mut |expr, level| is_named |= *expr == reference(level, 0));
        is_named
    };
    let place = match rel {
        Rel::Subquery { query, .. } if names_it(query, level + 1) => "a subquery",
        Rel::Join { kind: JoinKind::Left, right, lateral, .. }
            if names_it(right, level + usize::from(*lateral)) =>
        {
            "an outer join"
        }
        Rel::Aggregate { input, aggregates, .. }
            if !aggregates.is_empty() && names_it(input, level) =>
        {
            "an aggregate"
        }
        _ => {
            return rel
                .inputs()
                .into_iter()
                .try_for_each(|(it, deeper)| check_place(it, level + deeper, name));
        }
    };
    bail!(
        INVALID_RECURSION,
        "recursive reference to query \"{name}\" must not appear within {place}"
    )
}
