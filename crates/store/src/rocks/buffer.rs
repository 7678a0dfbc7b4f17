//! The net effect of many batches, in memory.
//!
//! A key that is written many times has one entry, and one that is created and deleted again has
//! none. The entries lie in [blocks](crate::block), which a write edits in place unless some copy of
//! the buffer shares them. Copies are cheap, so a scan takes one and holds no lock.
//!
//! Invariant: like a batch, a buffer means its ranges first and then its keys. The ranges are
//! disjoint and do not touch.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use imbl::OrdMap;
use smallvec::SmallVec;

use super::leaves::Leaves;
use crate::batch::{bounds, merge};
use crate::block::Entry;
use crate::{Batch, Cursor, KeyRange, Order, PREFIX_LEN, Result, Visitor};

/// About what a deleted range takes here, or a key in RocksDB's memtable besides its value.
const SLOT_BYTES: usize = 100;
/// The filter takes 64 KiB, so that it stays in the processor's cache. Every read consults it.
const FILTER_BITS: u32 = 19;

#[derive(Clone)]
pub struct Buffer {
    keys: Leaves,
    /// The end of each deleted range, by its start.
    ranges: OrdMap<Bytes, Bytes>,
    /// A bit for the hash of each prefix that has had a key. Copies share it, since it only grows.
    prefixes: Arc<[AtomicU64]>,
}

/// About how much memory a batch takes once it is written.
pub fn weigh(batch: &Batch) -> usize {
    batch.entries().map(weigh_entry).sum::<usize>() + batch.ranges.len() * SLOT_BYTES
}

pub fn weigh_entry(entry: Entry) -> usize {
    SLOT_BYTES + entry.bytes()
}

impl Default for Buffer {
    fn default() -> Self {
        let prefixes = (0..1 << (FILTER_BITS - 6)).map(|_| AtomicU64::new(0)).collect();
        Self { keys: Leaves::default(), ranges: OrdMap::new(), prefixes }
    }
}

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.keys.bytes() + self.ranges.len() * SLOT_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0
    }

    pub fn ranges(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.ranges.iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = Entry<'_>> {
        self.keys.all()
    }

    /// Frees it a few blocks at a time, calling `step` in between.
    pub fn dismantle(self, step: impl FnMut()) {
        self.keys.dismantle(step);
    }

    pub fn absorb(&mut self, batch: &Batch) {
        batch.ranges.iter().for_each(|range| self.delete_range(range.clone()));
        for entry in batch.entries() {
            let (word, bit) = self.filter(entry.key);
            word.store(word.load(Relaxed) | bit, Relaxed);
            self.keys.write(entry);
        }
    }

    fn delete_range(&mut self, KeyRange { mut start, mut end }: KeyRange) {
        self.keys.remove_range(&start, &end);
        while let Some((low, high)) = self.ranges.get_prev(&end).filter(|(_, high)| **high >= start)
        {
            let low = low.clone();
            (start, end) = (start.min(low.clone()), end.max(high.clone()));
            self.ranges.remove(&low);
        }
        self.ranges.insert(start, end);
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
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        if self.may_have_prefix_of(key)
            && let Some(entry) = self.keys.get(key)
        {
            return Some(entry.value);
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
        for (low, high) in self.ranges.range::<_, [u8]>(bounds(first, end)) {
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
pub struct Buffered<'a>(pub &'a [Buffer], pub &'a mut dyn Cursor);

impl Cursor for Buffered<'_> {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        let Some((buffer, older)) = self.0.split_first() else {
            return self.1.scan(start, end, order, visit);
        };
        let mut below = Buffered(older, self.1);
        merge(buffer.keys.range(start, end), order, visit, |visit| {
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
