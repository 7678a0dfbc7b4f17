//! How far a session has got, which is all that keeps it from going backwards.
//!
//! Invariant: whatever the client has been told is visible at `epoch`. Nothing is read until this
//! node holds that.

use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::{Instant, sleep_until};
use tributary_epoch::{Cluster, Epoch, Token, TokenError};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::clock::Delay;
use super::settings::TOKEN;

/// Further ones are merged into one.
const MOST_CLAIMS: usize = 64;

#[derive(Default)]
pub struct Progress {
    epoch: Epoch,
    /// The tokens that have raised `epoch`, and that this node cannot yet vouch for.
    claims: Vec<Token>,
    /// When this node's clock reaches the time of those tokens, unless that has been waited for.
    due: Option<Instant>,
    /// Of the other nodes, on times that are far ahead of it.
    verdicts: Vec<oneshot::Receiver<()>>,
}

impl Progress {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn raise(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    pub fn put_off(&mut self, delay: Delay) {
        match delay {
            Delay::For(lead) => self.due = self.due.max(Some(Instant::now() + lead)),
            Delay::Until(verdict) => {
                self.verdicts.retain_mut(|it| it.try_recv() == Err(TryRecvError::Empty));
                self.verdicts.push(verdict);
            }
        }
    }

    pub fn is_put_off(&self) -> bool {
        self.due.is_some()
    }

    pub fn merge(&mut self, cluster: &Cluster, token: Token) {
        self.raise(token.epoch);
        if !cluster.vouches_for(token) {
            let is_full = self.claims.len() == MOST_CLAIMS;
            let last = self.claims.pop_if(|_| is_full);
            self.claims.push(last.map_or(token, |last| last.merge(token)));
        }
    }

    /// A claim keeps its history, or this node would pass a lost epoch off as its own.
    pub fn token(&self, cluster: &Cluster) -> Token {
        let own = cluster.issue(self.epoch);
        match self.claims.iter().copied().reduce(Token::merge) {
            Some(claim) if claim.epoch == own.epoch => claim,
            Some(claim) => claim.merge(own),
            None => own,
        }
    }

    pub fn has_claim(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn is_reached(&self, cluster: &Cluster) -> bool {
        self.claims.is_empty()
            && self.due.is_none()
            && self.verdicts.is_empty()
            && self.epoch <= cluster.newest()
    }

    /// Waits until this node has the epoch. Anyone can write a token, so one that is ahead may be for
    /// an epoch that the sequencer has not made. The session then falls back to the newest, which is
    /// past all that it can really have seen, and fails this once. It may be dropped at any point, and called again.
    pub async fn await_epoch(&mut self, cluster: &Cluster) -> SqlResult<()> {
        while let Some(&claim) = self.claims.last() {
            let redeemed = cluster.redeem(claim).await;
            self.claims.pop();
            self.epoch = redeemed.unwrap_or(Some(cluster.newest())).unwrap_or(self.epoch);
            redeemed.map_err(refuse)?;
        }
        while let Some(verdict) = self.verdicts.last_mut() {
            _ = verdict.await;
            self.verdicts.pop();
        }
        if let Some(due) = self.due {
            sleep_until(due).await;
            self.due = None;
        }
        tokio::select! {
            biased;
            () = cluster.wait_epoch(self.epoch) => Ok(()),
            Ok(newest) = cluster.confirmed() => {
                if newest >= self.epoch {
                    return Ok(());
                }
                self.epoch = newest;
                Err(refuse(TokenError::OtherHistory))
            }
        }
    }
}

pub fn explain_wait(error: SqlError) -> SqlError {
    error.with_detail(
        "This node has not caught up with what the session has already seen or written.",
    )
}

fn refuse(why: TokenError) -> SqlError {
    let message = format!("invalid value for parameter \"{TOKEN}\": {why}");
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
