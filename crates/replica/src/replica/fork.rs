//! What becomes of a replica that was missing when its group went on without committed entries.
//!
//! An operator's word that a disk is current may be wrong, and a loss may have been accepted. The
//! missing replica then returns with committed entries in the places of the leader's. Raft takes
//! entries of one index and term to be the same, and checks none below its commit index.
//!
//! So a survey that ends in one of those ways *leaps* to a term that the missing replica cannot have
//! reached, and a follower holds the leader's entries and the group's [leaps](crate::leaps) against those
//! that it has committed. If a loss was accepted at one of them, it holds its whole log against that.
//!
//! Invariant: a replica that has committed an entry which its leader lacks stops its node, and keeps
//! that entry. It may be the only copy of a write. So may one whose commit it has forgotten, which it
//! [sets aside](crate::cuts).

use std::sync::atomic::Ordering::Relaxed;

use raft::Storage as _;

use super::Replica;
use crate::EntryId;
use crate::leaps::{LEAST_LEAP, LOSS_LEAP, Leap};
use crate::membership::{Seat, Seating, raft_id};
use crate::recovery::Evidence;

/// A leap is longer by a random number below this, so that two from the same term part as well.
const LEAP_SPREAD: u64 = 1 << 20;

impl Replica {
    /// Whether it is for the survey that has just ended to accept a loss. If other voters have their
    /// votes back, ours may be a mere restart. Its leap then deposes a leader, whose last entries were
    /// never acknowledged and are no reason to stop. Nor is there a loss to accept if an operator says that the
    /// disks are current, and nothing speaks against that.
    pub(super) fn may_be_losing(&self) -> bool {
        let voters = || self.recovery.newest.with(Seat::Voter);
        let peers = voters().filter_map(|node| self.peers.get(&raft_id(node)));
        let ahead = peers.filter(|peer| peer.has_surveyed).count();
        let evidence = self.group.goal.lock().as_ref().map(|it| it.evidence).unwrap_or_default();
        let falls_short = self.recovery.falls_short(evidence);
        let has_lost_disk = self.recovery.has_blank_voter() || self.raft.store().was_lost();
        if self.recovery.has_excused() && !falls_short && !has_lost_disk {
            return false;
        }
        let is_in_doubt = self.recovery.has_excused() || falls_short;
        ahead == 0 || is_in_doubt && 2 * ahead <= voters().count()
    }

    /// The term to adopt, in place of the highest that was reported.
    pub(super) fn leap(&self, reported: u64, may_be_losing: bool) -> u64 {
        let is_loss = may_be_losing && self.node.accepts_loss();
        let from = reported.max(self.raft.raft.term);
        let least = match self.group.goal.lock().as_ref().map(|it| it.evidence) {
            // What the sequencer loses is made up for.
            _ if self.group.urgent || !is_loss => from + LEAST_LEAP,
            // The lost entries may be from after an earlier loss.
            Some(Evidence::Reached(known)) => from.max(known.term) + LOSS_LEAP,
            _ => from + LOSS_LEAP,
        };
        least + self.node.host.random() % LEAP_SPREAD
    }

    /// If asked to, it unseats all others. As their leader it logs that first, as founders do, and
    /// then seats those that its goal names.
    pub(super) fn go_on_alone(&mut self) {
        if !self.is_idle() || !self.group.goes_alone.swap(false, Relaxed) {
            return;
        }
        self.raft.raft.become_follower(self.leap(0, true), raft::INVALID_ID);
        if let Err(error) = self.reseat(&Seating::founded_by(vec![self.address().clone()])) {
            return self.node.host.fail(error);
        }
        self.recovery.finish();
        self.join_elections();
    }

    /// Whether one of these, which are in the leader's log, is in the place of another that we have
    /// committed. If so, the node stops.
    pub(super) fn stops_at_fork(&mut self, mut theirs: impl Iterator<Item = EntryId>) -> bool {
        let (log, storage) = (&self.raft.raft.raft_log, self.raft.store());
        let base = storage.first_index().map_or(0, |first| first - 1);
        let differs = |entry: &EntryId| match log.term(entry.index.max(base)) {
            // Zero stands for an entry that is no longer known.
            Ok(0) | Err(_) => false,
            // Of those that were discarded we know only that their terms were no later.
            Ok(ours) if entry.index < base => entry.term > ours,
            Ok(ours) => entry.term != ours,
        };
        let fork = theirs.find(|entry| entry.index <= log.committed && differs(entry));
        fork.map(|_| self.stop()).is_some()
    }

    /// Whether the group accepted at one of these a worse log than ours. If so, the node stops. Our
    /// further entries may have been acknowledged, although a crash has made us forget their commit.
    pub(super) fn stops_at_leap(&mut self, mut leaps: impl Iterator<Item = Leap>) -> bool {
        let last = self.last_entry();
        let is_past = |from| Leap { from, to: last }.is_loss();
        let missed = leaps.find(|it| it.is_loss() && last > it.from && !is_past(it.from));
        missed.map(|_| self.stop()).is_some()
    }

    pub(super) fn stop(&mut self) {
        (self.has_departed, self.has_stopped) = (true, true);
        self.node.host.fail(format!(
            "group {} went on without this node from a disk that was old or empty, and has another \
             entry than this node committed. This data directory may have the only copy of \
             some writes, and nothing in it has been deleted. Move it away and start the node empty; \
             see \"Two histories\" in the runbook",
            self.group.id.0
        ));
    }
}
