//! The store on RocksDB, behind a write buffer of our own.
//!
//! Small batches only change the *active* buffer, which nets out counters, rankings and bookkeeping.
//! When it is full it is *frozen*, and saved as one file. Bulk writes go straight to a memtable.
//!
//! Invariants:
//! - The store is the disk, under the frozen buffer, under the active one. That holds whether or not
//!   the disk has the frozen one yet, so a reader only has to take all three under one lock.
//! - A buffer reaches the disk whole, and after all that was written before it. So what survives a
//!   crash is a prefix of the batches.

mod buffer;
mod cursors;
mod disk;
mod long_keys;
mod pace;
mod reclaim;
mod upkeep;

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use self::buffer::{Buffer, Buffered};
use self::cursors::{Iterators, seeks_within_prefix};
use self::disk::{Disk, DiskSnapshot};
use self::pace::Hurry;
use self::reclaim::Deleted;
use self::upkeep::Housekeeper;
use crate::corruption::Inspection;
use crate::{Batch, Cursor, Error, KeyRange, Order, Reader, Result, Store, Visitor};

/// A batch this large is a bulk write, if enough of them come.
const BULK_BYTES: usize = 64 << 10;
/// What is only in the buffer has to be applied again from the log after a crash.
const MAX_BUFFER_BYTES: usize = 64 << 20;
/// The chores follow trends that take seconds.
const CHORES_INTERVAL: Duration = Duration::from_secs(1);
/// No space has this number.
const PAST_ALL: &[u8] = &[0xff; 4];

/// The store on a disk.
pub struct RocksStore {
    shared: Arc<Shared>,
    saver: Option<JoinHandle<()>>,
    reclaimer: Option<JoinHandle<()>>,
    /// Where [`RocksStore::verify`] goes on.
    unverified: Mutex<Vec<u8>>,
    /// Whether that has reached the last key.
    is_verified: AtomicBool,
}

struct Shared {
    disk: Disk,
    layers: RwLock<Layers>,
    /// Held from freezing a buffer until the disk has it.
    saving: Mutex<()>,
    buffer_bytes: usize,
    hurry: Hurry,
    deleted: Deleted,
    /// What the saver met, for the next writer to report.
    failure: OnceLock<Error>,
    closing: AtomicBool,
}

#[derive(Default)]
struct Layers {
    active: Buffer,
    frozen: Option<Arc<Buffer>>,
    /// Replaced whenever the disk has been written.
    iterators: Arc<Iterators>,
    /// The weight of recent large batches, which the saver wears down.
    bulk: usize,
}

impl RocksStore {
    /// Opens or creates a store. `memory` caps the write buffer together with the block cache, which
    /// also holds indexes and filters. During bulk writes, memtables take up to 128 MiB more.
    pub fn open(dir: &Path, memory: usize) -> Result<Self> {
        let (hurry, buffer_bytes) = (Hurry::default(), (memory / 4).min(MAX_BUFFER_BYTES));
        let disk = Disk::open(dir, memory - buffer_bytes, &hurry)?;
        let unverified = disk.verify(&[], Inspection::at_opening())?;
        let (is_verified, unverified) = (unverified.is_empty().into(), Mutex::new(unverified));
        let shared = Arc::new(Shared {
            disk,
            layers: RwLock::default(),
            saving: Mutex::default(),
            buffer_bytes,
            hurry,
            deleted: Deleted::default(),
            failure: OnceLock::new(),
            closing: AtomicBool::new(false),
        });
        let start = |name: &str, run: fn(&Shared)| {
            let (thread, shared) = (std::thread::Builder::new().name(name.into()), shared.clone());
            thread.spawn(move || run(&shared)).map(Some).map_err(disk::io)
        };
        let saver = start("saver", Shared::run_saver)?;
        let reclaimer = start("reclaimer", Shared::run_reclaimer)?;
        Ok(Self { shared, saver, reclaimer, unverified, is_verified })
    }

    /// Reads on for about `time`, only to check checksums. After the last key it starts again.
    pub fn verify(&self, time: Duration) -> Result<()> {
        let mut next = self.unverified.lock();
        *next = self.shared.disk.verify(&next, Inspection::lasting(time))?;
        self.is_verified.fetch_or(next.is_empty(), SeqCst);
        Ok(())
    }

    /// For a migration, before any other use: formats up to 8 stored long keys whole. It reads the
    /// whole store, and can be repeated after a crash.
    pub fn abridge_long_keys(&self) -> Result<()> {
        let (disk, mut start) = (&self.shared.disk, Vec::new());
        let next = |start: &[u8]| {
            long_keys::next_whole(&mut disk.cursor(start, PAST_ALL), start, PAST_ALL)
        };
        while let Some((key, value)) = next(&start)? {
            let mut batch = Batch::new();
            batch.put(key.clone(), value);
            let batch = long_keys::for_disk(&batch, key.len());
            let abridged = batch.keys.iter().map(|(key, write)| (&key[..], write.value.as_deref()));
            disk.write(std::iter::empty(), abridged.chain([(&key[..], None)]), 0)?;
            start = key;
        }
        self.shared.renew_iterators();
        disk.flush()
    }
}

impl Drop for RocksStore {
    fn drop(&mut self) {
        self.shared.closing.store(true, SeqCst);
        for thread in [self.saver.take(), self.reclaimer.take()].into_iter().flatten() {
            thread.thread().unpark();
            _ = thread.join();
        }
    }
}

impl Shared {
    fn run_saver(&self) {
        pace::lower_priority();
        let (mut upkeep, mut last_chores) = (Housekeeper::default(), Instant::now());
        while !self.is_closing() {
            let mut done = Ok(());
            if self.layers.read().active.bytes() >= self.buffer_bytes {
                done = self.save();
            }
            if last_chores.elapsed() >= CHORES_INTERVAL {
                last_chores = Instant::now();
                done = done.and_then(|()| self.do_chores(&mut upkeep));
            }
            if let Err(error) = done {
                _ = self.failure.set(error);
                return;
            }
            std::thread::park_timeout(CHORES_INTERVAL);
        }
    }

    fn do_chores(&self, upkeep: &mut Housekeeper) -> Result<()> {
        let mut layers = self.layers.write();
        layers.bulk = layers.bulk.saturating_sub(self.buffer_bytes / 2);
        let is_bulk = self.is_bulk(&layers);
        drop(layers);
        upkeep.round(&self.disk, is_bulk, &self.hurry)?;
        // Idle iterators would pin files that have been compacted away.
        self.renew_iterators();
        Ok(())
    }

    fn is_closing(&self) -> bool {
        self.closing.load(SeqCst)
    }

    fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn is_bulk(&self, layers: &Layers) -> bool {
        layers.bulk >= self.buffer_bytes / 2
    }

    fn renew_iterators(&self) {
        let fresh = Arc::default();
        let stale = std::mem::replace(&mut self.layers.write().iterators, fresh);
        drop(stale);
    }

    /// Moves all that is buffered to the disk, though not always durably.
    fn save(&self) -> Result<()> {
        let saving = self.saving.lock();
        self.check()?;
        if self.layers.read().active.is_empty() {
            return Ok(());
        }
        let (fresh, mut layers) = (Buffer::default(), self.layers.write());
        let frozen = Arc::new(std::mem::replace(&mut layers.active, fresh));
        layers.frozen = Some(frozen.clone());
        drop(layers);

        let mut pace = self.hurry.pace();
        let saved = match self.hurry.is_set() {
            // RocksDB holds up writes to its memtable if it must, but takes any number of files.
            true => self.disk.write(frozen.ranges(), frozen.keys(), frozen.bytes()),
            false => self.disk.ingest(&frozen, &mut pace),
        };
        saved.inspect_err(|error| _ = self.failure.set(error.clone()))?;
        self.renew_iterators();
        self.layers.write().frozen = None;
        drop(saving);

        // Scans that still have it get a moment, or freeing it would fall to one of them.
        if !self.hurry.is_set() && Arc::strong_count(&frozen) > 1 {
            std::thread::sleep(Duration::from_millis(10));
        }
        Arc::into_inner(frozen).into_iter().for_each(|it| it.dismantle(|| pace.step()));
        Ok(())
    }

    fn write_in_bulk(&self, batch: &Batch, bytes: usize) -> Result<()> {
        self.hurry.set(true);
        self.save()?;
        let ranges = batch.ranges.iter().map(|range| (&range.start, &range.end));
        let keys = batch.keys.iter().map(|(key, write)| (&key[..], write.value.as_deref()));
        self.disk.write(ranges, keys, bytes)?;
        self.renew_iterators();
        self.deleted.add(&batch.ranges);
        Ok(())
    }
}

impl Layers {
    /// The newest first.
    fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        std::iter::once(&self.active).chain(self.frozen.as_deref())
    }
}

impl Reader for RocksStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        long_keys::get(key, |key| {
            let buffered = self.shared.layers.read().buffers().find_map(|buffer| buffer.get(key));
            buffered.map_or_else(|| self.shared.disk.get(key), Ok)
        })
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(&*self.shared)
    }
}

impl Cursor for &Shared {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        let (first, past) = long_keys::widen(start, end);
        let is_narrow = seeks_within_prefix(first, &past, order);
        let matters = |buffer: &Buffer| !is_narrow || buffer.may_affect(first, &past);
        let layers = self.layers.read();
        let active = matters(&layers.active).then(|| layers.active.clone());
        let frozen = layers.frozen.as_ref().filter(|it| matters(it)).cloned();
        let buffers: SmallVec<[_; 2]> = active.iter().chain(frozen.as_deref()).collect();
        if is_narrow {
            let mut cursor = self.disk.borrow_cursor(&layers.iterators);
            drop(layers);
            long_keys::scan(&mut Buffered(&buffers, &mut cursor), start, end, order, visit)
        } else {
            let mut cursor = self.disk.cursor(first, &past);
            drop(layers);
            long_keys::scan(&mut Buffered(&buffers, &mut cursor), start, end, order, visit)
        }
    }
}

impl Store for RocksStore {
    fn write(&self, batch: &Batch) -> Result<()> {
        let shared = &*self.shared;
        shared.check()?;
        let (weight, limit) = (buffer::weigh(batch), shared.buffer_bytes);
        let batch = &*long_keys::for_disk(batch, weight);
        let mut layers = shared.layers.write();
        if weight >= BULK_BYTES {
            layers.bulk = (layers.bulk + weight).min(limit * 3 / 2);
            if shared.is_bulk(&layers) {
                drop(layers);
                return shared.write_in_bulk(batch, weight);
            }
        }
        layers.active.absorb(batch);
        let buffered = layers.active.bytes();
        drop(layers);
        shared.deleted.add(&batch.ranges);
        if buffered >= limit * 3 / 2 {
            shared.hurry.set(true);
            return shared.save();
        } else if buffered >= limit {
            self.saver.iter().for_each(|saver| saver.thread().unpark());
        }
        Ok(())
    }

    fn for_lookups(&self) -> &dyn Reader {
        self
    }

    fn snapshot(&self) -> Arc<dyn Reader> {
        let layers = self.shared.layers.read();
        let buffers = layers.buffers().cloned().collect();
        Arc::new(Snapshot { buffers, disk: self.shared.disk.snapshot() })
    }

    fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        self.shared.disk.approximate_bytes(ranges)
    }

    fn is_verified(&self) -> bool {
        self.is_verified.load(SeqCst)
    }

    fn flush(&self) -> Result<()> {
        pace::at_low_priority(|| self.shared.save())?;
        self.shared.disk.flush()
    }
}

struct Snapshot {
    /// The newest first.
    buffers: Vec<Buffer>,
    disk: DiskSnapshot,
}

impl Reader for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        long_keys::get(key, |key| {
            let buffered = self.buffers.iter().find_map(|buffer| buffer.get(key));
            buffered.map_or_else(|| self.disk.get(key), Ok)
        })
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(self)
    }
}

impl Cursor for &Snapshot {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        let buffers: Vec<_> = self.buffers.iter().collect();
        let (first, past) = long_keys::widen(start, end);
        let mut cursor = self.disk.cursor(first, &past);
        long_keys::scan(&mut Buffered(&buffers, &mut cursor), start, end, order, visit)
    }
}
