//! Giving a node that has just come up its keys a few at a time.
//!
//! It is cold, and the nodes that stood in for it are warm. Sending it all of its keys at once would
//! make each of them miss in the same second. Every node times this by itself, since two that
//! disagree about an owner only cost a fill.
//!
//! A node that is still recovering gets none. Its replicas cannot answer, and it is busy.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use tokio::time::Instant;
use tributary_epoch::{Membership, NodeId, NodeState};

use crate::Views;

const RAMP: Duration = Duration::from_secs(10);

/// The membership from before the latest node came up, and when that was.
#[derive(Default)]
pub struct Handover(ArcSwapOption<(Arc<Membership>, Instant)>);

impl Handover {
    pub fn owner(&self, membership: &Membership, hash: u64) -> Option<NodeId> {
        let owner = membership.owner(hash).filter(|node| is_up(membership, *node));
        let stand_in = self.0.load().as_deref().and_then(|(before, since)| {
            let share = f64::from((hash >> 24) as u16) / f64::from(u16::MAX);
            let has_moved = owner.is_some() && since.elapsed() >= RAMP.mul_f64(share);
            if has_moved { None } else { before.owner(hash) }
        });
        stand_in.filter(|node| is_up(membership, *node)).or(owner)
    }
}

fn is_up(membership: &Membership, node: NodeId) -> bool {
    membership.node(node).is_some_and(|member| member.state == NodeState::Up)
}

fn is_any_recovering(membership: &Membership) -> bool {
    membership.live_nodes().iter().any(|node| !is_up(membership, *node))
}

impl Views {
    pub(crate) async fn hand_over_keys(self) {
        let Handover(ramp) = &self.0.forwarding.handover;
        let mut memberships = self.0.cluster.watch_membership();
        let mut before = memberships.borrow_and_update().clone();
        loop {
            let since = ramp.load().as_deref().map(|(_, since)| *since);
            let end = since.unwrap_or_else(Instant::now) + RAMP;
            let may_end = since.is_some() && !is_any_recovering(&before);
            tokio::select! {
                biased;
                changed = memberships.changed() => if changed.is_err() { return },
                () = tokio::time::sleep_until(end), if may_end => ramp.store(None),
            }
            let now = memberships.borrow_and_update().clone();
            let is_new = |node: &NodeId| {
                !before.is_live(*node) || is_up(&now, *node) && !is_up(&before, *node)
            };
            if now.live_nodes().iter().any(is_new) {
                // Those who stood in during a recovery go on doing so.
                let earlier = ramp.load_full().filter(|_| is_any_recovering(&before));
                let stand_ins = earlier.map_or(before, |ramp| ramp.0.clone());
                ramp.store(Some(Arc::new((stand_ins, Instant::now()))));
            }
            before = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use tributary_epoch::{Amendment, Member};

    use super::*;

    fn membership(nodes: u32) -> Membership {
        let mut membership = Membership::default();
        for id in (1..=nodes).map(NodeId) {
            let (address, zone) = (format!("n:{}", id.0).into(), String::new());
            let member = Member { id, address, zone, state: NodeState::Up, draining: false };
            membership.amend(&Amendment::Member(member));
        }
        membership
    }

    #[tokio::test(start_paused = true)]
    async fn a_recovering_node_gets_no_keys_however_long_it_takes() {
        let (before, mut now) = (Arc::new(membership(2)), membership(3));
        now.amend(&Amendment::State(NodeId(3), NodeState::Recovering));
        let handover = Handover(ArcSwapOption::from_pointee((before.clone(), Instant::now())));
        tokio::time::advance(2 * RAMP).await;
        for hash in (0..100_u64).map(|key| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes())) {
            assert_eq!(handover.owner(&now, hash), before.owner(hash));
            assert_ne!(Handover::default().owner(&now, hash), Some(NodeId(3)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_node_gets_its_third_of_the_keys_evenly_over_the_ramp() {
        let (before, now) = (Arc::new(membership(2)), membership(3));
        let handover = Handover(ArcSwapOption::from_pointee((before, Instant::now())));
        for expected in [0, 500, 1000, 1000] {
            let hashes = (0..3000_u64).map(|key| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()));
            let owned =
                hashes.filter(|hash| handover.owner(&now, *hash) == Some(NodeId(3))).count();
            assert!(owned.abs_diff(expected) < 120, "{owned} keys, not about {expected}");
            tokio::time::advance(RAMP / 2).await;
        }
    }
}
