//! Shared cells: the current rows of decorations that have changed while some page showed them.
//!
//! A page keeps its own copy of each decoration, so one that never changes costs no cell. The
//! first change makes a cell, which from then on overrides the copies in all pages. A change
//! therefore costs the same however many pages show it.
//!
//! A cell is found by its source and its key's hash, and made only if some page shows that pair. So
//! it hears of all that happens to its source. Whoever uses it compares its whole key.
//!
//! Invariant: if a key has no cell, or its cell has no row yet at some epoch, then every readable
//! page's copy is exact at that epoch. Neither a cell nor a copy says anything while its key is marked.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tributary_epoch::Epoch;
use tributary_schema::{KeyHash, SourceId};

use crate::resident::history::{History, Step, Version};

/// Of two keys with one of these, only one can have a cell.
pub type CellId = (SourceId, KeyHash);

pub struct Cells {
    cells: papaya::HashMap<CellId, Cell, FxBuildHasher>,
    /// For each bucket of hashes, the end of the last step that changed one of its cells.
    changed: Box<[AtomicU64]>,
    /// The keys whose rows the maintainer is still waiting for.
    marked: papaya::HashSet<CellId, FxBuildHasher>,
    /// Spares nearly every hit a look at those.
    has_marks: AtomicBool,
}

pub struct Cell {
    pub key: Box<[u8]>,
    pub history: History<Content>,
}

pub enum Content {
    /// From before the cell was made, or since it was [reset](Cells::reset).
    AsCopied,
    Row(Option<Bytes>),
    /// A change could not be learned, so no page that shows it can be read. It is the last version.
    Lost,
}

/// What a cell costs beside its key and row: its table entry, and a version.
const OVERHEAD: usize = 176;

impl Cell {
    pub fn row(&self) -> Option<Bytes> {
        match &self.history.latest().value {
            Content::Row(row) => row.clone(),
            Content::Lost | Content::AsCopied => None,
        }
    }

    /// If not, it is as if there were no cell.
    pub fn overrides(&self) -> bool {
        !matches!(self.history.latest().value, Content::AsCopied)
    }

    fn size(&self) -> usize {
        OVERHEAD + self.key.len() + self.row().map_or(0, |row| row.len())
    }
}

impl Cells {
    pub fn new(budget: usize) -> Self {
        let buckets = (budget / 2048).clamp(256, 1 << 15).next_power_of_two();
        let changed = std::iter::repeat_with(AtomicU64::default).take(buckets).collect();
        let (cells, marked, has_marks) = Default::default();
        Self { cells, changed, marked, has_marks }
    }

    pub fn fixed_size(&self) -> usize {
        size_of_val(&*self.changed)
    }

    fn bucket(&self, hash: KeyHash) -> &AtomicU64 {
        &self.changed[hash.0 as usize & (self.changed.len() - 1)]
    }

    /// `true` proves that none of these cells has a version past `epoch`.
    pub fn are_unchanged_since(&self, slots: &[KeyHash], epoch: Epoch) -> bool {
        slots.iter().all(|hash| self.bucket(*hash).load(Acquire) <= epoch.0)
    }

    pub fn guard(&self) -> papaya::LocalGuard<'_> {
        self.cells.guard()
    }

    pub fn get<'a>(&self, id: CellId, guard: &'a papaya::LocalGuard) -> Option<&'a Cell> {
        self.cells.get(&id, guard)
    }

    /// Sets a key's row from `step` on. Returns the new version, and by how much the cell grew.
    pub fn set(
        &self,
        id: CellId,
        key: &[u8],
        step: Step,
        row: Option<&[u8]>,
    ) -> (Arc<Version<Content>>, isize) {
        self.push(id, key, step, Content::Row(row.map(Bytes::copy_from_slice)))
    }

    /// The same for a key whose row is no longer known.
    pub fn lose(&self, id: CellId, step: Step) -> (Arc<Version<Content>>, isize) {
        let lost = self.push(id, &[], step, Content::Lost);
        // A step may end where it began, and a reply from that epoch must not outlast it either.
        self.bucket(id.1).fetch_max(step.end.0 + 1, Release);
        lost
    }

    /// The same for a key that has a cell, and whose copies are right again from `step` on.
    pub fn reset(&self, id: CellId, step: Step) -> Option<(Arc<Version<Content>>, isize)> {
        let overrides = self.get(id, &self.guard()).is_some_and(Cell::overrides);
        overrides.then(|| self.push(id, &[], step, Content::AsCopied))
    }

    fn push(
        &self,
        id: CellId,
        key: &[u8],
        step: Step,
        content: Content,
    ) -> (Arc<Version<Content>>, isize) {
        let guard = self.guard();
        let before = self.get(id, &guard).map_or(0, Cell::size);
        let new =
            || Cell { key: key.into(), history: History::new(Step::default(), Content::AsCopied) };
        let cell = self.cells.get_or_insert_with(id, new, &guard);
        let version = cell.history.push(step, content);
        self.bucket(id.1).fetch_max(step.end.0, Release);
        (version, cell.size() as isize - before as isize)
    }

    /// The key may have changed by `end`, in a way that is not known yet.
    pub fn mark(&self, id: CellId, end: Epoch) {
        self.marked.pin().insert(id);
        self.has_marks.store(true, Release);
        self.bucket(id.1).fetch_max(end.0, Release);
    }

    pub fn unmark(&self, id: CellId) {
        self.marked.pin().remove(&id);
        self.has_marks.store(!self.marked.is_empty(), Release);
    }

    /// A cell is set before it is unmarked, so a reader must ask this before it takes a version.
    pub fn is_marked(&self, id: CellId) -> bool {
        self.has_marks.load(Acquire) && self.marked.pin().contains(&id)
    }

    /// Returns the bytes freed. No readable page may still show the key.
    pub fn remove(&self, id: CellId) -> usize {
        self.cells.remove(&id, &self.guard()).map_or(0, Cell::size)
    }
}
