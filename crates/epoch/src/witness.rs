//! What every node can tell a sequencer that may have lost the end of its log.
//!
//! The sequencer's voters can be a minority of every shard, so nothing that is acknowledged may rest
//! on their disks alone. Each node keeps a *memento*, a copy of its [`State`], in its own log: at once
//! when the catalog, a sequence or the set of shards has changed, and otherwise now and then. Its log
//! also has a [`Postmark`], which is at least the epoch that any of its shards' entries depends on.
//!
//! Invariant: a memento is replaced only by one of a later epoch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tributary_host::{Address, Lane, Message, Request};
use tributary_replica::{Postmark, Replicas};
use tributary_schema::Catalog;

use crate::sequencer::local::Local;
use crate::state::State;
use crate::{ClusterTime, Epoch, NodeId, Position, ShardId, Split, Transaction, TransactionId};

/// Why a node stays out of the cluster, and what to do about it.
pub const FORKED: &str = "this node knows of epochs that the sequencer has gone on without, \
    and that changed the catalog. Nothing has been deleted; see \"Two histories\" in the runbook";

/// Asks a node for its [`Testimony`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Testify;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// Of its log.
    pub postmark: Postmark,
    /// Of the state that it can [`Recall`]. `None` if its disk is new.
    pub remembers: Option<Postmark>,
    pub clock: ClusterTime,
    /// Its replica of the sequencer has been whole ever since a leader last made sure of the log.
    pub is_sound: bool,
    /// It has joined during this boot, so what it remembers does not rest on its disk.
    pub has_joined: bool,
    /// An operator has said that the disk of that replica is current.
    pub is_trusted: bool,
    /// Its log is known to lack its last writes, so all that it says may be of an earlier time.
    pub is_short: bool,
    /// Where that replica's log ended at this boot. `None` if it knows of no members.
    pub opened_at: Option<u64>,
}

impl Testimony {
    pub fn postmarks(&self) -> impl Iterator<Item = Postmark> + use<> {
        self.remembers.into_iter().chain([self.postmark])
    }
}

/// Asks a node for the latest state that it has, in memory or on its disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall;

/// Asks the node that began these transactions which of them it has seen aborted. It may have told
/// their clients so, or tried them again.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recollect(pub BTreeSet<TransactionId>);

impl Recollect {
    pub fn answer(&self, node: Option<&dyn Local>) -> Vec<TransactionId> {
        let Some(timeline) = node.map(|node| node.timeline()) else { return Vec::new() };
        timeline.aborted().filter(|id| self.0.contains(id)).collect()
    }
}

/// Asks a shard's leader where the shard stands, for a sequencer that may have lost epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub shard: ShardId,
    /// The version of the catalog that the caller has.
    pub catalog: u64,
    /// Those whose outcomes the caller does not know.
    pub doubts: Vec<Transaction>,
}

/// A shard after one entry of its log, which was committed after the [`Audit`] arrived.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub position: Position,
    /// The last entry that is worth a report.
    pub visible: Position,
    pub term: u64,
    /// Only if it is newer than the caller's.
    pub catalog: Option<Arc<Catalog>>,
    pub pending: Vec<(Position, Transaction)>,
    /// Pairs of those, of which the second [follows](crate::Choice::After) the first.
    pub lines: Vec<(TransactionId, TransactionId)>,
    /// Those that follow one that it has aborted.
    pub stranded: Vec<TransactionId>,
    /// Those of the doubts that it has committed.
    pub committed: Vec<TransactionId>,
    /// No transaction can prepare here unless its deadline is this late.
    pub votes_floor: ClusterTime,
    /// The last hash that it owns, and the entry since which that is so.
    pub extent: (u32, Position),
    pub children: Vec<ShardId>,
    /// The split that it has begun.
    pub division: Option<Split>,
}

impl Message for Testify {
    const NAME: &str = "epoch.testify";
    const LANE: Lane = Lane::Control;
}

impl Request for Testify {
    type Response = Testimony;
}

impl Message for Recall {
    const NAME: &str = "epoch.recall";
    const LANE: Lane = Lane::Data;
}

impl Request for Recall {
    type Response = Option<State>;
}

impl Message for Recollect {
    const NAME: &str = "epoch.recollect";
    const LANE: Lane = Lane::Control;
}

impl Request for Recollect {
    type Response = Vec<TransactionId>;
}

impl Message for Audit {
    const NAME: &str = "epoch.audit";
    const LANE: Lane = Lane::Data;
}

impl Request for Audit {
    /// A replica that does not lead says which one does, if it knows.
    type Response = Result<Findings, Option<Address>>;
}

/// This node as a witness, from its first moment.
pub(crate) struct Witness {
    replicas: Replicas,
    memento: Mutex<Option<State>>,
    /// See [`Testimony::is_sound`].
    pub is_sound: Arc<AtomicBool>,
}

impl Witness {
    pub fn new(replicas: Replicas) -> Witness {
        let memento = replicas.memento().unwrap_or_else(|error| {
            tracing::warn!(%error, "this node's copy of the catalog cannot be read");
            None
        });
        Witness { replicas, memento: Mutex::new(memento), is_sound: Arc::default() }
    }

    /// Must come before anything on this node can act on the state.
    pub fn note(&self, state: &State) {
        self.replicas.raise_postmark(state.postmark());
    }

    fn with_latest<T>(
        &self,
        node: Option<&dyn Local>,
        read: impl FnOnce(&State) -> T,
    ) -> Option<T> {
        let timeline = node.map(|node| node.timeline());
        let memento = self.memento.lock();
        let states = memento.iter().chain(timeline.as_ref().map(|it| it.state()));
        states.max_by_key(|state| state.epoch).map(read)
    }

    pub fn testify(&self, node: Option<&dyn Local>, opened_at: Option<u64>) -> Testimony {
        Testimony {
            postmark: self.replicas.postmark(),
            remembers: self.with_latest(node, State::postmark),
            clock: node.map(Local::clock).unwrap_or_default(),
            is_sound: self.is_sound.load(Relaxed),
            has_joined: node.is_some(),
            is_trusted: self.replicas.is_trusted(crate::ids::SEQUENCER),
            is_short: self.replicas.is_short(),
            opened_at,
        }
    }

    pub fn postmarks(&self, node: Option<&dyn Local>) -> Vec<Postmark> {
        self.with_latest(node, State::postmark)
            .into_iter()
            .chain([self.replicas.postmark()])
            .collect()
    }

    pub fn recall(&self, node: Option<&dyn Local>) -> Option<State> {
        self.with_latest(node, State::clone)
    }

    /// The id that this node last had, by its disk.
    pub fn former_id(&self, address: &Address) -> Option<NodeId> {
        Some(self.memento.lock().as_ref()?.membership.node_at(address)?.id)
    }

    /// Keeps the node's state, unless the memento is as late as `wanted`. Returns the size of what was
    /// written, with its catalog before compression. A node that has been retired keeps the last state that says who it was.
    pub fn keep(&self, node: &dyn Local, wanted: Epoch) -> usize {
        let state = node.timeline().state().clone();
        let mut memento = self.memento.lock();
        let is_kept = memento.as_ref().is_some_and(|kept| kept.epoch >= wanted.min(state.epoch));
        if is_kept || state.membership.node(node.id()).is_none() {
            return 0;
        }
        state.schema.catalog.weight() + self.replicas.keep_memento(&*memento.insert(state))
    }

    /// Returns once the disk has a memento of this epoch, which the node must have, or a later one.
    pub async fn remember(&self, node: &dyn Local, epoch: Epoch) {
        self.keep(node, epoch);
        self.replicas.sync_memento().await;
    }
}
