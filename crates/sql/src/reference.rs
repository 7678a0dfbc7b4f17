//! References to columns, counted by how many rows outwards they reach: a `Column` reaches 0, and
//! an `Outer` its depth plus one. A subquery's expressions so reach 1 for the row it runs for.

use tributary_schema::Rel;
use tributary_value::Expr;

pub(crate) fn reference(reach: usize, column: usize) -> Expr {
    reach.checked_sub(1).map_or(Expr::Column(column), |depth| Expr::Outer { depth, column })
}

/// The reach and the column.
pub(crate) fn referenced(expr: &Expr) -> Option<(usize, usize)> {
    match *expr {
        Expr::Column(column) => Some((0, column)),
        Expr::Outer { depth, column } => Some((depth + 1, column)),
        _ => None,
    }
}

/// Replaces each reference with `map` of its reach and column.
pub(crate) fn rewrite(expr: &mut Expr, mut map: impl FnMut(usize, usize) -> Expr) {
    expr.visit_mut(&mut |node| {
        if let Some((reach, column)) = referenced(node) {
            *node = map(reach, column);
        }
    });
}

/// `expr` as written inside `levels` more subqueries.
pub(crate) fn lift(mut expr: Expr, levels: usize) -> Expr {
    if levels > 0 {
        rewrite(&mut expr, |reach, column| reference(reach + levels, column));
    }
    expr
}

/// Adjusts `rel` for being moved inside more subqueries, or out of ones that it does not use.
pub(crate) fn shift(rel: &mut Rel, levels: isize) {
    rel.each_expression_mut(0, &mut |expr, level| {
        rewrite(expr, |reach, column| {
            reference(
                if reach > level { reach.saturating_add_signed(levels) } else { reach },
                column,
            )
        });
    });
}

/// The columns that `query` reads of the row that it runs for.
pub(crate) fn correlated_columns(query: &Rel) -> Vec<usize> {
    let mut columns = Vec::new();
    query.each_expression(1, &mut |expr, level| {
        expr.visit(&mut |node| {
            columns.extend(referenced(node).filter(|r| r.0 == level).map(|r| r.1))
        });
    });
    columns
}

/// Whether any reference reaches out of `rel`.
pub(crate) fn reads_outer_rows(rel: &Rel) -> bool {
    let mut reads = false;
    rel.each_expression(0, &mut |expr, level| {
        reads |= expr.contains(&|node| referenced(node).is_some_and(|(reach, _)| reach > level));
    });
    reads
}

/// Takes `right`, which was bound as lateral, out of that level if it has no need of it.
pub(crate) fn keep_lateral(right: &mut Rel) -> bool {
    let lateral = !correlated_columns(right).is_empty();
    if !lateral {
        shift(right, -1);
    }
    lateral
}
