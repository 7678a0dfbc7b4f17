//! The first start on what an earlier release has left, whose sources and claims are made again, and whose views are
//! bound again if it misread them.
//!
//! Invariant: no client is served under a catalog that [awaits that](tributary_schema::Catalog::awaits_upgrade), or
//! that has such a view.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::Cluster;
use tributary_sql::{Rebound, rebind_views};

const PAUSE: Duration = Duration::from_millis(20);
/// How long clients are kept waiting. After that they are served as after a loss: reads do without what
/// is missing, and a statement that needs a claim is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// Every node tries, and one of them succeeds.
pub async fn begin(cluster: &Cluster) {
    renew_sources(cluster).await;
    mend_views(cluster).await;
}

async fn renew_sources(cluster: &Cluster) {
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

async fn mend_views(cluster: &Cluster) {
    loop {
        let current = cluster.catalog();
        let Rebound { catalog, mended, doubtful } = rebind_views(&current);
        if !mended.is_empty() && cluster.swap_catalog(current.version, catalog).await.is_err() {
            sleep(PAUSE).await;
            continue;
        }
        for view in mended {
            tracing::warn!(view, "a view that an earlier release misread is bound again");
        }
        for (view, error) in doubtful {
            tracing::warn!(view, %error, "a view cannot be checked against its SQL; make it again");
        }
        return;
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
