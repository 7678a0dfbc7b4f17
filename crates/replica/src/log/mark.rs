//! How far the log had been synced, kept beside it, since its own end cannot say so.
//!
//! Without that, a log whose last batches are damaged, or that was cut short, looks like one that a
//! power cut tore. The mark moves after each sync, and before anything is acknowledged. Where
//! peers have the log too, it is synced only now and then, so that a write waits for one sync and not two.
//!
//! An older log brings its older mark along. So there may be a *twin* of the mark in another directory.
//!
//! Invariant: the mark is never ahead of what was synced. A power cut can only put it back.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use tributary_store::Result;

use super::disk::io;
use super::files::{Seal, checked};

const NAME: &str = "end";
const TWIN_NAME: &str = "log-end";

/// A place in the append queue.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub file: u64,
    pub bytes: u64,
}

pub struct Mark {
    file: File,
    /// Tells it from the mark of another log.
    signature: u32,
    has_moved: AtomicBool,
}

impl Mark {
    pub fn open(dir: &Path) -> Result<Mark> {
        Mark::at(&dir.join(NAME), 0)
    }

    /// The twin in `dir`, for the log that has this seal.
    pub fn open_twin(dir: &Path, seal: Seal) -> Result<Mark> {
        Mark::at(&dir.join(TWIN_NAME), crc32fast::hash(&seal))
    }

    fn at(path: &Path, signature: u32) -> Result<Mark> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(path);
        Ok(Mark { file: file.map_err(io)?, signature, has_moved: false.into() })
    }

    /// A mark that is torn, that is another log's, or that an earlier version did not leave, shows nothing.
    pub fn get(&self) -> Result<Position> {
        let mut record = [0; 20];
        let length = self.file.read_at(&mut record, 0).map_err(io)?;
        Ok(match checked(&record[..length], self.signature).map(<[u8]>::as_chunks) {
            Some(([file, bytes], _)) => {
                Position { file: u64::from_le_bytes(*file), bytes: u64::from_le_bytes(*bytes) }
            }
            _ => Position::default(),
        })
    }

    /// Whether any log has ever set it.
    pub fn is_used(&self) -> Result<bool> {
        Ok(self.file.metadata().map_err(io)?.len() > 0)
    }

    pub fn set(&self, synced: Position) -> Result<()> {
        let mut record = [synced.file, synced.bytes].map(u64::to_le_bytes).concat();
        record.extend((crc32fast::hash(&record) ^ self.signature).to_le_bytes());
        self.file.write_all_at(&record, 0).map_err(io)?;
        self.has_moved.store(true, Ordering::Release);
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.has_moved.store(false, Ordering::SeqCst);
        self.file.sync_data().map_err(io)
    }

    pub fn sync_if_moved(&self) -> Result<()> {
        if self.has_moved.load(Ordering::Acquire) { self.sync() } else { Ok(()) }
    }
}
