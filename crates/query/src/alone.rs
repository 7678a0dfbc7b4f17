//! The writes that are transactions of their own: a lone statement, or a batch.
//!
//! One that the shards can work out for themselves is sent with no lock. A lone statement that has to read first
//! tries the same, under guards. Both only try: if they meet a lock or their guards fail, and in every other case,
//! they start afresh as a [transaction](waiting).
//!
//! Invariants: a write is sent again only after a shard has said that it had no effect. Numbers that were drawn
//! with no lock are stored only if nobody has locked their table [since](Op::note_drawn).

mod blind;
mod waiting;

use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, TableMode};
use tributary_shard::{Commit, Held, Op, WriteError, Written};
use tributary_value::{Cause, SqlError, SqlResult, Value};

use self::blind::Blind;
use crate::ambient::{Ambience, Draws, Tape};
use crate::cut::Cut;
use crate::engine::{failed_op, is_outdated, serialization_failure};
use crate::tables::{Later, Overlay, Stored, has_outlasted};
use crate::transaction::breaks_constraint;
use crate::write::{Assurance, Deferrals, Draft, Pieces, did_not_fit, too_large};
use crate::{Affected, Context, Engine, Isolation, Outcome, PreparedWrite, Transaction};

/// Many upserts that all found no row lose to the first. The second time they find it, and then commute.
const TRIES_WITHOUT_LOCKS: usize = 2;

/// How a lone statement fared without locks. Unless it is done, it has had no effect.
enum Tried {
    Done(Outcome<Affected>),
    Conflict(Option<Commit>),
    NeedsLocks,
}

/// Statements, each with its parameters.
type Batch = [(Arc<PreparedWrite>, Vec<Value>)];

/// For a batch of one statement.
fn only(
    (Outcome { result, epoch, commit }, _): (Outcome<Vec<Affected>>, usize),
) -> Outcome<Affected> {
    Outcome { result: result.map(|mut all| all.remove(0)), epoch, commit }
}

/// Whether it draws something, such as a number or the time, once PostgreSQL would have locked a row that exists.
/// That lock puts the draws of such batches in the order of their commits.
fn draws_under_a_lock(batch: &Batch) -> bool {
    let mut rest = batch.iter().map(|(write, _)| write).skip_while(|it| it.only_inserts());
    rest.next().is_some_and(|first| first.assigns_draws()) || rest.any(|it| it.is_volatile())
}

impl Engine {
    /// Runs one statement as a transaction of its own.
    pub async fn write(
        &self,
        write: &Arc<PreparedWrite>,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        let (catalog, epoch) = (context.catalog, context.epoch);
        // What it draws must come after what the row's last writer drew, so it needs the row first.
        if write.is_blind() && write.assigns_draws() {
            let start = (self.start_of(context), Tape::default());
            return Box::pin(self.write_one_locked((write, params), start, context)).await;
        }
        let ambience = self.ambience(context);
        if let Some(draws) = write.draws()
            && let Err(error) = Box::pin(ambience.provide(draws, 1)).await
        {
            return Outcome::at(epoch, Err(error));
        }
        let mut direct = match ambience.compute(|statement| write.direct(params, statement)).await {
            Ok(Some(direct)) => direct,
            Ok(None) => {
                drop(ambience);
                return Box::pin(self.write_drafted(write, params, context)).await;
            }
            Err(error) => return Outcome::at(epoch, Err(error)),
        };
        let tape = ambience.into_tape();
        tape.drawn_at.inspect(|epoch| Op::note_drawn(&mut direct.ops, *epoch));
        let Ok(Written { result, commit }) = self.try_alone(catalog, direct.take(), context).await
        else {
            let batch = [(write.clone(), params.to_vec())];
            return only(Box::pin(self.write_held(&batch, tape, context)).await);
        };
        if result.as_ref().err().and_then(failed_op).is_some_and(|op| direct.is_claim(op)) {
            // Whoever has updated the row with that value is waited for, and no op has met its lock.
            let start = (self.start_of(context), tape);
            return Box::pin(self.write_one_locked((write, params), start, context)).await;
        }
        let answer = |replies: Vec<_>| write.answer(direct.counted(&replies), params);
        Outcome { result: result.map_err(SqlError::from).and_then(answer), epoch, commit }
    }

    async fn write_drafted(
        &self,
        write: &Arc<PreparedWrite>,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        let (now, mut tape) = (self.start_of(context), Tape::default());
        let mut holder = self.begin(Isolation::ReadCommitted, false);
        for _ in 0..if write.needs_locks() { 0 } else { TRIES_WITHOUT_LOCKS } {
            // No op would notice the rows that a holder of the table adds after the search.
            if write.searches()
                && let Err(error) = holder.lock_tables(&write.table_locks(), context).await
            {
                return Outcome::at(context.epoch, Err(error));
            }
            match self.try_without_locks((write, params), (&now, &mut tape), context).await {
                Tried::Done(Outcome { result: Err(error), commit: None, .. })
                    if did_not_fit(&error)
                        && let Some(pieces) = write.in_pieces(&Deferrals::default(), true) =>
                {
                    return Box::pin(self.write_large(holder, (&pieces, params), now, context))
                        .await;
                }
                Tried::Done(outcome) => return outcome,
                Tried::Conflict(commit) => self.await_rival(commit, context).await,
                Tried::NeedsLocks => break,
            }
            if write.assigns_draws() {
                tape.erase();
            }
        }
        Box::pin(self.write_one_locked((write, params), (now, tape), context)).await
    }

    /// For a statement that is too large for memory. At first it keeps out only those who would write its rows, and only
    /// once it commits. If one of them has come between, it starts again with its table locked.
    async fn write_large(
        &self,
        mut transaction: Transaction,
        (pieces, params): (&Pieces<'_>, &[Value]),
        now: Value,
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        transaction.backdate(Some(now));
        let (start, mut locks) =
            (transaction.savepoint(), pieces.inserts() || pieces.changes_keys());
        loop {
            if let Err(error) = transaction.write_in_pieces((pieces, params), locks, context).await
            {
                // Its session binds a lone statement again after any refusal, if the catalog has changed.
                return Outcome::at(context.epoch, Err(error));
            }
            if let Some(outcome) = transaction.commit_spools(locks, context).await {
                return outcome.map(|count| Affected { count, rows: Vec::new() });
            }
            self.retries().increment();
            transaction.rollback_to(start);
            transaction.unlock_since(None);
            locks = true;
        }
    }

    /// Whether others let it write all the tables that it has to do with.
    async fn are_tables_free(&self, write: &PreparedWrite, context: &mut Context<'_>) -> bool {
        let (locks, tables) = (self.locks_of(context.session), write.tables(context.catalog));
        let want = |id| locks.locker.want_of_table(id, TableMode::RowExclusive);
        let wants = Vec::from_iter(tables.iter().filter_map(|table| want(table.id)));
        matches!(
            timeout_at(context.deadline.at(), locks.locker.are_free(&wants)).await,
            Ok(Ok(true))
        )
    }

    /// Moves the context to an epoch that shows what a write has lost to, if that comes in time.
    async fn await_rival(&self, rival: Option<Commit>, context: &mut Context<'_>) {
        self.retries().increment();
        if let Some(rival) = rival
            && let Ok(epoch) = timeout_at(context.deadline.at(), self.shards().visible(rival)).await
        {
            context.epoch = context.epoch.max(epoch);
        }
    }

    async fn try_without_locks(
        &self,
        (write, params): (&PreparedWrite, &[Value]),
        (now, tape): (&Value, &mut Tape),
        context: &mut Context<'_>,
    ) -> Tried {
        let (catalog, epoch) = match self.newest_for(context) {
            Ok(epoch) => (context.catalog, epoch),
            Err(error) => return Tried::Done(Outcome::at(context.epoch, Err(error))),
        };
        let later = write.inserts_given_rows().then(Later::default);
        let stored = Stored { later: later.as_ref(), ..self.stored(catalog, epoch) };
        let mut cut = match write.searches() || write.searches_for_children() {
            true => Cut::of_all(self.cluster(), epoch),
            false => Cut::new(self.cluster(), epoch),
        };
        let ambience = Ambience::new(self, context, now.clone(), std::mem::take(tape));
        let (tables, began) = (([&stored as _; 2], &Overlay::default()), Instant::now());
        let draft = ambience.draft(write, params, tables, Assurance::FromReplies).await;
        *tape = ambience.into_tape();
        // One that searches has had its table from the start.
        tape.drawn_at.take_if(|_| write.searches());
        let epoch = later.map_or(epoch, |later| later.or(epoch));
        let Draft { mut ops, counted, searched_parents, is_unchecked, .. } = match draft {
            Ok(draft)
                if draft.ops.len() > self.cluster().naming().spooled
                    && write.in_pieces(&Deferrals::default(), true).is_some() =>
            {
                return Tried::Done(Outcome::at(epoch, Err(too_large())));
            }
            // In pieces it reads frozen tables.
            Err(error)
                if has_outlasted(&error, began)
                    && write.searches()
                    && write.in_pieces(&Deferrals::default(), true).is_some() =>
            {
                return Tried::Done(Outcome::at(epoch, Err(too_large())));
            }
            Ok(draft) if !draft.needs_locks => draft,
            Err(error) if !breaks_constraint(&error) && !error.is(Cause::Overtaken) => {
                return Tried::Done(Outcome::at(epoch, Err(error)));
            }
            // The row that is in its way may be about to go. And only a transaction moves to a later epoch.
            _ => return Tried::NeedsLocks,
        };
        // Only an op for one of a table's own rows meets that table's lock at its shard.
        if (counted.is_empty() || !searched_parents.is_empty())
            && !Box::pin(self.are_tables_free(write, context)).await
        {
            return Tried::NeedsLocks;
        }
        tape.drawn_at.inspect(|epoch| Op::note_drawn(&mut ops, *epoch));
        write.searched_table().into_iter().for_each(|table| cut.forbid_moves(&mut ops, table));
        let forbid = |(anchors, key): (Arc<_>, _)| cut.forbid_references(&anchors, key);
        ops.extend(searched_parents.into_iter().map(forbid));
        let Ok(Written { result, commit }) = self.try_alone(catalog, ops, context).await else {
            return Tried::NeedsLocks;
        };
        let result = match result {
            Ok(replies) => write.answer(counted.iter().map(|at| &replies[*at]), params),
            Err(error @ WriteError::Failed { .. }) if is_unchecked => Err(error.into()),
            Err(error) if is_outdated(&error) => return Tried::Conflict(commit),
            Err(error) => Err(error.into()),
        };
        Tried::Done(Outcome { result, epoch, commit })
    }

    /// Runs statements as one write, when the client has been told nothing about any of them. An
    /// error comes with the position of the statement that caused it, or of the last.
    pub async fn write_batch(
        &self,
        batch: &Batch,
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        if let [(write, params)] = batch {
            let Outcome { result, epoch, commit } = self.write(write, params, context).await;
            (Outcome { result: result.map(|affected| vec![affected]), epoch, commit }, 0)
        } else if batch.iter().all(|(write, _)| write.is_blind()) && !draws_under_a_lock(batch) {
            self.write_blind(batch, context).await
        } else {
            Box::pin(self.write_afresh(batch, context)).await
        }
    }

    async fn write_blind(
        &self,
        batch: &Batch,
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let (catalog, epoch, drawn) =
            (context.catalog, context.epoch, context.session.drawn.clone());
        let (mut ambience, mut blind, mut draws) =
            (self.ambience(context), Blind::default(), Draws::default());
        batch.iter().filter_map(|(write, _)| write.draws()).for_each(|it| draws.add(it));
        if let Err(error) = Box::pin(ambience.provide(&draws, 1)).await {
            return (Outcome::at(epoch, Err(error)), 0);
        }
        for (write, params) in batch {
            ambience.next_statement();
            let direct = ambience.compute(|statement| write.direct(params, statement)).await;
            if let Err(error) = direct.and_then(|it| blind.push(it.expect("it is blind"), self)) {
                return (Outcome::at(epoch, Err(error)), blind.statements());
            }
        }
        let mut ops = std::mem::take(&mut blind.ops);
        ambience.into_tape().drawn_at.inspect(|epoch| Op::note_drawn(&mut ops, *epoch));
        if let Ok(written) = Box::pin(self.try_batch(catalog, ops, context)).await {
            return blind.answer(batch, written, epoch);
        }
        drop(blind);
        context.session.drawn = drawn;
        Box::pin(self.write_held(batch, Tape::default(), context)).await
    }

    /// The newer the epoch that a write reads at, the less likely a conflict. This fails if there is a later
    /// catalog, under which its tables' names and columns may mean something else.
    fn newest_for(&self, context: &Context<'_>) -> SqlResult<Epoch> {
        let epoch = context.epoch.max(self.cluster().newest());
        match self.cluster().describes(context.catalog.version, epoch) {
            true => Ok(epoch),
            false => Err(serialization_failure().with_detail("The catalog has changed.")),
        }
    }

    /// [`Engine::try_alone`], in a [convoy](crate::convoy) if that saves waiting.
    async fn try_batch(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        context: &mut Context<'_>,
    ) -> Result<Written, Held> {
        if !self.locks_of(context.session).locker.holds_any() {
            let shield = context.deadline.shield();
            let written = self.convoys().send(catalog, &ops, context.deadline.at()).await;
            shield.keep_for(written.as_ref());
            if let Some(written) = written {
                return Ok(written);
            }
        }
        self.try_alone(catalog, ops, context).await
    }

    /// Applies `ops`, of which there may be none, unless a lock is in the way.
    pub(crate) async fn try_alone(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        context: &mut Context<'_>,
    ) -> Result<Written, Held> {
        if let Some(written) = self.without_sending(&ops) {
            return Ok(written);
        }
        let locks = self.locks_of(context.session);
        locks.write(catalog, ops, None, context.deadline).await
    }
}
