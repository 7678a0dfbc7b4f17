//! A write-through cache of whole *buckets*: all the keys that share a prefix.
//!
//! A fill reads a few rows under each of many prefixes, and a log-structured store pays for a seek
//! in every level each time. Here that is one probe of a hash table. Of a large bucket only the
//! start is kept, in the direction in which it was first read.
//!
//! Invariant: once [`Store::write`] has returned, no cached bucket lacks that batch. A write patches
//! the cache after the store, and a load is discarded if any write may have come between its scan
//! and its insertion. Two threads never write the same bucket at once.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::table::Table;
use crate::{Batch, Cursor, KeyRange, Order, PREFIX_LEN, Reader, Result, Store, Visitor};

/// The most that is kept of one bucket.
const BUCKET_BYTES: usize = 16 << 10;

type Prefix = u64;
type Key = SmallVec<[u8; 64]>;

/// A store whose [`Store::for_lookups`] is cached.
pub struct BucketCache(Lookups);

struct Lookups {
    store: Arc<dyn Store>,
    buckets: Table,
}

/// A flags byte, then for each key in order: the lengths of its suffix and value, and both.
#[derive(Clone, Copy)]
struct Bucket<'a>(&'a [u8]);

/// The bucket that a key belongs to. Space 0, the groups' private state, is in none.
fn prefix_of(key: &[u8]) -> Option<Prefix> {
    let prefix = Prefix::from_be_bytes(*key.first_chunk()?);
    (prefix >> 32 != 0 && *key < end_of(prefix)[..]).then_some(prefix)
}

/// A bucket ends just short of its prefix, so that a reverse scan of it can use prefix filters.
fn end_of(prefix: Prefix) -> [u8; PREFIX_LEN + 1] {
    let mut end = [0xff; PREFIX_LEN + 1];
    end[..PREFIX_LEN].copy_from_slice(&prefix.to_be_bytes());
    end
}

fn compare(order: Order, a: &[u8], b: &[u8]) -> Ordering {
    if order == Order::Forward { a.cmp(b) } else { b.cmp(a) }
}

struct Builder(Vec<u8>);

impl Builder {
    fn new(order: Order, is_cut_short: bool) -> Self {
        let mut bytes = Vec::with_capacity(512);
        bytes.push(
            (u8::from(order == Order::Reverse) * Bucket::REVERSED)
                | (u8::from(is_cut_short) * Bucket::CUT_SHORT),
        );
        Self(bytes)
    }

    fn push(&mut self, suffix: &[u8], value: &[u8]) -> ControlFlow<()> {
        if self.0.len() + 4 + suffix.len() + value.len() > BUCKET_BYTES {
            self.0[0] |= Bucket::CUT_SHORT;
            return ControlFlow::Break(());
        }
        self.0.extend_from_slice(&(suffix.len() as u16).to_le_bytes());
        self.0.extend_from_slice(&(value.len() as u16).to_le_bytes());
        self.0.extend_from_slice(suffix);
        self.0.extend_from_slice(value);
        ControlFlow::Continue(())
    }
}

impl<'a> Bucket<'a> {
    const REVERSED: u8 = 1;
    /// The store may have more keys after the last one here.
    const CUT_SHORT: u8 = 2;

    /// It knows of one key only, which was read by itself: that needs no seek.
    const ONE_KEY: u8 = 4;
    const ABSENT: u8 = 8;

    fn of_one_key(suffix: &[u8], value: Option<&[u8]>) -> Option<Vec<u8>> {
        let mut builder = Builder::new(Order::Forward, false);
        builder.0[0] = Self::ONE_KEY | (u8::from(value.is_none()) * Self::ABSENT);
        builder.push(suffix, value.unwrap_or_default()).is_continue().then_some(builder.0)
    }

    fn only_key(self) -> Option<(&'a [u8], Option<&'a [u8]>)> {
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

    /// `None` if the key lies beyond what is kept.
    fn get(self, wanted: &[u8]) -> Option<Option<&'a [u8]>> {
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
    fn patched(self, writes: &[(&[u8], Option<&[u8]>)]) -> Option<Vec<u8>> {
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
        let is_useful = !Bucket(&builder.0).is_cut_short() || builder.0.len() >= BUCKET_BYTES / 2;
        is_useful.then_some(builder.0)
    }

    /// Visits what it has of `scan`, which is within it. `key` is left as the last one that it passed.
    fn scan(self, scan: Scan, key: &mut Key, visit: &mut Visitor) -> Scanned {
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
struct Scan<'a> {
    start: &'a [u8],
    end: &'a [u8],
    order: Order,
}

enum Scanned {
    Wholly,
    Partly,
}

impl BucketCache {
    pub fn new(store: Arc<dyn Store>, bytes: usize) -> Self {
        Self(Lookups { store, buckets: Table::new(bytes) })
    }
}

impl Lookups {
    /// [`Bucket::scan`], loading the bucket if need be.
    fn scan_bucket(
        &self,
        prefix: Prefix,
        scan: Scan,
        key: &mut Key,
        visit: &mut Visitor,
    ) -> Result<Scanned> {
        let read = |bytes: &[u8]| {
            Bucket(bytes).only_key().is_none().then(|| Bucket(bytes).scan(scan, key, visit))
        };
        self.buckets.get(prefix, read).or_else(|version| {
            let mut builder = Builder::new(scan.order, false);
            self.store.scan(
                &prefix.to_be_bytes(),
                &end_of(prefix),
                scan.order,
                &mut |key, value| builder.push(&key[PREFIX_LEN..], value),
            )?;
            self.buckets.insert(prefix, &builder.0, version);
            Ok(Bucket(&builder.0).scan(scan, key, visit))
        })
    }

    fn patch(&self, batch: &Batch) {
        if batch.ranges.iter().any(|range| range.end[..] > [0, 0, 0, 1][..]) {
            self.buckets.remove_where(|prefix| {
                let (start, end) = (prefix.to_be_bytes(), end_of(prefix));
                batch.ranges.iter().any(|it| start[..] < it.end[..] && it.start[..] < end[..])
            });
        }
        let mut keys = batch
            .keys
            .iter()
            .filter_map(|(key, write)| Some((prefix_of(key)?, key, &write.value)))
            .peekable();
        let mut writes = Vec::new();
        while let Some(&(prefix, ..)) = keys.peek() {
            writes.clear();
            while let Some((_, key, value)) = keys.next_if(|(next, ..)| *next == prefix) {
                writes.push((&key[PREFIX_LEN..], value.as_deref()));
            }
            self.buckets.update(prefix, |bytes| Bucket(bytes).patched(&writes));
        }
    }
}

impl Reader for Lookups {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let mut value = None;
        self.peek(key, &mut |found| value = Some(Bytes::copy_from_slice(found)))?;
        Ok(value)
    }

    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let Some(prefix) = prefix_of(key) else { return self.store.peek(key, visit) };
        let suffix = &key[PREFIX_LEN..];
        let read = |bytes: &[u8]| Some(Bucket(bytes).get(suffix).map(|it| it.map(&mut *visit)));
        match self.buckets.get(prefix, read) {
            Ok(Some(_)) => Ok(()),
            Ok(None) => self.store.peek(key, visit),
            Err(version) => {
                let value = self.store.get(key)?;
                if let Some(bucket) = Bucket::of_one_key(suffix, value.as_deref()) {
                    self.buckets.insert(prefix, &bucket, version);
                }
                value.as_deref().map(visit);
                Ok(())
            }
        }
    }

    fn prefetch(&self, prefixes: &[u64]) {
        self.buckets.prefetch(prefixes);
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(self)
    }

    fn scan(&self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        let Some(prefix) = prefix_of(start).filter(|prefix| *end <= end_of(*prefix)[..]) else {
            return self.store.scan(start, end, order, visit);
        };
        let mut key = Key::new();
        match (self.scan_bucket(prefix, Scan { start, end, order }, &mut key, visit)?, order) {
            (Scanned::Wholly, _) => Ok(()),
            _ if key.is_empty() => self.store.scan(start, end, order, visit),
            (_, Order::Reverse) => self.store.scan(start, end.min(&key), order, visit),
            (_, Order::Forward) => {
                key.push(0);
                self.store.scan(start.max(&key), end, order, visit)
            }
        }
    }
}

impl Cursor for &Lookups {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        Reader::scan(*self, start, end, order, visit)
    }
}

impl Reader for BucketCache {
    /// Uses a bucket that happens to be cached, but loads none: most such reads are for a write.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let read =
            |bytes: &[u8]| Some(Bucket(bytes).get(&key[PREFIX_LEN..])?.map(Bytes::copy_from_slice));
        let cached = prefix_of(key).and_then(|prefix| self.0.buckets.get(prefix, read).ok());
        cached.map_or_else(|| self.0.store.get(key), Ok)
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        self.0.store.cursor()
    }
}

impl Store for BucketCache {
    fn write(&self, batch: &Batch) -> Result<()> {
        self.0.store.write(batch)?;
        self.0.patch(batch);
        Ok(())
    }

    fn for_lookups(&self) -> &dyn Reader {
        &self.0
    }

    fn snapshot(&self) -> Arc<dyn Reader> {
        self.0.store.snapshot()
    }

    fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        self.0.store.approximate_bytes(ranges)
    }

    fn flush(&self) -> Result<()> {
        self.0.store.flush()
    }
}
