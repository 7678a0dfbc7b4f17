//! Takes a cancellation to its session's node, since a balancer may send it to any.
//!
//! Invariant: it is waited for. A client takes the closing of the connection to mean that its
//! cancellation has been acted on, and sends its next statement then.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tributary_host::requests;

use crate::Shared;

/// Waited out only if the session's node is silent, or the session is gone and another node is.
const PEER_PATIENCE: Duration = Duration::from_secs(5);

requests! {
    Cancel("gateway.cancel", Data) -> bool;
}

/// Is answered with whether the session with this key is on that node.
#[derive(Serialize, Deserialize)]
struct Cancel([u8; 8]);

pub fn answer_peers(shared: &Arc<Shared>) {
    let weak = Arc::downgrade(shared);
    shared.host.on_request(move |_, Cancel(key), responder| {
        responder.reply(weak.upgrade().is_some_and(|shared| shared.connections.cancel(key)));
    });
}

pub async fn anywhere(Shared { host, cluster, connections, .. }: &Shared, key: &[u8]) {
    let Ok(key) = key.try_into() else { return };
    if connections.cancel(key) {
        return;
    }
    let membership = cluster.membership();
    let peers = membership.live_nodes().iter().filter(|id| **id != cluster.node_id());
    let ask = |address| host.call(address, Cancel(key), PEER_PATIENCE);
    let mut answers: FuturesUnordered<_> =
        peers.filter_map(|id| membership.address(*id)).map(ask).collect();
    while answers.next().await.is_some_and(|has_session| has_session != Ok(true)) {}
}
