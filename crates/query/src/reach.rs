//! Which stored rows a statement's outcome can depend on, as far as its equalities on shard keys tell.
//!
//! Invariant: no change to a row outside the reach can change the outcome. What is not understood reaches whole tables.

use std::collections::{BTreeMap, BTreeSet};

use tributary_schema::{Catalog, JoinKind, Rel, TableId};
use tributary_value::{Comparison, Expr, Scope, Value, key};

use crate::scalar::conjuncts;

/// Parts of tables: the rows that have one shard hash, or else all of them.
pub type Reach = BTreeSet<(TableId, Option<u32>)>;

/// For some columns, the shard hashes of the values that they have in the rows that matter.
type Known = BTreeMap<usize, Vec<u32>>;

/// What a query reaches.
pub fn reach_of(rel: &Rel, params: &[Value], catalog: &Catalog) -> Reach {
    let mut walk = Walk { params, catalog, reach: Reach::new() };
    walk.visit(rel, Known::new(), &Known::new());
    walk.reach
}

/// What an expression gives, if the parameters alone decide that.
pub(crate) fn given(expr: &Expr, params: &[Value]) -> Option<Value> {
    let is_given = expr.is_row_independent() && expr.is_deterministic() && !expr.may_be_costly();
    is_given.then(|| expr.eval(&[], &Scope::new(params)).ok())?
}

struct Walk<'a> {
    params: &'a [Value],
    catalog: &'a Catalog,
    reach: Reach,
}

impl Walk<'_> {
    /// Only those rows of `rel` matter that fit `known`. Returns what else is known of those. `outer` is for the row
    /// of the nearest enclosing query.
    fn visit(&mut self, rel: &Rel, known: Known, outer: &Known) -> Known {
        match rel {
            Rel::Table { table, .. } => {
                let shard_key = self.catalog.tables.get(table).and_then(|it| it.key.first());
                match shard_key.and_then(|column| known.get(column)) {
                    Some(hashes) => self.reach.extend(hashes.iter().map(|it| (*table, Some(*it)))),
                    None => _ = self.reach.insert((*table, None)),
                }
                known
            }
            Rel::Filter { input, condition } => {
                self.visit(input, self.learn(known, condition, outer), outer)
            }
            Rel::Sort { input, .. } | Rel::Lock { input, .. } => self.visit(input, known, outer),
            // Rows that do not matter above it still take places.
            Rel::Limit { input, .. } => self.visit(input, Known::new(), outer),
            Rel::Project { input, columns } | Rel::Aggregate { input, groups: columns, .. } => {
                let copies = columns.iter().enumerate().filter_map(|(to, expr)| match expr {
                    Expr::Column(from) => Some((*from, to)),
                    _ => None,
                });
                let below = renamed(&known, copies.clone().map(|(from, to)| (to, from)));
                renamed(&self.visit(input, below, outer), copies)
            }
            Rel::Subquery { input, query, .. } => {
                let known = self.visit(input, renamed(&known, (0..input.width()).zip(0..)), outer);
                self.visit(query, Known::new(), &known);
                known
            }
            Rel::Join { kind, left, right, on, lateral } => {
                let (width, is_inner) = (left.width(), *kind == JoinKind::Inner);
                let mut known = if is_inner { self.learn(known, on, outer) } else { known };
                let of_left = self.visit(left, renamed(&known, (0..width).zip(0..)), outer);
                known.extend(of_left.clone());
                let matched = self.learn(known.clone(), on, outer);
                let of_right = renamed(&matched, (width..rel.width()).zip(0..));
                self.visit(right, of_right, if *lateral { &of_left } else { outer });
                if is_inner { matched } else { known }
            }
            other => {
                for (input, _) in other.inputs() {
                    self.visit(input, Known::new(), &Known::new());
                }
                known
            }
        }
    }

    /// Adds what holds of the rows that pass `condition`.
    fn learn(&self, mut known: Known, condition: &Expr, outer: &Known) -> Known {
        let terms = conjuncts(condition);
        // Twice, since `a = b` may come before `b = 1`.
        for term in terms.iter().chain(&terms) {
            let hashes = |expr: &Expr| match expr {
                Expr::Column(column) => known.get(column).cloned(),
                Expr::Outer { depth: 0, column } => outer.get(column).cloned(),
                _ => Some(vec![key::shard_hash(&given(expr, self.params)?)]),
            };
            let learnt = match term {
                Expr::Compare(Comparison::Eq, a, b) => {
                    hashes(a).map(|it| (b, it)).or_else(|| Some((a, hashes(b)?)))
                }
                Expr::Any(Comparison::Eq, value, array) => {
                    given(array, self.params).and_then(|it| {
                        Some((value, it.as_array()?.iter().map(key::shard_hash).collect()))
                    })
                }
                _ => None,
            };
            if let Some((side, hashes)) = learnt
                && let Expr::Column(column) = **side
            {
                known.entry(column).or_insert(hashes);
            }
        }
        known
    }
}

/// What is known of the first column of each pair, as of the second.
fn renamed(known: &Known, pairs: impl Iterator<Item = (usize, usize)>) -> Known {
    pairs.filter_map(|(from, to)| Some((to, known.get(&from)?.clone()))).collect()
}
