//! How a node finds that writes wait for its slow link, so that it can [stand aside](super::aside).
//!
//! Epochs settle over the links to the sequencer's leader. So a node is *far* if its own link to that leader is
//! much slower than another node's. The leader is far if that holds of its link to each of the others.
//! Where there are enough nodes for a parent to reproach a child, only the leader looks, and goes on looking once it has handed over.
//!
//! Links are timed on the leases' lane and thread. A node whose workers are overloaded has to be waited for, or it
//! would fall ever further behind.
//!
//! Invariant: a link between zones is never held against one within a zone. Nothing here matters for safety.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tributary_host::{Address, Host, Responder};

use crate::Member;
use crate::node::Node;
use crate::slowness::FEWEST_TO_COMPARE;

/// A round trip that takes less is near, whatever others take.
const FAR: Duration = Duration::from_millis(20);
/// How many times as long as theirs it must take.
const FARTHER: u32 = 8;
/// So many round trips in a row must all be far, while all of another node's are near. On a busy machine, each node has both kinds.
const TRIPS: usize = 10;
const PAUSE: Duration = Duration::from_millis(50);
/// A ping that takes longer may have been lost, and shows nothing.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Ping;

/// Asks how long a round trip to that node takes.
#[derive(Serialize, Deserialize)]
struct TimePing(Address);

tributary_host::requests! {
    Ping("epoch.ping", Lease) -> ();
    TimePing("epoch.time_ping", Lease) -> Option<Duration>;
}

pub(crate) fn serve(node: &Node) {
    let host = node.host.clone();
    node.host.on_request(|_, Ping, responder: Responder<_>| responder.reply(()));
    node.host.on_request(move |_, TimePing(peer), responder: Responder<_>| {
        let own = host.clone();
        host.spawn_punctual(async move { responder.reply(time_ping(&own, &peer).await) });
    });
}

/// Times the links, unless that is under way, and goes on for as long as this node is far.
pub(super) fn suspect(node: &Arc<Node>) {
    if !node.lease.is_timing_links.swap(true, Relaxed) {
        node.host.spawn_punctual(watch(node.clone()));
    }
}

async fn watch(node: Arc<Node>) {
    while is_far(&node).await {
        if !node.lease.is_far.swap(true, Relaxed) {
            tracing::warn!("this node's link is far slower than others', and it stands aside");
        }
    }
    node.lease.is_far.store(false, Relaxed);
    node.lease.is_timing_links.store(false, Relaxed);
}

async fn is_far(node: &Node) -> bool {
    let membership = node.membership.current.load_full();
    let (live, leader) = (membership.live_nodes(), membership.sequencer().leader);
    let Some(me) = membership.node(node.id) else { return false };
    let others = live.iter().filter(|id| **id != me.id).filter_map(|id| membership.node(*id));
    // Cache nodes do not count beside a node that has a disk.
    let mut others = Vec::from_iter(others.filter(|it| it.has_disk() || !me.has_disk()));
    others.sort_by_key(|it| leader != Some(it.id));
    others.truncate(FEWEST_TO_COMPARE - 1);
    let is_left_to_parent = leader != Some(me.id) && !node.lease.is_far.load(Relaxed);
    if others.len() + 1 == FEWEST_TO_COMPARE && is_left_to_parent {
        return false;
    }
    let mut trials = Vec::new();
    for peer in others.iter().filter(|it| leader == Some(it.id) || leader == Some(me.id)) {
        let is_as_far =
            |it: &&&Member| it.id != peer.id && (it.zone != peer.zone || it.zone == me.zone);
        let standard = Vec::from_iter(others.iter().filter(is_as_far).map(|it| it.address.clone()));
        trials.push(async move { is_far_from(node, &peer.address, &standard).await });
    }
    !trials.is_empty() && !join_all(trials).await.contains(&false)
}

/// Whether every round trip to `peer` takes long, and far longer than every one from one of `others`. Once the node
/// is far, a single quick one of theirs will do, so that their stalls do not bring it back.
async fn is_far_from(node: &Node, peer: &Address, others: &[Address]) -> bool {
    let (host, mut own, mut theirs) = (&node.host, PATIENCE, vec![Vec::new(); others.len()]);
    for _ in 0..TRIPS {
        own = own.min(time_ping(host, peer).await.unwrap_or_default());
        if own < FAR {
            return false;
        }
        let calls = others.iter().map(|it| host.call(it, TimePing(peer.clone()), PATIENCE));
        for (trips, trip) in theirs.iter_mut().zip(join_all(calls).await) {
            trips.push(trip.ok().flatten().unwrap_or(PATIENCE));
        }
        sleep(PAUSE).await;
    }
    let enough = if node.lease.is_far.load(Relaxed) { 1 } else { TRIPS };
    theirs.iter().any(|trips| trips.iter().filter(|it| own > FARTHER * **it).count() >= enough)
}

async fn time_ping(host: &Host, peer: &Address) -> Option<Duration> {
    let started = Instant::now();
    host.call(peer, Ping, PATIENCE).await.ok().map(|()| started.elapsed())
}
