//! How the best log that is left gets to the voters after an accepted loss, if it has no vote.
//!
//! It must not go on alone while they could elect a leader, since they may never hear that it did. So
//! it counts itself as one more voter, and stands for election. Those that [give way](super::inbound)
//! vote for it, and it sends them its log. Once an entry of its term is committed, they hold all that
//! it has. It then takes its old seat again, and they elect one of their own.
//!
//! If it is cut off before that, they go on without it in a later term, and it is the one that stops.
//!
//! Invariant: it needs the voters both to be elected and to commit, and it never serves as leader.

use std::sync::atomic::Ordering::Relaxed;

use tributary_store::Result;

use super::Replica;
use crate::membership::{Seat, Seating};

impl Replica {
    pub(super) fn is_bequeathing(&self) -> bool {
        self.true_seating.is_some()
    }

    /// Stands for election, if asked to.
    pub(super) fn begin_bequest(&mut self) {
        let (seating, me) = (&self.applied.membership, self.address());
        if !self.is_idle()
            || !self.group.bequeaths.swap(false, Relaxed)
            || !seating.is_logged()
            || seating.is_voter(me)
            || self.leader().is_some()
        {
            return;
        }
        let voters = seating.with(Seat::Voter).chain([me]).cloned().collect();
        let seating = seating.clone();
        self.raft.raft.become_follower(self.leap(0, true), raft::INVALID_ID);
        if let Err(error) = self.reseat(&Seating::founded_by(voters)) {
            return self.node.host.fail(error);
        }
        self.true_seating = Some(seating);
        self.join_elections();
    }

    /// Takes its old seat again, once the voters have its log or another leader.
    pub(super) fn end_bequest(&mut self) -> Result<()> {
        let is_over = match self.is_leader() {
            true => self.applied.entry.term == self.raft.raft.term,
            false => self.raft.raft.leader_id != raft::INVALID_ID,
        };
        self.true_seating.take_if(|_| is_over).map_or(Ok(()), |seating| self.reseat(&seating))
    }
}
