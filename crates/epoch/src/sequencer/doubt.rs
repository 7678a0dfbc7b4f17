//! The shards that a sequencer has not heard since it last started on disks that may be old.
//!
//! An epoch that it has lost may have decided a transaction, and told its client or some shard. Either
//! a participant has logged that outcome, and its leader then proves the loss, or every participant
//! still has its prepare. So the transaction is *held*, with its locks, until each has had a leader
//! whose whole log is in the cut. It then commits if all have prepared, however late that is.
//!
//! Invariant: a held transaction is decided only by a refusal, and an abort of one is not forgotten.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterTime, ShardId, Transaction};

/// For each such shard, the ledger's clock at the time. Whatever had an earlier deadline was decided.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Doubt(BTreeMap<ShardId, ClusterTime>);

impl Doubt {
    pub fn add(&mut self, shard: ShardId, clock: ClusterTime) {
        self.0.entry(shard).or_insert(clock);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.0.keys().copied().collect()
    }

    pub fn since(&self) -> Option<ClusterTime> {
        self.0.values().copied().min()
    }

    pub fn holds(&self, transaction: &Transaction) -> bool {
        let mut since = transaction.participants.iter().filter_map(|shard| self.0.get(shard));
        since.any(|since| *since <= transaction.deadline)
    }
}
