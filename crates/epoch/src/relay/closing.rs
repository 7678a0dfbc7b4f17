//! When the root of a large cluster closes each tick: at the point of the period where that has lately kept reports least.
//!
//! Reports come from many machines, perhaps by relays, so their burst can end at any point, even after the next tick has begun. And some
//! leader of many is always late. So the root does not look for the end. It counts where in the period reports come.
//!
//! Invariant: no report is kept for longer than a period, or one and a half while the closing moves.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Tick;

/// A period is counted in so many parts.
const SLOTS: usize = 32;
/// What is left of a count after each tick that has reports.
const FADING: f32 = 15.0 / 16.0;

#[derive(Default)]
pub(super) struct Closing {
    /// How many reports have come in each part of the period.
    counts: [f32; SLOTS],
    period: Duration,
    /// The latest closing.
    due: Option<Instant>,
}

impl Closing {
    /// Counts a report, and returns when its epoch should be made.
    pub fn add(&mut self, tick: Tick, now: Instant) -> Instant {
        if std::mem::replace(&mut self.period, tick.period) != tick.period {
            self.counts = Default::default();
        }
        let (began, part) = (tick.last(now), tick.period / SLOTS as u32);
        let slot = ((now - began).div_duration_f32(part) as usize).min(SLOTS - 1);
        self.counts[slot] += 1.0;
        if let Some(due) = self.due.filter(|due| now <= *due) {
            return due;
        }
        self.counts.iter_mut().for_each(|count| *count *= FADING);
        let best = (0..SLOTS).min_by(|a, b| self.cost(*a).total_cmp(&self.cost(*b)));
        let ahead = (best.unwrap_or(slot) + SLOTS - slot) % SLOTS;
        let due = began + part * (slot + ahead + 1) as u32;
        // A closing that moves on by a little must not make a second epoch of the same tick.
        let is_again = self.due.is_some_and(|last| due < last + tick.period / 2);
        *self.due.insert(if is_again { due + tick.period } else { due })
    }

    /// Of closing at the end of this slot. Waits are squared, since a few that miss by a period make the slowest writes.
    fn cost(&self, closing: usize) -> f32 {
        let wait = |slot: usize| ((closing + SLOTS - slot) % SLOTS) as f32;
        self.counts.iter().enumerate().map(|(slot, count)| count * wait(slot).powi(2)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Each burst lasts 2 ms, and in every other tick one more report comes at any time.
    #[test]
    fn the_closing_follows_a_burst_wherever_it_ends_and_ignores_stragglers() {
        for start in [1, 4, 7, 9, 13] {
            let (tick, mut closing) =
                (Tick { at: Instant::now(), period: 10 * MS }, Closing::default());
            for turn in 0..100 {
                let first = tick.at + turn * tick.period + start * MS;
                let dues =
                    Vec::from_iter((0..=40).map(|at| closing.add(tick, first + at * MS / 20)));
                assert!(
                    turn < 5 || dues[4..].iter().all(|due| *due <= first + 3 * MS),
                    "{start}, {turn}"
                );
                if turn % 2 == 0 {
                    let late = first + (3 + turn * 3 % 7) * MS;
                    assert!(closing.add(tick, late) <= late + tick.period * 3 / 2);
                }
            }
        }
    }
}
