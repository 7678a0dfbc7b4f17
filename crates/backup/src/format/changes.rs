//! What a *segment* of an archive says.
//!
//! ```text
//! MAGIC  FORMAT  Header  Batch*       Batch: (Rows | Wipe)*  Definitions?  Drawn?  End
//! ```
//!
//! Invariant: as for all [these types](super), a change other than a new last variant is a new format.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_schema::Tagged;

use super::Definitions;

pub const MAGIC: &[u8; 18] = b"tributary changes\n";
pub const FORMAT: &str = "1";

/// For each sequence, at least as many numbers as it had given out.
pub type Drawn = BTreeMap<u32, u64>;

/// All that is needed to read the segment without those before it.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub cluster: u64,
    /// The epoch since which the archive has no gap.
    pub unbroken_since: u64,
    pub cut: Cut,
    pub definitions: Tagged<Definitions>,
    pub drawn: Drawn,
}

/// One epoch of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub epoch: u64,
    /// In microseconds since 1970. No write that began later is in it.
    pub time: i64,
    /// As a client would be given it. It tells this epoch from one of the same number in another history.
    pub token: String,
    pub shards: Vec<Place>,
}

/// Where an archive stands in one shard's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub shard: u32,
    pub position: u64,
    /// The prepares before that whose outcomes come after it, and that count already.
    pub committed: Vec<u64>,
    /// From after here the shard has to be read in order to go on.
    pub bookmark: u64,
}

/// A batch's records come shard by shard, and a shard's in the order in which they apply.
#[derive(Serialize, Deserialize)]
pub enum Record {
    /// A `Vec<Change>`, which need not be decoded in order to be checked.
    Rows {
        shard: u32,
        changes: Bytes,
    },
    /// The table loses its rows on the shard. The same batch says so of every shard that there was then.
    Wipe {
        shard: u32,
        table: u32,
    },
    /// As they are at the batch's end.
    Definitions(Box<Tagged<Definitions>>),
    Drawn(Drawn),
    End(Cut),
}

/// One [row](super::rows) before and after. It has one of them at least, and they have the same key.
#[derive(Serialize, Deserialize)]
pub struct Change {
    pub table: u32,
    pub old: Option<Bytes>,
    pub new: Option<Bytes>,
}
