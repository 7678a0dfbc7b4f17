//! A locker's side of the rows that commits [hand on](crate::locks::handover).
//!
//! Invariant: no call returns an epoch for a row that was taken over, before that shows the row's earlier holders' writes.

use tokio::time::{Instant, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_schema::Catalog;
use tributary_value::Row;

use super::{How, Locker};
use crate::Op;
use crate::client::write::{Claims, Extra, Held, LOST, Passes};
use crate::client::{LockError, WriteError, Written};
use crate::locks::{Lock, LockName, Mode, Modes, Want, is_sure};

/// How the last write to a row that has been locked is to be learned.
pub enum Takeover {
    /// By reading it at this epoch.
    Shown(Epoch),
    /// The write is proposed, and will leave this row unless a node fails. It is of this revision of its table.
    Handed(Row, u32),
}

impl Locker {
    /// Locks a row for an update that changes no key, as soon as its holder's commit is proposed.
    /// If it is handed the row, it is [ahead](Self::is_ahead) from then on.
    ///
    /// If it lacks the row's `table`, it tries for that in the same call, and takes neither if that is not free.
    pub async fn take_over(
        &self,
        name: LockName,
        table: Option<Want>,
    ) -> Result<Option<Takeover>, LockError> {
        let modes = [Mode::NoKeyUpdate, Mode::Presence];
        if self.0.book.lock().ledger.within(&name).next().is_some() {
            let wants = modes.map(|mode| Want { name: name.clone(), mode });
            return match table {
                Some(_) => Ok(None),
                None => self.lock(&wants).await.map(|epoch| Some(Takeover::Shown(epoch))),
            };
        }
        let lock = Lock { name, modes: Modes::passing(&modes).as_held() };
        self.0.book.lock().handed = None;
        if let Some(table) = table
            && self.take_until_busy(&[table.held(), lock.clone()], How::TryToTakeOver).await? == 0
        {
            return Ok(None);
        }
        self.take_until_busy(std::slice::from_ref(&lock), How::TakeOver).await?;
        let handed = self.0.book.lock().handed.take();
        let Some(handed) = handed else { return Ok(Some(Takeover::Shown(self.epoch().await?))) };
        let mut book = self.0.book.lock();
        book.is_behind = book.is_behind && !book.inherited.is_empty() || handed.prepare.is_some();
        book.inherited.push(lock);
        self.0.tenancies.takeovers.increment();
        Ok(Some(Takeover::Handed(handed.row, handed.revision)))
    }

    /// Whether it holds a row whose last write no epoch may show yet.
    pub fn is_ahead(&self) -> bool {
        !self.0.book.lock().inherited.is_empty()
    }

    /// Whether one of those was handed on by a prepare.
    pub(super) fn is_behind(&self) -> bool {
        let book = self.0.book.lock();
        book.is_behind && !book.inherited.is_empty()
    }

    /// Follows those prepares if it can. Otherwise it waits until their transactions have ended, which may try again.
    pub(super) async fn write_behind(
        &self,
        catalog: &Catalog,
        (mut ops, extra): (Vec<Op>, Extra<'_>),
        terms: (Claims, Passes<'_>),
        deadline: Instant,
    ) -> Result<Written, Held> {
        let writer = &self.0.writer;
        if matches!(extra, Extra::None) && is_sure(&ops, catalog) {
            match Box::pin(writer.write(catalog, ops, Extra::Behind, terms, deadline)).await {
                Ok(written) => return Ok(written),
                Err(Held(back)) => ops = back,
            }
            writer.retried_transactions.increment();
        }
        if writer.leaders.host.has_bug(Bug::FollowerOvertakes) {
            return Box::pin(writer.write(catalog, ops, extra, terms, deadline)).await;
        }
        match timeout_at(deadline, Box::pin(self.catch_up())).await {
            Ok(Ok(_)) => Box::pin(writer.write(catalog, ops, extra, terms, deadline)).await,
            Ok(Err(LockError::Lost)) => Ok(LOST.into()),
            _ => Ok(WriteError::Refused("the last writer of one of its rows has not ended").into()),
        }
    }

    /// Waits until the commits that it has taken over from have ended, for better or worse, and for an epoch that shows them.
    pub async fn catch_up(&self) -> Result<Epoch, LockError> {
        let inherited = self.0.book.lock().inherited.clone();
        self.attempt(&inherited, How::CatchUp, |_, _| false).await?;
        self.0.book.lock().inherited.clear();
        self.epoch().await
    }

    /// For a call that has these `wants` now.
    pub(super) async fn epoch_for(&self, wants: &[Want]) -> Result<Epoch, LockError> {
        let is_wanted = |lock: &Lock| wants.iter().any(|want| want.name.includes(&lock.name));
        let is_ahead = self.0.book.lock().inherited.iter().any(is_wanted);
        if is_ahead { Box::pin(self.catch_up()).await } else { self.epoch().await }
    }
}
