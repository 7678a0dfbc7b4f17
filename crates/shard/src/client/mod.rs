//! [`Shards`], through which everything above reads and writes the durable half.
//!
//! Reads go to a [`mirror`], or through [`fetch`], which finds a replica that can answer.
//! [`lookup`] turns answers into
//! windows that are exact at one epoch, and [`changes`] turns notices into deltas. Writes go through
//! [`route`], which finds a leader: by way of an [`outbox`] if they stay on one shard, and otherwise
//! as a [`transaction`].
//!
//! Invariant: an answer is exact at the epoch asked for, whichever replica gave it.

mod changes;
mod cover;
mod error;
mod fence;
mod fetch;
mod gather;
mod health;
mod lookup;
mod mirror;
mod outbox;
mod planted;
mod route;
mod scan;
mod transaction;
mod write;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, Epoch, ShardId};
use tributary_host::{Counter, Host};
use tributary_replica::Replicas;
use tributary_schema::TableId;
use tributary_store::Store;

pub(crate) use self::changes::Trail;
pub use self::error::{ReadError, WriteError};
pub use self::health::Health;
pub use self::mirror::MirrorConfig;
pub use self::scan::Scan;
pub use self::write::{Commit, Written};
use crate::service::{self, Admission, Service};
use crate::{Frozen, ReadFailure};

/// Who a read is for, which decides how it is counted and whether it may be shed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadClass {
    /// An upquery for a key that a reader missed.
    Fill,
    /// Keeping resident keys or indexes current. Never shed.
    Maintenance,
    /// A statement that no cache serves.
    Uncached,
}

/// One node's handle on all the shards of the cluster. Clones are cheap.
#[derive(Clone)]
pub struct Shards(Arc<Client>);

struct Client {
    host: Host,
    cluster: Cluster,
    /// This node's own replicas.
    service: Arc<Service>,
    store: Arc<dyn Store>,
    covers: cover::Covers,
    health: Health,
    mirrors: mirror::Mirrors,
    gatherings: gather::Gatherings,
    outboxes: outbox::Outboxes,
    writes: Counter,
    retried_transactions: Counter,
    hedges: Counter,
}

impl Shards {
    /// Also starts serving the replicas that the placement gives to this node.
    pub fn start(
        host: Host,
        cluster: Cluster,
        store: Arc<dyn Store>,
        replicas: Replicas,
        mirrors: MirrorConfig,
    ) -> Self {
        let service = Service::start(host.clone(), cluster.clone());
        let metrics = host.metrics();
        let shards = Shards(Arc::new(Client {
            service: service.clone(),
            store: store.clone(),
            covers: cover::Covers::default(),
            health: Health::default(),
            mirrors: mirror::Mirrors::new(mirrors, store.clone(), metrics),
            gatherings: gather::Gatherings::default(),
            outboxes: outbox::Outboxes::new(host.random()),
            writes: metrics.counter("tributary_writes_total", "Writes that this node committed."),
            retried_transactions: metrics.counter(
                "tributary_transaction_retries_total",
                "Attempts at writes across shards that lost a conflict or ran out of time.",
            ),
            hedges: metrics.counter(
                "tributary_hedges_total",
                "Reads repeated at a second replica because the first was slow.",
            ),
            cluster: cluster.clone(),
            host,
        }));
        shards.gather_for_peers();
        shards.answer_pings();
        shards.start_mirrors();
        crate::snapshot::serve(shards.0.host.clone(), cluster.clone(), shards.clone());
        cluster.host_shards(service::Hosting { service, shards: shards.clone(), store, replicas });
        shards
    }

    pub fn admission(&self) -> &Admission {
        &self.0.service.admission
    }

    pub fn health(&self) -> &Health {
        &self.0.health
    }

    /// This node's replica of a shard as it was at a recent epoch, if it has one that still knows.
    /// The caller bounds the wait for a replica that is behind.
    pub(crate) async fn freeze(
        &self,
        shard: ShardId,
        epoch: Epoch,
        tables: &[TableId],
    ) -> Option<Frozen> {
        self.0.cluster.wait_epoch(epoch).await;
        let (reader, moment) = (self.0.service.reader(shard)?, self.0.moment(shard, epoch).ok()?);
        loop {
            let progress = reader.progress();
            match reader.freeze(&moment, tables) {
                Err(ReadFailure::Behind) => progress.await,
                frozen => return frozen.ok(),
            }
        }
    }

    pub(crate) fn local_replicas(&self) -> usize {
        self.0.service.replica_count()
    }
}
