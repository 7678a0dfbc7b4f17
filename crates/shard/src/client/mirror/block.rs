//! The bytes in which a mirror keeps the few keys of one range of hashes.
//!
//! ```text
//! block  = checksum, then for each key in no order: length key length body
//! body   = extent, then for each entry in order:    length place length row
//! extent = WHOLE | UNKNOWN | 2 + length, boundary
//! ```
//!
//! Of a large key only the first entries are kept, which is where rankings read.
//!
//! Invariant: a block has every key of its hashes, so one that it lacks has no entries. Nothing is
//! read from a block whose checksum does not match.

use std::ops::ControlFlow;

use bytes::Bytes;
use smallvec::SmallVec;
use tributary_schema::{Blob, Change, Definition, Entry, Window};
use xxhash_rust::xxh3::xxh3_64;

use crate::KeyRange;
use crate::machine::Arena;

/// The bytes of checksum that a block starts with.
const CHECKSUM: usize = 4;
/// All of the key's entries are there.
const WHOLE: usize = 0;
/// The key has entries, but not even the first is kept.
const UNKNOWN: usize = 1;
/// Added to the length of the boundary up to which they are.
const BOUNDED: usize = 2;
/// Every change to a key rewrites its block, and every lookup reads all of it.
const MOST_KEY_BYTES: usize = 8 << 10;
/// A block that is larger than this is not kept, and its keys are asked of the shards.
pub const MOST_BYTES: usize = 32 << 10;

/// The block is not what it should be.
#[derive(Debug, PartialEq, Eq)]
pub struct Corrupt;

/// Empty if its keys take too much room. It then answers nothing, and ignores changes.
pub type Block = Box<[u8]>;

fn checksum(records: &[u8]) -> [u8; CHECKSUM] {
    (xxh3_64(records) as u32).to_le_bytes()
}

fn put_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len());
    out.extend_from_slice(bytes);
}

#[inline]
fn take_number(rest: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14] {
        let byte = *rest.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Pairs of byte strings: a block's keys and bodies, or a body's places and rows.
#[inline]
fn pairs(mut rest: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut take = move || {
        let length = take_number(&mut rest)?;
        rest.split_off(..length)
    };
    std::iter::from_fn(move || take().zip(take()))
}

/// What is kept of one key.
pub struct Body<'a> {
    /// Nothing is known of the entries after this place.
    pub boundary: Option<&'a [u8]>,
    entries: &'a [u8],
}

impl<'a> Body<'a> {
    const EMPTY: &'static [u8] = &[WHOLE as u8];

    /// `None` if nothing is.
    fn parse(mut entries: &'a [u8]) -> Option<Self> {
        let boundary = match take_number(&mut entries)? {
            WHOLE => None,
            UNKNOWN => return None,
            extent => Some(entries.split_off(..extent - BOUNDED)?),
        };
        Some(Self { boundary, entries })
    }

    /// Places and rows, in order.
    pub fn entries(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        pairs(self.entries)
    }

    /// Shows `visit` the entries of a range until it breaks. Returns false if it wanted more than are kept.
    #[inline]
    pub fn visit(
        &self,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> bool {
        let (mut after, through) = (range.after.as_deref(), range.through.as_deref());
        for (place, row) in self.entries() {
            if after.is_some_and(|after| place <= after) {
                continue;
            }
            after = None;
            if through.is_some_and(|through| place > through) || visit(place, row).is_break() {
                return true;
            }
        }
        self.boundary.is_none_or(|boundary| through.is_some_and(|through| through <= boundary))
    }
}

/// Makes a block of keys, each of which is added once.
pub struct Builder(Vec<u8>);

impl Default for Builder {
    fn default() -> Self {
        Self(vec![0; CHECKSUM])
    }
}

impl Builder {
    /// `window` must begin at the key's first entry.
    pub fn add(&mut self, key: &[u8], Window { entries, boundary }: &Window) {
        let entries = entries.iter().map(|Entry { place, row }| (&**place, &**row));
        self.add_entries(key, entries, boundary.as_deref());
    }

    fn add_entries<'a>(
        &mut self,
        key: &[u8],
        entries: impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])> + Clone,
        boundary: Option<&'a [u8]>,
    ) {
        if entries.len() == 0 && boundary.is_none() {
            return;
        }
        let (mut bytes, mut kept, mut last) = (0, 0, None);
        for (place, row) in entries.clone() {
            bytes += place.len() + row.len() + 2;
            if bytes > MOST_KEY_BYTES {
                break;
            }
            (kept, last) = (kept + 1, Some(place));
        }
        let mut body = Vec::with_capacity(bytes.min(MOST_KEY_BYTES) + 32);
        match if kept == entries.len() { Some(boundary) } else { last.map(Some) } {
            None => put_number(&mut body, UNKNOWN),
            Some(None) => put_number(&mut body, WHOLE),
            Some(Some(boundary)) => {
                put_number(&mut body, BOUNDED + boundary.len());
                body.extend_from_slice(boundary);
            }
        }
        for (place, row) in entries.take(kept) {
            put(&mut body, place);
            put(&mut body, row);
        }
        self.add_record(key, &body);
    }

    fn add_record(&mut self, key: &[u8], body: &[u8]) {
        put(&mut self.0, key);
        put(&mut self.0, body);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn finish(mut self) -> Block {
        if self.0.len() > MOST_BYTES {
            return Block::default();
        }
        let checksum = checksum(&self.0[CHECKSUM..]);
        self.0[..CHECKSUM].copy_from_slice(&checksum);
        // A copy, since shrinking in place would leave the allocator's larger class in use.
        self.0[..].into()
    }
}

/// A block's records, unless it has none for want of room.
#[inline]
fn open(block: &[u8]) -> Result<Option<&[u8]>, Corrupt> {
    match block.split_first_chunk() {
        Some((sum, records)) if *sum == checksum(records) => Ok(Some(records)),
        None if block.is_empty() => Ok(None),
        _ => Err(Corrupt),
    }
}

fn find<'a>(records: &'a [u8], key: &[u8]) -> Option<Body<'a>> {
    // Neighbouring keys mostly differ in their last byte, which spares a call to compare them.
    let is_it = |(other, _): &(&[u8], _)| other.last() == key.last() && *other == key;
    Body::parse(pairs(records).find(is_it).map_or(Body::EMPTY, |(_, body)| body))
}

/// `None` if the block keeps nothing of the key.
#[inline]
pub fn body<'a>(block: &'a [u8], key: &[u8]) -> Result<Option<Body<'a>>, Corrupt> {
    Ok(open(block)?.and_then(|records| find(records, key)))
}

/// Fills in the empty `window`, and says whether it could. The window may be short of its limit,
/// with a boundary past which the block knows nothing.
pub fn read(
    block: &[u8],
    range: &KeyRange,
    window: &mut Window,
    arena: &mut Arena,
) -> Result<bool, Corrupt> {
    let Some(body) = body(block, &range.key)? else { return Ok(false) };
    let (after, through) = (range.after.as_deref(), range.through.as_deref());
    if range.limit == 0 || body.boundary.is_some_and(|boundary| Some(boundary) <= after) {
        return Ok(false);
    }
    let is_wanted = |place: &[u8]| through.is_none_or(|through| place <= through);
    let entries = body.entries().skip_while(|(place, _)| Some(*place) <= after);
    let mut entries = entries.take_while(|(place, _)| is_wanted(place));
    for (place, row) in entries.by_ref().take(range.limit) {
        window.entries.push(Entry { place: arena.keep(place), row: arena.keep(row) });
    }
    let unknown = body.boundary.filter(|boundary| through.is_none_or(|it| *boundary < it));
    let is_full = window.entries.len() == range.limit;
    window.boundary = match is_full && (unknown.is_some() || entries.next().is_some()) {
        true => window.entries.last().map(|entry| entry.place.clone()),
        false => unknown.map(Blob::copy),
    };
    Ok(true)
}

/// A row of a key that is being changed.
enum Row<'a> {
    Held(&'a [u8]),
    New(Bytes),
}

impl AsRef<[u8]> for Row<'_> {
    fn as_ref(&self) -> &[u8] {
        match self {
            Row::Held(row) => row,
            Row::New(row) => row,
        }
    }
}

/// The block with changes to one key. A change says which row it replaces, so a block that has
/// missed an earlier one is found out.
pub fn apply(
    block: &[u8],
    definition: &Definition,
    key: &[u8],
    changes: &[Change],
) -> Result<Option<Block>, Corrupt> {
    let Some(records) = open(block)? else { return Ok(None) };
    let Some(Body { boundary, entries }) = find(records, key) else { return Ok(None) };
    let mut entries: SmallVec<[_; 8]> =
        pairs(entries).map(|(place, row)| (place, Row::Held(row))).collect();
    for change in changes.iter().filter(|it| boundary.is_none_or(|last| *it.place <= *last)) {
        let found = entries.binary_search_by(|(place, _)| (**place).cmp(&change.place));
        let held = found.ok().map(|at| entries[at].1.as_ref());
        if held != change.old.as_deref() && definition.tally.is_none() {
            return Err(Corrupt);
        }
        match (found, definition.apply(held, change).map(Row::New)) {
            (Ok(at), Some(row)) => entries[at].1 = row,
            (Ok(at), None) => drop(entries.remove(at)),
            (Err(at), Some(row)) => entries.insert(at, (&change.place, row)),
            (Err(_), None) => {}
        }
    }
    let mut builder = Builder(Vec::with_capacity(block.len() + 128));
    builder.0.resize(CHECKSUM, 0);
    let others = pairs(records).filter(|(other, _)| *other != key);
    // The key that changed is likely to be read and to change again, so it goes first.
    builder.add_entries(key, entries.iter().map(|(place, row)| (*place, row.as_ref())), boundary);
    others.for_each(|(key, body)| builder.add_record(key, body));
    Ok(Some(builder.finish()))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tributary_schema::{Input, SourceKind, TableId};

    use super::*;

    fn definition() -> Definition {
        let (attachments, filter, key, order, columns, tally) = Default::default();
        let (base, kind) = (Input::Table { table: TableId(1), width: 1 }, SourceKind::Index);
        Definition { base, attachments, filter, key, order, columns, tally, kind }
    }

    fn random_change(rng: &mut SmallRng, model: &Window, longest: usize) -> Change {
        let place = vec![rng.random_range(0..40)];
        let old =
            model.entries.iter().find(|it| *it.place == place).map(|it| it.row.clone().into());
        let new = rng.random_bool(0.7).then(|| vec![rng.random(); rng.random_range(0..longest)]);
        Change { place: place.into(), old, new: new.map(Into::into) }
    }

    #[test]
    fn a_block_answers_as_the_source_would_up_to_its_boundary_or_declines() {
        let (definition, mut answered) = (definition(), 0);
        for seed in 0..60 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (mut block, mut model) = (Builder::default().finish(), vec![Window::default(); 3]);
            for _ in 0..300 {
                let key = rng.random_range(0..3);
                let change = random_change(rng, &model[key], [20, 900, 9000][seed as usize % 3]);
                model[key].apply(&definition, &change);
                block =
                    apply(&block, &definition, &[key as u8], &[change]).unwrap().unwrap_or(block);

                let mut bound =
                    || rng.random_bool(0.4).then(|| Blob::copy(&[rng.random_range(0..40)]));
                let (after, through) = (bound(), bound());
                let limit = rng.random_range(1..30);
                let range = KeyRange { key: Blob::copy(&[key as u8]), after, through, limit };
                let mut window = Window::default();
                if read(&block, &range, &mut window, &mut Arena::default()).unwrap() {
                    let is_due = |entry: &&Entry| {
                        Some(&entry.place) > range.after.as_ref()
                            && range.through.as_ref().is_none_or(|it| entry.place <= *it)
                            && window.covers(&entry.place)
                    };
                    assert!(model[key].entries.iter().filter(is_due).eq(&window.entries), "{seed}");
                    assert!(window.entries.len() <= limit);
                    assert!(window.boundary.is_none() || window.boundary > range.after);
                    answered += 1;
                }
            }
        }
        assert!(answered > 10_000, "{answered}");
    }

    #[test]
    fn any_flipped_bit_and_any_missed_change_is_noticed() {
        let change = |old: Option<&'static str>, new: &'static str| {
            [Change { place: "p".into(), old: old.map(Into::into), new: Some(new.into()) }]
        };
        let (empty, definition) = (Builder::default().finish(), definition());
        let block = apply(&empty, &definition, b"k", &change(None, "a")).unwrap().unwrap();
        assert_eq!(apply(&block, &definition, b"k", &change(Some("b"), "c")), Err(Corrupt));
        for bit in 0..block.len() * 8 {
            let (mut flipped, range) = (block.clone(), KeyRange::all(Blob::copy(b"k")));
            flipped[bit / 8] ^= 1 << (bit % 8);
            let found = read(&flipped, &range, &mut Window::default(), &mut Arena::default());
            assert_eq!(found, Err(Corrupt));
        }
    }
}
