//! Finding out that a tick's reports are all in, so that the root need not wait for its usual [closing](super::hold).
//!
//! In a small cluster, each node that leads a shard says once in each tick that it is *through*: after its last report,
//! or at the tick itself if it has nothing to propose. In a large one that would be a message from every idle node.
//!
//! Invariant: only speed depends on it. A report that comes after all are through has missed the closing.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_host::Tick;

use super::messages::NodeSet;
use crate::{Membership, NodeId};

/// A node's word that it is through, so many microseconds after its tick. Ticks are only nearly in step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Through(u32);

#[derive(Default)]
pub(super) struct Muster {
    /// Those who lead shards. It is empty in a large cluster.
    leaders: NodeSet,
    /// The last tick that this node has seen begin, and the last that it was through with.
    begun: Option<Instant>,
    ended: Option<Instant>,
    /// At the root: the latest tick that anyone is through with, and who is not.
    missing: Option<(Instant, NodeSet)>,
}

/// Whether the tick `at` is a later one than `before`, though their phase may have been nudged.
fn is_later(at: Instant, before: Option<Instant>, tick: Tick) -> bool {
    before.is_none_or(|before| before + tick.period / 2 < at)
}

impl Muster {
    pub fn follow(&mut self, membership: &Membership, is_large: bool) {
        let shards = membership.shards().filter(|_| !is_large);
        self.leaders = shards.filter_map(|shard| shard.replication.leader).collect();
    }

    /// When `me` has to see whether it has anything to propose. If no other leads, no report can be waiting for it.
    pub fn due(&self, me: NodeId, tick: Tick, now: Instant) -> Option<Instant> {
        let next = self.begun.map_or(now, |begun| tick.next(begun + tick.period / 2));
        (self.leaders.contains(me) && self.leaders.count() > 1).then_some(next)
    }

    /// Returns whether that time has come.
    pub fn begin(&mut self, me: NodeId, tick: Tick, now: Instant) -> bool {
        let is_due = self.due(me, tick, now).is_some_and(|due| due <= now);
        if is_due {
            self.begun = Some(tick.last(now));
        }
        is_due
    }

    /// What `me` says now that it has no proposal in flight, unless it has said so in this tick.
    pub fn end(&mut self, me: NodeId, tick: Tick, now: Instant) -> Option<Through> {
        let at = tick.last(now);
        (self.leaders.contains(me) && is_later(at, self.ended, tick)).then(|| {
            self.ended = Some(at);
            Through((now - at).as_micros() as u32)
        })
    }

    /// For the root. Returns whether that node was the last of its tick.
    pub fn hear(
        &mut self,
        node: NodeId,
        Through(since): Through,
        tick: Tick,
        now: Instant,
    ) -> bool {
        let since = Duration::from_micros(since.into()).min(tick.period);
        let at = tick.last(now + tick.period / 2 - since);
        if is_later(at, self.missing.as_ref().map(|(at, _)| *at), tick) {
            self.missing = Some((at, self.leaders.clone()));
        }
        let current =
            self.missing.as_mut().filter(|(latest, _)| !is_later(*latest, Some(at), tick));
        current.is_some_and(|(_, missing)| {
            let was_missing = missing.contains(node);
            missing.remove(node);
            was_missing && missing.count() == 0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_word_counts_for_the_tick_that_it_is_of_however_late_it_is_said() {
        let tick = Tick { at: Instant::now() + 100 * MS, period: 8 * MS };
        let mut root =
            Muster { leaders: [1, 2].map(NodeId).into_iter().collect(), ..Muster::default() };
        let mut hear =
            |node, since: u32, at| root.hear(NodeId(node), Through(1000 * since), tick, at);
        // The first node's tick is a little early, and the second is through only as the next begins.
        assert!(!hear(1, 0, tick.at - MS));
        assert!(!hear(1, 0, tick.at + 7 * MS));
        assert!(!hear(2, 7, tick.at + 8 * MS));
        assert!(hear(2, 2, tick.at + 11 * MS));
        assert!(!hear(2, 2, tick.at + 11 * MS));
    }
}
