//! What one cache's pages have in common: their counts, and whether they have all been evicted.
//!
//! Invariant: a shelf that has been cleared stays so, and none of its pages is read again.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arc_swap::ArcSwapOption;
use tributary_schema::Cache;

use crate::cache::published::Published;
use crate::circuit::resident::log_residency;

pub struct Shelf {
    cache: Arc<Cache>,
    is_cleared: AtomicBool,
    counts: Box<Counts>,
}

/// Apart from what hits read.
#[derive(Default)]
#[repr(align(64))]
struct Counts {
    pages: AtomicUsize,
    bytes: AtomicUsize,
}

impl Shelf {
    #[inline]
    pub(super) fn is_cleared(&self) -> bool {
        self.is_cleared.load(SeqCst)
    }

    #[inline]
    pub(super) fn is_of(&self, cache: &Published) -> bool {
        Arc::ptr_eq(&self.cache, &cache.definition) && !self.is_cleared()
    }

    pub(super) fn add(&self, args: &[u8], size: usize) {
        self.counts.pages.fetch_add(1, Relaxed);
        self.resize(0, size);
        log_residency(&self.cache, args, "came");
    }

    pub(super) fn remove(&self, args: &[u8], size: usize) {
        self.counts.pages.fetch_sub(1, Relaxed);
        self.resize(size, 0);
        log_residency(&self.cache, args, "went");
    }

    pub(super) fn resize(&self, old: usize, new: usize) {
        self.counts.bytes.fetch_add(new.wrapping_sub(old), Relaxed);
    }
}

/// A cache's shelf, which is replaced when it is cleared.
pub struct Shelves {
    cache: Arc<Cache>,
    current: ArcSwapOption<Shelf>,
    was_used: AtomicBool,
}

impl Shelves {
    pub fn new(cache: Arc<Cache>) -> Self {
        Self { cache, current: ArcSwapOption::empty(), was_used: false.into() }
    }

    /// If not, its reads need not look for a page.
    #[inline]
    pub fn was_used(&self) -> bool {
        self.was_used.load(Relaxed)
    }

    pub(super) fn current(&self) -> Arc<Shelf> {
        loop {
            if let Some(shelf) = self.current.load_full() {
                return shelf;
            }
            self.was_used.store(true, Relaxed);
            let (cache, (is_cleared, counts)) = (self.cache.clone(), Default::default());
            let new = Some(Arc::new(Shelf { cache, is_cleared, counts }));
            self.current.compare_and_swap(&None::<Arc<Shelf>>, new);
        }
    }

    /// Returns how many pages it had.
    pub(super) fn clear(&self) -> usize {
        let shelf = self.current.swap(None).inspect(|it| it.is_cleared.store(true, SeqCst));
        shelf.map_or(0, |it| it.counts.pages.load(Relaxed))
    }

    /// How many pages it has, and their bytes.
    pub fn totals(&self) -> [usize; 2] {
        let of = |it: &Arc<Shelf>| [&it.counts.pages, &it.counts.bytes].map(|it| it.load(Relaxed));
        self.current.load().as_ref().map_or([0; 2], of)
    }
}
