//! How a node keeps its lease: by asking the voters, on a thread and a lane that nothing else uses.
//!
//! In a large cluster the voters could not answer everyone. So most nodes plead through a *deputy*, which
//! asks for all of them at once. A node whose deputy is late asks the voters itself.
//!
//! Invariant: a lease is counted from no later than when any voter of its majority extended it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_host::{Address, Bug, CallError, Gauge, Responder, requests, watch};

use super::length::{self, Delays, FEW_NODES, scaled};
use super::register::{Extend, Extension, Plea};
use super::{LEASE, RENEWAL, aside};
use crate::node::Node;
use crate::relay::CUT_OFF;
use crate::relay::messages::NodeSet;
use crate::slowness::{self, Record};
use crate::stoppage::Stuck;
use crate::{Membership, NodeId};

/// So many neighbouring ids share a deputy. A cluster of no more nodes has none.
pub(super) const BLOCK: u32 = FEW_NODES;
/// A deputy asks once in each renewal. After this long there is still time to do without it.
const DEPUTY_PATIENCE: Duration = Duration::from_millis(130);
/// Several from each node of a block. Whoever is turned away asks the voters.
const MOST_WAITING: usize = 4 * BLOCK as usize;

/// What a majority of the voters made of a plea.
#[derive(Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// How long it had waited at the deputy before they were asked.
    wait: Duration,
    /// The lease's length, if they granted it.
    granted: Option<Duration>,
    present: NodeSet,
    stuck: Vec<Stuck>,
    standard: Option<Record>,
}

requests! {
    Plea("epoch.plea", Lease) -> Verdict;
}

/// A plea, since when it has waited, and whom to answer unless it is this node's own.
type Waiting = (Plea, Duration, Option<Responder<Plea>>);

struct Renewer {
    node: Arc<Node>,
    /// See [`Extension::present`].
    present: watch::Sender<NodeSet>,
    delays: Mutex<Delays>,
    length: Gauge,
}

pub(crate) fn start(node: &Arc<Node>) {
    let (host, (sender, pleas)) = (node.host.clone(), mpsc::channel(MOST_WAITING));
    node.host.on_request(move |_, plea: Plea, responder| {
        _ = sender.try_send((plea, host.boot_clock(), Some(responder)));
    });
    let help = "How long a lease this node asks for. It grows on a large cluster's slow network.";
    let length = node.host.metrics().gauge("tributary_lease_seconds", help);
    let (present, delays) = Default::default();
    let renewer = Arc::new(Renewer { node: node.clone(), present, delays, length });
    node.host.spawn_control(watch_relays(node.clone(), renewer.present.subscribe()));
    node.host.spawn_punctual(renewer.run(pleas));
}

/// The voters are the first to know that a relay has failed. This takes the node's lock, as no renewal may.
async fn watch_relays(node: Arc<Node>, mut present: watch::Receiver<NodeSet>) {
    let mut before = NodeSet::default();
    while present.changed().await.is_ok() {
        let now = present.borrow_and_update().clone();
        node.avoid_failed_parent(&before, &now);
        before = now;
    }
}

pub(super) fn deputy(me: NodeId, membership: &Membership) -> Option<Address> {
    let (live, voters) = (membership.live_nodes(), &membership.sequencer().replicas);
    let block = live[live.partition_point(|it| it.0 / BLOCK < me.0 / BLOCK)..].iter();
    let mut earlier = block.take_while(|it| **it < me);
    let deputy = earlier.find(|it| !voters.contains(it) && !membership.is_slow(**it))?;
    let needs_one = live.len() > BLOCK as usize && !voters.contains(&me);
    membership.address(*deputy).filter(|_| needs_one).cloned()
}

impl Renewer {
    async fn run(self: Arc<Self>, mut pleas: mpsc::Receiver<Waiting>) {
        let (host, mut shunned_until) = (&self.node.host, Instant::now());
        loop {
            let (began, length) = (Instant::now(), self.choose_length());
            let patience = scaled(DEPUTY_PATIENCE, length);
            let deputy = deputy(self.node.id, &self.node.membership.current.load());
            let deputy = deputy.filter(|_| pleas.is_empty());
            if let Some(deputy) = deputy.as_ref().filter(|_| began >= shunned_until) {
                if !self.ask_deputy(deputy, patience).await {
                    shunned_until = Instant::now() + LEASE;
                }
            } else {
                let mut waiting = vec![(self.plea(), host.boot_clock(), None)];
                waiting.extend(std::iter::from_fn(|| pleas.try_recv().ok()));
                // Writes would wait for a lease that began after its holder had died.
                waiting.retain(|(.., caller)| !caller.as_ref().is_some_and(Responder::is_forsaken));
                host.spawn_punctual(self.clone().ask_voters(waiting));
                // A deputy keeps the pace of the shortest lease, which any of its block may have.
                sleep(if deputy.is_some() { scaled(RENEWAL, length) } else { RENEWAL }).await;
            }
            self.node.lease.note_running(began.elapsed().min(patience));
        }
    }

    fn choose_length(&self) -> Duration {
        let (Node { host, lease, membership, .. }, delays) = (&*self.node, *self.delays.lock());
        let wanted = delays.wanted(host.tick().map_or(Duration::ZERO, |tick| tick.period));
        let length = wanted.min(length::longest(&membership.current.load()));
        host.note_round_trip(delays.usual);
        lease.round_trip.set(delays.usual);
        lease.length.set(length);
        self.length.set(length.as_secs_f64());
        length
    }

    fn plea(&self) -> Plea {
        let is_worth_a_wait =
            self.node.lease.is_held() && !self.node.sequencer.replicas.is_hampered();
        let (stands_aside, stuck) =
            (aside::is_wanted(&self.node), self.node.standstills.own.load().to_vec());
        let (node, shown, length) = (self.node.id, self.node.shown(), self.node.lease.length());
        let record = self.node.judge.lock().record();
        let follows_words = self.node.words.have_served(self.node.host.boot_clock(), RENEWAL);
        Plea { node, shown, length, is_worth_a_wait, follows_words, stands_aside, record, stuck }
    }

    /// Returns whether it answered in time. It does so only when it next asks, which sets the pace.
    async fn ask_deputy(&self, deputy: &Address, patience: Duration) -> bool {
        let asked = self.node.host.boot_clock();
        let call = self.node.host.call(deputy, self.plea(), patience);
        let verdict = call.await;
        if verdict.as_ref().is_err_and(|error| *error == CallError::TimedOut) {
            self.delays.lock().note(patience - RENEWAL);
        }
        verdict.map(|verdict| self.take(verdict, asked)).is_ok()
    }

    fn take(&self, Verdict { wait, granted, present, stuck, standard }: Verdict, asked: Duration) {
        self.node.standstills.hear(stuck);
        standard.into_iter().for_each(|standard| slowness::hear(&self.node, standard));
        self.delays.lock().note(self.node.host.boot_clock().saturating_sub(asked + wait));
        if let Some(length) = granted {
            self.node.lease.extend(asked + wait, length);
        }
        if *self.present.borrow() != present {
            self.node.lease.present.store(Arc::new(present.clone()));
            self.present.send_replace(present);
        }
    }

    /// Answers each plea as soon as a majority agrees on it, so that none waits for a voter that is paused.
    async fn ask_voters(self: Arc<Self>, mut waiting: Vec<Waiting>) {
        let Node { host, sequencer, membership, .. } = &*self.node;
        let (asked, membership) = (host.boot_clock(), membership.current.load_full());
        let pleas = Vec::from_iter(waiting.iter().map(|(plea, ..)| plea.clone()));
        let voters =
            membership.sequencer().replicas.iter().filter_map(|it| membership.address(*it));
        let ask = |voter: &Address| match voter == host.address() {
            // A call to this node would wait for a worker.
            true => std::future::ready(Ok(sequencer.extend_leases(&pleas))).left_future(),
            false => host.call(voter, Extend(pleas.clone()), CUT_OFF).right_future(),
        };
        let (mut calls, mut answers) = (FuturesUnordered::from_iter(voters.map(ask)), Vec::new());
        while !waiting.is_empty()
            && let Some(answer) = calls.next().await
        {
            answers.extend(answer.ok().flatten());
            let outcome = |plea: &Plea| self.outcome(plea.node, &answers);
            for (plea, since, caller) in waiting.extract_if(.., |it| outcome(&it.0).is_some()) {
                let mut present = NodeSet::default();
                answers.iter().for_each(|answer| present.merge(&answer.present));
                let length = answers.iter().map(|it| it.longest).fold(plea.length, Duration::min);
                let granted = (outcome(&plea) == Some(true)).then_some(length);
                let (wait, stuck) = (asked - since, answers[0].stuck.clone());
                let verdict =
                    Verdict { wait, granted, present, stuck, standard: answers[0].standard };
                match caller {
                    Some(caller) => caller.reply(verdict),
                    None => self.take(verdict, since),
                }
            }
        }
    }

    /// Whether a majority has granted a node's plea or refused it, if either. They say whose majority.
    fn outcome(&self, node: NodeId, answers: &[Extension]) -> Option<bool> {
        let word = |answer: &Extension| answer.granted.contains(node);
        let is_majority = |one: &&Extension| {
            let alike =
                answers.iter().filter(|it| it.voters == one.voters && word(it) == word(one));
            2 * alike.count() > one.voters.len() || self.node.host.has_bug(Bug::LeaseFromMinority)
        };
        answers.iter().find(is_majority).map(word)
    }
}
