//! Scenarios: each puts a cluster through one hard thing, and states its bars and whether they were
//! met. crates/bench/SCENARIOS.md describes them.
//!
//! Invariant: every answer is judged as in the main benchmark. A wrong one fails the command, and
//! so does a missed bar that counts what is promised. The others depend on the machine, and are only reported.

mod archive;
mod batch;
mod bystanders;
mod costs;
mod crash;
mod crowd;
mod failover;
mod herd;
mod lost_shard;
mod memory;
mod overload;
mod race;
mod rebuild;
mod reseat;
mod residency;
mod scene;
mod straggler;
mod watch;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Arg;

use crate::series::Series;

#[derive(clap::Subcommand)]
pub enum Scenario {
    /// Evict one key again and again while everyone reads it
    Herd(herd::Options),
    /// Evict and refill the hottest keys under as many writes as the cluster holds
    Race(race::Options),
    /// Kill a node whose memory is full, and bring it back cold
    Crash(crash::Options),
    /// Take away one shard's majority, under writes that cross shards
    #[command(mut_arg("nodes", default("5")), mut_arg("shards", default("5")))]
    LostShard(lost_shard::Options),
    /// Kill the sequencer's leader
    #[command(mut_arg("duration", default("10")))]
    LostSequencer(crash::Options),
    /// Kill, pause, stop or throttle one node, and time the others' writes
    Failover(failover::Options),
    /// Kill a node for so long that its replicas are copied to the others, and bring it back
    #[command(mut_arg("nodes", default("5")))]
    Rebuild(rebuild::Options),
    /// Kill two nodes of five, time the refusals, and bring one of them back
    #[command(mut_arg("nodes", default("5")), mut_arg("shards", default("5")))]
    Reseat(reseat::Options),
    /// Offer far more misses, requests, writes or connections than the cluster can take
    Overload(overload::Options),
    /// Change very many rows in one UPDATE, beside the load
    #[command(mut_args(five_small_nodes), mut_arg("rows", default("50000")))]
    LargeUpdate(batch::Write),
    /// COPY votes for very many threads, beside the load
    #[command(mut_args(five_small_nodes), mut_arg("rows", default("400000")))]
    BulkLoad(batch::Write),
    /// Create a cache that has to index every vote, beside the load
    #[command(mut_args(five_small_nodes))]
    NewCache(batch::Cache),
    /// Stop one node for half of its time, and see whether the others keep their caches
    #[command(mut_args(five_small_nodes), mut_arg("duration", default("100")))]
    SlowNode(straggler::Options),
    /// Crowd one node's cores with busy loops, and time the clients of the others
    #[command(mut_args(five_small_nodes), mut_arg("duration", default("15")))]
    #[command(mut_arg("nodes", default("3")))]
    NoisyNeighbour(straggler::Options),
    /// Compare a vote on a thread that very many resident feeds show with one that few do
    #[command(mut_arg("scale", default("0.0001")), mut_arg("view_memory", default("3GiB")))]
    FanOut(costs::FanOut),
    /// Compare a miss on a count of very many votes with one on a count of ten
    #[command(mut_arg("scale", default("0.0001")))]
    MissCost(costs::MissCost),
    /// Read ten times the view memory in results, and see how far the processes grow
    #[command(mut_arg("nodes", default("1")), mut_arg("scale", default("0.025")))]
    #[command(
        mut_arg("view_memory", default("256MiB")),
        mut_arg("storage_cache", default("32MiB"))
    )]
    Memory(memory::Options),
    /// Print an SVG plot of a scenario's CSV file, or of its saved output
    Plot {
        file: PathBuf,
        /// [default: the file's name]
        #[arg(long)]
        title: Option<String>,
    },
}

fn default(value: &'static str) -> impl FnOnce(Arg) -> Arg {
    move |arg| arg.default_value(value).required(false)
}

/// With one core, a node has nowhere to put background work out of its readers' way.
fn five_small_nodes(arg: Arg) -> Arg {
    match arg.get_id().as_str() {
        "nodes" => default("5")(arg),
        "cores_per_node" => default("1")(arg),
        "scale" => default("0.002")(arg),
        _ => arg,
    }
}

impl Scenario {
    pub async fn run(self) -> Result<()> {
        match self {
            Scenario::Herd(options) => options.run().await,
            Scenario::Race(options) => options.run().await,
            Scenario::Crash(options) => options.crash().await,
            Scenario::LostShard(options) => options.run().await,
            Scenario::LostSequencer(options) => options.lose_sequencer().await,
            Scenario::Failover(options) => options.run().await,
            Scenario::Rebuild(options) => options.run().await,
            Scenario::Reseat(options) => options.run().await,
            Scenario::Overload(options) => options.run().await,
            Scenario::LargeUpdate(options) => options.update().await,
            Scenario::BulkLoad(options) => options.copy().await,
            Scenario::NewCache(options) => options.create_cache().await,
            Scenario::SlowNode(options) => options.throttle().await,
            Scenario::NoisyNeighbour(options) => options.crowd().await,
            Scenario::FanOut(options) => options.run().await,
            Scenario::MissCost(options) => options.run().await,
            Scenario::Memory(options) => options.run().await,
            Scenario::Plot { file, title } => {
                let text = std::fs::read_to_string(&file);
                let text = text.with_context(|| format!("cannot read {}", file.display()))?;
                let name = file.file_stem().unwrap_or_default().to_string_lossy();
                print!("{}", Series::parse(&text)?.svg(title.as_deref().unwrap_or(&name)));
                Ok(())
            }
        }
    }
}
