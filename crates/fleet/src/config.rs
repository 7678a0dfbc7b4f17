//! What an operator may tune.

use std::time::Duration;

use tributary_epoch::NodeRole;
use tributary_host::Address;

/// Where a node finds its cluster, and when replicas are moved or split.
#[derive(Clone, Debug)]
pub struct Config {
    /// A few nodes of the cluster. It may name this node, and nothing else.
    pub join: Vec<Address>,
    /// A group's replicas are placed in different zones if there are enough of them.
    pub zone: String,
    pub role: NodeRole,
    /// How long a node may be down before its replicas are rebuilt elsewhere.
    pub rebuild_after: Duration,
    /// When shards split by themselves. With `None`, only when an operator says so.
    pub splitting: Option<Splitting>,
    pub provenance: Provenance,
    /// For this node's part in the flow of epochs.
    pub epochs: tributary_epoch::Config,
}

/// What the machine can tell of the node's disk, since the disk itself cannot tell that it is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// These are the files that the node last ran on, and their volume has been mounted ever since.
    Unbroken,
    Unknown,
    /// They are copies.
    Copied,
}

/// A shard also splits if it needs a second thread, or if the cluster has grown to more stores than a shard
/// has replicas, and has fewer than two shards for each.
#[derive(Clone, Copy, Debug)]
pub struct Splitting {
    /// A shard splits once it is this large. The default depends on whether its halves could move.
    pub bytes: Option<u64>,
    /// If they could, it also splits once it has a sixteenth of that, and keeps up this many operations
    /// a second, and twice its share.
    pub operations: u64,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            join: Vec::new(),
            zone: String::new(),
            role: NodeRole::Store,
            rebuild_after: Duration::from_secs(60),
            splitting: None,
            provenance: Provenance::Unknown,
            epochs: tributary_epoch::Config::default(),
        }
    }
}
