//! Which nodes the sequencer calls slow: those that [stand aside](crate::lease::aside), and those that are
//! complained of.
//!
//! Invariant: only a minority is ever called slow, since the rest take over their relaying
//! and their leaders. Cache nodes can take over no leader, so they make no room for a store. Nothing here matters for safety.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::relay::messages::NodeSet;
use crate::{Amendment, Membership, NodeId};

/// With fewer, a node's peers are no standard for a complaint.
pub(crate) const FEWEST_TO_COMPLAIN: usize = 5;
/// Complaints make at most one node in this many slow, or two, so that the rest can take over its work.
const NODES_FOR_EACH: usize = 8;
/// A node may be quick again only because it was relieved, and each change moves leaders.
const PROBATION: Duration = Duration::from_secs(30);
/// Complaints are repeated every second.
const CURRENT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Stragglers {
    /// When each node was last complained of.
    complaints: BTreeMap<NodeId, Instant>,
    aside: NodeSet,
    /// The slow nodes that have stood aside. They keep their own probation, and a new boot has none.
    volunteers: BTreeSet<NodeId>,
    first_review: Option<Instant>,
}

impl Stragglers {
    pub fn complain(&mut self, node: NodeId, now: Instant) {
        self.complaints.insert(node, now);
    }

    /// A node that was stopped has stood aside, which a later leader cannot know.
    pub fn note_boot(&mut self, node: NodeId) {
        self.volunteers.insert(node);
    }

    pub fn set_aside(&mut self, nodes: NodeSet) {
        self.aside = nodes;
    }

    pub fn review(&mut self, membership: &Membership, now: Instant) -> Vec<Amendment> {
        let first_review = *self.first_review.get_or_insert(now);
        self.volunteers.extend(self.aside.iter());
        self.volunteers.retain(|node| membership.is_slow(*node));
        self.complaints.retain(|node, last| membership.is_slow(*node) || now - *last < CURRENT_FOR);
        self.complaints.retain(|node, _| !self.volunteers.contains(node));
        let (mut amendments, needs_room) = (Vec::new(), self.needs_room(membership));
        for node in membership.slow_nodes() {
            // A new leader has heard no complaint yet.
            let inherited = (!self.volunteers.contains(&node)).then_some(first_review);
            let last = self.complaints.get(&node).copied().or(inherited);
            let is_on_probation = last.is_some_and(|last| now - last < PROBATION);
            let stays = self.aside.contains(node) || is_on_probation && !needs_room;
            if !stays || !membership.is_live(node) {
                tracing::info!(node = node.0, "no longer slow");
                amendments.push(Amendment::Slow(node, false));
            }
        }
        for node in [true, false].map(|it| self.newly_slow(membership, it)).concat() {
            match self.aside.contains(node) {
                true => tracing::info!(node = node.0, "stands aside; writes will not wait for it"),
                false => tracing::warn!(
                    node = node.0,
                    "slow beside its peers; it will not relay or lead"
                ),
            }
            self.volunteers.extend(self.aside.contains(node).then_some(node));
            amendments.push(Amendment::Slow(node, true));
        }
        amendments
    }

    /// Whether a node could stand aside but for those that were only complained of. Its own word is the
    /// better evidence: the complaints may have been its, made over its narrow link.
    fn needs_room(&self, membership: &Membership) -> bool {
        let (live, slow) = census(membership, true);
        let counts = |it: &NodeId| membership.is_live(*it) && !membership.is_cache_node(*it);
        let aside = Vec::from_iter(self.aside.iter().filter(counts));
        let waiting = aside.iter().filter(|it| !membership.is_slow(**it)).count();
        waiting > 0 && 2 * aside.len() < live && 2 * (slow + waiting) >= live
    }

    /// Of the nodes `with_disks`, or of the others.
    fn newly_slow(&self, membership: &Membership, with_disks: bool) -> Vec<NodeId> {
        let (live, slow) = census(membership, with_disks);
        let is_new = |it: &NodeId| {
            membership.is_live(*it)
                && !membership.is_slow(*it)
                && membership.is_cache_node(*it) != with_disks
        };
        let volunteers = Vec::from_iter(self.aside.iter().filter(is_new));
        // If most would stand aside, they share a starved machine or are all stopping, and none is better off.
        if !volunteers.is_empty() && 2 * (slow + volunteers.len()) < live {
            return volunteers;
        }
        let most = if live < FEWEST_TO_COMPLAIN { 0 } else { (live / NODES_FOR_EACH).max(2) };
        self.complaints.keys().copied().filter(is_new).take(most.saturating_sub(slow)).collect()
    }
}

/// How many are live, and how many slow: of the nodes `with_disks`, or else of all.
fn census(membership: &Membership, with_disks: bool) -> (usize, usize) {
    let counts = |it: &NodeId| !(with_disks && membership.is_cache_node(*it));
    let live = membership.live_nodes().iter().copied();
    (live.filter(counts).count(), membership.slow_nodes().filter(counts).count())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    /// As a restarted node does, until its first plea replaces the last one before its stop.
    #[test]
    fn a_new_leader_puts_no_node_on_probation_for_standing_aside_a_moment() {
        let (mut membership, mut stragglers) = (Membership::default(), Stragglers::default());
        for id in 1..=3 {
            let member = Member::new(NodeId(id), format!("h:{id}").into(), String::new());
            membership.amend(&Amendment::Member(member));
        }
        for aside in [Some(NodeId(1)), None] {
            stragglers.set_aside(aside.into_iter().collect());
            let amendments = stragglers.review(&membership, Instant::now());
            amendments.iter().for_each(|amendment| membership.amend(amendment));
            assert_eq!(membership.is_slow(NodeId(1)), aside.is_some());
        }
    }
}
