//! What a shard's leader does about an index that it can no longer catch up.
//!
//! One that no resident result can read is simply replaced. For any other, a *spare* is built, from
//! which each shard that needs to [mends](crate::Mend) its part. The spare is then dropped.
//!
//! Every step is decided afresh from the catalog and the shards, so a new leader has nothing to inherit.
//!
//! Invariant: nothing here can make an answer wrong. A spare that is dropped too soon is built again.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::{Epoch, ShardId};
use tributary_schema::{Catalog, SourceId};

use super::Context;
use crate::messages::Question;
use crate::{Command, Mend, Progress, ReadClass};

/// Between two looks at whether a spare is still needed.
const PAUSE: Duration = Duration::from_millis(250);

/// Takes one step towards a whole `index`, which was found `stuck`. Returns whether the next is due at once.
pub(super) async fn restore(
    context: &Context,
    term: u64,
    index: SourceId,
    stuck: &Progress,
) -> bool {
    let Context { cluster, group, reader, shard, .. } = context;
    // A leader that was deposed while it was paused has an old label, but the shard does not.
    if group.propose_in_term(term, &Command::Ingest(Vec::new())).await.is_err() {
        return false;
    }
    // One that is new may only now have applied the last step.
    if reader.status().sources.get(&index) != Some(stuck) {
        return true;
    }
    let schema = cluster.schema().clone();
    let (catalog, is_published) = (&schema.catalog, schema.published(&[index]).is_some());
    let next = match catalog.spare_of(index) {
        Some(spare) if is_published => {
            let built = schema.sources.get(&spare).and_then(|state| state.backfilled);
            let (before, step) = (reader.status(), Command::Mend(Mend { index, spare, built }));
            return group.propose_in_term(term, &step).await.is_ok()
                && reader.status().mending != before.mending;
        }
        None if is_published && catalog.is_cached(index) => catalog.with_spare_for(index),
        _ => catalog.with_sources_renewed(&[index]),
    };
    let Some(next) = next else { return false };
    let (source, shard) = (index.0, shard.id.0);
    tracing::warn!(
        source,
        shard,
        "an index will be rebuilt, after a very large write, a TRUNCATE or a long outage"
    );
    // If this fails, the next batch finds the index as it was.
    cluster.swap_catalog(catalog.version, next).await.is_ok()
}

/// The first shard's leader does this for all.
pub(super) async fn drop_spares(context: Context) {
    let (cluster, mut changes) = (&context.cluster, context.cluster.watch_schema());
    if cluster.membership().shards().map(|it| it.id).min() != Some(context.shard.id) {
        return;
    }
    loop {
        let catalog = cluster.catalog();
        let spares = catalog.spares();
        if spares.is_empty() && changes.changed().await.is_err() {
            return;
        }
        for (index, spare) in spares {
            drop_if_needless(&context, &catalog, index, spare).await;
        }
        sleep(PAUSE).await;
    }
}

/// A shard that cannot catch an index up stops moving its label.
async fn drop_if_needless(context: &Context, catalog: &Catalog, index: SourceId, spare: SourceId) {
    let Context { cluster, fetcher, .. } = context;
    let Some(floor): Option<Epoch> = cluster.schema().published(&[index, spare]) else { return };
    let shards: Vec<ShardId> = cluster.membership().shards().map(|it| it.id).collect();
    let ask = |shard| (shard, Question::Index { source: index, floor, ranges: Vec::new() });
    let questions: Vec<_> = shards.into_iter().map(ask).collect();
    if fetcher.fetch(questions, ReadClass::Maintenance).await.is_ok() {
        _ = cluster.swap_catalog(catalog.version, catalog.without_spare(index, spare)).await;
    }
}
