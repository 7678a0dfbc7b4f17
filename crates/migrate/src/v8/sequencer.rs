//! The sequencer's log entries, its frames, and its state in the store.
//!
//! A record's key is eight zeros, its [`kind`], and a big-endian `u128`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;

use super::{
    Address, Catalog, ClusterTime, Delta, Epoch, NodeId, Position, SequenceId, ShardId, SourceId,
    TransactionId,
};

/// Each with the type of its value.
pub mod kind {
    /// [`Counters`](super::Counters).
    pub const COUNTERS: u8 = 1;
    /// A [`State`](super::State), which has [grown](crate::v8::grown). Later frames bring it up to date.
    pub const CHECKPOINT: u8 = 2;
    /// By epoch, a [`Frame`](super::Frame).
    pub const FRAME: u8 = 3;
    /// By epoch, a [`Mark`](super::Mark).
    pub const MARK: u8 = 4;
    /// By id, an [`Open`](super::Open).
    pub const TRANSACTION: u8 = 5;
    /// `(SourceId, ShardId)`: that shard has filled that source.
    pub const BACKFILL: u8 = 6;
    /// By id, `(SequenceId, u64)`: how many numbers it has handed out.
    pub const SEQUENCE: u8 = 7;
    /// `Vec<(u64, Epoch)>`: the nonces of recent swaps of the catalog.
    pub const SWAPS: u8 = 8;
    /// [`Doubt`](super::Doubt).
    pub const DOUBT: u8 = 9;
}

/// Packs of riders, and the notices that have none.
pub type Notices = (Vec<Bytes>, Vec<Bare>);
/// Sorted hashes of keys, each in eight little-endian bytes.
pub type Roster = Bytes;

frozen! {
    pub struct Command {
        pub now: ClusterTime, pub reports: Vec<ShardReport>, pub aborts: Vec<Transaction>,
        pub orders: Orders, pub requests: Vec<Request>,
    }
    pub struct ShardReport { pub shard: ShardId, pub term: u64, pub report: Report }
    pub struct Report {
        pub after: Position, pub through: Position, pub notices: Notices, pub votes: Vec<Vote>,
        pub resolved: Vec<TransactionId>, pub backfilled: Vec<SourceId>, pub birth: Option<Birth>,
    }
    pub enum Bare { All(SourceId), Key(SourceId, u64), Many(SourceId, Roster) }
    pub struct Vote { pub transaction: Transaction, pub prepare: Option<Prepare> }
    pub struct Prepare { pub position: Position, pub notices: Notices }
    pub struct Birth { pub split: Split, pub voters: Vec<Address> }
    pub struct Transaction { pub id: TransactionId, pub participants: Vec<ShardId>, pub deadline: ClusterTime }
    pub struct Orders {
        pub base: Epoch, pub amendments: Vec<Amendment>, pub publish: Vec<SourceId>, pub horizon: Epoch,
    }
    pub enum Request {
        Found(Vec<Amendment>),
        Join { address: Address, zone: String },
        Drain(NodeId),
        Split { shard: ShardId, end: u32 },
        SwapCatalog { nonce: u64, expected: u64, delta: Arc<Delta> },
        Stake(Transaction, Stake),
        Announce(Bytes),
        Allocate { sequence: SequenceId, count: u64 },
        Census,
        Newest,
        Mark(u64),
        Rebuild(Box<Rebuilt>),
        Doubt,
        Heard(ShardId),
        Return { address: Address, zone: String, former: NodeId },
    }
    pub struct Stake { pub expected: u64, pub delta: Arc<Delta> }
    pub struct Rebuilt {
        pub state: State, pub clock: ClusterTime, pub shared: Epoch, pub guesses: Vec<(Transaction, bool)>,
    }

    pub struct Frame {
        pub epoch: Epoch, pub advances: Vec<Advance>, pub decisions: Vec<Decision>,
        pub resolved: Vec<(ShardId, Position)>, pub events: Vec<Event>,
    }
    pub struct Advance { pub span: Span, pub notices: Notices }
    pub struct Span { pub shard: ShardId, pub after: Position, pub through: Position, pub prepares: Vec<Position> }
    pub struct Decision {
        pub transaction: TransactionId, pub committed: bool, pub prepares: Vec<(ShardId, Position)>,
    }
    pub enum Event {
        Catalog(Arc<Delta>),
        Backfilled(SourceId),
        Published(SourceId),
        Membership(Amendment),
        Term(ShardId, u64),
        Horizon(Epoch, Vec<(ShardId, Position)>),
        Announcement(Bytes),
        Extends(u64),
        Mark(u64),
        Drawn(SequenceId, u64),
    }

    pub struct State {
        pub epoch: Epoch, pub shards: BTreeMap<ShardId, ShardState>, pub schema: Schema,
        pub membership: Membership, pub horizon: Epoch, pub lineage: Vec<(Epoch, u64)>,
        pub drawn: BTreeMap<SequenceId, u64>,
    }
    pub struct ShardState {
        pub position: Position, pub term: u64, pub unresolved: Vec<Unresolved>, pub horizon: Position,
    }
    pub struct Unresolved { pub transaction: TransactionId, pub prepare: Position, pub outcome: Outcome }
    pub enum Outcome { Committed(Epoch), Aborted }
    pub struct Schema { pub catalog: Catalog, pub sources: BTreeMap<SourceId, SourceState>, pub epoch: Epoch }
    pub struct SourceState { pub added: Epoch, pub backfilled: Option<Epoch>, pub published: Option<Epoch> }

    pub struct Membership {
        pub nodes: BTreeMap<NodeId, Member>, pub shards: BTreeMap<ShardId, ShardInfo>,
        pub sequencer: Replication, pub replication_factor: usize, pub last_node: u32,
        pub starts: Vec<(u32, ShardId)>, pub live: Vec<NodeId>, pub slow: BTreeSet<NodeId>,
        pub founders: usize,
    }
    pub struct Member {
        pub id: NodeId, pub address: Address, pub zone: String, pub state: NodeState, pub draining: bool,
    }
    pub enum NodeState { Down, Recovering, Up }
    pub struct ShardInfo {
        pub id: ShardId, pub hashes: RangeInclusive<u32>, pub replication: Replication, pub first_end: u32,
        pub birth: Position, pub splitting: Option<Split>,
    }
    pub struct Replication {
        pub replicas: Vec<NodeId>, pub leader: Option<NodeId>, pub term: u64, pub revision: u64,
        pub wanted: Vec<NodeId>, pub wanted_leader: Option<NodeId>,
    }
    pub struct Split { pub child: ShardId, pub at: u32 }
    pub enum Group { Sequencer, Shard(ShardId) }
    pub enum Amendment {
        Member(Member), State(NodeId, NodeState), Retire(NodeId), Shard(ShardInfo), Split(ShardId, Split),
        Replication(Group, Replication), ReplicationFactor(usize), Slow(NodeId, bool),
    }

    pub struct Counters { pub clock: ClusterTime, pub bytes: u64, pub checkpoint: Epoch }
    pub struct Mark {
        pub epoch: Epoch, pub time: ClusterTime, pub bytes: u64, pub floors: Vec<(ShardId, Position)>,
    }
    pub struct Open {
        pub transaction: Transaction, pub expires: ClusterTime, pub voted: BTreeSet<ShardId>,
        pub prepares: Vec<(ShardId, Prepare)>, pub doomed: bool, pub aborted: bool, pub stake: Option<Stake>,
    }
    pub struct Doubt {
        pub shards: BTreeMap<ShardId, ClusterTime>, pub marks: BTreeMap<u64, Option<ClusterTime>>,
        pub overdue: BTreeMap<TransactionId, ClusterTime>,
    }
}
