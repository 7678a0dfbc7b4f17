//! The log on `raft-engine`: shared, checksummed, append-only files.
//!
//! A torn last write is dropped on opening. Damage anywhere else is an error. `files` tells the two
//! apart, since the engine would take all of its newest file for the last write.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize, RecoveryMode};
use tributary_store::{Error, Result, corruption, durable};

use super::files::{Files, InUse, Seal, cut_at_damage, has_any, start_of};
use super::mark::{Mark, Position};
use super::{Log, LogWrite, Writing};
use crate::GroupId;
use crate::storage::LogState;

const STATE_KEY: &[u8] = b"state";
/// No group has this id, so it can hold what is true of the whole log.
const WHOLE_LOG: u64 = u32::MAX as u64;
const CLUSTER_KEY: &[u8] = b"cluster";
const SEAL_KEY: &[u8] = b"s";
/// No room is given back until the files take this much.
const PURGE_THRESHOLD: ReadableSize = ReadableSize::mb(256);
/// For each group in turn, the index that it is applying or 0, in eight bytes.
const APPLYING_FILE: &str = "applying";
const ASIDE_DIR: &str = "set-aside";

/// The Raft logs of all of a node's groups, in files that they share.
pub struct DiskLog {
    engine: Engine,
    dir: PathBuf,
    applying: File,
    seal: Seal,
    /// Held while the engine moves entries.
    files: Mutex<Files>,
    /// Of the append queue. Held while a batch is written and synced.
    end: Mutex<Position>,
    mark: Mark,
    /// Only a write moves it, and the first of a boot records any loss.
    twin: Option<Mark>,
    fell_short: bool,
    is_only_copy: bool,
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl DiskLog {
    /// Whether there is a log in `dir`, which opening would otherwise create.
    pub fn exists(dir: &Path) -> Result<bool> {
        has_any(dir)
    }

    /// Opens or creates a log, in a directory of its own.
    pub fn open(dir: &Path) -> Result<Self> {
        Self::open_with(dir, false)
    }

    /// If it `may_fall_short`, also opens one that has lost its last writes, and is otherwise sound.
    /// That is an old disk, which is of more use to its groups than an empty one.
    pub fn open_with(dir: &Path, may_fall_short: bool) -> Result<Self> {
        durable::private_dir(dir).map_err(io)?;
        corruption::check(dir)?;
        let mark = Mark::open(dir)?;
        let synced = mark.get()?;
        let mut files = Files::mend(dir, synced, may_fall_short)?;
        // The mark stays where it is until the next batch, which records the loss.
        let (end, fell_short) = (Mutex::new(files.end), files.end < synced);
        let mut options = File::options();
        let applying = options.read(true).write(true).create(true).open(dir.join(APPLYING_FILE));
        let applying = applying.map_err(io)?;
        let dir = dir.to_str().ok_or_else(|| Error::Io(format!("{dir:?} is not UTF-8")))?;
        let config = Config {
            dir: dir.into(),
            // Zero turns compression off: entries are short-lived, and CPU is not spare.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(32),
            purge_threshold: PURGE_THRESHOLD,
            recovery_mode: RecoveryMode::AbsoluteConsistency,
            ..Config::default()
        };
        let engine = Engine::open(config).map_err(convert)?;
        files.sync()?;
        files.note_progress(in_use(&engine))?;
        let (seal, files, twin) = (files.seal(), Mutex::new(files), None);
        let log = Self {
            engine,
            dir: dir.into(),
            applying,
            seal,
            files,
            end,
            mark,
            twin,
            fell_short,
            is_only_copy: false,
        };
        log.verify()?;
        Ok(log)
    }

    /// Cuts a log that is corrupt back to its first damage, so that it has only [fallen short](Log::fell_short).
    /// Returns whether that has left a log. It has not if the groups of that time need entries that have since been discarded.
    pub fn salvage(dir: &Path) -> Result<bool> {
        let read_first_entries = |log: DiskLog| {
            log.groups().into_iter().try_for_each(|group| {
                let Some(last) = log.last_index(group) else { return Ok(()) };
                let first = last.min(LogState::read(&log, group)?.base.index + 1);
                log.read(group, first..first + 1, 0).map(drop)
            })
        };
        unless_gone(fs::remove_file(dir.join(corruption::NOTE)))?;
        cut_at_damage(dir)?;
        match Self::open_with(dir, true).and_then(read_first_entries) {
            Err(Error::Corrupt(_)) => Ok(false),
            read => read.map(|()| true),
        }
    }

    /// For a new log, in the place of one that has gone with all its writes.
    pub fn replacing_a_lost_one(mut self) -> Self {
        self.fell_short = true;
        self
    }

    /// No peer could show that this log has fallen short, so every write waits for its mark to be synced too.
    pub fn being_the_only_copy(mut self) -> Self {
        self.is_only_copy = true;
        self
    }

    /// Keeps a twin of its mark in `dir`. An older copy of the log that was last marked there, or a
    /// blank one in its place, has [fallen short](Log::fell_short).
    pub fn marked_also_in(mut self, dir: &Path) -> Result<Self> {
        let twin = Mark::open_twin(dir, self.seal)?;
        let is_replaced = self.groups().is_empty() && twin.is_used()?;
        self.fell_short |= is_replaced || *self.end.get_mut() < twin.get()?;
        self.twin = Some(twin);
        Ok(self)
    }

    /// Makes the knowledge of how far the log is synced outlive a power cut. It may block.
    pub fn sync_mark(&self) -> Result<()> {
        self.twin.iter().chain([&self.mark]).try_for_each(Mark::sync_if_moved)
    }

    /// The engine has checked its index, but not the entries that it points to. Logs are truncated, so
    /// all of them can be read.
    fn verify(&self) -> Result<()> {
        for group in self.engine.raft_groups() {
            let held = self.engine.first_index(group).zip(self.engine.last_index(group));
            for index in held.into_iter().flat_map(|(first, last)| first..=last) {
                self.checked(self.engine.get_entry::<Entries>(group, index))?;
            }
        }
        Ok(())
    }

    fn checked<T>(&self, result: raft_engine::Result<T>) -> Result<T> {
        corruption::noting(&self.dir, result.map_err(convert))
    }

    fn write_synced(&self, writes: Vec<LogWrite>) -> Result<()> {
        let mut batch = LogBatch::default();
        for write in writes {
            let group = write.group.0.into();
            if write.clear {
                batch.add_command(group, Command::Clean);
            }
            if let Some(index) = write.discard_through {
                batch.add_command(group, Command::Compact { index: index + 1 });
            }
            batch.add_entries::<Entries>(group, &write.entries).map_err(convert)?;
            if let Some(state) = write.state {
                batch.put(group, STATE_KEY.to_vec(), state).map_err(convert)?;
            }
        }
        self.commit(batch)?;
        self.twin.as_ref().map_or(Ok(()), |twin| twin.set(*self.end.lock()))
    }

    /// Every batch ends with the seal, and is synced before the next is begun.
    fn commit(&self, mut batch: LogBatch) -> Result<()> {
        batch.put(WHOLE_LOG, SEAL_KEY.to_vec(), self.seal.to_vec()).map_err(convert)?;
        let mut end = self.end.lock();
        let written = self.engine.write(&mut batch, true).map_err(convert)?;
        // Only a write begins a new file, and it does that first.
        *end = start_of(self.engine.file_span(LogQueue::Append).1).max(*end);
        end.bytes += written as u64;
        self.mark.set(*end)?;
        if self.is_only_copy { self.mark.sync() } else { Ok(()) }
    }
}

impl Log for DiskLog {
    fn cluster(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.engine.get(WHOLE_LOG, CLUSTER_KEY)?.try_into().ok()?))
    }

    fn set_cluster(&self, id: u64) -> Result<()> {
        let mut batch = LogBatch::default();
        batch.put(WHOLE_LOG, CLUSTER_KEY.to_vec(), id.to_le_bytes().to_vec()).map_err(convert)?;
        self.commit(batch)
    }

    fn fell_short(&self) -> bool {
        self.fell_short
    }

    fn groups(&self) -> Vec<GroupId> {
        let mut groups: Vec<_> =
            self.engine.raft_groups().into_iter().map(|id| GroupId(id as u32)).collect();
        groups.retain(|&group| self.state(group).is_some());
        groups.sort_unstable();
        groups
    }

    fn state(&self, group: GroupId) -> Option<Vec<u8>> {
        self.engine.get(group.0.into(), STATE_KEY)
    }

    fn last_index(&self, group: GroupId) -> Option<u64> {
        self.engine.last_index(group.0.into())
    }

    /// The engine looks up where entries are, and then reads them with no lock. [`Log::reclaim`] may
    /// have moved them meanwhile, and deleted their file or given it to other entries. It unlists a file
    /// first, so a read counts only if none was unlisted during it. A lock would make Raft wait for a
    /// whole reclaiming, which can take seconds.
    fn read(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<Entry>> {
        let (group, limit, Range { start, end }) = (group.0.into(), Some(max_bytes), indexes);
        let oldest_files = || in_use(&self.engine).map(|(oldest, _)| oldest);
        loop {
            let (before, mut entries) = (oldest_files(), Vec::new());
            let read =
                self.engine.fetch_entries_to::<Entries>(group, start, end, limit, &mut entries);
            if oldest_files() == before {
                return self.checked(read).map(|_| entries);
            }
        }
    }

    fn write(&self, writes: Vec<LogWrite>) -> Writing<'_> {
        // The engine panics if an fsync fails.
        let written = match catch_unwind(AssertUnwindSafe(|| self.write_synced(writes))) {
            Ok(written) => written,
            Err(_) => Err(Error::Io("the log could not be synced".into())),
        };
        Box::pin(std::future::ready(written))
    }

    fn reclaim(&self) -> Result<()> {
        let Some(mut files) = self.files.try_lock() else { return Ok(()) };
        if self.engine.get_used_size() as u64 > PURGE_THRESHOLD.0 {
            files.allow_deletions()?;
            self.checked(self.engine.purge_expired_files())?;
        }
        files.note_progress(in_use(&self.engine))
    }

    fn put_aside(&self, name: &str, contents: &[u8]) -> Result<()> {
        let dir = self.dir.join(ASIDE_DIR);
        durable::dir(&dir).and_then(|()| durable::replace(&dir.join(name), contents)).map_err(io)
    }

    fn aside(&self) -> Result<Vec<(String, u64)>> {
        let describe = |file: std::io::Result<fs::DirEntry>| {
            let file = file?;
            let (name, metadata) = (file.file_name().to_string_lossy().into(), file.metadata()?);
            Ok((metadata.modified()?, name, metadata.len()))
        };
        let listed = unless_gone(fs::read_dir(self.dir.join(ASIDE_DIR)))?;
        let files = listed.into_iter().flatten().map(|file| unless_gone(describe(file)));
        let mut files = files.filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
        files.sort_unstable();
        Ok(files.into_iter().map(|(_, name, bytes)| (name, bytes)).collect())
    }

    fn delete_aside(&self, name: &str) -> Result<()> {
        unless_gone(fs::remove_file(self.dir.join(ASIDE_DIR).join(name))).map(drop)
    }

    fn set_applying(&self, group: GroupId, index: Option<u64>) -> Result<()> {
        let note = index.unwrap_or(0).to_le_bytes();
        self.applying.write_all_at(&note, u64::from(group.0) * 8).map_err(io)
    }

    fn applying(&self, group: GroupId) -> Result<Option<u64>> {
        let mut note = [0; 8];
        let length = self.applying.read_at(&mut note, u64::from(group.0) * 8).map_err(io)?;
        Ok(Some(u64::from_le_bytes(note)).filter(|index| length == note.len() && *index > 0))
    }
}

fn in_use(engine: &Engine) -> InUse {
    [LogQueue::Append, LogQueue::Rewrite].map(|queue| engine.file_span(queue))
}

/// An operator may take away what has been set aside at any moment.
fn unless_gone<T>(result: std::io::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(io),
    }
}

pub(super) fn io(error: std::io::Error) -> Error {
    Error::Io(error.to_string())
}

fn convert(error: raft_engine::Error) -> Error {
    use raft_engine::Error::{Codec, Corruption, EntryCompacted, EntryNotFound, Protobuf};
    match error {
        Corruption(_) | Codec(_) | Protobuf(_) => Error::Corrupt(error.to_string()),
        // Only entries that were written, and not discarded, are ever asked for. The engine
        // ignores all files before one that is missing.
        EntryCompacted | EntryNotFound => Error::Corrupt("the log lacks an entry".into()),
        _ => Error::Io(error.to_string()),
    }
}
