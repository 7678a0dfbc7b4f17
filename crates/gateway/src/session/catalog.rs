//! Which catalog a session's statements are bound to, and which epochs go with it.
//!
//! It is the cluster's newest, with two exceptions. A transaction that reads at a snapshot keeps the
//! catalog of that moment, and one that has run DDL has [its own](super::migration).
//!
//! Invariant: a table is read only at an epoch that its catalog describes. An older one may lack the
//! claims of a new `UNIQUE`, or the rows that a migration copied. In a newer one, writes may have
//! stopped filling a column.

use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::{Cluster, Epoch};
use tributary_schema::{Catalog, Rel};
use tributary_value::{Cause, SqlError, SqlResult};

use super::block::Blocks;
use super::caller::Caller;
use super::doubt::predates_doubt;

/// A read that a shard has overtaken starts again after this long,
pub const OVERTAKEN_PAUSE: Duration = Duration::from_millis(20);
/// unless it began this long ago.
pub const OVERTAKEN_PATIENCE: Duration = Duration::from_secs(2);

/// See [`is_outdated`].
pub fn outdated() -> SqlError {
    SqlError::refused("the catalog changed while the statement was starting")
        .because(Cause::CatalogChanged)
}

/// Whether the statement has done nothing yet, and only has to be bound again.
pub fn is_outdated(error: &SqlError) -> bool {
    error.is(Cause::CatalogChanged)
}

/// [`epoch_now`] for what writes or locks, once this node has caught up with the session and the catalog.
pub async fn epoch_for(
    caller: &mut Caller,
    blocks: &mut Blocks,
    catalog: &Arc<Catalog>,
) -> SqlResult<Epoch> {
    caller.progress.raise(Epoch(catalog.since));
    caller.catch_up().await?;
    caller.read_epoch();
    epoch_now(caller, blocks, catalog)
}

/// The same for a plain query, whose answer may then be released at once.
pub async fn epoch_for_query(
    caller: &mut Caller,
    blocks: &mut Blocks,
    catalog: &Arc<Catalog>,
    reads_tables: bool,
) -> SqlResult<Epoch> {
    caller.progress.raise(Epoch(catalog.since));
    caller.catch_up().await?;
    if blocks.will_take_snapshot(caller.settings()) || reads_tables && !blocks.has_taken_snapshot()
    {
        caller.find_ground().await?;
    }
    epoch_now(caller, blocks, catalog)
}

/// The epoch at which a statement that is bound to `catalog` reads, unless its transaction has
/// a snapshot already. It is the session's.
pub fn epoch_now(
    caller: &mut Caller,
    blocks: &mut Blocks,
    catalog: &Arc<Catalog>,
) -> SqlResult<Epoch> {
    if blocks.open.as_ref().is_some_and(|block| block.is_outrun) {
        let error = SqlError::refused("the token is later than the transaction's snapshot");
        return Err(error.with_hint("Set the token before the transaction's first query."));
    }
    if blocks.transaction().is_some_and(|it| it.is_before(caller.doubt_ended)) {
        return Err(predates_doubt());
    }
    // A node has each catalog before it has its epoch. So one that is still the newest after
    // the epoch was chosen had not been replaced by then.
    let (epoch, cluster) = (caller.idle_epoch(), &caller.cluster);
    if let Some(migration) = blocks.open.as_mut().and_then(|block| block.migration.as_mut())
        && migration.base_version() != cluster.catalog_version()
    {
        migration.rebase(cluster.catalog())?;
    }
    if catalog.version != blocks.catalog_version() || epoch.0 < catalog.since {
        return Err(outdated());
    }
    if let Some(block) = &mut blocks.open
        && block.transaction.take_snapshot(epoch)
    {
        match &mut block.migration {
            Some(migration) => migration.freeze(&mut block.pinned),
            None => _ = block.pinned.get_or_insert_with(|| catalog.clone()),
        }
    }
    Ok(epoch)
}

/// Whether what a cache made of `rel` at `epoch` answers a statement that is bound to `catalog`.
/// A cache picks its own epoch, so this can only be asked afterwards.
#[inline]
pub fn describes(cluster: &Cluster, catalog: &Catalog, rel: &Rel, epoch: Epoch) -> bool {
    cluster.describes(catalog.version, epoch)
        || epoch <= cluster.newest() && is_undisturbed(catalog, &cluster.schema().catalog, rel)
}

/// Whether `rel` has meant the same from `old` to `new`, so that unrelated DDL starves no slow fill.
/// A table whose revision is the same has had the same name and columns all along.
#[cold]
pub fn is_undisturbed(old: &Catalog, new: &Catalog, rel: &Rel) -> bool {
    let revision = |catalog: &Catalog, id| catalog.tables.get(id).map(|table| table.revision);
    rel.tables().iter().all(|id| revision(old, id) == revision(new, id))
        && old.views.edits(&new.views).is_empty()
        && old.enums.edits(&new.enums).is_empty()
}

/// Waits until this node holds any catalog that the session may have seen.
pub async fn catch_up_to_bind(caller: &mut Caller, blocks: &mut Blocks) -> SqlResult<()> {
    blocks.refresh_catalog();
    if caller.progress.is_reached(&caller.cluster) {
        return Ok(());
    }
    if caller.progress.is_put_off() {
        blocks.note_arrival();
    }
    caller.catch_up_with_itself().await
}
