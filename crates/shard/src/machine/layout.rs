//! Where a shard keeps things in the store that it shares with the node's other shards.
//!
//! ```text
//! [table id ][shard hash][primary key]      the row
//! [source id][shard hash][key][place]       the entry's row
//! [0        ][group id  ][tag][...]         the shard's own state, as postcard
//! ```
//!
//! Invariant: every key is in the shard's range of hashes or in its group's private range. A
//! scattered source's keys may hash anywhere, so they all go under one hash of the range, its *home*.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use tributary_epoch::{ClusterTime, Position, TransactionId};
use tributary_replica::GroupId;
use tributary_schema::{Source, SourceId, SourceKind, Table, TableId};
use tributary_store::{Error, KeyRange, PREFIX_LEN, Reader, Result};
use tributary_value::{Value, key};

/// A space and a shard hash: the first bytes of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct BucketId(pub u64);

impl BucketId {
    pub fn new(space: u32, hash: u32) -> Self {
        Self(u64::from(space) << 32 | u64::from(hash))
    }

    pub fn of(key: &[u8]) -> Self {
        Self(u64::from_be_bytes(*key.first_chunk().expect("every key has a space and a hash")))
    }

    pub fn hash(self) -> u32 {
        self.0 as u32
    }

    pub fn key(self, first: &[u8], second: &[u8]) -> Vec<u8> {
        let mut key = Vec::with_capacity(PREFIX_LEN + first.len() + second.len());
        key.extend_from_slice(&self.0.to_be_bytes());
        key.extend_from_slice(first);
        key.extend_from_slice(second);
        key
    }
}

/// A piece of the shard's own state.
#[derive(Clone, Copy)]
pub(super) enum Private {
    Header,
    /// Its version and last id.
    Catalog,
    Table(TableId),
    Source(SourceId),
    Sources,
    Patch(SourceId),
    Extent,
    Division,
    Loss,
    Mending,
    /// The tenancies that may hold row locks.
    Register,
    Gateway(u64),
    /// By deadline first, so that old votes form one range.
    Vote(ClusterTime, TransactionId),
    /// Beside a vote in favour, once the transaction has been aborted.
    Abort(ClusterTime, TransactionId),
    Record(Position),
    /// Beside a pending round of an earlier release: the tables that it locks.
    Scope(Position),
    /// Beside any later prepare that is pending.
    Terms(Position),
    /// The bookmarks of the [trail](super::trail).
    Trail,
    /// One of its pieces, with the size of all before.
    Piece(Position, u64),
}

/// It changes at a split, while readers are shut out.
pub(super) struct Layout {
    pub group: GroupId,
    first: u32,
    last: AtomicU32,
    home: AtomicU32,
}

impl Layout {
    pub fn new(group: GroupId, hashes: RangeInclusive<u32>, home: u32) -> Self {
        Self { group, first: *hashes.start(), last: (*hashes.end()).into(), home: home.into() }
    }

    pub fn hashes(&self) -> RangeInclusive<u32> {
        self.first..=self.last.load(Ordering::SeqCst)
    }

    pub fn home(&self) -> u32 {
        self.home.load(Ordering::SeqCst)
    }

    pub fn set(&self, last: u32, home: u32) {
        self.last.store(last, Ordering::SeqCst);
        self.home.store(home, Ordering::SeqCst);
    }

    pub fn private(&self, piece: Private) -> SmallVec<[u8; 40]> {
        let key = |parts: &[&[u8]]| {
            let mut key = SmallVec::from_slice(&BucketId::new(0, self.group.0).0.to_be_bytes());
            parts.iter().for_each(|part| key.extend_from_slice(part));
            key
        };
        match piece {
            Private::Header => key(&[b"h"]),
            Private::Catalog => key(&[b"c"]),
            Private::Table(id) => key(&[b"t", &id.0.to_be_bytes()]),
            Private::Source(id) => key(&[b"o", &id.0.to_be_bytes()]),
            Private::Sources => key(&[b"s"]),
            Private::Patch(id) => key(&[b"p", &id.0.to_be_bytes()]),
            Private::Extent => key(&[b"e"]),
            Private::Division => key(&[b"d"]),
            Private::Loss => key(&[b"l"]),
            Private::Mending => key(&[b"m"]),
            Private::Register => key(&[b"k"]),
            Private::Gateway(id) => key(&[b"g", &id.to_be_bytes()]),
            Private::Vote(time, id) => key(&[b"v", &time.0.to_be_bytes(), &id.0.to_be_bytes()]),
            Private::Abort(time, id) => {
                key(&[b"v", &time.0.to_be_bytes(), &id.0.to_be_bytes(), b"a"])
            }
            Private::Scope(position) => key(&[b"n", &position.0.to_be_bytes()]),
            Private::Terms(position) => key(&[b"q", &position.0.to_be_bytes()]),
            Private::Trail => key(&[b"z"]),
            Private::Piece(position, offset) => {
                key(&[b"y", &position.0.to_be_bytes(), &offset.to_be_bytes()])
            }
            Private::Record(position) => key(&[b"r", &position.0.to_be_bytes()]),
        }
    }

    pub fn load<T: DeserializeOwned>(
        &self,
        from: &dyn Reader,
        piece: Private,
    ) -> Result<Option<T>> {
        from.get(&self.private(piece))?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn tables(&self) -> KeyRange {
        KeyRange::prefix(&self.group.key(b"t"))
    }

    pub fn sources(&self) -> KeyRange {
        KeyRange::prefix(&self.group.key(b"o"))
    }

    pub fn patches(&self) -> KeyRange {
        KeyRange::prefix(&self.group.key(b"p"))
    }

    pub fn gateways(&self) -> KeyRange {
        KeyRange::prefix(&self.group.key(b"g"))
    }

    /// The records in `(after, through]`.
    pub fn records(&self, after: Position, through: Position) -> KeyRange {
        let past = |position| just_after(&self.private(Private::Record(position)));
        KeyRange::new(past(after), past(through))
    }

    /// The shard's part of a table or source.
    pub fn space(&self, space: u32) -> KeyRange {
        let start = BucketId::new(space, self.first);
        let end = BucketId(BucketId::new(space, *self.hashes().end()).0 + 1);
        KeyRange::new(start.key(&[], &[]), end.key(&[], &[]))
    }

    /// Where the entries of `key` are stored, or would be by the shard that owns it.
    pub fn bucket(&self, source: &Source, key: &[u8]) -> BucketId {
        let hash = match source.definition.kind {
            SourceKind::Scattered => self.home(),
            _ => key::shard_hash_encoded(key),
        };
        BucketId::new(source.id.0, hash)
    }

    pub fn owns(&self, bucket: BucketId) -> bool {
        self.hashes().contains(&bucket.hash())
    }
}

pub(super) fn space_of(key: &[u8]) -> u32 {
    u32::from_be_bytes(*key.first_chunk().expect("every key has a space"))
}

/// The least key above `key`.
pub(super) fn just_after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    // Most are small, and then take one allocation instead of one for each doubling.
    match postcard::to_slice(value, &mut [0; 512]) {
        Ok(small) => Bytes::copy_from_slice(small),
        Err(_) => postcard::to_stdvec(value).expect("serializing to memory cannot fail").into(),
    }
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(corrupt)
}

pub(super) fn corrupt(error: impl std::fmt::Display) -> Error {
    Error::Corrupt(format!("a shard's state does not decode: {error}"))
}

/// Appends the key in the store of the rows whose primary keys start with these values.
pub(super) fn write_row_key<'v>(
    out: &mut Vec<u8>,
    table: &Table,
    values: impl IntoIterator<Item = &'v Value>,
) {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_LEN]);
    key::write_all(out, values);
    let (prefix, key) = out[start..].split_at_mut(PREFIX_LEN);
    prefix
        .copy_from_slice(&BucketId::new(table.id.0, key::shard_hash_encoded(key)).0.to_be_bytes());
}
