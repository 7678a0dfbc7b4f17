//! Writes that stay on one shard, batched on their way to its leader.
//!
//! A write goes out at once unless two requests to its shard are waiting for their first answers.
//! Then it joins the next. In a busy cluster the leader proposes only at each [`Tick`], so writes that
//! find even one such request are *held*, and go together just before the tick. A request is repeated,
//! under the same id, until each of its writes has a final result. A commit that [others wait for](Pass::is_awaited) is never
//! held, since its rows pass on when the leader has it.
//!
//! In a busy cluster, each caller would then be woken again at every epoch until its write had settled. So a request
//! waits for that on behalf of its successful writes, and each of their callers is woken once.
//!
//! Invariant: a write is refused only if no call that carried it can have reached a log, or if the
//! log says that it failed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::{ClusterTime, Revocations, ShardId};
use tributary_host::workers::wake_at;
use tributary_host::{Bug, Tick};
use tributary_replica::AMPLE_BYTES;

use super::ration::Ration;
use super::route::{Leaders, Miss, Route};
use super::write::{LOST, REVOKED, Returned, Routed};
use super::{Commit, WriteError, Written};
use crate::locks::wire::Pass;
use crate::messages::{Results, Submit, encoded_size};
use crate::{Failure, Op, Request, RequestId};

/// One request can travel while another is being logged. More would only make each smaller.
const MAX_LEADING_FLIGHTS: usize = 2;
/// The same for a commit that others wait for. A hot row can pass on many times within one tick.
const MAX_AWAITED_FLIGHTS: usize = 32;
/// Held writes leave one part in this many of the period before the tick, to reach the leader in time.
const HEAD_START: u32 = 4;
/// A write that is larger than this goes alone.
const MAX_BYTES_PER_FLIGHT: usize = 4 << 20;
/// Writes beyond this many for one shard, queued or in flight, are refused.
const MAX_WRITES: usize = 16_384;
/// Behind a queue that is this long, and has stood for this long, a write is refused at once rather
/// than at its deadline. An election takes less.
const STANDING_QUEUE: (usize, Duration) = (64, Duration::from_millis(1500));
/// From such a queue, a write is also refused once this many requests have left without it, and it has waited for this
/// long. The shard is then at work, but has more than it can do.
const PASSED_OVER: (u64, Duration) = (4, Duration::from_millis(400));
/// How long to look for a leader before refusing, unless an election can be expected to end.
const MAX_SEARCH: Duration = Duration::from_secs(2);
/// How long a leader may queue a call on a lock, which is less than the call's timeout.
const PATIENCE: Duration = Duration::from_millis(250);

/// The most by which a leader stops proposing a write before its caller's deadline.
const MAX_CUTOFF_MARGIN: Duration = Duration::from_millis(500);

/// Callers that have been kept asleep for this many ticks go on waiting by themselves.
const MOST_TICKS_ASLEEP: u32 = 4;

/// One outbox for each shard that this node has written to.
pub(super) struct Outboxes {
    leaders: Arc<Leaders>,
    gateway: u64,
    by_shard: RwLock<FxHashMap<ShardId, Arc<Mutex<Outbox>>>>,
}

#[derive(Default)]
struct Outbox {
    queue: VecDeque<Queued>,
    /// How many writes have ever left the queue.
    departed: u64,
    flying: usize,
    /// Flights that have had no answer yet.
    leading: usize,
    /// While the queue waits for the tick: its bytes.
    held: Option<usize>,
    /// What [`Outbox::departed`] will be once the last commit that others wait for has left.
    last_awaited: u64,
    ration: Ration,
    next_sequence: u64,
    open_sequences: BTreeSet<u64>,
}

struct Queued {
    ops: Vec<Op>,
    pass: Option<Pass>,
    bytes: usize,
    catalog: u64,
    arrived: Instant,
    /// The last request that had left by then.
    after: u64,
    deadline: Instant,
    caller: oneshot::Sender<Routed>,
}

impl Outboxes {
    pub fn new(leaders: Arc<Leaders>) -> Self {
        Self { gateway: leaders.host.random(), leaders, by_shard: RwLock::default() }
    }

    fn get(&self, shard: ShardId) -> Arc<Mutex<Outbox>> {
        let known = self.by_shard.read().get(&shard).cloned();
        known.unwrap_or_else(|| self.by_shard.write().entry(shard).or_default().clone())
    }

    pub(super) async fn submit(
        self: &Arc<Self>,
        shard: ShardId,
        catalog: u64,
        (ops, pass): (Vec<Op>, Option<Pass>),
        deadline: Instant,
    ) -> Routed {
        if let Err(error) = self.leaders.check_reachable(shard) {
            return Ok(error.into());
        }
        let outbox = self.get(shard);
        let (caller, mut written) = oneshot::channel();
        let (now, bytes) = (Instant::now(), encoded_size(&ops));
        let ticket = {
            let mut state = outbox.lock();
            if state.is_full(now) {
                return Ok(WriteError::Refused("too many writes are waiting for a shard").into());
            }
            if let Some(due) = state.hold(bytes, self.leaders.host.tick(), now) {
                self.leaders.host.spawn(self.clone().release(due, shard, outbox.clone()));
            }
            let after = state.next_sequence;
            state.queue.push_back(Queued {
                ops,
                pass,
                bytes,
                catalog,
                arrived: now,
                after,
                deadline,
                caller,
            });
            let ticket = state.departed + state.queue.len() as u64;
            if pass.is_some_and(|it| it.is_awaited) {
                (state.last_awaited, state.held) = (ticket, None);
            }
            ticket
        };
        self.launch(shard, &outbox);
        if let Ok(written) = timeout_at(deadline, &mut written).await {
            return written.unwrap_or(Ok(WriteError::Unknown.into()));
        }
        // Under the lock, so that the write either has left or never will.
        let state = outbox.lock();
        written.close();
        if state.departed < ticket {
            return Ok(WriteError::Refused("a shard did not get to it in time").into());
        }
        written.try_recv().unwrap_or(Ok(WriteError::Unknown.into()))
    }

    async fn release(self: Arc<Self>, due: Instant, shard: ShardId, outbox: Arc<Mutex<Outbox>>) {
        wake_at(Some(due)).await;
        outbox.lock().held = None;
        if !self.leaders.host.has_bug(Bug::HeldWritesForgotten) {
            self.launch(shard, &outbox);
        }
    }

    /// Sends what is queued, if there is room.
    fn launch(self: &Arc<Self>, shard: ShardId, outbox: &Arc<Mutex<Outbox>>) {
        let revocations = self.leaders.cluster.revocations();
        loop {
            let Some((sequence, batch)) = outbox.lock().take_batch(revocations) else { return };
            self.leaders
                .host
                .spawn(Delivery::new(self.clone(), shard, outbox.clone(), sequence, batch).run());
        }
    }
}

impl Outbox {
    fn is_full(&self, now: Instant) -> bool {
        let (length, age) = STANDING_QUEUE;
        self.queue.len() + self.flying >= MAX_WRITES
            || self.queue.len() >= length && now > self.queue[0].arrived + age
    }

    /// Before a write is queued. If the queue is held from now on, says when to release it.
    fn hold(&mut self, bytes: usize, tick: Option<Tick>, now: Instant) -> Option<Instant> {
        if let Some(held) = self.held {
            self.held = Some(held + bytes).filter(|held| *held < AMPLE_BYTES);
            return None;
        }
        // Whatever is queued and not held is overdue, and leaves with the next answer.
        let tick =
            tick.filter(|_| self.leading > 0 && self.queue.is_empty() && bytes < AMPLE_BYTES)?;
        let head_start = tick.period / HEAD_START;
        let due = tick.next(now + head_start) - head_start;
        // While writes are so few that each travels alone, none need miss a tick for company.
        if due > tick.next(now) && self.flying <= self.leading {
            return None;
        }
        self.held = Some(bytes);
        Some(due)
    }

    /// Refuses the writes that have been [passed over](PASSED_OVER).
    fn shed(&mut self, now: Instant) {
        let (requests, age) = PASSED_OVER;
        let is_late =
            |it: &mut Queued| self.next_sequence >= it.after + requests && now > it.arrived + age;
        while self.queue.len() >= STANDING_QUEUE.0
            && let Some(write) =
                self.queue.pop_front_if(|it| is_late(it) && !goes_on(&it.ops, it.pass))
        {
            self.departed += 1;
            _ = write.caller.send(Ok(WriteError::Refused("a shard is overloaded").into()));
        }
    }

    fn take_batch(&mut self, revocations: &Revocations) -> Option<(u64, Vec<Queued>)> {
        let (mut batch, mut ops, mut bytes) = (Vec::new(), 0, 0);
        let is_awaited = self.departed < self.last_awaited;
        let most = if is_awaited { MAX_AWAITED_FLIGHTS } else { MAX_LEADING_FLIGHTS };
        while self.held.is_none() && self.leading < most && ops < self.ration.ops {
            let fits =
                |it: &mut Queued| batch.is_empty() || bytes + it.bytes <= MAX_BYTES_PER_FLIGHT;
            let Some(write) = self.queue.pop_front_if(fits) else { break };
            self.departed += 1;
            // The leader sees only the newest catalog of a batch.
            if revocations.refuses(write.catalog) {
                _ = write.caller.send(Ok(REVOKED.into()));
            } else if !write.caller.is_closed() {
                ops += write.ops.len();
                bytes += write.bytes;
                batch.push(write);
            }
        }
        if batch.is_empty() {
            return None;
        }
        self.leading += 1;
        self.flying += batch.len();
        self.next_sequence += 1;
        self.open_sequences.insert(self.next_sequence);
        Some((self.next_sequence, batch))
    }
}

/// Whether a write is part of something longer: a load, or a transaction that holds locks.
fn goes_on(ops: &[Op], pass: Option<Pass>) -> bool {
    pass.is_some() || ops.first().is_some_and(|op| op.loading)
}

/// One request, from its first call to its last.
struct Delivery {
    outboxes: Arc<Outboxes>,
    shard: ShardId,
    outbox: Arc<Mutex<Outbox>>,
    catalog: u64,
    request: Request,
    passes: BTreeMap<usize, Pass>,
    bytes: usize,
    /// For each write that has no final result yet, its deadline and its caller.
    waiting: Vec<Option<(Instant, oneshot::Sender<Routed>)>>,
    /// The results that are kept until they have settled.
    unsettled: Vec<(oneshot::Sender<Routed>, Written)>,
    started: Instant,
    /// Whether it still counts among the outbox's leading flights.
    leading: bool,
    /// Whether a call may have reached the log.
    exposed: bool,
    /// How many writes the last answer said had met locks.
    locked: usize,
}

impl Delivery {
    fn new(
        outboxes: Arc<Outboxes>,
        shard: ShardId,
        outbox: Arc<Mutex<Outbox>>,
        sequence: u64,
        batch: Vec<Queued>,
    ) -> Self {
        let catalog = batch.iter().map(|write| write.catalog).max().unwrap_or(0);
        let bytes = batch.iter().map(|write| write.bytes).sum();
        let passes = batch.iter().enumerate().filter_map(|(at, it)| Some((at, it.pass?))).collect();
        let split = |write: Queued| (write.ops, Some((write.deadline, write.caller)));
        let (writes, waiting) = batch.into_iter().map(split).unzip();
        let (gateway, issued) = (outboxes.gateway, outboxes.leaders.cluster.newest());
        let id = RequestId { gateway, sequence, issued };
        Self {
            outboxes,
            shard,
            outbox,
            catalog,
            request: Request { id, low_water: 0, last_try: false, writes },
            passes,
            bytes,
            waiting,
            unsettled: Vec::new(),
            started: Instant::now(),
            leading: true,
            exposed: false,
            locked: 0,
        }
    }

    async fn run(mut self) {
        let last_deadline = self.deadlines().max().unwrap_or(self.started);
        let error = timeout_at(last_deadline, self.deliver()).await.unwrap_or(WriteError::Unknown);
        for (_, caller) in self.waiting.iter_mut().filter_map(Option::take) {
            _ = caller.send(Ok(error.clone().into()));
        }
        self.close();
        self.wait_until_settled().await;
        self.wake_callers();
    }

    fn close(&mut self) {
        let mut outbox = self.outbox.lock();
        let was_open = outbox.open_sequences.remove(&self.request.id.sequence);
        assert!(was_open, "a shard may forget a request only once it has ended");
        outbox.flying -= self.waiting.len();
        drop(outbox);
        self.make_way();
    }

    /// This only saves work: whoever needs a write to have settled still makes sure of that.
    async fn wait_until_settled(&self) {
        let Leaders { host, cluster, .. } = &*self.outboxes.leaders;
        if let ([_, .., (_, last)], Some(tick)) = (&self.unsettled[..], host.tick())
            && let Some(Commit::Logged { shard, position }) = last.commit
        {
            let settled =
                async { cluster.keep_pace(cluster.wait_covered(shard, position).await).await };
            _ = timeout(MOST_TICKS_ASLEEP * tick.period, settled).await;
        }
    }

    fn wake_callers(&mut self) {
        self.unsettled.drain(..).for_each(|(caller, written)| _ = caller.send(Ok(written)));
    }

    /// Calls until it is pointless, and returns the error for any write that is left.
    async fn deliver(&mut self) -> WriteError {
        let outboxes = self.outboxes.clone();
        let mut route = Route::new(&outboxes.leaders, self.shard, self.ops(), self.bytes);
        while let Some(first_deadline) = self.deadlines().min() {
            // Early enough for the caller to be told for certain.
            let last_call = self.started + first_deadline.duration_since(self.started) * 4 / 5;
            let outcome = route.call(self.message(last_call, &route)).await;
            // On a busy machine an election can take seconds, though nothing has failed.
            let is_electing = matches!(outcome, Err(Miss::NoLeader)) && route.are_all_up();
            let reason = match outcome {
                Ok(results) => {
                    self.hear(results);
                    continue;
                }
                Err(Miss::Unknown) => {
                    self.exposed = true;
                    continue;
                }
                Err(Miss::OtherClock) => continue,
                Err(_) if self.exposed => continue,
                Err(Miss::Stalled) => {
                    return WriteError::Refused("a shard cannot reach the sequencer");
                }
                Err(Miss::NoLeader) => "a shard has no leader",
                Err(Miss::Busy) => "a shard is overloaded",
            };
            let patience = if is_electing { last_call } else { self.started + MAX_SEARCH };
            if Instant::now() >= last_call.min(patience) {
                return WriteError::Refused(reason);
            }
        }
        WriteError::Unknown
    }

    fn ops(&self) -> usize {
        self.request.writes.iter().map(Vec::len).sum()
    }

    /// Of the writes whose callers still wait.
    fn deadlines(&self) -> impl Iterator<Item = Instant> {
        let listening = self.waiting.iter().flatten().filter(|(_, caller)| !caller.is_closed());
        listening.map(|(deadline, _)| *deadline)
    }

    fn message(&mut self, last_call: Instant, route: &Route) -> Submit {
        let (clock, time) = route.time();
        let left = last_call.saturating_duration_since(Instant::now());
        self.request.last_try |= left.is_zero();
        self.request.low_water = self.outbox.lock().open_sequences.first().copied().unwrap_or(0);
        Submit {
            shard: self.shard,
            catalog: self.catalog,
            request: self.request.clone(),
            locked: self.locked,
            patience: left.min(PATIENCE),
            cutoffs: self.cutoffs(time),
            expires: time + route.validity(),
            clock,
            passes: self.passes.clone(),
            is_repeat: self.exposed,
        }
    }

    /// A little before each deadline, since the leader's idea of the time may lag. A write whose caller has gone is late.
    fn cutoffs(&self, time: ClusterTime) -> Vec<ClusterTime> {
        let now = Instant::now();
        let cutoff = |waiting: &Option<(Instant, oneshot::Sender<_>)>| {
            let (deadline, _) = waiting.as_ref().filter(|(_, caller)| !caller.is_closed())?;
            let margin = (deadline.duration_since(self.started) / 10).min(MAX_CUTOFF_MARGIN);
            Some(time + deadline.checked_duration_since(now + margin)?)
        };
        self.waiting.iter().map(|it| cutoff(it).unwrap_or(ClusterTime(0))).collect()
    }

    fn hear(&mut self, Results { position, results }: Results) {
        self.make_way();
        self.locked = 0;
        let commit = Some(Commit::Logged { shard: self.shard, position });
        for (at, ((waiting, ops), result)) in
            self.waiting.iter_mut().zip(&self.request.writes).zip(results).enumerate()
        {
            let failed = |error| Written { result: Err(error), commit };
            let written = match result {
                Ok(replies) => Written { result: Ok(replies), commit },
                Err(Failure::Error { op, error }) => failed(WriteError::Failed { op, error }),
                Err(Failure::Conflict { op }) => failed(WriteError::Conflict { op }),
                Err(failure @ (Failure::Moved | Failure::Held)) => {
                    let why =
                        if failure == Failure::Held { Returned::Held } else { Returned::Moved };
                    if let Some((_, caller)) = waiting.take() {
                        _ = caller.send(Err(why(ops.clone())));
                    }
                    continue;
                }
                Err(Failure::LockLost) => LOST.into(),
                Err(Failure::Stale) => WriteError::Stale.into(),
                Err(Failure::Locked { .. }) if !self.request.last_try => {
                    self.locked += 1;
                    continue;
                }
                Err(Failure::Refused) => {
                    WriteError::Refused("it reached its shard too late").into()
                }
                Err(Failure::Locked { .. }) => {
                    WriteError::Refused("a transaction kept its rows locked").into()
                }
                Err(Failure::Expired) if self.exposed => WriteError::Unknown.into(),
                Err(Failure::Expired) => WriteError::Refused("this node is far behind").into(),
            };
            let Some((_, caller)) = waiting.take() else { continue };
            match written.result.is_ok() && !goes_on(ops, self.passes.get(&at).copied()) {
                true => self.unsettled.push((caller, written)),
                false => _ = caller.send(Ok(written)),
            }
        }
        if self.locked > 0 {
            self.wake_callers();
        }
        self.exposed = true;
    }

    /// Lets the next batch go.
    fn make_way(&mut self) {
        if std::mem::take(&mut self.leading) {
            let (mut outbox, now) = (self.outbox.lock(), Instant::now());
            outbox.leading -= 1;
            outbox.ration.note(self.ops(), now - self.started);
            outbox.shed(now);
            drop(outbox);
            self.outboxes.launch(self.shard, &self.outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flight_is_bounded_in_bytes_and_a_large_write_goes_alone() {
        let (mut outbox, now, mut listening) = (Outbox::default(), Instant::now(), Vec::new());
        for megabytes in [1, 2, 90, 90, 3, 1, 1] {
            let ((caller, written), bytes) = (oneshot::channel(), megabytes << 20);
            let ops = Vec::new();
            outbox.queue.push_back(Queued {
                ops,
                pass: None,
                bytes,
                catalog: 0,
                arrived: now,
                after: 0,
                deadline: now,
                caller,
            });
            listening.push(written);
        }
        let next = || {
            outbox.leading = 0;
            Some(outbox.take_batch(&Revocations::default())?.1.len())
        };
        assert_eq!(std::iter::from_fn(next).collect::<Vec<_>>(), [2, 1, 1, 2, 1]);
    }
}
