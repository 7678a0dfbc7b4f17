//! What travels along the relay tree. Any of it may be lost, late or repeated.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::{Lane, Message};

use super::compressed::Bundle;
use super::heavy::are_heavy;
use super::muster::Through;
use super::pace::Standard;
use super::tempo::Strain;
use super::tick::Phase;
pub(crate) use crate::node_set::NodeSet;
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
    /// See [`Strain::queueing`].
    pub queueing: Option<u32>,
    /// Frames are too [bulky](super::bulk) for a flat tree.
    pub is_bulky: bool,
}

impl Pulse {
    /// What a node goes by until it hears one.
    pub fn first(term: u64, root: NodeId, now: ClusterTime) -> Pulse {
        let (settled, everywhere) = (Epoch(0), Epoch(0));
        let (beat, lateness, queueing, is_bulky) = Default::default();
        Pulse { term, beat, root, now, settled, everywhere, lateness, queueing, is_bulky }
    }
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
    /// `None` while the cluster is quiet.
    pub tick: Option<Phase>,
    /// From the root: an epoch that has settled once another voter [seconds](crate::lease::motion) it.
    pub motion: Option<Epoch>,
    /// Frames that may still be on [their way](super::heavy), so that to lack one is no gap.
    pub in_transit: Vec<Epoch>,
    pub frames: Bundle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    /// Makes the sender a child, for as long as it keeps coming.
    News(News),
    /// Asks for one [`Down`], to learn whether the receiver would do as a parent.
    Probe,
    Leave(NodeId),
    /// A large report, which travels by itself.
    Heavy(Hops, Parcel),
}

/// How far a subtree is, and of whom that holds. It stays true, however late it arrives.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub done: Epoch,
    /// The nodes whose reads show that epoch.
    pub covers: NodeSet,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct News {
    pub from: NodeId,
    pub account: Account,
    /// The newest that the sender knows to have settled, which it may have [seconded](crate::lease::motion).
    pub settled: Epoch,
    pub through: Option<Through>,
    /// How many levels there are below the sender.
    pub height: u8,
    /// The sender is slow, and has no lease and no children, so nobody need wait for it.
    pub is_excused: bool,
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
    Report(Arc<ShardReport>, Demand),
    Abort(Transaction),
    Ingested(ShardId, Vec<Ingestion>),
    /// With the last hash that the shard then owned.
    Load(ShardId, u32, Load),
    /// The membership has this node's state wrong. Its replicas hold all that the epoch covers.
    Presence(NodeId, NodeState, Epoch),
    Correction(Correction),
}

/// Who is waiting for a report. A repeat has nobody, so that no write is counted twice.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Demand {
    /// Up to the most that fit.
    pub writes: u8,
    /// Others are queueing for the locks of a prepare in it.
    pub is_contested: bool,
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
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attendance {
    present: NodeSet,
    /// They all have the schema changes through this epoch.
    pub schema: Epoch,
    pub standard: Standard,
    pub strain: Strain,
}

impl Attendance {
    pub fn nobody(schema: Epoch) -> Attendance {
        let (present, standard, strain) = Default::default();
        Attendance { present, schema, standard, strain }
    }

    pub fn of(node: NodeId, schema: Epoch, standard: Standard, strain: Strain) -> Attendance {
        let mut present = NodeSet::default();
        present.insert(node);
        Attendance { present, schema, standard, strain }
    }

    pub fn merge(&mut self, other: &Attendance) {
        self.schema = self.schema.min(other.schema);
        self.standard.merge(other.standard);
        self.strain.merge(other.strain);
        self.present.merge(&other.present);
    }

    pub fn count(&self) -> u32 {
        self.present.count()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.present.contains(node)
    }
}

impl Message for Down {
    const NAME: &str = "epoch.down";
    const LANE: Lane = Lane::Control;

    fn lane(&self) -> Lane {
        if self.is_freight() { Lane::Data } else { Self::LANE }
    }

    fn is_freight(&self) -> bool {
        are_heavy(self.frames.frames())
    }
}

impl Message for Up {
    const NAME: &str = "epoch.up";
    const LANE: Lane = Lane::Control;

    fn lane(&self) -> Lane {
        if matches!(self, Up::Heavy(..)) { Lane::Data } else { Self::LANE }
    }
}
