//! Which nodes the sequencer calls slow, going by what they and their parents say.
//!
//! Invariant: only a small minority is ever called slow, since the rest take over their relaying
//! and their leaders. Nothing here matters for safety.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Amendment, Membership, NodeId};

/// With fewer, a node's peers are no standard, and its share of the work is too much to hand over.
const FEWEST_NODES: usize = 5;
/// At most one node in this many is called slow, so that the rest can take over its work.
const NODES_FOR_EACH: usize = 8;
/// A node may be quick again only because it was relieved, and each change moves leaders.
const PROBATION: Duration = Duration::from_secs(30);
/// Complaints are repeated every second.
const CURRENT_FOR: Duration = Duration::from_secs(2);

/// When each node was last complained of.
#[derive(Default)]
pub(super) struct Stragglers(BTreeMap<NodeId, Instant>);

impl Stragglers {
    pub fn complain(&mut self, node: NodeId, now: Instant) {
        self.0.insert(node, now);
    }

    pub fn review(&mut self, membership: &Membership, now: Instant) -> Vec<Amendment> {
        let (live, mut amendments) = (membership.live_nodes().len(), Vec::new());
        for node in membership.slow_nodes() {
            // A new leader has heard no complaint yet.
            let last = *self.0.entry(node).or_insert(now);
            if now - last >= PROBATION || !membership.is_live(node) {
                tracing::info!(node = node.0, "no longer slow");
                amendments.push(Amendment::Slow(node, false));
            }
        }
        self.0.retain(|node, last| membership.is_slow(*node) || now - *last < CURRENT_FOR);
        let most = if live < FEWEST_NODES { 0 } else { (live / NODES_FOR_EACH).max(1) };
        let accused =
            self.0.keys().filter(|it| membership.is_live(**it) && !membership.is_slow(**it));
        for node in accused.take(most.saturating_sub(membership.slow_nodes().len())) {
            tracing::warn!(node = node.0, "slow beside its peers; it will not relay or lead");
            amendments.push(Amendment::Slow(*node, true));
        }
        amendments
    }
}
