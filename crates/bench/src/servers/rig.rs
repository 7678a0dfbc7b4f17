//! The nodes of the rig for one of forty, which `tributary cluster` cannot start: they differ in their
//! roles, cores and memory, and reach each other through a [`Proxy`].
//!
//! They join in this order, which decides their parts:
//!
//! | | |
//! | --- | --- |
//! | the stores, and voters to make five | hold every shard, own every key, and are the sequencer |
//! | steady neighbours | make the tree deep, and are its relays |
//! | neighbours that may be made to stall, and the measured node | are leaves |
//!
//! The measured node and its neighbours have the role `voter`, but no vote, since the seats are taken. So they are
//! stores in all but having replicas. A cache node would mirror less, and would come to own a large share of the keys.
//!
//! Invariant: a node is killed when its [`Rig`] is dropped, or when this process ends in any way.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use super::janitor::Janitor;
use super::proxy::Proxy;
use super::{Servers, complete, passes, scratch_dir};
use crate::machine::Cpus;

const SEQUENCER_SEATS: usize = 5;
const NETWORK: Ipv4Addr = Ipv4Addr::new(127, 0, 8, 1);
/// Too little for a mirror, which a node that nobody reads would only spend CPU on.
const IDLE_STORAGE_CACHE: u64 = 256 << 10;
const START_PATIENCE: Duration = Duration::from_secs(300);

/// What is fixed once the data has been loaded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub stores: usize,
    pub shards: usize,
    pub replicas: usize,
    pub base_port: u16,
}

#[derive(Clone)]
pub struct Plan {
    pub program: PathBuf,
    pub layout: Layout,
    pub steady: usize,
    pub stalling: usize,
    /// The measured node has a thread for each.
    pub own_cpus: Cpus,
    pub others_cpus: Cpus,
    pub proxy_cpus: Cpus,
    /// Of the measured node, and of each store.
    pub cache_memory: u64,
    pub storage_cache: u64,
    /// Where the nodes' data and logs are left. `None` is a temporary directory.
    pub dir: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum Port {
    Sql,
    Advertised,
    Http,
    Peer,
}

pub struct Rig {
    /// Those that have been started, in the order of joining.
    nodes: Vec<Child>,
    plan: Plan,
    dir: PathBuf,
    pub proxy: Proxy,
    _janitor: Option<Janitor>,
}

impl Plan {
    fn founders(&self) -> usize {
        self.layout.stores.max(SEQUENCER_SEATS)
    }

    pub fn nodes(&self) -> usize {
        self.founders() + self.steady + self.stalling + 1
    }

    fn address(&self, node: usize, port: Port) -> SocketAddr {
        let ip = Ipv4Addr::from_bits(NETWORK.to_bits() + node as u32);
        (ip, self.layout.base_port + port as u16).into()
    }
}

impl Rig {
    /// No node runs yet.
    pub async fn new(plan: Plan) -> Result<Rig> {
        ensure!(plan.layout.base_port < u16::MAX - 3, "--base-port leaves no room for four ports");
        let (dir, remove) = scratch_dir(plan.dir.as_deref())?;
        let janitor = remove.map(|remove| Janitor::hire(&remove, None)).transpose()?;
        ensure!(fs::read_dir(&dir)?.next().is_none(), "{} is not empty", dir.display());
        let route = |node| (plan.address(node, Port::Advertised), plan.address(node, Port::Peer));
        let routes = (0..plan.nodes()).map(route).collect();
        let proxy = Proxy::start(routes, plan.proxy_cpus.clone()).await?;
        Ok(Rig { nodes: Vec::new(), plan, dir, proxy, _janitor: janitor })
    }

    /// Starts the stores and their voters, as a new cluster unless they have been restored.
    pub async fn found(&mut self) -> Result<()> {
        let (founders, Layout { shards, replicas, .. }) = (self.plan.founders(), self.plan.layout);
        self.spawn(founders)?;
        self.await_all("/healthz").await?;
        let mut init = Command::new(&self.plan.program);
        init.args([
            "init".into(),
            format!("--peer={}", self.plan.address(0, Port::Advertised)),
            format!("--nodes={founders}"),
            format!("--shards={shards}"),
            format!("--replicas={replicas}"),
        ]);
        complete(init).await?;
        self.await_all("/readyz").await
    }

    /// Starts all the others.
    pub async fn grow(&mut self) -> Result<()> {
        for count in [self.plan.steady, self.plan.stalling, 1] {
            self.spawn(count)?;
            self.await_all("/readyz").await?;
        }
        Ok(())
    }

    /// Stops the nodes cleanly, and copies their directories.
    pub fn save(&mut self, to: &Path) -> Result<()> {
        for pid in self.nodes.iter().map(Pid::from_child) {
            kill_process(pid, Signal::TERM)?;
        }
        for node in &mut self.nodes {
            ensure!(node.wait()?.success(), "a node did not stop cleanly");
        }
        self.nodes.clear();
        copy(&self.dir, to).with_context(|| format!("cannot write {}", to.display()))
    }

    pub fn restore(&self, from: &Path) -> Result<()> {
        copy(from, &self.dir).with_context(|| format!("cannot copy {}", from.display()))
    }

    pub fn stores(&self) -> Servers {
        self.servers(0..self.plan.layout.stores)
    }

    /// All that are neither stores nor measured.
    pub fn neighbours(&self) -> Servers {
        self.servers(self.plan.layout.stores..self.nodes.len() - 1)
    }

    pub fn stalling(&self) -> Servers {
        self.servers(self.nodes.len() - 1 - self.plan.stalling..self.nodes.len() - 1)
    }

    pub fn measured(&self) -> Servers {
        self.servers(self.nodes.len() - 1..self.nodes.len())
    }

    fn servers(&self, nodes: Range<usize>) -> Servers {
        let at = |port| nodes.clone().map(|it| self.plan.address(it, port).to_string()).collect();
        let mut servers = Servers::remote(at(Port::Sql), at(Port::Http));
        servers.processes.0.extend(self.nodes[nodes].iter().map(Child::id));
        servers
    }

    fn log(&self, node: usize) -> PathBuf {
        self.dir.join(format!("node{}.log", node + 1))
    }

    fn spawn(&mut self, count: usize) -> Result<()> {
        for node in self.nodes.len()..self.nodes.len() + count {
            let log = File::options().create(true).append(true).open(self.log(node))?;
            let mut command = self.command(node);
            // In a group of its own, it is spared the terminal's Ctrl-C.
            command.stdout(log.try_clone()?).stderr(log).process_group(0);
            self.nodes.push(command.spawn().context("cannot run setpriv")?);
        }
        Ok(())
    }

    fn command(&self, node: usize) -> Command {
        let plan = &self.plan;
        let (is_store, is_measured) = (node < plan.layout.stores, node + 1 == plan.nodes());
        let cpus = if is_measured { &plan.own_cpus } else { &plan.others_cpus };
        let threads = match is_store {
            true => cpus.len().div_ceil(plan.layout.stores),
            false if is_measured => cpus.len(),
            false => 1,
        };
        let storage_cache =
            if is_store || is_measured { plan.storage_cache } else { IDLE_STORAGE_CACHE };
        let join = [0, 1, 2].map(|seed| plan.address(seed, Port::Advertised).to_string());
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "taskset", "--cpu-list", &cpus.to_string()]);
        command.arg(&plan.program).arg("node");
        command.arg("--data-dir").arg(self.log(node).with_extension(""));
        command.args([
            format!("--sql={}", plan.address(node, Port::Sql)),
            format!("--advertise={}", plan.address(node, Port::Advertised)),
            format!("--http={}", plan.address(node, Port::Http)),
            format!("--peer={}", plan.address(node, Port::Peer)),
            format!("--join={}", join.join(",")),
            format!("--role={}", if is_store { "store" } else { "voter" }),
            format!("--threads={threads}"),
            format!("--cache-memory={}", plan.cache_memory),
            format!("--storage-cache={storage_cache}"),
            "--no-auto-split".into(),
        ]);
        // The others share their cores.
        command.args((!is_measured).then_some("--no-polling"));
        command
    }

    async fn await_all(&mut self, path: &str) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE;
        for node in 0..self.nodes.len() {
            let address = self.plan.address(node, Port::Http).to_string();
            while !passes(&address, path).await {
                if let Some(ended) = self.nodes.iter_mut().position(has_ended) {
                    let log = fs::read_to_string(self.log(ended))?;
                    bail!("node {} stopped: {}", ended + 1, log.lines().last().unwrap_or(""));
                }
                ensure!(Instant::now() < deadline, "node {} did not come up", node + 1);
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }
}

/// It waits, so that their ports are free and nothing writes to the directory when that is removed.
impl Drop for Rig {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.kill());
        self.nodes.iter_mut().for_each(|node| _ = node.wait());
    }
}

fn has_ended(node: &mut Child) -> bool {
    node.try_wait().is_ok_and(|status| status.is_some())
}

/// RocksDB never changes a table's file, so those are shared where they can be.
fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() {
            copy(&from, &to)?;
        } else if from.extension().is_none_or(|it| it != "sst")
            || fs::hard_link(&from, &to).is_err()
        {
            fs::copy(&from, &to)?;
        }
    }
    Ok(())
}
