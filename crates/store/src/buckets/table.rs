//! The table under the bucket cache: byte strings by a 64-bit key, within a budget.
//!
//! Its keys are read at random from far more memory than the processor caches, so a probe costs
//! what its cache misses cost. There are two, one for the key's *set* and one for the bytes, and
//! since a set's address follows from the key alone, a batch can have all of its misses at once.
//!
//! A key lives in one of the ways of its set. A hand sweeps the sets to keep the budget, and takes
//! what has no credit left from being read.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicUsize};

use parking_lot::RwLock;
use prefetch_index::prefetch_index;

use crate::Spare;

/// As many as fit, with their tags and credits, in a set's two cache lines.
const WAYS: usize = 6;
/// The share of the budget that the sets take.
const SETS_ONE_IN: usize = 16;
/// The share of what is not lent that the store beneath may have.
const SPARE_ONE_IN: usize = 2;
/// Each value is stored after its key.
const KEY_BYTES: usize = size_of::<u64>();
/// The size of a processor's cache line.
const LINE: usize = 64;
/// The processor reads ahead by itself from there.
const PREFETCHED_BYTES: usize = 6 * LINE;
/// Reloading costs about the same whatever the size, so a small value is worth more for its room.
const SMALL: usize = 256;
/// A value that is no longer read is gone after this many passes, however hot it was.
const MOST_CREDIT: u8 = 7;

pub struct Table {
    sets: Box<[Lines]>,
    capacity: usize,
    used: AtomicUsize,
    lent: AtomicUsize,
    spare: Arc<Spare>,
    hand: AtomicUsize,
}

#[derive(Default)]
#[repr(align(128))]
struct Lines(RwLock<Set>);

const _: () = assert!(size_of::<Lines>() == 2 * LINE);

#[derive(Default)]
struct Set {
    /// Each is a key and its value, or empty.
    ways: [Box<[u8]>; WAYS],
    tags: [u16; WAYS],
    credits: [AtomicU8; WAYS],
    version: Version,
}

/// It moves whenever a key of the set is [updated](Table::update), whether it is held or not.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Version(u32);

/// A value that is being [updated](Table::update).
pub struct Held<'a>(&'a mut Box<[u8]>);

impl Held<'_> {
    pub fn bytes(&self) -> &[u8] {
        &self.0[KEY_BYTES..]
    }

    /// Gives it a new length. `edit` finds the old bytes, and room for the new ones.
    pub fn rewrite(&mut self, length: usize, edit: impl FnOnce(&mut [u8])) {
        let (mut way, length) = (std::mem::take(self.0).into_vec(), KEY_BYTES + length);
        way.reserve_exact(length.saturating_sub(way.len()));
        way.resize(length.max(way.len()), 0);
        edit(&mut way[KEY_BYTES..]);
        way.truncate(length);
        *self.0 = way.into();
    }
}

fn mix(key: u64) -> u64 {
    (key ^ key >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn tag(key: u64) -> u16 {
    (mix(key) >> 16) as u16
}

fn key_of(way: &[u8]) -> Option<u64> {
    way.first_chunk().copied().map(u64::from_le_bytes)
}

/// The allocator rounds sizes up to its classes.
fn weight(way: &[u8]) -> usize {
    (way.len() + way.len() / 8).next_multiple_of(16)
}

fn credit_for_a_read(way: &[u8]) -> u8 {
    if way.len() <= SMALL { 3 } else { 1 }
}

impl Set {
    fn tagged(&self, key: u64) -> impl Iterator<Item = usize> {
        (0..WAYS).filter(move |way| self.tags[*way] == tag(key))
    }

    fn find(&self, key: u64) -> Option<usize> {
        self.tagged(key).find(|way| key_of(&self.ways[*way]) == Some(key))
    }

    fn least_deserving(&self) -> usize {
        let worth = |way: &usize| (!self.ways[*way].is_empty(), self.credits[*way].load(Relaxed));
        (0..WAYS).min_by_key(worth).expect("a set has ways")
    }
}

impl Table {
    pub fn new(bytes: usize, spare: Arc<Spare>) -> Self {
        let sets = (bytes / SETS_ONE_IN / size_of::<Lines>()).max(1);
        let table = Self {
            spare,
            sets: std::iter::repeat_with(Lines::default).take(sets).collect(),
            capacity: bytes - bytes / SETS_ONE_IN,
            used: AtomicUsize::new(0),
            lent: AtomicUsize::new(0),
            hand: AtomicUsize::new(0),
        };
        table.lend(0);
        table
    }

    /// Takes this much off the budget, in place of what was taken before.
    pub fn lend(&self, bytes: usize) {
        self.lent.store(bytes, Relaxed);
        self.spare.offer(self.capacity.saturating_sub(bytes) / SPARE_ONE_IN);
        self.make_room();
    }

    fn index(&self, key: u64) -> usize {
        (((mix(key) >> 32) * self.sets.len() as u64) >> 32) as usize
    }

    fn set(&self, key: u64) -> &RwLock<Set> {
        &self.sets[self.index(key)].0
    }

    /// Starts to bring the sets of `keys` into the processor's cache.
    pub fn prefetch_sets(&self, keys: impl Iterator<Item = u64>) {
        keys.for_each(|key| prefetch_index(&self.sets, self.index(key)));
    }

    /// Starts to bring the values of `keys` into the processor's cache.
    pub fn prefetch(&self, keys: &[u64]) {
        self.prefetch_sets(keys.iter().copied());
        for key in keys {
            let set = self.set(*key).read();
            for way in set.tagged(*key).map(|way| &set.ways[way]) {
                crate::prefetch_all(&way[..way.len().min(PREFETCHED_BYTES)]);
            }
        }
    }

    /// What `read` makes of the key's value. Failing that, the version for an [`insert`](Self::insert).
    /// Writers of the set wait for `read`.
    pub fn get<T>(&self, key: u64, read: impl FnOnce(&[u8]) -> Option<T>) -> Result<T, Version> {
        let set = self.set(key).read();
        let way = set.find(key).ok_or(set.version)?;
        let credit = set.credits[way].load(Relaxed);
        if credit < MOST_CREDIT {
            let raised = credit + credit_for_a_read(&set.ways[way]);
            set.credits[way].store(raised.min(MOST_CREDIT), Relaxed);
        }
        read(&set.ways[way][KEY_BYTES..]).ok_or(set.version)
    }

    /// Does nothing if the key may have been updated since `version`.
    pub fn insert(&self, key: u64, value: &[u8], version: Version) {
        let mut set = self.set(key).write();
        if set.version == version {
            let way = set.find(key).unwrap_or_else(|| set.least_deserving());
            self.put(&mut set, way, key, Some(value));
            set.credits[way] = (credit_for_a_read(&set.ways[way]) / 2).into();
        }
        drop(set);
        self.make_room();
    }

    /// Lets `change` edit the key's value if it is held, and say whether to keep it.
    pub fn update(&self, key: u64, change: impl FnOnce(&mut Held) -> bool) {
        let mut set = self.set(key).write();
        set.version.0 = set.version.0.wrapping_add(1);
        let Some(way) = set.find(key) else { return };
        let before = weight(&set.ways[way]);
        if !change(&mut Held(&mut set.ways[way])) {
            set.ways[way] = Box::default();
        }
        self.account(before, &set.ways[way]);
        drop(set);
        self.make_room();
    }

    /// Counts as an update of every key.
    pub fn remove_where(&self, is_doomed: impl Fn(u64) -> bool) {
        for Lines(set) in &self.sets {
            let mut set = set.write();
            set.version.0 = set.version.0.wrapping_add(1);
            for way in 0..WAYS {
                if key_of(&set.ways[way]).is_some_and(&is_doomed) {
                    self.put(&mut set, way, 0, None);
                }
            }
        }
    }

    fn put(&self, set: &mut Set, way: usize, key: u64, value: Option<&[u8]>) {
        let new: Box<[u8]> =
            value.map_or_else(Box::default, |value| [&key.to_le_bytes(), value].concat().into());
        self.account(weight(&set.ways[way]), &new);
        (set.ways[way], set.tags[way]) = (new, tag(key));
    }

    fn account(&self, weight_before: usize, way: &[u8]) {
        let growth = weight(way).wrapping_sub(weight_before);
        if growth != 0 {
            self.used.fetch_add(growth, Relaxed);
        }
    }

    /// It stops early rather than hold up its caller while every credit runs down.
    fn make_room(&self) {
        /// Some microseconds' worth.
        const MOST_SETS: usize = 256;
        for _ in 0..MOST_SETS {
            let gone = self.lent.load(Relaxed) + self.spare.taken();
            if self.used.load(Relaxed) <= self.capacity.saturating_sub(gone) {
                return;
            }
            let mut set = self.sets[self.hand.fetch_add(1, Relaxed) % self.sets.len()].0.write();
            for way in 0..WAYS {
                match set.credits[way].get_mut() {
                    0 => self.put(&mut set, way, 0, None),
                    credit => *credit -= 1,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(table: &Table, key: u64, length: usize) -> bool {
        let held = table.get(key, |value| Some(value == vec![key as u8; length]));
        assert!(held != Ok(false));
        held.inspect_err(|version| table.insert(key, &vec![key as u8; length], *version)).is_ok()
    }

    #[test]
    fn a_stream_of_cold_keys_neither_passes_the_budget_nor_flushes_the_hot_ones() {
        let (table, mut hits) = (Table::new(1 << 20, Arc::default()), 0);
        for cold in 1000..21_000 {
            load(&table, cold, 3000);
            hits += usize::from(load(&table, cold % 200, 20));
            assert!(table.used.load(Relaxed) <= table.capacity + 16_000);
        }
        assert!(hits > 19_500, "{hits}");
    }

    #[test]
    fn it_does_without_what_the_store_takes_and_offers_less_once_it_has_lent() {
        let spare = Arc::<Spare>::default();
        let table = Table::new(1 << 20, spare.clone());
        let offered = spare.offered();
        spare.take(offered);
        (0..2000).for_each(|key| _ = load(&table, key, 1000));
        assert!(offered > 0 && table.used.load(Relaxed) + offered <= table.capacity + 16_000);
        table.lend(table.capacity);
        assert_eq!(spare.offered(), 0);
    }

    #[test]
    fn a_value_that_was_read_before_an_update_is_not_let_in() {
        let table = Table::new(1 << 20, Arc::default());
        let version = table.get(7, |_| Some(())).unwrap_err();
        table.update(7, |_| unreachable!("it is not held"));
        table.insert(7, b"old", version);
        assert!(table.get(7, |_| Some(())).is_err());
    }
}
