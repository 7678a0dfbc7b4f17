//! What a log's replicas leave for the next process, in a file that is only in the machine's memory.
//!
//! Each opening moves them to a file of a new name, which the log records with its first write. The file also has
//! a [`Mark`]. So a copy of the log from an earlier opening finds no file, and one from earlier in the last finds itself short.
//!
//! Invariant: keepsakes are handed on once, to a log that has all that was synced, after their process has ended.
//! To lose them costs only a proof, so any error does that.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tributary_store::Result;

use super::disk::io;
use super::files::checked;
use super::mark::{Mark, Position};
use crate::{GroupId, format};

const MEMORY: &str = "/dev/shm";
/// The mark comes first, then a length, and then the keepsakes with their checksum.
const START: usize = 32;

type All = BTreeMap<GroupId, Vec<u8>>;

pub struct Keepsakes {
    pub name: u64,
    /// It is locked for as long as the process runs.
    file: File,
    mark: Mark,
    /// `None` once the file has been given up.
    all: Mutex<Option<All>>,
}

fn path(name: u64) -> PathBuf {
    Path::new(MEMORY).join(format!("tributary-{name:016x}"))
}

/// Deletes the file of this name, unless it is in use, and returns what it has for a log that ends at `end`.
fn take(name: u64, end: Position, owner: u32) -> Option<All> {
    let (mut file, mut bytes) = (File::open(path(name)).ok()?, Vec::new());
    file.metadata().ok().filter(|it| it.uid() == owner)?;
    file.try_lock().ok()?;
    fs::remove_file(path(name)).ok()?;
    file.read_to_end(&mut bytes).ok()?;
    Mark::in_file(file).get().ok().filter(|it| Position::default() < *it && *it <= end)?;
    let (length, rest) = bytes.get(START..)?.split_first_chunk()?;
    format::decode(checked(rest.get(..u32::from_le_bytes(*length) as usize)?, 0)?).ok()
}

impl Keepsakes {
    /// For a log that ends at `end`, and whose last file was called `earlier`.
    pub fn open(earlier: Option<u64>, end: Position) -> Result<Self> {
        let (name, mut options) = (rand::random(), File::options());
        let file = options.read(true).write(true).create_new(true).mode(0o600).open(path(name));
        let file = file.and_then(|it| it.lock().map(|()| it)).map_err(io)?;
        let (mark, owner) =
            (Mark::in_file(file.try_clone().map_err(io)?), file.metadata().map_err(io)?.uid());
        let this = Self { name, file, mark, all: Mutex::new(Some(All::new())) };
        this.mark.set(end)?;
        this.edit(|all| {
            all.extend(earlier.and_then(|name| take(name, end, owner)).unwrap_or_default())
        });
        Ok(this)
    }

    /// After each sync, and before anything is acknowledged. It needs no new room.
    pub fn note_synced(&self, end: Position) -> Result<()> {
        self.mark.set(end)
    }

    pub fn get(&self, group: GroupId) -> Option<Vec<u8>> {
        self.all.lock().as_ref()?.get(&group).cloned()
    }

    pub fn set(&self, group: GroupId, keepsake: Option<Vec<u8>>) {
        self.edit(|all| match keepsake {
            Some(keepsake) => _ = all.insert(group, keepsake),
            None => _ = all.remove(&group),
        });
    }

    fn edit(&self, edit: impl FnOnce(&mut All)) {
        let mut all = self.all.lock();
        let Some(kept) = &mut *all else { return };
        edit(kept);
        let mut record = format::encode(kept);
        record.extend(crc32fast::hash(&record).to_le_bytes());
        let record = [&(record.len() as u32).to_le_bytes()[..], &record].concat();
        if let Err(error) = self.file.write_all_at(&record, START as u64) {
            tracing::warn!(%error, "cannot write to {MEMORY}; the next start will need every peer");
            self.file.set_len(START as u64).expect("a file in memory can always shrink");
            *all = None;
        }
    }
}
