//! The commands that the leader has proposed and has no answers to, and so what the next may build on. No I/O.
//!
//! Among many machines a commit takes about as long as a tick, so an epoch would often wait for the last. Another
//! command may follow one that is *plain*: it only moves the cut, so the leader knows what it will do.
//!
//! Invariant: no command follows one that can change the membership or the catalog. So orders that are made now rest on
//! the ledger's own, and the ledger voids them if their `base` was guessed wrong.

use std::collections::{BTreeMap, VecDeque};

use super::command::Command;
use super::ledger::Ledger;
use crate::state::State;
use crate::{Epoch, Position, ShardId};

/// As many as Raft sends without an answer. A small cluster has one, since epochs that wait for each other are fewer.
const MOST: usize = 2;
/// A heavier command is slow for its bytes, and another would only queue behind it.
const MOST_WEIGHT: usize = 2 << 20;

struct Flight {
    base: Epoch,
    /// Where it takes each shard.
    cut: BTreeMap<ShardId, Position>,
    may_be_followed: bool,
}

#[derive(Default)]
pub(super) struct Flights(VecDeque<Flight>);

impl Flights {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.0.len() < MOST && self.0.back().is_none_or(|last| last.may_be_followed)
    }

    /// The epoch that the next command will find. The ledger may have applied those in flight already.
    pub fn base(&self, state: &State) -> Epoch {
        self.0.back().map_or(state.epoch, |last| last.base.next().max(state.epoch))
    }

    /// The same for a shard's place in the cut.
    pub fn position(&self, shard: ShardId, state: &State) -> Position {
        let ahead = self.0.iter().filter_map(|flight| flight.cut.get(&shard).copied());
        ahead.fold(state.position(shard), Position::max)
    }

    /// The newest epoch that is not of a command in flight.
    pub fn landed(&self, state: &State) -> Epoch {
        self.0.front().map_or(state.epoch, |first| first.base.min(state.epoch))
    }

    pub fn add(&mut self, command: &Command, ledger: &Ledger, is_large: bool) {
        let Command { reports, orders, requests, .. } = command;
        let may_be_followed = is_large
            && !reports.is_empty()
            && reports.iter().all(|it| it.report.birth.is_none())
            && reports.iter().map(|it| it.report.weight()).sum::<usize>() <= MOST_WEIGHT
            && orders.amendments.is_empty()
            && orders.publish.is_empty()
            && requests.is_empty()
            && !ledger.is_staked();
        let cut =
            reports.iter().filter(|_| may_be_followed).map(|it| (it.shard, it.report.through));
        self.0.push_back(Flight { base: orders.base, cut: cut.collect(), may_be_followed });
    }

    /// The oldest has its answer, or has failed.
    pub fn land(&mut self) {
        self.0.pop_front();
    }
}
