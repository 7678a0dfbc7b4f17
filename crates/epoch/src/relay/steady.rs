//! The sequencer's clock, as told by the promptest of its recent pulses.
//!
//! A pulse is late by as long as it waited in a link, or in the socket of a node that was paused. So
//! the last one may understate the time by that much, just when a write has waited as long. This
//! node's own clock has run on meanwhile, and an earlier pulse then gives the better reading.
//!
//! Invariant: apart from drift, a reading is never ahead of the clock of the sequencer's term.

use std::time::Duration;

use tokio::time::Instant;

use crate::ClusterTime;

/// A pulse counts for one to two times this long, and longer if no other comes. That bounds drift.
const WINDOW: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Reading {
    time: ClusterTime,
    at: Instant,
}

impl Reading {
    fn by(self, now: Instant) -> ClusterTime {
        self.time + (now - self.at)
    }
}

pub(super) struct SteadyClock {
    pub term: u64,
    /// When the current window began.
    since: Instant,
    /// The promptest pulses of that and of the one before.
    current: Reading,
    previous: Reading,
}

impl SteadyClock {
    pub fn new(term: u64, time: ClusterTime, now: Instant) -> Self {
        let reading = Reading { time, at: now };
        Self { term, since: now, current: reading, previous: reading }
    }

    pub fn hear(&mut self, term: u64, time: ClusterTime, now: Instant) {
        let reading = Reading { time, at: now };
        if term != self.term {
            // A new leader's clock may start behind the last one's.
            *self = Self::new(term, time, now);
        } else if now >= self.since + WINDOW {
            (self.since, self.previous, self.current) = (now, self.current, reading);
        } else if time > self.current.by(now) {
            self.current = reading;
        }
    }

    pub fn read(&self, now: Instant) -> ClusterTime {
        self.current.by(now).max(self.previous.by(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pulses_that_waited_out_a_pause_do_not_set_it_back() {
        let start = Instant::now();
        let woken = start + 3 * WINDOW;
        let mut clock = SteadyClock::new(1, ClusterTime(0), start);
        for stale in [100, 200, 300] {
            clock.hear(1, ClusterTime(stale), woken);
            assert_eq!(clock.read(woken), ClusterTime(0) + 3 * WINDOW);
        }
        clock.hear(2, ClusterTime(400), woken);
        assert_eq!(clock.read(woken), ClusterTime(400));
    }
}
