//! `SET CONSTRAINTS`, and the checks of foreign keys that were put off until then or until the commit.
//!
//! Each such check is a step, whose ops go with the commit like those of any statement.
//!
//! Invariant: no check is owed when the ops are sent.

use tributary_schema::TableId;
use tributary_value::SqlResult;

use super::write::Work;
use super::{Transaction, breaks_constraint};
use crate::Context;
use crate::ambient::Tape;
use crate::engine::serialization_failure;
use crate::write::Schedule;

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
        self.catch_up(context).await?;
        // This takes no snapshot: a transaction that has none has nothing to check.
        let epoch = self.snapshot.unwrap_or(context.epoch);
        let (work, tape) = (Work::Checks(schedule.as_ref()), &mut Tape::default());
        let mut draft = self.draft(work, tape, epoch, context).await;
        if draft.as_ref().is_err_and(breaks_constraint) && self.doubts(epoch, context).await? {
            draft = Box::pin(self.draft(work, tape, context.epoch, context)).await;
        }
        if let Err(error) = &draft
            && let Some(epoch) = self.doubts_snapshot(error, context).await?
            && Box::pin(self.draft(work, tape, epoch, context)).await.is_ok()
        {
            return Err(serialization_failure());
        }
        let draft = draft.inspect_err(|_| self.note_unguarded_answer())?;
        self.push(draft, false)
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
}
