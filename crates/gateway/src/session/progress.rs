//! How far a session has got, which is all that keeps it from going backwards.
//!
//! Invariant: whatever the client has been told is visible at `epoch`, or at the epoch that covers
//! one of `unconfirmed`. Nothing is read until this node holds those.

use tributary_epoch::{Cluster, Epoch};
use tributary_shard::{Commit, Shards};
use tributary_value::SqlError;

#[derive(Default)]
pub struct Progress {
    epoch: Epoch,
    /// Acknowledged under `synchronous_commit = local`. At most one for each shard.
    unconfirmed: Vec<Commit>,
}

impl Progress {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn raise(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    pub fn has_unconfirmed(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn is_reached(&self, cluster: &Cluster) -> bool {
        self.unconfirmed.is_empty() && self.epoch <= cluster.newest() && !cluster.is_trailing()
    }

    /// May be dropped at any point, and called again.
    pub async fn reach(&mut self, cluster: &Cluster, shards: &Shards) {
        while let Some(commit) = self.unconfirmed.last() {
            let epoch = shards.visible(*commit).await;
            self.raise(epoch);
            self.unconfirmed.pop();
        }
        cluster.wait_epoch(self.epoch).await;
        cluster.confirm_floor().await;
    }

    /// Notes a commit that the client has been told of before it is visible.
    pub fn owe(&mut self, commit: Commit) {
        if !self.unconfirmed.iter().any(|earlier| earlier.covers(&commit)) {
            self.unconfirmed.retain(|earlier| !commit.covers(earlier));
            self.unconfirmed.push(commit);
        }
    }
}

pub fn explain_wait(error: SqlError) -> SqlError {
    error.with_detail(
        "This node has not caught up with what the session has already seen or written.",
    )
}
