//! What only the root of the tree does: it makes the pulse, says what has settled, and chooses the tree's shape.
//!
//! Invariant: a term has one root, and its pulses' beats rise.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Address;

use super::bulk::Bulk;
use super::children::Audience;
use super::messages::{Pulse, Up};
use super::{Bundle, Output, Relay};
use crate::{ClusterTime, Epoch};

impl Relay {
    /// This node leads the sequencer, whose clock reads `clock`. Returns whether that is new.
    pub fn lead(&mut self, term: u64, clock: ClusterTime, everywhere: Epoch, now: Instant) -> bool {
        if term < self.pulse.term {
            return false;
        }
        let elected = !self.leading || term > self.pulse.term;
        let spread = everywhere > self.pulse.everywhere;
        let beat = if term > self.pulse.term { 0 } else { self.pulse.beat };
        let everywhere = everywhere.max(self.pulse.everywhere);
        self.pulse = Pulse { term, beat, root: self.me, now: clock, everywhere, ..self.pulse };
        (self.pulsed, self.leading) = (now, true);
        self.steady.hear(term, clock, now);
        if elected {
            self.bulk = Bulk::new(now);
            self.outputs
                .extend(self.parents.replace(None).map(|it| Output::Up(it, Up::Leave(self.me))));
            self.beat(now);
            self.greet_children(now);
            self.outputs.push(Output::Rerouted);
            self.pass_up(true, now);
        } else if spread {
            self.send_down(Bundle::default(), now);
        }
        elected
    }

    /// For the root, once `epoch` is released.
    pub fn settle(&mut self, epoch: Epoch, now: Instant) {
        if epoch > self.pulse.settled {
            self.pulse.settled = epoch;
            self.beat(now);
            if !self.has_words() {
                self.tell(epoch, Audience::Untold, now);
            }
        }
    }

    /// For the root: whether a motion would reach one of the other `voters`, if there are any.
    pub fn can_move(&self, voters: &[Address]) -> bool {
        voters.len() == 1 || !self.is_large() && self.children.include(voters)
    }

    pub fn make_motion(&mut self, epoch: Epoch, voters: &[Address], now: Instant) {
        self.motion = epoch;
        self.tell(epoch, Audience::Voters(voters), now);
    }

    pub fn resign(&mut self, now: Instant) {
        if std::mem::take(&mut self.leading) {
            self.start_over(now);
        }
    }

    fn tell(&mut self, epoch: Epoch, audience: Audience, now: Instant) {
        let to = self.children.tell(epoch, audience);
        if !to.is_empty() {
            self.outputs.push(Output::Down(to, self.down(Bundle::default(), now)));
        }
    }

    pub(super) fn beat(&mut self, now: Instant) {
        // Whole milliseconds only, so that frequent beats don't round the clock to a halt.
        let elapsed = Duration::from_millis(self.silence(now).as_millis() as u64);
        (self.pulse.now, self.pulsed) = (self.pulse.now + elapsed, self.pulsed + elapsed);
        self.pulse.beat += 1;
    }

    /// For the root: decides whether the tree needs relays for the frames' sake.
    pub(super) fn weigh(&mut self, frames: &mut Bundle, now: Instant) {
        let nodes = self.membership.nodes().len();
        let has_choice = self.is_large() && nodes <= self.config.flat_nodes;
        let (was_bulky, limit) = (self.pulse.is_bulky, self.config.flat_bytes);
        self.pulse.is_bulky =
            has_choice && self.bulk.add(frames.size() * (nodes - 1), (was_bulky, limit), now);
        if self.pulse.is_bulky != was_bulky {
            tracing::info!(has_relays = self.pulse.is_bulky, "the tree changes its shape");
            self.reshape();
        }
    }
}
