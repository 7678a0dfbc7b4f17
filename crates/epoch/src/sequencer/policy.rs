//! What the sequencer leaves to whoever [manages the fleet](crate::steering).
//!
//! Invariant: a placer's amendments take effect only by way of the sequencer's log.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::Instant;
use tributary_host::Address;

use crate::{Amendment, Load, Membership, NodeId, ShardId};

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
