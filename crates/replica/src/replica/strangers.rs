//! Keeps a replica apart from those of another [history](crate::pedigree).
//!
//! A message says what its sender's log descends from, and that is looked at first. To the replicas that went on,
//! a *stranger* is a member that has lost its disk. The stranger stops once it finds that most of its group are
//! strangers to it. So neither a later term nor a longer log decides which history goes on.
//!
//! Invariant: no term, vote, entry, snapshot, membership or release is taken from a stranger.

use tributary_host::{Address, Bug};

use super::{Peer, Replica, SILENCE_TICKS};
use crate::driver::Turn;
use crate::membership::{Seat, raft_id};
use crate::pedigree::{Kinship, Overlap};
use crate::wire::{Body, Envelope, Standing};

impl Replica {
    pub(super) fn relation_to(&self, envelope: &Envelope) -> (Kinship, Overlap) {
        match (&envelope.descent, &envelope.body) {
            _ if self.node.host.has_bug(Bug::HistoriesMerge) => (Kinship::Kin, Overlap::Nothing),
            (Some(descent), _) => self.raft.store().compare(descent),
            // Either that reign lasts, or we are in a later term and Raft ignores the message.
            (None, Body::Raft(message)) if envelope.to_boot == self.boot => {
                (Kinship::Kin, self.raft.store().overlap_in(message.term))
            }
            (None, _) => (Kinship::Unknown, Overlap::Nothing),
        }
    }

    /// In place of hearing a stranger, or one that may be: shows it our descent.
    pub(super) fn hold_off(
        &mut self,
        from: &Address,
        envelope: &Envelope,
        (kinship, overlap): (Kinship, Overlap),
        turn: &mut Turn,
    ) {
        let is_stranger = kinship == Kinship::Stranger;
        let standing = if is_stranger { Standing::Surveying } else { envelope.standing };
        let is_news = self.meet(from, envelope.from_boot, standing, overlap);
        let peer = self.peers.get_mut(&raft_id(from)).expect("it has just been met");
        if is_stranger && envelope.to_boot == self.boot {
            peer.is_stranger = true;
            peer.has_seated_us |= matches!(envelope.body, Body::Unrecognised { is_seated: true });
            self.recovery.record_stranger(from.clone());
        }
        let is_seated = self.recovery.newest.seats.contains_key(from);
        let is_answer = matches!(envelope.body, Body::Unrecognised { .. });
        if is_news || !is_answer {
            self.send(raft_id(from), Body::Unrecognised { is_seated }, turn);
        }
    }

    /// Stops the node if most of the voters are strangers, be they those that we know of or those of today.
    pub(super) fn count_strangers(&mut self, turn: &mut Turn) {
        let is_stranger = |it: &Peer| it.is_stranger && it.in_touch(self.now, SILENCE_TICKS);
        if !self.peers.values().any(is_stranger) {
            return;
        }
        // What the sequencer loses is made up for, so a replica that it has no use for is released.
        let counts = |it: &Peer| is_stranger(it) && (it.has_seated_us || !self.group.urgent);
        let are_strangers = |voters: &[Address]| {
            let peers = voters.iter().filter_map(|it| self.peers.get(&raft_id(it)));
            2 * peers.filter(|it| counts(it)).count() > voters.len()
        };
        let known = Vec::from_iter(self.recovery.newest.with(Seat::Voter).cloned());
        let placed = self.group.goal.lock().as_ref().map_or(Vec::new(), |it| it.holders.clone());
        if are_strangers(&known) || are_strangers(&placed) {
            return self.stop();
        }
        for address in placed.into_iter().filter(|it| it != self.node.host.address()) {
            self.peers.entry(raft_id(&address)).or_insert_with(|| Peer::new(address));
        }
        self.survey(turn);
    }
}
