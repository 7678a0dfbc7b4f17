//! When to campaign.
//!
//! The library's own timer draws from the thread's generator, so only leaders tick it. When a
//! leader falls silent, its followers stand one tick apart, in an order that they all compute.
//! That avoids the split vote that would take a failover past a second. Retries are random.

use raft::StateRole;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LEASE_TICKS, Replica};
use crate::membership::{Seat, raft_id};

/// How soon a failed election is tried again. No leader is there to disturb, so it is short.
const RETRY_TICKS: usize = 3;
/// A [narrow](crate::soundings) node waits so much longer, and so leads only if no other can.
const NARROW_TICKS: usize = 4 * LEASE_TICKS;

#[derive(Default)]
pub struct Timer {
    /// The last term known to have had a leader, or the one at which we regained our vote.
    pub settled_term: u64,
    /// The last tick at which there was a leader.
    pub led_at: Option<u64>,
    /// Added to the wait before a retry.
    jitter: u64,
    /// Whether to stand without waiting, having just regained our vote.
    eager: bool,
}

impl Replica {
    /// Called when the survey ends. If there is no leader, nobody's lease has to run out.
    pub(super) fn join_elections(&mut self) {
        let (settled_term, jitter) = (self.raft.raft.term, self.node.host.random());
        self.election = Timer { settled_term, led_at: None, jitter, eager: true };
        if self.raft.raft.leader_id == raft::INVALID_ID {
            self.raft.raft.election_elapsed = 0;
        }
    }

    pub(super) fn tick_election(&mut self) {
        // Time spent saving a vote is not time for which others have failed to answer.
        if self.raft.raft.leader_id != raft::INVALID_ID || self.unsynced.is_empty() {
            self.raft.raft.election_elapsed += 1;
        }
    }

    pub(super) fn campaign_if_due(&mut self) {
        let raft = &self.raft.raft;
        if raft.leader_id != raft::INVALID_ID {
            self.election.settled_term = raft.term;
            self.election.led_at = Some(self.now);
            self.election.eager = false;
            if raft.election_elapsed <= LEASE_TICKS || self.is_leader() {
                return;
            }
        }
        let patience = self.patience() + if self.node.is_narrow() { NARROW_TICKS } else { 0 };
        if raft.election_elapsed < patience || raft.raft_log.has_next_entries() {
            return;
        }
        if self.may_campaign() {
            self.election.jitter = self.node.host.random();
            self.election.eager = false;
            self.raft.raft.election_elapsed = 0;
            _ = self.raft.campaign();
        } else if self.raft.raft.state == StateRole::Follower && self.unsynced.is_empty() {
            self.raft.raft.leader_id = raft::INVALID_ID;
        }
    }

    /// Raft requires a new leader's log to be synced.
    pub(super) fn may_campaign(&self) -> bool {
        let raft = &self.raft.raft;
        raft.promotable()
            && !self.released
            && !self.has_departed
            && self.unsynced.is_empty()
            && self.restoring.is_none()
            && raft.raft_log.persisted == raft.raft_log.last_index()
            && (self.is_bequeathing()
                || self.recovery.may_support(raft.term + 1, self.last_entry()))
    }

    fn patience(&self) -> usize {
        let raft = &self.raft.raft;
        if raft.leader_id != raft::INVALID_ID {
            // One more than the lease, which has then run out everywhere, whatever the phase.
            return LEASE_TICKS + 1 + self.rank();
        }
        if self.election.eager && raft.term == self.election.settled_term {
            return 2 * self.rank();
        }
        // Each term that ends without a leader doubles the wait, in case disks are slow.
        let failed_terms = raft.term.saturating_sub(self.election.settled_term + 1);
        let wait = RETRY_TICKS << failed_terms.min(3);
        wait + (self.election.jitter % wait as u64) as usize
    }

    /// Our place in the line to succeed the leader.
    fn rank(&self) -> usize {
        let raft = &self.raft.raft;
        let preferred =
            self.group.goal.lock().as_ref().and_then(|it| it.leader.as_ref().map(raft_id));
        let seed = u64::from(self.group.id.0) << 32 ^ raft.term;
        let place = |id: u64| (Some(id) != preferred, xxh3_64_with_seed(&id.to_le_bytes(), seed));
        let voters = self.applied.membership.with(Seat::Voter).map(raft_id);
        voters.filter(|&id| id != raft.leader_id && place(id) < place(raft.id)).count()
    }
}
