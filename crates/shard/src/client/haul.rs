//! The keys that one scan asks for, and the entries that have been found for them.
//!
//! A feed looks at some 200 of its authors' posts to show 50. So entries are read where they lie, in a mirror or
//! a replica, and only those that rank are copied. What cannot be read so is *lacking*, and left to a
//! [lookup](crate::Shards::lookup).
//!
//! Invariant: once the wanted entries of each lacking key have been [added](Haul::add), it has all that are wanted.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::ControlFlow;

use tributary_schema::varint::take;
use tributary_schema::{Blob, Entry, KeyHash, SourceId};

use crate::{Hold, KeyRange};

/// A loan lets no other task run, so it is for no more keys, entries and bytes than these.
const MOST_KEYS: usize = 1024;
const MOST_ENTRIES: usize = 8192;
const MOST_BYTES: usize = 1 << 20;

/// How many entries a scan wants.
#[derive(Clone, Copy)]
pub enum Wanted {
    OfEach(usize),
    /// Of each group's keys together: the first so many by place, and any that tie with the last.
    OfGroup(usize),
}

/// Whom a key is asked for.
#[derive(Clone, Copy, Default)]
pub struct Asker {
    pub number: u32,
    pub group: u32,
}

#[derive(Clone, Copy)]
struct Ask {
    asker: Asker,
    hash: KeyHash,
    /// Among the names: where its key starts, where its two bounds do, and where those end. No bound is empty.
    edges: [u32; 4],
}

/// The entries of a key with places in `(after, through]`.
#[derive(Clone, Copy)]
pub struct Sought<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
    pub after: Option<&'a [u8]>,
    pub through: Option<&'a [u8]>,
}

/// One key's entries where they lie.
pub struct Run<'a, S> {
    /// Each one's place and row, in order and after their lengths.
    pub entries: &'a [u8],
    /// Nothing is known of the entries after this place.
    pub boundary: Option<&'a [u8]>,
    /// Whether they can be trusted, but for so many bytes at their end.
    pub is_sound: S,
}

/// Where an entry lies among a haul's bytes. Whoever fills those must stop long before that overflows.
#[derive(Clone, Copy)]
pub struct Taken {
    /// The [`prefix`] of its place.
    rank: u64,
    pub asker: Asker,
    place: u32,
    pub row: u32,
    pub end: u32,
}

/// What has been found.
#[derive(Default)]
pub struct Found {
    /// A scan only adds to these, so its caller may keep other things here.
    pub bytes: Vec<u8>,
    pub entries: Vec<Taken>,
    /// Where in `bytes` loans have to stop.
    room: usize,
}

#[derive(Default)]
pub struct Haul {
    pub found: Found,
    /// If there is a list, a loan adds a hold for each key that was fetched from another node. Nothing here empties it.
    pub holds: Option<Vec<Hold>>,
    /// The keys and bounds that are asked for.
    names: Vec<u8>,
    asks: Vec<Ask>,
    /// Positions among the asks, in order.
    lacking: Vec<u32>,
    wanted: usize,
    is_merged: bool,
}

/// The first bytes, as a number that sorts as they do. Most comparisons need no more.
#[inline]
pub fn prefix(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(first) => u64::from_be_bytes(*first),
        None => bytes.iter().rfold(0, |rest, byte| u64::from(*byte) << 56 | rest >> 8),
    }
}

impl Ask {
    #[inline]
    fn sought<'a>(&self, names: &'a [u8]) -> Sought<'a> {
        let part = |at: usize| &names[self.edges[at] as usize..self.edges[at + 1] as usize];
        let bound = |at: usize| (self.edges[at] < self.edges[at + 1]).then(|| part(at));
        Sought { key: part(0), hash: self.hash, after: bound(1), through: bound(2) }
    }
}

impl<'a> Sought<'a> {
    pub fn of(source: SourceId, KeyRange { key, after, through, .. }: &'a KeyRange) -> Self {
        let (after, through) = (after.as_deref(), through.as_deref());
        Self { key, hash: KeyHash::of(source, key), after, through }
    }

    /// With no limit.
    pub fn to_range(self) -> KeyRange {
        let (after, through) = (self.after.map(Blob::copy), self.through.map(Blob::copy));
        KeyRange { after, through, ..KeyRange::all(Blob::copy(self.key)) }
    }
}

/// Is shown one entry's place and row after another, until it breaks.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// An entry's place and row.
type Lent<'a> = (&'a [u8], &'a [u8]);

/// A run has ended at its boundary, and more may follow that is sought.
struct Short;

impl<'a, S: Fn(usize) -> bool> Run<'a, S> {
    #[inline]
    fn next(&mut self, sought: &Sought) -> Result<Option<Lent<'a>>, Short> {
        while let Some((place, row)) = take(&mut self.entries).zip(take(&mut self.entries)) {
            if sought.after.is_none_or(|after| place > after) {
                return Ok(sought.through.is_none_or(|last| place <= last).then_some((place, row)));
            }
        }
        let covers = |boundary| sought.through.is_some_and(|through| through <= boundary);
        if self.boundary.is_none_or(covers) { Ok(None) } else { Err(Short) }
    }

    #[inline]
    fn was_sound(&self) -> bool {
        (self.is_sound)(self.entries.len())
    }
}

impl Taken {
    #[inline]
    pub fn place<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.place as usize..self.row as usize]
    }

    #[inline]
    pub fn row<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.row as usize..self.end as usize]
    }

    /// By group, and then by place.
    #[inline]
    pub fn compare(&self, other: &Self, bytes: &[u8]) -> Ordering {
        let by_rank = (self.asker.group, self.rank).cmp(&(other.asker.group, other.rank));
        by_rank.then_with(|| self.place(bytes).cmp(other.place(bytes)))
    }
}

impl Found {
    #[inline]
    fn push(&mut self, asker: Asker, place: &[u8], row: &[u8]) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(place);
        self.bytes.extend_from_slice(row);
        let (row, end) = (start + place.len() as u32, self.bytes.len() as u32);
        self.entries.push(Taken { rank: prefix(place), asker, place: start, row, end });
    }

    /// The same for an entry that is lent, if there is room.
    #[inline]
    fn try_push(&mut self, asker: Asker, place: &[u8], row: &[u8]) -> bool {
        let fits = self.bytes.len() + row.len() <= self.room && self.entries.len() < MOST_ENTRIES;
        fits.then(|| self.push(asker, place, row)).is_some()
    }

    /// Leaves so many entries, if those after them have all their bytes at the end.
    fn truncate(&mut self, entries: usize) {
        self.entries.get(entries).inspect(|first| self.bytes.truncate(first.place as usize));
        self.entries.truncate(entries);
    }

    /// Takes the first entries of a run, or none if it cannot give all that are `wanted`.
    #[inline]
    fn take_run(
        &mut self,
        (asker, sought): (Asker, &Sought),
        mut run: Run<impl Fn(usize) -> bool>,
        wanted: usize,
    ) -> bool {
        let (kept, mut is_whole) = (self.entries.len(), true);
        for _ in 0..wanted {
            match run.next(sought) {
                Ok(Some((place, row))) if self.try_push(asker, place, row) => continue,
                outcome => is_whole = matches!(outcome, Ok(None)),
            }
            break;
        }
        let is_taken = is_whole && run.was_sound();
        if !is_taken {
            self.truncate(kept);
        }
        is_taken
    }

    /// Takes the first entries of several runs together. Returns the positions of those that fell short, none of
    /// whose entries it keeps. `None` if it keeps nothing.
    fn merge_runs<S: Fn(usize) -> bool>(
        &mut self,
        runs: &mut [(Asker, Sought, Run<S>)],
        wanted: usize,
    ) -> Option<Vec<usize>> {
        let (kept, count, mut short) = (self.entries.len(), runs.len(), Vec::new());
        let mut advance = |at: usize| {
            let (asker, sought, run) = &mut runs[at];
            let (place, row) = run.next(sought).inspect_err(|Short| short.push(at)).ok()??;
            Some(Reverse(Head { rank: prefix(place), place, row, asker: *asker, at }))
        };
        let mut heads = Vec::with_capacity(count);
        heads.extend((0..count).filter_map(&mut advance));
        let (mut heads, mut last, mut fits) = (BinaryHeap::from(heads), None, true);
        while fits && let Some(mut first) = heads.peek_mut() {
            let Head { place, row, asker, at, .. } = first.0;
            if self.entries.len() - kept >= wanted && last != Some(place) {
                break;
            }
            (last, fits) = (Some(place), self.try_push(asker, place, row));
            match advance(at) {
                Some(next) => *first = next,
                None => _ = PeekMut::pop(first),
            }
        }
        if !fits || !runs.iter().all(|(.., run)| run.was_sound()) {
            self.truncate(kept);
            return None;
        }
        // What a run lacks beyond the last place that ranks would not be wanted.
        if self.entries.len() - kept >= wanted {
            short.retain(|at| runs[*at].2.boundary < last);
        }
        // Its lookup will bring back what was taken of a short run, so that has rightly displaced others' entries.
        for at in &short {
            let is_its = |entry: &mut Taken| entry.asker.number == runs[*at].0.number;
            self.entries.extract_if(kept.., is_its).for_each(drop);
        }
        Some(short)
    }

    /// Sorts the entries, and leaves those of each group that are `wanted`.
    fn narrow(&mut self, wanted: usize) {
        let Self { bytes, entries, .. } = self;
        entries.sort_by(|a, b| a.compare(b, bytes));
        if entries.len() <= wanted {
            return;
        }
        let (mut count, mut last) = (0, entries[0]);
        entries.retain(|entry| {
            count = if entry.asker.group == last.asker.group { count + 1 } else { 1 };
            let ranks = count <= wanted || entry.compare(&last, bytes).is_eq();
            last = if ranks { *entry } else { last };
            ranks
        });
    }
}

/// The next entry of one of the runs that are being merged.
#[derive(Clone, Copy)]
struct Head<'a> {
    rank: u64,
    place: &'a [u8],
    row: &'a [u8],
    asker: Asker,
    at: usize,
}

impl Ord for Head<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank.cmp(&other.rank).then_with(|| self.place.cmp(other.place))
    }
}

impl PartialOrd for Head<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head<'_> {}

impl Haul {
    /// Begins another scan.
    pub fn start(&mut self, wanted: Wanted) {
        let (Wanted::OfEach(count) | Wanted::OfGroup(count)) = wanted;
        assert!(count > 0, "a window has a last entry");
        (self.wanted, self.is_merged) = (count, matches!(wanted, Wanted::OfGroup(_)));
        self.found.room = self.found.bytes.len() + MOST_BYTES;
        self.found.entries.clear();
        self.names.clear();
        self.asks.clear();
        self.lacking.clear();
    }

    /// Asks for every entry of the key that `write` appends, unless that returns false. Each asker has one key.
    #[inline]
    pub fn ask<E>(
        &mut self,
        (source, asker): (SourceId, Asker),
        write: impl FnOnce(&[u8], &mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<(), E> {
        let start = self.names.len();
        if write(&self.found.bytes, &mut self.names)? {
            let (hash, end) = (KeyHash::of(source, &self.names[start..]), self.names.len() as u32);
            self.lacking.push(self.asks.len() as u32);
            self.asks.push(Ask { asker, hash, edges: [start as u32, end, end, end] });
        }
        Ok(())
    }

    /// The same for a range, whatever its limit.
    pub fn ask_for(&mut self, (source, asker): (SourceId, Asker), range: &KeyRange) {
        let parts = [Some(&range.key), range.after.as_ref(), range.through.as_ref()];
        let mut edges = [self.names.len() as u32; 4];
        for (end, part) in edges[1..].iter_mut().zip(parts) {
            self.names.extend_from_slice(part.map_or(&[], |it| it));
            *end = self.names.len() as u32;
        }
        self.lacking.push(self.asks.len() as u32);
        self.asks.push(Ask { asker, hash: KeyHash::of(source, &range.key), edges });
    }

    /// Of all the keys that have been asked for.
    #[inline]
    pub fn hashes(&self) -> impl ExactSizeIterator<Item = KeyHash> + Clone {
        self.asks.iter().map(|ask| ask.hash)
    }

    /// What has yet to be found, in the order in which it was asked for.
    #[inline]
    pub fn lacking(&self) -> impl ExactSizeIterator<Item = (Asker, Sought<'_>)> + Clone {
        let asks = self.lacking.iter().map(|at| &self.asks[*at as usize]);
        asks.map(|ask| (ask.asker, ask.sought(&self.names)))
    }

    #[inline]
    pub fn is_complete(&self) -> bool {
        self.lacking.is_empty()
    }

    /// Whether it lacks any keys, and they are few enough to be lent.
    #[inline]
    pub fn may_borrow(&self) -> bool {
        (1..=MOST_KEYS).contains(&self.lacking.len())
    }

    /// Reads the lacking keys that `open` has exact runs of. It is asked of each once, in order. Returns how many no longer lack.
    #[inline]
    pub fn borrow<'a, S: Fn(usize) -> bool>(
        &mut self,
        mut open: impl FnMut(&Sought) -> Option<Run<'a, S>>,
    ) -> usize {
        let Self { found, names, asks, lacking, wanted, is_merged, .. } = self;
        let before = lacking.len();
        if !*is_merged || before == 1 {
            lacking.retain(|at| {
                let ask = &asks[*at as usize];
                let sought = ask.sought(names);
                !open(&sought).is_some_and(|run| found.take_run((ask.asker, &sought), run, *wanted))
            });
            return before - lacking.len();
        }
        const FOUND: u32 = u32::MAX;
        let (mut runs, mut positions) = (Vec::with_capacity(before), Vec::with_capacity(before));
        let group = |at: &u32| asks[*at as usize].asker.group;
        for members in lacking.chunk_by_mut(|a, b| group(a) == group(b)) {
            runs.clear();
            positions.clear();
            for (position, at) in members.iter().enumerate() {
                let ask = &asks[*at as usize];
                let sought = ask.sought(names);
                if let Some(run) = open(&sought) {
                    runs.push((ask.asker, sought, run));
                    positions.push(position);
                }
            }
            let Some(short) = found.merge_runs(&mut runs, *wanted) else { continue };
            let whole = positions.iter().enumerate().filter(|(run, _)| !short.contains(run));
            whole.for_each(|(_, position)| members[*position] = FOUND);
        }
        lacking.retain(|at| *at != FOUND);
        before - lacking.len()
    }

    /// Has `show` show the entries of each lacking key in turn, and say whether they were exact. It ends at
    /// the first for which that gives `None`, and so does this. Returns how many no longer lack.
    pub fn visit(
        &mut self,
        mut show: impl FnMut(&Sought, &mut Visitor) -> Option<bool>,
    ) -> Option<usize> {
        let Self { found, names, asks, lacking, wanted, is_merged, .. } = self;
        let has_one_window =
            *is_merged && asks.iter().all(|ask| ask.asker.group == asks[0].asker.group);
        let (before, mut is_over, mut last) = (lacking.len(), false, None::<Taken>);
        lacking.retain(|at| {
            // Not while a key is being shown, since entries that are thrown away must not displace others.
            if has_one_window && found.entries.len() / (1 + usize::from(last.is_some())) >= *wanted
            {
                found.narrow(*wanted);
                last = found.entries.last().copied();
            }
            let (ask, kept, mut fits) = (&asks[*at as usize], found.entries.len(), true);
            let mut take = |place: &[u8], row: &[u8]| {
                if last.is_some_and(|last| place > last.place(&found.bytes)) {
                    return ControlFlow::Break(());
                }
                fits = found.try_push(ask.asker, place, row);
                match fits && found.entries.len() - kept < *wanted {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                }
            };
            let shown = if is_over { None } else { show(&ask.sought(names), &mut take) };
            is_over = shown.is_none();
            let is_taken = shown == Some(true) && fits;
            if !is_taken {
                found.truncate(kept);
            }
            !is_taken
        });
        (!is_over).then(|| before - lacking.len())
    }

    /// Adds the first entries of a lacking key: all that it has among those wanted of the lacking keys alone.
    pub fn add(&mut self, asker: Asker, entries: &[Entry]) {
        for Entry { place, row } in entries.iter().take(self.wanted) {
            self.found.push(asker, place, row);
        }
    }

    /// Leaves only the entries that are wanted. Those of [groups](Wanted::OfGroup) are then in order.
    #[inline]
    pub fn finish(&mut self) {
        if self.is_merged {
            self.found.narrow(self.wanted);
        }
    }

    /// How much memory it holds.
    pub fn capacity(&self) -> usize {
        let Self { found, names, asks, .. } = self;
        let lists =
            found.entries.capacity() * size_of::<Taken>() + asks.capacity() * size_of::<Ask>();
        found.bytes.capacity() + names.capacity() + lists
    }
}
