//! Asking a key's owner, and answering for the keys that this node owns.
//!
//! A slow key must not be filled by every gateway that wants it, and a slow node must not hold up
//! anyone. So when an answer is late, the owner is pinged, and is waited for only if it is alert.
//!
//! Invariant: a reader that an owner fails, by silence or refusal, fills the key itself.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_host::flights::{Flights, Role};
use tributary_host::{Address, Counter, Lane, Message, Responder};
use tributary_schema::CacheId;
use tributary_value::{SqlResult, SqlState, row};

use super::Answer;
use super::fill::Filler;
use super::owners::{Handover, Home};
use crate::caches::Caches;
use crate::policy::POPULAR;
use crate::resident::Key;
use crate::{At, Formats, Keeping, Request, Served};

/// After this long, a reader stops waiting for a busy owner and fills the key itself.
const PATIENCE: Duration = Duration::from_millis(250);
/// The owner carries on with the fill for this long.
const LONGEST_FILL: Duration = Duration::from_secs(2);
/// A larger result is not sent to another node, which fills the key itself.
const MOST_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct Ask {
    cache: CacheId,
    args: Vec<u8>,
    formats: Formats,
    at: At,
}

#[derive(Clone, Serialize, Deserialize)]
struct Reply {
    served: Served,
    /// It shows every write through this epoch, even if its label is earlier.
    as_of: Epoch,
    was_resident: bool,
    #[serde(with = "tributary_host::shared_bytes")]
    rows: Bytes,
}

impl Message for Ask {
    const NAME: &'static str = "view.read";
    const LANE: Lane = Lane::Reads;
}

impl tributary_host::Request for Ask {
    /// `None` tells the caller to fill the key itself.
    type Response = Option<SqlResult<Reply>>;
}

/// Asks other nodes for the keys that they own.
pub(super) struct Forwarder {
    keeping: Arc<Keeping>,
    /// For a key that turns out to be worth a copy here.
    filler: Arc<Filler>,
    flights: Flights<Key, (Formats, Reply)>,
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

    /// `None` if this node must answer by itself. `reads` is how often the key was read here.
    pub(super) async fn ask_owner(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        reads: u8,
        out: &mut BytesMut,
    ) -> Option<SqlResult<Answer>> {
        if request.cache.fill_cost.is_below_a_hop() {
            return None;
        }
        let reply = match self.share_call(request, key, epoch, reads).await? {
            Ok(reply) => reply,
            Err(error) => return Some(Err(error)),
        };
        let (policy, cost) = (&self.keeping.policy, &request.cache.fill_cost);
        if reply.was_resident
            && let Some(saving) = policy.saving_of_copy(cost, reads, reply.rows.len())
        {
            self.filler.adopt(request, key, saving);
        }
        out.extend_from_slice(&reply.rows);
        Some(Ok(Answer { served: reply.served, was_resident: reply.was_resident }))
    }

    /// Readers of a popular key share one request. For other keys that is not worth a lock.
    async fn share_call(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        reads: u8,
    ) -> Option<SqlResult<Reply>> {
        let fresh = request.earliest_shared(epoch, &self.keeping.residents);
        let suits = |(formats, reply): &(Formats, Reply)| {
            *formats == request.formats && reply.served.epoch >= epoch && reply.as_of >= fresh
        };
        // The first flight may have left before this read began, but the second cannot have.
        for _ in 0..if reads >= POPULAR { 2 } else { 0 } {
            let owner = self.other_owner(request, key)?;
            match self.flights.join(key) {
                Role::Passenger(passenger) => {
                    if let Some((_, reply)) = passenger.wait(suits).await {
                        return Some(Ok(reply));
                    }
                }
                Role::Leader(flight) => {
                    let reply = self.call(&owner, request, key, epoch).await?;
                    return Some(
                        reply.inspect(|reply| flight.answer((request.formats, reply.clone()))),
                    );
                }
            }
        }
        self.call(&self.other_owner(request, key)?, request, key, epoch).await
    }

    /// The key's owner, if that is another node and is answering.
    fn other_owner(&self, request: &Request, key: &Key) -> Option<Address> {
        let membership = self.keeping.cluster.membership();
        let owner = self.handover.owner(&membership, Home::of(request, key))?;
        let address =
            membership.address(owner).filter(|_| owner != self.keeping.cluster.node_id())?;
        (!self.keeping.shards.health().is_suspect(address)).then(|| address.clone())
    }

    async fn call(
        &self,
        owner: &Address,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
    ) -> Option<SqlResult<Reply>> {
        let (cache, formats) = (request.cache.definition.id, request.formats);
        let epoch = epoch.max(self.keeping.cluster.settled());
        let at =
            if let At::Latest(_) = request.at { At::Latest(epoch) } else { At::Earliest(epoch) };
        let ask = Ask { cache, args: key.args.to_vec(), formats, at };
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
                reply.inspect_err(|_| health.failed(owner)).ok().flatten()
            }
            () = stalled => None,
        };
        match &reply {
            Some(Ok(Reply { was_resident: true, .. })) => health.answered(sent.elapsed()),
            Some(_) => {}
            None => self.unanswered.increment(),
        }
        reply
    }
}

/// Answers the reads that other nodes forward to this one.
pub(super) struct Owner {
    pub keeping: Arc<Keeping>,
    pub caches: Arc<Caches>,
    pub filler: Arc<Filler>,
}

impl Owner {
    pub fn start(self) {
        let host = self.keeping.host.clone();
        host.on_request(move |_, ask: Ask, responder| self.answer(ask, responder));
    }

    fn answer(&self, ask: Ask, responder: Responder<Ask>) {
        let cache = self.caches.handle_of(ask.cache).zip(row::decode(&ask.args).ok());
        let Some((cache, args)) = cache.filter(|(c, args)| c.accepts(args)) else {
            return responder.reply(None);
        };
        let Ask { formats, at, .. } = ask;
        let request = Request { cache: &cache, args: &args, formats, at };
        let (key, epoch) = (Key::new(&cache, &args), request.earliest(&self.keeping.cluster));
        let (mut out, as_of) =
            (BytesMut::new(), request.earliest_shared(epoch, &self.keeping.residents));
        if let Some(served) = self.keeping.residents.read(&request, &key, epoch, &mut out) {
            return responder.reply(reply(Ok(Answer { served, was_resident: true }), as_of, out));
        }
        self.keeping.policy.record(key.hash);
        let filler = self.filler.clone();
        self.keeping.host.spawn(async move {
            let request = Request { cache: &cache, args: &args, formats, at };
            let mut reading = pin!(async {
                let answer = filler.read_here(&request, &key, epoch, &mut out).await;
                reply(answer, as_of, out)
            });
            // Declining in time tells the caller that only this key is slow, and not this node.
            let Ok(reply) = timeout(PATIENCE * 3 / 4, &mut reading).await else {
                responder.reply(None);
                // Were the fill dropped, a slow key would never be resident at its owner.
                return drop(timeout(LONGEST_FILL, reading).await);
            };
            responder.reply(reply);
        });
    }
}

/// A refusal may be this node's alone, if it is cut off or overloaded, so the caller tries too.
fn reply(answer: SqlResult<Answer>, as_of: Epoch, rows: BytesMut) -> Option<SqlResult<Reply>> {
    match answer {
        Err(error) => (error.state != SqlState::REFUSED).then_some(Err(error)),
        Ok(Answer { served, was_resident }) => (rows.len() <= MOST_BYTES)
            .then(|| Ok(Reply { served, as_of, was_resident, rows: rows.freeze() })),
    }
}
