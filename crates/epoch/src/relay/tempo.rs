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
//! Invariant: the period is no shorter than the configured one while any node has no idle time. It is longer only while
//! most nodes of a large cluster are *full*, or the machines are late.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::Traffic;

use super::messages::Attendance;
use super::pace::NOISE;
use super::tick::stretch;

/// The constant of that proportion: idle nodes that only write would tick this many times as often.
const KEENNESS: f32 = 20.0;
/// Waiting for the peers' entries and the leaders' reports takes about this long, so a shorter tick is worse than none.
const SHORTEST: Duration = Duration::from_millis(3);
/// Ticks use up the idle time that called for them, so each heartbeat goes only this share of the way.
const DAMPING: f32 = 0.25;
/// A node is full if its clients' requests wait this long for a worker. Its idle time would not tell: that of a full
/// virtual machine seems to be an eighth.
const LONG_QUEUE: Duration = Duration::from_millis(5);
/// The cluster is full once the first share of its nodes with clients are, and until only the second are.
const FULL: (f32, f32) = (0.5, 0.25);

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
    /// How many have clients, and how many of those are full.
    serving: u32,
    full: u32,
}

fn crowding(idle: f32) -> f32 {
    idle.clamp(1e-3, 1.0).powi(-2)
}

impl Strain {
    pub fn of(Traffic { reads, writes, idle, queueing, backlog }: Traffic) -> Strain {
        let (serving, full) = (queueing.is_some().into(), (queueing > Some(LONG_QUEUE)).into());
        let queueing = backlog.max(queueing.unwrap_or_default()).as_micros() as u32;
        Strain {
            writes,
            reads: reads * crowding(idle),
            crowding: crowding(idle),
            queueing,
            serving,
            full,
        }
    }

    pub fn merge(&mut self, other: Strain) {
        self.writes += other.writes;
        self.reads += other.reads;
        self.crowding = self.crowding.max(other.crowding);
        self.queueing = self.queueing.max(other.queueing);
        self.serving = self.serving.saturating_add(other.serving);
        self.full = self.full.saturating_add(other.full);
    }

    /// `None` if no client could be waiting in it.
    pub fn queueing(self) -> Option<u32> {
        (self.serving > 0).then_some(self.queueing)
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
    /// A moving average of the share of the nodes that are full.
    share_full: f32,
    is_full: bool,
    /// The nodes' lateness, as far as fewer ticks would help it.
    lateness: Duration,
}

impl Tempo {
    /// For the root, at each heartbeat. The cluster's size calls for the `configured` period.
    pub fn review(&mut self, all: &Attendance, is_large: bool, configured: Duration) {
        let Attendance { strain, standard, .. } = *all;
        // In a small cluster a doubled tick gains 4% of reads at most, and writes take half as long again.
        self.weigh(if is_large { strain } else { Strain::default() });
        // Views take longer over a longer tick's epoch, so among many nodes they would keep it long with CPU to spare.
        self.lateness =
            if is_large && !self.is_full { standard.overrun() } else { standard.usual() };
        // Many nodes need the tick to merge reports. And nodes that are late have no time to spare, whatever
        // they think: they share their cores.
        let may_shorten = !is_large && standard.usual() <= NOISE;
        self.adjust(
            if may_shorten { strain } else { Strain::of(Traffic::default()) },
            self.longest(configured),
        );
    }

    fn weigh(&mut self, Strain { serving, full, .. }: Strain) {
        self.share_full += DAMPING * (full as f32 / serving.max(1) as f32 - self.share_full);
        self.is_full = self.share_full > if self.is_full { FULL.1 } else { FULL.0 };
    }

    /// The period, unless spare time shortens it. The lateness of a healthy machine does not stretch it.
    pub fn longest(&self, configured: Duration) -> Duration {
        let period = configured * (1 + u32::from(self.is_full));
        if self.lateness > NOISE { stretch(period, self.lateness) } else { period }
    }

    fn adjust(&mut self, strain: Strain, longest: Duration) {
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
    fn a_large_cluster_ticks_half_as_often_while_its_nodes_are_full() {
        let mut tempo = Tempo::default();
        let mut period = |full: u32, is_large| {
            let strain = Strain { serving: 10, full, ..Strain::of(Traffic::default()) };
            let all = Attendance::of(crate::NodeId(1), crate::Epoch(0), Default::default(), strain);
            (0..20).for_each(|_| tempo.review(&all, is_large, LONGEST));
            tempo.longest(LONGEST).as_millis()
        };
        assert_eq!([4, 6, 4, 2].map(|full| period(full, true)), [8, 16, 16, 8]);
        assert_eq!(period(10, false), 8);
    }

    #[test]
    fn one_full_node_brings_back_the_longest_tick_within_half_a_second() {
        let mut tempo = Tempo::default();
        assert_eq!(periods(&mut tempo, &[(1.0, 1.0); 3]), [0; 10]);
        assert_eq!(periods(&mut tempo, &[(1.0, 1.0), (1.0, 1.0), (0.0, 0.0)])[4..], [8; 6]);
    }
}
