//! Many Raft groups on one log.
//!
//! A user supplies a [`Machine`], opens it as a [`Group`] on each node that should hold a replica,
//! and proposes commands at the leader. Three kinds of loop serve all of a node's groups:
//!
//! ```text
//!  proposals, peers --> driver --entries--> log writer     one fsync for all that is waiting
//!                         |
//!                         +--committed--> appliers --> store, replies, status
//! ```
//!
//! The driver never waits for the other two, so a slow disk or machine causes no election.
//!
//! Plain Raft trusts its disk. We do not: every replica starts out *recovering*, and `recovery`
//! says how it earns its vote back.

mod apply;
mod cuts;
mod driver;
mod format;
mod handle;
mod hangs;
mod leaps;
mod log;
mod lookout;
mod machine;
mod membership;
mod notary;
mod notes;
mod pairing;
mod pedigree;
mod recovery;
mod replica;
mod rounds;
mod salvage;
mod shared;
mod snapshot;
mod soundings;
mod storage;
pub mod stored;
#[cfg(test)]
mod tests;
mod wire;

pub use apply::replay::EntryName;
pub use cuts::{Entries, Scribe};
pub use handle::{Goal, Group, GroupId, Options, Proposal, ProposeError, Replicas, Status};
pub use log::{DiskLog, Log, LogWrite, MemoryLog};
pub use machine::{EntryId, Haste, Machine};
pub use notary::Errand;
pub use notes::Postmark;
pub use pairing::find_gap;
pub use recovery::{Evidence, Obstacle};
pub use salvage::Remains;
pub use shared::AMPLE_BYTES;
