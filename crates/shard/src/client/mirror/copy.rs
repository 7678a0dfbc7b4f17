//! A run of blocks, and the epoch at which they are exact. It does no I/O.
//!
//! A writer works out its [`Edits`] while readers carry on, and shuts them out only to swap
//! pointers. So there must be only one writer.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use prefetch_index::prefetch_index;
use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_schema::{Definition, Window};
use tributary_value::key;

use super::block::{self, Block, Corrupt};
use super::plan::Layout;
use crate::machine::Arena;
use crate::{KeyChanges, KeyRange};

/// The size of a processor's cache line.
const LINE: usize = 64;
/// The processor reads ahead by itself from there.
const PREFETCHED_BYTES: usize = 8 * LINE;

pub struct Copy {
    layout: Layout,
    /// The layout's number for `blocks[0]`.
    first: usize,
    blocks: Vec<Option<Block>>,
    pub label: Epoch,
    size: Size,
    /// How many blocks are empty for want of room.
    overgrown: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Size {
    pub bytes: usize,
    /// How many blocks are not there.
    pub missing: usize,
}

/// What some epochs did to a source.
#[derive(Default)]
pub struct News {
    /// In the order in which they apply.
    pub changes: Vec<KeyChanges>,
    /// Hashes that changed in ways that could not be learned.
    pub lost: Vec<RangeInclusive<u32>>,
}

/// Blocks that are to replace a copy's, by number.
#[derive(Default)]
pub struct Edits {
    pub blocks: BTreeMap<usize, Option<Block>>,
    pub corrupt: u64,
}

/// What a lookup left undone.
#[derive(Default)]
pub struct Unanswered {
    pub slots: SmallVec<[usize; 8]>,
    /// The numbers of the blocks that were found corrupt.
    pub corrupt: Vec<usize>,
}

/// The allocator rounds sizes up to its classes.
pub fn weight(length: usize) -> usize {
    (length + length / 10).next_multiple_of(8)
}

impl Copy {
    /// Its blocks start out missing.
    pub fn new(layout: Layout, numbers: Range<usize>, label: Epoch) -> Self {
        let blocks = vec![None; numbers.len()];
        let size = Size { bytes: size_of_val(&blocks[..]), missing: blocks.len() };
        Self { layout, first: numbers.start, blocks, label, size, overgrown: 0 }
    }

    pub fn size(&self) -> Size {
        self.size
    }

    pub fn numbers(&self) -> Range<usize> {
        self.first..self.first + self.blocks.len()
    }

    pub fn is_mostly_there(&self) -> bool {
        self.size.missing * 8 <= self.blocks.len()
    }

    pub fn block(&self, number: usize) -> Option<&Block> {
        self.blocks.get(number.checked_sub(self.first)?)?.as_ref()
    }

    /// What all the slices would take, if enough of this one is there to tell.
    pub fn estimate(&self) -> Option<usize> {
        let (held, slots) = (self.blocks.len() - self.size.missing, size_of_val(&self.blocks[..]));
        // Without the overgrown, a source that grew all at once would seem to have shrunk.
        let bytes = self.size.bytes - slots + self.overgrown * block::MOST_BYTES;
        let slice = bytes as f64 * self.blocks.len() as f64 / held as f64;
        (held * 4 > self.blocks.len()).then_some((slice as usize + slots) * self.layout.slices)
    }

    /// Fills in the empty `windows` that it can, at the label. `hashes` are the ranges' shard hashes.
    pub fn look_up(
        &self,
        ranges: &[KeyRange],
        hashes: &[u32],
        windows: &mut [Window],
    ) -> Unanswered {
        if hashes.len() > 1 {
            self.prefetch(hashes);
        }
        let (mut arena, mut unanswered) = (Arena::default(), Unanswered::default());
        for (slot, ((range, hash), window)) in ranges.iter().zip(hashes).zip(windows).enumerate() {
            let number = self.layout.block_of(*hash);
            match self.block(number).map(|it| block::read(it, range, window, &mut arena)) {
                Some(Ok(true)) => continue,
                Some(Err(Corrupt)) => unanswered.corrupt.push(number),
                Some(Ok(false)) | None => {}
            }
            unanswered.slots.push(slot);
        }
        unanswered
    }

    #[inline]
    pub fn block_for(&self, hash: u32) -> Option<&Block> {
        self.block(self.layout.block_of(hash))
    }

    pub fn covers(&self, hash: u32) -> bool {
        self.numbers().contains(&self.layout.block_of(hash))
    }

    /// A probe costs its two misses of the processor's cache, and a batch can have them all at once.
    pub fn prefetch(&self, hashes: &[u32]) {
        let numbers = || hashes.iter().map(|hash| self.layout.block_of(*hash));
        let ours = numbers().filter(|number| self.numbers().contains(number));
        ours.for_each(|number| prefetch_index(&self.blocks, number - self.first));
        for block in numbers().filter_map(|number| self.block(number)) {
            let end = block.len().min(PREFETCHED_BYTES);
            let lines = (0..end).step_by(LINE).chain(end.checked_sub(1));
            lines.for_each(|offset| prefetch_index(block, offset));
        }
    }

    /// Blocks that would grow by more than `room` in all are dropped instead.
    pub fn edits_for(&self, definition: &Definition, news: &News, mut room: usize) -> Edits {
        let mut edits = Edits::default();
        for hashes in &news.lost {
            let (first, last) = (*hashes.start(), *hashes.end());
            let numbers = self.layout.block_of(first)..=self.layout.block_of(last);
            edits
                .blocks
                .extend(numbers.filter(|it| self.block(*it).is_some()).map(|it| (it, None)));
        }
        for KeyChanges { key, changes, .. } in &news.changes {
            let number = self.layout.block_of(key::shard_hash_encoded(key));
            let edited = edits.blocks.get(&number).map(Option::as_ref);
            let Some(old) = edited.unwrap_or_else(|| self.block(number)) else { continue };
            let new = match block::apply(old, definition, key, changes) {
                Ok(None) => continue,
                Ok(Some(new)) => {
                    (room + weight(old.len())).checked_sub(weight(new.len())).map(|left| {
                        room = left;
                        new
                    })
                }
                Err(Corrupt) => {
                    edits.corrupt += 1;
                    None
                }
            };
            edits.blocks.insert(number, new);
        }
        edits
    }

    /// Leaves the old blocks in `edits`, to be freed once readers are let in again.
    pub fn swap(&mut self, edits: &mut Edits) {
        for (number, block) in &mut edits.blocks {
            let held = &mut self.blocks[number - self.first];
            let bytes = |it: &Option<Block>| it.as_ref().map_or(0, |block| weight(block.len()));
            self.size.bytes = self.size.bytes + bytes(block) - bytes(held);
            self.size.missing += usize::from(block.is_none());
            self.size.missing -= usize::from(held.is_none());
            let is_overgrown = |it: &Option<Block>| it.as_ref().is_some_and(|it| it.is_empty());
            self.overgrown += usize::from(is_overgrown(block));
            self.overgrown -= usize::from(is_overgrown(held));
            std::mem::swap(held, block);
        }
    }

    pub fn into_edits(self) -> Edits {
        let blocks = self.numbers().zip(self.blocks).filter(|(_, block)| block.is_some());
        Edits { blocks: blocks.collect(), corrupt: 0 }
    }

    /// The first run of at most `most` missing blocks from `from` on.
    pub fn gap(&self, from: usize, most: usize) -> Option<Range<usize>> {
        let is_missing = |number: &usize| self.block(*number).is_none();
        let start = (from.max(self.first)..self.numbers().end).find(is_missing)?;
        Some(start..start + (start..self.numbers().end).take(most).take_while(is_missing).count())
    }
}
