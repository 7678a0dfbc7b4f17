//! Starts a local Tributary cluster, through the `cluster` command of this build or another, and
//! crashes its nodes. Nodes are numbered as in `cluster.json`, from 0.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tributary_security::certs;

use super::{Resources, Servers, complete};

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    id: u32,
    pid: u32,
    peer: String,
    sql: String,
    http: String,
    data_dir: PathBuf,
    command: Vec<String>,
}

/// A cluster on this machine.
pub struct Local {
    program: PathBuf,
    dir: PathBuf,
    variable: Option<(&'static str, &'static str)>,
}

impl Local {
    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(["cluster", verb, "--dir"]).arg(&self.dir);
        command.envs(self.variable);
        command
    }

    /// A node holds a lock in its directory for as long as it runs.
    fn is_running(&self) -> bool {
        let entries = std::fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let mut locks = entries.flat_map(|entry| File::open(entry.path().join("lock")));
        locks.any(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }
}

pub async fn start(servers: &mut Servers, resources: &Resources, dir: &Path) -> Result<()> {
    let program = resources.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let cluster = Local { program, dir: dir.into(), variable: resources.variable };
    // One that we did not start is not ours to stop.
    if !cluster.is_running() {
        servers.on_exit(resources, &cluster.command("down"))?;
    }
    let flags = [
        (
            "--nodes",
            Some(resources.nodes.saturating_sub(resources.cache_nodes.unwrap_or(0)).to_string()),
        ),
        ("--cache-nodes", resources.cache_nodes.map(|nodes| nodes.to_string())),
        ("--base-port", Some(resources.base_port.to_string())),
        ("--cache-memory", Some((resources.view_memory / resources.nodes as u64).to_string())),
        ("--storage-cache", Some(resources.storage_cache.to_string())),
        ("--cpus", resources.cpus.as_ref().map(ToString::to_string)),
        ("--follow", servers.upstream.clone()),
        ("--include", servers.upstream.as_ref().map(|_| "public.*".into())),
        ("--shards", resources.shards.map(|shards| shards.to_string())),
    ];
    let mut up = cluster.command("up");
    up.args(flags.into_iter().filter_map(|(flag, value)| Some(format!("{flag}={}", value?))));
    up.envs(resources.rebuild_after.map(|it| ("TRIBUTARY_REBUILD_AFTER", it.to_string())));
    up.args(resources.secure.then_some("--secure"));
    complete(up).await?;
    servers.certs_dir = resources.secure.then(|| dir.join("certs"));
    servers.cluster = Some(cluster);
    for node in servers.nodes()? {
        servers.processes.0.push(node.pid);
        servers.tables.extend(Some(node.data_dir.join("store")).filter(|it| it.exists()));
        servers.target.sql.push(match &servers.certs_dir {
            Some(certs_dir) => secure_url(&node.sql, certs_dir)?,
            None => node.sql,
        });
        servers.http.push(node.http);
    }
    Ok(())
}

/// Which nodes hold what.
pub struct Placement {
    pub sequencer: usize,
    /// Each shard's id and replicas.
    pub shards: Vec<(i64, Vec<usize>)>,
}

impl Servers {
    fn cluster(&self) -> Result<&Local> {
        self.cluster.as_ref().context("only a local Tributary cluster can be made to fail")
    }

    fn nodes(&self) -> Result<Vec<Node>> {
        let manifest = std::fs::read(self.cluster()?.dir.join("cluster.json"))?;
        Ok(serde_json::from_slice::<Manifest>(&manifest)?.nodes)
    }

    /// Each node's log, if the cluster is on this machine.
    pub fn logs(&self) -> Result<Vec<String>> {
        let nodes = if self.cluster.is_some() { self.nodes()? } else { Vec::new() };
        let read = |node: &Node| std::fs::read_to_string(node.data_dir.with_extension("log"));
        Ok(nodes.iter().map(read).collect::<Result<_, _>>()?)
    }

    pub fn kill(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::KILL)
    }

    pub fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.nodes()?[node].pid as i32).context("a node has no process")?;
        Ok(kill_process(pid, signal)?)
    }

    /// What the cluster calls the node.
    pub fn id(&self, node: usize) -> Result<u32> {
        Ok(self.nodes()?[node].id)
    }

    pub fn data_dir(&self, node: usize) -> Result<PathBuf> {
        Ok(self.nodes()?.swap_remove(node).data_dir)
    }

    /// Starts one node that is not running, and leaves the others as they are. It is killed once this is dropped.
    pub fn start_node(&self, node: usize) -> Result<tokio::process::Child> {
        let Node { command, data_dir, .. } = self.nodes()?.swap_remove(node);
        let log = File::options().append(true).open(data_dir.with_extension("log"))?;
        let mut process = tokio::process::Command::new(&command[0]);
        Ok(process
            .args(&command[1..])
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()?)
    }

    /// Starts the nodes that are not running, and ends once they serve.
    pub fn revive(&self) -> Result<impl Future<Output = Result<()>> + use<>> {
        Ok(complete(self.cluster()?.command("up")))
    }

    /// Stops every node and starts it again, with nothing in memory.
    pub async fn restart(&mut self) -> Result<()> {
        complete(self.cluster()?.command("down")).await?;
        self.revive()?.await?;
        self.processes.0 = self.nodes()?.iter().map(|node| node.pid).collect();
        Ok(())
    }

    /// A node keeps its latest writes in memory, and that may be all of a small load. One that is
    /// stopped writes them to its tables.
    pub async fn write_back(&mut self) -> Result<()> {
        if self.cluster.is_some() { self.restart().await } else { Ok(()) }
    }

    pub async fn placement(&self) -> Result<Placement> {
        let nodes = self.nodes()?;
        let mut status = tokio::process::Command::new(&self.cluster()?.program);
        status.envs(self.certs_dir.iter().map(|dir| ("TRIBUTARY_CERTS_DIR", dir)));
        let status = status.args(["status", "--json", "--peer", &nodes[0].peer]).output().await?;
        let status: serde_json::Value = serde_json::from_slice(&status.stdout)?;
        let node = |id: &serde_json::Value| nodes.iter().position(|node| *id == node.id);
        let shard = |shard: &serde_json::Value| {
            let replicas = shard["replicas"].as_array()?.iter().filter_map(node);
            Some((shard["shard"].as_i64()?, replicas.collect()))
        };
        Ok(Placement {
            sequencer: node(&status["sequencer"]["leader"]).context("no node is the sequencer")?,
            shards: status["shards"].as_array().into_iter().flatten().filter_map(shard).collect(),
        })
    }
}

fn secure_url(address: &str, certs_dir: &Path) -> Result<String> {
    let password = certs::read(certs_dir, certs::ADMIN_PASSWORD)?;
    let authority = certs_dir.join(certs::CA_CERTIFICATE);
    Ok(format!(
        "postgres://tributary:{password}@{address}/tributary?sslrootcert={}",
        authority.display()
    ))
}
