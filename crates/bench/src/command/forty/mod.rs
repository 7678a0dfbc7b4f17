//! The rig for one of forty: one node is measured as if it were in a large cluster, on one machine.
//! crates/bench/FORTY.md says what is like forty machines, and what is not.
//!
//! Invariant: every run starts from the data as it was loaded, so the model is complete, and answers
//! are checked as in the main benchmark.

mod image;
mod table;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tokio::time::sleep;

use self::image::{Contents, Image};
use self::table::{Reading, Table};
use super::Output;
use super::setup::LEAST_VIEW_MEMORY;
use crate::client::Target;
use crate::data::Data;
use crate::engine::{Engine, Mix, Reads, Sample, Settings};
use crate::import::{Import, Part};
use crate::job::WRITE_SHARE;
use crate::machine::Cpus;
use crate::model::Model;
use crate::servers::rig::{Layout, Plan, Rig};
use crate::servers::{Hindrance, Servers};
use crate::verify::verify;

const OTHER_NODES: f64 = 39.0;
/// What each of the forty servers had, for its four threads or at scale 0.1.
const MOST_THREADS: usize = 4;
const CONNECTIONS_FOR_EACH_THREAD: usize = 512;
const CACHE_MEMORY_AT_SCALE_1: f64 = (290 << 20) as f64;
const STORAGE_CACHE_AT_SCALE_1: f64 = (80_u64 << 30) as f64;
/// A fifth of the target.
const RATE_FOR_EACH_THREAD: u32 = 5000;
/// The other nodes' clients have connections enough for writes that take this many seconds.
const SLOWEST_WRITE: f64 = 0.25;
const WRITES_FOR_EACH_CORE: f64 = 20_000.0;
const SECOND: Duration = Duration::from_secs(1);
/// Seconds of each step that are not measured, while queues form and slow nodes are noticed.
const LEAD_IN: u32 = 4;
/// Seconds for which a node that has been called slow goes without a lease, and some to spare.
const LONGEST_PROBATION: u32 = 40;
/// To stay saturated, the node is offered this many times what it has been answering.
const EXCESS: f64 = 1.5;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Step {
    /// At --rate, with no node stalling
    Quiet,
    /// At --rate, while neighbours stall
    Stalled,
    /// As much as the node answers, while neighbours stall
    Saturated,
    /// As much as the node answers, with no node stalling
    Peak,
}

#[derive(clap::Args)]
pub struct Options {
    /// What to measure, in this order
    #[arg(long, value_enum, value_delimiter = ',', default_value = "quiet,stalled,saturated")]
    steps: Vec<Step>,
    /// Seconds of each step
    #[arg(long, value_name = "SECONDS", default_value = "15")]
    duration: NonZeroU32,
    /// Seconds of load before the first
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    warmup: u32,
    /// Requests per second to the measured node [default: 5,000 for each thread]
    #[arg(long, value_name = "R")]
    rate: Option<NonZeroU32>,
    /// Writes per second from the other nodes' clients [default: 39 times the measured node's at --rate]
    #[arg(long, value_name = "R")]
    writes: Option<u32>,
    /// Threads of the measured node, each with a core to itself [default: 1 of 4 cores, 2 of 6, 4 of 10]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Connections to it [default: 512 for each thread]
    #[arg(long, value_name = "N")]
    connections: Option<NonZeroUsize>,
    /// Its memory for results [default: 29MiB at scale 0.1, and in proportion, but at least 2MiB]
    #[arg(long, value_name = "SIZE")]
    cache_memory: Option<ByteSize>,
    /// Its memory for mirrors and the like [default: 8GiB at scale 0.1, and in proportion]
    #[arg(long, value_name = "SIZE")]
    storage_cache: Option<ByteSize>,
    /// The round trip between any two nodes
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 2000)]
    round_trip: u64,
    /// For each neighbour that stalls, the percentage of its time that it loses
    #[arg(long, value_name = "PERCENT,...", value_delimiter = ',', default_value = "73,40,40,33,33,20", value_parser = clap::value_parser!(u8).range(1..100))]
    losses: Vec<u8>,
    /// Neighbours that never stall. With over 16 nodes in all, epochs follow a schedule
    #[arg(long, value_name = "N", default_value_t = 5)]
    steady: u8,
    /// Nodes that hold the data
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    stores: u8,
    /// Shards of the data
    #[arg(long, value_name = "N", default_value = "1")]
    shards: NonZeroUsize,
    /// Copies of each shard
    #[arg(long, value_name = "N", default_value = "3")]
    replicas: NonZeroUsize,
    /// The size of the data; 1 is 60 million users
    #[arg(long, default_value_t = 0.002)]
    scale: f64,
    /// What the data follows from [default: new each time that it is loaded]
    #[arg(long)]
    seed: Option<u64>,
    /// The skew of the keys
    #[arg(long, default_value_t = 1.15)]
    zipf: f64,
    /// Start from the data that is here, or load it and leave a copy here. That copy is never written to
    #[arg(long, value_name = "DIR")]
    image: Option<PathBuf>,
    /// Leave the nodes' data and logs here [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Run the nodes with another build's `tributary` [default: this one]
    #[arg(long, value_name = "FILE")]
    server: Option<PathBuf>,
    /// Cores to use: first the measured node's, then its clients', then those of all else [default: all]
    #[arg(long, value_name = "LIST")]
    cpus: Option<Cpus>,
    /// Cores of the measured node's clients [default: one for every two of its threads]
    #[arg(long, value_name = "N")]
    generator_cores: Option<NonZeroUsize>,
    /// Each node takes four ports from here on, at an address of its own from 127.0.8.1 on
    #[arg(long, value_name = "P", default_value_t = 7600)]
    base_port: u16,
    /// A shell command, such as a profiler, to run beside each step, with $PID, $STEP and $DURATION
    #[arg(long, value_name = "COMMAND")]
    beside: Option<String>,
    /// Also list every counter of the measured node, for each 1,000 reads
    #[arg(long)]
    counters: bool,
    /// Cold keys of each query to check afterwards, besides the hot, written and absent ones
    #[arg(long, value_name = "N", default_value_t = 1000)]
    check_keys: u64,
    #[command(flatten)]
    output: Output,
}

/// A rig under load.
struct Trial<'a> {
    options: &'a Options,
    rig: &'a Rig,
    /// The measured node's clients, and their usual rate.
    own: Engine,
    rate: f64,
    /// The writes of all other nodes' clients.
    others: Engine,
    stalls: Vec<Hindrance>,
    /// Everything that either engine did.
    total: Sample,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let (plan, clients_cpus) = self.plan()?;
        plan.proxy_cpus.confine()?;
        let (rig, model) = self.load(plan.clone()).await?;
        let mut trial = Trial::start(&self, &rig, (&plan, clients_cpus), &model).await?;
        let mut table = Table::default();
        for step in &self.steps {
            table.add(*step, &trial.measure(*step).await?, self.counters);
        }
        let mut total = trial.stop().await?;
        rig.proxy.set_round_trip(Duration::ZERO);
        eprintln!("checking");
        let threads = plan.proxy_cpus.len();
        let verified = verify(&both(&rig).target, &model, self.check_keys, threads).await?;
        total.add(&verified.findings);

        println!("\n{table}");
        total.complaints.iter().for_each(|complaint| println!("wrong: {complaint}"));
        let (Sample { wrong, stale, .. }, reads) = (&total, total.read_count());
        self.output.emit(&serde_json::json!({
            "steps": table.json(), "reads": reads, "wrong": wrong, "stale": stale,
            "results_afterwards": verified.results,
        }))?;
        println!(
            "forty: {wrong} wrong and {stale} stale of {reads} reads (scale {}, {} nodes, {} threads, {} for results)",
            self.scale,
            plan.nodes(),
            plan.own_cpus.len(),
            ByteSize(plan.cache_memory),
        );
        ensure!(*wrong == 0, "the run is void");
        Ok(())
    }

    /// Also returns the cores of the measured node's clients.
    fn plan(&self) -> Result<(Plan, Cpus)> {
        let all = self.cpus.clone().map_or_else(Cpus::allowed, Ok)?;
        let usual = (all.len() / 2).saturating_sub(1).clamp(1, MOST_THREADS);
        let threads = self.threads.map_or(usual, NonZeroUsize::get);
        let clients = self.generator_cores.map_or(threads.div_ceil(2), NonZeroUsize::get);
        let (Some(own_cpus), Some(clients_cpus), Some(proxy_cpus), Some(others_cpus)) = (
            all.slice(0, threads),
            all.slice(threads, clients),
            all.slice(threads, usize::MAX),
            all.slice(threads + clients, usize::MAX),
        ) else {
            anyhow::bail!("this needs at least {} cores", threads + clients + 1);
        };
        let cache_memory = LEAST_VIEW_MEMORY.max((CACHE_MEMORY_AT_SCALE_1 * self.scale) as u64);
        let storage_cache = (STORAGE_CACHE_AT_SCALE_1 * self.scale) as u64;
        let (stores, shards, replicas) =
            (self.stores.into(), self.shards.get(), self.replicas.get());
        let plan = Plan {
            program: self.server.clone().map_or_else(std::env::current_exe, Ok)?,
            layout: Layout { stores, shards, replicas, base_port: self.base_port },
            steady: self.steady.into(),
            stalling: self.losses.len(),
            own_cpus,
            others_cpus,
            proxy_cpus,
            cache_memory: self.cache_memory.map_or(cache_memory, |size| size.0),
            storage_cache: self.storage_cache.map_or(storage_cache, |size| size.0),
            dir: self.dir.clone(),
        };
        Ok((plan, clients_cpus))
    }

    /// Returns once all nodes serve.
    async fn load(&self, plan: Plan) -> Result<(Rig, Arc<Model>)> {
        let image = self.image.as_deref().map(Image);
        let found = image.map(Image::contents).transpose()?.flatten();
        let seed = self.seed.or(found.map(|it| it.seed)).unwrap_or(rand::random::<u32>().into());
        let contents = Contents { seed, scale: self.scale, layout: plan.layout };
        let model = Arc::new(Model::new(Data::new(seed, self.scale)?, self.zipf, 0, true)?);
        let connections = 2 * plan.others_cpus.len();
        let mut rig = Rig::new(plan).await?;
        if let Some((image, found)) = image.zip(found) {
            ensure!(found == contents, "--image has {found:?}, and not {contents:?}");
            image.restore(&rig)?;
        } else {
            rig.found().await?;
            let import =
                Import { part: Part::WHOLE, connections, caches_first: false, is_automatic: false };
            let imported = import.run(&rig.stores().target, &model).await?;
            rig.stores().settle_after(&imported).await;
            if let Some(image) = image {
                image.save(&mut rig, contents)?;
            }
        }
        if image.is_some() {
            rig.found().await?;
        }
        rig.proxy.set_round_trip(Duration::from_micros(self.round_trip));
        rig.grow().await?;
        Ok((rig, model))
    }
}

/// The measured node, and then a store.
fn both(rig: &Rig) -> Servers {
    let sql = [rig.measured(), rig.stores()].map(|mut it| it.target.sql.swap_remove(0));
    Servers::remote(sql.into(), Vec::new())
}

impl<'a> Trial<'a> {
    /// Returns once the node is warm.
    async fn start(
        options: &'a Options,
        rig: &'a Rig,
        (plan, cpus): (&Plan, Cpus),
        model: &Arc<Model>,
    ) -> Result<Trial<'a>> {
        let engine = |mix, servers: Servers, cpus, connections| {
            let target = Target { lean: true, ..servers.target.clone() };
            let settings = Settings { target, cpus, connections, pipeline: 1, polls: false };
            Engine::start_with(mix, settings, model.clone())
        };
        let threads = plan.own_cpus.len();
        let usual = RATE_FOR_EACH_THREAD * threads as u32;
        let rate = f64::from(options.rate.map_or(usual, NonZeroU32::get));
        let usual = CONNECTIONS_FOR_EACH_THREAD * threads;
        let connections = options.connections.map_or(usual, NonZeroUsize::get);
        let own = engine(Mix { near: 1, ..Mix::QUILLHOUSE }, both(rig), cpus, connections).await?;

        let writes = options.writes.map_or(OTHER_NODES * WRITE_SHARE * rate, f64::from);
        let cores = (writes / WRITES_FOR_EACH_CORE) as usize + 1;
        let cpus = plan.others_cpus.slice(0, cores).expect("there is a core");
        // Writes may hold only half of an engine's connections.
        let connections = 2 * (writes * SLOWEST_WRITE) as usize;
        let mix = Mix { write_share: 1.0, ..Mix::reading(Reads::Zipf) };
        let others = engine(mix, rig.stores(), cpus, connections).await?;

        let (stalls, total) = Default::default();
        let mut trial = Trial { options, rig, own, rate, others, stalls, total };
        eprintln!("warming up");
        // A node without mirrors is late, and beside idle neighbours it would soon be called slow for that.
        for second in 1..=options.warmup {
            let share = f64::from(2 * second) / f64::from(options.warmup);
            trial.others.set_rate((2.0 * share - 2.0).clamp(0.0, 1.0) * writes);
            trial.second(share.min(1.0) * rate).await;
        }
        trial.others.set_rate(writes);
        for _ in 0..LONGEST_PROBATION {
            if rig.measured().totals(["tributary_lease_held"]).await != [0.0] {
                break;
            }
            trial.second(rate).await;
        }
        Ok(trial)
    }

    /// Returns what the measured node's clients saw, and what the others' did.
    async fn second(&mut self, rate: f64) -> [Sample; 2] {
        self.own.set_rate(rate);
        sleep(SECOND).await;
        self.take()
    }

    fn take(&mut self) -> [Sample; 2] {
        let samples = [self.own.take(), self.others.take()];
        samples.iter().for_each(|sample| self.total.add(sample));
        samples
    }

    async fn measure(&mut self, step: Step) -> Result<Reading> {
        let Options { losses, duration, beside, .. } = self.options;
        if matches!(step, Step::Quiet | Step::Peak) {
            self.stalls.clear();
        } else if self.stalls.is_empty() {
            for (pid, loss) in self.rig.stalling().processes.0.into_iter().zip(losses) {
                self.stalls.push(Hindrance::stall(pid, f64::from(*loss) / 100.0)?);
            }
        }
        let saturates = matches!(step, Step::Saturated | Step::Peak);
        let mut rate = if saturates { 4.0 * self.rate } else { self.rate };
        let mut second = async |trial: &mut Trial| {
            let samples @ [own, _] = &trial.second(rate).await;
            rate = rate.max(if saturates { EXCESS * own.per_second(own.answered()) } else { 0.0 });
            samples.clone()
        };
        eprintln!("measuring: {step}");
        // The step before may have left a queue.
        self.own.drain().await?;
        for _ in 0..LEAD_IN {
            second(self).await;
        }
        let companion = beside.as_ref().map(|command| {
            let mut shell = tokio::process::Command::new("sh");
            shell.args(["-c", command]).kill_on_drop(true);
            shell.env("PID", self.rig.measured().processes.0[0].to_string());
            shell.env("STEP", step.to_string()).env("DURATION", duration.to_string()).spawn()
        });
        let mut reading = Reading::begin(self.rig).await;
        self.take();
        for _ in 0..duration.get() {
            reading.add(second(self).await);
        }
        reading.end(self.rig).await;
        if let Some(companion) = companion {
            ensure!(companion?.wait().await?.success(), "the command of --beside failed");
        }
        Ok(reading)
    }

    async fn stop(mut self) -> Result<Sample> {
        self.stalls.clear();
        tokio::try_join!(self.own.drain(), self.others.drain())?;
        self.take();
        Ok(self.total)
    }
}

impl std::fmt::Display for Step {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no step is hidden");
        f.pad(value.get_name())
    }
}
