//! One group's Raft state, wrapped in the rules that the library lacks.
//!
//! The library replicates and counts votes. We decide when to campaign (`election`), which
//! messages it may see and send while recovering (`inbound`, `outbound`), what a leader
//! proposes (`lead`), and how a replica goes (`release`, `farewell`). Nothing here waits: writes and messages
//! go into the driver's [`Turn`], and committed entries to the applier.

mod ages;
mod bequest;
mod election;
mod farewell;
mod fork;
mod freight;
mod inbound;
mod lead;
mod outbound;
mod pact;
mod release;
mod strangers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use raft::{Config, RawNode, StateRole};
use tributary_host::{AbortHandle, Address, Bug};

use crate::apply::Role;
use crate::driver::{Event, Turn};
use crate::membership::{Seating, raft_id};
use crate::pedigree::{Overlap, Pedigree};
use crate::recovery::{Obstacle, Recovery};
use crate::shared::{Node, Shared, Waiter};
use crate::snapshot::Applied;
use crate::storage::Storage;
use crate::wire::{Body, Envelope, Standing};
use crate::{EntryId, Goal};

/// For this many ticks after hearing from its leader, a follower helps nobody depose it. A leader
/// steps down after as many without hearing from a majority.
const LEASE_TICKS: usize = 5;
/// A peer that has been silent for this long is not waited for.
const SILENCE_TICKS: u64 = 20;
/// How long a deposed leader's proposals wait to learn their fate.
const ORPHAN_TICKS: u64 = 10;
/// A replica takes no more entries while this many of its writes wait for the disk.
const MAX_UNSYNCED_TURNS: usize = 128;
/// A replica that stays stuck says so this seldom, or it would fill the log.
const COMPLAINT_TICKS: u64 = 600;
/// Entries are sent and applied in pieces of this size, so that one group cannot hold up the
/// others.
const MAX_MESSAGE_BYTES: usize = 256 << 10;

pub struct Replica {
    pub group: Arc<Shared>,
    node: Arc<Node>,
    raft: RawNode<Storage>,
    boot: u64,
    /// Of the [reigns](crate::pedigree) of this boot.
    mark: u32,
    /// Ticks since opening.
    now: u64,
    recovery: Recovery,
    /// For how many ticks the survey has been unable to end, with no leader to help.
    stuck_ticks: u64,
    /// The tick at which the survey first went by an operator's word that the disk is current.
    trusted_since: Option<u64>,
    /// It is about to be erased, and only answers surveys.
    released: bool,
    /// The committed entry that has released it, if one has.
    release: EntryId,
    /// It has said farewell, and takes no further part.
    has_departed: bool,
    /// It has met a [`fork`], and must not be erased.
    has_stopped: bool,
    farewells: farewell::Farewells,
    pact: pact::Pact,
    /// How many times a peer's boot has been news.
    meetings: u64,
    /// The last entry handed to the applier, and the membership as of then.
    applied: Applied,
    /// The applied membership, while a [`bequest`] has put another in its place.
    true_seating: Option<Seating>,
    /// The entry of the membership that a tick last found applied, and the first tick that did.
    reseated: (EntryId, u64),
    /// Every other member, and any stranger heard from lately, by Raft id.
    peers: BTreeMap<u64, Peer>,
    /// Those who wait for a report.
    surveyors: Vec<u64>,
    unsynced: VecDeque<Unsynced>,
    /// A snapshot that Raft has taken, and the log has yet to.
    restoring: Option<(Applied, Pedigree)>,
    /// The entries proposed here and not yet committed, oldest first.
    proposed: VecDeque<(EntryId, Vec<Waiter>)>,
    /// Where the latest batches of proposals end, oldest first.
    pipeline: [EntryId; lead::PIPELINE_BATCHES],
    /// The applied index at each of the store's recent flushes.
    flushes: VecDeque<u64>,
    /// The last entry that an operator wants [skipped](crate::apply::skips), and that it has got past.
    buried: u64,
    announced: Role,
    election: election::Timer,
    last_led: u64,
    next_hand_over: u64,
    /// While it leads: what was committed at each of the last ticks, oldest first.
    commits: [u64; lead::STRAGGLING_TICKS],
    /// While it leads: an index that it is timing its followers to reach, and since which tick.
    awaited: (u64, u64),
}

struct Peer {
    address: Address,
    /// Zero until it is heard from.
    boot: u64,
    /// The highest of its [`ages`] that we have heard.
    age: u64,
    /// Which of our meetings was with this boot.
    meeting: u64,
    standing: Standing,
    heard: u64,
    /// What we appended, as leader, on meeting this boot.
    barrier: Option<EntryId>,
    /// The last term and index that we acknowledged to it during this tick.
    acknowledged: Option<EntryId>,
    transfer: Option<Transfer>,
    freight: freight::Freight,
    /// It has been slow to save entries, and is not asked to lead before this tick.
    straggles_until: u64,
    /// It has recovered, or its survey had ended when it reported its term.
    has_surveyed: bool,
    overlap: Overlap,
    /// See [`strangers`].
    is_stranger: bool,
    /// It is one, and has said that we have a seat in its history.
    has_seated_us: bool,
}

/// A snapshot on its way. Dropping this stops it.
struct Transfer {
    id: u64,
    task: AbortHandle,
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// What must wait until a turn's writes are durable.
struct Unsynced {
    turn: u64,
    since: u64,
    ready: u64,
    messages: Vec<(Address, Envelope)>,
    snapshot: Option<Applied>,
}

impl Peer {
    fn new(address: Address) -> Self {
        let standing = Standing::Surveying;
        Self {
            address,
            boot: 0,
            age: 0,
            meeting: 0,
            standing,
            heard: 0,
            barrier: None,
            acknowledged: None,
            transfer: None,
            freight: Default::default(),
            straggles_until: 0,
            has_surveyed: false,
            overlap: Overlap::default(),
            is_stranger: false,
            has_seated_us: false,
        }
    }

    fn in_touch(&self, now: u64, within: u64) -> bool {
        self.boot != 0 && now - self.heard <= within
    }
}

impl Replica {
    pub fn new(
        node: Arc<Node>,
        group: Arc<Shared>,
        storage: Storage,
        entry: EntryId,
        membership: Seating,
    ) -> Self {
        let config = Config {
            id: raft_id(node.host.address()),
            election_tick: LEASE_TICKS,
            heartbeat_tick: 1,
            applied: entry.index,
            max_size_per_msg: MAX_MESSAGE_BYTES as u64,
            max_committed_size_per_ready: MAX_MESSAGE_BYTES as u64,
            max_inflight_msgs: 64,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: group.urgent,
            ..Config::default()
        };
        let mut recovery = Recovery::new(storage.known_membership().clone());
        recovery.newest.learn(&membership);
        let newborn = node.newborn.lock().remove(&group.id);
        if newborn || node.host.has_bug(Bug::RecoverySkipped) {
            recovery.finish();
            group.recovered_at.store(0, Relaxed);
        } else if storage.was_lost() {
            node.notes.set_lost(group.id, true);
        }
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = RawNode::new(&config, storage, &logger).expect("the configuration is valid");
        let random = node.host.random();
        let mut replica = Self {
            boot: ages::new_boot(random),
            mark: random as u32,
            now: 0,
            recovery,
            stuck_ticks: 0,
            trusted_since: None,
            released: false,
            release: EntryId::default(),
            has_departed: false,
            has_stopped: false,
            farewells: Default::default(),
            pact: Default::default(),
            meetings: 0,
            applied: Applied { entry, membership },
            true_seating: None,
            reseated: Default::default(),
            peers: BTreeMap::new(),
            surveyors: Vec::new(),
            unsynced: VecDeque::new(),
            restoring: None,
            proposed: VecDeque::new(),
            pipeline: Default::default(),
            flushes: VecDeque::new(),
            buried: 0,
            announced: Role::default(),
            election: election::Timer::default(),
            last_led: 0,
            next_hand_over: 0,
            commits: Default::default(),
            awaited: (0, 0),
            group,
            node,
            raft,
        };
        replica.group.opened_at.store(replica.last_entry().index, Relaxed);
        replica.meet_members();
        if newborn {
            replica.join_elections();
        }
        replica
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        self.now += 1;
        self.group.applier.wake();
        self.publish_seats();
        if self.has_departed {
            return;
        }
        self.seek_release(turn);
        self.count_strangers(turn);
        if self.released || self.has_stopped {
            return;
        }
        self.complain();
        self.bury_skipped();
        self.take_founders();
        self.go_on_alone();
        self.begin_bequest();
        let (now, newest, applied) = (self.now, &self.recovery.newest, &self.applied.membership);
        self.peers.retain(|_, peer| {
            peer.acknowledged = None;
            let seated = |membership: &Seating| membership.seats.contains_key(&peer.address);
            peer.in_touch(now, SILENCE_TICKS) || seated(newest) || seated(applied)
        });
        self.tick_pact(turn);
        if self.is_leader() {
            self.last_led = now;
            return self.tick_leader(turn);
        }
        if now - self.last_led > ORPHAN_TICKS {
            self.proposed.clear();
        }
        let leaderless = self.raft.raft.leader_id == raft::INVALID_ID;
        if self.recovery.is_surveying() || leaderless && !self.recovery.is_over() {
            self.survey(turn);
        }
        self.tick_election();
    }

    /// A leader changes seats only as its goal says, so this is still true after the tick's own steps.
    fn publish_seats(&mut self) {
        let membership = &self.applied.membership;
        if self.reseated.0 != membership.entry {
            self.reseated = (membership.entry, self.now);
        }
        let is_synced = self.unsynced.front().is_none_or(|write| write.since >= self.reseated.1);
        let is_settled = is_synced
            && membership.entry == self.recovery.newest.entry
            && !self.raft.raft.has_pending_conf();
        let goal = self.group.goal.lock();
        let seats = |goal: &Goal| membership.seats.keys().chain(&goal.voters).cloned().collect();
        *self.group.seats.lock() = goal.as_ref().filter(|_| is_settled).map(seats);
    }

    fn bury_skipped(&mut self) {
        let named = self.node.options.skipped.iter().filter_map(|it| it.index_in(self.group.id));
        let passed = named.filter(|index| *index <= self.group.written.load(Acquire)).max();
        if let Some(index) = passed.filter(|index| *index > self.buried) {
            self.buried = index;
            self.node.after_flush(Event::Passed(self.group.clone(), index));
        }
    }

    /// The store must be durable that far.
    pub fn discard_through(&mut self, index: u64, turn: &mut Turn) {
        turn.writes.extend(self.raft.mut_store().truncate(index));
    }

    fn take_founders(&mut self) {
        let founders = self.group.founders.lock().take();
        if let Some(founders) = founders.filter(|_| !self.applied.membership.is_known())
            && !self.recovery.newest.is_logged()
            && let Err(error) = self.reseat(&Seating::founded_by(founders))
        {
            self.node.host.fail(error);
        }
    }

    /// Asks every peer for a report.
    pub fn survey(&mut self, turn: &mut Turn) {
        for address in self.witnesses().unwrap_or_default() {
            if address != *self.address() {
                self.peers.entry(raft_id(&address)).or_insert_with(|| Peer::new(address));
            }
        }
        for &id in self.peers.keys() {
            self.send(id, Body::Survey(self.recovery.newest.clone()), turn);
        }
    }

    /// Deletes the log.
    pub fn erase(mut self, turn: &mut Turn) {
        self.node.notes.set_lost(self.group.id, false);
        let storage = self.raft.mut_store();
        storage.give_up_after(self.applied.entry.index, self.release);
        turn.writes.push(storage.erase(self.recovery.newest));
        turn.cuts.append(&mut storage.cuts);
    }

    /// Every node that is thought to hold a replica. `None` until the group has been steered.
    fn holders(&self) -> Option<BTreeSet<Address>> {
        let goal = self.group.goal.lock();
        goal.as_ref().map(|goal| goal.voters.iter().chain(&goal.holders).cloned().collect())
    }

    /// Those who must report besides the members. A replica that believes itself alone has nobody
    /// else to tell it that its disk is from before the group grew.
    fn witnesses(&self) -> Option<BTreeSet<Address>> {
        let is_alone = self.recovery.newest.seats.keys().eq([self.address()]);
        self.holders().map(|holders| if is_alone { holders } else { BTreeSet::new() })
    }

    fn complain(&mut self) {
        let obstacle = self.recovery.obstacle().filter(|_| self.leader().is_none());
        *self.group.obstacle.lock() = obstacle.cloned();
        self.stuck_ticks = if obstacle.is_some() { self.stuck_ticks + 1 } else { 0 };
        // Nodes start apart, and reports can be older than the evidence: a moment means nothing.
        let group = self.group.id.0;
        match obstacle.filter(|_| self.stuck_ticks % COMPLAINT_TICKS == 2 * SILENCE_TICKS) {
            Some(Obstacle::Loss) => tracing::error!(
                group,
                "a majority of this group's replicas have lost their data, so it stays stopped; \
                 bring back one of their disks, or see --accept-data-loss in the runbook"
            ),
            Some(obstacle @ Obstacle::Strangers(_)) => tracing::error!(group, "{obstacle}"),
            Some(obstacle) => tracing::warn!(
                group,
                "{obstacle}; bring the missing node back, or see `tributary resume`"
            ),
            None => {}
        }
    }

    fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Whether the applier has been handed all that is committed.
    fn is_idle(&self) -> bool {
        self.restoring.is_none() && !self.raft.raft.raft_log.has_next_entries()
    }

    fn address(&self) -> &Address {
        self.node.host.address()
    }

    fn leader(&self) -> Option<&Address> {
        match self.is_leader() {
            true => Some(self.address()),
            false => self.peers.get(&self.raft.raft.leader_id).map(|peer| &peer.address),
        }
    }

    fn last_entry(&self) -> EntryId {
        let log = &self.raft.raft.raft_log;
        EntryId { term: log.last_term(), index: log.last_index() }
    }

    fn step_down(&mut self) {
        let term = self.raft.raft.term;
        self.raft.raft.become_follower(term, raft::INVALID_ID);
    }

    fn meet_members(&mut self) {
        for address in self.recovery.newest.seats.keys().chain(self.applied.membership.seats.keys())
        {
            if address != self.node.host.address() {
                self.peers.entry(raft_id(address)).or_insert_with(|| Peer::new(address.clone()));
            }
        }
    }

    fn envelope(&self, to: u64, body: Body) -> Option<(Address, Envelope)> {
        let peer = self.peers.get(&to)?;
        let standing = if self.recovery.is_surveying() {
            Standing::Surveying
        } else if self.group.status.borrow().recovering {
            Standing::CatchingUp
        } else if self.node.is_leaving() {
            Standing::Leaving
        } else if self.node.is_stalling() {
            Standing::Stalling
        } else {
            Standing::Ready
        };
        let (group, from_boot, to_boot) =
            (self.group.id, ages::aged(self.boot, self.now), ages::aged(peer.boot, peer.age));
        let is_implied = matches!(&body, Body::Raft(it) if peer.overlap.term() == Some(it.term));
        let descent = (!is_implied).then(|| self.raft.store().descent(peer.overlap));
        Some((
            peer.address.clone(),
            Envelope { group, from_boot, to_boot, standing, descent, body },
        ))
    }

    fn send(&self, to: u64, body: Body, turn: &mut Turn) {
        if let Some((address, envelope)) = self.envelope(to, body) {
            turn.send(address, envelope);
        }
    }
}
