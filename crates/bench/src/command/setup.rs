//! From flags to loaded servers: divides the cores, sizes the memory, starts and loads.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, FromArgMatches};
use serde::{Deserialize, Serialize};

use crate::client::System;
use crate::data::Data;
use crate::import::{Import, Imported, Part};
use crate::job::Query;
use crate::machine::Cpus;
use crate::model::Model;
use crate::servers::{Resources, Servers};

/// The share of all distinct results that view memory has room for.
const VIEW_SHARE: f64 = 0.1;
/// The least that a node accepts.
pub const LEAST_VIEW_MEMORY: u64 = 2 << 20;
/// What one copy of the tables and their sources takes in Tributary's store at scale 1, as measured.
/// It is fixed here so that every build and every rival gets the same memory. Runs report the truth.
const STORED_BYTES: f64 = 140e9;
const REPLICAS: usize = 3;
/// With `--on-disk`, a node's memory for tables is this share of what it stores.
const MEMORY_SHARE: f64 = 0.1;
/// Of that memory, this share is left for what the page cache holds between two sweeps.
const PAGE_CACHE_SHARE: f64 = 0.05;
const LOADED_FILE: &str = "quillhouse.json";

#[derive(Clone, clap::Args)]
pub struct Setup {
    #[arg(skip)]
    pub variable: Option<(&'static str, &'static str)>,
    #[arg(skip)]
    pub rebuild_after: Option<u64>,
    /// The size of the data; 1 is 60 million users
    #[arg(long, default_value_t = 0.01)]
    pub scale: f64,
    /// What the data follows from [default: new each run]
    #[arg(long)]
    pub seed: Option<u64>,
    /// The skew of the keys
    #[arg(long, default_value_t = 1.15)]
    pub zipf: f64,
    /// What to measure. Rivals get the cores and memory of all the nodes together
    #[arg(long, value_enum, default_value = "tributary", conflicts_with = "hosts")]
    pub target: System,
    /// Nodes of the local cluster
    #[arg(long, value_name = "N", default_value = "3")]
    pub nodes: NonZeroUsize,
    /// How many of those are cache nodes
    #[arg(long, value_name = "N", conflicts_with_all = ["hosts", "target", "on_disk"])]
    pub cache_nodes: Option<usize>,
    /// Cores of each node; with --hosts, how many they have
    #[arg(long, value_name = "N", default_value = "2")]
    pub cores_per_node: NonZeroUsize,
    /// Shards of the local cluster [default: the cluster's]
    #[arg(long, value_name = "K")]
    pub shards: Option<u32>,
    /// Cores to use, such as 0-11. Servers get the first, and the generator the rest [default: all]
    #[arg(long, value_name = "LIST")]
    pub cpus: Option<Cpus>,
    /// Cores of the generator [default: the rest, up to a third more than the servers' if those are local]
    #[arg(long, value_name = "N")]
    pub generator_cores: Option<NonZeroUsize>,
    /// Let the generator sleep between requests. Over loopback, the servers pay for waking it
    #[arg(long)]
    pub sleeping_generator: bool,
    /// View memory over the whole cluster [default: a tenth of the wire size of all results]
    #[arg(long, value_name = "SIZE")]
    pub view_memory: Option<ByteSize>,
    /// Each node's memory for caching tables
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    pub storage_cache: ByteSize,
    /// Give each node memory for a tenth of what it stores, and keep tables out of the page cache
    #[arg(long, conflicts_with_all = ["hosts", "storage_cache"])]
    pub on_disk: bool,
    /// Run the local cluster with another build's `tributary` [default: this one]
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    pub server: Option<PathBuf>,
    /// Redis servers of that rival [default: one for every two cores]
    #[arg(long, value_name = "N")]
    pub redis_servers: Option<NonZeroUsize>,
    /// Connections, over all nodes [default: 128 for each server core, or 48 for a rival's]
    #[arg(long, value_name = "N")]
    pub connections: Option<NonZeroUsize>,
    /// Local servers listen from this port on
    #[arg(long, value_name = "P", default_value_t = 7600)]
    pub base_port: u16,
    /// Keep the local servers' data here [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Leave the local servers running
    #[arg(long, requires = "dir")]
    pub keep: bool,
    /// Run the local cluster with TLS between all parties, and passwords
    #[arg(long, conflicts_with_all = ["hosts", "target"])]
    pub secure: bool,
    /// Put the local cluster in front of a PostgreSQL, which takes the writes
    #[arg(long, conflicts_with_all = ["hosts", "target", "secure", "on_disk"])]
    pub follow: bool,
    /// Send no CREATE CACHE, and leave the caches to the cluster
    #[arg(long, requires = "follow", conflicts_with = "caches_first")]
    pub automatic: bool,
    /// That PostgreSQL's cores [default: the nodes']
    #[arg(long, value_name = "LIST", requires = "follow")]
    pub postgres_cpus: Option<Cpus>,
    /// The SQL addresses of a running cluster, to use instead of a local one
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', conflicts_with = "dir")]
    pub hosts: Vec<String>,
    /// Its HTTP addresses, for hit rate, CPU and memory
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "hosts")]
    pub http: Vec<String>,
    /// The data is already in --dir, or in --hosts with this --seed and --scale. Since it may have
    /// been written to, fewer things can be checked
    #[arg(long)]
    pub skip_load: bool,
    /// This machine's part, when several share the loading or, with --skip-load, the traffic
    #[arg(long, value_name = "I/N", requires_all = ["hosts", "seed"])]
    pub part: Option<Part>,
    /// Create the caches before loading, instead of after
    #[arg(long)]
    pub caches_first: bool,
    /// Acknowledge writes once they are durable, and make the session's next read wait instead
    #[arg(long)]
    pub local_commit: bool,
}

impl Default for Setup {
    fn default() -> Setup {
        let no_flags = Setup::augment_args(clap::Command::new("")).get_matches_from([""]);
        Setup::from_arg_matches(&no_flags).expect("every flag has a default")
    }
}

/// What a directory was loaded with.
#[derive(Serialize, Deserialize)]
struct Loaded {
    seed: u64,
    scale: f64,
}

/// Running servers, and the means to drive them.
pub struct Stage {
    pub servers: Servers,
    pub model: Arc<Model>,
    pub generator: Cpus,
    pub facts: Facts,
}

/// What a result depends on.
#[derive(Clone, Serialize)]
pub struct Facts {
    pub target: System,
    pub seed: u64,
    pub scale: f64,
    pub zipf: f64,
    pub nodes: usize,
    pub server_cores: usize,
    pub generator_cores: usize,
    /// Servers and generator had too few cores to be kept apart.
    pub cores_shared: bool,
    pub generator_polls: bool,
    pub connections: usize,
    pub all_results_bytes: u64,
    pub view_memory_bytes: u64,
    pub storage_cache_bytes: u64,
    pub on_disk: bool,
    /// The size of the tables once loaded, over all local servers.
    pub stored_bytes: u64,
    pub load: Option<Imported>,
}

impl Setup {
    pub async fn only_load(self) -> Result<()> {
        ensure!(self.dir.is_some() || !self.hosts.is_empty(), "say where: --dir or --hosts");
        let mut stage = self.start().await?;
        self.load(&mut stage).await?;
        let Facts { seed, scale, load, view_memory_bytes, .. } = stage.facts;
        let rows = load.map_or(0, |load| load.rows);
        let view_memory = ByteSize(view_memory_bytes);
        println!("loaded {rows} rows: --seed {seed} --scale {scale}; view memory: {view_memory}");
        Ok(())
    }

    /// Starts the servers, and confines this thread to the generator's cores.
    pub async fn start(&self) -> Result<Stage> {
        let part = self.part.unwrap_or(Part::WHOLE);
        let Loaded { seed, scale } = self.identify()?;
        let complete = !self.skip_load && part.of == 1;
        let model =
            Arc::new(Model::new(Data::new(seed, scale)?, self.zipf, part.index - 1, complete)?);
        let nodes = if self.hosts.is_empty() { self.nodes.get() } else { self.hosts.len() };
        let server_cores = nodes * self.cores_per_node.get();
        let (server_cpus, generator) = self.divide_cores(server_cores)?;
        let all_results_bytes = wire_size(&model);
        let tenth =
            ((all_results_bytes as f64 * VIEW_SHARE) as u64).max(LEAST_VIEW_MEMORY * nodes as u64);
        let per_core = if self.target == System::Tributary { 128 } else { 48 };
        let facts = Facts {
            target: self.target,
            seed,
            scale,
            zipf: self.zipf,
            nodes,
            server_cores,
            generator_cores: generator.len(),
            cores_shared: self.hosts.is_empty() && server_cpus.is_none(),
            generator_polls: server_cpus.is_some() && !self.sleeping_generator,
            connections: self
                .connections
                .map_or(per_core * server_cores / part.of as usize, NonZeroUsize::get),
            all_results_bytes,
            view_memory_bytes: self.view_memory.map_or(tenth, |size| size.0),
            storage_cache_bytes: match self.on_disk {
                true => memory_for_tables(scale, nodes),
                false => self.storage_cache.0,
            },
            on_disk: self.on_disk,
            stored_bytes: 0,
            load: None,
        };
        eprintln!("{facts}");
        let mut servers = match self.hosts.is_empty() {
            true => Servers::start(self.target, &self.resources(&facts, server_cpus)).await?,
            false => Servers::remote(self.hosts.clone(), self.http.clone()),
        };
        servers.target.local_commit = self.local_commit;
        generator.confine()?;
        Ok(Stage { servers, model, generator, facts })
    }

    pub async fn load(&self, stage: &mut Stage) -> Result<()> {
        if !self.skip_load {
            self.import(stage).await?;
            if self.on_disk {
                stage.servers.write_back().await?;
            }
        }
        stage.facts.stored_bytes = stage.servers.stored_bytes();
        if self.on_disk { stage.servers.deny_page_cache() } else { Ok(()) }
    }

    async fn import(&self, Stage { servers, model, facts, .. }: &mut Stage) -> Result<()> {
        let part = self.part.unwrap_or(Part::WHOLE);
        let connections = (2 * facts.server_cores / part.of as usize).clamp(1, 64);
        let import = Import {
            part,
            connections,
            caches_first: self.caches_first,
            is_automatic: self.automatic,
        };
        let imported = import.run(&servers.target, model).await?;
        servers.settle_after(&imported).await;
        facts.load = Some(imported);
        if let Some(dir) = &self.dir {
            let loaded = Loaded { seed: facts.seed, scale: facts.scale };
            std::fs::write(dir.join(LOADED_FILE), serde_json::to_vec(&loaded)?)?;
        }
        Ok(())
    }

    fn identify(&self) -> Result<Loaded> {
        let given = |seed| Loaded { seed, scale: self.scale };
        match &self.dir {
            _ if !self.skip_load => Ok(given(self.seed.unwrap_or(rand::random::<u32>().into()))),
            Some(dir) => {
                let file = std::fs::read(dir.join(LOADED_FILE));
                let file =
                    file.with_context(|| format!("nothing was loaded in {}", dir.display()))?;
                Ok(serde_json::from_slice(&file)?)
            }
            None => {
                let seed = self.seed.filter(|_| !self.hosts.is_empty());
                seed.map(given).context("--skip-load needs --dir, or --hosts and --seed")
            }
        }
    }

    /// The servers' cores, if they are local and there are enough, and the generator's.
    fn divide_cores(&self, server_cores: usize) -> Result<(Option<Cpus>, Cpus)> {
        let all = self.cpus.clone().map_or_else(Cpus::allowed, Ok)?;
        all.confine()?;
        let usual =
            if self.hosts.is_empty() { (4 * server_cores).div_ceil(3) } else { 3 * server_cores };
        let wanted = self.generator_cores.map_or(usual, NonZeroUsize::get);
        Ok(match all.slice(server_cores, wanted).filter(|_| self.hosts.is_empty()) {
            Some(rest) => (all.slice(0, server_cores), rest),
            None => (None, all.slice(0, wanted).expect("there is a core")),
        })
    }

    fn resources(&self, facts: &Facts, cpus: Option<Cpus>) -> Resources {
        Resources {
            nodes: facts.nodes,
            cache_nodes: self.cache_nodes,
            cpus,
            view_memory: facts.view_memory_bytes,
            storage_cache: facts.storage_cache_bytes,
            shards: self.shards,
            base_port: self.base_port,
            connections: facts.connections,
            dir: self.dir.clone(),
            keep: self.keep,
            secure: self.secure,
            follow: self.follow,
            postgres_cpus: self.postgres_cpus.clone(),
            program: self.server.clone(),
            redis_servers: self.redis_servers.map(NonZeroUsize::get),
            variable: self.variable,
            rebuild_after: self.rebuild_after,
        }
    }
}

/// Each node's storage cache, when the data is to be on disk.
fn memory_for_tables(scale: f64, nodes: usize) -> u64 {
    let stored = STORED_BYTES * scale * REPLICAS.min(nodes) as f64 / nodes as f64;
    (stored * MEMORY_SHARE * (1.0 - PAGE_CACHE_SHARE)) as u64
}

fn wire_size(model: &Model) -> u64 {
    std::thread::scope(|scope| {
        let sizes = Query::ALL.map(|query| scope.spawn(move || model.wire_size(query)));
        sizes.into_iter().map(|size| size.join().expect("sizing does not panic")).sum()
    })
}

impl std::fmt::Display for Facts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Facts { seed, scale, zipf, server_cores, generator_cores, connections, .. } = self;
        writeln!(
            f,
            "Quillhouse on {}: scale {scale}, seed {seed}, Zipf {zipf}",
            self.target.name()
        )?;
        if self.target == System::Tributary {
            write!(f, "{} nodes on ", self.nodes)?;
        }
        writeln!(
            f,
            "{server_cores} cores; generator on {generator_cores} cores, with {connections} connections"
        )?;
        write!(
            f,
            "view memory {} for {} of results; storage caches {}",
            ByteSize(self.view_memory_bytes),
            ByteSize(self.all_results_bytes),
            ByteSize(self.storage_cache_bytes * self.nodes as u64)
        )?;
        if self.stored_bytes > 0 {
            write!(f, " for {} of tables", ByteSize(self.stored_bytes))?;
        }
        write!(f, "{}", if self.on_disk { ", and no page cache" } else { "" })
    }
}
