//! What a replica saves, says and applies.
//!
//! Invariant: a vote or an acknowledgement leaves only when all writes before it are durable. A
//! leader's appends promise nothing, so they leave at once, beside its own fsync. So do answers to
//! heartbeats, or a slow disk would look like a dead node.

use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};
use tokio::time::Instant;
use tributary_host::Address;
use tributary_store::{Error, Result};

use super::freight::Way;
use super::{Replica, Unsynced};
use crate::apply::{Committed, Job, Role};
use crate::driver::Turn;
use crate::membership::{Seat, Seating, raft_id};
use crate::recovery::Rule;
use crate::shared::Waiter;
use crate::wire::{Body, BulkBundle, Bundle, Envelope, RaftMessage};
use crate::{EntryId, ProposeError, format, pedigree, storage};

/// More than this would hold a core for too long at once.
const IDLE_BACKLOG_BYTES: usize = 16 << 10;

impl Replica {
    /// Acts on all that happened in this turn. True if there is more to do.
    pub fn act(&mut self, turn: &mut Turn) -> Result<bool> {
        self.depart_if_asked(turn);
        self.propose_queued(turn);
        self.resume_catching_up();
        if self.raft.has_ready() {
            self.handle_ready(turn)?;
        }
        turn.cuts.append(&mut self.raft.mut_store().cuts);
        self.end_bequest()?;
        self.attend_to_surveys(turn);
        self.campaign_if_due();
        let log = &self.raft.raft.raft_log;
        let logged = EntryId { term: log.term(log.persisted).unwrap_or(0), index: log.persisted };
        *self.group.logged.lock() = logged;
        self.announce();
        let applied = self.applied.entry.index;
        self.raft.mut_store().end_turn(applied);
        Ok(self.raft.has_ready() || self.raft.store().has_put_off.get())
    }

    /// Goes on sending to the followers whose entries were put off, until they are again.
    fn resume_catching_up(&mut self) {
        if !self.raft.store().has_put_off.take() || !self.is_leader() {
            return;
        }
        let raft = &mut self.raft.raft;
        for &id in self.peers.keys() {
            for _ in 0..=storage::READS_PER_TURN {
                let next = raft.prs().get(id).map(|progress| progress.next_idx);
                if next.is_some_and(|next| next <= raft.raft_log.last_index()) {
                    raft.send_append(id);
                }
            }
        }
    }

    fn handle_ready(&mut self, turn: &mut Turn) -> Result<()> {
        let mut ready = self.raft.ready();
        let (hard, (snapshot, pedigree)) =
            (self.raft.raft.hard_state(), self.restoring.take().unzip());
        let base = snapshot.as_ref().map(|applied| applied.entry);
        let promises = !ready.persisted_messages().is_empty();
        let mut messages =
            if promises { ready.take_persisted_messages() } else { ready.take_messages() };
        let mut entries = ready.take_entries();
        self.mark_reign(&mut entries, &mut messages);
        let storage = self.raft.mut_store();
        base.into_iter().for_each(|base| storage.give_up_after(self.applied.entry.index, base));
        if let Some(write) =
            storage.save(&hard, base.zip(pedigree), entries, ready.committed_entries())
        {
            turn.writes.push(write);
            let (turn, since) = (turn.number, self.now);
            self.unsynced.push_back(Unsynced {
                turn,
                since,
                ready: 0,
                messages: Vec::new(),
                snapshot,
            });
        }
        for message in messages {
            let waits = promises && message.msg_type != MessageType::MsgHeartbeatResponse;
            let way = self.way(&message);
            let Some((to, envelope)) = self.seal(message) else { continue };
            match (self.unsynced.back_mut(), way) {
                (_, Way::Withheld) => {}
                (Some(unsynced), _) if waits => unsynced.messages.push((to, envelope)),
                (_, Way::Usual) => turn.send(to, envelope),
                (_, Way::Bulk) => {
                    let bundle = Bundle(vec![envelope], self.node.notes.postmark());
                    self.node.host.send(&to, BulkBundle(bundle, self.group.urgent));
                }
            }
        }
        let (number, committed) = (ready.number(), ready.take_committed_entries());
        self.raft.advance_append_async(ready);
        match self.unsynced.back_mut() {
            Some(unsynced) => unsynced.ready = number,
            None => self.raft.on_persist_ready(number),
        }
        committed.into_iter().try_for_each(|entry| self.hand_to_applier(entry, turn))
    }

    /// Raft leaves a new leader's first entry empty. This gives it its [mark](crate::pedigree), before any copy of it
    /// is saved or sent. A boot is random, and leads only once in a term.
    fn mark_reign(&self, entries: &mut [Entry], messages: &mut [Message]) {
        let term = self.raft.raft.term;
        if !self.is_leader() || self.raft.store().last_entry().term == term {
            return;
        }
        let first = entries.iter().find(|it| it.term == term).map(|it| (it.term, it.index));
        let copies =
            entries.iter_mut().chain(messages.iter_mut().flat_map(|it| it.entries.iter_mut()));
        for entry in copies.filter(|it| Some((it.term, it.index)) == first) {
            entry.data = pedigree::first_entry(self.mark);
        }
    }

    fn way(&mut self, message: &Message) -> Way {
        let matched = self.raft.raft.prs().get(message.to).map_or(0, |progress| progress.matched);
        let Some(peer) = self.peers.get_mut(&message.to) else { return Way::Usual };
        peer.freight.way(message, peer.boot, matched, self.now)
    }

    fn seal(&mut self, mut message: Message) -> Option<(Address, Envelope)> {
        match message.msg_type {
            MessageType::MsgSnapshot => {
                self.send_snapshot(message.to);
                return None;
            }
            MessageType::MsgAppendResponse if !message.reject => {
                if self.recovery.is_surveying() && Rule::NoAcknowledgementWhileSurveying.holds() {
                    // Enough to keep entries coming, and never enough to commit one.
                    message.index = message.index.min(self.raft.raft.raft_log.committed);
                }
                // Most repeats answer a bare notice of commit. A needed one is asked for again.
                let acknowledged = Some(EntryId { term: message.term, index: message.index });
                let peer = self.peers.get_mut(&message.to)?;
                if std::mem::replace(&mut peer.acknowledged, acknowledged) == acknowledged {
                    return None;
                }
            }
            _ => {}
        }
        self.envelope(message.to, Body::Raft(RaftMessage::pack(message)))
    }

    /// The writes of every turn through `number` are durable.
    pub fn synced(&mut self, number: u64, turn: &mut Turn) {
        while let Some(synced) = self.unsynced.pop_front_if(|unsynced| unsynced.turn <= number) {
            self.raft.on_persist_ready(synced.ready);
            synced.messages.into_iter().for_each(|(to, envelope)| turn.send(to, envelope));
            if let Some(snapshot) = synced.snapshot {
                self.group.enqueue(Job::Settle { install: true });
                self.applied.entry = snapshot.entry;
                self.raft.advance_apply_to(snapshot.entry.index);
            }
        }
    }

    fn hand_to_applier(&mut self, entry: Entry, turn: &mut Turn) -> Result<()> {
        let id = EntryId { term: entry.term, index: entry.index };
        let mut membership = None;
        if entry.entry_type == EntryType::EntryConfChange {
            let next = Seating { entry: id, seats: format::decode(&entry.context)? };
            self.reseat(&next)?;
            membership = Some(next);
        }
        self.applied.entry = id;
        self.raft.advance_apply_to(id.index);
        let (cost, waiters) = (storage::cost(&entry), self.take_waiters(id));
        let backlog = self.group.backlog.fetch_add(cost, Relaxed) + cost;
        // Nobody waits for an urgent machine's followers, which hear of commits late anyway. Their
        // thread is woken by the next tick, and applies a dozen entries for little more than one.
        let can_wait = self.group.urgent && !self.is_leader() && backlog < IDLE_BACKLOG_BYTES;
        if !can_wait || membership.is_some() {
            turn.fed.push(self.group.clone());
        }
        turn.unflushed_bytes += cost;
        let commands = entry.data;
        let due = (!can_wait).then(Instant::now);
        let committed = Committed { entry: id, commands, membership, waiters, cost, due };
        self.group.applier.enqueue(self.group.id, Job::Apply(committed));
        Ok(())
    }

    /// Those who wait for this entry. Once a later term has committed, what is left of an earlier
    /// one never will.
    fn take_waiters(&mut self, committed: EntryId) -> Vec<Waiter> {
        while let Some((id, waiters)) = self.proposed.pop_front_if(|(id, _)| *id <= committed) {
            if id == committed {
                return waiters;
            }
            for waiter in waiters {
                _ = waiter.send(Err(ProposeError::NotLeader { hint: self.leader().cloned() }));
            }
        }
        Vec::new()
    }

    /// Switches Raft to `next`. That is one change, except for a replica that knew no membership.
    pub(super) fn reseat(&mut self, next: &Seating) -> Result<()> {
        let previous = std::mem::replace(&mut self.applied.membership, next.clone());
        self.true_seating = None;
        let gains = |seat, change| {
            let seats = &previous.seats;
            next.with(seat)
                .filter(move |node| seats.get(node) != Some(&seat))
                .map(move |node| (node, change))
        };
        let gone = previous.seats.keys().filter(|node| !next.seats.contains_key(node));
        let changes = gains(Seat::Voter, ConfChangeType::AddNode)
            .chain(gains(Seat::Learner, ConfChangeType::AddLearnerNode))
            .chain(gone.map(|node| (node, ConfChangeType::RemoveNode)));
        for (node, change_type) in changes {
            let change =
                ConfChange { change_type, node_id: raft_id(node), ..ConfChange::default() };
            let changed = self.raft.apply_conf_change(&change);
            changed.map_err(|error| Error::Corrupt(format!("membership {next:?}: {error}")))?;
        }
        self.recovery.newest.learn(next);
        self.farewells.forget();
        self.meet_members();
        if !next.is_voter(self.address()) && self.raft.raft.state != raft::StateRole::Follower {
            self.step_down();
        }
        Ok(())
    }

    /// Tells the machine of a change of role, after the entries that are already on their way.
    fn announce(&mut self) {
        let term = self.raft.raft.term;
        if self.is_leader() {
            // We campaigned during this boot, so any entry of this term is a barrier.
            self.recovery.set_barrier(EntryId { term, index: 0 });
        }
        self.recovery.reach(self.applied.entry);
        let leading = self.is_leader() && self.applied.entry.term == term;
        let recovering = !self.recovery.is_over();
        if !recovering && self.announced.recovering {
            self.group.recovered_at.fetch_min(self.applied.entry.index, Relaxed);
            self.node.notes.set_lost(self.group.id, false);
        }
        let old = &self.announced;
        if (term, self.leader(), leading, recovering)
            == (old.term, old.leader.as_ref(), old.leading, old.recovering)
        {
            return;
        }
        if leading && !(old.leading && old.term == term) {
            self.take_office();
        }
        if !self.is_leader() {
            self.peers.values_mut().for_each(|peer| peer.transfer = None);
        }
        self.announced = Role { term, leader: self.leader().cloned(), leading, recovering };
        self.group.enqueue(Job::Announce(self.announced.clone()));
    }
}
