//! A transaction's writes.
//!
//! Invariant: a statement that fails adds no step. Its locks stay until its savepoint is rolled back.

use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_schema::{TableId, TableMode};
use tributary_shard::{LockMark, LockName};
use tributary_value::{SqlError, SqlResult, SqlState, Value};

use super::{Isolation, Transaction};
use crate::ambient::{Ambience, Tape};
use crate::cut::Cut;
use crate::locks::{Leash, Locking};
use crate::tables::{Evidence, Tables, Witness, has_outlasted};
use crate::write::{Assurance, Draft, Schedule, did_not_fit, too_large};
use crate::{Affected, Context, PreparedWrite};

/// Foreign keys lead a statement to its children in no one order, so two can deadlock. Then one gives up its own
/// locks and starts again, so many times. If that does not help, the deadlock is its transaction's.
const CONCESSIONS: usize = 8;

/// What a step is drafted from.
#[derive(Clone, Copy)]
pub(super) enum Work<'a> {
    Write(&'a PreparedWrite, &'a [Value]),
    /// The same from a settled epoch, so that it may be [answered early](super::early).
    Early(&'a PreparedWrite, &'a [Value]),
    /// `SET CONSTRAINTS`, or the checks that were put off until the end of a `COPY`.
    Checks(Option<&'a Schedule>),
}

impl Work<'_> {
    fn ordinary(self) -> Self {
        match self {
            Work::Early(write, params) => Work::Write(write, params),
            work => work,
        }
    }
}

impl Transaction {
    /// Locks a statement's rows, and buffers it. It reads at the context's epoch, or earlier. Its
    /// [tables](PreparedWrite::table_locks) must be locked.
    pub async fn write(
        &mut self,
        write: &PreparedWrite,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        self.write_with(write, params, Tape::default(), context).await
    }

    /// The same for one that has been evaluated before, and is to keep the values that it drew.
    pub(crate) async fn write_with(
        &mut self,
        write: &PreparedWrite,
        params: &[Value],
        tape: Tape,
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        let before = self.savepoint();
        match self.write_whole(write, params, tape, context).await {
            Err(error)
                if did_not_fit(&error)
                    && let Some(pieces) = self.in_pieces(write) =>
            {
                self.unlock_since(Some(before));
                let count = self.write_in_pieces((&pieces, params), true, context).await?;
                Ok(Affected { count, rows: Vec::new() })
            }
            affected => affected,
        }
    }

    /// The same, unless it is too large for memory.
    pub(crate) async fn write_whole(
        &mut self,
        write: &PreparedWrite,
        params: &[Value],
        mut tape: Tape,
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        self.check_writable(write.command())?;
        let draft = match self.draft_early((write, params), &mut tape, context).await? {
            Some(draft) => draft,
            None => {
                self.catch_up(context).await?;
                if self.confirms_by_itself(write) {
                    Box::pin(self.confirm_late(context)).await?;
                }
                self.draft_exactly((write, params), &mut tape, context).await?
            }
        };
        self.add_write(draft, context).await
    }

    pub(super) async fn add_write(
        &mut self,
        mut draft: Draft,
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        let is_early = draft.is_early && draft.affected.count > 0;
        if !is_early {
            self.catch_up(context).await?;
        }
        // A batch keeps its answers until its end.
        let affected = if self.is_alone { draft.affected.clone() } else { draft.take_answer() };
        self.push(draft, true)?;
        self.has_answered_early = is_early;
        Ok(affected)
    }

    /// At the context's epoch, or at a later one if that could make a difference.
    async fn draft_exactly(
        &mut self,
        (write, params): (&PreparedWrite, &[Value]),
        tape: &mut Tape,
        context: &mut Context<'_>,
    ) -> SqlResult<Draft> {
        let (epoch, work) = (self.epoch(context.epoch), Work::Write(write, params));
        let mut draft = self.draft(work, tape, epoch, context).await;
        // Only a search was preceded by a question to the sequencer.
        let has_missed = |draft: &Draft| {
            draft.affected.count == 0 && write.names_its_row() && !draft.saw_deletion
        };
        if draft.as_ref().map_or_else(super::breaks_constraint, has_missed)
            && self.doubts(epoch, context).await?
        {
            draft = Box::pin(self.draft(work, tape, context.epoch, context)).await;
        }
        if let Err(error) = &draft
            && let Some(epoch) = self.doubts_snapshot(error, context).await?
        {
            Box::pin(self.check_violation((write, params), (tape, epoch), context)).await?;
        }
        draft.inspect_err(|_| self.note_unguarded_answer())
    }

    /// Locks `tables`, as a statement must before its epoch is chosen. Says whether it has had to wait.
    pub async fn lock_tables(
        &mut self,
        tables: &[(TableId, TableMode)],
        context: &mut Context<'_>,
    ) -> SqlResult<bool> {
        self.lock_wholes((tables, &[]), context).await
    }

    /// Before its migration takes a lease on `ids`. It waits for their lessees, and for whoever has locked one as a
    /// whole, but not for those who have only written it.
    pub async fn lock_leases(
        &mut self,
        ids: &[TableId],
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let tables =
            ids.iter().flat_map(|id| context.catalog.tables.get(id)).filter(|it| !it.hidden);
        let tables = Vec::from_iter(tables.map(|it| (it.id, TableMode::RowExclusive)));
        self.lock_wholes((&tables, ids), context).await.map(drop)
    }

    /// Once its migration's lease no longer has `ids`.
    pub fn unlock_leases(&self, ids: &[TableId]) {
        let names = Vec::from_iter(ids.iter().copied().map(LockName::lease));
        self.locks.iter().for_each(|it| drop(it.locker.release_some(LockMark::default(), &names)));
    }

    async fn lock_wholes(
        &mut self,
        (tables, leases): (&[(TableId, TableMode)], &[TableId]),
        context: &mut Context<'_>,
    ) -> SqlResult<bool> {
        let (locks, own) = (self.locks(context), (&self.overlay, self.isolation));
        let locking = Box::new(Locking::new((&self.engine, &locks), own, context.epoch, context));
        let locked = Box::pin(async {
            let has_waited = locking.lock_tables(tables).await?;
            locking.lock_leases(leases).await.map(|()| has_waited)
        });
        let locked = locked.await;
        let taken = locking.finish(None).await;
        drop(locking);
        self.note_taken(taken, context);
        locked
    }

    /// What `work` does, when it follows the steps so far.
    pub(super) async fn draft(
        &mut self,
        mut work: Work<'_>,
        tape: &mut Tape,
        mut epoch: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<Draft> {
        self.revisions.check_overlay(&self.overlay, context.catalog)?;
        let engine = self.engine.clone();
        let mut cut = self.has_snapshot().then(|| Cut::of_all(engine.cluster(), epoch));
        let reaches_children =
            matches!(work, Work::Write(write, _) if write.searches_for_children());
        let (locker, mut concessions) = (self.locks(context).locker, 0..CONCESSIONS);
        let mark = locker.mark();
        let mut gives_way = |error: &SqlError| {
            let may_help = reaches_children && locker.mark() > mark;
            error.state == SqlState::DEADLOCK_DETECTED && may_help && concessions.next().is_some()
        };
        let mut leash = Leash::Any;
        let draft = loop {
            let began = Instant::now();
            match self.draft_at(work, tape, (epoch, leash), context).await {
                // It has waited for nobody, and would be as slow again. In pieces it reads frozen tables.
                (Err(error), _)
                    if let Work::Write(write, _) = work
                        && has_outlasted(&error, began)
                        && leash == Leash::Any
                        && !locker.has_waited()
                        && write.searches()
                        && self.in_pieces(write).is_some() =>
                {
                    break Err(too_large());
                }
                (Err(error), _) if leash == Leash::Any && gives_way(&error) => {
                    locker.give_way_to(mark).await
                }
                // The ordinary way begins with the table's lock.
                (_, Some(_)) if matches!(work, Work::Early(write, _) if self.lacks_table(write)) => {
                    break Ok(Draft::default());
                }
                (_, Some(again)) => (work, (epoch, leash)) = (work.ordinary(), again),
                (draft, None) => break draft,
            }
        };
        let mut draft = draft?;
        if let Work::Early(..) = work
            && draft.affected.count == 0
            && !draft.saw_deletion
        {
            return Ok(draft);
        } else if let Work::Write(write, params) = work.ordinary() {
            write.tables(context.catalog).iter().for_each(|table| self.revisions.note(table));
            Box::pin(self.check_search((write, params), &draft, tape, context)).await?;
        }
        // Without a snapshot, it searched for children only once their parents were locked.
        cut.iter_mut().for_each(|cut| self.forbid_new_children(&mut draft, cut));
        self.settle(&mut draft);
        if let (Isolation::RepeatableRead, Some(cut)) = (self.isolation, &mut cut) {
            cut.forbid_rewrites(&mut draft.ops);
        }
        Ok(draft)
    }

    /// Also returns the epoch at which to start again, if it should.
    async fn draft_at(
        &mut self,
        work: Work<'_>,
        tape: &mut Tape,
        (epoch, leash): (Epoch, Leash),
        context: &mut Context<'_>,
    ) -> (SqlResult<Draft>, Option<(Epoch, Leash)>) {
        let searches = matches!(work, Work::Write(write, _) if !write.is_self_contained());
        let (is_witnessed, assurance) = match self.isolation {
            Isolation::ReadCommitted => (false, Assurance::Guarded),
            Isolation::RepeatableRead => (searches, Assurance::Exact),
            Isolation::Serializable => (true, Assurance::Guarded),
        };
        let (locks, own) = (self.locks(context), (&self.overlay, self.isolation));
        let mut locking = Box::new(Locking::new((&self.engine, &locks), own, epoch, context));
        (locking.is_alone, locking.leash) = (self.is_alone, leash);
        locking.reads_unlocked_rows =
            matches!(work, Work::Write(write, _) if write.reads_unlocked_rows());
        if let Work::Early(..) = work {
            locking.begin_early(context.epoch);
        }
        let (stored, latest) = (self.engine.stored(context.catalog, epoch), locking.latest());
        let mut evidence = Evidence::default();
        let witness = Witness::new(&stored, self.checks_searches(), &mut evidence);
        let bases: [&dyn Tables; 2] = [
            if is_witnessed { &witness } else { &stored },
            if self.has_snapshot() { &stored } else { &latest },
        ];
        let ambience = Ambience::new(&self.engine, context, self.started(), std::mem::take(tape))
            .with_locking(Some(&locking));
        let tables = (bases, &self.overlay);
        let mut draft = match work {
            Work::Write(write, params) | Work::Early(write, params) => {
                ambience.draft(write, params, tables, assurance).await
            }
            Work::Checks(schedule) => Box::pin(ambience.draft_checks(schedule, tables)).await,
        };
        *tape = ambience.into_tape();
        draft.iter_mut().for_each(|draft| draft.is_early = locking.is_early());
        let taken = locking.finish(draft.as_mut().err()).await;
        drop(locking);
        let is_implied = matches!(work, Work::Write(..)) && !searches;
        if is_implied { &mut self.implied } else { &mut self.read }.absorb(evidence);
        let again = taken.restart.map(|leash| (taken.epoch, leash));
        self.note_taken(taken, context);
        (draft, again)
    }
}
