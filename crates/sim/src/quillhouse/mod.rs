//! The benchmark's data and traffic on a simulated cluster, to count what a request costs.
//!
//! Simulated time says nothing about speed. But messages and bytes are the real ones, and a cost
//! that grows with the cluster shows in them long before there are machines to show it on.
//!
//! Invariant: every node brings the same data, memory and traffic, whatever the cluster's size.

mod load;
mod traffic;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tributary_bench::quillhouse::{Data, Model, Query, WRITE_SHARE};
use tributary_host::memory::{Conditions, Stalls};

use self::traffic::Traffic;
use crate::{Fleet, Layout, Verdict};

const ZIPF: f64 = 1.15;
/// The share of all distinct results that view memory has room for.
const VIEW_SHARE: f64 = 0.1;
/// The messages that reads and the upkeep of their results cause, by the start of their names.
const FOR_READS: [&str; 5] = ["view.read", "shard.read", "shard.gather", "shard.ping", "mirror."];

/// One run.
#[derive(Clone, Debug, clap::Args)]
pub struct Setting {
    #[arg(long, default_value_t = 40)]
    pub nodes: usize,
    /// How much data each node brings, where 1 is the whole of Quillhouse
    #[arg(long, default_value_t = 0.00001)]
    pub scale_each: f64,
    /// Requests a second for each node
    #[arg(long, default_value_t = 100)]
    pub rate_each: usize,
    #[arg(long, default_value_t = WRITE_SHARE)]
    pub write_share: f64,
    /// Simulated seconds before counting starts, and then of counting
    #[arg(long, default_value_t = 10)]
    pub seconds: u64,
    /// Each node's memory for tables and sources, in bytes
    #[arg(long, default_value_t = 16 << 20)]
    pub storage_cache: usize,
    /// Each node's memory for results, in bytes [default: its share of a tenth of them all]
    #[arg(long)]
    pub view_memory: Option<usize>,
    /// With more shards and slower epochs, a few nodes hear the frames of a far larger cluster
    /// [default: one for each node]
    #[arg(long)]
    pub shards: Option<usize>,
    /// As for a node, in milliseconds
    #[arg(long)]
    pub write_beat: Option<u64>,
    /// How many milliseconds a message takes
    #[arg(long, default_value_t = 1)]
    pub delay: u64,
    /// And up to so many more
    #[arg(long, default_value_t = 0)]
    pub jitter: u64,
    /// The share of tasks that wait for a core when they are woken, for up to 10 ms
    #[arg(long, default_value_t = 0.0)]
    pub stalls: f64,
    /// Have relays among more nodes than this
    #[arg(long)]
    pub flat_nodes: Option<usize>,
    /// Requests a second from each client, which sends one at a time
    #[arg(long, default_value_t = 25)]
    pub client_rate: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// What the cluster's counters rose by while it was being counted.
pub struct Costs {
    nodes: usize,
    requests: f64,
    /// How long each took, in order.
    writes: Vec<Duration>,
    counters: BTreeMap<String, f64>,
}

impl Setting {
    /// The runtime's time must be paused.
    pub async fn run(&self) -> Verdict<Costs> {
        let data = Data::new(self.seed, self.scale_each * self.nodes as f64);
        let model = data.and_then(|data| Model::new(data, ZIPF, 0, true));
        let model = model.map_err(|error| error.to_string())?;
        let fleet = Fleet::start(self.seed, self.layout(&model)).await?;
        load::load(&fleet, &model.data).await?;
        let [delay, jitter] = [self.delay, self.jitter].map(Duration::from_millis);
        fleet.network.set_conditions(Conditions { delay, jitter, ..Conditions::default() });
        let (probability, longest) = (self.stalls, Duration::from_millis(10));
        fleet.network.set_stalls(Stalls { probability, longest, work: Duration::ZERO });

        let traffic = Traffic::new(self, &fleet, &model);
        traffic.run().await?;
        let before = counters(&fleet);
        let (requests, mut writes) = traffic.run().await?;
        writes.sort_unstable();
        let mut counters = counters(&fleet);
        counters.iter_mut().for_each(|(name, count)| *count -= before.get(name).unwrap_or(&0.0));
        traffic.check_answers().await?;
        fleet.check_alive()?;
        Ok(Costs { nodes: self.nodes, requests: requests as f64, writes, counters })
    }

    fn layout(&self, model: &Model) -> Layout {
        let results: u64 = Query::ALL.map(|query| model.wire_size(query)).iter().sum();
        let shards = self.shards.unwrap_or(self.nodes);
        let mut layout = Layout { nodes: self.nodes, shards, ..Layout::default() };
        layout.config.cluster.epochs = Default::default();
        let share = (results as f64 * VIEW_SHARE) as usize / self.nodes;
        layout.config.cache_memory = self.view_memory.unwrap_or(share);
        if let Some(beat) = self.write_beat {
            layout.config.cluster.epochs.tick = Duration::from_millis(beat);
        }
        if let Some(nodes) = self.flat_nodes {
            layout.config.cluster.epochs.flat_nodes = nodes;
        }
        layout.config.lookup_memory = self.storage_cache;
        layout.config.cluster.epochs.inline_bytes = 2048;
        layout
    }
}

/// Each counter, with its labels, summed over the nodes.
fn counters(fleet: &Fleet) -> BTreeMap<String, f64> {
    let mut sums = BTreeMap::new();
    for node in fleet.nodes() {
        let text = node.host.metrics().render();
        let lines = text.lines().filter_map(|line| line.strip_prefix("tributary_"));
        for (name, count) in lines.filter_map(|line| line.rsplit_once(' ')) {
            if name.contains("_total") || name.contains("_count") || name.contains("_sum") {
                *sums.entry(name.to_owned()).or_default() += count.parse().unwrap_or(0.0);
            }
        }
    }
    sums
}

impl Costs {
    fn sum(&self, start: &str) -> f64 {
        let named = self.counters.iter().filter(|(name, _)| name.starts_with(start));
        named.map(|(_, count)| count).sum()
    }

    /// Calls between nodes for reads and their maintenance, for each request.
    pub fn calls(&self) -> f64 {
        let calls = |kind| self.sum(&format!("peer_received_total{{type=\"{kind}"));
        FOR_READS.map(calls).iter().sum::<f64>() / self.requests
    }

    /// All bytes that nodes received from their peers, for each request.
    pub fn bytes(&self) -> f64 {
        (self.sum("peer_received_bytes_total") + self.sum("peer_reply_bytes_total")) / self.requests
    }

    /// Bytes of frames into one node, for each write.
    pub fn frame_bytes(&self) -> f64 {
        let bytes = self.sum("peer_received_bytes_total{type=\"epoch.down");
        bytes / self.nodes as f64 / self.writes.len() as f64
    }

    /// Messages and calls between nodes, other than those for reads, for each write.
    pub fn messages(&self) -> f64 {
        (self.sum("peer_received_total") - self.calls() * self.requests) / self.writes.len() as f64
    }

    /// Syncs of a log, for each write.
    pub fn syncs(&self) -> f64 {
        self.sum("raft_sync_seconds_count") / self.writes.len() as f64
    }

    /// The time within which so many percent of the writes were acknowledged.
    pub fn write_time(&self, percent: usize) -> Duration {
        self.writes.get(self.writes.len() * percent / 100).copied().unwrap_or_default()
    }

    pub fn hit_rate(&self) -> f64 {
        let hits = self.sum("cache_hits_total");
        hits / (hits + self.sum("cache_misses_total"))
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in self.counters.iter().filter(|(_, count)| **count > 0.0) {
            if !name.contains("_sum") {
                write!(f, "{:12.4} {name}", count / self.requests)?;
                match self.counters.get(&name.replace("_seconds_count", "_seconds_sum")) {
                    Some(sum) if name.contains("_seconds_count") => {
                        writeln!(f, ", of {:.1} ms", 1e3 * sum / count)?
                    }
                    _ => writeln!(f)?,
                }
            }
        }
        write!(
            f,
            "{} nodes, {} requests, {:.1}% hits. For each request: {:.3} calls for reads, {:.0} \
             bytes from peers. For each write: {:.0} bytes of frames into a node, {:.1} messages \
             and {:.2} syncs. A write took {:?} at the median, and {:?} at p99.",
            self.nodes,
            self.requests,
            100.0 * self.hit_rate(),
            self.calls(),
            self.bytes(),
            self.frame_bytes(),
            self.messages(),
            self.syncs(),
            self.write_time(50),
            self.write_time(99),
        )
    }
}
