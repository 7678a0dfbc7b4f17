//! Which open transactions [follow](crate::Choice::After) which.
//!
//! The writers of a hot row each prepare on top of the last, so one epoch commits a whole *line* of them. Two that write
//! other rows of the same keys may follow each other, on different shards. Those commit together.
//!
//! Invariant: a transaction is listed as followed only until it is decided, and its abort dooms its followers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::TransactionId;

/// Pairs of a transaction and one that follows it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lines(BTreeSet<(TransactionId, TransactionId)>);

impl Lines {
    pub fn add(&mut self, earlier: TransactionId, follower: TransactionId) {
        self.0.insert((earlier, follower));
    }

    /// All that follow one which `is_meant`, directly or not.
    pub fn behind(&self, is_meant: impl Fn(TransactionId) -> bool) -> BTreeSet<TransactionId> {
        let first = self.0.iter().filter(|(earlier, _)| is_meant(*earlier));
        let (mut next, mut found) = (Vec::from_iter(first.map(|it| it.1)), BTreeSet::new());
        while let Some(id) = next.pop() {
            if found.insert(id) {
                let all = (id, TransactionId(0))..=(id, TransactionId(u128::MAX));
                next.extend(self.0.range(all).map(|it| it.1));
            }
        }
        found
    }

    /// Keeps the pairs of which both are undecided.
    pub fn retain(&mut self, is_undecided: impl Fn(TransactionId) -> bool) {
        self.0.retain(|(earlier, follower)| is_undecided(*earlier) && is_undecided(*follower));
    }
}
