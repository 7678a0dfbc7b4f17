//! The shards that a sequencer has not heard since it last started on disks that may be old.
//!
//! An epoch that it has lost may have decided a transaction, and told its client or some shard. Either
//! a participant has logged that outcome, and its leader then proves the loss, or every participant
//! still has its prepare. So the transaction is *held*, with its locks, until each has had a leader
//! whose whole log is in the cut. It then commits if all have prepared, however late that is.
//!
//! One that began under a mark which was drawn after the start is in no lost epoch, and is not held.
//! Otherwise every new write that names a missing shard would lock its rows on the others.
//!
//! Invariant: a held transaction is decided only by a refusal, and an abort of one is not forgotten.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterTime, ShardId, Transaction, TransactionId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// For each, the ledger's clock at the time. Whatever had an earlier deadline was decided.
    shards: BTreeMap<ShardId, ClusterTime>,
    /// The marks drawn meanwhile, each with the clock at the first such start after it, if any.
    marks: BTreeMap<u64, Option<ClusterTime>>,
    /// Those that wait only for shards whose doubt began again after their deadline, which is given.
    overdue: BTreeMap<TransactionId, ClusterTime>,
}

impl Doubt {
    pub fn add(&mut self, shard: ShardId, clock: ClusterTime) {
        self.shards.entry(shard).or_insert(clock);
        self.marks.values_mut().for_each(|since| _ = since.get_or_insert(clock));
    }

    pub fn note_mark(&mut self, mark: u64) {
        if !self.shards.is_empty() {
            self.marks.entry(mark).or_default();
        }
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
        if self.shards.is_empty() {
            *self = Doubt::default();
        }
    }

    /// For one that was held until a shard was removed. Having been held, it may have committed past
    /// its deadline, so it waits for its other shards however late their doubt began.
    pub fn goes_on_holding(&mut self, transaction: &Transaction) -> bool {
        self.overdue.remove(&transaction.id);
        let is_waiting = transaction.participants.iter().any(|it| self.shards.contains_key(it));
        if is_waiting && !self.holds(transaction) {
            self.overdue.insert(transaction.id, transaction.deadline);
        }
        is_waiting
    }

    /// For one that was held, and follows another that still is.
    pub fn hold(&mut self, transaction: &Transaction) {
        self.overdue.insert(transaction.id, transaction.deadline);
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.shards.keys().copied().collect()
    }

    pub fn since(&self) -> Option<ClusterTime> {
        self.shards.values().chain(self.overdue.values()).copied().min()
    }

    pub fn holds(&self, transaction: &Transaction) -> bool {
        let was_open = |since: &ClusterTime| *since <= transaction.deadline;
        let mark = self.marks.iter().find(|(mark, _)| transaction.id.began_under(**mark));
        transaction.participants.iter().filter_map(|shard| self.shards.get(shard)).any(was_open)
            && mark.is_none_or(|(_, since)| since.as_ref().is_some_and(was_open))
            || self.overdue.contains_key(&transaction.id)
    }
}
