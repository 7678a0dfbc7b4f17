//! What a replica hears, and how much of it Raft may see.
//!
//! Invariant: what Raft believes about a peer's log was learnt from the boot in `Peer::boot`. A
//! late message from an earlier boot switches back to that one, which is safe: `recovery` lets
//! old acknowledgements count, and what we then send is not addressed to the new boot.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, StateRole};
use tributary_host::Address;

use super::{MAX_UNSYNCED_TURNS, Peer, Replica, SILENCE_TICKS};
use crate::apply::Job;
use crate::driver::Turn;
use crate::leaps::Leap;
use crate::membership::raft_id;
use crate::pedigree::{Kinship, Overlap};
use crate::recovery::{Disk, Report, Rule};
use crate::snapshot::Summary;
use crate::wire::{Body, Envelope, Standing};
use crate::{EntryId, Evidence, Goal, Postmark};

/// A follower takes no entries while more than this waits for its machine.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// If a disk is from before its group grew, and the node knows of no witness, the only sign is that
/// the others call. They do by their first election at the latest.
const LONE_WAIT_TICKS: u64 = 12;
/// After `tributary resume`, a better log has this long to be elected. It takes a few seconds.
const GIVE_WAY_TICKS: u64 = 200;

impl Replica {
    pub fn receive(
        &mut self,
        from: &Address,
        envelope: Envelope,
        postmark: Postmark,
        turn: &mut Turn,
    ) {
        let id = raft_id(from);
        if id == self.raft.raft.id {
            return;
        }
        let Some(envelope) = self.take_ages(from, envelope) else { return };
        let (kinship, overlap) = self.relation_to(&envelope);
        // What the sequencer loses is made up for, so its spares are of no use to anyone.
        let is_exempt =
            self.group.urgent && matches!(envelope.body, Body::Spare(_) | Body::Release(..));
        if matches!(kinship, Kinship::Stranger | Kinship::Unknown) && !is_exempt {
            return self.hold_off(from, &envelope, (kinship, overlap), turn);
        }
        match envelope.body {
            Body::Spare(committed) => return self.answer_spare(from, committed, turn),
            Body::Fork(entry) => {
                self.stops_at_fork([entry].into_iter());
                return;
            }
            Body::Leap(leap) => {
                self.stops_at_leap([leap].into_iter());
                return;
            }
            Body::Release(entry, births) => return self.take_release(entry, &births),
            Body::Raft(_) if self.released || self.has_departed => return,
            _ => {}
        }
        if self.meet(from, envelope.from_boot, envelope.standing, overlap)
            && self.recovery.is_surveying()
        {
            self.send(id, Body::Survey(self.recovery.newest.clone()), turn);
        }
        self.heed_pact(id, turn);
        let for_this_boot = envelope.to_boot == self.boot;
        match envelope.body {
            Body::Raft(message) => {
                let message = message.unpack(id, self.raft.raft.id);
                let message = message.filter(|it| !self.turns_away(id, it.msg_type, turn));
                if let Some(message) =
                    message.and_then(|message| self.admit(message, for_this_boot, kinship))
                {
                    // A deposed leader may have been left in another history of the sequencer.
                    if message.term >= self.raft.raft.term && !self.group.urgent {
                        self.node.notes.raise(postmark);
                    }
                    if !message.entries.is_empty() && !self.group.urgent {
                        turn.rounds.prompt(from);
                    }
                    self.step(message);
                }
            }
            Body::Survey(membership) => {
                self.recovery.newest.learn(&membership);
                self.heed_newest_membership();
                if !self.surveyors.contains(&id) {
                    self.surveyors.push(id);
                }
            }
            Body::Report(mut report) if for_this_boot => {
                if kinship == Kinship::Astray {
                    report.last = report.last.min(self.last_entry());
                }
                self.recovery.record(from.clone(), report);
                let has_surveyed = envelope.standing != Standing::Surveying;
                self.peers.entry(id).and_modify(|peer| peer.has_surveyed |= has_surveyed);
                self.heed_newest_membership();
            }
            Body::Barrier(barrier) if for_this_boot => self.recovery.set_barrier(barrier),
            Body::Farewell { term, meeting } if for_this_boot => {
                self.take_farewell(id, term, meeting, turn);
            }
            Body::Echo(meeting) if for_this_boot => self.take_echo(id, meeting, turn),
            Body::Pact(parley) if for_this_boot => self.take_parley(id, parley, turn),
            Body::Pact(_) | Body::Unrecognised { .. } => {}
            Body::Report(_) | Body::Barrier(_) | Body::Farewell { .. } | Body::Echo(_) => {}
            Body::Spare(_) | Body::Fork(_) | Body::Leap(_) | Body::Release(..) => {}
        }
        if matches!(envelope.standing, Standing::Surveying | Standing::CatchingUp) {
            self.raise_barrier(id, turn);
        }
    }

    fn step(&mut self, message: Message) {
        if message.msg_type == MessageType::MsgAppend && message.term >= self.raft.raft.term {
            let previous = EntryId { term: message.log_term, index: message.index };
            let entries =
                message.entries.iter().map(|it| EntryId { term: it.term, index: it.index });
            let steps = [previous].into_iter().chain(entries.clone()).zip(entries.clone());
            let leaps = steps.filter_map(|(from, to)| Leap::between(from, to));
            if self.stops_at_fork(entries.chain([previous])) || self.stops_at_leap(leaps) {
                return;
            }
            self.farewells.forget();
            self.pact.follow(message.from);
        }
        if message.msg_type == MessageType::MsgRequestPreVote {
            self.give_way_to(
                message.from,
                EntryId { term: message.log_term, index: message.index },
            );
        }
        // Raft then answers an append by asking for a snapshot, and takes none of its entries.
        let refusing = message.msg_type == MessageType::MsgAppend
            && self.raft.raft.raft_log.last_index() == 0
            && self.group.needs_snapshot(self.applied.entry);
        self.raft.raft.pending_request_snapshot = refusing.into();
        _ = self.raft.step(message);
        self.raft.raft.pending_request_snapshot = raft::INVALID_INDEX;
    }

    /// Notes that a peer was heard from. True if this boot of it is news.
    pub(super) fn meet(
        &mut self,
        address: &Address,
        boot: u64,
        standing: Standing,
        overlap: Overlap,
    ) -> bool {
        let id = raft_id(address);
        let peer = self.peers.entry(id).or_insert_with(|| Peer::new(address.clone()));
        let restarted = peer.boot != boot;
        if restarted {
            self.meetings += 1;
            self.farewells.meet(id, boot);
            *peer = Peer { boot, meeting: self.meetings, ..Peer::new(address.clone()) };
            let raft = &mut self.raft.raft;
            let fresh = Progress::new(raft.raft_log.last_index() + 1, raft.max_inflight);
            if let Some(progress) = raft.mut_prs().get_mut(id)
                && Rule::ForgetEarlierBoots.holds()
            {
                *progress = fresh;
            }
            // What was written for the earlier boot must not be addressed to this one.
            raft.msgs.retain(|message| message.to != id);
        }
        (peer.standing, peer.heard, peer.overlap) = (standing, self.now, overlap);
        peer.has_surveyed |= standing.is_staying();
        restarted
    }

    fn admit(
        &mut self,
        mut message: Message,
        for_this_boot: bool,
        kinship: Kinship,
    ) -> Option<Message> {
        let last = self.last_entry();
        let theirs = EntryId { term: message.log_term, index: message.index };
        let admitted = match message.msg_type {
            MessageType::MsgAppend => {
                self.recovery.note_commit(message.term, message.commit);
                !self.stays_blank() && (message.entries.is_empty() || !self.is_swamped())
            }
            MessageType::MsgHeartbeat => {
                // It commits blindly, trusting what the addressed boot had acknowledged.
                if !for_this_boot || message.commit > last.index {
                    message.commit = 0;
                }
                true
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
                if self.node.accepts_loss() && self.recovery.awaits(theirs) =>
            {
                true
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
                if kinship == Kinship::Astray =>
            {
                false
            }
            // A pre-vote promises nothing, and its answer is how a candidate learns of our term.
            MessageType::MsgRequestPreVote => self.recovery.may_support(u64::MAX, theirs),
            MessageType::MsgRequestVote => self.recovery.may_support(message.term, theirs),
            MessageType::MsgTimeoutNow => for_this_boot && self.may_campaign(),
            MessageType::MsgAppendResponse => {
                for_this_boot && (message.index <= last.index || message.term > self.raft.raft.term)
            }
            _ => for_this_boot,
        };
        admitted.then_some(message)
    }

    /// Whether our log is blank, and may be the only sign that the group has lost writes. Refusing entries
    /// holds up no commit, since we could not acknowledge them yet.
    fn stays_blank(&self) -> bool {
        let is_evidence = |goal: &Goal| goal.evidence == Evidence::NoVoterWasBlank;
        self.recovery.doubts_leader()
            && self.last_entry().index == 0
            && !self.node.accepts_loss()
            // The sequencer may hear from a leader between its opening and its first goal.
            && self.group.goal.lock().as_ref().map_or(self.group.urgent, is_evidence)
    }

    fn is_swamped(&self) -> bool {
        self.unsynced.len() > MAX_UNSYNCED_TURNS
            || self.group.backlog.load(Relaxed) > MAX_BACKLOG_BYTES
    }

    /// Acts on the newest membership heard of. Its entry is committed, and ours may be the best
    /// log without our knowing that it made us a voter; nobody could then be elected.
    fn heed_newest_membership(&mut self) {
        self.meet_members();
        self.commit(self.recovery.newest.entry);
    }

    /// Takes word that an entry is committed, if our log has it.
    fn commit(&mut self, EntryId { term, index }: EntryId) {
        let (leads, follows) = (self.is_leader(), self.raft.raft.state == StateRole::Follower);
        if !leads && term != 0 && self.raft.raft.raft_log.maybe_commit(index, term) && !follows {
            self.step_down();
        }
    }

    /// Whether our log has one of these entries and has yet to apply it, which it will now do.
    /// It must not be given up before: a majority of *our* logs is all that holds the new group's
    /// first state, and no snapshot of ours includes that.
    pub(super) fn owes_a_birth(&mut self, births: &BTreeSet<EntryId>) -> bool {
        let (log, applied) = (&self.raft.raft.raft_log, self.applied.entry.index);
        let is_owed = |it: &&EntryId| {
            (applied + 1..=log.last_index()).contains(&it.index)
                && log.match_term(it.index, it.term)
        };
        births.iter().rfind(is_owed).map(|birth| self.commit(*birth)).is_some()
    }

    /// Answers surveys and tries to end our own, once we know every membership that our log has
    /// committed.
    pub(super) fn attend_to_surveys(&mut self, turn: &mut Turn) {
        let idle = self.surveyors.is_empty() && self.recovery.is_over();
        if idle || self.raft.raft.raft_log.has_next_entries() {
            return;
        }
        let leavers = std::mem::take(&mut *self.group.leavers.lock());
        self.recovery.note_leavers(self.applied.membership.entry, &leavers);
        let report = Report {
            leavers: self.recovery.leavers().to_vec(),
            term: self.raft.raft.term,
            last: self.last_entry(),
            membership: self.recovery.newest.clone(),
            vouches: false,
        };
        for id in std::mem::take(&mut self.surveyors) {
            let vouches =
                self.peers.get(&id).is_some_and(|it| self.farewells.vouch_for(id, it.boot))
                    || self.vouches_by_pact(id);
            self.send(id, Body::Report(Report { vouches, ..report.clone() }), turn);
        }
        let lone = self.recovery.newest.seats.len() == 1 && report.term > 0;
        if lone && self.now < LONE_WAIT_TICKS {
            return;
        }
        let Some(witnesses) = self.witnesses() else { return };
        let overlooks = self.node.accepts_loss() || self.group.overlooks_loss.load(Relaxed);
        self.recovery.record(self.address().clone(), report);
        let disk = self.disk();
        let evidence = match &*self.group.goal.lock() {
            Some(goal) if !overlooks || self.gives_way(goal.evidence) => goal.evidence,
            _ => Evidence::Nothing,
        };
        if disk == Disk::Current {
            self.trusted_since.get_or_insert(self.now);
            let is_silent = |it: &Peer| !it.in_touch(self.now, SILENCE_TICKS);
            let me = self.node.host.address();
            self.recovery.forget_reports(|it| {
                it != me && self.peers.get(&raft_id(it)).is_none_or(is_silent)
            });
        }
        let in_touch = self.peers.values().filter(|peer| peer.in_touch(self.now, SILENCE_TICKS));
        let others = in_touch.map(|peer| &peer.address).chain(&witnesses);
        if let Some(mut term) = self.recovery.conclude(others, evidence, disk) {
            // A shard's leader may have been deposed by the member that is excused, and not know it.
            let is_led = self.leader().is_some();
            if overlooks && !is_led || self.recovery.has_excused() && !(is_led && self.group.urgent)
            {
                term = self.leap(term, self.may_be_losing());
            }
            if term > self.raft.raft.term {
                self.raft.raft.become_follower(term, raft::INVALID_ID);
            }
            self.join_elections();
        }
    }

    /// Whether an accepted loss still keeps us from electing, since one without a vote has more left. It
    /// will be told to [bequeath](super::bequest) its log. If an operator will not wait, that must be soon.
    fn gives_way(&self, evidence: Evidence) -> bool {
        self.node.accepts_loss()
            && matches!(evidence, Evidence::Reached(_))
            && self.trusted_since.is_none_or(|since| self.now < since + GIVE_WAY_TICKS)
            && self.recovery.is_surveying()
            && self.recovery.is_best_log_no_voters()
    }

    /// The operator's word counts only once the members that are alive have had time to report,
    /// since the best of their logs is checked against the evidence.
    fn disk(&self) -> Disk {
        if !self.group.is_trusted.load(Relaxed) || self.now < SILENCE_TICKS {
            Disk::Doubtful
        } else if self.raft.store().was_lost() && !self.node.accepts_loss() {
            Disk::Damaged
        } else {
            Disk::Current
        }
    }

    /// Shows Raft a snapshot that is staged and flushed.
    pub fn offer_snapshot(&mut self, from: &Address, term: u64, summary: Summary) {
        let Summary { applied, leaps, pedigree, .. } = summary;
        let descent = pedigree.descent(Overlap::Nothing, applied.entry.index);
        if self.raft.store().compare(&descent).0 == Kinship::Stranger {
            return self.group.enqueue(Job::Settle { install: false });
        }
        let theirs = leaps.iter().map(|leap| leap.to).chain([applied.entry]);
        if term >= self.raft.raft.term
            && (self.stops_at_fork(theirs) || self.stops_at_leap(leaps.iter().copied()))
        {
            return self.group.enqueue(Job::Settle { install: false });
        }
        let is_too_old = self.group.needs_snapshot(self.applied.entry)
            && applied.entry.index < self.group.floor.load(Relaxed);
        let births = self.group.births.lock().clone();
        let is_barred = is_too_old
            || self.stays_blank()
            || self.is_pledged_against(raft_id(from), MessageType::MsgSnapshot);
        if is_barred || self.released || self.has_departed || self.owes_a_birth(&births) {
            return self.group.enqueue(Job::Settle { install: false });
        }
        self.farewells.forget();
        self.pact.follow(raft_id(from));
        let raft = &self.raft.raft;
        let (msg_type, from, to) = (MessageType::MsgSnapshot, raft_id(from), raft.id);
        let mut message = Message { msg_type, from, to, term, ..Message::default() };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.term, metadata.index) = (applied.entry.term, applied.entry.index);
        metadata.set_conf_state(applied.membership.conf_state());
        _ = self.raft.step(message);
        if self.raft.snap().is_none() {
            return self.group.enqueue(Job::Settle { install: false });
        }
        (self.applied.membership, self.true_seating) = (applied.membership.clone(), None);
        self.recovery.newest.learn(&applied.membership);
        self.meet_members();
        self.restoring = Some((applied, pedigree));
        self.proposed.clear();
    }
}
