//! Which columns of a relation decide which others, as far as primary keys and groups show.
//!
//! Invariant: it may miss a dependency, but never claims one that a write could break.

use tributary_schema::{Catalog, Rel};
use tributary_value::Expr;

/// The table or the aggregate that a column comes from unchanged, and its position there.
fn origin(rel: &Rel, column: usize) -> Option<(&Rel, usize)> {
    match rel {
        Rel::Table { .. } | Rel::Aggregate { .. } => Some((rel, column)),
        Rel::Project { input, columns } => match columns[column] {
            Expr::Column(column) => origin(input, column),
            _ => None,
        },
        Rel::Join { left, right, .. } => match column.checked_sub(left.width()) {
            Some(column) => origin(right, column),
            None => origin(left, column),
        },
        Rel::Filter { input, .. }
        | Rel::Sort { input, .. }
        | Rel::Limit { input, .. }
        | Rel::Subquery { input, .. } => (column < input.width()).then(|| origin(input, column))?,
        _ => None,
    }
}

/// Whether the `known` columns of `rel` include the whole key of `source`, which is within it.
fn has_key_of(catalog: &Catalog, rel: &Rel, known: &[usize], source: &Rel) -> bool {
    let key = match source {
        Rel::Table { table, .. } => catalog.tables[table].key.clone(),
        Rel::Aggregate { groups, .. } => (0..groups.len()).collect(),
        _ => return false,
    };
    let origins = known.iter().filter_map(|column| origin(rel, *column));
    let own = origins.filter(|(from, _)| std::ptr::eq(*from, source));
    key.iter().all(|part| own.clone().any(|(_, column)| column == *part))
}

/// Whether rows that agree in the `known` columns agree in `column`. An aggregate may have other totals for
/// each row that it is joined to, so only a table will do.
pub fn decides(catalog: &Catalog, rel: &Rel, known: &[usize], column: usize) -> bool {
    matches!(origin(rel, column), Some((table @ Rel::Table { .. }, _)) if has_key_of(catalog, rel, known, table))
}

/// Whether no two rows agree in the `known` columns.
pub fn identifies(catalog: &Catalog, rel: &Rel, known: &[usize]) -> bool {
    let mut source = rel;
    while let Rel::Project { input, .. } | Rel::Filter { input, .. } | Rel::Sort { input, .. } =
        source
    {
        source = input;
    }
    has_key_of(catalog, rel, known, source)
}
