//! Mends the claims of every `UNIQUE` after a loss has been accepted, or an upgrade.
//!
//! The first live node does it, and writes that need a claim are refused meanwhile. A constraint that the
//! rows which are left still keep is then valid again. Any other waits for `VALIDATE CONSTRAINT`.
//!
//! Invariant: a constraint is made valid only if no further loss was noted while it was being mended.

use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::Cluster;
use tributary_query::Engine;
use tributary_schema::{Catalog, Constraint, TableId};
use tributary_value::SqlError;

/// Between attempts, while some shard cannot be read or the catalog keeps changing.
const RETRY: Duration = Duration::from_millis(200);
/// The log says this often why they have not been mended.
const COMPLAINT_EVERY: Duration = Duration::from_secs(10);

pub async fn mend_after_losses(cluster: Cluster, engine: Engine) {
    let (mut schema, mut next_complaint) = (cluster.watch_schema(), Instant::now());
    loop {
        let catalog = cluster.catalog();
        if catalog.doubts.claims.is_some() {
            let is_first = cluster.membership().live_nodes().first() == Some(&cluster.node_id());
            // A migration's tables take no other's writes, and an unfinished statement may be undone.
            let obstacle = match is_first {
                false => None,
                true if !catalog.leases.is_empty() => Some("some DDL has yet to end".into()),
                true => Box::pin(mend(&cluster, &engine, &catalog)).await.err(),
            };
            if let Some(obstacle) = obstacle.filter(|_| Instant::now() >= next_complaint) {
                next_complaint = Instant::now() + COMPLAINT_EVERY;
                tracing::warn!("writes that need a UNIQUE are still refused: {obstacle}");
            }
            tokio::time::sleep(RETRY).await;
            continue;
        }
        drop(catalog);
        if schema.changed().await.is_err() {
            return;
        }
    }
}

/// Fails with what is to be logged.
async fn mend(cluster: &Cluster, engine: &Engine, catalog: &Catalog) -> Result<(), String> {
    let mut sound = Vec::<(TableId, Constraint)>::new();
    // Also one that has been validated since, which deletes no claims.
    let tables = catalog.tables.values();
    let uniques = tables.flat_map(|table| table.uniques.iter().map(|it| (table.id, it.claims)));
    let uniques = Vec::from_iter(uniques);
    for &(table, claims) in &uniques {
        let name = &catalog.tables[&table].name;
        let unchecked = |error| format!("table \"{name}\" could not be checked: {error}");
        match engine.mend_claims(table, claims, catalog).await.map_err(unchecked)? {
            None => sound.push((table, Constraint::Unique(claims))),
            Some(SqlError { message, .. }) => tracing::warn!(
                "after the loss, {message}: remove the duplicates, and run VALIDATE CONSTRAINT"
            ),
        }
    }
    loop {
        let mut next = Catalog { since: cluster.newest().0, ..Catalog::clone(&cluster.catalog()) };
        if next.doubts.claims != catalog.doubts.claims {
            return Ok(());
        }
        next.unvalidated.retain(|entry| !sound.contains(entry));
        next.doubts.claims = None;
        next.doubts.duplicates &= sound.len() < uniques.len();
        if cluster.swap_catalog(next.version, next).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(RETRY).await;
    }
}
