//! Asking a key's owner, and answering for the keys that this node owns.
//!
//! A slow key must not be filled by every gateway that wants it, and a slow node must not hold up
//! anyone. So when an answer is late, the owner is pinged, and is waited for only if it is alert.
//!
//! Invariant: a reader that an owner fails, by silence or refusal, fills the key itself. But a key may
//! be resident at a silent owner, so that is asked once more before its reader is refused for overload.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_host::flights::{Flights, Role};
use tributary_host::{Address, Counter, Lane, Message, Responder};
use tributary_schema::CacheId;
use tributary_value::{SqlError, SqlResult, SqlState, row};

use super::direct::{Direct, Has, Read};
use super::filler::{Filler, Standing};
use crate::cache::Caches;
use crate::cache::tally::{Answer, Way};
use crate::keep::Keeping;
use crate::keep::policy::POPULAR;
use crate::key::Key;
use crate::request::{At, Formats, Request, Served};
use crate::serve::owners::{Handover, Home};

/// After this long, a reader stops waiting for a busy owner and fills the key itself.
const PATIENCE: Duration = Duration::from_millis(250);
/// Unless its own node has no time for that fill either.
const LAST_PATIENCE: Duration = Duration::from_secs(1);
/// The owner carries on with a read for this long, or to the end if its fill may be kept.
const LONGEST_FILL: Duration = Duration::from_secs(2);
/// A larger result is not sent to another node, which fills the key itself.
const MOST_BYTES: usize = 4 << 20;
/// Unless it cannot. No fill makes more than this.
const MOST_HELD_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Ask {
    cache: CacheId,
    args: Vec<u8>,
    formats: Formats,
    at: At,
    /// The caller has no replica of the shard where the fill starts. Otherwise it could fill the key as
    /// cheaply as the owner, and asks so that the key may be kept.
    lacks_start: bool,
    /// The caller cannot fill the key, so it asks any node that has it, and waits longer for more.
    is_last_resort: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Reply {
    served: Served,
    was_resident: bool,
    #[serde(with = "tributary_host::shared_bytes")]
    rows: Bytes,
}

impl Message for Ask {
    const NAME: &'static str = "view.read";
    const LANE: Lane = Lane::Reads;
}

impl tributary_host::Request for Ask {
    type Response = Response;
}

/// `None` tells the caller to fill the key itself. So does a refusal, which adds that it is resident.
type Response = Option<SqlResult<Reply>>;

/// The owner was not waited for, so it may well have the key.
#[derive(Clone)]
pub(super) struct Unheard;

type Heard = Result<Response, Unheard>;

fn is_declined(response: &Response) -> bool {
    response
        .as_ref()
        .is_none_or(|it| it.as_ref().is_err_and(|error| error.state == SqlState::REFUSED))
}

/// Asks other nodes for the keys that they own.
pub(super) struct Forwarder {
    keeping: Arc<Keeping>,
    /// For a key that turns out to be worth a copy here.
    filler: Arc<Filler>,
    /// By key, and for snapshots by epoch.
    flights: Flights<(Key, Option<Epoch>), (Formats, Heard)>,
    handover: Arc<Handover>,
    unanswered: Counter,
}

impl Forwarder {
    pub fn start(keeping: Arc<Keeping>, filler: Arc<Filler>) -> Self {
        let help = "Reads filled here because their key's owner was slow, overloaded or silent.";
        let unanswered =
            keeping.host.metrics().counter("tributary_unanswered_forwards_total", help);
        let handover = Arc::<Handover>::default();
        keeping.host.spawn(handover.clone().follow(keeping.cluster.clone()));
        Self { keeping, filler, flights: Flights::default(), handover, unanswered }
    }

    /// `None` or a refusal if this node must answer by itself, as in a [`Response`]. `reads` is how
    /// often the key was read here.
    pub(super) async fn ask_owner(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        reads: u8,
        out: &mut BytesMut,
    ) -> Result<Option<SqlResult<Answer>>, Unheard> {
        let is_better_here =
            request.cache.fill_cost.is_below_a_hop() || self.keeping.prefers_pages(request.cache);
        if is_better_here || !self.can_ask(request) {
            return Ok(None);
        }
        let response = self.share_call(request, key, epoch, reads).await?;
        Ok(response.map(|reply| Ok(self.accept(request, key, reply?, reads, out))))
    }

    fn can_ask(&self, request: &Request) -> bool {
        !request.formats.has_ranks && !self.keeping.cluster.is_adrift()
    }

    /// [`Self::ask_owner`], of an owner that was [`Unheard`], however slow it is known to be.
    pub(super) async fn insist(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<SqlResult<Answer>> {
        let (owner, ask) = (self.other_owner(request, key)?, self.question(request, key, epoch));
        let reply = self.keeping.host.call(&owner, ask, LAST_PATIENCE).await.ok()??;
        let reads = self.keeping.policy.estimate(key.hash);
        Some(reply.map(|reply| self.accept(request, key, reply, reads, out)))
    }

    /// For a key that cannot be filled here, so no copy is made of it. `None` if that node cannot answer either.
    pub(super) async fn ask_holder(
        &self,
        holder: &Address,
        (request, key): (&Request<'_>, &Key),
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<Answer> {
        let ask = Ask { is_last_resort: true, ..self.question(request, key, epoch) };
        let call = self.keeping.host.call(holder, ask, LONGEST_FILL);
        let Reply { served, was_resident, rows, .. } = call.await.ok()??.ok()?;
        out.extend_from_slice(&rows);
        Some(Answer { served, was_resident, way: Way::Forwarded })
    }

    /// Appends the rows, and starts to keep the key here too if that is worth it.
    fn accept(
        &self,
        request: &Request,
        key: &Key,
        reply: Reply,
        reads: u8,
        out: &mut BytesMut,
    ) -> Answer {
        let (policy, cost) = (&self.keeping.policy, &request.cache.fill_cost);
        if reply.was_resident
            && let Some(saving) = policy.saving_of_copy(cost, reads, reply.rows.len())
        {
            self.filler.adopt(request, key, saving, reply.rows.len());
        }
        out.extend_from_slice(&reply.rows);
        Answer { served: reply.served, was_resident: reply.was_resident, way: Way::Forwarded }
    }

    /// Readers of a popular key share one request. For other keys that is not worth a lock.
    async fn share_call(&self, request: &Request<'_>, key: &Key, epoch: Epoch, reads: u8) -> Heard {
        let suits = |(formats, response): &(Formats, Heard)| match response {
            Ok(Some(Ok(reply))) => *formats == request.formats && reply.served.epoch >= epoch,
            Ok(response) => is_declined(response),
            Err(Unheard) => true,
        };
        let flown = || (key.clone(), request.is_exact().then_some(epoch));
        // The first flight may have left before this read began, but the second cannot have.
        for _ in 0..if reads >= POPULAR { 2 } else { 0 } {
            let Some(owner) = self.prompt_owner(request, key)? else { return Ok(None) };
            match self.flights.join(&flown()) {
                Role::Passenger(passenger) => {
                    if let Some((_, response)) = passenger.wait(suits).await {
                        return response;
                    }
                }
                Role::Leader(flight) => {
                    let response = self.call(&owner, request, key, epoch).await;
                    flight.answer((request.formats, response.clone()));
                    return response;
                }
            }
        }
        let Some(owner) = self.prompt_owner(request, key)? else { return Ok(None) };
        self.call(&owner, request, key, epoch).await
    }

    fn prompt_owner(&self, request: &Request, key: &Key) -> Result<Option<Address>, Unheard> {
        match self.other_owner(request, key) {
            Some(owner) if self.keeping.shards.health().is_suspect(&owner) => Err(Unheard),
            owner => Ok(owner),
        }
    }

    /// The key's owner, if that is another node.
    fn other_owner(&self, request: &Request, key: &Key) -> Option<Address> {
        let membership = self.keeping.cluster.membership();
        let owner = self.handover.owner(&membership, Home::of(request.cache, request.args, key))?;
        membership.address(owner).filter(|_| owner != self.keeping.cluster.node_id()).cloned()
    }

    fn question(&self, request: &Request, key: &Key, epoch: Epoch) -> Ask {
        let (cache, formats) = (request.cache.definition.id, request.formats);
        let floor = epoch.max(self.keeping.cluster.floor());
        let at = match request.at {
            At::Latest(_) => At::Latest(floor),
            At::Exactly(_) => request.at,
        };
        let (cluster, home) = (&self.keeping.cluster, Home::of(request.cache, request.args, key));
        let lacks_start = home.starts_elsewhere(&cluster.membership(), cluster.node_id());
        Ask { cache, args: key.args.to_vec(), formats, at, lacks_start, is_last_resort: false }
    }

    async fn call(&self, owner: &Address, request: &Request<'_>, key: &Key, epoch: Epoch) -> Heard {
        let ask = self.question(request, key, epoch);
        let (health, sent) = (self.keeping.shards.health(), Instant::now());
        let stalled = async {
            sleep(health.patience()).await;
            if Box::pin(health.is_alert(&self.keeping.host, owner)).await {
                pending::<()>().await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.keeping.host.call(owner, ask, PATIENCE) => {
                reply.inspect_err(|_| health.failed(owner)).map_err(|_| Unheard)
            }
            () = stalled => Err(Unheard),
        };
        if let Ok(Some(Ok(Reply { was_resident: true, .. }))) = reply {
            health.answered(sent.elapsed());
        }
        self.unanswered.add(u64::from(reply.as_ref().map_or(true, is_declined)));
        reply
    }
}

/// Answers the reads that other nodes forward to this one.
pub(super) struct Owner {
    pub keeping: Arc<Keeping>,
    pub caches: Arc<Caches>,
    pub direct: Arc<Direct>,
    pub filler: Arc<Filler>,
}

impl Owner {
    pub fn start(self) {
        let host = self.keeping.host.clone();
        host.on_request(move |_, ask, responder| self.answer(ask, responder));
    }

    fn answer(&self, ask: Ask, responder: Responder<Ask>) {
        let (patience, most_bytes) = if ask.is_last_resort {
            (LONGEST_FILL, MOST_HELD_BYTES)
        } else {
            (PATIENCE, MOST_BYTES)
        };
        let reply = move |answer, rows| reply(answer, rows, most_bytes);
        let cache = self.caches.handle_of(ask.cache).zip(row::decode(&ask.args).ok());
        let Some((cache, args)) = cache.and_then(|(cache, args)| {
            Some((cache.plans().find(|it| it.arguments() == args.len())?.clone(), args))
        }) else {
            return responder.reply(None);
        };
        let Ask { formats, at, lacks_start, .. } = ask;
        let request = Request { cache: &cache, args: &args, formats, at };
        let (key, epoch) = (Key::new(&cache, &args), request.earliest(&self.keeping.cluster));
        let (mut out, read) = (BytesMut::new(), Read { request: &request, key: &key, epoch });
        let has = match self.direct.read_kept(read, &mut out) {
            Ok(answer) => return responder.reply(reply(Ok(answer), out).or_else(|| decline(true))),
            Err(has) => has,
        };
        // An owner has the shard at which the fill starts, so the rest is usually at hand too.
        if (lacks_start || has == Has::Page)
            && let Some(answer) = self.direct.read(read, has, &mut out)
        {
            return responder.reply(reply(Ok(answer), out));
        }
        self.keeping.policy.record(key.hash);
        let filler = self.filler.clone();
        self.keeping.host.spawn(async move {
            let (request, standing) =
                (Request { cache: &cache, args: &args, formats, at }, Standing::default());
            let mut reading = pin!(async {
                let answer = filler.read_here(&request, &key, epoch, &standing, &mut out).await;
                reply(answer, out)
            });
            // Declining in time tells the caller that only this key is slow, and not this node.
            let in_time = timeout(patience * 3 / 4, &mut reading).await;
            let is_over = in_time.is_ok();
            responder
                .reply(in_time.ok().flatten().or_else(|| decline(standing.is_owed.load(Relaxed))));
            // Were the fill dropped, a slow key would never be resident at its owner, and the
            // readers who share it would begin again.
            while !is_over
                && timeout(LONGEST_FILL, &mut reading).await.is_err()
                && standing.leads.load(Relaxed)
            {}
        });
    }
}

fn decline(is_resident: bool) -> Response {
    is_resident.then(|| Err(SqlError::refused("the key's owner cannot give its result in time")))
}

/// A refusal may be this node's alone, if it is cut off or overloaded, so the caller tries too.
fn reply(answer: SqlResult<Answer>, rows: BytesMut, most_bytes: usize) -> Response {
    match answer {
        Err(error) => (error.state != SqlState::REFUSED).then_some(Err(error)),
        Ok(Answer { served, was_resident, .. }) => (rows.len() <= most_bytes)
            .then(|| Ok(Reply { served, was_resident, rows: rows.freeze() })),
    }
}
