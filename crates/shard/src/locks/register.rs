//! What a shard's log says of its tenancies, and the leader's rounds of bringing that up to date.
//!
//! A round is one command, with whatever has changed. One that changes nothing still proves that
//! this replica led after the round was asked for, which is what renews a lease.
//!
//! Invariant: once a round is done, the log has every change that was noted for it or an earlier one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tributary_epoch::{ClusterTime, NodeId};

use super::name::Space;

/// Counts on from a number that each leader draws at random. A shard's child inherits its tenancies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenancyId(pub u64);

/// A tenancy, as the log has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub node: NodeId,
    /// Where it may hold locks.
    pub spaces: BTreeSet<Space>,
    /// The waits whose rows may have been deleted and inserted again: each one's locker, and when it began.
    pub supplanted: BTreeMap<u64, ClusterTime>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Round(u64);

#[derive(Default)]
pub(super) struct Rounds {
    wanted: Round,
    started: Round,
    done: Round,
    changed: BTreeSet<TenancyId>,
    /// What the round under way logs. One that has failed stays here until it is [retried](Self::retry).
    logging: Option<BTreeSet<TenancyId>>,
    has_failed: bool,
}

impl Rounds {
    /// Asks for a round that has yet to start.
    pub fn next(&mut self) -> Round {
        self.wanted = Round(self.started.0 + 1);
        self.wanted
    }

    /// Asks for one that logs the state of `tenancy`.
    pub fn note(&mut self, tenancy: TenancyId) -> Round {
        self.changed.insert(tenancy);
        self.next()
    }

    pub fn is_done(&self, round: Round) -> bool {
        round <= self.done
    }

    /// The tenancies to log now, if a round is due.
    pub fn start(&mut self) -> Option<&BTreeSet<TenancyId>> {
        if self.logging.is_some() || self.is_done(self.wanted) {
            return None;
        }
        self.started.0 += 1;
        Some(self.logging.insert(std::mem::take(&mut self.changed)))
    }

    pub fn finish(&mut self, is_logged: bool) {
        match is_logged {
            true => (self.done, self.logging) = (self.started, None),
            false => self.has_failed = true,
        }
    }

    pub fn retry(&mut self) {
        if std::mem::take(&mut self.has_failed) {
            self.changed.extend(self.logging.take().into_iter().flatten());
        }
    }
}
