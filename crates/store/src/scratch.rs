//! Room on the store's disk for what is too large for memory, and of no use after a restart.
//!
//! Invariant: it has no name, so it is gone once it is dropped or its process ends.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

use crate::{Error, Result};

/// Bytes that are only added to. Each call may block.
pub trait Scratch: Send + Sync {
    fn append(&self, bytes: &[u8]) -> Result<()>;

    /// Fills `into` with bytes that have been appended, from the position `at` on.
    fn read(&self, at: u64, into: &mut [u8]) -> Result<()>;
}

impl Scratch for File {
    fn append(&self, bytes: &[u8]) -> Result<()> {
        Write::write_all(&mut &*self, bytes).map_err(|error| Error::Io(error.to_string()))
    }

    fn read(&self, at: u64, into: &mut [u8]) -> Result<()> {
        self.read_exact_at(into, at).map_err(|error| Error::Io(error.to_string()))
    }
}

impl Scratch for Mutex<Vec<u8>> {
    fn append(&self, bytes: &[u8]) -> Result<()> {
        self.lock().extend_from_slice(bytes);
        Ok(())
    }

    fn read(&self, at: u64, into: &mut [u8]) -> Result<()> {
        into.copy_from_slice(&self.lock()[at as usize..][..into.len()]);
        Ok(())
    }
}
