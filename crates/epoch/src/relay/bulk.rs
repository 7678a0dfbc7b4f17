//! Whether frames are *bulky*: too many bytes a second for the root to send each to every node. No I/O.
//!
//! A level of relays adds four hops to every write, so a cluster does without for as long as its root can afford to.
//!
//! Invariant: the answer changes at most twice in [`CALM`], since every node then changes its parent.

use std::time::Duration;

use tokio::time::Instant;

/// The rate is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(500);
/// For how long it must stay under half the limit before the relays are given up.
const CALM: Duration = Duration::from_secs(5);

pub(super) struct Bulk {
    /// In bytes a second, as of `noted`.
    rate: f64,
    noted: Instant,
    /// When that was last over half the limit.
    busy: Instant,
}

impl Bulk {
    /// For a root that has just been elected.
    pub fn new(now: Instant) -> Bulk {
        Bulk { rate: 0.0, noted: now, busy: now }
    }

    /// Counts the `bytes` that it would take to send something to all. Returns whether frames are bulky now.
    pub fn add(&mut self, bytes: usize, (was_bulky, limit): (bool, usize), now: Instant) -> bool {
        let fading = (-(now - self.noted).div_duration_f64(MEMORY)).exp();
        (self.rate, self.noted) = (self.rate * fading + bytes as f64 / MEMORY.as_secs_f64(), now);
        if self.rate > limit as f64 / 2.0 {
            self.busy = now;
        }
        self.rate > limit as f64 || was_bulky && now < self.busy + CALM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_come_within_a_second_and_go_only_after_a_calm() {
        let (mut now, mut is_bulky) = (Instant::now(), false);
        let mut bulk = Bulk::new(now);
        let mut after = |(seconds, rate): (u32, usize)| {
            for _ in 0..100 * seconds {
                now += Duration::from_millis(10);
                is_bulky = bulk.add(rate / 100, (is_bulky, 10_000), now);
            }
            is_bulky
        };
        let steps = [(9, 9000), (1, 12_000), (9, 6000), (4, 0), (2, 4000), (9, 9000)];
        assert_eq!(steps.map(&mut after), [false, true, true, true, false, false]);
    }
}
