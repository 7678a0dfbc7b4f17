//! How far a session has got, which is all that keeps it from going backwards.
//!
//! Invariant: whatever the client has been told is visible at `epoch`, or at the epoch that covers
//! one of `unconfirmed`. Nothing is read until this node holds those.

use tributary_epoch::{Cluster, Epoch};
use tributary_query::Outcome;
use tributary_shard::Commit;
use tributary_value::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::Shared;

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
    pub async fn reach(&mut self, shared: &Shared) {
        while let Some(commit) = self.unconfirmed.last() {
            let epoch = shared.shards.visible(*commit).await;
            self.raise(epoch);
            self.unconfirmed.pop();
        }
        shared.cluster.wait_epoch(self.epoch).await;
        shared.cluster.confirm_floor().await;
    }

    /// The epoch for a read that no cache serves. The session rises to it.
    pub fn read_epoch(&mut self, cluster: &Cluster) -> Epoch {
        self.raise(cluster.settled());
        self.epoch
    }

    fn owe(&mut self, commit: Commit) {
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

impl Session {
    /// Releases the result of a write once all that it reveals is settled, be it an error.
    pub(super) async fn acknowledge<T>(&mut self, outcome: Outcome<T>) -> SqlResult<T> {
        let Outcome { result, epoch, commit } = outcome;
        let reveals_nothing = |error: &SqlError| {
            commit.is_none() && matches!(error.state, SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN)
        };
        if result.as_ref().is_err_and(reveals_nothing) {
            return result;
        }
        if !self.locals.settings.waits_until_visible() {
            self.progress.raise(epoch);
            commit.into_iter().for_each(|commit| self.progress.owe(commit));
            return result;
        }
        let shared = &self.shared;
        let settled = async {
            let epoch = match commit {
                Some(commit) => epoch.max(shared.shards.visible(commit).await),
                None => epoch,
            };
            shared.cluster.wait_settled(epoch).await;
            epoch
        };
        match (self.interrupts.time_limit(self.locals.deadline, settled).await, result) {
            (Some(epoch), result) => {
                self.progress.raise(epoch);
                result
            }
            (None, Err(error)) if error.state == SqlState::OUTCOME_UNKNOWN => Err(error),
            (None, Err(_)) => Err(SqlError::refused("the write had no effect, and timed out")),
            (None, Ok(_)) => Err(SqlError::new(
                SqlState::OUTCOME_UNKNOWN,
                "the write did not become visible in time: it is applied once or not at all",
            )),
        }
    }
}
