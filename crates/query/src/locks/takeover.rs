//! The lock of a statement that may be [answered early](crate::Transaction::has_answered_early).
//!
//! Invariant: a row that was handed on is used only if it is the one that the statement found, under the same definition.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tributary_epoch::Epoch;
use tributary_schema::Table;
use tributary_shard::{LockName, Takeover, Want};
use tributary_value::{Row, SqlResult};

use super::{Locking, REWRITE};
use crate::tables::encoded_key;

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

    /// It no longer is.
    pub fn note_news(&self) {
        self.is_early.store(false, Relaxed);
    }

    /// The row with this key, if the statement is early and the row is handed on. Otherwise it may
    /// have the lock or not, and goes on in the ordinary way.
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
            Ok(match locker.take_over(name.clone()).await? {
                Takeover::Shown(epoch) => epoch,
                Takeover::Handed(row, revision) => {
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
