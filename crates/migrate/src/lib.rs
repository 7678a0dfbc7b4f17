//! What earlier releases stored, and its one-way conversion.
//!
//! - [`v8`] is a frozen copy of the types of formats 3 to 8.
//! - [`convert`] makes working types of those, and does no I/O.
//! - [`Migration`] finds them in one node's store and log, and replaces them.
//! - [`rederive`] is the one step that the whole cluster takes together, once it runs.
//!
//! Each node migrates alone, at whatever point of each log it stands, and perhaps long after the others. So
//! an entry is converted and not applied. It names the [rules](tributary_value::Rules) of its release, and
//! is applied by those if Raft commits it.
//!
//! Invariant: applying a converted entry to a converted state gives the conversion of what the earlier release
//! made of the two. So replicas that agreed before go on agreeing.
//!
//! # The next format
//!
//! `tests/migrate/pins.rs` fails when a stored type changes. A new last variant needs only an unreleased [`FORMAT`],
//! and a new pin. Any other change, once [`ENCODING`] is released, takes these steps:
//!
//! 1. Copy the types that change to a module `v9`, and have `convert` make those.
//! 2. Raise [`FORMAT`] unless that is unreleased, add rules of its number, and give [`Migration::plan`] a conversion from `v9`.
//! 3. Check in fixtures that the release wrote.

pub mod convert;
mod migration;
pub mod rederive;
mod relog;
mod replicas;
mod staged;
pub mod v8;

pub use convert::by_name;
pub use migration::{EARLIEST_FORMAT, ENCODING, FORMAT, Migration, earlier_voters};
