//! What an epoch is.
//!
//! Time is one sequence of epochs. An epoch is a *cut*, one committed log position for each shard,
//! and a [`Frame`] says how it differs from the epoch before. A plain write becomes visible at the
//! first epoch whose cut covers it, a transaction at the epoch that commits it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_schema::{Delta, SequenceId, SourceId};

use crate::{Amendment, Decision, Digest, Epoch, NodeId, Position, ShardId};

/// All that one epoch changes. Every node applies every frame, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub epoch: Epoch,
    /// What it makes visible: at most one for each shard, in order of shard.
    pub spans: Vec<Span>,
    /// Names every source key that those changed.
    pub digest: Digest,
    /// The transactions that this epoch commits or aborts.
    pub decisions: Vec<Decision>,
    /// The prepares whose outcome entries this cut has reached.
    pub resolved: Vec<(ShardId, Position)>,
    /// The history that it extends, and whatever else changes, which is nearly always nothing.
    pub events: Vec<Event>,
}

impl Frame {
    /// The messages that were [announced](crate::Cluster::announce) in this epoch.
    pub fn announcements(&self) -> impl Iterator<Item = &Bytes> {
        self.events.iter().filter_map(|event| match event {
            Event::Announcement(message) => Some(message),
            _ => None,
        })
    }

    /// The shards whose place or unresolved outcomes this frame may change, some more than once.
    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        let advanced = self.spans.iter().map(|span| span.shard);
        let decided = self.decisions.iter().flat_map(|it| &it.prepares).map(|(shard, _)| *shard);
        let added = self.events.iter().filter_map(|event| match event {
            Event::Membership(Amendment::Shard(info)) => Some(info.id),
            _ => None,
        });
        advanced.chain(decided).chain(added)
    }

    /// The nodes that join or rejoin at this epoch.
    pub(crate) fn admitted(&self) -> impl Iterator<Item = NodeId> {
        self.events.iter().filter_map(|event| match event {
            Event::Membership(Amendment::Member(member)) => Some(member.id),
            _ => None,
        })
    }

    /// Whether it alters what the shards could not tell a sequencer that had lost it.
    pub(crate) fn is_memorable(&self) -> bool {
        self.events.iter().any(|event| {
            matches!(
                event,
                Event::Catalog(_) | Event::Drawn(..) | Event::Membership(Amendment::Shard(_))
            )
        })
    }

    /// Roughly how much memory it takes.
    pub(crate) fn weight(&self) -> usize {
        /// A guess at what one span, decision or event takes with its allocations.
        const ITEM: usize = 128;
        let events = self.events.iter().map(|event| match event {
            Event::Catalog(delta) => {
                (delta.definitions.tables.len() + delta.definitions.caches.len()) * ITEM * 8
            }
            Event::Announcement(message) => message.len(),
            _ => 0,
        });
        let items = 1 + self.spans.len() + self.decisions.len() + self.events.len();
        items * ITEM + self.digest.weight() + events.sum::<usize>()
    }
}

/// A change to the cluster that is not a write. Events travel in frames, so every node sees them
/// in the same order, and at the same place among the writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Catalog(Arc<Delta>),
    /// The cut now covers the end of this source's backfill on every shard.
    Backfilled(SourceId),
    /// The source may be read at this epoch and later ones.
    Published(SourceId),
    Membership(Amendment),
    /// The shard's place in the cut is now an entry of this Raft term.
    Term(ShardId, u64),
    /// No reader needs an epoch before this one. Lists the shards whose [`Horizon`] moved.
    Horizon(Epoch, Vec<(ShardId, Position)>),
    /// See [`Cluster::announce`](crate::Cluster::announce).
    Announcement(Bytes),
    /// The epoch before had this [mark](crate::history). If there is one, it is the first event.
    Extends(u64),
    /// This epoch and the following ones have this mark.
    Mark(u64),
    /// The sequence has handed out the numbers below this.
    Drawn(SequenceId, u64),
    /// The sequence has a new holder.
    Appointed(SequenceId, Tenure),
    /// The pledges that this node's replicas gave before may no longer bind them.
    Withdrawn(NodeId),
}

/// One node's time as the holder of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub node: NodeId,
    /// The first number of its first block, which no other tenure has.
    pub first: u64,
}

/// How far a shard may trim its change log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// Reads at this epoch and later ones, and pulls of later epochs' spans, must still work.
    pub epoch: Epoch,
    /// They need no changes at or below this position, not even a prepare's.
    pub position: Position,
}

/// A piece of a shard's change log. It stands on its own, so a replica that is asked for a span's
/// changes needs to know nothing about epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub shard: ShardId,
    /// The plain writes in `(after, through]`.
    pub after: Position,
    pub through: Position,
    /// The prepares of the transactions that committed.
    pub prepares: Vec<Position>,
}

/// An epoch as one shard sees it: all that a replica needs in order to read there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub epoch: Epoch,
    /// The shard's place in the cut.
    pub position: Position,
    /// The prepares of committed transactions whose outcome entries are not yet under the cut.
    pub committed: Vec<Position>,
}
