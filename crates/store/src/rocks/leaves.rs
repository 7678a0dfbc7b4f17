//! The keys of a write buffer: a persistent tree whose *leaves* are blocks.
//!
//! A leaf has dozens of keys, so the tree is small enough to stay in the processor's cache, and a write
//! allocates only when it splits a leaf.
//!
//! Invariant: a leaf has the keys from its fence up to the next leaf's, and at least one. It is
//! [`LEAF_BYTES`] long, or else has one key and is just long enough for that.

use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use crate::block::{self, Block, Builder, Entry};

/// An edit moves half of a leaf, and a larger tree is slower to search.
const LEAF_BYTES: usize = 2048 - 2 * size_of::<usize>();
/// A leaf's share of the tree, whose nodes are not full.
const NODE_BYTES: usize = 128;
/// The size of a processor's cache line.
const LINE: usize = 64;

/// A key in a form that sorts alike, and that nearly always compares as two numbers.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Fence {
    /// Its first bytes, padded with zeros, and how many of those are its own.
    head: (u64, u64, u8),
    tail: SmallVec<[u8; 16]>,
}

impl Fence {
    fn new(key: &[u8]) -> Self {
        let mut padded = [0; 16];
        let (head, tail) = key.split_at(key.len().min(padded.len()));
        padded[..head.len()].copy_from_slice(head);
        let number = u128::from_be_bytes(padded);
        let head = ((number >> 64) as u64, number as u64, head.len() as u8);
        Self { head, tail: SmallVec::from_slice(tail) }
    }
}

#[derive(Clone)]
struct Leaf {
    /// Starts with a block.
    room: Arc<[u8]>,
    used: usize,
}

impl Leaf {
    fn of<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Self {
        let mut bytes = Vec::with_capacity(LEAF_BYTES);
        Builder::from_iter(entries).block().write(&mut bytes);
        let used = bytes.len();
        bytes.resize(used.max(LEAF_BYTES), 0);
        Self { room: bytes.into(), used }
    }

    /// The same for one entry, which may be too large to copy several times.
    fn of_one(entry: Entry) -> Self {
        let edit = Block::new(block::EMPTY).edit(Err(0), Some(entry));
        let mut room = std::iter::repeat_n(0, edit.bytes().max(LEAF_BYTES)).collect();
        edit.make(Arc::make_mut(&mut room));
        Self { room, used: edit.bytes() }
    }

    fn block(&self) -> Block<'_> {
        Block::new(&self.room[..self.used])
    }

    fn entries(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        self.block().entries(0..self.block().count())
    }

    /// Each step of the search would otherwise wait for memory in turn.
    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        (0..self.used.min(LEAF_BYTES)).step_by(LINE).for_each(|at| prefetch_index(&self.room, at));
        self.block().search(key)
    }

    fn ranks(&self, start: &[u8], end: &[u8]) -> Range<usize> {
        self.block().rank(start)..self.block().rank(end)
    }
}

#[derive(Clone, Default)]
pub struct Leaves {
    tree: OrdMap<Fence, Leaf>,
    bytes: usize,
}

impl Leaves {
    /// The memory that it takes, which is none only if it has no keys.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<Entry<'_>> {
        let (_, leaf) = self.tree.get_prev(&Fence::new(key))?;
        leaf.search(key).ok().map(|at| leaf.block().entry(at))
    }

    pub fn all(&self) -> impl Iterator<Item = Entry<'_>> {
        self.tree.values().flat_map(Leaf::entries)
    }

    /// The entries in `start..end`.
    pub fn range(&self, start: &[u8], end: &[u8]) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        self.around(start, end).flat_map(|(_, leaf)| leaf.block().entries(leaf.ranks(start, end)))
    }

    /// The leaves that may have keys in `start..end`.
    fn around(&self, start: &[u8], end: &[u8]) -> impl DoubleEndedIterator<Item = (&Fence, &Leaf)> {
        let start = Fence::new(start);
        let first = self.tree.get_prev(&start).map_or(&start, |(fence, _)| fence).clone();
        self.tree.range(first..Fence::new(end))
    }

    pub fn dismantle(self, mut step: impl FnMut()) {
        self.tree.into_iter().for_each(|_| step());
    }

    /// Nets `entry` with any earlier write of its key.
    pub fn write(&mut self, mut entry: Entry) {
        let is_kept = |entry: &Entry| entry.value.is_some() || !entry.is_new;
        let Some((fence, leaf)) = self.tree.get_prev_mut(&Fence::new(entry.key)) else {
            if is_kept(&entry) {
                self.insert(Fence::default(), Leaf::of_one(entry));
            }
            return;
        };
        let (found, block) = (leaf.search(entry.key), leaf.block());
        entry.is_new = found.map_or(entry.is_new, |at| block.entry(at).is_new);
        let entry = Some(entry).filter(is_kept);
        let edit = block.edit(found, entry);
        if found.is_err() && entry.is_none() {
            return;
        } else if edit.bytes().max(LEAF_BYTES) == leaf.room.len()
            && edit.bytes() > block::EMPTY.len()
        {
            edit.make(Arc::make_mut(&mut leaf.room));
            leaf.used = edit.bytes();
            return;
        }
        let fence = fence.clone();
        self.replace(fence, found.map_or_else(|at| at..at, |at| at..at + 1), entry);
    }

    /// Takes some entries out of a leaf and adds `entry`, where that cannot be done in place.
    fn replace(&mut self, fence: Fence, gone: Range<usize>, entry: Option<Entry>) {
        let leaf = self.remove(&fence);
        let (block, count) = (leaf.block(), leaf.block().count());
        match entry {
            None if gone.len() == count => {}
            None => {
                let kept = block.entries(0..gone.start).chain(block.entries(gone.end..count));
                self.insert(fence, Leaf::of(kept));
            }
            Some(entry) if gone.len() == count => self.insert(fence, Leaf::of_one(entry)),
            Some(entry) if count == 1 => {
                let mut pair = [Leaf::of_one(entry), leaf];
                pair.rotate_left(gone.start);
                self.insert_pair(fence, pair);
            }
            Some(entry) => {
                let halves = [0..count / 2, count / 2..count];
                self.insert_pair(fence, halves.map(|half| Leaf::of(block.entries(half))));
                self.write(entry);
            }
        }
    }

    pub fn remove_range(&mut self, start: &[u8], end: &[u8]) {
        let ranks = |(fence, leaf): (&Fence, &Leaf)| (fence.clone(), leaf.ranks(start, end));
        let doomed: Vec<_> = self.around(start, end).map(ranks).collect();
        for (fence, gone) in doomed.into_iter().filter(|(_, gone)| !gone.is_empty()) {
            self.replace(fence, gone, None);
        }
    }

    fn insert_pair(&mut self, fence: Fence, [lower, upper]: [Leaf; 2]) {
        self.insert(fence, lower);
        self.insert(Fence::new(upper.block().entry(0).key), upper);
    }

    fn insert(&mut self, fence: Fence, leaf: Leaf) {
        self.bytes += NODE_BYTES + leaf.room.len();
        assert!(self.tree.insert(fence, leaf).is_none(), "two leaves never share a fence");
    }

    fn remove(&mut self, fence: &Fence) -> Leaf {
        let leaf = self.tree.remove(fence).expect("only a leaf that was found is removed");
        self.bytes -= NODE_BYTES + leaf.room.len();
        leaf
    }
}
