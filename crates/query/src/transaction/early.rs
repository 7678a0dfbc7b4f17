//! Writes that are answered *early*, without waiting for what they have read to settle.
//!
//! A statement that shows only a count need not wait, if the count would have been the same at the settled epoch. So an
//! `INSERT`, or an `UPDATE` by key, looks there first. It then locks its rows and works from them as they are, which may
//! be as a commit that is only proposed [hands them on](tributary_shard::Locker::take_over). In any other case it
//! runs again in the ordinary way.
//!
//! A transaction that has such a row is *ahead* of every epoch. It can commit so, since its write follows the other in the log.
//!
//! Invariant: before it tells or reads anything else, it has caught up, and has found that the rows it was handed were stored.

use tokio::time::timeout_at;
use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_schema::TableMode;
use tributary_value::{SqlResult, Value};

use super::write::Work;
use super::{Isolation, Transaction};
use crate::ambient::Tape;
use crate::engine::serialization_failure;
use crate::exec::fetch;
use crate::locks::Inherited;
use crate::write::Draft;
use crate::{Affected, Context, PreparedWrite, timed_out};

impl Transaction {
    /// Whether the answer to its last write was true at a settled epoch, and so may be released at once.
    pub fn has_answered_early(&self) -> bool {
        self.has_answered_early
    }

    /// Whether it has to [catch up](Self::catch_up) before any statement that shows more than a count.
    pub fn is_ahead(&self) -> bool {
        self.inherited.last().is_some()
            || self.locks.as_ref().is_some_and(|it| it.locker.is_ahead())
    }

    /// Raises the context to an epoch that shows all of the commits that it has taken over from.
    pub async fn catch_up(&mut self, context: &mut Context<'_>) -> SqlResult<()> {
        if !self.is_ahead() || self.engine.host().has_bug(Bug::HandedRowShown) {
            return Ok(());
        }
        let locker = self.locks(context).locker;
        let checked = Box::pin(async {
            let epoch = locker.catch_up().await?.max(context.epoch);
            let stored = self.engine.stored(context.catalog, epoch);
            for (_, Inherited { table, key, row }) in &self.inherited {
                let found = fetch(&stored, table, std::slice::from_ref(key)).await?.pop();
                if found.flatten().as_ref() != Some(row) {
                    let why = "The row's last writer failed while it was committing.";
                    return Err(serialization_failure().with_detail(why));
                }
            }
            Ok(epoch)
        });
        context.epoch =
            timeout_at(context.deadline.at(), checked).await.map_err(|_| timed_out())??;
        self.inherited.clear();
        Ok(())
    }

    /// Whether `write` would save a call by [locking its table with its row](Self::write_at_once).
    pub fn may_write_at_once(&self, write: &PreparedWrite) -> bool {
        self.isolation == Isolation::ReadCommitted
            && self.lacks_table(write)
            && self.engine.cluster().schema().catalog.leases.is_empty()
    }

    pub(super) fn lacks_table(&self, write: &PreparedWrite) -> bool {
        let has = |table| {
            self.locks
                .as_ref()
                .is_some_and(|it| it.locker.has_table(table, TableMode::RowExclusive))
        };
        write.table_to_lock_late().is_some_and(|table| !has(table))
    }

    /// [`Transaction::write`] before its table is locked. `None` if that is not free, or if it cannot be answered early.
    pub async fn write_at_once(
        &mut self,
        write: &PreparedWrite,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> SqlResult<Option<Affected>> {
        self.check_writable(write.command())?;
        // A wait that is timed first tries for its row alone.
        if context.environment.lock_timeout().is_some() {
            return Ok(None);
        }
        let draft = self.draft_early((write, params), &mut Tape::default(), context).await?;
        let Some(draft) = draft else { return Ok(None) };
        self.add_write(draft, context).await.map(Some)
    }

    /// `None` if the statement has to run in the ordinary way, with any locks that it has taken.
    pub(super) async fn draft_early(
        &mut self,
        (write, params): (&PreparedWrite, &[Value]),
        tape: &mut Tape,
        context: &mut Context<'_>,
    ) -> SqlResult<Option<Draft>> {
        (self.queried, self.has_run_write, self.has_answered_early) = (true, true, false);
        let Some(ground) = self.ground_for(write, context) else { return Ok(None) };
        match self.draft(Work::Early(write, params), tape, ground, context).await {
            Ok(draft) if draft.affected.count > 0 || draft.saw_deletion => Ok(Some(draft)),
            // An error of data or of a constraint tells of the rows.
            Err(error) if error.state.0[0] != b'2' => Err(error),
            _ => Ok(None),
        }
    }

    /// The settled epoch, if `write` may start from that.
    fn ground_for(&self, write: &PreparedWrite, context: &Context<'_>) -> Option<Epoch> {
        let (cluster, catalog) = (self.engine.cluster(), context.catalog);
        let ground = cluster.released().min(context.epoch);
        let may_start = self.isolation == Isolation::ReadCommitted
            && !self.is_alone
            && write.shows_only_a_count()
            && !self.overlay.holds_any()
            && ground.0 >= catalog.since
            && cluster.describes(catalog.version, ground);
        may_start.then_some(ground)
    }
}
