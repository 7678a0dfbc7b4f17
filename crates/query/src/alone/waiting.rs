//! Runs a lone statement or a batch as a transaction, at its client's level, so that it can wait.
//!
//! Invariant: nothing that was drawn before a wait is stored after it, but for the values of new rows whose keys
//! were waited for. PostgreSQL makes those first too.

use std::sync::Arc;

use tokio::time::Instant;
use tributary_shard::{Held, LockError, Verb, Want, Written};
use tributary_value::{Expr, SqlError, SqlResult, Value};

use super::Batch;
use crate::ambient::Tape;
use crate::locks::Locks;
use crate::tables::Overlay;
use crate::write::Assurance;
use crate::{Affected, Context, Engine, Isolation, Outcome, PreparedWrite, Transaction};

type Call<'a> = (&'a Arc<PreparedWrite>, &'a [Value]);

/// Whether `error` is a deadlock that starting again would end. Locks for the session would outlast that.
fn may_give_way(error: &SqlError, locks: &Locks, deadline: Instant) -> bool {
    error.state == SqlError::from(LockError::Deadlock).state
        && !locks.locker.holds_any_for_session()
        && Instant::now() < deadline
}

impl Engine {
    /// For a statement that has read nothing, and whose ops have met a lock.
    pub(super) async fn write_held(
        &self,
        call @ (write, params): Call<'_>,
        held: Held,
        tape: Tape,
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        let (locks, deadline) = (self.locks_of(context.session), context.deadline);
        if write.commutes() && context.environment.isolation() == Isolation::ReadCommitted {
            match self.write_commuting(call, held, context).await {
                Ok(Some(Written { result, commit })) => {
                    let answer = |replies: Vec<_>| write.answer(&replies, params);
                    let result = result.map_err(SqlError::from).and_then(answer);
                    return Outcome { result, epoch: context.epoch, commit };
                }
                Err(error) if !may_give_way(&error, &locks, deadline) => {
                    return Outcome::at(context.epoch, Err(error));
                }
                Ok(None) | Err(_) => {}
            }
        }
        self.write_one_locked(call, (self.start_of(context), tape), context).await
    }

    /// The transaction of a statement that [commutes](PreparedWrite::commutes). It finds its row, and waits for it.
    /// Its shard then checks the row again and assigns, as the statement would. So such waiters need not keep each
    /// other out. If they did, a hot row would never again be found free. `None` if it finds no row.
    async fn write_commuting(
        &self,
        (write, params): Call<'_>,
        Held(mut ops): Held,
        context: &mut Context<'_>,
    ) -> SqlResult<Option<Written>> {
        let (catalog, mut transaction) =
            (context.catalog, self.begin(Isolation::ReadCommitted, false));
        transaction.lock_tables(&write.table_locks(), context).await?;
        context.epoch = self.newest_for(context)?;
        if !write.inserts() {
            let (stored, none) = (self.stored(catalog, context.epoch), Overlay::default());
            let (ambience, tables) = (self.ambience(context), ([&stored as _; 2], &none));
            let draft = ambience.draft(write, params, tables, Assurance::FromReplies).await;
            if !draft.is_ok_and(|it| it.counted.len() == 1) {
                return Ok(None);
            }
        }
        let (locks, wants) = (self.locks_of(context.session), Want::of_ops(catalog, &ops));
        loop {
            locks.await_turn(&wants, context).await?;
            // As in PostgreSQL, a new row with the key of one that was deleted meanwhile is not the statement's.
            if let Verb::Update { filter, .. } = &mut ops[0].verb
                && locks.locker.was_deleted(&wants[0].name, context.epoch, true)?
            {
                *filter = Some(Expr::Const(Value::Bool(false)));
            }
            match self.try_alone(catalog, ops, context).await {
                Ok(written) => return Ok(Some(written)),
                Err(Held(back)) => ops = back,
            }
        }
    }

    pub(super) async fn write_one_locked(
        &self,
        (write, params): Call<'_>,
        start: (Value, Tape),
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        let batch = [(write.clone(), params.to_vec())];
        let (Outcome { result, epoch, commit }, _) =
            self.write_locked(&batch, start, context).await;
        Outcome { result: result.map(|mut all| all.remove(0)), epoch, commit }
    }

    pub(super) async fn write_afresh(
        &self,
        batch: &Batch,
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        self.write_locked(batch, (self.start_of(context), Tape::default()), context).await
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
            let (mut transaction, mut answers) =
                (self.begin(context.environment.isolation(), false), Vec::new());
            transaction.is_alone = true;
            transaction.backdate(Some(now.clone()));
            for (write, params) in batch {
                let tape = answers.is_empty().then(|| std::mem::take(&mut tape));
                match self.add_to(&mut transaction, (write, params), tape, context).await {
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

    /// Runs one statement. Only the first has a `tape`.
    async fn add_to(
        &self,
        transaction: &mut Transaction,
        (write, params): Call<'_>,
        tape: Option<Tape>,
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        let has_waited = transaction.lock_tables(&write.table_locks(), context).await?;
        if has_waited || tape.is_some() {
            context.epoch = self.newest_for(context)?;
        }
        let mut tape = tape.unwrap_or_default();
        if has_waited || write.assigns_draws() {
            tape.erase();
        }
        transaction.write_with(write, params, tape, context).await
    }
}
