//! A read that did not hit on this node: ask the key's owner, or fill it here.
//!
//! Ownership only saves memory. Any node can compute any key at any retained epoch, so two nodes
//! that disagree about who owns one, or an owner that does not answer, cost time and nothing else.
//!
//! Invariant: no read is refused before the [other nodes](elsewhere) have been asked whether they have the key, unless this one is cut off.

mod at_hand;
mod budget;
mod direct;
mod elsewhere;
mod fill;
mod filler;
mod forward;
mod list;
mod owners;
mod refill;
mod tend;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use tributary_epoch::Epoch;
use tributary_value::{Cause, SqlError, SqlResult, SqlState};

pub use self::direct::Read;
use self::direct::{Direct, Has};
use self::elsewhere::Elsewhere;
pub use self::fill::{Evaluator, Order};
use self::filler::{Filler, Standing};
use self::forward::{Forwarder, Owner, Unheard};
pub use self::list::List;
pub use self::refill::Refiller;
use crate::cache::Caches;
use crate::cache::published::Published;
use crate::cache::tally::Answer;
use crate::config::Config;
use crate::keep::Keeping;
use crate::keep::allowance::Allowance;
use crate::key::Key;
use crate::request::Request;

/// Decides where a read that missed is answered.
pub struct Misses {
    keeping: Arc<Keeping>,
    direct: Arc<Direct>,
    filler: Arc<Filler>,
    forwarder: Forwarder,
    elsewhere: Elsewhere,
}

impl Misses {
    /// Also starts answering other nodes' misses.
    pub fn start(keeping: Arc<Keeping>, caches: Arc<Caches>, config: &Config) -> Self {
        let filler = Arc::new(Filler::new(keeping.clone(), config.budget));
        let forwarder = Forwarder::start(keeping.clone(), filler.clone());
        let (direct, elsewhere) =
            (Direct::new(keeping.clone(), filler.clone()), Elsewhere::start(keeping.clone()));
        let (direct, host) = (Arc::new(direct), &keeping.host);
        let spare_time = Allowance::new(config.thresholds.spare_burst, host.threads());
        host.spawn(tend::tend(direct.clone(), caches.clone(), spare_time));
        Owner { keeping: keeping.clone(), caches, direct: direct.clone(), filler: filler.clone() }
            .start();
        Self { keeping, direct, filler, forwarder, elsewhere }
    }

    pub fn refiller(&self, budget: usize) -> Refiller {
        Refiller::new(self.keeping.clone(), self.filler.clone(), budget)
    }

    /// Answers without waiting, if that is cheap. A list's parts are keys of their own, so a list is not,
    /// unless there is no time for those.
    #[inline]
    pub fn read_at_once(&self, read: Read, out: &mut BytesMut) -> Option<Answer> {
        let Request { cache, args, .. } = *read.request;
        let is_list = || cache.definition.plan.list.is_some() && !self.takes_lists_whole(cache);
        let is_in_parts = || is_list() && List::of(cache, args).is_some();
        match self.direct.read_kept(read, out) {
            Ok(answer) => Some(answer),
            Err(Has::Nothing) if is_in_parts() => None,
            Err(has) => self.direct.read(read, has, out),
        }
    }

    fn takes_lists_whole(&self, cache: &Published) -> bool {
        self.keeping.is_busy() && !cache.fill_cost.has_costly_parts()
    }

    pub async fn read(&self, request: &Request<'_>, out: &mut BytesMut) -> SqlResult<Answer> {
        let start = out.len();
        self.answer(request, out).await.inspect_err(|_| out.truncate(start))
    }

    async fn answer(&self, request: &Request<'_>, out: &mut BytesMut) -> SqlResult<Answer> {
        let start = out.len();
        let Some(list) = List::of(request.cache, request.args) else {
            return self.answer_key(request, request.earliest(&self.keeping.cluster), out).await;
        };
        let answer = match Box::pin(list.answer(self, request, out)).await {
            Err(error) if is_overload(&error) => {
                out.truncate(start);
                Box::pin(list.clone().answer_if_resident(self, request, out)).await.ok_or(error)?
            }
            answer => answer,
        };
        match answer {
            Err(error) if self.lacks_shard(&error) => {
                out.truncate(start);
                Box::pin(list.answer_from_holders(self, request, out)).await
            }
            answer => answer,
        }
    }

    async fn answer_key(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let answer = match self.fill_somehow(request, epoch, out).await {
            Err(error) if is_overload(&error) => {
                Box::pin(self.answer_if_resident(request, epoch, out)).await.ok_or(error)?
            }
            answer => answer,
        };
        match answer {
            Err(error) if self.lacks_shard(&error) => {
                Box::pin(self.ask_holders(request, epoch, out)).await.ok_or(error)
            }
            answer => answer,
        }
    }

    /// Whether a fill could not read its sources, though other nodes may be within reach.
    fn lacks_shard(&self, error: &SqlError) -> bool {
        error.state == SqlState::REFUSED && !is_overload(error) && !self.keeping.cluster.is_adrift()
    }

    /// A key's owner is usually lost with its shard, and a copy may be on any node.
    async fn ask_holders(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<Answer> {
        let key = Key::new(request.cache, request.args);
        let mut holders = self.elsewhere.holders(&key);
        loop {
            let holder = holders.recv().await?;
            let answer = self.forwarder.ask_holder(&holder, (request, &key), epoch, out).await;
            if answer.is_some() {
                return answer;
            }
        }
    }

    /// A key that any node has is owed an answer, however little time there is for misses.
    async fn answer_if_resident(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<SqlResult<Answer>> {
        let key = Key::new(request.cache, request.args);
        if !self.is_resident(&key).await {
            return None;
        }
        Some(self.filler.read_here(request, &key, epoch, &Standing::new(true), out).await)
    }

    /// On any node. It may be let in here while the others are asked.
    async fn is_resident(&self, key: &Key) -> bool {
        let Keeping { residents, pages, .. } = &*self.keeping;
        let is_here = || residents.contains(key) || pages.has_hash(key.hash);
        is_here() || self.elsewhere.has(key).await || is_here()
    }

    /// The short way if that will do, and otherwise the general one.
    async fn fill_somehow(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let key = &Key::new(request.cache, request.args);
        if self.direct.is_worth_waiting(request.cache, key)
            && let Some(it) = self.direct.read_patiently(Read { request, key, epoch }, out).await?
        {
            return Ok(it);
        }
        Box::pin(self.ask_owner_or_fill(request, key.clone(), epoch, out)).await
    }

    async fn ask_owner_or_fill(
        &self,
        request: &Request<'_>,
        key: Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let standing = Standing::default();
        let mut asked = Ok(None);
        if !(self.keeping.residents.contains(&key) && self.filler.is_done_soon(epoch).await) {
            let reads = self.keeping.policy.record(key.hash);
            asked = self.forwarder.ask_owner(request, &key, epoch, reads, out).await;
        }
        let response = match asked {
            Ok(response) => response,
            Err(Unheard) => match self.filler.read_here(request, &key, epoch, &standing, out).await
            {
                Err(error) if is_overload(&error) => {
                    let insisting = self.forwarder.insist(request, &key, epoch, out);
                    Some(Box::pin(insisting).await.ok_or(error)?)
                }
                answer => return answer,
            },
        };
        match response {
            Some(Err(error)) if error.state == SqlState::REFUSED => {
                standing.is_owed.store(true, Relaxed)
            }
            Some(answer) => return answer,
            None => {}
        }
        self.filler.read_here(request, &key, epoch, &standing, out).await
    }
}

fn is_overload(error: &SqlError) -> bool {
    matches!(error.cause, Some(Cause::NoRoomToFill | Cause::Overloaded))
}
