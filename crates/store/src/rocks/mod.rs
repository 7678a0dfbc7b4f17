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
mod direct;
mod disk;
mod leaves;
mod long_keys;
mod pace;
mod parcels;
mod reclaim;
mod tree;
mod upkeep;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use self::buffer::{Buffer, Buffered};
use self::cursors::{Iterators, seeks_within_prefix};
use self::direct::{Atlas, Files};
use self::disk::{Disk, DiskSnapshot};
use self::pace::Hurry;
pub use self::pace::note_clients;
use self::reclaim::Deleted;
use self::upkeep::Housekeeper;
use crate::block::Entry;
use crate::corruption::Inspection;
use crate::waiting::{Wait, lock_to_read, unless_refused, waiting};
use crate::{
    Batch, Cursor, Error, KeyRange, Order, Packer, Pairs, ParcelId, Reader, Result, Spare, Store,
    Visitor,
};

/// A batch this large is a bulk write, if enough of them come.
const BULK_BYTES: usize = 64 << 10;
/// One does not count if more than one part in so many of it is deletions.
const CHURNING: usize = 16;
/// What is only in the buffer has to be applied again from the log after a crash.
const MAX_BUFFER_BYTES: usize = 32 << 20;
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
    atlas: Atlas,
    layers: RwLock<Layers>,
    /// Held from freezing a buffer until the disk has it.
    saving: Mutex<()>,
    /// What the buffer and the charts may each take, and how much more the cache lends each.
    share: usize,
    loan: AtomicUsize,
    /// For charts that need still more.
    spare: Arc<Spare>,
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
    access: Arc<Access>,
    /// The weight of recent large batches, which the saver wears down.
    bulk: usize,
}

/// The ways to read the disk as it was at some time since this was made.
#[derive(Default)]
struct Access {
    iterators: Arc<Iterators>,
    /// Not set while RocksDB has writes that are in no file.
    files: OnceLock<Arc<Files>>,
}

impl RocksStore {
    /// Opens or creates a store. `memory` caps the write buffer, the charts and RocksDB's cache, which
    /// also holds indexes and filters. During bulk writes, memtables take up to 128 MiB more.
    pub fn open(dir: &Path, memory: usize) -> Result<Self> {
        let (hurry, share) = (Hurry::default(), memory / 8);
        let disk = Disk::open(dir, memory - share - share.min(MAX_BUFFER_BYTES), &hurry)?;
        parcels::discard_unfinished(dir)?;
        let unverified = disk.verify(&[], Inspection::at_opening(), || {})?;
        let (is_verified, unverified) = (unverified.is_empty().into(), Mutex::new(unverified));
        let shared = Arc::new(Shared {
            disk,
            atlas: Atlas::default(),
            layers: RwLock::default(),
            saving: Mutex::default(),
            share,
            loan: 0.into(),
            spare: Arc::default(),
            hurry,
            deleted: Deleted::default(),
            failure: OnceLock::new(),
            closing: AtomicBool::new(false),
        });
        shared.renew_access();
        let start = |name: &str, run: fn(&Shared)| {
            let (thread, shared) = (std::thread::Builder::new().name(name.into()), shared.clone());
            thread.spawn(move || run(&shared)).map(Some).map_err(disk::io)
        };
        let saver = start("saver", Shared::run_saver)?;
        let reclaimer = start("reclaimer", Shared::run_reclaimer)?;
        Ok(Self { shared, saver, reclaimer, unverified, is_verified })
    }

    fn wake_saver(&self) {
        self.saver.iter().for_each(|saver| saver.thread().unpark());
    }

    /// Reads on for about `time`, only to check checksums. After the last key it starts again.
    pub fn verify(&self, time: Duration) -> Result<()> {
        let mut next = self.unverified.lock();
        let start = &next[..];
        *next = pace::at_low_priority(|| {
            let mut pace = Hurry::default().pace();
            self.shared.disk.verify(start, Inspection::lasting(time), || pace.step())
        })?;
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
            batch.put(&key, value);
            let batch = long_keys::for_disk(&batch).unwrap_or(batch);
            disk.write(std::iter::empty(), batch.entries().chain([Entry::new(&key, None)]), 0)?;
            start = key;
        }
        self.shared.renew_access();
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
            if self.layers.read().active.bytes() >= self.buffer_bytes() {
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
            self.spare.take(self.atlas.bytes().saturating_sub(self.own_chart_bytes()));
            if self.hurry.is_set()
                || !self.atlas.draw_next(self.chart_bytes(), &mut self.hurry.pace())
            {
                std::thread::park_timeout(CHORES_INTERVAL);
            }
        }
    }

    fn do_chores(&self, upkeep: &mut Housekeeper) -> Result<()> {
        let mut layers = self.layers.write();
        layers.bulk = layers.bulk.saturating_sub(self.bulk_bytes());
        let is_bulk = self.is_bulk(&layers);
        drop(layers);
        upkeep.round(&self.disk, is_bulk, &self.hurry)?;
        // Twice the buffer is half the compactions, and half the charts to draw again.
        let wanted = self.share.min(MAX_BUFFER_BYTES.saturating_sub(self.share));
        if wanted > 0 {
            self.loan.store(self.disk.lend_cache(2 * wanted) / 2, Relaxed);
        }
        // Idle iterators and charts would pin files that have been compacted away.
        self.atlas.prune(&self.disk);
        self.atlas.shed(self.chart_bytes());
        self.renew_access();
        Ok(())
    }

    /// For taking buffers and a way to read the disk that belong together.
    fn at_once<T>(&self, take: impl FnOnce(&Layers) -> T) -> Result<T> {
        Ok(take(&*lock_to_read(&self.layers)?))
    }

    /// Shows `visit` a stored key's value, if it has one, and says so, unless only RocksDB can tell.
    fn peek_directly(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<bool> {
        let layers = lock_to_read(&self.layers)?;
        if let Some(buffered) = layers.buffers().find_map(|buffer| buffer.get(key)) {
            buffered.map(visit);
            return Ok(true);
        }
        let files = layers.access.files.get().cloned();
        drop(layers);
        unless_refused(Ok(files.and_then(|files| files.peek(key, visit)).is_some()))
    }

    fn is_closing(&self) -> bool {
        self.closing.load(SeqCst)
    }

    fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn is_bulk(&self, layers: &Layers) -> bool {
        layers.bulk >= self.bulk_bytes()
    }

    /// Large batches are bulk writes if they weigh more than this in a second.
    fn bulk_bytes(&self) -> usize {
        self.share.min(MAX_BUFFER_BYTES)
    }

    fn buffer_bytes(&self) -> usize {
        MAX_BUFFER_BYTES.min(self.share + self.loan.load(Relaxed))
    }

    fn own_chart_bytes(&self) -> usize {
        self.share + self.loan.load(Relaxed)
    }

    fn chart_bytes(&self) -> usize {
        self.own_chart_bytes() + self.spare.offered()
    }

    fn renew_access(&self) {
        let fresh = Arc::<Access>::default();
        let stale = std::mem::replace(&mut self.layers.write().access, fresh.clone());
        // Listed only now, so that any write that the list lacks has yet to replace it.
        if let Some(files) = self.atlas.list(&self.disk) {
            _ = fresh.files.set(files);
        }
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
        self.renew_access();
        self.layers.write().frozen = None;
        drop(saving);

        // Scans that still have it get a moment, or freeing it would fall to one of them.
        if !self.hurry.is_set() && Arc::strong_count(&frozen) > 1 {
            std::thread::sleep(Duration::from_millis(10));
        }
        Arc::into_inner(frozen).into_iter().for_each(|it| it.dismantle(|| pace.stride()));
        Ok(())
    }

    fn write_in_bulk(&self, batch: &Batch, bytes: usize) -> Result<()> {
        self.hurry.set(true);
        self.save()?;
        let ranges = batch.ranges.iter().map(|range| (&range.start, &range.end));
        // A memtable takes them much faster in order, which they mostly are already.
        let mut keys = Vec::from_iter(batch.entries());
        keys.sort_by_key(|entry| entry.key);
        self.disk.write(ranges, keys.into_iter(), bytes)?;
        self.renew_access();
        self.deleted.add(&batch.ranges);
        Ok(())
    }
}

/// A busy shard's batches are as large as a load's. But they move entries of rankings, which the buffer nets out, and
/// they read what they write, which is slower while a memtable has anything.
fn churns(batch: &Batch, weight: usize) -> bool {
    let deletions = batch.entries().filter(|it| it.value.is_none());
    deletions.map(buffer::weigh_entry).sum::<usize>() * CHURNING > weight
}

impl Layers {
    /// The newest first.
    fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        std::iter::once(&self.active).chain(self.frozen.as_deref())
    }
}

impl Reader for RocksStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        crate::copy_of(self, key)
    }

    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        long_keys::peek(key, visit, |key, visit| match self.shared.peek_directly(key, visit)? {
            true => Ok(()),
            false => self.shared.disk.peek(key, visit),
        })
    }

    fn multi_get(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>> {
        let own = |key: &[u8]| {
            if long_keys::is_long(key) {
                return self.get(key).map(Some);
            }
            let mut value = None;
            let mut copy = |found: &[u8]| value = Some(Bytes::copy_from_slice(found));
            Ok(self.shared.peek_directly(key, &mut copy)?.then_some(value))
        };
        crate::get_through(keys, own, |keys| self.shared.disk.multi_get(keys))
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
        let mut scan_over = |buffers: &[Buffer], disk: &mut dyn Cursor| {
            long_keys::scan(&mut Buffered(buffers, disk), start, end, order, visit)
        };
        let buffers = |layers: &Layers| -> SmallVec<[Buffer; 2]> {
            let matters = |buffer: &&Buffer| !is_narrow || buffer.may_affect(first, &past);
            layers.buffers().filter(matters).cloned().collect()
        };
        if !is_narrow {
            let (buffers, mut cursor) =
                self.at_once(|it| (buffers(it), self.disk.cursor(first, &past)))?;
            return scan_over(&buffers, &mut cursor);
        }
        let listed = self.at_once(|it| Some((it.access.files.get()?.clone(), buffers(it))))?;
        if let Some((files, buffers)) = &listed
            && let Some(mut cursor) = unless_refused(Ok(files.cursor(first)))?
        {
            return scan_over(buffers, &mut cursor);
        }
        let (buffers, mut cursor) =
            self.at_once(|it| (buffers(it), self.disk.borrow_cursor(&it.access.iterators)))?;
        scan_over(&buffers, &mut cursor)
    }
}

impl Store for RocksStore {
    fn write(&self, batch: &Batch) -> Result<()> {
        let shared = &*self.shared;
        shared.check()?;
        let (weight, limit) = (buffer::weigh(batch), shared.buffer_bytes());
        let abridged = long_keys::for_disk(batch);
        let batch = abridged.as_ref().unwrap_or(batch);
        let mut layers = shared.layers.write();
        if weight >= BULK_BYTES {
            if !churns(batch, weight) {
                layers.bulk = (layers.bulk + weight).min(shared.bulk_bytes() * 3);
            }
            if shared.is_bulk(&layers) {
                drop(layers);
                return waiting(Wait::Write, || shared.write_in_bulk(batch, weight));
            }
        }
        layers.active.absorb(batch);
        let buffered = layers.active.bytes();
        drop(layers);
        shared.deleted.add(&batch.ranges);
        if buffered >= limit * 3 / 2 {
            shared.hurry.set(true);
            return waiting(Wait::Write, || shared.save());
        } else if buffered >= limit {
            self.wake_saver();
        }
        Ok(())
    }

    fn for_lookups(&self) -> &dyn Reader {
        self
    }

    fn spare(&self) -> Arc<Spare> {
        self.shared.spare.clone()
    }

    fn snapshot(&self) -> Arc<dyn Reader> {
        let layers = self.shared.layers.read();
        let buffers = layers.buffers().cloned().collect();
        Arc::new(Snapshot { buffers, disk: self.shared.disk.snapshot() })
    }

    fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        self.shared.disk.approximate_bytes(ranges)
    }

    fn scratch(&self) -> Result<Box<dyn crate::Scratch>> {
        let file = tempfile::tempfile_in(self.shared.disk.path());
        Ok(Box::new(file.map_err(|error| crate::Error::Io(error.to_string()))?))
    }

    fn pack(&self) -> Result<Box<dyn Packer>> {
        let Shared { disk, hurry, .. } = &*self.shared;
        Ok(Box::new(parcels::FilePacker::new(disk.path(), hurry.clone())?))
    }

    fn install(&self, parcel: ParcelId, _: &[KeyRange]) -> Result<()> {
        pace::at_low_priority(|| self.shared.install(parcel))?;
        self.wake_saver();
        Ok(())
    }

    fn discard(&self, parcel: ParcelId) -> Result<()> {
        pace::at_low_priority(|| parcels::discard(self.shared.disk.path(), parcel))
    }

    fn parcels(&self) -> Result<Vec<ParcelId>> {
        parcels::list(self.shared.disk.path())
    }

    fn is_verified(&self) -> bool {
        self.is_verified.load(SeqCst)
    }

    fn flush(&self) -> Result<()> {
        pace::at_low_priority(|| self.shared.save())?;
        // No read is direct until the new file has a chart.
        self.wake_saver();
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
        crate::copy_of(self, key)
    }

    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        long_keys::peek(key, visit, |key, visit| {
            let buffered = self.buffers.iter().find_map(|buffer| buffer.get(key));
            let Some(buffered) = buffered else { return self.disk.peek(key, visit) };
            buffered.map(visit);
            Ok(())
        })
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(self)
    }

    /// Long keys stay abridged, since a file must have them in the order in which they are stored.
    fn export(&self, ranges: &mut VecDeque<KeyRange>, max_bytes: usize) -> Result<Pairs> {
        pace::at_low_priority(|| {
            disk::stop_counting();
            let mut pace = Hurry::default().pace();
            Pairs::take(ranges, max_bytes, |range, visit| {
                let mut visit = |key: &[u8], value: &[u8]| {
                    pace.step();
                    visit(key, value)
                };
                let (KeyRange { start, end }, mut disk) = (range, self.disk.passing_cursor(range));
                Buffered(&self.buffers, &mut disk).scan(start, end, Order::Forward, &mut visit)
            })
        })
    }
}

impl Cursor for &Snapshot {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        let (first, past) = long_keys::widen(start, end);
        let mut cursor = self.disk.cursor(first, &past);
        long_keys::scan(&mut Buffered(&self.buffers, &mut cursor), start, end, order, visit)
    }
}
