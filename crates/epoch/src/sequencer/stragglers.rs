//! Which nodes the sequencer calls slow: those that [stand aside](crate::lease::aside), unless too many do.
//!
//! Invariant: only a minority is ever called slow, since the rest take over their relaying
//! and their leaders. Cache nodes can take over no leader, so they make no room for a store. Nothing here matters for safety.

use crate::relay::messages::NodeSet;
use crate::{Amendment, Membership, NodeId};

/// Each node keeps its own probation, so a new leader need know only who stands `aside` now.
pub(super) fn review(membership: &Membership, aside: &NodeSet) -> Vec<Amendment> {
    let mut amendments = Vec::new();
    for node in
        membership.slow_nodes().filter(|it| !aside.contains(*it) || !membership.is_live(*it))
    {
        tracing::info!(node = node.0, "no longer slow");
        amendments.push(Amendment::Slow(node, false));
    }
    for node in [true, false].map(|it| newly_slow(membership, aside, it)).concat() {
        tracing::info!(node = node.0, "stands aside; writes will not wait for it");
        amendments.push(Amendment::Slow(node, true));
    }
    amendments
}

/// Of the nodes `with_disks`, or of the others.
fn newly_slow(membership: &Membership, aside: &NodeSet, with_disks: bool) -> Vec<NodeId> {
    let counts = |it: &NodeId| !(with_disks && membership.is_cache_node(*it));
    let live = membership.live_nodes().iter().copied().filter(counts).count();
    let slow = membership.slow_nodes().filter(counts).count();
    let is_new = |it: &NodeId| {
        membership.is_live(*it)
            && !membership.is_slow(*it)
            && membership.is_cache_node(*it) != with_disks
    };
    let new = Vec::from_iter(aside.iter().filter(is_new));
    // If most would stand aside, they share a starved machine or are all stopping, and none is better off.
    if 2 * (slow + new.len()) < live { new } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    /// A node that has restarted stands aside until its first plea replaces the last one before its stop.
    #[test]
    fn a_node_is_slow_only_while_it_stands_aside_and_most_do_not() {
        let mut membership = Membership::default();
        for id in 1..=3 {
            let member = Member::new(NodeId(id), format!("h:{id}").into(), String::new());
            membership.amend(&Amendment::Member(member));
        }
        let steps: [(&[u32], &[u32]); _] =
            [(&[1], &[1]), (&[1, 2], &[1]), (&[], &[]), (&[1, 2], &[])];
        for (aside, slow) in steps {
            let amendments = review(&membership, &aside.iter().copied().map(NodeId).collect());
            amendments.iter().for_each(|amendment| membership.amend(amendment));
            assert!(membership.slow_nodes().eq(slow.iter().copied().map(NodeId)));
        }
    }
}
