//! Filling new sources while writes go on.
//!
//! Invariant: a source accounts for exactly the base rows that its [`Stage`] covers. Writes
//! maintain those and ignore the rest, which a later chunk reads as they then are. A source starts
//! to fill only once the tallies that it reads are full.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tributary_epoch::Position;
use tributary_schema::{ChangeList, SourceId, SourceKind, Strip};
use tributary_store::{KeyRange, Order, Reader, Result};

use super::apply::Applier;
use super::derive::{Deriver, Filled, tallies};
use super::edits::Edits;
use super::layout::{Layout, just_after};
use super::status::Stage;
use super::{State, earlier};

/// A chunk of wide rows ends early.
const CHUNK_BYTES: usize = 512 << 10;

impl Applier<'_> {
    /// Marks as filled the sources that have nothing to copy.
    pub(super) fn fill_instantly(&mut self) -> Result<()> {
        for deriver in self.state.derivers.in_order(self.state.status.unready.iter()) {
            let (id, definition) = (deriver.source.id, &deriver.source.definition);
            let waits = tallies(definition).any(|tally| self.is_filling(tally));
            if !self.is_filling(id) || waits || self.state.status.reads_hollow(id) {
                continue;
            }
            if definition.kind == SourceKind::Table || self.is_vacant(&deriver.base.range)? {
                self.set_stage(id, Stage::Filled { at: self.position });
            }
        }
        Ok(())
    }

    pub(super) fn backfill(&mut self, most: usize) -> Result<()> {
        let State { status, derivers, .. } = &mut *self.state;
        let unready =
            derivers.in_order(status.unready.iter().filter(|id| !status.reads_hollow(**id)));
        let next = unready.iter().find_map(|it| match &status.sources[&it.source.id].stage {
            Stage::Filling { through } => Some((it, through, false)),
            Stage::Refilling { through } => Some((it, through, true)),
            _ => None,
        });
        // A split goes first, since a drain may be waiting for it.
        let next = next.filter(|_| !status.awaits_halves() || earlier::splits_between_builds());
        let Some((deriver, through, is_again)) = next else { return self.fill_half(most) };

        let mut edits = Edits::new(self.batch, &*self.shared.store);
        let steps = if is_again { self.shared.naming.derived } else { u64::MAX };
        let (id, step) = (deriver.source.id, Stride { through, most, steps, at: self.position });
        let (changes, stage) = match step.take(deriver, &self.shared.layout, &mut edits)? {
            Ok(taken) => taken,
            Err(row) => {
                if is_again {
                    self.hollow(id, Stage::Stuck { row })
                } else {
                    self.lapse(&[id])
                }
                return Ok(());
            }
        };
        if deriver.is_index() {
            self.record.changes.append(changes);
            self.record.bulk.push(id);
        }
        // No moment from before the source is ready may read it, so these need no undo.
        let edits = edits.finish();
        self.keep(edits, None);
        if is_again {
            self.note_refilled(id, stage)
        } else {
            self.set_stage(id, stage)
        }
        Ok(())
    }

    /// A filled source is ready once no prepare that lacks changes for it can still commit.
    pub(super) fn announce_backfills(&mut self) {
        let status = &self.state.status;
        let oldest = status.pending.keys().next();
        let ready = status.unready.iter().filter(|id| {
            matches!(status.sources[*id].stage, Stage::Filled { at } if oldest.is_none_or(|it| at < *it))
        });
        for id in ready.copied().collect::<Vec<_>>() {
            self.set_stage(id, Stage::Ready { at: self.position });
            self.record.backfilled.push(id);
        }
    }

    fn is_filling(&self, source: SourceId) -> bool {
        self.state.status.sources[&source].stage.is_filling()
    }

    pub(super) fn set_stage(&mut self, source: SourceId, stage: Stage) {
        let unready = Arc::make_mut(&mut self.state.status.unready);
        match stage {
            Stage::Ready { .. } => unready.remove(&source),
            _ => unready.insert(source),
        };
        self.sources_mut(source).get_mut(&source).expect("every source has its progress").stage =
            stage;
    }

    fn is_vacant(&self, range: &KeyRange) -> Result<bool> {
        let (below, mut vacant) = (self.batch.over(&*self.shared.store), true);
        below.scan(&range.start, &range.end, Order::Forward, &mut |_, _| {
            vacant = false;
            ControlFlow::Break(())
        })?;
        Ok(vacant)
    }
}

/// One step of a backfill: at `most` the next so many base rows after `through`.
pub(super) struct Stride<'a> {
    pub through: &'a Option<Bytes>,
    pub most: usize,
    /// The most for one row.
    pub steps: u64,
    pub at: Position,
}

impl Stride<'_> {
    /// Returns the changes, and the stage that they take the source to.
    pub fn take(
        self,
        deriver: &Deriver,
        layout: &Layout,
        edits: &mut Edits,
    ) -> Result<Filled<(ChangeList, Stage)>> {
        let mut range = deriver.base.range.clone();
        if let Some(through) = self.through {
            // After a split, it may be a key of the other half.
            range.start = Bytes::from(just_after(through)).clamp(range.start, range.end.clone());
        }
        let (mut strip, mut rows, mut full) = (Strip::default(), Vec::new(), false);
        edits.scan_unedited(&range, |key, row| {
            rows.push((strip.copy(key), strip.copy(row)));
            full = rows.len() >= self.most || strip.bytes() >= CHUNK_BYTES;
            if full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        let chunk = rows.iter().map(|&(key, row)| (&strip[key], &strip[row]));
        let (filled, changes) = match deriver.fill(chunk, self.steps, layout, edits)? {
            Ok(filled) => filled,
            Err(row) => return Ok(Err(row)),
        };
        let stage = match rows[..filled].last().filter(|_| full || filled < rows.len()) {
            Some((last, _)) => {
                Stage::Filling { through: Some(Bytes::copy_from_slice(&strip[*last])) }
            }
            None => Stage::Filled { at: self.at },
        };
        Ok(Ok((changes, stage)))
    }
}
