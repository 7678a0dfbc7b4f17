//! The Raft log of all of a node's groups, on disk or in memory.
//!
//! For each group it holds a gapless run of entries and one small record of state.

mod disk;
mod files;
mod mark;
mod memory;

use std::ops::Range;
use std::pin::Pin;

use raft::eraftpb::Entry;
use tributary_store::Result;

pub use disk::DiskLog;
pub use memory::MemoryLog;

use crate::GroupId;

pub type Writing<'a> = Pin<Box<dyn Future<Output = Result<()>> + Send + 'a>>;

/// Where a node keeps its groups' Raft logs. It is the only thing that is synced for a write.
pub trait Log: Send + Sync + 'static {
    /// The id of the cluster that these logs are of, once that has been set.
    fn cluster(&self) -> Option<u64>;

    /// Records that durably, while nothing else is being written. It may block.
    fn set_cluster(&self, id: u64) -> Result<()>;

    /// Whether it was found to lack its last writes, although they had been synced.
    fn fell_short(&self) -> bool {
        false
    }

    /// The groups that have a state record, in order.
    fn groups(&self) -> Vec<GroupId>;

    /// The record that was last written beside the group's entries.
    fn state(&self, group: GroupId) -> Option<Vec<u8>>;

    /// `None` if the group has no entries.
    fn last_index(&self, group: GroupId) -> Option<u64>;

    /// The first of these entries, and as many more as fit in about `max_bytes`.
    fn read(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<Entry>>;

    /// Makes the writes durable, in order and atomically. It may block its thread.
    fn write(&self, writes: Vec<LogWrite>) -> Writing<'_>;

    /// Gives the space of discarded entries back to the disk. It may block, beside a write.
    fn reclaim(&self) -> Result<()>;

    /// Keeps a file beside the log, durably, in place of any of that name. It may block.
    fn put_aside(&self, name: &str, contents: &[u8]) -> Result<()>;

    /// The names and sizes of those files, oldest first.
    fn aside(&self) -> Result<Vec<(String, u64)>>;

    fn delete_aside(&self, name: &str) -> Result<()>;

    /// Notes which entry is being applied. The note outlives the process, but not a power loss.
    fn set_applying(&self, group: GroupId, index: Option<u64>) -> Result<()>;

    /// The entry that was being applied when the node last stopped, if that is known.
    fn applying(&self, group: GroupId) -> Result<Option<u64>>;
}

/// A change to one group's log, applied in the order of its fields.
pub struct LogWrite {
    pub group: GroupId,
    /// Discards every entry, and the state.
    pub clear: bool,
    pub discard_through: Option<u64>,
    /// These replace all entries from the first one's index on.
    pub entries: Vec<Entry>,
    pub state: Option<Vec<u8>>,
}
