//! The last epoch that touched each bucket of keys, which proves most keys untouched without a lock.
//!
//! Keys that share a bucket only cost each other a search of the timeline. So that few do, the table
//! has about eight buckets for each that a second's writes touch. It stays small while writes are
//! few, since every lookup reads it.
//!
//! Invariant: under any size that a reader can see, a key's bucket is no earlier than its last touch
//! through the epoch that the reader saw first. A frame is noted here before its epoch is published
//! with release ordering, and a size is published after the buckets that it brings.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_schema::{KeyHash, SourceId};

use crate::ids::mix;
use crate::{Epoch, Frame};

/// Buckets are allocated this many at a time, and kept, since readers take no lock.
const SEGMENT: usize = 1 << 15;
/// Slots for notices that name a whole source. Sources that share one only cost each other a
/// search.
const SOURCES: usize = 1 << 8;
/// The table is sized by this long a stretch of writes. Few lookups reach further back.
const WINDOW: Duration = Duration::from_secs(1);
/// So about one untouched key in this many is searched for in vain.
const BUCKETS_FOR_EACH_TOUCHED: usize = 8;
/// It shrinks only once it is this many times too large.
const SLACK: usize = 4;

pub(crate) struct TouchTable {
    segments: Box<[OnceLock<Box<[AtomicU64]>>]>,
    /// How many buckets are in use: a power of two.
    size: AtomicUsize,
    sources: Box<[AtomicU64]>,
    /// Nothing is known of the frames up to this epoch.
    since: AtomicU64,
    window: Mutex<Tenure>,
}

/// How many buckets have been touched after an epoch.
struct Tenure {
    after: Epoch,
    started: Instant,
    touched: usize,
}

fn zeros(count: usize) -> Box<[AtomicU64]> {
    (0..count).map(|_| AtomicU64::new(0)).collect()
}

impl TouchTable {
    /// It takes at most about `bytes`.
    pub fn new(epoch: Epoch, bytes: usize, now: Instant) -> TouchTable {
        let segments = (bytes / size_of::<u64>() / SEGMENT).next_power_of_two();
        TouchTable {
            segments: (0..segments).map(|_| OnceLock::new()).collect(),
            size: AtomicUsize::new(SEGMENT),
            sources: zeros(SOURCES),
            since: AtomicU64::new(epoch.0),
            window: Mutex::new(Tenure { after: epoch, started: now, touched: 0 }),
        }
    }

    fn bucket(&self, at: usize) -> &AtomicU64 {
        &self.segments[at / SEGMENT].get_or_init(|| zeros(SEGMENT))[at % SEGMENT]
    }

    fn of_key(&self, source: SourceId, hash: KeyHash) -> &AtomicU64 {
        self.bucket(mix(hash.0 ^ u64::from(source.0)) as usize & (self.size.load(Acquire) - 1))
    }

    fn of_source(&self, source: SourceId) -> &AtomicU64 {
        &self.sources[source.0 as usize % SOURCES]
    }

    pub fn note(&self, frame: &Frame, now: Instant) {
        self.note_keys(frame.epoch, frame.digest.names(), now);
    }

    fn note_keys(
        &self,
        epoch: Epoch,
        keys: impl Iterator<Item = (SourceId, Option<KeyHash>)>,
        now: Instant,
    ) {
        let mut window = self.window.lock();
        keys.for_each(|(source, hash)| {
            let bucket = hash.map_or_else(|| self.of_source(source), |it| self.of_key(source, it));
            window.touched += usize::from(bucket.load(Relaxed) <= window.after.0);
            bucket.store(epoch.0, Relaxed);
        });
        if now >= window.started + WINDOW {
            self.fit(window.touched);
            *window = Tenure { after: epoch, started: now, touched: 0 };
        }
    }

    /// Doubles or halves the table. One step at a time keeps each short.
    fn fit(&self, touched: usize) {
        let (size, wanted) = (self.size.load(Relaxed), touched * BUCKETS_FOR_EACH_TOUCHED);
        if wanted > size && size < self.segments.len() * SEGMENT {
            (0..size).for_each(|at| {
                self.bucket(size + at).store(self.bucket(at).load(Relaxed), Relaxed)
            });
            self.size.store(2 * size, Release);
        } else if wanted * SLACK < size && size > SEGMENT {
            for at in 0..size / 2 {
                let [low, high] = [at, size / 2 + at].map(|at| self.bucket(at).load(Relaxed));
                self.bucket(at).store(low.max(high), Relaxed);
            }
            self.size.store(size / 2, Release);
        }
    }

    pub fn skip_to(&self, epoch: Epoch) {
        self.since.store(epoch.0, Relaxed);
    }

    /// No epoch after this one has touched the key.
    pub fn last(&self, source: SourceId, hash: KeyHash) -> Epoch {
        let cells = [self.of_key(source, hash), self.of_source(source), &self.since];
        Epoch(cells.into_iter().fold(0, |last, cell| last.max(cell.load(Relaxed))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: SourceId = SourceId(1);
    const EPOCHS_A_SECOND: u64 = 16;

    #[test]
    fn it_follows_the_rate_of_writes_and_forgets_no_touch() {
        let start = Instant::now();
        let table = TouchTable::new(Epoch(0), 8 << 20, start);
        let keys =
            |epoch: u64, count: u64| (0..count).map(move |key| KeyHash(mix(epoch << 32 | key)));
        let mut epochs = 1..;
        // The share of idle keys that seem to have been touched in the last quarter of a second.
        let mut run = |keys_a_second: u64| {
            let mut newest = 0;
            for epoch in epochs.by_ref().take(8 * EPOCHS_A_SECOND as usize) {
                let now = start + WINDOW * epoch as u32 / EPOCHS_A_SECOND as u32;
                let touched = keys(epoch, keys_a_second / EPOCHS_A_SECOND);
                table.note_keys(Epoch(epoch), touched.map(|hash| (SOURCE, Some(hash))), now);
                newest = epoch;
            }
            let is_noted = |epoch| keys(epoch, 10).all(|it| table.last(SOURCE, it).0 >= epoch);
            assert!((1..=newest).all(is_noted));
            let is_suspect =
                |hash: &KeyHash| table.last(SOURCE, *hash).0 + EPOCHS_A_SECOND / 4 > newest;
            keys(0, 10_000).filter(is_suspect).count() as f64 / 10_000.0
        };
        // A table of one segment would have 75%.
        assert!(run(180_000) < 0.06);
        assert!(run(160) < 0.01);
        assert_eq!(table.size.load(Relaxed), SEGMENT);
    }
}
