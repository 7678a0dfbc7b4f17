//! Sources: the durable inputs of the views.
//!
//! A source maps a *key* to an ordered set of *entries*. Each entry has a *place*, bytes that are
//! unique within the key and sort in the source's order, and a row. All of an entry's inputs have
//! one shard-key value, so the shard that applies a write can compute every [`Change`] it causes.
//!
//! Invariant: a source's expressions cannot fail and depend on nothing but their row, so applying
//! a write never fails on account of a cache.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_value::Expr;

use crate::{Blob, SortKey, SourceId, TableId};

/// An input of cached queries: a table, or something that is derived from tables. It maps a key to
/// entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub id: SourceId,
    pub definition: Definition,
}

/// Each row of `base`, extended by its `attachments`, that passes `filter` yields one entry.
/// All expressions are over that extended row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Definition {
    pub base: Input,
    pub attachments: Vec<Attachment>,
    pub filter: Option<Expr>,
    /// Encoded in ascending order, these are the key. A row with a null among them has no entry.
    pub key: Vec<Expr>,
    /// Encoded, these are the place. They tell any two base rows of one key apart, except in a
    /// tally, where they are the rest of the group.
    pub order: Vec<SortKey>,
    pub columns: Vec<Expr>,
    /// In a tally, rows with the same key and place are summed into one entry. Its row is
    /// `columns`, which the key and place determine, then the number of rows, then the sum of each
    /// of these integers, with null as 0. A sum is an `Int`, or a `Numeric` if it does not fit.
    pub tally: Option<Vec<Expr>>,
    pub kind: SourceKind,
}

/// What a source is derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Input {
    /// The first `width` columns of a table.
    Table { table: TableId, width: usize },
    /// A [`SourceKind::Summary`] tally over a table. Its `columns` are its key and then its
    /// ascending order, so it can stand in for a table with that primary key.
    Tally(SourceId),
}

/// At most one row on the same shard, whose whole primary key equals the first `key_length`
/// columns of the base row's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    pub input: Input,
    pub key_length: usize,
    /// Whether a base row without a match is dropped, rather than padded with nulls.
    pub required: bool,
}

/// Where a source's entries are kept, and so how they are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SourceKind {
    /// Not stored, but read from the base table. The key is a prefix of the table's and the order
    /// is the rest, all ascending or all descending. It has no attachments and is no tally. With
    /// an empty key, a lookup asks every shard.
    Table,
    /// Stored with its inputs, in the same atomic apply. The key starts with the shard key.
    Summary,
    /// Stored on the shard of its key's first value, which ingests changes some epochs later.
    Index,
    /// Stored with its inputs under any key, so a lookup asks every shard and merges the answers.
    Scattered,
}

/// One row of a source's key, and the bytes that rank it among the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub place: Blob,
    pub row: Blob,
}

/// A delta to one place of one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    pub place: Bytes,
    /// The row that leaves. In a tally, an amount to subtract.
    pub old: Option<Bytes>,
    /// The row that arrives. In a tally, an amount to add.
    pub new: Option<Bytes>,
}

/// The changes to one key of one source, in the order in which they apply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChanges {
    pub source: SourceId,
    pub key: Bytes,
    pub changes: Vec<Change>,
}

/// Most keys have one at most.
pub type Entries = SmallVec<[Entry; 1]>;

/// A run of one key's entries, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub entries: Entries,
    /// The window holds every requested entry up to and including this place, and says nothing
    /// about those after it. `None` means that there are no more.
    pub boundary: Option<Blob>,
}

/// Names a source key in a notice. The high half is the shard hash of the key's first value, so it
/// also says which shard of an index the key belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub u64);
