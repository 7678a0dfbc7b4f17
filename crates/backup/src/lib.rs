//! Backups of a running cluster at one epoch, and restoring them. docs/backup.md is the guide.
//!
//! [`take`] and [`restore`] run in the operator's command, and make every decision. Each node
//! [`serve`]s them: it describes the cluster, and loads rows. An [`archive`] adds every change since a backup.
//!
//! Invariant: a backup that ends well is the catalog and every row at one epoch. One that does not
//! has no last record, and nothing restores it.

pub mod archive;
mod file;
mod format;
mod messages;
mod records;
mod restore;
mod service;
mod take;

pub use file::{Manifest, Totals, check};
pub use restore::restore;
pub use service::serve;
pub use take::take;
