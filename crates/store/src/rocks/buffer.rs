//! The net effect of many batches, in memory.
//!
//! A key that is written many times has one slot, and one that is created and deleted again has
//! none. Copies are cheap, so a scan takes one and holds no lock.
//!
//! Invariant: like a batch, a buffer means its ranges first and then its keys. The ranges are
//! disjoint and do not touch.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use imbl::OrdMap;
use smallvec::SmallVec;

use crate::batch::{Write, merge};
use crate::{Batch, Cursor, KeyRange, Order, PREFIX_LEN, Result, Visitor};

/// A key's share of the tree, whose nodes are not full, and its value's header.
const SLOT_BYTES: usize = 120;
/// The filter takes 64 KiB, so that it stays in the processor's cache. Every read consults it.
const FILTER_BITS: u32 = 19;

/// Inline, so that a search of the tree reads nothing else.
type Key = SmallVec<[u8; 32]>;

#[derive(Clone)]
struct Slot {
    value: Option<Arc<[u8]>>,
    /// Nothing under the buffer shows through at this key, so deleting it needs no tombstone.
    is_new: bool,
}

#[derive(Clone)]
pub struct Buffer {
    keys: OrdMap<Key, Slot>,
    /// The end of each deleted range, by its start.
    ranges: OrdMap<Bytes, Bytes>,
    /// A bit for the hash of each prefix that has had a key. Copies share it, since it only grows.
    prefixes: Arc<[AtomicU64]>,
    bytes: usize,
}

fn weight(key: &[u8], value: Option<&[u8]>) -> usize {
    SLOT_BYTES + key.len().saturating_sub(Key::new().inline_size()) + value.map_or(0, <[u8]>::len)
}

/// The most that a batch adds to [`Buffer::bytes`].
pub fn weigh(batch: &Batch) -> usize {
    let keys = batch.keys.iter().map(|(key, write)| weight(key, write.value.as_deref()));
    keys.sum::<usize>() + batch.ranges.len() * SLOT_BYTES
}

impl Default for Buffer {
    fn default() -> Self {
        let prefixes = (0..1 << (FILTER_BITS - 6)).map(|_| AtomicU64::new(0)).collect();
        Self { keys: OrdMap::new(), ranges: OrdMap::new(), prefixes, bytes: 0 }
    }
}

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.ranges.is_empty()
    }

    pub fn ranges(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.ranges.iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.keys.iter().map(|(key, slot)| (&key[..], slot.value.as_deref()))
    }

    /// Frees it key by key, calling `step` in between.
    pub fn dismantle(self, mut step: impl FnMut()) {
        self.keys.into_iter().for_each(|_| step());
    }

    pub fn absorb(&mut self, batch: &Batch) {
        batch.ranges.iter().for_each(|range| self.delete_range(range.clone()));
        batch.keys.iter().for_each(|(key, write)| self.set(key, write));
    }

    fn set(&mut self, key: &[u8], Write { value, is_new }: &Write) {
        let (word, bit) = self.filter(key);
        word.store(word.load(Relaxed) | bit, Relaxed);
        self.bytes += weight(key, value.as_deref());
        let slot = Slot { value: value.as_deref().map(Arc::from), is_new: *is_new };
        let old = self.keys.insert(Key::from_slice(key), slot);
        self.bytes -= old.as_ref().map_or(0, |old| weight(key, old.value.as_deref()));
        let was_new = old.map_or(*is_new, |old| old.is_new);
        if was_new && value.is_none() {
            self.remove(key);
        } else if was_new != *is_new {
            self.keys.get_mut(key).expect("it was just inserted").is_new = was_new;
        }
    }

    fn remove(&mut self, key: &[u8]) {
        let slot = self.keys.remove(key).expect("only keys that were found are removed");
        self.bytes -= weight(key, slot.value.as_deref());
    }

    fn delete_range(&mut self, KeyRange { mut start, mut end }: KeyRange) {
        let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        let dead: Vec<Key> = self.keys.range::<_, [u8]>(bounds).map(|it| it.0.clone()).collect();
        dead.iter().for_each(|key| self.remove(key));
        while let Some((low, high)) = self.ranges.get_prev(&end).filter(|(_, high)| **high >= start)
        {
            let low = low.clone();
            (start, end) = (start.min(low.clone()), end.max(high.clone()));
            self.ranges.remove(&low);
            self.bytes -= SLOT_BYTES;
        }
        self.ranges.insert(start, end);
        self.bytes += SLOT_BYTES;
    }

    fn filter(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let prefix = key.first_chunk::<PREFIX_LEN>().map_or(0, |it| u64::from_be_bytes(*it));
        let hash = prefix.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FILTER_BITS);
        (&self.prefixes[hash as usize / 64], 1 << (hash % 64))
    }

    fn may_have_prefix_of(&self, key: &[u8]) -> bool {
        let (word, bit) = self.filter(key);
        word.load(Relaxed) & bit != 0
    }

    /// `None` if the buffer has nothing to say of the key.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        if self.may_have_prefix_of(key)
            && let Some(slot) = self.keys.get(key)
        {
            return Some(slot.value.as_deref().map(Bytes::copy_from_slice));
        }
        self.ranges.get_prev(key).is_some_and(|(_, end)| key < &end[..]).then_some(None)
    }

    /// Whether it may change what a scan finds whose keys all have the prefix of `start`.
    pub fn may_affect(&self, start: &[u8], end: &[u8]) -> bool {
        self.may_have_prefix_of(start)
            || self.ranges.get_prev(end).is_some_and(|(_, high)| start < &high[..])
    }

    /// The parts of `start..end` that no range has deleted, in the order of the scan.
    fn gaps<'a>(&'a self, mut start: &'a [u8], end: &'a [u8], order: Order) -> Gaps<'a> {
        let mut gaps = Gaps::new();
        let first = self.ranges.get_prev(start).map_or(start, |(low, _)| low);
        let bounds = (Bound::Included(first), Bound::Excluded(end));
        for (low, high) in self.ranges.range::<_, [u8]>(bounds) {
            gaps.push((start, low));
            start = start.max(high);
        }
        gaps.push((start, end));
        gaps.retain(|(start, end)| start < end);
        if order == Order::Reverse {
            gaps.reverse();
        }
        gaps
    }
}

type Gaps<'a> = SmallVec<[(&'a [u8], &'a [u8]); 2]>;

/// A cursor under some buffers, the newest first.
pub struct Buffered<'a>(pub &'a [&'a Buffer], pub &'a mut dyn Cursor);

impl Cursor for Buffered<'_> {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        let Some((buffer, older)) = self.0.split_first() else {
            return self.1.scan(start, end, order, visit);
        };
        let written = buffer.keys.range::<_, [u8]>((Bound::Included(start), Bound::Excluded(end)));
        let written = written.map(|(key, slot)| (&key[..], slot.value.as_deref()));
        let mut below = Buffered(older, self.1);
        merge(written, order, visit, |visit| {
            let mut flow = ControlFlow::Continue(());
            for (start, end) in buffer.gaps(start, end, order) {
                below.scan(start, end, order, &mut |key, value| {
                    flow = visit(key, value);
                    flow
                })?;
                if flow.is_break() {
                    break;
                }
            }
            Ok(())
        })
    }
}
