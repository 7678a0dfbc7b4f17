//! The entries that one scan has found for many keys, copied into one buffer.
//!
//! A windowed scan wants only the first few entries of all its keys together. So each time that enough have
//! gathered, the haul drops those that no longer rank, and from then on takes none past the last that does.
//!
//! Invariant: of every range that it does not lack, it has all the entries up to its last place.

use std::ops::ControlFlow;

use tributary_schema::{Blob, Source};
use tributary_shard::{KeyRange, Lacking, Taker};
use tributary_value::{SqlResult, meter};

use super::Sources;

/// A loan lets no other task run, so it is for no more keys, entries and bytes than these.
const MOST_KEYS: usize = 1024;
const MOST_ENTRIES: usize = 8192;
const MOST_BYTES: usize = 1 << 20;

/// How many entries a scan wants.
#[derive(Clone, Copy)]
pub enum Wanted {
    OfEach(usize),
    /// The first so many by place, and any that tie with the last.
    InAll(usize),
}

/// Where an entry lies in the buffer. The meter ends a fill long before that overflows.
#[derive(Clone, Copy)]
pub struct Taken {
    /// The [`prefix`] of its place, if that is kept.
    rank: u64,
    /// Whom its range was [asked](Haul::ask) for.
    pub asker: u32,
    place: u32,
    pub row: u32,
    pub end: u32,
}

#[derive(Default)]
pub struct Haul {
    /// It is only ever added to, so its owner may keep other things here.
    pub bytes: Vec<u8>,
    pub entries: Vec<Taken>,
    pub ranges: Vec<KeyRange>,
    pub askers: Vec<u32>,
    /// How many of the entries are of ranges that have ended.
    kept: usize,
    wanted: usize,
    is_merged: bool,
    /// No entry after this one ranks.
    last: Option<Taken>,
    /// Where in `bytes` the loan has to stop.
    room: usize,
    spare: Vec<Taken>,
}

/// The first bytes, as a number that sorts as they do. Most comparisons need no more.
#[inline]
pub fn prefix(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(first) => u64::from_be_bytes(*first),
        None => bytes.iter().rfold(0, |rest, byte| u64::from(*byte) << 56 | rest >> 8),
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

    #[inline]
    fn compare(&self, other: &Self, bytes: &[u8]) -> std::cmp::Ordering {
        self.rank.cmp(&other.rank).then_with(|| self.place(bytes).cmp(other.place(bytes)))
    }
}

impl Haul {
    /// Begins another scan.
    pub fn start(&mut self, wanted: Wanted) {
        let (Wanted::OfEach(count) | Wanted::InAll(count)) = wanted;
        assert!(count > 0, "a window has a last entry");
        (self.wanted, self.is_merged) = (count, matches!(wanted, Wanted::InAll(_)));
        (self.kept, self.last) = (0, None);
        self.entries.clear();
        self.ranges.clear();
        self.askers.clear();
    }

    /// Askers must come in order.
    #[inline]
    pub fn ask(&mut self, asker: usize, range: KeyRange) {
        self.ranges.push(range);
        self.askers.push(asker as u32);
    }

    /// Takes what can be lent of the ranges.
    pub fn borrow(&mut self, source: &Source, sources: &impl Sources) -> SqlResult<Lacking> {
        if !(1..=MOST_KEYS).contains(&self.ranges.len()) {
            return Ok((0..self.ranges.len()).collect());
        }
        let (before, ranges) = (self.bytes.len(), std::mem::take(&mut self.ranges));
        self.room = before + MOST_BYTES;
        let lacking = sources.lend(source, &ranges, self);
        self.ranges = ranges;
        meter::make(self.bytes.len() - before).and(lacking)
    }

    /// Adds an entry of a range that it lacked.
    pub fn add(&mut self, slot: usize, place: &[u8], row: &[u8]) -> SqlResult<()> {
        meter::make(row.len())?;
        self.push(self.askers[slot], prefix(place), if self.is_merged { place } else { &[] }, row);
        Ok(())
    }

    /// Leaves the entries that rank, by asker and then by place. Returns the last place, if more may follow it.
    pub fn finish(&mut self) -> Option<Blob> {
        if self.is_merged && self.entries.len() >= self.wanted {
            self.narrow();
        }
        if !self.entries.is_sorted_by_key(|entry| entry.asker) {
            self.entries.sort_by_key(|entry| entry.asker);
        }
        self.last.map(|last| Blob::copy(last.place(&self.bytes)))
    }

    #[inline]
    fn push(&mut self, asker: u32, rank: u64, place: &[u8], row: &[u8]) {
        let start = self.bytes.len() as u32;
        if !place.is_empty() {
            self.bytes.extend_from_slice(place);
        }
        self.bytes.extend_from_slice(row);
        let (row, end) = (start + place.len() as u32, self.bytes.len() as u32);
        self.entries.push(Taken { rank, asker, place: start, row, end });
    }

    fn narrow(&mut self) {
        let Self { bytes, entries, spare, .. } = self;
        if self.ranges.len() == 1 {
            entries.truncate(self.wanted);
            return self.last = entries.last().copied();
        }
        spare.clone_from(entries);
        let last = *spare.select_nth_unstable_by(self.wanted - 1, |a, b| a.compare(b, bytes)).1;
        entries.retain(|entry| entry.compare(&last, bytes).is_le());
        self.last = Some(last);
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.bytes.len() > self.room || self.entries.len() > MOST_ENTRIES
    }
}

impl Taker for Haul {
    #[inline]
    fn take(&mut self, place: &[u8], row: &[u8]) -> ControlFlow<()> {
        let rank = prefix(place);
        let is_past =
            |last: Taken| rank > last.rank || rank == last.rank && place > last.place(&self.bytes);
        if self.last.is_some_and(is_past) {
            return ControlFlow::Break(());
        }
        if self.is_full() || row.len() > MOST_BYTES {
            self.room = 0;
            return ControlFlow::Break(());
        }
        self.push(0, rank, place, row);
        match self.entries.len() - self.kept < self.wanted {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }

    /// Only here is the window narrowed, since entries that are thrown away must not displace others.
    #[inline]
    fn end(&mut self, slot: usize, is_exact: bool) -> bool {
        if !is_exact || self.room == 0 {
            self.entries.get(self.kept).inspect(|first| self.bytes.truncate(first.place as usize));
            self.entries.truncate(self.kept);
            return false;
        }
        let asker = self.askers[slot];
        self.entries[self.kept..].iter_mut().for_each(|entry| entry.asker = asker);
        if self.is_merged && self.entries.len() > self.kept && self.entries.len() / 2 >= self.wanted
        {
            self.narrow();
        }
        self.kept = self.entries.len();
        true
    }
}
