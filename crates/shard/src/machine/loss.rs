//! Going on after an operator has accepted that the end of a shard's log is lost.
//!
//! Empty entries stand in for the lost ones, but the sequencer still knows of what those did. It may
//! list prepares that the shard lacks, and have forgotten others whose outcomes the shard lacks. One
//! entry *writes off* both. The leader then makes again any split that was lost.
//!
//! Invariants: a prepare may be missing only at or before [`Status::lost_through`](super::Status). And
//! the rows that are left are read only at an epoch whose catalog [allows for](NotedLoss) the loss.

use std::sync::atomic::Ordering::Relaxed;

use tributary_epoch::{Moment, Outcome, Position, Unresolved};
use tributary_schema::NotedLoss;
use tributary_store::{Batch, Result};

use super::apply::Applier;
use super::layout::{Layout, Private, encode};
use super::reader::{Answer, Reader};
use super::status::Status;
use crate::ReadFailure;

/// What the cluster knows of a shard's losses.
#[derive(Clone, Copy, Default)]
pub struct KnownLosses {
    /// A shard inherits its parent's loss as of its birth, and the parent has answered for that.
    pub birth: Position,
    pub noted: Option<NotedLoss>,
}

impl KnownLosses {
    /// The first epoch at which a replica may be read, unless the catalog has yet to allow for its loss.
    pub fn readable_from(self, Status { lost_through, .. }: &Status) -> Option<u64> {
        let noted = self.noted.filter(|it| it.through == lost_through.0).map(|it| it.since);
        noted.or([Position(0), self.birth].contains(lost_through).then_some(0))
    }
}

impl Reader {
    /// Says where the cut stands when a replica is opened that may fall short of it. Empty entries take
    /// it there a moment before its loss is written off, and must not pass for the real ones.
    pub fn suspect_loss_before(&self, cut: Position) {
        self.0.suspect_before.store(cut.0, Relaxed);
    }

    /// Keeps the replica up to date with the catalog's notes.
    pub fn set_known_losses(&self, known: KnownLosses) {
        *self.0.known_losses.lock() = known;
    }

    /// Fails if the rows at `moment` may disagree with what its catalog derives from them.
    pub(super) fn check_sound(&self, moment: &Moment, status: &Status) -> Answer<()> {
        if status.visible.0 < moment.position.0.min(self.0.suspect_before.load(Relaxed)) {
            return Err(ReadFailure::Behind);
        } else if status.lost_through == Position(0) {
            return Ok(());
        }
        let first = self.0.known_losses.lock().readable_from(status).ok_or(ReadFailure::Behind)?;
        if moment.epoch.0 < first { Err(ReadFailure::TooOld) } else { Ok(()) }
    }
}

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
