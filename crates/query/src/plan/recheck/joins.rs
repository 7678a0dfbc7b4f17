//! Which rows PostgreSQL holds on to for a recheck: those of the tables and the opaque subqueries that are left in
//! its `FROM`, once it has merged plain subqueries into that, and made joins of `IN`, `EXISTS` and `NOT EXISTS`.

use std::collections::BTreeSet;

use tributary_schema::{Rel, SubqueryKind};
use tributary_value::{Expr, Value};

use crate::plan::copies::chooses_rows;
use crate::plan::equality;
use crate::scalar::{conjuncts, is_correlated, outer_references};

/// An `IN` or `EXISTS` that is a join. A changed row has to keep the match that it had.
pub(crate) struct Link {
    /// Those of its outer row that it reads. The rest is over a row of just these.
    pub columns: Vec<usize>,
    /// What the match has to equal.
    pub equal: Vec<Expr>,
    /// What it is tested against in other ways.
    pub compared: Vec<Expr>,
    /// The rows that it looks among, and its test, if another evaluation would find the same matches.
    pub search: Option<(Rel, Expr)>,
}

impl Link {
    fn new(query: &Rel, (rows, test): (&Rel, &Expr)) -> Self {
        let columns = own_row_in(query);
        let place = |column| columns.range(..column).count();
        let over_columns = |expr: Expr| {
            expr.transform(&mut |node| match node {
                Expr::Outer { depth: 0, column } => Expr::Column(place(column)),
                other => other,
            })
        };
        let is_other = |it: &Expr| matches!(it, Expr::Column(_) | Expr::Outer { depth: 1.., .. });
        let is_outer =
            |it: &Expr| is_correlated(it) && !it.contains(&is_other) && it.is_deterministic();
        let (mut equal, mut others) = (Vec::new(), Vec::new());
        for term in conjuncts(test) {
            match equality(&term, is_outer, |it| !is_correlated(it)) {
                Some((outer, _)) => equal.push(over_columns(outer)),
                None => others.push(term),
            }
        }
        let others = Rel::Filter { input: rows.clone().into(), condition: Expr::all(others) };
        let compared = own_row_in(&others).into_iter().map(|it| Expr::Column(place(it))).collect();
        let chooses = |it: &Rel| chooses_rows(it) || it.locks_rows();
        let is_repeatable = outer_references(rows).is_empty()
            && outer_references(query).len() == columns.len()
            && !rows.is_volatile()
            && !rows.any(&chooses);
        let test = test.clone().transform(&mut |node| match node {
            Expr::Outer { depth, column } => Expr::Outer { depth, column: place(column) },
            other => other,
        });
        let search = is_repeatable.then(|| (rows.clone(), test));
        Self { columns: columns.into_iter().collect(), equal, compared, search }
    }
}

/// The columns that a subquery reads of the row that it is run for.
fn own_row_in(query: &Rel) -> BTreeSet<usize> {
    let references = outer_references(query).into_iter();
    references.filter(|(depth, _)| *depth == 0).map(|(_, column)| column).collect()
}

/// Those of `rel`, if it is a filter.
pub(super) fn links_of(rel: &Rel) -> Vec<Link> {
    let queries = tested_by(rel, Expr::Column).into_iter();
    queries.filter_map(|query| Some(Link::new(query, as_join(query)?))).collect()
}

/// The queries of its `NOT EXISTS` that are joins. A row that had no match has no partner to be tested against.
pub(super) fn unmatched_by(rel: &Rel) -> Vec<&Rel> {
    let mut queries = tested_by(rel, |column| Expr::Not(Expr::Column(column).into()));
    queries.retain(|query| as_join(query).is_some());
    queries
}

/// If `rel` is a filter, the query of each `EXISTS` whose column it has this `term` for.
fn tested_by(rel: &Rel, term: fn(usize) -> Expr) -> Vec<&Rel> {
    let Rel::Filter { input, condition } = rel else { return Vec::new() };
    let (terms, mut queries, mut below) = (conjuncts(condition), Vec::new(), &**input);
    while let Rel::Subquery { input, .. } | Rel::Filter { input, .. } = below {
        if let Rel::Subquery { kind: SubqueryKind::Exists, query, .. } = below
            && terms.contains(&term(input.width()))
        {
            queries.push(&**query);
        }
        below = input;
    }
    queries
}

/// The rows and the test of `query`, if the binder has marked it as a join, and it has a partner.
fn as_join(query: &Rel) -> Option<(&Rel, &Expr)> {
    match query {
        Rel::Limit { input, limit: Some(Expr::Const(Value::Int(1..))), offset: None } => {
            as_join(input)
        }
        Rel::Project { input, columns }
            if let Rel::Filter { input: rows, condition } = &**input =>
        {
            let from = beneath_subqueries(rows);
            let is_join = columns.is_empty()
                && !condition.is_volatile()
                && own_row_in(from).is_empty()
                && !own_row_in(query).is_empty();
            (is_join && items(from).into_iter().any(is_held)).then_some((rows, condition))
        }
        _ => None,
    }
}

fn beneath_subqueries(rel: &Rel) -> &Rel {
    if let Rel::Subquery { input, .. } = rel { beneath_subqueries(input) } else { rel }
}

/// Whether a recheck takes the row of `rel` as it was. One that is made only of such rows may as well be.
pub(super) fn is_partner(rel: &Rel) -> bool {
    match rel {
        Rel::Filter { .. } | Rel::Join { .. } | Rel::Subquery { .. } => false,
        Rel::Project { .. } if is_merged(rel) => {
            outer_references(rel).is_empty() && items(rel).into_iter().all(is_held)
        }
        _ => is_held(rel),
    }
}

/// What `rel` puts into the `FROM` that it stands in.
fn items(rel: &Rel) -> Vec<&Rel> {
    match rel {
        Rel::Filter { input, .. } | Rel::Subquery { input, .. } => items(input),
        Rel::Project { input, .. } if is_merged(rel) => items(input),
        Rel::Join { left, right, .. } => [items(left), items(right)].concat(),
        _ => vec![rel],
    }
}

/// Whether it is a subquery with no clause but `FROM` and `WHERE`, and no volatile column.
fn is_merged(rel: &Rel) -> bool {
    let Rel::Project { input, columns } = rel else { return false };
    let mut from = &**input;
    while let Rel::Filter { input, .. } | Rel::Subquery { input, .. } = from {
        from = input;
    }
    let has_clause = matches!(
        from,
        Rel::Aggregate { .. }
            | Rel::DistinctOn { .. }
            | Rel::Window { .. }
            | Rel::Sort { .. }
            | Rel::Lock { .. }
            | Rel::Limit { .. }
    );
    !has_clause && !columns.iter().any(Expr::is_volatile)
}

/// For one of the [`items`]. A `UNION ALL` and a single row of values are evaluated again.
fn is_held(item: &Rel) -> bool {
    match item {
        // A full join is a union too, but not of subqueries.
        Rel::Union { inputs } if inputs.iter().all(|it| matches!(it, Rel::Project { .. })) => {
            item.is_volatile()
        }
        Rel::Values { rows, .. } => rows.len() != 1 || item.is_volatile(),
        _ => true,
    }
}
