//! Fills: evaluating one key, or some parts of a list, at one fixed epoch.
//!
//! A fill touches no resident state, so many run side by side, and it ends however fast writes come.
//! It answers its waiters first. Only then, if the key deserves memory, is it offered to the
//! maintainer, which rolls it forward before anyone else can see it. A key that has no chance of
//! that only runs its [program](crate::program), which builds no state.

use std::future::poll_fn;
use std::iter::once_with;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::time::sleep;
use tributary_epoch::Epoch;
use tributary_host::workers::aside_if_costly;
use tributary_schema::{Change, Source, SourceId, Window};
use tributary_shard::{Calls, Haul, KeyRange, ReadClass, Shards, Work, Worth};
use tributary_value::{Cause, SqlError, SqlResult, Value, meter};

use super::budget::FillBudget;
use super::commons::Commons;
use super::together::{Part, Together};
use crate::cache::published::{CacheHandle, Published};
use crate::cache::tally::Way;
use crate::dataflow::shared::{Sharing, Subplans};
use crate::dataflow::{Circuit, Page, Sources, count_read};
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
/// If a list is too large to fill, a part that has read more than this share of it is to blame.
const MOSTLY: f32 = 0.75;

/// The shards at a fill's epoch.
struct Upqueries<'a> {
    shards: &'a Shards,
    cache: &'a CacheHandle,
    epoch: Epoch,
    class: ReadClass,
    subplans: &'a Subplans,
    /// If other fills are likely to make the same lookups.
    commons: Option<&'a Commons>,
    lookups: AtomicUsize,
    bytes: AtomicUsize,
    /// To other nodes, as may be expected.
    calls: Mutex<f32>,
    /// A lookup of what is at hand never does.
    has_waited: AtomicBool,
}

impl Upqueries<'_> {
    async fn ask_shards(&self, source: &Source, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let mut lookup = pin!(self.shards.lookup(source, self.epoch, ranges, self.class));
        let windows = poll_fn(|context| {
            let polled = lookup.as_mut().poll(context);
            self.has_waited.fetch_or(polled.is_pending(), Relaxed);
            polled
        });
        let windows = windows.await?;
        self.cache.count_upqueries(source.id, ranges.len());
        Ok(windows)
    }

    async fn ask(&self, source: &Source, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let Some(commons) = self.commons else { return self.ask_shards(source, ranges).await };
        let own = |own: Vec<KeyRange>| async move { self.ask_shards(source, &own).await };
        Box::pin(commons.share((source.id, self.epoch), ranges, own)).await
    }

    /// Local lookups never wait, so without turns a wide fill would hold up every hit behind it.
    async fn in_turns(&self, source: &Source, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let is_wide = self.lookups.load(Relaxed) + ranges.len() >= TURN_LOOKUPS;
        let is_local = || self.shards.calls_for(source.id, ranges.len()) == 0.0;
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
        *self.calls.lock() += self.shards.calls_for(source.id, ranges.len());
        self.cache.fill_cost.expect_calls(*self.calls.lock());
        self.in_turns(source, ranges).await
    }

    fn lend(&self, source: &Source, haul: &mut Haul) -> SqlResult<()> {
        self.shards.lend(source, self.epoch, haul);
        let lent = haul.hashes().len() - haul.lacking().len();
        self.cache.count_upqueries(source.id, lent);
        self.lookups.fetch_add(lent, Relaxed);
        Ok(())
    }

    fn sharing(&self) -> Option<Sharing<'_>> {
        Some(self.cache.sharing(self.subplans, self.epoch))
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}

pub struct Evaluated {
    /// If its piece has state.
    pub circuit: Option<Circuit>,
    pub page: Arc<Page>,
    pub cost: Saving,
    pub way: Way,
    /// The page is known to have been the same from this epoch on.
    pub since: Epoch,
}

/// One key to be filled.
pub struct Piece<'a> {
    pub key: &'a Key,
    pub args: &'a [Value],
    /// Without it the fill only runs the program.
    pub has_state: bool,
}

/// What one read needs filled: its key, or some parts of its list.
pub struct Order<'a> {
    pub cache: &'a CacheHandle,
    pub whole: &'a Key,
    pub pieces: &'a [Piece<'a>],
    pub epoch: Epoch,
    pub worth: Worth,
    /// Whether the key is resident.
    pub is_owed: bool,
}

impl Order<'_> {
    /// Whether it fills a list of several elements as one key. A resident key waits for no miss.
    fn shares_lookups(&self) -> bool {
        let is_list = |arg: &Value| arg.as_array().is_some_and(|elements| elements.len() > 1);
        !self.is_owed && self.pieces.iter().flat_map(|piece| piece.args).any(is_list)
    }
}

/// With its circuit if it has state, and since when its rows have been the same.
type Opened = (Option<Circuit>, Page, Epoch);

impl Piece<'_> {
    /// Each future that wraps another holds it twice and copies it, so this large one is boxed.
    fn open<'a>(
        &'a self,
        (cache, keeping, epoch): (&'a Published, &'a Keeping, Epoch),
        sources: &'a impl Sources,
    ) -> BoxFuture<'a, SqlResult<Opened>> {
        let plan = &cache.definition.plan;
        if self.has_state {
            let opening = Circuit::open(plan, self.args, sources);
            let opened = move |(circuit, page): (Circuit, Page)| {
                // A circuit does not say which source each of its keys is of.
                let in_any = |hash| cache.definition.sources.iter().map(move |it| (*it, hash));
                let keys = once_with(|| circuit.keys(plan, self.args)).flatten().flat_map(in_any);
                let since = since(keeping, cache, keys.chain(page.cells(plan)), epoch);
                (Some(circuit), page, since)
            };
            return opening.map_ok(opened).boxed();
        }
        Box::pin(async move {
            let mut machine = Machine::take();
            let table = cache.program.run(&mut machine, (plan, self.args), sources).await;
            let opened = table.and_then(|it| {
                Ok((
                    None,
                    it.to_page()?,
                    since(keeping, cache, it.reads.keys.iter().copied(), epoch),
                ))
            });
            machine.put_back();
            opened
        })
    }
}

/// Makes fills, within what the node can afford.
pub struct Evaluator {
    keeping: Arc<Keeping>,
    budget: FillBudget,
    commons: Commons,
}

impl Evaluator {
    pub fn new(keeping: Arc<Keeping>) -> Self {
        Self { commons: Commons::new(keeping.host.clone()), keeping, budget: FillBudget::default() }
    }

    /// One for each piece.
    pub async fn evaluate(&self, order: &Order<'_>) -> SqlResult<Vec<Evaluated>> {
        let Order { cache, epoch, .. } = *order;
        if epoch < cache.published {
            return Err(SqlError::refused("the cache is newer than this transaction's snapshot"));
        }
        let mut keys = order.pieces.iter().map(|piece| piece.key).chain([order.whole]);
        keys.try_for_each(|key| cache.oversized.check(key))?;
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

    async fn evaluate_now(&self, order: &Order<'_>) -> SqlResult<Vec<Evaluated>> {
        let Order { cache, pieces, epoch, .. } = *order;
        let (shards, plan) = (&self.keeping.shards, &cache.definition.plan);
        // Other nodes, too, must neither refuse it nor put it behind their misses.
        let class = if order.is_owed { ReadClass::Maintenance } else { ReadClass::Fill };
        let (lookups, bytes, calls, has_waited) = Default::default();
        let commons = order.shares_lookups().then_some(&self.commons);
        let subplans = &self.keeping.subplans;
        let upqueries = Upqueries {
            shards,
            cache,
            epoch,
            class,
            subplans,
            commons,
            lookups,
            bytes,
            calls,
            has_waited,
        };
        let together = Together::new(&upqueries);
        let parts: Vec<_> = pieces.iter().map(|_| together.part()).collect();
        let at = (&**cache, &*self.keeping, epoch);
        let opening = match pieces {
            [piece] => piece.open(at, &upqueries).map_ok(|it| vec![it]).left_future(),
            _ => {
                let each = pieces.iter().zip(&parts).map(|(piece, part)| piece.open(at, part));
                together.run(try_join_all(each)).boxed().right_future()
            }
        };
        cache.fills.add(pieces.len() as u64);
        let (opened, took) = timed(pin!(self.budget.run(order.is_owed, opening))).await;
        cache.fill_cost.record_time(took);
        let shares = Saving::shares(parts.iter().map(Part::read));
        let opened = opened.inspect_err(|error| {
            let largest = pieces.iter().zip(&shares).find(|(_, share)| **share > MOSTLY);
            let blamed = largest.map_or(order.whole, |(piece, _)| piece.key);
            cache.oversized.record(blamed.clone(), error, took.price().time());
        })?;
        let (lookups, bytes) = (upqueries.lookups.load(Relaxed), upqueries.bytes.load(Relaxed));
        if let Some(list) = plan.list {
            let lengths = pieces.iter().filter_map(|it| it.args[list].as_array().map(<[_]>::len));
            cache.fill_cost.record_parts(lengths.sum(), lookups, bytes);
        }
        let work = Saving::of_fill(lookups, bytes);
        let work = self.keeping.policy.saving_of_fill(&cache.fill_cost, work, took);
        let cost = cache.fill_cost.record(work, *upqueries.calls.lock());
        let way = if upqueries.has_waited.load(Relaxed) { Way::Fetched } else { Way::Filled };
        let evaluated = |((circuit, page, since), share)| Evaluated {
            since,
            circuit,
            page: Arc::new(page),
            cost: cost.times(share),
            way,
        };
        Ok(opened.into_iter().zip(shares).map(evaluated).collect())
    }
}
