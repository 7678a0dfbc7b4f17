//! Which stored rows each row of a `SELECT … FOR UPDATE` was made of.
//!
//! PostgreSQL locks a row only as it is fetched, and skips one that its own transaction has changed by
//! then. A portal that has read all its rows needs their keys to do the same.
//!
//! Invariant: a traced query has the same rows, with more columns at the end. A key is traced only if
//! PostgreSQL would lock its row, so no row is skipped for a table that was only read.

use std::collections::BTreeMap;

use tributary_schema::{Catalog, Query, Rel, TableId};
use tributary_value::{Expr, Scope, Value};

use crate::ast::{self, N, Node, each, pg};
use crate::build;

/// How many times each table is among the items of `FROM` that a query's outermost `FOR UPDATE` covers.
#[derive(Default)]
pub struct LockedTables(BTreeMap<TableId, usize>);

/// A query that also gives the keys of the rows that it locks.
pub struct Traced {
    pub query: Query,
    /// For each locked table, the columns that have its key.
    pub keys: Vec<(TableId, Vec<usize>)>,
    /// Its own `LIMIT`s, and `None` for each that is further in.
    limits: Vec<Option<Expr>>,
}

impl LockedTables {
    /// For a `select` that was bound to `rel`. No `FOR UPDATE` reaches into a query of `WITH`.
    pub(crate) fn of(
        select: &pg::SelectStmt,
        rel: &Rel,
        has_with: bool,
        catalog: &Catalog,
    ) -> Self {
        let (mut locked, mut names, mut covers_all) = (Self::default(), Vec::new(), false);
        for lock in each!(LockingClause, select.locking_clause) {
            covers_all |= lock.locked_rels.is_empty();
            names.extend(each!(RangeVar, lock.locked_rels).map(|it| &it.relname));
        }
        if covers_all && !has_with {
            locked.add(rel);
            return locked;
        }
        let ctes = select.with_clause.iter().flat_map(|it| each!(CommonTableExpr, it.ctes));
        let ctes: Vec<_> = ctes.map(|cte| &cte.ctename).collect();
        for item in select.from_clause.iter().flat_map(named_items) {
            let name = item.alias.as_ref().map_or(&item.relname, |alias| &alias.aliasname);
            let is_cte = item.schemaname.is_empty() && ctes.contains(&&item.relname);
            if is_cte || !(covers_all || names.contains(&name)) {
                continue;
            }
            if let Some(table) = catalog.table_named(&item.relname) {
                locked.add(&build::scan(table));
            } else if let Some(view) = catalog.views.get(&item.relname) {
                locked.add(&view.query.rel);
            }
        }
        locked
    }

    fn add(&mut self, rel: &Rel) {
        match rel {
            Rel::Table { table, .. } => *self.0.entry(*table).or_default() += 1,
            Rel::Join { left, right, .. } => [left, right].into_iter().for_each(|it| self.add(it)),
            Rel::Filter { input, .. }
            | Rel::Project { input, .. }
            | Rel::Subquery { input, .. }
            | Rel::Sort { input, .. }
            | Rel::Limit { input, .. } => self.add(input),
            _ => {}
        }
    }

    /// For the `query` that they are of.
    pub fn trace(&self, query: &Query, catalog: &Catalog) -> Traced {
        let (mut query, mut read) = (query.clone(), Self::default());
        read.add(&query.rel);
        // Where a table is both locked and only read, nothing says which is which.
        read.0.retain(|table, count| self.0.get(table) == Some(count));
        let mut tracer = Tracer { tables: read, catalog, limits: Vec::new() };
        let keys = match query.rel.any(&Rel::is_in_order) {
            true => Vec::new(),
            false => tracer.widen(&mut query.rel, true),
        };
        Traced { query, keys, limits: tracer.limits }
    }
}

impl Traced {
    /// Whether a `LIMIT` may have left out rows, if it gave so many.
    pub fn may_be_cut(&self, rows: usize, params: &[Value]) -> bool {
        let count = |limit: &Expr| limit.eval(&[], &Scope::new(params)).ok()?.as_int();
        let mut counts = self.limits.iter().map(|limit| limit.as_ref().and_then(count));
        counts.any(|count| count.is_none_or(|count| count <= rows as i64))
    }
}

fn named_items(node: &Node) -> Vec<&pg::RangeVar> {
    match ast::kind(node) {
        Ok(N::RangeVar(item)) => vec![item],
        Ok(N::JoinExpr(join)) => {
            join.larg.iter().chain(&join.rarg).flat_map(|side| named_items(side)).collect()
        }
        _ => Vec::new(),
    }
}

type Keys = Vec<(TableId, Vec<usize>)>;

struct Tracer<'a> {
    tables: LockedTables,
    catalog: &'a Catalog,
    limits: Vec<Option<Expr>>,
}

impl Tracer<'_> {
    /// Appends the keys that `rel` would drop. It `is_outermost` if each of its rows is one of the result.
    fn widen(&mut self, rel: &mut Rel, is_outermost: bool) -> Keys {
        let width = rel.width();
        match rel {
            Rel::Table { table, .. } if self.tables.0.contains_key(table) => {
                Vec::from_iter(self.catalog.tables.get(table).map(|it| (it.id, it.key.clone())))
            }
            Rel::Filter { input, .. } | Rel::Sort { input, .. } => self.widen(input, false),
            Rel::Limit { input, limit, .. } => {
                self.limits.extend(limit.clone().map(|limit| is_outermost.then_some(limit)));
                self.widen(input, false)
            }
            Rel::Project { input, columns } => moved(self.widen(input, is_outermost), |from| {
                columns.push(Expr::Column(from));
                columns.len() - 1
            }),
            Rel::Subquery { input, .. } => {
                let keys = self.widen(input, is_outermost);
                let added = input.width() - (width - 1);
                put_last(rel, width - 1, added, keys)
            }
            Rel::Join { left, right, on, .. } => {
                let middle = left.width();
                let mut keys = self.widen(left, false);
                let added = left.width() - middle;
                keys.extend(moved(self.widen(right, false), |at| middle + added + at));
                *on = on.clone().map_columns(|at| if at < middle { at } else { at + added });
                put_last(rel, middle, added, keys)
            }
            _ => Vec::new(),
        }
    }
}

fn moved(mut keys: Keys, mut to: impl FnMut(usize) -> usize) -> Keys {
    keys.iter_mut().flat_map(|(_, columns)| columns).for_each(|at| *at = to(*at));
    keys
}

/// Moves `count` columns from `start` to the end, so that the others are where they were without them.
fn put_last(rel: &mut Rel, start: usize, count: usize, keys: Keys) -> Keys {
    if count == 0 {
        return keys;
    }
    let mut order = Vec::from_iter(0..rel.width());
    order[start..].rotate_left(count);
    let columns = order.iter().copied().map(Expr::Column).collect();
    *rel = build::project(std::mem::replace(rel, build::unit()), columns);
    moved(keys, |from| order.iter().position(|it| *it == from).expect("every column is kept"))
}
