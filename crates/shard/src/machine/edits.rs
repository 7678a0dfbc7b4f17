//! The rows that a command is changing, each with what it was before.
//!
//! Nothing reaches the store until the machine takes the edits, so a prepare can compute its effect
//! and drop it, and a key that is written many times costs one write. Keys and rows are [`Stretch`]es of one buffer.
//!
//! Invariant: a stretch that a write has made is valid until that write is confirmed or rolled back. From
//! then on, only those in the edits are.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Index};

use bytes::Bytes;
use smallvec::SmallVec;
use tributary_schema::{Blob, Catalog, Stretch, Strip, TableId};
use tributary_store::{Batch, KeyRange, Order, Overlay, Reader, Result, Store};

use super::layout::space_of;
use super::pad::Pad;
use super::vacancies::Vacancies;
use crate::Op;

/// Past this, the rows that were only read are forgotten.
const READ_BYTES: usize = 1 << 20;

/// A row before and after.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Edit<'a> {
    pub old: Option<&'a [u8]>,
    pub new: Option<&'a [u8]>,
}

#[derive(Clone, Copy)]
pub(super) enum Version {
    Old,
    New,
}

impl<'a> Edit<'a> {
    pub fn at(&self, version: Version) -> Option<&'a [u8]> {
        [self.old, self.new][version as usize]
    }

    pub fn bytes(&self) -> usize {
        length(self.old) + length(self.new)
    }
}

#[derive(Default)]
struct Slot {
    old: Option<Stretch>,
    new: Option<Stretch>,
    /// The one before it in the same table or source.
    previous: Option<usize>,
}

impl Pad<Slot> {
    #[inline]
    fn edit(&self, slot: usize) -> (&[u8], Edit<'_>) {
        let (key, Slot { old, new, .. }) = self.get(slot);
        let row = |row| &self.strip[row];
        (key, Edit { old: old.map(row), new: new.map(row) })
    }

    fn changes(
        &self,
        slots: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = (&[u8], Edit<'_>)> {
        slots.map(|slot| self.edit(slot)).filter(|(_, edit)| edit.old != edit.new)
    }
}

/// A row that has been [fetched](Edits::fetch).
#[derive(Clone, Copy)]
pub(super) enum Fetched {
    Edited(usize),
    Read(usize),
}

/// A key in the store, and its row.
pub(super) type Stored = (Bytes, Bytes);

pub(super) struct Wipe {
    pub table: TableId,
    pub range: KeyRange,
}

/// What [`Edits`] come to: the wipes, and then the rows.
pub(super) struct Edited {
    pub wiped: Vec<Wipe>,
    rows: Pad<Slot>,
}

impl Edited {
    /// In no useful order.
    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Edit<'_>)> {
        self.rows.changes(0..self.rows.len())
    }

    pub fn has_same_changes(&self, other: &Edited) -> bool {
        BTreeMap::from_iter(self.changes()) == BTreeMap::from_iter(other.changes())
    }
}

pub(super) struct Edits<'a> {
    below: Overlay<'a>,
    /// The same, for rows that are likely to be wanted again.
    cached: Overlay<'a>,
    edits: Pad<Slot>,
    /// Each table and source that has edits, in order, with the last of them.
    spaces: SmallVec<[(u32, usize); 8]>,
    /// The first so many edits by key. Few writes scan, so only a scan brings it up to date.
    ordered: BTreeMap<Blob, usize>,
    /// Rows that sources have read, since several often read the same.
    read: Pad<Slot>,
    /// What to put back if the current write fails: a slot's new row, or `None` if the write added the slot.
    trail: SmallVec<[(usize, Option<Option<Stretch>>); 2]>,
    /// How much of the buffer the earlier writes need.
    confirmed_bytes: usize,
    /// The tables whose stored rows are all deleted, under the edits. No op reads those rows.
    wiped: Vec<Wipe>,
    /// How many of those the current write cannot take back.
    confirmed_wipes: usize,
    /// Keys that had no rows before the edits.
    vacant: Vacancies,
}

impl Index<Stretch> for Edits<'_> {
    type Output = [u8];

    fn index(&self, stretch: Stretch) -> &[u8] {
        &self.edits.strip[stretch]
    }
}

impl<'a> Edits<'a> {
    pub fn new(batch: &'a Batch, store: &'a dyn Store) -> Self {
        Self::above(batch, [store, store.for_lookups()])
    }

    /// The second is for rows that are likely to be wanted again.
    pub fn above(batch: &'a Batch, [store, cached]: [&'a dyn Reader; 2]) -> Self {
        Self {
            below: batch.over(store),
            cached: batch.over(cached),
            edits: Pad::default(),
            spaces: SmallVec::new(),
            ordered: BTreeMap::new(),
            read: Pad::default(),
            trail: SmallVec::new(),
            confirmed_bytes: 0,
            wiped: Vec::new(),
            confirmed_wipes: 0,
            vacant: Vacancies::default(),
        }
    }

    /// Where keys and rows are made.
    pub fn strip(&mut self) -> &mut Strip {
        &mut self.edits.strip
    }

    pub fn get(&mut self, key: Stretch) -> Result<Option<Stretch>> {
        self.get_from(self.below, key)
    }

    /// The same for a row that is likely to be wanted again.
    pub fn get_hot(&mut self, key: Stretch) -> Result<Option<Stretch>> {
        self.get_from(self.cached, key)
    }

    fn get_from(&mut self, store: Overlay, key: Stretch) -> Result<Option<Stretch>> {
        let key = &self[key];
        let is_wiped = || self.wiped.iter().any(|wipe| wipe.range.contains(key));
        match self.edits.find(key) {
            Some(slot) => Ok(self.edits.get(slot).1.new),
            None if self.vacant.contain(key) || is_wiped() => Ok(None),
            None => read(store, &SmallVec::<[u8; 64]>::from_slice(key), self.strip()),
        }
    }

    /// Makes a row's [versions](Edits::versions) available, until [`Edits::make_room`].
    pub fn fetch(&mut self, key: &[u8]) -> Result<Fetched> {
        if let Some(slot) = self.edits.find(key) {
            return Ok(Fetched::Edited(slot));
        } else if let Some(slot) = self.read.find(key) {
            return Ok(Fetched::Read(slot));
        }
        let (row, key) = (read(self.cached, key, &mut self.read.strip)?, self.read.strip.copy(key));
        Ok(Fetched::Read(self.read.push(key, Slot { old: row, new: row, previous: None })))
    }

    /// A row before and after the edits.
    pub fn versions(&self, row: Fetched) -> Edit<'_> {
        match row {
            Fetched::Edited(slot) => self.edits.edit(slot).1,
            Fetched::Read(slot) => self.read.edit(slot).1,
        }
    }

    /// May forget the rows that have been fetched.
    pub fn make_room(&mut self) {
        if self.read.strip.bytes() > READ_BYTES {
            self.read.clear();
        }
    }

    /// `current` is what [`Edits::get`] would return.
    pub fn set(&mut self, key: Stretch, current: Option<Stretch>, new: Option<Stretch>) {
        self.replace(key, current, new);
    }

    /// The same, for a row that has not been read.
    pub fn put(&mut self, key: &[u8], new: Option<&[u8]>) -> Result<()> {
        let (key, new) = (self.strip().copy(key), new.map(|row| self.strip().copy(row)));
        self.get(key).map(|current| self.set(key, current, new))
    }

    /// A [`Edits::set`] that [`Edits::roll_back`] undoes.
    pub fn set_tentatively(
        &mut self,
        key: Stretch,
        current: Option<Stretch>,
        new: Option<Stretch>,
    ) {
        let earlier = self.replace(key, current, new);
        self.trail.push(earlier);
    }

    fn replace(
        &mut self,
        key: Stretch,
        old: Option<Stretch>,
        new: Option<Stretch>,
    ) -> (usize, Option<Option<Stretch>>) {
        if let Some(slot) = self.edits.find(&self[key]) {
            return (slot, Some(std::mem::replace(&mut self.edits.get_mut(slot).new, new)));
        }
        let (space, slot, mut previous) = (space_of(&self[key]), self.edits.len(), None);
        match self.find_space(space) {
            Ok(at) => previous = Some(std::mem::replace(&mut self.spaces[at].1, slot)),
            Err(at) => self.spaces.insert(at, (space, slot)),
        }
        (self.edits.push(key, Slot { old, new, previous }), None)
    }

    fn find_space(&self, space: u32) -> std::result::Result<usize, usize> {
        self.spaces.binary_search_by_key(&space, |(space, _)| *space)
    }

    fn slots_in(&self, space: u32) -> impl Iterator<Item = usize> {
        let last = self.find_space(space).ok().map(|at| self.spaces[at].1);
        std::iter::successors(last, |slot| self.edits.get(*slot).1.previous)
    }

    fn remove_last(&mut self) {
        let (key, Slot { previous, .. }) = self.edits.get(self.edits.len() - 1);
        let at = self.find_space(space_of(key)).expect("every edit's space is listed");
        match previous {
            Some(previous) => self.spaces[at].1 = *previous,
            None => _ = self.spaces.remove(at),
        }
        self.ordered.remove(key);
        self.edits.pop();
    }

    /// Deletes every row of a table, in a time that does not depend on how many are stored. Returns
    /// how many edits it went through.
    pub fn wipe_tentatively(&mut self, wipe: Wipe) -> usize {
        let slots = Vec::from_iter(self.slots_in(wipe.table.0));
        for &slot in &slots {
            let row = self.edits.get_mut(slot).new.take();
            self.trail.extend(row.is_some().then_some((slot, Some(row))));
        }
        self.wiped.push(wipe);
        slots.len()
    }

    /// Whether `range` lies in a table that was wiped.
    pub fn has_wiped(&self, range: &KeyRange) -> bool {
        self.wiped.iter().any(|wipe| wipe.range.contains(&range.start))
    }

    /// Of every table and source, in no useful order.
    pub fn all_changes(&self) -> impl Iterator<Item = (&[u8], Edit<'_>)> {
        self.edits.changes(0..self.edits.len())
    }

    pub fn wiped_tables(&self) -> Vec<TableId> {
        self.wiped.iter().map(|wipe| wipe.table).collect()
    }

    pub fn confirm(&mut self) {
        if !self.trail.is_empty() {
            self.confirmed_bytes = self.edits.strip.bytes();
        }
        self.edits.strip.cut(self.confirmed_bytes);
        self.trail.clear();
        // A row that was put back as it had been is a change all the same.
        for wipe in &self.wiped[self.confirmed_wipes..] {
            let slots = Vec::from_iter(self.slots_in(wipe.table.0));
            slots.into_iter().for_each(|slot| self.edits.get_mut(slot).old = None);
        }
        self.confirmed_wipes = self.wiped.len();
    }

    pub fn roll_back(&mut self) {
        self.wiped.truncate(self.confirmed_wipes);
        while let Some((slot, earlier)) = self.trail.pop() {
            match earlier {
                Some(row) => self.edits.get_mut(slot).new = row,
                None => self.remove_last(),
            }
        }
        self.edits.strip.cut(self.confirmed_bytes);
    }

    /// Before `ops` are run: reads at once what their inserts would each have to.
    pub fn expect<'o>(
        &mut self,
        ops: impl Iterator<Item = &'o Op> + Clone,
        catalog: &Catalog,
    ) -> Result<()> {
        Vacancies::find(ops, catalog, &self.below).map(|found| self.vacant = found)
    }

    /// The rows in `range` as they were before the edits, in order, until `visit` breaks.
    pub fn scan_unedited(
        &self,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        if self.has_wiped(range) {
            return Ok(());
        }
        self.below.scan(&range.start, &range.end, Order::Forward, &mut visit)
    }

    /// The rows that the store has in `range`, wiped or not, unless `admit` turns one down. It is told the size of each.
    pub fn stored_rows(
        &self,
        range: &KeyRange,
        mut admit: impl FnMut(usize) -> bool,
    ) -> Result<Option<Vec<Stored>>> {
        let (mut rows, mut is_whole) = (Vec::new(), true);
        self.below.scan(&range.start, &range.end, Order::Forward, &mut |key, row| {
            is_whole = admit(key.len() + row.len());
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(row)));
            if is_whole { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(is_whole.then_some(rows))
    }

    /// The rows in `range`, unless `admit` turns one down. It is told the size of each that is read.
    pub fn scan(
        &mut self,
        range: &KeyRange,
        mut admit: impl FnMut(usize) -> bool,
    ) -> Result<Option<BTreeMap<Bytes, Bytes>>> {
        let stored = if self.has_wiped(range) {
            Some(Vec::new())
        } else {
            self.stored_rows(range, &mut admit)?
        };
        let Some(mut rows) = stored.map(BTreeMap::from_iter) else { return Ok(None) };
        for slot in self.ordered.len()..self.edits.len() {
            self.ordered.insert(Blob::copy(self.edits.get(slot).0), slot);
        }
        let bounds = (Bound::Included(&range.start[..]), Bound::Excluded(&range.end[..]));
        for (_, slot) in self.ordered.range::<[u8], _>(bounds) {
            let (key, Edit { new, .. }) = self.edits.edit(*slot);
            if !admit(key.len() + length(new)) {
                return Ok(None);
            }
            match new {
                Some(row) => rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(row)),
                None => rows.remove(key),
            };
        }
        Ok(Some(rows))
    }

    /// The tables and sources that have an edit or are wiped.
    pub fn spaces(&self) -> SmallVec<[u32; 8]> {
        let edited = self.spaces.iter().map(|(space, _)| *space);
        edited.chain(self.wiped.iter().map(|wipe| wipe.table.0)).collect()
    }

    /// The keys that have changed in a range of one table or source, in no useful order.
    pub fn changed_in(&self, range: &KeyRange) -> impl Iterator<Item = &[u8]> {
        let changed = self.edits.changes(self.slots_in(space_of(&range.start)));
        changed.map(|(key, _)| key).filter(|key| range.contains(key))
    }

    /// The new value of each changed key, in order. They share one allocation.
    pub fn images(&self) -> Vec<(Bytes, Option<Bytes>)> {
        let changed = self.edits.changes(0..self.edits.len());
        let mut changed = Vec::from_iter(changed.map(|(key, edit)| (key, edit.new)));
        changed.sort_unstable_by_key(|(key, _)| *key);
        let parts = changed.iter().flat_map(|&(key, row)| [key, row.unwrap_or_default()]);
        let mut all = Bytes::from(Vec::from_iter(parts).concat());
        let mut next = |part: &[u8]| all.split_to(part.len());
        changed.into_iter().map(|(key, row)| (next(key), row.map(&mut next))).collect()
    }

    pub fn finish(self) -> Edited {
        Edited { wiped: self.wiped, rows: self.edits }
    }
}

fn read(store: Overlay, key: &[u8], into: &mut Strip) -> Result<Option<Stretch>> {
    let mut found = None;
    store.peek(key, &mut |row| found = Some(into.copy(row))).map(|()| found)
}

fn length(row: Option<&[u8]>) -> usize {
    row.map_or(0, <[u8]>::len)
}
