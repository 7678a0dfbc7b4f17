//! The locks that one statement takes, and what others did to its rows before it had them.
//!
//! Invariant: [`Locking::latest`] shows the last write of every row that the statement has locked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, timeout_at};
use tributary_epoch::{Epoch, ShardId};
use tributary_schema::{Catalog, Strength, Table, TableId, WhenLocked};
use tributary_shard::{LockError, LockMark, LockName, Mode, Op, Want, duplicate};
use tributary_value::{Cause, Row, SqlError, SqlResult, SqlState, Value, key};

use super::restart::{Leash, outlasted};
use super::{Locks, Wait};
use crate::cut::Cut;
use crate::engine::serialization_failure;
use crate::exec::fetch;
use crate::scalar::pick;
use crate::tables::{Later, Overlaid, Overlay, Stored, encoded_key, table_of};
use crate::{Context, Engine, Isolation, timed_out};

/// What it takes to give up a key. Whoever would insert it waits for the second.
pub(crate) const REMOVAL: [Mode; 2] = [Mode::Update, Mode::Presence];
/// The same for any other update, whose transaction may yet go on to delete the row.
pub(crate) const REWRITE: [Mode; 2] = [Mode::NoKeyUpdate, Mode::Presence];

/// A statement that a shard overtakes later than this was too slow for its epoch.
const OVERTAKEN_PATIENCE: Duration = Duration::from_secs(2);

/// The rows that others have changed, as they are now, by their encoded keys.
pub(crate) type Changed = BTreeMap<Vec<u8>, Option<Row>>;

pub(crate) struct Locking<'a> {
    pub engine: &'a Engine,
    pub(super) catalog: &'a Catalog,
    pub(super) locks: &'a Locks,
    pub(super) overlay: &'a Overlay,
    isolation: Isolation,
    /// The epoch at which the statement finds its rows.
    pub found_at: Epoch,
    began: Instant,
    pub(super) later: Later,
    /// Whether its client has been told nothing yet, so that it may as well begin later.
    pub is_alone: bool,
    pub leash: Leash,
    /// See [`reads_unlocked_rows`](super::reads_unlocked_rows).
    pub reads_unlocked_rows: bool,
    /// Of `found_at`, for the shards at which it has asked for locks.
    pub(super) cut: Mutex<Cut>,
    pub wait: Wait<'a>,
    /// Subqueries run side by side, and a locker makes one call at a time.
    turn: tokio::sync::Mutex<()>,
    is_guessing: AtomicBool,
    /// See [`Locking::is_early`].
    pub(super) is_early: AtomicBool,
    pub(super) notes: Mutex<Notes>,
}

/// What a statement's locks leave to its transaction.
pub(crate) struct Taken {
    pub epoch: Epoch,
    /// If it should [start again](super::restart) at that epoch, with the locks that it has.
    pub restart: Option<Leash>,
    /// Those in which it has selected rows with a lock, and the guards that the commit needs for those.
    pub tables: Vec<Arc<Table>>,
    pub guards: Vec<Op>,
}

#[derive(Default)]
pub(super) struct Notes {
    /// See [`Locking::start_again_with_all_locked`].
    pub has_all_that_it_reads: bool,
    /// What `SKIP LOCKED` has passed over. A subquery may be evaluated twice, and must agree with itself.
    skipped: FxHashSet<(TableId, Vec<u8>)>,
    /// Those in which it has selected rows with a lock.
    tables: BTreeMap<TableId, Arc<Table>>,
    /// Under `REPEATABLE READ`, that nobody has written those rows since the snapshot.
    guards: Vec<Op>,
}

pub(super) fn mode(strength: Strength) -> Mode {
    match strength {
        Strength::KeyShare => Mode::KeyShare,
        Strength::Share => Mode::Share,
        Strength::NoKeyUpdate => Mode::NoKeyUpdate,
        Strength::Update => Mode::Update,
    }
}

fn wants<'k>(
    table: &Table,
    keys: impl IntoIterator<Item = &'k Vec<u8>>,
    strength: Strength,
) -> Vec<Want> {
    let want =
        |key: &Vec<u8>| Want { name: LockName::encoded(table.id, key), mode: mode(strength) };
    keys.into_iter().map(want).collect()
}

fn altered() -> SqlError {
    serialization_failure().with_detail("A table was altered or locked while the statement waited.")
}

impl<'a> Locking<'a> {
    /// For a statement of a transaction that has written `overlay`, and reads at `found_at`.
    pub fn new(
        (engine, locks): (&'a Engine, &'a Locks),
        (overlay, isolation): (&'a Overlay, Isolation),
        found_at: Epoch,
        context: &Context<'a>,
    ) -> Self {
        let Context { catalog, environment, deadline, .. } = *context;
        locks.locker.forget_waits();
        Self {
            engine,
            catalog,
            locks,
            overlay,
            isolation,
            found_at,
            began: Instant::now(),
            later: Later::default(),
            is_alone: false,
            leash: Leash::Any,
            reads_unlocked_rows: false,
            cut: Cut::new(engine.cluster(), found_at).into(),
            wait: Wait::new(environment, deadline),
            turn: tokio::sync::Mutex::default(),
            is_guessing: false.into(),
            is_early: false.into(),
            notes: Mutex::default(),
        }
    }

    /// Whether it goes on with a row that another has changed. At the higher levels that is an error.
    pub fn follows_changes(&self) -> bool {
        self.isolation == Isolation::ReadCommitted
    }

    /// That of [`Locking::latest`].
    pub fn epoch(&self) -> Epoch {
        self.later.or(self.found_at)
    }

    /// The stored tables, at an epoch that rises as locks are granted.
    pub fn latest(&self) -> Stored<'_> {
        Stored { later: Some(&self.later), ..self.engine.stored(self.catalog, self.found_at) }
    }

    /// For a statement that has ended. Its `error` is replaced if it could start again with a new catalog.
    pub async fn finish(&self, error: Option<&mut SqlError>) -> Taken {
        let Notes { mut tables, guards, has_all_that_it_reads, .. } =
            std::mem::take(&mut *self.notes.lock());
        let mut restart = None;
        if let Some(error) = error.filter(|error| error.is(Cause::Overtaken)) {
            // It has shown none of their rows, and may start again with newer definitions.
            tables.clear();
            restart = Box::pin(self.prepare_restart(error, has_all_that_it_reads)).await;
        }
        Taken { epoch: self.epoch(), restart, tables: tables.into_values().collect(), guards }
    }

    async fn prepare_restart(
        &self,
        error: &mut SqlError,
        has_all_that_it_reads: bool,
    ) -> Option<Leash> {
        if !self.follows_changes() {
            return None;
        }
        let leash = self.next_leash(has_all_that_it_reads);
        if leash.is_some() {
            self.move_on().await;
        }
        let is_described = self.engine.cluster().describes(self.catalog.version, self.epoch());
        match leash {
            None => *error = outlasted(),
            Some(_) if self.epoch() == self.found_at => {}
            Some(_) if is_described => return leash,
            Some(Leash::Any) => *error = altered().because(Cause::CatalogChanged),
            // Its session would run it afresh.
            Some(_) => *error = altered(),
        }
        None
    }

    /// For a statement whose epoch can no longer be read, as after a split. One that was merely too slow for
    /// its epoch would be so again.
    async fn move_on(&self) {
        if self.epoch() == self.found_at {
            let (cluster, end) = (self.engine.cluster(), self.began + OVERTAKEN_PATIENCE);
            let next = cluster.wait_epoch(Epoch(self.found_at.0 + 1));
            if Instant::now() < end
                && timeout_at(end.min(self.wait.deadline.at()), next).await.is_ok()
            {
                self.later.raise(cluster.newest());
            }
        }
    }

    /// Whether its transaction has written or altered one of `tables`.
    pub fn has_written(&self, tables: &[TableId]) -> bool {
        tables
            .iter()
            .any(|table| self.overlay.touches(*table) || self.overlay.held(*table).is_some())
    }

    /// Nobody else can write a table that DDL holds, so its rows need no locks.
    pub(super) fn is_open(&self, table: &Table) -> bool {
        self.overlay.held(table.id).is_none()
    }

    /// While its evaluation rests on a guess about an advisory lock, it takes and gives up no other.
    pub fn note_guessing(&self, is_guessing: bool) {
        self.is_guessing.store(is_guessing, Relaxed);
    }

    pub(super) async fn turn(&self) -> SqlResult<tokio::sync::MutexGuard<'_, ()>> {
        match self.is_guessing.load(Relaxed) {
            true => Err(SqlError::refused("an advisory lock has yet to be asked for")),
            false => Ok(self.turn.lock().await),
        }
    }

    /// Says whether it has what it has tried for, or else waited for.
    pub(super) async fn acquire(
        &self,
        trying: impl Future<Output = Result<Option<Epoch>, LockError>>,
        waiting: Option<impl Future<Output = Result<Epoch, LockError>>>,
    ) -> SqlResult<bool> {
        let _turn = self.turn().await?;
        let tries = waiting.is_none() || self.wait.is_timed();
        let mut granted = if tries { trying.await? } else { None };
        if let (None, Some(waiting)) = (granted, waiting) {
            granted = Some(self.wait.until(&self.locks.locker, waiting).await?);
        }
        Ok(granted.inspect(|epoch| self.later.raise(*epoch)).is_some())
    }

    pub(super) async fn take(&self, wants: &[Want], waits: bool) -> SqlResult<bool> {
        let locker = &self.locks.locker;
        wants
            .iter()
            .filter_map(|it| it.name.shard_hash())
            .for_each(|it| self.cut.lock().remember(it));
        let acquired = self.acquire(locker.try_lock(wants), waits.then(|| locker.lock(wants)));
        Ok(wants.is_empty() || Box::pin(acquired).await?)
    }

    /// Waits for the rows with these encoded keys, in order, whether they exist or not.
    pub async fn lock(&self, rows: &[(&Arc<Table>, Vec<u8>)], modes: &[Mode]) -> SqlResult<()> {
        self.take(&self.wants_of(rows, modes), true).await.map(drop)
    }

    /// Says whether it has locked them all, without waiting.
    pub async fn try_lock(
        &self,
        rows: &[(&Arc<Table>, Vec<u8>)],
        modes: &[Mode],
    ) -> SqlResult<bool> {
        self.take(&self.wants_of(rows, modes), false).await
    }

    /// Says whether it could lock them all.
    pub async fn are_free(
        &self,
        rows: &[(&Arc<Table>, Vec<u8>)],
        modes: &[Mode],
    ) -> SqlResult<bool> {
        let _turn = self.turn().await?;
        let asked = self.wants_of(rows, modes);
        let free = timeout_at(self.wait.deadline.at(), self.locks.locker.are_free(&asked)).await;
        Ok(free.map_err(|_| timed_out())??)
    }

    fn wants_of(&self, rows: &[(&Arc<Table>, Vec<u8>)], modes: &[Mode]) -> Vec<Want> {
        let open = rows.iter().filter(|(table, _)| self.is_open(table));
        let names = open.map(|(table, key)| LockName::encoded(table.id, key));
        let each =
            |name: LockName| modes.iter().map(move |&mode| Want { name: name.clone(), mode });
        names.flat_map(each).collect()
    }

    /// [`Locking::lock`] for rows of one table.
    pub async fn lock_in(
        &self,
        table: &Table,
        keys: &[Vec<u8>],
        strength: Strength,
    ) -> SqlResult<()> {
        if !self.is_open(table) {
            return Ok(());
        }
        self.take(&wants(table, keys, strength), true).await.map(drop)
    }

    /// Says whether it has locked them all, without waiting.
    pub async fn try_lock_in(
        &self,
        table: &Table,
        keys: &[Vec<u8>],
        strength: Strength,
    ) -> SqlResult<bool> {
        Ok(!self.is_open(table) || self.take(&wants(table, keys, strength), false).await?)
    }

    /// Locks the first `most` of `keys` for a `SELECT`, and returns their positions.
    pub async fn select(
        &self,
        table: &Arc<Table>,
        keys: &[Vec<u8>],
        (strength, when_locked): (Strength, WhenLocked),
        most: usize,
    ) -> SqlResult<Vec<usize>> {
        let first = &keys[..most.min(keys.len())];
        if self.leash == Leash::Held {
            first.iter().try_for_each(|key| self.admit(table, key, strength))?;
        }
        let taken = match when_locked {
            WhenLocked::Skip if self.is_open(table) => {
                self.skip(table, keys, strength, most).await?
            }
            WhenLocked::Fail if !self.try_lock_in(table, first, strength).await? => {
                let message =
                    format!("could not obtain lock on row in relation \"{}\"", table.name);
                return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message));
            }
            _ => self.lock_in(table, first, strength).await.map(|()| (0..first.len()).collect())?,
        };
        let keys: Vec<_> = taken.iter().map(|at| keys[*at].clone()).collect();
        if strength == Strength::Update {
            self.exclude_children(table, &keys).await?;
        }
        self.note_selected(table, &keys, strength);
        Ok(taken)
    }

    async fn skip(
        &self,
        table: &Table,
        keys: &[Vec<u8>],
        strength: Strength,
        most: usize,
    ) -> SqlResult<Vec<usize>> {
        let _turn = self.turn().await?;
        let is_new =
            |at: &usize| !self.notes.lock().skipped.contains(&(table.id, keys[*at].clone()));
        let offered: Vec<usize> = (0..keys.len()).filter(is_new).collect();
        let wanted = wants(table, offered.iter().map(|at| &keys[*at]), strength);
        let (taken, epoch) = self.locks.locker.lock_some(&wanted, most).await?;
        self.later.raise(epoch);
        let tried = taken.last().filter(|_| taken.len() == most).map_or(offered.len(), |it| *it);
        let busy = (0..tried).filter(|nth| taken.binary_search(nth).is_err());
        self.notes.lock().skipped.extend(busy.map(|nth| (table.id, keys[offered[nth]].clone())));
        Ok(taken.into_iter().map(|nth| offered[nth]).collect())
    }

    /// Notes rows that it has locked and may not write, so that no op of its own would guard them.
    pub fn note_selected(&self, table: &Arc<Table>, keys: &[Vec<u8>], strength: Strength) {
        if keys.is_empty() || !self.is_open(table) {
            return;
        }
        let notes = &mut *self.notes.lock();
        notes.tables.insert(table.id, table.clone());
        if self.isolation == Isolation::RepeatableRead && strength > Strength::KeyShare {
            let mut cut = Cut::new(self.engine.cluster(), self.found_at);
            let stored = keys.iter().filter(|key| !self.overlay.hides(table.id, key));
            notes.guards.extend(stored.map(|key| cut.forbid_rewrite(table, decoded(key))));
        }
    }

    /// For rows that it has locked `FOR UPDATE`. A lone write of a child that refers to a `UNIQUE` knows
    /// only the parent's claim, so that is locked as well.
    pub async fn exclude_children(&self, parent: &Arc<Table>, keys: &[Vec<u8>]) -> SqlResult<()> {
        let referring = self.catalog.foreign_keys().filter(|key| key.parent == parent.id);
        let uniques: BTreeMap<_, _> = referring
            .filter_map(|key| self.catalog.anchor(key))
            .map(|it| (it.claims, it))
            .collect();
        if uniques.is_empty() || !self.is_open(parent) {
            return Ok(());
        }
        let rows = fetch(&Overlaid::new(&self.latest(), self.overlay), parent, keys).await?;
        for (claims, unique) in uniques {
            let values = rows.iter().flatten().map(|row| pick(row, &unique.columns));
            let claimed = values.filter(|values| !values.iter().any(Value::is_null));
            let keys: Vec<_> = claimed.map(|values| key::encode(&values)).collect();
            self.lock_in(table_of(self.catalog, claims)?, &keys, Strength::Update).await?;
        }
        Ok(())
    }

    /// A shard on which its transaction has locked a row.
    pub fn home(&self) -> Option<ShardId> {
        self.locks.locker.home()
    }

    pub fn mark(&self) -> LockMark {
        self.locks.locker.mark()
    }

    /// Gives up all that it has locked since `mark`.
    pub fn release_to(&self, mark: LockMark) {
        drop(self.locks.locker.release_to(mark));
    }

    /// Gives up these rows, if it has locked them since `mark`.
    pub async fn release(&self, mark: LockMark, rows: impl Iterator<Item = (TableId, Vec<u8>)>) {
        let names: Vec<_> = rows.map(|(table, key)| LockName::encoded(table, &key)).collect();
        if !names.is_empty()
            && let Ok(_turn) = self.turn().await
        {
            self.locks.unheard.lock().push(self.locks.locker.release_some(mark, &names));
        }
    }

    /// Which of the locked `rows`, which it read at `epoch`, have changed in a way that `strength` cares about.
    pub async fn changes_to<'r>(
        &self,
        table: &Arc<Table>,
        rows: impl IntoIterator<Item = &'r Row>,
        (strength, epoch): (Strength, Epoch),
    ) -> SqlResult<Changed> {
        if !self.is_behind(table, epoch)? {
            return Ok(Changed::new());
        }
        let width = table.columns.len();
        let before = rows.into_iter().map(|row| (encoded_key(table, row), Some(&row[..width])));
        let before = before.filter(|(key, _)| !self.overlay.hides(table.id, key));
        let (keys, before): (Vec<_>, Vec<_>) = before.unzip();
        let changed = self.compare(table, keys, before, strength).await?;
        self.allow(changed)
    }

    /// The same for the locked rows with `keys`, since the statement's own epoch.
    pub async fn changes_at(
        &self,
        table: &Arc<Table>,
        keys: &[Vec<u8>],
        strength: Strength,
    ) -> SqlResult<Changed> {
        let mut changed = self.deleted(table, keys, false)?;
        let others = Vec::from_iter(keys.iter().filter(|key| !changed.contains_key(*key)).cloned());
        if !others.is_empty() || changed.is_empty() {
            changed.extend(self.changes_since_found(table, &others, strength).await?);
        }
        self.allow(changed)
    }

    /// Which of the locked rows with `keys` have been deleted since the statement found them. As in PostgreSQL,
    /// a new row with such a key is not the statement's. See [`tributary_shard::Locker::was_deleted`].
    pub fn deleted<'k>(
        &self,
        table: &Table,
        keys: impl IntoIterator<Item = &'k Vec<u8>>,
        only_awaited: bool,
    ) -> SqlResult<Changed> {
        let mut deleted = Changed::new();
        for key in keys.into_iter().filter(|key| !self.overlay.hides(table.id, key)) {
            let row = LockName::encoded(table.id, key);
            if self.locks.locker.was_deleted(&row, self.found_at, only_awaited)? {
                deleted.insert(key.clone(), None);
            }
        }
        self.allow(deleted)
    }

    /// Fails if a snapshot is wrong about whether these locked keys are taken. An `INSERT` that cannot
    /// settle conflicts is told of a duplicate as it would be in PostgreSQL.
    pub async fn check_keys(
        &self,
        table: &Arc<Table>,
        keys: &[Vec<u8>],
        settles_conflicts: bool,
    ) -> SqlResult<()> {
        if self.follows_changes() {
            return self.is_behind(table, self.found_at).map(drop);
        }
        let changed = self.changes_since_found(table, keys, Strength::Update).await?;
        let is_told = !settles_conflicts && self.isolation == Isolation::RepeatableRead;
        match changed.values().flatten().next() {
            Some(row) if is_told => Err(duplicate(self.catalog, table, row)),
            _ => self.allow(changed).map(drop),
        }
    }

    async fn changes_since_found(
        &self,
        table: &Arc<Table>,
        keys: &[Vec<u8>],
        strength: Strength,
    ) -> SqlResult<Changed> {
        if !self.is_behind(table, self.found_at)? {
            return Ok(Changed::new());
        }
        let stored = keys.iter().filter(|key| !self.overlay.hides(table.id, key));
        let keys = Vec::from_iter(stored.cloned().collect::<BTreeSet<_>>());
        let before = fetch(&self.engine.stored(self.catalog, self.found_at), table, &keys).await?;
        self.compare(table, keys, before.iter().map(Option::as_deref).collect(), strength).await
    }

    /// Whether a locked row of `table` may have changed since `epoch`. Fails if its columns may have.
    pub(super) fn is_behind(&self, table: &Table, epoch: Epoch) -> SqlResult<bool> {
        let (is_behind, newest) =
            (self.is_open(table) && self.epoch() > epoch, self.engine.cluster());
        if is_behind && newest.schema().catalog.is_rewritten_since(table.id, table.revision) {
            return Err(altered().because(Cause::Overtaken));
        }
        Ok(is_behind)
    }

    async fn compare(
        &self,
        table: &Arc<Table>,
        keys: Vec<Vec<u8>>,
        before: Vec<Option<&[Value]>>,
        strength: Strength,
    ) -> SqlResult<Changed> {
        let keyed = self.catalog.key_columns(table);
        let is_same = |before: Option<&[Value]>, now: Option<&[Value]>| match (before, now) {
            (Some(a), Some(b)) if strength == Strength::KeyShare => {
                pick(a, &keyed) == pick(b, &keyed)
            }
            _ => before == now,
        };
        let now = fetch(&self.latest(), table, &keys).await?;
        let rows = keys.into_iter().zip(now).zip(before);
        Ok(rows.filter(|((_, now), old)| !is_same(*old, now.as_deref())).map(|it| it.0).collect())
    }

    fn allow(&self, changed: Changed) -> SqlResult<Changed> {
        (changed.is_empty() || self.follows_changes())
            .then_some(changed)
            .ok_or_else(serialization_failure)
    }
}

pub(super) fn decoded(key: &[u8]) -> Row {
    key::decode(key).expect("the statement encoded it")
}
