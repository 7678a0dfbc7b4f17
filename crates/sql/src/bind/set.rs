//! `VALUES`, `UNION`, `INTERSECT` and `EXCEPT`: rows from several places, brought to common types.

use pg_query::protobuf::SetOperation;
use tributary_schema::{Aggregate, AggregateFunction, Field, Rel};
use tributary_value::{Comparison, Expr, SqlResult, Type, Value};

use super::from::Named;
use super::scope::{Clause, Scope};
use super::subquery::{APPENDED, Stage};
use super::types::{check_equality, check_not_jsonb, common, distinct_rows};
use super::{Binder, check_list};
use crate::ast::{self, Node, pg, required};
use crate::build;
use crate::error::{bail, refuse};

impl Binder<'_> {
    pub(super) fn values(&mut self, lists: &[Node]) -> SqlResult<Named> {
        let bind = |binder: &mut Self| {
            let width = row_width(lists)?;
            let rows = lists.iter().map(|list| binder.exprs(ast::items(list)));
            let rows = rows.collect::<SqlResult<Vec<_>>>()?;
            let mut fields = Vec::new();
            for index in 0..width {
                let (ty, modifier) = common("VALUES", rows.iter().map(|row| &row[index]))?;
                fields.push(Field { name: format!("column{}", index + 1), ty, modifier });
            }
            let mut coerced = Vec::with_capacity(rows.len());
            for row in rows {
                let row = row
                    .into_iter()
                    .zip(&fields)
                    .map(|(value, field)| binder.coerce(value, field.ty));
                coerced.push(row.collect::<SqlResult<_>>()?);
            }
            Ok(Named { rel: binder.rows(coerced, width)?, scope: Scope::of_fields("", fields) })
        };
        Ok(self.within(Scope::default(), Clause::row("VALUES"), bind)?.0)
    }

    /// A bare [`Rel::Values`], unless a row has a subquery.
    pub(super) fn rows(&mut self, rows: Vec<Vec<Expr>>, width: usize) -> SqlResult<Rel> {
        if self.level().appended.is_empty() {
            return Ok(Rel::Values { rows, width });
        }
        // Of several rows that are inserted, PostgreSQL evaluates the defaults last.
        let (mut inputs, is_alone) = (Vec::new(), rows.len() == 1);
        for mut row in rows {
            let has_subquery = row.iter().flat_map(Expr::columns).any(|column| column >= APPENDED);
            if has_subquery {
                let mut stage = Stage::new(build::unit());
                // An `INSERT` has no `setval`.
                let is_ordered = is_alone || row.iter().any(|it| self.sets_in_subquery(&stage, it));
                if is_ordered && self.place_in_order(&mut stage, &mut Vec::from_iter(&mut row))? {
                    inputs.push(stage.rel);
                    continue;
                }
                row.iter_mut().try_for_each(|expr| self.place(&mut stage, expr))?;
                inputs.push(build::project(stage.rel, row));
            } else if let Some(Rel::Values { rows, .. }) = inputs.last_mut() {
                rows.push(row);
            } else {
                inputs.push(Rel::Values { rows: vec![row], width });
            }
        }
        Ok(if inputs.len() == 1 { inputs.remove(0) } else { Rel::Union { inputs } })
    }

    pub(super) fn set_operation(&mut self, select: &pg::SelectStmt) -> SqlResult<Named> {
        let name = match select.op() {
            SetOperation::SetopIntersect => "INTERSECT",
            SetOperation::SetopExcept => "EXCEPT",
            _ => "UNION",
        };
        refuse(&[
            (select.all && name != "UNION", &format!("{name} ALL")),
            (!select.locking_clause.is_empty(), &format!("FOR UPDATE with {name}")),
        ])?;
        let mut left = self.select(required(&select.larg)?)?;
        let subtracted = (name == "EXCEPT").then_some(name);
        let mut right = self.barring_steps(subtracted, |it| it.select(required(&select.rarg)?))?;
        if left.outputs.len() != right.outputs.len() {
            bail!(SYNTAX_ERROR, "each {name} query must have the same number of columns");
        }
        refuse(&[(left.outputs.is_empty(), &format!("{name} of no columns"))])?;
        let mut fields = Vec::new();
        for (first, second) in left.outputs.iter_mut().zip(&mut right.outputs) {
            let (ty, modifier) = common(name, [&first.value, &second.value].into_iter())?;
            self.coerce_in_place(&mut first.value, ty)?;
            self.coerce_in_place(&mut second.value, ty)?;
            if !select.all {
                check_equality(ty)?;
            }
            if name != "UNION" {
                check_not_jsonb(ty, name)?;
            }
            fields.push(Field { name: first.name.clone(), ty, modifier });
        }
        let (left, right) = (left.into_rel(), right.into_rel());
        let rel = match name {
            "UNION" if select.all => union(left, right),
            "UNION" => {
                let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
                distinct_rows(union(left, right), build::columns(0..types.len()), &types)?
            }
            _ => by_membership(left, right, name == "INTERSECT"),
        };
        Ok(Named { rel, scope: Scope::of_fields("", fields) })
    }
}

/// The length that all of these lists have.
pub(super) fn row_width(lists: &[Node]) -> SqlResult<usize> {
    let width = lists.first().map_or(0, |list| ast::items(list).len());
    check_list(width)?;
    if lists.iter().any(|list| ast::items(list).len() != width) {
        bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
    Ok(width)
}

/// A chain of `UNION ALL` becomes one operator.
fn union(left: Rel, right: Rel) -> Rel {
    let flatten = |side| match side {
        Rel::Project { input, columns } if columns == build::columns(0..input.width()) => {
            match *input {
                Rel::Union { inputs } => inputs,
                other => vec![build::project(other, columns)],
            }
        }
        other => vec![other],
    };
    Rel::Union { inputs: [left, right].into_iter().flat_map(flatten).collect() }
}

/// The distinct rows of `left` that are, or are not, in `right`: each group of their union counts
/// its rows from either side. Grouping takes nulls for equal, as these operations do.
fn by_membership(left: Rel, right: Rel, in_right: bool) -> Rel {
    let width = left.width();
    let marked = |side, marks: [Expr; 2]| {
        build::project(side, [build::columns(0..width), marks.into()].concat())
    };
    let inputs =
        vec![marked(left, [Expr::TRUE, Expr::NULL]), marked(right, [Expr::NULL, Expr::TRUE])];
    let count = |column| Aggregate {
        function: AggregateFunction::Count,
        argument: Expr::Column(column),
        argument_type: Type::Bool,
        distinct: false,
        filter: None,
        order: Vec::new(),
    };
    let counted = Rel::Aggregate {
        input: Box::new(Rel::Union { inputs }),
        groups: build::columns(0..width),
        aggregates: vec![count(width), count(width + 1)],
    };
    build::project(build::filter(counted, is_member(width, in_right)), build::columns(0..width))
}

/// Over a group of so many columns, and its two counts.
fn is_member(width: usize, in_right: bool) -> Expr {
    let has = |column, wanted| {
        let comparison = if wanted { Comparison::Gt } else { Comparison::Eq };
        Expr::compare(comparison, Expr::Column(column), Expr::Const(Value::Int(0)))
    };
    Expr::all([has(width, true), has(width + 1, in_right)])
}

/// Whether it has the rows of an `EXCEPT`. Only its form tells that, since a stored view keeps nothing else.
pub(super) fn is_difference(rel: &Rel) -> bool {
    let Rel::Filter { input, condition } = rel else { return false };
    matches!(&**input, Rel::Aggregate { input, groups, .. }
        if matches!(**input, Rel::Union { .. }) && *condition == is_member(groups.len(), false))
}
