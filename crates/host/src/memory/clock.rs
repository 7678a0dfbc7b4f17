//! A simulated machine's own clock, which began at another time than the others' and runs at another rate.
//!
//! Invariant: it never goes back, and timers take no notice of it.

use std::time::Duration;

use tokio::time::Instant;

/// The most that a crystal is off by, in millionths. Real ones were within 32 of each other.
const MOST_DRIFT: u64 = 50;

pub(super) struct Clock {
    /// What it read then, as it is steered and as it is not.
    set: (Instant, [Duration; 2]),
    /// How much faster than the simulation's the crystal is, and how much a time daemon adds, in millionths.
    rates: [i64; 2],
}

impl Clock {
    pub fn new(random: u64) -> Clock {
        let uptime = Duration::from_micros(random >> 28);
        let drift = (random % (2 * MOST_DRIFT + 1)) as i64 - MOST_DRIFT as i64;
        Clock { set: (Instant::now(), [uptime; 2]), rates: [drift, 0] }
    }

    pub fn read(&self) -> [Duration; 2] {
        let ((then, [steered, raw]), [drift, slew]) = (self.set, self.rates);
        let nanos = then.elapsed().as_nanos() as i128;
        let at = |rate: i64| {
            Duration::from_nanos((nanos * i128::from(1_000_000 + rate) / 1_000_000) as u64)
        };
        [steered + at(drift + slew), raw + at(drift)]
    }

    pub fn set_rates(&mut self, rates: [i64; 2]) {
        *self = Clock { set: (Instant::now(), self.read()), rates };
    }
}
