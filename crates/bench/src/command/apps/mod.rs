//! `tributary bench apps`: applications other than Quillhouse, on Tributary and on PostgreSQL.
//!
//! The two take turns on the same cores, with the same seed. apps/README.md explains the method.

mod report;
mod trial;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use self::report::{Change, Comparison};
use self::trial::Trial;
use super::Output;
use crate::apps::{self, World};
use crate::client::System;
use crate::machine::Cpus;
use crate::servers::{Resources, Servers};

/// Each node's memory for tables. They fit.
const STORAGE_CACHE: u64 = 512 << 20;

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Options {
    /// Built-in applications, or files like theirs
    #[arg(value_name = "APP", default_values = apps::USUAL)]
    apps: Vec<String>,
    /// Measure only this system [default: PostgreSQL, then Tributary]
    #[arg(long, value_parser = ["tributary", "postgres"])]
    target: Option<String>,
    /// Instead, start Tributary with no caches, and compare pages before and after taking all its advice
    #[arg(long, conflicts_with = "target")]
    advice: bool,
    /// Instead, compare Tributary's latencies without and with another application, such as hog, beside it
    #[arg(long, value_name = "APP", conflicts_with_all = ["target", "advice"])]
    beside: Option<String>,
    /// The size of the data; 1 is about a million rows
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// What the data follows from [default: new each run]
    #[arg(long)]
    seed: Option<u64>,
    /// Nodes of the local cluster. PostgreSQL gets the cores and memory of all together
    #[arg(long, value_name = "N", default_value = "3")]
    nodes: NonZeroUsize,
    /// Cores of each node
    #[arg(long, value_name = "N", default_value = "2")]
    cores_per_node: NonZeroUsize,
    /// Cores to use, such as 0-11. Servers get the first, and the generator the rest [default: all]
    #[arg(long, value_name = "LIST")]
    cpus: Option<Cpus>,
    /// Cores of the generator [default: the rest, up to a third more than the servers']
    #[arg(long, value_name = "N")]
    generator_cores: Option<NonZeroUsize>,
    /// Let the generator sleep between requests. Over loopback, the servers pay for waking it
    #[arg(long)]
    sleeping_generator: bool,
    /// Memory for cached results, over the whole cluster
    #[arg(long, value_name = "SIZE", default_value = "1536MiB")]
    cache_memory: ByteSize,
    /// Connections, over all nodes [default: 64 for each server core, or 4 for PostgreSQL's]
    #[arg(long, value_name = "N")]
    connections: Option<NonZeroUsize>,
    /// Seconds of full load before anything is measured
    #[arg(long, value_name = "S", default_value_t = 60)]
    warmup: u64,
    /// Seconds of each measurement
    #[arg(long, value_name = "S", default_value_t = 10)]
    duration: u64,
    /// Pages a second while latencies are measured [default: 200 for each server core]
    #[arg(long, value_name = "R")]
    rate: Option<NonZeroUsize>,
    /// Pages that are first served one at a time, to compare the two systems' answers
    #[arg(long, value_name = "N", default_value_t = 1000)]
    replay: u64,
    /// Calls of each query that are timed as misses, and that are checked afterwards
    #[arg(long, value_name = "N", default_value_t = 40)]
    samples: usize,
    /// Run the local cluster with another build's `tributary` [default: this one]
    #[arg(long, value_name = "FILE")]
    server: Option<PathBuf>,
    /// Local servers listen from this port on
    #[arg(long, value_name = "P", default_value_t = 7600)]
    base_port: u16,
    /// Keep the servers' data in this new directory [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Leave the servers running, with their caches, which are therefore not checked
    #[arg(long, requires_all = ["dir", "target"])]
    keep: bool,
    #[command(flatten)]
    output: Output,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let seed = self.seed.unwrap_or(rand::random::<u32>().into());
        let cpus = self.cpus.clone().map_or_else(Cpus::allowed, Ok)?;
        match self.advice || self.beside.is_some() {
            true => self.change_each(seed, &cpus).await,
            false => self.compare_each(seed, &cpus).await,
        }
    }

    async fn compare_each(&self, seed: u64, cpus: &Cpus) -> Result<()> {
        let mut comparisons = Vec::new();
        for app in &self.apps {
            let mut measured = [None, None];
            for (system, result) in [System::Postgres, System::Tributary].iter().zip(&mut measured)
            {
                if self.target.as_deref().is_none_or(|only| only == system.name()) {
                    *result = Some(self.start(*system, app, seed, cpus).await?.measure().await?);
                }
            }
            let [postgres, tributary] = measured;
            let comparison = Comparison::new(app, seed, postgres, tributary);
            println!("{comparison}");
            comparisons.push(comparison);
        }
        self.output.emit(&comparisons)?;
        let summaries: Vec<_> = comparisons.iter().map(Comparison::summary).collect();
        println!("{}", summaries.join("; "));
        ensure!(comparisons.iter().all(|it| it.wrong.is_empty()), "some answers were wrong");
        Ok(())
    }

    async fn change_each(&self, seed: u64, cpus: &Cpus) -> Result<()> {
        let mut changes = Vec::new();
        for app in &self.apps {
            let trial = self.start(System::Tributary, app, seed, cpus).await?;
            let change = match &self.beside {
                Some(other) => trial.beside(self.world(other, seed)?).await?,
                None => trial.take_advice().await?,
            };
            println!("{change}");
            changes.push(change);
        }
        self.output.emit(&changes)?;
        println!("{}", changes.iter().map(Change::summary).collect::<Vec<_>>().join("; "));
        Ok(())
    }

    fn world(&self, app: &str, seed: u64) -> Result<Arc<World>> {
        Ok(Arc::new(World::new(apps::find(app)?, seed, self.scale)))
    }

    fn server_cores(&self) -> usize {
        self.nodes.get() * self.cores_per_node.get()
    }

    /// Starts empty servers, and confines this thread to the generator's cores.
    async fn start(&self, system: System, app: &str, seed: u64, all: &Cpus) -> Result<Trial<'_>> {
        let (world, cores) = (self.world(app, seed)?, self.server_cores());
        let wanted = self.generator_cores.map_or((4 * cores).div_ceil(3), NonZeroUsize::get);
        let (cpus, generator) = match all.slice(cores, wanted) {
            Some(rest) => (all.slice(0, cores), rest),
            None => (None, all.slice(0, wanted).expect("there is a core")),
        };
        let polls = cpus.is_some() && !self.sleeping_generator;
        let per_core = if system == System::Tributary { 64 } else { 4 };
        let connections = self.connections.map_or(per_core * cores, NonZeroUsize::get);
        eprintln!("{app} on {}: scale {}, seed {seed}, {cores} cores", system.name(), self.scale);
        let name = format!("{}-{}", app.replace('/', "-"), system.name());
        let resources = Resources {
            cache_nodes: None,
            nodes: self.nodes.get(),
            cpus,
            view_memory: self.cache_memory.0,
            storage_cache: STORAGE_CACHE,
            shards: None,
            base_port: self.base_port,
            connections,
            dir: self.dir.as_ref().map(|dir| dir.join(name)),
            keep: self.keep,
            secure: false,
            follow: false,
            postgres_cpus: None,
            program: self.server.clone(),
            redis_servers: None,
            variable: None,
            rebuild_after: None,
        };
        all.confine()?;
        let servers = Servers::start(system, &resources).await?;
        generator.confine()?;
        Ok(Trial { options: self, seed, world, servers, generator, connections, polls })
    }
}
