//! Gives a cache that [shares an index](tributary_plan::own_indexes) its own, once this node has read it.
//!
//! Every step is decided afresh from the catalog, so any node that reads the cache may take it.
//!
//! Invariant: no read waits for this or depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use tributary_epoch::{Cluster, Schema};
use tributary_plan::Parting;
use tributary_schema::{CacheId, Catalog, SourceId};
use tributary_value::SqlResult;
use tributary_view::Views;

use super::bounds;

/// Between two looks at which caches have been read, and at whether their indexes are ready.
const PAUSE: Duration = Duration::from_millis(500);

/// What this node knows of one cache.
#[derive(PartialEq)]
enum Standing {
    MayShare,
    /// It is not worth planning again until these are published or gone.
    Awaits(Vec<SourceId>),
    Settled,
}

impl Standing {
    fn is_due(&self, schema: &Schema) -> bool {
        match self {
            Standing::MayShare => true,
            Standing::Awaits(sources) => {
                schema.published(sources).is_some()
                    || !sources.iter().all(|it| schema.sources.contains_key(it))
            }
            Standing::Settled => false,
        }
    }
}

pub async fn part_read_caches(cluster: Cluster, views: Views) {
    let (mut schema, mut caches) = (cluster.watch_schema(), BTreeMap::<CacheId, Standing>::new());
    loop {
        let catalog = cluster.catalog();
        caches.retain(|id, _| catalog.caches.contains_key(id));
        for cache in catalog.caches.values().filter(|_| catalog.upstream.is_none()) {
            caches.entry(cache.id).or_insert_with(|| match tributary_plan::may_be_sharing(cache) {
                true => Standing::MayShare,
                false => Standing::Settled,
            });
        }
        drop(catalog);
        if caches.values().all(|it| *it == Standing::Settled) && schema.changed().await.is_err() {
            return;
        }
        tokio::time::sleep(PAUSE).await;
        let read = views.local_stats().into_iter().filter(|(_, it)| it.hits + it.misses > 0);
        for (id, _) in read {
            if let Some(standing) = caches.get_mut(&id).filter(|it| it.is_due(&cluster.schema())) {
                *standing = step(&cluster, id).await;
            }
        }
    }
}

async fn step(cluster: &Cluster, id: CacheId) -> Standing {
    tokio::task::yield_now().await;
    let schema = cluster.schema().clone();
    let current = &schema.catalog;
    let Some(cache) = current.caches.get(&id) else { return Standing::Settled };
    // A migration would not know of the index, and a plan would do without doubtful claims for good.
    if !current.leases.is_empty() || current.restoring.is_some() || current.doubts.claims.is_some()
    {
        return Standing::MayShare;
    }
    let published = |sources: &[SourceId]| schema.published(sources).is_some();
    let change = |catalog: &Catalog| -> SqlResult<_> {
        Ok(match tributary_plan::own_indexes(catalog, cache, published)? {
            Parting::Add(next) | Parting::Move(next) => (next, None),
            Parting::Wait(sources) => (catalog.clone(), Some(Standing::Awaits(sources))),
            Parting::Done => (catalog.clone(), Some(Standing::Settled)),
        })
    };
    match bounds::apply(current, change) {
        Ok((_, Some(standing))) => standing,
        Ok((next, None)) => {
            _ = cluster.swap_catalog(current.version, next).await;
            Standing::MayShare
        }
        Err(error) => {
            tracing::warn!(cache = cache.name, %error, "a cache goes on sharing an index");
            Standing::Settled
        }
    }
}
