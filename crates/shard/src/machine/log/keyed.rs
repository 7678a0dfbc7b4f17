//! A record in memory, with its changes indexed by key.
//!
//! Invariant: finding some keys' changes takes time for those changes, and only the logarithm of the record's size.

use std::ops::{Deref, RangeInclusive};
use std::sync::OnceLock;

use tributary_schema::{ChangeList, KeyChangesRef, KeyHash, SourceId};

use super::Record;

/// A list with more keys and changes than this is indexed by the thread that makes or decodes it, which answers
/// no hits. A shorter one takes a fraction of a millisecond, and most are never asked for a key.
const INDEXED_AT_ONCE: usize = 4096;

/// So at most one search in fifty is for a key that is not there.
const KEYS_TO_A_WORD: usize = 4;

/// What a notice calls a key. Several keys may have one name.
pub type Name = (SourceId, KeyHash);

pub struct Logged {
    record: Record,
    plain: OnceLock<Index>,
    prepared: OnceLock<Index>,
}

struct Index {
    /// Each key's name and its position in the list, in order of both.
    keys: Box<[(SourceId, KeyHash, u32)]>,
    /// Has the [`bits`] of each. A key of a large write is in one of its many rounds, and this passes over the others.
    filter: Box<[u64]>,
    /// Whether each key's changes are in strict order of place. Those of earlier releases need not be.
    is_by_place: bool,
}

/// A list of changes, and its index.
#[derive(Clone, Copy)]
pub struct Keyed<'a> {
    list: &'a ChangeList,
    index: &'a OnceLock<Index>,
}

/// A key that a list has.
#[derive(Clone, Copy)]
pub struct Mention<'a> {
    pub name: Name,
    list: &'a ChangeList,
    at: u32,
}

impl<'a> Mention<'a> {
    #[inline]
    pub fn open(self) -> KeyChangesRef<'a> {
        self.list.get(self.at as usize)
    }
}

/// The places of one key in `(after, through]`, and how many changes to them a reader wants from one list.
#[derive(Clone, Copy)]
pub struct Reach<'a> {
    pub after: Option<&'a [u8]>,
    pub through: Option<&'a [u8]>,
    pub most: usize,
}

impl Deref for Logged {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.record
    }
}

impl Logged {
    pub fn new(record: Record) -> Self {
        let logged = Self { record, plain: OnceLock::new(), prepared: OnceLock::new() };
        let is_long = |it: &Keyed| it.list.len() + it.list.change_count() > INDEXED_AT_ONCE;
        logged.lists().filter(is_long).for_each(|it| _ = it.index());
        logged
    }

    /// What its plain writes changed.
    pub fn plain_changes(&self) -> Keyed<'_> {
        Keyed { list: &self.record.changes, index: &self.plain }
    }

    /// What its transaction changes if it commits.
    pub fn prepared_changes(&self) -> Option<Keyed<'_>> {
        let prepared = self.record.prepared.as_ref()?;
        Some(Keyed { list: &prepared.changes, index: &self.prepared })
    }

    /// A record whose plain changes are those that this one has prepared for the `wanted` names.
    pub fn narrowed(&self, wanted: &[RangeInclusive<Name>]) -> Self {
        let mut changes = ChangeList::default();
        let named = self.prepared_changes().into_iter().flat_map(|it| it.named(wanted));
        changes.extend(named);
        Self::new(Record { position: self.position, changes, ..Record::default() })
    }

    fn lists(&self) -> impl Iterator<Item = Keyed<'_>> {
        std::iter::once(self.plain_changes()).chain(self.prepared_changes())
    }

    /// About how much memory it takes, if it is stored in so many bytes.
    pub fn memory(&self, stored: usize) -> usize {
        let indexed = |it: Keyed| it.list.overhead() + it.list.len() * size_of::<(Name, u32)>();
        let rows = self.record.prepared.as_ref().map_or(0, |it| size_of_val(&it.rows[..]));
        size_of::<Self>() + stored + rows + self.lists().map(indexed).sum::<usize>()
    }
}

/// A word of a filter that has a power of two of them, and two bits of that word.
fn bits(KeyHash(hash): KeyHash, words: usize) -> (usize, u64) {
    ((hash >> 12) as usize & (words - 1), 1 << (hash % 64) | 1 << (hash / 64 % 64))
}

/// What follows the first `items`, which are `passed`. It takes time for the logarithm of how many those are.
fn leap<T>(items: &[T], is_passed: impl Fn(&T) -> bool) -> &[T] {
    let mut end = 1;
    while items.get(end).is_some_and(&is_passed) {
        end *= 2;
    }
    &items[end / 2 + items[end / 2..end.min(items.len())].partition_point(is_passed)..]
}

impl Index {
    fn of(list: &ChangeList) -> Self {
        let count = u32::try_from(list.len()).expect("a record is one value in the store");
        let named =
            |(it, at): (KeyChangesRef, u32)| (it.source, KeyHash::of(it.source, it.key), at);
        let mut keys: Box<[_]> = list.iter().zip(0..count).map(named).collect();
        keys.sort_unstable();
        let is_by_place = list.iter().all(|it| it.changes().is_sorted_by(|a, b| a.place < b.place));
        let mut filter: Box<[u64]> =
            vec![0; keys.len().div_ceil(KEYS_TO_A_WORD).next_power_of_two()].into();
        for (_, hash, _) in &keys {
            let (word, bits) = bits(*hash, filter.len());
            filter[word] |= bits;
        }
        Self { keys, filter, is_by_place }
    }

    /// Those with this name, and all that come after them. Perhaps none, if there is no such key.
    fn from(&self, (source, hash): Name) -> &[(SourceId, KeyHash, u32)] {
        let (word, bits) = bits(hash, self.filter.len());
        let keys = if self.filter[word] & bits == bits { &self.keys[..] } else { &[] };
        &keys[keys.partition_point(|it| (it.0, it.1) < (source, hash))..]
    }
}

impl<'a> Keyed<'a> {
    fn index(self) -> &'a Index {
        self.index.get_or_init(|| Index::of(self.list))
    }

    /// For each source, the least and the greatest name of its keys.
    pub fn extents(self) -> Vec<RangeInclusive<Name>> {
        let keys = if self.list.is_empty() { &[] } else { &self.index().keys[..] };
        let name = |it: &(SourceId, KeyHash, u32)| (it.0, it.1);
        let sources = keys.chunk_by(|a, b| a.0 == b.0);
        sources.map(|same| name(&same[0])..=name(&same[same.len() - 1])).collect()
    }

    /// The keys whose names are among `wanted`, which are in order and do not overlap. One that the list has
    /// twice comes in the list's order.
    pub fn named(self, wanted: &[RangeInclusive<Name>]) -> impl Iterator<Item = KeyChangesRef<'a>> {
        self.mentions(wanted).map(Mention::open)
    }

    /// The same keys, of which only the index is read.
    pub fn mentions(
        self,
        mut wanted: &[RangeInclusive<Name>],
    ) -> impl Iterator<Item = Mention<'a>> {
        let mut keys = if self.list.is_empty() { &[] } else { &self.index().keys[..] };
        // Each side leaps to the other, so the shorter one decides the cost.
        std::iter::from_fn(move || {
            loop {
                let (&(source, hash, at), next) = (keys.first()?, wanted.first()?);
                if (source, hash) < *next.start() {
                    keys = leap(keys, |it| (it.0, it.1) < *next.start());
                } else if (source, hash) > *next.end() {
                    wanted = leap(wanted, |it| *it.end() < (source, hash));
                } else {
                    keys = &keys[1..];
                    return Some(Mention { name: (source, hash), list: self.list, at });
                }
            }
        })
    }

    /// At least those changes of one key that are within `reach`. If they are too many, only the first come,
    /// with the place at which they end.
    pub fn of_key(
        self,
        (source, hash): Name,
        key: &[u8],
        reach: Reach,
    ) -> impl Iterator<Item = (KeyChangesRef<'a>, Option<&'a [u8]>)> {
        let keys = if self.list.is_empty() { &[] } else { self.index().from((source, hash)) };
        let named = keys.iter().take_while(move |it| (it.0, it.1) == (source, hash));
        let ours =
            named.map(move |it| self.list.get(it.2 as usize)).filter(move |it| it.key == key);
        ours.map(move |all| match self.index().is_by_place {
            true => all.between(reach.after, reach.through).first(reach.most.max(1)),
            false => (all, None),
        })
    }
}
