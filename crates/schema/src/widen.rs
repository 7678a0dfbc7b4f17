//! Carries the keys of tables up to the top of a relation.
//!
//! Invariant: the relation keeps its rows, and only gains columns.

use tributary_value::Expr;

use crate::Rel;

/// Where things are in the rows of a relation that has gained columns.
pub struct Widened {
    /// For each column that it had.
    pub places: Vec<usize>,
    /// The columns of each key, in the order in which they were found.
    pub keys: Vec<Vec<usize>>,
}

impl Widened {
    /// For the expressions that read its rows.
    fn follow<'a>(&self, expressions: impl IntoIterator<Item = &'a mut Expr>) {
        expressions.into_iter().for_each(|expr| self.follow_at(expr, 0));
    }

    /// For a query that sees its rows as outer ones.
    fn follow_within(&self, query: &mut Rel) {
        query.each_expression_mut(1, &mut |expr, level| self.follow_at(expr, level));
    }

    fn follow_at(&self, expr: &mut Expr, level: usize) {
        expr.visit_mut(&mut |node| match node {
            Expr::Column(at) if level == 0 => *at = self.places[*at],
            Expr::Outer { depth, column: at } if *depth + 1 == level => *at = self.places[*at],
            _ => {}
        });
    }
}

/// Is given each operator, and how many [scans](Rel::scans_mut) come before it. It answers with the
/// keys among that operator's columns, or with `None` to have its inputs searched.
type Finder<'a> = &'a mut dyn FnMut(&mut Rel, usize) -> Option<Vec<Vec<usize>>>;

/// Has each `Project` keep the keys that `find` names. It adds no operator, which would read the column
/// of a subquery that has failed where nothing needs it. It stops at grouping and at `UNION`.
pub fn widen(rel: &mut Rel, find: Finder) -> Widened {
    widen_after(rel, 0, find)
}

fn widen_after(rel: &mut Rel, scans: usize, find: Finder) -> Widened {
    let places = Vec::from_iter(0..rel.width());
    if let Some(keys) = find(rel, scans) {
        return Widened { places, keys };
    }
    match rel {
        Rel::Filter { input, .. } | Rel::Sort { input, .. } | Rel::Limit { input, .. } => {
            let rows = widen_after(input, scans, find);
            rows.follow(rel.expressions_mut());
            rows
        }
        Rel::Lock { input, locks } => {
            let rows = widen_after(input, scans, find);
            locks.iter_mut().flat_map(|it| &mut it.key).for_each(|at| *at = rows.places[*at]);
            rows
        }
        Rel::Project { input, columns } => {
            let mut rows = widen_after(input, scans, find);
            rows.follow(&mut *columns);
            for at in rows.keys.iter_mut().flatten() {
                let key = Expr::Column(*at);
                *at = columns.iter().position(|it| *it == key).unwrap_or(columns.len());
                columns.extend((*at == columns.len()).then_some(key));
            }
            Widened { places, keys: rows.keys }
        }
        Rel::Subquery { input, query, .. } => {
            let mut rows = widen_after(input, scans, find);
            rows.follow_within(query);
            rows.places.push(input.width());
            rows
        }
        Rel::Join { left, right, on, lateral, .. } => {
            let mut rows = widen_after(left, scans, find);
            if *lateral {
                rows.follow_within(right);
            }
            let mut more = widen_after(right, scans + left.scans_mut().len(), find);
            let middle = left.width();
            more.keys.iter_mut().flatten().for_each(|at| *at += middle);
            rows.keys.extend(more.keys);
            rows.places.extend(more.places.iter().map(|at| middle + at));
            rows.follow([on]);
            rows
        }
        _ => Widened { places, keys: Vec::new() },
    }
}
