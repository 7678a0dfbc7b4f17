//! Joins. The algebra has only inner and left ones, so a right join swaps its sides, and a full
//! join is a left join together with the right rows that found no match.

use pg_query::protobuf::JoinType;
use tributary_schema::{JoinKind, Rel};
use tributary_value::{Expr, SqlResult};

use super::from::Named;
use super::scope::{Clause, Output, Scope, find};
use super::subquery::Stage;
use super::types::{Typed, common};
use super::{Binder, check_depth};
use crate::ast::{self, N, Node, pg, required};
use crate::build;
use crate::error::{bail, error, refuse};
use crate::reference::{correlated_columns, keep_lateral, lift, reference, rewrite, shift};

/// PostgreSQL's limit.
const MAX_WIDTH: usize = 32767;

/// Whether it may refer to the items before it.
fn may_be_lateral(node: &Node) -> bool {
    match &node.node {
        Some(N::RangeSubselect(derived)) => derived.lateral,
        Some(N::RangeFunction(_)) => true,
        Some(N::JoinExpr(join)) => {
            join.larg.iter().chain(&join.rarg).any(|side| may_be_lateral(side))
        }
        _ => false,
    }
}

fn checked(named: Named) -> SqlResult<Named> {
    check_depth(&named.rel)?;
    if named.rel.width() > MAX_WIDTH {
        bail!(PROGRAM_LIMIT_EXCEEDED, "joins can have at most {MAX_WIDTH} columns");
    }
    Ok(named)
}

impl Binder<'_> {
    /// The right side of a join, and whether it is lateral.
    fn right_side(
        &mut self,
        left: &Scope,
        node: &Node,
        siblings: usize,
    ) -> SqlResult<(Named, bool)> {
        if !may_be_lateral(node) {
            return Ok((self.relation(node, siblings)?, false));
        }
        let bind = |binder: &mut Self| binder.relation(node, siblings);
        let (mut right, _) = self.within(left.clone(), Clause::scalar("FROM"), bind)?;
        let lateral = keep_lateral(&mut right.rel);
        Ok((right, lateral))
    }

    /// The first so many columns are those of a table that is `written`, which `LATERAL` must not read.
    pub(super) fn cross_join(
        &mut self,
        left: Named,
        node: &Node,
        (siblings, written): (usize, usize),
    ) -> SqlResult<Named> {
        let (right, lateral) = self.right_side(&left.scope, node, siblings)?;
        if lateral && correlated_columns(&right.rel).iter().any(|column| *column < written) {
            let table = &left.scope.items[0].name;
            bail!(
                INVALID_COLUMN_REFERENCE,
                "invalid reference to FROM-clause entry for table \"{table}\""
            );
        }
        let scope = left.scope.merge(right.scope.offset(left.rel.width()))?;
        checked(Named {
            rel: build::join(JoinKind::Inner, left.rel, right.rel, Expr::TRUE, lateral),
            scope,
        })
    }

    pub(super) fn join(&mut self, join: &pg::JoinExpr, siblings: usize) -> SqlResult<Named> {
        refuse(&[(join.join_using_alias.is_some(), "an alias for USING")])?;
        let kind = join.jointype();
        let padded_by = |own| [own, JoinType::JoinFull].contains(&kind).then_some("an outer join");
        let mut left = self.barring_steps(padded_by(JoinType::JoinRight), |binder| {
            binder.relation(required(&join.larg)?, siblings)
        })?;
        let (mut right, lateral) = self.barring_steps(padded_by(JoinType::JoinLeft), |binder| {
            binder.right_side(&left.scope, required(&join.rarg)?, siblings)
        })?;
        if lateral && matches!(kind, JoinType::JoinRight | JoinType::JoinFull) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "the JOIN type must be INNER or LEFT for a LATERAL reference"
            );
        }
        if matches!(kind, JoinType::JoinLeft | JoinType::JoinFull) {
            right.scope.pad();
        }
        if matches!(kind, JoinType::JoinRight | JoinType::JoinFull) {
            left.scope.pad();
        }
        if kind == JoinType::JoinRight {
            left.scope = left.scope.offset(right.rel.width());
            std::mem::swap(&mut left.rel, &mut right.rel);
        } else {
            right.scope = right.scope.offset(left.rel.width());
        }
        let (scope, using) = self.using(join, left.scope, right.scope)?;
        let sides = Sides { left: left.rel, right: right.rel, lateral };
        let bind = |binder: &mut Self| {
            let written = join.quals.as_deref().map(|on| binder.condition(on, "JOIN/ON"));
            binder.combine(kind, sides, written.transpose()?.unwrap_or(using))
        };
        let clause = Clause::row("JOIN conditions");
        let (rel, scope) = self.without(siblings, |binder| binder.within(scope, clause, bind))?;
        if join.alias.as_ref().is_some_and(|it| !it.colnames.is_empty()) {
            self.record_positions(&scope.columns);
        }
        checked(Named { rel, scope: scope.aliased(join.alias.as_ref())? })
    }

    /// The joined scope, with the columns of `USING` or `NATURAL` merged, and their equality.
    fn using(
        &mut self,
        join: &pg::JoinExpr,
        mut left: Scope,
        mut right: Scope,
    ) -> SqlResult<(Scope, Expr)> {
        let mut names: Vec<String> =
            ast::names(&join.using_clause).into_iter().map(Into::into).collect();
        if join.is_natural {
            let shared = left
                .columns
                .iter()
                .filter(|l| !l.is_implicit() && right.columns.iter().any(|r| r.name == l.name));
            names.extend(shared.map(|column| column.name.clone()));
        }
        let (mut merged, mut equalities) = (Vec::<Output>::new(), Vec::new());
        for name in names {
            if merged.iter().any(|column| column.name == name) {
                bail!(
                    DUPLICATE_COLUMN,
                    "column name \"{name}\" appears more than once in USING clause"
                );
            }
            let (first, second) =
                (take(&mut left, &name, "left")?, take(&mut right, &name, "right")?);
            [&first, &second].into_iter().for_each(|side| self.record_use(side));
            let (ty, modifier) = common("JOIN/USING", [&first, &second].into_iter())?;
            equalities.push(self.predicate("=", first.clone(), second.clone())?);
            let is_as_is = |side: &Typed| (side.ty, side.modifier) == (ty, modifier);
            let expr = match join.jointype() {
                // The values are equal, but PostgreSQL describes the side that needs no cast.
                JoinType::JoinInner
                    if self.notes.is_some() && !is_as_is(&first) && is_as_is(&second) =>
                {
                    second.expr
                }
                JoinType::JoinRight => self.coerce(second, ty)?,
                JoinType::JoinFull => {
                    Expr::Coalesce(vec![self.coerce(first, ty)?, self.coerce(second, ty)?])
                }
                _ => self.coerce(first, ty)?,
            };
            merged.push(Output { name, value: Typed::modified(expr, ty, modifier) });
        }
        let mut scope = left.merge(right)?;
        scope.columns.splice(..0, merged);
        Ok((scope, Expr::all(equalities)))
    }

    fn combine(&mut self, kind: JoinType, sides: Sides, on: Expr) -> SqlResult<Rel> {
        let has_subquery = !self.level().appended.is_empty();
        refuse(&[(
            has_subquery && kind == JoinType::JoinFull,
            "a subquery in the condition of a FULL JOIN",
        )])?;
        match kind {
            // It needs no more than this, in which its columns are still their tables' own.
            JoinType::JoinFull if self.notes.is_some() => Ok(sides.join(JoinKind::Left, on)),
            JoinType::JoinFull => self.full_join(sides, on),
            JoinType::JoinInner if has_subquery => {
                let width = sides.left.width() + sides.right.width();
                let mut stage = Stage::new(sides.join(JoinKind::Inner, Expr::TRUE));
                self.place_filter(&mut stage, on)?;
                Ok(build::project(stage.rel, build::columns(0..width)))
            }
            JoinType::JoinInner => Ok(sides.join(JoinKind::Inner, on)),
            _ if has_subquery => self.left_join_by_filter(sides, on),
            _ => Ok(sides.join(JoinKind::Left, on)),
        }
    }

    /// A subquery cannot stand in a join, so the condition moves into a lateral right side.
    fn left_join_by_filter(&mut self, mut sides: Sides, mut on: Expr) -> SqlResult<Rel> {
        let (left_width, right_width) = (sides.left.width(), sides.right.width());
        let move_inside = |expr: &mut Expr, level: usize| {
            rewrite(expr, |reach, column| match column.checked_sub(left_width) {
                _ if reach < level => reference(reach, column),
                Some(_) if reach == level && column >= super::subquery::APPENDED => {
                    reference(reach, column)
                }
                Some(own) if reach == level => reference(reach, own),
                _ => lift(reference(reach, column), 1),
            });
        };
        move_inside(&mut on, 0);
        for appended in &mut self.level().appended {
            appended.query.each_expression_mut(1, &mut |expr, level| move_inside(expr, level));
        }
        if !sides.lateral {
            shift(&mut sides.right, 1);
        }
        let mut stage = Stage::new(sides.right);
        self.place_filter(&mut stage, on)?;
        let right = build::project(stage.rel, build::columns(0..right_width));
        Ok(build::join(JoinKind::Left, sides.left, right, Expr::TRUE, true))
    }

    fn full_join(&mut self, sides: Sides, on: Expr) -> SqlResult<Rel> {
        let again = self.repeat(&on)?;
        let rest = unmatched(self.repeat_rel(&sides.left)?, self.repeat_rel(&sides.right)?, again);
        Ok(Rel::Union { inputs: vec![sides.join(JoinKind::Left, on), rest] })
    }
}

/// The rows that a full join has beyond those of the left join.
fn unmatched(left: Rel, right: Rel, on: Expr) -> Rel {
    let (left_width, right_width) = (left.width(), right.width());
    let swap = |column: usize| column.checked_sub(left_width).unwrap_or(column + right_width);
    let marked = build::columns(0..left_width).into_iter().chain([Expr::TRUE]).collect();
    let marked = build::project(left, marked);
    let probed = build::join(JoinKind::Left, right, marked, on.map_columns(swap), false);
    let unmatched = build::filter(probed, build::is_null(Expr::Column(left_width + right_width)));
    build::project(
        unmatched,
        [vec![Expr::NULL; left_width], build::columns(0..right_width)].concat(),
    )
}

/// If `rel` is a full join, the left join within it. That says all about it: the rest only passes the same columns on.
pub(crate) fn as_full_join(rel: &Rel) -> Option<&Rel> {
    let Rel::Union { inputs } = rel else { return None };
    let [join @ Rel::Join { left, right, on, .. }, rest] = &inputs[..] else { return None };
    (*rest == unmatched(Rel::clone(left), Rel::clone(right), on.clone())).then_some(join)
}

struct Sides {
    left: Rel,
    right: Rel,
    lateral: bool,
}

impl Sides {
    fn join(self, kind: JoinKind, on: Expr) -> Rel {
        build::join(kind, self.left, self.right, on, self.lateral)
    }
}

/// Removes the column `name` from those that can be named without a qualifier.
fn take(scope: &mut Scope, name: &str, side: &str) -> SqlResult<Typed> {
    let missing = || {
        error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" specified in USING clause does not exist in {side} table"
        )
    };
    let value = find(&scope.columns, name)?.ok_or_else(missing)?.value.clone();
    scope.columns.retain(|column| column.name != name);
    Ok(value)
}
