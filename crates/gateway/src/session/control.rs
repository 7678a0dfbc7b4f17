//! `BEGIN`, `COMMIT`, `ROLLBACK` and their kin.
//!
//! Invariant: however a block ends, its cursors and its local settings end with it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_query::{Schedule, Transaction};
use tributary_schema::{Catalog, TableId, TableMode};
use tributary_sql::{Control, Modes};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::block::Blocks;
use super::caller::Caller;
use super::catalog::{epoch_for, is_outdated};
use super::cursors::Cursors;
use super::doubt::Doubt;
use super::locks::{await_leases, lock_tables};
use super::migrator::Migrator;
use crate::Shared;
use crate::codec::{Output, Tag};

/// How long the commit of a `COPY` may take, elections included.
pub const COPY_PATIENCE: Duration = Duration::from_secs(30);

/// How long the reads of a transaction are put off for the sake of writes that it may never make.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(1);

/// Begins and ends a session's transaction blocks.
pub struct Controller<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
    pub blocks: &'a mut Blocks,
    pub cursors: &'a mut Cursors,
    pub out: &'a mut Output,
}

impl Controller<'_> {
    /// After an error.
    pub fn abort(&mut self) {
        if !self.blocks.fail(&mut self.caller.locals.settings) {
            self.roll_back();
        }
    }

    fn roll_back(&mut self) {
        if let Some(block) = self.blocks.open.take() {
            self.caller.locals.settings.restore(block.settings_before);
            self.cursors.end_transaction(false);
        }
    }

    pub async fn commit_open(&mut self) -> SqlResult<()> {
        let Some(block) = self.blocks.open.take() else { return Ok(()) };
        if block.is_for_copy && !self.caller.settings().has_chosen_timeout() {
            self.caller.allow(COPY_PATIENCE.max(self.caller.settings().timeout()));
        }
        let canceller = self.caller.canceller.clone();
        let result = match block.migration {
            Some(migration) => {
                let committing =
                    migration.commit(block.transaction, &self.shared.engine, self.caller, self.out);
                canceller.supervise(Box::pin(committing).as_mut()).await
            }
            None => canceller.supervise(pin!(self.commit(block.transaction, block.pinned))).await,
        };
        let result = result.flatten();
        self.caller.flush_locks().await;
        self.cursors.end_transaction(result.is_ok());
        match result {
            Ok(()) => self.caller.locals.settings.end_transaction(),
            Err(_) => self.caller.locals.settings.restore(block.settings_before),
        }
        // The transaction is over, so a `COMMIT` that was run again would succeed, with nothing to commit.
        result.map_err(|error| match is_outdated(&error) {
            true => SqlError::refused("a table was altered while the transaction was committing"),
            false => error,
        })
    }

    async fn commit(
        &mut self,
        transaction: Transaction,
        pinned: Option<Arc<Catalog>>,
    ) -> SqlResult<()> {
        let started = Instant::now();
        if transaction.has_writes() {
            self.caller.assure(Duration::ZERO).await?;
        }
        await_leases(&self.shared.engine, self.caller, |_| transaction.tables().collect()).await?;
        self.caller.settings().check_login()?;
        let catalog = pinned.unwrap_or_else(|| self.shared.cluster.catalog());
        // A write that found its work done is acknowledged like any other: once that work shows everywhere.
        let has_run_write = transaction.has_run_write();
        let epoch = if has_run_write { self.caller.read_epoch() } else { self.caller.idle_epoch() };
        let mut context = self.caller.locals.context(&catalog, epoch);
        let doubt = Doubt::of_tables(transaction.tables());
        let outcome = transaction.commit(&mut context).await;
        let has_only_read = !has_run_write && outcome.commit.is_none();
        if has_only_read && outcome.result.is_ok() && outcome.epoch <= epoch {
            return Ok(());
        }
        let result = self.caller.conclude(outcome, || doubt).await;
        self.shared.metrics.writes.observe(started.elapsed());
        result
    }

    /// `LOCK TABLE`.
    pub async fn lock(
        &mut self,
        tables: &[(TableId, TableMode)],
        catalog: &Catalog,
    ) -> SqlResult<Tag> {
        self.caller.settings().check_writable("LOCK TABLE")?;
        if self.blocks.open.is_none() {
            let message = "LOCK TABLE can only be used in transaction blocks";
            return Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        lock_tables(self.caller, self.blocks, tables, catalog).await?;
        Ok(Tag::plain("LOCK TABLE"))
    }

    /// `SET CONSTRAINTS`. It reads, and so takes a snapshot, only if there is something to check.
    pub async fn set_constraints(
        &mut self,
        schedule: Schedule,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Tag> {
        let block = self.blocks.begin_implicitly(self.caller.settings());
        let reads = block.transaction.owes_checks();
        let epoch = match reads {
            true => epoch_for(self.caller, self.blocks, catalog).await?,
            false => self.caller.idle_epoch(),
        };
        let block = self.blocks.begin_implicitly(self.caller.settings());
        let mut context = self.caller.locals.context(catalog, epoch);
        let checked = block.transaction.set_constraints(Some(schedule), &mut context).await;
        self.caller.progress.raise(context.epoch);
        let checked = if reads { self.caller.hold(checked).await } else { checked };
        checked.map(|()| Tag::plain("SET CONSTRAINTS"))
    }

    pub async fn run(&mut self, control: &Control) -> SqlResult<Tag> {
        if matches!(control, Control::Commit | Control::Rollback) && !self.blocks.is_explicit() {
            if let (Some(before), Control::Rollback) = (self.blocks.end_blockless(), control) {
                self.caller.locals.settings.restore(before);
            }
            self.out.warning(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress",
            );
        }
        let settings = &mut self.caller.locals.settings;
        let tag = match control {
            Control::Begin(modes) => {
                self.begin(modes)?;
                self.confirm_snapshot().await.map(|()| "BEGIN")?
            }
            Control::Set(modes) => {
                self.blocks.set_modes(modes, settings)?;
                self.confirm_snapshot().await.map(|()| "SET")?
            }
            Control::SetDefault(modes) => {
                self.blocks.set_default_modes(modes, settings).map(|()| "SET")?
            }
            Control::Commit if !self.blocks.has_failed() => {
                self.commit_open().await.map(|()| "COMMIT")?
            }
            Control::Commit | Control::Rollback => {
                self.roll_back();
                "ROLLBACK"
            }
            Control::Savepoint(name) => self.blocks.save(name, settings).map(|()| "SAVEPOINT")?,
            Control::Release(name) => {
                self.blocks.release(name, settings)?;
                self.cursors.release_to(self.blocks.depth());
                "RELEASE"
            }
            Control::RollbackTo(name) => {
                let freed = self.blocks.roll_back_to(name, settings)?;
                self.cursors.roll_back_to(self.blocks.depth());
                Box::pin(Migrator::new(self.shared, self.caller, self.blocks).give_back(&freed))
                    .await;
                "ROLLBACK"
            }
        };
        self.caller.flush_locks().await;
        Ok(Tag::plain(tag))
    }

    /// A cached read may take the snapshot, and that cannot wait for the sequencer. So this does. If
    /// it fails, a statement that searches for rows to write or lock asks again.
    async fn confirm_snapshot(&mut self) -> SqlResult<()> {
        let block = self.blocks.open.as_mut().filter(|it| it.transaction.will_trust_snapshot());
        let Some(block) = block else { return Ok(()) };
        let confirmed = self.caller.confirm_within(SNAPSHOT_PATIENCE).await;
        block.is_unconfirmed = confirmed.is_err();
        match confirmed {
            Ok(epoch) => {
                block.transaction.confirm(epoch);
                Ok(())
            }
            Err(error) if error.state == SqlState::REFUSED => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn begin(&mut self, modes: &Modes) -> SqlResult<()> {
        if !self.blocks.begin(self.caller.settings()) {
            let message = "there is already a transaction in progress";
            self.out.warning(SqlState::ACTIVE_SQL_TRANSACTION, message);
        }
        self.blocks.set_modes(modes, &mut self.caller.locals.settings)
    }
}
