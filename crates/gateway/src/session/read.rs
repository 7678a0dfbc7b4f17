//! `SELECT`: from a cache if one serves it, and otherwise from the shards.
//!
//! Invariant: a read is answered at or after the session's epoch, and raises the session to the
//! epoch at which it was answered. A read that fails leaves no rows in the output.

use std::borrow::Cow;
use std::sync::Arc;

use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_schema::{Cache, Catalog, Query};
use tributary_shard::{Work, Worth};
use tributary_value::wire::Format;
use tributary_value::{Row, Scope, SqlResult, SqlState, Value};
use tributary_view::{At, CacheHandle, Formats, Request, Served};

use super::{Call, Session};
use crate::wire::Tag;

/// A statement as a question to its cache.
struct Lookup<'a> {
    cache: &'a CacheHandle,
    definition: &'a Cache,
    args: Cow<'a, [Value]>,
    formats: Formats,
    at: At,
}

impl Lookup<'_> {
    fn request(&self) -> Request<'_> {
        Request { cache: self.cache, args: &self.args, formats: self.formats, at: self.at }
    }
}

impl Session {
    /// `None` if no cache may serve this call, or if only the engine can evaluate its arguments.
    fn lookup<'a>(&mut self, call: Call<'a>) -> Option<Lookup<'a>> {
        let (matched, cache) = call.prepared.cache(&self.shared.views)?;

        let args = match &matched.arguments {
            None => Cow::Borrowed(call.params),
            Some(arguments) => {
                let scope = Scope::new(call.params);
                let values = arguments.iter().map(|argument| argument.eval(&[], &scope).ok());
                Cow::Owned(values.collect::<Option<_>>()?)
            }
        };
        let formats = Formats::of(call.formats.iter().map(|format| *format == Format::Binary))?;
        let at = self.time_of_read(&matched.cache, &args, &call.prepared.catalog)?;
        Some(Lookup { cache, definition: &matched.cache, args, formats, at })
    }

    /// `None` if the open transaction has to read for itself.
    fn time_of_read(
        &mut self,
        cache: &Arc<Cache>,
        args: &[Value],
        catalog: &Arc<Catalog>,
    ) -> Option<At> {
        if self.has_failed() {
            return None;
        }
        self.start_query();
        match &self.block {
            Some(block) if !block.transaction.may_read_caches() => {
                // A cache that is too new must not fix the snapshot. The uncached read that follows
                // may wait its turn, and would then raise the session beyond what it answered at.
                let cluster = &self.shared.cluster;
                let published = cluster.schema().published(&cache.sources)?;
                if published > self.progress.read_epoch(cluster) {
                    return None;
                }
                let now = self.epoch_now(catalog).ok()?;
                let snapshot = self.block.as_mut()?.transaction.snapshot_for(cache, args, now)?;
                (published <= snapshot).then_some(At::Exactly(snapshot))
            }
            _ if self.shared.host.has_bug(Bug::SessionIgnored) => Some(At::Latest(Epoch(0))),
            _ => Some(At::Latest(self.progress.epoch().max(Epoch(catalog.since)))),
        }
    }

    fn served(&mut self, served: Served) -> u64 {
        self.progress.raise(served.epoch);
        served.rows
    }

    /// Every cached read starts here, once.
    fn resident(&mut self, lookup: &Lookup, call: Call) -> Option<Served> {
        let start = self.out.0.len();
        let sample = self.shared.sampler.start(&mut self.next_sample);
        let served = self.shared.views.hit(&lookup.request(), &mut self.out.0);
        if let Some(started) = sample {
            self.shared.sampler.record(started, served.is_some(), lookup.definition, &lookup.args);
        }
        let served = served?;
        self.localize(start, call);
        self.find_room(start).ok().map(|()| served)
    }

    /// Answers from this node's memory, if it can. The session must be at rest.
    pub(crate) fn hit(&mut self, call: Call) -> Option<Tag> {
        let lookup = self.lookup(call)?;
        if !self.is_current(call.prepared) {
            return None;
        }
        let served = self.resident(&lookup, call)?;
        Some(Tag::counted("SELECT", self.served(served)))
    }

    /// Returns the number of rows.
    pub(super) async fn select(
        &mut self,
        call: Call<'_>,
        query: &Query,
        locks: bool,
        try_hit: bool,
    ) -> SqlResult<u64> {
        self.progress.raise(Epoch(call.prepared.catalog.since));
        self.catch_up().await?;
        let Some(lookup) = self.lookup(call) else {
            return Box::pin(self.select_uncached(call, query, locks)).await;
        };
        if try_hit && let Some(served) = self.resident(&lookup, call) {
            return Ok(self.served(served));
        }
        let (request, views) = (lookup.request(), &self.shared.views);
        let (started, length) = (Instant::now(), self.out.0.len());
        let read = views.read(&request, &mut self.out.0);
        let served = self.interrupts.guard(self.locals.deadline, read).await.flatten();
        self.shared.metrics.slow_reads.observe(started.elapsed());
        let served = match served.inspect_err(|_| self.out.take_back(length)) {
            // A fill holds all its rows at once, where an uncached read may stream them. Making a
            // cache must not turn an answer into an error.
            Err(error) if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                return Box::pin(self.select_uncached(call, query, locks)).await;
            }
            served => served?,
        };
        self.localize(length, call);
        self.find_room(length)?;
        Ok(self.served(served))
    }

    /// Takes back a result, which begins at `start`, if it is large and too many others are unsent.
    #[inline]
    pub(super) fn find_room(&mut self, start: usize) -> SqlResult<()> {
        self.unsent.cover(self.out.0.len()).inspect_err(|_| self.out.take_back(start))
    }

    async fn select_uncached(
        &mut self,
        call: Call<'_>,
        query: &Query,
        locks: bool,
    ) -> SqlResult<u64> {
        let started = Instant::now();
        let (shards, reads_tables) =
            (self.shared.shards.clone(), super::report::reads_tables(&query.rel));
        let rows = self.evaluate(query, call.params, locks, &call.prepared.catalog);
        // What asks only about the cluster itself is most needed when that is overloaded.
        let rows = if reads_tables {
            shards.admission().run(Work::Read(Worth::OneRead), rows).await?
        } else {
            rows.await
        };
        let time = started.elapsed();
        self.shared.metrics.uncached_reads.observe(time);
        if !locks && reads_tables {
            let (shape, hash) = (call.prepared.shape(), call.prepared.hash_of_call(call.params));
            let values = rows.iter().flatten().flatten();
            let bytes = values.map(|value| value.heap_size().max(8)).sum();
            self.shared.uncached.record(shape, hash, time, bytes);
        }
        let (rows, start) = (rows?, self.out.0.len());
        self.out.rows(&rows, &query.columns, call.formats);
        self.localize(start, call);
        self.find_room(start)?;
        Ok(rows.len() as u64)
    }

    /// Without a cache, and over the writes of the open transaction.
    pub(super) async fn evaluate(
        &mut self,
        query: &Query,
        params: &[Value],
        locks: bool,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Vec<Row>> {
        self.start_query();
        if locks {
            self.open_block();
        }
        let query = &*self.with_caches_listed(query, catalog).await?;
        let (epoch, deadline) = (self.epoch_for(catalog).await?, self.locals.deadline);
        let mut context = self.locals.context(catalog, epoch);
        let rows = async {
            match &mut self.block {
                Some(block) => block.transaction.select(query, params, locks, &mut context).await,
                None => self.shared.engine.select(query, params, &mut context).await,
            }
        };
        let rows = self.interrupts.guard(deadline, rows).await.flatten();
        self.conclude_query(rows).await
    }

    /// Carries out the calls of `set_config` and `setval` that a query has made.
    pub(super) async fn conclude_query<T>(&mut self, rows: SqlResult<T>) -> SqlResult<T> {
        let restarts = self.locals.state.take_restarts();
        let rows = self.apply_set_config(rows)?;
        if !restarts.is_empty() {
            Box::pin(self.restart_sequences(restarts)).await?;
        }
        Ok(rows)
    }
}
