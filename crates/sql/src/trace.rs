//! Which stored rows each row of a `SELECT … FOR UPDATE` was made of.
//!
//! PostgreSQL locks a row only as it is fetched, and skips one that its own transaction has changed by
//! then. A portal that has read all its rows needs their keys to do the same.
//!
//! A relation does not say which of its *scans*, the places where it reads a table, are locked. So those
//! of its `FROM` are listed once from the relation and once from the syntax, and paired.
//!
//! Invariant: a traced query has the same rows, with more columns at the end. A key is traced only if
//! PostgreSQL would lock its row at the fetch, so no row is skipped for a table that was only read.

use std::collections::BTreeSet;

use pg_query::protobuf::JoinType;
use tributary_schema::{Catalog, Query, Rel, TableId, widen};
use tributary_value::{Expr, Scope, Value};

use crate::ast::{self, N, Node, each, pg};

/// What a query's `FOR UPDATE`s cover.
#[derive(Default)]
pub struct LockedTables {
    /// Whether each scan that [`widen`] comes to is traced.
    traced: Vec<bool>,
    /// Whether those are all that it locks. When PostgreSQL locks any other depends on its plan.
    is_whole: bool,
}

/// A query that also gives the keys of the rows that it locks.
pub struct Traced {
    pub query: Query,
    /// For each locked table, the columns that have its key.
    pub keys: Vec<(TableId, Vec<usize>)>,
    /// All its tables, if it also locks rows whose keys it does not give.
    pub untraced: Vec<TableId>,
    /// Its own `LIMIT`s on locked rows, and `None` for each that is further in.
    limits: Vec<Option<Expr>>,
}

/// When PostgreSQL locks the rows of a scan.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lock {
    Never,
    AtFetch,
    /// In a subquery that a sort or a join may read to its end before giving a row.
    Sooner,
}

impl LockedTables {
    /// For a `select` that was bound to `rel`, in which so many queries have a `FOR UPDATE`.
    pub(crate) fn of(
        select: &pg::SelectStmt,
        rel: &Rel,
        locking: usize,
        catalog: &Catalog,
    ) -> Self {
        let mut written = Written { catalog, scans: Vec::new(), locking: BTreeSet::new() };
        written.select(select, Place { ctes: &[], lock: Lock::Never, is_buffered: false });
        let bound = scans(rel, true);
        if !bound.iter().map(|it| it.0).eq(written.scans.iter().map(|it| it.0)) {
            return Self::default();
        }
        let mut is_whole = written.locking.len() == locking;
        let mut traced = Vec::new();
        for ((_, is_reached), (_, lock)) in bound.into_iter().zip(written.scans) {
            is_whole &= lock == Lock::Never || lock == Lock::AtFetch && is_reached;
            traced.extend(is_reached.then_some(lock == Lock::AtFetch));
        }
        LockedTables { traced, is_whole }
    }

    /// For the `query` that they are of.
    pub fn trace(&self, query: &Query, catalog: &Catalog) -> Traced {
        let untraced = if self.is_whole { Vec::new() } else { query.rel.tables() };
        let mut query = query.clone();
        let (mut traced, mut tables, mut limits) = (self.traced.iter(), Vec::new(), Vec::new());
        let widened = widen(&mut query.rel, &mut |rel, _| {
            let Rel::Table { table, .. } = rel else { return None };
            let is_traced = traced.next() == Some(&true);
            let table = catalog.tables.get(table).filter(|_| is_traced);
            tables.extend(table.map(|it| it.id));
            Some(Vec::from_iter(table.map(|it| it.key.clone())))
        });
        if !tables.is_empty() {
            find_limits(&query.rel, true, &mut limits);
        }
        Traced { query, keys: tables.into_iter().zip(widened.keys).collect(), untraced, limits }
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

/// Those outside its expressions, in order, each with whether [`widen`] comes to it.
fn scans(rel: &Rel, is_reached: bool) -> Vec<(TableId, bool)> {
    let is_reached = is_reached
        && !matches!(
            rel,
            Rel::Aggregate { .. }
                | Rel::DistinctOn { .. }
                | Rel::Union { .. }
                | Rel::Window { .. }
                | Rel::Recursive { .. }
        );
    match rel {
        Rel::Table { table, .. } => vec![(*table, is_reached)],
        Rel::Subquery { input, .. } => scans(input, is_reached),
        _ => rel.inputs().into_iter().flat_map(|(input, _)| scans(input, is_reached)).collect(),
    }
}

/// The same scans, as the syntax has them.
struct Written<'a> {
    catalog: &'a Catalog,
    scans: Vec<(TableId, Lock)>,
    /// The queries with a `FOR UPDATE` that it has come to, each of which `WITH` may bring several times.
    locking: BTreeSet<*const pg::SelectStmt>,
}

/// What surrounds a query, or an item of `FROM`.
#[derive(Clone, Copy)]
struct Place<'a> {
    ctes: &'a [&'a pg::CommonTableExpr],
    lock: Lock,
    /// Whether its rows go into a sort or a join.
    is_buffered: bool,
}

impl Place<'_> {
    /// Of a query here that takes its locks itself.
    fn own_lock(&self) -> Lock {
        self.lock.max(if self.is_buffered { Lock::Sooner } else { Lock::AtFetch })
    }

    /// PostgreSQL merges a query into the one around it, unless it `stands_alone`.
    fn inherited(&self, stands_alone: bool) -> Lock {
        if stands_alone && self.lock != Lock::Never { self.own_lock() } else { self.lock }
    }
}

impl Written<'_> {
    fn select(&mut self, select: &pg::SelectStmt, outer: Place) {
        let own = select.with_clause.iter().flat_map(|it| each!(CommonTableExpr, it.ctes));
        let ctes = Vec::from_iter(outer.ctes.iter().copied().chain(own.map(|cte| &**cte)));
        if !select.locking_clause.is_empty() {
            self.locking.insert(select);
        }
        let sorts = !select.sort_clause.is_empty();
        let stands_alone = sorts
            || !select.locking_clause.is_empty()
            || select.limit_count.is_some()
            || select.limit_offset.is_some();
        let is_buffered = outer.is_buffered || sorts || select.from_clause.len() > 1;
        let place = Place { ctes: &ctes, lock: outer.inherited(stands_alone), is_buffered };
        select.larg.iter().chain(&select.rarg).for_each(|side| self.select(side, place));
        let lock_of = |name: &str| {
            let is_covered = each!(LockingClause, select.locking_clause).any(|clause| {
                let names = &clause.locked_rels;
                names.is_empty() || each!(RangeVar, names).any(|it| it.relname == name)
            });
            if is_covered { outer.own_lock() } else { place.lock }
        };
        select.from_clause.iter().for_each(|item| self.item(item, place, &lock_of));
    }

    fn item(&mut self, node: &Node, place: Place, lock_of: &dyn Fn(&str) -> Lock) {
        let aliased = |alias: &Option<pg::Alias>, name| {
            let lock = lock_of(alias.as_ref().map_or(name, |it| &it.aliasname));
            Place { lock, ..place }
        };
        match ast::kind(node) {
            Ok(N::RangeVar(item)) => self.named(item, aliased(&item.alias, &item.relname)),
            Ok(N::RangeSubselect(item)) => self.nested(&item.subquery, aliased(&item.alias, "")),
            Ok(N::JoinExpr(join)) => {
                let (left, right) = (&join.larg, &join.rarg);
                // As they are bound.
                let sides: &[_] = match join.jointype() {
                    JoinType::JoinRight => &[right, left],
                    JoinType::JoinFull => &[left, right, right, left],
                    _ => &[left, right],
                };
                for side in sides.iter().copied().flatten() {
                    self.item(side, Place { is_buffered: true, ..place }, lock_of);
                }
            }
            _ => {}
        }
    }

    fn nested(&mut self, query: &Option<Box<Node>>, place: Place) {
        if let Ok(select) = ast::required(query).and_then(|node| ast::select(node)) {
            self.select(select, place);
        }
    }

    fn named(&mut self, item: &pg::RangeVar, place: Place) {
        let cte = place.ctes.iter().rposition(|cte| cte.ctename == item.relname);
        if let Some(at) = cte.filter(|_| item.schemaname.is_empty()) {
            // No `FOR UPDATE` reaches into a query of `WITH`.
            let inner = Place { ctes: &place.ctes[..at], lock: Lock::Never, ..place };
            self.nested(&place.ctes[at].ctequery, inner);
        } else if let Some(table) = self.catalog.table_named(&item.relname) {
            self.scans.push((table.id, place.lock));
        } else if let Some(view) = self.catalog.views.get(&item.relname) {
            self.view(&view.query.rel, place);
        }
    }

    fn view(&mut self, rel: &Rel, place: Place) {
        let lock = place.inherited(matches!(rel, Rel::Sort { .. } | Rel::Limit { .. }));
        let is_buffered = place.is_buffered || matches!(rel, Rel::Sort { .. } | Rel::Join { .. });
        let place = Place { lock, is_buffered, ..place };
        match rel {
            Rel::Table { table, .. } => self.scans.push((*table, lock)),
            Rel::Subquery { input, .. } => self.view(input, place),
            _ => rel.inputs().into_iter().for_each(|(input, _)| self.view(input, place)),
        }
    }
}

/// Adds the `LIMIT`s on locked rows. `rel` `is_outermost` if each of its rows is one of the result.
fn find_limits(rel: &Rel, is_outermost: bool, limits: &mut Vec<Option<Expr>>) {
    match rel {
        Rel::Project { input, .. } | Rel::Subquery { input, .. } => {
            return find_limits(input, is_outermost, limits);
        }
        Rel::Limit { input, limit: Some(limit), .. }
            if rel.fenced().is_none() && input.locks_rows() =>
        {
            limits.push(is_outermost.then(|| limit.clone()))
        }
        _ => {}
    }
    rel.inputs().into_iter().for_each(|(input, _)| find_limits(input, false, limits));
}
