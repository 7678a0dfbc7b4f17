//! Uncached reads, writes and transactions: all that lies between a session and the shards.
//!
//! ```text
//! alone, transaction, copy, backfill     what a session calls; retries and commits
//!   write                                a mutation becomes ops for the shards
//!   plan -> exec                         a relation becomes rows
//!     tables                             the shards at one epoch, under a transaction's writes
//! ```
//!
//! A transaction [`locks`] the rows that it writes, and DDL whole tables (`transaction/hold.rs`). A lone write first
//! tries without, and carries *guards*: ops that make the shards refuse it if what it read has changed.
//! `docs/transactions.md` says what this amounts to.

mod alone;
mod ambient;
mod backfill;
mod bisect;
mod budget;
mod convoy;
mod copy;
mod cut;
mod deadline;
mod digest;
mod engine;
mod exec;
mod locks;
mod orderings;
mod plan;
mod reach;
mod scalar;
mod system;
mod tables;
mod transaction;
mod write;

pub use ambient::{Environment, SessionState, clock};
pub use copy::{CopyIn, CopyOut, Outlet};
pub use deadline::{Deadline, Pause, Shield, timed_out};
pub use engine::{Context, Engine, Outcome};
pub use exec::{Analysis, aggregate, endless_recursion, extend_partition};
pub use locks::Locks;
pub use plan::scans_a_table;
pub use reach::{Reach, reach_of};
pub use tables::MemoryTables;
pub use transaction::{Amended, Isolation, Savepoint, Transaction};
pub use write::{Affected, PreparedWrite, Schedule};
