//! The root's part: who may hold a lease, and so which epoch is ready. Here that is called settled, as it is
//! once its [time](crate::schedule) has come too.
//!
//! A node is put on the roll once the tree answers for it, unless it is [barred](super::bars). It is struck off when it holds up an epoch and
//! waiting would be in vain: its lease has run out, or it is down, or it has had its [`patience`]. Any other
//! is waited for, be it changing parents or busy with a very large write, so that its hits go on. A node
//! that is called slow, or is forgotten, is struck off at once.
//!
//! Invariant: an epoch settles only if each node shows it, or was struck off a roll that a majority of the
//! voters have noted, and the time that they said was left has passed.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Address;

use super::LEASE;
use super::bars::Bars;
use super::length::{self, FEW_NODES, LONGEST};
use super::register::{Note, Ready, Roll};
use crate::relay::messages::{Account, NodeSet};
use crate::relay::{CUT_OFF, HEARTBEAT, LONGEST_RESPITE};
use crate::{Epoch, Membership, NodeId};

/// The writes that waited are still answered within a statement's default timeout.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(3);
const _: () = assert!(LONGEST_RESPITE.as_millis() < LONGEST_WAIT.as_millis());
/// In the largest cluster, the children of a relay that has failed still have time to find another.
const SHORTEST_WAIT: Duration = Duration::from_millis(350);
/// A node that has outlasted a wait is for this long given only the length of a lease. Otherwise each large write
/// would stop all others for as long, and as vainly.
const PROBATION: Duration = Duration::from_secs(30);
/// While an epoch is held up, the voters are asked this often for news of those it waits for.
const INQUIRY: Duration = Duration::from_millis(20);
/// Stands for whoever was on an earlier root's roll and is not on this one's. No node has this id.
const STRANGERS: NodeId = NodeId(0);

/// For how long a node that keeps renewing may hold an epoch up. Stalls add up over nodes, and of a thousand some
/// are always behind. So each has a share of the longest wait, unless all are busy with a very large write.
pub(crate) fn patience(membership: &Membership, is_busy: bool) -> Duration {
    let nodes = if is_busy { 0 } else { membership.live_nodes().len() as u32 };
    (LONGEST_WAIT * FEW_NODES / nodes.max(FEW_NODES)).max(SHORTEST_WAIT)
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    OnRoll,
    /// Since the roll of this number. Once a majority has noted that, it is known when its lease has ended.
    StruckOff(u64, Option<Instant>),
}

/// A node that may have a lease.
struct Holder {
    shown: Epoch,
    standing: Standing,
}

/// A voter's latest note.
struct Noted {
    number: u64,
    /// Whoever that roll lacks has no lease from this voter after this.
    until: Instant,
    /// The awaited whose leases are not running there.
    lapsed: NodeSet,
    /// When the next of the others' ends, unless it is renewed.
    next_lapse: Option<Instant>,
    settled: Epoch,
}

/// See [`Holders::news`].
pub(crate) type News = (u64, bool, Epoch);

pub(crate) struct Holders {
    term: u64,
    /// Of the current roll.
    number: u64,
    voters: Vec<Address>,
    elected: Instant,
    /// The sequencer's newest epoch then. Any of those may have settled.
    inherited: Epoch,
    /// The newest that the tree has said some nodes show.
    reached: Epoch,
    settled: Epoch,
    /// See [`Holders::agreed`].
    agreed: Epoch,
    /// The newest that has settled without being [moved](super::motion), and so needs a call of the roll.
    called: Epoch,
    moved: Epoch,
    by_id: BTreeMap<NodeId, Holder>,
    notes: BTreeMap<Address, Noted>,
    /// When each node last outlasted a wait.
    outlasted: BTreeMap<NodeId, Instant>,
    bars: Bars,
}

impl Holders {
    /// For a root that has just been elected. It keeps every live node on the roll, so that none loses its
    /// lease by the election, but for those that have `bars`.
    /// This node's `last` term may have been the same one.
    pub fn new(
        (term, inherited): (u64, Epoch),
        settled: Epoch,
        (last, bars): (Option<&Holders>, Bars),
        membership: &Membership,
        now: Instant,
    ) -> Holders {
        let number = last.map_or(0, |last| last.number + 1);
        let holder = |standing| Holder { shown: Epoch(0), standing };
        let live = membership.live_nodes().iter().copied();
        let live = live.filter(|it| !bars.contains(*it)).map(|it| (it, holder(Standing::OnRoll)));
        Holders {
            term,
            number,
            voters: Vec::new(),
            elected: now,
            inherited,
            reached: settled,
            settled,
            agreed: settled,
            called: settled,
            moved: settled,
            by_id: live.chain([(STRANGERS, holder(Standing::StruckOff(number, None)))]).collect(),
            notes: BTreeMap::new(),
            outlasted: BTreeMap::new(),
            bars,
        }
    }

    /// For planted bugs.
    pub fn keep_only(&mut self, keeps: impl Fn(NodeId) -> bool) {
        self.by_id.retain(|node, _| keeps(*node));
    }

    /// The same.
    pub fn forget_barred(&mut self) {
        self.by_id.retain(|node, _| !self.bars.contains(*node));
    }

    pub fn barred(&self) -> usize {
        self.bars.count()
    }

    /// No later epoch has settled, under this root or an earlier one.
    fn floor(&self) -> Epoch {
        self.settled.max(self.inherited)
    }

    /// The newest epoch that a majority of the voters know to have settled. Only that is made known.
    pub fn agreed(&self) -> Epoch {
        self.agreed
    }

    /// Changes whenever the voters have to be told at once.
    pub fn news(&self) -> News {
        (self.number, self.is_held_up(), self.called)
    }

    /// Has `make` move what has newly settled to the voters. Failing that, the roll is called.
    pub fn tell_voters(&mut self, make: impl FnOnce(Epoch, &[Address]) -> bool) {
        if self.settled <= self.moved.max(self.called) {
            return;
        }
        if !make(self.settled, &self.voters) {
            self.called = self.settled;
            return;
        }
        self.moved = self.settled;
        if self.voters.len() == 1 {
            self.agreed = self.moved;
        }
    }

    /// A child has seconded a motion, and so takes `epoch` to have settled.
    pub fn take_second(&mut self, epoch: Epoch) {
        self.agreed = self.agreed.max(epoch.min(self.moved));
    }

    fn is_held_up(&self) -> bool {
        self.settled < self.reached
    }

    pub fn voters(&self) -> &[Address] {
        &self.voters
    }

    pub fn follow_voters(&mut self, voters: Vec<Address>) {
        if voters != self.voters {
            (self.voters, self.number) = (voters, self.number + 1);
            self.notes.clear();
        }
    }

    fn on_roll(&self) -> impl Iterator<Item = (NodeId, &Holder)> {
        let all = self.by_id.iter().map(|(node, holder)| (*node, holder));
        all.filter(|(_, holder)| holder.standing == Standing::OnRoll)
    }

    /// `membership` is no older than `known`. Until that is the inherited epoch, an earlier root may have known more.
    /// So much time is `left` until the release of the last epoch that is ready.
    pub fn roll(&self, known: Epoch, membership: &Membership, left: Duration) -> Roll {
        let awaited = self.on_roll().filter(|(_, holder)| holder.shown < self.reached);
        Roll {
            version: (self.term, self.number),
            voters: self.voters.clone(),
            holders: self.on_roll().map(|(node, _)| node).collect(),
            floor: self.floor(),
            ready: Ready { epoch: self.settled, left },
            awaited: awaited.map(|(node, _)| node).collect(),
            longest: if known < self.inherited { LONGEST } else { length::longest(membership) },
        }
    }

    pub fn take_account(&mut self, account: &Account, membership: &Membership, now: Instant) {
        self.reached = self.reached.max(account.done);
        for node in account.covers.iter() {
            let holder = self.by_id.get_mut(&node);
            let is_on_roll = holder.as_ref().is_some_and(|it| it.standing == Standing::OnRoll);
            holder.into_iter().for_each(|holder| holder.shown = holder.shown.max(account.done));
            let is_fit = || membership.is_live(node) && !membership.is_slow(node);
            if !is_on_roll && is_fit() && self.bars.admits(node, now) {
                self.by_id.insert(node, Holder { shown: account.done, standing: Standing::OnRoll });
                self.number += 1;
                self.notes.values_mut().for_each(|noted| noted.lapsed.remove(node));
            }
        }
    }

    pub fn take_note(&mut self, voter: Address, roll: &Roll, note: Note, now: Instant) {
        let number = roll.version.1;
        if roll.voters != self.voters || self.notes.get(&voter).is_some_and(|it| it.number > number)
        {
            return;
        }
        // What was said of an earlier roll may be of a node that has been put back since.
        let mut lapsed =
            if number == self.number { roll.awaited.clone() } else { NodeSet::default() };
        let next_lapse = note.running.iter().map(|(.., left)| now + *left).min();
        for (node, shown, _) in note.running {
            lapsed.remove(node);
            self.by_id.entry(node).and_modify(|holder| holder.shown = holder.shown.max(shown));
        }
        let settled =
            self.notes.get(&voter).map_or(roll.ready.epoch, |it| it.settled.max(roll.ready.epoch));
        self.notes
            .insert(voter, Noted { number, until: now + note.left, lapsed, next_lapse, settled });
        let mut known = Vec::from_iter(self.notes.values().map(|noted| noted.settled));
        known.sort_unstable();
        let of_most = known.into_iter().nth_back(self.voters.len() / 2);
        self.agreed = self.agreed.max(of_most.unwrap_or_default());
    }

    /// Strikes off and returns those that are not worth a wait. `arrival` says when an epoch came.
    pub fn strike_off(
        &mut self,
        membership: &Membership,
        arrival: impl Fn(Epoch) -> Option<Instant>,
        (patience, has_words): (Duration, bool),
        now: Instant,
    ) -> Vec<NodeId> {
        self.outlasted.retain(|_, when| now < *when + PROBATION);
        self.bars.review(membership, has_words, now);
        let (mut struck, mut swept) = (Vec::new(), Vec::new());
        let mut live = membership.live_nodes().iter().peekable();
        for (node, holder) in self.by_id.iter().filter(|(_, it)| it.standing == Standing::OnRoll) {
            // Both are in order of id. This runs several times for each epoch.
            while live.next_if(|it| *it < node).is_some() {}
            let is_live = live.peek() == Some(&node);
            let is_late = holder.shown < self.reached;
            // Among many, some would be next in line at all times, and their leases would be waited out in turn.
            let is_in_the_way = holder.shown <= self.settled || self.bars.are_in_use();
            let arrived = || arrival(holder.shown.max(self.settled).next());
            let is_due = |arrived| now >= self.deadline(*node, arrived, patience);
            if is_late && is_in_the_way && arrived().is_some_and(is_due) {
                self.outlasted.insert(*node, now);
                struck.push(*node);
            } else if membership.is_slow(*node)
                || !is_live && membership.node(*node).is_none()
                || is_late && (!is_live || self.has_lapsed(*node))
            {
                struck.push(*node);
            } else if self.bars.sweeps(*node, now) {
                swept.push(*node);
            }
        }
        self.number += u64::from(!struck.is_empty() || !swept.is_empty());
        struck.iter().for_each(|node| self.bars.add(*node));
        let standing = Standing::StruckOff(self.number, None);
        for node in struck.iter().chain(&swept) {
            self.by_id.entry(*node).and_modify(|it| it.standing = standing);
        }
        struck
    }

    /// By when a node must show an epoch that `arrived` then. After an election it first has to find the root.
    fn deadline(&self, node: NodeId, arrived: Instant, patience: Duration) -> Instant {
        let wait = if self.outlasted.contains_key(&node) { LEASE } else { patience };
        (arrived + wait).max(self.elected + CUT_OFF / 2)
    }

    fn has_lapsed(&self, node: NodeId) -> bool {
        2 * self.notes.values().filter(|it| it.lapsed.contains(node)).count() > self.voters.len()
    }

    /// Returns the newest epoch that has settled.
    pub fn settle(&mut self, now: Instant) -> Epoch {
        let (notes, half) = (&self.notes, self.voters.len() / 2);
        self.by_id.retain(|_, holder| {
            let Standing::StruckOff(number, end) = &mut holder.standing else { return true };
            let noted = notes.values().filter(|noted| noted.number >= *number);
            let mut ends = Vec::from_iter(noted.map(|noted| noted.until));
            ends.sort_unstable();
            // Any majority's word will do, and the first to answer may not have the least left.
            *end = end.iter().chain(ends.get(half)).min().copied();
            end.is_none_or(|end| now < end)
        });
        let shown = self.by_id.values().map(|holder| holder.shown).fold(self.reached, Epoch::min);
        self.settled = self.settled.max(shown);
        if !self.is_held_up() {
            self.notes.values_mut().for_each(|noted| noted.lapsed = NodeSet::default());
        }
        self.settled
    }

    /// When the voters should next be told the roll. One that has restarted needs it even if nothing changes.
    pub fn next_call(&self, now: Instant) -> Instant {
        let ends = self.by_id.values().filter_map(|holder| match holder.standing {
            Standing::StruckOff(_, end) => end,
            Standing::OnRoll => None,
        });
        let lapses = self.notes.values().filter_map(|it| it.next_lapse);
        let ends = ends.chain(lapses.filter(|it| *it > now && self.is_held_up()));
        ends.fold(now + if self.agreed < self.reached { INQUIRY } else { HEARTBEAT }, Instant::min)
    }
}
