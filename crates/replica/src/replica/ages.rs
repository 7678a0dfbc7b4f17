//! Noticing that this process has been put back with its memory, as by a snapshot of a virtual machine.
//!
//! It has then forgotten votes and acknowledgements, and has not restarted, so it does not [recover](crate::recovery).
//! But on the wire, the low half of a boot's number is its *age* in ticks: the sender's own, and the highest
//! that it has had from the receiver.
//!
//! Invariant: nothing is taken from a peer that has heard this boot at an age which it has yet to reach.

use tributary_host::Address;

use super::Replica;
use crate::membership::raft_id;
use crate::wire::Envelope;

/// Enough for thirteen years.
const AGE: u64 = u32::MAX as u64;

const PUT_BACK: &str = "a peer has heard later messages from this process than it remembers \
    sending, so its memory is from a snapshot. Start it again, and it catches up from the others";

pub fn new_boot(random: u64) -> u64 {
    (random & !AGE).max(AGE + 1)
}

pub fn aged(boot: u64, age: u64) -> u64 {
    boot | age.min(AGE)
}

impl Replica {
    /// Leaves only the boots in the envelope. `None` if the node has to stop.
    pub(super) fn take_ages(&mut self, from: &Address, envelope: Envelope) -> Option<Envelope> {
        let (from_boot, to_boot) = (envelope.from_boot & !AGE, envelope.to_boot & !AGE);
        if to_boot == self.boot && envelope.to_boot & AGE > self.now {
            self.has_departed = true;
            self.node.host.fail(PUT_BACK);
            return None;
        }
        if let Some(peer) = self.peers.get_mut(&raft_id(from)).filter(|it| it.boot == from_boot) {
            peer.age = peer.age.max(envelope.from_boot & AGE);
        }
        Some(Envelope { from_boot, to_boot, ..envelope })
    }
}
