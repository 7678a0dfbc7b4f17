//! When each result takes its changes: in this step, in the background, or when it is next read.
//!
//! Every write's acknowledgement waits for a step, and readers get the old versions meanwhile. A step always
//! waits for a few cheap results that are much read. It waits for all others that were read in the last second
//! too, as far as its *credit* goes: every later write waits too, which only a large change now and then is worth.
//! The rest are *parked*. A costly one of those that a reader
//! wants is caught up in the background, where it delays only that reader. So are all, when there is [time to spare](super::rounds).
//!
//! No step has to wait for a result that its readers can [reassemble](Keeping::reassembles).
//!
//! Invariant: a result that leaves a step without its changes, for whatever reason, is parked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_host::workers::{aside_if_costly, go_last};
use tributary_host::{Bug, Host};
use tributary_value::SqlState;

use super::Maintainer;
use super::changes::{Backlog, Upqueries, Weight};
use super::inventory::{Held, Slot};
use super::job::{AROUND_A_JOB, Job, JobResult, Turns, Update, run_all};
use super::step::{Arrival, Arrivals, Work, Works};
use crate::circuit::resident::Resident;
use crate::circuit::resident::history::Step;
use crate::circuit::resident::resting::{LARGEST_SHARE, Resting};
use crate::config::Thresholds;
use crate::keep::Keeping;
use crate::keep::costs::Price;

/// What a page usually takes. A step waits for no result that would cost more than all of a thread's
/// [eager](crate::Config::eager_results) ones should.
const USUAL_PRICE: Price = Price(20.0);
/// One step waits no longer on credit, so that its write still shows within a second.
const LONGEST_HOLD: Duration = Duration::from_millis(600);
/// A step that changes nothing counts so many times, as when each insert visits every page of a cursor. Writes wait for those.
const IDLE_STEP: u32 = 16;
/// What is not done after this long goes on in the background, unless it is in demand.
const PATIENCE: Duration = Duration::from_millis(20);
/// So does what waits this long for another node. Among many nodes, one is always doing that.
const CALL_PATIENCE: Duration = Duration::from_millis(2);
/// Less work than this is not worth waking another thread for.
const LEAST_SHARE: Price = Price(200.0);
/// A reader waits for a job in the background as long as this many fills would take, within limits.
const FILLS_WAITED: f32 = 16.0;
/// A bound on that, since a fill's cost is only an estimate.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Background jobs at once, for each thread. A second can run while the first waits for a shard.
const LANES: usize = 2;
/// A reader's job gives up its lane if it is found waiting for another node after this long.
const LANE_PATIENCE: Duration = Duration::from_millis(5);

/// Jobs that run elsewhere than in the maintainer's task.
pub struct Elsewhere {
    /// Nothing queues for these, or a reader who came later would find its job behind others'.
    lanes: Arc<Semaphore>,
    /// For the jobs that readers are waiting for.
    wanted_lanes: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<JobResult>,
    /// Bounded, since a result has at most one job.
    pub outcomes: mpsc::UnboundedReceiver<JobResult>,
    /// Outcomes that came during a step that did not wait for them.
    pub late: Vec<JobResult>,
}

impl Elsewhere {
    pub fn new(host: &Host) -> Self {
        let (sender, outcomes) = mpsc::unbounded_channel();
        let lanes = || Arc::new(Semaphore::new(LANES * host.threads()));
        Self { lanes: lanes(), wanted_lanes: lanes(), sender, outcomes, late: Vec::new() }
    }

    pub fn free_lanes(&self) -> usize {
        self.lanes.available_permits()
    }

    fn run(&self, host: &Host, mut outcomes: BoxStream<'static, JobResult>) {
        let (sender, mut turns) = (self.sender.clone(), Turns::default());
        host.spawn(async move {
            while let Some(outcome) = outcomes.next().await {
                turns.count(&outcome).await;
                _ = sender.send(outcome);
            }
        });
    }

    /// Runs a job that nobody is waiting for, after all else.
    fn run_unwanted(&self, host: &Host, job: Job, price: Price, lane: OwnedSemaphorePermit) {
        let sender = self.sender.clone();
        host.spawn(async move {
            go_last().await;
            _ = sender.send(aside_if_costly(price.time(), Box::pin(job.run())).await);
            drop(lane);
        });
    }

    /// Runs a job for a reader, before misses: it neither goes last as they do, nor aside while they
    /// would take the core from it. It waits for a lane only while others have work for the threads.
    fn run_wanted(&self, keeping: &Keeping, job: Job, price: Price) {
        let (lanes, sender) = (self.wanted_lanes.clone(), self.sender.clone());
        let (shards, upqueries) = (keeping.shards.clone(), job.upqueries.clone());
        keeping.host.spawn(async move {
            let lane = lanes.acquire().await;
            tokio::task::yield_now().await;
            let running = async {
                let running = Box::pin(job.run());
                match shards.admission().is_contended() {
                    true => running.await,
                    false => aside_if_costly(price.time(), running).await,
                }
            };
            let making_way = async {
                sleep(LANE_PATIENCE).await;
                while !upqueries.are_away() {
                    sleep(LANE_PATIENCE).await;
                }
                drop(lane);
                std::future::pending().await
            };
            _ = sender.send(tokio::select! {
                biased;
                outcome = running => outcome,
                never = making_way => never,
            });
        });
    }
}

/// What a step waits for.
#[derive(Default)]
struct Awaited {
    /// Each with whether it [is owed](Maintainer::is_owed_a_step) that.
    results: BTreeMap<Slot, (Arc<Resident>, bool)>,
    /// The jobs that have yet to be started, and what they cost together.
    cheap: Vec<Job>,
    price: Price,
}

#[derive(Clone, Copy, PartialEq)]
enum When {
    Now,
    /// Now, if it is among the most read.
    Perhaps,
    /// Now, however long that takes, since it is in demand.
    OnCredit,
    InBackground,
    OnceWanted,
    /// It is [stale](super::stale), so its changes are of no use.
    Afresh,
    /// It is cheaper to fill it again, if that is ever needed.
    Never,
    /// The same, because its changes have outrun its reads. So those no longer speak for keeping it.
    Outrun,
}

impl Maintainer {
    /// Sees to all the `work`, and returns when what the step waits for is done.
    pub(super) async fn schedule(
        &mut self,
        mut work: Works,
        end: Epoch,
        upqueries: &Arc<Upqueries>,
        arrivals: &mut Arrivals,
    ) {
        let (host, mut awaited) = (self.keeping.host.clone(), Awaited::default());
        let (plan, on_credit) = self.plan(&work, arrivals);
        for (slot, when) in plan {
            let work = work.remove(&slot).expect("it was just listed");
            match when {
                When::Never => self.evict(slot),
                When::Outrun => {
                    self.evict(slot);
                    self.keeping.policy.forget(slot);
                }
                When::Afresh => self.refill_if_wanted(slot, &work, end, upqueries),
                When::OnceWanted if host.has_bug(Bug::ParkedChangesLost) => {
                    self.inventory.catch_up(slot, end);
                    self.inventory.park(slot, work.start);
                }
                When::OnceWanted => self.inventory.park(slot, work.start),
                When::Now | When::Perhaps | When::OnCredit | When::InBackground => {
                    self.start(slot, (work, when), (end, upqueries), arrivals, &mut awaited);
                }
            }
        }
        let began = Instant::now();
        let has_held = self.run_awaited(awaited, (end, upqueries), arrivals).await;
        if has_held || !on_credit.is_zero() {
            self.credit.spend(began.elapsed().max(on_credit), self.keeping.residents.quarter());
        }
    }

    fn credit_left(&self) -> Duration {
        self.credit.left(self.keeping.residents.quarter()).min(LONGEST_HOLD)
    }

    /// When each result takes its changes, and how long those on credit are expected to hold up the step.
    fn plan(&self, work: &Works, arrivals: &Arrivals) -> (Vec<(Slot, When)>, Duration) {
        let (threads, results) = (self.keeping.host.threads(), &self.inventory);
        let mut plan: Vec<_> =
            work.iter().map(|(slot, it)| (*slot, self.when(*slot, it))).collect();
        let is_owed =
            |slot| self.is_owed_a_step(&results[slot]) && !arrivals.results.contains_key(&slot);
        let is_open = |(slot, when): &&mut (Slot, When)| match when {
            When::Now | When::Never => false,
            When::Perhaps => true,
            _ => is_owed(*slot),
        };
        let (mut open, now) =
            (Vec::from_iter(plan.iter_mut().filter(is_open)), self.keeping.residents.now());
        open.sort_by_cached_key(|(slot, _)| {
            std::cmp::Reverse(results[*slot].resident.reads.get(now))
        });
        let (mut eager, mut spent) = (self.config.eager_results * threads, Duration::ZERO);
        let credit = self.credit_left();
        for (slot, when) in open {
            if *when == When::Perhaps && eager > 0 {
                eager -= 1;
            } else if let Some(time) = self.time_for(&results[*slot])
                && is_owed(*slot)
                && spent + time <= credit
            {
                (*when, spent) = (When::OnCredit, spent + time);
            } else if *when == When::Perhaps {
                *when = When::OnceWanted;
            }
        }
        (plan, spent)
    }

    /// Whether a result's readers must go on getting its old version until it has taken its changes.
    pub(super) fn is_owed_a_step(&self, held: &Held) -> bool {
        let (parking, now) = (&held.resident.parking, self.keeping.residents.quarter());
        self.config.eager_results > 0
            && parking.is_in_demand(now)
            && !parking.is_parked()
            && !self.keeping.reassembles(&held.resident)
    }

    /// How much longer a step takes for a result. Cheap ones are shared among the threads.
    fn time_for(&self, held: &Held) -> Option<Duration> {
        let price = held.price_of(held.state.as_ref()?, held.put_off().rows);
        let threads = if price <= self.most_awaited() { self.keeping.host.threads() } else { 1 };
        Some(price.time() / threads as u32)
    }

    /// Has a result take its changes, and adds it to the `awaited` if the step is to wait for it.
    fn start(
        &mut self,
        slot: Slot,
        (work, when): (Work, When),
        (end, upqueries): (Epoch, &Arc<Upqueries>),
        arrivals: &mut Arrivals,
        awaited: &mut Awaited,
    ) {
        let (held, feed) = (&self.inventory[slot], &self.inventory.routes.feed);
        let standing = feed.standing(held.cursors(), |source| held.reads_source(source));
        let backlog = feed.read(held.cursors());
        // Its crowds' changes are known only now.
        let Some(state) = &held.state else { return };
        let (price, resident) = (held.price_of(state, backlog.rows()), held.resident.clone());
        let is_owed = self.is_owed_a_step(held) && !arrivals.results.contains_key(&slot);
        let parked_at = held.parked_at().unwrap_or(work.start);
        if !self.may_go_on(slot, &work, standing) {
            return;
        }
        let Some(first) = backlog.first_epoch() else {
            self.inventory.catch_up(slot, end);
            return arrivals.unparked.push(resident);
        };
        let step = Step { start: work.start.min(parked_at).min(Epoch(first.0 - 1)), end };
        let is_cheap = when != When::InBackground && price <= self.most_awaited();
        let (is_awaited, mut lane) = (is_cheap || when == When::OnCredit, None);
        if !is_awaited && !work.is_wanted {
            let Ok(free) = self.elsewhere.lanes.clone().try_acquire_owned() else {
                return self.inventory.park(slot, step.start);
            };
            lane = Some(free);
        }
        let job = Job { is_awaited: is_cheap, ..self.job(slot, &work, (step, backlog), upqueries) };
        match is_awaited {
            true => _ = awaited.results.insert(slot, (resident, is_owed)),
            false => self.leave_behind(slot, end),
        }
        match lane {
            Some(lane) => self.elsewhere.run_unwanted(&self.keeping.host, job, price, lane),
            None if !is_cheap => self.elsewhere.run_wanted(&self.keeping, job, price),
            None => {
                awaited.price.0 += price.0;
                awaited.cheap.push(job);
            }
        }
    }

    fn refill_if_wanted(
        &mut self,
        slot: Slot,
        work: &Work,
        end: Epoch,
        upqueries: &Arc<Upqueries>,
    ) {
        if !work.is_wanted {
            self.inventory.catch_up(slot, end);
            return self.inventory.park(slot, work.start);
        }
        // It is not known at any earlier epoch.
        let step = Step { start: Epoch(0), end };
        let job =
            Job { is_stale: true, ..self.job(slot, work, (step, Backlog::default()), upqueries) };
        self.leave_behind(slot, end);
        self.elsewhere.run(&self.keeping.host, run_all(vec![job]));
    }

    fn most_awaited(&self) -> Price {
        Price(USUAL_PRICE.0 * self.config.eager_results as f32)
    }

    fn when(&self, slot: Slot, work: &Work) -> When {
        let held = &self.inventory[slot];
        if held.resident.parking.is_dead() {
            return When::Never;
        }
        let Thresholds { few_put_off, most_put_off, .. } = self.config.thresholds;
        let Weight { changes: put_off, rows, .. } = held.put_off();
        let Some(state) = &held.state else {
            return if put_off > 2 * most_put_off { When::Never } else { When::OnceWanted };
        };
        let price = held.price_of(state, rows);
        let is_in_demand = || held.resident.parking.is_in_demand(self.keeping.residents.quarter());
        match put_off {
            _ if held.resident.parking.is_spoiled() => When::Never,
            _ if held.stale_since.is_some() => When::Afresh,
            0 if !held.resident.parking.has_signal() && !work.has_crowd_news => When::Now,
            _ if work.is_wanted => When::Now,
            _ if !work.has_turn && self.keeping.reassembles(&held.resident) => {
                if put_off <= few_put_off { When::OnceWanted } else { When::Never }
            }
            _ if price <= self.most_awaited() && held.is_in_use() => When::Perhaps,
            _ if work.has_turn => When::InBackground,
            _ if put_off <= few_put_off => When::OnceWanted,
            _ if is_in_demand() => When::InBackground,
            _ if !held.is_worth(price) => When::Outrun,
            _ if put_off >= most_put_off => When::InBackground,
            _ => When::OnceWanted,
        }
    }

    /// Hands a result's state to a job, with all the changes of `step`.
    fn job(
        &mut self,
        slot: Slot,
        work: &Work,
        (step, backlog): (Step, Backlog),
        upqueries: &Arc<Upqueries>,
    ) -> Job {
        let was_parked = self.inventory.catch_up(slot, step.end);
        let held = &self.inventory[slot];
        let (resident, is_busy) = (held.resident.clone(), held.is_busy());
        resident.reads.count_step(work.is_wanted.then(|| self.keeping.residents.now()));
        Job {
            slot,
            resident,
            state: self.inventory.take_state(slot).expect("a result has one job at a time"),
            step,
            is_blurred: was_parked || backlog.first_epoch() < Some(step.end),
            backlog,
            is_busy,
            is_stale: false,
            is_awaited: true,
            most_steps: self.config.thresholds.most_steps,
            upqueries: upqueries.clone(),
            subplans: self.keeping.subplans.clone(),
            refiller: self.refiller.clone(),
        }
    }

    /// Parks a result whose job will take it to `end`, so that later changes are kept for it.
    fn leave_behind(&mut self, slot: Slot, end: Epoch) {
        self.inventory.park(slot, end);
        let held = &self.inventory[slot];
        let fills = Duration::from_micros((held.price_without().0 * FILLS_WAITED) as u64);
        held.resident.parking.set_away(Some(fills.min(LONGEST_WAIT)));
    }

    /// Runs the cheap jobs, a share of them on this thread, and waits for all. Returns whether that went on
    /// past the step's patience.
    async fn run_awaited(
        &mut self,
        Awaited { results: mut waiting, cheap: mut jobs, price }: Awaited,
        (end, upqueries): (Epoch, &Upqueries),
        all: &mut Arrivals,
    ) -> bool {
        let (host, began) = (self.keeping.host.clone(), Instant::now());
        let (credit, mut has_held, mut has_respite) = (self.credit_left(), false, false);
        let share = jobs.len().div_ceil(host.threads().min(1 + (price.0 / LEAST_SHARE.0) as usize));
        while jobs.len() > share {
            self.elsewhere.run(&host, run_all(jobs.split_off(jobs.len() - share)));
        }
        let (mut own, mut turns, mut is_calling) = (run_all(jobs), Turns::default(), false);
        while !waiting.is_empty() {
            let waited = began.elapsed();
            if is_calling || waited >= PATIENCE {
                // Another node may never answer, so it is waited for only as long as for a pull.
                let most = if is_calling { self.config.thresholds.pull_patience } else { credit };
                if waited >= most.min(credit) || !waiting.values().any(|(_, is_owed)| *is_owed) {
                    break;
                }
                has_held = true;
                if waited >= PATIENCE && !std::mem::replace(&mut has_respite, true) {
                    self.keeping.cluster.ask_respite(end);
                }
            }
            let next = async {
                tokio::select! {
                    biased;
                    Some(outcome) = own.next() => Some(outcome),
                    outcome = self.elsewhere.outcomes.recv() => outcome,
                }
            };
            let outcome = timeout(CALL_PATIENCE, next).await.ok().flatten();
            is_calling = outcome.is_none() && upqueries.are_away();
            let Some(outcome) = outcome else { continue };
            turns.count(&outcome).await;
            if !waiting.get(&outcome.slot).is_some_and(|it| Arc::ptr_eq(&it.0, &outcome.resident)) {
                self.elsewhere.late.push(outcome);
                continue;
            }
            let (slot, step) = (outcome.slot, outcome.step);
            all.unparked.extend(waiting.remove(&slot).map(|(resident, _)| resident));
            match self.account_for(outcome) {
                Some(update) => _ = self.inventory.update(slot, step, update, end),
                None => _ = all.unparked.pop(),
            }
        }
        if !waiting.is_empty() {
            self.elsewhere.run(&host, own);
            waiting.retain(|slot, (resident, _)| self.inventory.holds(*slot, resident));
            waiting.into_keys().for_each(|slot| self.leave_behind(slot, end));
        }
        has_held
    }

    /// Takes back a result whose job ended after its step, and has it rolled forward in this one.
    pub(super) fn take_back(&mut self, outcome: JobResult, step: Step, arrivals: &mut Arrivals) {
        let (slot, resident, own) = (outcome.slot, outcome.resident.clone(), outcome.step);
        resident.parking.set_away(None);
        let update = self.account_for(outcome).and_then(|it| self.unless_stale(slot, own.end, it));
        let Some(mut update) = update else { return };
        let listing =
            update.listing.get_or_insert_with(|| resident.history.latest().value.listing.clone());
        resident.parking.hand_out((own.end, listing.clone()));
        let whole = Step { start: own.start, end: step.end };
        let unheard = self.inventory.update(slot, whole, update, step.start);
        arrivals.listen_since(own.end, step, unheard.iter());
        arrivals.results.insert(slot, Arrival { exact_at: own.end, unheard: Some(unheard) });
    }

    /// Notes what a job took. If it failed, or its result has grown too large, evicts that. Otherwise it makes
    /// room for the update, which may cost any result its place.
    fn account_for(&mut self, outcome: JobResult) -> Option<Update> {
        let JobResult { slot, resident, rows, price, is_typical, update, .. } = outcome;
        if !self.inventory.holds(slot, &resident) {
            return None;
        }
        self.inventory.charge(slot, price, is_typical.then_some(rows));
        let is_idle = update.as_ref().is_ok_and(|it| it.listing.is_none());
        let time =
            if is_idle { (price.time() + AROUND_A_JOB.time()) * IDLE_STEP } else { price.time() };
        self.keeping.charge_for_circuits(time);
        if let Err(error) = &update
            && error.state == SqlState::INTERNAL_ERROR
        {
            let cache = &resident.cache.definition.name;
            tracing::error!(cache, %error, "evicted a result whose state was inconsistent");
            self.inconsistencies.increment();
        }
        let update = update.ok();
        let sizes = update.as_ref().map(|it| self.inventory[slot].size_after(it));
        let largest = self.config.budget / LARGEST_SHARE;
        let fits = sizes.is_some_and(|(size, growth)| size <= largest && self.reserve(growth));
        match self.inventory.holds(slot, &resident) {
            true if fits => return update,
            true => self.evict(slot),
            false => {}
        }
        self.drop_aside(Vec::from_iter(update.map(|it| it.state).filter(Resting::is_slow_to_free)));
        None
    }
}
