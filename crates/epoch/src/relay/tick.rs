//! Whether the cluster has a [`Tick`], and when that comes. The root decides, and others follow their parents.
//!
//! The cluster is *busy* while clients' writes overlap on their way to an epoch. A rate could not tell one
//! quick client, whom a tick would only slow down, from many. Only the root sees all the writes: in a large
//! cluster each node's own share may look like a lone client's.
//!
//! Invariant: a node's tick is its parent's, as far as the parent has guessed the link's delay. No clocks are compared.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_host::Tick;

/// A write's company is averaged over about this many writes.
const MEMORY: u32 = 16;
/// So that one burst does not make a lone client look like many for long.
const MOST_COUNTED: u32 = 4;
/// With more company than this on average, the cluster is busy.
const THICK: f32 = 1.0 / 3.0;
/// The period is not doubled beyond this, so that a write still shows well within a second.
const LONGEST_PERIOD: Duration = Duration::from_millis(80);
/// One message moves a tick earlier, or later, by at most one part in so many of its period. Any may
/// have been held up, so the prompt ones count for more.
const STEPS: (u32, u32) = (32, 128);

/// A tick as it is told to another node, in microseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Phase {
    period: u32,
    /// From the sender's last tick until this should arrive.
    since: u32,
}

impl Phase {
    pub(super) fn of(tick: Tick, arrival: Instant) -> Phase {
        let micros = |time: Duration| time.as_micros() as u32;
        Phase { period: micros(tick.period), since: micros(arrival - tick.last(arrival)) }
    }
}

/// Doubles a period while the nodes' usual `lateness` is over half of it.
pub(super) fn stretch(mut period: Duration, lateness: Duration) -> Duration {
    while !period.is_zero() && lateness > period / 2 && 2 * period <= LONGEST_PERIOD {
        period *= 2;
    }
    period
}

#[derive(Default)]
pub(super) struct Metronome {
    tick: Option<Tick>,
    /// At the root: how many writes are waiting for an epoch.
    waiting: u32,
    /// A moving average of how many each write found.
    company: f32,
    /// Whether any has come since the last heartbeat.
    is_in_use: bool,
}

impl Metronome {
    pub fn tick(&self) -> Option<Tick> {
        self.tick
    }

    /// For the root, when a report brings some writes.
    pub fn count(&mut self, writes: u8) {
        self.is_in_use |= writes > 0;
        for _ in 0..MEMORY.min(writes.into()) {
            self.company += (self.waiting as f32 - self.company) / MEMORY as f32;
            self.waiting = MOST_COUNTED.min(self.waiting + 1);
        }
    }

    /// For the root, with each epoch.
    pub fn conduct(&mut self, period: Duration, now: Instant) {
        let at = self.tick.map_or(now, |tick| tick.last(now));
        self.tick = (self.company > THICK && !period.is_zero()).then_some(Tick { at, period });
        self.waiting = 0;
    }

    /// For the root. After a whole heartbeat without writes, the next is a lone one.
    pub fn heartbeat(&mut self) {
        if !std::mem::take(&mut self.is_in_use) {
            *self = Metronome::default();
        }
    }

    /// Takes the word of a parent, which has just arrived.
    pub fn follow(&mut self, phase: Option<Phase>, now: Instant) {
        let time = |micros: u32| Duration::from_micros(micros.into());
        let phase = phase.filter(|it| it.since < it.period);
        self.tick = phase.map(|Phase { period, since }| {
            let theirs = Tick { at: now + time(period - since), period: time(period) };
            self.tick.filter(|it| it.period == theirs.period).map_or(theirs, |it| nudge(it, theirs))
        });
    }
}

fn nudge(Tick { at, period }: Tick, theirs: Tick) -> Tick {
    let sooner = at - theirs.last(at);
    let at = match sooner < period / 2 {
        true => at - sooner.min(period / STEPS.0),
        false => at + (period - sooner).min(period / STEPS.1),
    };
    Tick { at, period }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn one_client_is_no_crowd_however_quick() {
        let mut root = Metronome::default();
        let mut is_busy_after = |writes| {
            root.count(writes);
            root.conduct(8 * MS, Instant::now());
            root.tick().is_some()
        };
        assert!((0..50).all(|_| !is_busy_after(1)));
        assert!(is_busy_after(20));
        assert!((0..50).any(|_| !is_busy_after(1)));
    }

    #[test]
    fn a_child_finds_its_parents_tick_though_messages_are_held_up() {
        let parent = Tick { at: Instant::now(), period: 8 * MS };
        let mut child = Metronome::default();
        for (turn, delay) in (0..200).zip([3, 0, 0, 1, 0, 13, 0, 0, 2, 0].into_iter().cycle()) {
            let sent = parent.at + 3 * MS * turn;
            child.follow(Some(Phase::of(parent, sent)), sent + delay * MS);
            let error =
                (child.tick().unwrap().next(parent.at + 7 * MS) - parent.at).abs_diff(8 * MS);
            assert!(turn < 40 || error <= MS / 4, "{error:?} at {turn}");
        }
    }

    #[test]
    fn late_nodes_double_the_period_up_to_a_limit() {
        let stretched = [0, 10, 11, 21, 250].map(|late| stretch(20 * MS, late * MS).as_millis());
        assert_eq!(stretched, [20, 20, 40, 80, 80]);
    }
}
