//! What nodes ask of the follower and of each other, and operators of any node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_epoch::{Epoch, NodeId};
use tributary_host::requests;
use tributary_schema::Server;
use tributary_upstream::Snapshot;
use tributary_value::SqlResult;

use crate::signs::Imprint;

/// For how long after asking a node may use its kept results, if it is answered. One that stalls holds up
/// the follower for this long, which the other nodes' leases outlast.
pub const HEARING: Duration = Duration::from_millis(400);

requests! {
    Barrier("follow.barrier", Data) -> Epoch;
    Glance("follow.glance", Control) -> Announcement;
    AskMerges("follow.merges", Data) -> Merges;
    Listen("follow.listen", Data) -> Bulletin;
    Savings("follow.savings", Data) -> ();
    Traffic("follow.traffic", Data) -> Service;
    AskReport("follow.report", Data) -> Report;
    Start("follow.start", Data) -> SqlResult<Vec<String>>;
    Stop("follow.stop", Data) -> SqlResult<Vec<String>>;
    AskStatus("follow.status", Data) -> Option<Status>;
    Enter("follow.enter", Control) -> ();
    Orphaned("follow.orphaned", Control) -> ();
    AskVacancy("follow.vacancy", Control) -> bool;
}

/// Asks for an epoch that shows all that PostgreSQL had committed when this was sent. A node that
/// is not following drops it.
#[derive(Serialize, Deserialize)]
pub struct Barrier {
    pub need: Need,
}

/// What a barrier has to show, and how soon.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// Everything, at the follower's next round, so that any number cost PostgreSQL the same.
    Renewal,
    /// At once, the rows and definitions of the followed tables, and who may read them. It gives no lease.
    Tables,
    /// At once, and by a probe, which reads all of PostgreSQL's definitions.
    Everything,
}

#[derive(Serialize, Deserialize)]
pub struct AskMerges;

/// How long ago several commits were last applied as one, so that the caches skipped the states between them.
#[derive(Serialize, Deserialize)]
pub struct Merges {
    /// For each table that they changed, by oid.
    pub tables: BTreeMap<u32, Duration>,
    /// The least that it is for any other.
    pub others: Duration,
}

impl Merges {
    /// Whether the caches may have skipped a state of these `tables`, `within` this time.
    pub fn touch(&self, tables: &[u32], within: Duration) -> bool {
        tables.iter().any(|oid| *self.tables.get(oid).unwrap_or(&self.others) <= within)
    }
}

/// Asks which tables have commits that are yet to be applied. It is dropped if that cannot be told cheaply.
#[derive(Serialize, Deserialize)]
pub struct Glance;

/// At `epoch`, which has settled, each table of that `version` of the catalog has the rows and the
/// definition that `snapshot` shows, unless it is `pending`.
#[derive(Serialize, Deserialize)]
pub struct Announcement {
    /// Taken after the question arrived.
    pub snapshot: Snapshot,
    pub version: u64,
    pub epoch: Epoch,
    /// By oid.
    pub pending: Vec<u32>,
}

/// Asks the follower of `term` what has been committed. It is dropped by any other.
#[derive(Serialize, Deserialize)]
pub struct Listen {
    /// Drawn at random by each listener.
    pub id: u64,
    pub term: u64,
    /// How many of that term's commits it has acted on.
    pub heard: Option<u64>,
}

/// All the commits that the follower has had, from where a listener asked or from the oldest that it holds.
#[derive(Serialize, Deserialize)]
pub struct Bulletin {
    pub term: u64,
    /// PostgreSQL shows at least this many of that term's.
    pub shown: u64,
    /// How many came before these.
    pub first: u64,
    pub imprints: Vec<Arc<Imprint>>,
}

/// What a node's kept results of each relation have lately saved PostgreSQL.
#[derive(Serialize, Deserialize)]
pub struct Savings(pub BTreeMap<u32, Duration>);

/// How many relayed results and cached reads a node has lately had a second.
#[derive(Serialize, Deserialize)]
pub struct Traffic {
    pub node: NodeId,
    pub results: f64,
    pub hits: f64,
    /// Whether it has relayed reads that would not have paid as hits.
    pub is_forgoing: bool,
    /// What it went by meanwhile.
    pub service: Service,
    pub takings: Takings,
}

/// What becomes of a cheap read whose cache nobody asked for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Service {
    Serving,
    /// It is relayed, but its result is kept for later.
    Warming,
    /// It is only relayed.
    Resting,
}

/// What a node's automatic caches and kept results have saved and cost since it last told, in seconds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Takings {
    pub saved: f64,
    pub asked: f64,
    pub waited: f64,
    /// What its relayed reads have taken.
    pub relayed: f64,
    /// While they are not served: what they would have saved, and what holding the other results would have cost.
    pub forgone: f64,
    pub unheld: f64,
    pub is_growing: bool,
}

#[derive(Serialize, Deserialize)]
pub struct AskReport;

/// Tells a node that a client has left before its reply.
#[derive(Serialize, Deserialize)]
pub struct Orphaned;

/// Tells a voter of a lease.
#[derive(Serialize, Deserialize)]
pub struct Enter {
    pub lasts: Duration,
}

/// Whether all the leases that a voter has been told of have ended.
#[derive(Serialize, Deserialize)]
pub struct AskVacancy {
    /// All who are asked.
    pub voters: Vec<NodeId>,
}

/// What only the follower knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Why it is not streaming.
    pub trouble: Option<String>,
    /// Whether that is because it cannot reach PostgreSQL.
    pub is_stranded: bool,
    /// Where PostgreSQL's log was last seen to end, unless it has been running unwatched since.
    pub log_end: Option<u64>,
    pub slot_bytes: Option<u64>,
    pub copies: BTreeMap<String, Progress>,
    /// How many tables cannot be updated, and could not be unpublished.
    pub unwritable: usize,
}

/// How far the copying of a table has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    /// For its turn, for a lock, or for the transactions that began before the table was published.
    #[default]
    Waiting,
    Copying {
        rows: u64,
        /// By PostgreSQL's statistics.
        estimate: u64,
    },
    /// It was copied, but then changed faster than it could be followed.
    Detached,
}

/// How the following goes, as one node sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Its host, port and database.
    pub server: String,
    pub slot: String,
    pub follower: Option<u32>,
    pub trouble: Option<String>,
    pub lag_seconds: f64,
    pub slot_bytes: Option<u64>,
    pub tables: Vec<TableStatus>,
    /// What may be cached unasked.
    pub included: Vec<String>,
}

/// One of PostgreSQL's tables that a cache needs, as an operator is shown it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    /// `followed`, `copying` or `upstream`.
    pub state: String,
    pub detail: String,
}

/// Returns advice, once the stream is flowing or has long failed to.
#[derive(Serialize, Deserialize)]
pub struct Start {
    pub server: Server,
    pub choices: Choices,
}

/// How to follow. What is not said stays as it was.
#[derive(Default, Serialize, Deserialize)]
pub struct Choices {
    /// Whether it may begin although PostgreSQL keeps any amount of log for a slot.
    pub may_be_unlimited: bool,
    pub is_automatic: Option<bool>,
    /// Tables to keep out, and to let in.
    pub exclude: Vec<String>,
    pub include: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Stop;

#[derive(Serialize, Deserialize)]
pub struct AskStatus;
