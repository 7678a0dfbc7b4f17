//! One key's changes, in bytes that can be read without reading any other key's.
//!
//! ```text
//! body   = key, how many changes unless it is one, the changes in order of place
//! change = which parts it has, place, rows | REPEAT, distance back to an equal change
//! row    = bytes | middle, distance back to a model row, how much of its start, how much of its end
//! ```
//!
//! The changes that one write causes repeat each other. A vote moves a row in each ranking, and a move
//! is a row that leaves and nearly the same row that arrives. So the title is there once.
//!
//! Invariant: bodies give back exactly the bytes that went in. They refer to each other only by distance,
//! so those of one report can be copied anywhere, together.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tributary_schema::varint::{put, put_number, take, take_number};
use tributary_schema::{Change, ChangeRef, KeyChanges, KeyChangesRef, KeyHash, SourceId};

/// A change opens with a number: the sum of these for the rows that it has.
const HAS: [usize; 2] = [1, 2];
/// Plus this, unless its place is empty.
const HAS_PLACE: usize = 4;
/// Or it opens with this, plus the distance.
const REPEAT: usize = 8;
/// Fewer bytes than this are written again, which is quicker than finding and following a reference.
const WORTH_SHARING: usize = 16;
/// A row's model is among the last so many that were written whole.
const MODELS: usize = 8;

/// Writes the bodies of one report.
pub(super) struct Writer<'a> {
    out: Vec<u8>,
    /// Where each long change is.
    changes: FxHashMap<ChangeRef<'a>, usize>,
    /// The long rows that were written whole, and where.
    models: Vec<(&'a [u8], usize)>,
}

impl<'a> Writer<'a> {
    /// With room for so many changes of ordinary rows.
    pub fn new(changes: usize) -> Self {
        let out = Vec::with_capacity(48 * changes);
        Self { out, changes: FxHashMap::default(), models: Vec::new() }
    }

    /// Returns where the body is.
    pub fn add(&mut self, rider: KeyChangesRef<'a>) -> usize {
        let (start, mut changes) = (self.out.len(), SmallVec::<[_; 4]>::from_iter(rider.changes()));
        // Only changes to one place depend on their order, and the sort is stable.
        changes.sort_by_key(|change| change.place);
        put_flagged(&mut self.out, rider.key, changes.len() != 1);
        if changes.len() != 1 {
            put_number(&mut self.out, changes.len());
        }
        changes.into_iter().for_each(|change| self.change(change));
        start
    }

    fn change(&mut self, change: ChangeRef<'a>) {
        let here = self.out.len();
        if change.bytes() >= WORTH_SHARING
            && let first = *self.changes.entry(change).or_insert(here)
            && first < here
        {
            return put_number(&mut self.out, REPEAT + here - first);
        }
        let (rows, has_place) = ([change.old, change.new], !change.place.is_empty());
        let parts = rows.iter().zip(HAS).filter_map(|(row, has)| row.and(Some(has)));
        put_number(&mut self.out, parts.sum::<usize>() + HAS_PLACE * usize::from(has_place));
        if has_place {
            put(&mut self.out, change.place);
        }
        rows.into_iter().flatten().for_each(|row| self.row(row));
    }

    fn row(&mut self, row: &'a [u8]) {
        let (here, is_long) = (self.out.len(), row.len() >= WORTH_SHARING);
        let models = self.models.iter().rev().take(if is_long { MODELS } else { 0 });
        let mut likenesses = models.map(|(model, at)| (here - at, shared_ends(row, model)));
        let model =
            likenesses.find(|(_, (start, end))| start + end >= WORTH_SHARING.max(row.len() / 2));
        let middle = model.map_or(row, |(_, (start, end))| &row[start..row.len() - end]);
        put_flagged(&mut self.out, middle, model.is_some());
        match model {
            Some((distance, (start, end))) => {
                [distance, start, end].into_iter().for_each(|it| put_number(&mut self.out, it));
            }
            None => self.models.extend(is_long.then_some((row, here))),
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.out
    }
}

/// Like [`put`], with one more bit in the length.
fn put_flagged(out: &mut Vec<u8>, bytes: &[u8], flag: bool) {
    put_number(out, 2 * bytes.len() + usize::from(flag));
    out.extend_from_slice(bytes);
}

#[inline]
fn take_flagged<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], bool)> {
    let opening = take_number(rest)?;
    Some((rest.split_off(..opening / 2)?, opening % 2 == 1))
}

/// How many bytes two rows share at their start, and of the rest at their end.
fn shared_ends(one: &[u8], other: &[u8]) -> (usize, usize) {
    let start = one.iter().zip(other).take_while(|(a, b)| a == b).count();
    let ends = one[start..].iter().rev().zip(other[start..].iter().rev());
    (start, ends.take_while(|(a, b)| a == b).count())
}

/// The changes that one report has for one key.
#[derive(Clone, Copy)]
pub struct Body<'a> {
    source: SourceId,
    start: u32,
    all: &'a [u8],
}

/// A change as it lies. A row is its start, its middle and its end.
struct Lying<'a> {
    place: &'a [u8],
    rows: [Option<[&'a [u8]; 3]>; 2],
}

/// Only a [`Writer`] makes bodies, and links and disks have checksums.
const SOUND: &str = "a body is as it was written";

impl<'a> Body<'a> {
    #[inline]
    pub(super) fn new(source: SourceId, all: &'a [u8], start: u32) -> Self {
        Self { source, start, all }
    }

    #[inline]
    pub(super) fn hash(self) -> KeyHash {
        KeyHash::of(self.source, self.head().expect(SOUND).0)
    }

    /// The key and its change, if there is just one and it lies in one piece, as a count's does.
    #[inline]
    pub fn borrow(self) -> Option<(&'a [u8], ChangeRef<'a>)> {
        let (key, count, mut rest) = self.head().expect(SOUND);
        let Lying { place, rows } = (count == 1).then(|| self.change(&mut rest).expect(SOUND))?;
        let is_whole = rows.iter().flatten().all(|[start, _, end]| start.len() + end.len() == 0);
        let [old, new] = rows.map(|row| row.map(|[_, middle, _]| middle));
        is_whole.then_some((key, ChangeRef { place, old, new }))
    }

    /// Copies out the changes, so that they do not keep the frame alive.
    pub fn open(self) -> KeyChanges {
        let (key, changes) = self.read(None);
        self.copy(key, &changes)
    }

    /// The same of those at places up to `last`, if there are any. The rest are not read.
    pub fn open_through(self, last: Option<&[u8]>) -> Option<KeyChanges> {
        let (key, changes) = self.read(last);
        (!changes.is_empty()).then(|| self.copy(key, &changes))
    }

    fn read(self, last: Option<&[u8]>) -> (&'a [u8], SmallVec<[Lying<'a>; 2]>) {
        let (key, count, mut rest) = self.head().expect(SOUND);
        let changes = (0..count).map(|_| self.change(&mut rest).expect(SOUND));
        match last {
            Some(last) => (key, changes.take_while(|change| change.place <= last).collect()),
            None => (key, changes.collect()),
        }
    }

    fn copy(self, key: &[u8], changes: &[Lying]) -> KeyChanges {
        let length = |row: &[&[u8]; 3]| row.iter().map(|piece| piece.len()).sum::<usize>();
        let bytes =
            |it: &Lying| it.place.len() + it.rows.iter().flatten().map(length).sum::<usize>();
        let mut all = Vec::with_capacity(key.len() + changes.iter().map(bytes).sum::<usize>());
        all.extend_from_slice(key);
        for Lying { place, rows } in changes {
            all.extend_from_slice(place);
            rows.iter().flatten().flatten().for_each(|piece| all.extend_from_slice(piece));
        }
        let (all, mut taken) = (Bytes::from(all), 0..0);
        let mut next = |length: usize| {
            taken = taken.end..taken.end + length;
            all.slice(taken.clone())
        };
        let key = next(key.len());
        let changes = changes.iter().map(|Lying { place, rows: [old, new] }| Change {
            place: next(place.len()),
            old: old.as_ref().map(|row| next(length(row))),
            new: new.as_ref().map(|row| next(length(row))),
        });
        KeyChanges { source: self.source, key, changes: changes.collect() }
    }

    /// The key, the number of changes, and the bytes from the first of those on.
    #[inline]
    fn head(self) -> Option<(&'a [u8], usize, &'a [u8])> {
        let mut rest = self.all.get(self.start as usize..)?;
        let (key, is_counted) = take_flagged(&mut rest)?;
        Some((key, if is_counted { take_number(&mut rest)? } else { 1 }, rest))
    }

    /// The bytes from `distance` before `rest` on.
    fn back(self, rest: &[u8], distance: usize) -> Option<&'a [u8]> {
        self.all.get(self.all.len().checked_sub(rest.len() + distance)?..)
    }

    #[inline]
    fn change(self, rest: &mut &'a [u8]) -> Option<Lying<'a>> {
        let (here, mut opening, mut first) = (*rest, take_number(rest)?, None);
        if let Some(distance) = opening.checked_sub(REPEAT) {
            opening = take_number(first.insert(self.back(here, distance)?))?;
        }
        let rest = first.as_mut().unwrap_or(rest);
        let place = if opening & HAS_PLACE == 0 { &[] } else { take(rest)? };
        let mut rows = [None; 2];
        for (row, has) in rows.iter_mut().zip(HAS) {
            if opening & has != 0 {
                *row = Some(self.row(rest)?);
            }
        }
        Some(Lying { place, rows })
    }

    #[inline]
    fn row(self, rest: &mut &'a [u8]) -> Option<[&'a [u8]; 3]> {
        let (here, (middle, has_model)) = (*rest, take_flagged(rest)?);
        if !has_model {
            return Some([&[], middle, &[]]);
        }
        let (model, _) = take_flagged(&mut self.back(here, take_number(rest)?)?)?;
        let start = model.get(..take_number(rest)?)?;
        Some([start, middle, model.get(model.len().checked_sub(take_number(rest)?)?..)?])
    }
}
