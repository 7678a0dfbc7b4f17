//! Memory that a cache lets the store beneath it have.
//!
//! What finds a cold key takes a two-hundredth of the data's size. So where the data is many times the memory, a byte of
//! that saves more than a byte of cached rows does.
//!
//! Invariant: the cache does without what has been taken. The store gives back within seconds what is no longer offered.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Both amounts are in bytes.
#[derive(Default)]
pub struct Spare {
    offered: AtomicUsize,
    taken: AtomicUsize,
}

impl Spare {
    pub(crate) fn offer(&self, bytes: usize) {
        self.offered.store(bytes, Relaxed);
    }

    pub(crate) fn offered(&self) -> usize {
        self.offered.load(Relaxed)
    }

    pub(crate) fn take(&self, bytes: usize) {
        self.taken.store(bytes, Relaxed);
    }

    pub(crate) fn taken(&self) -> usize {
        self.taken.load(Relaxed)
    }
}
