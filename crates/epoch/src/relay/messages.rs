//! What travels along the relay tree. Any of it may be lost, late or repeated.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::{Lane, Message};

use super::Bundle;
use super::pace::Standard;
use crate::sequencer::command::ShardReport;
use crate::{ClusterTime, Epoch, Group, Ingestion, Load, NodeId, NodeState, ShardId, Transaction};

/// The latest word from the sequencer's leader. Relays pass it on unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pulse {
    pub term: u64,
    /// Rises with each pulse of a term. Only a pulse never seen before proves a path to the root.
    pub beat: u64,
    pub root: NodeId,
    pub now: ClusterTime,
    pub settled: Epoch,
    /// Every node that is not down has the schema changes through this epoch.
    pub everywhere: Epoch,
    /// The nodes' usual [lateness](super::pace), in microseconds.
    pub lateness: u32,
}

/// A reading of one node's own clock, in microseconds. It wraps.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stamp(u32);

impl Stamp {
    pub fn plus(self, time: Duration) -> Stamp {
        Stamp(self.0.wrapping_add(time.as_micros() as u32))
    }

    pub fn since(self, earlier: Stamp) -> Duration {
        Duration::from_micros((self.0.wrapping_sub(earlier.0) as i32).max(0) as u64)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Down {
    pub from: NodeId,
    pub pulse: Pulse,
    /// Whether the sender has a path to the root.
    pub in_touch: bool,
    /// The sender's newest epoch, which tells the receiver of a gap.
    pub newest: Epoch,
    /// That epoch's [mark](crate::history).
    pub history: u64,
    pub sent: Stamp,
    pub frames: Bundle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    /// Makes the sender a child, for as long as it keeps coming.
    News(News),
    /// Asks for one [`Down`], to learn whether the receiver would do as a parent.
    Probe,
    Leave(NodeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct News {
    pub from: NodeId,
    /// Every read in the sender's subtree shows this epoch, but for nodes that are left behind.
    pub done: Epoch,
    /// The sender's reads [ask how far the others are](crate::trailing), so nobody need wait for it.
    pub is_trailing: bool,
    /// The receiver's latest stamp, plus the time for which the sender held it.
    pub echo: Option<Stamp>,
    pub attendance: Option<Attendance>,
    pub parcels: Vec<(Hops, Parcel)>,
}

/// How many relays a parcel has passed. While the tree is being repaired it can hold a cycle.
pub(crate) type Hops = u8;

/// Something for the sequencer's leader. Its sender repeats it until a frame shows the effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Parcel {
    Report(Arc<ShardReport>),
    Abort(Transaction),
    Ingested(ShardId, Vec<Ingestion>),
    /// With the last hash that the shard then owned.
    Load(ShardId, u32, Load),
    /// The membership has this node's state wrong.
    Presence(NodeId, NodeState),
    Correction(Correction),
    /// This node, or its link, has been slow for a while beside its peers.
    Slow(NodeId),
}

/// A group's leader says that the membership has its group wrong.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Correction {
    pub group: Group,
    pub leader: NodeId,
    pub term: u64,
    pub revision: u64,
    pub voters: Vec<NodeId>,
}

/// The nodes of a subtree that are alive and in touch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attendance {
    /// A bit for each id.
    present: Vec<u8>,
    /// They all have the schema changes through this epoch.
    pub schema: Epoch,
    pub standard: Standard,
}

impl Attendance {
    pub fn nobody(schema: Epoch) -> Attendance {
        Attendance { present: Vec::new(), schema, standard: Standard::default() }
    }

    pub fn of(NodeId(id): NodeId, schema: Epoch, standard: Standard) -> Attendance {
        let mut present = vec![0; id as usize / 8];
        present.push(1 << (id % 8));
        Attendance { present, schema, standard }
    }

    pub fn merge(&mut self, other: &Attendance) {
        self.schema = self.schema.min(other.schema);
        self.standard.merge(other.standard);
        self.present.resize(self.present.len().max(other.present.len()), 0);
        self.present.iter_mut().zip(&other.present).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub fn count(&self) -> u32 {
        self.present.iter().map(|bits| bits.count_ones()).sum()
    }

    pub fn contains(&self, NodeId(id): NodeId) -> bool {
        self.present.get(id as usize / 8).is_some_and(|bits| bits >> (id % 8) & 1 == 1)
    }
}

impl Message for Down {
    const NAME: &str = "epoch.down";
    const LANE: Lane = Lane::Control;
}

impl Message for Up {
    const NAME: &str = "epoch.up";
    const LANE: Lane = Lane::Control;
}
