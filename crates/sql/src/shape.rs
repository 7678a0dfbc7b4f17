//! Decides whether a cache serves a query.
//!
//! The two relations are walked side by side. Where the cache has a parameter, the query may have
//! any expression of constants and its own parameters, which becomes that argument.
//!
//! Invariant: if it matches, the cache's query with those arguments returns exactly what the query
//! does. Columns are compared through a map, since a table may have gained some since the cache
//! was made, which moves every column to its right.

use std::collections::BTreeSet;
use std::mem::discriminant;

use tributary_schema::{Aggregate, Cache, Over, Query, Rel, SortKey, as_now};
use tributary_value::{CollateOp, Comparison, Expr, Function, Value};

use crate::bind::as_full_join;
use crate::build;
use crate::reference::referenced;

/// If `cache` serves `query`: its arguments, as expressions of the query's parameters. Most are a
/// bare `Param` or `Const`; an `IN` list is an `Array` of those, or a constant array.
pub fn match_shape(cache: &Cache, query: &Query) -> Option<Vec<Expr>> {
    match_query(&cache.query, query)
}

/// The same for the query of a cache.
pub fn match_query(cached: &Query, query: &Query) -> Option<Vec<Expr>> {
    require(
        cached.columns.iter().map(|field| field.ty).eq(query.columns.iter().map(|field| field.ty)),
    )?;
    let mut matcher = Matcher::new(cached);
    let columns = matcher.rel(&cached.rel, &query.rel)?;
    require(columns == identity(query.columns.len()))?;
    // A parameter that the cache never reads can be anything.
    Some(matcher.arguments.into_iter().map(|argument| argument.unwrap_or(Expr::NULL)).collect())
}

/// Where a query first departs from a cache, going from the tables to the result.
pub struct Mismatch {
    /// How many operators and parts of expressions the two had in common until then.
    pub agreed: usize,
    pub clause: &'static str,
}

/// `None` if `cache` serves `query`.
pub fn mismatch(cache: &Cache, query: &Query) -> Option<Mismatch> {
    require(match_shape(cache, query).is_none())?;
    let mut matcher = Matcher::new(&cache.query);
    let is_alike = matcher.rel(&cache.query.rel, &query.rel).is_some();
    let clause = if is_alike { "the columns that it returns" } else { matcher.clause };
    Some(Mismatch { agreed: matcher.agreed, clause })
}

fn clause_of(rel: &Rel) -> &'static str {
    match rel {
        Rel::Table { .. } | Rel::System { .. } => "the order of its tables",
        Rel::Values { .. } | Rel::Unnest { .. } => "a list of values",
        Rel::Filter { .. } => "WHERE or HAVING: a condition, a literal, or their order",
        Rel::Project { .. } => "the columns that it returns",
        Rel::Join { .. } => "a join: its kind, or its condition",
        Rel::Subquery { .. } => "a subquery",
        Rel::Aggregate { .. } => "GROUP BY, DISTINCT or an aggregate",
        Rel::DistinctOn { .. } => "DISTINCT ON",
        Rel::Union { .. } => "UNION",
        Rel::Sort { .. } => "ORDER BY",
        Rel::Limit { .. } => "LIMIT or OFFSET",
        Rel::Lock { .. } => "FOR UPDATE",
        Rel::Window { .. } => "a window function",
        Rel::Recursive { .. } | Rel::Working { .. } => "WITH RECURSIVE",
    }
}

/// The clauses on the way from `rel` down to its first table.
fn kinds(rel: &Rel) -> BTreeSet<&'static str> {
    let firsts = std::iter::successors(Some(rel), |rel| Some(rel.inputs().first()?.0));
    firsts.map(clause_of).collect()
}

/// For each column of one of the cache's relations, where the query's has it.
type Columns = Vec<usize>;

fn identity(width: usize) -> Columns {
    (0..width).collect()
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

struct Matcher {
    arguments: Vec<Option<Expr>>,
    /// The rows that expressions can see. The last is their own.
    rows: Vec<Columns>,
    /// For a [`Mismatch`].
    agreed: usize,
    clause: &'static str,
}

impl Matcher {
    fn new(cached: &Query) -> Self {
        Self { arguments: vec![None; cached.params.len()], rows: Vec::new(), agreed: 0, clause: "" }
    }

    fn rel(&mut self, cached: &Rel, rel: &Rel) -> Option<Columns> {
        // A fence changes no row, though it may be the limit that a cache takes as a parameter.
        match (cached.fenced(), rel.fenced()) {
            (Some(cached), inner) => return self.rel(cached, inner.unwrap_or(rel)),
            (_, Some(rel)) if !matches!(cached, Rel::Limit { .. }) => return self.rel(cached, rel),
            _ => {}
        }
        self.clause = clause_of(cached);
        if !is_same_operator(cached, rel) {
            return self.depart(cached, rel);
        }
        self.agreed += 1;
        let (cached_inputs, inputs) = (cached.inputs(), rel.inputs());
        require(cached_inputs.len() == inputs.len())?;
        let row = match (cached, &cached_inputs[..], &inputs[..]) {
            (Rel::Join { .. } | Rel::Subquery { .. }, [first, second], [left, right]) => {
                let mut row = self.rel(first.0, left.0)?;
                let more = match second.1 {
                    0 => self.rel(second.0, right.0)?,
                    _ => self.over(&mut row, |matcher| matcher.rel(second.0, right.0))?,
                };
                let more = if matches!(cached, Rel::Join { .. }) { more } else { vec![0] };
                row.extend(more.into_iter().map(|column| left.0.width() + column));
                row
            }
            _ if let Some((cached, rel)) = as_full_join(cached).zip(as_full_join(rel)) => {
                self.rel(cached, rel)?
            }
            (Rel::Recursive { .. }, [first, step], [theirs, their_step]) => {
                let mut row = self.rel(first.0, theirs.0)?;
                require(self.over(&mut row, |matcher| matcher.rel(step.0, their_step.0))? == row)?;
                require(row == identity(rel.width())).map(|()| row)?
            }
            (Rel::Union { .. }, ..) => {
                let mut rows = cached_inputs.iter().zip(&inputs).map(|(a, b)| self.rel(a.0, b.0));
                let first = rows.next()??;
                require(rows.all(|row| row.as_ref() == Some(&first)))?;
                first
            }
            (_, [cached_input], [input]) => self.rel(cached_input.0, input.0)?,
            _ => Vec::new(),
        };
        let mut row = row;
        self.clause = clause_of(cached);
        self.over(&mut row, |matcher| matcher.own_expressions(cached, rel))?;
        if let Rel::Window { input, over } = rel {
            row.extend((input.width()..).take(over.calls.len()));
        }
        let makes_columns =
            inputs.is_empty() || matches!(cached, Rel::Project { .. } | Rel::Aggregate { .. });
        Some(if makes_columns { identity(cached.width()) } else { row })
    }

    /// Notes how two operators differ, and how much of what is under them still agrees.
    #[cold]
    fn depart(&mut self, cached: &Rel, rel: &Rel) -> Option<Columns> {
        let (ours, theirs) = (kinds(cached), kinds(rel));
        self.agreed += ours.intersection(&theirs).count();
        let is_ours = ours.contains(clause_of(rel));
        self.clause = clause_of(if is_ours { cached } else { rel });
        None
    }

    fn over<T>(
        &mut self,
        row: &mut Columns,
        walk: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        self.rows.push(std::mem::take(row));
        let outcome = walk(self);
        *row = self.rows.pop()?;
        outcome
    }

    fn own_expressions(&mut self, cached: &Rel, rel: &Rel) -> Option<()> {
        if let (Rel::Limit { limit: a, offset: b, .. }, Rel::Limit { limit, offset, .. }) =
            (cached, rel)
        {
            let (none, zero) = (Expr::NULL, Expr::Const(Value::Int(0)));
            self.expr(a.as_ref().unwrap_or(&none), limit.as_ref().unwrap_or(&none))?;
            return self.expr(b.as_ref().unwrap_or(&zero), offset.as_ref().unwrap_or(&zero));
        }
        self.exprs(cached.expressions(), rel.expressions())
    }

    fn exprs(&mut self, cached: Vec<&Expr>, exprs: Vec<&Expr>) -> Option<()> {
        require(cached.len() == exprs.len())?;
        cached.into_iter().zip(exprs).try_for_each(|(cached, expr)| self.expr(cached, expr))
    }

    fn expr(&mut self, cached: &Expr, expr: &Expr) -> Option<()> {
        use Comparison::Eq;
        self.agreed += 1;
        if let Some((reach, column)) = referenced(cached) {
            let row = self.rows.iter().rev().nth(reach)?;
            return require(referenced(expr) == Some((reach, *row.get(column)?)));
        }
        match (cached, expr) {
            (Expr::Param(index), _) => {
                require(expr.is_row_independent() && expr.is_deterministic())?;
                require(self.arguments[*index].get_or_insert_with(|| expr.clone()) == expr)
            }
            // Only the cache's has a tick.
            _ if as_now(cached).is_some() => as_now(expr).map(drop),
            // Only the cache's has the alphabet of the PostgreSQL that it stands in for.
            (Expr::Call(Function::Collate(CollateOp::Letters { .. }), args), Expr::Column(_)) => {
                self.expr(&args[0], expr)
            }
            // `x = y` is `x IN (y)`.
            (Expr::Any(Eq, subject, list), Expr::Compare(Eq, left, right)) => {
                self.exprs(vec![subject, list], vec![left, &build::array(vec![(**right).clone()])])
            }
            (Expr::Compare(Eq, left, right), Expr::Any(Eq, subject, list)) => {
                match &elements(list)?[..] {
                    [only] => self.exprs(vec![left, right], vec![subject, only]),
                    _ => None,
                }
            }
            (Expr::Array(items), Expr::Const(_)) => {
                self.exprs(items.iter().collect(), elements(expr)?.iter().collect())
            }
            _ => {
                require(is_same_node(cached, expr))?;
                self.exprs(cached.children(), expr.children())
            }
        }
    }
}

fn elements(array: &Expr) -> Option<Vec<Expr>> {
    match array {
        Expr::Array(items) => Some(items.clone()),
        _ => Some(array.as_const()?.as_array()?.iter().cloned().map(Expr::Const).collect()),
    }
}

/// Equal but for their children.
fn is_same_node(a: &Expr, b: &Expr) -> bool {
    match (a, b) {
        (Expr::Const(a), Expr::Const(b)) => a == b,
        (Expr::Compare(a, ..), Expr::Compare(b, ..)) | (Expr::Any(a, ..), Expr::Any(b, ..)) => {
            a == b
        }
        (Expr::Call(a, _), Expr::Call(b, _)) => a == b,
        (
            Expr::Cast { input: _, from, to, modifier, explicit },
            Expr::Cast {
                input: _,
                from: from_b,
                to: to_b,
                modifier: modifier_b,
                explicit: explicit_b,
            },
        ) => (from, to, modifier, explicit) == (from_b, to_b, modifier_b, explicit_b),
        _ => discriminant(a) == discriminant(b),
    }
}

/// Equal but for their inputs and expressions.
fn is_same_operator(cached: &Rel, rel: &Rel) -> bool {
    match (cached, rel) {
        (Rel::Table { table: a, width: then }, Rel::Table { table: b, width: now }) => {
            a == b && then <= now
        }
        (Rel::System { .. }, _) => cached == rel,
        (Rel::Values { rows: a, width: x }, Rel::Values { rows: b, width: y }) => {
            a.len() == b.len() && x == y
        }
        (Rel::Join { kind: a, lateral: x, .. }, Rel::Join { kind: b, lateral: y, .. }) => {
            a == b && x == y
        }
        (Rel::Subquery { kind: a, .. }, Rel::Subquery { kind: b, .. }) => a == b,
        (Rel::Aggregate { aggregates: a, .. }, Rel::Aggregate { aggregates: b, .. }) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| is_same_aggregate(a, b))
        }
        (Rel::Sort { by: a, .. }, Rel::Sort { by: b, .. }) => is_same_order(a, b),
        (Rel::Window { over: a, .. }, Rel::Window { over: b, .. }) => {
            let [a, b] = [a, b].map(|over| Over::map(over, |_| Expr::NULL));
            a == b
        }
        (Rel::Recursive { distinct: a, .. }, Rel::Recursive { distinct: b, .. }) => a == b,
        _ => discriminant(cached) == discriminant(rel),
    }
}

fn is_same_aggregate(a: &Aggregate, b: &Aggregate) -> bool {
    (&a.function, a.argument_type, a.distinct) == (&b.function, b.argument_type, b.distinct)
        && a.filter.is_some() == b.filter.is_some()
        && is_same_order(&a.order, &b.order)
}

fn is_same_order(a: &[SortKey], b: &[SortKey]) -> bool {
    a.iter().map(|key| key.direction).eq(b.iter().map(|key| key.direction))
}
