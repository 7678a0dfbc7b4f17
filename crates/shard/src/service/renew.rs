//! Replacing the sources that a shard has given up with equal ones, which are filled afresh.
//!
//! Readers of such a source wait until it leaves the catalog, so this does not dawdle. The leaders of
//! several shards may try at once: one swap wins, and the others find nothing left to renew.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Context;

/// Before looking again whether the shard has taken the new catalog.
const PAUSE: Duration = Duration::from_millis(20);
/// A source that lapses before it is even published has no readers, and may well lapse again: some
/// row may be more than it can hold. So such a source is renewed no sooner than this after the last.
const RESPITE: Duration = Duration::from_secs(3);

pub(super) async fn renew_lapsed(Context { cluster, reader, shard, .. }: Context) {
    let mut rests_until = Instant::now();
    loop {
        let lapsed = reader.lapsed().await;
        let is_read = lapsed.iter().any(|source| cluster.schema().published(&[*source]).is_some());
        let catalog = cluster.catalog();
        if (is_read || Instant::now() >= rests_until)
            && let Some(renewed) = catalog.with_sources_renewed(&lapsed)
            && cluster.swap_catalog(catalog.version, renewed).await.is_ok()
        {
            if !is_read {
                rests_until = Instant::now() + RESPITE;
            }
            tracing::warn!(
                shard = shard.id.0,
                sources = ?lapsed,
                "keeping a cache or index up to date was too much for one step, so it is built again"
            );
        }
        sleep(PAUSE).await;
    }
}
