//! `FOR UPDATE` and its kin.
//!
//! Each table that a clause covers is bound under a [`Rel::Lock`] of its own. Once the query has been
//! filtered and sorted, those are lifted to just below its `LIMIT`, so that only the rows which it
//! takes are locked.
//!
//! Invariant: a clause covers its tables or is refused. Lifting changes no row of the query.

use pg_query::protobuf::{LockClauseStrength, LockWaitPolicy};
use tributary_schema::{Catalog, Rel, RowLock, Strength, WhenLocked, Widened, widen};
use tributary_value::{Expr, SqlResult};

use super::Binder;
use crate::ast::{N, Node, each, pg};
use crate::build;
use crate::error::{At, error, unsupported};

/// One `FOR UPDATE`, of the query whose `FROM` is being bound.
pub(super) struct LockClause {
    /// Empty if it covers every item.
    names: Vec<String>,
    strength: Strength,
    when_locked: WhenLocked,
}

pub(super) fn clauses(select: &pg::SelectStmt) -> SqlResult<Vec<LockClause>> {
    let clause = |lock: &pg::LockingClause| {
        if select.larg.is_some() || !select.values_lists.is_empty() {
            return unsupported("FOR UPDATE of a set operation or of VALUES");
        }
        let names = each!(RangeVar, lock.locked_rels).map(|it| locked_name(it, select));
        let strength = match lock.strength() {
            LockClauseStrength::LcsForkeyshare => Strength::KeyShare,
            LockClauseStrength::LcsForshare => Strength::Share,
            LockClauseStrength::LcsFornokeyupdate => Strength::NoKeyUpdate,
            _ => Strength::Update,
        };
        let when_locked = match lock.wait_policy() {
            LockWaitPolicy::LockWaitSkip => WhenLocked::Skip,
            LockWaitPolicy::LockWaitError => WhenLocked::Fail,
            _ => WhenLocked::Wait,
        };
        Ok(LockClause { names: names.collect::<SqlResult<_>>()?, strength, when_locked })
    };
    each!(LockingClause, select.locking_clause).map(clause).collect()
}

/// A name after `FOR UPDATE OF`, which has to be that of a table or subquery in the query's own `FROM`.
fn locked_name(name: &pg::RangeVar, select: &pg::SelectStmt) -> SqlResult<String> {
    let pg::RangeVar { schemaname, relname, location, .. } = name;
    let checked = match select.from_clause.iter().find_map(|item| item_named(item, relname)) {
        _ if !schemaname.is_empty() => {
            Err(error!(SYNTAX_ERROR, "FOR UPDATE must specify unqualified relation names"))
        }
        None => {
            let place = "in FOR UPDATE clause not found in FROM clause";
            Err(error!(UNDEFINED_TABLE, "relation \"{relname}\" {place}"))
        }
        Some(N::RangeVar(_) | N::RangeSubselect(_)) => Ok(relname.clone()),
        Some(_) => unsupported("FOR UPDATE OF a join or a function"),
    };
    checked.at(*location)
}

/// Unlike a column's qualifier, such a name reaches into a join that has an alias.
fn item_named<'n>(item: &'n Node, name: &str) -> Option<&'n N> {
    let item = item.node.as_ref()?;
    let inner = match item {
        N::JoinExpr(it) => it.larg.iter().chain(&it.rarg).find_map(|side| item_named(side, name)),
        _ => None,
    };
    inner.or((name_of(item) == Some(name)).then_some(item))
}

fn name_of(item: &N) -> Option<&str> {
    let (alias, own) = match item {
        N::RangeVar(it) => (&it.alias, Some(&it.relname)),
        N::RangeSubselect(it) => (&it.alias, None),
        N::RangeFunction(it) => (&it.alias, None),
        N::JoinExpr(it) => (&it.alias, None),
        _ => return None,
    };
    alias.as_ref().map(|it| &it.aliasname).or(own).map(String::as_str)
}

impl Binder<'_> {
    /// Has `rel`, which an `item` of `FROM` was bound to, lock its tables if a clause covers it.
    pub(super) fn lock_item(&self, item: &N, rel: &mut Rel) -> SqlResult<()> {
        let is_lockable = match item {
            // No clause reaches into a query of `WITH`.
            N::RangeVar(it) if it.schemaname.is_empty() && !self.lock_clauses.is_empty() => {
                self.ctes.iter().all(|cte| cte.name != it.relname)
            }
            other => matches!(other, N::RangeVar(_) | N::RangeSubselect(_)),
        };
        let covers = |clause: &&LockClause| {
            let is_named = |name: &String| name_of(item) == Some(name);
            is_lockable && (clause.names.is_empty() || clause.names.iter().any(is_named))
        };
        let clauses = self.lock_clauses.iter().filter(covers);
        let how = clauses.map(|it| (it.strength, it.when_locked));
        match how.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))) {
            Some(how) => lock_tables(rel, how, self.catalog),
            None => Ok(()),
        }
    }
}

/// Those of its `FROM`, through views and subqueries.
fn lock_tables(rel: &mut Rel, how: (Strength, WhenLocked), catalog: &Catalog) -> SqlResult<()> {
    match rel {
        Rel::Table { table, .. } => {
            let (table, (strength, when_locked)) = (*table, how);
            let key = catalog.tables.get(&table).expect("it was just bound").key.clone();
            let locks = vec![RowLock { table, scan: 0, key, strength, when_locked }];
            *rel = Rel::Lock { input: Box::new(std::mem::replace(rel, build::unit())), locks };
            Ok(())
        }
        Rel::Lock { input, locks } => {
            for lock in locks {
                (lock.strength, lock.when_locked) =
                    (lock.strength.max(how.0), lock.when_locked.max(how.1));
            }
            lock_tables(input, how, catalog)
        }
        Rel::Limit { input, .. } => lock_tables(input, how, catalog).map(|()| lift(input)),
        Rel::Subquery { input, .. } => lock_tables(input, how, catalog),
        Rel::Window { .. } => unsupported("FOR UPDATE with a window function"),
        // No clause reaches into a query of `WITH`.
        Rel::Recursive { .. } => Ok(()),
        Rel::Aggregate { .. } | Rel::DistinctOn { .. } | Rel::Union { .. } => {
            unsupported("FOR UPDATE with grouping, DISTINCT, UNION or FULL JOIN")
        }
        _ => rel.inputs_mut().into_iter().try_for_each(|(it, _)| lock_tables(it, how, catalog)),
    }
}

/// Appends to the columns of a `FROM` the keys that its locks will need. Later that would move the columns
/// of subqueries, which nothing may read unless it needs them.
pub(super) fn with_keys(mut from: Rel) -> Rel {
    let width = from.width();
    let Widened { places, keys } = widen(&mut from, &mut |rel, _| keys_locked(rel));
    match from.width() == width {
        true => from,
        false => build::project(
            from,
            places.into_iter().chain(keys.concat()).map(Expr::Column).collect(),
        ),
    }
}

fn keys_locked(rel: &Rel) -> Option<Vec<Vec<usize>>> {
    match rel {
        Rel::Lock { locks, .. } => Some(locks.iter().map(|lock| lock.key.clone()).collect()),
        Rel::Limit { .. } => Some(Vec::new()),
        _ => None,
    }
}

/// Moves to the top of `rel` the locks in its `FROM` that are under no `LIMIT`.
pub(super) fn lift(rel: &mut Rel) {
    let (width, mut locks) = (rel.width(), Vec::<RowLock>::new());
    let widened = widen(rel, &mut |rel, scans_before| {
        let keys = keys_locked(rel);
        if let Rel::Lock { input, locks: own } = rel {
            locks.extend(own.drain(..).map(|it| RowLock { scan: scans_before + it.scan, ..it }));
            *rel = std::mem::replace(input, build::unit());
        }
        keys
    });
    if locks.is_empty() {
        return;
    }
    locks.iter_mut().zip(widened.keys).for_each(|(lock, key)| lock.key = key);
    let locked = Rel::Lock { input: Box::new(std::mem::replace(rel, build::unit())), locks };
    *rel = match locked.width() == width {
        true => locked,
        false => build::project(locked, widened.places.into_iter().map(Expr::Column).collect()),
    };
}
