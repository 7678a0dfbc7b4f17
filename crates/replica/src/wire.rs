//! What replicas say to each other.
//!
//! All that a node has for one peer in one turn, over all groups, is one [`Bundle`]. Peer input
//! never reaches the protobuf parser, and an append's indexes are gapless by construction.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};
use tributary_host::Lane;

use crate::leaps::Leap;
use crate::membership::Seating;
use crate::pedigree::Descent;
use crate::recovery::Report;
use crate::{EntryId, GroupId, Postmark};

#[derive(Serialize, Deserialize)]
pub struct Bundle(pub Vec<Envelope>, pub Postmark);

impl tributary_host::Message for Bundle {
    const NAME: &str = "replica.packet.v1";
    const LANE: Lane = Lane::Control;
}

/// The same on another lane. It arrives as a [`Bundle`]. The flag says that its group is [urgent](crate::Machine::URGENT).
#[derive(Serialize, Deserialize)]
pub struct BulkBundle(pub Bundle, #[serde(skip)] pub bool);

impl tributary_host::Message for BulkBundle {
    const NAME: &str = Bundle::NAME;
    const LANE: Lane = Lane::Bulk;

    fn is_freight(&self) -> bool {
        self.1
    }
}

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub group: GroupId,
    pub from_boot: u64,
    /// The receiver's boot, as the sender knew it when it wrote the body. Zero if it knew none.
    pub to_boot: u64,
    pub standing: Standing,
    /// Left out of a leader's and its followers' messages, once both boots are known to have its reign.
    pub descent: Option<Descent>,
    pub body: Body,
}

/// How far the sender has recovered.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Surveying,
    CatchingUp,
    Ready,
    /// Recovered, but about to stop. It still votes and acknowledges, but should not be made leader.
    Leaving,
    /// Recovered, but it [is late](crate::Replicas::set_late) or [is narrow](crate::soundings), and leads only if nobody else can.
    Stalling,
}

impl Standing {
    pub fn is_staying(self) -> bool {
        matches!(self, Standing::Ready | Standing::Stalling)
    }
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Raft(RaftMessage),
    /// Asks for a report, and passes on the newest membership that the sender knows of.
    Survey(Seating),
    Report(Report),
    /// An entry that the leader appended after learning of the receiver's boot.
    Barrier(EntryId),
    /// Asks for a release, and names the last entry that the sender has committed.
    Spare(EntryId),
    /// Refuses one. This committed entry is in the place of another that the receiver has committed.
    Fork(EntryId),
    /// A committed entry, as of which the receiver has no seat, and the births that the receiver
    /// may have taken part in.
    Release(EntryId, BTreeSet<EntryId>),
    /// The sender will never vote or acknowledge again, and got no further than this term.
    Farewell {
        term: u64,
        meeting: u64,
    },
    /// The meeting that a farewell must name, or `None` if there is no more to say.
    Echo(Option<u64>),
    /// Comes before a release, if the group has accepted a loss since the entry that was named.
    Leap(Leap),
    Pact(Parley),
    /// The receiver's message was dropped, since its descent was of another history or said too little.
    Unrecognised {
        /// Whether the receiver has a seat, as far as the sender knows.
        is_seated: bool,
    },
}

/// See `replica/pact.rs`.
#[derive(Serialize, Deserialize)]
pub enum Parley {
    Pledge(Terms),
    /// The meeting that a pledge must name.
    Meeting(u64),
    /// With a random number, which the answer repeats.
    Withdraw(u64),
    Withdrawn(u64),
}

/// Beyond this term and the entry `last`, the sender promises nothing that the receiver has no part in.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Terms {
    /// The entry of the seats under which that holds.
    pub seating: EntryId,
    pub term: u64,
    pub last: EntryId,
    pub meeting: u64,
    /// The [notary](crate::notary) records a withdrawal later than this.
    pub time: u64,
}

/// The kinds that cross the network. A kind's number on the wire is its place here.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

#[derive(Serialize, Deserialize)]
pub struct RaftMessage {
    kind: u8,
    pub term: u64,
    log: EntryId,
    commit: EntryId,
    /// The hint of a rejection.
    rejected: Option<u64>,
    wants_snapshot: bool,
    /// Whether a candidate was asked to stand by the leader.
    handed_over: bool,
    entries: Vec<WireEntry>,
}

#[derive(Serialize, Deserialize)]
struct WireEntry {
    term: u64,
    reseats: bool,
    bytes: Bytes,
}

impl RaftMessage {
    pub fn pack(message: Message) -> Self {
        let kind = KINDS.iter().position(|&kind| kind == message.msg_type);
        let entries = message.entries.into_iter().map(|entry| {
            let reseats = entry.entry_type == EntryType::EntryConfChange;
            let bytes = if reseats { entry.context } else { entry.data };
            WireEntry { term: entry.term, reseats, bytes }
        });
        Self {
            kind: kind.expect("nothing is forwarded, and snapshots travel apart") as u8,
            term: message.term,
            log: EntryId { term: message.log_term, index: message.index },
            commit: EntryId { term: message.commit_term, index: message.commit },
            rejected: message.reject.then_some(message.reject_hint),
            wants_snapshot: message.request_snapshot != raft::INVALID_INDEX,
            handed_over: message.context == raft::CAMPAIGN_TRANSFER,
            entries: entries.collect(),
        }
    }

    /// `None` for what no replica would send, and Raft might panic on.
    pub fn unpack(self, from: u64, to: u64) -> Option<Message> {
        let msg_type = *KINDS.get(usize::from(self.kind))?;
        let in_range = self.term > 0
            && self.term.max(self.log.index).max(self.rejected.unwrap_or(0)) < 1 << 62;
        let terms = || self.entries.iter().map(|entry| entry.term);
        let well_formed = msg_type != MessageType::MsgAppend
            || (self.log.index == 0) == (self.log.term == 0)
                && [self.log.term.max(1)].into_iter().chain(terms()).chain([self.term]).is_sorted();
        if !in_range || !well_formed {
            return None;
        }
        let entries = self.entries.into_iter().zip(self.log.index + 1..).map(|(wire, index)| {
            let entry = Entry { term: wire.term, index, ..Entry::default() };
            match wire.reseats {
                true => {
                    Entry { entry_type: EntryType::EntryConfChange, context: wire.bytes, ..entry }
                }
                false => Entry { data: wire.bytes, ..entry },
            }
        });
        Some(Message {
            msg_type,
            from,
            to,
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit: self.commit.index,
            commit_term: self.commit.term,
            reject: self.rejected.is_some(),
            request_snapshot: self.wants_snapshot.into(),
            reject_hint: self.rejected.unwrap_or(0),
            context: Bytes::from_static(if self.handed_over {
                raft::CAMPAIGN_TRANSFER
            } else {
                &[]
            }),
            entries: entries.collect(),
            ..Message::default()
        })
    }
}
