//! How a node asks the voters what has settled. All who wait here share one question.
//!
//! It asks only the majority that was last the quickest, and the others if that is late. In a large cluster its
//! [deputy](super::renewal) asks for it. One that cannot reach a majority has any voter ask.
//! The voters know of an epoch once it is ready, so the node may have to wait for its [time](crate::schedule).
//!
//! Invariant: a majority of the voters know of every epoch that any node takes to have settled. So an answer has
//! settled, and is no earlier than anything that was shown or acknowledged before its caller began to wait.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tributary_host::{Address, Bug, Responder, requests};

use super::register::{Ground, Ready, Settled};
use super::{LEASE, at_least, renewal};
use crate::Epoch;
use crate::node::Node;
use crate::relay::{CUT_OFF, HEARTBEAT};

/// In a larger cluster, the voters could not answer every node once in each round trip.
const MOST_ASKERS: usize = 64;
/// A node asks no more often than this on average, however near the voters are.
const LEAST_SPACING: Duration = Duration::from_millis(1);
/// Nor do all of them together, so that no voter gets over 4,000 questions a second.
const COMMON_SPACING: Duration = Duration::from_micros(250);
/// So many questions may come sooner, so that reads do not wait longer while one lease runs out.
const BURST: u32 = 64;
/// A question counts so many times if a deputy should have asked it.
const UNSHARED: u32 = 8;
/// An answer is late once it has taken this much longer than twice the usual.
const JITTER: Duration = Duration::from_millis(2);

/// Has another node ask the voters.
#[derive(Serialize, Deserialize)]
struct Canvass;

requests! {
    Canvass("epoch.canvass", Lease) -> Epoch;
}

struct Canvasser {
    node: Arc<Node>,
    /// The voters of the last majority.
    quickest: Vec<Address>,
    /// How long the last question took, answered or not.
    took: Duration,
    /// Until then it does without its deputy.
    shunned_until: Instant,
}

pub(crate) fn start(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, Canvass, responder: Responder<_>| {
        let node = this.clone();
        this.host.spawn_punctual(async move {
            if node.host.has_bug(Bug::DeputyAnswersFromMemory) {
                return responder.reply(Epoch(node.lease.ground.load(Relaxed)));
            }
            if let Ok(Ok(ground)) = timeout(node.lease.length(), node.lease.questions.next()).await
            {
                responder.reply(ground);
            }
        });
    });
    let this = Canvasser {
        node: node.clone(),
        quickest: Vec::new(),
        took: Duration::ZERO,
        shunned_until: Instant::now(),
    };
    node.host.spawn_punctual(this.run());
}

/// For a node whose links to most of the voters are broken.
async fn ask_through(node: &Node, voters: &[Address]) -> Option<Epoch> {
    sleep(node.lease.length() / 2).await;
    let others = voters.iter().filter(|it| *it != node.host.address());
    let calls = others.map(|voter| node.host.call(voter, Canvass, node.lease.length()));
    FuturesUnordered::from_iter(calls).filter_map(|it| std::future::ready(it.ok())).next().await
}

impl Canvasser {
    async fn run(mut self) {
        // When the questions so far would end, had each taken a whole spacing.
        let (node, mut callers, mut booked_until) = (self.node.clone(), Vec::new(), Instant::now());
        loop {
            node.lease.questions.gather(&mut callers, || false).await;
            // The wait would hide this bug.
            let planted = || node.host.has_bug(Bug::LeaseNeverRunsOut).then(|| node.shown());
            let began = Instant::now();
            let ground = self.find().await.or_else(planted);
            self.took = began.elapsed();
            let Some(ground) = ground else {
                sleep(HEARTBEAT / 5).await;
                continue;
            };
            node.lease.ground.fetch_max(ground.0, Relaxed);
            callers.drain(..).for_each(|caller| _ = caller.send(ground));
            node.waits.questions.observe(self.took);
            let (spacing, count) =
                (self.spacing(), if began < self.shunned_until { UNSHARED } else { 1 });
            booked_until = booked_until.max(began) + count * spacing;
            if booked_until > Instant::now() + BURST * spacing {
                sleep_until(booked_until - BURST * spacing).await;
            }
        }
    }

    fn spacing(&self) -> Duration {
        let membership = self.node.membership.current.load();
        let askers = match membership.live_nodes().len() {
            nodes @ ..=MOST_ASKERS => nodes,
            nodes => nodes / renewal::BLOCK as usize + membership.sequencer().replicas.len(),
        };
        LEAST_SPACING.max(COMMON_SPACING * askers as u32)
    }

    fn patience(&self) -> Duration {
        JITTER + 2 * self.node.lease.round_trip.get()
    }

    async fn find(&mut self) -> Option<Epoch> {
        let (node, membership) = (self.node.clone(), self.node.membership.current.load_full());
        let is_wanted =
            membership.live_nodes().len() > MOST_ASKERS && Instant::now() >= self.shunned_until;
        if let Some(deputy) = is_wanted.then(|| renewal::deputy(node.id, &membership)).flatten() {
            // The deputy may first have to end a question of its own.
            match node.host.call(&deputy, Canvass, 3 * self.patience()).await {
                Ok(ground) => return Some(ground),
                Err(_) => self.shunned_until = Instant::now() + LEASE,
            }
        }
        let seats = membership.sequencer().replicas.iter();
        let voters = Vec::from_iter(seats.filter_map(|it| membership.address(*it)).cloned());
        tokio::select! {
            biased;
            ground = self.ask_voters(&voters) => ground,
            Some(ground) = ask_through(&node, &voters) => Some(ground),
        }
    }

    async fn ask_voters(&mut self, voters: &[Address]) -> Option<Epoch> {
        let mut answers = Vec::new();
        // It tells them only what one of them has said. This node may be of an abandoned history, and not know yet.
        let (least, Ready { epoch: most, left }) =
            self.tell(voters, Epoch(0), &mut answers).await?;
        if !left.is_zero() && !self.node.host.has_bug(Bug::GroundIgnoresSchedule) {
            _ = timeout(at_least(left), self.node.settled.reach(most)).await;
        }
        let is_known = most <= least.max(self.node.settled.get());
        // The root may have got no further than one voter, whom the next read does not ask.
        if !is_known && !self.node.host.has_bug(Bug::GroundNotWrittenBack) {
            answers.retain(|(_, it)| it.ready.epoch >= most);
            self.tell(voters, most, &mut answers).await?;
        }
        self.quickest = answers.into_iter().map(|(voter, _)| voter).collect();
        Some(most)
    }

    /// This node comes first, and then the last majority. Among the rest each node has its own order.
    fn in_turn<'a>(&self, voters: &'a [Address]) -> Vec<&'a Address> {
        let mut order = Vec::from_iter(voters);
        order.rotate_left(self.node.id.0 as usize % voters.len().max(1));
        order.sort_by_key(|it| (*it != self.node.host.address(), !self.quickest.contains(it)));
        order
    }

    /// Adds to the `answers` until they make a majority. Returns the least and the most that those know to be ready.
    async fn tell(
        &self,
        voters: &[Address],
        settled: Epoch,
        answers: &mut Vec<(Address, Ground)>,
    ) -> Option<(Epoch, Ready)> {
        let Node { host, sequencer, lease, .. } = &*self.node;
        let timeout = (2 * lease.length().max(self.took)).min(CUT_OFF);
        let tell = |voter: &Address| {
            let answer = match voter == host.address() {
                // A call to this node would wait for a worker.
                true => std::future::ready(Ok(sequencer.note_settled(settled))).left_future(),
                false => host.call(voter, Settled(settled), timeout).right_future(),
            };
            let voter = voter.clone();
            answer.map(|answer| Some((voter, answer.ok()??)))
        };
        let (mut order, late) = (self.in_turn(voters), sleep(self.patience()));
        order.retain(|voter| answers.iter().all(|(it, _)| it != *voter));
        let mut unasked = order.into_iter();
        let first = unasked.by_ref().take((voters.len() / 2 + 1).saturating_sub(answers.len()));
        let mut calls = FuturesUnordered::from_iter(first.map(tell));
        tokio::pin!(late);
        loop {
            let answer = tokio::select! {
                biased;
                answer = calls.next() => answer,
                () = &mut late, if unasked.len() > 0 => Some(None),
            };
            match answer {
                Some(Some(answer)) => answers.push(answer),
                None if unasked.len() == 0 => return None,
                _ => calls.extend(unasked.by_ref().map(tell)),
            }
            if let Some(range) = self.count(answers) {
                return Some(range);
            }
        }
    }

    /// The least and the most of a majority, if the last answer completes one. The voters say whose majority.
    fn count(&self, answers: &[(Address, Ground)]) -> Option<(Epoch, Ready)> {
        let (_, Ground { voters, .. }) = answers.last()?;
        let alike = answers.iter().filter(|(_, it)| it.voters == *voters);
        let epochs = alike.map(|(_, it)| it.ready);
        let is_enough = 2 * epochs.clone().count() > voters.len()
            || self.node.host.has_bug(Bug::GroundFromMinority);
        let most = epochs.clone().max_by_key(|it| (it.epoch, Reverse(it.left)));
        epochs.map(|it| it.epoch).min().zip(most).filter(|_| is_enough)
    }
}
