//! RocksDB itself: its options, and the ways in and out.
//!
//! There is one column family and no write-ahead log. Memtables reach the disk oldest first, a write
//! never spans two, and a file is ingested only after they have all been flushed. So what survives a
//! crash is a prefix of what was written.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use rocksdb::perf::{PerfStatsLevel, set_perf_stats};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, BottommostLevelCompaction,
    Cache, CompactOptions, DB, DBCompressionType, DEFAULT_COLUMN_FAMILY_NAME, DataBlockIndexType,
    Env, ErrorKind, IngestExternalFileOptions, LiveFile, Options, ReadOptions, SliceTransform,
    Snapshot, SstFileWriter, WriteBatch, WriteOptions, properties,
};

use super::buffer::Buffer;
use super::cursors::{Borrowed, Bounded, Iterators};
use super::pace::{self, Hurry, Pace};
use crate::block::Entry;
use crate::corruption::{self, Inspection, noting};
use crate::{Cursor, Error, KeyRange, PREFIX_LEN, Result, durable};

/// As RocksDB divides their sum, so that it starts no more of its own.
const FLUSH_THREADS: i32 = 1;
/// The rest of that sum.
const COMPACTION_THREADS: i32 = 2;
/// Half of RocksDB's default, since small writes are netted out before they get there.
const MEMTABLE_BYTES: usize = 32 << 20;
/// Keys are hashed, so a compaction of level 0 rewrites all of the next level however little it
/// adds, and every read has to ask each of its files.
pub const LEVEL_0_FILES: u64 = 8;
/// The most that the next level is meant to hold.
const BASE_BYTES: u64 = 160 << 20;
/// Building a file's filter and deleting a file are stretches that cannot be paced.
pub const FILE_BYTES: u64 = 8 << 20;
/// Where a buffer is written before RocksDB takes it.
const NEW_FILE: &str = "buffer.new";

/// A scan that steps over this many dead entries in the memtable has it flushed. The flush drops
/// the overwritten ones, and a few flushes bring on the compaction that drops the rest.
const DEAD_ENTRIES_PER_SCAN: usize = 4096;

/// How a file says which keys it lacks, from the quickest way to the one that takes least memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Filters {
    /// Ten bits for each key, always in memory, and wrong once in a hundred times.
    #[default]
    Exact,
    /// Three bits, and wrong once in seven.
    Lean,
    /// In pages, as is the index, which are cached like any other.
    Paged,
}

/// Tells one set of files from the next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Version {
    writes: u64,
    /// RocksDB's, which moves with each compaction and each file that it is given.
    own: u64,
}

pub struct Disk {
    db: Arc<DB>,
    cache: Cache,
    cache_bytes: usize,
    for_files: Options,
    unlogged: WriteOptions,
    /// How many writes the memtables have taken, and how many of those are known to be in files.
    writes: AtomicU64,
    flushed: AtomicU64,
}

impl Disk {
    pub fn open(dir: &Path, cache_bytes: usize, hurry: &Hurry) -> Result<Self> {
        durable::private_dir(dir).map_err(io)?;
        corruption::check(dir)?;
        check_manifest(dir)?;
        let cache = Cache::new_hyper_clock_cache(cache_bytes, 0);
        let mut options = options(&cache)?;
        let for_files = options.clone();
        options.set_compaction_filter_factory(hurry.clone());
        // Levels are sized dynamically, so these are level 0, the first level in use, and the rest.
        let (plain, lz4) = (DBCompressionType::None, DBCompressionType::Lz4);
        options.set_compression_per_level(&[plain, plain, lz4]);
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        // No insert hints: RocksDB shares one between a batch's keys and its ranges, and loses keys.
        let family = [(DEFAULT_COLUMN_FAMILY_NAME, options.clone())];
        let db = Arc::new(DB::open_cf_with_opts(&options, dir, family)?);
        Ok(Self {
            db,
            cache,
            cache_bytes,
            for_files,
            unlogged,
            writes: 0.into(),
            flushed: 0.into(),
        })
    }

    pub fn verify(
        &self,
        start: &[u8],
        mut inspection: Inspection,
        mut step: impl FnMut(),
    ) -> Result<Vec<u8>> {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.fill_cache(false);
        // It would otherwise jump over deleted ranges, which a compaction still has to read.
        #[expect(deprecated, reason = "it was meant for speed, but nothing else has this effect")]
        options.set_ignore_range_deletions(true);
        let mut iterator = self.db.raw_iterator_opt(options);
        iterator.seek(start);
        while let Some(bytes) = iterator.item().map(|(key, value)| key.len() + value.len()) {
            iterator.next();
            step();
            if !inspection.goes_on_after(bytes) {
                break;
            }
        }
        noting(self.db.path(), iterator.status())?;
        Ok(iterator.key().unwrap_or_default().to_vec())
    }

    /// Fails if a flush or a compaction has.
    pub fn check(&self) -> Result<()> {
        match self.db.property_int_value(properties::BACKGROUND_ERRORS)? {
            None | Some(0) => Ok(()),
            // Only a write says what the error was.
            Some(_) => self.write(std::iter::empty(), std::iter::empty(), 0),
        }
    }

    pub fn level_0_files(&self) -> Result<u64> {
        Ok(self.db.property_int_value(properties::num_files_at_level(0))?.unwrap_or(0))
    }

    pub fn file_bytes(&self) -> Result<u64> {
        Ok(self.db.property_int_value(properties::TOTAL_SST_FILES_SIZE)?.unwrap_or(0))
    }

    pub fn compact_level_0_at(&self, files: u64) -> Result<()> {
        Ok(self.db.set_options(&[("level0_file_num_compaction_trigger", &files.to_string())])?)
    }

    /// For the files that compactions write from now on.
    pub fn set_file_bytes(&self, bytes: u64) -> Result<()> {
        Ok(self.db.set_options(&[("target_file_size_base", &bytes.to_string())])?)
    }

    /// The share of the cache that whole filters and indexes hold.
    pub fn pinned_share(&self) -> f64 {
        self.cache.get_pinned_usage() as f64 / self.cache_bytes as f64
    }

    /// Gives up at most so many bytes of the cache, until the next call, and returns how many. What is pinned
    /// stays, and a sixth for data. The kernel caches that too, so more of it here saves little.
    pub fn lend_cache(&self, most: usize) -> usize {
        let kept = self.cache.get_pinned_usage() + self.cache_bytes / 6;
        let lent = most.min(self.cache_bytes.saturating_sub(kept));
        self.cache.clone().set_capacity(self.cache_bytes - lent);
        lent
    }

    /// For the files that flushes and compactions write from now on. A buffer's file is small and
    /// is asked about every key, so its filter is always exact.
    pub fn set_filters(&self, filters: Filters) -> Result<()> {
        let (policy, is_paged, index) = match filters {
            Filters::Exact => ("bloomfilter:10", false, "kBinarySearch"),
            // A Ribbon filter is smaller, but slow to build. So it is only for the last level, which seldom changes.
            Filters::Lean => ("ribbonfilter:4:6", false, "kBinarySearch"),
            Filters::Paged => ("bloomfilter:10", true, "kTwoLevelIndexSearch"),
        };
        let table =
            format!("{{filter_policy={policy};partition_filters={is_paged};index_type={index}}}");
        Ok(self.db.set_options(&[("block_based_table_factory", &table)])?)
    }

    /// Deletes the ranges and then sets the keys, atomically, in the memtable.
    pub fn write<'a>(
        &self,
        ranges: impl Iterator<Item = (&'a Bytes, &'a Bytes)>,
        keys: impl Iterator<Item = Entry<'a>>,
        most_bytes: usize,
    ) -> Result<()> {
        stop_counting();
        let mut writes = WriteBatch::with_capacity_bytes(most_bytes);
        ranges.for_each(|(start, end)| writes.delete_range(start, end));
        for Entry { key, value, .. } in keys {
            match value {
                Some(value) => writes.put(key, value),
                None => writes.delete(key),
            }
        }
        let written = self.db.write_opt(writes, &self.unlogged);
        self.writes.fetch_add(1, SeqCst);
        noting(self.db.path(), written)
    }

    /// Adds a buffer as one file, atomically and durably. One thread at a time may call this.
    pub fn ingest(&self, buffer: &Buffer, pace: &mut Pace) -> Result<()> {
        let path = self.db.path().join(NEW_FILE);
        // One left by a crash may be another name for a live file, and must not be overwritten.
        if path.try_exists().map_err(io)? {
            std::fs::remove_file(&path).map_err(io)?;
        }
        let mut file = SstFileWriter::create(&self.for_files);
        file.open(&path)?;
        // A file's ranges do not delete its own keys.
        buffer.ranges().try_for_each(|(start, end)| file.delete_range(start, end))?;
        for Entry { key, value, .. } in buffer.keys() {
            match value {
                Some(value) => file.put(key, value)?,
                None => file.delete(key)?,
            }
            pace.step();
        }
        file.finish()?;
        read_back(&path, pace).map_err(io)?;
        self.take_file(&path)
    }

    /// Moves a file in, durably, and after all that was written before.
    pub fn take_file(&self, path: &Path) -> Result<()> {
        self.flush()?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        noting(self.db.path(), self.db.ingest_external_file_opts(&options, vec![path]))
    }

    pub fn flush(&self) -> Result<()> {
        let writes = self.writes.load(SeqCst);
        noting(self.db.path(), self.db.flush())?;
        self.flushed.fetch_max(writes, SeqCst);
        Ok(())
    }

    /// What changes whenever the files do, if they have every write that has returned.
    pub fn version_in_files(&self) -> Option<Version> {
        let writes =
            Some(self.writes.load(SeqCst)).filter(|it| *it <= self.flushed.load(SeqCst))?;
        let own = self.db.property_int_value(properties::CURRENT_SUPER_VERSION_NUMBER).ok()??;
        Some(Version { writes, own })
    }

    pub fn live_files(&self) -> Result<Vec<LiveFile>> {
        Ok(self.db.live_files()?)
    }

    /// Otherwise it takes hundreds of megabytes to get a compressed file.
    #[cfg(test)]
    pub fn compress_every_level(&self) {
        self.db.set_options(&[("compression_per_level", "kLZ4Compression")]).unwrap();
    }

    /// Blocks until what has been deleted in `range` is gone from the files.
    pub fn compact(&self, range: &KeyRange) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.db.compact_range_opt(Some(&range.start), Some(&range.end), &options);
    }

    pub fn path(&self) -> &Path {
        self.db.path()
    }

    pub fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        let ranges: Vec<_> =
            ranges.iter().map(|it| rocksdb::Range::new(&it.start, &it.end)).collect();
        self.db.get_approximate_sizes(&ranges).into_iter().sum()
    }

    pub fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        stop_counting();
        let value = noting(self.db.path(), self.db.get_pinned(key))?;
        value.as_deref().map(visit);
        Ok(())
    }

    /// Each file is asked once for many keys, and its filter comes from memory for all of them together.
    pub fn multi_get(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>> {
        stop_counting();
        let family = self.db.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("it was opened by name");
        let values = self.db.batched_multi_get_cf(family, keys.iter().copied(), false);
        let values = values.into_iter().map(|value| noting(self.db.path(), value));
        values.map(|value| Ok(value?.as_deref().map(Bytes::copy_from_slice))).collect()
    }

    /// For scans within `start..end`, of the disk as it is now.
    pub fn cursor(&self, start: &[u8], end: &[u8]) -> impl Cursor {
        Bounded::new(&self.db, ReadOptions::default(), start, end)
    }

    /// For scans that [stay within a prefix](super::cursors::seeks_within_prefix), of the disk as it
    /// was at some time since `idle` was made.
    pub fn borrow_cursor(&self, idle: &Arc<Iterators>) -> impl Cursor + use<> {
        Borrowed::new(&self.db, idle)
    }

    pub fn snapshot(&self) -> DiskSnapshot {
        DiskSnapshot::new(self.db.clone(), |db| db.snapshot())
    }
}

/// RocksDB takes a manifest that it cannot find for a passing error of the disk. Without the file that
/// names the manifest, it would start a new store and delete the old one's files.
fn check_manifest(dir: &Path) -> Result<()> {
    let entries = std::fs::read_dir(dir).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let names: Vec<_> = entries.map_err(io)?.iter().map(|entry| entry.file_name()).collect();
    let mut names = names.iter().map(|name| name.as_encoded_bytes());
    let is_whole = match std::fs::read(dir.join("CURRENT")) {
        Ok(current) => names.any(|name| name == current.trim_ascii_end()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
            !names.any(|name| name.ends_with(b".sst"))
        }
        Err(error) => return Err(io(error)),
    };
    let lost = || Error::Corrupt("the store's CURRENT or MANIFEST is missing or damaged".into());
    is_whole.then_some(()).ok_or_else(lost)
}

/// RocksDB drops a file that it writes for us from the kernel's cache, though it holds the hottest keys.
fn read_back(path: &Path, pace: &mut Pace) -> std::io::Result<()> {
    let (mut file, mut piece) = (File::open(path)?, vec![0; 128 << 10]);
    while file.read(&mut piece)? > 0 {
        pace.stride();
    }
    Ok(())
}

fn options(cache: &Cache) -> Result<Options> {
    let mut options = Options::default().get_options_from_string(format!(
        "memtable_op_scan_flush_trigger={DEAD_ENTRIES_PER_SCAN};memtable_max_range_deletions=256"
    ))?;
    options.create_if_missing(true);
    options.set_keep_log_file_num(4);
    options.set_max_log_file_size(4 << 20);
    options.set_max_background_jobs(FLUSH_THREADS + COMPACTION_THREADS);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_env(&background_threads()?);
    // Steady writeback, so that a flush does not leave the Raft log's fsync a backlog to wait for.
    options.set_bytes_per_sync(1 << 20);
    // Copying more at once would be a long stretch.
    options.set_writable_file_max_buffer_size(256 << 10);
    options.set_compaction_readahead_size(512 << 10);

    options.set_write_buffer_size(MEMTABLE_BYTES);
    options.set_max_write_buffer_number(4);
    // A writer that waits for another would otherwise spin, on a core that has reads to serve.
    options.set_enable_write_thread_adaptive_yield(false);
    options.set_level_zero_file_num_compaction_trigger(LEVEL_0_FILES as i32);
    options.set_max_bytes_for_level_base(BASE_BYTES);
    // By default, a file that is 30 days old is rewritten, even if nothing in it has changed.
    options.set_periodic_compaction_seconds(0);
    options.set_ttl(0);
    options.set_target_file_size_base(FILE_BYTES);
    options.set_compression_type(DBCompressionType::None);

    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(PREFIX_LEN));
    options.set_memtable_prefix_bloom_ratio(0.05);
    options.set_memtable_whole_key_filtering(true);

    let mut table = file_layout();
    table.set_block_cache(cache);
    table.set_cache_index_and_filter_blocks(true);
    // A whole filter is megabytes, which no read should have to fetch. `Housekeeper` bounds their sum.
    table.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    table.set_top_level_index_pinning_tier(BlockBasedTablePinningTier::All);
    options.set_block_based_table_factory(&table);
    Ok(options)
}

fn file_layout() -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_bloom_filter(10.0, false);
    table.set_whole_key_filtering(true);
    // By default an index spells out every key and position, which takes half as much again.
    table.set_index_block_restart_interval(8);
    table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    table
}

/// A parcel's files are large. So their filters are [paged](Filters::Paged): built in short stretches, and not pinned.
pub fn options_for_parcels() -> Options {
    let (mut options, mut table) = (Options::default(), file_layout());
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(PREFIX_LEN));
    options.set_compression_type(DBCompressionType::None);
    options.set_block_based_table_factory(&table);
    options
}

/// They are started here so as to get our low priority. RocksDB's own is too low: the last thread of
/// a killed process frees its memory before its sockets close, which on a busy core then takes seconds.
fn background_threads() -> Result<Env> {
    let mut env = Env::new()?;
    pace::at_low_priority(|| {
        env.set_high_priority_background_threads(FLUSH_THREADS);
        env.set_low_priority_background_threads(COMPACTION_THREADS);
    });
    Ok(env)
}

/// Each thread counts what it does for RocksDB, until it is told not to.
pub fn stop_counting() {
    set_perf_stats(PerfStatsLevel::Disable);
}

pub fn io(error: std::io::Error) -> Error {
    Error::Io(error.to_string())
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::Corruption => Self::Corrupt(error.into_string()),
            _ => Self::Io(error.into_string()),
        }
    }
}

self_cell::self_cell!(
    pub struct DiskSnapshot {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl DiskSnapshot {
    pub fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let value = noting(self.borrow_owner().path(), self.borrow_dependent().get_pinned(key))?;
        value.as_deref().map(visit);
        Ok(())
    }

    /// For scans within `start..end`.
    pub fn cursor(&self, start: &[u8], end: &[u8]) -> impl Cursor {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        Bounded::new(self.borrow_owner(), options, start, end)
    }

    /// The same for one pass over much, which must not displace what readers have cached.
    pub fn passing_cursor(&self, range: &KeyRange) -> impl Cursor {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options.fill_cache(false);
        Bounded::new(self.borrow_owner(), options, &range.start, &range.end)
    }
}
