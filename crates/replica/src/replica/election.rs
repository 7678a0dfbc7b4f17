//! When to campaign.
//!
//! The library's own timer draws from the thread's generator, so only leaders tick it. When a
//! leader falls silent, its followers stand one tick apart, in an order that they all compute.
//! That avoids the split vote that would take a failover past a second. Retries are random.
//!
//! Once the [lookout](crate::lookout) has found the leader lost, they go by the same order in its far shorter turns.

use std::cmp::Reverse;

use raft::StateRole;
use tributary_host::{Address, Vitals};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LEASE_TICKS, Replica};
use crate::EntryId;
use crate::membership::{Seat, raft_id};

/// How soon a failed election is tried again. No leader is there to disturb, so it is short.
const RETRY_TICKS: usize = 3;
/// A [narrow](crate::soundings) node waits so much longer, and so leads only if no other can.
const NARROW_TICKS: usize = 4 * LEASE_TICKS;
/// By then two heartbeats are missing, whatever the phase of the leader's ticks.
const DOUBT_TICKS: usize = 3;
/// So many of the lookout's turns are left to a follower that would do better.
const YIELDED_TURNS: usize = 3;

#[derive(Default)]
pub struct Timer {
    /// The last term known to have had a leader, or the one at which we regained our vote.
    settled_term: u64,
    /// Added to the wait before a retry.
    jitter: u64,
    /// Whether to stand without waiting, having just regained our vote.
    eager: bool,
    vacancy: Option<Vacancy>,
}

/// A leader that has been given up before its timeout.
struct Vacancy {
    leader: u64,
    term: u64,
    /// Until we stand.
    turns: usize,
}

impl Replica {
    /// Called when the survey ends. If there is no leader, nobody's lease has to run out.
    pub(super) fn join_elections(&mut self) {
        let (settled_term, jitter) = (self.raft.raft.term, self.node.host.random());
        self.election = Timer { settled_term, jitter, eager: true, vacancy: None };
        if self.raft.raft.leader_id == raft::INVALID_ID {
            self.raft.raft.election_elapsed = 0;
        }
    }

    pub(super) fn tick_election(&mut self) {
        // Time spent saving a vote is not time for which others have failed to answer.
        if self.raft.raft.leader_id != raft::INVALID_ID || self.unsynced.is_empty() {
            self.raft.raft.election_elapsed += 1;
        }
        if let Some(leader) =
            self.leader().filter(|_| self.raft.raft.election_elapsed == DOUBT_TICKS)
        {
            _ = self.node.doubts.try_send(leader.clone());
        }
    }

    /// Takes one of the lookout's turns. Returns whether `lost` was this group's leader, and has no successor yet.
    pub fn succeed(&mut self, lost: &Address, vitals: Vitals) -> bool {
        let (leader, term) = (raft_id(lost), self.raft.raft.term);
        self.pact.lose(leader);
        let is_unheard = self.raft.raft.election_elapsed >= DOUBT_TICKS;
        if self.raft.raft.leader_id == leader && (vitals == Vitals::Gone || is_unheard) {
            // Nobody stands in the first turn, in which the others give the leader up.
            let turns = 1 + self.rank() + if self.node.is_stalling() { YIELDED_TURNS } else { 0 };
            self.election.vacancy = Some(Vacancy { leader, term, turns });
            (self.raft.raft.leader_id, self.raft.raft.election_elapsed) = (raft::INVALID_ID, 0);
        }
        let is_vacant = self.raft.raft.leader_id == raft::INVALID_ID;
        let vacancy =
            self.election.vacancy.as_mut().filter(|it| (it.leader, it.term) == (leader, term));
        let Some(vacancy) = vacancy.filter(|_| is_vacant) else { return false };
        if vacancy.turns > 0 {
            vacancy.turns -= 1;
        } else {
            // In every turn, since a follower that still counts on the leader says nothing.
            self.stand_for_vacancy();
        }
        true
    }

    fn stand_for_vacancy(&mut self) {
        let is_vacant = self.raft.raft.leader_id == raft::INVALID_ID;
        if is_vacant && self.may_campaign() && self.is_idle() && !self.node.is_narrow() {
            _ = self.raft.campaign();
        }
    }

    /// Lets a rival with the log `theirs` go first. Two that stood at once would each grant the other's pre-vote,
    /// and then split the vote. So the lesser of them withdraws.
    pub(super) fn give_way_to(&mut self, rival: u64, theirs: EntryId) {
        let (ours, raft) = (self.last_entry(), &self.raft.raft);
        let vacancy = self.election.vacancy.as_mut().filter(|it| it.term == raft.term);
        let Some(vacancy) = vacancy else { return };
        if theirs < ours {
            // It cannot win, but has given the leader up too, perhaps only after our turns were over.
            return self.stand_for_vacancy();
        }
        vacancy.turns = vacancy.turns.max(YIELDED_TURNS);
        if raft.state == StateRole::PreCandidate
            && (theirs, Reverse(rival)) > (ours, Reverse(raft.id))
        {
            self.step_down();
        }
    }

    pub(super) fn campaign_if_due(&mut self) {
        let raft = &self.raft.raft;
        if raft.leader_id != raft::INVALID_ID {
            self.election.settled_term = raft.term;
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
