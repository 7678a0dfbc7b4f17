//! The sequencer, the relay tree and each node's view of time.
//!
//! ```text
//!  shard leaders --Report--> relay --> relay --> SEQUENCER (Raft) --Frame--> relay --> every node
//!  views -----------done---> (least of the subtree) --> root -----settled-----------> every node
//! ```
//!
//! Time is one sequence of epochs, and a [`Frame`] says all that one epoch changes: the cut, the
//! transactions, the catalog and the membership. A node follows the frames through its [`Cluster`].
//!
//! | without I/O | what it owns | driven by |
//! | --- | --- | --- |
//! | `sequencer::ledger` | the replicated state; makes frames | `sequencer::service` |
//! | `sequencer::leader` | when to make an epoch, and who is down | `sequencer::service` |
//! | `sequencer::rebuild`, `history` | going on after the sequencer has lost its disks | `sequencer::inquest`, `witness` |
//! | `relay` | the tree, *done* and *settled* | `node` |
//! | `slowness::judge` | whether this node is late | `slowness` |
//! | `lease::holders`, `lease::register` | who may answer by itself, and so what is ready | `node`, `sequencer::voter` |
//! | `schedule::timetable` | when that is released | `node`, `schedule::herald` |
//! | `sequences::run` | the numbers that a sequence's holder has left | `sequences::line` |
//! | `state`, `timeline`, `touched` | what a node knows of recent epochs | `node`, `fetch` |
//!
//! Where replicas should be, and how a node finds its cluster, is for the `fleet` crate. All that it
//! needs of this one is in [`steering`].

mod ceiling;
mod cluster;
mod config;
mod confirm;
mod digest;
mod entrance;
mod error;
mod fetch;
mod frame;
mod grid;
mod history;
mod ids;
mod keepers;
mod lease;
mod line;
mod membership;
mod mementos;
mod node;
mod node_set;
mod owners;
mod pending;
mod questions;
mod relay;
mod report;
mod reporter;
mod revocations;
mod sample;
mod schedule;
mod sequencer;
mod sequences;
mod slowness;
mod state;
mod status;
pub mod steering;
mod stoppage;
mod tasks;
mod timeline;
mod token;
mod touched;
mod turnover;
mod waits;
mod withdrawals;
mod witness;

pub use cluster::Cluster;
pub use config::{Config, Naming};
pub use digest::{Body, Column, Digest, Notice, Roster, Sweep};
pub use error::*;
pub use frame::*;
pub use ids::{Epoch, NodeId, Position, ShardId, mix};
pub use keepers::need_keepers;
pub use lease::LEASE;
pub use membership::*;
pub use pending::Pending;
pub use report::*;
pub use reporter::Reporter;
pub use revocations::Revocations;
pub use sequencer::command::Census;
pub use sequencer::service::Ticket;
pub use sequencer::stored;
pub use sequences::Numbers;
pub use state::{Schema, ShardState, SourceState, State};
pub use status::Status;
pub use stoppage::{Hindrance, Stoppage};
pub use token::Token;
pub use witness::{Audit, Findings};
