//! Noticing that this node keeps standing still, so that it leads nothing meanwhile.
//!
//! A node that is paused for most of each second is never silent for long enough to be deposed. Yet
//! each step of a write that it leads waits out a pause, and so do all the writes behind its locks.
//! Only the node itself can tell that from a slow network, by how late its own ticks come.
//!
//! Nothing here matters for safety.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter delay is what a busy machine's scheduler does.
const NOISE: Duration = Duration::from_millis(20);
/// One pause, however long, counts as this much. It says nothing about the next.
const LONGEST: Duration = Duration::from_millis(150);
/// More than one pause can count for, so it takes several.
const TOLERATED: Duration = Duration::from_millis(200);
/// The share of its time that a node may lose for ever, as one part in this many.
const FORGIVEN: u32 = 8;
/// How long it must then run steadily. Each change of mind moves leaders.
const PROBATION: Duration = Duration::from_secs(5);

pub struct Stalls {
    period: Duration,
    /// So much more is noise too.
    pub leeway: Duration,
    last_tick: Option<Instant>,
    /// The time lost, less what has been forgiven since.
    debt: Duration,
    steady_from: Option<Instant>,
}

impl Stalls {
    pub fn new(period: Duration) -> Self {
        Self {
            period,
            leeway: Duration::ZERO,
            last_tick: None,
            debt: Duration::ZERO,
            steady_from: None,
        }
    }

    /// Takes a tick that was due a period after the last. Returns whether the node is stalling.
    pub fn tick(&mut self, now: Instant) -> bool {
        let gap = self.last_tick.replace(now).map_or(Duration::ZERO, |last| now - last);
        let lost = gap.saturating_sub(self.period + NOISE + self.leeway).min(LONGEST);
        self.debt = (self.debt + lost).saturating_sub(self.period / FORGIVEN);
        if self.debt > TOLERATED {
            (self.debt, self.steady_from) = (TOLERATED, Some(now + PROBATION));
        }
        self.steady_from.is_some_and(|steady| now < steady)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdicts(gaps: impl IntoIterator<Item = u64>) -> Vec<bool> {
        let (mut stalls, mut now) = (Stalls::new(Duration::from_millis(100)), Instant::now());
        stalls.tick(now);
        let tick = |gap| {
            now += Duration::from_millis(gap);
            stalls.tick(now)
        };
        gaps.into_iter().map(tick).collect()
    }

    #[test]
    fn only_repeated_pauses_count_and_they_are_forgotten() {
        assert!(!verdicts([60_000, 100, 130, 130, 130]).contains(&true));
        assert_eq!(verdicts([300, 100, 300]), [false, false, true]);
        assert_eq!(verdicts([300, 300].into_iter().chain([100; 50])).last(), Some(&false));
    }
}
