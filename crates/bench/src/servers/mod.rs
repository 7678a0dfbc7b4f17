//! The servers under test: started here on cores of their own, or already running elsewhere.
//!
//! Invariant: servers that we start do not outlive us, even if we are killed, unless asked to.

mod hindrance;
mod janitor;
mod metrics;
mod page_cache;
mod postgres;
mod proxy;
mod readiness;
mod redis;
pub mod rig;
mod tributary;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub use self::hindrance::Hindrance;
use self::janitor::Janitor;
pub use self::metrics::Metrics;
use self::page_cache::Sweeper;
pub use self::readiness::watch_readiness;
use crate::client::{System, Target};
use crate::import::Imported;
use crate::machine::{Cpus, Processes};

/// Servers that each use less than this have settled.
const IDLE_CORES: f64 = 0.1;
const GLANCE: Duration = Duration::from_millis(500);
const LONGEST_QUIET: Duration = Duration::from_secs(5);
const LONGEST_SETTLING: Duration = Duration::from_secs(60);

/// What any system is given.
#[derive(Clone)]
pub struct Resources {
    pub nodes: usize,
    /// How many of them have that role.
    pub cache_nodes: Option<usize>,
    /// `None` leaves the servers unpinned.
    pub cpus: Option<Cpus>,
    /// Over all nodes.
    pub view_memory: u64,
    /// For each node.
    pub storage_cache: u64,
    pub shards: Option<u32>,
    pub base_port: u16,
    pub connections: usize,
    /// Its data is kept. `None` is a temporary directory.
    pub dir: Option<PathBuf>,
    /// Whether to leave the servers running.
    pub keep: bool,
    pub secure: bool,
    /// Whether the cluster follows a PostgreSQL, and that one's cores if they are not `cpus`.
    pub follow: bool,
    pub postgres_cpus: Option<Cpus>,
    /// The `tributary` command that runs the nodes. `None` is this program.
    pub program: Option<PathBuf>,
    /// How many Redis servers the rival has. `None` is one for every two cores.
    pub redis_servers: Option<usize>,
    /// One more for the environment of Tributary's nodes.
    pub variable: Option<(&'static str, &'static str)>,
    /// Their `--rebuild-after`, if not the usual.
    pub rebuild_after: Option<u64>,
}

pub struct Servers {
    pub target: Target,
    pub http: Vec<String>,
    /// The URL of the PostgreSQL that the cluster follows.
    pub upstream: Option<String>,
    /// Of a secure cluster.
    certs_dir: Option<PathBuf>,
    pub processes: Processes,
    /// Of a local Tributary cluster.
    cluster: Option<tributary::Local>,
    /// The directories in which local servers keep their tables.
    tables: Vec<PathBuf>,
    sweeper: Option<Sweeper>,
    /// In the order in which they must go.
    janitors: Vec<Janitor>,
}

/// Sums over the servers. Counts run from when each started.
#[derive(Clone, Copy, Default)]
pub struct Counters {
    pub cpu_seconds: f64,
    /// The part of that which found no work.
    pub polling_seconds: f64,
    /// What local servers had the disk read.
    pub disk_read_bytes: f64,
    pub hits: f64,
    pub misses: f64,
    pub evictions: f64,
    pub upqueries: f64,
    pub cache_bytes: f64,
    pub cache_budget: f64,
    pub resident_bytes: f64,
}

impl Counters {
    /// What was counted after `earlier`, and the present sizes.
    pub fn since(self, earlier: Counters) -> Counters {
        Counters {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            polling_seconds: self.polling_seconds - earlier.polling_seconds,
            disk_read_bytes: self.disk_read_bytes - earlier.disk_read_bytes,
            hits: self.hits - earlier.hits,
            misses: self.misses - earlier.misses,
            evictions: self.evictions - earlier.evictions,
            upqueries: self.upqueries - earlier.upqueries,
            ..self
        }
    }

    pub fn hit_rate(&self) -> Option<f64> {
        (self.hits + self.misses > 0.0).then(|| self.hits / (self.hits + self.misses))
    }
}

impl Servers {
    pub fn remote(sql: Vec<String>, http: Vec<String>) -> Servers {
        let target = Target {
            system: System::Tributary,
            sql,
            redis: Vec::new(),
            twin: false,
            local_commit: false,
            spreads: false,
            unready: Default::default(),
            lean: false,
        };
        Servers {
            target,
            http,
            upstream: None,
            certs_dir: None,
            processes: Processes::default(),
            cluster: None,
            tables: Vec::new(),
            sweeper: None,
            janitors: Vec::new(),
        }
    }

    pub async fn start(system: System, resources: &Resources) -> Result<Servers> {
        let (mut servers, dir) = Servers::prepare(system, resources)?;
        if system == System::Tributary {
            if resources.follow {
                servers.upstream =
                    Some(postgres::start_upstream(&mut servers, resources, &dir).await?);
            }
            tributary::start(&mut servers, resources, &dir).await?;
            return Ok(servers);
        }
        let buffers = resources.storage_cache * resources.nodes as u64;
        if system == System::Postgres {
            postgres::start(&mut servers, resources, &dir, buffers + resources.view_memory).await?;
            return Ok(servers);
        }
        // One Redis uses one core, and would hold back a larger machine.
        let cpus = resources.cpus.as_ref();
        let count = resources.redis_servers.unwrap_or(cpus.map_or(1, |it| it.len().div_ceil(2)));
        // On a core that it shared, all of its clients would wait for each of PostgreSQL's turns.
        let apart = cpus.and_then(|cpus| cpus.slice(0, count).zip(cpus.slice(count, usize::MAX)));
        let on = |own: Option<Cpus>| Resources { cpus: own.or(cpus.cloned()), ..resources.clone() };
        let (for_redis, for_postgres) = apart.unzip();
        redis::start(&mut servers, &on(for_redis), &dir, count).await?;
        postgres::start(&mut servers, &on(for_postgres), &dir, buffers).await?;
        Ok(servers)
    }

    /// One Redis and nothing else.
    pub async fn start_redis(resources: &Resources) -> Result<Servers> {
        let (mut servers, dir) = Servers::prepare(System::PostgresRedis, resources)?;
        redis::start(&mut servers, resources, &dir, 1).await?;
        Ok(servers)
    }

    fn prepare(system: System, resources: &Resources) -> Result<(Servers, PathBuf)> {
        let mut servers = Servers::remote(Vec::new(), Vec::new());
        servers.target.system = system;
        let (dir, remove) = scratch_dir(resources.dir.as_deref())?;
        remove.map_or(Ok(()), |remove| servers.on_exit(resources, &remove))?;
        Ok((servers, dir))
    }

    /// Runs the command when we end, before those that were given earlier.
    fn on_exit(&mut self, resources: &Resources, command: &std::process::Command) -> Result<()> {
        if !resources.keep {
            let janitor = Janitor::hire(command, self.janitors.first())?;
            self.janitors.insert(0, janitor);
        }
        Ok(())
    }

    /// A small load leaves little behind.
    pub async fn settle_after(&self, load: &Imported) {
        self.settle(Duration::from_secs_f64(load.copy_seconds / 3.0).min(LONGEST_QUIET)).await;
    }

    /// Waits a while for local servers to finish the work that loading left, such as compaction.
    /// That may begin only after a pause, so they have to stay idle for `quiet`.
    pub async fn settle(&self, quiet: Duration) {
        let (started, mut busy) = (Instant::now(), Instant::now());
        let idle = IDLE_CORES * self.processes.0.len() as f64 * GLANCE.as_secs_f64();
        while idle > 0.0 && busy.elapsed() < quiet && started.elapsed() < LONGEST_SETTLING {
            let before = self.processes.cpu_seconds();
            tokio::time::sleep(GLANCE).await;
            if self.processes.cpu_seconds() - before >= idle {
                busy = Instant::now();
            }
        }
        eprintln!("settled in {:.1} s", started.elapsed().as_secs_f64());
    }

    /// The size of the local servers' tables, over all of them.
    pub fn stored_bytes(&self) -> u64 {
        page_cache::files(&self.tables).map(|(_, bytes)| bytes).sum()
    }

    /// From now on, what the servers do not cache themselves has to come from the disk.
    pub fn deny_page_cache(&mut self) -> Result<()> {
        self.sweeper = Some(Sweeper::start(self.tables.clone())?);
        Ok(())
    }

    /// For servers on other machines, it is what they last said that they use.
    pub fn peak_memory(&self, last: &Counters) -> u64 {
        if self.processes.0.is_empty() {
            last.resident_bytes as u64
        } else {
            self.processes.peak_memory()
        }
    }

    /// Some of the nodes, as if they were elsewhere.
    pub fn only(&self, is_wanted: impl Fn(usize) -> bool) -> Servers {
        let pick = |all: &[String]| {
            (0..all.len()).filter(|node| is_wanted(*node)).map(|node| all[node].clone()).collect()
        };
        let certs_dir = self.certs_dir.clone();
        Servers { certs_dir, ..Servers::remote(pick(&self.target.sql), pick(&self.http)) }
    }

    /// Of the nodes that answer.
    pub async fn metrics(&self) -> Metrics {
        let pages = self.http.iter().map(|it| get(it, "/metrics", self.certs_dir.as_deref()));
        let mut metrics = Metrics::default();
        join_all(pages).await.iter().flatten().for_each(|page| metrics.add_page(page));
        metrics
    }

    /// Metrics by name, which may include labels, each summed over the nodes that answer.
    pub async fn totals<const N: usize>(&self, names: [&str; N]) -> [f64; N] {
        let metrics = self.metrics().await;
        names.map(|name| metrics.total(name))
    }

    /// A node that does not answer counts for nothing.
    pub async fn counters(&self) -> Counters {
        let metrics = self.metrics().await;
        let sum = |name: &str| metrics.total(name);
        let mut counters = Counters {
            cpu_seconds: sum("process_cpu_seconds_total"),
            polling_seconds: sum("tributary_polling_seconds"),
            disk_read_bytes: self.processes.disk_read_bytes() as f64,
            hits: sum("tributary_cache_hits_total"),
            misses: sum("tributary_cache_misses_total"),
            evictions: sum("tributary_evictions_total"),
            upqueries: sum("tributary_upqueries_total"),
            cache_bytes: sum("tributary_cache_bytes"),
            cache_budget: sum("tributary_cache_budget_bytes"),
            resident_bytes: sum("process_resident_memory_bytes"),
        };
        for address in &self.target.redis {
            _ = redis::count(address, &mut counters).await;
        }
        if !self.processes.0.is_empty() {
            counters.cpu_seconds = self.processes.cpu_seconds();
        }
        counters
    }
}

/// The directory that was asked for, or else a temporary one and the command that removes it.
fn scratch_dir(wanted: Option<&Path>) -> Result<(PathBuf, Option<std::process::Command>)> {
    if let Some(dir) = wanted {
        std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        return Ok((dir.canonicalize()?, None));
    }
    let dir = tempfile::Builder::new().prefix("tributary-").tempdir()?.keep();
    let mut remove = std::process::Command::new("rm");
    remove.arg("-rf").arg(&dir);
    Ok((dir, Some(remove)))
}

/// Whether a probe, such as `/readyz`, is answered with 200.
async fn passes(address: &str, probe: &str) -> bool {
    get(address, probe, None).await.is_ok_and(|response| response.split(' ').nth(1) == Some("200"))
}

async fn get(address: &str, path: &str, certs_dir: Option<&Path>) -> Result<String> {
    let get = async {
        if let Some(certs_dir) = certs_dir {
            return tributary_security::https_get(certs_dir, address, path).await;
        }
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await?;
        Ok(response)
    };
    tokio::time::timeout(Duration::from_secs(2), get).await?
}

/// A command that runs on the servers' cores.
fn pinned(resources: &Resources, program: impl AsRef<std::ffi::OsStr>) -> std::process::Command {
    let Some(cpus) = &resources.cpus else { return std::process::Command::new(program) };
    let mut command = std::process::Command::new("taskset");
    command.args(["--cpu-list", &cpus.to_string()]).arg(program);
    command
}

/// Runs a command to its end, and shows what it said only if it fails.
async fn complete(command: std::process::Command) -> Result<()> {
    let program = command.get_program().to_string_lossy().into_owned();
    let mut command = tokio::process::Command::from(command);
    let output = command.kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", said.trim());
    Ok(())
}
