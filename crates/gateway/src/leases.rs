//! Ends the leases of transactions that are over without having committed.
//!
//! A transaction rolls back by dropping its [`Tenancy`], however it ends. Each node removes from
//! the catalog the leases that name it but have no tenancy, as all do after a restart, and the
//! first live node removes those of nodes that are down. A lone statement that checks older rows has
//! a lease too, and what it has added is taken back with that.
//!
//! Invariant: ending a lease is always safe. It changes the catalog's version, and so keeps a commit
//! that was counting on the lease from happening.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tributary_epoch::{Cluster, NodeId};
use tributary_host::Host;
use tributary_schema::{Catalog, LeaseId};

/// Between attempts, when the sequencer is out of reach or others keep changing the catalog.
const RETRY: Duration = Duration::from_millis(2);

/// The transactions on this node that may have a lease.
#[derive(Default)]
pub struct Tenants {
    open: Mutex<BTreeSet<LeaseId>>,
    left: Notify,
}

pub struct Tenancy {
    pub id: LeaseId,
    tenants: Arc<Tenants>,
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        self.tenants.open.lock().remove(&self.id);
        self.tenants.left.notify_one();
    }
}

impl Tenants {
    pub fn start(host: &Host, cluster: &Cluster) -> Arc<Tenants> {
        let tenants = Arc::<Tenants>::default();
        host.spawn(tenants.clone().evict(cluster.clone()));
        tenants
    }

    pub fn admit(self: &Arc<Self>, host: &Host, cluster: &Cluster) -> Tenancy {
        let id = LeaseId { node: cluster.node_id().0, nonce: host.random() };
        self.open.lock().insert(id);
        Tenancy { id, tenants: self.clone() }
    }

    async fn evict(self: Arc<Self>, cluster: Cluster) {
        let (mut schema, mut membership) = (cluster.watch_schema(), cluster.watch_membership());
        loop {
            let current = cluster.catalog();
            let abandoned = self.abandoned(&current, &cluster);
            if !abandoned.is_empty() {
                let next = Catalog::clone(&current);
                let next = abandoned.into_iter().fold(next, tributary_sql::abandon);
                if cluster.swap_catalog(current.version, next).await.is_err() {
                    tokio::time::sleep(RETRY).await;
                }
                continue;
            }
            tokio::select! {
                biased;
                () = self.left.notified() => {}
                Ok(()) = schema.changed() => {}
                Ok(()) = membership.changed() => {}
            }
        }
    }

    fn abandoned(&self, catalog: &Catalog, cluster: &Cluster) -> Vec<LeaseId> {
        let (membership, here) = (cluster.membership(), cluster.node_id());
        let is_abandoned = |id: &LeaseId| match NodeId(id.node) {
            node if node == here => !self.open.lock().contains(id),
            node => !membership.is_live(node) && membership.live_nodes().first() == Some(&here),
        };
        catalog.leases.keys().copied().filter(is_abandoned).collect()
    }
}
