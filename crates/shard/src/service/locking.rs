//! Drives a leader's [`Landlord`]: gives it calls and the time, and sends its replies.
//!
//! Invariant: the locks of all the shards that a node leads are counted together, and bounded.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_epoch::{NodeId, Position, TransactionId};
use tributary_host::{Bug, CallError, Metrics, Responder};
use tributary_schema::Catalog;

use super::Context;
use super::rewrites::Rewrites;
use crate::locks::wire::{Exchange, LEASE, Pass, Rank, Reign, Step};
use crate::locks::{Inheritance, Input, Landlord, Outlook, Output, Reopenings};
use crate::messages::{Declined, RollCall};
use crate::{Bar, Command, Disturbance, Op, TenancyId, Verb};

/// On one node, in about 400 MB. More are refused, except for those that are claimed.
const MAX_LOCKS: usize = 2_000_000;

pub(super) type LockCall = (Exchange, Responder<Exchange>);

/// The count for a whole node, which starts at zero.
pub(super) fn count_locks(metrics: &Metrics) -> Arc<AtomicUsize> {
    let count = Arc::<AtomicUsize>::default();
    let (shown, help) =
        (count.clone(), "Locks held or awaited at the shards that this node leads.");
    metrics.gauge_fn("tributary_locks", help, move || shown.load(Relaxed) as f64);
    count
}

pub(super) struct Locking<'a> {
    context: &'a Context,
    landlord: Landlord<Responder<Exchange>>,
    term: u64,
    reopenings: &'a mut Reopenings,
    /// Its part of the node's count.
    counted: usize,
    /// What roll calls have found since the last tick.
    disowned: Arc<Mutex<Vec<TenancyId>>>,
    /// When the driver last looked at the clock.
    now: Instant,
}

impl<'a> Locking<'a> {
    pub fn new(context: &'a Context, term: u64, reopenings: &'a mut Reopenings) -> Self {
        let (status, now) = (context.reader.status(), Instant::now());
        let mut register = (*status.register).clone();
        if context.host.has_bug(Bug::ClaimsNotAwaited) {
            register.values_mut().for_each(|registration| registration.spaces.clear());
        }
        let found = Inheritance { register, visible: status.visible, last: status.extent.last };
        let landlord = Landlord::new(now, Reign { term, random: context.host.random() }, found);
        Self { context, landlord, term, reopenings, counted: 0, disowned: Arc::default(), now }
    }

    /// Whenever the membership may have changed.
    pub fn look_for_announcement(&mut self) {
        let (epoch, membership) = self.context.cluster.steering().dated_membership();
        if membership
            .shard(self.context.shard.id)
            .is_some_and(|it| it.replication.term >= self.term)
        {
            self.reopenings.announce(epoch);
        }
    }

    pub fn on_call(&mut self, (mut exchange, caller): LockCall) {
        if self.context.host.has_bug(Bug::RanksNotClaimed) {
            for step in &mut exchange.steps {
                if let Step::Claim { rank, .. } = step {
                    *rank = Rank(0);
                }
            }
        }
        for step in &exchange.steps {
            if let Step::Claimed(reopened) = step {
                reopened.iter().for_each(|(table, seen)| self.reopenings.note(*table, *seen));
            }
        }
        let room = MAX_LOCKS.saturating_sub(self.node_count().load(Relaxed));
        self.now = Instant::now();
        // The reply to a split may have failed, although the split was made.
        self.tell(Input::Shrunk(self.context.reader.status().extent.last));
        self.tell(Input::Call { exchange, room, caller });
        self.count(self.landlord.len());
    }

    /// For all but calls and ticks, whose exact time is of no consequence.
    pub fn tell(&mut self, input: Input<Responder<Exchange>>) {
        self.landlord.step(self.now, input);
        for (table, seen) in self.landlord.take_reopened() {
            self.reopenings.note(table, seen.max(self.context.cluster.newest()));
        }
    }

    /// See [`Landlord::screen`]. While a split is in the log, a holder's write might land after it, where
    /// the child would not know to wait for it.
    pub fn screen(
        &mut self,
        (ops, pass): (&[Op], Option<Pass>),
        catalog: &Catalog,
        (is_splitting, prepare): (bool, Option<TransactionId>),
        will_run: impl FnOnce() -> bool,
    ) -> Result<bool, Bar> {
        let is_overtaken =
            |op: &Op| op.drawn_at().is_some_and(|it| it < self.reopenings.of(op.table));
        if is_splitting && pass.is_some() || ops.iter().any(is_overtaken) {
            return Err(Bar::Held);
        }
        let swaps: Vec<_>;
        let ops = match self.context.host.has_bug(Bug::OnlySwapsScreened) {
            true => {
                swaps = ops
                    .iter()
                    .filter(|op| matches!(op.verb, Verb::Swap { new: Some(_), .. }))
                    .cloned()
                    .collect();
                &swaps
            }
            false => ops,
        };
        match self.landlord.screen((ops, pass), catalog, prepare, will_run) {
            Err(Bar::Lost) if self.context.host.has_bug(Bug::LostLockCommits) => Ok(false),
            verdict => verdict,
        }
    }

    pub fn next_tick(&self) -> Option<Instant> {
        self.landlord.next_tick()
    }

    /// Does what has become possible. `resolving` are the prepares whose outcomes are known. A command
    /// that it returns must be the next proposal, and be followed by [`Input::Logged`].
    pub fn follow_up(
        &mut self,
        resolving: &BTreeSet<Position>,
        rewrites: &Rewrites,
    ) -> Option<Command> {
        self.count(self.landlord.len());
        let due = self.landlord.next_tick()?;
        self.now = Instant::now();
        if self.now >= due {
            let disowned = std::mem::take(&mut *self.disowned.lock());
            disowned.into_iter().for_each(|tenancy| self.tell(Input::Disowned(tenancy)));
            let membership = self.context.cluster.membership().clone();
            self.tell(Input::Tick { is_down: &|node| !membership.is_live(node) });
        }
        let status = self.context.reader.status();
        let outlook = Outlook {
            any_undecided: &|test| {
                status.pending.iter().any(|(at, it)| test((*at, it)) && !resolving.contains(at))
            },
            last_deletion: &|row, by| match (row.as_table(), by) {
                (Some(table), Disturbance::Move) => Some((Position(0), self.reopenings.of(table))),
                _ => rewrites.last_deletion(row, by),
            },
        };
        let mut command = None;
        for output in self.landlord.take_outputs(&outlook) {
            match output {
                Output::Reply(caller, heard) => caller.reply(Ok(heard)),
                Output::Busy(caller) => caller.reply(Err(Declined::Busy)),
                Output::Outdated(caller) => caller.reply(Err(Declined::NotLeader(None))),
                Output::Ask(node, tenancy) => self.call_roll(node, tenancy),
                Output::Log(changes) => command = Some(Command::Register(changes)),
            }
        }
        command
    }

    fn call_roll(&self, node: NodeId, tenancy: TenancyId) {
        let Context { host, cluster, .. } = self.context;
        let Some(address) = cluster.membership().address(node).cloned() else { return };
        let (call, disowned) =
            (host.call(&address, RollCall(tenancy), LEASE), self.disowned.clone());
        host.spawn(async move {
            // A node that runs behind a link which refuses calls has long called by another way.
            if matches!(call.await, Ok(false) | Err(CallError::NotDelivered)) {
                disowned.lock().push(tenancy);
            }
        });
    }

    fn node_count(&self) -> &AtomicUsize {
        &self.context.fetcher.service.locks
    }

    fn count(&mut self, locks: usize) {
        let before = std::mem::replace(&mut self.counted, locks);
        if before != locks {
            self.node_count().fetch_add(locks.wrapping_sub(before), Relaxed);
        }
    }
}

impl Drop for Locking<'_> {
    fn drop(&mut self) {
        self.count(0);
    }
}
