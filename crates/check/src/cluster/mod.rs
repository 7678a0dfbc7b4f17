//! A cluster of real processes on this machine, driven as an operator would drive it.
//!
//! Invariant: nodes are numbered from 1 by their loopback address, and none outlives its `Cluster`.

pub mod network;
mod postgres;
mod shim;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::network::{Delay, Delays};
pub use self::postgres::Postgres;
pub use self::shim::Knob;
use self::shim::Knobs;
use crate::history::{Event, Recorder};
use crate::load::{Login, Target};

const SQL_PORT: u16 = 22000;
const PEER_PORT: u16 = 22001;
const HTTP_PORT: u16 = 22002;
const PROXY_PORT: u16 = 22003;
const CLOSED_PORT: u16 = 22004;
/// How long `tributary init`, `drain` and the like may take.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

fn ip(node: usize) -> String {
    format!("127.0.8.{node}")
}

#[derive(Clone)]
pub struct Config {
    pub binary: PathBuf,
    pub dir: PathBuf,
    pub nodes: usize,
    pub shards: Option<usize>,
    pub cache_memory: String,
    pub thrifty: bool,
    pub has_relays: bool,
    /// Whether peers reach each other through proxies, which can delay them.
    pub proxied: bool,
    /// Where a secure cluster's certificates are, or are to be made.
    pub certs: Option<PathBuf>,
    pub follows: bool,
    pub keeps_results: bool,
}

impl Config {
    fn peer(&self, node: usize) -> String {
        format!("{}:{}", ip(node), if self.proxied { PROXY_PORT } else { PEER_PORT })
    }

    fn command(&self, name: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.arg(name).envs(self.certs.iter().map(|dir| ("TRIBUTARY_CERTS_DIR", dir)));
        command
    }

    pub fn tool(&self, name: &str, node: usize) -> Command {
        let mut command = self.command(name);
        command.args(["--peer", &self.peer(node)]);
        command
    }

    async fn certify(&self) -> Result<Option<Login>> {
        let Some(dir) = &self.certs else { return Ok(None) };
        let hosts: Vec<_> = (1..=u8::MAX.into()).map(ip).collect();
        output(self.command("certs").args(["--hosts", &hosts.join(","), "--dir"]).arg(dir)).await?;
        Login::read(dir).map(Some)
    }
}

pub struct Node {
    process: Option<Child>,
    pub data: PathBuf,
    pub knobs: Knobs,
    pub delay: Arc<Delay>,
    /// Its disk is full or corrupt, so it is entitled to stop.
    pub damaged: bool,
    pub is_cache: bool,
}

pub struct Cluster {
    config: Config,
    recorder: Arc<Recorder>,
    shim: PathBuf,
    login: Option<Login>,
    nodes: BTreeMap<usize, Node>,
    newest: usize,
    proxies: JoinSet<()>,
    delays: Delays,
    pub postgres: Option<Postgres>,
    /// A node has ended without an excuse, so the run has already failed.
    pub has_crashed: bool,
    /// Whether nodes are started with `--accept-data-loss`.
    pub accepts_loss: bool,
}

/// What `tributary status --json` prints, with our numbers in place of the cluster's node ids.
#[derive(Deserialize)]
pub struct Status {
    nodes: Vec<NodeStatus>,
    pub sequencer: Group,
    pub shards: Vec<Group>,
    pub following: Option<Following>,
}

#[derive(Deserialize)]
pub struct Following {
    pub follower: Option<usize>,
    pub slot: String,
}

#[derive(Deserialize)]
struct NodeStatus {
    id: usize,
    peer: String,
    state: String,
}

#[derive(Deserialize)]
pub struct Group {
    pub shard: Option<u32>,
    pub leader: Option<usize>,
    pub replicas: Vec<usize>,
    wanted: Option<Vec<usize>>,
}

impl Group {
    pub fn wanted(&self) -> &[usize] {
        self.wanted.as_deref().unwrap_or_default()
    }

    pub fn survives(&self, losing: &[usize]) -> bool {
        2 * self.replicas.iter().filter(|node| losing.contains(node)).count() < self.replicas.len()
    }

    /// The same, counting also the nodes that are to get one of its replicas.
    pub fn survives_while_moving(&self, losing: &[usize]) -> bool {
        let holds = |node: &&usize| self.replicas.contains(node) || self.wanted().contains(node);
        2 * losing.iter().filter(holds).count() < self.replicas.len()
    }
}

impl Status {
    pub fn is_up(&self, node: usize) -> bool {
        self.nodes.iter().any(|status| status.id == node && status.state == "up")
    }

    pub fn lists(&self, node: usize) -> bool {
        self.nodes.iter().any(|status| status.id == node)
    }

    pub fn holds_replicas(&self, node: usize) -> bool {
        self.shards.iter().chain([&self.sequencer]).any(|group| group.replicas.contains(&node))
    }

    pub fn is_moving_replicas(&self) -> bool {
        self.shards.iter().any(|shard| shard.wanted.as_ref().is_some_and(|w| *w != shard.replicas))
    }

    fn renumber(mut self) -> Self {
        let number = |peer: &str| peer.rsplit(['.', ':']).nth(1)?.parse().ok();
        let numbers: BTreeMap<usize, usize> =
            self.nodes.iter().filter_map(|node| Some((node.id, number(&node.peer)?))).collect();
        let renumber = |id: &mut usize| *id = numbers.get(id).copied().unwrap_or(0);
        self.nodes.iter_mut().for_each(|node| renumber(&mut node.id));
        self.following.iter_mut().flat_map(|it| &mut it.follower).for_each(renumber);
        for group in self.shards.iter_mut().chain([&mut self.sequencer]) {
            group.leader.iter_mut().for_each(renumber);
            for ids in group.wanted.iter_mut().chain([&mut group.replicas]) {
                ids.iter_mut().for_each(renumber);
                ids.sort_unstable();
            }
        }
        self
    }
}

impl Cluster {
    pub async fn start(config: Config, recorder: Arc<Recorder>) -> Result<Self> {
        let shim = shim::build(&config.dir).await?;
        let (count, login) = (config.nodes, config.certify().await?);
        let (nodes, proxies) = (BTreeMap::new(), JoinSet::new());
        let mut cluster = Self {
            delays: Delays::default(),
            config,
            recorder,
            shim,
            login,
            nodes,
            newest: 0,
            proxies,
            postgres: None,
            has_crashed: false,
            accepts_loss: false,
        };
        for _ in 0..count {
            cluster.add().await?;
        }
        cluster.members().into_iter().try_for_each(|node| cluster.launch(node))?;
        let shards = cluster.config.shards.unwrap_or(count.max(6));
        let sizes = ["--nodes", &count.to_string(), "--shards", &shards.to_string()];
        output(cluster.config.tool("init", 1).args(sizes)).await?;
        if cluster.config.follows {
            cluster.postgres = Some(Postgres::start(&cluster.config.dir).await?);
            let auto_cache =
                ["--auto-cache", if cluster.config.keeps_results { "on" } else { "off" }];
            output(
                cluster
                    .config
                    .tool("follow", 1)
                    .arg(Postgres::url())
                    .args(auto_cache)
                    .arg("--include=public.*"),
            )
            .await?;
        }
        Ok(cluster)
    }

    /// Makes room for one more node, without starting it.
    pub async fn add(&mut self) -> Result<usize> {
        self.newest += 1;
        let number = self.newest;
        let data = self.config.dir.join(format!("node{number}"));
        let knobs = Knobs::create(data.with_extension("knobs"))?;
        let node = Node {
            process: None,
            data,
            knobs,
            delay: Arc::default(),
            damaged: false,
            is_cache: false,
        };
        if self.config.proxied {
            let listener = TcpListener::bind(self.config.peer(number)).await?;
            let behind = format!("{}:{PEER_PORT}", ip(number));
            self.delays.lock().insert(ip(number), node.delay.clone());
            self.proxies.spawn(network::proxy(
                listener,
                behind,
                node.delay.clone(),
                self.delays.clone(),
            ));
        }
        self.nodes.insert(number, node);
        Ok(number)
    }

    pub async fn remove(&mut self, number: usize) -> Result<()> {
        self.kill(&[number]).await?;
        fs::remove_dir_all(&self.node(number).data)?;
        self.nodes.remove(&number);
        Ok(())
    }

    pub fn members(&self) -> Vec<usize> {
        self.nodes.keys().copied().collect()
    }

    pub fn running(&self) -> Vec<usize> {
        self.members().into_iter().filter(|it| self.nodes[it].process.is_some()).collect()
    }

    pub fn node(&mut self, number: usize) -> &mut Node {
        self.nodes.get_mut(&number).expect("faults choose among the members")
    }

    pub fn targets(&self) -> Vec<Target> {
        self.targets_at(SQL_PORT)
    }

    /// For clients that are to find no node running.
    pub fn closed_targets(&self) -> Vec<Target> {
        self.targets_at(CLOSED_PORT)
    }

    fn targets_at(&self, port: u16) -> Vec<Target> {
        let target = |&node: &usize| Target {
            node,
            sql: format!("{}:{port}", ip(node)),
            login: self.login.clone(),
        };
        self.nodes.keys().map(target).collect()
    }

    fn log(&self, node: usize) -> PathBuf {
        self.config.dir.join(format!("node{node}.log"))
    }

    /// How often the nodes have logged this.
    pub fn count_logged(&self, text: &str) -> Result<usize> {
        let count =
            |node| Ok(String::from_utf8_lossy(&fs::read(self.log(node))?).matches(text).count());
        self.members().into_iter().map(count).sum()
    }

    pub fn launch(&mut self, number: usize) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log(number))?;
        let peers: Vec<_> = self.nodes.keys().map(|&node| self.config.peer(node)).collect();
        let mut command = self.config.command("node");
        command.arg("--data-dir").arg(&self.nodes[&number].data);
        for (flag, port) in [("--sql", SQL_PORT), ("--peer", PEER_PORT), ("--http", HTTP_PORT)] {
            command.args([flag, &format!("{}:{port}", ip(number))]);
        }
        command.args(["--advertise", &self.config.peer(number), "--join", &peers.join(",")]);
        command.args(["--threads", "2", "--cache-memory", &self.config.cache_memory]);
        command.args(self.nodes[&number].is_cache.then_some("--role=cache"));
        command.args(self.config.thrifty.then_some("--thrift=always"));
        command.args(self.config.has_relays.then_some("--flat-nodes=2"));
        command.args(["--max-staleness", "1h"]);
        command.args(self.accepts_loss.then_some("--accept-data-loss"));
        command.env("LD_PRELOAD", &self.shim).env("CHECK_KNOBS", &self.nodes[&number].knobs.path);
        command.stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        // In our own group, a paused node would have us all hung up on if the shell left.
        command.process_group(0);
        let process = command.spawn().with_context(|| self.config.binary.display().to_string())?;
        self.node(number).process = Some(process);
        Ok(())
    }

    pub fn signal(&mut self, number: usize, signal: Signal) -> Result<()> {
        let id = self.node(number).process.as_ref().and_then(Child::id);
        if let Some(pid) = id.and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, signal)?;
        }
        Ok(())
    }

    /// Kills the nodes all at once, and waits until they are gone.
    pub async fn kill(&mut self, numbers: &[usize]) -> Result<()> {
        self.note_exits()?;
        numbers.iter().try_for_each(|&number| self.signal(number, Signal::KILL))?;
        for &number in numbers {
            if let Some(mut process) = self.node(number).process.take() {
                process.wait().await?;
            }
        }
        Ok(())
    }

    /// Asks a node to stop, and waits until it has.
    pub async fn terminate(&mut self, number: usize) -> Result<()> {
        self.signal(number, Signal::TERM)?;
        let mut process = self.node(number).process.take().context("a node to be running")?;
        let status = timeout(COMMAND_TIMEOUT, process.wait()).await.context("a node to stop")??;
        ensure!(status.success(), "node {number} to stop cleanly, and not with {status}");
        Ok(())
    }

    /// Starts every node that is not running, as a supervisor would.
    pub fn revive(&mut self) -> Result<()> {
        self.note_exits()?;
        for number in self.members() {
            if self.node(number).process.is_none() {
                self.launch(number)?;
            }
        }
        Ok(())
    }

    fn note_exits(&mut self) -> Result<()> {
        for (&number, node) in &mut self.nodes {
            if let Some(status) = node.process.as_mut().map(Child::try_wait).transpose()?.flatten()
            {
                node.process = None;
                self.has_crashed |= !node.damaged;
                let (at, how) = (self.recorder.now(), status.to_string());
                self.recorder.record(Event::Crash { node: number, at, excused: node.damaged, how });
            }
        }
        Ok(())
    }

    /// Stops every node, and records any panic that one has logged. A result that a node found
    /// inconsistent counts as one: the node survives by evicting it, but only a bug can cause it.
    pub async fn stop(mut self) -> Result<()> {
        self.kill(&self.members()).await?;
        if let Some(postgres) = &mut self.postgres {
            postgres.stop(Signal::QUIT).await?;
        }
        for node in 1..=self.newest {
            let log = String::from_utf8_lossy(&fs::read(self.log(node))?).into_owned();
            let signs = ["panicked at", "evicted a result whose state was inconsistent"];
            for start in signs.into_iter().filter_map(|sign| log.find(sign)) {
                let how = log[start..].lines().take(2).collect::<Vec<_>>().join(" ");
                let at = self.recorder.now();
                self.recorder.record(Event::Crash { node, at, excused: false, how });
            }
        }
        Ok(())
    }

    pub async fn status(&self, node: usize) -> Result<Status> {
        let json = output(self.config.tool("status", node).arg("--json")).await?;
        Ok(serde_json::from_str::<Status>(&json)?.renumber())
    }

    /// The shard keeps splitting even if the result is dropped.
    pub fn split(&self, through: usize, shard: usize) -> impl Future<Output = Result<()>> + use<> {
        let mut command = self.config.tool("split", through);
        async move { output(command.args(["--shard", &shard.to_string()])).await.map(drop) }
    }

    /// Runs it again if it says to, since a node was still opening its disk.
    pub async fn resume(&self, through: usize) -> Result<()> {
        loop {
            match output(self.config.tool("resume", through).arg("--disks-are-current")).await {
                Err(error) if error.to_string().contains("has started since") => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// The drain goes on even if the result is dropped.
    pub async fn drain_dead(&self, through: usize, dead: usize) -> Result<()> {
        let json = output(self.config.tool("status", through).arg("--json")).await?;
        let nodes = serde_json::from_str::<Status>(&json)?.nodes;
        let Some(node) = nodes.iter().find(|it| it.peer == self.config.peer(dead)) else {
            return Ok(());
        };
        output(self.config.tool("drain", through).args(["--node", &node.id.to_string()]))
            .await
            .map(drop)
    }

    pub async fn drain(&self, node: usize) -> Result<()> {
        output(&mut self.config.tool("drain", node)).await.map(drop)
    }
}

/// Runs a program to its end, and returns what it printed.
pub async fn output(command: &mut Command) -> Result<String> {
    let name = format!("{:?}", command.as_std());
    let output = timeout(COMMAND_TIMEOUT, command.kill_on_drop(true).output()).await;
    let output = output.with_context(|| name.clone())?.with_context(|| name.clone())?;
    ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
