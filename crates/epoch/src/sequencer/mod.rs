//! The sequencer: the Raft group that agrees on each epoch.
//!
//! [`ledger`] is its replicated state, and [`leader`] what its leader keeps in memory to decide on
//! the next [`command`]. Neither does I/O; [`service`] connects them to the log and to peers.
//! Each leader first holds an [`inquest`], and may find that it has to [`rebuild`] the ledger.

pub(crate) mod command;
mod doubt;
mod inquest;
mod leader;
mod ledger;
mod rebuild;
mod records;
pub(crate) mod service;
mod stragglers;
mod transactions;

use tributary_replica::GroupId;

/// What the sequencer logs and stores, for whoever converts a data directory.
pub mod stored {
    pub use super::command::{Command, Request, ShardReport, Stake};
    pub use super::doubt::Doubt;
    pub use super::ledger::{Counters, Ledger, Mark};
    pub use super::rebuild::Rebuilt;
    pub use super::transactions::Open;
    pub use crate::state::State;
}

/// The sequencer's Raft group. Shards' are numbered from 1.
pub const GROUP: GroupId = GroupId(0);
