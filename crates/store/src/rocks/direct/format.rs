//! The part of RocksDB's block-based table format that our options produce. No I/O.
//!
//! ```text
//! file    = pages of keys, other pages, the page that names those, footer
//! page    = contents, perhaps compressed; the kind of compression; checksum
//! content = entries, where some of them start, perhaps a hash index, the number of those starts
//! entry   = the lengths of the key's shared start, its rest and the value; then the last two
//! ```
//!
//! RocksDB calls a page a block. Its `table/format.cc` and `table/block_based/` define all this.
//!
//! Invariant: whatever is damaged, or of any other version or kind, gives `None`.

use std::borrow::Cow;
use std::ops::{ControlFlow, Range};

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

pub const FOOTER_BYTES: usize = 53;
const MAGIC: u64 = 0x88e2_41b7_85f4_cff7;
const VERSIONS: [u32; 2] = [6, 7];
const XXH3: u8 = 4;
/// What a page has after its contents.
const TRAILER_BYTES: usize = 5;
const PLAIN: u8 = 0;
const LZ4: u8 = 4;
/// The flags that share a word with the number of starts. A third, for values that lie apart, is not ours.
const HAS_HASH_INDEX: u32 = 1 << 31;
const HAS_UNIFORM_KEYS: u32 = 1 << 29;
/// A stored key ends with its kind and its sequence number.
const VERSION_BYTES: usize = 8;
const DELETION: u8 = 0;
const VALUE: u8 = 1;

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?))
}

#[inline]
pub fn take_number(rest: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Where a page lies in its file.
pub fn take_extent(rest: &mut &[u8]) -> Option<Range<usize>> {
    let (start, length) = (take_number(rest)?, take_number(rest)?);
    Some(start..start.checked_add(length)?.checked_add(TRAILER_BYTES)?)
}

/// From the end of a file of `size` bytes: what its checksums are salted with, and the page that names its parts.
pub fn footer(bytes: &[u8], size: usize) -> Option<(u32, Range<usize>)> {
    let is_known = bytes.first() == Some(&XXH3)
        && VERSIONS.contains(&word(bytes, 41)?)
        && bytes.ends_with(&MAGIC.to_le_bytes());
    let (salt, length, end) = (word(bytes, 9)?, word(bytes, 13)? as usize, size - FOOTER_BYTES);
    is_known.then_some((salt, end.checked_sub(length + TRAILER_BYTES)?..end))
}

/// Whether a page is the one that was written at `offset` of the file with this salt.
pub fn is_sound(page: &[u8], salt: u32, offset: u32) -> bool {
    page.split_last_chunk::<TRAILER_BYTES>().is_some_and(|(contents, [kind, stored @ ..])| {
        let sum = xxh3_64(contents) as u32 ^ u32::from(*kind).wrapping_mul(0x6b90_83d9);
        sum.wrapping_add(salt ^ offset) == u32::from_le_bytes(*stored)
    })
}

/// The contents of a sound page.
pub fn contents(page: &[u8]) -> Option<Cow<'_, [u8]>> {
    match page.split_last_chunk::<TRAILER_BYTES>()? {
        (plain, [PLAIN, ..]) => Some(plain.into()),
        (packed, [LZ4, ..]) => decompress(packed).map(Cow::from),
        _ => None,
    }
}

fn decompress(mut packed: &[u8]) -> Option<Vec<u8>> {
    let length = i32::try_from(take_number(&mut packed)?).ok()?;
    let (mut plain, packed_length) = (vec![0u8; length as usize], packed.len().try_into().ok()?);
    let (from, into) = (packed.as_ptr().cast(), plain.as_mut_ptr().cast());
    // SAFETY: whatever the input, it keeps within these two lengths, which are those of the buffers.
    let written = unsafe { lz4_sys::LZ4_decompress_safe(from, into, packed_length, length) };
    (written == length).then_some(plain)
}

/// A page's entries, and the starts of some whose keys are spelled out.
fn split(contents: &[u8]) -> Option<(&[u8], &[[u8; 4]])> {
    let (mut rest, last) = contents.split_last_chunk()?;
    let last = u32::from_le_bytes(*last);
    if last & HAS_HASH_INDEX != 0 {
        let (before, length) = rest.split_last_chunk()?;
        rest = &before[..before.len().checked_sub(u16::from_le_bytes(*length).into())?];
    }
    let count = (last & !(HAS_HASH_INDEX | HAS_UNIFORM_KEYS)) as usize;
    let (entries, starts) = rest.split_at(rest.len().checked_sub(4 * count)?);
    Some((entries, starts.as_chunks().0))
}

/// How much of the last key it shares, the rest of its key, and its value.
#[inline]
fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<(usize, &'a [u8], &'a [u8])> {
    let (shared, own, value) = (take_number(rest)?, take_number(rest)?, take_number(rest)?);
    Some((shared, rest.split_off(..own)?, rest.split_off(..value)?))
}

#[inline]
fn visit_entries(
    mut entries: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Option<ControlFlow<()>>,
) -> Option<ControlFlow<()>> {
    let mut key = SmallVec::from_buf([0; 64]);
    while !entries.is_empty() {
        let (shared, own, value) = take_entry(&mut entries)?;
        let length = shared.min(key.len()) + own.len();
        if length > key.len() {
            key.resize(length, 0);
        }
        let key = &mut key[..length];
        key[length - own.len()..].copy_from_slice(own);
        if visit(key, value)?.is_break() {
            return Some(ControlFlow::Break(()));
        }
    }
    Some(ControlFlow::Continue(()))
}

/// All of a page that has names, or the starts of deleted ranges, for keys.
pub fn pairs(contents: &[u8]) -> Option<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut pairs = Vec::new();
    _ = visit_entries(split(contents)?.0, |key, value| {
        pairs.push((key.to_vec(), value.to_vec()));
        Some(ControlFlow::Continue(()))
    })?;
    Some(pairs)
}

/// A key without its version, and the kind of that version.
#[inline]
pub fn unversioned(stored: &[u8]) -> Option<(&[u8], u8)> {
    stored.split_last_chunk::<VERSION_BYTES>().map(|(key, version)| (key, version[0]))
}

/// Visits a page's keys from `start` on, with `None` for a deletion. A key's newest version is its first.
#[inline]
pub fn visit_versions(
    contents: &[u8],
    start: &[u8],
    mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
) -> Option<ControlFlow<()>> {
    let (entries, starts) = split(contents)?;
    let from = |at: &[u8; 4]| entries.get(u32::from_le_bytes(*at) as usize..);
    let key_at = |at: &[u8; 4]| Some(unversioned(take_entry(&mut from(at)?)?.1)?.0);
    let passed = starts.partition_point(|at| key_at(at).is_some_and(|key| key < start));
    let mut has_started = false;
    visit_entries(from(starts.get(passed.saturating_sub(1))?)?, |stored, value| {
        let (key, kind) = unversioned(stored).filter(|it| matches!(it.1, DELETION | VALUE))?;
        has_started = has_started || key >= start;
        Some(match has_started {
            true => visit(key, (kind == VALUE).then_some(value)),
            false => ControlFlow::Continue(()),
        })
    })
}

/// The pages that a page of an index lists. Its entries have no length for their values, and one that
/// shares some of its key says only how much longer its page is than the one before.
pub fn extents(contents: &[u8]) -> Option<Vec<Range<usize>>> {
    let (mut rest, mut extents) = (split(contents)?.0, Vec::<Range<usize>>::new());
    while !rest.is_empty() {
        let (shared, own) = (take_number(&mut rest)?, take_number(&mut rest)?);
        rest = rest.get(own..)?;
        extents.push(if shared == 0 {
            take_extent(&mut rest)?
        } else {
            let (last, zigzag) = (extents.last()?, take_number(&mut rest)?);
            let length = last.len().wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
            last.end..last.end.checked_add(length)?
        });
    }
    Some(extents)
}
