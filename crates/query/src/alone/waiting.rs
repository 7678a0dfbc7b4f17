//! Runs a lone statement or a batch as a transaction, at its client's level, so that it can wait.
//!
//! Invariant: nothing that was drawn before a wait is stored after it, but for the values of new rows whose keys
//! were waited for. PostgreSQL makes those first too.

use std::sync::Arc;

use tokio::time::Instant;
use tributary_shard::{Held, LockError, Op, Verb, Want, Written};
use tributary_value::{Expr, SqlError, SqlResult, Value, key};

use super::{Batch, Blind, only};
use crate::ambient::{Ambience, Tape};
use crate::locks::Locks;
use crate::tables::Overlay;
use crate::write::Assurance;
use crate::{Affected, Context, Engine, Isolation, Outcome, PreparedWrite, Transaction};

type Call<'a> = (&'a Arc<PreparedWrite>, &'a [Value]);

fn is_deadlock(error: &SqlError) -> bool {
    error.state == SqlError::from(LockError::Deadlock).state
}

/// Whether `error` is a deadlock that starting again would end. Locks for the session would outlast that.
fn may_give_way(error: &SqlError, locks: &Locks, deadline: Instant) -> bool {
    is_deadlock(error) && !locks.locker.holds_any_for_session() && Instant::now() < deadline
}

impl Engine {
    /// For statements that have read nothing, and whose ops have met a lock. The `tape` is the first one's.
    pub(super) async fn write_held(
        &self,
        batch: &Batch,
        tape: Tape,
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let (now, drawn) = (self.start_of(context), context.session.drawn.clone());
        if context.environment.isolation() == Isolation::ReadCommitted
            && batch.iter().any(|(write, _)| write.commutes())
            && batch.iter().all(|(write, _)| write.commutes() || write.only_inserts())
        {
            let mut blind = Blind::default();
            match self.write_commuting(batch, &now, &mut blind, context).await {
                Ok(Some(written)) => return blind.answer(batch, written, context.epoch),
                // Two that have a turn at one row may wait for each other. A true deadlock is found again below.
                Err(error) if !is_deadlock(&error) => {
                    let at = blind.statements().min(batch.len() - 1);
                    return (Outcome::at(context.epoch, Err(error)), at);
                }
                Ok(None) | Err(_) => context.session.drawn = drawn,
            }
        }
        self.write_locked(batch, (now, tape), context).await
    }

    /// The transaction of statements that [commute](PreparedWrite::commutes) or insert. Each in turn finds its row,
    /// and waits for it. The shards then check the rows again and assign, as the statements would. So such waiters need
    /// not keep each other out. If they did, a hot row would never again be found free. `None` if one finds no row.
    async fn write_commuting(
        &self,
        batch: &Batch,
        now: &Value,
        blind: &mut Blind,
        context: &mut Context<'_>,
    ) -> SqlResult<Option<Written>> {
        let (catalog, locks) = (context.catalog, self.locks_of(context.session));
        let mut transaction = self.begin(Isolation::ReadCommitted, false);
        // Until a later statement has to wait, nobody could tell that it has only had their turn.
        let mut passing = Vec::new();
        for (nth, (write, params)) in (1..).zip(batch) {
            if !passing.is_empty() && self.may_wait_for_tables(write, context).await {
                locks.hold(&std::mem::take(&mut passing), context).await?;
            }
            transaction.lock_tables(&write.table_locks(), context).await?;
            context.epoch = self.newest_for(context)?;
            let (stored, none) = (self.stored(catalog, context.epoch), Overlay::default());
            let ambience = Ambience::new(self, context, now.clone(), Tape::default());
            if !write.inserts() {
                let tables = ([&stored as _; 2], &none);
                let draft = ambience.draft(write, params, tables, Assurance::FromReplies).await;
                if !draft.is_ok_and(|it| it.counted.len() == 1) {
                    return Ok(None);
                }
            } else if let Some(draws) = write.draws() {
                ambience.provide(draws, 1).await?;
            }
            let direct = ambience.compute(|statement| write.direct(params, statement)).await?;
            drop(ambience);
            let mut direct = direct.expect("it is blind");
            let wants = Want::of_ops(catalog, &direct.ops);
            if passing.is_empty() || !locks.try_turn(&wants, context).await? {
                locks.hold(&std::mem::take(&mut passing), context).await?;
                locks.line_up(&wants, nth == batch.len(), context).await?;
            }
            // As in PostgreSQL, a new row with the key of one that has gone meanwhile is not the statement's.
            if let [Op { table, verb: Verb::Update { key, filter, .. }, .. }] = &mut direct.ops[..]
                && locks.has_gone(*table, &key::encode(&*key), context.epoch).await?
            {
                *filter = Some(Expr::FALSE);
            }
            blind.push(direct, self)?;
            passing.extend(wants);
        }
        locks.locker.give_up_leads();
        let mut ops = std::mem::take(&mut blind.ops);
        loop {
            match self.try_alone(catalog, ops, context).await {
                Ok(written) => return Ok(Some(written)),
                Err(Held(back)) => ops = back,
            }
            locks.await_turn(&Want::of_ops(catalog, &ops), context).await?;
        }
    }

    async fn may_wait_for_tables(&self, write: &PreparedWrite, context: &mut Context<'_>) -> bool {
        let is_leased = |(table, _): &(_, _)| self.cluster().catalog().lessee(*table).is_some();
        write.table_locks().iter().any(is_leased) || !self.are_tables_free(write, context).await
    }

    pub(super) async fn write_one_locked(
        &self,
        (write, params): Call<'_>,
        start: (Value, Tape),
        context: &mut Context<'_>,
    ) -> Outcome<Affected> {
        let batch = [(write.clone(), params.to_vec())];
        only(self.write_locked(&batch, start, context).await)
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
        let (drawn, first_deadline) = (context.session.drawn.clone(), context.deadline.at());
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
        let tables = write.table_locks();
        let has_waited = transaction.lock_tables(&tables, context).await?;
        // The lock of an earlier statement's row may have brought an epoch with another catalog.
        if has_waited || tape.is_some() || !write.is_blind() {
            context.epoch = self.newest_for(context)?;
        }
        let mut tape = tape.unwrap_or_default();
        // Whoever had its table may have gone before it could wait.
        let locker = self.locks_of(context.session).locker;
        let was_reopened = |epoch| tables.iter().any(|(id, _)| locker.was_reopened(*id, epoch));
        if has_waited || write.assigns_draws() || tape.drawn_at.is_some_and(was_reopened) {
            tape.erase();
        }
        transaction.write_with(write, params, tape, context).await
    }
}
