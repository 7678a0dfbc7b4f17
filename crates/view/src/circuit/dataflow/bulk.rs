//! What a live state weighs.
//!
//! Its packed bytes say little of that: a join's group packs into two dozen, and live it has a struct, an
//! entry in an index that is not packed at all, and perhaps a whole node of a B-tree for one total.
//!
//! Invariant: a state that has just been unpacked and indexed takes no more than [`Bulk::weight`].

use std::collections::BTreeMap;

use tributary_schema::{Blob, KeyHash};

use super::{INFLATION, State};

/// The entries of a node of the standard B-tree.
const NODE_ENTRIES: usize = 11;

/// Adds up the parts of a state.
#[derive(Default)]
pub struct Bulk {
    /// Of its structs and tables, without the contents of rows and keys.
    pub(super) bytes: usize,
    /// At most so many source keys are read.
    pub(super) scans: usize,
}

impl Bulk {
    /// For a state that packs into so many bytes. The allocator may round a row up by half.
    pub fn weight(&self, packed: usize) -> usize {
        (self.bytes + self.bytes / 8 + 2 * packed).max(packed * INFLATION)
    }

    pub(super) fn add_state(&mut self, state: &State) {
        match state {
            State::None => self.scans += 1,
            State::Tally(totals) => {
                self.scans += 1;
                self.add_map(totals);
            }
            State::Join(join) => join.weigh(self),
            State::Groups(groups) => groups.weigh(self),
            State::Top(top) => top.weigh(self),
            State::Over(partitions) => partitions.weigh(self),
            State::Recursive(levels) => levels.weigh(self),
            State::Union(states) => {
                self.bytes += size_of_val(&**states);
                states.iter().for_each(|state| self.add_state(state));
            }
            State::Shared(share) => {
                self.scans += share.keys.len();
                self.bytes += size_of_val(&**share) + share.keys.len() * size_of::<KeyHash>();
                self.add_rows(share.rows.len());
            }
        }
    }

    pub(super) fn add_rows(&mut self, count: usize) {
        self.add_list::<(Blob, i64)>(count);
    }

    /// One item needs no allocation.
    pub(super) fn add_list<T>(&mut self, count: usize) {
        self.bytes += if count > 1 { count * size_of::<T>() } else { 0 };
    }

    pub(super) fn add_map<K, V>(&mut self, map: &BTreeMap<K, V>) {
        self.add_tree::<(K, V)>(map.len());
    }

    /// One that is filled in order has its nodes half full.
    pub(super) fn add_tree<T>(&mut self, entries: usize) {
        self.bytes += entries.div_ceil(NODE_ENTRIES / 2 + 1) * (NODE_ENTRIES * size_of::<T>() + 16);
    }
}
