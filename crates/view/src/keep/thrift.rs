//! When a node has no time to make every key resident that has room, or to step every result.
//!
//! Building a circuit and letting it in costs several direct fills, and for a cheap plan so does a step. A node that
//! would spend over a fiftieth of its time so becomes *thrifty* with the caches that ask most of it. Their keys get
//! [pages](crate::page), and a circuit only if running their programs again proves dearer. The circuits that they had
//! before take no more steps, and their next readers *reassemble* them as pages.
//!
//! The accounts are charged what the other way would have cost, so thrift ends only when the load does.
//!
//! Invariant: no answer depends on any of this.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::resident::parking::Quarter;

/// A node may spend this fraction of its threads' time,
const NODES_SHARE: u32 = 50;
/// and any one cache this fraction of one thread's, whatever the others do.
const CACHES_SHARE: u32 = 1000;
/// At once, a cache may spend this fraction of what a thread may.
const CACHES_BURST: u32 = 10;
/// A step that changes nothing counts so many times, as when each insert visits every page of a cursor. Writes wait for those.
pub const IDLE_STEP: u32 = 16;
/// Work that nobody has asked for may take this fraction of the threads' time.
const SPARE_SHARE: u32 = 50;

/// How many microseconds will have been forgiven by the time that nothing is owed. Racing charges may be lost.
#[derive(Default)]
pub struct Debt(AtomicU64);

/// In microseconds.
#[derive(Clone, Copy)]
struct Terms {
    burst: u64,
    each_quarter: u64,
}

impl Terms {
    fn new(burst: Duration, each_quarter: Duration) -> Self {
        Self {
            burst: burst.as_micros().min(1 << 60) as u64,
            each_quarter: each_quarter.as_micros() as u64,
        }
    }

    /// Returns whether the burst is used up. A debt of twice that is only read, so that threads can share it.
    #[inline]
    fn charge(self, Debt(debt): &Debt, micros: u64, Quarter(now): Quarter) -> bool {
        let forgiven = u64::from(now) * self.each_quarter;
        let owed = debt.load(Relaxed).saturating_sub(forgiven);
        if micros > 0 && owed < 2 * self.burst {
            debt.store(forgiven + (owed + micros).min(2 * self.burst), Relaxed);
        }
        owed >= self.burst
    }
}

pub struct Thrift {
    debt: Debt,
    of_node: Terms,
    of_cache: Terms,
    spare: (Debt, Terms),
}

impl Thrift {
    /// Each thread may spend a `burst` at once, and a `spare_burst` on work that nobody has asked for.
    pub fn new(burst: Duration, spare_burst: Duration, threads: u32) -> Self {
        Self {
            debt: Debt::default(),
            of_node: Terms::new(
                burst.saturating_mul(threads),
                Quarter::LENGTH * threads / NODES_SHARE,
            ),
            of_cache: Terms::new(burst / CACHES_BURST, Quarter::LENGTH / CACHES_SHARE),
            spare: (
                Debt::default(),
                Terms::new(spare_burst * threads, Quarter::LENGTH * threads / SPARE_SHARE),
            ),
        }
    }

    /// Notes what a cache would take if the node were not thrifty with it, and returns whether it is.
    #[inline]
    pub fn charge(&self, cache: &Debt, time: Duration, now: Quarter) -> bool {
        let micros = time.as_micros() as u64;
        self.of_node.charge(&self.debt, micros, now) & self.of_cache.charge(cache, micros, now)
    }

    #[inline]
    pub fn applies_to(&self, cache: &Debt, now: Quarter) -> bool {
        self.charge(cache, Duration::ZERO, now)
    }

    pub fn has_spare_time(&self, now: Quarter) -> bool {
        !self.spare.1.charge(&self.spare.0, 0, now)
    }

    pub fn spend_spare_time(&self, time: Duration, now: Quarter) {
        self.spare.1.charge(&self.spare.0, time.as_micros() as u64, now);
    }

    pub fn applies_to_any(&self, now: Quarter) -> bool {
        self.of_node.charge(&self.debt, 0, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_load_makes_a_node_thrifty_and_only_with_its_busy_caches() {
        let (thrift, [busy, quiet]) =
            (Thrift::new(Duration::from_secs(1), Duration::ZERO, 2), <[Debt; 2]>::default());
        let mut quarters = (0..).map(Quarter);
        let mut after = |seconds: usize, mille: u32| {
            let charge = |now| {
                [(&busy, mille * 10), (&quiet, 5)].map(|(cache, share)| {
                    thrift.charge(cache, Quarter::LENGTH * share / 10_000, now)
                })
            };
            quarters.by_ref().take(4 * seconds).map(charge).fold([false; 2], |_, last| last)
        };
        assert_eq!(after(600, 39), [false, false]);
        assert_eq!(after(2, 900), [false, false]);
        assert_eq!(after(600, 1000), [true, false]);
        assert_eq!(after(51, 0), [false, false]);
    }
}
