//! What a result is known by.
//!
//! Invariant: two keys are equal only if they have the same cache and arguments.

use tributary_schema::CacheId;
use tributary_value::{Value, row};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A cache and its arguments, encoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    /// The same on every node, so anyone can make two keys share it. It only says where to look.
    pub hash: u64,
    cache: CacheId,
    pub args: row::Short,
}

impl Key {
    pub fn of(cache: CacheId, args: &[Value]) -> Self {
        // XXH3 merely adds a seed to a short input, so small seeds would cancel small arguments.
        let (args, seed) = (row::encode_short(args), xxh3_64(&cache.0.to_le_bytes()));
        Self { hash: xxh3_64_with_seed(&args, seed), cache, args }
    }

    /// The bytes that its arguments take outside it.
    pub fn heap_size(&self) -> usize {
        if self.args.spilled() { self.args.capacity() } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn small_arguments_of_different_caches_have_different_hashes() {
        let keys = (0..40).flat_map(|cache| (0..2000).map(move |arg| (CacheId(cache), arg)));
        let hashes = keys.map(|(cache, arg)| Key::of(cache, &[Value::Int(arg)]).hash);
        assert_eq!(hashes.collect::<BTreeSet<_>>().len(), 40 * 2000);
    }
}
