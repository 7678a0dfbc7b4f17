//! Transaction blocks: `BEGIN` to `COMMIT`, savepoints, and the implicit block that ends at `Sync`.
//!
//! Unless it has run DDL, a block holds no lock anywhere, so one that is left open delays nobody.
//!
//! Invariant: only an explicit block outlives an error or a `ReadyForQuery`.

use std::sync::Arc;

use tokio::time::Instant;
use tributary_query::{Isolation, Savepoint, Transaction};
use tributary_schema::Catalog;
use tributary_sql::{Control, Modes};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::Session;
use super::migration::Migration;
use super::settings::{self, Overrides};
use crate::prepared::Prepared;
use crate::wire::Tag;

const MAX_SAVEPOINTS: usize = 10_000;
/// A commit may run each write and each change of the catalog again, so all are kept.
const MAX_KEPT_BYTES: usize = 256 << 20;

pub struct Block {
    pub transaction: Transaction,
    /// The cluster's catalog at its snapshot, once it has one.
    pub pinned: Option<Arc<Catalog>>,
    pub migration: Option<Box<Migration>>,
    explicit: bool,
    failed: bool,
    kept_bytes: usize,
    settings_before: Overrides,
    /// Each with the number of DDL statements before it.
    savepoints: Vec<(String, (Savepoint, usize), Overrides)>,
}

impl Block {
    pub fn keep(&mut self, statement: &Prepared) -> SqlResult<()> {
        let bytes = self.kept_bytes + statement.kept_bytes();
        if bytes > MAX_KEPT_BYTES {
            let message =
                format!("the transaction's statements exceed {} MiB", MAX_KEPT_BYTES >> 20);
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.kept_bytes = bytes;
        Ok(())
    }

    fn find(&self, name: &str) -> SqlResult<usize> {
        self.savepoints.iter().rposition(|savepoint| savepoint.0 == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT, message)
        })
    }
}

fn explicit<'a>(block: &'a mut Option<Box<Block>>, command: &str) -> SqlResult<&'a mut Block> {
    block.as_deref_mut().filter(|block| block.explicit).ok_or_else(|| {
        let message = format!("{command} can only be used in transaction blocks");
        SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)
    })
}

impl Session {
    pub(crate) fn in_block(&self) -> bool {
        self.block.is_some()
    }

    pub(crate) fn in_implicit_block(&self) -> bool {
        self.block.as_ref().is_some_and(|block| !block.explicit)
    }

    pub(super) fn has_failed(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.failed)
    }

    /// The open block, or a new implicit one.
    pub(super) fn open_block(&mut self) -> &mut Block {
        self.block.get_or_insert_with(|| {
            let settings = &self.locals.settings;
            let mut transaction =
                self.shared.engine.begin(settings.isolation(), settings.is_read_only());
            if std::mem::take(&mut self.has_queried) {
                transaction.note_query();
            }
            Box::new(Block {
                transaction,
                pinned: None,
                migration: None,
                explicit: false,
                failed: false,
                kept_bytes: 0,
                settings_before: settings.overrides(),
                savepoints: Vec::new(),
            })
        })
    }

    /// Before any read. Above `READ COMMITTED` it belongs to a transaction even without `BEGIN`:
    /// more may follow before `Sync`, which must see the same snapshot, or check this read.
    pub(super) fn start_query(&mut self) {
        match &mut self.block {
            Some(block) => block.transaction.note_query(),
            None if self.locals.settings.isolation() == Isolation::ReadCommitted => {
                self.has_queried = true;
            }
            None => self.open_block().transaction.note_query(),
        }
    }

    /// For DDL that other statements may follow in the same implicit transaction.
    pub(crate) async fn expect_more(&mut self) -> SqlResult<()> {
        self.undefer().await?;
        self.open_block();
        Ok(())
    }

    pub(super) fn check_writable(&self, command: &str) -> SqlResult<()> {
        if self.locals.settings.is_read_only() {
            let message = format!("cannot execute {command} in a read-only transaction");
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    /// After an error.
    pub(super) fn abort_block(&mut self) {
        self.has_queried = false;
        match &mut self.block {
            Some(block) if block.explicit => {
                block.failed = true;
                // It can only roll back now, so nobody need wait for that.
                block.migration.take_if(|_| block.savepoints.is_empty());
                let settings =
                    block.savepoints.last().map_or(&block.settings_before, |last| &last.2);
                self.locals.settings.restore(settings.clone());
            }
            _ => self.roll_back(),
        }
    }

    fn roll_back(&mut self) {
        if let Some(block) = self.block.take() {
            self.locals.settings.restore(block.settings_before);
            self.cursors.end_transaction(false);
        }
    }

    pub(super) async fn commit_block(&mut self) -> SqlResult<()> {
        let Some(block) = self.block.take() else { return Ok(()) };
        let result = match block.migration {
            Some(migration) => Box::pin(self.commit_migration(*migration, block.transaction)).await,
            None => self.commit(block.transaction, block.pinned).await,
        };
        self.cursors.end_transaction(result.is_ok());
        match result {
            Ok(()) => self.locals.settings.end_transaction(),
            Err(_) => self.locals.settings.restore(block.settings_before),
        }
        result
    }

    async fn commit(
        &mut self,
        transaction: Transaction,
        pinned: Option<Arc<Catalog>>,
    ) -> SqlResult<()> {
        let started = Instant::now();
        let is_locked = |catalog: &Catalog| transaction.involves(|it| catalog.lessee(it).is_some());
        self.await_unlocked(self.locals.deadline, is_locked).await?;
        let catalog = pinned.unwrap_or_else(|| self.shared.cluster.catalog());
        let epoch = self.progress.read_epoch(&self.shared.cluster);
        let outcome = transaction.commit(&mut self.locals.context(&catalog, epoch)).await;
        if outcome.commit.is_none() && outcome.result.is_ok() && outcome.epoch <= epoch {
            return Ok(());
        }
        let result = self.acknowledge(outcome).await;
        self.shared.metrics.writes.observe(started.elapsed());
        result
    }

    pub(super) async fn control(&mut self, control: &Control) -> SqlResult<Tag> {
        if matches!(control, Control::Commit | Control::Rollback)
            && explicit(&mut self.block, "").is_err()
        {
            self.has_queried = false;
            self.out.warning(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress",
            );
        }
        Ok(Tag::plain(match control {
            Control::Begin(modes) => self.begin(modes).map(|()| "BEGIN")?,
            Control::Set(modes) => self.set_modes(modes).map(|()| "SET")?,
            Control::SetDefault(modes) => self.set_default_modes(modes).map(|()| "SET")?,
            Control::Commit if !self.has_failed() => {
                self.commit_block().await.map(|()| "COMMIT")?
            }
            Control::Commit | Control::Rollback => {
                self.roll_back();
                "ROLLBACK"
            }
            Control::Savepoint(name) => self.save(name).map(|()| "SAVEPOINT")?,
            Control::Release(name) => self.release(name).map(|()| "RELEASE")?,
            Control::RollbackTo(name) => self.roll_back_to(name).map(|()| "ROLLBACK")?,
        }))
    }

    fn begin(&mut self, modes: &Modes) -> SqlResult<()> {
        if std::mem::replace(&mut self.open_block().explicit, true) {
            let message = "there is already a transaction in progress";
            self.out.warning(SqlState::ACTIVE_SQL_TRANSACTION, message);
        }
        self.set_modes(modes)
    }

    pub(super) fn set_modes(&mut self, modes: &Modes) -> SqlResult<()> {
        let isolation = modes.isolation.as_deref().and_then(Isolation::from_name);
        let Block { transaction, savepoints, .. } = self.open_block();
        match savepoints.is_empty() {
            true => transaction.set_mode(isolation, modes.read_only)?,
            false => transaction.set_nested_mode(isolation, modes.read_only)?,
        }
        self.record_modes(modes, [settings::ISOLATION, settings::READ_ONLY], true)
    }

    /// Before a default changes, which is only for later transactions.
    pub(super) fn keep_modes(&mut self) -> SqlResult<()> {
        if self.block.is_none() {
            return Ok(());
        }
        let settings = &mut self.locals.settings;
        [settings::ISOLATION, settings::READ_ONLY].into_iter().try_for_each(|name| {
            let value = settings.get(name).map(str::to_owned);
            settings.set(name, value.as_deref(), true)
        })
    }

    fn set_default_modes(&mut self, modes: &Modes) -> SqlResult<()> {
        self.keep_modes()?;
        self.record_modes(modes, [settings::DEFAULT_ISOLATION, settings::DEFAULT_READ_ONLY], false)
    }

    fn record_modes(&mut self, modes: &Modes, names: [&str; 2], local: bool) -> SqlResult<()> {
        let read_only = modes.read_only.map(|on| if on { "on" } else { "off" });
        for (name, value) in names.into_iter().zip([modes.isolation.as_deref(), read_only]) {
            if value.is_some() {
                self.locals.settings.set(name, value, local)?;
            }
        }
        Ok(())
    }

    fn save(&mut self, name: &str) -> SqlResult<()> {
        let block = explicit(&mut self.block, "SAVEPOINT")?;
        if block.savepoints.len() == MAX_SAVEPOINTS {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many savepoints"));
        }
        let settings = self.locals.settings.overrides();
        let steps = block.migration.as_ref().map_or(0, |migration| migration.savepoint());
        block.savepoints.push((name.into(), (block.transaction.savepoint(), steps), settings));
        Ok(())
    }

    fn release(&mut self, name: &str) -> SqlResult<()> {
        let block = explicit(&mut self.block, "RELEASE SAVEPOINT")?;
        let position = block.find(name)?;
        let (_, (savepoint, _), settings) = &block.savepoints[position];
        block.transaction.release(*savepoint);
        self.locals.settings.restore_read_only(settings);
        block.savepoints.truncate(position);
        Ok(())
    }

    fn roll_back_to(&mut self, name: &str) -> SqlResult<()> {
        let block = explicit(&mut self.block, "ROLLBACK TO SAVEPOINT")?;
        let position = block.find(name)?;
        block.savepoints.truncate(position + 1);
        let (_, (savepoint, steps), settings) = &block.savepoints[position];
        block.transaction.rollback_to(*savepoint);
        block.migration.iter_mut().try_for_each(|migration| migration.roll_back_to(*steps))?;
        block.failed = false;
        self.locals.settings.restore(settings.clone());
        Ok(())
    }
}
