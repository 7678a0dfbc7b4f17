//! Remembers that a directory was found corrupt.
//!
//! The store and the log check a block only when they read it. Without a note, a damaged directory
//! would open again, and fail again.

use std::path::Path;
use std::time::{Duration, Instant};

use crate::waiting::unless_refused;
use crate::{Error, Result, durable};

/// The name of the note.
pub const NOTE: &str = "CORRUPT";

/// How much opening reads just to find damage. A replica that votes on the strength of what it
/// cannot read leaves its group a copy short, but a large disk must not delay a restart: the rest is read
/// [in the background](crate::Store::is_verified). It goes by
/// bytes, so that a busy machine checks as much as an idle one, and by time only on a slow disk.
const OPENING: (usize, Duration) = (256 << 20, Duration::from_secs(3));
/// What finding an item costs, as so many more bytes.
const ITEM_BYTES: usize = 64;

/// What is left for one look for damage.
pub struct Inspection {
    bytes: usize,
    until: Instant,
}

impl Inspection {
    /// A brief look, which does not hold up a node's start for long.
    pub fn at_opening() -> Self {
        Self { bytes: OPENING.0, until: Instant::now() + OPENING.1 }
    }

    /// As much as can be read in this time.
    pub fn lasting(time: Duration) -> Self {
        Self { bytes: usize::MAX, until: Instant::now() + time }
    }

    /// Counts an item that has been read, and says whether to read another.
    pub fn goes_on_after(&mut self, bytes: usize) -> bool {
        self.bytes = self.bytes.saturating_sub(ITEM_BYTES + bytes);
        self.bytes > 0 && Instant::now() < self.until
    }
}

/// Fails if a note has been left in `dir`.
pub fn check(dir: &Path) -> Result<()> {
    std::fs::read_to_string(dir.join(NOTE)).map_or(Ok(()), |reason| Err(Error::Corrupt(reason)))
}

/// Leaves one.
pub fn note(dir: &Path, reason: &str) -> std::io::Result<()> {
    std::fs::write(dir.join(NOTE), reason).and_then(|()| durable::sync(dir))
}

/// Leaves a note in `dir` if `result` says that it is corrupt.
pub fn noting<T>(dir: &Path, result: std::result::Result<T, impl Into<Error>>) -> Result<T> {
    // A read that was refused says nothing of the disk, however it failed.
    unless_refused(result.map_err(Into::into)).inspect_err(|error| {
        if let Error::Corrupt(reason) = error {
            _ = note(dir, reason);
        }
    })
}
