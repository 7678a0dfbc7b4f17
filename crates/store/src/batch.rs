//! Writes that are yet to be made, and reading as if they had been.
//!
//! Invariant: a batch means its range deletions first, then its single keys. Deleting a range
//! drops the single keys in it, so that this equals the order of the calls.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::block::Entry;
use crate::{Cursor, KeyRange, Order, Reader, Result, Visitor};

/// Room for this many keys and bytes is made at the first key, which is enough for a few small writes.
const USUAL: (usize, usize) = (28, 1024);

/// Keys in order, each with the number of its write.
type Sorted = BTreeMap<SmallVec<[u8; 24]>, u32>;

/// An atomic set of writes. Only the last write to each key reaches the store.
#[derive(Debug, Default)]
pub struct Batch {
    pub(crate) ranges: Vec<KeyRange>,
    /// Keys, each followed by its value.
    bytes: Vec<u8>,
    /// How many of those bytes later writes have replaced.
    dead: usize,
    writes: Vec<Write>,
    /// The numbers of `writes`, by their keys.
    index: HashTable<u32>,
    /// Has the first so many of `writes`. Only a scan adds to it.
    sorted: RwLock<Sorted>,
}

/// Where a key starts and ends, and where its value ends, in [`Batch::bytes`].
#[derive(Debug)]
struct Write {
    bounds: [usize; 3],
    is_deletion: bool,
    is_new: bool,
}

impl Write {
    fn entry<'a>(&self, bytes: &'a [u8]) -> Entry<'a> {
        let [start, middle, end] = self.bounds;
        let value = (!self.is_deletion).then(|| &bytes[middle..end]);
        Entry { key: &bytes[start..middle], value, is_new: self.is_new }
    }
}

fn hash(key: &[u8]) -> u64 {
    FxBuildHasher.hash_one(key)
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
        if self.writes.is_empty() {
            self.index = HashTable::with_capacity(USUAL.0);
            self.writes.reserve(USUAL.0);
            self.bytes.reserve(USUAL.1);
        }
        let (start, earlier) = (self.bytes.len(), self.find(key));
        let Self { bytes, writes, index, .. } = self;
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value.unwrap_or_default());
        let (bounds, is_deletion) = ([start, start + key.len(), bytes.len()], value.is_none());
        let Some(earlier) = earlier.map(|number| &mut writes[number as usize]) else {
            let number = writes.len().try_into().expect("a batch fits in memory");
            index
                .insert_unique(hash(key), number, |it| hash(writes[*it as usize].entry(bytes).key));
            return writes.push(Write { bounds, is_deletion, is_new });
        };
        self.dead += earlier.bounds[2] - earlier.bounds[0];
        *earlier = Write { bounds, is_deletion, is_new: earlier.is_new };
        // Many small entries may each rewrite one large row.
        if self.dead > USUAL.1.max(self.bytes.len() / 2) {
            self.retain(|_| true);
        }
    }

    fn find(&self, key: &[u8]) -> Option<u32> {
        self.index.find(hash(key), |number| self.entry(*number).key == key).copied()
    }

    fn entry(&self, number: u32) -> Entry<'_> {
        self.writes[number as usize].entry(&self.bytes)
    }

    fn retain(&mut self, is_kept: impl Fn(&[u8]) -> bool) {
        let mut old = std::mem::take(self);
        self.ranges = std::mem::take(&mut old.ranges);
        let kept = old.entries().filter(|it| is_kept(it.key));
        kept.for_each(|it| self.set(it.key, it.value, it.is_new));
    }

    /// Quick however many keys it covers, but each one taxes all reads until the next flush:
    /// use it for bulk removal, not many times a second.
    pub fn delete_range(&mut self, range: KeyRange) {
        if range.start < range.end {
            if self.sorted().range::<[u8], _>(bounds(&range.start, &range.end)).next().is_some() {
                self.retain(|key| !range.contains(key));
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
        self.writes.iter().map(|write| write.entry(&self.bytes))
    }

    fn sorted(&self) -> RwLockReadGuard<'_, Sorted> {
        let known = self.sorted.read().len();
        if known < self.writes.len() {
            let keyed = |number| (SmallVec::from_slice(self.entry(number).key), number);
            self.sorted.write().extend((known as u32..self.writes.len() as u32).map(keyed));
        }
        self.sorted.read()
    }

    /// Whether writing it would do nothing.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.writes.is_empty()
    }

    /// Forgets its writes, so that it can be used again.
    pub fn clear(&mut self) {
        *self = Self::new();
    }

    /// What `base` would hold after this batch.
    pub fn over<'a>(&'a self, base: &'a dyn Reader) -> Overlay<'a> {
        Overlay { batch: self, base }
    }

    /// `None` if the batch has nothing to say of the key.
    fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let written = self.find(key).map(|number| self.entry(number).value);
        written.or_else(|| self.erases(key).then_some(None))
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
        match self.batch.get(key) {
            Some(value) => _ = value.map(visit),
            None => self.base.peek(key, visit)?,
        }
        Ok(())
    }

    fn multi_get(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>> {
        let own = |key: &[u8]| Ok(self.batch.get(key).map(|it| it.map(Bytes::copy_from_slice)));
        crate::get_through(keys, own, |keys| self.base.multi_get(keys))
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
        let written = written.map(|(_, number)| batch.entry(*number));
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
