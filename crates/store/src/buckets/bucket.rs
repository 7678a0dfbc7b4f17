//! What the cache keeps of one bucket: a byte of flags, and a [`Block`] of its keys without their prefix.
//!
//! Invariant: it has every key from its first entry through its last. The flags say whether it also
//! reaches either end of the bucket. What lies beyond is the store's to answer.

use std::ops::ControlFlow;

use smallvec::SmallVec;

use super::table::Held;
use crate::block::{Block, Builder, Entry};
use crate::{Order, PREFIX_LEN, Visitor};

/// The most that is loaded of one bucket. Writes may add or take half as much before it is loaded again.
pub const BUCKET_BYTES: usize = 16 << 10;

/// No key of the bucket comes before its first entry.
const FROM_START: u8 = 1;
/// None comes after its last.
const TO_END: u8 = 2;
/// It has one key, and the bucket has proved too large to load for the sake of single keys.
const OF_MANY: u8 = 4;

pub type Key = SmallVec<[u8; 64]>;

#[derive(Clone, Copy)]
pub struct Bucket<'a> {
    flags: u8,
    block: Block<'a>,
}

fn encode(flags: u8, builder: &Builder) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(1 + builder.block().bytes());
    bytes.push(flags);
    builder.block().write(&mut bytes);
    bytes
}

/// Keeps the start of a scan of a whole bucket.
pub struct Loader {
    builder: Builder,
    order: Order,
    most_bytes: usize,
    pub is_whole: bool,
}

impl Loader {
    pub fn new(order: Order, most_bytes: usize) -> Self {
        Self { builder: Builder::default(), order, most_bytes, is_whole: true }
    }

    pub fn push(&mut self, suffix: &[u8], value: &[u8]) -> ControlFlow<()> {
        let entry = Entry::new(suffix, Some(value));
        if self.builder.block().bytes() + entry.bytes() > self.most_bytes {
            self.is_whole = false;
            return ControlFlow::Break(());
        }
        self.builder.push(entry);
        ControlFlow::Continue(())
    }

    pub fn finish(&self) -> Vec<u8> {
        let (ends, pushed) =
            (u8::from(self.is_whole) * (FROM_START | TO_END), self.builder.block());
        match self.order {
            Order::Forward => encode(ends | FROM_START, &self.builder),
            Order::Reverse => encode(ends | TO_END, &pushed.all().rev().collect()),
        }
    }
}

impl<'a> Bucket<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { flags: bytes[0], block: Block::new(&bytes[1..]) }
    }

    /// For a key that was read by itself.
    pub fn of_one_key(suffix: &[u8], value: Option<&[u8]>, is_of_many: bool) -> Option<Vec<u8>> {
        let entry = Some(Entry::new(suffix, value)).filter(|it| it.bytes() <= BUCKET_BYTES)?;
        Some(encode(u8::from(is_of_many) * OF_MANY, &Builder::from_iter([entry])))
    }

    pub fn is_one_key(self) -> bool {
        self.flags & (FROM_START | TO_END) == 0
    }

    /// Whether it has one key, and nobody has tried to load the others.
    pub fn is_unexplored(self) -> bool {
        self.flags == 0
    }

    /// Whether it would have any key that lay just before this entry.
    fn covers_gap(self, at: usize) -> bool {
        (at > 0 || self.flags & FROM_START != 0)
            && (at < self.block.count() || self.flags & TO_END != 0)
    }

    /// `None` if the key lies beyond what is kept.
    #[inline]
    pub fn get(self, suffix: &[u8]) -> Option<Option<&'a [u8]>> {
        match self.block.search(suffix) {
            found if found.is_empty() => self.covers_gap(found.start).then_some(None),
            found => Some(self.block.entry(found.start).value),
        }
    }

    /// Makes a write in place, and says whether the bucket is still worth keeping.
    pub fn patch(held: &mut Held, suffix: &[u8], value: Option<&[u8]>) -> bool {
        let bucket = Bucket::new(held.bytes());
        let found = bucket.block.search(suffix);
        if found.is_empty() && !bucket.covers_gap(found.start) {
            return true;
        }
        let entry = (value.is_some() || bucket.is_one_key()).then(|| Entry::new(suffix, value));
        let (before, edit) = (bucket.block.bytes(), bucket.block.edit(found, entry));
        let is_cut_short = matches!(bucket.flags, FROM_START | TO_END);
        let is_worn_down = is_cut_short && edit.bytes() < before.min(BUCKET_BYTES / 2);
        if is_worn_down || edit.bytes() > BUCKET_BYTES * 3 / 2 {
            return false;
        }
        held.rewrite(1 + edit.bytes(), |room| edit.make(&mut room[1..]));
        true
    }

    /// Visits what it has of `scan`, which is within the bucket and not empty.
    pub fn scan(self, scan: Scan, visit: &mut Visitor) -> Scanned {
        let ((prefix, low), block) = (scan.start.split_at(PREFIX_LEN), self.block);
        let wanted = block.between(low, &scan.end[PREFIX_LEN..]);
        let (has_low, has_high) = (self.covers_gap(wanted.start), self.covers_gap(wanted.end));
        let (has_first, has_last) =
            if scan.order == Order::Forward { (has_low, has_high) } else { (has_high, has_low) };
        if !has_first {
            return Scanned::Nothing;
        }
        let mut key = Key::from_slice(prefix);
        let show = |entry: Entry| {
            key.truncate(PREFIX_LEN);
            key.extend_from_slice(entry.key);
            entry.value.map_or(ControlFlow::Continue(()), |value| visit(&key, value))
        };
        let flow = match scan.order {
            Order::Forward => block.entries(wanted).try_for_each(show),
            Order::Reverse => block.entries(wanted).rev().try_for_each(show),
        };
        // It covers one gap and not the other, so some entry lay between them.
        if flow.is_break() || has_last { Scanned::All } else { Scanned::Through(key) }
    }
}

#[derive(Clone, Copy)]
pub struct Scan<'a> {
    pub start: &'a [u8],
    pub end: &'a [u8],
    pub order: Order,
}

/// How much of a scan a bucket had.
pub enum Scanned {
    Nothing,
    Through(Key),
    All,
}
