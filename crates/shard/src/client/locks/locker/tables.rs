//! A locker's locks of whole tables.
//!
//! Nearly every transaction takes a [weak](TableMode::is_weak) one, so that is held at a single shard, wherever
//! it costs least. A strong one is held at every shard, and so meets each of those. It also meets every write
//! that has taken none, at the write's own shard.
//!
//! Invariant: a write passes another's strong lock only by proving that its writer still has its own.

use tributary_epoch::{Epoch, ShardId};
use tributary_schema::{TableId, TableMode};

use super::{How, Locker};
use crate::client::LockError;
use crate::locks::{LockName, Mode, Want};

impl Locker {
    pub fn has_table(&self, table: TableId, mode: TableMode) -> bool {
        let (whole, ledger) = (LockName::table(table), &self.0.book.lock().ledger);
        let lock = |name: &LockName| Want { name: name.clone(), mode: Mode::Table(mode) }.held();
        ledger.within(&whole).any(|name| ledger.covers(&lock(name)))
    }

    /// A shard on which it has locked a row, and so will have to prove that it has lost nothing.
    pub fn home(&self) -> Option<ShardId> {
        self.0.tenancies.home_of(self.0.party.number)
    }

    /// What it has to ask for to have `table` in `mode`, if anything.
    pub fn want_of_table(&self, table: TableId, mode: TableMode) -> Option<Want> {
        if self.has_table(table, mode) {
            return None;
        }
        let (whole, number) = (LockName::table(table), self.0.party.number);
        let (book, want) = (self.0.book.lock(), |name| Want { name, mode: Mode::Table(mode) });
        let own = book.ledger.within(&whole).find(|name| **name != whole).cloned();
        let new = || LockName::table_at(table, self.0.tenancies.place_for(number, table), number);
        Some(want(if mode.is_weak() { own.unwrap_or_else(new) } else { whole }))
    }

    /// Like [`Locker::lock`]. As in PostgreSQL, one that has the table in another mode goes ahead of those who
    /// wait for it, since they may be waiting for this one.
    pub async fn lock_table(&self, table: TableId, mode: TableMode) -> Result<Epoch, LockError> {
        let Some(want) = self.want_of_table(table, mode) else { return self.epoch().await };
        let has_it = self.0.book.lock().ledger.within(&LockName::table(table)).next().is_some();
        if mode.is_weak() {
            self.take_until_busy(&[want.held()], How::Wait).await?;
        } else if has_it {
            self.take_until_busy(&[want.held()], How::WaitFirst).await?;
        } else {
            let (mark, turn) =
                (self.mark(), Want { name: LockName::turn(table), mode: Mode::Update });
            self.take_until_busy(&[turn.held()], How::Wait).await?;
            self.take_until_busy(&[want.held()], How::Wait).await?;
            drop(self.release_some(mark, &[turn.name]));
        }
        self.epoch().await
    }

    /// Whether another may have had `table` whole since this node had `epoch`. It must have just locked that.
    pub fn was_reopened(&self, table: TableId, epoch: Epoch) -> bool {
        let book = self.0.book.lock();
        let mut told = book.deletions.values().chain(book.awaited_deletions.values());
        told.any(|(_, it)| it.row.as_table() == Some(table) && it.epoch > epoch)
    }

    /// Whether it has `table` for writing, and its next write will be refused if that has been lost.
    pub fn proves_table(&self, table: TableId) -> bool {
        self.want_of_table(table, TableMode::RowExclusive).is_none()
            && self.0.book.lock().proves_tables
    }

    /// Whether it could take all of these at once. It takes none.
    pub async fn are_free(&self, wants: &[Want]) -> Result<bool, LockError> {
        let locks = Vec::from_iter(wants.iter().map(Want::held));
        Ok(!self.attempt(&locks, How::Peek, super::Ledger::covers).await?.0.contains(&true))
    }
}
