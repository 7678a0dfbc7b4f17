//! The tokens by which a client carries what it has seen to another connection.
//!
//! Invariant: one that names its history is honoured only if this cluster's has all that it showed.

use std::sync::atomic::Ordering::Acquire;

use super::Cluster;
use crate::{Epoch, Token, TokenError, token};

impl Cluster {
    /// A bare epoch as a token, which is all that earlier versions gave out.
    pub fn token(&self, epoch: Epoch) -> String {
        self.print_token(Token { epoch, history: None })
    }

    /// The epoch of a token that any node of this cluster made.
    pub fn parse_token(&self, text: &str) -> Result<Epoch, TokenError> {
        Ok(self.read_token(text)?.epoch)
    }

    /// For a session that has seen an epoch on this node.
    pub fn issue(&self, epoch: Epoch) -> Token {
        let mark = self.node().timeline.read().state().lineage.mark_at(epoch);
        Token { epoch, history: mark.filter(|_| epoch <= self.newest()).map(|it| it as u32) }
    }

    /// As text that a client can carry to another connection.
    pub fn print_token(&self, token: Token) -> String {
        token::encode(self.id(), token)
    }

    /// The reverse, for one that any node of this cluster printed.
    pub fn read_token(&self, text: &str) -> Result<Token, TokenError> {
        token::decode(self.id(), text)
    }

    /// Whether the token's epoch is sure to be the one that has that number here, now or later.
    pub fn vouches_for(&self, Token { epoch, history }: Token) -> bool {
        match history {
            _ if self.precedes_loss(epoch) => false,
            None => epoch == Epoch(0) || !self.0.is_doubtful.load(Acquire),
            Some(_) if epoch > self.newest() => false,
            Some(token::MIXED) => false,
            Some(mark) => self.node().timeline.read().state().lineage.includes(epoch, mark),
        }
    }

    /// Whether a shard may have gone on without writes that this epoch showed.
    fn precedes_loss(&self, epoch: Epoch) -> bool {
        let noted = self.schema().catalog.losses.values().map(|it| Epoch(it.since)).max();
        epoch > Epoch(0) && Some(epoch) < self.0.loss_accepted_at.or(noted)
    }

    /// Waits until it is known which epoch has all that a token covers. `None` if its own does.
    ///
    /// A sequencer that has lost epochs uses their numbers again, and what they covered is hidden until
    /// it has heard every shard. So a token of a lost epoch waits for that, and is then refused, unless a
    /// rebuild has made up for that epoch. A bare one cannot be told from a new one, and waits only while some
    /// write is known to be hidden.
    pub async fn redeem(&self, token: Token) -> Result<Option<Epoch>, TokenError> {
        if self.precedes_loss(token.epoch) {
            return Err(TokenError::OtherHistory);
        }
        if token.history.is_none() {
            if !self.vouches_for(token) {
                self.outlast(|it| it.holds_writes).await;
            }
            return Ok(None);
        }
        tokio::select! {
            biased;
            () = self.wait_epoch(token.epoch) => {}
            Ok(_) = self.confirmed() => {}
        }
        if self.vouches_for(token) {
            return Ok(None);
        }
        let newest = self.outlast(|it| it.is_doubtful).await;
        let is_good = token.history == Some(token::MIXED) || self.vouches_for(token);
        is_good.then_some(Some(newest)).ok_or(TokenError::OtherHistory)
    }
}
