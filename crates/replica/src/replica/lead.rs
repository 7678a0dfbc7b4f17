//! A leader's duties: proposing, steering the membership, and bringing followers back.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raft::eraftpb::{ConfChange, Entry};
use raft::{ProgressState, SnapshotStatus};
use tributary_host::{Address, Bug};

use super::{
    LEASE_TICKS, MAX_MESSAGE_BYTES, MAX_UNSYNCED_TURNS, Peer, Replica, SILENCE_TICKS, Transfer,
};
use crate::driver::{Event, Turn};
use crate::membership::{Seat, SeatChange, raft_id};
use crate::shared::Proposed;
use crate::wire::{Body, Standing};
use crate::{Evidence, Goal, ProposeError, format, snapshot};

/// Commands queue while this many batches are uncommitted, so batches grow with the load.
pub const PIPELINE_BATCHES: usize = 2;
/// They also queue, and are then refused, while more than this waits for the machine.
const MAX_BACKLOG_BYTES: usize = 4 << 20;
/// A leader whose disk has not answered for this long makes way.
const STUCK_DISK_TICKS: u64 = 30;
/// A replica straggles if it has not saved what a majority had saved this long ago. If all disks
/// are equally slow, none does.
pub const STRAGGLING_TICKS: usize = 3;
/// For this long afterwards, it is not asked to lead.
const STRAGGLER_MEMORY_TICKS: u64 = 30;
/// An answer that takes this long may be the link's fault. A leader that is deposed has waited longer.
const SLOW_ANSWER_TICKS: u64 = LEASE_TICKS as u64 - 1;
/// How long a new leader stays, in case its predecessor had an older goal.
const TENURE_TICKS: u64 = 5;
/// Proposals wait during a hand-over, so one that failed is not soon tried again.
const HAND_OVER_RETRY_TICKS: u64 = 50;
/// Writes wait for a leader that is stalling in any case.
const STALLED_RETRY_TICKS: u64 = 2 * LEASE_TICKS as u64;
/// How far behind a follower may be, and count as caught up.
const FIT_LAG_ENTRIES: u64 = 256;
/// How many more flushes' worth of log is kept for a follower that is catching up.
const EXTRA_FLUSHES: usize = 64;
/// How many lost entries are replaced at a time.
const PADDING_ENTRIES: u64 = 4096;
/// A pause after a failed transfer, so that a peer that is down is not sent one after another.
const SNAPSHOT_RETRY: Duration = Duration::from_millis(300);

impl Replica {
    pub(super) fn take_office(&mut self) {
        tracing::debug!(group = self.group.id.0, term = self.raft.raft.term, "leading");
        self.node.metrics.elections.increment();
        self.next_hand_over = self.now + TENURE_TICKS;
        (self.commits, self.awaited) = Default::default();
    }

    pub(super) fn propose_queued(&mut self, turn: &mut Turn) {
        let term = self.raft.raft.term;
        while self.group.has_proposals() && (!self.is_leader() || self.has_room()) {
            let paced = self.is_leader() && !self.group.urgent;
            if paced && !turn.rounds.admit(self.group.id, self.group.is_pressing()) {
                return;
            }
            let mut batch = self.group.take_proposals(MAX_MESSAGE_BYTES);
            let holds =
                |only_in: Option<u64>| self.is_leader() && only_in.is_none_or(|only| only == term);
            for refused in batch.extract_if(.., |proposed| !holds(proposed.only_in_term)) {
                _ = refused
                    .waiter
                    .send(Err(ProposeError::NotLeader { hint: self.leader().cloned() }));
            }
            if !batch.is_empty() {
                self.append(batch);
            }
        }
    }

    /// Appends a batch as one entry, but for the commands that stand alone.
    fn append(&mut self, batch: Vec<Proposed>) {
        let mut last = self.last_entry();
        let (mut entries, rules) = (Vec::new(), format::rules_at(self.node.host.version()));
        let mut batch = batch.into_iter().peekable();
        while let Some(first) = batch.next() {
            let shares = !first.stands_alone;
            let rest = std::iter::from_fn(|| batch.next_if(|next| shares && !next.stands_alone));
            let run: Vec<_> = std::iter::once(first).chain(rest).collect();
            let data =
                format::encode_commands(rules, run.iter().map(|proposed| &proposed.command[..]));
            entries.push(Entry { data: data.into(), ..Entry::default() });
            last.index += 1;
            self.proposed
                .push_back((last, run.into_iter().map(|proposed| proposed.waiter).collect()));
        }
        assert!(self.raft.raft.append_entry(&mut entries), "Raft has no limit of its own");
        self.raft.raft.bcast_append();
        self.pipeline.rotate_left(1);
        self.pipeline[PIPELINE_BATCHES - 1] = last;
        self.last_led = self.now;
    }

    fn has_room(&self) -> bool {
        let (raft, oldest) = (&self.raft.raft, self.pipeline[0]);
        raft.lead_transferee.is_none()
            && self.lost_entries() == 0
            && (oldest.term < raft.term || oldest.index <= raft.raft_log.committed)
            && self.unsynced.len() < MAX_UNSYNCED_TURNS
            && self.group.backlog.load(Relaxed) <= MAX_BACKLOG_BYTES
    }

    /// How far the log falls short of where the group is known to have got, if that is accepted.
    fn lost_entries(&self) -> u64 {
        if !self.node.has_accepted_loss() || self.is_bequeathing() {
            return 0;
        }
        match self.group.goal.lock().as_ref().map(|goal| goal.evidence) {
            Some(Evidence::Reached(known)) => known.index.saturating_sub(self.last_entry().index),
            _ => 0,
        }
    }

    /// Puts empty entries in the places of lost ones, for which readers would otherwise wait.
    fn pad_log(&mut self) {
        let (count, log) = (self.lost_entries().min(PADDING_ENTRIES), &self.raft.raft.raft_log);
        if count > 0 && self.is_leader() && log.last_index() - log.committed < PADDING_ENTRIES {
            let mut entries = vec![Entry::default(); count as usize];
            assert!(self.raft.raft.append_entry(&mut entries), "Raft has no limit of its own");
            self.raft.raft.bcast_append();
        }
    }

    /// Appends an entry for a recovering peer to reach, unless it has one from this term.
    pub(super) fn raise_barrier(&mut self, id: u64, turn: &mut Turn) {
        let raft = &self.raft.raft;
        let has_one = self.peers[&id].barrier.is_some_and(|barrier| barrier.term == raft.term);
        if has_one || !self.is_leader() || raft.prs().get(id).is_none() {
            return;
        }
        if self.raft.propose(Vec::new(), Vec::new()).is_ok() {
            let barrier = self.last_entry();
            self.peers.entry(id).and_modify(|peer| peer.barrier = Some(barrier));
            self.send(id, Body::Barrier(barrier), turn);
        }
    }

    pub(super) fn tick_leader(&mut self, turn: &mut Turn) {
        let stuck =
            self.unsynced.front().is_some_and(|write| self.now - write.since > STUCK_DISK_TICKS);
        if stuck && self.applied.membership.with(Seat::Voter).count() > 1 {
            return self.step_down();
        }
        // The heirs of a bequest survey until they have its whole log.
        let is_bequeathing = self.is_bequeathing();
        for (&id, peer) in &mut self.peers {
            let progress = self.raft.raft.mut_prs().get_mut(id);
            if progress.as_ref().is_none_or(|progress| progress.state != ProgressState::Snapshot) {
                peer.transfer = None;
            }
            // It cannot help to commit, so it is no reason to stay in office.
            let is_no_help = peer.standing == Standing::Surveying && !is_bequeathing;
            if let Some(progress) = progress.filter(|_| is_no_help) {
                progress.recent_active = false;
            }
        }
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| !peer.standing.is_staying()) {
            if let Some(barrier) = peer.barrier {
                self.send(id, Body::Barrier(barrier), turn);
            }
        }
        self.raft.tick();
        self.pad_log();
        self.time_answers();
        self.avoid_stragglers();
        self.steer();
    }

    /// A leader applies only what it has saved itself, so its slow disk would slow every write.
    fn avoid_stragglers(&mut self) {
        let raft = &self.raft.raft;
        let overdue = std::mem::replace(&mut self.commits[0], raft.raft_log.committed);
        self.commits.rotate_left(1);
        for (&id, peer) in &mut self.peers {
            let lags = raft.prs().get(id).is_some_and(|progress| progress.matched < overdue);
            if lags && peer.standing.is_staying() {
                peer.straggles_until = self.now + STRAGGLER_MEMORY_TICKS;
            }
        }
        if raft.raft_log.persisted < overdue && self.is_leader() && self.now >= self.next_hand_over
        {
            let voters = self.applied.membership.with(Seat::Voter);
            if let Some(heir) = voters.filter(|node| self.may_inherit(node)).map(raft_id).min() {
                self.next_hand_over = self.now + HAND_OVER_RETRY_TICKS;
                self.raft.transfer_leader(heir);
            }
        }
    }

    /// Asks for a [sounding](crate::soundings) while a voter that runs is slow to answer. One is enough,
    /// since what fills the link may all come from that one. The time runs from our own sync.
    fn time_answers(&mut self) {
        let (raft, (index, since)) = (&self.raft.raft, self.awaited);
        let voters = self.applied.membership.with(Seat::Voter);
        let runs = |it: &Peer| it.standing.is_staying() && it.in_touch(self.now, SILENCE_TICKS);
        let followers = voters.clone().filter(|it| self.peers.get(&raft_id(it)).is_some_and(runs));
        let is_late = |it| raft.prs().get(raft_id(it)).is_some_and(|it| it.matched < index);
        let followers = Vec::from_iter(followers);
        if !followers.iter().copied().any(is_late) {
            self.awaited = (raft.raft_log.persisted, self.now);
        } else if self.now >= since + SLOW_ANSWER_TICKS {
            if followers.len() >= 2 {
                _ = self.node.kept_waiting.try_send(followers.iter().copied().cloned().collect());
            }
            // A hand-over needs a follower to catch up within a lease, which a full link may not allow.
            let electors = followers.iter().filter(|it| self.is_steady(it)).count();
            if 2 * electors > voters.count() && self.node.is_narrow() {
                self.step_down();
            }
        }
    }

    fn may_inherit(&self, node: &Address) -> bool {
        let peer = self.peers.get(&raft_id(node));
        node != self.address()
            && self.is_fit(node)
            && peer.is_some_and(|peer| self.now >= peer.straggles_until)
            && (self.is_steady(node) || self.node.is_stalling())
    }

    fn is_steady(&self, node: &Address) -> bool {
        self.peers.get(&raft_id(node)).is_some_and(|peer| peer.standing == Standing::Ready)
    }

    /// One of the other voters that are fit to lead and that `suit`, by hash, so that one node does
    /// not inherit every group.
    fn heir(&self, suits: impl Fn(&Address) -> bool) -> Option<u64> {
        let voters = self.applied.membership.with(Seat::Voter);
        let heirs = voters.filter(|it| *it != self.address() && self.is_fit(it) && suits(it));
        heirs.map(raft_id).min_by_key(|id| id.rotate_left(self.group.id.0))
    }

    fn steer(&mut self) {
        let raft = &self.raft.raft;
        let in_office = self.is_leader() && self.applied.entry.term == raft.term;
        if !in_office || raft.has_pending_conf() || raft.lead_transferee.is_some() {
            return;
        }
        if self.node.is_leaving() {
            return self.heir(|_| true).into_iter().for_each(|it| self.raft.transfer_leader(it));
        }
        let is_better = |node: &Address| self.is_steady(node) && self.may_inherit(node);
        if self.node.is_stalling()
            && self.now >= self.next_hand_over
            && let Some(heir) = self.heir(is_better)
        {
            self.next_hand_over = self.now + STALLED_RETRY_TICKS;
            return self.raft.transfer_leader(heir);
        }
        let is_careless = self.node.host.has_bug(Bug::DeadVoterUnseatedLast);
        // A new leader has yet to hear from those that are alive.
        let is_dead = |node: &Address| {
            let peer = self.peers.get(&raft_id(node));
            self.now >= self.next_hand_over
                && peer.is_some_and(|it| !it.in_touch(self.now, SILENCE_TICKS))
                && !is_careless
        };
        // Whether a silent voter is dead decides the order of the steps that replace it.
        let is_in_doubt = |node: &Address| {
            let peer = self.peers.get(&raft_id(node));
            peer.is_some_and(|it| !it.in_touch(self.now, LEASE_TICKS as u64 / 2))
                && !is_dead(node)
                && !is_careless
        };
        let goal = self.group.goal.lock();
        let is_clear = |goal: &&Goal| {
            let mut voters = self.applied.membership.with(Seat::Voter);
            goal.voters.is_empty() || voters.all(|it| goal.voters.contains(it) || !is_in_doubt(it))
        };
        let step = goal.as_ref().filter(is_clear).and_then(|goal| {
            self.applied.membership.next_step(
                goal,
                self.address(),
                |node| self.is_fit(node),
                is_dead,
            )
        });
        drop(goal);
        match step {
            Some(SeatChange::Reseat(seats)) => {
                // The seats ride in the context. The change itself only marks the entry's kind.
                _ = self.raft.propose_conf_change(format::encode(&seats), ConfChange::default());
            }
            Some(SeatChange::HandOver(heir))
                if self.now >= self.next_hand_over && self.may_inherit(&heir) =>
            {
                self.next_hand_over = self.now + HAND_OVER_RETRY_TICKS;
                self.raft.transfer_leader(raft_id(&heir));
            }
            Some(SeatChange::HandOver(_)) | None => {}
        }
    }

    fn is_fit(&self, node: &Address) -> bool {
        let (raft, id) = (&self.raft.raft, raft_id(node));
        let (Some(peer), Some(progress)) = (self.peers.get(&id), raft.prs().get(id)) else {
            return id == raft.id;
        };
        peer.standing.is_staying()
            && peer.in_touch(self.now, LEASE_TICKS as u64 / 2)
            && progress.matched > 0
            && progress.matched + FIT_LAG_ENTRIES >= raft.raft_log.committed
    }

    pub(super) fn send_snapshot(&mut self, to: u64) {
        let leads = self.is_leader();
        let Some(peer) = self.peers.get_mut(&to).filter(|_| leads) else { return };
        let (node, group, address) = (self.node.clone(), self.group.clone(), peer.address.clone());
        let (term, transfer) = (self.raft.raft.term, node.host.random());
        let task = self.node.host.spawn(async move {
            let arrived = snapshot::send(&node, &group, &address, term, transfer).await.is_some();
            if !arrived {
                tokio::time::sleep(SNAPSHOT_RETRY).await;
            }
            _ = node.events.send(Event::SnapshotSent { group: group.id, to, transfer, arrived });
        });
        peer.transfer = Some(Transfer { id: transfer, task });
    }

    pub fn snapshot_sent(&mut self, to: u64, transfer: u64, arrived: bool) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        if peer.transfer.take_if(|current| current.id == transfer).is_some() {
            let status = if arrived { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
            self.raft.report_snapshot(to, status);
        }
    }

    /// The store is durable through `index`. Discards the log up to a flush some way back; every
    /// replica keeps that much, since any may come to lead.
    pub fn flushed(&mut self, index: u64, turn: &mut Turn) {
        let options = &self.node.options;
        let retained = options.retained_bytes / options.flush_bytes.max(1);
        let followers = self
            .peers
            .iter()
            .filter(|(_, peer)| self.is_leader() && peer.in_touch(self.now, SILENCE_TICKS));
        let slowest =
            followers.filter_map(|(&id, _)| Some(self.raft.raft.prs().get(id)?.matched)).min();
        self.flushes.push_back(index);
        while self.flushes.len() > retained {
            let needed = slowest.is_some_and(|matched| matched < self.flushes[0]);
            if needed && self.flushes.len() <= retained + EXTRA_FLUSHES {
                break;
            }
            let oldest = self.flushes.pop_front();
            turn.writes.extend(oldest.and_then(|index| self.raft.mut_store().truncate(index)));
        }
    }
}
