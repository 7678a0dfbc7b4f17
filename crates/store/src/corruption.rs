//! Remembers that a directory was found corrupt.
//!
//! The store and the log check a block only when they read it. Without a note, a damaged directory
//! would open again, and fail again.

use std::path::Path;
use std::time::Duration;

use crate::waiting::unless_refused;
use crate::{Error, Result};

const NOTE: &str = "CORRUPT";

/// How long opening spends reading just to find damage. A replica that votes on the strength of
/// what it cannot read leaves its group a copy short, but a large disk must not delay a restart.
pub const VERIFY_FOR: Duration = Duration::from_millis(250);

/// Fails if a note has been left in `dir`.
pub fn check(dir: &Path) -> Result<()> {
    std::fs::read_to_string(dir.join(NOTE)).map_or(Ok(()), |reason| Err(Error::Corrupt(reason)))
}

/// Leaves a note in `dir` if `result` says that it is corrupt.
pub fn noting<T>(dir: &Path, result: std::result::Result<T, impl Into<Error>>) -> Result<T> {
    // A read that was refused says nothing of the disk, however it failed.
    unless_refused(result.map_err(Into::into)).inspect_err(|error| {
        if let Error::Corrupt(reason) = error {
            _ = std::fs::write(dir.join(NOTE), reason);
        }
    })
}
