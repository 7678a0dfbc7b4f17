//! Noticing that this node keeps standing still, so that it leads nothing meanwhile.
//!
//! A node that is paused for most of each second is never silent for long enough to be deposed. Yet
//! each step of a write that it leads waits out a pause, and so do all the writes behind its locks.
//! Only the node itself can tell that from a slow network, by how late its own ticks come.
//!
//! A tick shows only the part of a pause that follows it, and pauses of about a period can pass unseen
//! for a second or more. So after one late tick, the node *glances* at the clock in between as well.
//!
//! Nothing here matters for safety.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter delay is what a busy machine's scheduler does.
const NOISE: Duration = Duration::from_millis(20);
const GLANCE_PERIOD: Duration = Duration::from_millis(20);
/// Glances would meet several times as many of a scheduler's delays as ticks do.
const GLANCE_NOISE: Duration = Duration::from_millis(40);
/// How long they go on after time was last lost.
const VIGIL: Duration = Duration::from_secs(1);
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
    /// The last tick or glance. No pause counts twice, since none counts from before this.
    last_look: Option<Instant>,
    last_loss: Option<Instant>,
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
            last_look: None,
            last_loss: None,
            debt: Duration::ZERO,
            steady_from: None,
        }
    }

    /// Takes a tick that was due a period after the last. Returns whether the node is stalling.
    pub fn tick(&mut self, now: Instant) -> bool {
        let due = self.last_tick.replace(now).map_or(now, |last| last + self.period);
        // The glance that this tick has come before would have seen more.
        let lost =
            self.lost(Some(due), NOISE, now).max(self.lost(self.next_glance(), GLANCE_NOISE, now));
        self.account(lost, self.period / FORGIVEN, now)
    }

    /// When a glance is due, if any is.
    pub fn next_glance(&self) -> Option<Instant> {
        let next = self.last_look? + GLANCE_PERIOD;
        (next < self.last_loss? + VIGIL).then_some(next)
    }

    /// Returns whether the node is stalling.
    pub fn glance(&mut self, now: Instant) -> bool {
        self.account(self.lost(self.next_glance(), GLANCE_NOISE, now), Duration::ZERO, now)
    }

    fn lost(&self, due: Option<Instant>, noise: Duration, now: Instant) -> Duration {
        let late = due.map_or(Duration::ZERO, |due| now - due.max(self.last_look.unwrap_or(due)));
        late.saturating_sub(noise + self.leeway).min(LONGEST)
    }

    fn account(&mut self, lost: Duration, forgiven: Duration, now: Instant) -> bool {
        self.last_look = Some(now);
        self.last_loss = if lost.is_zero() { self.last_loss } else { Some(now) };
        self.debt = (self.debt + lost).saturating_sub(forgiven);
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
            // It runs until the tick is due, and then stands still.
            let due = now + Duration::from_millis(100);
            while let Some(glance) = stalls.next_glance().filter(|glance| *glance <= due) {
                stalls.glance(glance);
            }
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

    #[test]
    fn pauses_that_end_soon_after_each_tick_is_due_are_seen_whole() {
        let (mut stalls, mut now) = (Stalls::new(Duration::from_millis(100)), Instant::now());
        stalls.tick(now);
        let stand_still = |_| {
            now += Duration::from_millis(130);
            stalls.tick(now)
        };
        assert!((0..5).any(stand_still));
    }
}
