//! What Raft keeps in the log and the store, and the node's own notes and charter.
//!
//! All but the charter and a snapshot's chunks begin with the byte [`VERSION`]. So does an entry's data,
//! which is then a `Vec` of its group's commands, and the context of one that changes seats.

use std::collections::{BTreeMap, BTreeSet};

use super::{Address, Epoch};

pub const VERSION: u8 = 1;

/// Groups that do not exist, whose records in the log are the node's notes.
pub mod note {
    /// [`Postmark`](super::Postmark).
    pub const POSTMARK: u32 = u32::MAX - 10;
    /// A [`State`](crate::v8::sequencer::State).
    pub const MEMENTO: u32 = u32::MAX - 11;
    /// [`Losses`](super::Losses).
    pub const LOSSES: u32 = u32::MAX - 12;
}

/// In the store, what follows `[0][u32::MAX][group id]`.
pub mod own {
    /// [`Record`](super::Record).
    pub const RECORD: &[u8] = &[0];
    /// [`Manifest`](super::Manifest).
    pub const MANIFEST: &[u8] = &[1, 0];
    /// By number, a staged snapshot's keys and values in turn, each after its little-endian `u32` length.
    pub const CHUNKS: &[u8] = &[1, 1];
    /// `BTreeSet<EntryId>`.
    pub const BIRTHS: &[u8] = &[2];
    /// `Vec<Leap>`.
    pub const LEAPS: &[u8] = &[3];
}

/// The group that does not exist whose key `charter` is a [`StoredCharter`], which has
/// [grown](crate::v8::grown). Its key `rival` is an address, as bare text.
pub const LOCAL: u32 = u32::MAX - 1;

frozen! {
    #[derive(Copy, Default, Eq, PartialOrd, Ord)]
    pub struct EntryId { pub term: u64, pub index: u64 }
    pub enum Seat { Voter, Learner }
    #[derive(Default)]
    pub struct Seating { pub entry: EntryId, pub seats: BTreeMap<Address, Seat> }
    /// A group's record in the log.
    #[derive(Default)]
    pub struct LogState {
        pub term: u64, pub vote: u64, pub commit: u64, pub base: EntryId, pub membership: Seating,
        pub removed: bool,
    }
    pub enum Record { Applied(Applied), Replacing }
    pub struct Applied { pub entry: EntryId, pub membership: Seating }
    pub struct Manifest { pub applied: Applied, pub chunks: u32 }
    pub struct Leap { pub from: EntryId, pub to: EntryId }

    pub struct Postmark { pub time: u64, pub history: u64 }
    pub struct Losses { pub is_refilling: bool, pub groups: BTreeSet<u32> }

    pub struct StoredCharter { pub format: u32, pub owner: Address, pub charter: Charter }
    pub struct Charter { pub cluster: u64, pub voters: Vec<Address>, pub epoch: Epoch, pub solos: Solos }
    pub struct Solos { pub count: u64, pub marks: Vec<u64> }
}
