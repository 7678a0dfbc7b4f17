//! Many keys' changes in three allocations, which is how a shard makes, keeps and reports them.
//!
//! Invariant: a list is stored and sent exactly as the [`KeyChanges`] that it stands for.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Change, KeyChanges, SourceId, Stretch, Strip};

/// A sequence of [`KeyChanges`].
#[derive(Clone, Default)]
pub struct ChangeList {
    strip: Strip,
    keys: Vec<(SourceId, Stretch, Range<usize>)>,
    changes: Vec<Listed>,
}

#[derive(Clone, Copy)]
struct Listed {
    place: Stretch,
    old: Option<Stretch>,
    new: Option<Stretch>,
}

/// A [`KeyChanges`] in a list.
#[derive(Clone, Copy)]
pub struct KeyChangesRef<'a> {
    pub source: SourceId,
    pub key: &'a [u8],
    strip: &'a Strip,
    changes: &'a [Listed],
}

/// A [`Change`] that borrows its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename = "Change")]
pub struct ChangeRef<'a> {
    pub place: &'a [u8],
    #[serde(borrow)]
    pub old: Option<&'a [u8]>,
    #[serde(borrow)]
    pub new: Option<&'a [u8]>,
}

impl ChangeList {
    /// With room for about so many changes of ordinary rows.
    pub fn with_capacity(changes: usize) -> Self {
        Self {
            strip: Strip::with_capacity(96 * changes),
            keys: Vec::with_capacity(changes),
            changes: Vec::with_capacity(changes),
        }
    }

    /// How many keys it has. One that comes twice counts twice.
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// How many changes its keys have together.
    pub fn change_count(&self) -> usize {
        self.changes.len()
    }

    /// Its memory, beside the bytes of its keys, places and rows.
    pub fn overhead(&self) -> usize {
        size_of_val(&self.keys[..]) + size_of_val(&self.changes[..])
    }

    /// Adds a key, to which the changes that are pushed next belong.
    #[inline]
    pub fn open(&mut self, source: SourceId, key: &[u8]) {
        self.keys.push((source, self.strip.copy(key), self.changes.len()..self.changes.len()));
    }

    #[inline]
    pub fn push(&mut self, ChangeRef { place, old, new }: ChangeRef) {
        let mut copy = |bytes| self.strip.copy(bytes);
        let listed = Listed { place: copy(place), old: old.map(&mut copy), new: new.map(copy) };
        self.changes.push(listed);
        self.keys.last_mut().expect("a change follows its key").2.end += 1;
    }

    /// Keeps only so many keys.
    pub fn truncate(&mut self, keys: usize) {
        if let Some((_, key, changes)) = self.keys.get(keys) {
            self.strip.cut_from(*key);
            self.changes.truncate(changes.start);
            self.keys.truncate(keys);
        }
    }

    pub fn append(&mut self, later: ChangeList) {
        if self.is_empty() { *self = later } else { self.extend(later.iter()) }
    }

    #[inline]
    pub fn get(&self, position: usize) -> KeyChangesRef<'_> {
        let (source, key, changes) = self.keys[position].clone();
        let (strip, changes) = (&self.strip, &self.changes[changes]);
        KeyChangesRef { source, key: &strip[key], strip, changes }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = KeyChangesRef<'_>> + Clone {
        self.iter_from(0)
    }

    pub fn iter_from(
        &self,
        first: usize,
    ) -> impl ExactSizeIterator<Item = KeyChangesRef<'_>> + Clone {
        (first..self.len()).map(|position| self.get(position))
    }
}

impl<'a> KeyChangesRef<'a> {
    /// In the order in which they apply.
    #[inline]
    pub fn changes(self) -> impl ExactSizeIterator<Item = ChangeRef<'a>> + Clone {
        let bytes = move |stretch| &self.strip[stretch];
        self.changes.iter().map(move |&Listed { place, old, new }| ChangeRef {
            place: bytes(place),
            old: old.map(bytes),
            new: new.map(bytes),
        })
    }

    /// Only the changes to places in `(after, through]`, if they are in order of place.
    pub fn between(self, after: Option<&[u8]>, through: Option<&[u8]>) -> Self {
        let past = |bound: &[u8]| self.changes.partition_point(|it| self.strip[it.place] <= *bound);
        let (start, end) = (after.map_or(0, past), through.map_or(self.changes.len(), past));
        Self { changes: &self.changes[start..end.max(start)], ..self }
    }

    /// Only so many changes, and the last place of those if there are more.
    pub fn first(self, most: usize) -> (Self, Option<&'a [u8]>) {
        let (changes, rest) = self.changes.split_at(most.min(self.changes.len()));
        let end = changes.last().filter(|_| !rest.is_empty());
        (Self { changes, ..self }, end.map(|last| &self.strip[last.place]))
    }
}

impl<'a> ChangeRef<'a> {
    fn parts(self) -> impl Iterator<Item = &'a [u8]> + Clone {
        [Some(self.place), self.old, self.new].into_iter().flatten()
    }

    /// The length of its place and its rows.
    #[inline]
    pub fn bytes(self) -> usize {
        self.parts().map(<[u8]>::len).sum()
    }
}

impl<'a> From<&'a Change> for ChangeRef<'a> {
    #[inline]
    fn from(Change { place, old, new }: &'a Change) -> Self {
        Self { place, old: old.as_deref(), new: new.as_deref() }
    }
}

/// All of its bytes share one allocation.
impl From<KeyChangesRef<'_>> for KeyChanges {
    fn from(listed: KeyChangesRef) -> Self {
        let parts = std::iter::once(listed.key).chain(listed.changes().flat_map(ChangeRef::parts));
        let mut all = Vec::with_capacity(parts.clone().map(<[u8]>::len).sum());
        parts.for_each(|part| all.extend_from_slice(part));
        let mut all = Bytes::from(all);
        let mut next = |part: &[u8]| all.split_to(part.len());
        let key = next(listed.key);
        let changes = listed.changes().map(|ChangeRef { place, old, new }| Change {
            place: next(place),
            old: old.map(&mut next),
            new: new.map(&mut next),
        });
        KeyChanges { source: listed.source, key, changes: changes.collect() }
    }
}

impl<'a> Extend<KeyChangesRef<'a>> for ChangeList {
    fn extend<I: IntoIterator<Item = KeyChangesRef<'a>>>(&mut self, keys: I) {
        for it in keys {
            self.open(it.source, it.key);
            it.changes().for_each(|change| self.push(change));
        }
    }
}

impl From<&[KeyChanges]> for ChangeList {
    fn from(keys: &[KeyChanges]) -> Self {
        let mut list = Self::default();
        for KeyChanges { source, key, changes } in keys {
            list.open(*source, key);
            changes.iter().for_each(|change| list.push(change.into()));
        }
        list
    }
}

impl From<Vec<KeyChanges>> for ChangeList {
    fn from(keys: Vec<KeyChanges>) -> Self {
        keys[..].into()
    }
}

#[derive(Deserialize)]
#[serde(rename = "KeyChanges")]
struct Decoded<'a> {
    source: SourceId,
    key: &'a [u8],
    #[serde(borrow)]
    changes: SmallVec<[ChangeRef<'a>; 1]>,
}

impl<'de> Deserialize<'de> for ChangeList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let keys = Vec::<Decoded>::deserialize(deserializer)?;
        let mut list = Self::with_capacity(keys.len());
        for Decoded { source, key, changes } in keys {
            list.open(source, key);
            changes.into_iter().for_each(|change| list.push(change));
        }
        Ok(list)
    }
}

struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

struct Changes<'a>(KeyChangesRef<'a>);

impl Serialize for Changes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let changes = self.0.changes();
        serializer.collect_seq(changes.map(|it| (Raw(it.place), it.old.map(Raw), it.new.map(Raw))))
    }
}

impl Serialize for ChangeList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter().map(|it| (it.source, Raw(it.key), Changes(it))))
    }
}
