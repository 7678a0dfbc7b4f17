//! The records of the prepares that a moment or a span names.
//!
//! A large write has hundreds, and every lookup names them all until their outcomes are stored. So a replica
//! remembers the last few such sets, and each can say quickly which of its prepares matter to one key.
//!
//! Invariant: a set that is remembered is that of the same positions in the same log.

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::RwLock;
use tributary_epoch::Position;

use super::Logged;
use super::shelf::LogId;
use crate::Locks;

/// Fewer are as quickly found again.
const WORTH_REMEMBERING: usize = 8;
/// Readers are at a few epochs, and roll over a few spans.
const MOST_REMEMBERED: usize = 8;

#[derive(Clone, Default)]
pub struct Prepares(Option<Arc<Set>>);

struct Set {
    records: Vec<Arc<Logged>>,
    /// For each, the least and the greatest shard hash that it writes to.
    hashes: Vec<RangeInclusive<u32>>,
    /// Those that empty a table, or do not tell all their changes.
    unusual: Vec<Arc<Logged>>,
}

impl Prepares {
    pub fn new(records: Vec<Arc<Logged>>) -> Self {
        let hashes = |record: &Arc<Logged>| match record.prepared.as_ref().map(|it| &it.locks) {
            Some(Locks::Hashes(own) | Locks::Sharing(own, _)) => {
                *own.first().unwrap_or(&u32::MAX)..=*own.last().unwrap_or(&0)
            }
            Some(Locks::All) | None => 0..=u32::MAX,
        };
        let is_unusual = |record: &&Arc<Logged>| {
            !record.untold.is_empty()
                || record.prepared.iter().any(|it| !it.wiped.is_empty() || !it.lapsed.is_empty())
        };
        Self((!records.is_empty()).then(|| {
            let unusual = records.iter().filter(is_unusual).cloned().collect();
            Arc::new(Set { hashes: records.iter().map(hashes).collect(), unusual, records })
        }))
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Logged>> {
        self.0.iter().flat_map(|set| &set.records)
    }

    /// At least those that write to this shard hash, if there is one.
    pub fn at(&self, hash: Option<u32>) -> impl Iterator<Item = &Arc<Logged>> {
        let all = self.0.iter().flat_map(|set| set.records.iter().zip(&set.hashes));
        all.filter(move |(_, hashes)| hash.is_none_or(|it| hashes.contains(&it))).map(|(it, _)| it)
    }

    /// Those that empty a table, or do not tell all their changes.
    pub fn unusual(&self) -> impl Iterator<Item = &Arc<Logged>> {
        self.0.iter().flat_map(|set| &set.unusual)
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
