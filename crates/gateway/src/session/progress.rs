//! How far a session has got, which is all that keeps it from going backwards.
//!
//! Invariant: whatever the client has been told is visible at `epoch`, or at the epoch that covers
//! one of `unconfirmed`. Nothing is read until this node holds those.

use tributary_epoch::{Cluster, Epoch};
use tributary_shard::{Commit, Shards};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::settings::TOKEN;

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
    pub async fn reach(&mut self, cluster: &Cluster, shards: &Shards) -> SqlResult<()> {
        while let Some(commit) = self.unconfirmed.last() {
            let epoch = shards.visible(*commit).await;
            self.raise(epoch);
            self.unconfirmed.pop();
        }
        self.await_epoch(cluster).await?;
        cluster.confirm_floor().await;
        Ok(())
    }

    /// Waits until this node has the epoch. Anyone can write a token, so one that is ahead may be for
    /// an epoch that the sequencer has not made. The session then falls back to the newest, which is
    /// past all that it can really have seen, and fails this once.
    pub async fn await_epoch(&mut self, cluster: &Cluster) -> SqlResult<()> {
        tokio::select! {
            biased;
            () = cluster.wait_epoch(self.epoch) => Ok(()),
            Ok(newest) = cluster.confirmed() => {
                if newest >= self.epoch {
                    return Ok(());
                }
                self.epoch = newest;
                let message = format!("invalid value for parameter \"{TOKEN}\": the cluster has not made it");
                Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
            }
        }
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
