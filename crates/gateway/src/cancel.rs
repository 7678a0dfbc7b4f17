//! Takes a cancellation to its session's node, since a balancer may send it to any.
//!
//! Invariant: it is waited for. A client takes the closing of the connection to mean that its
//! cancellation has been acted on, and sends its next statement then. So a copy that comes later does nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tributary_host::requests;

use crate::Shared;

/// Waited out only if the session's node is silent, or the session is gone and another node is.
const PEER_PATIENCE: Duration = Duration::from_secs(5);
/// How many cancellations from peers a node remembers having acted on.
const REMEMBERED: usize = 4096;

requests! {
    Cancel("gateway.cancel", Data) -> bool;
}

/// Is answered with whether the session with this key is on that node.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Cancel {
    key: [u8; 8],
    /// Tells its copies, which take different ways, from a later cancellation.
    nonce: u64,
}

pub fn answer_peers(shared: &Arc<Shared>) {
    let weak = Arc::downgrade(shared);
    let served = Mutex::new(VecDeque::new());
    shared.host.on_request(move |_, cancel: Cancel, responder| {
        let served = &mut *served.lock();
        if served.contains(&cancel) {
            return responder.reply(true);
        }
        let has_session = weak.upgrade().is_some_and(|it| it.connections.cancel(cancel.key));
        if has_session {
            served.push_front(cancel);
            served.truncate(REMEMBERED);
        }
        responder.reply(has_session);
    });
}

pub async fn anywhere(Shared { host, cluster, connections, .. }: &Shared, key: &[u8]) {
    let Ok(key) = key.try_into() else { return };
    if connections.cancel(key) {
        return;
    }
    let membership = cluster.membership();
    let peers = membership.live_nodes().iter().filter(|id| **id != cluster.node_id());
    let peers = Vec::from_iter(peers.filter_map(|id| membership.address(*id)));
    let cancel = Cancel { key, nonce: host.random() };
    let mut answers: FuturesUnordered<_> =
        peers.iter().map(|to| host.call_any_way(to, &peers, cancel, PEER_PATIENCE)).collect();
    while answers.next().await.is_some_and(|has_session| has_session != Ok(true)) {}
}
