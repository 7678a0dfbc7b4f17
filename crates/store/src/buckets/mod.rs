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

use self::bucket::{BUCKET_BYTES, Bucket, Loader, Scan, Scanned};
use self::table::{Table, Version};
use crate::block::Entry;
use crate::{
    Batch, Cursor, KeyRange, Order, PREFIX_LEN, Packer, ParcelId, Reader, Result, Store, Visitor,
};

type Prefix = u64;

/// About one page of RocksDB's files.
const SMALL_BUCKET_BYTES: usize = 4 << 10;
/// Any more would have left the processor's cache by the time that a batch is written.
const PREFETCHED_SETS: usize = 256;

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
        Self(Lookups { buckets: Table::new(bytes, store.spare()), store })
    }
}

impl Lookups {
    /// What `read` makes of a key's value, if it has one. `None` if no cached bucket knows.
    fn cached<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Option<Option<T>> {
        let read = |bytes: &[u8]| Some(Bucket::new(bytes).get(&key[PREFIX_LEN..])?.map(read));
        self.buckets.get(prefix_of(key)?, read).ok()
    }

    /// [`Bucket::scan`], loading the bucket if need be.
    fn scan_bucket(&self, prefix: Prefix, scan: Scan, visit: &mut Visitor) -> Result<Scanned> {
        let read = |bytes: &[u8]| {
            Some(Bucket::new(bytes)).filter(|it| !it.is_one_key()).map(|it| it.scan(scan, visit))
        };
        self.buckets.get(prefix, read).or_else(|version| {
            let bucket = self.load(prefix, scan.order)?;
            self.buckets.insert(prefix, &bucket, version);
            Ok(Bucket::new(&bucket).scan(scan, visit))
        })
    }

    /// A log-structured store reads backwards at twice the cost, and even opens files that it knows
    /// to lack the prefix. So a bucket is read forwards, unless it proves large.
    fn load(&self, prefix: Prefix, order: Order) -> Result<Vec<u8>> {
        if order == Order::Reverse
            && let Some(whole) = self.load_if_small(prefix)?
        {
            return Ok(whole);
        }
        Ok(self.read(prefix, order, BUCKET_BYTES)?.finish())
    }

    fn load_if_small(&self, prefix: Prefix) -> Result<Option<Vec<u8>>> {
        let loader = self.read(prefix, Order::Forward, SMALL_BUCKET_BYTES)?;
        Ok(loader.is_whole.then(|| loader.finish()))
    }

    fn read(&self, prefix: Prefix, order: Order, most_bytes: usize) -> Result<Loader> {
        let mut loader = Loader::new(order, most_bytes);
        let mut push = |key: &[u8], value: &[u8]| loader.push(&key[PREFIX_LEN..], value);
        self.store.scan(&prefix.to_be_bytes(), &end_of(prefix), order, &mut push)?;
        Ok(loader)
    }

    /// Reads a key that is not cached. The first of a bucket is kept by itself, which needs no scan.
    /// If `is_second`, the bucket has several that are being read, so it is kept whole if it is small.
    fn load_key(
        &self,
        prefix: Prefix,
        key: &[u8],
        (version, is_second): (Version, bool),
        visit: &mut dyn FnMut(&[u8]),
    ) -> Result<()> {
        if is_second && let Some(whole) = self.load_if_small(prefix)? {
            self.buckets.insert(prefix, &whole, version);
            Bucket::new(&whole).get(&key[PREFIX_LEN..]).flatten().map(visit);
            return Ok(());
        }
        let value = self.store.get(key)?;
        if let Some(bucket) = Bucket::of_one_key(&key[PREFIX_LEN..], value.as_deref(), is_second) {
            self.buckets.insert(prefix, &bucket, version);
        }
        value.as_deref().map(visit);
        Ok(())
    }

    fn patch(&self, batch: &Batch) {
        if batch.ranges.iter().any(|range| range.end[..] > [0, 0, 0, 1][..]) {
            self.buckets.remove_where(|prefix| {
                let (start, end) = (prefix.to_be_bytes(), end_of(prefix));
                batch.ranges.iter().any(|it| start[..] < it.end[..] && it.start[..] < end[..])
            });
        }
        for Entry { key, value, .. } in batch.entries() {
            let Some(prefix) = prefix_of(key) else { continue };
            self.buckets.update(prefix, |held| Bucket::patch(held, &key[PREFIX_LEN..], value));
        }
    }
}

impl Reader for Lookups {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        crate::copy_of(self, key)
    }

    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let Some(prefix) = prefix_of(key) else { return self.store.peek(key, visit) };
        let mut is_second = false;
        let read = |bytes: &[u8]| {
            let bucket = Bucket::new(bytes);
            let is_known = bucket.get(&key[PREFIX_LEN..]).map(|it| it.map(&mut *visit)).is_some();
            is_second = !is_known && bucket.is_unexplored();
            (!is_second).then_some(is_known)
        };
        match self.buckets.get(prefix, read) {
            Ok(true) => {}
            // A copy, since a lookup's filter may be slow, and all writers would wait for it.
            Ok(false) => _ = self.store.get(key)?.as_deref().map(visit),
            Err(version) => self.load_key(prefix, key, (version, is_second), visit)?,
        }
        Ok(())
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
        if start >= end {
            return Ok(());
        }
        match (self.scan_bucket(prefix, Scan { start, end, order }, visit)?, order) {
            (Scanned::All, _) => Ok(()),
            (Scanned::Nothing, _) => self.store.scan(start, end, order, visit),
            (Scanned::Through(key), Order::Reverse) => self.store.scan(start, &key, order, visit),
            (Scanned::Through(mut key), Order::Forward) => {
                key.push(0);
                self.store.scan(&key, end, order, visit)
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
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        crate::copy_of(self, key)
    }

    /// Uses a bucket that happens to be cached, but loads none: most such reads are for a write.
    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let cached = self.0.cached(key, &mut *visit);
        if cached.is_some() { Ok(()) } else { self.0.store.peek(key, visit) }
    }

    fn multi_get(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>> {
        self.0.buckets.prefetch_sets(keys.iter().filter_map(|key| prefix_of(key)));
        let own = |key: &[u8]| Ok(self.0.cached(key, Bytes::copy_from_slice));
        crate::get_through(keys, own, |keys| self.0.store.multi_get(keys))
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        self.0.store.cursor()
    }
}

impl Store for BucketCache {
    fn write(&self, batch: &Batch) -> Result<()> {
        let prefixes = batch.entries().filter_map(|entry| prefix_of(entry.key));
        self.0.buckets.prefetch_sets(prefixes.take(PREFETCHED_SETS));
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

    fn scratch(&self) -> Result<Box<dyn crate::Scratch>> {
        self.0.store.scratch()
    }

    fn pack(&self) -> Result<Box<dyn Packer>> {
        self.0.store.pack()
    }

    fn install(&self, parcel: ParcelId, ranges: &[KeyRange]) -> Result<()> {
        self.0.store.install(parcel, ranges)?;
        self.0.buckets.remove_where(|prefix| {
            let next = ranges.partition_point(|it| it.end[..] <= prefix.to_be_bytes()[..]);
            ranges.get(next).is_some_and(|it| it.start[..] < end_of(prefix)[..])
        });
        Ok(())
    }

    fn discard(&self, parcel: ParcelId) -> Result<()> {
        self.0.store.discard(parcel)
    }

    fn parcels(&self) -> Result<Vec<ParcelId>> {
        self.0.store.parcels()
    }

    fn is_verified(&self) -> bool {
        self.0.store.is_verified()
    }

    fn flush(&self) -> Result<()> {
        self.0.store.flush()
    }
}
