//! The sequencer as the replicas' notary (`replica/src/notary.rs`): a withdrawal is an event in a frame.
//!
//! Invariant: a pledge stands only if this node has seen every frame since it was given, through one
//! that was the newest after the question came, of a sequencer that is sure to have lost none.

use std::collections::BTreeMap;

use tributary_replica::Errand;

use crate::sequencer::command::{Answer, Request};
use crate::steering::Steering;
use crate::{Epoch, Event, Frame, NodeId};

/// When each node last withdrew.
pub(crate) struct Withdrawals {
    /// Any may have, up to this epoch.
    unknown_through: Epoch,
    latest: BTreeMap<NodeId, Epoch>,
}

impl Withdrawals {
    pub fn after(unknown_through: Epoch) -> Self {
        Self { unknown_through, latest: BTreeMap::new() }
    }

    pub fn note(&mut self, frame: &Frame) {
        for event in &frame.events {
            if let Event::Withdrawn(node) = event {
                self.latest.insert(*node, frame.epoch);
            }
        }
    }

    fn latest(&self, node: NodeId) -> Epoch {
        self.latest.get(&node).copied().unwrap_or(self.unknown_through)
    }
}

impl Steering<'_> {
    /// Asks the sequencer once. `None` if that cannot say for now.
    pub async fn notarize(self, errand: &Errand) -> Option<bool> {
        let node = self.0.node();
        let request = match errand {
            Errand::Withdraw => Request::Withdraw(node.id),
            Errand::Stands(..) => Request::Newest,
        };
        let reply = node.sequencer.ask(&node.voters(), &request).await?;
        let Answer::Done(epoch) = reply.answer else { return None };
        // Whatever is logged after a withdrawal then has a postmark that would show its loss.
        node.obtain(&reply.leader, epoch).await;
        let Errand::Stands(giver, time) = errand else { return Some(true) };
        let timeline = node.timeline.read();
        let giver = timeline.state().membership.node_at(giver);
        let stands = giver.is_some_and(|it| timeline.withdrawals.latest(it.id).0 <= *time);
        (!reply.is_doubtful).then_some(stands)
    }
}
