//! Plans again the caches that an older version made, whose plans may give wrong answers.
//!
//! Every node tries, and one that comes second finds the plan as it would make it.
//!
//! Invariant: the catalog vouches for its plans only after each has been through this planner.

use std::time::Duration;

use tributary_epoch::Cluster;
use tributary_schema::{Catalog, PLANNER};
use tributary_sql::is_being_altered;
use tributary_value::SqlResult;

use super::bounds;

/// Between attempts, when the sequencer is out of reach or others keep changing the catalog.
const RETRY: Duration = Duration::from_millis(20);

pub async fn renew_older_plans(cluster: Cluster) {
    let mut schema = cluster.watch_schema();
    loop {
        let catalog = cluster.catalog();
        // A plan that is made while claims are in doubt would do without them for good.
        if catalog.has_older_plans() && catalog.doubts.claims.is_none() {
            // By name, since a cache whose sources start afresh gets another id.
            for name in catalog.caches.values().map(|cache| &cache.name) {
                while !renew(&cluster, name).await {
                    tokio::time::sleep(RETRY).await;
                }
                tokio::task::yield_now().await;
            }
            while !vouch(&cluster, &catalog).await {
                tokio::time::sleep(RETRY).await;
            }
        }
        drop(catalog);
        if schema.changed().await.is_err() {
            return;
        }
    }
}

/// Says false if it has to be tried again.
async fn renew(cluster: &Cluster, name: &str) -> bool {
    let current = cluster.catalog();
    let change = |catalog: &Catalog| {
        Ok(planned_again(catalog, name)?
            .map_or_else(|| (catalog.clone(), false), |next| (next, true)))
    };
    match bounds::apply(&current, change) {
        Ok((next, true)) => cluster.swap_catalog(current.version, next).await.is_ok(),
        Ok((_, false)) => true,
        Err(error) if is_being_altered(&error) => false,
        Err(error) => {
            tracing::warn!(cache = name, %error, "a cache keeps the plan of an older version");
            true
        }
    }
}

fn planned_again(catalog: &Catalog, name: &str) -> SqlResult<Option<Catalog>> {
    let cache = catalog.cache_named(name).filter(|_| catalog.has_older_plans());
    cache.map_or(Ok(None), |cache| tributary_plan::plan_again(catalog, cache))
}

/// Unless a constraint has fallen into doubt since `first`, on which the first plans may rely. That was a
/// change of the schema, so all are then planned once more.
async fn vouch(cluster: &Cluster, first: &Catalog) -> bool {
    let current = cluster.catalog();
    if !current.unvalidated.is_subset(&first.unvalidated) {
        return true;
    }
    let mut next = Catalog::clone(&current);
    next.doubts.planned_by = PLANNER;
    !current.has_older_plans() || cluster.swap_catalog(current.version, next).await.is_ok()
}
