//! Tables that grow and shrink a piece at a time.
//!
//! A plain table moves all that it holds when it grows, and no hit is answered at a newer epoch
//! while the maintainer is doing that.
//!
//! Invariant: no operation here moves or visits more than one piece.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use rustc_hash::{FxBuildHasher, FxHashMap};
use slab::Slab;

/// How many slots a piece has.
const PIECE: usize = 512;
/// A map has a stripe for each so many bytes of the budget, which bounds what one stripe holds.
const BUDGET_OF_A_STRIPE: usize = 4 << 20;
/// A stripe with less room than this is not worth shrinking.
const LEAST_CAPACITY: usize = 256;

/// Where the inventory has a result.
pub type Slot = usize;

/// Values under small numbers, which are used again.
pub struct Slots<T> {
    pieces: Vec<Slab<T>>,
    with_room: BTreeSet<usize>,
    in_use: BTreeSet<usize>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { pieces: Vec::new(), with_room: BTreeSet::new(), in_use: BTreeSet::new() }
    }
}

impl<T> Slots<T> {
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.pieces.get(slot / PIECE)?.get(slot % PIECE)
    }

    /// The slot that the next value will get.
    pub fn vacant(&self) -> usize {
        match self.with_room.first() {
            Some(piece) => piece * PIECE + self.pieces[*piece].vacant_key(),
            None => self.pieces.len() * PIECE,
        }
    }

    pub fn insert(&mut self, value: T) -> usize {
        let at = self.vacant() / PIECE;
        if at == self.pieces.len() {
            self.pieces.push(Slab::new());
            self.with_room.insert(at);
        }
        let slot = at * PIECE + self.pieces[at].insert(value);
        self.in_use.insert(at);
        if self.pieces[at].len() == PIECE {
            self.with_room.remove(&at);
        }
        slot
    }

    pub fn remove(&mut self, slot: usize) -> T {
        let at = slot / PIECE;
        let value = self.pieces[at].remove(slot % PIECE);
        self.with_room.insert(at);
        if self.pieces[at].is_empty() {
            self.pieces[at] = Slab::new();
            self.in_use.remove(&at);
        }
        value
    }

    /// The first slot in use from `slot` on.
    pub fn first_from(&self, slot: usize) -> Option<usize> {
        let pieces = self.in_use.range(slot / PIECE..);
        let mut slots = pieces.flat_map(|at| slot.max(at * PIECE)..(at + 1) * PIECE);
        slots.find(|slot| self.get(*slot).is_some())
    }

    pub fn last(&self) -> Option<usize> {
        let at = *self.in_use.last()?;
        Some(at * PIECE + self.pieces[at].iter().next_back()?.0)
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;

    fn index(&self, slot: usize) -> &T {
        &self.pieces[slot / PIECE][slot % PIECE]
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    fn index_mut(&mut self, slot: usize) -> &mut T {
        &mut self.pieces[slot / PIECE][slot % PIECE]
    }
}

/// A hash map in stripes, each of which grows and shrinks by itself.
pub struct Striped<K, V> {
    stripes: Box<[FxHashMap<K, V>]>,
    len: usize,
}

impl<K: Hash + Eq, V> Striped<K, V> {
    /// For as many entries as fit in so many bytes.
    pub fn new(budget: usize) -> Self {
        let stripes = (budget / BUDGET_OF_A_STRIPE).clamp(1, 1 << 18).next_power_of_two();
        Self { stripes: std::iter::repeat_with(FxHashMap::default).take(stripes).collect(), len: 0 }
    }

    /// A stripe itself uses the low bits and the highest.
    fn stripe_of(&self, key: &K) -> usize {
        (FxBuildHasher.hash_one(key) >> 32) as usize & (self.stripes.len() - 1)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// In no order.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.stripes.iter().flat_map(|stripe| stripe.keys())
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.stripes[self.stripe_of(key)].get(key)
    }

    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        self.stripes[self.stripe_of(&key)].entry(key).or_insert_with(|| {
            self.len += 1;
            new()
        })
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let old = self.stripes[self.stripe_of(&key)].insert(key, value);
        self.len += usize::from(old.is_none());
        old
    }

    pub fn remove(&mut self, key: &K) {
        let stripe = &mut self.stripes[self.stripe_of(key)];
        self.len -= usize::from(stripe.remove(key).is_some());
        if stripe.capacity() > LEAST_CAPACITY.max(stripe.len() * 8) {
            stripe.shrink_to(stripe.len() * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_found_across_gaps_and_empty_pieces_hold_no_memory() {
        let mut slots = Slots::default();
        for value in 0..10 * PIECE {
            assert_eq!((slots.vacant(), slots.insert(value)), (value, value));
        }
        let kept = [3, 7 * PIECE + 1];
        (0..10 * PIECE).filter(|it| !kept.contains(it)).for_each(|it| _ = slots.remove(it));
        let found = [0, 4, kept[1] + 1].map(|slot| slots.first_from(slot));
        assert_eq!((found, slots.last()), ([Some(3), Some(kept[1]), None], Some(kept[1])));
        assert_eq!(slots.pieces.iter().map(Slab::capacity).sum::<usize>(), 2 * PIECE);
        assert!(slots.insert(0) < PIECE);
    }

    #[test]
    fn a_stripe_is_no_larger_for_a_larger_budget() {
        for budget in [16 << 20, 256 << 20] {
            let (mut map, keys) = (Striped::new(budget), 0..budget as u64 / 512);
            keys.clone().for_each(|key| _ = map.insert(key, ()));
            assert!(map.stripes.iter().all(|it| it.len() < 2 * BUDGET_OF_A_STRIPE / 512));
            keys.for_each(|key| map.remove(&key));
            assert!(map.len() == 0 && map.stripes.iter().all(|it| it.capacity() <= LEAST_CAPACITY));
        }
    }
}
