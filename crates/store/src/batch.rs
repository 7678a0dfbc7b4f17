//! Writes that are yet to be made, and reading as if they had been.
//!
//! Invariant: a batch means its range deletions first, then its single keys. Deleting a range
//! drops the single keys in it, so that this equals the order of the calls.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use indexmap::IndexMap;
use indexmap::map::Entry::{Occupied, Vacant};
use parking_lot::{RwLock, RwLockReadGuard};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::block::Entry;
use crate::{Cursor, KeyRange, Order, Reader, Result, Visitor};

/// Room for this many keys is made at the first, which is enough for a few small writes.
const USUAL_KEYS: usize = 28;

/// Most keys and values are held inline, and so allocate nothing.
type Key = SmallVec<[u8; 40]>;
type Value = SmallVec<[u8; 88]>;

/// An atomic set of writes. Only the last write to each key reaches the store.
#[derive(Debug, Default)]
pub struct Batch {
    pub(crate) ranges: Vec<KeyRange>,
    keys: IndexMap<Key, Write, FxBuildHasher>,
    /// The first so many of `keys` in order, each with its index there. Only a scan adds to it.
    sorted: RwLock<BTreeMap<Key, usize>>,
}

#[derive(Debug)]
struct Write {
    value: Option<Value>,
    is_new: bool,
}

fn entry<'a>((key, write): (&'a Key, &'a Write)) -> Entry<'a> {
    Entry { key, value: write.value.as_deref(), is_new: write.is_new }
}

impl Batch {
    /// It writes nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// It replaces any earlier write of the key in this batch.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.set(key.as_ref(), Some(value.as_ref()), false);
    }

    /// The key need not exist.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.set(key.as_ref(), None, false);
    }

    /// Puts or deletes. `is_new` promises that the key is absent until now. If it is then deleted
    /// again soon, the disk need never hear of it.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>, is_new: bool) {
        if self.keys.is_empty() {
            self.keys.reserve(USUAL_KEYS);
        }
        let value = value.map(Value::from_slice);
        match self.keys.entry(Key::from_slice(key)) {
            Occupied(mut earlier) => earlier.get_mut().value = value,
            Vacant(slot) => _ = slot.insert(Write { value, is_new }),
        }
    }

    /// Quick however many keys it covers, but each one taxes all reads until the next flush:
    /// use it for bulk removal, not many times a second.
    pub fn delete_range(&mut self, range: KeyRange) {
        if range.start < range.end {
            if self.sorted().range::<[u8], _>(bounds(&range.start, &range.end)).next().is_some() {
                self.keys.retain(|key, _| !range.contains(key));
                self.sorted.get_mut().clear();
            }
            self.ranges.push(range);
        }
    }

    /// Adds the writes of `later`, as if they were made after this batch's own.
    pub fn extend(&mut self, later: Batch) {
        later.ranges.iter().for_each(|range| self.delete_range(range.clone()));
        later.entries().for_each(|it| self.set(it.key, it.value, it.is_new));
    }

    /// Its single keys, in the order in which they were first written.
    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.keys.iter().map(entry)
    }

    fn sorted(&self) -> RwLockReadGuard<'_, BTreeMap<Key, usize>> {
        let known = self.sorted.read().len();
        if known < self.keys.len() {
            self.sorted.write().extend(self.keys[known..].keys().cloned().zip(known..));
        }
        self.sorted.read()
    }

    /// Whether writing it would do nothing.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.keys.is_empty()
    }

    /// Forgets its writes, so that it can be used again.
    pub fn clear(&mut self) {
        self.ranges.clear();
        self.keys.clear();
        self.sorted.get_mut().clear();
    }

    /// What `base` would hold after this batch.
    pub fn over<'a>(&'a self, base: &'a dyn Reader) -> Overlay<'a> {
        Overlay { batch: self, base }
    }

    fn erases(&self, key: &[u8]) -> bool {
        self.ranges.iter().any(|range| range.contains(key))
    }
}

pub(crate) fn bounds<'a>(start: &'a [u8], end: &'a [u8]) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Bound::Included(start), Bound::Excluded(end))
}

/// A reader under an unwritten batch.
#[derive(Clone, Copy)]
pub struct Overlay<'a> {
    batch: &'a Batch,
    base: &'a dyn Reader,
}

impl Reader for Overlay<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        crate::copy_of(self, key)
    }

    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        match self.batch.keys.get(key) {
            Some(written) => written.value.iter().for_each(|value| visit(value)),
            None if self.batch.erases(key) => {}
            None => self.base.peek(key, visit)?,
        }
        Ok(())
    }

    fn prefetch(&self, prefixes: &[u64]) {
        self.base.prefetch(prefixes);
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(OverlayCursor { batch: self.batch, base: self.base.cursor() })
    }
}

struct OverlayCursor<'a> {
    batch: &'a Batch,
    base: Box<dyn Cursor + 'a>,
}

impl Cursor for OverlayCursor<'_> {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        let (batch, sorted) = (self.batch, self.batch.sorted());
        let written = sorted.range::<[u8], _>(bounds(start, end));
        let written = written.map(|(key, at)| entry((key, &batch.keys[*at])));
        merge(written, order, visit, |visit| {
            self.base.scan(start, end, order, &mut |key, value| match batch.erases(key) {
                true => ControlFlow::Continue(()),
                false => visit(key, value),
            })
        })
    }
}

/// Visits what the scan `below` finds, as changed by `written`, which is in ascending order.
pub(crate) fn merge<'a>(
    mut written: impl DoubleEndedIterator<Item = Entry<'a>>,
    order: Order,
    visit: &mut Visitor,
    below: impl FnOnce(&mut Visitor) -> Result<()>,
) -> Result<()> {
    let mut written = std::iter::from_fn(|| match order {
        Order::Forward => written.next(),
        Order::Reverse => written.next_back(),
    })
    .peekable();
    if written.peek().is_none() {
        return below(visit);
    }
    let reached = |ours: &[u8], stored: &[u8]| match order {
        Order::Forward => ours <= stored,
        Order::Reverse => ours >= stored,
    };
    let mut advance = |stored: Option<(&[u8], &[u8])>| {
        let mut shadowed = false;
        while let Some(Entry { key, value, .. }) =
            written.next_if(|it| stored.is_none_or(|(stored, _)| reached(it.key, stored)))
        {
            shadowed = stored.is_some_and(|(stored, _)| stored == key);
            if let Some(value) = value {
                visit(key, value)?;
            }
        }
        match stored {
            Some((key, value)) if !shadowed => visit(key, value),
            _ => ControlFlow::Continue(()),
        }
    };
    let mut flow = ControlFlow::Continue(());
    below(&mut |key, value| {
        flow = advance(Some((key, value)));
        flow
    })?;
    if flow.is_continue() {
        _ = advance(None);
    }
    Ok(())
}
