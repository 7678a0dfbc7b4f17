//! Reading all of a source's keys in a range of hashes, to seed a mirror.
//!
//! Invariant: an extract is exact at one moment, or for an index at one label, and has every key of
//! the hashes that it says it covers.

use std::ops::RangeInclusive;

use tributary_epoch::{Epoch, Moment, Position};
use tributary_schema::{Blob, Entry, SourceId, SourceKind, Window};
use tributary_value::key;

use super::lookup::AsOf;
use super::reader::{Answer, Reader, known, nonsense, shape_at};
use super::run::Run;
use super::shape::{Scratch, Shape};
use crate::{Extract, KeyRange, ReadFailure};

/// These take a thread for a fraction of a millisecond.
const ROWS: usize = 1024;
/// Of a hash with more rows than that, only the first entries of this many keys are read.
const CROWDED_KEYS: usize = 16;
/// How many entries of each of those keys.
const FIRST_ENTRIES: usize = 256;
/// A stored key has its shard hash before it.
const HASH: usize = size_of::<u32>();
/// No encoded value starts so, in either direction.
const PAST: [u8; 2] = [0xff; 2];

impl Reader {
    /// `moment` is for any source but an index. Returns the epoch at which the extract is exact.
    pub fn extract(
        &self,
        source: SourceId,
        moment: Option<&Moment>,
        hashes: &RangeInclusive<u32>,
    ) -> Answer<(Epoch, Extract)> {
        self.serve(moment.map_or(Position(0), |moment| moment.position), |status| {
            let (known, owned) = (known(source, status)?, self.0.layout.hashes());
            if !owned.contains(hashes.start()) || !owned.contains(hashes.end()) {
                return Err(ReadFailure::TooOld);
            }
            let (definition, progress) = (&known.definition, &status.sources[&source]);
            let (shape, replica, epoch) = match (definition.kind, moment) {
                (SourceKind::Index, None) if !progress.debts.is_empty() => {
                    return Err(ReadFailure::Owed);
                }
                (SourceKind::Index, None) => {
                    let replica =
                        AsOf::new(&self.0, &self.0.index_undo, status.applied, Default::default());
                    (Shape::Stored(known), replica, progress.label)
                }
                (SourceKind::Table | SourceKind::Summary, Some(moment)) => (
                    shape_at(source, moment.position, status)?,
                    self.as_of(moment, status)?,
                    moment.epoch,
                ),
                _ => return Err(nonsense("a source cannot be mirrored")),
            };
            replica.check_derived(source, &shape)?;
            let walk = Walk { replica, shape, columns: definition.key.len() };
            Ok((epoch, walk.extract(hashes)?))
        })
    }
}

struct Walk<'a> {
    replica: AsOf<'a>,
    shape: Shape<'a>,
    /// How many values a key has.
    columns: usize,
}

impl Walk<'_> {
    fn extract(&self, hashes: &RangeInclusive<u32>) -> Answer<Extract> {
        let (first, last) = (*hashes.start(), *hashes.end());
        let Window { entries, boundary } = self.stored(first.to_be_bytes().into(), last, ROWS)?;
        let through = match boundary.as_ref().map(hash_of).transpose()? {
            None => last,
            Some(unfinished) if unfinished > first => unfinished - 1,
            Some(_) => return self.crowded(first),
        };
        let mut keys: Vec<(Blob, Window)> = Vec::new();
        for Entry { place: stored, row } in entries {
            if hash_of(&stored)? > through {
                break;
            }
            let (key, place) = self.split(&stored)?;
            let entry = Entry { place: Blob::copy(place), row };
            match keys.last_mut() {
                Some((last, window)) if **last == *key => window.entries.push(entry),
                _ => {
                    keys.push((Blob::copy(key), Window { entries: [entry].into(), boundary: None }))
                }
            }
        }
        if matches!(&self.shape, Shape::Table(it) if it.is_descending()) {
            keys.iter_mut().for_each(|(_, window)| reverse(window));
        }
        Ok(Extract { keys, through, is_crowded: false })
    }

    /// One hash that has many rows, key by key.
    fn crowded(&self, hash: u32) -> Answer<Extract> {
        let (mut keys, mut after) = (Vec::new(), hash.to_be_bytes().to_vec());
        while keys.len() < CROWDED_KEYS {
            let next = self.stored(after, hash, 1)?;
            let Some(Entry { place: stored, .. }) = next.entries.first() else {
                return Ok(Extract { keys, through: hash, is_crowded: next.boundary.is_some() });
            };
            let range = KeyRange::all(Blob::copy(self.split(stored)?.0));
            let (mut window, scratch) = (Window::default(), &mut Scratch::default());
            self.replica.window(&self.shape, &range, FIRST_ENTRIES, &mut window, scratch)?;
            after = [&stored[..HASH], &range.key, &PAST].concat();
            keys.push((range.key, window));
        }
        Ok(Extract { keys: Vec::new(), through: hash, is_crowded: true })
    }

    /// Entries in stored order, in which a place is a hash, a key, and what follows the key.
    fn stored(&self, after: Vec<u8>, last: u32, limit: usize) -> Answer<Window> {
        let mut window = Window::default();
        let space = match &self.shape {
            Shape::Stored(source) => source.id.0,
            Shape::Table(it) => it.table.id.0,
            Shape::Empty => return Ok(window),
        };
        let through = Blob::from([&last.to_be_bytes()[..], &PAST].concat());
        let run = Run {
            prefix: space.to_be_bytes()[..].into(),
            single: false,
            descending: false,
            after: Some(after.into()),
            through: Some(&through),
        };
        self.replica.read(&self.shape, &run, limit, &mut window, &mut Scratch::default())?;
        Ok(window)
    }

    fn split<'s>(&self, stored: &'s [u8]) -> Answer<(&'s [u8], &'s [u8])> {
        let rest = stored.get(HASH..).unwrap_or_default();
        let place = key::skip(rest, self.columns).ok_or_else(|| nonsense("a key is malformed"))?;
        Ok(rest.split_at(rest.len() - place.len()))
    }
}

fn hash_of(stored: &Blob) -> Answer<u32> {
    let hash = stored.first_chunk().ok_or_else(|| nonsense("a key has no hash"))?;
    Ok(u32::from_be_bytes(*hash))
}

/// A table is stored in ascending order, whichever way a source reads it.
fn reverse(window: &mut Window) {
    window.entries.reverse();
    for entry in &mut window.entries {
        let mut place = entry.place.to_vec();
        key::complement(&mut place);
        entry.place = place.into();
    }
}
