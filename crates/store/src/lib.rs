//! An ordered key-value store, on disk or in memory.
//!
//! A node has one store, shared by all of its replicas. Writes are atomic batches and are not
//! synced: after a crash the store holds **some prefix of the batches written**, at least those
//! before the last [`Store::flush`]. The Raft log makes up the rest.
//!
//! Keys start with a four-byte big-endian *space*. The four bytes after it are a shard hash, or
//! a group's id in space 0, and a scan that stays within one such [`PREFIX_LEN`]-byte prefix is
//! the cheapest kind.

mod batch;
mod block;
mod buckets;
pub mod corruption;
pub mod durable;
mod memory;
pub mod parcel;
mod range;
mod rocks;
mod scratch;
mod spare;
mod waiting;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;

pub use batch::{Batch, Overlay};
pub use buckets::BucketCache;
pub use memory::MemoryStore;
pub use parcel::{Packer, Pairs, ParcelId};
pub use range::{KeyRange, successor};
pub use rocks::{RocksStore, note_clients};
pub use scratch::Scratch;
pub use spare::Spare;
pub use waiting::{Wait, Waits, disk_reads, need_thread, read_each, while_wanted, without_waiting};

/// The length of the key prefix that filters are built on.
pub const PREFIX_LEN: usize = 8;

/// Of anything that touches the store.
pub type Result<T> = std::result::Result<T, Error>;

/// A local failure. Other replicas need not hit it, so one that does must stop, not carry on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("disk error: {0}")]
    Io(String),
    /// A checksum failed, or stored bytes do not decode.
    #[error("corrupt data: {0}")]
    Corrupt(String),
}

/// The direction of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Forward,
    Reverse,
}

/// Called with each key and value of a scan, until it breaks. It must not use the store.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Something to read: the live store, a snapshot, or either under an unwritten batch.
pub trait Reader: Send + Sync {
    /// The value of a key, if it has one.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// [`Reader::get`] without a copy. `visit` must not use the store.
    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        self.get(key).map(|value| value.iter().for_each(|value| visit(value)))
    }

    /// The same for several, which a store may read together.
    fn multi_get(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>> {
        keys.iter().map(|key| self.get(key)).collect()
    }

    /// Says that keys with these prefixes, as big-endian numbers, are about to be read.
    fn prefetch(&self, _prefixes: &[u64]) {}

    /// A cursor for a burst of scans, which share the cost of setting up. It pins memory and
    /// files, so do not keep it.
    fn cursor(&self) -> Box<dyn Cursor + '_>;

    /// One scan of `start..end`, as [`Cursor::scan`].
    fn scan(&self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        self.cursor().scan(start, end, order, visit)
    }

    /// About `max_bytes` from the start of `ranges`, for a [`Packer`] of the same kind of store. It leaves
    /// in `ranges` what is still to be read, and may block.
    fn export(&self, ranges: &mut VecDeque<KeyRange>, max_bytes: usize) -> Result<Pairs> {
        Pairs::take(ranges, max_bytes, |it, visit| {
            self.scan(&it.start, &it.end, Order::Forward, visit)
        })
    }
}

/// Starts to bring all of `items` into the processor's cache.
#[inline]
fn prefetch_all<T>(items: &[T]) {
    const LINE: usize = 64;
    let lines = (0..items.len()).step_by(LINE / size_of::<T>()).chain(items.len().checked_sub(1));
    lines.for_each(|at| prefetch_index::prefetch_index(items, at));
}

/// The first bytes of a key, with zeros for those that it lacks.
#[inline]
fn padded<const N: usize>(key: &[u8]) -> [u8; N] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut bytes = [0; N];
        bytes[..key.len()].copy_from_slice(key);
        bytes
    })
}

/// [`Reader::get`], for a reader that has its own [`Reader::peek`].
fn copy_of(reader: &impl Reader, key: &[u8]) -> Result<Option<Bytes>> {
    let mut value = None;
    reader.peek(key, &mut |found| value = Some(Bytes::copy_from_slice(found)))?;
    Ok(value)
}

/// [`Reader::multi_get`], for a layer that knows some keys by itself, and asks what is `below` for the others together.
fn get_through(
    keys: &[&[u8]],
    mut own: impl FnMut(&[u8]) -> Result<Option<Option<Bytes>>>,
    below: impl FnOnce(&[&[u8]]) -> Result<Vec<Option<Bytes>>>,
) -> Result<Vec<Option<Bytes>>> {
    let known: Vec<_> = keys.iter().map(|key| own(key)).collect::<Result<_>>()?;
    let open = keys.iter().zip(&known).filter(|(_, value)| value.is_none());
    let open = Vec::from_iter(open.map(|(key, _)| *key));
    let mut found = if open.is_empty() { Vec::new() } else { below(&open)? }.into_iter();
    let value = |known: Option<_>| known.or_else(|| found.next()).expect("each key has an answer");
    Ok(known.into_iter().map(value).collect())
}

/// For many scans in a row, which then share the cost of setting one up.
pub trait Cursor {
    /// Visits the keys in `start..end`. A scan sees each batch whole or not at all. It sees those
    /// written before the cursor was made, and may or may not see later ones.
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()>;
}

/// A node's ordered key-value storage, which all of its replicas share.
pub trait Store: Reader {
    /// Applies the batch atomically, without syncing. It may block while compaction catches up.
    fn write(&self, batch: &Batch) -> Result<()>;

    /// The live store, for reads that are likely to be repeated. Its scans may see a part of a
    /// batch that is being written.
    fn for_lookups(&self) -> &dyn Reader;

    /// From now on, leaves this much of the memory of [`Store::for_lookups`] to something else.
    fn lend_cache(&self, _bytes: usize) {}

    /// Where a cache in front of it may offer it some of its own memory.
    fn spare(&self) -> Arc<Spare> {
        Arc::default()
    }

    /// The store as it is now, for as long as the result is kept. Cheap.
    fn snapshot(&self) -> Arc<dyn Reader>;

    /// Blocks until every batch written so far would survive a power loss.
    fn flush(&self) -> Result<()>;

    /// Begins a [parcel]. It may block.
    fn pack(&self) -> Result<Box<dyn Packer>>;

    /// Adds a parcel's keys, which lie in the sorted `ranges`, durably and after all that was written before. It blocks.
    /// Until it returns nobody may use those keys, and a crash may leave only some. The parcel stays, so it can be repeated.
    fn install(&self, parcel: ParcelId, ranges: &[KeyRange]) -> Result<()>;

    /// Deletes a parcel at once, whatever has been flushed. It may block.
    fn discard(&self, parcel: ParcelId) -> Result<()>;

    /// Those that have been sealed, and not discarded.
    fn parcels(&self) -> Result<Vec<ParcelId>>;

    /// New and empty. It may block. A store that has no disk gives memory.
    fn scratch(&self) -> Result<Box<dyn Scratch>> {
        Ok(Box::new(parking_lot::Mutex::new(Vec::new())))
    }

    /// Whether all that it held when it was opened has been read since, and found sound.
    fn is_verified(&self) -> bool {
        true
    }

    /// Roughly how much room these keys take. Recent writes need not count.
    fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64;
}
