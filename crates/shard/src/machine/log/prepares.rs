//! The prepares that a moment or a span names.
//!
//! A large write has thousands, and every lookup names them all until their outcomes are stored. Their records may be
//! more than fits in memory. So a replica keeps an [`Outline`] of each, and fetches only the records that matter to a
//! read. It also remembers the last few such sets.
//!
//! Invariant: a set that is remembered is that of the same positions in the same log.

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::RwLock;
use tributary_epoch::Position;

use super::shelf::LogId;
use super::{Listed, Logged, Name};
use crate::machine::layout::space_of;

/// Fewer are as quickly found again.
const WORTH_REMEMBERING: usize = 8;
/// Readers are at a few epochs, and roll over a few spans.
const MOST_REMEMBERED: usize = 8;

/// What a round changes, roughly.
pub struct Outline {
    pub(super) listed: Listed,
    hashes: RangeInclusive<u32>,
    /// Its tables and sources.
    spaces: Vec<u32>,
    /// For each source, the least and the greatest name of a key.
    names: Vec<RangeInclusive<Name>>,
}

/// One prepare. `Shared::record_of` gives its record.
#[derive(Clone)]
pub enum Member {
    Whole(Arc<Logged>),
    Round(Arc<Outline>),
}

#[derive(Clone, Default)]
pub struct Prepares(Option<Arc<Set>>);

struct Set {
    members: Vec<Member>,
    /// For each, the least and the greatest shard hash that it writes to.
    hashes: Vec<RangeInclusive<u32>>,
    unusual: Vec<Arc<Logged>>,
}

/// Whether it empties a table, or does not tell all its changes.
fn is_unusual(record: &Logged) -> bool {
    !record.untold.is_empty()
        || record.prepared.iter().any(|it| !it.wiped.is_empty() || !it.lapsed.is_empty())
}

impl Outline {
    /// If the record, which is stored in so many bytes, is an ordinary round's.
    pub fn of(record: &Logged, bytes: usize) -> Option<Self> {
        let prepared = record.prepared.as_ref();
        let prepared = prepared.filter(|it| it.transaction.id.is_round() && !is_unusual(record))?;
        let names = record.prepared_changes()?.extents();
        let tables = prepared.rows.iter().map(|(key, _)| space_of(key));
        let mut spaces = Vec::from_iter(tables.chain(names.iter().map(|it| it.start().0.0)));
        spaces.dedup();
        spaces.shrink_to_fit();
        let listed = Listed { position: record.position, bytes };
        Some(Self { listed, hashes: prepared.locks.extent(), spaces, names })
    }
}

impl Member {
    /// Whether it may change this table or source.
    pub fn may_change(&self, space: u32) -> bool {
        !matches!(self, Member::Round(outline) if !outline.spaces.contains(&space))
    }

    /// Whether it may change a key with one of these names, which are in order and do not overlap.
    pub fn may_name(&self, wanted: &[RangeInclusive<Name>]) -> bool {
        let meets = |own: &RangeInclusive<Name>| {
            let next = wanted.get(wanted.partition_point(|it| it.end() < own.start()));
            next.is_some_and(|it| it.start() <= own.end())
        };
        !matches!(self, Member::Round(outline) if !outline.names.iter().any(meets))
    }

    /// How much of the store it takes to open it, at most.
    pub fn bytes_to_open(&self) -> usize {
        if let Member::Round(outline) = self { outline.listed.bytes } else { 0 }
    }
}

impl Prepares {
    pub fn new(members: Vec<Member>) -> Self {
        let hashes = |member: &Member| match member {
            Member::Whole(it) => it.prepared.as_ref().map_or(0..=u32::MAX, |it| it.locks.extent()),
            Member::Round(outline) => outline.hashes.clone(),
        };
        let unusual = |member: &Member| match member {
            Member::Whole(record) if is_unusual(record) => Some(record.clone()),
            _ => None,
        };
        Self((!members.is_empty()).then(|| {
            let unusual = members.iter().filter_map(unusual).collect();
            Arc::new(Set { hashes: members.iter().map(hashes).collect(), unusual, members })
        }))
    }

    pub fn all(&self) -> impl Iterator<Item = &Member> {
        self.0.iter().flat_map(|set| &set.members)
    }

    /// The same, each with the least and the greatest shard hash that it writes to.
    pub fn with_hashes(&self) -> impl Iterator<Item = (&Member, &RangeInclusive<u32>)> {
        self.0.iter().flat_map(|set| set.members.iter().zip(&set.hashes))
    }

    /// Those that empty a table, or do not tell all their changes.
    pub fn unusual(&self) -> impl Iterator<Item = &Arc<Logged>> {
        self.0.iter().flat_map(|set| &set.unusual)
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.all().map(|member| match member {
            Member::Whole(record) => record.position,
            Member::Round(outline) => outline.listed.position,
        })
    }
}

/// The oldest first.
#[derive(Default)]
pub(super) struct Remembered(RwLock<Vec<(LogId, Vec<Position>, Prepares)>>);

impl Remembered {
    pub fn get_or<E>(
        &self,
        log: impl FnOnce() -> LogId,
        positions: &[Position],
        find: impl FnOnce() -> Result<Prepares, E>,
    ) -> Result<Prepares, E> {
        if positions.len() < WORTH_REMEMBERING {
            return find();
        }
        let log = log();
        if let Some((.., known)) = self.0.read().iter().rfind(|it| it.0 == log && it.1 == positions)
        {
            return Ok(known.clone());
        }
        let (found, mut sets) = (find()?, self.0.write());
        let oldest = (sets.len() == MOST_REMEMBERED).then(|| sets.remove(0));
        sets.push((log, positions.to_vec(), found.clone()));
        drop(sets);
        drop(oldest);
        Ok(found)
    }

    pub fn take(&self) -> Vec<Prepares> {
        std::mem::take(&mut *self.0.write()).into_iter().map(|(.., it)| it).collect()
    }
}
