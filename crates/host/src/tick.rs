//! The tick: the moments at which all the nodes of a busy cluster act together.
//!
//! Most of a write's cost is per batch: wake-ups, packets and syncs. So while writes overlap, each
//! part of a node saves up its work for the next tick. Whoever hears the cluster sets it here.
//!
//! Invariant: only speed depends on it. Nodes may disagree about it, or have none.

use std::time::Duration;

use tokio::time::Instant;

use crate::Host;

/// Moments a `period` apart, on this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tick {
    /// Any one of them.
    pub at: Instant,
    /// Never zero.
    pub period: Duration,
}

impl Tick {
    /// The latest that is not after `time`.
    pub fn last(self, time: Instant) -> Instant {
        let nanos = (time - self.at).as_nanos() as i64 - (self.at - time).as_nanos() as i64;
        time - Duration::from_nanos(nanos.rem_euclid(self.period.as_nanos() as i64) as u64)
    }

    /// The first after `time`.
    pub fn next(self, time: Instant) -> Instant {
        self.last(time) + self.period
    }
}

/// What a node has served in the last tenth of a second. One that is not measured counts as having no idle time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Of caches.
    pub reads: f32,
    /// Those that its own clients have committed.
    pub writes: f32,
    /// The share of its cores' time that it had to spare.
    pub idle: f32,
    /// How long its clients' requests waited for a worker, on average. `None` if it has next to no clients.
    pub queueing: Option<Duration>,
    /// How long peers' messages and committed entries waited here, weighed so as to compare with `queueing`. A client that
    /// waits for a lookup or a write is in no line of its own node's.
    pub backlog: Duration,
}

impl Host {
    /// The tick is shorter while all nodes have time to spare.
    pub fn traffic(&self) -> Traffic {
        *self.0.traffic.lock()
    }

    /// For whoever measures the process.
    pub fn set_traffic(&self, traffic: Traffic) {
        *self.0.traffic.lock() = traffic;
    }

    /// `None` while the cluster is quiet, and nothing should wait.
    pub fn tick(&self) -> Option<Tick> {
        *self.0.tick.lock()
    }

    /// Work that already waits for a tick keeps to the one that it chose.
    pub fn set_tick(&self, tick: Option<Tick>) {
        *self.0.tick.lock() = tick;
    }
}
