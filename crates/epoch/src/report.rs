//! What a shard tells the sequencer, and what the sequencer decides about transactions.
//!
//! The sequencer is the commit point of a write that spans shards. Each participant logs exactly
//! one [`Vote`], the first epoch whose cut holds a prepare from every participant commits the
//! transaction, and a refusal, the deadline, or the gateway's request or loss makes an epoch abort it.
//! A prepare may [follow](Choice::After) others that are undecided, and then commits only with or after them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::Address;
use tributary_schema::SourceId;

use crate::{Digest, Epoch, NodeId, Position, ShardId, Split};

/// A reading of the sequencer's clock, in milliseconds.
///
/// That clock has nothing to do with the time of day, so a machine's clock may jump without harm.
/// It only ever decides when to give up.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClusterTime(pub u64);

impl std::ops::Add<Duration> for ClusterTime {
    type Output = ClusterTime;

    fn add(self, duration: Duration) -> ClusterTime {
        ClusterTime(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// Names one attempt at a transaction. A retry takes a new id.
///
/// A large write is several transactions, its *rounds*, so that no one log entry is long. They have the same
/// participants and deadline, each id tells all the others, and an epoch commits them all or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId(pub u128);

impl TransactionId {
    /// How much of a [mark](crate::history) an id carries.
    const MARK_MASK: u64 = (1 << 24) - 1;
    /// Above every node's id, so that no earlier release has set it.
    const IS_ROUND: u128 = 1 << 31;
    /// The same. It says that each of the next two numbers has twelve bits, and not eight.
    const IS_LONG: u128 = 1 << 30;
    /// Where a round's id has its number, and then that of the last round.
    const ROUND_SHIFT: u32 = 33;
    /// The most rounds that one write can have.
    pub const MOST_ROUNDS: usize = 2048;

    /// `mark` is that of the gateway's newest epoch.
    pub(crate) fn new(gateway: NodeId, is_staked: bool, mark: u64, random: [u64; 2]) -> Self {
        let high = random[0] & !Self::MARK_MASK | mark & Self::MARK_MASK;
        let low = random[1] << 33 | u64::from(is_staked) << 32 | u64::from(gateway.0);
        Self(u128::from(high) << 64 | u128::from(low))
    }

    /// Whether it began in an epoch with this mark.
    pub(crate) fn began_under(self, mark: u64) -> bool {
        ((self.0 >> 64) as u64 ^ mark) & Self::MARK_MASK == 0
    }

    /// Whether it must not commit without a change of the catalog, which only the sequencer holds.
    pub fn is_staked(self) -> bool {
        self.0 >> 32 & 1 == 1
    }

    /// The node that began it.
    pub fn gateway(self) -> NodeId {
        NodeId((self.0 & !(Self::IS_ROUND | Self::IS_LONG)) as u32)
    }

    /// Makes a new id that of the first of so many rounds.
    pub fn in_rounds(self, rounds: usize) -> Self {
        assert!(rounds <= Self::MOST_ROUNDS, "a write has at most `MOST_ROUNDS`");
        if rounds == 1 {
            return self;
        }
        let id = Self(self.0 | Self::IS_ROUND | if rounds > 256 { Self::IS_LONG } else { 0 });
        let (width, last) = (id.round_bits(), rounds as u128 - 1);
        let rest = id.0 & !(((1 << (2 * width)) - 1) << Self::ROUND_SHIFT);
        Self(rest | last << (Self::ROUND_SHIFT + width))
    }

    /// Whether its write has over 256 rounds.
    pub fn is_long(self) -> bool {
        self.is_round() && self.0 & Self::IS_LONG != 0
    }

    fn round_bits(self) -> u32 {
        if self.is_long() { 12 } else { 8 * u32::from(self.is_round()) }
    }

    /// Whether its write has other rounds.
    pub fn is_round(self) -> bool {
        self.0 & Self::IS_ROUND != 0
    }

    /// Those of all its write's rounds, in order. That is usually just itself.
    pub fn rounds(self) -> impl ExactSizeIterator<Item = TransactionId> {
        let width = self.round_bits();
        let last = (self.0 >> (Self::ROUND_SHIFT + width)) as u16 & ((1 << width) - 1);
        (0..=last).map(move |round| Self(self.write().0 | u128::from(round) << Self::ROUND_SHIFT))
    }

    /// That of its write's first round, which stands for them all.
    pub fn write(self) -> Self {
        Self(self.0 & !(((1 << self.round_bits()) - 1) << Self::ROUND_SHIFT))
    }
}

/// Made by [`Cluster::begin`](crate::Cluster::begin), and carried unchanged by every prepare and
/// every vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub id: TransactionId,
    /// Sorted and distinct.
    pub participants: Vec<ShardId>,
    /// No epoch commits it after this. A shard must remember its vote until well past this time.
    pub deadline: ClusterTime,
}

impl Transaction {
    /// All the [rounds](TransactionId) of its write, in order.
    pub fn rounds(&self) -> impl ExactSizeIterator<Item = Transaction> {
        self.id.rounds().map(|id| Transaction { id, ..self.clone() })
    }
}

/// All that a run of a shard's committed log entries means to the rest of the cluster.
///
/// Every report costs an epoch, so a run in which nothing happened that anyone waits for (only an
/// index's ingestion, say) should be left for the next report to cover.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The run is `(after, through]`, and is not empty.
    pub after: Position,
    pub through: Position,
    /// Of the plain writes.
    pub digest: Digest,
    pub votes: Vec<Vote>,
    /// The transactions whose outcome entries are in the run.
    pub resolved: Vec<TransactionId>,
    /// The sources whose backfill ended in the run. Naming one that ended earlier is harmless.
    pub backfilled: Vec<SourceId>,
    /// If the run's last entry split the shard. A run never goes on past such an entry.
    pub birth: Option<Birth>,
}

/// A shard's word that it has split, from which the sequencer adds the new shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Birth {
    pub split: Split,
    /// The new shard's first voters.
    pub voters: Vec<Address>,
}

impl Report {
    /// Roughly how much memory it takes.
    pub(crate) fn weight(&self) -> usize {
        let held = self.votes.iter().flat_map(|vote| vote.choice.prepare()).map(|it| &it.digest);
        let digests = held.chain([&self.digest]).map(Digest::weight).sum::<usize>();
        size_of::<Report>() + size_of_val(&self.votes[..]) + digests
    }
}

/// A shard's one answer to a write that spans shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub transaction: Transaction,
    pub choice: Choice,
}

/// Its first two variants are stored as the `Option<Prepare>` of earlier formats was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Choice {
    Against,
    For(Prepare),
    /// For, if these commit. They have prepared earlier on the same shard, and this prepare has built on their rows.
    After(Prepare, Vec<TransactionId>),
}

impl Choice {
    /// `None` for a refusal.
    pub fn prepare(&self) -> Option<&Prepare> {
        match self {
            Choice::Against => None,
            Choice::For(prepare) | Choice::After(prepare, _) => Some(prepare),
        }
    }
}

impl From<Option<Prepare>> for Choice {
    fn from(prepare: Option<Prepare>) -> Self {
        prepare.map_or(Choice::Against, Choice::For)
    }
}

/// A vote in favour: where it was logged, and what it will change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepare {
    pub position: Position,
    /// The sequencer holds this back until the epoch that commits the transaction.
    pub digest: Digest,
}

/// How far one index has got on one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ingestion {
    pub source: SourceId,
    /// Everything through this epoch is ingested or recorded as owed.
    pub label: Epoch,
    /// The frames and changes after this epoch are still needed: the label, or less with a debt.
    pub needs: Epoch,
}

/// An epoch's verdict on a transaction. Only the first one for an id counts for the transaction
/// as a whole. Later ones are aborts that release the prepares which arrived since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub transaction: TransactionId,
    pub committed: bool,
    pub prepares: Vec<(ShardId, Position)>,
}

impl Decision {
    pub(crate) fn outcome(&self, epoch: Epoch) -> Outcome {
        if self.committed { Outcome::Committed(epoch) } else { Outcome::Aborted }
    }
}

/// What the sequencer decided about a write that spans shards. It is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The transaction is visible from this epoch.
    Committed(Epoch),
    Aborted,
}

/// A prepare that has been decided, and whose outcome entry is not yet under the cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unresolved {
    pub transaction: TransactionId,
    pub prepare: Position,
    pub outcome: Outcome,
}

/// What a shard's leader says of it every few seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub bytes: u64,
    /// Steps of writes in a second. Reads are left out: caches and mirrors take the hot ones, any
    /// replica takes the rest, and a shard that was moved for them would only draw others.
    pub operations: u64,
    /// Of those, the steps of writes that a split would make span both halves.
    pub spanning: u64,
    /// Whether the thread that applies it is full, while another could take a half to an idle core.
    pub needs_thread: bool,
}
