//! Managing the nodes: founding a cluster, joining it, and keeping replicas where they belong.
//!
//! ```text
//!  operator ──> admin ──> the sequencer <──asks── balancer <── placement, growth
//!                           │ membership    ^ what the replicas have done
//!                           v               │
//!                       hosting, steward ───┘
//! ```
//!
//! The sequencer (in `epoch`) makes every node see the same membership. This crate decides what that
//! should be, and makes it true.
//!
//! | module | its job |
//! | --- | --- |
//! | `charter`, `join` | finding the sequencer, and being admitted by it |
//! | `visit` | bringing back a cache node that was forgotten while it ran |
//! | `solo` | keeping a cluster of one from mixing two histories |
//! | `placement`, `growth` | where replicas and leaders should be, and which shard should split; no I/O |
//! | `balancer` | asking those two, at the sequencer's leader |
//! | `hosting`, `steward` | opening, steering and removing this node's replicas, and reporting on them |
//! | `lag` | whether those keep up with their groups; no I/O |
//! | `notary` | asking the sequencer about the pledges by which a shard outlasts a crash beside a dead node |
//! | `salvage` | restarting the shards that an accepted loss has left without a leader |
//! | `admin`, `links`, `resume`, `seats`, `upgrade` | an operator's commands |
//!
//! Invariant: the placement only says what is wanted. A group's own leader carries that out, and a
//! replica is erased only once its group has released it.

mod acceptance;
mod admin;
mod balancer;
mod charter;
mod checking;
mod config;
mod growth;
mod hosting;
mod join;
mod lag;
mod links;
mod moves;
mod notary;
mod placement;
mod resume;
mod salvage;
mod seats;
mod solo;
mod steward;
mod upgrade;
mod visit;

pub use acceptance::{LEFT_OVER, is_flag_spent};
pub use admin::{Init, cancel_drain, drain, init, init_afresh, inquire, resume, split, status};
pub use charter::{Charter, voters_on_disk};
pub use config::{Config, Provenance, Splitting};
pub use hosting::{Opening, ShardHost};
pub use join::{Fleet, Joining};
pub use links::status_with_links;
pub use placement::is_replicated;
pub use resume::Inquiry;
pub use salvage::has_survived;
pub use upgrade::{Rollout, rollout, upgrade};
