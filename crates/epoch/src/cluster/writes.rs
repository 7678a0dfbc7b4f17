//! What a write needs of the cluster: the sequencer's clock, a transaction, and a shard's line to the sequencer.

use std::time::Duration;

use super::Cluster;
use crate::{ClusterTime, Pending, Reporter, ShardId};

impl Cluster {
    /// This node's estimate of the sequencer's clock.
    pub fn now(&self) -> ClusterTime {
        self.node().clock()
    }

    /// The earliest that it can be on that clock, which runs on while this node is paused, cut off, or hears
    /// the sequencer late. It comes after its term, since the next leader's clock may start behind it.
    pub fn steady_now(&self) -> (u64, ClusterTime) {
        self.node().steady_clock()
    }

    /// The latest that it can be on the clock of a term, however long this node has heard the sequencer
    /// late. `None` unless the leader of that term has lately told it the time.
    pub fn latest_in(&self, term: u64) -> Option<ClusterTime> {
        let (ceiling, (heard, steady)) = (self.ceiling().read(term)?, self.steady_now());
        Some(if heard == term { ceiling.max(steady) } else { ceiling })
    }

    /// Starts a transaction that aborts unless it commits within `timeout`. Nothing is sent.
    pub fn begin(&self, participants: Vec<ShardId>, timeout: Duration) -> Pending {
        self.begin_in_rounds(participants, 1, timeout)
    }

    /// The same for a write of so many [rounds](crate::TransactionId).
    pub fn begin_in_rounds(
        &self,
        participants: Vec<ShardId>,
        rounds: usize,
        timeout: Duration,
    ) -> Pending {
        Pending::new(self.0.node.clone(), participants, timeout, false, rounds)
    }

    /// The same for one that will be given a [`stake`](Self::stake).
    pub fn begin_staked(&self, participants: Vec<ShardId>, timeout: Duration) -> Pending {
        Pending::new(self.0.node.clone(), participants, timeout, true, 1)
    }

    /// For a shard's leader, for as long as it leads in one term.
    pub fn reporter(&self, shard: ShardId, term: u64) -> Reporter {
        Reporter::new(self.0.node.clone(), shard, term)
    }
}
