//! Where in an order the rows that pass a filter can be.
//!
//! Invariant: bounds take in every row that passes. They may take in others, since the filter is still applied.

use std::cell::Cell;

use tributary_schema::{Blob, Table};
use tributary_value::{Comparison, Direction, Expr, Function, PatternOp, Type, Value, key};

use super::{equality, is_fixed};
use crate::scalar::{conjuncts, is_correlated};

/// A bound is sent with each range, so it is cut to this.
const BOUND_BYTES: usize = 1 << 10;
/// No value's encoding starts with it, so it sorts after every place that has the bytes before it.
const PAST: u8 = 0xff;
/// Each inclusive bound of a column is narrowed by all those of the next. Only so many are, since they multiply.
const MOST_NARROWED: usize = 128;

/// The stretch of an order that a filter leaves.
pub(crate) struct Bounds {
    start: Edge,
    end: Edge,
}

enum Edge {
    /// At the places that begin with these values, which are within the bounds if it is `true`.
    At(Vec<Expr>, bool),
    /// The tightest of these.
    All(Vec<Edge>),
    /// The loosest of these.
    Any(Vec<Edge>),
}

impl Bounds {
    pub fn new(table: &Table, order: &[(usize, Direction)], filters: &[Expr]) -> Self {
        let edge =
            |is_start| Side { table, order, is_start, narrowed: Cell::new(0) }.edge(filters, &[]);
        Self { start: edge(true), end: edge(false) }
    }

    /// How many values its two ends have. More are likely to leave fewer rows.
    pub fn tightness(&self) -> usize {
        self.start.depth() + self.end.depth()
    }

    /// How many columns it bounds.
    pub fn depth(&self) -> usize {
        self.start.depth().max(self.end.depth())
    }

    pub fn is_correlated(&self) -> bool {
        self.start.is_correlated() || self.end.is_correlated()
    }

    /// As places `(after, through]`. A value that `eval` cannot give bounds nothing.
    pub fn places(
        &self,
        order: &[(usize, Direction)],
        eval: &dyn Fn(&Expr) -> Option<Value>,
    ) -> (Option<Blob>, Option<Blob>) {
        let (mut start, mut end) =
            (self.start.place(true, order, eval), self.end.place(false, order, eval));
        start.truncate(BOUND_BYTES);
        if let Some(last) = start.pop().and_then(|last| last.checked_sub(1)) {
            start.extend([last, PAST]);
        }
        if end.len() > BOUND_BYTES {
            let last = end[..BOUND_BYTES].iter().rposition(|byte| *byte < PAST);
            let last = last.expect("a value begins with a tag");
            end.truncate(last + 1);
            end[last] += 1;
        }
        ((!start.is_empty()).then(|| start.into()), (end != [PAST]).then(|| end.into()))
    }
}

impl Edge {
    /// Merely to leave out nulls does not count.
    fn depth(&self) -> usize {
        match self {
            Edge::At(values, false) if values.last() == Some(&Expr::NULL) => values.len() - 1,
            Edge::At(values, _) => values.len(),
            Edge::All(edges) => edges.iter().map(Edge::depth).max().unwrap_or(0),
            Edge::Any(edges) => edges.iter().map(Edge::depth).min().unwrap_or(0),
        }
    }

    fn is_correlated(&self) -> bool {
        match self {
            Edge::At(values, _) => values.iter().any(is_correlated),
            Edge::All(edges) | Edge::Any(edges) => edges.iter().any(Edge::is_correlated),
        }
    }

    /// The bounds are from their start's place up to, but without, their end's.
    fn place(
        &self,
        is_start: bool,
        order: &[(usize, Direction)],
        eval: &dyn Fn(&Expr) -> Option<Value>,
    ) -> Vec<u8> {
        match self {
            Edge::At(values, is_within) => {
                let (mut place, known) =
                    (Vec::new(), Vec::from_iter(values.iter().map_while(eval)));
                known
                    .iter()
                    .zip(order)
                    .for_each(|(value, (_, way))| key::write(&mut place, value, *way));
                let is_within = *is_within || known.len() < values.len();
                place.extend((is_within != is_start).then_some(PAST));
                place
            }
            Edge::All(edges) | Edge::Any(edges) => {
                let places = edges.iter().map(|edge| edge.place(is_start, order, eval));
                let takes_last = matches!(self, Edge::All(_)) == is_start;
                if takes_last { places.max() } else { places.min() }
                    .expect("no list of edges is empty")
            }
        }
    }
}

/// One end of the bounds that are being worked out.
struct Side<'a> {
    table: &'a Table,
    order: &'a [(usize, Direction)],
    is_start: bool,
    narrowed: Cell<usize>,
}

impl Side<'_> {
    /// For the rows that pass `terms`, among those that begin with the values `tied`.
    fn edge(&self, terms: &[Expr], tied: &[Expr]) -> Edge {
        let open = Edge::At(tied.to_vec(), true);
        let Some(&(column, way)) = self.order.get(tied.len()) else { return open };
        let with = |value| [tied, &[value]].concat();
        if let Some(value) = terms.iter().find_map(|term| only_value(column, term)) {
            return self.edge(terms, &with(value));
        }
        let mut edges = vec![open];
        if way.nulls_first == self.is_start && excludes_null(self.table, column, terms) {
            edges.push(Edge::At(with(Expr::NULL), false));
        }
        let is_lower = self.is_start != way.descending;
        for term in terms {
            for (comparison, value) in comparisons(self.table, column, term) {
                match (comparison, is_lower) {
                    (Comparison::Gt, true) | (Comparison::Lt, false) => {
                        edges.push(Edge::At(with(value), false))
                    }
                    (Comparison::Ge, true) | (Comparison::Le, false) | (Comparison::Eq, _) => {
                        self.narrowed.update(|count| count + 1);
                        edges.push(match self.narrowed.get() <= MOST_NARROWED {
                            true => self.edge(terms, &with(value)),
                            false => Edge::At(with(value), true),
                        })
                    }
                    _ => {}
                }
            }
            // This is also what a comparison of rows is bound as.
            if let Expr::Or(arms) = term {
                let arms = arms.iter().map(conjuncts).filter(|arm| !self.rules_out(arm, tied));
                let arms = Vec::from_iter(arms.map(|arm| self.edge(&arm, tied)));
                edges.extend((!arms.is_empty()).then_some(Edge::Any(arms)));
            }
        }
        Edge::All(edges)
    }

    /// Whether no row that begins with `tied` passes `terms`, as for the first arm in `a <= 1 AND (a < 1 OR b < 2)`.
    fn rules_out(&self, terms: &[Expr], tied: &[Expr]) -> bool {
        self.order.iter().zip(tied).any(|((column, _), value)| {
            let mut all = terms.iter().flat_map(|term| comparisons(self.table, *column, term));
            all.any(|(how, other)| {
                matches!(how, Comparison::Lt | Comparison::Gt) && other == *value
            })
        })
    }
}

/// What `filter` says that `column` equals.
pub(crate) fn fixed_value(column: usize, filter: &Expr) -> Option<Expr> {
    equality(filter, |side| *side == Expr::Column(column), is_fixed).map(|(_, value)| value)
}

/// The same, or null if it says that.
pub(super) fn only_value(column: usize, filter: &Expr) -> Option<Expr> {
    if tests_null(column, filter) { Some(Expr::NULL) } else { fixed_value(column, filter) }
}

fn tests_null(column: usize, term: &Expr) -> bool {
    matches!(term, Expr::IsNull(input) if **input == Expr::Column(column))
}

pub(super) fn excludes_null(table: &Table, column: usize, terms: &[Expr]) -> bool {
    terms.iter().any(|term| match term {
        Expr::Not(negated) => tests_null(column, negated),
        _ => !comparisons(table, column, term).is_empty(),
    })
}

/// Comparisons of `column` with fixed values, which hold wherever `term` does.
fn comparisons(table: &Table, column: usize, term: &Expr) -> Vec<(Comparison, Expr)> {
    use Comparison::*;
    let is_text = matches!(table.columns[column].ty, Type::Text | Type::Varchar);
    match term {
        Expr::Compare(how, a, b) => {
            let mirrored = match how {
                Lt => Gt,
                Le => Ge,
                Gt => Lt,
                Ge => Le,
                Eq | Ne => *how,
            };
            Vec::from_iter(
                comparison(column, a, *how, b).or_else(|| comparison(column, b, mirrored, a)),
            )
        }
        Expr::Call(Function::Pattern(PatternOp::Like), args)
            if is_text && args[0] == Expr::Column(column) =>
        {
            let bound =
                |is_past| Expr::Call(Function::LikeBound { is_past }, vec![args[1].clone()]).fold();
            let is_known =
                |it: &Expr| matches!(it, Expr::Const(Value::Text(text)) if !text.is_empty());
            [(Ge, bound(false)), (Le, bound(true))]
                .into_iter()
                .filter(|it| is_known(&it.1))
                .collect()
        }
        _ => Vec::new(),
    }
}

/// `side how value` as a comparison of `column` itself. If that was widened to be compared, the value is
/// rounded to the column's type instead. No value of that type lies between the two, so it need only be included.
fn comparison(
    column: usize,
    side: &Expr,
    how: Comparison,
    value: &Expr,
) -> Option<(Comparison, Expr)> {
    use Type::*;
    /// Up to here, a float tells any two integers apart.
    const EXACT_INTEGERS: u64 = 1 << 53;
    let (narrow, wide) = match side {
        Expr::Column(it) if *it == column && is_fixed(value) => return Some((how, value.clone())),
        Expr::Cast { input, from, to, modifier: -1, .. }
            if **input == Expr::Column(column) && is_fixed(value) =>
        {
            (*from, *to)
        }
        _ => return None,
    };
    let cast = |to| {
        Expr::Cast { input: value.clone().into(), from: wide, to, modifier: -1, explicit: true }
            .fold()
    };
    let is_exact =
        |it: &Expr| matches!(it, Expr::Const(Value::Int(n)) if n.unsigned_abs() < EXACT_INTEGERS);
    let rounded = match (narrow, wide) {
        (Int2 | Int4 | Int8, Numeric) => cast(Int8),
        (Int2 | Int4 | Int8, Float8) => Some(cast(Int8)).filter(is_exact)?,
        (Date, Timestamp) => cast(Date),
        _ => return None,
    };
    match how {
        Comparison::Lt => Some((Comparison::Le, rounded)),
        Comparison::Gt => Some((Comparison::Ge, rounded)),
        Comparison::Ne => None,
        _ => Some((how, rounded)),
    }
}
