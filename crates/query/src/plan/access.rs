//! Chooses how to find the rows of one table.
//!
//! Rows are stored by the hash of their shard key, so every path but a scan starts from known
//! values: of a prefix of the primary key, of a `UNIQUE`, or of an index's first column.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use tributary_schema::{Index, Table, TableId};
use tributary_value::{Comparison, Expr, SqlResult, Value};

use super::{Demand, Plan, PlanNode, Planner, Traits, bare_column, equality, is_fixed};
use crate::scalar::{conjoin, conjuncts, is_correlated};
use crate::tables::table_of;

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
    /// Whether the path stands in for a sort.
    pub is_ordered: bool,
    /// Whether the path stands in for a sort by less than the whole key.
    pub leaves_ties: bool,
}

pub(crate) enum Path {
    Scan,
    /// A prefix of the primary key, and bounds on the column that follows it.
    Key {
        prefix: Vec<Part>,
        low: Bound<Expr>,
        high: Bound<Expr>,
        descending: bool,
    },
    Unique {
        name: String,
        claims: Arc<Table>,
        values: Vec<Part>,
    },
    Index {
        index: Index,
        value: Part,
    },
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
            Path::Index { value, .. } => std::slice::from_ref(value),
        }
    }

    fn is_correlated(&self) -> bool {
        let moves = |bound: &Bound<Expr>| match bound {
            Bound::Included(expr) | Bound::Excluded(expr) => is_correlated(expr),
            Bound::Unbounded => false,
        };
        let varies = |part: &Part| match part {
            Part::One(expr) | Part::AnyOf(expr) => is_correlated(expr),
            Part::Probe(_) => false,
        };
        self.parts().iter().any(varies)
            || matches!(self, Path::Key { low, high, .. } if moves(low) || moves(high))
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
        let mut path = self.choose_path(&table, &demand);
        let ordered = match &path {
            Path::Index { index, value } => self.gives_order(index, value, &demand),
            _ => arrange(&mut path, &table, &demand),
        };
        let probed = path.parts().iter().any(|part| matches!(part, Part::Probe(_)));
        let narrow = !matches!(path, Path::Scan);
        let mut filters = demand.filters;
        if let Path::Key { prefix, .. } = &path {
            filters.retain(|filter| !table.key.iter().zip(prefix).any(|key| implies(key, filter)));
        }
        // A subquery must not read the same rows again for each outer row.
        let repeats = !narrow || filters.iter().any(is_correlated);
        let shared = self.depth > 0 && repeats && !probed && !path.is_correlated();
        if shared {
            held.splice(..0, filters.extract_if(.., |f| is_correlated(f)).collect::<Vec<_>>());
        }
        let correlated = path.is_correlated() || filters.iter().any(is_correlated);
        let columns =
            demand.columns.into_iter().chain(held.iter().flat_map(Expr::columns)).collect();
        let rows = demand.rows.filter(|_| ordered || demand.order.is_empty());
        let is_sorted_by = |column: &usize| demand.order.iter().any(|(it, _)| it == column);
        let leaves_ties = ordered && !table.key.iter().skip(path.parts().len()).all(is_sorted_by);
        let access = Access {
            table,
            width,
            path,
            filter: conjoin(filters),
            columns,
            rows,
            is_ordered: ordered,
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
    fn choose_path(&self, table: &Table, demand: &Demand) -> Path {
        let prefix = bind(&table.key, demand);
        if prefix.len() < table.key.len() {
            for unique in table.uniques.iter().filter(|u| self.catalog.is_validated(table.id, u)) {
                let values = bind(&unique.columns, demand);
                let claims = self.catalog.tables.get(&unique.claims).cloned();
                if let Some(claims) = claims.filter(|_| values.len() == unique.columns.len()) {
                    return Path::Unique { name: unique.name.clone(), claims, values };
                }
            }
        }
        if !prefix.is_empty() {
            let next = table.key.get(prefix.len());
            let (low, high) = next.map_or(UNBOUNDED, |column| bounds(*column, &demand.filters));
            return Path::Key { prefix, low, high, descending: false };
        }
        let indexes = table.indexes.iter().filter(|index| (self.published)(index.source));
        let paths =
            indexes.filter_map(|index| Some((index, bind(&index.columns[..1], demand).pop()?)));
        let rank = |(index, value): &(&Index, Part)| {
            (!matches!(value, Part::Probe(_)), !self.gives_order(index, value, demand))
        };
        match paths.min_by_key(rank) {
            Some((index, value)) => Path::Index { index: index.clone(), value },
            None => Path::Scan,
        }
    }

    /// Whether the rows that have this `value` in `index` are there in the demanded order.
    fn gives_order(&self, index: &Index, value: &Part, demand: &Demand) -> bool {
        let Some(source) = self.catalog.sources.get(&index.source) else { return false };
        let varies =
            |column: usize| demand.filters.iter().all(|it| fixed_value(column, it).is_none());
        let stored =
            source.definition.order.iter().map(|key| (bare_column(&key.expr), key.direction));
        let mut stored = stored.filter(|(column, _)| column.is_none_or(varies));
        let mut wanted = demand.order.iter().filter(|(column, _)| varies(*column));
        self.is_head
            && matches!(value, Part::One(_))
            && !demand.order.is_empty()
            && wanted.all(|&(column, direction)| stored.next() == Some((Some(column), direction)))
    }
}

const UNBOUNDED: (Bound<Expr>, Bound<Expr>) = (Bound::Unbounded, Bound::Unbounded);

/// Values for the longest possible prefix of `columns`. At most one list, or else the probe, is
/// used, so that the number of lookups is never a product.
fn bind(columns: &[usize], demand: &Demand) -> Vec<Part> {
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

/// What `filter` says that `column` equals.
pub(crate) fn fixed_value(column: usize, filter: &Expr) -> Option<Expr> {
    equality(filter, |side| *side == Expr::Column(column), is_fixed).map(|(_, value)| value)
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

/// Turns `path` to give the demanded order, if it can.
fn arrange(path: &mut Path, table: &Table, demand: &Demand) -> bool {
    let Path::Key { prefix, descending, .. } = path else { return false };
    if demand.order.is_empty() || !prefix.iter().all(|part| matches!(part, Part::One(_))) {
        return false;
    }
    let (fixed, rest) = table.key.split_at(prefix.len());
    // Once the whole key is in order, further columns have no ties to break.
    let order = demand.order.iter().filter(|(column, _)| !fixed.contains(column));
    let mut order = order.zip(rest).peekable();
    let reverse = order.peek().is_some_and(|((_, way), _)| way.descending);
    let suits = order.all(|((column, way), key)| column == key && way.descending == reverse);
    *descending = suits && reverse;
    suits
}
