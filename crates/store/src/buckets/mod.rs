//! A write-through cache of whole *buckets*: all the keys that share a prefix.
//!
//! A fill reads a few rows under each of many prefixes, and a log-structured store pays for a seek
//! in every level each time. Here that is one probe of a hash table. Of a large bucket only the
//! start is kept, in the direction in which it was first read.
//!
//! Invariant: once [`Store::write`] has returned, no cached bucket lacks that batch. A write patches
//! the cache after the store, and a load is discarded if any write may have come between its scan
//! and its insertion. Two threads never write the same bucket at once.

mod bucket;
mod table;

use std::sync::Arc;

use bytes::Bytes;

use self::bucket::{BUCKET_BYTES, Bucket, Builder, Key, Scan, Scanned};
use self::table::Table;
use crate::{Batch, Cursor, KeyRange, Order, PREFIX_LEN, Reader, Result, Store, Visitor};

type Prefix = u64;

/// About one block of the store.
const SMALL_BUCKET_BYTES: usize = 4 << 10;

/// A store whose [`Store::for_lookups`] is cached.
pub struct BucketCache(Lookups);

struct Lookups {
    store: Arc<dyn Store>,
    buckets: Table,
}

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

impl BucketCache {
    /// Puts a cache of this many bytes in front of `store`. All writes must then go through it.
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
            let bucket = self.load(prefix, scan.order)?;
            self.buckets.insert(prefix, &bucket, version);
            Ok(Bucket(&bucket).scan(scan, key, visit))
        })
    }

    /// A log-structured store reads backwards at twice the cost, and even opens files that it knows
    /// to lack the prefix. So a bucket is read forwards and turned round, unless it proves large.
    fn load(&self, prefix: Prefix, order: Order) -> Result<Vec<u8>> {
        let read = |order, most_bytes| {
            let (mut builder, end) =
                (Builder::new(order, false).within(most_bytes), end_of(prefix));
            let mut push = |key: &[u8], value: &[u8]| builder.push(&key[PREFIX_LEN..], value);
            self.store.scan(&prefix.to_be_bytes(), &end, order, &mut push)?;
            Ok(builder.finish())
        };
        if order == Order::Reverse
            && let Some(turned) = Bucket(&read(Order::Forward, SMALL_BUCKET_BYTES)?).reversed()
        {
            return Ok(turned);
        }
        read(order, BUCKET_BYTES)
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

    fn lend_cache(&self, bytes: usize) {
        self.0.buckets.lend(bytes);
    }

    fn snapshot(&self) -> Arc<dyn Reader> {
        self.0.store.snapshot()
    }

    fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        self.0.store.approximate_bytes(ranges)
    }

    fn is_verified(&self) -> bool {
        self.0.store.is_verified()
    }

    fn flush(&self) -> Result<()> {
        self.0.store.flush()
    }
}
