//! When the follower last applied several commits as one.
//!
//! Invariant: it errs only towards later. What an earlier follower did counts as done when this one began.

use std::collections::BTreeMap;

use tokio::time::Instant;

use super::stream::Transaction;
use crate::messages::Merges;

pub struct MergeLog {
    began: Instant,
    tables: BTreeMap<u32, Instant>,
}

impl MergeLog {
    pub fn new(began: Instant) -> MergeLog {
        MergeLog { began, tables: BTreeMap::new() }
    }

    /// For a batch that has been applied.
    pub fn note<'t>(&mut self, batch: impl Iterator<Item = &'t Transaction>, now: Instant) {
        let commits = Vec::from_iter(batch.filter(|it| !it.changes.is_empty()));
        for commit in commits.iter().filter(|_| commits.len() > 1) {
            self.tables.extend(commit.changes.iter().map(|it| (it.layout.table, now)));
        }
    }

    pub fn as_of(&self, now: Instant) -> Merges {
        let tables = self.tables.iter().map(|(oid, time)| (*oid, now - *time)).collect();
        Merges { tables, others: now - self.began }
    }
}
