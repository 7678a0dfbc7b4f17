//! Replicated tables, summaries and indexes, and their client.
//!
//! `machine` is one replica's state, `service` is what a node does for the replicas that it holds, and
//! `client` is how everything above reaches whichever replica can answer. `snapshot` holds whole
//! tables still, for reads that take long. `locks` is the leader's table of row locks.
//!
//! Invariant: a lookup is exact at the epoch asked for, whichever replica answers it.

mod client;
mod locks;
mod machine;
mod messages;
mod protocol;
mod service;
mod sieve;
mod sizes;
mod snapshot;
#[cfg(feature = "testing")]
pub mod testing;
pub mod trail;

pub use client::*;
pub use locks::{LockName, Mode, Registration, Space, TenancyId, Want, has_drawn_keys};
pub use machine::{
    Division, Extent, Frozen, Locks, LogWork, Mending, Pending, Progress, Reader, ShardMachine,
    Share, Shelf, Stage, Status, Terms, check_constraints, check_proposed, duplicate, duplicated,
    stored,
};
pub use protocol::*;
pub use service::{Admission, Calls, Work, Worth};
pub use sieve::Sieve;
pub use sizes::{Size, Sizes, sizes};
pub use snapshot::{Purpose, Snapshot};
