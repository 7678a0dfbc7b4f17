//! Half-open ranges of keys.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The keys in `start..end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Bytes,
    pub end: Bytes,
}

impl KeyRange {
    /// From `start`, up to but not including `end`.
    pub fn new(start: impl Into<Bytes>, end: impl Into<Bytes>) -> Self {
        Self { start: start.into(), end: end.into() }
    }

    /// The keys that start with `prefix`, which must be fit for [`successor`].
    pub fn prefix(prefix: &[u8]) -> Self {
        Self::new(prefix.to_vec(), successor(prefix))
    }

    /// Its start does, and its end does not.
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && *key < *self.end
    }
}

/// The least key above all that start with `prefix`.
///
/// # Panics
/// If every byte is `0xff`. No space is numbered `u32::MAX`, so no prefix of a real key is.
pub fn successor(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff).expect("the last space is unused");
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    end
}
