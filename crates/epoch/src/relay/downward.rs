//! What a relay hears from above, and passes on to its children: pulses and frames.
//!
//! Invariant: only a pulse that the node has never seen counts as a sign of the root.

use std::sync::Arc;

use tokio::time::Instant;
use tributary_host::Address;

use super::children::Audience;
use super::messages::{Down, Pulse, Up};
use super::tick::{Metronome, Phase};
use super::{Bundle, Output, Reach, Relay, pace};
use crate::state::State;
use crate::{Epoch, NodeId};

impl Relay {
    /// Takes in all of a [`Down`] but its frames. The caller applies those, and then calls
    /// [`Relay::advance`] if there were any or this returned true.
    pub fn hear(&mut self, down: &Down, now: Instant) -> bool {
        if !self.parents.hear(down.from, down.sent, now) && !down.frames.frames().is_empty() {
            // It still takes this node for its child, and would hold up epochs for it.
            let former = self.membership.address(down.from);
            self.outputs.extend(former.map(|it| Output::Up(it.clone(), Up::Leave(self.me))));
        }
        self.in_transit.note_received(down.frames.frames());
        let (was_in_touch, old) = (self.in_touch(now), self.pulse);
        let fresh = (down.pulse.term, down.pulse.beat) > (old.term, old.beat);
        if fresh {
            let settled = old.settled.max(down.pulse.settled);
            let everywhere = old.everywhere.max(down.pulse.everywhere);
            self.pulse = Pulse { settled, everywhere, ..down.pulse };
            self.pulsed = now;
            self.steady.hear(down.pulse.term, down.pulse.now, now);
        }
        if down.pulse.term > old.term {
            self.metronome = Metronome::default();
        }
        if fresh {
            self.metronome.follow(down.tick, now);
        }
        let is_reshaped = self.pulse.is_bulky != old.is_bulky;
        if is_reshaped {
            self.reshape();
        }
        if down.pulse.term > old.term {
            self.leading = false;
            self.start_over(now);
            self.greet_children(now);
        } else if is_reshaped {
            self.follow_shape(now);
        } else if !self.leading && down.in_touch && self.parents.would_rather_have(down.from) {
            self.choose_parent(0, now);
        }
        if fresh && (!was_in_touch || down.pulse.term > old.term) {
            self.outputs.push(Output::Rerouted);
        }
        fresh
    }

    /// Whether the frame of `epoch` may yet come from a relay that has those `in_transit`. Only the parent
    /// has sent them here.
    pub fn expects(&self, epoch: Epoch, from: NodeId, in_transit: &[Epoch]) -> bool {
        self.parent().is_some_and(|(id, _)| id == from)
            && self.in_transit.expects(epoch, in_transit)
    }

    /// The node is now at `state`. Passes on the pulse, with whatever `frames` children may lack.
    pub fn advance(&mut self, state: &State, frames: Bundle, now: Instant) {
        if state.epoch > self.at.newest {
            self.children.arrived(state.epoch, now);
            self.pace.arrived(state.epoch, now);
            if frames.frames().iter().any(|frame| pace::is_large(frame, &state.schema)) {
                self.pace.grant_respite(state.epoch, now);
            }
            self.at = Reach::of(state);
            if self.leading {
                let longest = self.tempo.longest(self.configured_period());
                self.metronome.conduct(self.tempo.period(longest), now);
            }
        }
        if !Arc::ptr_eq(&self.membership, &state.membership) {
            self.follow_membership(&state.membership, now);
        }
        self.send_down(frames, now);
        self.pass_up(false, now);
    }

    /// Tells one node where things stand.
    pub fn reply(&mut self, address: &Address, now: Instant) {
        self.outputs.push(Output::Down(vec![address.clone()], self.down(Bundle::default(), now)));
    }

    /// A new leader's pulse goes also to those who ought to be children, and may have wandered off.
    pub(super) fn greet_children(&mut self, now: Instant) {
        let usual = self.parents.usual_children(self.pulse.root).into_iter();
        let mut to: Vec<_> = usual.filter_map(|id| self.membership.address(id)).cloned().collect();
        to.extend(self.children.addresses());
        to.sort_unstable();
        to.dedup();
        self.outputs.push(Output::Down(to, self.down(Bundle::default(), now)));
    }

    pub(super) fn down(&self, frames: Bundle, now: Instant) -> Down {
        let (from, pulse, newest) = (self.me, self.pulse, self.at.newest);
        Down {
            from,
            pulse,
            in_touch: self.in_touch(now),
            newest,
            history: self.at.history,
            sent: self.children.stamp(now),
            tick: self.metronome.tick().map(|it| Phase::of(it, now + self.children.usual_delay())),
            motion: Some(self.motion).filter(|it| self.leading && *it > pulse.settled),
            in_transit: self.in_transit.epochs(now),
            frames,
        }
    }

    pub(super) fn send_down(&mut self, mut frames: Bundle, now: Instant) {
        if self.leading {
            self.weigh(&mut frames, now);
            self.beat(now);
        }
        if !self.children.is_empty() {
            self.in_transit.note_sent(frames.frames(), self.children.len(), now);
            self.children.told = now;
            let all = self.children.tell(self.pulse.settled, Audience::All);
            self.outputs.push(Output::Down(all, self.down(frames, now)));
        }
    }
}
