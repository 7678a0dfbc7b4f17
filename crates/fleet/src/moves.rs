//! Finds the nodes that do not get on with taking a replica, as for want of room.
//!
//! Invariant: a group that is merely large still arrives, since it has twice as long at each attempt. Nothing
//! here matters for safety.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::{Group, Membership, NodeId};

/// A first attempt has so many times as long as a dead node is waited for, within these bounds.
const PATIENCE: (u32, Duration, Duration) = (4, Duration::from_secs(20), Duration::from_secs(600));

pub(crate) struct Moves {
    first_patience: Duration,
    /// For the groups that have needed more.
    patience: BTreeMap<Group, Duration>,
    /// When each newcomer began.
    began: BTreeMap<(Group, NodeId), Instant>,
    shunned_until: BTreeMap<NodeId, Instant>,
}

impl Moves {
    pub fn new(rebuild_after: Duration) -> Moves {
        let first_patience = rebuild_after.saturating_mul(PATIENCE.0).clamp(PATIENCE.1, PATIENCE.2);
        let (patience, began, shunned_until) = Default::default();
        Moves { first_patience, patience, began, shunned_until }
    }

    pub fn watch(&mut self, membership: &Membership, now: Instant) {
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
    }

    pub fn shunned(&self) -> BTreeSet<NodeId> {
        self.shunned_until.keys().copied().collect()
    }
}
