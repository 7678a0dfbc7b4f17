//! Finding a shard's leader.
//!
//! A leader that is paused or cut off says nothing, so a call does not just wait for its timeout:
//! it is abandoned as soon as this node hears of another leader. If only the link from here is
//! broken, there will be no other, so the next call goes by way of a third node. A call that has
//! been lost in a cut is repeated when that ends, since others may be waiting for its writer's locks.
//!
//! Invariant: a leader takes a write only if it comes within the lease under which it was sent, or in prompt
//! reply to that leader. So what the network still holds of a dead node cannot land on its clients' later writes.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::{Cluster, ClusterTime, NodeId, NodeState, ShardId};
use tributary_host::{Address, CallError, Host};

use super::{Health, ReadClass, WriteError};
use crate::messages::{Clock, Declined, ForLeader, Read, Relayed};
use crate::service::Service;

/// Doubles whenever it passes, so that a leader that is only slow is not buried in repeats.
const FIRST_TIMEOUT: Duration = Duration::from_millis(400);
/// Past a statement's default timeout, so only bulk work gets this far.
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// What one op may add to the time that a shard takes.
const TIME_PER_OP: Duration = Duration::from_micros(50);
/// What one byte may add: it travels to the leader and on to each follower, and all of them save it.
const TIME_PER_BYTE: Duration = Duration::from_nanos(80);
/// The most between calls that fail, and the time between looks at who leads.
const PAUSE: Duration = Duration::from_millis(20);
/// The probe is answered from memory, so missing this means that the link is at fault.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

/// A reply is prompt within twice the last round trip, and this long.
const PROMPT: Duration = Duration::from_millis(50);

/// How much longer than a trifle so many ops and bytes may take.
pub(super) fn time_for(ops: usize, bytes: usize) -> Duration {
    let times =
        |time: Duration, count: usize| time.saturating_mul(count.try_into().unwrap_or(u32::MAX));
    times(TIME_PER_OP, ops) + times(TIME_PER_BYTE, bytes)
}

/// Why a call brought no result.
pub(super) enum Miss {
    /// The call had no effect.
    NoLeader,
    /// The call had no effect.
    Busy,
    /// The call had no effect, and another soon would have none.
    Stalled,
    /// The call had no effect, and the next has to go by the route's new [time](Route::time).
    OtherClock,
    /// The call may have had its effect, or may yet.
    Unknown,
}

/// What it takes to find any shard's leader and call it.
pub(super) struct Leaders {
    pub host: Host,
    pub cluster: Cluster,
    /// A replica here knows its leader before the membership does.
    pub service: Arc<Service>,
    pub health: Arc<Health>,
}

impl Leaders {
    /// Refuses a write that could not be acknowledged, before it can have any effect.
    pub fn check_reachable(&self, shard: ShardId) -> Result<(), WriteError> {
        if self.cluster.is_cut_off() {
            Err(WriteError::Refused("this node cannot reach the sequencer"))
        } else if self.cluster.is_stopped(shard) {
            Err(WriteError::Refused(
                "most of a shard's replicas are down, or wait for one that is; `tributary status` names the way out",
            ))
        } else {
            Ok(())
        }
    }

    /// Whether this node does not hear the sequencer, or is not heard: it is then called down, or
    /// cannot fetch the frame that says so.
    fn is_out_of_touch(&self) -> bool {
        let cluster = &self.cluster;
        cluster.is_cut_off()
            || !cluster.membership().is_live(cluster.node_id())
            || cluster.steering().is_behind()
    }
}

/// The calls for one write or prepare.
pub(super) struct Route<'a> {
    leaders: &'a Leaders,
    shard: ShardId,
    /// Who this node last took for the leader.
    believed: Option<Address>,
    /// Whom to call next, unless there is news.
    hint: Option<Address>,
    /// Calls that have failed in a row.
    misses: usize,
    timeout: Duration,
    first_timeout: Duration,
    /// Whether a call has been given up for the end of a cut. That is done once, since a large one can
    /// itself keep probes from being answered.
    has_seen_a_cut: bool,
    /// What a leader said of its own clock, and when that arrived.
    reading: Option<(Clock, ClusterTime, Instant)>,
    /// What the size of a call adds to its way.
    carriage: Duration,
    /// If the leader has just told its time: how long that call took.
    round_trip: Option<Duration>,
}

impl<'a> Route<'a> {
    pub fn new(leaders: &'a Leaders, shard: ShardId, ops: usize, bytes: usize) -> Self {
        let carriage = time_for(ops, bytes);
        let timeout = FIRST_TIMEOUT + carriage + 2 * leaders.cluster.leeway();
        Self {
            leaders,
            shard,
            believed: None,
            hint: None,
            misses: 0,
            timeout,
            first_timeout: timeout,
            has_seen_a_cut: false,
            reading: None,
            carriage,
            round_trip: None,
        }
    }

    /// The clock for the next call's cutoffs, and the earliest that it can be on that.
    pub fn time(&self) -> (Clock, ClusterTime) {
        if let Some((clock, time, heard)) = self.reading {
            return (clock, time + heard.elapsed());
        }
        let (term, time) = self.leaders.cluster.steady_now();
        (Clock::Sequencer(term), time)
    }

    /// For how long from now the leader may take the next call.
    pub fn validity(&self) -> Duration {
        let as_reply = self.round_trip.map_or(Duration::ZERO, |time| 2 * time + PROMPT);
        self.leaders.cluster.lease_left().max(as_reply) + self.carriage
    }

    /// Makes one call, at the likeliest node.
    pub async fn call<R: ForLeader>(&mut self, request: R) -> Result<R::Success, Miss> {
        self.round_trip = None;
        let began = Instant::now();
        let target = self.next_target().await.ok_or(Miss::NoLeader)?;
        let is_direct = || !self.leaders.health.needs_detour(&target);
        let was_direct = is_direct();
        let may_be_cut = self.timeout > self.first_timeout && !self.has_seen_a_cut;
        let response = tokio::select! {
            biased;
            response = self.send(&target, request) => response,
            () = self.deposed(&target) => Err(CallError::Lost),
            () = async { Box::pin(self.end_of_cut(&target)).await }, if may_be_cut => {
                self.has_seen_a_cut = true;
                self.leaders.health.set_detour(&target, false);
                self.hint = Some(target);
                return Err(Miss::Unknown);
            }
        };
        self.misses += 1;
        Err(match response {
            Ok(Ok(result)) => {
                (self.hint, self.misses) = (Some(target), 0);
                return Ok(result);
            }
            Ok(Err(Declined::NotLeader(hint))) => {
                self.hint = hint;
                Miss::NoLeader
            }
            Ok(Err(Declined::Busy)) => {
                self.hint = Some(target);
                Miss::Busy
            }
            Ok(Err(Declined::Stalled)) => Miss::Stalled,
            Ok(Err(Declined::OtherClock(clock, time))) => {
                (self.hint, self.misses) = (Some(target), 0);
                self.reading = Some((clock, time, Instant::now()));
                self.round_trip = Some(began.elapsed());
                Miss::OtherClock
            }
            Err(CallError::NotDelivered) => Miss::NoLeader,
            Err(CallError::Lost) => Miss::Unknown,
            // That explains the silence. A longer timeout would only be waited out after the cut.
            Err(CallError::TimedOut) if self.leaders.is_out_of_touch() => {
                self.timeout = self.first_timeout;
                Miss::Unknown
            }
            Err(CallError::TimedOut) => {
                self.timeout = self.timeout.max(MAX_TIMEOUT.min(2 * self.timeout));
                // A leader that answered the probe has only queued the call. Another replica might
                // be paused, and no news would end the wait for that.
                let is_there = was_direct && is_direct() && self.believed.as_ref() == Some(&target);
                self.hint = is_there.then_some(target);
                Miss::Unknown
            }
        })
    }

    /// Goes by way of another replica if the direct way has lately failed, until that fails too.
    async fn send<R: ForLeader>(&self, to: &Address, request: R) -> Result<R::Response, CallError> {
        let Leaders { host, health, .. } = self.leaders;
        let is_third = |node: &Address| node != host.address() && !health.needs_detour(node);
        let detour = to != host.address() && health.needs_detour(to);
        let via = detour.then(|| self.live_replicas().into_iter().find(is_third)).flatten();
        let timeout = self.timeout;
        let response = match &via {
            Some(via) => {
                host.call(via, Relayed { to: to.clone(), timeout, request }, timeout).await
            }
            None => host.call(to, request, timeout).await,
        };
        let failure = response.as_ref().err().copied();
        match (failure, via) {
            (Some(CallError::NotDelivered), None) => health.set_detour(to, true),
            (Some(CallError::TimedOut), None) => {
                // It may only have been slow, or have queued the call on a lock.
                health.set_detour(to, !self.answers_a_probe(to).await);
            }
            (Some(_), Some(_)) => health.set_detour(to, false),
            _ => {}
        }
        response
    }

    async fn answers_a_probe(&self, node: &Address) -> bool {
        let Leaders { host, health, .. } = self.leaders;
        let probe = Read { class: ReadClass::Maintenance, questions: Vec::new() };
        host.call(node, probe, PROBE_TIMEOUT.max(health.patience())).await.is_ok()
    }

    /// Ends if `target` cannot be reached now, as soon as it can.
    async fn end_of_cut(&self, target: &Address) {
        if self.answers_a_probe(target).await {
            return std::future::pending().await;
        }
        while !self.answers_a_probe(target).await {
            sleep(PAUSE).await;
        }
    }

    async fn next_target(&mut self) -> Option<Address> {
        if self.misses > 1 && self.news().is_none() {
            // A hand-over is done in a few milliseconds.
            sleep(PAUSE.min(Duration::from_millis(self.misses as u64))).await;
        }
        if let Some(leader) = self.news() {
            self.believed = Some(leader.clone());
            self.hint = None;
            return Some(leader);
        }
        let target = self.hint.take().or_else(|| self.any_replica());
        self.misses += usize::from(target.is_none());
        target
    }

    /// The leader, if this node has changed its mind about that.
    fn news(&self) -> Option<Address> {
        let leader = self.leaders.service.leader(self.shard).or_else(|| {
            let membership = self.leaders.cluster.membership();
            membership.address(membership.shard(self.shard)?.replication.leader?).cloned()
        });
        leader.filter(|leader| self.believed.as_ref() != Some(leader))
    }

    /// Each live replica in turn, but for the supposed leader. They will say if it still leads.
    fn any_replica(&self) -> Option<Address> {
        let mut others = self.live_replicas();
        others.retain(|other| self.believed.as_ref() != Some(other));
        let turn = self.misses.checked_rem(others.len());
        turn.map(|turn| others.swap_remove(turn)).or_else(|| self.believed.clone())
    }

    /// Whether all of the shard's replicas are up, as far as a node that is in touch knows.
    pub fn are_all_up(&self) -> bool {
        let (cluster, membership) = (&self.leaders.cluster, self.leaders.cluster.membership());
        let is_up = |id: &NodeId| membership.node(*id).is_some_and(|it| it.state == NodeState::Up);
        let shard = membership.shard(self.shard).filter(|_| !cluster.is_cut_off());
        shard.is_some_and(|shard| shard.replication.replicas.iter().all(is_up))
    }

    fn live_replicas(&self) -> Vec<Address> {
        let membership = self.leaders.cluster.membership();
        let replicas =
            membership.shard(self.shard).into_iter().flat_map(|it| &it.replication.replicas);
        let live = replicas.filter(|node| membership.is_live(**node));
        live.filter_map(|node| membership.address(*node)).cloned().collect()
    }

    /// Ends once there is news of a leader other than `target`.
    async fn deposed(&self, target: &Address) {
        loop {
            sleep(PAUSE).await;
            if self.news().is_some_and(|leader| leader != *target) {
                return;
            }
        }
    }
}
