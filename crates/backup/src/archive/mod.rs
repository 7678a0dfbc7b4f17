//! An archive: a directory of backups, and of every change since the oldest. README.md has the details.
//!
//! ```text
//!  nodes' cuts ───┐                            ┌──> replay ──> a backup of any moment, for `restore`
//!                 ├──> record ──> Directory ───┤
//!  shards' trails ┘                (log)       └──> feed ────> JSON, for a search engine or a warehouse
//! ```
//!
//! A *cut* is one epoch, with its time and its place in each shard's log. A *batch* is all that changed between two
//! cuts, and so is made of whole transactions. Only [`record`] talks to the cluster. The others read files, so however
//! many they are, and however far behind, they cost the cluster nothing.
//!
//! Invariant: a shard is told to forget changes only once they are synced here, and a batch counts only if it is whole.

mod cuts;
mod debezium;
mod directory;
mod feed;
mod log;
mod record;
mod replay;

pub(crate) use cuts::serve;
pub use feed::{Feed, FeedOptions};
pub use record::{News, Options, record, stop};
pub use replay::{Point, Replay, Until, spans};
