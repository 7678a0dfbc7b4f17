//! Keeps copies of a PostgreSQL's tables in the shards, and says how fresh they are.
//!
//! ```text
//!  every node    freshness ──(barriers)──┐     caches ──(what is wanted)──> the catalog
//!                                        v                                      │
//!  one node      PostgreSQL ──> stream ──> follower ──> shards    catalog.rs <─┘
//!                    └──> survey, copy ───────^ └──(which tables and caches exist)──^
//! ```
//!
//! A *barrier* asks the follower for an epoch that shows everything committed upstream so far,
//! definitions and privileges included. That is all that a session needs to know of PostgreSQL's
//! log. docs/follow.md is the guide.
//!
//! Invariant: at any epoch, the tables of the caches in the catalog hold the same whole commits, which
//! PostgreSQL showed before that epoch. Whenever they are read, they are those of one of its snapshots.

mod admin;
mod automatic;
mod caches;
mod catalog;
mod exact;
mod extensions;
mod failover;
mod follower;
mod freshness;
mod guard;
mod holding;
mod inclusion;
mod letters;
mod messages;
mod publication;
mod reasons;
mod senders;
mod signs;
mod sparing;
mod survey;
mod watchlist;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::{CatalogError, Cluster, NodeId};
use tributary_host::Host;
use tributary_schema::{Catalog, Upstream};
use tributary_shard::Shards;
use tributary_upstream::Connection;
use tributary_value::{SqlError, SqlResult, SqlState};

pub use admin::{follow, status, unfollow};
pub use automatic::{Appraisal, Appraiser, Circumstances};
pub use caches::{Candidate, WantedQueries, tables_of};
pub use catalog::{begin, still_serves};
pub use exact::{Admitted, Origin, admit, check_names, is_array_of_enum};
pub use extensions::{LIBRARIES, objection as objection_to_extensions};
pub use freshness::{Entry, Floor, Freshness, LEASE, LocalTime, Reading};
pub use inclusion::{NOTHING_INCLUDED, admits_any};
pub use messages::{Bulletin, Choices, Merges, Need, Progress, Service, Status, TableStatus};
pub use senders::sender_of;
pub use signs::{Imprint, Sign, is_signed_type};
pub use sparing::{HASTE, Migration, Obstacle};

/// When there is no follower, it falls to the node that owns this key.
const FOLLOWER_KEY: u64 = 0x666f_6c6c_6f77_6572;
/// The report is only for people to look at, and the status is given without it.
const REPORT_PATIENCE: Duration = Duration::from_millis(500);

/// One node's part in following. It does nothing in a cluster with tables of its own. Cheap to clone.
#[derive(Clone)]
pub struct Follow(Arc<Node>);

struct Node {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    freshness: Freshness,
    desk: follower::Desk,
    spools: PathBuf,
    /// With the fingerprint under which they were read.
    routines: tokio::sync::Mutex<(String, sparing::Routines)>,
    /// Held by each [`Follow::scratch`], so that together they take one connection.
    scratching: tokio::sync::Mutex<()>,
}

impl Follow {
    /// Every node does this. It stays idle until the catalog names a PostgreSQL. The changes that
    /// wait for a copy go to files in the directory `spools`.
    pub fn start(host: Host, cluster: Cluster, shards: Shards, spools: PathBuf) -> Follow {
        let freshness = Freshness::new(host.clone(), cluster.clone());
        let (desk, routines, scratching) = Default::default();
        let node =
            Arc::new(Node { host, cluster, shards, freshness, desk, spools, routines, scratching });
        follower::answer_peers(&node);
        node.freshness.answer_peers();
        admin::answer_operators(&node);
        let running = node.clone();
        node.host.spawn(async move {
            until_following(&running.cluster).await;
            let follow = Follow(running.clone());
            tokio::join!(
                running.freshness.keep(),
                follower::take_turns(&running),
                follow.end_sparing(),
                failover::look_for_a_move(&running)
            );
        });
        Follow(node)
    }

    /// A connection of Tributary's own, to the server that the follower last read.
    pub async fn open(&self) -> SqlResult<Connection> {
        self.0.connect().await
    }

    /// For deciding whether a cache may answer a read.
    pub fn freshness(&self) -> &Freshness {
        &self.0.freshness
    }
}

impl Node {
    /// To the server that the follower last read.
    async fn connect(&self) -> SqlResult<Connection> {
        let upstream = upstream_of(&self.cluster.catalog())?.clone();
        let mut connection = Connection::open(&upstream.server).await?;
        if follower::promptly(connection.incarnation()).await? != upstream.incarnation() {
            return Err(SqlError::refused("the address no longer leads to the same server"));
        }
        Ok(connection)
    }

    async fn report_of(&self, follower: Option<NodeId>) -> Option<messages::Report> {
        let address = self.cluster.membership().address(follower?)?.clone();
        self.host.call(&address, messages::AskReport, REPORT_PATIENCE).await.ok()
    }

    /// Swaps in what `change` makes of the catalog, starting over if another got there first.
    async fn alter(&self, change: impl Fn(&Catalog) -> SqlResult<Catalog>) -> SqlResult<()> {
        loop {
            if self.cluster.is_cut_off() {
                return Err(SqlError::refused("this node cannot reach the sequencer"));
            }
            let current = self.cluster.catalog();
            let next = change(&current)?;
            if next == *current {
                return Ok(());
            }
            match self.cluster.swap_catalog(current.version, next).await {
                Ok(_) => return Ok(()),
                Err(CatalogError::Conflict) => {}
                Err(unknown) => {
                    return Err(SqlError::new(SqlState::OUTCOME_UNKNOWN, unknown.to_string()));
                }
            }
        }
    }
}

async fn until_following(cluster: &Cluster) {
    _ = cluster.watch_schema().wait_for(|schema| schema.catalog.upstream.is_some()).await;
}

fn follower_of(cluster: &Cluster) -> Option<NodeId> {
    let (membership, schema) = (cluster.membership(), cluster.schema());
    let incumbent = schema.catalog.upstream.as_ref()?.follower.map(NodeId);
    incumbent
        .filter(|node| membership.is_live(*node))
        .or_else(|| membership.owner_with_disk(FOLLOWER_KEY))
}

/// Of the slot, and of the publication.
fn slot_name(cluster: u64) -> String {
    format!("tributary_{cluster:016x}")
}

fn not_following() -> SqlError {
    let message = "this cluster does not follow a PostgreSQL";
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

fn upstream_of(catalog: &Catalog) -> SqlResult<&Arc<Upstream>> {
    catalog.upstream.as_ref().ok_or_else(not_following)
}

fn upstream_mut(catalog: &mut Catalog) -> SqlResult<&mut Upstream> {
    catalog.upstream.as_mut().map(Arc::make_mut).ok_or_else(not_following)
}
