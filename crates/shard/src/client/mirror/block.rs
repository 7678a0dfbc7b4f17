//! The bytes in which a mirror keeps the few keys of one range of hashes.
//!
//! ```text
//! block  = a checksum for each chunk of its data, then the data
//! data   = how many keys, a tag for each, where each one's record ends, then the records
//! record = length key body
//! body   = extent, then for each entry in order:    length place length row
//! extent = WHOLE | UNKNOWN | 2 + length, boundary
//! ```
//!
//! Of a large key only the first entries are kept, which is where rankings read.
//!
//! Invariant: a block has every key of its hashes, so one that it lacks has no entries. No answer
//! rests on a chunk whose checksum does not match.

use std::hash::Hasher;
use std::ops::Range;

use rustc_hash::FxHasher;
use smallvec::SmallVec;
use tributary_schema::varint::{put, put_number, take, take_number};
use tributary_schema::{Blob, ChangeRef, Definition, Entry, Window};
use xxhash_rust::xxh3::xxh3_64;

use crate::machine::Arena;
use crate::{KeyRange, Run};

/// A probe checks only the chunks that it reads, which are of this many bytes.
const CHUNK: usize = 128;
const CHECKSUM: usize = 4;
/// All of the key's entries are there.
const WHOLE: usize = 0;
/// The key has entries, but not even the first is kept.
const UNKNOWN: usize = 1;
/// Added to the length of the boundary up to which they are.
const BOUNDED: usize = 2;
/// Most changes to a large key rewrite its block, and every lookup reads all of it.
const MOST_KEY_BYTES: usize = 8 << 10;
/// A block that is larger than this is not kept, and its keys are asked of the shards.
pub const MOST_BYTES: usize = 32 << 10;

/// The block is not what it should be.
#[derive(Debug, PartialEq, Eq)]
pub struct Corrupt;

/// Empty if its keys take too much room. It then answers nothing, and ignores changes.
pub type Block = Box<[u8]>;

#[inline]
fn checksum(chunk: &[u8]) -> [u8; CHECKSUM] {
    (xxh3_64(chunk) as u32).to_le_bytes()
}

/// How many of a block's bytes are checksums.
#[inline]
fn sums_in(block: &[u8]) -> usize {
    block.len().div_ceil(CHUNK + CHECKSUM) * CHECKSUM
}

/// The chunks that have these bytes of the data.
#[inline]
fn chunks_of(bytes: Range<usize>) -> Range<usize> {
    bytes.start / CHUNK..bytes.end.div_ceil(CHUNK)
}

/// Tells nearly all the keys of a block apart.
#[inline]
fn tag_of(key: &[u8]) -> u8 {
    let mut hasher = FxHasher::default();
    hasher.write(key);
    hasher.finish() as u8
}

/// Places and rows, in order.
pub fn pairs(mut rest: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
    std::iter::from_fn(move || take(&mut rest).zip(take(&mut rest)))
}

/// What is kept of one key.
pub struct Body<'a> {
    /// Nothing is known of the entries after this place.
    pub boundary: Option<&'a [u8]>,
    pub entries: &'a [u8],
}

impl<'a> Body<'a> {
    const EMPTY: &'static [u8] = &[WHOLE as u8];

    /// `None` if nothing is.
    #[inline]
    pub fn parse(mut entries: &'a [u8]) -> Option<Self> {
        let boundary = match take_number(&mut entries)? {
            WHOLE => None,
            UNKNOWN => return None,
            extent => Some(entries.split_off(..extent - BOUNDED)?),
        };
        Some(Self { boundary, entries })
    }

    pub fn write<'e>(
        out: &mut Vec<u8>,
        entries: impl Iterator<Item = (&'e [u8], &'e [u8])>,
        boundary: Option<&[u8]>,
    ) {
        put_number(out, boundary.map_or(WHOLE, |it| BOUNDED + it.len()));
        out.extend_from_slice(boundary.unwrap_or_default());
        entries.flat_map(|(place, row)| [place, row]).for_each(|part| put(out, part));
    }

    /// Fills in the empty `window`, and says whether it could. The window may be short of its limit,
    /// with a boundary past which nothing is known.
    pub fn read(&self, range: &KeyRange, window: &mut Window, arena: &mut Arena) -> bool {
        let (after, through) = (range.after.as_deref(), range.through.as_deref());
        if range.limit == 0 || self.boundary.is_some_and(|boundary| Some(boundary) <= after) {
            return false;
        }
        let is_wanted = |place: &[u8]| through.is_none_or(|through| place <= through);
        let entries = pairs(self.entries).skip_while(|(place, _)| Some(*place) <= after);
        let mut entries = entries.take_while(|(place, _)| is_wanted(place));
        for (place, row) in entries.by_ref().take(range.limit) {
            window.entries.push(Entry { place: arena.keep(place), row: arena.keep(row) });
        }
        let unknown = self.boundary.filter(|boundary| through.is_none_or(|it| *boundary < it));
        let is_full = window.entries.len() == range.limit;
        window.boundary = match is_full && (unknown.is_some() || entries.next().is_some()) {
            true => window.entries.last().map(|entry| entry.place.clone()),
            false => unknown.map(Blob::copy),
        };
        true
    }
}

/// Makes a block of keys, each of which is added once.
#[derive(Default)]
pub struct Builder {
    tags: SmallVec<[u8; 64]>,
    ends: SmallVec<[[u8; 2]; 64]>,
    records: Vec<u8>,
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
            Some(boundary) => Body::write(&mut body, entries.take(kept), boundary),
        }
        self.add_record(key, &body);
    }

    fn add_record(&mut self, key: &[u8], body: &[u8]) {
        put(&mut self.records, key);
        self.records.extend_from_slice(body);
        self.tags.push(tag_of(key));
        // A block that is too long for this is not kept.
        self.ends.push((self.records.len() as u16).to_le_bytes());
    }

    /// Adds a run of another block's keys.
    fn add_from(&mut self, other: &Parts, keys: Range<usize>) {
        let (start, length) = (other.start_of(keys.start), self.records.len());
        let moved = |key| ((other.start_of(key + 1) - start + length) as u16).to_le_bytes();
        self.ends.extend(keys.clone().map(moved));
        self.records.extend_from_slice(&other.records[start..other.start_of(keys.end)]);
        self.tags.extend_from_slice(&other.tags[keys]);
    }

    pub fn len(&self) -> usize {
        2 + 3 * self.tags.len() + self.records.len()
    }

    pub fn finish(self) -> Block {
        if self.len() > MOST_BYTES {
            return Block::default();
        }
        let (sums, count) = (self.len().div_ceil(CHUNK) * CHECKSUM, self.tags.len() as u16);
        let mut block = Vec::with_capacity(sums + self.len());
        block.resize(sums, 0);
        for part in [&count.to_le_bytes(), &self.tags[..], self.ends.as_flattened(), &self.records]
        {
            block.extend_from_slice(part);
        }
        let (sums, data) = block.split_at_mut(sums);
        for (sum, chunk) in sums.as_chunks_mut().0.iter_mut().zip(data.chunks(CHUNK)) {
            *sum = checksum(chunk);
        }
        block.into()
    }
}

/// The parts of a block, none of which has been checked.
struct Parts<'a> {
    sums: &'a [[u8; CHECKSUM]],
    /// All that follows those.
    data: &'a [u8],
    tags: &'a [u8],
    ends: &'a [[u8; 2]],
    records: &'a [u8],
}

impl<'a> Parts<'a> {
    #[inline]
    fn of(block: &'a [u8]) -> Option<Self> {
        let (sums, data) = block.split_at_checked(sums_in(block))?;
        let (count, rest) = data.split_first_chunk()?;
        let (tags, rest) = rest.split_at_checked(u16::from_le_bytes(*count).into())?;
        let (ends, records) = rest.split_at_checked(2 * tags.len())?;
        Some(Self { sums: sums.as_chunks().0, data, tags, ends: ends.as_chunks().0, records })
    }

    /// Checks all of a block. `None` if it has nothing for want of room.
    fn checked(block: &'a [u8]) -> Result<Option<Self>, Corrupt> {
        let sound = Self::of(block).filter(|parts| parts.is_sound(0..parts.data.len()));
        if sound.is_some() || block.is_empty() { Ok(sound) } else { Err(Corrupt) }
    }

    /// Checks the chunks that have these bytes of the data.
    #[inline]
    fn is_sound(&self, bytes: Range<usize>) -> bool {
        chunks_of(bytes).all(|at| {
            self.data.chunks(CHUNK).nth(at).is_some_and(|it| checksum(it) == self.sums[at])
        })
    }

    #[inline]
    fn start_of(&self, key: usize) -> usize {
        key.checked_sub(1).map_or(0, |before| u16::from_le_bytes(self.ends[before]).into())
    }

    /// A key's position and its body, if it has entries.
    #[inline]
    fn find(&self, key: &[u8]) -> Option<(usize, &'a [u8])> {
        memchr::memchr_iter(tag_of(key), self.tags).find_map(|at| {
            let mut record = self.records.get(self.start_of(at)..self.start_of(at + 1))?;
            (take(&mut record)? == key).then_some((at, record))
        })
    }

    /// Checks what was read to find the key at this position, and its record but for the last bytes.
    /// Returns where in the data those begin.
    #[inline]
    fn check_record(&self, key: usize, unread: usize) -> Option<usize> {
        let directory = self.data.len() - self.records.len();
        let start = (directory + self.start_of(key)).max(directory.next_multiple_of(CHUNK));
        let end = directory + self.start_of(key + 1) - unread;
        (self.is_sound(0..directory) && self.is_sound(start..end)).then_some(end)
    }

    /// The same for whatever [`Self::find`] gave.
    #[inline]
    fn vouches_for(&self, key: Option<usize>, unread: usize) -> bool {
        match key {
            Some(key) => self.check_record(key, unread).is_some(),
            // Damage anywhere could have hidden it.
            None => self.is_sound(0..self.data.len()),
        }
    }

    /// The row at a place, and where in the data it is.
    #[inline]
    fn sound_row(&self, key: &[u8], place: &[u8]) -> Option<(&'a [u8], Range<usize>)> {
        let (at, body) = self.find(key)?;
        let mut rest = Body::parse(body)?.entries;
        loop {
            let (found, row) = (take(&mut rest)?, take(&mut rest)?);
            if found == place {
                return self.check_record(at, rest.len()).map(|end| (row, end - row.len()..end));
            }
        }
    }

    /// `None` if nothing is kept of the key.
    fn body(&self, key: &[u8]) -> Option<Body<'a>> {
        Body::parse(self.find(key).map_or(Body::EMPTY, |(_, body)| body))
    }
}

/// A key's entries, unless none of them is kept. If it has an `earlier` [body](sound_body), they are that one's.
#[inline]
pub fn run<'a>(
    block: &'a [u8],
    key: &[u8],
    earlier: Option<&'a [u8]>,
) -> Option<Run<'a, impl Fn(usize) -> bool + use<'a>>> {
    let parts = Parts::of(block)?;
    let (at, body) = if earlier.is_some() { (None, earlier) } else { parts.find(key).unzip() };
    let Body { boundary, entries } = Body::parse(body.unwrap_or(Body::EMPTY))?;
    let is_checked = earlier.is_some();
    let is_sound = move |unread| is_checked || parts.vouches_for(at, unread);
    Some(Run { entries, boundary, is_sound })
}

/// A key's body, or one that says nothing if the block cannot vouch for it.
#[inline]
pub fn sound_body<'a>(block: &'a [u8], key: &[u8]) -> &'a [u8] {
    let sound = Parts::of(block).and_then(|parts| {
        let (at, body) = parts.find(key).unzip();
        parts.vouches_for(at, 0).then(|| body.unwrap_or(Body::EMPTY))
    });
    sound.unwrap_or(&[UNKNOWN as u8])
}

/// [`Body::read`], if anything is kept of the key.
pub fn read(
    block: &[u8],
    range: &KeyRange,
    window: &mut Window,
    arena: &mut Arena,
) -> Result<bool, Corrupt> {
    let Some(body) = Parts::checked(block)?.and_then(|it| it.body(&range.key)) else {
        return Ok(false);
    };
    Ok(body.read(range, window, arena))
}

/// Makes a change where the row lies, if that keeps its length, as a count nearly always does. Otherwise, or if
/// anything is amiss, it returns false and leaves the change to [`apply`].
#[inline]
pub fn overwrite(
    block: &mut [u8],
    definition: &Definition,
    (key, change): (&[u8], ChangeRef),
    scratch: &mut Vec<u8>,
) -> bool {
    let Some((held, bytes)) = Parts::of(block).and_then(|it| it.sound_row(key, change.place))
    else {
        return false;
    };
    let new = match definition.tally {
        None => change.new.filter(|_| change.old == Some(held)),
        Some(_) => definition.total(Some(held), change).map(|total| {
            scratch.clear();
            total.write(scratch);
            &scratch[..]
        }),
    };
    let Some(new) = new.filter(|new| new.len() == bytes.len()) else { return false };
    let (sums, data) = block.split_at_mut(sums_in(block));
    data[bytes.clone()].copy_from_slice(new);
    for at in chunks_of(bytes) {
        sums.as_chunks_mut().0[at] = checksum(&data[at * CHUNK..data.len().min((at + 1) * CHUNK)]);
    }
    true
}

/// A row of a key that is being changed.
pub enum Row<'a> {
    Held(&'a [u8]),
    New(Vec<u8>),
}

impl AsRef<[u8]> for Row<'_> {
    fn as_ref(&self) -> &[u8] {
        match self {
            Row::Held(row) => row,
            Row::New(row) => row,
        }
    }
}

/// Places and rows, in order.
type Changed<'a> = SmallVec<[(&'a [u8], Row<'a>); 8]>;

/// A body's entries after some changes. A change says which row it replaces, so entries that have missed an
/// earlier one are found out.
pub fn changed<'a>(
    entries: &'a [u8],
    definition: &Definition,
    changes: impl IntoIterator<Item = ChangeRef<'a>>,
) -> Result<Changed<'a>, Corrupt> {
    let mut entries: Changed = pairs(entries).map(|(place, row)| (place, Row::Held(row))).collect();
    for change in changes {
        let found = entries.binary_search_by(|(place, _)| (**place).cmp(change.place));
        let held = found.ok().map(|at| entries[at].1.as_ref());
        let row = match definition.tally {
            None if held != change.old => return Err(Corrupt),
            None => change.new.map(Row::Held),
            Some(_) => definition.total(held, change).map(|total| {
                let mut row = Vec::new();
                total.write(&mut row);
                Row::New(row)
            }),
        };
        match (found, row) {
            (Ok(at), Some(row)) => entries[at].1 = row,
            (Ok(at), None) => drop(entries.remove(at)),
            (Err(at), Some(row)) => entries.insert(at, (change.place, row)),
            (Err(_), None) => {}
        }
    }
    Ok(entries)
}

/// The block with changes to one key.
pub fn apply<'a>(
    block: &'a [u8],
    definition: &Definition,
    key: &[u8],
    changes: impl IntoIterator<Item = impl Into<ChangeRef<'a>>>,
) -> Result<Option<Block>, Corrupt> {
    let Some(parts) = Parts::checked(block)? else { return Ok(None) };
    let Some(Body { boundary, entries }) = parts.body(key) else { return Ok(None) };
    let changes = changes.into_iter().map(Into::into);
    let within = changes.filter(|it| boundary.is_none_or(|last| it.place <= last));
    let entries = changed(entries, definition, within)?;
    let mut builder =
        Builder { records: Vec::with_capacity(block.len() + 128), ..Builder::default() };
    // The key that changed is likely to be read and to change again, so it goes first.
    builder.add_entries(key, entries.iter().map(|(place, row)| (*place, row.as_ref())), boundary);
    let (at, keys) = (parts.find(key).map(|(at, _)| at), parts.tags.len());
    builder.add_from(&parts, 0..at.unwrap_or(keys));
    builder.add_from(&parts, at.map_or(keys, |at| at + 1)..keys);
    Ok(Some(builder.finish()))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tributary_schema::{Change, Input, SourceKind, TableId};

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
    fn a_row_is_overwritten_as_it_would_be_replaced_and_damage_stays_noticed() {
        use tributary_value::{Value, row};
        let counts = Definition { tally: Some(Vec::new()), ..definition() };
        let add = |count| Change {
            place: "p".into(),
            old: None,
            new: Some(row::encode(&[Value::Int(count)]).into()),
        };
        let window = |block: &[u8], key: u8| {
            let (mut window, range) = (Window::default(), KeyRange::all(Blob::copy(&[key])));
            read(block, &range, &mut window, &mut Arena::default()).map(|_| window)
        };
        let (mut block, mut overwritten) = (Builder::default().finish(), 0);
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (key, change) = ([rng.random_range(0..50)], [add(rng.random_range(-20..40))]);
            let replaced = apply(&block, &counts, &key, &change).unwrap().unwrap();
            let (mut damaged, change) = (block.clone(), (&key[..], (&change[0]).into()));
            damaged[rng.random_range(0..block.len())] ^= 1 << rng.random_range(0..8);
            overwrite(&mut damaged, &counts, change, &mut Vec::new());
            assert_eq!(window(&damaged, 0), Err(Corrupt));
            match overwrite(&mut block, &counts, change, &mut Vec::new()) {
                true => overwritten += 1,
                false => block = replaced.clone(),
            }
            assert!((0..50).all(|key| window(&block, key) == window(&replaced, key)));
        }
        assert!(overwritten > 1000, "{overwritten}");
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

    #[test]
    fn a_visit_of_a_damaged_block_is_right_or_fails() {
        let entry = |place| Entry { place: Blob::copy(&[place]), row: Blob::copy(&[place; 20]) };
        let entries = |key: u8| (0..key % 8).map(entry).collect();
        let mut builder = Builder::default();
        (0..12)
            .for_each(|key| builder.add(&[key], &Window { entries: entries(key), boundary: None }));
        let block = builder.finish();
        let is_visited = |block: &[u8], key: u8| {
            let Some(run) = run(block, &[key], None) else { return false };
            let entry = |(place, row)| Entry { place: Blob::copy(place), row: Blob::copy(row) };
            let shown: tributary_schema::Entries = pairs(run.entries).map(entry).collect();
            let is_sound = run.boundary.is_none() && (run.is_sound)(0);
            assert!(!is_sound || shown == entries(key));
            is_sound
        };
        assert!((0..12).all(|key| is_visited(&block, key)));
        for bit in 0..block.len() * 8 {
            let mut flipped = block.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!((0..12).filter(|key| is_visited(&flipped, *key)).count() < 12);
        }
    }
}
