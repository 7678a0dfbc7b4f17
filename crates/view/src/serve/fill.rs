//! Fills: evaluating one key at one fixed epoch.
//!
//! A fill touches no resident state, so many run side by side, and it ends however fast writes come.
//! It answers its waiters first. Only then, if the key deserves memory, is it offered to the
//! maintainer, which rolls it forward before anyone else can see it. A key that has no chance of
//! that only runs its [program](crate::program), which builds no state.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use tributary_epoch::Epoch;
use tributary_host::workers::aside_if_costly;
use tributary_schema::{Change, KeyHash, Source, SourceId, Window};
use tributary_shard::{Calls, Haul, KeyRange, ReadClass, Work, Worth};
use tributary_value::{Cause, SqlError, SqlResult, Value, meter};

use super::budget::FillBudget;
use crate::cache::published::CacheHandle;
use crate::cache::tally::Way;
use crate::circuit::dataflow::shared::Sharing;
use crate::circuit::dataflow::{Circuit, Listing, Sources, count_read};
use crate::keep::Keeping;
use crate::keep::costs::{Saving, timed};
use crate::key::Key;
use crate::program::Machine;
use crate::settling::since;

/// One lookup has at most this many ranges, so that it is counted before more are read.
const MOST_RANGES: usize = 4096;
/// A fill lets other tasks run each time that it has read this much.
const TURN_BYTES: usize = 128 << 10;
/// Or has made this many local lookups.
const TURN_LOOKUPS: usize = 256;
/// A resident key's fill that found too many other large ones begins again after this long.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The shards at a fill's epoch.
struct Upqueries<'a> {
    keeping: &'a Keeping,
    cache: &'a CacheHandle,
    epoch: Epoch,
    class: ReadClass,
    /// Whether it fills a list as one key, so that other lists' fills may make the same lookups.
    shares: bool,
    lookups: AtomicUsize,
    bytes: AtomicUsize,
    /// To other nodes, as may be expected.
    calls: Mutex<f32>,
    /// A lookup of what is at hand never does.
    has_waited: AtomicBool,
}

impl Upqueries<'_> {
    async fn ask(&self, source: &Source, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let shards = &self.keeping.shards;
        let mut lookup = pin!(match self.shares {
            true => shards.lookup_in_common(source, self.epoch, ranges).boxed().left_future(),
            false => shards.lookup(source, self.epoch, ranges, self.class).right_future(),
        });
        let windows = poll_fn(|context| {
            let polled = lookup.as_mut().poll(context);
            self.has_waited.fetch_or(polled.is_pending(), Relaxed);
            polled
        });
        let windows = windows.await?;
        self.cache.count_upqueries(source.id, ranges.len());
        Ok(windows)
    }

    /// Local lookups never wait, so without turns a wide fill would hold up every hit behind it.
    async fn in_turns(&self, source: &Source, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let is_wide = self.lookups.load(Relaxed) + ranges.len() >= TURN_LOOKUPS;
        let is_local = || self.keeping.shards.calls_for(source.id, ranges.len()) == 0.0;
        let turn = if is_wide && is_local() { TURN_LOOKUPS } else { MOST_RANGES };
        let mut windows = Vec::new();
        for part in ranges.chunks(turn) {
            let found = self.ask(source, part).await?;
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
        *self.calls.lock() += self.keeping.shards.calls_for(source.id, ranges.len());
        self.cache.fill_cost.expect_calls(*self.calls.lock());
        self.in_turns(source, ranges).await
    }

    fn lend(&self, source: &Source, haul: &mut Haul) -> SqlResult<()> {
        self.keeping.shards.lend(source, self.epoch, haul);
        let lent = haul.hashes().len() - haul.lacking().len();
        self.cache.count_upqueries(source.id, lent);
        self.lookups.fetch_add(lent, Relaxed);
        Ok(())
    }

    fn sharing(&self) -> Option<Sharing<'_>> {
        Some(self.cache.sharing(&self.keeping.subplans, self.epoch))
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}

pub struct Evaluated {
    /// If it was asked for.
    pub circuit: Option<Circuit>,
    /// The source keys that it depends on, in order.
    pub keys: Box<[KeyHash]>,
    pub listing: Arc<Listing>,
    pub cost: Saving,
    pub way: Way,
    /// The listing is known to have been the same from this epoch on.
    pub since: Epoch,
}

/// One key to be filled.
pub struct Order<'a> {
    pub cache: &'a CacheHandle,
    pub key: &'a Key,
    pub args: &'a [Value],
    pub epoch: Epoch,
    /// Without it the fill only runs the program.
    pub has_state: bool,
    pub worth: Worth,
    /// Whether the key is resident.
    pub is_owed: bool,
}

impl Order<'_> {
    async fn open(
        &self,
        sources: &impl Sources,
    ) -> SqlResult<(Option<Circuit>, Box<[KeyHash]>, Listing)> {
        let plan = &self.cache.definition.plan;
        if self.has_state {
            let (circuit, listing) = Circuit::open(plan, self.args, sources).await?;
            let keys = circuit.keys(plan, self.args, &listing);
            return Ok((Some(circuit), keys, listing));
        }
        let mut machine = Machine::take();
        let table = self.cache.program.run(&mut machine, (plan, self.args), sources).await?;
        let (mut keys, listing) =
            (Box::from_iter(table.reads.keys.iter().map(|it| it.1)), table.to_listing()?);
        keys.sort_unstable();
        drop(table);
        machine.put_back();
        Ok((None, keys, listing))
    }
}

/// Makes fills, within what the node can afford.
pub struct Evaluator {
    keeping: Arc<Keeping>,
    budget: FillBudget,
}

impl Evaluator {
    pub fn new(keeping: Arc<Keeping>) -> Self {
        Self { keeping, budget: FillBudget::default() }
    }

    pub async fn evaluate(&self, order: &Order<'_>) -> SqlResult<Evaluated> {
        let Order { cache, epoch, .. } = *order;
        if epoch < cache.published {
            return Err(SqlError::refused("the cache is newer than this transaction's snapshot"));
        }
        cache.oversized.check(order.key)?;
        if epoch > self.keeping.cluster.newest() {
            self.keeping.cluster.wait_epoch(epoch).await;
        }
        let worth = if cache.fill_cost.is_below_a_hop() { Worth::Trifle } else { order.worth };
        let calls = Calls { count: cache.fill_cost.calls(), health: self.keeping.shards.health() };
        let work = if order.is_owed { Work::Owed(worth, calls) } else { Work::Fill(worth, calls) };
        let admission = self.keeping.shards.admission();
        self.keeping.policy.set_overloaded(admission.is_overloaded());
        loop {
            let evaluating = pin!(self.evaluate_now(order));
            // Aside, it would get only what the misses leave.
            let evaluating = pin!(match order.is_owed && admission.is_contended() {
                true => evaluating.left_future(),
                false => aside_if_costly(cache.fill_cost.usual_time(), evaluating).right_future(),
            });
            match admission.run(work, evaluating).await? {
                Err(error) if order.is_owed && error.is(Cause::NoRoomToFill) => {
                    sleep(RETRY_AFTER).await
                }
                evaluated => return evaluated,
            }
        }
    }

    async fn evaluate_now(&self, order: &Order<'_>) -> SqlResult<Evaluated> {
        let Order { cache, key, args, epoch, .. } = *order;
        let (keeping, plan) = (&*self.keeping, &cache.definition.plan);
        // Other nodes, too, must neither refuse it nor put it behind their misses.
        let class = if order.is_owed { ReadClass::Maintenance } else { ReadClass::Fill };
        let (lookups, bytes, calls, has_waited) = Default::default();
        let is_list = |arg: &Value| arg.as_array().is_some_and(|elements| elements.len() > 1);
        let shares = !order.is_owed && args.iter().any(is_list);
        let upqueries =
            Upqueries { keeping, cache, epoch, class, shares, lookups, bytes, calls, has_waited };
        cache.fills.increment();
        // Each future that wraps another holds it twice and copies it, so this large one is boxed.
        let opening = self.budget.run(order.is_owed, order.open(&upqueries).boxed());
        let (opened, took) = timed(pin!(opening)).await;
        cache.fill_cost.record_time(took);
        let (circuit, keys, listing) = opened
            .inspect_err(|error| cache.oversized.record(key.clone(), error, took.price().time()))?;
        let (lookups, bytes) = (upqueries.lookups.load(Relaxed), upqueries.bytes.load(Relaxed));
        if let Some(list) = plan.list.and_then(|at| args[at].as_array()) {
            cache.fill_cost.record_parts(list.len(), lookups, bytes);
        }
        let cost =
            cache.fill_cost.record(Saving::of_fill(lookups, bytes), took, *upqueries.calls.lock());
        let way = if upqueries.has_waited.load(Relaxed) { Way::Fetched } else { Way::Filled };
        // A circuit does not say which source each of its keys is of.
        let in_any = |hash: KeyHash| cache.definition.sources.iter().map(move |it| (*it, hash));
        let since = since(keeping, cache, keys.iter().copied().flat_map(in_any), epoch);
        Ok(Evaluated { circuit, keys, listing: Arc::new(listing), cost, way, since })
    }
}
