//! One result taking its changes. A job owns all that it needs, so it can run on any thread and
//! outlast the step that began it. If the changes turn out to be too much work, it has the result
//! [computed afresh](Refiller) instead.
//!
//! Invariant: a job changes nothing that a reader or the maintainer can see. It only has an outcome.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tributary_schema::KeyHash;
use tributary_value::{Meter, SqlError, SqlResult, SqlState, row};

use super::changes::{Backlog, Since, Upqueries};
use super::inventory::Slot;
use crate::circuit::dataflow::shared::Subplans;
use crate::circuit::dataflow::{Listing, Reroutes};
use crate::circuit::resident::Resident;
use crate::circuit::resident::history::Step;
use crate::circuit::resident::resting::Resting;
use crate::keep::costs::{Price, Saving, timed};
use crate::serve::Refiller;

/// A job in the background may take so many times the steps of one that is awaited.
const LEEWAY: u64 = 8;
/// How many of one thread's jobs may be waiting for upqueries at once.
const MOST_AT_ONCE: usize = 256;
/// Other tasks get to run after jobs have taken this long.
const TURN: Price = Price(100.0);
/// About what a job takes besides its price: being made, and having its outcome recorded.
pub const AROUND_A_JOB: Price = Price(12.0);
/// After a stale result could not be filled. Its readers would have it tried again at once.
const REFILL_PAUSE: Duration = Duration::from_millis(10);

pub struct Job {
    pub slot: Slot,
    pub resident: Arc<Resident>,
    pub state: Resting,
    /// From the last epoch at which the result is known to be exact.
    pub step: Step,
    pub backlog: Backlog,
    /// Whether any change came before the step's last epoch. Upqueries see only that epoch, so
    /// what the result was in between is then unknown.
    pub is_blurred: bool,
    pub is_busy: bool,
    /// Whether the result is [stale](super::stale).
    pub is_stale: bool,
    /// Whether the maintainer waits for it.
    pub is_awaited: bool,
    /// Of the meter, if it is awaited.
    pub most_steps: u64,
    pub upqueries: Arc<Upqueries>,
    pub subplans: Arc<Subplans>,
    pub refiller: Arc<Refiller>,
}

pub struct JobResult {
    pub slot: Slot,
    pub resident: Arc<Resident>,
    pub step: Step,
    pub rows: usize,
    /// What it took, and whether that was all for its changes and so says what others will take.
    pub price: Price,
    pub is_typical: bool,
    pub update: SqlResult<Update>,
}

pub struct Update {
    pub state: Resting,
    pub reroutes: Reroutes,
    /// None if the result needs no new version.
    pub listing: Option<Arc<Listing>>,
    /// If it was computed afresh: all the keys that it now reads, and what its fill cost.
    pub afresh: Option<(Box<[KeyHash]>, Saving)>,
}

impl Job {
    pub async fn run(self) -> JobResult {
        let (slot, resident, step) = (self.slot, self.resident.clone(), self.step);
        let (rows, is_typical) =
            (self.backlog.rows(), self.state.unusual_bytes() == 0 && !self.is_stale);
        let refiller = self.refiller.clone();
        let (mut update, took) = timed(self.update()).await;
        if update.as_ref().is_err_and(|error| error.state == SqlState::PROGRAM_LIMIT_EXCEEDED) {
            update = refiller.refill(resident.clone(), step.end).await;
        }
        JobResult { slot, resident, step, rows, price: took.price(), is_typical, update }
    }

    async fn refill_if_possible(self) -> Update {
        let Job { refiller, resident, state, step, .. } = self;
        if let Ok(refilled) = refiller.refill(resident, step.end).await {
            return refilled;
        }
        tokio::time::sleep(REFILL_PAUSE).await;
        Update { state, reroutes: Reroutes::new(), listing: None, afresh: None }
    }

    async fn update(self) -> SqlResult<Update> {
        if self.resident.parking.is_evicted() {
            return Err(SqlError::refused("the result has been evicted"));
        }
        if self.is_stale {
            return Ok(self.refill_if_possible().await);
        }
        let plan = &self.resident.cache.definition.plan;
        let old = self.resident.history.latest().value.listing.clone();
        let args = row::decode(&self.resident.key.args)?;
        let (mut circuit, weight) = self.state.wake(self.is_busy);
        let sharing = self.resident.cache.sharing(&self.subplans, self.step.end);
        let since = Since::new(self.backlog, &self.upqueries, sharing);
        let stepping = circuit.step(plan, &args, &old, weight.is_some(), &since);
        let meter = Meter::new(self.most_steps * if self.is_awaited { 1 } else { LEEWAY });
        let (stepped, took) = timed(meter.supervise(|_| Ok(()), stepping)).await;
        let stepped = stepped?;
        Ok(Update {
            state: Resting::after_step(circuit, weight, took.steps),
            reroutes: stepped.reroutes,
            // A listing that ends as it began may have differed in between, so it gets a version all
            // the same, which moves a read inside the step up to its end.
            listing: stepped.listing.map(Arc::new).or(self.is_blurred.then_some(old)),
            afresh: None,
        })
    }
}

/// Runs jobs on the thread that polls it, each for as long as it need not wait. Whoever takes the outcomes must
/// keep to [`Turns`]: a pause in here would only send a `select!` on to its next branch.
pub fn run_all(jobs: Vec<Job>) -> BoxStream<'static, JobResult> {
    stream::iter(jobs).map(Job::run).buffer_unordered(MOST_AT_ONCE).fuse().boxed()
}

/// What the outcomes have cost that a task has taken since it last let others run.
#[derive(Default)]
pub struct Turns(Price);

impl Turns {
    pub async fn count(&mut self, outcome: &JobResult) {
        self.0.0 += outcome.price.0 + AROUND_A_JOB.0;
        if self.0 >= TURN || outcome.update.is_err() {
            *self = Self::default();
            tokio::task::yield_now().await;
        }
    }
}
