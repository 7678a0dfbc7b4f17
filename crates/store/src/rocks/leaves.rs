//! The keys of a write buffer: a [`Tree`] whose *leaves* are blocks.
//!
//! A leaf has dozens of keys, so the tree is small enough to stay in the processor's cache, and a write
//! allocates only when it splits a leaf.
//!
//! Invariant: a leaf has the keys that it stands for in the tree, and at least one. It is
//! [`LEAF_BYTES`] long, or else has one key and is just long enough for that.

use std::ops::Range;
use std::sync::Arc;

use super::tree::Tree;
use crate::block::{self, Block, Entry};
use crate::prefetch_all;

/// An edit moves half of a leaf, and a larger tree is slower to search.
const LEAF_BYTES: usize = 2048 - 2 * size_of::<usize>();
/// A full leaf is split where an entry this wide goes, and not in the middle. The records of a log,
/// which come in order, then fill one leaf after another.
const WIDE_BYTES: usize = LEAF_BYTES / 12;
/// A leaf's share of the tree, whose nodes are not full.
const NODE_BYTES: usize = 128;

#[derive(Clone)]
struct Leaf {
    /// Starts with a block.
    room: Arc<[u8]>,
    used: usize,
}

impl Leaf {
    fn new(used: usize, write: impl FnOnce(&mut [u8])) -> Self {
        let mut room = std::iter::repeat_n(0, used.max(LEAF_BYTES)).collect();
        write(Arc::make_mut(&mut room));
        Self { room, used }
    }

    fn of_one(entry: Entry) -> Self {
        let edit = Block::new(block::EMPTY).edit(0..0, Some(entry));
        Self::new(edit.bytes(), |room| edit.make(room))
    }

    fn bytes(&self) -> usize {
        NODE_BYTES + self.room.len()
    }

    fn block(&self) -> Block<'_> {
        Block::new(&self.room[..self.used])
    }

    /// Each step of the search would otherwise wait for memory in turn.
    fn search(&self, key: &[u8]) -> Range<usize> {
        prefetch_all(&self.room[..self.used.min(LEAF_BYTES)]);
        self.block().search(key)
    }

    /// The result must fit.
    fn replace(&mut self, gone: Range<usize>, entry: Option<Entry>) {
        if gone.is_empty() && entry.is_none() {
            return;
        }
        let edit = self.block().edit(gone, entry);
        edit.make(Arc::make_mut(&mut self.room));
        self.used = edit.bytes();
    }

    /// Takes away the entries from `at` on.
    fn split_off(&mut self, at: usize) -> Self {
        let mut upper = self.clone();
        upper.replace(0..at, None);
        self.replace(at..self.block().count(), None);
        upper
    }
}

#[derive(Clone, Default)]
pub struct Leaves {
    tree: Tree<Leaf>,
    bytes: usize,
}

impl Leaves {
    /// The memory that it takes, which is none only if it has no keys.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<Entry<'_>> {
        let leaf = self.tree.get(key)?;
        let found = leaf.search(key);
        leaf.block().entries(found).next()
    }

    pub fn all(&self) -> impl Iterator<Item = Entry<'_>> {
        self.tree.all().flat_map(|leaf| leaf.block().all())
    }

    /// The entries in `start..end`.
    pub fn range(&self, start: &[u8], end: &[u8]) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        let blocks = self.tree.around(start, end).map(Leaf::block);
        blocks.flat_map(|block| block.entries(block.between(start, end)))
    }

    pub fn dismantle(self, step: impl FnMut()) {
        self.tree.dismantle(step);
    }

    /// Nets `entry` with any earlier write of its key.
    pub fn write(&mut self, mut entry: Entry) {
        let is_kept = |entry: &Entry| entry.value.is_some() || !entry.is_new;
        let Some(leaf) = self.tree.get_mut(entry.key) else {
            return Some(entry)
                .filter(is_kept)
                .into_iter()
                .for_each(|it| self.add(Leaf::of_one(it)));
        };
        let (found, block) = (leaf.search(entry.key), leaf.block());
        entry.is_new = block.entries(found.clone()).next().unwrap_or(entry).is_new;
        let (kept, count) = (Some(entry).filter(is_kept), block.count());
        if kept.is_none() && found.len() == count {
            self.bytes -= leaf.bytes();
            self.tree.remove(entry.key);
        } else if block.edit(found.clone(), kept).bytes().max(LEAF_BYTES) == leaf.room.len() {
            leaf.replace(found, kept);
        } else if count == 1 && found.start == 0 {
            let old = std::mem::replace(leaf, Leaf::of_one(entry));
            self.bytes = self.bytes + leaf.bytes() - old.bytes();
            if found.is_empty() {
                self.add(old);
            }
        } else if found.start == count && (count == 1 || entry.bytes() > WIDE_BYTES) {
            self.add(Leaf::of_one(entry));
        } else {
            let at = if entry.bytes() > WIDE_BYTES { found.start.max(1) } else { count / 2 };
            let upper = leaf.split_off(at);
            self.add(upper);
            self.write(entry);
        }
    }

    pub fn remove_range(&mut self, start: &[u8], end: &[u8]) {
        for block in self.tree.clone().around(start, end).map(Leaf::block) {
            let (gone, key) = (block.between(start, end), block.entry(0).key);
            let leaf = self.tree.get_mut(key).expect("its copy was just found");
            if gone.len() == block.count() {
                self.bytes -= leaf.bytes();
                self.tree.remove(key);
            } else {
                leaf.replace(gone, None);
            }
        }
    }

    /// Its keys must follow those that are left in the leaf that has stood for them.
    fn add(&mut self, leaf: Leaf) {
        self.bytes += leaf.bytes();
        self.tree.insert(leaf.block().entry(0).key, leaf.clone());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    type Model = BTreeMap<Vec<u8>, Vec<u8>>;

    fn assert_holds(leaves: &Leaves, model: &Model, [start, end]: &[Vec<u8>; 2]) {
        fn entry<'a>((key, value): (&'a Vec<u8>, &'a Vec<u8>)) -> Entry<'a> {
            Entry { key, value: Some(value), is_new: true }
        }
        assert!(leaves.all().eq(model.iter().map(entry)));
        assert!(leaves.range(start, end).eq(model.range(start.clone()..end.clone()).map(entry)));
        assert!(model.iter().all(|pair| leaves.get(pair.0) == Some(entry(pair))));
        assert_eq!(leaves.bytes(), leaves.tree.all().map(Leaf::bytes).sum::<usize>());
    }

    #[test]
    fn many_leaves_and_their_copies_agree_with_a_map() {
        // With a long stem, all fences have one head.
        for (seed, stem) in (0..).zip([0, 13, 15, 40]) {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let key = |number: u16| [&vec![1; stem][..], &number.to_be_bytes()].concat();
            let (mut leaves, mut model) = (Leaves::default(), Model::new());
            for _ in 0..30 {
                let earlier = (leaves.clone(), model.clone());
                for _ in 0..1000 {
                    let key = key(rng.random_range(0..4000));
                    let length = *[0, 9, 9, 9, 300, 1500, 5000].choose(rng).unwrap();
                    let value = rng.random_ratio(2, 3).then(|| vec![rng.random(); length]);
                    let is_new = model.remove(&key).is_none();
                    leaves.write(Entry { key: &key, value: value.as_deref(), is_new });
                    model.extend(value.map(|value| (key, value)));
                }
                let first = rng.random_range(0..4000u16).saturating_sub(500);
                let range = [key(first), key(first + rng.random_range(1..2000))];
                assert_holds(&leaves, &model, &range);
                leaves.remove_range(&range[0], &range[1]);
                model.retain(|key, _| *key < range[0] || *key >= range[1]);
                assert_holds(&earlier.0, &earlier.1, &range);
            }
            leaves.remove_range(&[], &[0xff]);
            assert_eq!(leaves.bytes(), 0);
        }
    }
}
