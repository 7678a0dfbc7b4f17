//! How much shorter than its longest the tick is. It saves CPU, which is worth a wait only while CPU is scarce.
//!
//! Each write waits for about a period. Each request also queues at its node, for a time that goes as `1 / idle`,
//! and ticks take a share of that node's time that goes as `1 / period`. The sum of all those waits is least where
//!
//! ```text
//! period ∝ √(Σ requests / idle²  /  Σ writes)
//! ```
//!
//! So a cluster that mostly reads keeps its longest tick unless it is half idle, and one that mostly writes spends
//! nearly all its spare time on answering sooner. journal/tempo.md has the measurements.
//!
//! Invariant: the period is never longer than the configured one, and is that while any node has no idle time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::Traffic;

/// The constant of that proportion: idle nodes that only write would tick this many times as often.
const KEENNESS: f32 = 20.0;
/// Waiting for the peers' entries and the leaders' reports takes about this long, so a shorter tick is worse than none.
const SHORTEST: Duration = Duration::from_millis(3);
/// Ticks use up the idle time that called for them, so each heartbeat goes only this share of the way.
const DAMPING: f32 = 0.25;

/// The traffic of some nodes, in a form that adds up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Strain {
    writes: f32,
    /// Each read, weighed by the [`crowding`] of its node.
    reads: f32,
    /// That of the busiest node, since a write waits for them all.
    crowding: f32,
    /// The longest queueing or backlog of any node, in microseconds. It sets the pace of background work, and not the tick.
    queueing: u32,
    has_clients: bool,
}

fn crowding(idle: f32) -> f32 {
    idle.clamp(1e-3, 1.0).powi(-2)
}

impl Strain {
    pub fn of(Traffic { reads, writes, idle, queueing, backlog }: Traffic) -> Strain {
        let has_clients = queueing.is_some();
        let queueing = backlog.max(queueing.unwrap_or_default()).as_micros() as u32;
        Strain {
            writes,
            reads: reads * crowding(idle),
            crowding: crowding(idle),
            queueing,
            has_clients,
        }
    }

    pub fn merge(&mut self, other: Strain) {
        self.writes += other.writes;
        self.reads += other.reads;
        self.crowding = self.crowding.max(other.crowding);
        self.queueing = self.queueing.max(other.queueing);
        self.has_clients |= other.has_clients;
    }

    /// `None` if no client could be waiting in it.
    pub fn queueing(self) -> Option<u32> {
        self.has_clients.then_some(self.queueing)
    }

    /// How many ticks it calls for in the longest period. The next write counts, so that a quiet cluster is ready for it.
    fn ticks(self) -> f32 {
        KEENNESS / (self.reads / (self.writes + 1.0) + self.crowding.max(1.0)).sqrt()
    }
}

#[derive(Default)]
pub(super) struct Tempo {
    /// This node's.
    pub own: Strain,
    /// At the root: how many more ticks than one there are in the longest period.
    extra: f32,
}

impl Tempo {
    /// At each heartbeat, with the whole cluster's strain.
    pub fn adjust(&mut self, strain: Strain, longest: Duration) {
        let extra = self.extra + DAMPING * (strain.ticks() - 1.0 - self.extra);
        // No further than it takes to have no tick, so that one is soon back when it is needed.
        self.extra = extra.clamp(0.0, longest.div_duration_f32(SHORTEST));
    }

    /// Zero for no tick. Nodes lose step whenever it changes, so it is in whole milliseconds.
    pub fn period(&self, longest: Duration) -> Duration {
        let millis = (longest.as_secs_f32() * 1e3 / (1.0 + self.extra)).round();
        match Duration::from_millis(millis as u64) {
            _ if self.extra == 0.0 => longest,
            period if period < SHORTEST => Duration::ZERO,
            period => period.min(longest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: Duration = Duration::from_millis(8);

    /// The milliseconds after each of ten heartbeats. A node is its share of writes, and its idle time before ticks
    /// have taken a millisecond each.
    fn periods(tempo: &mut Tempo, nodes: &[(f32, f32)]) -> [u128; 10] {
        [(); 10].map(|()| {
            let (mut strain, millis) = (Strain::default(), tempo.period(LONGEST).as_millis());
            for (share, idle) in nodes {
                let (writes, idle) = (1e4 * share, idle - 1.0 / millis.max(2) as f32);
                strain.merge(Strain::of(Traffic {
                    reads: 1e4 - writes,
                    writes,
                    idle,
                    ..Traffic::default()
                }));
            }
            tempo.adjust(strain, LONGEST);
            tempo.period(LONGEST).as_millis()
        })
    }

    #[test]
    fn spare_time_goes_to_writes_as_far_as_they_are_the_traffic() {
        let settled =
            |share, idle| periods(&mut Tempo::default(), &[(share, idle); 3])[7..].to_vec();
        assert_eq!(settled(0.015, 0.5), [8; 3]);
        assert_eq!(settled(0.2, 0.5), [4; 3]);
        assert_eq!(settled(0.2, 1.0), [0; 3]);
        assert_eq!(settled(1.0, 0.1), [8; 3]);
    }

    #[test]
    fn one_full_node_brings_back_the_longest_tick_within_half_a_second() {
        let mut tempo = Tempo::default();
        assert_eq!(periods(&mut tempo, &[(1.0, 1.0); 3]), [0; 10]);
        assert_eq!(periods(&mut tempo, &[(1.0, 1.0), (1.0, 1.0), (0.0, 0.0)])[4..], [8; 6]);
    }
}
