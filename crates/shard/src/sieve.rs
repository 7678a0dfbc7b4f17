//! A small stand-in for the keys that a node reads, so that a shard need not name millions of others.
//!
//! Invariant: every key that was put in passes. So do some others.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_schema::KeyHash;

/// With so many for each key, one in sixteen of the others passes.
const BYTES_PER_KEY: usize = 2;
/// With more keys than this for each byte, most others would pass.
const MOST_KEYS_PER_BYTE: usize = 8;
/// Even a few keys get this much, since the others may be millions.
const LEAST_BYTES: usize = 1024;

/// Each key sets one bit. The default has no bits, and lets everything pass.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sieve(Bytes);

impl Sieve {
    /// Of at most `most_bytes`. There are about `count` of the `keys`.
    pub fn new(keys: impl Iterator<Item = KeyHash>, count: usize, most_bytes: usize) -> Sieve {
        if count >= most_bytes * MOST_KEYS_PER_BYTE {
            return Sieve::default();
        }
        let mut bits = vec![0; (count * BYTES_PER_KEY).max(LEAST_BYTES).min(most_bytes)];
        for key in keys {
            let (byte, bit) = place(key, bits.len());
            bits[byte] |= bit;
        }
        Sieve(bits.into())
    }

    pub fn passes(&self, key: KeyHash) -> bool {
        let (byte, bit) = place(key, self.0.len());
        self.0.get(byte).is_none_or(|bits| bits & bit != 0)
    }
}

/// Both halves of the hash count: a shard's keys are alike in the upper one.
fn place(key: KeyHash, bytes: usize) -> (usize, u8) {
    let mixed = (key.0 >> 32 ^ key.0) as u32 as usize;
    ((mixed / 8).checked_rem(bytes).unwrap_or(0), 1 << (mixed % 8))
}

#[cfg(test)]
mod tests {
    use tributary_schema::SourceId;

    use super::*;

    #[test]
    fn its_own_keys_pass_at_any_size_and_few_others_if_it_has_room() {
        let keys = |from: u32, to| {
            (from..to).map(|n| {
                KeyHash::of(
                    SourceId(1),
                    &tributary_value::key::encode(&[tributary_value::Value::Int(n.into())]),
                )
            })
        };
        for (most_bytes, most_others) in [(0, 1000), (1, 1000), (200, 600), (1 << 20, 100)] {
            let sieve = Sieve::new(keys(0, 1000), 1000, most_bytes);
            assert!(keys(0, 1000).all(|key| sieve.passes(key)));
            assert!(keys(1000, 2000).filter(|key| sieve.passes(*key)).count() <= most_others);
        }
    }
}
