//! What each cache holds and how it is doing, for people to look at.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::Cluster;
use tributary_host::{Host, Lane, Message, Request};
use tributary_schema::CacheId;

use crate::caches::Caches;

/// The figures are for people, who would rather miss a node's than wait for it.
const PATIENCE: Duration = Duration::from_millis(500);

/// A read counts on the node that the client asked, and a key on each node that holds it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CacheStats {
    pub keys: u64,
    pub bytes: u64,
    pub hits: u64,
    pub misses: u64,
    /// The CPU time that its hits would have taken as fills, and that its changes have taken.
    pub saved: Duration,
    pub upkeep: Duration,
}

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
    let nodes = membership.live_nodes().iter().filter_map(|node| membership.address(*node));
    let calls: Vec<_> = nodes.map(|node| host.call(node, Ask, PATIENCE)).collect();
    let mut totals = BTreeMap::<CacheId, CacheStats>::new();
    for (cache, stats) in join_all(calls).await.into_iter().flatten().flatten() {
        let total = totals.entry(cache).or_default();
        total.keys += stats.keys;
        total.bytes += stats.bytes;
        total.hits += stats.hits;
        total.misses += stats.misses;
        total.saved += stats.saved;
        total.upkeep += stats.upkeep;
    }
    totals
}

pub fn answer(host: &Host, caches: Arc<Caches>) {
    host.on_request(move |_, Ask, responder| responder.reply(caches.local_stats()));
}
