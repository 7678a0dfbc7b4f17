//! `SET CONSTRAINTS`, and the checks of foreign keys that were put off until then or until the commit.
//!
//! Each such check is a step, whose ops go with the commit like those of any statement.
//!
//! Invariant: no check is owed when the ops are sent, however often the steps have been drafted.

use tributary_epoch::Epoch;
use tributary_schema::{Catalog, TableId};
use tributary_shard::{Expect, Op, Verb, WriteError};
use tributary_value::{Scope, SqlResult, key};

use super::Transaction;
use super::repeat::{Repeatable, Work};
use crate::Context;
use crate::ambient::{Ambience, Tape};
use crate::engine::serialization_failure;
use crate::exec::fetch;
use crate::locks::Cut;
use crate::tables::{Scrutiny, Tables, Witness};
use crate::write::{Draft, Schedule};

impl Transaction {
    /// `SET CONSTRAINTS`. Without a `schedule`, it only checks what a `COPY` has left for its end.
    pub async fn set_constraints(
        &mut self,
        schedule: Option<Schedule>,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        if self.read_only && self.steps.is_empty() || schedule.is_none() && !self.owes_checks() {
            return Ok(());
        }
        // This takes no snapshot: a transaction that has none has nothing to check.
        let epoch = self.snapshot.unwrap_or(context.epoch);
        let mut draft = self.draft_checks(schedule.as_ref(), epoch, context).await;
        if let Err(error) = &draft
            && self.doubts(error, context).await?
        {
            draft = self.draft_checks(schedule.as_ref(), context.epoch, context).await;
        }
        if let Err(error) = &draft
            && let Some(epoch) = self.doubts_snapshot(error, context).await?
            && self.draft_checks(schedule.as_ref(), epoch, context).await.is_ok()
        {
            return Err(serialization_failure());
        }
        if draft.is_err() {
            self.note_unguarded_answer();
            self.room_for_queries = None;
        }
        self.push_checks(schedule, draft?)
    }

    /// Whether a check of a foreign key has been put off.
    pub fn owes_checks(&self) -> bool {
        !self.overlay.deferrals().owed().is_empty()
    }

    /// The tables in which those checks will look for parents.
    pub(super) fn tables_owed(&self) -> impl Iterator<Item = TableId> {
        self.overlay.deferrals().owed().iter().map(|(owner, _)| owner.anchors)
    }

    /// Before the commit. It may raise the context's epoch.
    pub(super) async fn check_deferred(&mut self, context: &mut Context<'_>) -> SqlResult<()> {
        if !self.owes_checks() {
            return Ok(());
        }
        Box::pin(self.set_constraints(Some(Schedule::IMMEDIATE), context)).await
    }

    /// The same, once all steps have been drafted at `now`.
    pub(super) async fn check_deferred_at(
        &mut self,
        now: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        if !self.owes_checks() {
            return Ok(());
        }
        self.repeat_checks(Some(Schedule::IMMEDIATE), now, context).await
    }

    /// Adds the step at `now`, as part of drafting all steps there.
    pub(super) async fn repeat_checks(
        &mut self,
        schedule: Option<Schedule>,
        now: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let draft = Box::pin(self.draft_checks(schedule.as_ref(), now, context)).await?;
        self.push_checks(schedule, draft)
    }

    fn push_checks(&mut self, schedule: Option<Schedule>, draft: Draft) -> SqlResult<()> {
        let (work, params, tape) = (Work::Checks(schedule), Vec::new(), Tape::default());
        self.push(Some(Repeatable { work, params, tape }), draft).map(drop)
    }

    async fn draft_checks(
        &mut self,
        schedule: Option<&Schedule>,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> SqlResult<Draft> {
        self.revisions.check_overlay(&self.overlay, context.catalog)?;
        let engine = self.engine.clone();
        let stored = engine.stored(context.catalog, epoch);
        let mut cut = Cut::of_all(engine.cluster(), epoch);
        let ambience = Ambience::new(&engine, context, self.started(), Tape::default());
        let scrutiny = Scrutiny { whole_rows: false, phantoms: true };
        let is_witnessed = self.checks_searches();
        let witness = Witness::new(&stored, scrutiny, &mut self.read);
        let base: &dyn Tables = if is_witnessed { &witness } else { &stored };
        let mut draft = ambience.draft_checks(schedule, ([base, &stored], &self.overlay)).await?;
        self.forbid_new_children(&mut draft, &mut cut);
        self.settle(&mut draft);
        if !self.has_snapshot() {
            draft.locks.date(&draft.ops, &mut cut);
        }
        Ok(draft)
    }

    /// The op that a commit failed at, after so many `guards`, if all it needs is a stored parent.
    pub(super) fn failed_reference(
        &self,
        error: &WriteError,
        guards: usize,
        catalog: &Catalog,
    ) -> Option<Op> {
        let WriteError::Conflict { op } = error else { return None };
        let op = self.ops(catalog).ok()?.into_iter().nth(op.checked_sub(guards)?)?;
        (op.expect == Some(Expect::Referring) && !self.overlay.holds_any()).then_some(op)
    }

    /// Whether such a `reference` would find its parent at `epoch`, as far as that can be read.
    pub(super) async fn has_parent(&self, reference: &Op, catalog: &Catalog, epoch: Epoch) -> bool {
        let Verb::Read { key, filter } = &reference.verb else { return false };
        let Some(table) = catalog.tables.get(&reference.table) else { return false };
        let rows = fetch(&self.engine.stored(catalog, epoch), table, &[key::encode(key)]).await;
        rows.into_iter().flatten().flatten().any(|row| {
            filter.iter().all(|it| it.holds(&row, &Scope::default()).is_ok_and(|holds| holds))
        })
    }
}
