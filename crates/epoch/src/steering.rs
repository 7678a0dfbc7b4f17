//! All that passes between the epochs and whoever manages the fleet.
//!
//! The membership changes only in frames, so that every node sees the same changes in the same
//! order. But what it should become is not decided here. The sequencer asks a [`Policy`], and is
//! told through [`Steering`] what the nodes have done about it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::{Address, Message};
use tributary_replica::EntryId;

pub use crate::entrance::{Entrance, Rebuff};
pub use crate::membership::mix;
pub use crate::relay::HEARTBEAT;
pub use crate::relay::messages::Correction;
use crate::relay::messages::Parcel;
pub use crate::sequencer::GROUP as SEQUENCER;
use crate::sequencer::command::{Answer, Request};
use crate::sequencer::service::Ask;
pub use crate::sequencer::service::Sequencer;
pub use crate::witness::FORKED;
use crate::{Amendment, Cluster, Epoch, Load, Membership, NodeId, NodeRole, NodeState, ShardId};

/// The name of the message that carries a request to the sequencer.
pub const SEQUENCER_REQUEST: &str = Ask::NAME;

/// What a replica of the sequencer asks of the node that it is on.
pub trait Policy: Send + Sync + 'static {
    /// Whether the operator has named that node here. A sole voter admits no other.
    fn names(&self, node: &Address) -> bool;

    /// Whether this node must keep to itself, so that the sequencer takes no other's requests.
    fn is_solo(&self) -> bool;

    /// Where the sequencer is thought to be, for a replica whose own log does not say.
    fn voters(&self) -> Vec<Address>;

    /// Other nodes that may be of the cluster, for a replica whose list of them is old or lost.
    fn acquaintances(&self) -> Vec<Address>;

    /// For a term in which this replica leads.
    fn placer(&self) -> Box<dyn Placer>;
}

/// Decides where replicas and leaders should be. Nothing that it decides matters for safety.
pub trait Placer: Send {
    /// A shard has reported its load, when `end` was its last hash.
    fn weigh(&mut self, shard: ShardId, end: u32, load: Load);

    /// What to change next, if anything. It is asked only while `membership` is up to date.
    fn amend(
        &mut self,
        membership: &Arc<Membership>,
        down_since: &BTreeMap<NodeId, Instant>,
        now: Instant,
    ) -> Vec<Amendment>;
}

/// The part of a [`Cluster`] that only the fleet's management needs.
#[derive(Clone, Copy)]
pub struct Steering<'a>(pub(crate) &'a Cluster);

impl Steering<'_> {
    /// The newest epoch, and the membership at exactly that one.
    pub fn dated_membership(self) -> (Epoch, Arc<Membership>) {
        let timeline = self.0.node().timeline.read();
        (timeline.state().epoch, timeline.state().membership.clone())
    }

    /// The entry of a shard's log that the newest cut has reached.
    pub fn reached(self, shard: ShardId) -> Option<EntryId> {
        let timeline = self.0.node().timeline.read();
        let cut = timeline.state().shards.get(&shard)?;
        Some(EntryId { term: cut.term, index: cut.position.0 })
    }

    /// Whether this node lacks more than a frame that is still on its way.
    pub fn is_behind(self) -> bool {
        self.0.node().gap().is_some_and(|gap| gap.is_old())
    }

    /// How long ago this node joined.
    pub fn age(self) -> Duration {
        self.0.node().age()
    }

    /// Says that the membership has this node's state wrong. Repeat it until that is right. Its
    /// replicas hold all that the epoch `reached` covers.
    pub fn report_state(self, state: NodeState, reached: Epoch) {
        self.0.node().send(Parcel::Presence(self.0.node_id(), state, reached));
    }

    /// Says that it has a group wrong that this node leads. Repeat it until that is right.
    pub fn report_group(self, correction: Correction) {
        self.0.node().send(Parcel::Correction(correction));
    }

    /// Ends once the sequencer has another leader, who has heard none of those reports.
    pub async fn next_root(self) {
        self.0.node().next_root().await
    }

    /// Tells a node that is out of touch where the epochs come from.
    pub fn nudge(self, node: &Address) {
        self.0.node().nudge(node);
    }

    /// Asks that a node be emptied. `false` if the sequencer declines, and not if it is silent.
    pub async fn drain(self, node: NodeId) -> bool {
        !matches!(self.0.ask(Request::Drain(node)).await, Ok(Answer::Rejected(_)))
    }

    /// Asks that this cache node, which has been forgotten, be a member again.
    pub async fn come_back(self, zone: String) {
        let (address, former) = (self.0.node().host.address().clone(), self.0.node_id());
        _ = self.0.ask(Request::Return { address, zone, former, role: NodeRole::Cache }).await;
    }

    /// Whether the node is about to stop.
    pub fn is_leaving(self) -> bool {
        self.0.node().lease.is_leaving()
    }

    /// As [`drain`](Self::drain), for halving a shard whose last hash is `end`.
    pub async fn split(self, shard: ShardId, end: u32) -> bool {
        !matches!(self.0.ask(Request::Split { shard, end }).await, Ok(Answer::Rejected(_)))
    }
}
