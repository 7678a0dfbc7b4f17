//! Small operations on expressions and rows that planning, reading and writing share.

use std::collections::BTreeSet;

use tributary_schema::{Rel, Table};
use tributary_value::{Comparison, Expr, Function, Row, Value, row};

pub(crate) fn conjuncts(expr: &Expr) -> Vec<Expr> {
    expr.clone().into_conjuncts()
}

/// `None` if there is nothing to check.
pub(crate) fn conjoin(terms: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    Some(Expr::all(terms)).filter(|all| *all != Expr::TRUE)
}

pub(crate) fn is_correlated(expr: &Expr) -> bool {
    expr.contains(&|node| matches!(node, Expr::Outer { .. }))
}

/// The depth and column of each reference that escapes from `rel`.
pub(crate) fn outer_references(rel: &Rel) -> BTreeSet<(usize, usize)> {
    let mut references = BTreeSet::new();
    rel.each_expression(0, &mut |expr, level| {
        expr.visit(&mut |node| {
            if let Expr::Outer { depth, column } = node {
                references.extend(depth.checked_sub(level).map(|depth| (depth, *column)));
            }
        });
    });
    references
}

/// Holds where `column` is not distinct from `value`.
pub(crate) fn is_value(column: usize, value: &Value) -> Expr {
    match value {
        Value::Null => Expr::IsNull(Box::new(Expr::Column(column))),
        _ => Expr::compare(Comparison::Eq, Expr::Column(column), Expr::Const(value.clone())),
    }
}

fn has_spellings(table: &Table, column: usize) -> bool {
    table.columns[column].ty.has_spellings(table.columns[column].modifier)
}

/// Whether `column` can differ between two rows that have the same key.
pub(crate) fn may_change(table: &Table, column: usize) -> bool {
    !table.key.contains(&column) || has_spellings(table, column)
}

/// Holds where `column` is just `value`. To be equal is not enough: `1 mon` equals `30 days`.
pub(crate) fn is_exactly(table: &Table, column: usize, value: &Value) -> Expr {
    if value.is_null() || !has_spellings(table, column) {
        return is_value(column, value);
    }
    let spelling = Expr::Call(Function::Spelling, vec![Expr::Column(column)]);
    Expr::compare(Comparison::Eq, spelling, Expr::Const(Value::Bytes(row::encode([value]).into())))
}

pub(crate) fn pick(row: &[Value], columns: &[usize]) -> Row {
    columns.iter().map(|column| row[*column].clone()).collect()
}

/// About how much memory `row` keeps alive.
pub(crate) fn row_size(row: &[Value]) -> usize {
    size_of::<Row>() + size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>()
}
