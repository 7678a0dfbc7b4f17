//! The caches that have been read on this node, and what it counts of each.
//!
//! Invariant: a cache has a handle only while all of its sources are published.

pub mod oversized;
pub mod published;
pub mod stats;
pub mod tally;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tributary_epoch::Cluster;
use tributary_host::{Counter, Host, MetricName};
use tributary_schema::{CacheId, Catalog, SourceId};
use tributary_value::SqlState;

use crate::cache::oversized::TooLarge;
use crate::cache::published::{CacheHandle, Published};
use crate::cache::tally::{Tally, Way};

const HITS: (&str, &str) = ("tributary_cache_hits_total", "Reads answered by a resident result.");
const MISSES: (&str, &str) =
    ("tributary_cache_misses_total", "Reads that found no resident result.");
const READS: (&str, &str) =
    ("tributary_cache_reads_total", "Clients' reads of caches, by the way that each was answered.");
const FILLS: (&str, &str) =
    ("tributary_cache_fills_total", "Keys whose results were asked of the shards.");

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
    /// Of a key that was read lately.
    pub too_large: Option<TooLarge>,
    /// The code of an error that lately made a read do without it. The message might show a row.
    pub bypassed_for: Option<SqlState>,
}

pub struct Caches {
    host: Host,
    cluster: Cluster,
    published: papaya::HashMap<CacheId, CacheHandle, FxBuildHasher>,
}

impl Caches {
    pub fn new(host: Host, cluster: Cluster) -> Self {
        for (name, help) in [HITS, MISSES, READS, FILLS] {
            host.metrics().counter(name, help);
        }
        Self { host, cluster, published: papaya::HashMap::default() }
    }

    /// `None` until its plan is vouched for and its sources are published, and again once it is dropped.
    pub fn handle_of(&self, id: CacheId) -> Option<CacheHandle> {
        let caches = self.published.pin();
        if let Some(handle) = caches.get(&id) {
            return Some(handle.clone());
        }
        let schema = self.cluster.schema();
        if schema.catalog.has_older_plans() {
            return None;
        }
        let definition = schema.catalog.caches.get(&id)?.clone();
        let published = schema.published(&definition.sources)?;
        let handle = caches.get_or_insert(id, Arc::new(Published::new(definition, published)));
        for (name, help, counter) in counters(handle) {
            self.host.metrics().enlist(name, help, counter);
        }
        Some(handle.clone())
    }

    /// Those that have been read on this node.
    pub fn handles(&self) -> Vec<CacheHandle> {
        self.published.pin().values().cloned().collect()
    }

    /// Forgets the caches that were dropped by the time of `catalog`, and their counts.
    pub fn forget_dropped(&self, catalog: &Catalog) {
        let caches = self.published.pin();
        for (id, cache) in caches.iter().filter(|(id, _)| was_dropped(**id, catalog)) {
            for (name, _, counter) in counters(cache) {
                self.host.metrics().retire(name, counter);
            }
            caches.remove(id);
        }
    }

    /// This node's share.
    pub fn local_stats(&self) -> BTreeMap<CacheId, CacheStats> {
        let caches = self.published.pin();
        let stats = caches.iter().map(|(id, cache)| {
            let (mut keys, mut bytes) = (0, 0);
            for plan in cache.plans() {
                let [pages, of_pages] = plan.shelves.totals();
                keys += (pages + plan.keys.load(Relaxed)) as u64;
                bytes +=
                    (of_pages + plan.bytes.load(Relaxed) + plan.shared_bytes.load(Relaxed)) as u64;
            }
            let (hits, misses) = (cache.tally.hits.get(), cache.tally.misses.get());
            let fill = cache.plans().map(|it| it.fill_cost.usual()).max().unwrap_or_default();
            // A read that runs a page's program again has saved nothing.
            let spared = hits.saturating_sub(cache.tally.reruns.get());
            let (saved, upkeep) =
                (fill.mul_f64(spared as f64), cache.plans().map(|it| it.upkeep.spent()).sum());
            let too_large = cache.plans().filter_map(|it| it.oversized.latest()).max();
            let bypassed_for = cache.latest_bypass();
            (*id, CacheStats { keys, bytes, hits, misses, saved, upkeep, too_large, bypassed_for })
        });
        stats.collect()
    }

    /// How many key lookups this node's fills have made, for each cache and source.
    pub fn upqueries(&self) -> Vec<(CacheId, SourceId, u64)> {
        let caches = self.published.pin();
        let counts = caches.iter().flat_map(|(id, cache)| {
            let sources = cache.definition.sources.iter().zip(&cache.upqueries);
            sources.map(|(source, count)| (*id, *source, count.get()))
        });
        counts.collect()
    }
}

/// A catalog also lacks the caches that were made after it, and those may have been read by now.
pub fn was_dropped(id: CacheId, catalog: &Catalog) -> bool {
    id.0 <= catalog.last_id && !catalog.caches.contains_key(&id)
}

/// Each with its name and help among the metrics.
fn counters(cache: &Published) -> impl Iterator<Item = (MetricName, &'static str, &Counter)> {
    let (Tally { hits, misses, ways, failures, .. }, name) =
        (&cache.tally, &*cache.definition.name);
    let totals =
        [(HITS, hits), (MISSES, misses), (FILLS, &cache.fills)].map(|(metric, counter)| {
            (MetricName::labelled(metric.0, &[("cache", name)]), metric.1, counter)
        });
    let ways = Way::LABELS.into_iter().zip(ways).chain([("failed", failures)]);
    totals.into_iter().chain(ways.map(move |(way, counter)| {
        (MetricName::labelled(READS.0, &[("cache", name), ("way", way)]), READS.1, counter)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_that_is_newer_than_a_catalog_is_not_taken_for_dropped() {
        let mut catalog = Catalog::default();
        let (older, newer) = (CacheId(catalog.next_id()), CacheId(catalog.clone().next_id()));
        assert!(was_dropped(older, &catalog));
        assert!(!was_dropped(newer, &catalog));
    }
}
