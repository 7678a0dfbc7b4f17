//! Writes that are yet to be made, and reading as if they had been.
//!
//! Invariant: a batch means its range deletions first, then its single keys. Deleting a range
//! drops the single keys in it, so that this equals the order of the calls.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;

use crate::{Cursor, KeyRange, Order, Reader, Result, Visitor};

/// An atomic set of writes. Only the last write to each key reaches the store.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub(crate) ranges: Vec<KeyRange>,
    pub(crate) keys: BTreeMap<Bytes, Write>,
}

/// What a batch does to one key.
#[derive(Clone, Debug)]
pub struct Write {
    /// `None` deletes it.
    pub value: Option<Bytes>,
    /// A promise that the key is absent until now. If it is deleted again soon, the disk need never
    /// hear of it.
    pub is_new: bool,
}

impl Batch {
    /// It writes nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// It replaces any earlier write of the key in this batch.
    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.set(key.into(), Write { value: Some(value.into()), is_new: false });
    }

    /// The key need not exist.
    pub fn delete(&mut self, key: impl Into<Bytes>) {
        self.set(key.into(), Write { value: None, is_new: false });
    }

    fn set(&mut self, key: Bytes, write: Write) {
        match self.keys.entry(key) {
            Entry::Occupied(mut earlier) => earlier.get_mut().value = write.value,
            Entry::Vacant(slot) => _ = slot.insert(write),
        }
    }

    /// Puts or deletes many keys. That takes linear time if they are in order.
    pub fn set_all(&mut self, writes: impl ExactSizeIterator<Item = (Bytes, Write)>) {
        if writes.len() <= self.keys.len().max(16) {
            return writes.for_each(|(key, write)| self.set(key, write));
        }
        for (key, earlier) in std::mem::replace(&mut self.keys, writes.collect()) {
            let is_new = earlier.is_new;
            self.keys.entry(key).or_insert(earlier).is_new = is_new;
        }
    }

    /// Quick however many keys it covers, but each one taxes all reads until the next flush:
    /// use it for bulk removal, not many times a second.
    pub fn delete_range(&mut self, range: KeyRange) {
        if range.start < range.end {
            self.keys
                .extract_if(range.start.clone()..range.end.clone(), |_, _| true)
                .for_each(drop);
            self.ranges.push(range);
        }
    }

    /// Adds the writes of `later`, as if they were made after this batch's own.
    pub fn extend(&mut self, later: Batch) {
        later.ranges.into_iter().for_each(|range| self.delete_range(range));
        self.set_all(later.keys.into_iter());
    }

    /// Whether writing it would do nothing.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.keys.is_empty()
    }

    /// Forgets its writes, so that it can be used again.
    pub fn clear(&mut self) {
        self.ranges.clear();
        self.keys.clear();
    }

    /// What `base` would hold after this batch.
    pub fn over<'a>(&'a self, base: &'a dyn Reader) -> Overlay<'a> {
        Overlay { batch: self, base }
    }

    fn erases(&self, key: &[u8]) -> bool {
        self.ranges.iter().any(|range| range.contains(key))
    }
}

/// A reader under an unwritten batch.
#[derive(Clone, Copy)]
pub struct Overlay<'a> {
    batch: &'a Batch,
    base: &'a dyn Reader,
}

impl Reader for Overlay<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.batch.keys.get(key) {
            Some(written) => Ok(written.value.clone()),
            None if self.batch.erases(key) => Ok(None),
            None => self.base.get(key),
        }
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
        let batch = self.batch;
        let written = batch.keys.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let written = written.map(|(key, write)| (&key[..], write.value.as_deref()));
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
    mut written: impl DoubleEndedIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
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
        while let Some((key, value)) =
            written.next_if(|(key, _)| stored.is_none_or(|(stored, _)| reached(key, stored)))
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
