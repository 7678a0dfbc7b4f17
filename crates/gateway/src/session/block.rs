//! Transaction blocks: `BEGIN` to `COMMIT`, savepoints, and the implicit block that ends at `Sync`.
//!
//! Invariant: only an explicit block outlives an error or a `ReadyForQuery`.

use std::sync::Arc;

use tributary_epoch::{Cluster, Epoch};
use tributary_query::{Engine, Isolation, Savepoint, Transaction};
use tributary_schema::{Catalog, TableId};
use tributary_sql::{Modes, Parsed};
use tributary_value::heap::{self, Claim};
use tributary_value::{SqlError, SqlResult, SqlState, Value};

use super::clock::SessionClock;
use super::migration::{Mark, Migration};
use super::settings::{self, Overrides, Settings};
use crate::prepared::Prepared;

/// Each holds the settings of its moment. A loader that sets one for each row has to release them.
const MAX_SAVEPOINTS: usize = 10_000;
/// About what one takes beside its settings.
const SAVEPOINT_BYTES: usize = 1 << 10;
/// A commit may run each change of the catalog again, so all are kept.
const MAX_KEPT_BYTES: usize = 256 << 20;

pub struct Block {
    pub transaction: Transaction,
    /// The cluster's catalog at its snapshot, once it has one.
    pub pinned: Option<Arc<Catalog>>,
    pub migration: Option<Box<Migration>>,
    /// Whether the sequencer was out of reach when it was about to take its snapshot.
    pub is_unconfirmed: bool,
    /// Whether it has been given a token that is later than its snapshot.
    pub is_outrun: bool,
    /// Whether it was begun for a `COPY`, and so has no default `statement_timeout` for its commit.
    pub is_for_copy: bool,
    explicit: bool,
    failed: bool,
    kept_bytes: usize,
    pub settings_before: Overrides,
    savepoints: Vec<(String, (Savepoint, Mark), Overrides, Claim)>,
}

impl Block {
    pub fn keep(&mut self, statement: &Prepared) -> SqlResult<()> {
        let bytes = self.kept_bytes + statement.kept_bytes();
        if bytes > MAX_KEPT_BYTES {
            let message =
                format!("the transaction's statements exceed {} MiB", MAX_KEPT_BYTES >> 20);
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if statement.changes_catalog() {
            heap::check_room(bytes)?;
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

/// A session's transaction block, if it has one, and so the catalog that its statements see.
pub struct Blocks {
    engine: Engine,
    cluster: Cluster,
    clock: SessionClock,
    pub open: Option<Box<Block>>,
    /// Whether the implicit transaction has run a query, for which it needs no block.
    has_queried: bool,
    /// What its `now()` is, once it has evaluated something without a block.
    started: Option<Value>,
    /// What this node's clock showed before it had to wait for a token's time.
    arrived: Option<Value>,
    /// The settings before the implicit transaction changed one, for which it needs none either.
    settings_before: Option<Overrides>,
}

impl Blocks {
    pub fn new(engine: Engine, cluster: Cluster, clock: SessionClock) -> Blocks {
        Blocks {
            engine,
            cluster,
            clock,
            open: None,
            has_queried: false,
            started: None,
            arrived: None,
            settings_before: None,
        }
    }

    /// Ends an implicit transaction that has had no block, and returns the settings from before it.
    pub fn end_blockless(&mut self) -> Option<Overrides> {
        (self.has_queried, self.started, self.arrived) = (false, None, None);
        self.settings_before.take()
    }

    /// What `now()` is until the transaction ends, whether or not that has a block.
    pub fn started(&mut self) -> Value {
        match &self.open {
            Some(block) => block.transaction.started(),
            None => {
                let Blocks { started, arrived, clock, engine, .. } = self;
                let read = || clock.read(arrived.take().unwrap_or_else(|| engine.now()));
                started.get_or_insert_with(read).clone()
            }
        }
    }

    /// Before a wait for this node's clock. As in PostgreSQL, `now()` is from before a transaction's waits.
    pub fn note_arrival(&mut self) {
        if self.open.is_none() && self.started.is_none() {
            self.arrived.get_or_insert_with(|| self.engine.now());
        }
    }

    /// Before a setting changes, since it has to change back if the transaction fails.
    pub fn remember(&mut self, settings: &Settings) {
        if self.open.is_none() {
            self.settings_before.get_or_insert_with(|| settings.overrides());
        }
    }

    pub fn is_explicit(&self) -> bool {
        self.open.as_ref().is_some_and(|block| block.explicit)
    }

    pub fn transaction(&self) -> Option<&Transaction> {
        self.open.as_ref().map(|block| &block.transaction)
    }

    pub fn has_taken_snapshot(&self) -> bool {
        self.transaction().is_some_and(|it| it.is_before(Epoch(u64::MAX)))
    }

    /// Whether the next query fixes the epoch for those that follow.
    pub fn will_take_snapshot(&self, settings: &Settings) -> bool {
        match self.transaction() {
            Some(transaction) => transaction.has_snapshot() && !self.has_taken_snapshot(),
            None => settings.isolation() != Isolation::ReadCommitted,
        }
    }

    /// How far its transaction has got.
    pub fn mark(&self) -> Option<Savepoint> {
        self.transaction().map(Transaction::savepoint)
    }

    /// How many savepoints it has.
    pub fn depth(&self) -> usize {
        self.open.as_ref().map_or(0, |block| block.savepoints.len())
    }

    /// Makes the block explicit. `false` if it was already.
    pub fn begin(&mut self, settings: &Settings) -> bool {
        !std::mem::replace(&mut self.begin_implicitly(settings).explicit, true)
    }

    /// After an error, an explicit block stays open but can only roll back. `false` if there is none.
    pub fn fail(&mut self, settings: &mut Settings) -> bool {
        self.end_blockless().into_iter().for_each(|before| settings.restore(before));
        let Some(block) = self.open.as_mut().filter(|block| block.explicit) else { return false };
        block.failed = true;
        // Nobody need wait for its locks meanwhile.
        block.migration.take_if(|_| block.savepoints.is_empty());
        block.transaction.unlock_since(block.savepoints.last().map(|(_, (last, _), ..)| *last));
        let before = block.savepoints.last().map_or(&block.settings_before, |last| &last.2);
        settings.restore(before.clone());
        true
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn is_implicit(&self) -> bool {
        self.open.as_ref().is_some_and(|block| !block.explicit)
    }

    /// Whether the block has writes or DDL that have yet to commit.
    pub fn has_writes(&self) -> bool {
        self.open.as_ref().is_some_and(|it| it.migration.is_some() || it.transaction.has_writes())
    }

    pub fn has_failed(&self) -> bool {
        self.open.as_ref().is_some_and(|block| block.failed)
    }

    /// The open block, or a new implicit one.
    pub fn begin_implicitly(&mut self, settings: &Settings) -> &mut Block {
        let started = self.open.is_none().then(|| self.started());
        self.started = None;
        self.open.get_or_insert_with(|| {
            let mut transaction = self.engine.begin(settings.isolation(), settings.is_read_only());
            if std::mem::take(&mut self.has_queried) {
                transaction.note_query();
            }
            transaction.backdate(started);
            Box::new(Block {
                transaction,
                pinned: None,
                migration: None,
                is_unconfirmed: false,
                is_outrun: false,
                is_for_copy: false,
                explicit: false,
                failed: false,
                kept_bytes: 0,
                settings_before: self
                    .settings_before
                    .take()
                    .unwrap_or_else(|| settings.overrides()),
                savepoints: Vec::new(),
            })
        })
    }

    /// Before any read. Above `READ COMMITTED` it belongs to a transaction even without `BEGIN`:
    /// more may follow before `Sync`, which must see the same snapshot, or check this read.
    pub fn start_query(&mut self, settings: &Settings) {
        match &mut self.open {
            Some(block) => block.transaction.note_query(),
            None if settings.isolation() == Isolation::ReadCommitted => {
                self.has_queried = true;
            }
            None => self.begin_implicitly(settings).transaction.note_query(),
        }
    }

    pub fn set_modes(&mut self, modes: &Modes, settings: &mut Settings) -> SqlResult<()> {
        let isolation = modes.isolation.as_deref().and_then(Isolation::from_name);
        let Block { transaction, savepoints, .. } = self.begin_implicitly(settings);
        match savepoints.is_empty() {
            true => transaction.set_mode(isolation, modes.read_only)?,
            false => transaction.set_nested_mode(isolation, modes.read_only)?,
        }
        record_modes(settings, modes, [settings::ISOLATION, settings::READ_ONLY], true)
    }

    /// Before a default changes, which is only for later transactions. The implicit one needs a block for that.
    pub fn keep_modes(&mut self, settings: &mut Settings) -> SqlResult<()> {
        self.begin_implicitly(settings);
        [settings::ISOLATION, settings::READ_ONLY].into_iter().try_for_each(|name| {
            let value = settings.get(name).map(str::to_owned);
            settings.set(name, value.as_deref(), true)
        })
    }

    pub fn set_default_modes(&mut self, modes: &Modes, settings: &mut Settings) -> SqlResult<()> {
        self.remember(settings);
        self.keep_modes(settings)?;
        record_modes(
            settings,
            modes,
            [settings::DEFAULT_ISOLATION, settings::DEFAULT_READ_ONLY],
            false,
        )
    }

    pub fn save(&mut self, name: &str, settings: &Settings) -> SqlResult<()> {
        let block = explicit(&mut self.open, "SAVEPOINT")?;
        if block.savepoints.len() == MAX_SAVEPOINTS {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many savepoints"));
        }
        let settings = settings.overrides();
        let claim = Claim::of(SAVEPOINT_BYTES + settings.bytes());
        heap::check_room(block.savepoints.len() * SAVEPOINT_BYTES + claim.bytes())?;
        let mark = block.migration.as_ref().map(|it| it.savepoint()).unwrap_or_default();
        let savepoint = (block.transaction.savepoint(), mark);
        block.savepoints.push((name.into(), savepoint, settings, claim));
        Ok(())
    }

    pub fn release(&mut self, name: &str, settings: &mut Settings) -> SqlResult<()> {
        let block = explicit(&mut self.open, "RELEASE SAVEPOINT")?;
        let position = block.find(name)?;
        let (_, (savepoint, _), before, _) = &block.savepoints[position];
        block.transaction.release(*savepoint);
        settings.restore_read_only(before);
        block.savepoints.truncate(position);
        Ok(())
    }

    /// Returns the tables that only the undone DDL had a lease on.
    pub fn roll_back_to(&mut self, name: &str, settings: &mut Settings) -> SqlResult<Vec<TableId>> {
        let block = explicit(&mut self.open, "ROLLBACK TO SAVEPOINT")?;
        let position = block.find(name)?;
        block.savepoints.truncate(position + 1);
        let (_, (savepoint, mark), before, _) = &block.savepoints[position];
        block.transaction.rollback_to(*savepoint);
        let freed = block.migration.as_mut().map(|it| it.roll_back_to(*mark)).transpose()?;
        block.failed = false;
        settings.restore(before.clone());
        Ok(freed.unwrap_or_default())
    }

    fn own_catalog(&self) -> Option<&Arc<Catalog>> {
        let block = self.open.as_ref()?;
        block.migration.as_ref().map(|it| it.catalog()).or(block.pinned.as_ref())
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.own_catalog().cloned().unwrap_or_else(|| self.cluster.catalog())
    }

    pub fn catalog_version(&self) -> u64 {
        self.own_catalog().map_or_else(|| self.cluster.catalog_version(), |it| it.version)
    }

    /// Lets a migration see others' DDL. If that clashes with its own, [`epoch_for`](super::catalog::epoch_for) and
    /// its commit say so, which leaves it free to roll back.
    pub fn refresh_catalog(&mut self) {
        if let Some(migration) = self.open.as_mut().and_then(|block| block.migration.as_mut()) {
            _ = migration.rebase(self.cluster.catalog());
        }
    }

    pub fn migration(&self) -> Option<&Migration> {
        self.open.as_ref()?.migration.as_deref()
    }

    /// A transaction that has failed accepts only its end.
    pub fn admit(&self, parsed: Option<&Parsed>) -> SqlResult<()> {
        if self.has_failed() && parsed.is_some_and(|parsed| !parsed.ends_failure()) {
            return Err(SqlError::new(
                SqlState::IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            ));
        }
        Ok(())
    }

    /// Whether it was bound for this catalog and, if that matters, for this time zone and `IntervalStyle`.
    pub fn is_current(&self, prepared: &Prepared, settings: &Settings) -> bool {
        prepared.catalog.version == self.catalog_version()
            && (!prepared.reads_zone || prepared.zone.as_ref() == settings.zone())
            && !(prepared.spells_interval && settings.style().has_iso_intervals)
    }
}

fn record_modes(
    settings: &mut Settings,
    modes: &Modes,
    names: [&str; 2],
    local: bool,
) -> SqlResult<()> {
    let read_only = modes.read_only.map(|on| if on { "on" } else { "off" });
    for (name, value) in names.into_iter().zip([modes.isolation.as_deref(), read_only]) {
        if value.is_some() {
            settings.set(name, value, local)?;
        }
    }
    Ok(())
}
