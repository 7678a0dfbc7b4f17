//! The numbers that name epochs, shards, positions and nodes.
//!
//! Invariant: nothing here knows what they name, so every other module may use them.

use serde::{Deserialize, Serialize};
use tributary_replica::GroupId;

/// The sequencer's Raft group. Shards' are numbered from 1.
pub const SEQUENCER: GroupId = GroupId(0);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
/// Names one state of the whole database. Every answer is its query at one of these.
pub struct Epoch(pub u64);

/// Names a shard for good. A split gives the upper half a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl ShardId {
    /// Shards are numbered from 1, since group 0 is the sequencer.
    pub fn group(self) -> GroupId {
        GroupId(self.0)
    }
}

/// An index in a shard's Raft log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position(pub u64);

impl Epoch {
    /// There are no gaps between epochs.
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

/// Given out from 1 upwards and never again: one for each address that joins with a disk, and one for
/// each start of a cache node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// The SplitMix64 finalizer: a bijection in which every bit affects every other.
pub fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
