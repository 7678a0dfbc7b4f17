//! A run of blocks, and the epoch at which each key is exact. It does no I/O.
//!
//! Its one writer takes the [`News`] in order of hash, a few keys at a time, and shuts readers out only
//! for those. So in between, the keys are at two epochs, and the [`Label`] says which is at which.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_epoch::{Body, Epoch};
use tributary_schema::{ChangeList, Definition, KeyChangesRef, Window};

use super::block::{self, Block, Corrupt};
use super::past::Past;
use super::plan::Layout;
use crate::KeyRange;
use crate::machine::Arena;

/// The size of a processor's cache line.
const LINE: usize = 64;
/// The processor reads ahead by itself from there.
const PREFETCHED_BYTES: usize = 8 * LINE;

pub struct Copy {
    layout: Layout,
    /// The layout's number for `blocks[0]`.
    first: usize,
    blocks: Vec<Option<Block>>,
    pub label: Label,
    /// Whether it is part of the way through a large write.
    pub is_in_slices: bool,
    pub past: Past,
    size: Size,
    /// How many blocks are empty for want of room.
    overgrown: usize,
}

/// The keys whose shard hashes are below the `frontier` are exact at `ahead`, and the others at `behind`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub behind: Epoch,
    pub ahead: Epoch,
    pub frontier: u32,
}

impl Label {
    /// The epoch at which keys with this shard hash are exact.
    #[inline]
    pub fn of(self, hash: u32) -> Epoch {
        if hash < self.frontier { self.ahead } else { self.behind }
    }
}

impl From<Epoch> for Label {
    fn from(epoch: Epoch) -> Self {
        Self { behind: epoch, ahead: epoch, frontier: 0 }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Size {
    pub bytes: usize,
    /// How many blocks are not there.
    pub missing: usize,
}

/// What some epochs did to a source.
#[derive(Default)]
pub struct News<'a> {
    /// By shard hash, and then in the order in which they apply.
    pub edits: Vec<Edit<'a>>,
    /// Hashes that changed in ways that could not be learned.
    pub lost: Vec<RangeInclusive<u32>>,
}

/// What one span did to one key.
pub struct Edit<'a> {
    pub hash: u32,
    /// The span's position among all those of the news.
    pub span: usize,
    pub epoch: Epoch,
    pub changes: Changes<'a>,
}

pub enum Changes<'a> {
    Riding(Body<'a>),
    /// By position in all that one pull brought.
    Pulled(Arc<ChangeList>, usize),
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
        let (label, past) = (label.into(), Past::new(label));
        Self {
            layout,
            first: numbers.start,
            blocks,
            label,
            is_in_slices: false,
            past,
            size,
            overgrown: 0,
        }
    }

    pub fn size(&self) -> Size {
        Size { bytes: self.size.bytes + self.past.bytes(), ..self.size }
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
            self.prefetch(hashes.iter().copied());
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

    /// A probe costs its two misses of the processor's cache, and a batch can have them all at once.
    pub fn prefetch(&self, hashes: impl Iterator<Item = u32> + Clone) {
        let numbers = || hashes.clone().map(|hash| self.layout.block_of(hash));
        let ours = numbers().filter(|number| self.numbers().contains(number));
        ours.for_each(|number| prefetch_index(&self.blocks, number - self.first));
        for block in numbers().filter_map(|number| self.block(number)) {
            let end = block.len().min(PREFETCHED_BYTES);
            let lines = (0..end).step_by(LINE).chain(end.checked_sub(1));
            lines.for_each(|offset| prefetch_index(block, offset));
        }
    }

    /// Throws away the blocks that have any of these hashes.
    pub fn lose(&mut self, hashes: &RangeInclusive<u32>) {
        let numbers = self.layout.block_of(*hashes.start())..=self.layout.block_of(*hashes.end());
        numbers.for_each(|number| self.set(number, None));
    }

    /// A block that would take the copy past `most_bytes` is dropped instead. So is one that is
    /// corrupt, and it returns how many were. The caller moves the label.
    pub fn edit(&mut self, definition: &Definition, edits: &[Edit], most_bytes: usize) -> u64 {
        self.prefetch(edits.iter().map(|edit| edit.hash));
        let (mut scratch, mut corrupt) = (Vec::new(), 0);
        for run in edits.chunk_by(Edit::goes_with) {
            let Edit { hash, epoch, .. } = &run[0];
            let taken = self.size().bytes;
            let number = self.layout.block_of(*hash);
            let Some(old) = &mut self.blocks[number - self.first] else { continue };
            let room = most_bytes.saturating_sub(taken) + weight(old.len());
            let save = |block: &[u8], key: &[u8]| {
                if self.past.wants(*epoch) {
                    self.past.save((*epoch, *hash), key, block::sound_body(block, key));
                }
            };
            match apply(run, old, definition, &mut scratch, save) {
                Ok(None) => {}
                Ok(new) => self.set(number, new.filter(|new| weight(new.len()) <= room)),
                Err(Corrupt) => {
                    corrupt += 1;
                    self.set(number, None);
                }
            }
        }
        corrupt
    }

    /// The block must be exact at the label.
    pub fn set(&mut self, number: usize, block: Option<Block>) {
        let held = &mut self.blocks[number - self.first];
        let bytes = |it: &Option<Block>| it.as_ref().map_or(0, |block| weight(block.len()));
        self.size.bytes = self.size.bytes + bytes(&block) - bytes(held);
        self.size.missing += usize::from(block.is_none());
        self.size.missing -= usize::from(held.is_none());
        let is_overgrown = |it: &Option<Block>| it.as_ref().is_some_and(|it| it.is_empty());
        self.overgrown += usize::from(is_overgrown(&block));
        self.overgrown -= usize::from(is_overgrown(held));
        *held = block;
    }

    /// Takes over the blocks that a seed has, of whose past it knows nothing.
    pub fn absorb(&mut self, seed: Copy) {
        self.past.forget_before(self.label.ahead);
        let blocks = seed.numbers().zip(seed.blocks).filter(|(_, block)| block.is_some());
        blocks.for_each(|(number, block)| self.set(number, block));
    }

    /// The first run of at most `most` missing blocks from `from` on.
    pub fn gap(&self, from: usize, most: usize) -> Option<Range<usize>> {
        let is_missing = |number: &usize| self.block(*number).is_none();
        let start = (from.max(self.first)..self.numbers().end).find(is_missing)?;
        Some(start..start + (start..self.numbers().end).take(most).take_while(is_missing).count())
    }
}

impl Edit<'_> {
    fn pulled(&self) -> Option<KeyChangesRef<'_>> {
        let Changes::Pulled(list, at) = &self.changes else { return None };
        Some(list.get(*at))
    }

    /// Whether one rewriting of a block can make both. A large write changes a key from every shard.
    fn goes_with(&self, next: &Self) -> bool {
        (self.hash, self.epoch) == (next.hash, next.epoch)
            && self.pulled().zip(next.pulled()).is_some_and(|(a, b)| a.key == b.key)
    }
}

/// Makes some edits that [go together](Edit::goes_with). Returns the block that is to replace this one, unless it can
/// stay. `save` sees it and the key beforehand.
fn apply(
    edits: &[Edit],
    block: &mut [u8],
    definition: &Definition,
    scratch: &mut Vec<u8>,
    mut save: impl FnMut(&[u8], &[u8]),
) -> Result<Option<Block>, Corrupt> {
    let body = match &edits[0].changes {
        Changes::Riding(body) => body,
        Changes::Pulled(list, at) => {
            let (key, pulled) = (list.get(*at).key, edits.iter().filter_map(Edit::pulled));
            save(block, key);
            return block::apply(block, definition, key, pulled.flat_map(|it| it.changes()));
        }
    };
    let lone = body.borrow();
    if let Some(change @ (key, _)) = lone {
        save(block, key);
        if block::overwrite(block, definition, change, scratch) {
            return Ok(None);
        }
    }
    let opened = body.open();
    if lone.is_none() {
        save(block, &opened.key);
    }
    block::apply(block, definition, &opened.key, &opened.changes)
}
