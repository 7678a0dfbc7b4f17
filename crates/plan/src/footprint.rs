//! What a plan reads beyond its answer, as far as its shape shows. There are no statistics.

use tributary_schema::{Cache, Catalog, Input, Operator, Plan, Scan};
use tributary_value::Expr;

/// A scan whose rows are many more than those that come out. The worse come later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excess {
    /// Every row of this table that has some key.
    Matches(String),
    /// Every row of this table.
    Everything(String),
}

/// Whether a key of the cache would hold far more than it returns, and where.
pub fn excess(catalog: &Catalog, cache: &Cache) -> Option<Excess> {
    let is_limited = cache.plan.ranking.limit.is_some();
    let mut scans = Vec::new();
    gather(&cache.plan.body, is_limited, &mut scans);
    let excess = |(scan, is_reduced): (&Scan, bool)| {
        let definition = &scan.source.definition;
        let is_bounded = scan.windowed || definition.order.is_empty();
        let mut narrowing = scan.key.iter().chain(&scan.least).chain(&scan.greatest);
        let is_narrowed = narrowing.any(|part| part.contains(&|it| matches!(it, Expr::Param(_))));
        let table = table_name(catalog, definition.base);
        match is_narrowed {
            _ if is_bounded || !is_reduced => None,
            true => Some(Excess::Matches(table)),
            false => Some(Excess::Everything(table)),
        }
    };
    scans.into_iter().filter_map(excess).max()
}

/// Those of the way that a fill takes first.
pub(crate) fn scans(plan: &Plan) -> Vec<&Scan> {
    let mut scans = Vec::new();
    gather(&plan.body, false, &mut scans);
    scans.into_iter().map(|(scan, _)| scan).collect()
}

/// Each scan, and whether anything between it and the answer leaves rows out or sums them up.
fn gather<'a>(operator: &'a Operator, is_reduced: bool, scans: &mut Vec<(&'a Scan, bool)>) {
    match operator {
        Operator::Scan(scan) => scans.push((scan, is_reduced)),
        Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. } => {}
        Operator::Map { input, filter, .. } => gather(input, is_reduced || filter.is_some(), scans),
        Operator::Aggregate { input, .. }
        | Operator::First { input, .. }
        | Operator::Top { input, .. } => gather(input, true, scans),
        Operator::Join(join) => {
            let is_reduced = is_reduced || join.on.is_some();
            gather(&join.left, is_reduced, scans);
            gather(&join.right, is_reduced, scans);
        }
        Operator::Union { inputs } => inputs.iter().for_each(|it| gather(it, is_reduced, scans)),
        Operator::Over(it) => gather(&it.input, is_reduced, scans),
        Operator::Recursive(it) => {
            gather(&it.join.left, is_reduced, scans);
            gather(&it.join.right, is_reduced, scans);
        }
        // A fill takes the other way where one would read too much.
        Operator::Either(ways) => gather(&ways[0], false, scans),
        Operator::Presuming(it) => gather(&it.unchecked, is_reduced, scans),
    }
}

fn table_name(catalog: &Catalog, input: Input) -> String {
    match input {
        Input::Table { table, .. } => catalog.tables[&table].name.clone(),
        Input::Tally(source) => table_name(catalog, catalog.sources[&source].definition.base),
    }
}

/// A name that says where the plan starts, such as `totals_of_votes_by_post_id`.
pub fn describe(catalog: &Catalog, cache: &Cache) -> String {
    let Some(scan) = scans(&cache.plan).into_iter().chain(&cache.plan.decorations).next() else {
        return "constants".into();
    };
    let definition = &scan.source.definition;
    let prefix = if definition.tally.is_some() { "totals_of_" } else { "" };
    let mut name = format!("{prefix}{}", table_name(catalog, definition.base));
    if let Input::Table { table, .. } = definition.base {
        let columns = &catalog.tables[&table].columns;
        let keys = definition.key.iter().flat_map(Expr::columns).filter_map(|at| columns.get(at));
        for (key, joint) in keys.zip(["_by_", "_and_"]) {
            name += &format!("{joint}{}", key.name);
        }
    }
    name
}
