//! What one node knows of the cluster at a moment, for an operator to look at.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::relay::CUT_OFF;
use crate::{Epoch, Member, Membership, NodeId, NodeState, Position, ShardId, Stoppage};

/// From [`Cluster::status`](crate::Cluster::status).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub cluster: u64,
    pub node: NodeId,
    pub newest: Epoch,
    pub settled: Epoch,
    pub lag: Duration,
    pub membership: Membership,
    /// Each shard's place in the newest cut, and that entry's term.
    pub cut: Vec<(ShardId, Position, u64)>,
    pub stoppages: Vec<Stoppage>,
    /// The nodes that are up, but still reading their disks for damage. Only an operator's request asks them.
    pub checking: BTreeSet<NodeId>,
    /// Those that were asked, and did not answer.
    pub unheard: BTreeSet<NodeId>,
    /// Pairs of nodes of which the first got no answer from the second. An operator asks for those apart.
    #[serde(skip)]
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
}

impl Status {
    /// The word for a node's state that an operator is shown.
    pub fn state_of(&self, node: &Member) -> String {
        if self.checking.contains(&node.id) { "checking".into() } else { node.state.to_string() }
    }

    /// The nodes of which any one may be stopped now, leaving each of its groups a majority that has
    /// caught up on sound disks, and that one of them can lead, before and after any move. None, if this
    /// node's knowledge is old.
    pub fn safe_to_stop(&self) -> BTreeSet<NodeId> {
        let membership = &self.membership;
        let is_up = |id: &NodeId| {
            membership.node(*id).is_some_and(|it| it.state == NodeState::Up)
                && !self.checking.contains(id)
                && !self.unheard.contains(id)
        };
        let are_linked = |one: NodeId, other: NodeId| {
            !self.broken_links.contains(&(one, other)) && !self.broken_links.contains(&(other, one))
        };
        let mut safe = BTreeSet::from_iter(membership.live_nodes().iter().copied());
        for (_, group) in membership.groups() {
            // A newcomer's node is up without its replica, so that counts only as a seat to fill.
            let able = Vec::from_iter(group.replicas.iter().filter(|it| is_up(it)));
            let staying =
                Vec::from_iter(able.iter().copied().filter(|it| group.wanted.contains(it)));
            let seats = BTreeSet::from_iter(group.replicas.iter().chain(&group.wanted)).len();
            let outlives = |able: &[&NodeId], node: &NodeId, seats: usize| {
                let rest = || able.iter().filter(|it| **it != node).map(|it| **it);
                rest().any(|leader| 2 * rest().filter(|it| are_linked(leader, *it)).count() > seats)
            };
            for node in group.replicas.iter().chain(&group.wanted) {
                if !outlives(&able, node, seats) || !outlives(&staying, node, group.wanted.len()) {
                    safe.remove(node);
                }
            }
        }
        if self.lag < CUT_OFF / 2 { safe } else { BTreeSet::new() }
    }
}
