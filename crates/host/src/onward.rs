//! Calls by way of a third node, so that a large cluster does not connect every pair, or round a broken link.
//!
//! A call is *casual* if there is no link for it yet, and few like it have been made lately. A pair
//! that talks often gets a link of its own, and so does one whose go-between has failed it. The
//! `Control` and `Lease` lanes are always direct, and so is that of `Soundings`, which would measure the go-between.
//!
//! Invariant: the caller and the handler see what they would have seen over a direct link: the
//! caller's address, a request that is handled at most once, and errors that mean the same.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::link::{Kind, Link, Packet, encode};
use crate::{Address, CallError, Host, Lane, Request};

/// This many calls within the window earn a link.
const FREQUENT: u32 = 16;
/// So do this many failures at most. When everything is late, new links would only add to the load.
const MOST_FAILURES: u32 = 8;
/// Calls to a peer are counted over this long, to tell one that is worth a link of its own.
const WINDOW: Duration = Duration::from_secs(2);
/// A call that may go any way is made by so many others too, once the direct one has had its head start.
const DETOURS: usize = 2;
const HEAD_START: Duration = Duration::from_millis(100);

type Router = Box<dyn Fn(&Address) -> Option<Address> + Send + Sync>;

/// Precedes the request in a packet of the kind `Onward`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Addressing {
    pub from: Address,
    /// Where it is to go next, and for how long the caller waits. `None` once it has arrived.
    pub next: Option<(Address, Duration)>,
}

#[derive(Default)]
pub(crate) struct Casual {
    router: OnceLock<Router>,
    window: Mutex<CallCounts>,
}

#[derive(Default)]
struct CallCounts {
    since: Option<Instant>,
    counts: FxHashMap<(Address, Lane), u32>,
    failures: u32,
}

impl Casual {
    /// The go-between for a call that has no link, unless it should get one.
    pub fn route(&self, to: &Address, lane: Lane) -> Option<Address> {
        let is_direct = matches!(lane, Lane::Control | Lane::Lease | Lane::Soundings);
        let via = self.router.get().filter(|_| !is_direct)?(to)?;
        let CallCounts { since, counts, failures } = &mut *self.window.lock();
        if since.is_none_or(|since| since.elapsed() > WINDOW) {
            (*since, *failures) = (Some(Instant::now()), 0);
            counts.retain(|_, count| *count >= FREQUENT);
        }
        let count = counts.entry((to.clone(), lane)).or_default();
        *count += 1;
        if *count < FREQUENT {
            return Some(via);
        }
        counts.remove(&(to.clone(), lane));
        None
    }

    /// The go-between may be at fault, so the next call gets a link.
    pub fn failed(&self, to: Address, lane: Lane) {
        let CallCounts { counts, failures, .. } = &mut *self.window.lock();
        if *failures < MOST_FAILURES && counts.insert((to, lane), FREQUENT) < Some(FREQUENT) {
            *failures += 1;
        }
    }
}

impl Addressing {
    pub fn split(body: &Bytes) -> Option<(Addressing, Bytes)> {
        let (label, request) = postcard::take_from_bytes(body).ok()?;
        Some((label, body.slice_ref(request)))
    }
}

impl Host {
    /// From now on, a casual call goes by way of the node that `router` names, if it names one.
    pub fn route_casual_calls(
        &self,
        router: impl Fn(&Address) -> Option<Address> + Send + Sync + 'static,
    ) {
        _ = self.0.peers.casual.router.set(Box::new(router));
    }

    /// Calls a node whose link to this one may be broken, by way of some of `others` if need be. Each way
    /// is a request of its own, so it has to be harmless to repeat.
    pub async fn call_any_way<R: Request + Clone>(
        &self,
        to: &Address,
        others: &[&Address],
        request: R,
        timeout: Duration,
    ) -> Result<R::Response, CallError> {
        let thirds = others.iter().filter(|it| ![to, self.address()].contains(it)).take(DETOURS);
        let mut calls = Vec::new();
        for via in [None].into_iter().chain(thirds.map(Some)) {
            let request = request.clone();
            calls.push(Box::pin(async move {
                let Some(via) = via else { return self.call(to, request, timeout).await };
                sleep(HEAD_START).await;
                self.call_via(via, to, request, timeout).await
            }));
        }
        select_ok(calls).await.map(|(response, _)| response)
    }

    /// Acts on a packet of the kind `Onward`.
    pub(crate) fn take_onward(&self, link: &Arc<Link>, packet: Packet) {
        let Some((Addressing { from, next }, body)) = Addressing::split(&packet.body) else {
            link.send(Kind::Refused, 0, packet.id, &());
            return;
        };
        let Some((to, timeout)) = next else {
            return self.0.peers.handle(
                &from,
                link,
                Packet { kind: Kind::Request, body, ..packet },
            );
        };
        let labelled = |queue: &mut Vec<u8>| {
            encode(&Addressing { from, next: None }, queue);
            queue.extend_from_slice(&body);
        };
        let onward = self.link(&to, link.lane);
        let answer =
            onward.and_then(|it| it.call(Kind::Onward, packet.tag, labelled, timeout, None));
        self.0.peers.count(answer.is_some());
        let (link, id) = (link.clone(), packet.id);
        self.spawn(async move {
            let answer = match answer {
                Some(answer) => answer.await.unwrap_or(Err(CallError::Lost)),
                None => Err(CallError::NotDelivered),
            };
            match answer {
                Ok(body) => link.send_with(Kind::Response, 0, id, |it| it.extend_from_slice(&body)),
                Err(CallError::NotDelivered) => link.send(Kind::Refused, 0, id, &()),
                Err(CallError::Lost) => link.send(Kind::Abandoned, 0, id, &()),
                // The caller's own time has run out by now.
                Err(CallError::TimedOut) => false,
            };
        });
    }
}
