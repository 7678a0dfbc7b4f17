//! Running a transaction's statements again, under `READ COMMITTED`, after it has lost a conflict.
//!
//! A statement that failed, or was rolled back, has told its client something too. So it stays as a
//! step that has an answer and no effect.
//!
//! Invariant: while a transaction has room for queries, every answer that rests on its writes or its
//! locks is the answer of a step.

use std::sync::Arc;

use tributary_epoch::Epoch;
use tributary_schema::{Rel, Strength};
use tributary_value::{SqlError, SqlResult, SqlState, Value};

use super::{Drafted, Isolation, MAX_KEPT_QUERY_BYTES, Transaction};
use crate::ambient::Tape;
use crate::engine::serialization_failure;
use crate::scalar::row_size;
use crate::tables::{Later, Overlay};
use crate::write::{Draft, Schedule};
use crate::{Affected, Context, PreparedWrite};

/// All that it takes to draft a statement again.
pub(super) struct Repeatable {
    pub work: Work,
    pub params: Vec<Value>,
    pub tape: Tape,
}

pub(super) enum Work {
    Write(Arc<PreparedWrite>),
    Select {
        rel: Rel,
        locks: Option<Strength>,
    },
    /// `SET CONSTRAINTS`, or the checks that were put off until the end of a `COPY`.
    Checks(Option<Schedule>),
    /// A write whose answer was an error.
    Failed(Arc<PreparedWrite>),
    /// What one `ROLLBACK TO` took back.
    Undone(Vec<Repeatable>),
}

impl Transaction {
    async fn draft_told(
        &mut self,
        write: Arc<PreparedWrite>,
        params: Vec<Value>,
        mut tape: Tape,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        let draft = self.draft((&write, &params), &mut tape, (epoch, None), context).await;
        self.tell(write, params, tape, draft)
    }

    /// Adds a write whose answer, or error, goes to the client before the commit.
    pub(super) fn tell(
        &mut self,
        write: Arc<PreparedWrite>,
        params: Vec<Value>,
        tape: Tape,
        draft: SqlResult<Draft>,
    ) -> SqlResult<Affected> {
        match draft {
            Ok(draft) => self
                .push(Some(Repeatable { work: Work::Write(write), params, tape }), draft)
                .cloned(),
            Err(error) => {
                self.note_unguarded_answer();
                // These say nothing about rows.
                if !matches!(error.state, SqlState::REFUSED | SqlState::QUERY_CANCELED) {
                    let bytes = row_size(&params) + tape.bytes();
                    let statement = Repeatable { work: Work::Failed(write), params, tape };
                    self.keep_answer(statement, answer_of(&error), bytes);
                }
                Err(error)
            }
        }
    }

    /// Keeps the answers of the steps that have just been rolled back.
    pub(super) fn keep_undone(&mut self, undone: Vec<Drafted>) {
        let footprint = |step: Option<&Drafted>| step.map_or(0, |it| it.total.footprint());
        let bytes = footprint(undone.last()) - footprint(self.steps.last());
        let (mut statements, mut answer) = (Vec::new(), Affected::default());
        for Drafted { statement, draft: Draft { affected, .. }, .. } in undone {
            self.room_for_queries.take_if(|_| statement.is_none() && !self.steps.is_empty());
            statements.extend(statement);
            let sizes = [affected.count, affected.rows.len() as u64];
            answer.rows.push(sizes.map(|size| Value::Int(size as i64)).into());
            answer.rows.extend(affected.rows);
        }
        let (work, params, tape) = (Work::Undone(statements), Vec::new(), Tape::default());
        self.keep_answer(Repeatable { work, params, tape }, answer, bytes);
    }

    /// Adds a step that has no effect, and keeps about so many `bytes` alive, if there is room. Before
    /// any other step there is nothing that its answer could rest on.
    fn keep_answer(&mut self, statement: Repeatable, answer: Affected, bytes: usize) {
        if self.steps.is_empty() || self.isolation != Isolation::ReadCommitted {
            return;
        }
        // Each level of savepoints pays again for those within it, which bounds their depth.
        let bytes = bytes + size_of::<Drafted>() + answer.rows.len() * size_of::<Value>();
        let room = self.room_for_queries.take().and_then(|room| room.checked_sub(bytes));
        let mut draft = Draft::default();
        draft.affected = answer;
        if room.is_some() && self.push(Some(statement), draft).is_ok() {
            self.room_for_queries = room;
        }
    }

    fn start_again(&mut self) -> Vec<Drafted> {
        (self.overlay, self.room_for_queries) = (Overlay::default(), Some(MAX_KEPT_QUERY_BYTES));
        std::mem::take(&mut self.steps)
    }

    /// Drafts every step at `epoch`, with the ids that the client may have been told.
    pub(super) async fn repeat_as_told(
        &mut self,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let statements: Option<_> = self.start_again().into_iter().map(|it| it.statement).collect();
        let drawn = context.session.drawn.clone();
        let repeated =
            self.repeat(statements.ok_or_else(serialization_failure)?, epoch, context).await;
        context.session.drawn = drawn;
        repeated
    }

    async fn repeat(
        &mut self,
        statements: Vec<Repeatable>,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        for Repeatable { work, params, mut tape } in statements {
            tape.seal();
            match work {
                Work::Write(write) => {
                    _ = self.draft_told(write, params, tape, epoch, context).await?
                }
                // If it ends in any other way than before, the steps' answers differ.
                Work::Failed(write) => {
                    _ = self.draft_told(write, params, tape, epoch, context).await
                }
                Work::Select { rel, locks } => {
                    self.query((&rel, locks), &params, tape, epoch, None, context).await?;
                }
                Work::Checks(schedule) => self.repeat_checks(schedule, epoch, context).await?,
                Work::Undone(statements) => {
                    let savepoint = self.savepoint();
                    Box::pin(self.repeat(statements, epoch, context)).await?;
                    self.rollback_to(savepoint);
                }
            }
        }
        Ok(())
    }

    /// Drafts `batch` at `epoch` in place of all its steps. After an error, those before it remain.
    /// A slow insert may move `epoch` [on](Later), and the statements after it read there.
    pub(super) async fn draft_batch(
        &mut self,
        batch: &[(Arc<PreparedWrite>, Vec<Value>)],
        epoch: &mut Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let mut earlier = self.start_again().into_iter().filter_map(|step| step.statement);
        for (write, params) in batch.iter().cloned() {
            let mut tape = earlier.next().map(|statement| statement.tape).unwrap_or_default();
            tape.forget_numbers();
            let later = write.inserts_given_rows().then(Later::default);
            let when = (*epoch, later.as_ref());
            let draft = self.draft((&write, &params), &mut tape, when, context).await;
            *epoch = later.map_or(*epoch, |later| later.or(*epoch));
            self.push(Some(Repeatable { work: Work::Write(write), params, tape }), draft?)?;
        }
        self.check_deferred_at(*epoch, context).await
    }
}

fn answer_of(error: &SqlError) -> Affected {
    let text = Value::Text(format!("{error:?}").into());
    Affected { count: 0, rows: vec![vec![text]] }
}
