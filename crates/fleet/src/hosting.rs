//! Opens and removes this node's shard replicas.
//!
//! Shards share one store, in which a split moves no rows. So the hashes of a new shard also belong
//! to every replica of its parent that has yet to apply the split, be it slow, blank or on an old
//! disk.
//!
//! Invariant: no two replicas on a node own the same hash. Whichever comes second gives way:
//! - A shard is not opened while an ancestor here, open or only stored, may still own its hashes.
//! - An ancestor that arrives after a descendant does not replay its past, but starts from a
//!   snapshot taken since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::steering::SEQUENCER;
use tributary_epoch::{Group, Membership, NodeId, Position, ShardId, ShardInfo};
use tributary_host::Address;
use tributary_replica::{Evidence, Machine};
use tributary_store::Result;

use crate::salvage;
use crate::steward::{Steward, addresses, goal};

/// The first pause while a replica is in the way of another, or has yet to split. It grows.
const PAUSE: Duration = Duration::from_millis(2);

/// Runs the shard replicas that the placement gives to this node.
pub trait ShardHost: Send + 'static {
    /// What each of the replicas applies its log to.
    type Machine: Machine;

    /// Opens the group [`ShardId::group`], and starts serving it.
    fn open(&mut self, shard: &ShardInfo, how: Opening) -> tributary_replica::Group<Self::Machine>;

    /// The last hash that an open replica owns in the store, or `None` while it cannot tell.
    fn last_hash(&self, shard: ShardId) -> Option<u32>;

    /// Stops serving a shard that no longer counts on this node. The caller removes the group.
    fn close(&mut self, shard: ShardId);
}

/// The arguments of [`Replicas::open_from`](tributary_replica::Replicas::open_from).
pub struct Opening {
    pub founders: Vec<Address>,
    pub floor: Position,
    /// The last hash that the replica owns if the store says nothing else.
    pub last_hash: u32,
}

struct Hosting<H: ShardHost> {
    steward: Arc<Steward>,
    shards: Arc<Mutex<H>>,
    open: BTreeMap<ShardId, tributary_replica::Group<H::Machine>>,
    /// Those that came of a split, and have been open during this boot.
    met: BTreeSet<ShardId>,
}

pub(crate) async fn follow(steward: Arc<Steward>, shards: impl ShardHost) {
    let mut memberships = steward.cluster.watch_membership();
    let shards = Arc::new(Mutex::new(shards));
    let shared = shards.clone();
    salvage::start(&steward, move |shard| shared.lock().last_hash(shard));
    let mut hosting = Hosting { steward, shards, open: BTreeMap::new(), met: BTreeSet::new() };
    let mut pause = PAUSE;
    loop {
        let membership = memberships.borrow_and_update().clone();
        let changed = match hosting.review(&membership).await {
            Ok(true) => Ok(memberships.changed().await),
            Ok(false) => timeout(pause, memberships.changed()).await,
            Err(error) => return hosting.steward.host.fail(error),
        };
        pause = match changed {
            Ok(Ok(())) => PAUSE,
            Ok(Err(_)) => return,
            Err(_) => HEARTBEAT.min(pause * 5 / 4),
        };
    }
}

impl<H: ShardHost> Hosting<H> {
    /// Returns whether nothing is left to do until the membership changes.
    async fn review(&mut self, membership: &Membership) -> Result<bool> {
        // First, since a replica that has yet to split will leave a new one in the store.
        let is_current = |id: &ShardId| {
            membership.shard(*id).map(|it| *it.hashes.end()) == self.shards.lock().last_hash(*id)
        };
        let mut finished = self.open.keys().all(is_current);
        let stored = [self.steward.replicas.stored(), self.steward.replicas.in_store()?].concat();
        for shard in membership.shards() {
            let (id, involved) =
                (shard.id, shard.replication.involves(self.steward.cluster.node_id()));
            // A replica that belongs elsewhere by now is opened only to be removed.
            if (involved || stored.contains(&id.group())) && !self.open.contains_key(&id) {
                self.try_open(membership, shard).await?;
                finished = false;
            }
            finished &= involved || !self.open.contains_key(&id);
            let is_released = self.open.get(&id).is_some_and(|group| group.set_wanted(involved));
            if is_released && let Some(group) = self.open.remove(&id) {
                tracing::info!(shard = id.0, "removing a replica");
                self.steward.untrack(Group::Shard(id));
                self.shards.lock().close(id);
                group.remove().await;
                finished = false;
            } else if let Some(group) = self.open.get(&id) {
                group.steer(goal(membership, &shard.replication, self.evidence(id)));
            }
        }
        Ok(finished)
    }

    /// The cut says how far a shard has got, whatever its replicas remember.
    fn evidence(&self, shard: ShardId) -> Evidence {
        self.steward.cluster.steering().reached(shard).map_or(Evidence::Nothing, Evidence::Reached)
    }

    async fn try_open(&mut self, membership: &Membership, shard: &ShardInfo) -> Result<()> {
        let opening = self.holdings()?.opening(self.steward.cluster.node_id(), membership, shard);
        let Some(mut opening) = opening else { return Ok(()) };
        // A snapshot of an old log may lack the split however late it is, and would overwrite the
        // descendant here. `salvage` lowers the floor once the shard is known to have split.
        if opening.floor > Position(0) && self.steward.replicas.accepts_loss() {
            opening.floor = Position(u64::MAX);
        }
        // Its log must never be durable without the state that it starts from.
        if shard.birth > Position(0) && !self.steward.replicas.stored().contains(&shard.id.group())
        {
            self.steward.replicas.flush().await?;
        }
        let ancestors = membership.shards().filter(|it| it.is_ancestor_of(shard));
        if let Some(parent) = ancestors.max_by_key(|it| it.birth)
            && self.met.insert(shard.id)
        {
            self.steward.replicas.introduce(shard.id.group(), parent.id.group(), shard.birth.0);
        }
        let group = self.shards.lock().open(shard, opening);
        self.steward.track(Group::Shard(shard.id), group.watch());
        self.open.insert(shard.id, group);
        Ok(())
    }

    fn holdings(&self) -> Result<Holdings> {
        let mut in_store = self.steward.replicas.in_store()?;
        in_store.retain(|group| *group != SEQUENCER);
        Ok(Holdings {
            open: self.open.keys().map(|id| (*id, self.shards.lock().last_hash(*id))).collect(),
            in_store: in_store.into_iter().map(|group| ShardId(group.0)).collect(),
        })
    }
}

/// The shards that are on a node.
struct Holdings {
    /// Each with [`ShardHost::last_hash`].
    open: BTreeMap<ShardId, Option<u32>>,
    in_store: Vec<ShardId>,
}

impl Holdings {
    /// `None` if the shard has to wait.
    fn opening(&self, me: NodeId, membership: &Membership, shard: &ShardInfo) -> Option<Opening> {
        // An ancestor in the store may itself be waiting to open, and will then replay its past.
        let mut here =
            self.open.keys().chain(&self.in_store).filter_map(|id| membership.shard(*id));
        let in_the_way = |other: &ShardInfo| {
            let last = self.open.get(&other.id).copied().flatten();
            other.is_ancestor_of(shard) && last.is_none_or(|last| last >= *shard.hashes.start())
        };
        if here.clone().any(in_the_way) {
            return None;
        }
        // A shard that the membership has yet to hear of may be a descendant.
        let is_unknown = |id: &ShardId| membership.shard(*id).is_none();
        if !self.in_store.contains(&shard.id) && self.in_store.iter().any(is_unknown) {
            return None;
        }
        let replication = &shard.replication;
        let unborn = replication.involves(me) && replication.term == 0 && !replication.is_moving();
        let founders = addresses(membership, if unborn { &replication.replicas } else { &[] });
        if !here.any(|it| shard.is_ancestor_of(it)) {
            return Some(Opening { founders, floor: Position(0), last_hash: shard.first_end });
        }
        let last_hash = *shard.hashes.end();
        let youngest = membership.shard(membership.shard_of(last_hash + 1));
        let floor = youngest.expect("every hash has a shard").birth;
        Some(Opening { founders: Vec::new(), floor, last_hash })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tributary_epoch::{Amendment, Replication};

    #[test]
    fn a_grandchild_waits_for_a_child_that_is_only_stored() {
        let [parent, child, grandchild] = [1, 2, 3].map(ShardId);
        let mut membership = Membership::default();
        for (id, start) in [(parent, 0), (child, 100), (grandchild, 200)] {
            membership.amend(&Amendment::Shard(ShardInfo {
                id,
                hashes: start..=u32::MAX,
                replication: Replication::default(),
                first_end: u32::MAX,
                birth: Position(start.into()),
                splitting: None,
            }));
        }
        let may_open = |shard, open: &[(ShardId, Option<u32>)]| {
            let holdings =
                Holdings { open: open.iter().copied().collect(), in_store: vec![parent, child] };
            holdings.opening(NodeId(1), &membership, membership.shard(shard).unwrap()).is_some()
        };
        // The parent finishes loading between the child's turn and the grandchild's.
        assert!(!may_open(child, &[(parent, None)]));
        assert!(!may_open(grandchild, &[(parent, Some(99))]));
        assert!(may_open(child, &[(parent, Some(99))]));
        assert!(!may_open(grandchild, &[(parent, Some(99)), (child, Some(u32::MAX))]));
        assert!(may_open(grandchild, &[(parent, Some(99)), (child, Some(199))]));
    }
}
