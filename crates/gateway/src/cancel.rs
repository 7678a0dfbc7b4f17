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
    Cancel("gateway.cancel", Data) -> Option<bool>;
}

/// Is answered as by [`here`].
#[derive(Serialize, Deserialize)]
struct Cancel([u8; 8]);

pub fn answer_peers(shared: &Arc<Shared>) {
    let weak = Arc::downgrade(shared);
    shared.host.on_request(move |_, Cancel(key), responder| {
        let Some(shared) = weak.upgrade() else { return responder.reply(None) };
        shared.host.clone().spawn(async move { responder.reply(here(&shared, key).await) });
    });
}

/// `None` unless the session is on this node. Otherwise, whether the pool has told PostgreSQL all that it needs to.
async fn here(shared: &Shared, key: [u8; 8]) -> Option<bool> {
    shared.connections.cancel(key).then_some(())?;
    Some(shared.relaying.pool.cancel(u64::from_be_bytes(key)).await)
}

/// Returns whether the session is a pooled one.
pub async fn anywhere(shared: &Shared, key: &[u8]) -> bool {
    let Ok(key) = key.try_into() else { return false };
    if let Some(is_pooled) = here(shared, key).await {
        return is_pooled;
    }
    let Shared { host, cluster, .. } = shared;
    let membership = cluster.membership();
    let peers = membership.live_nodes().iter().filter(|id| **id != cluster.node_id());
    let ask = |address| host.call(address, Cancel(key), PEER_PATIENCE);
    let mut answers: FuturesUnordered<_> =
        peers.filter_map(|id| membership.address(*id)).map(ask).collect();
    while let Some(answer) = answers.next().await {
        if let Ok(Some(is_pooled)) = answer {
            return is_pooled;
        }
    }
    false
}
