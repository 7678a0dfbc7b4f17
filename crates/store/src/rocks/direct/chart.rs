//! The *chart* of one of RocksDB's files: which buckets it has, and in which pages.
//!
//! Invariant: a file has a chart only if every page of it decoded, its keys were in order, and they
//! were as many as RocksDB says. So a page that still matches its checksum will decode again.

use std::fs::File;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::path::Path;

use super::{format, prefix_of};
use crate::rocks::pace::Pace;
use crate::waiting::read_at;

/// A bucket that takes more pages of a file is left to RocksDB, which can seek within it.
const MOST_PAGES: usize = 6;
/// So is one with huge values, which RocksDB keeps in its cache.
const MOST_BYTES: usize = 64 << 10;
/// The filter is then wrong about once in fifty times.
const FILTER_BITS_EACH: usize = 10;
/// The type of an index whose first page lists its other pages.
const TWO_LEVELS: [u8; 4] = [2, 0, 0, 0];

pub struct Chart {
    file: Sst,
    /// The prefix of each page's last key.
    lasts: Box<[u64]>,
    /// Where each page starts, and where the last one ends.
    starts: Box<[u32]>,
    /// Whether each page starts in the bucket that the one before it ends in.
    continues: Box<[bool]>,
    /// Has each bucket's prefix, and also its complement if the bucket has several keys here.
    filter: Filter,
    /// The prefixes that deleted ranges touch, or that have huge values.
    awkward: Box<[RangeInclusive<u64>]>,
}

/// Where a file has a bucket.
pub enum Whereabouts {
    Nowhere,
    Pages(Range<usize>),
    /// Only RocksDB can read it well.
    Awkward,
}

/// The pages of one bucket in one file, as they were read and found sound.
pub struct Pages<'a> {
    /// As in the chart.
    starts: &'a [u32],
    bytes: Vec<u8>,
}

struct Sst {
    file: File,
    salt: u32,
}

impl Sst {
    fn contents(&self, extent: Range<usize>) -> Option<Vec<u8>> {
        let (offset, page) = (extent.start.try_into().ok()?, read_at(&self.file, extent)?);
        format::is_sound(&page, self.salt, offset).then(|| Some(format::contents(&page)?.into()))?
    }
}

/// What a file says of itself.
struct Outline {
    pages: Vec<Range<usize>>,
    deleted: Vec<RangeInclusive<u64>>,
    versions: usize,
}

impl Outline {
    fn read(file: &Sst, parts: Range<usize>) -> Option<Self> {
        fn named<'a>(pairs: &'a [(Vec<u8>, Vec<u8>)], name: &str) -> Option<&'a [u8]> {
            pairs.iter().find(|(key, _)| key == name.as_bytes()).map(|(_, value)| &value[..])
        }
        let parts = format::pairs(&file.contents(parts)?)?;
        let part = |mut extent: &[u8]| file.contents(format::take_extent(&mut extent)?);
        let properties = format::pairs(&part(named(&parts, "rocksdb.properties")?)?)?;
        let mut pages = format::extents(&part(named(&parts, "rocksdb.index")?)?)?;
        if named(&properties, "rocksdb.block.based.table.index.type")? == TWO_LEVELS {
            let lists = pages.into_iter().map(|page| format::extents(&file.contents(page)?));
            pages = lists.collect::<Option<Vec<_>>>()?.concat();
        }
        let mut deleted = Vec::new();
        if let Some(extent) = named(&parts, "rocksdb.range_del") {
            for (start, end) in format::pairs(&part(extent)?)? {
                deleted.push(prefix_of(format::unversioned(&start)?.0)..=prefix_of(&end));
            }
        }
        let entries = format::take_number(&mut named(&properties, "rocksdb.num.entries")?)?;
        Some(Self { pages, versions: entries.checked_sub(deleted.len())?, deleted })
    }
}

/// The buckets of the keys that have been seen so far.
#[derive(Default)]
struct Census {
    /// What the filter is to have.
    marks: Vec<u64>,
    last: Option<u64>,
    versions: usize,
}

impl Census {
    /// Breaks at a key that is out of order.
    fn count(&mut self, prefix: u64) -> ControlFlow<()> {
        self.versions += 1;
        match self.last.replace(prefix) {
            Some(last) if last > prefix => return ControlFlow::Break(()),
            Some(last) if last == prefix && self.marks.last() == Some(&!prefix) => {}
            Some(last) if last == prefix => self.marks.push(!prefix),
            _ => self.marks.push(prefix),
        }
        ControlFlow::Continue(())
    }
}

impl Chart {
    /// Reads all of a file of `size` bytes. `None` if it is gone, damaged or not understood.
    pub fn draw(path: &Path, size: usize, pace: &mut Pace) -> Option<Self> {
        let file = File::open(path).ok()?;
        let footer = read_at(&file, size.checked_sub(format::FOOTER_BYTES)?..size)?;
        let (salt, parts) = format::footer(&footer, size)?;
        let file = Sst { file, salt };
        let Outline { pages, deleted: mut awkward, versions } = Outline::read(&file, parts)?;
        let (mut lasts, mut starts, mut continues) = (Vec::new(), vec![0], Vec::new());
        let mut census = Census::default();
        for page in pages {
            starts.last().filter(|start| **start as usize == page.start)?;
            starts.push(u32::try_from(page.end).ok()?);
            let (contents, before, mut first) = (file.contents(page)?, census.last, None);
            let flow = format::visit_versions(&contents, &[], |key, _| {
                first.get_or_insert_with(|| prefix_of(key));
                census.count(prefix_of(key))
            });
            flow?.continue_value()?;
            awkward.extend((contents.len() > MOST_BYTES).then_some(first?..=census.last?));
            continues.push(first == before);
            lasts.push(census.last?);
            pace.stride();
        }
        // From now on, reading ahead would only waste the disk.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file.file, 0, None, rustix::fs::Advice::Random).ok()?;
        (census.versions == versions).then(|| Self {
            file,
            lasts: lasts[..].into(),
            starts: starts[..].into(),
            continues: continues[..].into(),
            filter: Filter::new(&census.marks, pace),
            awkward: joined(awkward).into(),
        })
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let pages = size_of_val(&*self.lasts) + size_of_val(&*self.starts) + self.continues.len();
        size_of::<Self>() + pages + size_of_val(&*self.filter.0) + size_of_val(&*self.awkward)
    }

    /// For `one_key`, a bucket with several is awkward: RocksDB's filters know which keys it lacks.
    pub fn find(&self, prefix: u64, one_key: bool) -> Whereabouts {
        let near = self.awkward.partition_point(|range| *range.end() < prefix);
        if self.awkward.get(near).is_some_and(|range| range.contains(&prefix)) {
            return Whereabouts::Awkward;
        } else if !self.filter.may_have(prefix) || self.lasts.last() < Some(&prefix) {
            return Whereabouts::Nowhere;
        } else if one_key && self.filter.may_have(!prefix) {
            return Whereabouts::Awkward;
        }
        let first = self.lasts.partition_point(|last| *last < prefix);
        let goes_on =
            |page: usize| self.lasts[page] == prefix && self.continues.get(page + 1) == Some(&true);
        let last = (first..first + MOST_PAGES).find(|page| !goes_on(*page));
        last.map_or(Whereabouts::Awkward, |last| Whereabouts::Pages(first..last + 1))
    }

    /// With one read of the file. `None` if that fails or is refused, or if a page is damaged.
    pub fn read(&self, pages: Range<usize>) -> Option<Pages<'_>> {
        let starts = &self.starts[pages.start..=pages.end];
        let bytes = read_at(&self.file.file, starts[0] as usize..starts[pages.len()] as usize)?;
        let pages = Pages { starts, bytes };
        let is_sound =
            |(page, start): (&[u8], &u32)| format::is_sound(page, self.file.salt, *start);
        let are_sound = pages.each().zip(starts).all(is_sound);
        are_sound.then_some(pages)
    }
}

/// In order, and disjoint.
fn joined(mut ranges: Vec<RangeInclusive<u64>>) -> Vec<RangeInclusive<u64>> {
    ranges.sort_unstable_by_key(|range| *range.start());
    ranges.dedup_by(|next, last| {
        let overlaps = next.start() <= last.end();
        if overlaps {
            *last = *last.start()..=*last.end().max(next.end());
        }
        overlaps
    });
    ranges
}

impl Pages<'_> {
    fn each(&self) -> impl Iterator<Item = &[u8]> {
        let offset = |start: u32| (start - self.starts[0]) as usize;
        self.starts.windows(2).map(move |page| &self.bytes[offset(page[0])..offset(page[1])])
    }

    /// Visits the newest version of each key in `start..end`, which is `None` for a deletion.
    pub fn scan(
        &self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) {
        // No key of a bucket is empty.
        let mut last = Vec::with_capacity(64);
        let mut newest = |key: &[u8], value: Option<&[u8]>| {
            if key >= end {
                return ControlFlow::Break(());
            } else if key.last() == last.last() && key == last {
                return ControlFlow::Continue(());
            }
            key.clone_into(&mut last);
            visit(key, value)
        };
        _ = self.each().try_for_each(|page| {
            let contents = format::contents(page);
            let flow = contents.and_then(|it| format::visit_versions(&it, start, &mut newest));
            flow.expect("these bytes decoded when their chart was drawn")
        });
    }
}

/// A Bloom filter in which all of a mark's bits are in one word, so that asking it misses the
/// processor's cache only once.
struct Filter(Box<[u64]>);

impl Filter {
    fn new(marks: &[u64], pace: &mut Pace) -> Self {
        let mut filter = Self(vec![0; marks.len() * FILTER_BITS_EACH / 64 + 1].into());
        for mark in marks {
            let (word, bits) = filter.place(*mark);
            filter.0[word] |= bits;
            pace.step();
        }
        filter
    }

    fn place(&self, mark: u64) -> (usize, u64) {
        let hash = xxhash_rust::xxh3::xxh3_64(&mark.to_le_bytes());
        let bits = (0..5).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, bits)
    }

    fn may_have(&self, mark: u64) -> bool {
        let (word, bits) = self.place(mark);
        self.0[word] & bits == bits
    }
}
