//! Fills: evaluating one key at one fixed epoch.
//!
//! A fill touches no resident state, so many run side by side, and it ends however fast writes come.
//! It answers its waiters first. Only then, if the key deserves memory, is it offered to the
//! maintainer, which rolls it forward before anyone else can see it. A key that has no chance of
//! that gets a [`flat`] fill, which builds no state.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bytes::BytesMut;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::time::timeout;
use tributary_epoch::Epoch;
use tributary_host::flights::{Flight, Flights, Role};
use tributary_host::workers::aside_if_costly;
use tributary_schema::{Blob, Change, Source, SourceId, Window};
use tributary_shard::{Calls, KeyRange, Loan, ReadClass, Shards, Work, Worth};
use tributary_value::{Row, SqlError, SqlResult, Value, meter};

use super::Answer;
use super::budget::FillBudget;
use crate::dataflow::{Circuit, Page, Sources, count_read, flat};
use crate::maintain::{Candidate, Resting, least_size};
use crate::policy::{POPULAR, Saving, timed};
use crate::render::{Overrides, render};
use crate::resident::Key;
use crate::{CacheHandle, Keeping, Request, Served};

/// One lookup has at most this many ranges, so that it is counted before more are read.
const MOST_RANGES: usize = 4096;
/// A fill lets other tasks run each time that it has read this much.
const TURN_BYTES: usize = 128 << 10;
/// Or has made this many local lookups.
const TURN_LOOKUPS: usize = 256;

type Filled = (Epoch, SqlResult<Arc<Page>>);
pub type FillFlight = Flight<Key, Filled>;

/// The shards at a fill's epoch.
struct Upqueries<'a> {
    shards: &'a Shards,
    cache: &'a CacheHandle,
    epoch: Epoch,
    lookups: AtomicUsize,
    bytes: AtomicUsize,
    /// To other nodes, as may be expected.
    calls: Mutex<f32>,
}

impl Upqueries<'_> {
    fn count_upqueries(&self, source: &Source, keys: usize) {
        if let Some(at) = self.cache.definition.sources.iter().position(|id| *id == source.id) {
            self.cache.upqueries[at].add(keys as u64);
        }
    }

    /// Local lookups never wait, so without turns a wide fill would hold up every hit behind it.
    async fn in_turns(&self, source: &Source, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let is_wide = self.lookups.load(Relaxed) + ranges.len() >= TURN_LOOKUPS;
        let is_local = || self.shards.calls_for(source.id, ranges.len()) == 0.0;
        let turn = if is_wide && is_local() { TURN_LOOKUPS } else { MOST_RANGES };
        let mut windows = Vec::new();
        for part in ranges.chunks(turn) {
            let found = self.shards.lookup(source, self.epoch, part, ReadClass::Fill).await?;
            let read = count_read(&found)?;
            if windows.is_empty() {
                windows = found
            } else {
                windows.extend(found)
            }
            let before = self.lookups.fetch_add(part.len(), Relaxed);
            let bytes = self.bytes.fetch_add(read, Relaxed);
            if before / turn != (before + part.len()) / turn
                || bytes / TURN_BYTES != (bytes + read) / TURN_BYTES
                || meter::is_turn_over()
            {
                tokio::task::yield_now().await;
            }
        }
        Ok(windows)
    }
}

impl Sources for Upqueries<'_> {
    async fn lookup(&self, source: &Arc<Source>, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        *self.calls.lock() += self.shards.calls_for(source.id, ranges.len());
        self.cache.fill_cost.expect_calls(*self.calls.lock());
        let windows = self.in_turns(source, ranges).await?;
        self.count_upqueries(source, ranges.len());
        Ok(windows)
    }

    fn lend<T>(
        &self,
        source: &Source,
        keys: &[Option<Blob>],
        most: usize,
        borrow: impl FnOnce(Loan) -> Option<T>,
    ) -> Option<T> {
        let borrowed = self.shards.lend(source.id, self.epoch, keys, most, borrow)?;
        self.count_upqueries(source, keys.iter().flatten().count());
        self.lookups.fetch_add(keys.len(), Relaxed);
        Some(borrowed)
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}

struct Evaluated {
    /// Unless the fill was flat.
    circuit: Option<Circuit>,
    page: Page,
    cost: Saving,
}

/// What a fill is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    OneAnswer,
    Keeping(Worth),
}

/// Answers reads on this node, from its memory or by filling their keys.
pub(super) struct Filler {
    keeping: Arc<Keeping>,
    fills: Flights<Key, Filled>,
    budget: FillBudget,
    /// The done epoch at which a reader last gave up waiting for the maintainer.
    stuck_at: AtomicU64,
}

impl Filler {
    pub fn new(keeping: Arc<Keeping>) -> Self {
        let (fills, budget) = Default::default();
        Self { keeping, fills, budget, stuck_at: AtomicU64::new(u64::MAX) }
    }

    /// Whether resident results show `epoch`, after a wait no longer than asking another node takes.
    /// Once one reader has waited in vain, no other does until the maintainer has moved on.
    pub async fn is_done_soon(&self, epoch: Epoch) -> bool {
        let (done, stuck_at) = (self.keeping.residents.done(), &self.stuck_at);
        if epoch <= done || stuck_at.load(Relaxed) == done.0 {
            return epoch <= done;
        }
        let patience = self.keeping.shards.health().patience();
        let is_done =
            Box::pin(timeout(patience, self.keeping.inbox.wait_done(epoch))).await.is_ok();
        if !is_done && self.keeping.cluster.newest() > done {
            stuck_at.store(done.0, Relaxed);
        }
        is_done
    }

    /// Answers at `epoch` or later, from this node's memory or by a fill here.
    pub(super) async fn read_here(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let mut was_resident = true;
        let fresh = request.earliest_shared(epoch, &self.keeping.residents);
        loop {
            if epoch > self.keeping.residents.done() && self.keeping.residents.contains(key) {
                self.is_done_soon(epoch).await;
            }
            if let Some(parked) = self.keeping.residents.parked(key)
                && let Some((epoch, page)) = Box::pin(self.keeping.inbox.wake(parked, fresh)).await
            {
                return Ok(Answer { was_resident, ..write(request, epoch, &page, out)? });
            }
            if let Some(served) = self.keeping.residents.read(request, key, epoch, out) {
                return Ok(Answer { served, was_resident });
            }
            let policy = &self.keeping.policy;
            if request.cache.is_flat && !policy.may_admit(request.cache, key.hash)
                || policy.wants_second_read(request.cache, key.hash)
            {
                return self
                    .read_once(request, fresh.max(self.keeping.cluster.settled()), out)
                    .await;
            }
            let filled = match self.fills.join(key) {
                Role::Passenger(passenger) => {
                    // A result that is only waiting to be let in is as good as resident.
                    was_resident &= passenger.is_answered();
                    passenger.wait(|(filled, _)| *filled >= fresh).await
                }
                Role::Leader(flight) => {
                    was_resident = false;
                    Some(self.fill(request.cache, request.args, key, fresh, None, flight).await)
                }
            };
            if let Some((epoch, page)) = filled {
                return Ok(Answer { was_resident, ..write(request, epoch, &*page?, out)? });
            }
        }
    }

    /// Answers at exactly `epoch`, and keeps nothing.
    pub(super) async fn read_once(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        Ok(self.read_priced(request, epoch, out).await?.0)
    }

    /// The same, and says what it cost.
    pub(super) async fn read_priced(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<(Answer, Saving)> {
        if epoch < request.cache.published {
            return Err(SqlError::refused("the cache is newer than this transaction's snapshot"));
        }
        let evaluated =
            self.evaluate(request.cache, request.args, epoch, Purpose::OneAnswer).await?;
        Ok((write(request, epoch, &evaluated.page, out)?, evaluated.cost))
    }

    /// Starts to keep a key that another node owns, without making any reader wait for it.
    pub(super) fn adopt(self: &Arc<Self>, request: &Request, key: &Key, saving: Saving) {
        let Role::Leader(flight) = self.fills.join(key) else { return };
        let (filler, cache, key) = (self.clone(), request.cache.clone(), key.clone());
        let args: Row = request.args.to_vec();
        self.keeping.host.spawn(async move {
            if !filler.keeping.residents.contains(&key) {
                _ = filler.fill(&cache, &args, &key, cache.published, Some(saving), flight).await;
            }
        });
    }

    /// `saving` is what keeping the key is worth, if that is not the cost of this fill.
    async fn fill(
        &self,
        cache: &CacheHandle,
        args: &[Value],
        key: &Key,
        at_least: Epoch,
        saving: Option<Saving>,
        flight: FillFlight,
    ) -> Filled {
        let epoch = at_least.max(self.keeping.cluster.settled());
        // A second copy only saves a hop, so it can wait for better times.
        let is_popular = saving.is_none() && self.keeping.policy.estimate(key.hash) >= POPULAR;
        let worth = if is_popular { Worth::ManyReads } else { Worth::OneRead };
        let evaluated = self.evaluate(cache, args, epoch, Purpose::Keeping(worth)).await;
        let evaluated = evaluated.map(|it| (it.circuit, Arc::new(it.page), it.cost));
        let filled = (epoch, evaluated.as_ref().map(|it| it.1.clone()).map_err(Clone::clone));
        flight.answer(filled.clone());
        let Ok((Some(circuit), page, cost)) = evaluated else { return filled };
        let (reads, saving) = (self.keeping.policy.estimate(key.hash), saving.unwrap_or(cost));
        if self.keeping.policy.admits(saving, reads, least_size(&page) + key.heap_size()) {
            let keys = circuit.keys(&cache.definition.plan, args);
            let (cache, key, state) = (cache.clone(), key.clone(), Resting::new(circuit));
            self.keeping.inbox.offer(Candidate {
                cache,
                key,
                epoch,
                state,
                keys,
                page,
                saving,
                flight: Some(flight),
            });
        }
        filled
    }

    async fn evaluate(
        &self,
        cache: &CacheHandle,
        args: &[Value],
        epoch: Epoch,
        purpose: Purpose,
    ) -> SqlResult<Evaluated> {
        cache.oversized.check(|| Key::new(cache, args))?;
        if epoch > self.keeping.cluster.newest() {
            self.keeping.cluster.wait_epoch(epoch).await;
        }
        let worth = match purpose {
            _ if cache.fill_cost.is_below_a_hop() => Worth::Trifle,
            Purpose::OneAnswer => Worth::OneRead,
            Purpose::Keeping(worth) => worth,
        };
        let is_flat = cache.is_flat && purpose == Purpose::OneAnswer;
        let calls = Calls { count: cache.fill_cost.calls(), health: self.keeping.shards.health() };
        let (admission, work) = (self.keeping.shards.admission(), Work::Fill(worth, calls));
        self.keeping.policy.set_overloaded(admission.is_overloaded());
        let evaluating = pin!(self.evaluate_now(cache, args, epoch, is_flat));
        admission.run(work, pin!(aside_if_costly(cache.fill_cost.usual_time(), evaluating))).await?
    }

    async fn evaluate_now(
        &self,
        cache: &CacheHandle,
        args: &[Value],
        epoch: Epoch,
        is_flat: bool,
    ) -> SqlResult<Evaluated> {
        let (lookups, bytes, calls) = Default::default();
        let upqueries =
            Upqueries { shards: &self.keeping.shards, cache, epoch, lookups, bytes, calls };
        let plan = &cache.definition.plan;
        // Each future that wraps another holds it twice and copies it, so the large one is boxed.
        let opening = match is_flat {
            true => flat::fill(plan, args, &upqueries).map_ok(|page| (None, page)).boxed(),
            false => Circuit::open(plan, args, &upqueries).map_ok(|it| (Some(it.0), it.1)).boxed(),
        };
        let (opened, took) = timed(pin!(self.budget.run(opening))).await;
        cache.fill_cost.record_time(took);
        let (circuit, page) = opened.inspect_err(|error| {
            cache.oversized.record(Key::new(cache, args), error, took.price().time());
        })?;
        cache.fills.increment();
        let (lookups, bytes) = (upqueries.lookups.into_inner(), upqueries.bytes.into_inner());
        if let Some(parts) = plan.list.and_then(|list| args[list].as_array()) {
            cache.fill_cost.record_parts(parts.len(), lookups, bytes);
        }
        let work = Saving::of_fill(lookups, bytes);
        let work = self.keeping.policy.saving_of_fill(&cache.fill_cost, work, took);
        let cost = cache.fill_cost.record(work, upqueries.calls.into_inner());
        Ok(Evaluated { circuit, page, cost })
    }
}

fn write(request: &Request, epoch: Epoch, page: &Page, out: &mut BytesMut) -> SqlResult<Answer> {
    render(request, page, &Overrides::new(), out)?;
    Ok(Answer { served: Served { epoch, rows: page.rows as u64 }, was_resident: false })
}
