//! Turns one node's counters into rates, and adds up those of many nodes.
//!
//! Each node takes its own differences, so one that restarts or stops answering leaves no spike.
//! Invariant: a [`Reading`] has a bounded number of keys and queries, however many are merged.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tributary_epoch::NodeId;
use tributary_gateway::{Usages, merge_usages};
use tributary_schema::{CacheId, SourceId};

use crate::Parts;

/// Sooner than this, the last rates are given again.
pub const SHORTEST_INTERVAL: Duration = Duration::from_millis(500);
/// Later than this, nobody was looking, and the meter starts afresh.
const LONGEST_INTERVAL: Duration = Duration::from_secs(10);
pub const SETTLE_PATIENCE: Duration = Duration::from_millis(250);
/// Hot keys are sampled, so they are averaged over about this many readings.
const SMOOTHING: u32 = 8;
const KEPT_KEYS: usize = 64;
const KEPT_QUERIES: usize = 24;

/// Something that is summed over nodes: a rate per second, or a level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Series {
    Hits(CacheId),
    Misses(CacheId),
    Upqueries(CacheId, SourceId),
    Keys(CacheId),
    Bytes(CacheId),
    UncachedReads,
    Writes,
    Refusals,
    AnsweredUpqueries,
    /// By the bucket of a histogram.
    ReadTime(usize),
    WriteTime(usize),
    Freshness(usize),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Vitals {
    pub reads: Option<f64>,
    pub writes: Option<f64>,
    pub upqueries: Option<f64>,
    pub lag: f64,
    pub memory: f64,
    pub budget: f64,
    pub connections: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Reading {
    pub nodes: BTreeMap<NodeId, Vitals>,
    pub sums: BTreeMap<Series, f64>,
    /// Reads per second, by cache and arguments.
    pub hot_keys: BTreeMap<(CacheId, String), f64>,
    pub queries: Usages,
}

impl Reading {
    pub fn merge(&mut self, other: Reading) {
        self.nodes.extend(other.nodes);
        add(&mut self.sums, other.sums);
        add(&mut self.hot_keys, other.hot_keys);
        merge_usages(&mut self.queries, other.queries, KEPT_QUERIES);
        keep_greatest(&mut self.hot_keys, KEPT_KEYS, |rate| *rate);
    }
}

fn add<K: Ord>(sums: &mut BTreeMap<K, f64>, more: impl IntoIterator<Item = (K, f64)>) {
    more.into_iter().for_each(|(key, amount)| *sums.entry(key).or_default() += amount);
}

pub fn greatest_first<K, V>(
    entries: impl IntoIterator<Item = (K, V)>,
    size: impl Fn(&V) -> f64,
) -> impl Iterator<Item = (K, V)> {
    let mut entries: Vec<_> = entries.into_iter().collect();
    entries.sort_by(|(_, a), (_, b)| size(b).total_cmp(&size(a)));
    entries.into_iter()
}

fn keep_greatest<K: Ord, V>(map: &mut BTreeMap<K, V>, count: usize, size: impl Fn(&V) -> f64) {
    *map = greatest_first(std::mem::take(map), size).take(count).collect();
}

pub fn sum(sums: &BTreeMap<Series, f64>, wanted: impl Fn(Series) -> bool) -> f64 {
    sums.iter().filter(|(series, _)| wanted(**series)).fold(0.0, |sum, (_, amount)| sum + amount)
}

pub fn is_read(series: Series) -> bool {
    matches!(series, Series::Hits(_) | Series::Misses(_) | Series::UncachedReads)
}

#[derive(Default)]
pub struct Rates {
    read_at: Option<Instant>,
    counts: BTreeMap<Series, f64>,
    /// How many intervals it has measured since it started afresh.
    intervals: u32,
    rates: BTreeMap<Series, f64>,
    hot_keys: BTreeMap<(CacheId, String), f64>,
}

impl Rates {
    fn advance(&mut self, parts: &Parts) {
        let interval = self.read_at.map_or(Duration::MAX, |at| at.elapsed());
        if interval < SHORTEST_INTERVAL {
            return;
        }
        let (counts, sampled) = (counts(parts), parts.gateway.sample_for(LONGEST_INTERVAL));
        let before = std::mem::take(self);
        if interval <= LONGEST_INTERVAL {
            let seconds = interval.as_secs_f64();
            let rate = |(series, count): (&Series, &f64)| {
                (*series, (count - before.counts.get(series).unwrap_or(&0.0)).max(0.0) / seconds)
            };
            self.rates = counts.iter().map(rate).filter(|(_, rate)| *rate > 0.0).collect();
            self.intervals = before.intervals.saturating_add(1);
            let weight = 1.0 / f64::from(self.intervals.min(SMOOTHING));
            let faded = before.hot_keys.into_iter().map(|(key, rate)| (key, rate * (1.0 - weight)));
            let fresh =
                sampled.into_iter().map(|(key, reads)| (key, reads as f64 / seconds * weight));
            add(&mut self.hot_keys, faded.chain(fresh));
            keep_greatest(&mut self.hot_keys, KEPT_KEYS, |rate| *rate);
        }
        (self.read_at, self.counts) = (Some(Instant::now()), counts);
    }
}

fn counts(Parts { host, cluster, views, gateway, .. }: &Parts) -> BTreeMap<Series, f64> {
    let total = |family| host.metrics().total(family);
    let tally = gateway.tally();
    let mut counts =
        vec![(Series::UncachedReads, tally.uncached), (Series::Refusals, tally.refusals)];
    counts.extend((0..).map(Series::ReadTime).zip(tally.read_times));
    counts.extend((0..).map(Series::WriteTime).zip(tally.write_times));
    counts.extend((0..).map(Series::Freshness).zip(cluster.freshness()));
    for (cache, stats) in views.local_stats() {
        counts.extend([(Series::Hits(cache), stats.hits), (Series::Misses(cache), stats.misses)]);
    }
    let upqueries = views.upqueries().into_iter();
    counts
        .extend(upqueries.map(|(cache, source, count)| (Series::Upqueries(cache, source), count)));
    let totals = [
        (Series::Writes, total("tributary_writes_total")),
        (Series::AnsweredUpqueries, total("tributary_upqueries_total")),
    ];
    counts.into_iter().map(|(series, count)| (series, count as f64)).chain(totals).collect()
}

/// This node alone.
pub async fn read(parts: &Parts) -> Reading {
    let Parts { host, cluster, views, gateway, .. } = parts;
    let asked = Instant::now();
    _ = timeout(SETTLE_PATIENCE, cluster.wait_settled(cluster.newest())).await;
    let lag = cluster.lag().max(asked.elapsed()).as_secs_f64();

    let mut meter = parts.meter.lock();
    meter.advance(parts);
    let mut sums = meter.rates.clone();
    let rate = |wanted: fn(Series) -> bool| (meter.intervals > 0).then(|| sum(&sums, wanted));
    let vitals = Vitals {
        reads: rate(is_read),
        writes: rate(|series| series == Series::Writes),
        upqueries: rate(|series| series == Series::AnsweredUpqueries),
        lag,
        memory: host.metrics().total("tributary_cache_bytes"),
        budget: host.metrics().total("tributary_cache_budget_bytes"),
        connections: host.metrics().total("tributary_connections"),
    };
    for (cache, stats) in views.local_stats() {
        sums.insert(Series::Keys(cache), stats.keys as f64);
        sums.insert(Series::Bytes(cache), stats.bytes as f64);
    }
    Reading {
        nodes: BTreeMap::from([(cluster.node_id(), vitals)]),
        sums,
        hot_keys: meter.hot_keys.clone(),
        queries: greatest_first(gateway.usages(), |it| it.weight().as_secs_f64())
            .take(KEPT_QUERIES)
            .collect(),
    }
}
