//! What a shard can be asked, and what it answers.
//!
//! Every expression in a [`Command`] is deterministic and has no parameters, so all replicas reach
//! the same [`Applied`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_epoch::{
    ClusterTime, Epoch, Position, Roster, ShardId, Span, Split, Transaction, Unresolved,
};
pub use tributary_schema::KeyChanges;
use tributary_schema::{
    Blob, Catalog, Change, ChangeList, Definition, Delta, KeyHash, SourceId, Table, TableId,
    Upsert, Window,
};
use tributary_value::{Expr, Row, SqlError, Value, key};

use crate::locks::{Registration, TenancyId};

/// One step of a write, on the rows of one table that share a shard-key value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Op {
    pub table: TableId,
    /// The [`Table::revision`] that this was planned against.
    pub revision: u32,
    pub verb: Verb,
    /// Whether the reply holds the rows: as written, or as found for a delete or a read.
    pub returning: bool,
    /// If the reply would differ from this, the write fails with [`Failure::Conflict`].
    pub expect: Option<Expect>,
    /// Whether it is part of a bulk load, whose rows are not worth sending to every node.
    pub loading: bool,
}

/// Rows have the table's full width. A `key` is a prefix of [`Table::key`], in that order; an empty
/// one means every row of the shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verb {
    /// In a load that skips duplicates, `row` may end anywhere after its key, as a stored row does that
    /// is older than some columns.
    Insert {
        row: Row,
        on_duplicate: OnDuplicate,
    },
    /// `set` is over the old row, and may not change the row's key.
    Update {
        key: Row,
        filter: Option<Expr>,
        set: Vec<(usize, Expr)>,
    },
    Delete {
        key: Row,
        filter: Option<Expr>,
    },
    /// Makes the row with this whole key `new`. It is a conflict unless that row is exactly `old`.
    Swap {
        key: Row,
        old: Option<Row>,
        new: Option<Row>,
    },
    /// Makes the row with this whole key `row`, unchecked. It is for the holder of a lease, whose
    /// rows may have columns and constraints that the shard has yet to hear of.
    Put {
        key: Row,
        row: Option<Row>,
    },
    /// Changes nothing, but locks like a write. With [`Op::expect`] it guards an earlier read.
    Read {
        key: Row,
        filter: Option<Expr>,
    },
    /// A swap for nothing, of a row that the same write inserts under another key.
    Vacate {
        key: Row,
        old: Row,
    },
}

/// What an insert does if its primary key is taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OnDuplicate {
    Fail,
    Nothing,
    Update(Box<Upsert>),
}

/// What an op has to find, or its whole write fails.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expect {
    Count(u64),
    /// What [`Reply::rows`] would be, in key order.
    Rows(Vec<Row>),
    /// For a swap or a read of one row: nobody has updated or deleted it since `epoch`, which is at
    /// `position` in the log of `shard`, not even to what it was. The shard's leader decides that.
    Unwritten {
        shard: ShardId,
        position: Position,
        epoch: Epoch,
    },
    /// What the leader logs in place of an `Unwritten` or an `Undisturbed` that does not hold.
    Never,
    /// For an op on one row: nobody has disturbed it `since` then, `by` that or anything graver. The
    /// shard's leader decides that. If it `must_count`, the op must also count its row.
    /// An insert has no such row, and watches its table instead: see [`Op::note_drawn`].
    Undisturbed {
        since: Since,
        by: Disturbance,
        must_count: bool,
    },
    /// Only in entries of earlier rules. It expects nothing, but gives its write a position of its own.
    Locking,
    /// What the leader logs on the first op of a write that has come too late, which is then refused.
    Late,
    /// For a read of one row, which must count it. It is a [`Disturbance::Reference`] to that row.
    Referring,
    /// What the leader logs on the first op of a write that row locks keep out, which is then refused.
    Barred(Bar),
}

/// Why a leader's row locks keep a write out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bar {
    /// Another holds or awaits a lock that it needs, or may yet claim one.
    Held,
    /// Its writer has lost a lock.
    Lost,
    /// Some of its writer's locks may be another shard's by now.
    Moved,
}

impl From<Bar> for Failure {
    fn from(bar: Bar) -> Self {
        match bar {
            Bar::Held => Failure::Held,
            Bar::Lost => Failure::LockLost,
            Bar::Moved => Failure::Moved,
        }
    }
}

/// An epoch, and where that is in one shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since {
    pub shard: ShardId,
    pub position: Position,
    pub epoch: Epoch,
}

/// What a write may do to a row that exists, even if it leaves no trace. Each of the first three
/// includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Disturbance {
    /// It is updated, if only to what it was.
    Write,
    Removal,
    /// It is removed, and may live on under another key.
    Move,
    /// A foreign key has come to refer to it. That matters only to a write that looked for its children.
    Reference,
}

impl Disturbance {
    /// Those that fail an op which watches for this one.
    pub fn and_graver(self) -> impl Iterator<Item = Self> {
        use Disturbance::*;
        let all: &[Self] = match self {
            Write => &[Write, Removal, Move],
            Removal => &[Removal, Move],
            Move => &[Move],
            Reference => &[Reference],
        };
        all.iter().copied()
    }
}

impl Op {
    /// An op that returns only a count and expects nothing.
    pub fn new(table: &Table, verb: Verb) -> Self {
        let Table { id: table, revision, .. } = *table;
        Self { table, revision, verb, returning: false, expect: None, loading: false }
    }

    /// Whether it empties the table, and wants nothing back. Its count may then be too low.
    pub fn is_truncation(&self) -> bool {
        matches!(&self.verb, Verb::Delete { key, filter: None } if key.is_empty())
            && !self.returning
            && self.expect.is_none()
    }

    /// Whether it gives its row a child.
    pub fn is_referring(&self) -> bool {
        self.expect == Some(Expect::Referring)
    }

    /// What it does to the rows that it names, if it `counts` any and if not.
    pub fn disturbance(&self, counts: bool) -> Option<Disturbance> {
        match &self.verb {
            Verb::Read { .. } => self.is_referring().then_some(Disturbance::Reference),
            Verb::Update { .. } | Verb::Insert { on_duplicate: OnDuplicate::Update(_), .. } => {
                counts.then_some(Disturbance::Write)
            }
            Verb::Insert { .. } => None,
            Verb::Delete { .. } => (counts || self.is_truncation()).then_some(Disturbance::Removal),
            Verb::Swap { new: Some(_), .. } | Verb::Put { row: Some(_), .. } => {
                Some(Disturbance::Write)
            }
            Verb::Swap { new: None, .. } => Some(Disturbance::Removal),
            Verb::Put { row: None, .. } | Verb::Vacate { .. } => Some(Disturbance::Move),
        }
    }

    /// The least disturbance of its row that makes it fail, and since when.
    pub fn watch(&self) -> Option<(Since, Disturbance)> {
        match self.expect {
            Some(Expect::Unwritten { shard, position, epoch }) => {
                Some((Since { shard, position, epoch }, Disturbance::Write))
            }
            Some(Expect::Undisturbed { since, by, .. }) if self.drawn_at().is_none() => {
                Some((since, by))
            }
            _ => None,
        }
    }

    /// For a write whose rows have numbers that were drawn from `epoch` on, with no lock of their tables. It will be
    /// [held](Bar::Held) if anyone has had one of those whole since. Such a lock is on every shard, so one op of each table asks.
    pub fn note_drawn(ops: &mut [Op], epoch: Epoch) {
        let since = Since { shard: ShardId(0), position: Position(0), epoch };
        let mut tables = SmallVec::<[TableId; 4]>::new();
        for op in ops.iter_mut().filter(|op| matches!(op.verb, Verb::Insert { .. })) {
            if op.expect.is_none() && !tables.contains(&op.table) {
                tables.push(op.table);
                op.expect =
                    Some(Expect::Undisturbed { since, by: Disturbance::Move, must_count: false });
            }
        }
    }

    /// Undoes [`Op::note_drawn`], for a write that proves that it has had its tables since before it drew.
    pub fn forget_drawn(ops: &mut [Op]) {
        ops.iter_mut().filter(|op| op.drawn_at().is_some()).for_each(|op| op.expect = None);
    }

    /// The epoch that [`Op::note_drawn`] has given it.
    pub(crate) fn drawn_at(&self) -> Option<Epoch> {
        match (&self.verb, &self.expect) {
            (Verb::Insert { .. }, Some(Expect::Undisturbed { since, .. })) => Some(since.epoch),
            _ => None,
        }
    }

    /// The start of the key of each row that it is for. `None` if it cannot run. Only an insert
    /// needs its `table`, which a leader may not have yet when it proposes the op.
    pub(crate) fn key_prefix(&self, table: Option<&Table>) -> Option<SmallVec<[&Value; 4]>> {
        match &self.verb {
            Verb::Insert { row, .. } => table?.key.iter().map(|&column| row.get(column)).collect(),
            Verb::Update { key, .. }
            | Verb::Delete { key, .. }
            | Verb::Swap { key, .. }
            | Verb::Put { key, .. }
            | Verb::Vacate { key, .. }
            | Verb::Read { key, .. } => Some(key.iter().collect()),
        }
    }

    /// The hash that places this op and that it locks, or `None` if it is for every shard.
    pub fn shard_hash(&self, table: &Table) -> Option<u32> {
        let value: Option<&Value> = match &self.verb {
            Verb::Insert { row, .. } => table.key.first().and_then(|&column| row.get(column)),
            Verb::Update { key, .. }
            | Verb::Delete { key, .. }
            | Verb::Swap { key, .. }
            | Verb::Put { key, .. }
            | Verb::Vacate { key, .. }
            | Verb::Read { key, .. } => key.first(),
        };
        value.map(key::shard_hash)
    }
}

/// Whether the leader has marked a write as one that the log refuses.
pub(crate) fn is_refused(ops: &[Op]) -> bool {
    ops.first().is_some_and(|op| matches!(op.expect, Some(Expect::Late | Expect::Barred(_))))
}

/// What one op did.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub count: u64,
    pub rows: Vec<Row>,
}

/// Why a write had no effect. `op` is a position among its ops on this shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// A duplicate key, a broken constraint or an expression that failed.
    Error { op: usize, error: SqlError },
    /// An [`Op::expect`] or a [`Verb::Swap`] did not hold.
    Conflict { op: usize },
    /// The shard has another revision of a table, older or newer, or none.
    Stale,
    /// The prepare at `holder` locks a key. Alone among failures this is not final: unless it was
    /// the last try, the same write or prepare runs again if it is proposed again.
    Locked { holder: Position },
    /// The transaction was refused or aborted before it could prepare here, or the write came too late.
    Refused,
    /// The id is too old to tell whether it was applied. It will not be from now on.
    Expired,
    /// The shard has split, and some of the rows are another's. Route the write again.
    Moved,
    /// It has to wait for a row lock, and then be sent as a new write.
    Held,
    /// Its writer has lost a lock.
    LockLost,
}

/// One reply for each op, or none of them happened.
pub type WriteResult = Result<Vec<Reply>, Failure>;

/// Names a [`Request`], so that it applies once however often it is proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// Drawn at random each time that a gateway starts.
    pub gateway: u64,
    /// Counts that gateway's requests to this shard.
    pub sequence: u64,
    /// The gateway's newest epoch when it first sent this. A shard that has forgotten a gateway
    /// uses it to tell new requests from repeats.
    pub issued: Epoch,
}

/// Independent writes under one id. Each is all or nothing, and its ops see those before them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    /// The gateway wants no more answers to sequences below this.
    pub low_water: u64,
    /// Whether [`Failure::Locked`] is final. Otherwise a repeat runs just the writes that met locks.
    pub last_try: bool,
    pub writes: Vec<Vec<Op>>,
}

/// One shard's part of a write that spans shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepare {
    pub transaction: Transaction,
    /// Whether meeting a lock logs a refusal. Otherwise it logs no vote.
    pub last_try: bool,
    pub ops: Vec<Op>,
}

/// Applies what an index has pulled, and moves its label.
///
/// Changes from one shard must arrive in order. So once a span is owed, that shard's later spans
/// must be owed too, until an ingest repays them all or the oldest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ingest {
    pub source: SourceId,
    /// Nothing happens unless this is the label, and all of `repaid` are owed.
    pub after: Epoch,
    pub through: Epoch,
    /// In the order in which they apply. A key may appear more than once.
    pub changes: Vec<KeyChanges>,
    pub owed: Vec<Debt>,
    /// The debts whose changes are among `changes`.
    pub repaid: Vec<Span>,
}

/// A span whose changes an index has passed over. Until it has taken them, lookups pull them for themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Debt {
    /// No earlier epoch shows any of them.
    pub epoch: Epoch,
    pub span: Span,
    /// `None` if any key may have changed.
    pub keys: Option<Vec<KeyHash>>,
}

impl Debt {
    /// Stands for all that an index lacks while it is being mended. No shard has this id.
    pub fn unpayable() -> Debt {
        let (after, through) = (Position(0), Position(0));
        let span = Span { shard: ShardId(0), after, through, prepares: Vec::new() };
        Debt { epoch: Epoch(1), span, keys: None }
    }
}

/// One step of replacing a shard's entries of an index with those of an equal one. From the first step to
/// the last, the index is neither read nor fed there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mend {
    pub index: SourceId,
    pub spare: SourceId,
    /// The epoch that covers the spare's backfill, once there is one.
    pub built: Option<Epoch>,
}

/// What a shard's log holds. An entry may have several, but a prepare or a split has one to itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Votes against a transaction, unless the shard has voted.
    Refuse(Transaction),
    /// What epochs have decided. Repeats are harmless.
    Resolve(Vec<Unresolved>),
    /// Takes the first unfinished backfill up to `rows` base rows further. Writes wait meanwhile,
    /// a few microseconds for each row.
    Backfill {
        rows: usize,
    },
    Ingest(Vec<Ingest>),
    /// Forgets the change log through `log`, which must be under the cut, and the votes on
    /// transactions whose deadlines are before `votes`, which can then no longer prepare. It
    /// deletes ranges, so several seconds should pass between two.
    Trim {
        log: Position,
        votes: ClusterTime,
    },
    /// Starts a split, and makes it if nothing is pending or left to fill. Repeats are harmless.
    Split(Split),
    /// Says that entries before this one were lost. It logs these outcomes, and aborts all else.
    WriteOff(Vec<Unresolved>),
    /// Makes a lost split again without its child, which lives on elsewhere. Its rows here are deleted.
    Cede(Split),
    Mend(Mend),
    /// Ignored unless it is newer than the shard's. It drops what is gone and switches on new sources.
    Catalog(Arc<Catalog>),
    /// The same in short. Ignored unless the shard's catalog has the version `after`.
    Amend {
        after: u64,
        delta: Arc<Delta>,
    },
    Write(Vec<Request>),
    /// Only in entries of earlier releases. Unless it is a round, it locks its shard hashes in every table.
    Prepare(Prepare),
    /// Enters, changes or ends tenancies.
    Register(Vec<(TenancyId, Option<Registration>)>),
    /// Sets, moves or removes a reader's bookmark in the [trail](crate::trail).
    Keep {
        reader: u64,
        keep: Keep,
    },
    /// It locks each shard hash only in the tables that it has ops for there. One that `is_in_line` does not wait
    /// for others that are, but [follows](crate::Terms::after) them.
    PrepareByTable {
        prepare: Prepare,
        is_in_line: bool,
    },
}

/// What a reader wants kept of a shard's trail. It is dropped once more than `most_bytes` are.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Keep {
    /// Ignored if it has a bookmark.
    FromNow {
        most_bytes: u64,
    },
    /// Ignored unless it has one.
    After {
        position: Position,
        most_bytes: u64,
    },
    Nothing,
}

impl Command {
    /// If it is one, of either kind.
    pub(crate) fn prepare(&self) -> Option<&Prepare> {
        match self {
            Command::Prepare(prepare) | Command::PrepareByTable { prepare, .. } => Some(prepare),
            _ => None,
        }
    }

    /// The ops of each of its clients' writes.
    pub(crate) fn writes(&self) -> impl Iterator<Item = &[Op]> {
        let (requests, prepared) = match self {
            Command::Write(requests) => (&requests[..], None),
            other => (&[][..], other.prepare().map(|it| &it.ops)),
        };
        requests.iter().flat_map(|it| &it.writes).chain(prepared).map(Vec::as_slice)
    }
}

/// The result of a [`Command`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Applied {
    /// For each request, a result for each write. They hold at any epoch that covers `position`,
    /// which is earlier than the entry's own if that changed nothing.
    Written {
        position: Position,
        results: Vec<Vec<WriteResult>>,
    },
    /// The shard's one vote, for a `Prepare` or `Refuse`. After [`Failure::Locked`] on any but the
    /// last try, and after [`Failure::Expired`], no vote was logged.
    Voted {
        position: Position,
        result: WriteResult,
    },
    Done,
}

/// Which of a span's changes a caller wants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Selection {
    /// The keys that notices name by these hashes, and every key of `sources`.
    Named { hashes: Vec<(SourceId, KeyHash)>, sources: Vec<SourceId> },
    /// Every key of these sources whose first value has a shard hash in the range.
    Hashes { sources: Vec<SourceId>, range: RangeInclusive<u32> },
}

impl Selection {
    /// Whether it may take in one of these `keys` of `source`.
    pub(crate) fn meets(&self, source: SourceId, keys: &Roster) -> bool {
        match self {
            Selection::Named { hashes, sources } => {
                sources.contains(&source)
                    || hashes.iter().any(|(it, hash)| *it == source && keys.contains(*hash))
            }
            Selection::Hashes { sources, range } => {
                let all = keys.hashes();
                let first = all.get(all.partition_point(|it| it.shard_hash() < *range.start()));
                sources.contains(&source)
                    && first.is_some_and(|it| range.contains(&it.shard_hash()))
            }
        }
    }

    /// Whether it may take in a key of `source`.
    pub(crate) fn reads(&self, source: SourceId) -> bool {
        match self {
            Selection::Named { hashes, sources } => {
                sources.contains(&source) || hashes.iter().any(|(it, _)| *it == source)
            }
            Selection::Hashes { sources, .. } => sources.contains(&source),
        }
    }
}

/// What a span changed of some keys, but for those that are cheaper to read again than to follow.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Abridged {
    pub changes: Vec<KeyChanges>,
    /// None of their changes is among the others.
    pub left_out: Vec<(SourceId, KeyHash)>,
}

/// The same as a shard makes and sends it, with no allocation for any key.
#[derive(Default, Serialize, Deserialize)]
pub struct Pulled {
    pub changes: ChangeList,
    pub left_out: Vec<(SourceId, KeyHash)>,
}

impl From<Pulled> for Abridged {
    fn from(Pulled { changes, left_out }: Pulled) -> Self {
        Self { changes: changes.iter().map(KeyChanges::from).collect(), left_out }
    }
}

/// What a lookup reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Target {
    Source(SourceId),
    /// A definition placed in its table, which need not be in the catalog.
    Table(Arc<Definition>),
}

/// The first `limit` entries of `key` with places in `(after, through]`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub key: Blob,
    pub after: Option<Blob>,
    pub through: Option<Blob>,
    pub limit: usize,
}

impl KeyRange {
    /// Every entry of `key`.
    pub fn all(key: Blob) -> Self {
        Self { key, after: None, through: None, limit: usize::MAX }
    }
}

/// What a span did to the places of one [`KeyRange`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlaceChanges {
    /// At most one for each place.
    pub changes: Vec<Change>,
    /// Nothing is said of the places after this one. `None` if the whole range is covered.
    pub boundary: Option<Blob>,
}

/// An index's answer, exact at `label` once it has been given the changes that are `owed`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Labelled {
    pub label: Epoch,
    pub windows: Vec<Window>,
    /// The debts that may be to these keys, in the order in which they apply, and without their own `keys`.
    pub owed: Vec<Debt>,
}

/// Every key of a source whose shard hash lies between the first that was asked for and `through`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extract {
    /// Each with its entries, or with the first of them.
    pub keys: Vec<(Blob, Window)>,
    pub through: u32,
    /// The one hash has too many keys to list.
    pub is_crowded: bool,
}

/// Some of a shard's rows, in no useful order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The definition's `columns`, encoded. It may be empty although there are more.
    pub rows: Vec<Bytes>,
    /// Where the next page starts, if there is one.
    pub next: Option<Bytes>,
}

/// Why a replica gave no answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadFailure {
    /// It may answer soon, and another replica may now.
    #[error("the replica has not applied that far")]
    Behind,
    /// Another replica may have kept more. Otherwise start again from a newer epoch.
    #[error("the replica no longer remembers that far back")]
    TooOld,
    #[error("the table or source was dropped")]
    Gone,
    #[error("the index is owed changes to the key")]
    Owed,
    /// The request makes no sense, or one of its expressions failed.
    #[error("{}", .0.message)]
    Error(SqlError),
    /// No replica would do better, but the tables can be read instead.
    #[error("a write changed too much of the source to derive")]
    Untold,
}
