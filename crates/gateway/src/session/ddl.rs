//! Statements that change the catalog, and `EVICT CACHE`.
//!
//! DDL that is a transaction of its own builds the next catalog from this node's and swaps it in at
//! the sequencer, starting over if another got there first. It keeps no write out, and a new constraint
//! is checked while writes go on. If it is cut short meanwhile, it is [taken back](crate::leases).
//! With other statements, if it [needs locks](Ddl::needs_locks), or if it [reshapes] a table, it is part of a
//! [migration](super::migration).
//! Neither has a `statement_timeout`, unless the client has chosen one.
//!
//! Invariants: a table loses its name or changes its columns only after every shard is fenced. When DDL has
//! committed, every node that is up has the change, and what it built is readable.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_query::{Isolation, Transaction};
use tributary_schema::{
    Cache, CacheId, Catalog, Delta, LeaseId, Query, Rel, Restart, SourceId, TableId, TableMode,
};
use tributary_sql::{Applied, Ddl, FollowUp, Notice, Statement, Task, is_being_altered};
use tributary_value::meter::Meter;
use tributary_value::{AmbientCall, Expr, Scope, SqlError, SqlResult, SqlState, Value};

use super::block::Blocks;
use super::caller::Caller;
use super::locks::await_leases;
use super::migration::tables_newly_viewed;
use super::migrator::Migrator;
use super::set::apply_set_config;
use super::swap::{
    MAX_ATTEMPTS, PATIENCE, await_finished, await_published, await_published_or_warn,
    check_sequences, contended, enforce_revocations, fence, leave_as_it_is, swap,
};
use crate::Shared;
use crate::codec::{Output, Tag};
use crate::prepared::Prepared;

fn no_such_cache(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("cache \"{name}\" does not exist"))
}

/// The sources of the indexes that `new` adds.
fn new_indexes(old: &Catalog, new: &Catalog) -> Vec<SourceId> {
    let indexes = new.tables.values().flat_map(|table| &table.indexes);
    indexes.map(|index| index.source).filter(|source| !old.sources.contains_key(source)).collect()
}

/// Whether `new` drops a table, or gives one another name or other columns. Whoever sees that must also see
/// the last write that any shard takes for the table as it was.
fn reshapes(old: &Catalog, new: &Catalog) -> bool {
    old.tables.edits(&new.tables).into_iter().any(|(id, new)| {
        let old = old.tables.get(&id).filter(|old| !old.hidden);
        old.is_some_and(|old| new.is_none_or(|it| it.name != old.name || it.columns != old.columns))
    })
}

/// The tables and sequences that a change has to wait for, if others have locked them.
fn concerned((old, new): (&Catalog, &Catalog), delta: &Delta) -> Vec<TableId> {
    let changed = delta.definitions.tables.iter().map(|(table, _)| *table);
    let checked = new.unfinished.iter().filter(|it| !old.leases.contains_key(it.0));
    let sequences = delta.definitions.sequences.iter().map(|(id, _)| id.lock());
    let others = checked.map(|it| it.1.table()).chain(sequences);
    changed.chain(tables_newly_viewed(old, new)).chain(others).collect()
}

/// The change that gives each of these sequences its next value.
pub fn restart(
    sequences: BTreeMap<String, Restart>,
) -> impl Fn(&Catalog) -> SqlResult<(Catalog, ())> {
    let restart = |catalog: Catalog, (name, next): (&String, &Restart)| {
        tributary_sql::restart_sequence(&catalog, name, *next)
    };
    move |catalog| Ok((sequences.iter().try_fold(catalog.clone(), restart)?, ()))
}

/// Runs the statements that change the catalog.
pub struct Definer<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
    pub blocks: &'a mut Blocks,
    pub out: &'a mut Output,
}

impl Definer<'_> {
    fn migrator(&mut self) -> Migrator<'_> {
        Migrator::new(self.shared, self.caller, self.blocks)
    }

    /// Has the catalog become what `change` makes of it, now or when the open block commits, and
    /// passes on what else it returns.
    pub async fn alter<T>(
        &mut self,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)> + Send + Sync + 'static,
    ) -> SqlResult<T> {
        self.caller.stop_clock();
        let change = move |catalog: &Catalog| super::bounds::apply(catalog, &change);
        match self.blocks.open {
            Some(_) => self.migrator().alter(change).await,
            None => {
                let canceller = self.caller.settings().canceller.clone();
                let mut holder = self.shared.engine.begin(Isolation::ReadCommitted, false);
                let change = |catalog: &Catalog| canceller.plan(|| change(catalog));
                self.alter_under(Some(&mut holder), change).await
            }
        }
    }

    async fn alter_now<T>(
        &mut self,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)>,
    ) -> SqlResult<T> {
        self.alter_under(None, change).await
    }

    /// With a `holder` for its locks, it waits for whoever has locked one of its tables as a whole.
    async fn alter_under<T>(
        &mut self,
        mut holder: Option<&mut Transaction>,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)>,
    ) -> SqlResult<T> {
        // A migration's `setval` comes here. It must not wait for its own lease.
        let (shared, own) = (self.shared, self.blocks.migration().map(|it| it.tenancy.id));
        let mut locked = Vec::new();
        for _ in 0..MAX_ATTEMPTS {
            let turn = self.caller.canceller.guard(shared.ddl_turn.lock()).await?;
            let current = shared.cluster.catalog();
            let (next, extra) = match change(&current) {
                Err(error) if is_being_altered(&error) => {
                    drop(turn);
                    await_finished(self.caller, &current).await?;
                    continue;
                }
                changed => changed?,
            };
            let delta = Delta::between(&current, &next);
            let concerned = concerned((&current, &next), &delta);
            let tables = concerned.iter().flat_map(|id| current.tables.get(id));
            let tables = tables.filter(|it| !it.hidden && current.upstream.is_none());
            let tables = Vec::from_iter(tables.map(|it| (it.id, TableMode::RowExclusive)));
            let is_leased = |catalog: &Catalog| {
                concerned.iter().any(|it| catalog.lessee(*it).is_some_and(|it| Some(it) != own))
            };
            if is_leased(&current) {
                drop(turn);
                await_leases(&shared.engine, self.caller, |_| concerned).await?;
            } else if let Some(holder) = holder.as_mut().filter(|_| tables != locked) {
                drop(turn);
                let mut context =
                    self.caller.locals.context(&current, self.caller.progress.epoch());
                holder.lock_tables(&tables, &mut context).await?;
                self.caller.progress.raise(context.epoch);
                locked = tables;
            } else if delta.is_empty() {
                if leave_as_it_is(self.caller, &current).await? {
                    return Ok(extra);
                }
            } else {
                check_sequences(self.caller, &current, &next).await?;
                if swap(self.caller, &current, next).await? {
                    drop(turn);
                    enforce_revocations(self.caller, &current, self.out).await;
                    return Ok(extra);
                }
            }
        }
        Err(contended())
    }

    /// It leaves a block open if it has needed one.
    pub async fn run_ddl(&mut self, ddl: &Ddl) -> SqlResult<Tag> {
        self.caller.settings().check_writable(ddl.tag())?;
        let ddl = ddl.at(self.blocks.started());
        let tag = Tag::plain(ddl.tag());
        if self.blocks.is_open() || ddl.needs_locks() || !self.define_alone(ddl.clone()).await? {
            self.blocks.begin_implicitly(self.caller.settings());
            self.define_in_block(ddl).await?;
        }
        Ok(tag)
    }

    fn notify(&mut self, notices: Vec<Notice>) {
        for notice in notices {
            match notice.warning {
                true => self.out.warning(SqlState::WARNING, &notice.message),
                false => self.out.notice(&notice.message),
            }
        }
    }

    async fn define_in_block(&mut self, ddl: Ddl) -> SqlResult<()> {
        let apply = move |catalog: &Catalog| {
            let Applied { catalog, notices, follow_up, redefined } =
                tributary_sql::apply_ddl(catalog, &ddl)?;
            // In a transaction a constraint can be confirmed at once, since both fail together.
            Ok(match follow_up {
                Some(it) => (it.confirm(&catalog), (notices, redefined, Some((it.tasks, catalog)))),
                None => (catalog, (notices, redefined, None)),
            })
        };
        let (notices, redefined, checks) = self.alter(apply).await?;
        if !redefined.is_empty() {
            let migration = self.blocks.open.as_mut().and_then(|block| block.migration.as_mut());
            migration.expect("it has just taken a step").note_redefined(redefined);
        }
        self.notify(notices);
        let Some((tasks, unconfirmed)) = checks else { return Ok(()) };
        self.migrator().run_tasks(&tasks, &unconfirmed).await
    }

    /// Says false, having done nothing, if it would have to fence the shards first.
    async fn define_alone(&mut self, ddl: Ddl) -> SqlResult<bool> {
        // However this ends, dropping the tenancy has whatever is still unfinished taken back.
        let tenancy = self.shared.tenants.admit(&self.shared.host, &self.shared.cluster);
        let (owner, cluster) = (tenancy.id, self.shared.cluster.clone());
        let seen = self.caller.progress.epoch();
        let apply = move |old: &Catalog| {
            let Applied { mut catalog, notices, follow_up, .. } =
                tributary_sql::apply_ddl(old, &ddl)?;
            // Nobody sees what a follow-up adds before that has fenced them.
            if follow_up.is_none() && reshapes(old, &catalog) {
                return Ok((old.clone(), None));
            }
            // The new names may not be read with the rows of before the writes that led up to them.
            catalog.since = seen.max(cluster.newest()).0;
            if let Some(FollowUp { addition, .. }) = &follow_up {
                catalog.start_statement(owner, addition.clone());
            }
            let indexes = new_indexes(old, &catalog);
            Ok((catalog, Some((notices, follow_up, indexes))))
        };
        let Some((notices, follow_up, indexes)) = self.alter(apply).await? else {
            return Ok(false);
        };
        self.notify(notices);
        if let Some(follow_up) = follow_up {
            self.follow_up(&follow_up, owner).await?;
            await_published_or_warn(self.caller, self.out, &indexes).await;
            return Ok(true);
        }
        let withdraw = |catalog: &Catalog| tributary_sql::withdraw_indexes(catalog, &indexes);
        self.await_built(&indexes, withdraw).await.map(|()| true)
    }

    /// Checks a new constraint against the rows that came before it, and keeps or drops it.
    async fn follow_up(&mut self, follow_up: &FollowUp, owner: LeaseId) -> SqlResult<()> {
        let checked = self.run_tasks(&follow_up.tasks).await;
        // Winding up puts the deadline off.
        let checked = checked.map_err(|error| self.caller.canceller.deadline.as_told(error));
        self.caller.stop_clock();
        self.caller.canceller.wind_up();
        let conclude = if checked.is_ok() { FollowUp::confirm } else { FollowUp::undo };
        // Earlier epochs may break the constraint, or lack its claims.
        let since = self.caller.progress.epoch().0;
        let change = |catalog: &Catalog| {
            let mut catalog = Catalog { since, ..catalog.clone() };
            let lost = || SqlError::refused("the statement was undone while its node was down");
            catalog.end_lease(owner).ok_or_else(lost)?;
            Ok((conclude(follow_up, &catalog), ()))
        };
        self.alter_now(change).await.and(checked)
    }

    async fn run_tasks(&mut self, tasks: &[Task]) -> SqlResult<()> {
        let catalog = &self.shared.cluster.catalog();
        fence(self.caller, catalog).await?;
        for task in tasks {
            self.caller.stop_clock();
            self.caller.catch_up().await?;
            let epoch = self.caller.read_epoch();
            let (engine, context) =
                (&self.shared.engine, &mut self.caller.locals.context(catalog, epoch));
            match task {
                Task::Validate { violations, error } => {
                    let found = engine.finds_any(violations, context);
                    let found = self.caller.canceller.guard(found).await?;
                    self.caller.allow(PATIENCE);
                    if self.caller.acknowledge(found).await? {
                        return Err(error.clone());
                    }
                }
                Task::FindParents { table, name } => {
                    let found = engine.find_parents((*table, name), context);
                    let found = self.caller.canceller.guard(found).await?;
                    self.caller.allow(PATIENCE);
                    self.caller.acknowledge(found).await?;
                }
                Task::BuildClaims { table, claims } => {
                    let built = engine.build_claims(*table, *claims, context);
                    let built = self.caller.canceller.guard(built).await?;
                    self.caller.allow(PATIENCE);
                    self.caller.acknowledge(built).await?;
                }
            }
        }
        self.caller.catch_up().await
    }

    /// Carries out the calls of `set_config` and `setval` that a query has made.
    pub async fn conclude_query<T>(
        &mut self,
        query: &Query,
        params: &[Value],
        rows: SqlResult<T>,
    ) -> SqlResult<T> {
        let restarts = self.caller.locals.state.take_restarts();
        let rows = apply_set_config(self.caller, self.blocks, rows);
        if restarts.is_empty() || rows.as_ref().is_err_and(|it| precedes_effects(it, query, params))
        {
            return rows;
        }
        let restarted = Box::pin(self.restart_sequences(restarts)).await;
        rows.and_then(|rows| restarted.map(|()| rows))
    }

    /// Nothing that a block defines is built before it commits. A lone statement has committed by now, so
    /// it may say that it was cancelled only once `withdraw` has taken it back.
    async fn await_built(
        &mut self,
        sources: &[SourceId],
        withdraw: impl Fn(&Catalog) -> SqlResult<Catalog>,
    ) -> SqlResult<()> {
        if self.blocks.is_open() {
            return Ok(());
        }
        let Err(mut error) = await_published(self.caller, self.out, sources).await else {
            return Ok(());
        };
        if error.state == SqlState::QUERY_CANCELED {
            self.caller.canceller.wind_up();
            if self.alter_now(|catalog| Ok((withdraw(catalog)?, ()))).await.is_ok() {
                return Err(error);
            }
        }
        error.state = SqlState::OUTCOME_UNKNOWN;
        Err(error.with_detail("It goes on being built, until it is dropped."))
    }

    /// For `setval`. As in PostgreSQL, it is rolled back only with a statement that has made or
    /// restarted the sequence, or altered more than its owner.
    pub async fn restart_sequences(
        &mut self,
        restarts: BTreeMap<String, Restart>,
    ) -> SqlResult<()> {
        let migration = self.blocks.migration();
        let is_own =
            |(name, _): &(String, Restart)| migration.is_some_and(|it| it.has_defined(name));
        let (own, common): (BTreeMap<_, _>, BTreeMap<_, _>) =
            restarts.into_iter().partition(is_own);
        if !common.is_empty() {
            self.restart_now(common).await?;
        }
        for (name, to) in own {
            let migration = self.blocks.migration().expect("it has defined the sequence");
            let setval = migration.setval(&name, to);
            self.alter(restart([(name, to)].into())).await?;
            let migration = self.blocks.open.as_mut().and_then(|block| block.migration.as_mut());
            migration.expect("it was there above").note_setval(setval);
            self.caller.restore_clock();
        }
        Ok(())
    }

    async fn restart_now(&mut self, restarts: BTreeMap<String, Restart>) -> SqlResult<()> {
        // No failure of the commit could take this back.
        if let Some(transaction) = self.blocks.transaction() {
            transaction.confirm_locks(self.caller.canceller.deadline.at()).await?;
        }
        let change = restart(restarts);
        let change = |catalog: &Catalog| {
            let (next, ()) = super::bounds::apply(catalog, &change)?;
            let installed = Catalog { version: catalog.version + 1, ..next.clone() };
            Ok((next, (catalog.clone(), installed)))
        };
        let (replaced, installed) = self.alter_now(change).await?;
        let Some(block) = self.blocks.open.as_mut() else { return Ok(()) };
        // The new catalog describes a snapshot as well as the one that it replaced, and DDL
        // that follows needs the newest.
        let installed = Arc::new(installed);
        if let Some(pinned) = block.pinned.as_mut().filter(|it| it.version == replaced.version) {
            *pinned = installed.clone();
        }
        block.migration.iter_mut().try_for_each(|it| it.pass_restart(&replaced, &installed))
    }

    pub async fn create_cache(&mut self, prepared: &Prepared) -> SqlResult<Tag> {
        self.caller.settings().check_writable("CREATE CACHE")?;
        let parsed = prepared.parsed.clone().expect("the statement is not empty");
        let create = move |catalog: &Catalog| {
            // The tables may have changed since the statement was bound.
            let Statement::CreateCache { name, sql, query, if_not_exists } =
                tributary_sql::bind(&parsed, catalog, &[])?
            else {
                unreachable!("a statement keeps its kind")
            };
            let exists = if_not_exists && catalog.cache_named(&name).is_some();
            let next = match exists {
                true => catalog.clone(),
                false => tributary_plan::create_sharing_cache(catalog, &name, &sql, query)?,
            };
            let cache = Arc::clone(next.cache_named(&name).expect("it exists by now"));
            Ok((next, (cache, exists)))
        };
        let (cache, existed) = self.alter(create).await?;
        if existed {
            self.out.notice(&format!("cache \"{}\" already exists, skipping", cache.name));
        }
        self.await_cache(cache, existed).await?;
        Ok(Tag::plain("CREATE CACHE"))
    }

    /// A build starts afresh after a very large write. But one that meets too large a row does so every time.
    async fn await_cache(&mut self, mut cache: Arc<Cache>, existed: bool) -> SqlResult<()> {
        const BUILDS: usize = 3;
        let (name, query) = (cache.name.clone(), cache.query.clone());
        let current =
            |catalog: &Catalog| catalog.cache_named(&name).filter(|it| it.query == query).cloned();
        let withdraw = |catalog: &Catalog| match current(catalog).filter(|_| !existed) {
            Some(cache) => Ok(tributary_plan::drop_cache(catalog, cache.id)),
            None => Ok(catalog.clone()),
        };
        for _ in 0..BUILDS {
            let told = self.out.0.len();
            self.await_built(&cache.sources, withdraw).await?;
            let again = current(&self.blocks.catalog()).filter(|it| it.sources != cache.sources);
            let Some(again) = again else { return Ok(()) };
            // It was warned that the cache is not ready.
            self.out.0.truncate(told);
            cache = again;
        }
        self.alter_now(|catalog| Ok((withdraw(catalog)?, ()))).await?;
        let message = format!("cache \"{name}\" could not be built in {BUILDS} attempts");
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(
            "A row may be too long for its conditions, or very large writes may be going on.",
        ))
    }

    pub async fn drop_cache(&mut self, name: &str, if_exists: bool) -> SqlResult<Tag> {
        self.caller.settings().check_writable("DROP CACHE")?;
        let wanted = name.to_owned();
        let remove = move |catalog: &Catalog| match catalog.cache_named(&wanted) {
            Some(cache) => Ok((tributary_plan::drop_cache(catalog, cache.id), true)),
            None if if_exists => Ok((catalog.clone(), false)),
            None => Err(no_such_cache(&wanted)),
        };
        if !self.alter(remove).await? {
            self.out.notice(&format!("{}, skipping", no_such_cache(name).message));
        }
        Ok(Tag::plain("DROP CACHE"))
    }

    pub async fn evict_cache(
        &mut self,
        cache: CacheId,
        arguments: Option<&[Expr]>,
        catalog: &Catalog,
    ) -> SqlResult<Tag> {
        let key = match arguments {
            Some(arguments) => {
                let started = self.blocks.started();
                Some(self.caller.constants(&self.shared.engine, arguments, catalog, started).await?)
            }
            None => None,
        };
        self.shared.views.evict(cache, key.as_deref()).await?;
        Ok(Tag::plain("EVICT CACHE"))
    }
}

/// An error undoes no `setval`, but these come before any. A refusal or a cancellation says that nothing has happened,
/// and PostgreSQL evaluates constants while it plans. If a subquery has run early, the error may
/// have come first, and a sequence must not be wound back on that doubt.
fn precedes_effects(error: &SqlError, query: &Query, params: &[Value]) -> bool {
    /// A constant that takes longer is taken not to be the cause.
    const STEPS: u64 = 1 << 22;
    let is_cause = |expr: &Expr| {
        expr.is_row_independent()
            && expr.is_deterministic()
            && expr.eval(&[], &Scope::new(params)).is_err_and(|own| own == *error)
    };
    let has_cause =
        || query.rel.any(&|rel| rel.expressions().iter().any(|it| it.contains(&is_cause)));
    matches!(error.state, SqlState::REFUSED | SqlState::QUERY_CANCELED)
        || sets_early(&query.rel, false)
        || Meter::new(STEPS).run(has_cause)
}

/// Whether it has a `setval` in a subquery that runs before it is reached. `is_in_order` says that
/// those at its top do not.
fn sets_early(rel: &Rel, is_in_order: bool) -> bool {
    match rel {
        Rel::Subquery { input, query, .. } => {
            !is_in_order && query.calls(|call| call == AmbientCall::SetVal)
                || sets_early(query, false)
                || sets_early(input, is_in_order)
        }
        _ => rel.inputs().into_iter().any(|(input, _)| sets_early(input, rel.is_in_order())),
    }
}
