//! The sequencer: the Raft group that agrees on each epoch.
//!
//! [`ledger`] is its replicated state, and [`leader`] what its leader keeps in memory to decide on
//! the next [`command`]. Neither does I/O; [`service`] connects them to the log and to peers.
//! Each leader first holds an [`inquest`], and may find that it has to [`rebuild`] the ledger.

pub(crate) mod command;
mod doubt;
mod flights;
mod inquest;
mod leader;
pub(crate) mod ledger;
mod lines;
pub(crate) mod local;
pub(crate) mod policy;
mod rebuild;
mod records;
pub(crate) mod service;
mod stragglers;
mod transactions;
mod voter;

use crate::ids::SEQUENCER as GROUP;

/// What the sequencer logs and stores, for whoever converts a data directory.
pub mod stored {
    pub use super::command::{Command, Rebuilt, Request, ShardReport, Stake};
    pub use super::doubt::Doubt;
    pub use super::ledger::{Counters, Ledger, Mark};
    pub use super::lines::Lines;
    pub use super::transactions::Open;
    pub use crate::state::State;
}
