//! Settling the fate of writes whose callers gave up without learning it.
//!
//! No leader proposes such a write any more, since its cutoff has passed. But it may be in a log, even one whose
//! leader is cut off, and become visible at any later time.
//!
//! Invariant: once a later entry of each of its shards is in an epoch, the write is in that epoch or in none.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_epoch::{Cluster, Epoch, ShardId};

use super::fence::{RETRY, resolved};
use super::{Commit, Parts, Written};

/// For one attempt to get an entry logged.
const PATIENCE: Duration = Duration::from_secs(5);

/// A set of ids that is small enough for a token. Beyond 64 ids, it also has some that were never put in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Suspects(pub u64);

impl Suspects {
    /// Every id.
    pub const ALL: Suspects = Suspects(u64::MAX);

    /// At least these.
    pub fn of(ids: impl IntoIterator<Item = u32>) -> Suspects {
        Suspects(ids.into_iter().fold(0, |all, id| all | 1_u64.rotate_left(id)))
    }

    /// False only if it was not put in.
    pub fn may_have(self, id: u32) -> bool {
        self.0 & Suspects::of([id]).0 != 0
    }

    /// Those of the cluster's shards that it may have.
    pub fn shards(self, cluster: &Cluster) -> Vec<ShardId> {
        cluster.membership().shards().map(|it| it.id).filter(|id| self.may_have(id.0)).collect()
    }
}

/// An epoch that shows every write to `shards` that was given up by now, and that will ever show.
pub(super) async fn settle(parts: &Parts, shards: Suspects) -> Epoch {
    let cluster = &parts.fetcher.cluster;
    let flush = |shard| async move {
        loop {
            let (version, deadline) = (cluster.catalog_version(), Instant::now() + PATIENCE);
            let nothing =
                parts.writer.outboxes.submit(shard, version, (Vec::new(), None), deadline);
            if let Ok(Written { commit: Some(Commit::Logged { position, .. }), .. }) = nothing.await
            {
                return resolved(&parts.fetcher, shard, position).await;
            }
            sleep(RETRY).await;
        }
    };
    futures::future::join_all(shards.shards(cluster).into_iter().map(flush)).await;
    cluster.newest()
}
