//! When each result takes its changes: in this step, in the background, or when it is next read.
//!
//! Every write's acknowledgement waits for a step. So a step waits only for results that are cheap
//! by what their last changes took, and that someone has been reading. The rest are *parked*. A
//! costly one that a reader wants is caught up in the background, where it delays only that reader.
//!
//! Invariant: a result that leaves a step without its changes, for whatever reason, is parked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::workers::{aside_if_costly, go_last};
use tributary_host::{Bug, Host};
use tributary_value::SqlState;

use super::Maintainer;
use super::changes::{Backlog, Upqueries, Weight};
use super::job::{Job, JobResult, Update, run_all};
use super::step::{Arrival, Arrivals, Work, Works};
use super::tables::Slot;
use crate::history::Step;
use crate::policy::Price;
use crate::{Keeping, Thresholds};

/// What a page usually takes. A step waits for no result that would cost more than all of a thread's
/// [eager](crate::Config::eager_results) ones should.
const USUAL_PRICE: Price = Price(20.0);
/// What is not done after this long goes on in the background.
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

    fn run(&self, host: &Host, outcomes: impl StreamExt<Item = JobResult> + Send + 'static) {
        let sender = self.sender.clone();
        host.spawn(outcomes.for_each(move |outcome| std::future::ready(_ = sender.send(outcome))));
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

#[derive(Clone, Copy, PartialEq)]
enum When {
    Now,
    /// Now, if it is among the most read.
    Perhaps,
    InBackground,
    OnceWanted,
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
        let (host, now) = (self.keeping.host.clone(), self.keeping.residents.now());
        let mut plan: Vec<_> =
            work.iter().map(|(slot, it)| (*slot, self.when(*slot, it))).collect();
        let reads = |slot: Slot| self.inventory.results()[slot].resident.reads.get(now);
        let mut perhaps: Vec<_> = plan.iter_mut().filter(|(_, it)| *it == When::Perhaps).collect();
        perhaps.sort_by_cached_key(|(slot, _)| std::cmp::Reverse(reads(*slot)));
        let eager = self.config.eager_results * host.threads();
        perhaps.into_iter().skip(eager).for_each(|(_, when)| *when = When::OnceWanted);

        let (mut awaited, mut price) = (Vec::new(), Price(0.0));
        for (slot, when) in plan {
            let work = work.remove(&slot).expect("it was just listed");
            match when {
                When::Never => self.evict(slot),
                When::Outrun => {
                    let hash = self.inventory.results()[slot].resident.key.hash;
                    self.evict(slot);
                    self.keeping.policy.forget(hash);
                }
                When::OnceWanted if host.has_bug(Bug::ParkedChangesLost) => {
                    self.inventory.catch_up(slot, end);
                    self.inventory.park(slot, work.start);
                }
                When::OnceWanted => self.inventory.park(slot, work.start),
                When::Now | When::Perhaps | When::InBackground => {
                    let job = self.start(slot, (work, when), (end, upqueries), arrivals);
                    if let Some((job, own)) = job {
                        price.0 += own.0;
                        awaited.push(job);
                    }
                }
            }
        }
        let shares = host.threads().min(1 + (price.0 / LEAST_SHARE.0) as usize);
        self.run_awaited(awaited, shares, (end, upqueries), arrivals).await;
    }

    /// Has a result take its changes. Returns its job and that job's price, if the step is to wait for it.
    fn start(
        &mut self,
        slot: Slot,
        (work, when): (Work, When),
        (end, upqueries): (Epoch, &Arc<Upqueries>),
        arrivals: &mut Arrivals,
    ) -> Option<(Job, Price)> {
        let (held, feed) = (&self.inventory.results()[slot], &self.inventory.routes.feed);
        let standing = feed.standing(held.cursors(), |source| held.reads_source(source));
        let backlog = feed.read(held.cursors());
        // Its crowds' changes are known only now.
        let price = held.price_of(held.state.as_ref()?, backlog.rows());
        let parked_at = held.parked_at().unwrap_or(work.start);
        if !self.may_go_on(slot, &work, standing) {
            return None;
        }
        let Some(first) = backlog.first_epoch() else {
            self.inventory.catch_up(slot, end);
            arrivals.unparked.push(self.inventory.results()[slot].resident.clone());
            return None;
        };
        let step = Step { start: work.start.min(parked_at).min(Epoch(first.0 - 1)), end };
        let is_awaited = when != When::InBackground && price <= self.most_awaited();
        let lane = match is_awaited || work.is_wanted {
            true => None,
            false => {
                let lane = self.elsewhere.lanes.clone().try_acquire_owned();
                Some(lane.inspect_err(|_| self.inventory.park(slot, step.start)).ok()?)
            }
        };
        let job = Job { is_awaited, ..self.job(slot, &work, (step, backlog), upqueries) };
        if is_awaited {
            return Some((job, price));
        }
        self.leave_behind(slot, end);
        match lane {
            Some(lane) => self.elsewhere.run_unwanted(&self.keeping.host, job, price, lane),
            None => self.elsewhere.run_wanted(&self.keeping, job, price),
        }
        None
    }

    fn most_awaited(&self) -> Price {
        Price(USUAL_PRICE.0 * self.config.eager_results as f32)
    }

    fn when(&self, slot: Slot, work: &Work) -> When {
        let held = &self.inventory.results()[slot];
        if held.resident.parking.is_dead() {
            return When::Never;
        }
        let Thresholds { few_put_off, most_put_off, .. } = self.config.thresholds;
        let Weight { changes: put_off, rows, .. } = held.put_off();
        let Some(state) = &held.state else {
            return if put_off > 2 * most_put_off { When::Never } else { When::OnceWanted };
        };
        let price = held.price_of(state, rows);
        match put_off {
            _ if held.resident.parking.is_spoiled() => When::Never,
            0 if !held.resident.parking.has_signal() => When::Now,
            _ if work.is_wanted => When::Now,
            _ if held.is_in_use() && price <= self.most_awaited() => When::Perhaps,
            _ if put_off <= few_put_off => When::OnceWanted,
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
        let held = &self.inventory.results()[slot];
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
            is_awaited: true,
            most_steps: self.config.thresholds.most_steps,
            upqueries: upqueries.clone(),
            refiller: self.refiller.clone(),
        }
    }

    /// Parks a result whose job will take it to `end`, so that later changes are kept for it.
    fn leave_behind(&mut self, slot: Slot, end: Epoch) {
        self.inventory.park(slot, end);
        let held = &self.inventory.results()[slot];
        let fills = Duration::from_micros((held.price_without().0 * FILLS_WAITED) as u64);
        held.resident.parking.set_away(Some(fills.min(LONGEST_WAIT)));
    }

    /// Runs the jobs in so many `shares`, one of them on this thread.
    async fn run_awaited(
        &mut self,
        jobs: Vec<Job>,
        shares: usize,
        (end, upqueries): (Epoch, &Upqueries),
        all: &mut Arrivals,
    ) {
        let (host, deadline) = (self.keeping.host.clone(), Instant::now() + PATIENCE);
        let mut waiting: BTreeMap<_, _> =
            jobs.iter().map(|it| (it.slot, it.resident.clone())).collect();
        let (share, mut jobs) = (jobs.len().div_ceil(shares), jobs);
        while jobs.len() > share {
            self.elsewhere.run(&host, run_all(jobs.split_off(jobs.len() - share)));
        }
        let mut own = run_all(jobs);
        while !waiting.is_empty() && Instant::now() <= deadline {
            let next = async {
                tokio::select! {
                    biased;
                    Some(outcome) = own.next() => Some(outcome),
                    outcome = self.elsewhere.outcomes.recv() => outcome,
                }
            };
            let outcome = match timeout_at(deadline.min(Instant::now() + CALL_PATIENCE), next).await
            {
                Ok(Some(outcome)) => outcome,
                Err(_) if Instant::now() < deadline && !upqueries.are_away() => continue,
                Ok(None) | Err(_) => break,
            };
            if !waiting.get(&outcome.slot).is_some_and(|it| Arc::ptr_eq(it, &outcome.resident)) {
                self.elsewhere.late.push(outcome);
                continue;
            }
            let (slot, step) = (outcome.slot, outcome.step);
            all.unparked.extend(waiting.remove(&slot));
            match self.account_for(outcome) {
                Some(update) => _ = self.inventory.update(slot, step, update, end),
                None => _ = all.unparked.pop(),
            }
        }
        if !waiting.is_empty() {
            self.elsewhere.run(&host, own);
            waiting.into_keys().for_each(|slot| self.leave_behind(slot, end));
        }
    }

    /// Takes back a result whose job ended after its step, and has it rolled forward in this one.
    pub(super) fn take_back(&mut self, outcome: JobResult, step: Step, arrivals: &mut Arrivals) {
        let (slot, resident, own) = (outcome.slot, outcome.resident.clone(), outcome.step);
        resident.parking.set_away(None);
        let Some(mut update) = self.account_for(outcome) else { return };
        let page = update.page.get_or_insert_with(|| resident.history.latest().value.page.clone());
        let page = page.clone();
        if update.stands_alone {
            resident.parking.hand_out((own.end, page.clone()));
        }
        let whole = Step { start: own.start, end: step.end };
        let unheard = self.inventory.update(slot, whole, update, step.start);
        arrivals.listen_since(own.end, step, unheard.iter().chain(&page.slots));
        arrivals.results.insert(slot, Arrival { exact_at: own.end, unheard: Some(unheard) });
    }

    /// Notes what a job took. If it failed, evicts its result.
    fn account_for(&mut self, outcome: JobResult) -> Option<Update> {
        let JobResult { slot, resident, rows, price, is_typical, update, .. } = outcome;
        self.inventory.charge(slot, price, is_typical.then_some(rows));
        if let Err(error) = &update
            && error.state == SqlState::INTERNAL_ERROR
        {
            let cache = &resident.cache.definition.name;
            tracing::error!(cache, %error, "evicted a result whose state was inconsistent");
            self.inconsistencies.increment();
        }
        // The search for the pages that show a lost cell may have passed this one.
        let may_hold = |page: &Arc<_>| self.inventory.may_hold(&resident.cache, page);
        let update = update.ok().filter(|update| update.page.as_ref().is_none_or(may_hold));
        if update.is_none() {
            self.evict(slot);
        }
        update
    }
}
