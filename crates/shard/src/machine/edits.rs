//! The rows that a command is changing, each with what it was before.
//!
//! Nothing reaches the store until the machine takes the edits, so a prepare can compute its effect
//! and drop it, and a key that is written many times costs one write.

use std::collections::{BTreeMap, btree_map};
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tributary_schema::TableId;
use tributary_store::{KeyRange, Order, Overlay, PREFIX_LEN, Reader, Result, successor};

use super::layout::space_of;

/// The most that one generation of [`HotRows`] holds.
const HOT_BYTES: usize = 1 << 20;

#[derive(PartialEq)]
pub(super) struct Edit {
    pub old: Option<Bytes>,
    pub new: Option<Bytes>,
}

impl Edit {
    pub fn is_change(&self) -> bool {
        self.old != self.new
    }

    pub fn bytes(&self) -> usize {
        length(&self.old) + length(&self.new)
    }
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
    pub rows: BTreeMap<Bytes, Edit>,
}

impl Edited {
    pub fn changes(&self) -> impl Iterator<Item = (&Bytes, &Edit)> {
        self.rows.iter().filter(|(_, edit)| edit.is_change())
    }
}

pub(super) struct Edits<'a> {
    below: Overlay<'a>,
    hot: &'a mut HotRows,
    edits: BTreeMap<Bytes, Edit>,
    /// What to put back if the current write fails: a key's new row, or `None` if it had no edit.
    trail: Vec<(Bytes, Option<Option<Bytes>>)>,
    /// The tables whose stored rows are all deleted, under the edits. No op reads those rows.
    wiped: Vec<Wipe>,
    /// How many of those the current write cannot take back.
    confirmed_wipes: usize,
    /// Keys that had no rows before the edits.
    vacant: Option<KeyRange>,
}

impl<'a> Edits<'a> {
    pub fn new(below: Overlay<'a>, hot: &'a mut HotRows) -> Self {
        let (edits, trail, wiped) = Default::default();
        Self { below, hot, edits, trail, wiped, confirmed_wipes: 0, vacant: None }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.edits.get(key) {
            Some(edit) => Ok(edit.new.clone()),
            None if self.vacant.as_ref().is_some_and(|vacant| vacant.contains(key)) => Ok(None),
            None if self.wiped.iter().any(|wipe| wipe.range.contains(key)) => Ok(None),
            None => self.below.get(key),
        }
    }

    /// Finds how far from `key` on its bucket has no rows, so that a run of inserts in order of key
    /// costs one seek, rather than a search of every level for each row.
    pub fn look_ahead(&mut self, key: &Bytes) -> Result<()> {
        let mut vacant = KeyRange::new(key.clone(), successor(&key[..PREFIX_LEN]));
        let end = vacant.end.clone();
        self.below.scan(key, &end, Order::Forward, &mut |stored, _| {
            vacant.end = Bytes::copy_from_slice(stored);
            ControlFlow::Break(())
        })?;
        self.vacant = Some(vacant);
        Ok(())
    }

    /// A row before and after the edits. It is likely to be wanted again.
    pub fn versions(&mut self, key: &[u8]) -> Result<Edit> {
        if let Some(Edit { old, new }) = self.edits.get(key) {
            return Ok(Edit { old: old.clone(), new: new.clone() });
        }
        let row = self.hot.get_or_read(key, &self.below)?;
        Ok(Edit { old: row.clone(), new: row })
    }

    /// `current` is what [`Edits::get`] would return.
    pub fn set(&mut self, key: Bytes, current: Option<Bytes>, new: Option<Bytes>) {
        match self.edits.entry(key) {
            btree_map::Entry::Occupied(mut edit) => edit.get_mut().new = new,
            btree_map::Entry::Vacant(slot) => drop(slot.insert(Edit { old: current, new })),
        }
    }

    /// A [`Edits::set`] that [`Edits::roll_back`] undoes.
    pub fn set_tentatively(&mut self, key: Bytes, current: Option<Bytes>, new: Option<Bytes>) {
        let earlier = match self.edits.entry(key.clone()) {
            btree_map::Entry::Occupied(edit) => {
                Some(std::mem::replace(&mut edit.into_mut().new, new))
            }
            btree_map::Entry::Vacant(slot) => {
                slot.insert(Edit { old: current, new });
                None
            }
        };
        self.trail.push((key, earlier));
    }

    /// Deletes every row of a table, in a time that does not depend on how many are stored. Returns
    /// how many edits it went through.
    pub fn wipe_tentatively(&mut self, wipe: Wipe) -> usize {
        let mut edited = 0;
        for (key, edit) in self.edits.range_mut::<[u8], _>(bounds(&wipe.range)) {
            self.trail.extend(edit.new.take().map(|row| (key.clone(), Some(Some(row)))));
            edited += 1;
        }
        self.wiped.push(wipe);
        edited
    }

    /// Whether `range` lies in a table that was wiped.
    pub fn has_wiped(&self, range: &KeyRange) -> bool {
        self.wiped.iter().any(|wipe| wipe.range.contains(&range.start))
    }

    pub fn wiped_tables(&self) -> Vec<TableId> {
        self.wiped.iter().map(|wipe| wipe.table).collect()
    }

    pub fn confirm(&mut self) {
        self.trail.clear();
        // A row that was put back as it had been is a change all the same.
        for wipe in &self.wiped[self.confirmed_wipes..] {
            let edits = self.edits.range_mut::<[u8], _>(bounds(&wipe.range));
            edits.for_each(|(_, edit)| edit.old = None);
        }
        self.confirmed_wipes = self.wiped.len();
    }

    pub fn roll_back(&mut self) {
        self.wiped.truncate(self.confirmed_wipes);
        while let Some((key, earlier)) = self.trail.pop() {
            match earlier {
                Some(row) => self.edits.get_mut(&key).expect("the trail names edits").new = row,
                None => drop(self.edits.remove(&key)),
            }
        }
    }

    /// The rows in `range` as they were before the edits, in order, until `visit` breaks.
    pub fn scan_unedited(
        &self,
        range: &KeyRange,
        mut visit: impl FnMut(Bytes, Bytes) -> ControlFlow<()>,
    ) -> Result<()> {
        if self.has_wiped(range) {
            return Ok(());
        }
        self.below.scan(&range.start, &range.end, Order::Forward, &mut |key, row| {
            visit(Bytes::copy_from_slice(key), Bytes::copy_from_slice(row))
        })
    }

    /// The rows that a wipe of `range` deletes, unless `admit` turns one down. It is told the size of each.
    pub fn wiped_rows(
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
        &self,
        range: &KeyRange,
        mut admit: impl FnMut(usize) -> bool,
    ) -> Result<Option<BTreeMap<Bytes, Bytes>>> {
        let (mut rows, mut is_whole) = (BTreeMap::new(), true);
        self.scan_unedited(range, |key, row| {
            is_whole = admit(key.len() + row.len());
            rows.insert(key, row);
            if is_whole { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        for (key, Edit { new, .. }) in self.edits.range::<[u8], _>(bounds(range)) {
            if !(is_whole && admit(key.len() + length(new))) {
                return Ok(None);
            }
            match new {
                Some(row) => rows.insert(key.clone(), row.clone()),
                None => rows.remove(key),
            };
        }
        Ok(is_whole.then_some(rows))
    }

    /// The tables and sources that have an edit or are wiped.
    pub fn spaces(&self) -> Vec<u32> {
        let first_from = |space: u32| {
            let range = (Bound::Included(&space.to_be_bytes()[..]), Bound::Unbounded);
            self.edits.range::<[u8], _>(range).next().map(|(key, _)| space_of(key))
        };
        let edited = std::iter::successors(first_from(0), |last| first_from(last.checked_add(1)?));
        edited.chain(self.wiped.iter().map(|wipe| wipe.table.0)).collect()
    }

    pub fn changed_in(&self, range: &KeyRange) -> impl Iterator<Item = (&Bytes, &Edit)> {
        self.edits.range::<[u8], _>(bounds(range)).filter(|(_, edit)| edit.is_change())
    }

    /// The new value of each changed key, in order.
    pub fn images(&self) -> Vec<(Bytes, Option<Bytes>)> {
        let changed = self.edits.iter().filter(|(_, edit)| edit.is_change());
        changed.map(|(key, edit)| (key.clone(), edit.new.clone())).collect()
    }

    pub fn finish(self) -> Edited {
        Edited { wiped: self.wiped, rows: self.edits }
    }
}

fn bounds(range: &KeyRange) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Included(&range.start), Bound::Excluded(&range.end))
}

/// Rows that maintenance has read lately, such as a popular thread and its count.
///
/// Invariant: it agrees with the store under the turn's batch. When the young generation is full it
/// becomes the old one, and a row that is read again moves back.
#[derive(Default)]
pub(super) struct HotRows {
    young: FxHashMap<Box<[u8]>, Option<Bytes>>,
    old: FxHashMap<Box<[u8]>, Option<Bytes>>,
    young_bytes: usize,
}

impl HotRows {
    pub fn has(&self, key: &[u8]) -> bool {
        self.young.contains_key(key) || self.old.contains_key(key)
    }

    fn get_or_read(&mut self, key: &[u8], from: &dyn Reader) -> Result<Option<Bytes>> {
        if let Some(row) = self.young.get(key) {
            return Ok(row.clone());
        }
        let (key, row) = match self.old.remove_entry(key) {
            Some(found) => found,
            None => (key.into(), from.get(key)?),
        };
        if self.young_bytes > HOT_BYTES {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.young_bytes = 0;
        }
        self.young_bytes += 64 + key.len() + length(&row);
        self.young.insert(key, row.clone());
        Ok(row)
    }

    /// To be told of every write to a table or source.
    pub fn update(&mut self, key: &[u8], new: &Option<Bytes>) {
        if let Some(row) = self.young.get_mut(key) {
            self.young_bytes += length(new).saturating_sub(length(row));
            row.clone_from(new);
        } else if !self.old.is_empty() {
            self.old.remove(key);
        }
    }
}

fn length(row: &Option<Bytes>) -> usize {
    row.as_ref().map_or(0, Bytes::len)
}
