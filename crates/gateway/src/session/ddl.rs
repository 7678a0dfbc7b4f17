//! Statements that change the catalog, and `EVICT CACHE`.
//!
//! DDL that is a transaction of its own builds the next catalog from this node's and swaps it in at
//! the sequencer, starting over if another got there first. It locks nothing, and a new constraint
//! is checked while writes go on. With other statements, it is part of a [migration](super::migration).
//! Neither has a `statement_timeout`.
//!
//! Invariant: when DDL has committed, every node that is up has the change, and what it built is
//! readable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::{CatalogError, Epoch};
use tributary_schema::{CacheId, Catalog, Delta, SourceId};
use tributary_sql::{Ddl, FollowUp, Statement, Task};
use tributary_value::{AmbientCall, Expr, Function, SqlError, SqlResult, SqlState};

use super::Session;
use super::settings::NO_TIMEOUT;
use crate::prepared::Prepared;
use crate::wire::Tag;

pub const MAX_ATTEMPTS: usize = 100;
/// How long DDL waits for a shard or an epoch that is out of reach. Several elections fit in it.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// `EVICT CACHE` waits at least this long for a cluster that is out of reach, whatever the timeout.
const EVICTION_PATIENCE: Duration = Duration::from_secs(5);

pub fn contended() -> SqlError {
    SqlError::refused("the catalog keeps being changed by others")
}

fn no_such_cache(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("cache \"{name}\" does not exist"))
}

/// The sources of the indexes that `new` adds.
fn new_indexes(old: &Catalog, new: &Catalog) -> Vec<SourceId> {
    let indexes = new.tables.values().flat_map(|table| &table.indexes);
    indexes.map(|index| index.source).filter(|source| !old.sources.contains_key(source)).collect()
}

/// The change that gives each of these sequences its next value.
pub fn restart(sequences: BTreeMap<String, i64>) -> impl Fn(&Catalog) -> SqlResult<(Catalog, ())> {
    let restart = |catalog: Catalog, (name, next): (&String, &i64)| {
        tributary_sql::restart_sequence(&catalog, name, *next)
    };
    move |catalog| Ok((sequences.iter().try_fold(catalog.clone(), restart)?, ()))
}

impl Session {
    /// Has the catalog become what `change` makes of it, now or when the open block commits, and
    /// passes on what else it returns.
    pub(super) async fn alter<T>(
        &mut self,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)> + Send + Sync + 'static,
    ) -> SqlResult<T> {
        self.stop_clock();
        let change = move |catalog: &Catalog| super::bounds::apply(catalog, &change);
        match self.block {
            Some(_) => self.alter_privately(change).await,
            None => self.alter_now(change).await,
        }
    }

    async fn alter_now<T>(
        &mut self,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)>,
    ) -> SqlResult<T> {
        let shared = self.shared.clone();
        for _ in 0..MAX_ATTEMPTS {
            let turn = self.interrupts.cancellable(shared.ddl_turn.lock()).await?;
            let current = shared.cluster.catalog();
            let (next, extra) = change(&current)?;
            let delta = Delta::between(&current, &next);
            let is_locked = |catalog: &Catalog| {
                delta.definitions.tables.iter().any(|(table, _)| catalog.lessee(*table).is_some())
            };
            if is_locked(&current) {
                drop(turn);
                self.await_unlocked(Instant::now() + NO_TIMEOUT, is_locked).await?;
            } else if delta.is_empty() {
                return self.check_connected().map(|()| extra);
            } else if self.swap(&current, next).await? {
                return Ok(extra);
            }
        }
        Err(contended())
    }

    fn check_connected(&self) -> SqlResult<()> {
        match self.shared.cluster.is_cut_off() {
            true => Err(SqlError::refused("this node cannot reach the sequencer")),
            false => Ok(()),
        }
    }

    /// Says false if the catalog's version was no longer `current`'s.
    pub(super) async fn swap(&mut self, current: &Catalog, next: Catalog) -> SqlResult<bool> {
        self.check_connected()?;
        super::bounds::check_swap(current, &next)?;
        match self.shared.cluster.swap_catalog(current.version, next).await {
            Ok(epoch) => self.progress.raise(epoch),
            Err(CatalogError::Conflict) => return Ok(false),
            Err(error @ CatalogError::OutcomeUnknown) => {
                return Err(SqlError::new(SqlState::OUTCOME_UNKNOWN, error.to_string()));
            }
        }
        Ok(true)
    }

    fn stop_clock(&mut self) {
        self.locals.deadline = Instant::now() + NO_TIMEOUT;
    }

    /// Raises the session to an epoch that shows every write that knew nothing of `catalog`. A shard
    /// accepts those until it has logged that.
    pub(super) async fn fence(&mut self, catalog: &Catalog) -> SqlResult<()> {
        let fence = self.shared.shards.fence(catalog);
        let fence = self.interrupts.cancellable(tokio::time::timeout(PATIENCE, fence)).await?;
        self.progress.raise(fence.map_err(|_| SqlError::refused("a shard cannot be reached"))?);
        Ok(())
    }

    /// Waits until every node that is up has the change that the session has just committed.
    pub(super) async fn await_everywhere(&mut self, epoch: Epoch) -> SqlResult<()> {
        let known = tokio::time::timeout(PATIENCE, self.shared.cluster.wait_everywhere(epoch));
        let message = "the transaction has committed, but not every node has heard of it";
        known.await.map(drop).map_err(|_| SqlError::new(SqlState::OUTCOME_UNKNOWN, message))
    }

    /// Nothing that a block defines is built before it commits.
    pub(super) async fn await_published(&mut self, sources: &[SourceId]) -> SqlResult<()> {
        if sources.is_empty() || self.block.is_some() {
            return Ok(());
        }
        let published = self.shared.cluster.wait_published(sources);
        let published = self.interrupts.cancellable(published).await.map_err(|cancelled| {
            cancelled.with_detail("It goes on being built, until it is dropped.")
        })?;
        // The statement has taken effect either way, so it must not say that it can be retried.
        match published {
            Ok(epoch) => self.progress.raise(epoch),
            Err(_) => self.out.warning(
                SqlState::WARNING,
                "it is not ready: it was dropped, or started afresh, while it was being built",
            ),
        }
        Ok(())
    }

    pub(super) async fn run_ddl(&mut self, ddl: &Ddl) -> SqlResult<Tag> {
        self.check_writable(ddl.tag())?;
        self.stop_clock();
        let now = Expr::Call(Function::Ambient(AmbientCall::Now), Vec::new());
        let ddl = ddl.at(match &self.block {
            Some(block) => block.transaction.started(),
            None => self.constants(&[now], &self.catalog()).await?.remove(0),
        });
        let (tag, is_private) = (Tag::plain(ddl.tag()), self.block.is_some());
        let apply = move |catalog: &Catalog| {
            let mut applied = tributary_sql::apply_ddl(catalog, &ddl)?;
            // In a transaction a constraint can be confirmed at once, since both fail together.
            let confirmed = applied.follow_up.as_ref().filter(|_| is_private);
            let confirmed = confirmed.map(|follow_up| follow_up.confirm(&applied.catalog));
            let unconfirmed = confirmed.map(|it| std::mem::replace(&mut applied.catalog, it));
            let indexes = new_indexes(catalog, &applied.catalog);
            Ok((applied.catalog, (applied.notices, applied.follow_up, unconfirmed, indexes)))
        };
        let (notices, follow_up, unconfirmed, indexes) = self.alter(apply).await?;
        for notice in notices {
            match notice.warning {
                true => self.out.warning(SqlState::WARNING, &notice.message),
                false => self.out.notice(&notice.message),
            }
        }
        match (follow_up, unconfirmed) {
            (Some(it), Some(catalog)) => self.run_tasks_privately(&it.tasks, &catalog).await?,
            (Some(follow_up), None) => self.follow_up(&follow_up).await?,
            (None, _) => {}
        }
        self.await_published(&indexes).await?;
        self.start_clock();
        Ok(tag)
    }

    /// Checks a new constraint against the rows that came before it, and keeps or drops it.
    async fn follow_up(&mut self, follow_up: &FollowUp) -> SqlResult<()> {
        let checked = self.run_tasks(&follow_up.tasks).await;
        let conclude = if checked.is_ok() { FollowUp::confirm } else { FollowUp::undo };
        // Earlier epochs may break the constraint, or lack its claims.
        let since = self.progress.epoch().0;
        let change =
            |catalog: &Catalog| Ok((Catalog { since, ..conclude(follow_up, catalog) }, ()));
        self.alter_now(change).await.map_err(|error| {
            let message = "the constraint may be left in place without having been validated";
            SqlError::new(SqlState::OUTCOME_UNKNOWN, message).with_detail(error.message)
        })?;
        checked
    }

    async fn run_tasks(&mut self, tasks: &[Task]) -> SqlResult<()> {
        let catalog = &self.shared.cluster.catalog();
        self.fence(catalog).await?;
        for task in tasks {
            self.catch_up().await?;
            let epoch = self.progress.read_epoch(&self.shared.cluster);
            let (engine, context) = (&self.shared.engine, &mut self.locals.context(catalog, epoch));
            match task {
                Task::Validate { violations, error } => {
                    let found = engine.finds_any(violations, context).await;
                    self.locals.deadline = Instant::now() + PATIENCE;
                    if self.acknowledge(found).await? {
                        return Err(error.clone());
                    }
                }
                Task::BuildClaims { table, claims } => {
                    let built = engine.build_claims(*table, *claims, context).await;
                    self.locals.deadline = Instant::now() + PATIENCE;
                    self.acknowledge(built).await?;
                }
            }
        }
        self.catch_up().await
    }

    /// For `setval`.
    pub(super) async fn restart_sequences(
        &mut self,
        restarts: BTreeMap<String, i64>,
    ) -> SqlResult<()> {
        let change = restart(restarts);
        // As in PostgreSQL it is not rolled back, unless the transaction has a catalog of its own.
        match self.own_catalog() {
            Some(_) => self.alter(change).await?,
            None => self.alter_now(change).await?,
        }
        self.start_clock();
        Ok(())
    }

    pub(super) async fn create_cache(&mut self, prepared: &Prepared) -> SqlResult<Tag> {
        self.check_writable("CREATE CACHE")?;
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
                false => tributary_plan::create_cache(catalog, &name, &sql, query)?,
            };
            let cache = Arc::clone(next.cache_named(&name).expect("it exists by now"));
            Ok((next, (cache, exists)))
        };
        let (cache, existed) = self.alter(create).await?;
        if existed {
            self.out.notice(&format!("cache \"{}\" already exists, skipping", cache.name));
        }
        self.await_published(&cache.sources).await?;
        self.start_clock();
        Ok(Tag::plain("CREATE CACHE"))
    }

    pub(super) async fn drop_cache(&mut self, name: &str, if_exists: bool) -> SqlResult<Tag> {
        self.check_writable("DROP CACHE")?;
        let wanted = name.to_owned();
        let remove = move |catalog: &Catalog| match catalog.cache_named(&wanted) {
            Some(cache) => Ok((tributary_plan::drop_cache(catalog, cache.id), true)),
            None if if_exists => Ok((catalog.clone(), false)),
            None => Err(no_such_cache(&wanted)),
        };
        if !self.alter(remove).await? {
            self.out.notice(&format!("{}, skipping", no_such_cache(name).message));
        }
        self.start_clock();
        Ok(Tag::plain("DROP CACHE"))
    }

    pub(super) async fn evict_cache(
        &mut self,
        cache: CacheId,
        arguments: Option<&[Expr]>,
        catalog: &Catalog,
    ) -> SqlResult<Tag> {
        self.stop_clock();
        let key = match arguments {
            Some(arguments) => Some(self.constants(arguments, catalog).await?),
            None => None,
        };
        let evicted = self.shared.views.evict(cache, key.as_deref());
        let patience = self.locals.settings.timeout().max(EVICTION_PATIENCE);
        self.interrupts.guard(Instant::now() + patience, evicted).await??;
        self.start_clock();
        Ok(Tag::plain("EVICT CACHE"))
    }
}
