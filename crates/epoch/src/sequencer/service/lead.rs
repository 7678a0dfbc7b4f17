//! The leader's loop: it proposes commands, and publishes their frames and answers.
//!
//! Invariant: they are published in the order in which they were proposed.

use futures::FutureExt;
use futures::stream::{FuturesOrdered, StreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};
use tributary_host::{Address, Responder};
use tributary_replica::Group;

use super::{Ask, Reply, Sequencer, SequencerMachine};
use crate::sequencer::command::{Applied, Command, Request};
use crate::{NodeId, waits};

/// Nodes that join together copy the state down a tree this wide, and not all from the sequencer.
const COPIES_BY_EACH: u32 = 8;

impl Sequencer {
    /// Epochs are self-clocked: the next starts when there is [room](crate::sequencer::flights) and something to say.
    pub(super) async fn lead(&self, group: &Group<SequencerMachine>, term: u64) {
        let (mut is_root, pulse_term) = (false, self.ledger.lock().state().epoch.pulse_term(term));
        let [queueing, committing] =
            ["queueing", "committing"].map(|name| waits::leg(self.host.metrics(), name));
        // Whether the last look found nothing to say, and until when a failure keeps it from saying anything.
        let (mut flights, mut is_idle, mut paused_until) =
            (FuturesOrdered::new(), false, Instant::now());
        loop {
            let times = self.with_leader(|leader, _| {
                (leader.flights.has_room(), leader.next_epoch(), leader.next_review())
            });
            let Some((has_room, next_epoch, next_review)) = times else { return };
            let turn = async {
                if is_idle {
                    _ = timeout_at(next_review, self.wake.notified()).await;
                    is_idle = false;
                }
                if Instant::now() < next_epoch.max(paused_until) {
                    sleep_until(next_epoch.max(paused_until)).await;
                }
            };
            let landed = tokio::select! {
                biased;
                Some(landed) = flights.next() => Some(landed),
                () = turn, if has_room => None,
            };
            if let Some((outcome, (command, callers, began))) = landed {
                self.with_leader(|leader, _| leader.flights.land());
                match outcome {
                    Ok(applied) => {
                        committing.observe(Instant::now() - began);
                        self.publish(applied, &command, callers, pulse_term);
                    }
                    Err(_) => paused_until = next_review,
                }
                is_idle = false;
                continue;
            }
            let now = Instant::now();
            let step = self.with_leader(|leader, ledger| {
                let (reviewing, state) = (now >= leader.next_review() || !is_root, ledger.state());
                let command = leader.command(ledger, now);
                if let Some(since) = leader.reported.take().filter(|_| command.is_some()) {
                    queueing.observe(now - since);
                }
                let news =
                    || (leader.clock(now), leader.everywhere(state), leader.flights.landed(state));
                (command, reviewing.then(news))
            });
            let Some((command, news)) = step else { return };
            if let Some(((clock, everywhere, newest), node)) = news.zip(self.node()) {
                node.lead((pulse_term, newest), clock, everywhere, group.status().voters);
                is_root = true;
            }
            is_idle = command.is_none();
            if let Some((command, callers)) = command {
                let outcome = group.propose_in_term(term, &command);
                flights.push_back(outcome.map(move |outcome| (outcome, (command, callers, now))));
            }
        }
    }

    fn publish(
        &self,
        applied: Applied,
        command: &Command,
        callers: Vec<Option<Responder<Ask>>>,
        term: u64,
    ) {
        if let Some(frame) = applied.frame {
            for member in frame.admitted() {
                self.with_leader(|leader, _| leader.note_joined(member, Instant::now()));
            }
            if let Some(node) = self.node() {
                node.publish(frame);
            }
        }
        let answered = callers.into_iter().zip(applied.answers).zip(&command.requests);
        let epoch = self.ledger.lock().state().epoch;
        let is_doubtful = self.ledger.lock().doubt().since().is_some();
        let holds_writes = is_doubtful && self.ledger.lock().holds_writes();
        for ((caller, answer), request) in answered {
            let Some(caller) = caller else { continue };
            let (leader, donor) = (self.host.address().clone(), self.donor(request));
            let (now, basis) = (command.now, None);
            caller.reply(Some(Reply {
                answer,
                leader,
                term,
                now,
                donor,
                epoch,
                basis,
                is_doubtful,
                holds_writes,
                ticket: None,
            }));
        }
    }

    /// The state grows with the cluster, and all of a new cluster's nodes want it at once. So most
    /// get it from one with a lower id, and none hands out more than a few dozen copies.
    fn donor(&self, request: &Request) -> Option<Address> {
        let address = request.joiner()?;
        let membership = self.ledger.lock().state().membership.clone();
        let donor = NodeId(membership.node_at(address)?.id.0 / COPIES_BY_EACH);
        let is_fit = donor.0 >= COPIES_BY_EACH && membership.is_live(donor);
        membership.address(donor).filter(|_| is_fit).cloned()
    }
}
