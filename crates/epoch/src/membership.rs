//! Which nodes there are, and which of them hold which shards.
//!
//! A [`Membership`] is an immutable snapshot. It changes only by the small [`Amendment`]s that
//! frames carry, so every node goes through the same sequence of them.
//!
//! Invariant: the shards' hash ranges are disjoint and cover every `u32`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tributary_host::Address;
use tributary_replica::GroupId;

use crate::owners::{self, Owners};
use crate::{NodeId, Position, ShardId};

/// Whether a node can be counted on, as far as the sequencer knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// The sequencer has not heard from it for about a second.
    Down,
    /// Running, but some replica on it has not caught up.
    Recovering,
    /// Caught up, so that another node may now fail.
    Up,
}

impl fmt::Display for NodeState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            NodeState::Down => "down",
            NodeState::Recovering => "recovering",
            NodeState::Up => "up",
        })
    }
}

/// What a node is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeRole {
    #[default]
    Store,
    /// It may have a replica of the sequencer, but is given none of a shard, and owns no cache keys.
    Voter,
    /// It has no disk, so no replica and no vote, and is forgotten as soon as it has gone.
    Cache,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            NodeRole::Store => "store",
            NodeRole::Voter => "voter",
            NodeRole::Cache => "cache",
        })
    }
}

impl std::str::FromStr for NodeRole {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<NodeRole, Self::Err> {
        let mut roles = [NodeRole::Store, NodeRole::Voter, NodeRole::Cache].into_iter();
        roles.find(|role| role.to_string() == name).ok_or("expected store, cache or voter")
    }
}

/// One node, as all the others know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub address: Address,
    pub zone: String,
    pub state: NodeState,
    /// Its replicas are moving away, and it gets no new ones.
    pub draining: bool,
    #[serde(default)]
    pub role: NodeRole,
}

impl Member {
    /// A store that is up.
    pub fn new(id: NodeId, address: Address, zone: String) -> Member {
        Member { id, address, zone, state: NodeState::Up, draining: false, role: NodeRole::Store }
    }

    /// Whether its role allows it a replica of this group.
    pub fn may_hold(&self, group: Group) -> bool {
        self.role == NodeRole::Store || group == Group::Sequencer && self.has_disk()
    }

    /// Whether anything that it says can outlive its process.
    pub fn has_disk(&self) -> bool {
        self.role != NodeRole::Cache
    }

    /// Its address without the port. Nodes that share one are taken to share a machine.
    pub fn host(&self) -> &str {
        self.address.host()
    }
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    Sequencer,
    Shard(ShardId),
}

impl Group {
    /// As its replicas know it.
    pub fn id(self) -> GroupId {
        match self {
            Group::Sequencer => crate::ids::SEQUENCER,
            Group::Shard(shard) => shard.group(),
        }
    }
}

/// Where a group's replicas are, and where they ought to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    /// The voters, as the group's leader last reported them. Sorted.
    pub replicas: Vec<NodeId>,
    /// A hint: the last node that reported being the leader.
    pub leader: Option<NodeId>,
    /// The term in which it did, or 0 if the group never had a leader.
    pub term: u64,
    /// Orders the reports of one term.
    pub revision: u64,
    /// The voters that the group is moving to. Sorted, and usually equal to `replicas`.
    pub wanted: Vec<NodeId>,
    pub wanted_leader: Option<NodeId>,
}

impl Replication {
    /// Whether `node` must run a replica. One that is leaving stays until it is no longer a voter.
    pub fn involves(&self, node: NodeId) -> bool {
        self.replicas.contains(&node) || self.wanted.contains(&node)
    }

    /// Whether its replicas have yet to get where they are wanted.
    pub fn is_moving(&self) -> bool {
        self.replicas != self.wanted
    }
}

/// What a shard owns, and where it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    pub id: ShardId,
    /// The shard hashes that it owns.
    pub hashes: RangeInclusive<u32>,
    pub replication: Replication,
    /// The last hash that it owned at first. A split takes hashes from the end.
    pub first_end: u32,
    /// The entry of its parent's log that it began with, or 0 if the cluster began with it.
    pub birth: Position,
    /// The split that it has been told to make.
    pub splitting: Option<Split>,
}

impl ShardInfo {
    /// Every hash that it ever owned.
    pub fn first_hashes(&self) -> RangeInclusive<u32> {
        *self.hashes.start()..=self.first_end
    }

    /// The shard that a split of this one makes, at `birth` in its log.
    pub(crate) fn offspring(
        &self,
        split: Split,
        replicas: Vec<NodeId>,
        birth: Position,
    ) -> ShardInfo {
        let Replication { wanted, wanted_leader, .. } = self.replication.clone();
        // Not 0, at which blank replicas would found the group afresh.
        let replication =
            Replication { replicas, wanted, wanted_leader, term: 1, ..Replication::default() };
        let (id, end) = (split.child, *self.hashes.end());
        ShardInfo {
            id,
            hashes: split.at..=end,
            replication,
            first_end: end,
            birth,
            splitting: None,
        }
    }

    /// Whether `other` came of this shard, by one split or several.
    pub fn is_ancestor_of(&self, other: &ShardInfo) -> bool {
        self.id != other.id && self.first_hashes().contains(other.hashes.start())
    }
}

/// A shard hands its hashes from `at` on to a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub child: ShardId,
    pub at: u32,
}

/// One small change of the membership, as a frame carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    /// Adds a node, or replaces what is known of it.
    Member(Member),
    State(NodeId, NodeState),
    /// Forgets a node that was drained, or a cache node that has gone.
    Retire(NodeId),
    /// Adds a shard. Whichever owned its hashes gives them up.
    Shard(ShardInfo),
    /// Tells a shard to split. That is never taken back.
    Split(ShardId, Split),
    Replication(Group, Replication),
    /// How many replicas each shard should have, once there are enough nodes.
    ReplicationFactor(usize),
    /// See [`Membership::is_slow`].
    Slow(NodeId, bool),
    /// A cache node is no longer a [novice](Membership::is_novice).
    Proven(NodeId),
}

/// The nodes and shards of the cluster at one epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    // Shared between versions, since every node copies the membership for each change of a leader.
    nodes: Arc<BTreeMap<NodeId, Member>>,
    shards: BTreeMap<ShardId, Arc<ShardInfo>>,
    sequencer: Replication,
    replication_factor: usize,
    last_node: u32,
    /// Each shard by the first hash of its range, sorted.
    starts: Vec<(u32, ShardId)>,
    live: Vec<NodeId>,
    slow: BTreeSet<NodeId>,
    /// How many nodes the cluster began with.
    founders: usize,
    /// The cache nodes that are no novices.
    #[serde(default)]
    proven: Arc<BTreeSet<NodeId>>,
    #[serde(skip)]
    owners: Owners,
}

impl Membership {
    /// In order of id.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.nodes.values()
    }

    /// All but the cache nodes, in order of id.
    pub fn nodes_with_disks(&self) -> impl Iterator<Item = &Member> + Clone {
        self.nodes().filter(|member| member.has_disk())
    }

    /// Whether it is a member with that role.
    pub fn is_cache_node(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|member| !member.has_disk())
    }

    /// Whether it is a cache node that has not been up for long, and may soon be gone again. It neither owns keys nor relays.
    pub fn is_novice(&self, id: NodeId) -> bool {
        self.is_cache_node(id) && !self.proven.contains(&id)
    }

    /// Whether some node may be running that the sequencer does not wait for: one that is down, or forgotten.
    pub(crate) fn may_lack_a_node(&self) -> bool {
        self.live.len() < self.last_node as usize
    }

    /// `None` if it never joined, or has been retired.
    pub fn node(&self, id: NodeId) -> Option<&Member> {
        self.nodes.get(&id)
    }

    /// Whether the two have the same members in the same places, and the same novices, whatever their states.
    pub(crate) fn shares_members(&self, other: &Membership) -> bool {
        fn place(it: &Member) -> (NodeId, &Address, &str, NodeRole) {
            (it.id, &it.address, &it.zone, it.role)
        }
        let is_same = || self.nodes().map(place).eq(other.nodes().map(place));
        (Arc::ptr_eq(&self.nodes, &other.nodes) || is_same()) && self.proven == other.proven
    }

    /// It goes through all the nodes, so keep it off hot paths.
    pub fn node_at(&self, address: &Address) -> Option<&Member> {
        self.nodes().find(|member| member.address == *address)
    }

    /// Where to call a node.
    pub fn address(&self, id: NodeId) -> Option<&Address> {
        self.node(id).map(|member| &member.address)
    }

    /// The nodes that are not down, sorted.
    pub fn live_nodes(&self) -> &[NodeId] {
        &self.live
    }

    /// Whether it is worth calling. It may still be recovering.
    pub fn is_live(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|member| member.state != NodeState::Down)
    }

    /// Whether the other nodes that stay, and that `count`, are enough to take every replica.
    pub fn can_spare(&self, node: NodeId, count: impl Fn(&Member) -> bool) -> bool {
        let others = || self.nodes().filter(|it| !it.draining && it.id != node && count(it));
        self.groups().all(|(group, replication)| {
            let size = replication.wanted.len();
            let others = others().filter(|other| other.may_hold(group)).count();
            others >= if group == Group::Sequencer { size.min(3) } else { size }
        })
    }

    /// Whether a node has lately been far slower than its peers. It does not relay or lead, and
    /// writes do not wait for it.
    pub fn is_slow(&self, id: NodeId) -> bool {
        self.slow.contains(&id)
    }

    /// Those that writes do not wait for.
    pub fn slow_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.slow.iter().copied()
    }

    /// The live store or proven cache node that owns a cache key with this hash. A voter does if there is none.
    pub fn owner(&self, hash: u64) -> Option<NodeId> {
        self.owners.get(hash, || self.candidates(|id| self.proven.contains(&id)))
    }

    /// That owner, if it is a cache node.
    pub fn cache_node_for(&self, hash: u64) -> Option<NodeId> {
        self.proven.first()?;
        self.owner(hash).filter(|owner| self.proven.contains(owner))
    }

    /// Who would own it if there were no cache nodes. It goes through all the nodes.
    pub fn owner_with_disk(&self, hash: u64) -> Option<NodeId> {
        owners::elect(hash, &self.candidates(|_| false))
    }

    /// The live nodes that are stores or `also` will do, or failing those the live voters.
    fn candidates(&self, also: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let live = self.nodes().filter(|it| it.state != NodeState::Down);
        let is_fit = |it: &&Member| it.role == NodeRole::Store || also(it.id);
        let is_any_fit = live.clone().any(|it| is_fit(&it));
        live.filter(|it| is_fit(it) || !is_any_fit && it.has_disk()).map(|it| it.id).collect()
    }

    /// In order of id.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = &ShardInfo> + Clone {
        self.shards.values().map(|info| &**info)
    }

    /// `None` if this membership is from before its birth.
    pub fn shard(&self, id: ShardId) -> Option<&ShardInfo> {
        self.shards.get(&id).map(|info| &**info)
    }

    /// The shard that owns a shard hash.
    pub fn shard_of(&self, hash: u32) -> ShardId {
        let following = self.starts.partition_point(|(start, _)| *start <= hash);
        self.starts[following - 1].1
    }

    /// Whether a majority of the shard's replicas are live. If not, a transaction that names it
    /// could only hold locks until its deadline, and should be refused at once.
    pub fn is_available(&self, shard: ShardId) -> bool {
        self.shard(shard).is_some_and(|info| {
            let replicas = &info.replication.replicas;
            2 * replicas.iter().filter(|node| self.is_live(**node)).count() > replicas.len()
        })
    }

    /// Where the sequencer's own replicas are.
    pub fn sequencer(&self) -> &Replication {
        &self.sequencer
    }

    /// Where a group's replicas are, be it a shard's or the sequencer's.
    pub fn replication(&self, group: Group) -> Option<&Replication> {
        match group {
            Group::Sequencer => Some(&self.sequencer),
            Group::Shard(shard) => self.shard(shard).map(|info| &info.replication),
        }
    }

    /// The sequencer, then the shards.
    pub fn groups(&self) -> impl Iterator<Item = (Group, &Replication)> + Clone {
        let shards = self.shards().map(|info| (Group::Shard(info.id), &info.replication));
        std::iter::once((Group::Sequencer, &self.sequencer)).chain(shards)
    }

    /// How many replicas each shard is meant to have.
    pub fn replication_factor(&self) -> usize {
        self.replication_factor
    }

    /// How many nodes the cluster began with.
    pub fn founders(&self) -> usize {
        self.founders
    }

    /// The order that would halve a shard, unless it has one already or too few hashes.
    pub fn halve(&self, shard: ShardId) -> Option<Amendment> {
        let info = self.shard(shard).filter(|info| info.splitting.is_none())?;
        let (first, last) = (*info.hashes.start(), *info.hashes.end());
        let ids = self.shards().map(|info| info.splitting.map_or(info.id, |split| split.child));
        let split =
            Split { child: ShardId(ids.max()?.0 + 1), at: first + (last - first).div_ceil(2) };
        (last - first >= 3).then_some(Amendment::Split(shard, split))
    }

    /// The id that the next new node gets.
    pub fn next_node_id(&self) -> NodeId {
        NodeId(self.last_node + 1)
    }

    /// Every node applies the same amendments in the same order, and so has the same membership.
    pub fn amend(&mut self, amendment: &Amendment) {
        match amendment {
            Amendment::Member(member) => {
                self.last_node = self.last_node.max(member.id.0);
                let former = Arc::make_mut(&mut self.nodes).insert(member.id, member.clone());
                if former.is_some_and(|former| former.role != member.role) {
                    self.owners = Owners::default();
                }
                self.relist(member.id);
            }
            Amendment::State(id, state) => {
                if let Some(member) = Arc::make_mut(&mut self.nodes).get_mut(id) {
                    member.state = *state;
                }
                self.relist(*id);
            }
            Amendment::Retire(id) => {
                self.amend(&Amendment::State(*id, NodeState::Down));
                Arc::make_mut(&mut self.nodes).remove(id);
            }
            Amendment::Shard(info) => {
                let start = (*info.hashes.start(), info.id);
                let at = self.starts.partition_point(|other| *other < start);
                let before = self.starts[..at].last().and_then(|(_, id)| self.shards.get_mut(id));
                match before.filter(|before| before.hashes.contains(&start.0)).map(Arc::make_mut) {
                    Some(parent) => {
                        parent.hashes = *parent.hashes.start()..=start.0 - 1;
                        parent.splitting = None;
                    }
                    None => self.founders = self.nodes.len(),
                }
                self.starts.insert(at, start);
                let earlier = self.shards.insert(info.id, Arc::new(info.clone()));
                assert!(earlier.is_none(), "a shard is born once");
            }
            Amendment::Split(shard, split) => {
                if let Some(info) = self.shards.get_mut(shard).map(Arc::make_mut) {
                    info.splitting = Some(*split);
                }
            }
            Amendment::Replication(Group::Sequencer, replication) => {
                self.sequencer = replication.clone();
            }
            Amendment::Replication(Group::Shard(shard), replication) => {
                if let Some(info) = self.shards.get_mut(shard).map(Arc::make_mut) {
                    info.replication = replication.clone();
                }
            }
            Amendment::ReplicationFactor(factor) => self.replication_factor = *factor,
            Amendment::Slow(id, true) => _ = self.slow.insert(*id),
            Amendment::Slow(id, false) => _ = self.slow.remove(id),
            Amendment::Proven(id) => {
                if self.is_live(*id) && Arc::make_mut(&mut self.proven).insert(*id) {
                    self.owners = Owners::default();
                }
            }
        }
    }

    fn relist(&mut self, id: NodeId) {
        match (self.live.binary_search(&id), self.is_live(id)) {
            (Err(at), true) => self.live.insert(at, id),
            (Ok(at), false) => drop(self.live.remove(at)),
            _ => return,
        }
        if !self.is_novice(id) {
            self.owners = Owners::default();
        }
        if self.proven.contains(&id) {
            Arc::make_mut(&mut self.proven).remove(&id);
        }
    }
}
