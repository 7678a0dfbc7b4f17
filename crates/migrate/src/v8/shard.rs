//! A shard's log entries, and its own state in the store.
//!
//! ```text
//! [table id ][shard hash][primary key]      the row
//! [source id][shard hash][key][place]       the entry's row
//! [0        ][shard id  ][tag][...]         the shard's own state
//! ```
//!
//! Rows and keys have encodings of their own, and are opaque here. That includes the rows of claims,
//! and those that say how far a PostgreSQL has been followed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::sequencer::{Birth, Roster, Span, Split, Transaction, Unresolved};
use super::{
    Catalog, ClusterTime, Delta, Epoch, Expr, Position, Row, ShardId, SourceId, SqlError, TableId,
    TransactionId,
};

/// What follows a shard's id in a key of its own state, each with the type of the value.
pub mod tag {
    /// [`Header`](super::Header).
    pub const HEADER: u8 = b'h';
    /// Its version and last id: `(u64, u32)`.
    pub const CATALOG: u8 = b'c';
    /// By id, a [`Table`](crate::v8::Table).
    pub const TABLE: u8 = b't';
    /// By id, a [`Source`](crate::v8::Source).
    pub const SOURCE: u8 = b'o';
    /// `BTreeMap<SourceId, Progress>`.
    pub const SOURCES: u8 = b's';
    /// By source, `(SourceId, Option<Progress>)`.
    pub const PATCH: u8 = b'p';
    /// [`Extent`](super::Extent).
    pub const EXTENT: u8 = b'e';
    /// [`Division`](super::Division).
    pub const DIVISION: u8 = b'd';
    /// The `Position` through which entries may have been lost.
    pub const LOSS: u8 = b'l';
    /// `BTreeMap<SourceId, Mending>`.
    pub const MENDING: u8 = b'm';
    /// `true`, from the first [`Catalog`](super::Command::Catalog) or [`Amend`](super::Command::Amend) on.
    /// Until then, entries are applied by the rules of format 3.
    pub const UNTOLD: u8 = b'u';
    /// By id, a [`KnownGateway`](super::KnownGateway).
    pub const GATEWAY: u8 = b'g';
    /// By deadline and transaction, a [`WriteResult`](super::WriteResult). After that key and an `a`, `true`
    /// if it was aborted.
    pub const VOTE: u8 = b'v';
    /// By position, a [`Record`](super::Record), which has [grown](crate::v8::grown).
    pub const RECORD: u8 = b'r';
}

pub type WriteResult = Result<Vec<Reply>, Failure>;

frozen! {
    pub enum Command {
        /// At the prices of format 3.
        EarlierWrite(Vec<Request>),
        EarlierPrepare(Prepare),
        Refuse(Transaction),
        Resolve(Vec<Unresolved>),
        EarlierCatalog(Arc<Catalog>),
        EarlierAmend { after: u64, delta: Arc<Delta> },
        Backfill { rows: usize },
        Ingest(Vec<Ingest>),
        Trim { log: Position, votes: ClusterTime },
        Split(Split),
        WriteOff(Vec<Unresolved>),
        Cede(Split),
        Mend(Mend),
        Catalog(Arc<Catalog>),
        Amend { after: u64, delta: Arc<Delta> },
        Write(Vec<Request>),
        Prepare(Prepare),
    }
    pub struct Request { pub id: RequestId, pub low_water: u64, pub last_try: bool, pub writes: Vec<Vec<Op>> }
    pub struct RequestId { pub gateway: u64, pub sequence: u64, pub issued: Epoch }
    pub struct Prepare { pub transaction: Transaction, pub last_try: bool, pub ops: Vec<Op> }
    pub struct Op {
        pub table: TableId, pub revision: u32, pub verb: Verb, pub returning: bool,
        pub expect: Option<Expect>, pub loading: bool,
    }
    pub enum Verb {
        Insert { row: Row, on_duplicate: OnDuplicate },
        Update { key: Row, filter: Option<Expr>, set: Vec<(usize, Expr)> },
        Delete { key: Row, filter: Option<Expr> },
        Swap { key: Row, old: Option<Row>, new: Option<Row> },
        Put { key: Row, row: Option<Row> },
        Read { key: Row, filter: Option<Expr> },
        Vacate { key: Row, old: Row },
    }
    pub enum OnDuplicate { Fail, Nothing, Update(Box<Upsert>) }
    pub struct Upsert { pub set: Vec<(usize, Expr)>, pub condition: Option<Expr> }
    pub enum Expect {
        Count(u64),
        Rows(Vec<Row>),
        Unwritten { shard: ShardId, position: Position, epoch: Epoch },
        Never,
        Undisturbed { since: Since, by: Disturbance, must_count: bool },
        Locking,
        Late,
        Referring,
        Excluding,
        ReferringSince(Since),
    }
    pub struct Since { pub shard: ShardId, pub position: Position, pub epoch: Epoch }
    pub enum Disturbance { Lock, Write, Removal, Move, Reference, Exclusion }
    pub struct Ingest {
        pub source: SourceId, pub after: Epoch, pub through: Epoch, pub changes: Vec<KeyChanges>,
        pub owed: Vec<Debt>, pub repaid: Vec<Span>,
    }
    pub struct KeyChanges { pub source: SourceId, pub key: Bytes, pub changes: Vec<Change> }
    pub struct Change { pub place: Bytes, pub old: Option<Bytes>, pub new: Option<Bytes> }
    pub struct Debt { pub epoch: Epoch, pub span: Span, pub keys: Option<Vec<u64>> }
    pub struct Mend { pub index: SourceId, pub spare: SourceId, pub built: Option<Epoch> }

    pub struct Header {
        pub visible: Position, pub pending: Vec<Position>, pub log_floor: Position, pub log_bytes: u64,
        pub log_end: u64, pub votes_floor: ClusterTime, pub last_deadline: Option<ClusterTime>,
        pub forgotten: Option<Epoch>,
    }
    pub struct Progress { pub stage: Stage, pub label: Epoch, pub debts: Vec<Debt> }
    pub enum Stage {
        Filling { through: Option<Bytes> }, Filled { at: Position }, Ready { at: Position }, Lapsed,
        Refilling { through: Option<Bytes> }, Stuck { row: Bytes },
    }
    pub struct Extent { pub last: u32, pub home: u32, pub since: Position, pub children: Vec<ShardId> }
    pub struct Division { pub split: Split, pub halves: BTreeMap<SourceId, [Stage; 2]> }
    pub struct Mending { pub spare: SourceId, pub through: Option<Bytes> }
    pub struct KnownGateway {
        pub id: u64, pub low_water: u64, pub floor: Option<Epoch>, pub issued: Epoch, pub used: Position,
        /// Each is an encoded `(bool, Vec<WriteResult>)`.
        pub answers: BTreeMap<u64, Bytes>,
    }
    pub struct Reply { pub count: u64, pub rows: Vec<Row> }
    pub enum Failure {
        Error { op: usize, error: SqlError }, Conflict { op: usize }, Stale, Locked { holder: Position },
        Refused, Expired, Moved,
    }
    pub struct Record {
        pub offset: u64, pub position: Position, pub changes: Vec<KeyChanges>, pub bulk: Vec<SourceId>,
        pub loading: bool, pub prepared: Option<PreparedRows>, pub refused: Vec<Transaction>,
        pub resolved: Vec<TransactionId>, pub backfilled: Vec<SourceId>, pub birth: Option<Birth>,
        pub lapsed: Vec<SourceId>, pub untold: Vec<(SourceId, Roster)>,
    }
    pub struct PreparedRows {
        pub transaction: Transaction, pub locks: Locks, pub rows: Vec<(Bytes, Option<Bytes>)>,
        pub changes: Vec<KeyChanges>, pub wiped: Vec<TableId>, pub lapsed: Vec<SourceId>,
    }
    pub enum Locks { Hashes(Vec<u32>), All }
}
