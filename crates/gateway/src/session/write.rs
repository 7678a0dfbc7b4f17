//! `INSERT`, `UPDATE`, `DELETE` and `TRUNCATE`.
//!
//! Outside `BEGIN`, everything up to `Sync` is one write, and a statement cannot know that it is
//! the last. So writes are *deferred*: at `Sync` they go to the shards together, in one round trip,
//! and their results are put into the output where they belong. If the client needs a result
//! sooner, or runs anything else, they move into an implicit transaction instead.
//!
//! Invariant: while writes are deferred there is no transaction block, and no output is sent.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_query::{Affected, Context, Isolation, PreparedWrite};
use tributary_schema::{Catalog, Restart};
use tributary_shard::WriteError;
use tributary_sql::Statement;
use tributary_value::heap::Claim;
use tributary_value::wire::Format;
use tributary_value::{SqlError, SqlResult, SqlState, Value};

use super::Call;
use super::block::Blocks;
use super::caller::Caller;
use super::catalog::{catch_up_to_bind, epoch_for, is_outdated};
use super::ddl::{Definer, restart};
use super::doubt::Doubt;
use super::locks::{await_leases, lock_tables};
use super::migrator::Migrator;
use super::set::apply_set_config;
use super::statements::{Common, as_told};
use crate::Shared;
use crate::codec::{Output, Tag, Unsent};
use crate::prepared::Prepared;

/// Past this much in parameters and held-back output, deferred writes become a transaction.
const MAX_DEFERRED_BYTES: usize = 128 << 20;

/// How long this node may take to hear of a catalog that a shard has already.
const CATALOG_LAG: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Deferred {
    writes: Vec<(Arc<PreparedWrite>, Vec<Value>)>,
    gaps: Vec<Gap>,
    bytes: usize,
    claim: Claim,
    reads: bool,
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }
}

/// Where in the output a deferred write's result belongs, and how to encode it.
struct Gap {
    offset: usize,
    prepared: Arc<Prepared>,
    formats: Vec<Format>,
    /// What [`Named::is_fresh`](super::Named::is_fresh) was, since other statements may have come after it.
    is_fresh: bool,
}

pub fn tag(prepared: &Prepared, rows: u64) -> Tag {
    match (&prepared.statement, &prepared.write) {
        (Statement::Mutation(_), Some((_, name))) => Tag::counted(name, rows),
        (_, write) => Tag::plain(write.as_ref().map_or("", |(_, name)| name)),
    }
}

fn restarts(prepared: &Prepared) -> Option<&BTreeMap<String, Restart>> {
    match &prepared.statement {
        Statement::Truncate(_, sequences, _) if !sequences.is_empty() => Some(sequences),
        _ => None,
    }
}

fn is_stale(error: &SqlError) -> bool {
    *error == WriteError::Stale.into()
}

fn analysed(prepared: &Prepared) -> &Arc<PreparedWrite> {
    &prepared.write.as_ref().expect("the statement is a write").0
}

/// Puts results in their places. If there are too few, the output ends where the next belongs.
fn splice(
    out: &mut Output,
    gaps: &[Gap],
    results: &[Affected],
    style: &crate::codec::Style,
) -> SqlResult<()> {
    let start = gaps[0].offset;
    let later = out.0[start..].to_vec();
    out.0.truncate(start);
    for (i, (gap, affected)) in gaps.iter().zip(results).enumerate() {
        let (first_row, fields) = (out.0.len(), gap.prepared.fields());
        out.rows(&affected.rows, fields, &gap.formats)?;
        out.localize(first_row, fields, &gap.formats, style)?;
        out.complete(tag(&gap.prepared, affected.count));
        let end = gaps.get(i + 1).map_or(later.len(), |next| next.offset - start);
        out.0.extend_from_slice(&later[gap.offset - start..end]);
    }
    Ok(())
}

/// Runs a session's writes.
pub struct Writer<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
    pub blocks: &'a mut Blocks,
    pub out: &'a mut Output,
    pub unsent: &'a mut Unsent,
    pub deferred: &'a mut Deferred,
}

impl Writer<'_> {
    fn definer(&mut self) -> Definer<'_> {
        Definer { shared: self.shared, caller: self.caller, blocks: self.blocks, out: self.out }
    }

    /// A write's result depends on nothing else of the session.
    fn rebound(&self, old: &Prepared) -> SqlResult<Option<Arc<Prepared>>> {
        let common = Common { shared: self.shared, blocks: self.blocks };
        common.rebound(old, &self.caller.locals, |new| Ok(Arc::new(new)))
    }

    /// Only a transaction keeps to a snapshot, and checks what a write found there. And only there is
    /// a `set_config`, which can fail, carried out before the commit, or a statement sure to be run only once.
    pub fn may_defer(&self, prepared: &Prepared) -> bool {
        let Some((write, _)) = &prepared.write else { return false };
        // Statements that read, one after another, could each find another state of their rows.
        let is_atomic = write.is_self_contained()
            && (self.deferred.is_empty() || write.is_blind() && !self.deferred.reads);
        self.blocks.open.is_none()
            && !write.changes_session()
            && restarts(prepared).is_none()
            && (is_atomic || self.caller.settings().isolation() == Isolation::ReadCommitted)
    }

    pub fn defer(&mut self, call: Call, is_fresh: bool) -> SqlResult<()> {
        self.caller.settings().check_writable(tag(call.prepared, 0).name.trim_end_matches(" 0"))?;
        let repeated = self
            .deferred
            .gaps
            .last()
            .is_some_and(|last| Arc::ptr_eq(&last.prepared, call.prepared));
        let statement = if repeated { 0 } else { call.prepared.weight() };
        let params = call.params.iter().map(|value| size_of::<Value>() + value.heap_size());
        self.deferred.bytes += size_of::<Gap>() + statement + params.sum::<usize>();
        self.deferred.reads |= !analysed(call.prepared).is_blind();
        self.deferred.writes.push((analysed(call.prepared).clone(), call.params.to_vec()));
        self.deferred.gaps.push(Gap {
            offset: self.out.0.len(),
            prepared: call.prepared.clone(),
            formats: call.formats.to_vec(),
            is_fresh,
        });
        Ok(())
    }

    pub async fn limit_deferred(&mut self) -> SqlResult<()> {
        let bytes = self.deferred.bytes + self.out.0.len();
        if !self.deferred.is_empty()
            && (bytes > MAX_DEFERRED_BYTES || self.deferred.claim.resize(bytes).is_err())
        {
            self.undefer().await?;
        }
        Ok(())
    }

    /// Moves any deferred writes into an implicit transaction, which tells their results.
    pub async fn undefer(&mut self) -> SqlResult<()> {
        if self.deferred.is_empty() {
            return Ok(());
        }
        let deferred = std::mem::take(self.deferred);
        Box::pin(self.rehearse(&deferred, deferred.writes.len())).await
    }

    /// Runs and answers the first `count` of `deferred` in an implicit transaction.
    async fn rehearse(&mut self, deferred: &Deferred, count: usize) -> SqlResult<()> {
        let mut results = Vec::new();
        let (mut outcome, canceller) = (Ok(()), self.caller.canceller.clone());
        for ((_, params), gap) in deferred.writes.iter().zip(&deferred.gaps).take(count) {
            // Its type is too deep for other crates to prove that it is `Send`.
            let buffered: BoxFuture<_> = Box::pin(self.buffer_deferred(&gap.prepared, params));
            match canceller.supervise(pin!(buffered)).await.flatten() {
                Ok(affected) => results.push(affected),
                Err(error) => {
                    outcome = Err(as_told(error, gap.is_fresh));
                    break;
                }
            }
            self.caller.start_clock();
        }
        splice(self.out, &deferred.gaps, &results, self.caller.settings().style())?;
        outcome
    }

    /// Binds it again as often as the catalog changes under it. That must not be left to the caller, who
    /// would run only its own statement again, and so go on without this write and those after it.
    async fn buffer_deferred(
        &mut self,
        prepared: &Prepared,
        params: &[Value],
    ) -> SqlResult<Affected> {
        let mut rebound = None;
        loop {
            let prepared = rebound.as_deref().unwrap_or(prepared);
            match self.buffer(prepared, params).await {
                Err(error) if is_outdated(&error) && self.caller.is_overdue() => {
                    return Err(SqlError::refused("its tables kept being altered"));
                }
                Err(error) if is_outdated(&error) => {
                    self.blocks.refresh_catalog();
                    rebound = self.rebound(prepared)?.or(rebound.clone());
                }
                result => return result,
            }
        }
    }

    async fn buffer(&mut self, prepared: &Prepared, params: &[Value]) -> SqlResult<Affected> {
        self.caller.assure(Duration::ZERO).await?;
        // In a transaction even a blind write reads its row, and tells what it found.
        let reach = || analysed(prepared).reach(params, &prepared.catalog);
        let takes_snapshot = self.blocks.will_take_snapshot(self.caller.settings());
        self.caller.settle_doubt_of(takes_snapshot, reach).await?;
        let block = self.blocks.begin_implicitly(self.caller.settings());
        let confirms_late =
            block.migration.is_none() && block.transaction.confirms_by_itself(analysed(prepared));
        if analysed(prepared).searches() && !confirms_late {
            block.transaction.confirm(self.caller.confirm().await?);
            block.is_unconfirmed = false;
        }
        if block.migration.is_none()
            && block.transaction.may_write_at_once(analysed(prepared))
            && let Some(affected) = self.buffer_at_once(prepared, params).await.transpose()
        {
            return self.answer(affected).await;
        }
        let mut rebound = None;
        let epoch = loop {
            let prepared = rebound.as_deref().unwrap_or(prepared);
            match self.lock_and_pick_epoch(prepared).await {
                Err(error) if is_outdated(&error) && !self.caller.is_overdue() => {
                    rebound = self.rebound(prepared)?.or(rebound.clone());
                }
                epoch => break epoch?,
            }
        };
        let prepared = rebound.as_deref().unwrap_or(prepared);
        let block = self.blocks.open.as_mut().expect("a block was just opened");
        let mut context = self.caller.locals.context(&prepared.catalog, epoch);
        let affected = block.transaction.write(analysed(prepared), params, &mut context).await;
        self.caller.progress.raise(context.epoch);
        self.answer(affected).await
    }

    /// `None` if its table has to be locked first.
    async fn buffer_at_once(
        &mut self,
        prepared: &Prepared,
        params: &[Value],
    ) -> SqlResult<Option<Affected>> {
        let epoch = match epoch_for(self.caller, self.blocks, &prepared.catalog).await {
            Err(error) if is_outdated(&error) => return Ok(None),
            epoch => epoch?,
        };
        let block = self.blocks.open.as_mut().expect("a block was just opened");
        let mut context = self.caller.locals.context(&prepared.catalog, epoch);
        let affected =
            block.transaction.write_at_once(analysed(prepared), params, &mut context).await;
        self.caller.progress.raise(context.epoch);
        affected
    }

    /// Holds the result of a write in a block for as long as it has to.
    async fn answer(&mut self, affected: SqlResult<Affected>) -> SqlResult<Affected> {
        let is_early =
            affected.is_ok() && self.blocks.transaction().is_some_and(|it| it.has_answered_early());
        let affected = if is_early { affected } else { self.caller.hold(affected).await };
        apply_set_config(self.caller, self.blocks, affected)
    }

    async fn lock_and_pick_epoch(&mut self, prepared: &Prepared) -> SqlResult<Epoch> {
        let (catalog, tables) = (&prepared.catalog, analysed(prepared).table_locks());
        lock_tables(self.caller, self.blocks, &tables, catalog).await?;
        if let (Statement::Mutation(mutation), Some(_)) =
            (&prepared.statement, self.blocks.migration())
        {
            let mut migrator = Migrator::new(self.shared, self.caller, self.blocks);
            Box::pin(migrator.hold_inputs(mutation, catalog)).await?;
        }
        epoch_for(self.caller, self.blocks, catalog).await
    }

    pub async fn write_in_block(&mut self, call: Call<'_>) -> SqlResult<Tag> {
        self.caller.settings().check_writable(tag(call.prepared, 0).name.trim_end_matches(" 0"))?;
        if let Some(sequences) = restarts(call.prepared) {
            // The tables' writers may have numbers yet to draw.
            let tables = analysed(call.prepared).table_locks();
            lock_tables(self.caller, self.blocks, &tables, &call.prepared.catalog).await?;
            Box::pin(self.definer().alter(restart(sequences.clone()))).await?;
            self.caller.restore_clock();
        }
        let affected = self.buffer(call.prepared, call.params).await?;
        let start = self.out.0.len();
        self.out.rows(&affected.rows, call.prepared.fields(), call.formats)?;
        call.finish_rows(start, self.caller.settings(), self.out, self.unsent)?;
        Ok(tag(call.prepared, affected.count))
    }

    pub async fn commit_deferred(&mut self) -> SqlResult<()> {
        let started = Instant::now();
        let mut deferred = std::mem::take(self.deferred);
        let canceller = self.caller.canceller.clone();
        let sent = canceller.supervise(pin!(self.send_writes(&mut deferred))).await;
        let (result, culprit) = sent.unwrap_or_else(|error| (Err(error), 0));
        self.caller.flush_locks().await;
        self.shared.metrics.writes.observe(started.elapsed());
        match result {
            Ok(results) => {
                splice(self.out, &deferred.gaps, &results, self.caller.settings().style())
            }
            Err(error) => {
                // A client counts results to see which statement failed. So those before it are run
                // again for theirs, in a transaction that the error then rolls back.
                let blamed = !matches!(error.state, SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN);
                self.rehearse(&deferred, if blamed { culprit } else { 0 }).await?;
                Err(error)
            }
        }
    }

    /// With an error, also returns the position of the write that caused it.
    async fn send_writes(&mut self, deferred: &mut Deferred) -> (SqlResult<Vec<Affected>>, usize) {
        let confirms = deferred.writes.iter().any(|(write, _)| write.searches());
        loop {
            if confirms && let Err(error) = self.caller.confirm_unsettled().await {
                return (Err(error), 0);
            }
            let catalog = match self.prepare_to_send(deferred).await {
                Ok(catalog) => catalog,
                Err(error) => return (Err(error), 0),
            };
            let (epoch, started) = (self.caller.read_epoch(), Some(&self.blocks.started()));
            let mut context = Context { started, ..self.caller.locals.context(&catalog, epoch) };
            let (outcome, culprit) =
                self.shared.engine.write_batch(&deferred.writes, &mut context).await;
            // A shard refuses a write that was planned before its table was altered.
            let refused =
                outcome.result.as_ref().is_err_and(|error| error.state == SqlState::REFUSED);
            if refused && outcome.result.as_ref().is_err_and(is_stale) {
                Box::pin(self.await_catalog_after(catalog.version)).await;
            }
            if !refused
                || catalog.version == self.blocks.catalog_version()
                || self.caller.is_overdue()
            {
                let doubt = || {
                    let tables = deferred.writes.iter().flat_map(|(it, _)| it.tables(&catalog));
                    Doubt::of_tables(tables.map(|table| table.id))
                };
                return (self.caller.conclude(outcome, doubt).await, culprit);
            }
        }
    }

    async fn await_catalog_after(&mut self, version: u64) {
        let mut schema = self.shared.cluster.watch_schema();
        let changed = async { drop(schema.wait_for(|it| it.catalog.version > version).await) };
        _ = tokio::time::timeout(CATALOG_LAG, changed).await;
    }

    /// Returns the catalog that all of the writes are now bound to.
    async fn prepare_to_send(&mut self, deferred: &mut Deferred) -> SqlResult<Arc<Catalog>> {
        self.caller.assure(Duration::ZERO).await?;
        for (gap, (write, params)) in deferred.gaps.iter().zip(&deferred.writes) {
            // A shard judges a blind write by its log, where it comes after the one in doubt.
            if !write.is_blind() {
                let reach = || write.reach(params, &gap.prepared.catalog);
                self.caller.settle_doubt_of(false, reach).await?;
            }
        }
        catch_up_to_bind(self.caller, self.blocks).await?;
        loop {
            let catalog = self.shared.cluster.catalog();
            for (gap, (write, _)) in deferred.gaps.iter_mut().zip(&mut deferred.writes) {
                let rebound = self.rebound(&gap.prepared);
                if let Some(rebound) = rebound.map_err(|error| as_told(error, gap.is_fresh))? {
                    *write = analysed(&rebound).clone();
                    gap.prepared = rebound;
                }
            }
            let tables = |catalog: &Catalog| {
                deferred
                    .writes
                    .iter()
                    .flat_map(|(it, _)| it.tables(catalog))
                    .map(|it| it.id)
                    .collect()
            };
            await_leases(&self.shared.engine, self.caller, tables).await?;
            if self.caller.progress.epoch().0 < catalog.since {
                self.caller.progress.raise(Epoch(catalog.since));
                catch_up_to_bind(self.caller, self.blocks).await?;
            }
            self.caller.settings().check_login()?;
            if catalog.version == self.blocks.catalog_version() {
                return Ok(catalog);
            }
        }
    }
}
