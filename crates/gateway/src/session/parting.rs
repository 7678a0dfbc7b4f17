//! Gives a cache that [shares an index](tributary_plan::own_indexes) its own, once this node has read it.
//!
//! Every step is decided afresh from the catalog, so any node that reads the cache may take it.
//!
//! Invariant: no read waits for this or depends on it.

use std::collections::BTreeSet;
use std::time::Duration;

use tributary_epoch::Cluster;
use tributary_schema::{CacheId, Catalog};
use tributary_value::SqlResult;
use tributary_view::Views;

use super::bounds;

/// Between two looks at which caches have been read, and at whether their indexes are ready.
const PAUSE: Duration = Duration::from_millis(500);

pub async fn part_read_caches(cluster: Cluster, views: Views) {
    let (mut schema, mut settled) = (cluster.watch_schema(), BTreeSet::<CacheId>::new());
    loop {
        let catalog = cluster.catalog();
        settled.retain(|id| catalog.caches.contains_key(id));
        let unseen = Vec::from_iter(catalog.caches.values().filter(|it| !settled.contains(&it.id)));
        let (open, others): (Vec<_>, Vec<_>) =
            unseen.into_iter().partition(|it| tributary_plan::may_be_sharing(it));
        settled.extend(others.iter().map(|it| it.id));
        let open = Vec::from_iter(open.iter().map(|it| it.id));
        let is_idle = open.is_empty() || catalog.upstream.is_some();
        drop(catalog);
        if is_idle && schema.changed().await.is_err() {
            return;
        }
        tokio::time::sleep(PAUSE).await;
        let stats = views.local_stats();
        for id in open {
            if stats.get(&id).is_some_and(|it| it.hits + it.misses > 0) && step(&cluster, id).await
            {
                settled.insert(id);
            }
        }
    }
}

/// Says whether nothing is left to do for the cache.
async fn step(cluster: &Cluster, id: CacheId) -> bool {
    tokio::task::yield_now().await;
    let schema = cluster.schema().clone();
    let current = &schema.catalog;
    let Some(cache) = current.caches.get(&id).filter(|_| current.upstream.is_none()) else {
        return true;
    };
    // A migration would not know of the index, and a plan would do without doubtful claims for good.
    if !current.leases.is_empty() || current.restoring.is_some() || current.doubts.claims.is_some()
    {
        return false;
    }
    let change = |catalog: &Catalog| -> SqlResult<_> {
        let next =
            tributary_plan::own_indexes(catalog, cache, |it| schema.published(it).is_some())?;
        Ok(next.map_or_else(|| (catalog.clone(), true), |next| (next, false)))
    };
    match bounds::apply(current, change) {
        Ok((next, is_done)) => {
            if next.last_id != current.last_id {
                _ = cluster.swap_catalog(current.version, next).await;
            }
            is_done
        }
        Err(error) => {
            tracing::warn!(cache = cache.name, %error, "a cache goes on sharing an index");
            true
        }
    }
}
