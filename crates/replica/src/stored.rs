//! What replicas keep in the log and the store, for whoever converts a data directory.

pub use crate::apply::own_keys::{Manifest, Record};
pub use crate::format::{decode, decode_commands, encode, encode_under};
pub use crate::leaps::Leap;
pub use crate::notes::Losses;
use crate::notes::Notes;
pub use crate::pedigree::Pedigree;
pub use crate::snapshot::Applied;
pub use crate::storage::LogState;
use crate::{Log, LogWrite};

/// What the first write to a log must include. Opening can tell that a log fell short only until then.
pub fn first_writes(log: &dyn Log) -> Vec<LogWrite> {
    let mut writes = Vec::new();
    Notes::load(log).add_to(&mut writes);
    writes
}
