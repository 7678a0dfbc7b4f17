//! The keys of a large write, which are only listed. So a node can tell that it wants none of them
//! without asking the shard, which is busy just then.
//!
//! Invariant: the hashes are in order.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_schema::KeyHash;

/// The hashes of many keys, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub struct Roster(Arc<[KeyHash]>);

impl Roster {
    pub fn new(mut hashes: Vec<KeyHash>) -> Roster {
        hashes.sort_unstable();
        hashes.dedup();
        Roster(hashes.into())
    }

    pub fn hashes(&self) -> &[KeyHash] {
        &self.0
    }

    pub fn contains(&self, hash: KeyHash) -> bool {
        self.0.binary_search(&hash).is_ok()
    }
}

impl From<Roster> for Bytes {
    fn from(roster: Roster) -> Bytes {
        roster.0.iter().map(|hash| hash.0.to_le_bytes()).collect::<Vec<_>>().into_flattened().into()
    }
}

impl TryFrom<Bytes> for Roster {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Roster, Self::Error> {
        let (hashes, rest) = bytes.as_chunks();
        let hashes: Arc<[_]> = hashes.iter().map(|it| KeyHash(u64::from_le_bytes(*it))).collect();
        (rest.is_empty() && hashes.is_sorted()).then_some(Roster(hashes)).ok_or("a bad roster")
    }
}
