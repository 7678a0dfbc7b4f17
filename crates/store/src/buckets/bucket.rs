//! The bytes in which one bucket is kept: making, searching and patching them.
//!
//! Invariant: a bucket has every key from its start through its last entry, or else says that it
//! knows of one key only. What lies beyond is the store's to answer.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use smallvec::SmallVec;

use crate::{Order, PREFIX_LEN, Visitor};

/// The most that is kept of one bucket.
pub const BUCKET_BYTES: usize = 16 << 10;

pub type Key = SmallVec<[u8; 64]>;

/// A flags byte, then for each key in order: the lengths of its suffix and value, and both.
#[derive(Clone, Copy)]
pub struct Bucket<'a>(pub &'a [u8]);

fn compare(order: Order, a: &[u8], b: &[u8]) -> Ordering {
    if order == Order::Forward { a.cmp(b) } else { b.cmp(a) }
}

pub struct Builder {
    bytes: Vec<u8>,
    most_bytes: usize,
}

impl Builder {
    pub fn new(order: Order, is_cut_short: bool) -> Self {
        let mut bytes = Vec::with_capacity(512);
        bytes.push(
            (u8::from(order == Order::Reverse) * Bucket::REVERSED)
                | (u8::from(is_cut_short) * Bucket::CUT_SHORT),
        );
        Self { bytes, most_bytes: BUCKET_BYTES }
    }

    pub fn within(self, most_bytes: usize) -> Self {
        Self { most_bytes, ..self }
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }

    pub fn push(&mut self, suffix: &[u8], value: &[u8]) -> ControlFlow<()> {
        if self.bytes.len() + 4 + suffix.len() + value.len() > self.most_bytes {
            self.bytes[0] |= Bucket::CUT_SHORT;
            return ControlFlow::Break(());
        }
        self.bytes.extend_from_slice(&(suffix.len() as u16).to_le_bytes());
        self.bytes.extend_from_slice(&(value.len() as u16).to_le_bytes());
        self.bytes.extend_from_slice(suffix);
        self.bytes.extend_from_slice(value);
        ControlFlow::Continue(())
    }
}

impl<'a> Bucket<'a> {
    /// A flag: its keys are in descending order.
    const REVERSED: u8 = 1;
    /// The store may have more keys after the last one here.
    const CUT_SHORT: u8 = 2;
    /// It knows of one key only, which was read by itself: that needs no seek.
    const ONE_KEY: u8 = 4;
    /// A flag: that one key has no value.
    const ABSENT: u8 = 8;

    pub fn of_one_key(suffix: &[u8], value: Option<&[u8]>) -> Option<Vec<u8>> {
        let mut builder = Builder::new(Order::Forward, false);
        builder.bytes[0] = Self::ONE_KEY | (u8::from(value.is_none()) * Self::ABSENT);
        builder.push(suffix, value.unwrap_or_default()).is_continue().then_some(builder.bytes)
    }

    pub fn only_key(self) -> Option<(&'a [u8], Option<&'a [u8]>)> {
        let (suffix, value) = (self.0[0] & Self::ONE_KEY != 0).then(|| self.entries().next())??;
        Some((suffix, (self.0[0] & Self::ABSENT == 0).then_some(value)))
    }

    fn order(self) -> Order {
        if self.0[0] & Self::REVERSED == 0 { Order::Forward } else { Order::Reverse }
    }

    fn is_cut_short(self) -> bool {
        self.0[0] & Self::CUT_SHORT != 0
    }

    fn entries(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let mut rest = &self.0[1..];
        std::iter::from_fn(move || {
            let (&[a, b, c, d], body) = rest.split_first_chunk()?;
            let (suffix, body) = body.split_at(u16::from_le_bytes([a, b]).into());
            let value;
            (value, rest) = body.split_at(u16::from_le_bytes([c, d]).into());
            Some((suffix, value))
        })
    }

    /// A forward bucket as a reverse one, if it is whole.
    pub fn reversed(self) -> Option<Vec<u8>> {
        let entries: SmallVec<[_; 32]> = self.entries().collect();
        let mut builder = Builder::new(Order::Reverse, false);
        builder.bytes.reserve(self.0.len());
        _ = entries.into_iter().rev().try_for_each(|(suffix, value)| builder.push(suffix, value));
        (!self.is_cut_short()).then_some(builder.bytes)
    }

    /// `None` if the key lies beyond what is kept.
    pub fn get(self, wanted: &[u8]) -> Option<Option<&'a [u8]>> {
        if let Some((suffix, value)) = self.only_key() {
            return (suffix == wanted).then_some(value);
        }
        let order = self.order();
        match self.entries().find(|(suffix, _)| compare(order, suffix, wanted).is_ge()) {
            Some((suffix, value)) => Some((suffix == wanted).then_some(value)),
            None => (!self.is_cut_short()).then_some(None),
        }
    }

    /// With `writes`, which are in ascending order. `None` if too little would be left of a large one.
    pub fn patched(self, writes: &[(&[u8], Option<&[u8]>)]) -> Option<Vec<u8>> {
        if let Some((suffix, value)) = self.only_key() {
            let write = writes.iter().find(|(written, _)| *written == suffix);
            return Self::of_one_key(suffix, write.map_or(value, |(_, value)| *value));
        }
        let order = self.order();
        let mut writes = writes.to_vec();
        if order == Order::Reverse {
            writes.reverse();
        }
        let mut writes = writes.into_iter().peekable();
        let mut builder = Builder::new(order, self.is_cut_short());
        let added = writes.clone().map(|(key, value)| 4 + key.len() + value.map_or(0, <[u8]>::len));
        builder.bytes.reserve(BUCKET_BYTES.min(self.0.len() + added.sum::<usize>()));
        let mut push = |(suffix, value): (&[u8], Option<&[u8]>)| {
            value.map_or(ControlFlow::Continue(()), |value| builder.push(suffix, value))
        };
        let mut merge = || {
            for (suffix, value) in self.entries() {
                while let Some(write) =
                    writes.next_if(|(written, _)| compare(order, written, suffix).is_lt())
                {
                    push(write)?;
                }
                push(
                    writes
                        .next_if(|(written, _)| *written == suffix)
                        .unwrap_or((suffix, Some(value))),
                )?;
            }
            writes.by_ref().filter(|_| !self.is_cut_short()).try_for_each(&mut push)
        };
        _ = merge();
        let is_useful =
            !Bucket(&builder.bytes).is_cut_short() || builder.bytes.len() >= BUCKET_BYTES / 2;
        is_useful.then_some(builder.bytes)
    }

    /// Visits what it has of `scan`, which is within it. `key` is left as the last one that it passed.
    pub fn scan(self, scan: Scan, key: &mut Key, visit: &mut Visitor) -> Scanned {
        key.clear();
        if self.order() != scan.order {
            return Scanned::Partly;
        }
        let (low, high) =
            (&scan.start[PREFIX_LEN..], scan.end.strip_prefix(&scan.start[..PREFIX_LEN]));
        let Some(high) = high else { return Scanned::Wholly };
        key.extend_from_slice(&scan.start[..PREFIX_LEN]);
        let mut is_empty = true;
        for (suffix, value) in self.entries() {
            key.truncate(PREFIX_LEN);
            key.extend_from_slice(suffix);
            let (is_low, is_high) = (suffix < low, suffix >= high);
            let is_past = if scan.order == Order::Forward { is_high } else { is_low };
            if is_past || !is_low && !is_high && visit(key, value).is_break() {
                return Scanned::Wholly;
            }
            is_empty = false;
        }
        if is_empty {
            key.clear();
        }
        if self.is_cut_short() { Scanned::Partly } else { Scanned::Wholly }
    }
}

#[derive(Clone, Copy)]
pub struct Scan<'a> {
    pub start: &'a [u8],
    pub end: &'a [u8],
    pub order: Order,
}

pub enum Scanned {
    Wholly,
    Partly,
}
