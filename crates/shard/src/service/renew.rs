//! Replacing the sources that a shard has given up with equal ones, which are filled afresh.
//!
//! Readers of such a source wait until it leaves the catalog, so this does not dawdle. The leaders of
//! several shards may try at once: one swap wins, and the others find nothing left to renew.

use std::time::Duration;

use super::Context;

/// Before looking again whether the shard has taken the new catalog.
const PAUSE: Duration = Duration::from_millis(20);

pub(super) async fn renew_lapsed(Context { cluster, reader, shard, .. }: Context) {
    loop {
        let lapsed = reader.lapsed().await;
        let catalog = cluster.catalog();
        if let Some(renewed) = catalog.with_sources_renewed(&lapsed)
            && cluster.swap_catalog(catalog.version, renewed).await.is_ok()
        {
            tracing::warn!(
                shard = shard.id.0,
                sources = ?lapsed,
                "one write changed too much of what a cache or index stores, which will be rebuilt"
            );
        }
        tokio::time::sleep(PAUSE).await;
    }
}
