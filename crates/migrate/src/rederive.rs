//! The first start on what an earlier release has left, whose sources and claims are made again.
//!
//! Invariant: no client is served under a catalog that [awaits that](tributary_schema::Catalog::awaits_upgrade).

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::Cluster;

const PAUSE: Duration = Duration::from_millis(20);
/// How long clients are kept waiting. After that they are served as after a loss: reads do without what
/// is missing, and a statement that needs a claim is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// Every node tries, and one of them succeeds.
pub async fn begin(cluster: &Cluster) {
    loop {
        let current = cluster.catalog();
        if !current.awaits_upgrade() {
            return;
        }
        match cluster.swap_catalog(current.version, current.after_upgrade()).await {
            Ok(_) => tracing::info!("an earlier release's caches and indexes are built again"),
            Err(_) => sleep(PAUSE).await,
        }
    }
}

/// So that the clients of a small cluster notice nothing.
pub async fn await_end(cluster: &Cluster) {
    let deadline = Instant::now() + PATIENCE;
    let is_upgrading = || {
        let schema = cluster.schema();
        schema.catalog.is_upgrading(|source| schema.published(&[source]).is_some())
    };
    while is_upgrading() && Instant::now() < deadline {
        sleep(PAUSE).await;
    }
}
