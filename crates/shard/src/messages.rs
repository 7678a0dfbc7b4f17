//! What one node's client sends to another node's service.
//!
//! Every message may be repeated: reads change nothing, and a write or prepare carries an id.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tributary_epoch::{ClusterTime, Epoch, Moment, Position, ShardId, Span};
use tributary_host::{self as host, Address};
use tributary_schema::{Definition, KeyHash, SourceId, Window};

use crate::locks::wire::{Exchange, Heard, Pass};
use crate::{
    Extract, KeyChanges, KeyRange, Labelled, Locks, Page, PlaceChanges, Prepare, Pulled, ReadClass,
    ReadFailure, Request, Selection, Sieve, Target, TenancyId, WriteResult,
};

/// How long a caller waits for the answer to a [`Read`] that is not bulky.
pub(crate) const CALL_PATIENCE: Duration = Duration::from_millis(700);

/// The bytes that `value` takes in a message or a log.
pub(crate) fn encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("message types can be encoded")
}

/// A question that any replica of a shard can answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Lookup {
        target: Target,
        moment: Moment,
        ranges: Vec<KeyRange>,
    },
    /// A replica whose label is before `floor` counts as behind.
    Index {
        source: SourceId,
        floor: Epoch,
        ranges: Vec<KeyRange>,
    },
    Scan {
        definition: Arc<Definition>,
        moment: Moment,
        from: Option<Bytes>,
    },
    /// The keys of the table's rows that were written after `since`, as a page.
    Touched {
        table: tributary_schema::TableId,
        since: Position,
        moment: Moment,
    },
    /// An index has no `moment`, and counts as behind if its label is before `floor`.
    Extract {
        source: SourceId,
        moment: Option<Moment>,
        floor: Epoch,
        hashes: RangeInclusive<u32>,
    },
    Changes {
        span: Span,
        selection: Selection,
        may_abridge: bool,
    },
    /// What `span` did to some ranges, whose limits count the changes of one entry.
    Places {
        span: Span,
        source: SourceId,
        ranges: Vec<KeyRange>,
    },
    /// A replica counts as behind until it has this version of the catalog, and the outcomes of all
    /// prepares up to `through`.
    Fence {
        catalog: u64,
        through: Position,
    },
    /// The changes of about the first `bytes` of the records of `span`. The caller waits long enough for `room` bytes.
    Portion {
        span: Span,
        selection: Selection,
        bytes: usize,
        room: usize,
    },
    /// Which keys of `source` the span changed, of those that pass `among`.
    Keys {
        span: Span,
        source: SourceId,
        among: Sieve,
    },
}

impl Question {
    /// How many keys it names, or one if it is of another kind.
    pub fn keys(&self) -> usize {
        use Question::{Index, Lookup, Places};
        match self {
            Lookup { ranges, .. } | Index { ranges, .. } | Places { ranges, .. } => ranges.len(),
            _ => 1,
        }
    }

    /// Whether it is about the change log.
    pub fn is_pull(&self) -> bool {
        use Question::{Changes, Keys, Places, Portion};
        matches!(self, Changes { .. } | Places { .. } | Portion { .. } | Keys { .. })
    }

    /// Whether its cost has to do with the size of a table or a load, not with a few keys.
    pub fn is_bulky(&self) -> bool {
        matches!(
            self,
            Question::Scan { .. }
                | Question::Extract { .. }
                | Question::Portion { .. }
                | Question::Keys { .. }
                | Question::Changes { selection: Selection::Hashes { .. }, .. }
        )
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Lookup(Vec<Window>),
    Index(Labelled),
    Scan(Page),
    Extract(Epoch, Extract),
    Changes(Pulled),
    Places(Vec<PlaceChanges>),
    Fence {
        applied: Position,
        visible: Position,
    },
    /// With what is left of the span.
    Portion(Vec<KeyChanges>, Option<Span>),
    /// The portion needs this much room.
    Oversized(usize),
    Keys(Vec<KeyHash>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Unanswered {
    Failed(ReadFailure),
    /// The node has no replica of the shard, or one that is recovering.
    Absent,
    Overloaded,
}

/// All that a caller wants from one node.
#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub class: ReadClass,
    pub questions: Vec<(ShardId, Arc<Question>)>,
}

impl Read {
    pub fn is_bulky(&self) -> bool {
        self.questions.iter().any(|(_, question)| question.is_bulky())
    }
}

impl host::Message for Read {
    const NAME: &str = "shard.read";
    const LANE: host::Lane = host::Lane::Reads;

    fn lane(&self) -> host::Lane {
        match self.class {
            _ if self.is_bulky() => host::Lane::Bulk,
            ReadClass::Maintenance => host::Lane::Data,
            ReadClass::Fill | ReadClass::Uncached => host::Lane::Reads,
        }
    }
}

impl host::Request for Read {
    type Response = Vec<Result<Answer, Unanswered>>;
}

/// Why a node did not run a write or a prepare. This call has had no effect, though an earlier one
/// with the same id may have.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Declined {
    NotLeader(Option<Address>),
    /// Too much is waiting, or the leader has yet to hear of the caller's catalog.
    Busy,
    /// The shard has not been sequenced for a while, so nothing that it logs would be visible.
    Stalled,
    /// The leader cannot tell the time on the call's clock, or the call has expired. This is what its own shows.
    OtherClock(Clock, ClusterTime),
}

/// What a call's cutoffs are measured on. Each runs steadily, but says nothing of any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Clock {
    /// That of the sequencer's leader in this term, which every node follows.
    Sequencer(u64),
    /// That of the shard's leader in this term. It costs a round trip to read.
    Leader(u64),
}

/// A request that only a shard's leader can serve.
pub(crate) trait ForLeader:
    host::Request<Response = Result<Self::Success, Declined>>
{
    type Success: Serialize + DeserializeOwned + Send + 'static;
    const RELAYED_NAME: &'static str;
}

/// Asks a node to pass a request on to one that the caller cannot reach.
#[derive(Serialize, Deserialize)]
pub(crate) struct Relayed<R> {
    pub to: Address,
    pub timeout: Duration,
    pub request: R,
}

impl<R: ForLeader> host::Message for Relayed<R> {
    const NAME: &'static str = R::RELAYED_NAME;
    const LANE: host::Lane = R::LANE;
}

impl<R: ForLeader> host::Request for Relayed<R> {
    type Response = R::Response;
}

/// Single-shard writes, for the shard's leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct Submit {
    pub shard: ShardId,
    /// The newest version of the catalog that the writes were planned against.
    pub catalog: u64,
    pub request: Request,
    /// How many of the writes the caller knows to have met locks. The leader answers as soon as
    /// that number is different, and otherwise queues them for up to `patience`.
    pub locked: usize,
    pub patience: Duration,
    /// For each write, when the leader must stop proposing it. Its caller gives up soon after, and may
    /// then write again by way of another node.
    pub cutoffs: Vec<ClusterTime>,
    /// If it comes later than this, its sender may be long dead, and has to show otherwise by calling again.
    pub expires: ClusterTime,
    pub clock: Clock,
    /// For the writes whose writers hold locks here, by position.
    pub passes: BTreeMap<usize, Pass>,
    /// Whether an earlier call may have brought the request to the log.
    pub is_repeat: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Results {
    pub position: Position,
    pub results: Vec<WriteResult>,
}

impl host::Message for Submit {
    const NAME: &str = "shard.submit";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Submit {
    type Response = Result<Results, Declined>;
}

impl ForLeader for Submit {
    type Success = Results;
    const RELAYED_NAME: &str = "shard.submit.relayed";
}

/// Decides which of two transactions gives way: the greater. It is kept across retries, so every
/// transaction comes to be the oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Age {
    pub began: ClusterTime,
    pub tiebreak: u64,
}

/// Asks a shard's leader for its vote on a transaction.
#[derive(Serialize, Deserialize)]
pub(crate) struct Canvass {
    pub shard: ShardId,
    pub catalog: u64,
    pub age: Age,
    pub locks: Locks,
    /// The transaction holds no locks, and will ask for no others until it has this vote. So it may
    /// wait for anyone.
    pub patient: bool,
    /// Only a fault can fail any part of it, so it may go [in line](crate::Terms::is_in_line). Others may then follow it
    /// on other shards, so it waits for nobody.
    pub is_sure: bool,
    /// Whether an earlier call may have brought it to the log.
    pub is_repeat: bool,
    pub prepare: Prepare,
    /// As for a [`Submit`]. The transaction's deadline does not say on which sequencer's clock it is.
    pub cutoff: ClusterTime,
    pub expires: ClusterTime,
    pub clock: Clock,
    pub pass: Option<Pass>,
}

/// Any failure but [`Failure::Expired`](crate::Failure::Expired) is a logged refusal.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub position: Position,
    pub result: WriteResult,
}

impl host::Message for Canvass {
    const NAME: &str = "shard.canvass";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Canvass {
    type Response = Result<Ballot, Declined>;
}

impl ForLeader for Canvass {
    type Success = Ballot;
    const RELAYED_NAME: &str = "shard.canvass.relayed";
}

impl host::Message for Exchange {
    const NAME: &str = "shard.locks";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Exchange {
    type Response = Result<Heard, Declined>;
}

impl ForLeader for Exchange {
    type Success = Heard;
    const RELAYED_NAME: &str = "shard.locks.relayed";
}

/// Asks a node whether it still has a tenancy, at any shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct RollCall(pub TenancyId);

impl host::Message for RollCall {
    const NAME: &str = "shard.locks.roll_call";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for RollCall {
    type Response = bool;
}
