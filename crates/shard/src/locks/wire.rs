//! What a node and a shard's leader say to each other about locks.
//!
//! A node sends numbered *steps*, and the leader numbered answers. Each call repeats the steps that
//! are not acknowledged, and each reply the answers, so both arrive once and in order. The numbers
//! start again with each leader, to which the node first claims all that it holds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_epoch::{ClusterTime, Epoch, NodeId, Position, ShardId, TransactionId};
use tributary_schema::TableId;
use tributary_value::Row;

use super::name::{Lock, LockName};
use super::register::TenancyId;

/// A tenancy ends no sooner than this after its leader last heard from it, or began to lead. It leaves a
/// node time for an election. One for rows ends sooner if its node counts as down.
pub(crate) const LEASE: Duration = Duration::from_secs(4);
/// For this long after a node's last lock in a table, the next needs no entry in the log.
pub(crate) const LINGER: Duration = Duration::from_secs(2);
/// The most locks in one step, so that a leader's other work does not wait for long.
pub(crate) const MAX_LOCKS_PER_STEP: usize = 4096;

/// A session, or a write that waits for its turn. The number is never used twice on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LockerId {
    pub node: NodeId,
    pub number: u64,
}

/// Orders all that one node does about locks. It also names an [`Ask`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(pub u64);

/// Orders the holders of a row that has been [handed on](super::handover).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank(pub u64);

/// One leader's time in office. A replica may lead more than once in a term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reign {
    pub term: u64,
    pub random: u64,
}

/// A call to a shard's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub shard: ShardId,
    /// The last hash that the node takes to be the shard's.
    pub last: u32,
    pub node: NodeId,
    /// `None` asks for one.
    pub tenancy: Option<TenancyId>,
    /// Of the leader for which the steps are numbered.
    pub reign: Reign,
    /// How many steps came before these.
    pub first: u64,
    pub steps: Vec<Step>,
    /// How many answers the node has had.
    pub heard: u64,
    /// Whether the reply should wait a while for an answer.
    pub listens: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Heard {
    Opened {
        reign: Reign,
        tenancy: TenancyId,
    },
    /// The tenancy stands, but this leader needs its claims.
    NewReign(Reign),
    /// The tenancy is over, and its locks are lost.
    Ended,
    /// The leader has `taken` so many steps, and gave `first` answers before these.
    Answers {
        taken: u64,
        first: u64,
        answers: Vec<(Stamp, Answer)>,
        /// Whether it has put off a question of this tenancy's until another has claimed its locks.
        is_deferring: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// An earlier leader, or the shard's parent, granted these. See [`Pass::stamp`] for `since`.
    Claim {
        locker: u64,
        since: Stamp,
        rank: Rank,
        locks: Vec<Lock>,
    },
    /// There are no more claims. An earlier leader was told that these tables were no longer locked whole, at these epochs.
    Claimed(Vec<(TableId, Epoch)>),
    Ask(Ask),
    Release(Release),
    /// The node holds nothing, and ends its tenancy.
    Leave,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub locker: u64,
    pub stamp: Stamp,
    /// A new leader restores the order of its queues by this.
    pub since: ClusterTime,
    /// The last hash that the node took to be the shard's. If a split has made that wrong for this
    /// question, there is no answer, and the node asks again when it hears of the split.
    pub last: u32,
    /// A wait that does is kept only by holders.
    pub goes_first: bool,
    /// If so, its last lock is of a row that may be [handed on](super::handover), and a wait is not kept by those who do.
    pub takes_over: bool,
    pub question: Question,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Wait(Lock),
    /// Takes those that are free.
    Try(Vec<Lock>),
    /// Only says which are.
    Peek(Vec<Lock>),
    /// From when these rows, which the locker has taken over, may be read. It waits until their earlier holders have gone.
    CatchUp(Vec<Lock>),
    /// Whether the tenancy still stands, as only a round through the log can tell.
    Confirm,
    /// For whom the locker waits.
    Explain,
    /// Lets the locker's wait with this stamp pass others that only wait too.
    Promote(Stamp),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// All but the `busy` ones are taken, or were free. Their rows may be read at any epoch from
    /// `epoch` on that covers `position`, unless the row is `handed` on.
    Locks {
        busy: Vec<usize>,
        position: Position,
        epoch: Epoch,
        deletions: Vec<Deletion>,
        handed: Option<Handed>,
        /// Whether another has kept it waiting.
        was_queued: bool,
    },
    /// The leader's node has no room for more.
    Full,
    Blocked(Blockage),
    Done,
}

/// A row as the last commit that was proposed leaves it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Handed {
    pub row: Row,
    /// Of its table.
    pub revision: u32,
    /// The least that its next holder has.
    pub rank: Rank,
    /// The transaction that has prepared it, until that is decided. Only another prepare can follow it.
    pub prepare: Option<TransactionId>,
}

/// The last time that a granted row was deleted, or moved away. Its values cannot show that, if its key was inserted again.
/// For a table, it is a move, and says when that was [reopened](super::Reopenings).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub row: LockName,
    pub by: crate::Disturbance,
    /// It shows at any epoch from `epoch` on that covers `position`.
    pub position: Position,
    pub epoch: Epoch,
    /// Whether the leader learned of it only after the locker had begun to wait for the row.
    pub was_awaited: bool,
    /// An earlier leader proposed it during the wait, and this one cannot tell whether it was made.
    pub is_in_doubt: bool,
}

/// Why a wait goes on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Blockage {
    pub wait: Stamp,
    pub lock: Lock,
    /// The holders that it conflicts with, or else one who is ahead in the queue.
    pub by: Vec<LockerId>,
    pub is_by_queue: bool,
}

/// It also ends the locker's wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Release {
    pub locker: u64,
    pub stamp: Stamp,
    /// `None` for all.
    pub locks: Option<Vec<Lock>>,
    /// The next holder must see all that this one may have.
    pub epoch: Epoch,
    /// Whether the locker's last write may yet be committed.
    pub is_in_doubt: bool,
}

/// What a write shows to each shard where its writer holds locks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pass {
    /// Its node's tenancies, each if it holds anything under that.
    pub rows: Option<TenancyId>,
    pub advisory: Option<TenancyId>,
    pub locker: u64,
    /// It is void if the locker has released anything here since.
    pub stamp: Stamp,
    /// Whether the write proves its locks of tables too, wherever it has those.
    pub has_tables: bool,
    /// Whether it has taken over a row, so that others are likely to be waiting for it in turn.
    pub is_awaited: bool,
    /// The last hash that the node took to be the shard's.
    pub last: u32,
}

impl Question {
    /// Those that it would take, or asks about.
    pub fn locks(&self) -> &[Lock] {
        match self {
            Question::Wait(lock) => std::slice::from_ref(lock),
            Question::Try(locks) | Question::Peek(locks) | Question::CatchUp(locks) => locks,
            Question::Confirm | Question::Explain | Question::Promote(_) => &[],
        }
    }

    /// The highest hash that it concerns.
    pub fn reach(&self) -> u32 {
        let hashes = self.locks().iter().map(|lock| lock.name.shard_hash().unwrap_or(u32::MAX));
        if matches!(self, Question::Confirm) { u32::MAX } else { hashes.max().unwrap_or(0) }
    }
}

impl Step {
    /// About how much work it is, in locks.
    pub fn weight(&self) -> usize {
        1 + match self {
            Step::Claim { locks, .. } => locks.len(),
            Step::Ask(ask) => ask.question.locks().len(),
            Step::Release(release) => release.locks.as_ref().map_or(0, Vec::len),
            Step::Claimed(_) | Step::Leave => 0,
        }
    }
}
