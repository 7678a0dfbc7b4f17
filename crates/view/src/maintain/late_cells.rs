//! Cells whose row a step could not learn in time, because a pull or a lookup was late.
//!
//! Nothing leads from a cell to the pages that show it, so those are not parked. The cell is marked
//! instead, and a reader who meets it fills the key. It follows its key in the [feed](super::feed) until all has come.
//!
//! Invariant: a late cell is marked, is changed by nothing else, and has a cursor before every change since its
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
use super::changes::Upqueries;
use super::feed::{Cursors, Feed, News, Standing};
use super::inventory::Inventory;
use crate::resident::cells::CellId;
use crate::resident::history::Step;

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
    /// Known once any change to it is.
    key: Option<Bytes>,
    base: Base,
    changes: Cursors,
    /// On what was gathered for newcomers. That only says that their copies are stale.
    arrears: Cursors,
    is_lost: bool,
}

/// What a late cell's changes apply to.
#[derive(Default)]
enum Base {
    /// The cell as it was when it became late, if there is one.
    #[default]
    Cell,
    Unknown,
    /// It is being looked up.
    Asked,
    Found(Epoch, Option<Entry>),
}

impl Default for LateCells {
    fn default() -> Self {
        let ((cells, through), (sender, answers)) = (Default::default(), mpsc::unbounded_channel());
        Self { cells, through, sender, answers }
    }
}

impl LateCell {
    fn standing(&self, (source, _): CellId, feed: &Feed) -> Standing {
        match self.base {
            Base::Asked => Standing::NotYet,
            _ if self.is_lost => Standing::Gone,
            _ => feed.standing(self.changes.iter().chain(self.arrears.iter()), |it| it == source),
        }
    }

    /// What its first entry is now. None if it is lost, or the cell is another key's.
    fn first(&mut self, id: CellId, of: &Definition, inventory: &Inventory) -> Option<First> {
        let feed = &inventory.routes.feed;
        if self.standing(id, feed) == Standing::Gone {
            return None;
        }
        let [changes, arrears] =
            [&self.changes, &self.arrears].map(|it| feed.read(it.iter()).of(id.0));
        let mut keys = changes.iter().chain(&arrears).map(|(_, it)| &it.key);
        let Some(key) = self.key.take().or_else(|| keys.next().cloned()) else {
            return Some(First::Untouched);
        };
        let (key, guard) = (&*self.key.insert(key), inventory.cells().guard());
        let cell = inventory.cells().get(id, &guard);
        if keys.any(|it| it != key) || cell.is_some_and(|cell| *cell.key != **key) {
            return None;
        }
        let (after, base) = match (std::mem::take(&mut self.base), cell) {
            (Base::Found(epoch, first), _) => (epoch, first),
            (Base::Cell, Some(cell)) if cell.overrides() => {
                let place = inventory.place_of_cell(id);
                (Epoch(0), cell.row().map(|row| Entry { place, row: row.into() }))
            }
            _ => return Some(First::Unknown),
        };
        let later = changes.iter().filter(|(epoch, _)| *epoch > after);
        Some(match First::after(base.clone(), later.flat_map(|it| &it.1.changes), of) {
            First::Untouched => First::Became(base),
            other => other,
        })
    }
}

impl LateCells {
    pub fn contains(&self, id: CellId) -> bool {
        self.cells.contains_key(&id)
    }

    /// Follows a step's `news` and its newcomers' `arrears`, of which only the `waiting` cells wait for what is late.
    pub fn follow(
        &mut self,
        inventory: &mut Inventory,
        step: Step,
        [news, arrears]: [&News; 2],
        waiting: &[CellId],
    ) {
        let has_skipped = std::mem::replace(&mut self.through, step.end) != step.start;
        self.cells.values_mut().for_each(|cell| cell.is_lost |= has_skipped);
        let late = news.changes.late_keys.iter().filter(|id| inventory.is_watched(**id));
        late.chain(waiting).for_each(|id| _ = self.cells.entry(*id).or_default());
        for (id, cell) in &mut self.cells {
            // Nothing is gathered for a key that no page shows.
            cell.is_lost |= !inventory.is_watched(*id) || news.changes.lost_sources.contains(&id.0);
            let feed = &mut inventory.routes.feed;
            let is_stale = arrears.changes.has_whole(*id) || waiting.binary_search(id).is_ok();
            let has_arrears = is_stale && feed.follow(&mut cell.arrears, arrears, id.1, Epoch(0));
            let has_news = news.changes.concerns(*id)
                && feed.follow(&mut cell.changes, news, id.1, step.start);
            if has_arrears || has_news || cell.is_lost {
                inventory.cells().mark(*id, step.end);
            }
        }
        while let Ok((epoch, answers)) = self.answers.try_recv() {
            for (id, _, first) in answers {
                let cell = self.cells.get_mut(&id).expect("a cell is late for as long as it asks");
                cell.is_lost |= first.is_none();
                cell.base = Base::Found(epoch, first.flatten());
            }
        }
    }

    /// The lookup that `step` needed for the cell has not been answered.
    pub fn miss(&mut self, (id, key): (CellId, Bytes), inventory: &Inventory, step: Step) {
        let cell = LateCell { key: Some(key), base: Base::Unknown, ..Default::default() };
        assert!(self.cells.insert(id, cell).is_none(), "a step asks about no cell that is late");
        inventory.cells().mark(id, step.end);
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
        let is_due = |id: &CellId, it: &mut LateCell| {
            it.standing(*id, &self.inventory.routes.feed) != Standing::NotYet
        };
        let due: Vec<_> = self.late_cells.cells.extract_if(.., is_due).collect();
        let (mut questions, mut lost) = (Questions::default(), Vec::new());
        for (id, mut cell) in due {
            let source = catalog.sources.get(&id.0).filter(|_| self.inventory.is_watched(id));
            let first = source.and_then(|it| cell.first(id, &it.definition, &self.inventory));
            [cell.changes, cell.arrears]
                .into_iter()
                .for_each(|it| self.inventory.routes.feed.release(it));
            match (first, cell.key) {
                (None, _) => lost.push(id),
                (Some(First::Became(first)), Some(key)) => {
                    self.inventory.set_cell(id, &key, step, first);
                    self.inventory.cells().unmark(id);
                }
                (Some(First::Unknown), Some(key)) => {
                    questions.add((id, key.clone()), &self.keeping.cluster.membership());
                    let asking =
                        LateCell { key: Some(key), base: Base::Asked, ..Default::default() };
                    self.late_cells.cells.insert(id, asking);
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
