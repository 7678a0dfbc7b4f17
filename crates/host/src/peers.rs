//! Typed messages and calls between nodes: the table of handlers and the outgoing links.
//!
//! Invariant: a handler never runs inside `send` or `call`, even for a message to self, so both
//! may be used under any lock. Handlers run on a connection's task, and must not block.

use std::any::Any;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Timeout;

use crate::link::{Answer, Kind, Link, Packet, encode};
use crate::message::tag_of;
use crate::onward::{Addressing, Casual};
use crate::{
    Address, CallError, Counter, Histogram, Host, Lane, Message, MetricName, Metrics, Request,
    shared_bytes,
};

/// A node's calls to itself are bounded like those on a link.
const MAX_QUEUED_TO_SELF: usize = 1 << 17;
/// `Apart` is the last.
const LANES: usize = Lane::Freight as usize + 1;

type OnMessage<M> = Arc<dyn Fn(&Address, M) + Send + Sync>;
type OnRequest<R> = Arc<dyn Fn(&Address, R, Responder<R>) + Send + Sync>;
type OnFrame = Box<dyn Fn(&Address, &Arc<Link>, Packet) -> postcard::Result<()> + Send + Sync>;
type Screen = Box<dyn Fn(&Address, &str) -> bool + Send + Sync>;
type Decoder = fn(Bytes) -> bool;
type Delivery = Box<dyn FnOnce() + Send>;

struct Handler {
    name: &'static str,
    is_greeting: bool,
    received: Counter,
    received_bytes: Counter,
    on_frame: OnFrame,
    /// Of the message, and of its response.
    decoders: [Decoder; 2],
    /// An [`OnMessage`] or [`OnRequest`], for deliveries to self.
    typed: Box<dyn Any + Send + Sync>,
}

pub(crate) struct Peers {
    /// By tag, and whether for requests.
    handlers: RwLock<FxHashMap<(u32, bool), Arc<Handler>>>,
    links: [RwLock<FxHashMap<Address, Arc<Link>>>; LANES],
    pub casual: Casual,
    screen: OnceLock<Screen>,
    to_self: mpsc::Sender<Delivery>,
    cluster: AtomicU64,
    /// See [`Host::take_only_greetings`].
    is_wary: AtomicBool,
    stopped: AtomicBool,
    sent: Counter,
    dropped: Counter,
    dials: Counter,
    breaks: Counter,
    /// The uptime at the last of those, in nanoseconds, or zero.
    last_break: AtomicU64,
    reply_bytes: Counter,
    /// By tag, for the types that this node has called.
    call_times: RwLock<FxHashMap<u32, Histogram>>,
}

impl Peers {
    /// Also returns the task that delivers messages to self.
    pub fn new(metrics: &Metrics) -> (Peers, impl Future<Output = ()> + use<>) {
        let (to_self, mut deliveries) = mpsc::channel::<Delivery>(MAX_QUEUED_TO_SELF);
        let peers = Peers {
            handlers: RwLock::default(),
            call_times: RwLock::default(),
            links: Default::default(),
            casual: Casual::default(),
            screen: OnceLock::new(),
            dials: metrics.counter("tributary_peer_dials_total", "Connections opened to peers."),
            breaks: metrics.counter(
                "tributary_peer_breaks_total",
                "Connections to other nodes that ended while in use.",
            ),
            last_break: AtomicU64::new(0),
            to_self,
            cluster: AtomicU64::new(0),
            is_wary: AtomicBool::new(false),
            stopped: AtomicBool::new(false),
            sent: metrics.counter("tributary_peer_messages_total", "Messages and calls to peers."),
            reply_bytes: metrics
                .counter("tributary_peer_reply_bytes_total", "Bytes of peers' answers to calls."),
            dropped: metrics.counter(
                "tributary_peer_drops_total",
                "Messages and calls not sent because a peer was unreachable or its queue full.",
            ),
        };
        let deliver = async move {
            while let Some(delivery) = deliveries.recv().await {
                delivery();
            }
        };
        (peers, deliver)
    }

    fn register<M: Message, Response: DeserializeOwned>(
        &self,
        metrics: &Metrics,
        request: bool,
        on_frame: OnFrame,
        typed: impl Any + Send + Sync,
    ) {
        let decoders: [Decoder; 2] = [
            |body| shared_bytes::decode::<M>(body).is_ok(),
            |body| shared_bytes::decode::<Response>(body).is_ok(),
        ];
        let counter = |name, help| {
            metrics.counter(
                MetricName::labelled(&format!("tributary_peer_{name}_total"), &[("type", M::NAME)]),
                help,
            )
        };
        let handler = Arc::new(Handler {
            name: M::NAME,
            is_greeting: M::IS_GREETING,
            received: counter("received", "Messages and calls from peers."),
            received_bytes: counter("received_bytes", "Their bytes."),
            on_frame,
            decoders,
            typed: Box::new(typed),
        });
        let previous = self.handlers.write().insert((tag_of::<M>(), request), handler);
        if let Some(previous) = previous {
            panic!("the handlers for {} and {} have the same tag", previous.name, M::NAME);
        }
    }

    fn typed<M: Message, H: Any + Clone>(&self, request: bool) -> Option<H> {
        let handlers = self.handlers.read();
        handlers.get(&(const { tag_of::<M>() }, request))?.typed.downcast_ref().cloned()
    }

    /// Gives a message or a request of `from`'s to its handler. Any answer goes back on `link`.
    pub fn handle(&self, from: &Address, link: &Arc<Link>, packet: Packet) {
        let (request, id) = (packet.kind == Kind::Request, packet.id);
        let handler = self.handlers.read().get(&(packet.tag, request)).cloned();
        let is_wary = self.is_wary.load(Ordering::Relaxed) && self.cluster() == 0;
        let passes = |it: &Arc<Handler>| {
            (!is_wary || it.is_greeting || !from.is_a_node())
                && self.screen.get().is_none_or(|test| test(from, it.name))
        };
        if let Some(handler) = handler.filter(passes) {
            handler.received.increment();
            handler.received_bytes.add(packet.body.len() as u64);
            let Err(error) = (handler.on_frame)(from, link, packet) else { return };
            tracing::warn!(peer = %from, name = handler.name, %error, "undecodable message");
        }
        if request {
            link.send(Kind::Refused, 0, id, &());
        }
    }

    /// Whether a packet is a [greeting](Message::IS_GREETING).
    pub fn is_greeting(&self, packet: &Packet) -> bool {
        let handlers = self.handlers.read();
        let handler = handlers.get(&(packet.tag, packet.kind == Kind::Request));
        handler.is_some_and(|handler| handler.is_greeting)
    }

    /// Sends on a link that the peer opened, unless there is a better one. A connection that carries
    /// both directions needs no packets of its own to acknowledge what it carried.
    ///
    /// If both ends have dialled, both keep the link from the lower address, and the other falls idle.
    pub fn adopt(&self, me: &Address, link: &Arc<Link>) {
        link.establish();
        let mut links = self.links[link.lane as usize].write();
        let is_better = |old: &Arc<Link>| !old.is_dialled || link.peer < *me;
        if !self.stopped.load(Ordering::Relaxed) && links.get(&link.peer).is_none_or(is_better) {
            links.insert(link.peer.clone(), link.clone());
        }
    }

    /// Makes the next message for this link's peer and lane open a new link. Returns whether it was in use.
    pub fn forget(&self, link: &Arc<Link>) -> bool {
        let mut links = self.links[link.lane as usize].write();
        links.get(&link.peer).is_some_and(|current| Arc::ptr_eq(current, link))
            && links.remove(&link.peer).is_some()
    }

    /// Forgets the links to a `boot` that was replaced. If it is paused, they neither end nor answer.
    pub fn forget_boot(&self, name: &Address, boot: u64) {
        for links in &self.links {
            let link = links.read().get(name).cloned();
            link.iter().filter(|it| it.may_lead_to(boot)).for_each(|it| _ = self.forget(it));
        }
    }

    /// Zero until the node has joined a cluster.
    pub fn cluster(&self) -> u64 {
        self.cluster.load(Ordering::Relaxed)
    }

    pub fn may_talk_to(&self, cluster: u64) -> bool {
        cluster == 0 || self.cluster() == 0 || cluster == self.cluster()
    }

    /// Drops the handlers, which usually hold the host, so that a dead node's memory is freed.
    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        let handlers = std::mem::take(&mut *self.handlers.write());
        drop(handlers);
        for links in &self.links {
            let links = std::mem::take(&mut *links.write());
            links.values().for_each(|link| link.close());
        }
    }

    pub fn count(&self, sent: bool) {
        if sent { self.sent.increment() } else { self.dropped.increment() }
    }
}

impl Host {
    /// Acts on a packet that arrived on `link`.
    pub(crate) fn receive(&self, link: &Arc<Link>, packet: Packet) {
        match packet.kind {
            Kind::Response => {
                self.0.peers.reply_bytes.add(packet.body.len() as u64);
                link.complete(packet.id, Ok(packet.body));
            }
            Kind::Refused => link.complete(packet.id, Err(CallError::NotDelivered)),
            Kind::Abandoned => link.complete(packet.id, Err(CallError::Lost)),
            Kind::Request | Kind::Message => self.0.peers.handle(&link.peer, link, packet),
            Kind::Onward => self.take_onward(link, packet),
            // They concern the connection, whose own task has read them.
            Kind::Tidings | Kind::Squeezed => {}
        }
    }

    /// For a link whose connection has ended, if it ever `was_made`.
    pub(crate) fn end_link(&self, link: &Arc<Link>, was_made: bool) {
        let peers = &self.0.peers;
        if peers.forget(link) && was_made && link.peer.is_a_node() {
            peers.last_break.fetch_max(self.uptime().as_nanos() as u64, Ordering::Relaxed);
            peers.breaks.increment();
        }
        link.close();
    }

    /// Whether a connection to another node has broken `within` this time, as all do when that node dies.
    pub fn has_lost_a_peer(&self, within: Duration) -> bool {
        let last = self.0.peers.last_break.load(Ordering::Relaxed);
        last != 0 && self.uptime() < Duration::from_nanos(last) + within
    }

    /// From now on, refuses peers that belong to a cluster with another id. Must not be zero.
    pub fn set_cluster_id(&self, id: u64) {
        self.0.peers.cluster.store(id, Ordering::Relaxed);
        self.0.boots.set_cluster(id);
    }

    /// For a node whose disk may be another cluster's: until it [has an id](Self::set_cluster_id), it
    /// takes only [greetings](Message::IS_GREETING) from other nodes, and so answers nothing from it.
    pub fn take_only_greetings(&self) {
        self.0.peers.is_wary.store(true, Ordering::Relaxed);
    }

    /// From now on, a peer's message or call is refused unless `passes` its sender and its name.
    pub fn screen(&self, passes: impl Fn(&Address, &str) -> bool + Send + Sync + 'static) {
        _ = self.0.peers.screen.set(Box::new(passes));
    }

    /// `None` until the node knows which cluster it is in.
    pub fn cluster_id(&self) -> Option<u64> {
        Some(self.0.peers.cluster()).filter(|id| *id != 0)
    }

    /// For a fuzzer: cuts `input` into packets and decodes their bodies, without acting on them. Any
    /// tag stands for one of the types that this node handles. Returns how many were well formed.
    pub fn decode_frames(&self, mut input: BytesMut) -> usize {
        let mut handlers: Vec<_> = self.0.peers.handlers.read().values().cloned().collect();
        handlers.sort_by_key(|handler| handler.name);
        let decodes = |packet: &Packet| {
            let handler = handlers.get(packet.tag as usize % handlers.len().max(1));
            let decoder = usize::from(packet.kind == Kind::Response);
            handler.is_some_and(|handler| handler.decoders[decoder](packet.body.clone()))
        };
        std::iter::from_fn(|| Packet::take(&mut input).ok()?).filter(decodes).count()
    }

    /// Handles every `M` sent to this node. `handler` must not block.
    pub fn on_message<M: Message>(&self, handler: impl Fn(&Address, M) + Send + Sync + 'static) {
        let typed: OnMessage<M> = Arc::new(handler);
        let handler = typed.clone();
        let on_frame: OnFrame = Box::new(move |from, _, packet| {
            handler(from, shared_bytes::decode(packet.body)?);
            Ok(())
        });
        self.0.peers.register::<M, ()>(self.metrics(), false, on_frame, typed);
    }

    /// Handles every call of type `R`. `handler` must not block: to answer later, it moves the
    /// responder into a task or a queue.
    pub fn on_request<R: Request>(
        &self,
        handler: impl Fn(&Address, R, Responder<R>) + Send + Sync + 'static,
    ) {
        let typed: OnRequest<R> = Arc::new(handler);
        let handler = typed.clone();
        let on_frame: OnFrame = Box::new(move |from, link, packet| {
            let request = shared_bytes::decode(packet.body)?;
            handler(from, request, Responder(Some(Caller::Remote(link.clone(), packet.id))));
            Ok(())
        });
        self.0.peers.register::<R, R::Response>(self.metrics(), true, on_frame, typed);
    }

    /// Sends without waiting. The message is dropped if the peer is unreachable or far behind.
    pub fn send<M: Message>(&self, to: &Address, message: M) {
        let peers = &self.0.peers;
        if to != self.address() {
            return self.send_to_peer(to, &message);
        }
        if let Some(handler) = peers.typed::<M, OnMessage<M>>(false) {
            let from = to.clone();
            _ = peers.to_self.try_send(Box::new(move || handler(&from, message)));
        }
    }

    /// Sends one message to each of `to`, which may include this node. It is encoded once.
    pub fn broadcast<'a, M: Message + Clone>(
        &self,
        to: impl IntoIterator<Item = &'a Address>,
        message: &M,
    ) {
        let (tag, mut body) = (const { tag_of::<M>() }, Vec::new());
        encode(message, &mut body);
        let copy = |queue: &mut Vec<u8>| queue.extend_from_slice(&body);
        for to in to {
            if to == self.address() {
                self.send(to, message.clone());
            } else {
                let link = self.link_for(to, message);
                self.0
                    .peers
                    .count(link.is_some_and(|it| it.send_with(Kind::Message, tag, 0, copy)));
            }
        }
    }

    fn link_for<M: Message>(&self, to: &Address, message: &M) -> Option<Arc<Link>> {
        self.may_send::<M>().then(|| self.link(to, self.lane_of(message)))?
    }

    fn send_to_peer<M: Message>(&self, to: &Address, message: &M) {
        let link = self.link_for(to, message);
        let tag = const { tag_of::<M>() };
        self.0.peers.count(link.is_some_and(|link| link.send(Kind::Message, tag, 0, message)));
    }

    /// Sends a request now, whether or not the returned future is ever polled.
    pub fn call<R: Request>(&self, to: &Address, request: R, timeout: Duration) -> Call<R> {
        if to == self.address() {
            return Call(self.call_self(request, timeout).unwrap_or(Waiting::NotDelivered));
        }
        if !self.may_send::<R>() {
            return Call(Waiting::NotDelivered);
        }
        let (tag, lane) = (const { tag_of::<R>() }, request.lane());
        let link = self.open_link(to, lane);
        if link.is_none()
            && let Some(via) = self.0.peers.casual.route(to, lane)
        {
            return self.call_via(&via, to, request, timeout);
        }
        let body = |queue: &mut Vec<u8>| encode(&request, queue);
        let link = link.or_else(|| self.link(to, lane));
        let answer =
            link.and_then(|it| it.call(Kind::Request, tag, body, timeout, self.times::<R>()));
        self.0.peers.count(answer.is_some());
        Call(answer.map_or(Waiting::NotDelivered, |answer| Waiting::Remote(answer, None)))
    }

    /// For a request or an answer that may be large. It times out only once its link has stood still for `silence`.
    pub async fn call_while_flowing<R: Request>(
        &self,
        to: &Address,
        request: R,
        silence: Duration,
    ) -> Result<R::Response, CallError> {
        const LOOKS: u32 = 5;
        const LONGEST: Duration = Duration::from_secs(3600);
        let (lane, mut call) = (request.lane(), self.call(to, request, LONGEST));
        let link = self.open_link(to, lane);
        let progress = || link.as_ref().map(|it| it.progress());
        let mut still = 0;
        while still < LOOKS {
            let before = progress();
            match tokio::time::timeout(silence / LOOKS, &mut call).await {
                Ok(answer) => return answer,
                Err(_) => still = if progress() == before { still + 1 } else { 0 },
            }
        }
        call.note_failure();
        Err(CallError::TimedOut)
    }

    pub(crate) fn call_via<R: Request>(
        &self,
        via: &Address,
        to: &Address,
        request: R,
        timeout: Duration,
    ) -> Call<R> {
        let (tag, lane) = (const { tag_of::<R>() }, request.lane());
        let label = Addressing { from: self.address().clone(), next: Some((to.clone(), timeout)) };
        let link = self.link_for(via, &request);
        let body = |queue: &mut Vec<u8>| encode(&(label, request), queue);
        let answer =
            link.and_then(|it| it.call(Kind::Onward, tag, body, timeout, self.times::<R>()));
        self.0.peers.count(answer.is_some());
        let Some(answer) = answer else {
            self.0.peers.casual.failed(to.clone(), lane);
            return Call(Waiting::NotDelivered);
        };
        Call(Waiting::Remote(answer, Some(Box::new((self.clone(), to.clone(), lane)))))
    }

    fn times<R: Request>(&self) -> Option<Histogram> {
        let (tag, all) = (const { tag_of::<R>() }, &self.0.peers.call_times);
        let known = all.read().get(&tag).cloned();
        known.or_else(|| {
            let name = MetricName::labelled("tributary_peer_call_seconds", &[("type", R::NAME)]);
            let help = "How long calls to other nodes took to be answered, or to time out.";
            let new = self.metrics().histogram(name, help);
            all.write().insert(tag, new.clone());
            Some(new)
        })
    }

    fn call_self<R: Request>(&self, request: R, timeout: Duration) -> Option<Waiting<R>> {
        let handler = self.0.peers.typed::<R, OnRequest<R>>(true)?;
        let (sender, receiver) = oneshot::channel();
        let from = self.address().clone();
        let deliver = move || handler(&from, request, Responder(Some(Caller::Local(sender))));
        self.0.peers.to_self.try_send(Box::new(deliver)).ok()?;
        Some(Waiting::Local(Box::pin(tokio::time::timeout(timeout, receiver))))
    }

    fn open_link(&self, to: &Address, lane: Lane) -> Option<Arc<Link>> {
        self.0.peers.links[self.lane_in_use(lane) as usize].read().get(to).cloned()
    }

    pub(crate) fn link(&self, to: &Address, lane: Lane) -> Option<Arc<Link>> {
        if let Some(link) = self.open_link(to, lane) {
            return Some(link);
        }
        let lane = self.lane_in_use(lane);
        let links = &self.0.peers.links[lane as usize];
        if self.0.peers.stopped.load(Ordering::Relaxed) {
            return None;
        }
        let new = Arc::new(Link::dialled(to.clone(), lane));
        let link = links.write().entry(to.clone()).or_insert_with(|| new.clone()).clone();
        if Arc::ptr_eq(&link, &new) {
            self.0.peers.dials.increment();
            self.0.transport.connect(self, new);
        }
        Some(link)
    }
}

/// The way back to a caller. Dropping it fails the call with [`CallError::Lost`].
pub struct Responder<R: Request>(Option<Caller<R>>);

enum Caller<R: Request> {
    Local(oneshot::Sender<R::Response>),
    Remote(Arc<Link>, u64),
}

impl<R: Request> Responder<R> {
    /// Whether the caller is known to have gone, as when its process has ended.
    pub fn is_forsaken(&self) -> bool {
        matches!(&self.0, Some(Caller::Remote(link, _)) if link.is_closed())
    }

    /// Sends the answer, without waiting for it to arrive.
    pub fn reply(mut self, response: R::Response) {
        match self.0.take() {
            Some(Caller::Local(caller)) => _ = caller.send(response),
            Some(Caller::Remote(link, id)) => _ = link.send(Kind::Response, 0, id, &response),
            None => {}
        }
    }
}

impl<R: Request> Drop for Responder<R> {
    fn drop(&mut self) {
        if let Some(Caller::Remote(link, id)) = &self.0 {
            link.send(Kind::Abandoned, 0, *id, &());
        }
    }
}

/// The answer to a request that has already been sent.
#[must_use = "use `send` for a message whose answer does not matter"]
pub struct Call<R: Request>(Waiting<R>);

enum Waiting<R: Request> {
    NotDelivered,
    Local(Pin<Box<Timeout<oneshot::Receiver<R::Response>>>>),
    /// With whom to tell, and of which peer and lane, if it went by way of a third node and fails.
    Remote(oneshot::Receiver<Answer>, Option<Box<(Host, Address, Lane)>>),
}

impl<R: Request> Call<R> {
    fn note_failure(&mut self) {
        if let Waiting::Remote(_, onward) = &mut self.0
            && let Some((host, to, lane)) = onward.take().map(|it| *it)
        {
            host.0.peers.casual.failed(to, lane);
        }
    }
}

impl<R: Request> Future for Call<R> {
    type Output = Result<R::Response, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(match &mut self.0 {
            Waiting::NotDelivered => Err(CallError::NotDelivered),
            Waiting::Local(answer) => match ready!(answer.as_mut().poll(context)) {
                Ok(answer) => answer.map_err(|_| CallError::Lost),
                Err(_) => Err(CallError::TimedOut),
            },
            Waiting::Remote(answer, _) => {
                let answer = ready!(Pin::new(answer).poll(context)).unwrap_or(Err(CallError::Lost));
                if answer.is_err() {
                    self.note_failure();
                }
                answer.and_then(|body| shared_bytes::decode(body).map_err(|_| CallError::Lost))
            }
        })
    }
}
