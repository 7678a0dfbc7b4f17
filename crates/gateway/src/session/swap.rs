//! Replacing the cluster's catalog, and waiting for that to take effect. Both lone DDL and
//! migrations are made of these steps.

use std::time::Duration;

use tokio::time::timeout_at;
use tributary_epoch::{CatalogError, Epoch};
use tributary_schema::{Catalog, SourceId};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::caller::Caller;
use super::doubt::Doubt;
use crate::codec::Output;

/// Each lost race for the catalog means that another's DDL got through, so this is a busy minute's.
pub const MAX_ATTEMPTS: usize = 100;
/// How long DDL waits for a shard or an epoch that is out of reach. Several elections fit in it.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// How often it looks whether a shard is still stopped, which reads only memory.
const STOPPAGE_CHECK: Duration = Duration::from_millis(50);

pub fn contended() -> SqlError {
    SqlError::refused("the catalog keeps being changed by others")
}

fn check_connected(caller: &Caller) -> SqlResult<()> {
    match caller.cluster.is_cut_off() {
        true => Err(SqlError::refused("this node cannot reach the sequencer")),
        false => Ok(()),
    }
}

/// For DDL that found nothing to do in `current`. Says false if that was no longer the catalog.
pub async fn leave_as_it_is(caller: &mut Caller, current: &Catalog) -> SqlResult<bool> {
    caller.confirm_within(PATIENCE).await?;
    Ok(caller.cluster.catalog_version() == current.version)
}

/// Says false if the catalog's version was no longer `current`'s.
pub async fn swap(caller: &mut Caller, current: &Catalog, next: Catalog) -> SqlResult<bool> {
    let swapped = swap_unseen(caller, current, next).await;
    let is_unknown = swapped.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN);
    caller.canceller.deadline.shield().keep_if(is_unknown || swapped == Ok(true));
    if is_unknown {
        caller.add_doubt(Doubt::of_catalog(current.version, caller.cluster.last_ticket()));
    }
    swapped
}

/// The same for a change that no statement can see, and whose fate none need wait for.
pub async fn swap_unseen(caller: &mut Caller, current: &Catalog, next: Catalog) -> SqlResult<bool> {
    check_connected(caller)?;
    // This goes by `current` or a later catalog, and with a later one the swap fails.
    caller.settings().check_login()?;
    super::bounds::check_swap(current, &next)?;
    caller.canceller.check_may_wait()?;
    let _shield = caller.canceller.deadline.shield();
    let swapped = caller.cluster.swap_catalog(current.version, next);
    let swapped = timeout_at(caller.canceller.deadline.at(), swapped).await;
    match swapped.unwrap_or(Err(CatalogError::OutcomeUnknown)) {
        Ok(epoch) => caller.progress.raise(epoch),
        Err(CatalogError::Conflict) => return Ok(false),
        Err(error @ CatalogError::OutcomeUnknown) => {
            return Err(SqlError::new(SqlState::OUTCOME_UNKNOWN, error.to_string()));
        }
    }
    Ok(true)
}

/// Fails if `new` gives a sequence an end that it has passed, which only its holder knows.
pub async fn check_sequences(caller: &mut Caller, old: &Catalog, new: &Catalog) -> SqlResult<()> {
    for id in tributary_sql::rebounded_sequences(old, new) {
        let none = caller.canceller.guard(caller.cluster.take_numbers(id, 0)).await?;
        let none = none.map_err(|_| SqlError::refused("the sequencer cannot be reached"))?;
        tributary_sql::check_drawn((old, new), id, none.left().start)?;
    }
    Ok(())
}

/// Waits until one of the unfinished statements of `catalog` has been confirmed or undone.
pub async fn await_finished(caller: &mut Caller, catalog: &Catalog) -> SqlResult<()> {
    let owners: Vec<_> = catalog.unfinished.keys().copied().collect();
    // They wait for no lock themselves, so this cannot deadlock.
    let are_running = |now: &Catalog| owners.iter().all(|owner| now.leases.contains_key(owner));
    caller.await_unlocked(are_running).await
}

/// Raises the session to an epoch that shows every write that knew nothing of `catalog`. A shard
/// accepts those until it has logged that.
pub async fn fence(caller: &mut Caller, catalog: &Catalog) -> SqlResult<()> {
    let fence = caller.shards.fence(catalog);
    let fence = caller.canceller.guard(tokio::time::timeout(PATIENCE, fence)).await?;
    caller.progress.raise(fence.map_err(|_| out_of_reach())?);
    Ok(())
}

/// Waits until no shard is stopped. A table's writers must not wait behind a [`fence`] that cannot end.
pub async fn await_shards(caller: &mut Caller) -> SqlResult<()> {
    let cluster = &caller.cluster;
    let there = tokio::time::timeout(PATIENCE, async {
        while !cluster.stoppages().is_empty() {
            tokio::time::sleep(STOPPAGE_CHECK).await;
        }
    });
    caller.canceller.guard(there).await?.map_err(|_| out_of_reach())
}

fn out_of_reach() -> SqlError {
    SqlError::refused("a shard cannot be reached")
}

/// If a role has lost rights since `old`, waits until no shard has a leader that has not heard. It does without
/// a shard that has no majority: a node that has not heard either has no lease, and so begins no write.
pub async fn enforce_revocations(caller: &mut Caller, old: &Catalog, out: &mut Output) {
    if caller.cluster.revocations().last() <= old.version {
        return;
    }
    let Caller { cluster, shards, progress, canceller, .. } = caller;
    let fenced = async {
        progress.raise(shards.fence_available(&cluster.catalog()).await);
        cluster.wait_settled(progress.epoch()).await;
    };
    // It is too late to fail.
    if !matches!(canceller.guard(tokio::time::timeout(PATIENCE, fenced)).await, Ok(Ok(()))) {
        let message = "writes from before the change may still be on their way to a shard";
        out.warning(SqlState::WARNING, message);
    }
}

/// Waits until every node that is up has the change that the session has just committed.
pub async fn await_everywhere(caller: &mut Caller, epoch: Epoch) -> SqlResult<()> {
    caller.progress.raise(epoch);
    let deadline = caller.canceller.deadline.within_limit(PATIENCE);
    let known = timeout_at(deadline, caller.cluster.wait_everywhere(epoch));
    let message = "the transaction has committed, but not every node has heard of it";
    known.await.map(drop).map_err(|_| SqlError::new(SqlState::OUTCOME_UNKNOWN, message))
}

/// Waits until the sources of a change that has committed can be read.
pub async fn await_published(
    caller: &mut Caller,
    out: &mut Output,
    sources: &[SourceId],
) -> SqlResult<()> {
    if sources.is_empty() {
        return Ok(());
    }
    let published = caller.cluster.wait_published(sources);
    let published = caller.canceller.guard(published).await?;
    // The statement has taken effect either way, so it must not say that it can be retried.
    match published {
        Ok(epoch) => caller.progress.raise(epoch),
        Err(_) => out.warning(
            SqlState::WARNING,
            "it is not ready: it was dropped, or started afresh, while it was being built",
        ),
    }
    Ok(())
}

/// The same for a change that it is too late to take back.
pub async fn await_published_or_warn(caller: &mut Caller, out: &mut Output, sources: &[SourceId]) {
    if let Err(error) = await_published(caller, out, sources).await {
        let message = format!("an index or cache is not ready: {}", error.message);
        out.warning(SqlState::WARNING, &message);
    }
}
