//! Sorted entries in one run of bytes: the unit in which the store caches and buffers keys.
//!
//! ```text
//! block = count: u16, then where each entry starts: u32, then the entries
//! entry = tag, the key's length as a u16 if it does not fit in the tag, key, value
//! ```
//!
//! A block is searched, read in either direction and edited where it lies, with no allocation for
//! any entry. It is never stored or sent.
//!
//! Invariant: keys ascend strictly, and each entry ends where the next starts.

use std::cmp::Ordering;
use std::ops::Range;

const COUNT: usize = size_of::<u16>();
const START: usize = size_of::<u32>();
/// The bits of a tag. The others are the key's length.
const ABSENT: u8 = 1;
const NEW: u8 = 2;
const FLAG_BITS: u32 = 2;
/// The length in the tag of a key that is at least so long.
const LONG: usize = 63;

/// The bytes of a block with no entries.
pub const EMPTY: &[u8] = &[0; COUNT];

/// What is known of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    /// `None` says that the key is absent.
    pub value: Option<&'a [u8]>,
    /// It was absent until it was written here, so deleting it need leave no trace.
    pub is_new: bool,
}

impl<'a> Entry<'a> {
    pub fn new(key: &'a [u8], value: Option<&'a [u8]>) -> Self {
        Self { key, value, is_new: false }
    }

    /// What it adds to a block.
    #[inline]
    pub fn bytes(&self) -> usize {
        START + self.header().1 + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// Its first bytes, and how many of them count.
    #[inline]
    fn header(&self) -> ([u8; 3], usize) {
        let flags = (u8::from(self.value.is_none()) * ABSENT) | (u8::from(self.is_new) * NEW);
        let (length, [low, high, ..]) = (self.key.len().min(LONG), self.key.len().to_le_bytes());
        ([(length as u8) << FLAG_BITS | flags, low, high], if length < LONG { 1 } else { 3 })
    }

    #[inline]
    fn write(&self, mut put: impl FnMut(&[u8])) {
        assert!(self.key.len() <= u16::MAX.into(), "longer keys are abridged or left out");
        match self.header() {
            ([tag, ..], 1) => put(&[tag]),
            (header, _) => put(&header),
        }
        put(self.key);
        put(self.value.unwrap_or_default());
    }
}

/// A block's bytes, to be read.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    starts: &'a [[u8; START]],
    entries: &'a [u8],
}

impl<'a> Block<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let count = usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
        let (starts, entries) = bytes[COUNT..].split_at(count * START);
        Self { starts: starts.as_chunks().0, entries }
    }

    #[inline]
    pub fn count(self) -> usize {
        self.starts.len()
    }

    pub fn bytes(self) -> usize {
        COUNT + self.count() * START + self.entries.len()
    }

    #[inline]
    fn start(self, at: usize) -> usize {
        self.starts.get(at).map_or(self.entries.len(), |it| u32::from_le_bytes(*it) as usize)
    }

    #[inline]
    pub fn entry(self, at: usize) -> Entry<'a> {
        let bytes = &self.entries[self.start(at)..self.start(at + 1)];
        let (key, value) = match usize::from(bytes[0] >> FLAG_BITS) {
            LONG => bytes[3..].split_at(u16::from_le_bytes([bytes[1], bytes[2]]).into()),
            length => bytes[1..].split_at(length),
        };
        Entry { key, value: (bytes[0] & ABSENT == 0).then_some(value), is_new: bytes[0] & NEW != 0 }
    }

    #[inline]
    pub fn entries(self, range: Range<usize>) -> impl DoubleEndedIterator<Item = Entry<'a>> {
        range.map(move |at| self.entry(at))
    }

    pub fn all(self) -> impl DoubleEndedIterator<Item = Entry<'a>> {
        self.entries(0..self.count())
    }

    /// The one entry that has `key`, or else none, where it would go.
    #[inline]
    pub fn search(self, key: &[u8]) -> Range<usize> {
        let (mut low, mut high) = (0, self.count());
        while low < high {
            let middle = low.midpoint(high);
            match self.entry(middle).key.cmp(key) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return middle..middle + 1,
                Ordering::Greater => high = middle,
            }
        }
        low..low
    }

    /// The entries in `start..end`.
    #[inline]
    pub fn between(self, start: &[u8], end: &[u8]) -> Range<usize> {
        self.rank(start)..self.rank(end)
    }

    /// How many keys are below `bound`. Most scans want all of a block, so its ends are tried first.
    #[inline]
    fn rank(self, bound: &[u8]) -> usize {
        match self.count() {
            0 => 0,
            _ if bound <= self.entry(0).key => 0,
            count if self.entry(count - 1).key < bound => count,
            _ => self.search(bound).start,
        }
    }

    /// The edit that puts `entry`, or nothing, in place of some entries.
    pub fn edit<'e>(self, replaced: Range<usize>, entry: Option<Entry<'e>>) -> Edit<'e> {
        let gap = self.start(replaced.start)..self.start(replaced.end);
        Edit { count: self.count(), before: self.bytes(), replaced, gap, entry }
    }

    /// Appends its bytes to `out`.
    pub fn write(self, out: &mut Vec<u8>) {
        out.reserve_exact(self.bytes());
        out.extend_from_slice(&count_bytes(self.count()));
        out.extend_from_slice(self.starts.as_flattened());
        out.extend_from_slice(self.entries);
    }
}

fn count_bytes(count: usize) -> [u8; COUNT] {
    u16::try_from(count).expect("a block is some kilobytes").to_le_bytes()
}

/// A change to one block, whose owner can see what room it takes before it is made.
pub struct Edit<'e> {
    count: usize,
    before: usize,
    replaced: Range<usize>,
    /// The bytes of the entries that are replaced, among those of all entries.
    gap: Range<usize>,
    entry: Option<Entry<'e>>,
}

impl Edit<'_> {
    /// The block's length afterwards.
    pub fn bytes(&self) -> usize {
        self.before + self.entry.map_or(0, |it| it.bytes())
            - self.replaced.len() * START
            - self.gap.len()
    }

    /// `room` starts with the block, and is long enough for it both before and afterwards.
    pub fn make(&self, room: &mut [u8]) {
        let Self { replaced, gap, entry, .. } = self;
        let (added, length) = entry.map_or((0, 0), |it| (1, it.bytes() - START));
        let count = self.count + added - replaced.len();
        let (old_base, base) = (COUNT + self.count * START, COUNT + count * START);
        let later_starts = COUNT + (replaced.start + added) * START;
        // The later starts and the earlier entries lie together. Neither move may overrun the other.
        let middle = (COUNT + replaced.end * START..old_base + gap.start, later_starts);
        let tail = (old_base + gap.end..self.before, base + gap.start + length);
        let moves = if base > old_base { [tail, middle] } else { [middle, tail] };
        for (from, to) in moves.into_iter().filter(|(from, to)| from.start != *to) {
            room.copy_within(from, to);
        }
        room[..COUNT].copy_from_slice(&count_bytes(count));
        if let shift @ 1.. = length.wrapping_sub(gap.len()) as u32 {
            for start in room[later_starts..base].as_chunks_mut().0 {
                *start = u32::from_le_bytes(*start).wrapping_add(shift).to_le_bytes();
            }
        }
        let Some(entry) = entry else { return };
        room[later_starts - START..later_starts].copy_from_slice(&(gap.start as u32).to_le_bytes());
        let mut at = base + gap.start;
        entry.write(|part| {
            room[at..at + part.len()].copy_from_slice(part);
            at += part.len();
        });
    }
}

/// A block that is being made, from entries in ascending order.
#[derive(Default)]
pub struct Builder {
    starts: Vec<[u8; START]>,
    entries: Vec<u8>,
}

impl Builder {
    #[inline]
    pub fn push(&mut self, entry: Entry) {
        if self.starts.is_empty() {
            // Enough for most, which would otherwise grow by many doublings.
            self.starts.reserve(128);
            self.entries.reserve(4 << 10);
        }
        let start = u32::try_from(self.entries.len()).expect("only a block's last entry is huge");
        self.starts.push(start.to_le_bytes());
        entry.write(|part| self.entries.extend_from_slice(part));
    }

    /// What has been pushed so far.
    #[inline]
    pub fn block(&self) -> Block<'_> {
        Block { starts: &self.starts, entries: &self.entries }
    }
}

impl<'a> FromIterator<Entry<'a>> for Builder {
    fn from_iter<T: IntoIterator<Item = Entry<'a>>>(entries: T) -> Self {
        let mut builder = Self::default();
        entries.into_iter().for_each(|entry| builder.push(entry));
        builder
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        let length = prop::sample::select(vec![0, 1, LONG - 1, LONG, LONG + 1, 300]);
        (0..3u8, length).prop_map(|(byte, length)| vec![byte; length])
    }

    proptest! {
        #[test]
        fn an_edited_block_is_the_one_that_would_be_built(
            writes in vec((key(), any::<Option<(Option<Vec<u8>>, bool)>>()), 0..60),
        ) {
            let (mut bytes, mut model) = (EMPTY.to_vec(), BTreeMap::<&Vec<u8>, _>::new());
            for (key, write) in &writes {
                let entry = write.as_ref().map(|it| Entry { key, value: it.0.as_deref(), is_new: it.1 });
                let block = Block::new(&bytes);
                assert_eq!(block.rank(key), model.keys().filter(|it| **it < key).count());
                let edit = block.edit(block.search(key), entry);
                bytes.resize(bytes.len().max(edit.bytes()), 0);
                edit.make(&mut bytes);
                bytes.truncate(edit.bytes());
                model.remove(key);
                model.extend(entry.map(|entry| (key, entry)));

                let (block, mut built) = (Block::new(&bytes), Vec::new());
                assert!(block.all().eq(model.values().copied()));
                Builder::from_iter(model.values().copied()).block().write(&mut built);
                assert_eq!(bytes, built);
            }
        }
    }
}
