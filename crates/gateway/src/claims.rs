//! Mends the claims of every `UNIQUE` after a loss has been accepted, or an upgrade.
//!
//! The first live node does it, and writes that need a claim are refused meanwhile. A constraint that the
//! rows which are left still keep is then valid again. Any other waits for `VALIDATE CONSTRAINT`.
//!
//! Invariant: a constraint is made valid only if no further loss was noted while it was being mended.

use std::time::Duration;

use tributary_epoch::Cluster;
use tributary_query::Engine;
use tributary_schema::{Catalog, Constraint, TableId};
use tributary_value::{SqlError, SqlResult};

/// Between attempts, while some shard cannot be read or the catalog keeps changing.
const RETRY: Duration = Duration::from_millis(200);

pub async fn mend_after_losses(cluster: Cluster, engine: Engine) {
    let mut schema = cluster.watch_schema();
    loop {
        let catalog = cluster.catalog();
        if catalog.doubt_of_claims().is_some() {
            let is_first = cluster.membership().live_nodes().first() == Some(&cluster.node_id());
            // A migration's tables take no other's writes, and an unfinished statement may be undone.
            if is_first && catalog.leases.is_empty() {
                _ = Box::pin(mend(&cluster, &engine, &catalog)).await;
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

async fn mend(cluster: &Cluster, engine: &Engine, catalog: &Catalog) -> SqlResult<()> {
    let mut sound = Vec::<(TableId, Constraint)>::new();
    // Also one that has been validated since, which deletes no claims.
    let tables = catalog.tables.values();
    let uniques = tables.flat_map(|table| table.uniques.iter().map(|it| (table.id, it.claims)));
    let uniques = Vec::from_iter(uniques);
    for &(table, claims) in &uniques {
        match engine.mend_claims(table, claims, catalog).await? {
            None => sound.push((table, Constraint::Unique(claims))),
            Some(SqlError { message, .. }) => tracing::warn!(
                "after the loss, {message}: remove the duplicates, and run VALIDATE CONSTRAINT"
            ),
        }
    }
    loop {
        let mut next = Catalog { since: cluster.newest().0, ..Catalog::clone(&cluster.catalog()) };
        if next.doubt_of_claims() != catalog.doubt_of_claims() {
            return Ok(());
        }
        next.unvalidated.retain(|entry| !sound.contains(entry));
        next.end_doubt_of_claims();
        if sound.len() == uniques.len() {
            next.rule_out_duplicates();
        }
        if cluster.swap_catalog(next.version, next).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(RETRY).await;
    }
}
