//! The few peers that this node prefers to read from.
//!
//! A packet costs far more than a lookup. So among the replicas of each shard a node always asks
//! the same one first, chosen so that few nodes have all the shards between them. A lookup of many
//! keys then takes few messages, and lookups that go on side by side share their packets. Each node
//! chooses in an order of its own, which spreads the load.
//!
//! Nothing here matters for safety: any replica gives the same answer.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tributary_epoch::{Cluster, Membership, NodeId, NodeState, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Among more nodes than this, choosing takes long and some leader is always changing. So a choice is
/// kept for a while, which at worst has a node ask another replica than it would have liked.
const QUICK_TO_COVER: usize = 64;
/// The time that choosing takes grows with the nodes, and so does that while.
const KEPT_FOR_EACH_NODE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Covers(ArcSwapOption<Cover>);

pub(super) struct Cover {
    pub membership: Arc<Membership>,
    chosen: Arc<FxHashMap<ShardId, NodeId>>,
    /// Until then it is kept, whatever changes.
    kept_until: Instant,
    /// How many other nodes are chosen, and the chance that a key is on a given one of them.
    peers: f32,
    share: f32,
}

impl Cover {
    /// Greedy: first this node, then whichever has the most shards that are still open.
    fn new(membership: Arc<Membership>, me: NodeId) -> Cover {
        let mut holders = FxHashMap::<NodeId, Vec<ShardId>>::default();
        for shard in membership.shards() {
            let is_up =
                |id: &&NodeId| membership.node(**id).is_some_and(|it| it.state == NodeState::Up);
            for node in shard
                .replication
                .replicas
                .iter()
                .filter(is_up)
                .filter(|it| **it == me || !membership.is_slow(**it))
            {
                holders.entry(*node).or_default().push(shard.id);
            }
        }
        let own = holders.remove(&me).unwrap_or_default();
        let mut chosen: FxHashMap<_, _> = own.iter().map(|shard| (*shard, me)).collect();
        let mut holders = Vec::from_iter(holders);
        holders.sort_by_cached_key(|(id, _)| xxh3_64_with_seed(&id.0.to_le_bytes(), me.0.into()));
        let mut peers = 0.0;
        loop {
            holders.retain_mut(|(_, shards)| {
                shards.retain(|shard| !chosen.contains_key(shard));
                !shards.is_empty()
            });
            let Some(most) = holders.iter().map(|(_, shards)| shards.len()).max() else { break };
            for (node, shards) in holders.iter().filter(|(_, shards)| shards.len() == most) {
                if shards.iter().all(|shard| !chosen.contains_key(shard)) {
                    chosen.extend(shards.iter().map(|shard| (*shard, *node)));
                    peers += 1.0;
                }
            }
        }
        let remote = 1.0 - own.len() as f32 / chosen.len().max(1) as f32;
        let nodes = membership.nodes().len().saturating_sub(QUICK_TO_COVER) as u32;
        let kept_until = Instant::now() + nodes * KEPT_FOR_EACH_NODE;
        Cover {
            membership,
            chosen: Arc::new(chosen),
            kept_until,
            peers,
            share: remote / f32::max(peers, 1.0),
        }
    }

    pub fn prefers(&self, shard: ShardId, node: NodeId) -> bool {
        self.chosen.get(&shard) == Some(&node)
    }

    /// How many other nodes a lookup of this many keys calls, on average.
    pub fn calls_for(&self, keys: usize) -> f32 {
        self.peers * (1.0 - (1.0 - self.share).powi(keys.try_into().unwrap_or(i32::MAX)))
    }
}

impl Covers {
    /// For the membership as it is now.
    pub fn current(&self, cluster: &Cluster) -> Arc<Cover> {
        let membership = cluster.membership();
        let cover = Arc::new(match self.0.load_full() {
            Some(known) if Arc::ptr_eq(&known.membership, &membership) => return known,
            Some(known) if Instant::now() < known.kept_until => {
                Cover { membership: membership.clone(), chosen: known.chosen.clone(), ..*known }
            }
            _ => Cover::new(membership.clone(), cluster.node_id()),
        });
        self.0.store(Some(cover.clone()));
        cover
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use tributary_epoch::{Amendment, Member, Position, Replication, ShardInfo};

    use super::*;

    const NODES: u32 = 60;

    fn membership() -> Arc<Membership> {
        let mut membership = Membership::default();
        for id in (0..NODES).map(NodeId) {
            let (address, zone) = (format!("n:{}", id.0).into(), String::new());
            let state = if id.0 == 7 { NodeState::Down } else { NodeState::Up };
            membership
                .amend(&Amendment::Member(Member { state, ..Member::new(id, address, zone) }));
        }
        for id in 0..NODES {
            let replicas = [0, 7, 23].map(|step| NodeId((id + step) % NODES)).into();
            membership.amend(&Amendment::Shard(ShardInfo {
                id: ShardId(id),
                hashes: id..=id,
                first_end: id,
                birth: Position(0),
                splitting: None,
                replication: Replication { replicas, ..Replication::default() },
            }));
        }
        Arc::new(membership)
    }

    #[test]
    fn few_live_nodes_cover_every_shard_and_all_are_asked_about_equally() {
        let (membership, mut asked) = (membership(), BTreeMap::<NodeId, usize>::new());
        for me in membership.live_nodes() {
            let cover = Cover::new(membership.clone(), *me);
            for shard in membership.shards() {
                let (node, replicas) = (cover.chosen[&shard.id], &shard.replication.replicas);
                assert!(replicas.contains(&node) && membership.is_live(node));
                assert_eq!(node == *me, replicas.contains(me));
                *asked.entry(node).or_default() += 1;
            }
            let peers = BTreeSet::from_iter(cover.chosen.values()).len() - 1;
            assert!(peers <= NODES as usize / 2, "{peers}");
            assert!((cover.calls_for(10_000) - peers as f32).abs() < 0.1);
            assert!((cover.calls_for(1) - 0.95).abs() < 0.01);
        }
        assert!(asked.values().all(|count| *count < 2 * NODES as usize), "{asked:?}");
    }
}
