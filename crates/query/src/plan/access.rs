//! Chooses how to find the rows of one table.
//!
//! Rows are stored by the hash of their shard key, so most paths start from known values: of a prefix of the
//! primary key, of a `UNIQUE`, or of an index's first column. Only an [`Ordering`] without a key needs none.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use tributary_schema::{Constraint, Ordering, SourceId, Table, TableId};
use tributary_value::{Comparison, Direction, Expr, SqlResult, Value};

use super::bounds::{Bounds, excludes_null, fixed_value, only_value};
use super::{Demand, Plan, PlanNode, Planner, Traits, equality, is_fixed};
use crate::bisect::bisected;
use crate::scalar::{conjoin, conjuncts, is_correlated};
use crate::tables::{KeyOrder, table_of};

/// A range of integer keys up to this long is looked up key by key, rather than by a scan.
const MAX_ENUMERATED: i64 = 4096;

pub(crate) struct Access {
    pub table: Arc<Table>,
    pub width: usize,
    pub path: Path,
    /// Deterministic. It holds all that the path leaves unchecked.
    pub filter: Option<Expr>,
    pub columns: BTreeSet<usize>,
    /// About how many rows will be taken.
    pub rows: Option<usize>,
    /// Whether the rows must come in the path's order.
    pub is_ordered: bool,
    /// Whether the path stands in for a sort by less than the whole key.
    pub leaves_ties: bool,
}

pub(crate) enum Path {
    Scan,
    /// A prefix of the primary key, and bounds on the rest.
    Key {
        prefix: Vec<Part>,
        bounds: Bounds,
        descending: bool,
    },
    Unique {
        name: String,
        claims: Arc<Table>,
        values: Vec<Part>,
    },
    Index {
        index: Box<IndexOrder>,
        /// Of the ordering's key, if it has one.
        value: Option<Part>,
        bounds: Bounds,
    },
}

/// An index, a `UNIQUE` or a primary key, in one order.
#[derive(Clone)]
pub(crate) struct IndexOrder {
    pub table: TableId,
    pub name: String,
    pub columns: Vec<usize>,
    pub ordering: Ordering,
    /// `None` if it is not stored in that order.
    pub source: Option<SourceId>,
}

/// Where the values of one column of a key come from.
pub(crate) enum Part {
    One(Expr),
    /// The elements of an array.
    AnyOf(Expr),
    /// A component of the probe's tuples.
    Probe(usize),
}

impl Path {
    fn parts(&self) -> &[Part] {
        match self {
            Path::Scan => &[],
            Path::Key { prefix: parts, .. } | Path::Unique { values: parts, .. } => parts,
            Path::Index { value, .. } => value.as_slice(),
        }
    }

    fn bounds(&self) -> Option<&Bounds> {
        match self {
            Path::Key { bounds, .. } | Path::Index { bounds, .. } => Some(bounds),
            Path::Scan | Path::Unique { .. } => None,
        }
    }

    /// Of the rows that it finds for one choice of its parts.
    pub fn order(&self, table: &Table) -> Vec<(usize, Direction)> {
        match self {
            Path::Key { prefix, descending, .. } => {
                KeyOrder { prefix: prefix.len(), descending: *descending }.columns(table)
            }
            Path::Index { index, .. } => index.ordering.order.clone(),
            Path::Scan | Path::Unique { .. } => Vec::new(),
        }
    }

    /// The ordering that it would read, if that were stored.
    pub fn lacking(&self) -> Option<&IndexOrder> {
        match self {
            Path::Index { index, .. } if index.source.is_none() => Some(index),
            _ => None,
        }
    }

    /// The columns by whose values it narrows its rows down.
    fn known_columns(&self, table: &Table, demand: &Demand) -> Vec<usize> {
        let keys = match self {
            Path::Key { prefix, .. } => &table.key[..prefix.len()],
            Path::Index { index, .. } => index.ordering.key.as_slice(),
            Path::Scan | Path::Unique { .. } => &[],
        };
        let is_equated =
            |column: &usize| demand.filters.iter().any(|it| fixed_value(*column, it).is_some());
        let equated = self.order(table).into_iter().map(|it| it.0).take_while(is_equated);
        keys.iter().copied().chain(equated).collect()
    }

    fn enumerates(&self, demand: &Demand) -> bool {
        let Path::Index { index, value: Some(Part::AnyOf(list)), .. } = self else { return false };
        index.ordering.key.and_then(|key| enumerate(key, &demand.filters)).as_ref() == Some(list)
    }

    fn is_probed(&self) -> bool {
        self.parts().iter().any(|part| matches!(part, Part::Probe(_)))
    }

    fn is_correlated(&self) -> bool {
        let varies = |part: &Part| match part {
            Part::One(expr) | Part::AnyOf(expr) => is_correlated(expr),
            Part::Probe(_) => false,
        };
        self.parts().iter().any(varies) || self.bounds().is_some_and(Bounds::is_correlated)
    }
}

impl Planner<'_> {
    pub(super) fn table(
        &mut self,
        id: TableId,
        width: usize,
        mut demand: Demand,
    ) -> SqlResult<Plan> {
        let table = table_of(self.catalog, id)?.clone();
        let mut held = demand.hold_back(|_| true);
        let path = self.choose_path(&table, width, &demand);
        let ordered = self.gives_order(&table, &path, &demand);
        let (probed, narrow) = (path.is_probed(), !path.parts().is_empty());
        let may_tie = |column: &usize| {
            demand.varies(*column) && demand.order.iter().all(|(it, _)| it != column)
        };
        let leaves_ties = ordered && table.key.iter().any(may_tie);
        let mut filters = demand.filters;
        if let Path::Key { prefix, .. } = &path {
            filters.retain(|filter| !table.key.iter().zip(prefix).any(|key| implies(key, filter)));
        }
        // A subquery must not read the same rows again for each outer row.
        let is_brief = ordered && demand.stops_early;
        let repeats = !(narrow || is_brief) || filters.iter().any(is_correlated);
        let shared = self.depth > 0 && repeats && !probed && !path.is_correlated();
        if shared {
            held.splice(..0, filters.extract_if(.., |f| is_correlated(f)).collect::<Vec<_>>());
        }
        let correlated = path.is_correlated() || filters.iter().any(is_correlated);
        let columns =
            demand.columns.into_iter().chain(held.iter().flat_map(Expr::columns)).collect();
        let rows = demand.rows.filter(|_| ordered || demand.order.is_empty());
        let access = Access {
            table,
            width,
            path,
            filter: conjoin(filters).map(bisected),
            columns,
            rows,
            is_ordered: ordered || self.is_steady,
            leaves_ties,
        };
        let traits = Traits { ordered, probed, narrow, correlated };
        let mut plan = Plan { node: PlanNode::Read(access), traits };
        if shared {
            plan = self.shared(plan, &held);
        }
        Ok(self.filtered(plan, held))
    }

    /// The path that is likely to read the fewest rows.
    fn choose_path(&self, table: &Table, width: usize, demand: &Demand) -> Path {
        let prefix = bind(&table.key, demand);
        if prefix.len() < table.key.len() {
            for unique in table.uniques.iter().filter(|u| self.catalog.is_validated(table.id, u)) {
                let values = match unique.plain_key() {
                    Some(columns) => bind(columns, demand),
                    None => bind_formula(unique, demand),
                };
                let claims = self.catalog.tables.get(&unique.claims).cloned();
                if let Some(claims) = claims.filter(|it| values.len() == it.key.len()) {
                    return Path::Unique { name: unique.name.clone(), claims, values };
                }
            }
        }
        let by_key = |prefix: Vec<Part>, descending| {
            let order = KeyOrder { prefix: prefix.len(), descending }.columns(table);
            Path::Key { prefix, bounds: Bounds::new(table, &order, &demand.filters), descending }
        };
        if prefix.len() == table.key.len() {
            return by_key(prefix, false);
        }
        let fixed = &table.key[..prefix.len()];
        let first = demand.order.iter().find(|(column, _)| demand.varies(*column));
        let descending = first.is_some_and(|it| it.0 == table.key[prefix.len()] && it.1.descending);
        let plain = if fixed.is_empty() { Path::Scan } else { by_key(prefix, descending) };
        let indexes = self
            .orderings(table, demand)
            .into_iter()
            .filter_map(|index| by_index(table, width, index, demand));
        // An index that lacks some of the key's prefix might list far more rows than that has.
        let is_as_narrow = |path: &Path| {
            let known = path.known_columns(table, demand);
            fixed.iter().all(|column| known.contains(column))
        };
        let paths = std::iter::once(plain).chain(indexes.filter(is_as_narrow));
        // Of those that tie, the first is taken.
        let rank =
            |path: &Path| std::cmp::Reverse((path.is_probed(), self.merit(table, path, demand)));
        paths.min_by_key(rank).expect("there is the plain one")
    }

    /// A guess, for want of statistics, with what matters most first.
    fn merit(&self, table: &Table, path: &Path, demand: &Demand) -> impl Ord + use<> {
        let equated = path.known_columns(table, demand).len() - path.parts().len();
        let (parts, ordered) = (path.parts().len(), self.gives_order(table, path, demand));
        let tightness = path.bounds().map_or(0, Bounds::tightness).saturating_sub(2 * equated);
        // To try each integer of a range finds no fewer rows than to read the range.
        let (parts, tightness) =
            if path.enumerates(demand) { (0, tightness + 2) } else { (parts, tightness) };
        let is_stored = path.lacking().is_none();
        (parts + equated, ordered && demand.stops_early, tightness, is_stored, ordered && parts > 0)
    }

    /// Whether the rows come by `path` in the demanded order.
    fn gives_order(&self, table: &Table, path: &Path, demand: &Demand) -> bool {
        let stored = path.order(table).into_iter().filter(|(column, _)| demand.varies(*column));
        let wanted = demand.order.iter().filter(|(column, _)| demand.varies(*column));
        let plainly = |element| self.plainly(table, element, demand);
        !demand.order.is_empty()
            && path.bounds().is_some()
            && path.parts().iter().all(|part| matches!(part, Part::One(_)))
            // Once the whole key is in order, further columns have no ties to break.
            && wanted.zip(stored).all(|(wanted, stored)| plainly(*wanted) == plainly(stored))
    }

    /// With nulls in their usual place, if no selected row can have one in that column.
    pub(super) fn plainly(
        &self,
        table: &Table,
        (column, way): (usize, Direction),
        demand: &Demand,
    ) -> (usize, Direction) {
        let has_none = table.columns[column].not_null
            && !self.catalog.unvalidated.contains(&(table.id, Constraint::NotNull(column)))
            || excludes_null(table, column, &demand.filters);
        (column, if has_none { Direction { nulls_first: way.descending, ..way } } else { way })
    }
}

impl Demand {
    /// Whether the selected rows may differ in `column`.
    pub(super) fn varies(&self, column: usize) -> bool {
        self.filters.iter().all(|filter| only_value(column, filter).is_none())
    }
}

/// `None` if `index` is of no use for the first `width` columns of `table`.
fn by_index(table: &Table, width: usize, index: IndexOrder, demand: &Demand) -> Option<Path> {
    let Ordering { key, order } = &index.ordering;
    let value = match key {
        Some(key) => Some(bind(&[*key], demand).pop()?),
        None => None,
    };
    let bounds = Bounds::new(table, order, &demand.filters);
    // One scan that is kept and hashed serves all outer rows, where this would ask every shard for each.
    let is_matched = |filter: &Expr| equality(filter, is_correlated, |_| true).is_some();
    let is_better_kept = demand.filters.iter().any(is_matched)
        || !bounds.is_correlated() && demand.filters.iter().any(is_correlated);
    let suits = value.is_some()
        || !is_better_kept
            && order.iter().all(|it| it.0 < width)
            && bind(&[order[0].0], demand).iter().all(|it| !matches!(it, Part::One(_)));
    suits.then_some(Path::Index { index: index.into(), value, bounds })
}

const UNBOUNDED: (Bound<Expr>, Bound<Expr>) = (Bound::Unbounded, Bound::Unbounded);

/// Values for the longest possible prefix of `columns`. At most one list, or else the probe, is
/// used, so that the number of lookups is never a product.
pub(super) fn bind(columns: &[usize], demand: &Demand) -> Vec<Part> {
    let mut parts = Vec::new();
    for &column in columns {
        let listed = parts.iter().any(|part| matches!(part, Part::AnyOf(_)));
        let probed = parts.iter().any(|part| matches!(part, Part::Probe(_)));
        let one = demand.filters.iter().find_map(|f| fixed_value(column, f)).map(Part::One);
        let probe = || demand.probe.iter().position(|c| *c == Some(column)).filter(|_| !listed);
        let list = || {
            let list = demand.filters.iter().find_map(|filter| fixed_list(column, filter));
            let range = || enumerate(column, &demand.filters).filter(|_| parts.is_empty());
            list.or_else(range).filter(|_| !listed && !probed)
        };
        match one.or_else(|| probe().map(Part::Probe)).or_else(|| list().map(Part::AnyOf)) {
            Some(part) => parts.push(part),
            None => break,
        }
    }
    parts
}

/// The same for what a unique index on expressions, or a partial one, claims.
fn bind_formula(unique: &tributary_schema::Unique, demand: &Demand) -> Vec<Part> {
    let value = |claimed: Expr| {
        let mut filters = demand.filters.iter();
        filters
            .find_map(|filter| equality(filter, |it| *it == claimed, is_fixed))
            .map(|it| Part::One(it.1))
    };
    unique
        .values()
        .into_iter()
        .map_while(value)
        .filter(|_| unique.covers(&demand.filters))
        .collect()
}

/// An array that holds `column` wherever `filter` is true.
fn fixed_list(column: usize, filter: &Expr) -> Option<Expr> {
    match filter {
        Expr::Any(Comparison::Eq, value, array) if **value == Expr::Column(column) => {
            is_fixed(array).then(|| Expr::clone(array))
        }
        Expr::Or(arms) => {
            let value = |arm| conjuncts(arm).iter().find_map(|f| fixed_value(column, f));
            arms.iter().map(value).collect::<Option<_>>().map(Expr::Array)
        }
        _ => None,
    }
}

/// Whether every row found by this part of a key passes `filter`.
fn implies((&column, part): (&usize, &Part), filter: &Expr) -> bool {
    match part {
        Part::One(value) => fixed_value(column, filter).as_ref() == Some(value),
        Part::AnyOf(array) => {
            matches!(filter, Expr::Any(..)) && fixed_list(column, filter).as_ref() == Some(array)
        }
        Part::Probe(_) => false,
    }
}

fn bounds(column: usize, filters: &[Expr]) -> (Bound<Expr>, Bound<Expr>) {
    let (mut low, mut high) = UNBOUNDED;
    for filter in filters {
        let Expr::Compare(comparison, a, b) = filter else { continue };
        let (value, above, below) = match (&**a, &**b) {
            (Expr::Column(c), value) if *c == column => (value, &mut low, &mut high),
            (value, Expr::Column(c)) if *c == column => (value, &mut high, &mut low),
            _ => continue,
        };
        match comparison {
            _ if !is_fixed(value) => {}
            Comparison::Gt => *above = Bound::Excluded(value.clone()),
            Comparison::Ge => *above = Bound::Included(value.clone()),
            Comparison::Lt => *below = Bound::Excluded(value.clone()),
            Comparison::Le => *below = Bound::Included(value.clone()),
            Comparison::Eq | Comparison::Ne => {}
        }
    }
    (low, high)
}

/// Every integer that `column` can be, if they are few.
fn enumerate(column: usize, filters: &[Expr]) -> Option<Expr> {
    let integer = |bound| match bound {
        Bound::Included(Expr::Const(Value::Int(n))) => Some(n),
        Bound::Excluded(Expr::Const(Value::Int(n))) => Some(n),
        _ => None,
    };
    let (low, high) = bounds(column, filters);
    let (low, high) = (integer(low)?, integer(high)?);
    (high.checked_sub(low)? <= MAX_ENUMERATED)
        .then(|| Expr::Const(Value::Array((low..=high).map(Value::Int).collect())))
}
