//! Asking a key's owner, and answering for the keys that this node owns.
//!
//! Invariant: a reader that an owner fails, by silence or refusal, fills the key itself.

use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tributary_epoch::{Epoch, NodeId};
use tributary_host::{Address, Counter, Lane, Message, Metrics, Responder};
use tributary_schema::CacheId;
use tributary_value::{SqlResult, SqlState, row};

use super::Answer;
use super::flights::{Flights, Role};
use super::handover::Handover;
use crate::maintain::RESULT_OVERHEAD;
use crate::policy::Saving;
use crate::resident::Key;
use crate::{At, Formats, Request, Served, Views};

/// After this long, a reader stops waiting for the owner and fills the key itself.
const PATIENCE: Duration = Duration::from_millis(250);
/// The owner carries on with the fill for this long.
const LONGEST_FILL: Duration = Duration::from_secs(2);
/// For this long after a silence, the owner is not asked.
const SHUNNED_FOR: Duration = Duration::from_millis(500);
/// Readers of a key that is read this often share one request. For others it is not worth a lock.
const SHARED_FROM: u8 = 8;
/// A key must be read this often here before it gets a second copy, however much room there is.
const ADOPTED_FROM: u8 = 3;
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

pub struct Forwarding {
    flights: Flights<(Formats, Reply)>,
    pub(super) handover: Handover,
    shunned: RwLock<FxHashMap<NodeId, Instant>>,
    unanswered: Counter,
}

impl Forwarding {
    pub fn new(metrics: &Metrics) -> Self {
        let help = "Reads filled here because their key's owner was slow, overloaded or silent.";
        let unanswered = metrics.counter("tributary_unanswered_forwards_total", help);
        let (flights, handover, shunned) = Default::default();
        Self { flights, handover, shunned, unanswered }
    }

    fn is_shunned(&self, node: NodeId) -> bool {
        let Some(until) = self.shunned.read().get(&node).copied() else { return false };
        let is_over = until <= Instant::now();
        if is_over {
            self.shunned.write().remove(&node);
        }
        !is_over
    }
}

impl Views {
    /// `None` if this node must answer by itself. `reads` is how often the key was read here.
    pub(super) async fn ask_owner(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        reads: u8,
        out: &mut BytesMut,
    ) -> Option<SqlResult<Answer>> {
        if request.cache.fill_cost.is_below_a_hop() && self.0.shards.are_all_local() {
            return None;
        }
        let reply = match self.share_call(request, key, epoch, reads).await? {
            Ok(reply) => reply,
            Err(error) => return Some(Err(error)),
        };
        let saving = Saving::of_hop(reply.rows.len());
        let size = RESULT_OVERHEAD + reply.rows.len() * 3 / 2;
        // A copy takes a fill, which is worth it once asking has cost as much.
        let due = ADOPTED_FROM.saturating_add(request.cache.fill_cost.in_hops() as u8);
        if reply.was_resident && reads >= due && self.is_worth_keeping(saving, reads, size) {
            self.adopt(request, key, saving);
        }
        out.extend_from_slice(&reply.rows);
        Some(Ok(Answer { served: reply.served, was_resident: reply.was_resident }))
    }

    async fn share_call(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        reads: u8,
    ) -> Option<SqlResult<Reply>> {
        let fresh = self.freshness_for(request, epoch);
        let suits = |(formats, reply): &(Formats, Reply)| {
            *formats == request.formats && reply.served.epoch >= epoch && reply.as_of >= fresh
        };
        // The first flight may have left before this read began, but the second cannot have.
        for _ in 0..if reads >= SHARED_FROM { 2 } else { 0 } {
            self.other_owner(key)?;
            match self.0.forwarding.flights.join(key) {
                Role::Follower(follower) => {
                    if let Some((_, reply)) = follower.wait(suits).await {
                        return Some(Ok(reply));
                    }
                }
                Role::Leader(flight) => {
                    let reply = self.call(request, key, epoch).await?;
                    return Some(
                        reply.inspect(|reply| flight.answer((request.formats, reply.clone()))),
                    );
                }
            }
        }
        self.call(request, key, epoch).await
    }

    /// The key's owner, if that is another node and is answering.
    fn other_owner(&self, key: &Key) -> Option<(NodeId, Address)> {
        let membership = self.0.cluster.membership();
        let owner = self.0.forwarding.handover.owner(&membership, key.hash)?;
        let is_worth_asking =
            owner != self.0.cluster.node_id() && !self.0.forwarding.is_shunned(owner);
        is_worth_asking.then(|| Some((owner, membership.address(owner)?.clone())))?
    }

    async fn call(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
    ) -> Option<SqlResult<Reply>> {
        let (owner, address) = self.other_owner(key)?;
        let (cache, formats) = (request.cache.definition.id, request.formats);
        let epoch = epoch.max(self.0.cluster.settled());
        let at =
            if let At::Latest(_) = request.at { At::Latest(epoch) } else { At::Earliest(epoch) };
        let ask = Ask { cache, args: key.args.to_vec(), formats, at };
        let reply = self.0.host.call(&address, ask, PATIENCE).await.unwrap_or_else(|_| {
            self.0.forwarding.shunned.write().insert(owner, Instant::now() + SHUNNED_FOR);
            None
        });
        self.0.forwarding.unanswered.add(reply.is_none().into());
        reply
    }

    pub(crate) fn answer_peers(&self) {
        let views = self.clone();
        self.0.host.on_request(move |_, ask: Ask, responder| views.answer_peer(ask, responder));
    }

    fn answer_peer(&self, ask: Ask, responder: Responder<Ask>) {
        let cache = self.handle_of(ask.cache).zip(row::decode(&ask.args).ok());
        let Some((cache, args)) = cache.filter(|(c, args)| c.accepts(args)) else {
            return responder.reply(None);
        };
        let Ask { formats, at, .. } = ask;
        let request = Request { cache: &cache, args: &args, formats, at };
        let (key, epoch) = (Key::new(&cache, &args), self.epoch_for(&request));
        let (mut out, as_of) = (BytesMut::new(), self.freshness_for(&request, epoch));
        if let Some(served) = self.0.residents.read(&request, &key, epoch, &mut out) {
            return responder.reply(reply(Ok(Answer { served, was_resident: true }), as_of, out));
        }
        self.0.policy.record(key.hash);
        let views = self.clone();
        self.0.host.spawn(async move {
            let request = Request { cache: &cache, args: &args, formats, at };
            let mut reading = pin!(async {
                let answer = views.read_here(&request, &key, epoch, &mut out).await;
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
