//! One step: takes every resident result, and every new one, to the newest epoch.
//!
//! A step covers all the epochs that have arrived, so a node that falls behind catches up with
//! fewer, larger steps. Whatever cannot be brought up to date by the deadline becomes a hole, so
//! one unreachable shard holds back nothing that does not depend on it.
//!
//! Invariant: readers see a step's versions only once `done` reaches its end, and by then every
//! result that missed a change has been evicted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};
use tributary_epoch::{Epoch, Frame};
use tributary_host::Bug;
use tributary_schema::{Catalog, KeyHash, SourceId};
use tributary_shard::KeyRange;
use tributary_value::{Meter, SqlResult, SqlState, row};

use super::changes::{Backlog, Changes, Interest, Since, Upqueries};
use super::ledger::{Ledger, Slot};
use super::{Maintainer, Resting};
use crate::dataflow::Page;
use crate::history::Step;
use crate::resident::Resident;

/// How long a step may spend on pulling changes, and then on applying them.
const PATIENCE: Duration = Duration::from_millis(200);
/// How many results may be waiting for upqueries at once.
const MOST_AT_ONCE: usize = 256;
/// A step lets other tasks run after this many results.
const TURN: usize = 8;
/// Every write waits for the step, so a result whose change costs more than this is evicted instead.
const MOST_STEPS: u64 = 1 << 25;
/// The longest backlog that a parked result may have.
const MOST_PUT_OFF: usize = 64;
/// With this much, it is caught up in the background, so that thousands do not reach the limit at once.
const OVERDUE: usize = 16;
/// A larger change to one key is not put off.
const MOST_ROWS_PUT_OFF: usize = 16;

/// Results that readers will have again once this step is done.
#[derive(Default)]
pub struct Arrivals {
    /// New ones, each with the epoch of its fill.
    pub filled_at: BTreeMap<Slot, Epoch>,
    /// The keys that those depend on, and the earliest fill that read each.
    pub keys: FxHashMap<KeyHash, Epoch>,
    /// The hashes of parked results that have been asked for.
    pub wanted: BTreeSet<u64>,
    pub unparked: Vec<Arc<Resident>>,
}

/// One result's part in a step.
struct Work {
    start: Epoch,
    /// Whether any change came before the step's last epoch. Upqueries see only that epoch, so
    /// what the result was in between is then unknown.
    is_blurred: bool,
    backlog: Backlog,
}

impl Work {
    fn new(start: Epoch) -> Self {
        Self { start, is_blurred: false, backlog: Backlog::new() }
    }
}

struct Wanted<'a> {
    ledger: &'a Ledger,
    arrivals: &'a Arrivals,
    start: Epoch,
    sources: &'a BTreeSet<SourceId>,
}

impl Interest for Wanted<'_> {
    fn wants_key(&self, hash: KeyHash, epoch: Epoch) -> bool {
        if epoch <= self.start {
            return self.arrivals.keys.get(&hash).is_some_and(|filled| epoch > *filled);
        }
        self.ledger.is_watched(hash) || self.ledger.readers(hash).next().is_some()
    }

    fn wants_source(&self, source: SourceId) -> bool {
        self.sources.contains(&source)
    }
}

/// A cell's new row, or `None` if that could not be learned.
type CellUpdate = (KeyHash, Option<(Bytes, Option<Bytes>)>);
type ResultUpdate = (Resting, Box<[KeyHash]>, Option<Arc<Page>>);

impl Maintainer {
    /// `frames` run from the earliest newcomer's fill to the end of `step`. Returns whether any
    /// change was lost, in which case earlier versions of pages may be keeping stale cells alive.
    pub(super) async fn step(
        &mut self,
        step: Step,
        frames: &[Arc<Frame>],
        arrivals: &mut Arrivals,
        catalog: &Catalog,
    ) -> bool {
        let sources =
            if self.ledger.is_empty() { BTreeSet::new() } else { self.views.sources_in_use() };
        let wanted =
            Wanted { ledger: &self.ledger, arrivals, start: step.start, sources: &sources };
        let shards = self.views.0.shards.clone();
        let mut changes =
            Changes::gather(&shards, frames, &wanted, Instant::now() + PATIENCE).await;
        if self.views.0.host.has_bug(Bug::DeltaAppliedTwice) {
            repeat_rises(&mut changes, catalog);
        }
        let mut lost = changes.lost_keys.clone();
        let readers: BTreeSet<Slot> =
            lost.iter().flat_map(|hash| self.ledger.readers(*hash)).collect();
        readers.into_iter().for_each(|slot| self.evict(slot));
        for source in &changes.lost_sources {
            self.evict_where(|held| held.uses(*source));
        }

        let upqueries = Upqueries::new(shards, step.end);
        let deadline = Instant::now() + PATIENCE;
        let cells = self.step_cells(step, &changes, catalog, &upqueries, deadline);
        let work = self.work_for(step, &changes, arrivals);
        let (cells, ()) =
            futures::join!(cells, self.step_results(work, step.end, &upqueries, deadline));
        for (hash, update) in cells {
            match update {
                Some((key, row)) => self.ledger.set_cell(hash, &key, step, row.as_deref()),
                None => _ = lost.insert(hash),
            }
        }
        if lost.iter().any(|hash| self.ledger.is_watched(*hash)) {
            self.evict_where(|held| held.shows_any(|hash| lost.contains(hash)));
        }
        !lost.is_empty() || !changes.lost_sources.is_empty()
    }

    /// What each result has to apply. Some may be [parked](Self::park_the_cold) instead.
    fn work_for(
        &mut self,
        step: Step,
        changes: &Changes,
        arrivals: &mut Arrivals,
    ) -> BTreeMap<Slot, Work> {
        let mut work = BTreeMap::<Slot, Work>::new();
        let exact_at = |slot| arrivals.filled_at.get(&slot).copied().unwrap_or(step.start);
        for hash in changes.by_hash.keys() {
            for slot in self.ledger.readers(*hash) {
                for (epoch, changes) in changes.since(*hash, exact_at(slot)) {
                    let work = work.entry(slot).or_insert_with(|| Work::new(step.start));
                    work.is_blurred |= *epoch < step.end;
                    work.backlog.push((*hash, changes.clone()));
                }
            }
        }
        for slot in arrivals.wanted.iter().filter_map(|hash| self.ledger.slot_of(*hash)) {
            work.entry(slot).or_insert_with(|| Work::new(step.start));
        }
        self.park_the_cold(&mut work, arrivals);
        for (slot, work) in &mut work {
            if let Some((start, mut backlog)) = self.ledger.unpark(*slot) {
                backlog.append(&mut work.backlog);
                *work = Work { start, is_blurred: true, backlog };
                arrivals.unparked.push(self.ledger.results()[*slot].resident.clone());
            }
        }
        work.retain(|_, work| !work.backlog.is_empty());
        work
    }

    /// A celebrity's post changes thousands of feeds, most of which will not be read before the
    /// next one, and every write's acknowledgement is waiting for this step. So only the most read
    /// results take their changes now. The others keep them for when they are next wanted.
    fn park_the_cold(&mut self, work: &mut BTreeMap<Slot, Work>, arrivals: &Arrivals) {
        let (mut optional, now) = (Vec::new(), self.views.0.residents.now());
        for (slot, work) in work.iter() {
            let held = &self.ledger.results()[*slot];
            let is_small = held.backlog_length() + work.backlog.len() <= MOST_PUT_OFF
                && work.backlog.iter().all(|(_, it)| it.changes.len() <= MOST_ROWS_PUT_OFF);
            let is_awaited = arrivals.filled_at.contains_key(slot)
                || arrivals.wanted.contains(&held.resident.key.hash);
            if is_small && !is_awaited {
                optional.push((!held.resident.is_parked(), held.resident.reads.get(now), *slot));
            }
        }
        optional.sort_unstable();
        let hottest = optional.iter().rev().take(self.views.0.config.eager_results);
        let eager = hottest.take_while(|(is_current, ..)| *is_current).count();
        for (.., slot) in &optional[..optional.len() - eager] {
            let Work { start, backlog, .. } = work.remove(slot).expect("it was just listed");
            let forgets = self.views.0.host.has_bug(Bug::ParkedChangesLost);
            self.ledger.park(*slot, start, if forgets { Backlog::new() } else { backlog });
            let held = &self.ledger.results()[*slot];
            if held.backlog_length() >= OVERDUE {
                self.overdue.insert(held.resident.key.hash);
            }
        }
    }

    async fn step_results(
        &mut self,
        work: BTreeMap<Slot, Work>,
        end: Epoch,
        upqueries: &Upqueries,
        deadline: Instant,
    ) {
        let mut waiting: BTreeSet<Slot> = work.keys().copied().collect();
        let mut stepping = Vec::with_capacity(work.len());
        for (slot, work) in work {
            let (resident, state) =
                self.ledger.take_state(slot).expect("routes lead to resting results");
            let step = Step { start: work.start, end };
            stepping.push(async move {
                let stepping = step_result(&resident, state, work, upqueries);
                (slot, step, Meter::new(MOST_STEPS).supervise(|_| Ok(()), stepping).await)
            });
        }
        let mut stepped = stream::iter(stepping).buffer_unordered(MOST_AT_ONCE).enumerate();
        while let Ok(Some((count, (slot, step, update)))) =
            timeout_at(deadline, stepped.next()).await
        {
            let was_costly = update.is_err();
            match update {
                Ok((state, keys, page)) => {
                    self.ledger.update(slot, step, state, keys, page);
                    waiting.remove(&slot);
                }
                Err(error) if error.state == SqlState::INTERNAL_ERROR => {
                    let cache = &self.ledger.results()[slot].resident.cache.definition.name;
                    tracing::error!(cache, %error, "evicted a result whose state was inconsistent");
                    self.inconsistencies.increment();
                }
                Err(_) => {}
            }
            if count % TURN == TURN - 1 || was_costly {
                tokio::task::yield_now().await;
                if Instant::now() > deadline {
                    break;
                }
            }
        }
        waiting.into_iter().for_each(|slot| self.evict(slot));
    }

    /// A cell takes the step's changes. A key without one is looked up, since only pages have its row.
    fn step_cells<'a>(
        &self,
        step: Step,
        changes: &'a Changes,
        catalog: &'a Catalog,
        upqueries: &'a Upqueries,
        deadline: Instant,
    ) -> impl Future<Output = Vec<CellUpdate>> + use<'a> {
        let cells = &self.views.0.residents.cells;
        let guard = cells.guard();
        let mut updates = Vec::new();
        let mut unknown: BTreeMap<SourceId, Vec<(KeyHash, Bytes)>> = BTreeMap::new();
        for (hash, all) in changes.by_hash.iter().filter(|(hash, _)| self.ledger.is_watched(**hash))
        {
            let (source, key) = (all[0].1.source, &all[0].1.key);
            let cell = cells.get(*hash, &guard);
            let is_one_key =
                all.iter().all(|(_, other)| other.source == source && other.key == key)
                    && cell.is_none_or(|cell| *cell.key == **key);
            match (catalog.sources.get(&source).filter(|_| is_one_key), cell) {
                (None, _) => updates.push((*hash, None)),
                (Some(_), None) => unknown.entry(source).or_default().push((*hash, key.clone())),
                (Some(source), Some(cell)) => {
                    let mut new =
                        changes.since(*hash, step.start).flat_map(|(_, c)| &c.changes).peekable();
                    if new.peek().is_some() {
                        let row = new
                            .fold(cell.row(), |row, c| source.definition.apply(row.as_deref(), c));
                        updates.push((*hash, Some((key.clone(), row))));
                    }
                }
            }
        }
        let look_up = move |(source, keys): (SourceId, Vec<(KeyHash, Bytes)>)| async move {
            let ranges: Vec<_> = keys.iter().map(|(_, key)| KeyRange::all(key.into())).collect();
            let found =
                timeout_at(deadline, upqueries.lookup(&catalog.sources[&source], &ranges)).await;
            let mut windows = found.ok().and_then(Result::ok).into_iter().flatten();
            let mut row = || {
                windows.next().map(|w| w.entries.into_iter().next().map(|entry| entry.row.into()))
            };
            keys.into_iter()
                .map(|(hash, key)| (hash, row().map(|row| (key, row))))
                .collect::<Vec<_>>()
        };
        let lookups: Vec<_> = unknown.into_iter().map(look_up).collect();
        async move { updates.into_iter().chain(join_all(lookups).await.into_iter().flatten()).collect() }
    }
}

/// [`Bug::DeltaAppliedTwice`]. Any other delta would trip an assertion before a client saw it.
fn repeat_rises(changes: &mut Changes, catalog: &Catalog) {
    for (_, key) in changes.by_hash.values_mut().flatten() {
        if catalog.sources.get(&key.source).is_some_and(|it| it.definition.tally.is_some()) {
            let key = Arc::make_mut(key);
            key.changes.extend(key.changes.clone().into_iter().filter(|it| it.old.is_none()));
        }
    }
}

async fn step_result(
    resident: &Resident,
    state: Resting,
    work: Work,
    upqueries: &Upqueries,
) -> SqlResult<ResultUpdate> {
    let (plan, args) = (&resident.cache.definition.plan, row::decode(&resident.key.args)?);
    let (mut circuit, old) = (state.wake(), resident.history.latest().value.page.clone());
    let new = circuit.step(plan, &args, &old, &Since::new(work.backlog, upqueries)).await?;
    // A page that ends as it began may have differed in between, so it gets a version all the
    // same, which moves a read inside the step up to its end.
    let page = new.map(Arc::new).or(work.is_blurred.then_some(old));
    let keys = circuit.keys(plan, &args);
    Ok((Resting::new(circuit), keys, page))
}
