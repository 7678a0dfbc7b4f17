//! What each cache holds and how it is doing, for people to look at.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, NodeId};
use tributary_host::{Host, Lane, Message, Request};
use tributary_schema::CacheId;

use crate::cache::{CacheStats, Caches};

/// Without a busy node's figures, its keys would seem to have been evicted. So it is waited for until
/// it is marked down, but not for as long as a statement may take.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Ask;

impl Message for Ask {
    const NAME: &'static str = "view.stats";
    const LANE: Lane = Lane::Reads;
}

impl Request for Ask {
    type Response = BTreeMap<CacheId, CacheStats>;
}

/// Summed over the nodes that answer.
pub async fn gather(host: &Host, cluster: &Cluster) -> BTreeMap<CacheId, CacheStats> {
    let membership = cluster.membership().clone();
    let ask = async |node: NodeId| {
        let mut changes = cluster.watch_membership();
        let is_down = async { changes.wait_for(|it| !it.is_live(node)).await.is_ok() };
        tokio::select! {
            biased;
            figures = host.call(membership.address(node)?, Ask, PATIENCE) => figures.ok(),
            _ = is_down => None,
        }
    };
    let calls: Vec<_> = membership.live_nodes().iter().copied().map(ask).collect();
    let mut totals = BTreeMap::<CacheId, CacheStats>::new();
    for (cache, stats) in join_all(calls).await.into_iter().flatten().flatten() {
        let total = totals.entry(cache).or_default();
        total.keys += stats.keys;
        total.bytes += stats.bytes;
        total.hits += stats.hits;
        total.misses += stats.misses;
        total.saved += stats.saved;
        total.upkeep += stats.upkeep;
        total.too_large = total.too_large.max(stats.too_large);
        total.bypassed_for = total.bypassed_for.or(stats.bypassed_for);
    }
    totals
}

pub fn answer(host: &Host, caches: Arc<Caches>) {
    host.on_request(move |_, Ask, responder| responder.reply(caches.local_stats()));
}
