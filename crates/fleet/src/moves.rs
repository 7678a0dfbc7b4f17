//! Finds the nodes that do not get on with taking a replica, as for want of room, or of a link to the group's leader.
//!
//! Invariant: a group that is merely large still arrives, since it has twice as long at each attempt. Nothing
//! here matters for safety.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_epoch::{Group, Membership, NodeId, NodeState};
use tributary_host::Host;

use crate::links::unreached_by;

/// A first attempt has so many times as long as a dead node is waited for, within these bounds.
const PATIENCE: (u32, Duration, Duration) = (4, Duration::from_secs(20), Duration::from_secs(600));

pub(crate) struct Moves {
    host: Host,
    first_patience: Duration,
    /// For the groups that have needed more.
    patience: BTreeMap<Group, Duration>,
    /// When each newcomer began.
    began: BTreeMap<(Group, NodeId), Instant>,
    shunned_until: BTreeMap<NodeId, Instant>,
    /// By the latest word of the nodes that were asked.
    unreached: Arc<Mutex<BTreeMap<NodeId, Vec<NodeId>>>>,
}

impl Moves {
    pub fn new(host: Host, rebuild_after: Duration) -> Moves {
        let first_patience = rebuild_after.saturating_mul(PATIENCE.0).clamp(PATIENCE.1, PATIENCE.2);
        let (patience, began, shunned_until, unreached) = Default::default();
        Moves { host, first_patience, patience, began, shunned_until, unreached }
    }

    pub fn watch(&mut self, membership: &Arc<Membership>, lost: &BTreeSet<NodeId>, now: Instant) {
        let earlier = std::mem::take(&mut self.began);
        for (group, it) in membership.groups() {
            for &node in it.wanted.iter().filter(|node| !it.replicas.contains(node)) {
                let mut began = earlier.get(&(group, node)).copied().unwrap_or(now);
                let patience = self.patience.get(&group).copied().unwrap_or(self.first_patience);
                if now - began >= patience {
                    began = now;
                    self.patience.insert(group, 2 * patience);
                    self.shunned_until.insert(node, now + 4 * patience);
                }
                self.began.insert((group, node), began);
            }
        }
        self.shunned_until.retain(|_, until| now < *until);
        let lasting = self.began.keys().filter(|it| earlier.contains_key(it));
        let mut late = BTreeSet::from_iter(lasting.map(|(_, node)| *node));
        let is_leaving =
            |id: &NodeId| lost.contains(id) || membership.node(*id).is_some_and(|it| it.draining);
        if !late.is_empty() || membership.groups().any(|(_, it)| it.replicas.iter().any(is_leaving))
        {
            // A node that is cut off from one of its leaders is never up, and so is given no replica.
            let lagging =
                membership.nodes_with_disks().filter(|it| it.state == NodeState::Recovering);
            late.extend(lagging.map(|it| it.id).chain(self.estranged()));
        }
        late.retain(|node| membership.is_live(*node));
        self.try_links(membership, late);
    }

    fn try_links(&self, membership: &Arc<Membership>, nodes: BTreeSet<NodeId>) {
        self.unreached.lock().retain(|node, _| nodes.contains(node));
        for node in nodes {
            let (host, membership) = (self.host.clone(), membership.clone());
            let unreached = self.unreached.clone();
            self.host.spawn(async move {
                let found = unreached_by(&host, &membership, node).await;
                unreached.lock().insert(node, found);
            });
        }
    }

    /// Both ends of each link that is known to be broken.
    pub fn estranged(&self) -> BTreeSet<NodeId> {
        let unreached = self.unreached.lock();
        unreached
            .iter()
            .flat_map(|(node, mates)| mates.iter().flat_map(|it| [*node, *it]))
            .collect()
    }

    pub fn shunned(&self) -> BTreeSet<NodeId> {
        self.shunned_until.keys().copied().collect()
    }
}
