//! All that format 8 stores. Formats 3 to 7 are the same, with fewer variants and shorter records.
//!
//! Everything is `postcard`, which has no names or tags, so the order of fields and variants is the format.
//!
//! Invariant: nothing here ever changes, and nothing here names a working type.

/// Makes plain data of each item.
macro_rules! frozen {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        $item
    )*};
}

mod catalog;
mod query;
pub mod replica;
pub mod sequencer;
pub mod shard;
mod value;

pub use catalog::*;
pub use query::*;
pub use value::*;

pub type Address = String;
pub type CacheId = u32;
pub type ClusterTime = u64;
pub type Epoch = u64;
pub type NodeId = u32;
pub type Position = u64;
pub type SequenceId = u32;
pub type ShardId = u32;
pub type SourceId = u32;
pub type TableId = u32;
pub type TransactionId = u128;

/// Reads a record that has gained fields at its end. In an older one they are missing, and so empty.
pub fn grown<T: serde::de::DeserializeOwned>(record: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(&[record, &[0; 2]].concat())
}
