//! The writes that are transactions of their own: a lone statement, or a batch.
//!
//! One that the shards can work out for themselves takes no lock, and waits only if a transaction has one
//! of its rows. A lone statement that has to read first tries the same, under guards. If those fail, and
//! in every other case, it runs as a [`Transaction`](crate::Transaction), and so takes its turn.
//!
//! Invariant: a write is sent again only after a shard has said that it had no effect.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use tributary_epoch::Epoch;
use tributary_schema::Catalog;
use tributary_shard::{Commit, Held, LockError, Op, Verb, Want, WriteError, Written};
use tributary_value::{Cause, Expr, SqlError, SqlResult, Value};

use crate::ambient::{Ambience, Draws, Tape};
use crate::cut::Cut;
use crate::engine::{failed_op, is_outdated, serialization_failure};
use crate::locks::{Locks, Wait};
use crate::tables::{Later, Overlay, Stored};
use crate::transaction::breaks_constraint;
use crate::write::{Assurance, Draft, Size};
use crate::{Affected, Context, Engine, Isolation, Outcome, PreparedWrite};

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

/// Whether `error` is a deadlock that starting again would end. Locks for the session would outlast that.
fn may_give_way(error: &SqlError, locks: &Locks, deadline: Instant) -> bool {
    error.state == SqlError::from(LockError::Deadlock).state
        && !locks.locker.holds_any_for_session()
        && Instant::now() < deadline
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
        drop(ambience);
        let Written { result, commit } = self.send_alone(catalog, direct.take(), context).await;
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
        for _ in 0..if write.needs_locks() { 0 } else { TRIES_WITHOUT_LOCKS } {
            match self.try_without_locks((write, params), (&now, &mut tape), context).await {
                Tried::Done(outcome) => return outcome,
                Tried::Conflict(commit) => self.await_rival(commit, context).await,
                Tried::NeedsLocks => break,
            }
        }
        let batch = [(write.clone(), params.to_vec())];
        let (Outcome { result, epoch, commit }, _) =
            Box::pin(self.write_locked(&batch, (now, tape), context)).await;
        Outcome { result: result.map(|mut all| all.remove(0)), epoch, commit }
    }

    /// Moves the context to an epoch that shows what a write has lost to, if that comes in time.
    async fn await_rival(&self, rival: Option<Commit>, context: &mut Context<'_>) {
        self.retries().increment();
        if let Some(rival) = rival
            && let Ok(epoch) = timeout_at(context.deadline, self.shards().visible(rival)).await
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
        let tables = ([&stored as _; 2], &Overlay::default());
        let draft = ambience.draft(write, params, tables, Assurance::FromReplies).await;
        *tape = ambience.into_tape();
        let epoch = later.map_or(epoch, |later| later.or(epoch));
        let Draft { mut ops, counted, searched_parents, is_unchecked, .. } = match draft {
            Ok(draft) if !draft.needs_locks => draft,
            Err(error) if !breaks_constraint(&error) && !error.is(Cause::Overtaken) => {
                return Tried::Done(Outcome::at(epoch, Err(error)));
            }
            // The row that is in its way may be about to go. And only a transaction moves to a later epoch.
            _ => return Tried::NeedsLocks,
        };
        write.searched_table().into_iter().for_each(|table| cut.forbid_moves(&mut ops, table));
        let forbid = |(anchors, key): (Arc<_>, _)| cut.forbid_references(&anchors, key);
        ops.extend(searched_parents.into_iter().map(forbid));
        let Written { result, commit } = match self.try_alone(catalog, ops, context).await {
            Ok(written) => written,
            // It would queue for its rows in another order than transactions lock them, and deadlock with those.
            Err(_) if counted.len() > 1 => return Tried::NeedsLocks,
            // Only a transaction can drop all that follows from a row which is deleted during the wait.
            Err(_) if !write.inserts() => return Tried::NeedsLocks,
            Err(held) => Box::pin(self.send_in_turn((catalog, held), context)).await,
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
        } else if batch.iter().all(|(write, _)| write.is_blind()) {
            self.write_blind(batch, context).await
        } else {
            let start = (self.start_of(context), Tape::default());
            Box::pin(self.write_locked(batch, start, context)).await
        }
    }

    async fn write_blind(
        &self,
        batch: &Batch,
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let (catalog, epoch, last) =
            (context.catalog, context.epoch, batch.len().saturating_sub(1));
        let (mut ambience, mut ops, mut parts) = (self.ambience(context), Vec::new(), Vec::new());
        let (mut size, mut hold, mut draws) = (Size::default(), None, Draws::default());
        batch.iter().filter_map(|(write, _)| write.draws()).for_each(|it| draws.add(it));
        if let Err(error) = Box::pin(ambience.provide(&draws, 1)).await {
            return (Outcome::at(epoch, Err(error)), 0);
        }
        for (at, (write, params)) in batch.iter().enumerate() {
            ambience.next_statement();
            let mut direct =
                match ambience.compute(|statement| write.direct(params, statement)).await {
                    Ok(direct) => direct.expect("every statement of the batch is direct"),
                    Err(error) => return (Outcome::at(epoch, Err(error)), at),
                };
            size = match size.plus(Size::of(&direct.ops)) {
                Ok(size) => size,
                Err(error) => return (Outcome::at(epoch, Err(error)), at),
            };
            let start = ops.len();
            ops.append(&mut direct.ops);
            parts.push((start..ops.len(), direct));
        }
        drop(ambience);
        let Written { result, commit } = match self.holdings().resize(&mut hold, size.footprint()) {
            Ok(()) => Box::pin(self.send_batch(catalog, ops, context)).await,
            Err(why) => WriteError::Refused(why).into(),
        };
        let failed = result.as_ref().err().and_then(failed_op);
        let at = failed.and_then(|op| parts.iter().position(|(ops, _)| ops.contains(&op)));
        let answers = |replies: Vec<_>| {
            let statements = batch.iter().zip(parts);
            statements
                .map(|((write, params), (ops, direct))| {
                    write.answer(direct.counted(&replies[ops]), params)
                })
                .collect()
        };
        let result = result.map_err(SqlError::from).and_then(answers);
        (Outcome { result, epoch, commit }, at.unwrap_or(last))
    }

    /// The `tape` is the first statement's. Since the client has been told nothing, a deadlock only makes
    /// it start again.
    async fn write_locked(
        &self,
        batch: &Batch,
        (now, mut tape): (Value, Tape),
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let (drawn, first_deadline) = (context.session.drawn.clone(), context.deadline);
        let locks = self.locks_of(context.session);
        'attempt: loop {
            context.epoch = match self.newest_for(context) {
                Ok(epoch) => epoch,
                Err(error) => return (Outcome::at(context.epoch, Err(error)), 0),
            };
            let (mut transaction, mut answers) =
                (self.begin(Isolation::ReadCommitted, false), Vec::new());
            transaction.is_alone = true;
            transaction.backdate(Some(now.clone()));
            for (write, params) in batch {
                match transaction
                    .write_with(write, params, std::mem::take(&mut tape), context)
                    .await
                {
                    Ok(affected) => answers.push(affected),
                    Err(error) if may_give_way(&error, &locks, first_deadline) => {
                        self.retries().increment();
                        context.session.drawn = drawn.clone();
                        continue 'attempt;
                    }
                    Err(error) => return (Outcome::at(context.epoch, Err(error)), answers.len()),
                }
            }
            let Outcome { result, epoch, commit } = transaction.commit(context).await;
            return (Outcome { result: result.map(|()| answers), epoch, commit }, batch.len() - 1);
        }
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

    /// Applies `ops`, of which there may be none, for a session that has no transaction.
    async fn send_alone(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        context: &mut Context<'_>,
    ) -> Written {
        match self.try_alone(catalog, ops, context).await {
            Ok(written) => written,
            Err(held) => Box::pin(self.send_in_turn((catalog, held), context)).await,
        }
    }

    /// The same, in a [convoy](crate::convoy) if that saves waiting.
    async fn send_batch(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        context: &mut Context<'_>,
    ) -> Written {
        if !self.locks_of(context.session).locker.holds_any()
            && let Some(written) = self.convoys().send(catalog, &ops, context.deadline).await
        {
            return written;
        }
        self.send_alone(catalog, ops, context).await
    }

    /// [`Engine::send_alone`], unless a lock is in the way.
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
        locks.locker.write(catalog, ops, None, context.deadline).await
    }

    async fn send_in_turn(&self, held: (&Catalog, Held), context: &mut Context<'_>) -> Written {
        let locks = self.locks_of(context.session);
        let written = take_turn(&locks, held, None, true, context).await;
        locks.release(None);
        written
    }

    /// Applies `ops` for a transaction that holds `locks`, with any `replacement` of the catalog.
    pub(crate) async fn send_as(
        &self,
        locks: &Locks,
        (catalog, ops): (&Catalog, Vec<Op>),
        replacement: Option<(&Catalog, &Catalog)>,
        context: &mut Context<'_>,
    ) -> Written {
        if let Some(written) = self.without_sending(&ops)
            && !(ops.is_empty() && replacement.is_some())
        {
            return written;
        }
        match locks.locker.write(catalog, ops, replacement, context.deadline).await {
            Ok(written) => written,
            Err(held) => {
                Box::pin(take_turn(locks, (catalog, held), replacement, false, context)).await
            }
        }
    }
}

/// Waits for the locks that have kept ops out, and sends those again. One that `is_alone` holds nothing
/// else, and so can give way in a deadlock.
async fn take_turn(
    locks: &Locks,
    (catalog, Held(mut ops)): (&Catalog, Held),
    replacement: Option<(&Catalog, &Catalog)>,
    is_alone: bool,
    context: &mut Context<'_>,
) -> Written {
    let first_deadline = context.deadline;
    loop {
        let wait = Wait::new(context.environment, context.deadline, replacement.is_some());
        let wants = Want::of_ops(catalog, &ops);
        locks.locker.forget_waits();
        let queued = wait.until(&locks.locker, locks.locker.queue(&wants)).await;
        context.deadline = wait.deadline();
        let void = |()| if is_alone { void_deleted(&mut ops, locks, context) } else { Ok(()) };
        match queued.and_then(void) {
            Ok(()) => match locks.locker.write(catalog, ops, replacement, context.deadline).await {
                Ok(written) => return written,
                Err(Held(back)) => ops = back,
            },
            Err(error) if is_alone && may_give_way(&error, locks, first_deadline) => {
                locks.release(None)
            }
            Err(error) => return WriteError::Failed { op: ops.len(), error }.into(),
        }
    }
}

/// Has an op that has waited for a row find none, if that was deleted meanwhile. As in PostgreSQL, a new
/// row with its key is there only for later statements.
fn void_deleted(ops: &mut [Op], locks: &Locks, context: &Context<'_>) -> SqlResult<()> {
    let mut seen = BTreeSet::new();
    for op in ops {
        if let Some(Want { name, .. }) = Want::of_ops(context.catalog, slice::from_ref(op)).pop()
            && seen.insert(name.clone())
            && let Verb::Update { filter, .. } | Verb::Delete { filter, .. } = &mut op.verb
            && locks.locker.was_deleted(&name, context.epoch, true)?
        {
            *filter = Some(Expr::Const(Value::Bool(false)));
        }
    }
    Ok(())
}
