//! A simulated connection: two ends, each carried by a task of its own node.
//!
//! As with TCP, an end learns that the other is gone only if the network lets it know: at once,
//! or when it next sends after a cut has healed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Network;
use crate::Host;
use crate::link::{Kind, Link, Packet};

/// A paused node's inbox overflows into loss.
const MAX_IN_FLIGHT: usize = 1 << 17;

/// What is on its way to one end. `None` resets the connection.
#[derive(Default)]
struct Inbox {
    state: Mutex<InFlight>,
    changed: Notify,
}

#[derive(Default)]
struct InFlight {
    frames: BTreeMap<(Instant, u64), Option<Packet>>,
    posted: u64,
    closed: bool,
}

impl Inbox {
    fn post(&self, arrival: Instant, packet: Option<Packet>) {
        let mut state = self.state.lock();
        if !state.closed && (packet.is_none() || state.frames.len() < MAX_IN_FLIGHT) {
            state.posted += 1;
            let order = (arrival, state.posted);
            state.frames.insert(order, packet);
            self.changed.notify_one();
        }
    }

    /// All that is on its way arrives now, in the same order.
    fn hasten(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let frames = std::mem::take(&mut state.frames).into_iter();
        state.frames = frames.map(|((at, order), packet)| ((at.min(now), order), packet)).collect();
        self.changed.notify_one();
    }

    async fn next(&self) -> Option<Packet> {
        loop {
            let arrival = match self.state.lock().frames.first_entry() {
                Some(first) if first.key().0 <= Instant::now() => return first.remove(),
                first => first.map(|first| first.key().0),
            };
            match arrival {
                Some(arrival) => {
                    _ = tokio::time::timeout_at(arrival, self.changed.notified()).await
                }
                None => self.changed.notified().await,
            }
        }
    }
}

/// A link that is slow for its bytes.
#[derive(Default)]
pub(super) struct Narrow {
    pub byte_time: Duration,
    /// The far ends of its connections.
    inboxes: Vec<Weak<Inbox>>,
}

impl Narrow {
    fn carry_to(&mut self, inbox: &Arc<Inbox>) {
        if !self.inboxes.iter().any(|it| it.as_ptr() == Arc::as_ptr(inbox)) {
            self.inboxes.push(Arc::downgrade(inbox));
        }
    }

    /// What had queued goes at the new speed too.
    pub fn widen(self) {
        self.inboxes.iter().filter_map(Weak::upgrade).for_each(|inbox| inbox.hasten());
    }
}

struct End {
    network: Network,
    host: Host,
    link: Arc<Link>,
    inbox: Arc<Inbox>,
    /// The other end's inbox, once something has got through to it.
    remote: Mutex<Option<Arc<Inbox>>>,
}

pub(super) fn dial(network: &Network, host: &Host, link: Arc<Link>) {
    End::start(network, host, link, None);
}

impl End {
    fn start(
        network: &Network,
        host: &Host,
        link: Arc<Link>,
        remote: Option<Arc<Inbox>>,
    ) -> Arc<Inbox> {
        let inbox = Arc::new(Inbox::default());
        let (network, remote) = (network.clone(), Mutex::new(remote));
        let end = End { network, host: host.clone(), link, inbox: inbox.clone(), remote };
        host.spawn_for(end.link.lane, async move {
            tokio::select! {
                biased;
                () = end.receive() => {}
                () = end.transmit() => {}
                () = end.link.expire_calls() => {}
            }
            end.host.note_hang_up(&end.link);
        });
        inbox
    }

    async fn receive(&self) {
        while let Some(packet) = self.inbox.next().await.filter(|_| !self.is_foreign()) {
            self.host.receive(&self.link, packet);
        }
    }

    /// Either end may have joined a cluster since the connection was made.
    fn is_foreign(&self) -> bool {
        let peer = self.network.host_at(&self.link.peer);
        peer.is_some_and(|peer| !self.host.0.peers.may_talk_to(peer.0.peers.cluster()))
    }

    /// Returns when the peer turns out to be gone.
    async fn transmit(&self) {
        let (mut queue, mut busy_until) = (Vec::new(), Instant::now());
        let ends = (self.host.address().clone(), self.link.peer.clone());
        loop {
            self.link.queued().await;
            self.link.take_queue(&mut queue);
            let (from, to) = (self.host.address(), &self.link.peer);
            let Some(conditions) = self.network.route(from, to, self.link.lane) else { continue };
            let Some(remote) = self.remote() else {
                if self.network.route(to, from, self.link.lane).is_some() {
                    return;
                }
                continue;
            };
            let mut frames = BytesMut::from(&queue[..]);
            while let Some(packet) = Packet::take(&mut frames).expect("we framed these ourselves") {
                let lost = self.network.fraction() < conditions.loss;
                let twice = self.network.fraction() < conditions.duplication;
                let copies = if lost {
                    0
                } else {
                    1 + u8::from(twice && !matches!(packet.kind, Kind::Request | Kind::Onward))
                };
                let passage = self.network.0.lock().byte_time * packet.body.len() as u32;
                busy_until = match self.network.0.lock().narrow.get_mut(&ends) {
                    Some(narrow) => {
                        narrow.carry_to(&remote);
                        busy_until.max(Instant::now()) + narrow.byte_time * packet.body.len() as u32
                    }
                    None => Instant::now(),
                };
                for _ in 0..copies {
                    let delay =
                        conditions.delay + conditions.jitter.mul_f64(self.network.fraction());
                    remote.post(busy_until + delay + passage, Some(packet.clone()));
                }
            }
        }
    }

    /// The other end, which is made on first use. `None` if the peer refuses or has closed it.
    fn remote(&self) -> Option<Arc<Inbox>> {
        let mut remote = self.remote.lock();
        if remote.is_none() {
            let peer = self.network.host_at(&self.link.peer);
            let peer = peer.filter(|peer| peer.0.peers.may_talk_to(self.host.0.peers.cluster()))?;
            let link = Arc::new(Link::accepted(self.host.address().clone(), self.link.lane));
            peer.0.peers.adopt(peer.address(), &link);
            self.link.establish();
            *remote = Some(End::start(&self.network, &peer, link, Some(self.inbox.clone())));
        }
        remote.clone().filter(|remote| !remote.state.lock().closed)
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.host.0.peers.forget(&self.link);
        self.link.close();
        *self.inbox.state.lock() = InFlight { closed: true, ..InFlight::default() };
        let route = self.network.route(self.host.address(), &self.link.peer, self.link.lane);
        if let (Some(remote), Some(conditions)) = (self.remote.get_mut(), route) {
            remote.post(Instant::now() + conditions.delay + conditions.jitter, None);
        }
    }
}
