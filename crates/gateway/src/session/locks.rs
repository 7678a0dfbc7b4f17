//! What a statement waits for before it begins: the locks of its tables, and others' leases.
//!
//! Invariant: each such wait is in a shard's queue, and the session follows the epoch and the deadline that it ends with.

use tributary_query::Engine;
use tributary_schema::{Catalog, TableId, TableMode};
use tributary_sql::Statement;
use tributary_value::SqlResult;

use super::block::Blocks;
use super::caller::Caller;
use super::catalog::outdated;
use super::swap::await_finished;
use crate::prepared::Prepared;

/// Locks `tables` for the session's transaction. A statement found them by their names in `catalog`, and is bound
/// again if those have changed while it waited.
pub async fn lock_tables(
    caller: &mut Caller,
    blocks: &mut Blocks,
    tables: &[(TableId, TableMode)],
    catalog: &Catalog,
) -> SqlResult<()> {
    // A constraint that is being added may have claims yet to write.
    while let newest = caller.cluster.catalog()
        && tables.iter().any(|(table, mode)| !mode.is_weak() && newest.is_being_altered(*table))
    {
        Box::pin(await_finished(caller, &newest)).await?;
    }
    let (epoch, transaction) =
        (caller.read_epoch(), &mut blocks.begin_implicitly(caller.settings()).transaction);
    let (before, mut context) = (transaction.savepoint(), caller.locals.context(catalog, epoch));
    let locked = transaction.lock_tables(tables, &mut context).await;
    caller.progress.raise(context.epoch);
    locked?;
    blocks.refresh_catalog();
    let now = blocks.catalog();
    let is_renamed =
        |id| now.tables.get(id).map(|it| &it.name) != catalog.tables.get(id).map(|it| &it.name);
    if now.version != catalog.version && tables.iter().any(|(id, _)| is_renamed(id)) {
        blocks.transaction().into_iter().for_each(|it| it.unlock_since(Some(before)));
        return Err(outdated());
    }
    Ok(())
}

/// Whether a statement may run while its transaction is [ahead](tributary_query::Transaction::is_ahead).
pub fn may_run_ahead(prepared: &Prepared) -> bool {
    match &prepared.write {
        Some((write, _)) => write.shows_only_a_count(),
        None => matches!(prepared.statement, Statement::Transaction(_)),
    }
}

/// Before any other, so that it is bound and read no earlier than the commits that its transaction has taken rows over from.
pub async fn catch_up(caller: &mut Caller, blocks: &mut Blocks) -> SqlResult<()> {
    let Some(block) = blocks.open.as_mut().filter(|it| it.transaction.is_ahead()) else {
        return Ok(());
    };
    let (catalog, epoch, canceller) =
        (caller.cluster.catalog(), caller.read_epoch(), caller.canceller.clone());
    let mut context = caller.locals.context(&catalog, epoch);
    let caught_up = canceller.guard(Box::pin(block.transaction.catch_up(&mut context))).await;
    caller.progress.raise(context.epoch);
    caught_up.flatten()
}

/// Waits until no other session's migration has one of `tables`.
pub async fn await_leases(
    engine: &Engine,
    caller: &mut Caller,
    tables: impl FnOnce(&Catalog) -> Vec<TableId>,
) -> SqlResult<()> {
    if caller.cluster.schema().catalog.leases.is_empty() {
        return Ok(());
    }
    let catalog = caller.cluster.catalog();
    let (tables, epoch) = (tables(&catalog), caller.progress.epoch());
    let mut context = caller.locals.context(&catalog, epoch);
    let ended = Box::pin(engine.await_leases(&tables, &mut context)).await;
    caller.progress.raise(context.epoch);
    ended
}
