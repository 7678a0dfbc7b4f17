//! The lock of a statement that may be [answered early](crate::Transaction::has_answered_early).
//!
//! Invariant: a row that was handed on is used only if it is the one that the statement found, under the same definition.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::timeout_at;
use tributary_epoch::Epoch;
use tributary_schema::{Table, TableId, TableMode};
use tributary_shard::{LockName, Mode, Takeover, Want};
use tributary_value::{Row, SqlResult};

use super::{Locking, REWRITE};
use crate::tables::encoded_key;
use crate::timed_out;

/// A row that a statement was handed, by a commit that was only proposed.
pub(crate) struct Inherited {
    pub table: Arc<Table>,
    pub key: Vec<u8>,
    pub row: Row,
}

impl Locking<'_> {
    /// For a statement that finds its rows at a settled epoch, in a session that has `reached` a later one.
    pub fn begin_early(&self, reached: Epoch) {
        self.is_early.store(true, Relaxed);
        self.later.raise(reached);
    }

    /// Whether all that the statement has to tell so far was true where it found its rows.
    pub fn is_early(&self) -> bool {
        self.is_early.load(Relaxed)
    }

    /// Whether another may have kept the statement waiting.
    pub fn has_waited(&self) -> bool {
        self.locks.locker.has_waited()
    }

    /// It no longer is.
    pub fn note_news(&self) {
        self.is_early.store(false, Relaxed);
    }

    /// What it has to ask for before it may write `table`. Only an early statement can have begun without.
    pub fn lacks(&self, table: &Table) -> Option<Want> {
        self.is_early()
            .then(|| self.locks.locker.want_of_table(table.id, TableMode::RowExclusive))?
    }

    /// Tries for a table that it [lacks](Self::lacks), together with the keys that it would insert. Says whether it has the table.
    pub async fn try_for_insert(
        &self,
        table: &Table,
        keys: impl Iterator<Item = (TableId, Vec<u8>)>,
    ) -> SqlResult<bool> {
        let Some(whole) = self.lacks(table) else { return Ok(true) };
        let want = |(table, key): (_, Vec<u8>)| Want {
            name: LockName::encoded(table, &key),
            mode: Mode::Presence,
        };
        let wants = Vec::from_iter([whole].into_iter().chain(keys.map(want)));
        timeout_at(self.wait.deadline.at(), self.take(&wants, false))
            .await
            .map_err(|_| timed_out())?
    }

    /// The row with this key, if the statement is early and the row is handed on. Otherwise it may
    /// have the lock or not, and goes on in the ordinary way, unless it still [lacks](Self::lacks) the table.
    pub async fn take_over(&self, table: &Table, key: &[u8]) -> SqlResult<Option<Row>> {
        // What the transaction has written may come of rows that have not settled.
        if !self.is_early() || self.overlay.hides(table.id, key) {
            self.note_news();
            return Ok(None);
        }
        let (name, locker, mut handed) =
            (LockName::encoded(table.id, key), &self.locks.locker, None);
        name.shard_hash().into_iter().for_each(|hash| self.cut.lock().remember(hash));
        let wants = REWRITE.map(|mode| Want { name: name.clone(), mode });
        let waiting = async {
            Ok(match locker.take_over(name.clone(), self.lacks(table)).await? {
                None => self.found_at,
                Some(Takeover::Shown(epoch)) => epoch,
                Some(Takeover::Handed(row, revision)) => {
                    handed = Some(row).filter(|_| revision == table.revision);
                    self.found_at
                }
            })
        };
        Box::pin(self.acquire(locker.try_lock(&wants), Some(waiting))).await?;
        let is_the_same = |row: &Row| {
            self.engine.cluster().catalog_version() == self.catalog.version
                && encoded_key(table, row) == key
                && locker.was_deleted(&name, self.found_at, true) == Ok(false)
                && !locker.was_vacated(&name, self.found_at, true)
        };
        Ok(handed.filter(is_the_same))
    }
}
