//! `SELECT`: from a cache if one serves it, and otherwise from the shards.
//!
//! Invariant: a read is answered at or after the session's epoch, and raises the session to the
//! epoch at which it was answered. A read that fails leaves no rows in the output.

mod unfillable;

use std::borrow::Cow;
use std::pin::pin;
use std::sync::Arc;

use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_query::{Context, Isolation, reach_of};
use tributary_schema::{Cache, Catalog, Query, Rel};
use tributary_shard::{ReadError, Work, Worth};
use tributary_sql::Statement;
use tributary_value::{AmbientCall, Row, Scope, SqlError, SqlResult, SqlState, Value};
use tributary_view::{At, CacheHandle, Formats, Request, Served};

pub use self::unfillable::Unfillable;
use super::Call;
use super::block::Blocks;
use super::caller::Caller;
use super::catalog::{describes, epoch_for, epoch_for_query, epoch_now, outdated};
use super::ddl::Definer;
use super::doubt::predates_doubt;
use super::locks::lock_tables;
use super::report::{Reports, reads_tables};
use crate::codec::{Output, Tag, Unsent};
use crate::prepared::Prepared;
use crate::sampler::Countdown;
use crate::staleness::cut_off;
use crate::{Shared, formats};

/// A statement as a question to its cache.
struct CachedRead<'a> {
    cache: &'a CacheHandle,
    definition: &'a Cache,
    args: Cow<'a, [Value]>,
    formats: Formats,
    at: At,
}

impl CachedRead<'_> {
    fn request(&self) -> Request<'_> {
        Request { cache: self.cache, args: &self.args, formats: self.formats, at: self.at }
    }
}

/// How far a cached read has got without waiting.
pub enum Attempt {
    Answered(Tag),
    Begun(Begun),
}

/// A read whose cache has been asked.
#[derive(Clone, Copy)]
pub struct Begun {
    /// Where its rows start in the output.
    pub start: usize,
    /// Of those rows, whose last change has yet to settle. `None` for a miss, which has none.
    served: Option<Served>,
}

/// Whether a read that failed so through its cache might succeed without. A fill holds all its rows at
/// once, where an uncached read may stream them. And it evaluates more than the query has to: spare
/// rows past a limit, and a lookup's key before the conditions that guard it.
fn may_be_the_plans_own(state: SqlState) -> bool {
    matches!(state.0, [b'2', b'1' | b'2', ..] | [b'0', b'A', ..])
        || state == SqlState::PROGRAM_LIMIT_EXCEEDED
}

fn may_wait(query: &Query, locks: bool) -> bool {
    locks || query.rel.calls(AmbientCall::is_advisory)
}

/// Runs a session's queries.
pub struct Reader<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
    pub blocks: &'a mut Blocks,
    pub out: &'a mut Output,
    pub unsent: &'a mut Unsent,
    pub next_sample: &'a mut Countdown,
}

impl Reader<'_> {
    fn definer(&mut self) -> Definer<'_> {
        Definer { shared: self.shared, caller: self.caller, blocks: self.blocks, out: self.out }
    }

    /// `None` if no cache may serve this call, or if only the engine can evaluate its arguments.
    fn cached<'a>(&mut self, call: Call<'a>) -> Option<CachedRead<'a>> {
        let (matched, cache) = call.prepared.cache(&self.shared.views)?;

        let args = match &matched.arguments {
            None => Cow::Borrowed(call.params),
            Some(arguments) => {
                let scope = Scope::new(call.params);
                let values = arguments.iter().map(|argument| argument.eval(&[], &scope).ok());
                Cow::Owned(values.collect::<Option<_>>()?)
            }
        };
        let formats = formats::of_cache(call.formats);
        let at = self.time_of_read(&matched.cache, &args, &call.prepared.catalog)?;
        let args = match &matched.cache.clock {
            clock if clock.readings.is_empty() => args,
            clock => Cow::Owned(clock.arguments(&args, &self.blocks.started()).ok()?),
        };
        Some(CachedRead { cache, definition: &matched.cache, args, formats, at })
    }

    /// `None` if the open transaction has to read for itself.
    fn time_of_read(
        &mut self,
        cache: &Arc<Cache>,
        args: &[Value],
        catalog: &Arc<Catalog>,
    ) -> Option<At> {
        if self.blocks.has_failed() {
            return None;
        }
        self.blocks.start_query(self.caller.settings());
        match &self.blocks.open {
            Some(block) if !block.transaction.may_read_caches() => {
                // A cache that is too new must not fix the snapshot. The uncached read that follows
                // may wait its turn, and would then raise the session beyond what it answered at.
                let cluster = &self.shared.cluster;
                let published = cluster.schema().published(&cache.sources)?;
                if published > self.caller.idle_epoch() {
                    return None;
                }
                let now = epoch_now(self.caller, self.blocks, catalog).ok()?;
                let snapshot =
                    self.blocks.open.as_mut()?.transaction.snapshot_for(cache, args, now)?;
                (published <= snapshot).then_some(At::Exactly(snapshot))
            }
            _ if self.shared.host.has_bug(Bug::SessionIgnored) => Some(At::Latest(Epoch(0))),
            _ => {
                let seen = self.caller.progress.epoch().max(Epoch(catalog.since));
                Some(At::Latest(seen.max(self.caller.bound())))
            }
        }
    }

    fn served(&mut self, served: Served) -> u64 {
        self.caller.answered_at = served.epoch;
        // A later read may have to go back to what has settled.
        let is_common = self.shared.cluster.has_settled(served.epoch);
        self.caller.progress.raise(if is_common { served.epoch } else { served.since });
        served.rows
    }

    /// Every cached read has to pass this before its rows are released. A snapshot's epoch was
    /// chosen to fit its catalog.
    #[inline]
    fn is_described(&self, cached: &CachedRead, call: Call, served: &Served) -> bool {
        let (catalog, rel) = (&call.prepared.catalog, &cached.definition.query.rel);
        matches!(cached.at, At::Exactly(_))
            || describes(&self.shared.cluster, catalog, rel, served.epoch)
    }

    /// Every cached read starts here, once.
    fn resident(&mut self, cached: &CachedRead, call: Call) -> Option<Served> {
        let start = self.out.0.len();
        let sample = self.shared.sampler.start(self.next_sample);
        let served = self.shared.views.hit(&cached.request(), &mut self.out.0);
        if let Some(started) = sample {
            self.shared.sampler.record(started, served.is_some(), cached.definition, &cached.args);
        }
        let served = served?;
        if !self.is_described(cached, call, &served) {
            self.out.take_back(start);
            return None;
        }
        Some(served)
    }

    async fn settle_doubt(
        &mut self,
        rel: &Rel,
        params: &[Value],
        catalog: &Catalog,
    ) -> SqlResult<()> {
        let takes_snapshot = self.blocks.will_take_snapshot(self.caller.settings());
        self.caller.settle_doubt_of(takes_snapshot, || reach_of(rel, params, catalog)).await
    }

    /// Answers from this node's memory, if it can. The session must be at rest.
    pub fn hit(&mut self, call: Call) -> Option<Tag> {
        self.caller.unsettled = None;
        let Begun { start, served } = match self.attempt(call)? {
            Attempt::Answered(tag) => return Some(tag),
            Attempt::Begun(begun) => begun,
        };
        let version = call.prepared.catalog.version;
        self.caller.unsettled = Some(Box::new((served?, self.out.0[start..].into(), version)));
        self.out.take_back(start);
        None
    }

    /// The same for a caller who can [finish](Self::finish) the read before anything else is done with the session.
    #[inline]
    pub fn attempt(&mut self, call: Call) -> Option<Attempt> {
        if self.blocks.will_take_snapshot(self.caller.settings()) {
            let seen = self.caller.idle_epoch().max(Epoch(call.prepared.catalog.since));
            let snapshot = seen.max(self.caller.bound());
            if self.caller.is_ahead(snapshot) {
                return None;
            }
            self.caller.progress.raise(snapshot);
        }
        let (cached, start) = (self.cached(call)?, self.out.0.len());
        if !self.blocks.is_current(call.prepared, self.caller.settings())
            || self.caller.is_bound_ahead(call.prepared)
        {
            return None;
        }
        let served = self.resident(&cached, call);
        match served.filter(|served| !self.must_hold(&cached, served)) {
            Some(served) => {
                let rows = self.release(call, start, served).ok()?;
                self.caller.canceller.activity.note_hit(&call.prepared.label, Instant::now());
                Some(Attempt::Answered(Tag::counted("SELECT", rows)))
            }
            None => Some(Attempt::Begun(Begun { start, served })),
        }
    }

    #[inline]
    fn must_hold(&self, cached: &CachedRead, served: &Served) -> bool {
        self.caller.is_ahead(served.since) && matches!(cached.at, At::Latest(_))
    }

    /// Readies the rows from `start` on for the client, and returns their number.
    #[inline]
    fn release(&mut self, call: Call, start: usize, served: Served) -> SqlResult<u64> {
        formats::finish(self.out, start, call.prepared, call.formats)?;
        call.finish_rows(start, self.caller.settings(), self.out, self.unsent)?;
        Ok(self.served(served))
    }

    /// Whether a query asks at most what this node knows of the cluster, which an operator needs most when it is
    /// cut off. Not if it is in a transaction or begins one, since it may then fix the snapshot for others.
    pub fn needs_no_lease(&self, prepared: &Prepared) -> bool {
        let Statement::Select { query, locks, .. } = &prepared.statement else { return false };
        let is_stored = |rel: &Rel| match rel {
            Rel::Table { .. } => true,
            Rel::System { name, .. } => !matches!(&**name, "tributary.nodes" | "tributary.shards"),
            _ => false,
        };
        let is_alone = self.blocks.open.is_none()
            && self.caller.settings().isolation() == Isolation::ReadCommitted
            && !may_wait(query, *locks);
        let is_shared = |call| {
            use AmbientCall::*;
            matches!(call, Catalog(_) | NextVal | SetVal | CurrVal | LastVal)
        };
        // A view or a type that it names has left no trace in the query.
        let names_nothing = || {
            let declared = Vec::from_iter(prepared.params.iter().copied().map(Some));
            let bind = || Prepared::bind(prepared.parsed.clone(), &declared, Arc::default(), None);
            self.caller.locals.plan(bind).is_ok()
        };
        is_alone && !query.rel.any(&is_stored) && !query.rel.calls(is_shared) && names_nothing()
    }

    /// Returns the number of rows.
    pub async fn select(
        &mut self,
        call: Call<'_>,
        query: &Query,
        locks: bool,
        try_hit: bool,
    ) -> SqlResult<u64> {
        let version = call.prepared.catalog.version;
        let unsettled = self.caller.unsettled.take().filter(|hit| !try_hit && hit.2 == version);
        self.caller.progress.raise(Epoch(call.prepared.catalog.since));
        let draws = |call| call == AmbientCall::NextVal;
        let is_planted =
            || self.shared.host.has_bug(Bug::HolderIgnoresLease) && query.rel.calls(draws);
        if self.shared.cluster.bound().is_none()
            && (self.needs_no_lease(call.prepared) || is_planted())
        {
            self.caller.catch_up_with_itself().await?;
            let epoch = Some(epoch_now(self.caller, self.blocks, &call.prepared.catalog)?);
            return Ok(
                Box::pin(self.select_uncached(call, query, locks, epoch)).await?.len() as u64
            );
        }
        self.settle_doubt(&query.rel, call.params, &call.prepared.catalog).await?;
        self.caller.catch_up().await?;
        if self.blocks.will_take_snapshot(self.caller.settings()) {
            self.caller.find_ground().await?;
        }
        let Some(cached) = self.cached(call) else {
            return Ok(Box::pin(self.select_uncached(call, query, locks, None)).await?.len() as u64);
        };
        let start = self.out.0.len();
        let served = match unsettled {
            Some(hit) => {
                self.out.0.extend_from_slice(&hit.1);
                Some(hit.0)
            }
            None => try_hit.then(|| self.resident(&cached, call)).flatten(),
        };
        Box::pin(self.complete(call, &cached, Begun { start, served })).await
    }

    /// Returns the number of rows. Every wait in it ends by itself if the statement has to.
    pub async fn finish(&mut self, call: Call<'_>, begun: Begun) -> SqlResult<u64> {
        self.caller.progress.raise(Epoch(call.prepared.catalog.since));
        let Some(cached) = self.cached(call) else {
            self.out.take_back(begun.start);
            return Err(outdated());
        };
        self.complete(call, &cached, begun).await
    }

    async fn complete(
        &mut self,
        call: Call<'_>,
        cached: &CachedRead<'_>,
        Begun { start, served }: Begun,
    ) -> SqlResult<u64> {
        let mut served = match served {
            Some(served) => served,
            None => self.miss(call, cached).await?,
        };
        if self.must_hold(cached, &served) {
            let (began, since) = (Instant::now(), served.since);
            let held = self.hold(cached, start, served).await;
            served = held.inspect_err(|_| self.out.take_back(start))?;
            self.shared.cluster.count_held_read(began.elapsed(), served.since < since);
        }
        if !self.is_described(cached, call, &served) {
            self.out.take_back(start);
            // A migration that cannot move on to the new catalog has to fail instead.
            return epoch_now(self.caller, self.blocks, &call.prepared.catalog)
                .and(Err(outdated()));
        }
        self.release(call, start, served)
    }

    /// Waits until the rows from `start` on may be shown, or puts earlier ones in their place.
    async fn hold(
        &mut self,
        cached: &CachedRead<'_>,
        start: usize,
        served: Served,
    ) -> SqlResult<Served> {
        let (request, seen) = (cached.request(), self.caller.progress.epoch());
        let earlier = {
            let out = (&mut self.out.0, start);
            let earlier = pin!(self.shared.views.settle(&request, (served, seen), out));
            self.caller.canceller.guard(earlier).await?.map_err(cut_off)?
        };
        if self.caller.is_ahead(earlier.since) {
            Box::pin(self.caller.await_ground(earlier.since)).await?;
        }
        Ok(earlier)
    }

    async fn miss(&mut self, call: Call<'_>, cached: &CachedRead<'_>) -> SqlResult<Served> {
        let (request, views) = (cached.request(), &self.shared.views);
        let (started, length) = (Instant::now(), self.out.0.len());
        let served = {
            let read = pin!(async {
                let served = views.read(&request, &mut self.out.0).await?;
                // Another node may have answered from beyond a change of the catalog.
                self.shared.cluster.wait_epoch(served.epoch).await;
                SqlResult::Ok(served)
            });
            self.caller.canceller.guard(read).await.flatten()
        };
        self.shared.metrics.slow_reads.observe(started.elapsed());
        match served.inspect_err(|_| self.out.take_back(length)) {
            // Making a cache must not turn an answer into an error.
            Err(error) if may_be_the_plans_own(error.state) => {
                let served = Box::pin(self.select_unfillable(call, cached)).await;
                served.inspect(|_| cached.cache.note_bypass(error))
            }
            Err(error) if self.lacks_source(cached, &error) => {
                Box::pin(self.select_unfillable(call, cached)).await
            }
            served => served,
        }
    }

    /// Whether the fill may have been refused because a source of its cache is being mended or refilled, or
    /// because the cache or its past has gone. Without a snapshot, the statement starts again for that.
    fn lacks_source(&self, cached: &CachedRead, error: &SqlError) -> bool {
        let is_gone = matches!(cached.at, At::Exactly(_))
            && [ReadError::Gone.into(), ReadError::TooOld.into()].contains(error);
        if is_gone || *error == ReadError::Untold.into() {
            return true;
        }
        let (catalog, mut sources) =
            (self.shared.cluster.catalog(), cached.definition.sources.iter());
        error.state == SqlState::REFUSED && sources.any(|it| catalog.spare_of(*it).is_some())
    }

    /// Appends the rows, and returns them with any further columns that they have. It reads `at` an earlier
    /// epoch, if one is given.
    pub(super) async fn select_uncached(
        &mut self,
        call: Call<'_>,
        query: &Query,
        locks: bool,
        at: Option<Epoch>,
    ) -> SqlResult<Vec<Row>> {
        let ((_, rows), start) =
            (self.rows_uncached(call, query, locks, at).await?, self.out.0.len());
        self.out.rows(&rows, &query.columns, call.formats)?;
        call.finish_rows(start, self.caller.settings(), self.out, self.unsent)?;
        Ok(rows)
    }

    async fn rows_uncached(
        &mut self,
        call: Call<'_>,
        query: &Query,
        locks: bool,
        snapshot: Option<Epoch>,
    ) -> SqlResult<(Epoch, Vec<Row>)> {
        let started = Instant::now();
        let (shards, reads_tables) = (&self.shared.shards, reads_tables(&query.rel));
        let catalog = &call.prepared.catalog;
        let rows = self.evaluate_dated(query, call.params, locks, catalog, snapshot);
        // What asks only about the cluster itself is most needed when that is overloaded. What
        // may wait for a lock must not keep a turn meanwhile.
        let rows = if reads_tables && !may_wait(query, locks) {
            shards.admission().run(Work::Read(Worth::OneRead), rows).await?
        } else {
            rows.await
        };
        let time = started.elapsed();
        self.shared.metrics.uncached_reads.observe(time);
        if !call.prepared.locks() && reads_tables {
            let (shape, hash) = (call.prepared.shape(), call.prepared.hash_of_call(call.params));
            let values = rows.iter().flat_map(|(_, rows)| rows).flatten();
            let bytes = values.map(|value| value.heap_size().max(8)).sum();
            self.shared.ledger.account(shape).note_uncached(hash, time, bytes);
        }
        rows
    }

    pub(super) async fn start_query(&mut self, locks: bool) -> SqlResult<()> {
        self.blocks.start_query(self.caller.settings());
        if locks {
            // It looks for rows to write, and no commit can notice one that it missed.
            let block = self.blocks.begin_implicitly(self.caller.settings());
            block.transaction.confirm(self.caller.confirm().await?);
            block.is_unconfirmed = false;
        }
        Ok(())
    }

    /// Without a cache, and over the writes of the open transaction.
    pub async fn evaluate(
        &mut self,
        query: &Query,
        params: &[Value],
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Vec<Row>> {
        Ok(self.evaluate_dated(query, params, false, catalog, None).await?.1)
    }

    /// The same, with the epoch that it reads at unless its transaction has a snapshot. A statement that has
    /// settled on that `snapshot` already says so, and the session then rises no further.
    async fn evaluate_dated(
        &mut self,
        query: &Query,
        params: &[Value],
        locks: bool,
        catalog: &Arc<Catalog>,
        snapshot: Option<Epoch>,
    ) -> SqlResult<(Epoch, Vec<Row>)> {
        self.settle_doubt(&query.rel, params, catalog).await?;
        self.start_query(locks).await?;
        if locks {
            Box::pin(lock_tables(self.caller, self.blocks, &query.rel.table_locks(), catalog))
                .await?;
        }
        let may_wait = may_wait(query, locks);
        if may_wait {
            self.blocks.begin_implicitly(self.caller.settings());
        }
        let mut reports = Reports { shared: self.shared, caller: self.caller };
        let query = &*reports.with_caches_listed(query, catalog).await?;
        let reads_tables = reads_tables(&query.rel);
        let reads_newest = may_wait && reads_tables;
        let epoch = match snapshot {
            Some(snapshot) if snapshot < self.caller.doubt_ended => return Err(predates_doubt()),
            Some(snapshot) => snapshot,
            None if reads_newest => epoch_for(self.caller, self.blocks, catalog).await?,
            None => epoch_for_query(self.caller, self.blocks, catalog, reads_tables).await?,
        };
        let started = Some(&self.blocks.started());
        let mut context = Context { started, ..self.caller.locals.context(catalog, epoch) };
        let rows = async {
            match &mut self.blocks.open {
                Some(block) => {
                    block
                        .transaction
                        .select(query, params, locks, snapshot.is_some(), &mut context)
                        .await
                }
                None => self.shared.engine.select(query, params, &mut context).await,
            }
        };
        let rows = self.caller.canceller.supervise(pin!(rows)).await.flatten();
        self.caller.progress.raise(context.epoch);
        let rows = if reads_newest { self.caller.hold(rows).await } else { rows };
        Ok((epoch, self.definer().conclude_query(query, params, rows).await?))
    }
}
