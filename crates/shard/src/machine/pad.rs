//! A hash table whose keys, and whatever else its owner writes there, share one allocation.
//!
//! Invariant: slots are numbered in the order in which they were added, so nothing depends on the hash.

use hashbrown::HashTable;
use tributary_schema::{Stretch, Strip};
use xxhash_rust::xxh3::xxh3_64;

/// Room for what an entry of a few ordinary writes needs.
const USUAL_SLOTS: usize = 14;
const USUAL_BYTES: usize = 1024;

pub(super) struct Pad<T> {
    pub strip: Strip,
    slots: Vec<(Stretch, T)>,
    /// Each slot's hash and number.
    index: HashTable<(u64, usize)>,
}

impl<T> Default for Pad<T> {
    fn default() -> Self {
        Self {
            strip: Strip::with_capacity(USUAL_BYTES),
            slots: Vec::with_capacity(USUAL_SLOTS),
            index: HashTable::with_capacity(USUAL_SLOTS),
        }
    }
}

impl<T> Pad<T> {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        let hash = xxh3_64(key);
        let found = self.index.find(hash, |it| it.0 == hash && self.get(it.1).0 == key);
        found.map(|(_, slot)| *slot)
    }

    /// `key` is in the strip, and has no slot yet.
    #[inline]
    pub fn push(&mut self, key: Stretch, value: T) -> usize {
        let (hash, slot) = (xxh3_64(&self.strip[key]), self.slots.len());
        self.index.insert_unique(hash, (hash, slot), |(hash, _)| *hash);
        self.slots.push((key, value));
        slot
    }

    /// Removes the last slot. Its bytes stay in the strip.
    pub fn pop(&mut self) {
        let (key, _) = self.slots.pop().expect("only what was pushed is popped");
        let entry = self.index.find_entry(xxh3_64(&self.strip[key]), |it| it.1 == self.slots.len());
        entry.expect("every slot is in the index").remove();
    }

    #[inline]
    pub fn get(&self, slot: usize) -> (&[u8], &T) {
        let (key, value) = &self.slots[slot];
        (&self.strip[*key], value)
    }

    #[inline]
    pub fn get_mut(&mut self, slot: usize) -> &mut T {
        &mut self.slots[slot].1
    }

    /// The next use takes no longer for how large this one was.
    pub fn clear(&mut self) {
        if self.index.capacity() > 8 * USUAL_SLOTS.max(self.len()) {
            self.index = HashTable::new();
        }
        self.index.clear();
        self.slots.clear();
        self.strip.cut(0);
    }
}
