//! Cells whose row a step could not learn in time, because a pull or a lookup was late.
//!
//! Nothing leads from a cell to the pages that show it, so those are not parked. The cell is marked
//! instead, and a reader who meets it fills the key. Its changes are kept until all has come.
//!
//! Invariant: a late cell is marked, is changed by nothing else, and has every change since its
//! base unless it is lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, Definition, Entry};

use super::Maintainer;
use super::cell_steps::{Answer, First, Questions, look_up};
use super::changes::{Changes, Dated, Upqueries};
use super::inventory::Inventory;
use crate::cells::CellId;
use crate::history::Step;

pub struct LateCells {
    cells: BTreeMap<CellId, LateCell>,
    /// The end of the last step.
    through: Epoch,
    sender: mpsc::UnboundedSender<(Epoch, Vec<Answer>)>,
    /// Bounded, since a cell has at most one lookup.
    answers: mpsc::UnboundedReceiver<(Epoch, Vec<Answer>)>,
}

#[derive(Default)]
struct LateCell {
    /// How many pulls and lookups have yet to end.
    waits: u32,
    /// Known once any change to it is.
    key: Option<Bytes>,
    base: Base,
    changes: Vec<Dated>,
    is_lost: bool,
}

/// What a late cell's changes apply to.
#[derive(Default)]
enum Base {
    /// The cell as it was when it became late, if there is one.
    #[default]
    Cell,
    Unknown,
    Found(Epoch, Option<Entry>),
}

impl Default for LateCells {
    fn default() -> Self {
        let ((cells, through), (sender, answers)) = (Default::default(), mpsc::unbounded_channel());
        Self { cells, through, sender, answers }
    }
}

impl LateCell {
    /// Changes through `start` were gathered for a newcomer. They only say that its copy is stale.
    fn hear(&mut self, id @ (source, hash): CellId, changes: &Changes, start: Epoch) -> bool {
        self.is_lost |= changes.lost_keys.contains(&id) || changes.lost_sources.contains(&source);
        let all = changes.by_hash.get(&hash).into_iter().flatten();
        let mut has_heard = self.is_lost;
        for dated @ (epoch, it) in all.filter(|(_, it)| it.source == source) {
            self.is_lost |= *self.key.get_or_insert_with(|| it.key.clone()) != it.key;
            self.changes.extend((*epoch > start).then(|| dated.clone()));
            has_heard = true;
        }
        has_heard
    }

    /// What its first entry is now. None if the cell is another key's.
    fn first(&mut self, id: CellId, of: &Definition, inventory: &Inventory) -> Option<First> {
        let guard = inventory.cells().guard();
        let cell = inventory.cells().get(id, &guard);
        let Some(key) = &self.key else { return Some(First::Untouched) };
        if cell.is_some_and(|cell| *cell.key != **key) {
            return None;
        }
        let mut changes = std::mem::take(&mut self.changes);
        let (after, base) = match (std::mem::replace(&mut self.base, Base::Unknown), cell) {
            (Base::Found(epoch, first), _) => (epoch, first),
            (Base::Cell, Some(cell)) => {
                let place = inventory.place_of_cell(id);
                (Epoch(0), cell.row().map(|row| Entry { place, row: row.into() }))
            }
            (Base::Cell | Base::Unknown, _) => return Some(First::Unknown),
        };
        changes.retain(|(epoch, _)| *epoch > after);
        changes.sort_by_key(|(epoch, _)| *epoch);
        Some(match First::after(base.clone(), changes.iter().flat_map(|it| &it.1.changes), of) {
            First::Untouched => First::Became(base),
            other => other,
        })
    }
}

impl LateCells {
    pub fn contains(&self, id: CellId) -> bool {
        self.cells.contains_key(&id)
    }

    /// Takes what a step has gathered, and the lookups that have ended since the last.
    pub fn hear(&mut self, inventory: &Inventory, step: Step, changes: &Changes) {
        let has_skipped = std::mem::replace(&mut self.through, step.end) != step.start;
        for (id, cell) in &mut self.cells {
            // Nothing is gathered for a key that no page shows.
            cell.is_lost |= has_skipped || !inventory.is_watched(*id);
            if cell.hear(*id, changes, step.start) {
                inventory.cells().mark(*id, step.end);
            }
        }
        while let Ok((epoch, answers)) = self.answers.try_recv() {
            for (id, _, first) in answers {
                let cell = self.end_wait(id);
                cell.is_lost |= first.is_none();
                cell.base = Base::Found(epoch, first.flatten());
            }
        }
    }

    /// Some of the cell's changes are still being pulled, in `step` or before. It may have others
    /// among those that were `gathered`.
    pub fn owe(&mut self, id: CellId, gathered: &Changes, inventory: &Inventory, step: Step) {
        let new = || {
            let mut cell = LateCell::default();
            cell.hear(id, gathered, step.start);
            cell
        };
        self.cells.entry(id).or_insert_with(new).waits += 1;
        inventory.cells().mark(id, step.end);
    }

    /// They have come, for the step that began at `start`.
    pub fn repay(&mut self, id: CellId, changes: &Changes, start: Epoch) {
        self.end_wait(id).hear(id, changes, start);
    }

    /// The lookup that `step` needed for the cell has not been answered.
    pub fn miss(&mut self, (id, key): (CellId, Bytes), inventory: &Inventory, step: Step) {
        self.cells
            .insert(id, LateCell { key: Some(key), base: Base::Unknown, ..Default::default() });
        inventory.cells().mark(id, step.end);
    }

    fn end_wait(&mut self, id: CellId) -> &mut LateCell {
        let cell = self.cells.get_mut(&id).expect("a cell is late for as long as it waits");
        cell.waits -= 1;
        cell
    }
}

impl Maintainer {
    /// Takes to `end` the late cells that wait for nothing more. Returns whether any was lost.
    pub(super) fn settle_cells(
        &mut self,
        end: Epoch,
        catalog: &Catalog,
        upqueries: &Arc<Upqueries>,
    ) -> bool {
        // Pages came in while they were late, so nothing is known of any earlier epoch.
        let step = Step { start: Epoch(0), end };
        let due: Vec<_> = self.late_cells.cells.extract_if(.., |_, it| it.waits == 0).collect();
        let (mut questions, mut lost) = (Questions::default(), Vec::new());
        for (id, mut cell) in due {
            let is_needed = !cell.is_lost && self.inventory.is_watched(id);
            let source = catalog.sources.get(&id.0).filter(|_| is_needed);
            let first = source.and_then(|it| cell.first(id, &it.definition, &self.inventory));
            match (first, cell.key.clone()) {
                (None, _) => lost.push(id),
                (Some(First::Became(first)), Some(key)) => {
                    self.inventory.set_cell(id, &key, step, first);
                    self.inventory.cells().unmark(id);
                }
                (Some(First::Unknown), Some(key)) => {
                    questions.add((id, key), &self.keeping.cluster.membership());
                    self.late_cells.cells.insert(id, LateCell { waits: 1, ..cell });
                }
                (Some(_), _) => self.inventory.cells().unmark(id),
            }
        }
        for (source, keys) in questions.batches(catalog) {
            let (sender, inbox) = (self.late_cells.sender.clone(), self.keeping.inbox.clone());
            let (upqueries, deadline) =
                (upqueries.clone(), Instant::now() + self.config.thresholds.longest_debt);
            self.keeping.host.spawn(async move {
                _ = sender.send((end, look_up(&source, keys, &upqueries, deadline).await));
                inbox.is_wanted.notify_one();
            });
        }
        self.lose_cells(lost.iter().copied(), step);
        lost.iter().for_each(|id| self.inventory.cells().unmark(*id));
        !lost.is_empty()
    }
}
