//! What can be locked, and in which ways.
//!
//! Invariant: equal keys have equal names, and the name of a key's start is the start of its name.
//! Different keys share a name once in 2^64 times, and one then waits for the other needlessly.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_schema::{TableId, TableMode};
use tributary_value::{Value, key};
use xxhash_rust::xxh3::xxh3_64;

/// PostgreSQL's four row locks, weakest first, one for inserts, and those of tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
    /// The right to decide whether the row exists. It conflicts only with itself.
    Presence,
    /// Goes with the turn of a batch that may yet have to lock the row. It conflicts only with itself.
    Lead,
    Table(TableMode),
}

/// The keys among which names are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Space {
    Advisory,
    Table(TableId),
}

/// What a name is of, within its space. Names of different parts never meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Part {
    Keys,
    /// The table itself. A [weak](TableMode::is_weak) mode is held on any one shard, and the others on all.
    Table,
    /// The place at the head of the line for that, so that two do not each get some of its shards.
    Turn,
    /// A migration holds it for as long as it has the table's lease in the catalog.
    Lease,
}

/// A row, whether it exists or not; all rows whose keys start alike; a table; or an advisory lock.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockName {
    space: Space,
    part: Part,
    /// A hash of each value of the key. The first begins with the shard hash.
    path: SmallVec<[u64; 2]>,
}

/// A lock that somebody asks for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Want {
    pub name: LockName,
    pub mode: Mode,
}

/// A set of modes. Each can also be held *in passing*, by a write that has read nothing and only
/// waits for its turn. The shard orders such writes anyway, so they do not conflict with each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Modes {
    held: u16,
    passing: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lock {
    pub name: LockName,
    pub modes: Modes,
}

impl Mode {
    pub(crate) const ALL: [Mode; 11] = [
        Mode::KeyShare,
        Mode::Share,
        Mode::NoKeyUpdate,
        Mode::Update,
        Mode::Presence,
        Mode::Lead,
        Mode::Table(TableMode::RowShare),
        Mode::Table(TableMode::RowExclusive),
        Mode::Table(TableMode::Share),
        Mode::Table(TableMode::ShareRowExclusive),
        Mode::Table(TableMode::Exclusive),
    ];

    fn bit(self) -> u16 {
        match self {
            Mode::KeyShare => 1,
            Mode::Share => 2,
            Mode::NoKeyUpdate => 4,
            Mode::Update => 8,
            Mode::Presence => 16,
            Mode::Lead => 1 << 15,
            Mode::Table(mode) => 32 << mode as u16,
        }
    }

    fn opponents(self) -> u16 {
        use Mode::*;
        use TableMode::{Exclusive, RowExclusive, RowShare, Share as Whole, ShareRowExclusive};
        let table = |modes: &[TableMode]| modes.iter().fold(0, |bits, it| bits | Table(*it).bit());
        match self {
            KeyShare => bits(&[Update]),
            Share => bits(&[NoKeyUpdate, Update]),
            NoKeyUpdate => bits(&[Share, NoKeyUpdate, Update]),
            Update => bits(&[KeyShare, Share, NoKeyUpdate, Update]),
            Presence | Lead => bits(&[self]),
            Table(RowShare) => table(&[Exclusive]),
            Table(RowExclusive) => table(&[Whole, ShareRowExclusive, Exclusive]),
            Table(Whole) => table(&[RowExclusive, ShareRowExclusive, Exclusive]),
            Table(ShareRowExclusive) => table(&[RowExclusive, Whole, ShareRowExclusive, Exclusive]),
            Table(Exclusive) => {
                table(&[RowShare, RowExclusive, Whole, ShareRowExclusive, Exclusive])
            }
        }
    }
}

fn bits(modes: &[Mode]) -> u16 {
    modes.iter().fold(0, |bits, mode| bits | mode.bit())
}

fn opponents(of: u16) -> u16 {
    Mode::ALL.iter().filter(|it| of & it.bit() != 0).fold(0, |all, it| all | it.opponents())
}

impl Modes {
    pub fn held(mode: Mode) -> Self {
        Self { held: mode.bit(), passing: 0 }
    }

    pub fn passing(modes: &[Mode]) -> Self {
        Self { held: 0, passing: bits(modes) }
    }

    /// The same, for one that has read the row.
    pub fn as_held(self) -> Self {
        Self { held: self.held | self.passing, passing: 0 }
    }

    /// Those by which a waiter keeps out later ones. An insert does not queue behind one that waits to change the row.
    pub fn in_queue(self) -> Self {
        let presence = Mode::Presence.bit();
        let others = self.without(Self { held: presence, passing: presence });
        if others.is_empty() { self } else { others }
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub fn is_passing(self) -> bool {
        self.held & !Mode::Lead.bit() == 0
    }

    pub fn with(self, other: Self) -> Self {
        Self { held: self.held | other.held, passing: self.passing | other.passing }
    }

    pub fn without(self, other: Self) -> Self {
        Self { held: self.held & !other.held, passing: self.passing & !other.passing }
    }

    /// Those that nobody else can have at the same time.
    pub fn opponents(self) -> Self {
        Self { held: opponents(self.held | self.passing), passing: opponents(self.held) }
    }

    pub fn meet(self, other: Self) -> bool {
        self.without(other) != self
    }

    /// Whether these keep out all that `other` would.
    pub fn cover(self, other: Self) -> bool {
        other.opponents().without(self.opponents()).is_empty()
    }
}

impl LockName {
    /// `key` has the values of the table's key in its order, or only the first of them.
    pub fn row<'a>(table: TableId, key: impl IntoIterator<Item = &'a Value>) -> Self {
        Self::encoded(table, &key::encode(key))
    }

    /// The same for a key that [`key::encode`] has made.
    pub fn encoded(table: TableId, mut key: &[u8]) -> Self {
        let mut path = SmallVec::new();
        while let Some((value, rest)) = key::split_first(key) {
            let hash = xxh3_64(value);
            path.push(match path.is_empty() {
                true => u64::from(key::shard_hash_encoded(value)) << 32 | u64::from(hash as u32),
                false => hash,
            });
            key = rest;
        }
        Self { space: Space::Table(table), part: Part::Keys, path }
    }

    /// No advisory lock includes another, even if its key starts the other's.
    pub fn advisory(key: &[Value]) -> Self {
        Self::single(Space::Advisory, Part::Keys, xxh3_64(&key::encode(key)))
    }

    /// A table, on every shard.
    pub(crate) fn table(table: TableId) -> Self {
        Self { space: Space::Table(table), part: Part::Table, path: SmallVec::new() }
    }

    /// The same on the shard that has `hash`. Each `locker` has a name of its own, so that none has many holders.
    pub(crate) fn table_at(table: TableId, hash: u32, locker: u64) -> Self {
        Self::single(
            Space::Table(table),
            Part::Table,
            u64::from(hash) << 32 | u64::from(locker as u32),
        )
    }

    pub(crate) fn turn(table: TableId) -> Self {
        Self { part: Part::Turn, ..Self::lease(table) }
    }

    /// That on which a migration's lease of a table, or of a sequence, is waited for.
    pub fn lease(table: TableId) -> Self {
        Self::single(Space::Table(table), Part::Lease, xxh3_64(&table.0.to_be_bytes()))
    }

    fn single(space: Space, part: Part, hash: u64) -> Self {
        Self { space, part, path: [hash].into_iter().collect() }
    }

    /// The table that it names on every shard, as a strong lock does.
    pub(crate) fn whole_table(&self) -> Option<TableId> {
        self.as_table().filter(|_| self.path.is_empty())
    }

    /// The table that it names, on one shard or on all.
    pub(crate) fn as_table(&self) -> Option<TableId> {
        match (self.space, self.part) {
            (Space::Table(table), Part::Table) => Some(table),
            _ => None,
        }
    }

    pub(crate) fn is_turn(&self) -> bool {
        self.part == Part::Turn
    }

    pub(crate) fn is_lease(&self) -> bool {
        self.part == Part::Lease
    }

    /// Whether every write of its holder's has to prove that it is still held. A weak lock of a table matters
    /// only to a write that meets a strong one, and a lease is its own proof.
    pub(crate) fn needs_proof(&self) -> bool {
        self.part == Part::Keys || self.path.is_empty()
    }

    /// It includes every key of `space`, and sorts before all its names.
    pub(crate) fn whole(space: Space) -> Self {
        Self { space, part: Part::Keys, path: SmallVec::new() }
    }

    pub(crate) fn space(&self) -> Space {
        self.space
    }

    /// The hash that places it, or `None` if it is locked on every shard.
    pub fn shard_hash(&self) -> Option<u32> {
        self.path.first().map(|first| (first >> 32) as u32)
    }

    /// Those that it includes sort right after it.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        (self.space, self.part) == (other.space, other.part) && other.path.starts_with(&self.path)
    }

    /// The other names that include it.
    pub(crate) fn wider(&self) -> impl Iterator<Item = Self> {
        let cut = |length| Self { path: self.path[..length].into(), ..*self };
        (0..self.path.len()).map(cut)
    }
}

impl Lock {
    pub fn shares_a_row(&self) -> bool {
        let (shared, LockName { space, part, .. }) =
            (bits(&[Mode::KeyShare, Mode::Share]), &self.name);
        (self.modes.held | self.modes.passing) & !shared == 0
            && *space != Space::Advisory
            && *part == Part::Keys
    }
}

impl Want {
    pub(crate) fn held(&self) -> Lock {
        Lock { name: self.name.clone(), modes: Modes::held(self.mode) }
    }

    pub(crate) fn passing(&self) -> Lock {
        Lock { name: self.name.clone(), modes: Modes::passing(&[self.mode]) }
    }
}
