//! What each cache holds and how it is doing, for people to look at.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_host::{Lane, Message, Request};
use tributary_schema::{CacheId, SourceId};

use crate::Views;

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

impl Views {
    /// This node's share.
    pub fn local_stats(&self) -> BTreeMap<CacheId, CacheStats> {
        let caches = self.0.caches.pin();
        let stats = caches.iter().map(|(id, cache)| {
            let (keys, bytes) = (cache.keys.load(Relaxed) as u64, cache.bytes.load(Relaxed) as u64);
            let (hits, misses) = (cache.hits.get(), cache.misses.get());
            let (saved, upkeep) =
                (cache.fill_cost.usual().mul_f64(hits as f64), cache.upkeep.spent());
            (*id, CacheStats { keys, bytes, hits, misses, saved, upkeep })
        });
        stats.collect()
    }

    /// How many key lookups this node's fills have made, for each cache and source.
    pub fn upqueries(&self) -> Vec<(CacheId, SourceId, u64)> {
        let caches = self.0.caches.pin();
        let counts = caches.iter().flat_map(|(id, cache)| {
            let sources = cache.definition.sources.iter().zip(&cache.upqueries);
            sources.map(|(source, count)| (*id, *source, count.get()))
        });
        counts.collect()
    }

    /// Summed over the nodes that answer.
    pub async fn stats(&self) -> BTreeMap<CacheId, CacheStats> {
        let membership = self.0.cluster.membership().clone();
        let nodes = membership.live_nodes().iter().filter_map(|node| membership.address(*node));
        let calls: Vec<_> = nodes.map(|node| self.0.host.call(node, Ask, PATIENCE)).collect();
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

    pub(crate) fn answer_stats(&self) {
        let views = self.clone();
        self.0.host.on_request(move |_, Ask, responder| responder.reply(views.local_stats()));
    }
}
