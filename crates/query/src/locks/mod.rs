//! Locks of rows and tables, and advisory locks, as PostgreSQL takes them. The shards' leaders keep them.
//!
//! A statement finds its rows at one epoch, locks them, and then reads them again at the epoch that
//! came with the locks, which shows all that their earlier holders wrote. [`Locking`] does that for one
//! statement, and [`Locks`] are what its session holds.
//!
//! Invariant: a transaction writes only rows that it has locked, and has read since. Its commit is
//! refused if it has lost a lock.

mod advisory;
mod follow;
mod listing;
mod moves;
mod restart;
mod statement;
mod tables;
mod takeover;
mod wait;

use std::sync::Arc;

pub(crate) use follow::Grip;
use moves::Move;
pub(crate) use moves::Moves;
use parking_lot::Mutex;
pub(crate) use restart::{Leash, reads_unlocked_rows};
pub(crate) use statement::{Changed, Locking, REMOVAL, REWRITE, Taken};
pub(crate) use takeover::Inherited;
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, TableId};
use tributary_shard::{
    Held, LockError, LockMark, LockName, Locker, Op, Released, Shards, Spools, Want, Written,
};
use tributary_value::SqlResult;
pub(crate) use wait::Wait;

use crate::{Context, Deadline};

/// The locks of one session. Clones are the same, and the last releases them all.
#[derive(Clone)]
pub struct Locks {
    pub(crate) locker: Locker,
    moves: Arc<Moves>,
    /// The releases that their leaders may not have heard of.
    unheard: Arc<Mutex<Vec<Released>>>,
    keys: Arc<Mutex<listing::Keys>>,
}

impl std::fmt::Debug for Locks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Locks")
    }
}

impl Locks {
    pub(crate) fn new(shards: &Shards, moves: Arc<Moves>) -> Self {
        Self { locker: shards.locker(), moves, unheard: Arc::default(), keys: Arc::default() }
    }

    /// Gives up those that its transaction has taken since `mark`, or else all.
    pub(crate) fn release(&self, mark: Option<LockMark>) {
        let released = mark.map_or_else(|| self.locker.release(), |it| self.locker.release_to(it));
        if !released.is_nothing() {
            self.unheard.lock().push(released);
        }
    }

    /// Waits until a write that needs `wants` would pass, and keeps that so until its transaction ends.
    pub(crate) async fn await_turn(
        &self,
        wants: &[Want],
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        self.wait_for(self.locker.queue(wants), context).await
    }

    /// The same for a statement of a batch. See [`Locker::line_up`].
    pub(crate) async fn line_up(
        &self,
        wants: &[Want],
        is_last: bool,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        self.wait_for(self.locker.line_up(wants, is_last), context).await
    }

    /// The same, unless it would have to wait.
    pub(crate) async fn try_turn(
        &self,
        wants: &[Want],
        context: &mut Context<'_>,
    ) -> SqlResult<bool> {
        self.wait_for(self.locker.try_queue(wants), context).await
    }

    /// Takes the locks whose turns it has. It keeps its place ahead of those who wait for them.
    pub(crate) async fn hold(&self, wants: &[Want], context: &mut Context<'_>) -> SqlResult<()> {
        self.wait_for(self.locker.lock(wants), context).await.map(drop)
    }

    /// Whether the row that it has waited for since `epoch` is known to have gone, whatever has its `key` now.
    pub(crate) async fn has_gone(
        &self,
        table: TableId,
        key: &[u8],
        epoch: Epoch,
    ) -> SqlResult<bool> {
        let row = LockName::encoded(table, key);
        if self.locker.was_deleted(&row, epoch, true)? {
            return Ok(true);
        } else if !self.locker.was_vacated(&row, epoch, true) {
            return Ok(false);
        }
        let moves = Box::pin(self.moves.gather(table, epoch)).await.unwrap_or_default();
        let step = |at: (Epoch, Vec<u8>), (shown, it): (Epoch, Move)| match at {
            (since, key) if shown > since && it.from == key => Some((shown, it.to?)),
            at => Some(at),
        };
        Ok(moves.into_iter().try_fold((epoch, key.to_vec()), step).is_none_or(|it| it.1 != key))
    }

    async fn wait_for<T>(
        &self,
        grant: impl Future<Output = Result<T, LockError>>,
        context: &mut Context<'_>,
    ) -> SqlResult<T> {
        let wait = Wait::new(context.environment, context.deadline);
        self.locker.forget_waits();
        wait.until(&self.locker, grant).await
    }

    /// [`Locker::write`], after which the statement cannot be dropped if it may have taken effect.
    pub(crate) async fn write(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        replacement: Option<(&Catalog, &Catalog)>,
        deadline: &Deadline,
    ) -> Result<Written, Held> {
        let shield = deadline.shield();
        let moves = Move::all_of(&ops, catalog);
        let written = self.locker.write(catalog, ops, replacement, deadline.at()).await;
        if let Ok(written) = &written {
            self.moves.record(moves, written);
        }
        shield.keep_for(written.as_ref().ok());
        written
    }

    /// The same for [`Locker::write_spools`]. Nobody can follow the rows that it moves.
    pub(crate) async fn write_spools(
        &self,
        spools: &Spools<'_>,
        deadline: &Deadline,
    ) -> Result<Written, Held> {
        let shield = deadline.shield();
        let written = self.locker.write_spools(spools, deadline.at()).await;
        shield.keep_for(written.as_ref().ok());
        written
    }

    /// Gives up the advisory locks that outlast its transactions.
    pub fn unlock_all(&self) {
        self.unheard.lock().push(self.locker.unlock_all_for_session());
    }

    /// Waits until others can take what it has released. A client must not be answered before that,
    /// or another that it then tells could still be refused by `NOWAIT`.
    pub async fn flush(&self) {
        let unheard = std::mem::take(&mut *self.unheard.lock());
        for released in unheard {
            released.await;
        }
    }

    /// Whether another may have one of its advisory locks. Only ending the session can tell its client.
    pub fn has_lost_advisory(&self) -> bool {
        self.locker.has_lost_advisory()
    }

    /// Ends when that comes to be so.
    pub async fn advisory_lost(&self) {
        self.locker.advisory_lost().await
    }
}
