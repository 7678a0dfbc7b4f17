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
//! | `placement` | where replicas and leaders should be | the leader; `steward` and `hosting` follow it |
//! | `growth` | what shards weigh, and which should split | the leader |
//! | `relay` | the tree, *done* and *settled*, and who is late | `node`, `trailing` |
//! | `state`, `timeline`, `touched` | what a node knows of recent epochs | `node`, `fetch` |
//!
//! `charter`, `join` and `admin` bring a node, and a cluster, into being, and `resume` back. `solo`
//! keeps a cluster of one from mixing two histories.

mod admin;
mod charter;
mod cluster;
mod config;
mod error;
mod fetch;
mod frame;
mod grid;
mod growth;
mod hosting;
mod join;
mod membership;
mod node;
mod notice;
mod owners;
mod pending;
mod placement;
mod relay;
mod report;
mod reporter;
mod resume;
mod sequencer;
mod solo;
mod state;
mod steward;
mod timeline;
mod token;
mod touched;
mod trailing;

pub use admin::{Init, Status, drain, init, inquire, resume, split, status};
pub use cluster::Cluster;
pub use config::{Config, Splitting};
pub use error::*;
pub use frame::*;
pub use growth::Load;
pub use hosting::{Opening, ShardHost};
pub use join::Joining;
pub use membership::*;
pub use notice::{Notice, Notices};
pub use pending::Pending;
pub use report::*;
pub use reporter::Reporter;
pub use resume::Inquiry;
pub use sequencer::command::Census;
pub use state::{Schema, SourceState};
pub use timeline::Touch;
