//! Whole clusters under faults, in one thread and in simulated time, from a seed.
//!
//! ```text
//!  scenario ──> fleet <── faults          history: does every change come from exactly one write?
//!                 ^  └──> observer ──┐    oracle:  is every read the query at its epoch?
//!              clients ──────────> history ──> oracle
//! ```
//!
//! The nodes are the production code, on a network and disks in memory. Clients say what each write
//! should change before they send it. An observer follows what each epoch did change, and the
//! history matches the two, which dates every write, even one whose client never heard back. The
//! oracle then replays those changes, and evaluates each read's query at that read's epoch.
//!
//! Invariant: one seed and one build give one run.

mod calm;
mod client;
mod connection;
mod contest;
mod dice;
mod faltering;
mod faults;
mod fleet;
mod history;
mod observer;
mod oracle;
mod queries;
pub mod quillhouse;
mod recoveries;
mod run;
mod scenario;
mod tables;
mod writes;

pub use connection::Connection;
pub use contest::{Contest, Tally};
pub use fleet::{Disk, Fleet, Layout};
pub use history::Counts;
pub use run::{Report, run, run_all};

/// A broken promise, in words.
type Verdict<T = ()> = Result<T, String>;
