//! A read that did not hit on this node: ask the key's owner, or fill it here.
//!
//! Ownership only saves memory. Any node can compute any key at any retained epoch, so two nodes
//! that disagree about who owns one, or an owner that does not answer, cost time and nothing else.

mod budget;
mod fill;
mod forward;
mod list;
mod owners;

use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use tokio::time::timeout;
use tributary_epoch::Epoch;
use tributary_value::SqlResult;

pub use self::budget::FillBudget;
pub use self::fill::{FillFlight, Fills};
pub use self::forward::Forwarding;
pub use self::list::parts;
pub use self::owners::start_of;
use crate::resident::Key;
use crate::{At, Request, Served, Views};

/// A read's answer, and whether a resident result gave it.
struct Answer {
    served: Served,
    was_resident: bool,
}

impl Views {
    /// Appends the result, wherever it has to come from. The caller bounds the wait.
    pub async fn read(&self, request: &Request<'_>, out: &mut BytesMut) -> SqlResult<Served> {
        let start = out.len();
        let answer = self.answer(request, out).await;
        let is_hit = answer.as_ref().is_ok_and(|answer| answer.was_resident);
        (if is_hit { &request.cache.hits } else { &request.cache.misses }).increment();
        answer.map(|answer| answer.served).inspect_err(|_| out.truncate(start))
    }

    async fn answer(&self, request: &Request<'_>, out: &mut BytesMut) -> SqlResult<Answer> {
        match (request.at, parts(request.cache, request.args)) {
            (At::Exactly(epoch), _) => self.read_once(request, epoch, out).await,
            (_, Some(parts)) => Box::pin(self.answer_parts(request, &parts, out)).await,
            (_, None) => self.answer_key(request, self.epoch_for(request), out).await,
        }
    }

    async fn answer_key(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let key = Key::new(request.cache, request.args);
        if self.0.residents.contains(&key) && self.is_done_soon(epoch).await {
            return self.read_here(request, &key, epoch, out).await;
        }
        let reads = self.0.policy.record(key.hash);
        match self.ask_owner(request, &key, epoch, reads, out).await {
            Some(answer) => answer,
            None => self.read_here(request, &key, epoch, out).await,
        }
    }

    /// Whether resident results show `epoch`, after a wait no longer than asking another node takes.
    /// Once one reader has waited in vain, no other does until the maintainer has moved on.
    async fn is_done_soon(&self, epoch: Epoch) -> bool {
        let (done, stuck_at) = (self.0.residents.done(), &self.0.stuck_at);
        if epoch <= done || stuck_at.load(Relaxed) == done.0 {
            return epoch <= done;
        }
        let patience = self.0.shards.health().patience();
        let is_done = Box::pin(timeout(patience, self.0.inbox.wait_done(epoch))).await.is_ok();
        if !is_done && self.0.cluster.newest() > done {
            stuck_at.store(done.0, Relaxed);
        }
        is_done
    }

    /// The earliest epoch at which a request may be answered.
    pub(crate) fn epoch_for(&self, request: &Request) -> Epoch {
        match request.at {
            At::Exactly(epoch) => epoch,
            At::Latest(epoch) | At::Earliest(epoch) => {
                epoch.max(self.0.cluster.settled()).max(request.cache.published)
            }
        }
    }

    /// The earliest epoch of an answer that was, or will be, computed for another request.
    fn freshness_for(&self, request: &Request, floor: Epoch) -> Epoch {
        if let At::Latest(_) = request.at { floor.max(self.0.residents.done()) } else { floor }
    }
}
