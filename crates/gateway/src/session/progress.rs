//! How far a session has got, which is all that keeps it from going backwards.
//!
//! Invariant: whatever the client has been told is visible at `epoch`. Nothing is read until this
//! node holds that.

use tributary_epoch::{Cluster, Epoch, Token};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::settings::TOKEN;

#[derive(Default)]
pub struct Progress {
    epoch: Epoch,
    /// A token that has raised `epoch`, and that this node cannot yet vouch for.
    claim: Option<Token>,
}

impl Progress {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn raise(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    pub fn merge(&mut self, cluster: &Cluster, token: Token) {
        self.raise(token.epoch);
        if !cluster.vouches_for(token) {
            self.claim = Some(self.claim.map_or(token, |claim| claim.merge(token)));
        }
    }

    /// A claim keeps its history, or this node would pass a lost epoch off as its own.
    pub fn token(&self, cluster: &Cluster) -> Token {
        let mut token = self.claim.unwrap_or_else(|| cluster.issue(self.epoch));
        token.epoch = self.epoch;
        token
    }

    pub fn has_claim(&self) -> bool {
        self.claim.is_some()
    }

    pub fn is_reached(&self, cluster: &Cluster) -> bool {
        self.claim.is_none() && self.epoch <= cluster.newest()
    }

    /// Waits until this node has the epoch. Anyone can write a token, so one that is ahead may be for
    /// an epoch that the sequencer has not made. The session then falls back to the newest, which is
    /// past all that it can really have seen, and fails this once. It may be dropped at any point, and called again.
    pub async fn await_epoch(&mut self, cluster: &Cluster) -> SqlResult<()> {
        if let Some(claim) = self.claim {
            self.epoch = cluster.redeem(claim).await.unwrap_or(self.epoch);
            self.claim = None;
        }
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
}

pub fn explain_wait(error: SqlError) -> SqlError {
    error.with_detail(
        "This node has not caught up with what the session has already seen or written.",
    )
}
