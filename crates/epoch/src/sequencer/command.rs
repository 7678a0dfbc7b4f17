//! What the sequencer logs. Everything that depends on a clock or on the leader's memory is
//! decided before it gets here, so that every replica computes the same frames.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_host::Address;
use tributary_schema::{Delta, SequenceId, SourceId};

use crate::state::State;
use crate::{
    Amendment, ClusterTime, Epoch, Frame, NodeId, NodeRole, Report, ShardId, Tenure, Transaction,
};

/// The clock is logged at least this often, even when there is nothing else to say.
pub(super) const CLOCK_LEASE: Duration = Duration::from_secs(5);

/// Makes at most one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Command {
    pub now: ClusterTime,
    /// Each shard's in order. One that does not start at the shard's place is ignored.
    pub reports: Vec<Arc<ShardReport>>,
    pub aborts: Vec<Transaction>,
    pub orders: Orders,
    pub requests: Vec<Request>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    /// The term of the leader that made it.
    pub term: u64,
    pub report: Report,
}

/// What the leader concluded from the state at `base`. Void if another epoch got in between.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    pub base: Epoch,
    pub amendments: Vec<Amendment>,
    /// Indexes that every shard has ingested past their backfill.
    pub publish: Vec<SourceId>,
    /// The horizon may move up to here, if there is a frame to carry that.
    pub horizon: Epoch,
}

/// Something that a node asks for and waits on. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Creates the first membership, unless there is one.
    Found(Vec<Amendment>),
    /// A node has started.
    Join {
        address: Address,
        zone: String,
        #[serde(default)]
        role: NodeRole,
    },
    Drain(NodeId),
    /// Halves a shard, unless its last hash is no longer `end`.
    Split {
        shard: ShardId,
        end: u32,
    },
    SwapCatalog {
        nonce: u64,
        expected: u64,
        delta: Arc<Delta>,
    },
    /// Has a transaction, for which no prepare has been sent yet, change the catalog as it commits.
    Stake(Transaction, Stake),
    Announce(Bytes),
    /// Skips numbers of a sequence.
    Allocate {
        sequence: SequenceId,
        count: u64,
    },
    Census,
    /// Changes nothing. Its answer is the newest epoch.
    Newest,
    /// A leader's first. It names the epochs that this leader makes.
    Mark(u64),
    /// Alone in its command. Replaces the ledger, unless that is no longer at the orders' `base`.
    Rebuild(Box<Rebuilt>),
    /// Alone in its command, and a leader's first. Puts every shard in [doubt](super::doubt).
    Doubt,
    /// Ends that for a shard.
    Heard(ShardId),
    /// A node has started whose disk says that it had this id.
    Return {
        address: Address,
        zone: String,
        former: NodeId,
        #[serde(default)]
        role: NodeRole,
    },
    /// Makes `node` the holder of a sequence, with a block of `count`, if the last holder is `former`.
    Appoint {
        sequence: SequenceId,
        count: u64,
        node: NodeId,
        former: Option<Tenure>,
    },
    /// Gives the holder another block, if it still is the holder.
    Extend {
        sequence: SequenceId,
        count: u64,
        tenure: Tenure,
    },
    /// See [`Event::Withdrawn`](crate::Event::Withdrawn).
    Withdraw(NodeId),
    /// Takes back a [`Request::Drain`] of a node that is running.
    Keep(NodeId),
}

impl Request {
    /// The node that it asks to have admitted.
    pub fn joiner(&self) -> Option<&Address> {
        match self {
            Request::Join { address, .. } | Request::Return { address, .. } => Some(address),
            _ => None,
        }
    }
}

/// A change of the catalog that rests on a transaction. That aborts unless the catalog's version is
/// still `expected`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stake {
    pub expected: u64,
    pub delta: Arc<Delta>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Holds from this epoch on.
    Done(Epoch),
    /// Nothing happened, because of how things stood at this epoch.
    Rejected(Epoch),
    /// A cache node has this id from this epoch on.
    Admitted(Epoch, NodeId),
    /// The first number of the block.
    Allocated(u64),
    Census(Census),
    /// Nothing happened: the sequencer's only voter does not name the joining node in `--join`.
    Unnamed,
    /// Nothing happened: the joining cache node [cannot be admitted](crate::turnover::admit).
    Unwanted,
    /// Nothing happened: the sequencer is being rebuilt, and needs the joining node's shards.
    Rebuilding,
    /// Nothing happened: the node is of another history.
    Forked,
}

/// How things stood at the sequencer when it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub epoch: Epoch,
    /// How many numbers each sequence had handed to nodes.
    pub drawn: BTreeMap<SequenceId, u64>,
}

#[derive(Debug, Default)]
pub struct Applied {
    pub frame: Option<Arc<Frame>>,
    /// One for each request.
    pub answers: Vec<Answer>,
}

/// What a [rebuild](super::rebuild) goes on from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rebuilt {
    pub state: State,
    pub clock: ClusterTime,
    /// The state has the ledger's changes of the catalog through this epoch.
    pub shared: Epoch,
    /// The transactions that may have had either outcome, and whether each is now committed.
    pub guesses: Vec<(Transaction, bool)>,
}
