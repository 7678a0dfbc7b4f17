//! Which node owns a key of a cache.
//!
//! If a key's fill starts at one shard, such as the user's follows, its owner is a replica of that
//! shard. The rest of the fill is in mirrors, so a miss makes one call outside its gateway's pod.
//! Other keys are hashed over the whole cluster. So are those of a node that is down or slow, since the few
//! that share its shards have enough to do. A cache node has no shard, and takes its share of every kind of key.
//!
//! A node that has just come up is cold, and those that stood in for it are warm. Sending it all of
//! its keys at once would make each of them miss in the same second, so it gets a few at a time.
//! One that is still recovering gets none. Its replicas cannot answer, and it is busy.
//!
//! Every node works this out by itself, since two that disagree about an owner only cost a fill.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use tokio::time::Instant;
use tributary_epoch::{Amendment, Cluster, Membership, NodeId, NodeState};
use tributary_value::{Value, key};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cache::published::CacheHandle;
use crate::key::Key;

/// If this many in a row are slow, a key has no owner.
const STAND_INS: u64 = 3;
/// A node that has come up gets its keys evenly over this long, so only a tenth of them miss in any
/// second.
const RAMP: Duration = Duration::from_secs(10);

/// What decides a key's owner.
#[derive(Clone, Copy)]
pub struct Home {
    hash: u64,
    /// The shard hash at which its fill starts.
    start: Option<u32>,
}

impl Home {
    pub fn of(cache: &CacheHandle, args: &[Value], key: &Key) -> Self {
        let start = cache.start.map(|param| match &args[param] {
            Value::Array(elements) if elements.len() == 1 => key::shard_hash(&elements[0]),
            value => key::shard_hash(value),
        });
        Self { hash: key.hash, start }
    }

    /// Those of the shard where its fill starts, if that is one shard.
    fn replicas(self, membership: &Membership) -> Option<&[NodeId]> {
        Some(&membership.shard(membership.shard_of(self.start?))?.replication.replicas)
    }

    /// Whether its fill starts at one shard, of which `node` has no replica.
    pub(super) fn starts_elsewhere(self, membership: &Membership, node: NodeId) -> bool {
        self.replicas(membership).is_some_and(|replicas| !replicas.contains(&node))
    }

    pub(super) fn owner(self, membership: &Membership) -> Option<NodeId> {
        let replicas = self.replicas(membership).into_iter().flatten();
        let draw = |node: &&NodeId| xxh3_64_with_seed(&node.0.to_le_bytes(), self.hash);
        let stand_ins = (0..STAND_INS).filter_map(|turn| membership.owner(self.hash ^ turn));
        let first = membership.cache_node_for(self.hash).into_iter();
        let mut candidates = first.chain(replicas.max_by_key(draw).copied()).chain(stand_ins);
        candidates.find(|node| membership.is_live(*node) && !membership.is_slow(*node))
    }
}

/// The membership from before the latest node came up, and when that was.
#[derive(Default)]
pub struct Handover(ArcSwapOption<(Arc<Membership>, Instant)>);

impl Handover {
    pub fn owner(&self, membership: &Membership, home: Home) -> Option<NodeId> {
        let owner = home.owner(membership).filter(|node| is_up(membership, *node));
        let stand_in = self.0.load().as_deref().and_then(|(before, since)| {
            let share = f64::from((home.hash >> 24) as u16) / f64::from(u16::MAX);
            let has_moved = owner.is_some() && since.elapsed() >= RAMP.mul_f64(share);
            if has_moved { None } else { home.owner(before) }
        });
        stand_in.filter(|node| is_up(membership, *node)).or(owner)
    }
}

fn is_up(membership: &Membership, node: NodeId) -> bool {
    membership.node(node).is_some_and(|member| member.state == NodeState::Up)
}

fn is_any_recovering(membership: &Membership) -> bool {
    membership
        .live_nodes()
        .iter()
        .any(|node| !is_up(membership, *node) && !membership.is_novice(*node))
}

impl Handover {
    /// Starts a ramp whenever a node comes up.
    pub async fn follow(self: Arc<Self>, cluster: Cluster) {
        let Handover(ramp) = &*self;
        let mut memberships = cluster.watch_membership();
        let mut before = memberships.borrow_and_update().clone();
        // The others remember a time without this node, and it must agree with them.
        let absence = Amendment::State(cluster.node_id(), NodeState::Down);
        Arc::make_mut(&mut before).amend(&absence);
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
                let was_out = !before.is_live(*node) || before.is_novice(*node);
                !now.is_novice(*node) && (was_out || is_up(&now, *node) && !is_up(&before, *node))
            };
            let has_caches = !cluster.catalog().caches.is_empty();
            if has_caches && now.live_nodes().iter().any(is_new) {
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
    use tributary_epoch::Member;

    use super::*;

    fn membership(nodes: u32) -> Membership {
        let mut membership = Membership::default();
        for id in (1..=nodes).map(NodeId) {
            let (address, zone) = (format!("n:{}", id.0).into(), String::new());
            let member = Member::new(id, address, zone);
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
            assert_eq!(handover.owner(&now, Home { hash, start: None }), before.owner(hash));
            assert_ne!(
                Handover::default().owner(&now, Home { hash, start: None }),
                Some(NodeId(3))
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_node_gets_its_third_of_the_keys_evenly_over_the_ramp() {
        let (before, now) = (Arc::new(membership(2)), membership(3));
        let handover = Handover(ArcSwapOption::from_pointee((before, Instant::now())));
        for expected in [0, 500, 1000, 1000] {
            let hashes = (0..3000_u64).map(|key| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()));
            let owned = hashes
                .filter(|hash| {
                    handover.owner(&now, Home { hash: *hash, start: None }) == Some(NodeId(3))
                })
                .count();
            assert!(owned.abs_diff(expected) < 120, "{owned} keys, not about {expected}");
            tokio::time::advance(RAMP / 2).await;
        }
    }
}
