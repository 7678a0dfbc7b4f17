//! All that passes between the epochs and whoever manages the fleet.
//!
//! The membership changes only in frames, so that every node sees the same changes in the same
//! order. But what it should become is not decided here. The sequencer asks a [`Policy`], and is
//! told through [`Steering`] what the nodes have done about it.

use std::sync::Arc;
use std::time::Duration;

use tributary_host::{Address, Message};
use tributary_replica::{EntryId, Errand};

pub use crate::entrance::{Entrance, Rebuff};
pub use crate::ids::SEQUENCER;
pub use crate::ids::mix;
pub use crate::relay::HEARTBEAT;
pub use crate::relay::messages::Correction;
use crate::relay::messages::Parcel;
use crate::sequencer::command::{Answer, Request};
pub use crate::sequencer::policy::{Placer, Policy};
use crate::sequencer::service::Ask;
pub use crate::sequencer::service::Sequencer;
pub use crate::witness::FORKED;
use crate::{Cluster, Epoch, Membership, NodeId, NodeRole, NodeState, ShardId};

/// The name of the message that carries a request to the sequencer.
pub const SEQUENCER_REQUEST: &str = Ask::NAME;

/// The part of a [`Cluster`] that only the fleet's management needs.
#[derive(Clone, Copy)]
pub struct Steering<'a>(pub(crate) &'a Cluster);

impl Cluster {
    /// For whoever manages the nodes and their replicas.
    pub fn steering(&self) -> Steering<'_> {
        Steering(self)
    }
}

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

    /// Asks that a node be emptied. Says whether the sequencer has agreed, unless it is silent.
    pub async fn drain(self, node: NodeId) -> Option<bool> {
        self.is_granted(Request::Drain(node)).await
    }

    /// The same, for calling that off.
    pub async fn keep(self, node: NodeId) -> Option<bool> {
        self.is_granted(Request::Keep(node)).await
    }

    async fn is_granted(self, request: Request) -> Option<bool> {
        self.0.ask(request).await.ok().map(|answer| !matches!(answer, Answer::Rejected(_)))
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

    /// Asks that a shard whose last hash is `end` be halved. `false` only if the sequencer declines.
    pub async fn split(self, shard: ShardId, end: u32) -> bool {
        self.is_granted(Request::Split { shard, end }).await != Some(false)
    }

    /// Asks the sequencer once, as [the notary](crate::withdrawals). `None` if that cannot say for now.
    pub async fn notarize(self, errand: &Errand) -> Option<bool> {
        let node = self.0.node();
        let request = match errand {
            Errand::Withdraw => Request::Withdraw(node.id),
            Errand::Stands(..) => Request::Newest,
        };
        let reply = node.sequencer.ask(&node.voters(), &request).await?;
        let Answer::Done(epoch) = reply.answer else { return None };
        // Whatever is logged after a withdrawal then has a postmark that would show its loss.
        node.obtain(&reply.leader, epoch).await;
        let Errand::Stands(giver, time) = errand else { return Some(true) };
        let timeline = node.timeline.read();
        let giver = timeline.state().membership.node_at(giver);
        let stands = giver.is_some_and(|it| timeline.withdrawals.latest(it.id).0 <= *time);
        (!reply.is_doubtful).then_some(stands)
    }
}
