//! From when the rows of a lock may be read by whoever is granted it.
//!
//! The leader numbers its proposals, and notes the last that named each row. A grant waits for that
//! one's reply, and for the outcome of any prepare up to there that has its rows. So a row that has
//! not been written lately is granted at once, however busy its shard is.
//!
//! Invariant: what is not noted exactly is noted for more rows, or as later, than it need be.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tributary_epoch::{Epoch, Position};

use super::name::{LockName, Space};
use crate::Disturbance;
use crate::machine::{Locks, Pending};

/// Rows share this many notes.
const SLOTS: usize = 8192;
/// The replies whose positions are remembered. Earlier ones count as the oldest of those.
const REPLIES: usize = 1024;

/// A proposal's number, from 1. Zero stands for all that earlier leaders logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Serial(u64);

/// Each name has two notes, since it may stand for many rows.
#[derive(Clone, Copy, Hash)]
enum Written {
    AsWhole,
    InPart,
}

fn slot(name: &LockName, how: Written) -> usize {
    FxBuildHasher.hash_one((how, name)) as usize % SLOTS
}

/// The other names that include it, and have a shard hash.
fn wider(name: &LockName) -> impl Iterator<Item = LockName> {
    name.wider().skip(1)
}

type ShownFrom = (Position, Epoch);

pub(crate) type Undecided<'a> = (Position, &'a Pending);

type Test<'a> = &'a dyn Fn(Undecided) -> bool;

/// What the leader knows of its writes' outcomes.
pub(crate) struct Outlook<'a> {
    /// Whether one of the prepares whose outcomes it has yet to learn passes a test.
    pub any_undecided: &'a dyn Fn(Test) -> bool,
    /// From where the last removal or move of a row shows, if it is certain of one.
    pub last_deletion: &'a dyn Fn(&LockName, Disturbance) -> Option<ShownFrom>,
}

/// What a grant waits for.
pub(super) struct Backlog {
    serial: Serial,
    hashes: Locks,
    spaces: SmallVec<[Space; 2]>,
    /// Whatever rows they have, it waits for the prepares through this one.
    doubt: Serial,
}

pub(super) struct Horizon {
    proposed: Serial,
    replied: Serial,
    /// Of the replies through `replied`.
    positions: VecDeque<Position>,
    /// Proposals after `replied` that have failed. They may be in the log, but only before the next to succeed.
    failed: usize,
    slots: Vec<Serial>,
    spaces: FxHashMap<Space, Serial>,
    everything: Serial,
    /// The last proposal that may be of a holder who has left without learning its outcome, and its position.
    doubt: (Serial, Position),
    /// It shows each transaction that is known to be committed, and all that past holders saw.
    epoch: Epoch,
}

impl Horizon {
    /// For a leader whose predecessors' entries show from `visible` on.
    pub fn new(visible: Position) -> Self {
        let (proposed, replied, failed, slots, spaces, everything) = Default::default();
        let (positions, doubt, epoch) = ([visible].into(), (Serial(0), visible), Epoch(0));
        Self { proposed, replied, positions, failed, slots, spaces, everything, doubt, epoch }
    }

    /// The number of the next proposal.
    pub fn upcoming(&self) -> Serial {
        Serial(self.proposed.0 + 1)
    }

    pub fn proposed(&mut self) {
        self.proposed = self.upcoming();
    }

    /// The oldest proposal shows from this position on, or has failed.
    pub fn replied(&mut self, position: Option<Position>) {
        self.failed += 1;
        let Some(position) = position else { return };
        for _ in 0..std::mem::take(&mut self.failed) {
            if self.positions.len() == REPLIES {
                self.positions.pop_front();
            }
            self.positions.push_back(position);
            self.replied.0 += 1;
            if self.replied == self.doubt.0 {
                self.doubt.1 = position;
            }
        }
    }

    /// Whether only a further proposal can bring the reply that grants wait for.
    pub fn is_stuck(&self) -> bool {
        self.failed > 0 && self.replied.0 + self.failed as u64 == self.proposed.0
    }

    pub fn touch(&mut self, name: &LockName, serial: Serial) {
        self.slots.resize(SLOTS, Serial(0));
        let raise = |note: &mut Serial| *note = serial.max(*note);
        if name.shard_hash().is_none() {
            return raise(self.spaces.entry(name.space()).or_default());
        }
        raise(&mut self.slots[slot(name, Written::AsWhole)]);
        wider(name).for_each(|it| raise(&mut self.slots[slot(&it, Written::InPart)]));
    }

    /// The next proposal may write any row.
    pub fn touch_everything(&mut self) {
        self.everything = self.upcoming();
        self.spaces.clear();
    }

    /// Any proposal so far may be of a holder that has gone.
    pub fn doubt_all(&mut self) {
        self.everything = self.everything.max(self.proposed);
        self.doubt = (self.proposed, self.position_of(self.replied));
    }

    pub fn raise(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    /// Shows every write whose outcome is known by now.
    pub fn known(&self) -> (Position, Epoch) {
        (self.position_of(self.replied), self.epoch)
    }

    /// For a grant of these names that is made now.
    pub fn backlog(&self, names: &[&LockName]) -> Backlog {
        let last_write = |name: &&LockName| {
            if name.shard_hash().is_none() {
                return self.proposed;
            }
            let own = [Written::AsWhole, Written::InPart].map(|how| slot(name, how));
            let slots = wider(name).map(|it| slot(&it, Written::AsWhole)).chain(own);
            let of_space = self.spaces.get(&name.space()).copied().unwrap_or_default();
            slots.filter_map(|at| self.slots.get(at).copied()).fold(of_space, Serial::max)
        };
        let serial = names.iter().map(last_write).fold(self.everything, Serial::max);
        let hashes = Locks::of(names.iter().map(|name| name.shard_hash()));
        let mut spaces = SmallVec::from_iter(names.iter().map(|name| name.space()));
        spaces.dedup();
        Backlog { serial, hashes, spaces, doubt: self.doubt.0 }
    }

    /// A position and an epoch that together show all of the backlog, once there are such.
    pub fn shows(&self, backlog: &Backlog, outlook: &Outlook) -> Option<(Position, Epoch)> {
        if backlog.serial > self.replied {
            return None;
        }
        let position = self.position_of(backlog.serial);
        let (serial, at) = self.doubt;
        let doubted = if backlog.doubt == serial { at } else { self.position_of(backlog.doubt) };
        let is_among =
            |table| backlog.spaces.iter().any(|it| !matches!(it, Space::Table(id) if *id != table));
        let matters = |(prepare, it): Undecided| {
            prepare <= doubted
                || prepare <= position
                    && it.has_locks(|locks| locks.overlap(&backlog.hashes), is_among)
        };
        (!(outlook.any_undecided)(&matters)).then_some((position, self.epoch))
    }

    fn position_of(&self, serial: Serial) -> Position {
        let age = (self.replied.0 - serial.0) as usize;
        self.positions[(self.positions.len() - 1).saturating_sub(age)]
    }
}
