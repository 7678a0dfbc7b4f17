//! Which queries PostgreSQL has lately answered, values and all, and how long it took.
//!
//! A fill costs PostgreSQL more than its query does, so only a query that comes a second time is filled.
//!
//! Invariant: it takes a fixed room. A query that is forgotten or mistaken for another costs only time.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The part of a slot that holds microseconds. The rest is from a hash.
const TIME: u64 = (1 << 24) - 1;

/// No round trip is quicker.
const LEAST: Duration = Duration::from_micros(10);

pub struct Sightings {
    /// Most nodes never need them.
    slots: OnceLock<Box<[AtomicU64]>>,
    count: usize,
}

impl Sightings {
    pub fn new(room: usize) -> Sightings {
        Sightings { slots: OnceLock::new(), count: (room / 8).clamp(1, TIME as usize) }
    }

    pub fn bytes(&self) -> usize {
        self.slots.get().map_or(0, |slots| size_of_val(&**slots))
    }

    /// Its time at most doubles, since each hit is credited that, and one call may only have been held up.
    pub fn note(&self, hash: u64, took: Duration) {
        let took = self.time_of(hash).map_or(took, |last| took.min(2 * last.max(LEAST)));
        let slots = self.slots.get_or_init(|| (0..self.count).map(|_| 0.into()).collect());
        slots[hash as usize % self.count]
            .store(hash & !TIME | TIME.min(took.as_micros() as u64), Relaxed);
    }

    pub fn time_of(&self, hash: u64) -> Option<Duration> {
        let slot = self.slots.get()?[hash as usize % self.count].load(Relaxed);
        ((slot ^ hash) & !TIME == 0).then(|| Duration::from_micros(slot & TIME))
    }

    pub fn forget(&self, hash: u64) {
        self.slots.get().inspect(|slots| slots[hash as usize % self.count].store(0, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_call_hardly_counts_but_a_query_that_stays_slow_does() {
        let (sightings, hash, millis) = (Sightings::new(64), u64::MAX, Duration::from_millis);
        let times = [1, 50, 1, 50, 50, 50, 50, 50, 50].map(|took| {
            sightings.note(hash, millis(took));
            sightings.time_of(hash).map_or(0, |it| it.as_millis())
        });
        assert_eq!(times, [1, 2, 1, 2, 4, 8, 16, 32, 50]);
    }
}
