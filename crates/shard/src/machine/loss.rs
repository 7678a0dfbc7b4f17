//! Going on after an operator has accepted that the end of a shard's log is lost.
//!
//! Empty entries stand in for the lost ones, but the sequencer still knows of what those did. It may
//! list prepares that the shard lacks, and have forgotten others whose outcomes the shard lacks. One
//! entry *writes off* both. The leader then makes again any split that was lost.
//!
//! Invariant: a prepare may be missing only at or before [`Status::lost_through`](super::Status).

use tributary_epoch::{Outcome, Position, Unresolved};
use tributary_store::{Batch, Result};

use super::apply::Applier;
use super::layout::{Layout, Private, encode};

impl Applier<'_> {
    /// No outcome may ever come for the other prepares, and their locks would stay for good.
    pub(super) fn write_off(&mut self, known: &[Unresolved]) -> Result<()> {
        let status = &mut self.state.status;
        (status.lost_through, status.visible) = (self.position, self.position);
        note_loss(&self.shared.layout, self.position, self.batch);
        known.iter().try_for_each(|it| self.resolve(it))?;
        self.state.status.pending.clone().iter().try_for_each(|(&prepare, it)| {
            let (transaction, outcome) = (it.transaction.id, Outcome::Aborted);
            self.resolve(&Unresolved { transaction, prepare, outcome })
        })
    }
}

pub(super) fn note_loss(layout: &Layout, through: Position, batch: &mut Batch) {
    batch.put(layout.private(Private::Loss), encode(&through));
}
