//! The small part of a shard's state that its leader acts on.
//!
//! Invariant: a published [`Status`] describes the store after a whole number of entries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_epoch::{ClusterTime, Epoch, Position, ShardId, Split, Transaction, TransactionId};
use tributary_schema::{Catalog, Definition, Input, Map, SourceId, TableId};

use super::mend::Mending;
use crate::{Debt, Registration, TenancyId};

/// What readers and the leader need to know of a replica, apart from its rows.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    pub applied: Position,
    /// The last entry that a reader or the sequencer could tell from an empty one. There is
    /// something to report exactly when this is beyond the cut.
    pub visible: Position,
    pub catalog: Arc<Catalog>,
    /// The prepares that await their outcome.
    pub pending: Arc<BTreeMap<Position, Arc<Pending>>>,
    /// One for each source of the catalog.
    pub sources: Arc<Map<SourceId, Progress>>,
    /// Those that are not [`Stage::Ready`], which is seldom any.
    pub unready: Arc<BTreeSet<SourceId>>,
    /// The change log is gone through this position.
    pub log_floor: Position,
    pub log_bytes: u64,
    /// Votes are remembered for deadlines from this time on.
    pub votes_floor: ClusterTime,
    /// The latest deadline that was voted on. Below `votes_floor`, no votes are left to trim.
    pub last_deadline: Option<ClusterTime>,
    pub extent: Arc<Extent>,
    /// The split that is being prepared.
    pub division: Option<Arc<Division>>,
    /// Entries up to here may have been lost, with an operator's consent. Usually 0.
    pub lost_through: Position,
    /// Who may hold row locks or advisory locks here.
    pub register: Arc<BTreeMap<TenancyId, Registration>>,
    /// The indexes that are being mended, which is seldom any.
    pub mending: Arc<BTreeMap<SourceId, Mending>>,
    /// Whether the shard leaves a [trail](crate::trail).
    pub is_trailed: bool,
}

/// What splits have left of a shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// The last hash that it owns.
    pub last: u32,
    /// The hash under which it keeps scattered sources.
    pub home: u32,
    /// It has had just these hashes since this entry.
    pub since: Position,
    pub children: Vec<ShardId>,
}

/// A split that has been ordered, and not yet made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    pub split: Split,
    /// For each scattered source, how far the lower and the upper half's own copies have got.
    pub halves: BTreeMap<SourceId, [Stage; 2]>,
}

/// A prepare that holds its locks until an epoch decides it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    pub transaction: Transaction,
    pub locks: Locks,
    pub terms: Terms,
}

/// What a pending prepare keeps others from, and what it rests on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// Its locks are only for the tables of its ops, and for those that some source reads together with one of them.
    /// `None` stands for every table.
    pub shares: Option<Vec<Share>>,
    /// Whether others may [follow](super::line) it.
    pub is_in_line: bool,
    /// Those whose rows it has built on, less any that one of them follows.
    pub after: Vec<TransactionId>,
    /// One of those has been aborted here, so it will be too.
    pub is_stranded: bool,
}

/// A prepare's locks in one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub table: TableId,
    /// `None` for all that it has.
    pub locks: Option<Locks>,
}

/// Shard-key values, by hash and across tables, since a source may join any rows that share one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Locks {
    /// Sorted and distinct.
    Hashes(Vec<u32>),
    All,
    /// The second are those of parents that it only refers to, which other children may do too.
    Sharing(Vec<u32>, Vec<u32>),
}

/// How far one shard has built one source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub stage: Stage,
    /// For an index, the epoch through which this shard has ingested. It starts at 0.
    pub label: Epoch,
    /// For an index, what it passed over on the way to `label`, oldest first.
    pub debts: Vec<Debt>,
}

/// How far a source has got with this shard's base rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// The source holds, and writes maintain, the base rows through this key.
    Filling { through: Option<Bytes> },
    /// It holds every row, but prepares from before `at`, which have no changes for it, are pending.
    Filled { at: Position },
    /// It can be read at any moment from `at` on.
    Ready { at: Position },
    /// A write changed more of it than one entry may. It is of no use, and will be replaced.
    Lapsed,
    /// It was ready, and has been [emptied](super::untold). Writes tell of all their changes, but
    /// maintain only the base rows through this key.
    Refilling { through: Option<Bytes> },
    /// The same, but it holds nothing, and waits for a change to this base row, which is too much for it.
    Stuck { row: Bytes },
}

impl Status {
    /// Whether [`Command::Backfill`](crate::Command::Backfill) has work to do.
    pub fn is_backfilling(&self) -> bool {
        let halves = self.division.iter().flat_map(|it| it.halves.values()).flatten();
        let free = self.unready.iter().filter(|id| !self.reads_hollow(**id));
        let mut stages = free.map(|id| &self.sources[id].stage).chain(halves);
        stages.any(|stage| matches!(stage, Stage::Filling { .. } | Stage::Refilling { .. }))
    }

    /// Whether a prepare may [follow](super::line) another. The earlier may lack the changes of a source that is not ready.
    pub fn takes_lines(&self) -> bool {
        self.unready.is_empty() && self.division.is_none()
    }

    /// Whether a source reads a tally that is [hollow](super::untold), and so can be neither derived nor filled.
    pub(super) fn reads_hollow(&self, source: SourceId) -> bool {
        let Definition { base, attachments, .. } = &self.catalog.sources[&source].definition;
        let mut inputs = attachments.iter().map(|it| &it.input).chain([base]);
        inputs.any(|it| matches!(it, Input::Tally(id) if self.sources[id].stage.is_hollow()))
    }

    /// Whether a split waits for the halves' copies of a scattered source. One that is still filling needs none.
    pub fn awaits_halves(&self) -> bool {
        let mut halves = self.division.iter().flat_map(|it| &it.halves);
        halves.any(|(id, it)| {
            !self.sources[id].stage.is_filling() && it.iter().any(Stage::is_filling)
        })
    }
}

impl Pending {
    /// Whether it locks `hash`, or any hash if that is `None`. If it locks only some tables, `matters` says whether
    /// a write to one of those can meet the caller's.
    pub fn bars(&self, hash: Option<u32>, shares: bool, matters: impl Fn(TableId) -> bool) -> bool {
        hash.is_none() || self.has_locks(|locks| locks.bar(hash, shares), matters)
    }

    /// Whether its locks in a table that `matters` pass a test, which more locks would pass too.
    pub fn has_locks(
        &self,
        test: impl Fn(&Locks) -> bool,
        matters: impl Fn(TableId) -> bool,
    ) -> bool {
        let passes = |it: &Share| it.locks.as_ref().is_none_or(&test) && matters(it.table);
        test(&self.locks) && self.terms.shares.as_ref().is_none_or(|it| it.iter().any(passes))
    }
}

impl Terms {
    /// Those of a prepare of an earlier release, which has the same locks in all of its `tables`.
    pub(super) fn of_scope(tables: Option<Vec<TableId>>) -> Self {
        let share = |table| Share { table, locks: None };
        Terms { shares: tables.map(|it| it.into_iter().map(share).collect()), ..Terms::default() }
    }
}

impl Progress {
    /// Whether it is an index whose entries here are of no use until it has been mended.
    pub fn is_broken(&self) -> bool {
        self.debts.first() == Some(&Debt::unpayable())
    }
}

impl Locks {
    /// The locks for ops with these [shard hashes](crate::Op::shard_hash).
    pub fn of(hashes: impl IntoIterator<Item = Option<u32>>) -> Self {
        let Some(mut hashes) = hashes.into_iter().collect::<Option<Vec<u32>>>() else {
            return Locks::All;
        };
        hashes.sort_unstable();
        hashes.dedup();
        Locks::Hashes(hashes)
    }

    /// The same, with whether each op can share its hash.
    pub fn of_sharing(ops: impl IntoIterator<Item = (Option<u32>, bool)>) -> Self {
        let (shared, own): (Vec<_>, Vec<_>) = ops.into_iter().partition(|(_, shares)| *shares);
        match [own, shared].map(|ops| Locks::of(ops.into_iter().map(|(hash, _)| hash))) {
            [own, Locks::Hashes(shared)] if shared.is_empty() => own,
            [Locks::Hashes(own), Locks::Hashes(shared)] => Locks::Sharing(own, shared),
            _ => Locks::All,
        }
    }

    /// Whether one of two writes would have to wait for the other.
    pub fn overlap(&self, other: &Locks) -> bool {
        let bars = |hashes: &[u32], shares| hashes.iter().any(|hash| self.bar(Some(*hash), shares));
        match other {
            Locks::Hashes(hashes) => bars(hashes, false),
            Locks::Sharing(own, shared) => bars(own, false) || bars(shared, true),
            Locks::All => true,
        }
    }

    /// How many hashes they are.
    pub fn count(&self) -> usize {
        match self {
            Locks::Hashes(own) => own.len(),
            Locks::Sharing(own, shared) => own.len() + shared.len(),
            Locks::All => usize::MAX,
        }
    }

    /// From the least to the greatest.
    pub fn extent(&self) -> RangeInclusive<u32> {
        let (own, shared) = match self {
            Locks::Hashes(own) => (own, own),
            Locks::Sharing(own, shared) => (own, shared),
            Locks::All => return 0..=u32::MAX,
        };
        let first = own.first().into_iter().chain(shared.first()).min();
        *first.unwrap_or(&u32::MAX)..=*own.last().max(shared.last()).unwrap_or(&0)
    }

    /// Whether an op with this shard hash has to wait.
    fn bar(&self, hash: Option<u32>, shares: bool) -> bool {
        // Of the many rounds of a large write, all but one are passed over by their ends.
        let has = |hashes: &[u32], hash| {
            hashes.first() <= Some(&hash)
                && Some(&hash) <= hashes.last()
                && hashes.binary_search(&hash).is_ok()
        };
        match (self, hash) {
            (Locks::Hashes(hashes), Some(hash)) => has(hashes, hash),
            (Locks::Sharing(own, shared), Some(hash)) => {
                has(own, hash) || !shares && has(shared, hash)
            }
            _ => true,
        }
    }
}

impl Stage {
    /// One that covers every row.
    pub(super) const WHOLE: &Stage = &Stage::Ready { at: Position(0) };

    pub(super) fn is_filling(&self) -> bool {
        matches!(self, Stage::Filling { .. })
    }

    /// Whether its changes are told, although its entries are not all stored.
    pub(super) fn is_hollow(&self) -> bool {
        matches!(self, Stage::Refilling { .. } | Stage::Stuck { .. })
    }

    /// Whether the source accounts for the base row with this key.
    pub(super) fn covers(&self, key: &[u8]) -> bool {
        match self {
            Stage::Filling { through } | Stage::Refilling { through } => {
                through.as_ref().is_some_and(|last| key <= &last[..])
            }
            Stage::Stuck { .. } => false,
            _ => true,
        }
    }

    /// Whether the pending prepare at `position` computed changes for the source.
    pub(super) fn was_filled_by(&self, position: Position) -> bool {
        match self {
            Stage::Filling { .. } | Stage::Lapsed => false,
            Stage::Filled { at } => *at < position,
            Stage::Ready { .. } | Stage::Refilling { .. } | Stage::Stuck { .. } => true,
        }
    }
}
