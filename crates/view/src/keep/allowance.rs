//! Time that may be spent at once, and that comes back as a fiftieth of the time that passes.
//!
//! There is one for each kind of work that a node could do without: building and stepping circuits where pages
//! would do, holding up a write for results that are being read, and catching up those that nobody reads.
//!
//! Invariant: no answer depends on any of this, so racing charges may be lost.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::circuit::resident::parking::Quarter;

const SHARE: u32 = 50;

/// All in microseconds.
pub struct Allowance {
    /// How much will have come back by the time that nothing is owed.
    debt: AtomicU64,
    burst: u64,
    each_quarter: u64,
}

impl Allowance {
    /// So many `threads` may each spend a `burst` at once.
    pub fn new(burst: Duration, threads: usize) -> Self {
        let of_all = |each: Duration| (each.as_micros() * threads as u128).min(1 << 60) as u64;
        Self { debt: 0.into(), burst: of_all(burst), each_quarter: of_all(Quarter::LENGTH / SHARE) }
    }

    #[inline]
    pub fn left(&self, now: Quarter) -> Duration {
        self.spend(Duration::ZERO, now)
    }

    /// Returns what was left before. A debt of twice the burst is only read, so that threads can share it.
    #[inline]
    pub fn spend(&self, time: Duration, Quarter(now): Quarter) -> Duration {
        let (back, most) = (u64::from(now) * self.each_quarter, 2 * self.burst);
        let owed = self.debt.load(Relaxed).saturating_sub(back);
        if !time.is_zero() && owed < most {
            self.debt.store(back + most.min(owed + time.as_micros() as u64), Relaxed);
        }
        Duration::from_micros(self.burst.saturating_sub(owed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_load_uses_it_up_and_only_for_as_long_as_it_lasts() {
        let (allowance, mut quarters) =
            (Allowance::new(Duration::from_secs(1), 2), (0..).map(Quarter));
        let mut is_spent_after = |(seconds, mille): (usize, u32)| {
            let spend = |now| allowance.spend(Quarter::LENGTH * mille / 1000, now).is_zero();
            quarters.by_ref().take(4 * seconds).map(spend).fold(false, |_, last| last)
        };
        let loads = [(600, 39), (2, 900), (600, 1000), (51, 0)];
        assert_eq!(loads.map(&mut is_spent_after), [false, false, true, false]);
    }
}
