//! `tributary cluster up` and `down`: a cluster of processes on this machine, in one directory.
//!
//! `cluster.json` lists the nodes. Whether one is running is judged by the lock on its data
//! directory, never by a recorded process id alone, which may since have been given to another.
//!
//! Invariant: every path follows from `--dir`. Those on record may be of the directory that this one
//! was copied or moved from. No node is stopped before all has been checked that can be, and a
//! node's flags go on record only once the cluster has served with them.

use std::fs::{self, File};
use std::iter::repeat_n;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::NodeId;
use tributary_fleet::Provenance;
use tributary_security::certs;
use tributary_store::durable;

use crate::admin::{Layout, Peer};
use crate::http::NO_POSTGRES;
use crate::size::Size;
use crate::{data_dir, follow, provenance};

const MANIFEST: &str = "cluster.json";
const CERTS: &str = "certs";
const DEFAULT_NODES: usize = 3;
const DEFAULT_BASE_PORT: u16 = 7400;
const POLL: Duration = Duration::from_millis(20);
const START_PATIENCE: Duration = Duration::from_secs(300);
const HINT_AFTER: Duration = Duration::from_secs(5);
const STOP_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Manifest {
    nodes: Vec<LocalNode>,
}

#[derive(Clone, Serialize, Deserialize)]
struct LocalNode {
    id: u32,
    pid: u32,
    peer: SocketAddr,
    sql: SocketAddr,
    http: SocketAddr,
    data_dir: PathBuf,
    command: Vec<String>,
    #[serde(default)]
    is_cache: bool,
}

impl Manifest {
    fn read(dir: &Path) -> Result<Option<Manifest>> {
        let path = dir.join(MANIFEST);
        if !path.exists() {
            return Ok(None);
        }
        let manifest = serde_json::from_slice(&fs::read(&path)?);
        let mut manifest: Manifest =
            manifest.with_context(|| format!("cannot read {}", path.display()))?;
        for (node, index) in manifest.nodes.iter_mut().zip(0..) {
            node.data_dir = LocalNode::data_dir(dir, index);
        }
        Ok(Some(manifest))
    }

    fn with_commands_of(&self, old: &[LocalNode]) -> Manifest {
        let mut nodes = self.nodes.clone();
        for (at, node) in nodes.iter_mut().enumerate() {
            node.command = old.get(at).map_or(Vec::new(), |old| old.command.clone());
        }
        Manifest { nodes }
    }

    fn write(&self, dir: &Path) -> Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        Ok(durable::replace(&dir.join(MANIFEST), text.as_bytes())?)
    }
}

#[derive(clap::Args)]
pub struct Up {
    /// Where the nodes keep their data and logs; cluster.json there lists them
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// How many nodes to run [default: 3, or as many as before]
    #[arg(long, value_name = "N")]
    nodes: Option<NonZeroUsize>,
    /// How many cache nodes to run beside those [default: as many as before]
    #[arg(long, value_name = "N")]
    cache_nodes: Option<u16>,
    /// Each node takes three ports from here on: for SQL, peers and HTTP [default: 7400]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    #[command(flatten)]
    layout: Layout,
    /// Each node's budget for cached results [default: 256MiB, or as before]
    #[arg(long, value_name = "SIZE")]
    cache_memory: Option<Size>,
    /// Each node's memory for caching the tables on disk [default: 256MiB, or as before]
    #[arg(long, value_name = "SIZE")]
    storage_cache: Option<Size>,
    /// The most that a session's tributary.max_staleness can allow [default: 0, or as before]
    #[arg(long, value_name = "TIME", value_parser = crate::node::time)]
    max_staleness: Option<Duration>,
    /// What the nodes may risk in front of a PostgreSQL, as for `tributary node` [default: nothing, or as before]
    #[arg(long, value_name = "RISK", value_delimiter = ',', value_parser = crate::node::RISKS)]
    allow: Vec<String>,
    /// Each node's threads [default: its share of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Cores, such as 0-5,8, to divide among the nodes and pin them to with `taskset`
    #[arg(long, value_name = "LIST", value_parser = parse_cpus)]
    cpus: Option<Cpus>,
    /// Give the nodes the addresses 127.0.7.1, 127.0.7.2, ..., so that a firewall can cut them apart
    #[arg(long)]
    distinct_ips: bool,
    /// Use TLS and passwords, from now on, with certificates that are made in DIR/certs
    #[arg(long)]
    secure: bool,
    /// Put the cluster in front of this PostgreSQL database, as `tributary follow` does
    #[arg(long, value_name = "POSTGRES_URL")]
    follow: Option<String>,
    #[command(flatten)]
    following: follow::Options,
}

#[derive(Clone)]
struct Cpus(Vec<u16>);

fn parse_cpus(list: &str) -> Result<Cpus, &'static str> {
    let range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        Some(first.parse().ok()?..=last.parse().ok()?).filter(|range| !range.is_empty())
    };
    let ranges: Option<Vec<_>> = list.split(',').map(range).collect();
    Ok(Cpus(ranges.ok_or("expected a list such as 0-5,8")?.into_iter().flatten().collect()))
}

impl Cpus {
    /// With more nodes than cores, nodes share.
    fn share(&self, node: usize, nodes: usize) -> &[u16] {
        let start = node * self.0.len() / nodes;
        &self.0[start..((node + 1) * self.0.len() / nodes).max(start + 1)]
    }
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let upstream = self.follow.as_deref().map(follow::server).transpose()?;
        if upstream.is_none() && self.following.are_given() {
            bail!("--include, --exclude, --auto-cache and --unlimited-slot need --follow");
        }
        durable::dir(&self.dir).with_context(|| format!("cannot make {}", self.dir.display()))?;
        let dir = &self.dir.canonicalize()?;
        let mut manifest = self.plan(dir)?;
        let old = Manifest::read(dir)?.map_or(Vec::new(), |old| old.nodes);
        // A cluster of one admits only nodes that its --join names, so it is restarted with the new list.
        let was_alone = old.len() == 1 && manifest.nodes.len() > 1;
        // The manifest would list any node that had joined since a copy was made.
        if let [only] = &manifest.nodes[..]
            && let store = only.data_dir.join(data_dir::STORE)
            && provenance::of(&store) == Provenance::Copied
        {
            provenance::stamp(&store)?;
        }
        let certs_dir = self.certs_dir(dir);
        let missing_certs = certs_dir.as_ref().filter(|certs_dir| !certs_dir.exists());
        for (at, node) in manifest.nodes.iter().enumerate() {
            let is_running = data_dir::is_in_use(&node.data_dir);
            node.check(is_running)?;
            if is_running && !was_alone {
                ensure!(missing_certs.is_none(), "stop the cluster before making it secure");
                old.get(at).map_or(Ok(()), |old| old.check_runs_as(node))?;
            }
        }
        if was_alone {
            stop(&old).await?;
        }
        let ips = Vec::from_iter(manifest.nodes.iter().map(|node| node.sql.ip().to_string()));
        if let Some(certs_dir) = missing_certs {
            certs::make(certs_dir, &ips)?;
        } else if let Some(Err(error)) = certs_dir.as_ref().map(|it| certs::add_hosts(it, &ips)) {
            // The authority may be the user's own, and clients need not check the address.
            eprintln!("cannot make node.crt name every node's address: {error:#}");
        }
        let stopped = |node: &&mut LocalNode| !data_dir::is_in_use(&node.data_dir);
        let mut started = Started(Vec::new());
        for node in manifest.nodes.iter_mut().filter(stopped) {
            started.0.push((node.spawn()?, node.log()));
        }
        manifest.with_commands_of(&old).write(dir)?;
        tokio::select! {
            biased;
            failure = started.first_exit() => return failure,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            served = timeout(START_PATIENCE, self.await_service(&mut manifest, certs_dir.clone(), old.len())) => {
                served.with_context(|| format!("the nodes did not come up; their logs are in {}", dir.display()))??;
            }
        }
        manifest.write(dir)?;
        let at =
            Peer { peer: manifest.nodes[0].peer.to_string().into(), certs_dir: certs_dir.clone() };
        let login = match &upstream {
            Some(server) => {
                follow::start(&at, server.clone(), &self.following).await?;
                format!("-U {} {}", server.user, server.database)
            }
            None => "-U tributary".into(),
        };
        started.0.clear();
        let rest = async {
            await_postgres(&manifest.nodes).await?;
            let has_grown = (1..manifest.nodes.len()).contains(&old.len());
            if has_grown { await_replicas(&at, &manifest.nodes).await } else { Ok(()) }
        };
        tokio::select! {
            done = rest => done?,
            _ = tokio::signal::ctrl_c() => bail!("interrupted; the nodes run on"),
        }
        let scheme = if certs_dir.is_some() { "https" } else { "http" };
        if let Some(certs_dir) = certs_dir {
            let [ca, password] =
                [certs::CA_CERTIFICATE, certs::ADMIN_PASSWORD].map(|it| certs_dir.join(it));
            println!(
                "export PGSSLMODE=verify-full PGSSLROOTCERT={ca:?} PGPASSWORD=$(cat {password:?})"
            );
        }
        for node in &manifest.nodes {
            let LocalNode { id, sql, http, .. } = node;
            println!(
                "node {id}: psql -h {} -p {} {login}    {scheme}://{http}/",
                sql.ip(),
                sql.port()
            );
        }
        Ok(())
    }

    fn certs_dir(&self, dir: &Path) -> Option<PathBuf> {
        Some(dir.join(CERTS)).filter(|certs_dir| self.secure || certs_dir.exists())
    }

    /// The nodes that the directory already has, and as many more as were asked for.
    fn plan(&self, dir: &Path) -> Result<Manifest> {
        let mut nodes = Manifest::read(dir)?.map_or(Vec::new(), |manifest| manifest.nodes);
        let had_caches = nodes.iter().filter(|node| node.is_cache).count();
        let (before, caches) =
            (nodes.len() - had_caches, self.cache_nodes.map_or(had_caches, usize::from));
        let count =
            self.nodes.map_or(if before == 0 { DEFAULT_NODES } else { before }, NonZeroUsize::get);
        ensure!(
            count >= before,
            "{} holds a cluster of {before} nodes, not {count}",
            dir.display()
        );
        ensure!(
            caches >= had_caches,
            "{} has {had_caches} cache nodes, not {caches}",
            dir.display()
        );
        ensure!(caches == 0 || count > 1, "cache nodes need a cluster of at least two others");
        let added = repeat_n(false, count - before).chain(repeat_n(true, caches - had_caches));
        let count = count.saturating_add(caches);
        let first = nodes.first().map(|node| node.sql);
        let base_port = first.map(|sql| sql.port()).or(self.base_port).unwrap_or(DEFAULT_BASE_PORT);
        ensure!(
            self.base_port.is_none_or(|port| port == base_port),
            "the cluster in {} has --base-port {base_port}, which cannot change",
            dir.display()
        );
        ensure!(
            base_port > 0 && usize::from(base_port) + 3 * count <= 1 << 16,
            "--base-port leaves no room for {count} nodes"
        );
        let distinct_ips = first.map_or(self.distinct_ips, |sql| sql.ip() != Ipv4Addr::LOCALHOST);
        for is_cache in added {
            let node = LocalNode::new(dir, nodes.len() as u16, base_port, distinct_ips);
            nodes.push(LocalNode { is_cache, ..node });
        }
        let stores = nodes.iter().filter(|node| !node.is_cache);
        let join = stores.take(3).map(|node| node.peer.to_string()).collect::<Vec<_>>().join(",");
        for (i, node) in nodes.iter_mut().enumerate() {
            node.command = self.command(
                node,
                &join,
                self.cpus.as_ref().map(|cpus| cpus.share(i, count)),
                count,
            )?;
        }
        Ok(Manifest { nodes })
    }

    fn command(
        &self,
        node: &LocalNode,
        join: &str,
        cpus: Option<&[u16]>,
        nodes: usize,
    ) -> Result<Vec<String>> {
        let as_before = |flag: &str| node.flag(flag).cloned();
        let pinned = cpus.map(|cpus| cpus.iter().map(u16::to_string).collect::<Vec<_>>().join(","));
        let mut command = match pinned.or(as_before("--cpu-list")) {
            Some(list) => vec!["taskset".into(), "--cpu-list".into(), list],
            None => Vec::new(),
        };
        command.extend([std::env::current_exe()?.display().to_string(), "node".into()]);
        let threads = self.threads.map(NonZeroUsize::get).or(cpus.map(<[u16]>::len));
        let share = (std::thread::available_parallelism()?.get() / nodes).max(2);
        // A node that was secure stays so, even if its certificates have gone.
        let certs_dir = node.data_dir.parent().and_then(|dir| {
            self.certs_dir(dir).or(as_before("--certs-dir").map(|_| dir.join(CERTS)))
        });
        let flags = [
            ("--data-dir", Some(node.data_dir.display().to_string())),
            ("--peer", Some(node.peer.to_string())),
            ("--sql", Some(node.sql.to_string())),
            ("--http", Some(node.http.to_string())),
            ("--role", node.is_cache.then(|| "cache".into())),
            ("--join", Some(join.into())),
            ("--certs-dir", certs_dir.map(|certs_dir| certs_dir.display().to_string())),
            ("--cache-memory", self.cache_memory.map(|size| size.to_string())),
            ("--storage-cache", self.storage_cache.map(|size| size.to_string())),
            ("--max-staleness", self.max_staleness.map(|time| format!("{}ms", time.as_millis()))),
            ("--allow", Some(self.allow.join(",")).filter(|it| !it.is_empty())),
            (
                "--threads",
                threads
                    .map(|n| n.to_string())
                    .or(as_before("--threads"))
                    .or(Some(share.to_string())),
            ),
        ];
        for (flag, value) in flags {
            command.extend(
                value.or(as_before(flag)).into_iter().flat_map(|value| [flag.into(), value]),
            );
        }
        Ok(command)
    }

    /// Also learns the ids that the cluster gave to the nodes, of which the directory had so many `before`.
    async fn await_service(
        &self,
        manifest: &mut Manifest,
        certs_dir: Option<PathBuf>,
        before: usize,
    ) -> Result<()> {
        for node in &manifest.nodes {
            node.await_answer("/healthz", is_ok).await;
        }
        let peer = Peer { peer: manifest.nodes[0].peer.to_string().into(), certs_dir };
        let nodes = manifest.nodes.iter().filter(|node| !node.is_cache).count();
        let layout =
            if self.follow.is_some() { self.layout.for_following(nodes) } else { self.layout };
        let host = peer.host().await?;
        if before == 1 && manifest.nodes.len() > 1 {
            // The manifest knows what the blank nodes cannot: that the cluster has not grown before.
            let shown = loop {
                match tributary_fleet::inquire(&host, &peer.peer).await {
                    Ok(shown) => break shown,
                    Err(_) => sleep(POLL).await,
                }
            };
            tributary_fleet::resume(&host, &peer.peer, &shown).await?;
        }
        match before {
            0 => tributary_fleet::init_afresh(&host, &peer.peer, layout.of(nodes)).await?,
            _ => tributary_fleet::init(&host, &peer.peer, layout.of(nodes), |_| {}).await?,
        };
        for node in &mut manifest.nodes {
            // PostgreSQL may have moved, and the cluster has yet to be told.
            node.await_answer("/readyz", |it| is_ok(it) || it.contains(NO_POSTGRES)).await;
            node.id = tributary_fleet::status(&host, &node.peer.to_string().into()).await?.node.0;
        }
        Ok(())
    }
}

fn is_ok(response: &str) -> bool {
    response.split(' ').nth(1) == Some("200")
}

/// Nothing else keeps the nodes from being ready by now. They run on if it fails, so that they can be given a new address.
async fn await_postgres(nodes: &[LocalNode]) -> Result<()> {
    let ready = || join_all(nodes.iter().map(|node| node.await_answer("/readyz", is_ok)));
    if timeout(HINT_AFTER, ready()).await.is_err() {
        eprintln!("waiting for the nodes to reach PostgreSQL; if it has moved, give --follow");
        timeout(START_PATIENCE, ready()).await.context("the nodes cannot reach PostgreSQL")?;
    }
    Ok(())
}

/// Returns once every group has as many replicas as it will get, so that no one node is needed. That takes as
/// long as the data is large, and the nodes run on if it fails.
async fn await_replicas(at: &Peer, nodes: &[LocalNode]) -> Result<()> {
    let (host, mut hint) = (at.host().await?, Some(Instant::now() + HINT_AFTER));
    let ids = Vec::from_iter(nodes.iter().map(|node| NodeId(node.id)));
    loop {
        let membership = tributary_fleet::status(&host, &at.peer).await?.membership;
        if tributary_fleet::is_replicated(&membership, &ids) {
            return Ok(());
        }
        if let Some(node) = nodes.iter().find(|it| !data_dir::is_in_use(&it.data_dir)) {
            bail!("node {} stopped before every shard had all its replicas", node.id);
        }
        if hint.take_if(|time| *time < Instant::now()).is_some() {
            eprintln!("the cluster is serving; waiting until every shard has all its replicas");
        }
        sleep(POLL).await;
    }
}

/// Processes and their logs. Unless they are let go, they are killed.
struct Started(Vec<(Child, PathBuf)>);

impl Started {
    async fn first_exit(&mut self) -> Result<()> {
        loop {
            for (child, log) in &mut self.0 {
                if let Some(status) = child.try_wait()? {
                    let logged = fs::read_to_string(&log).unwrap_or_default();
                    let lines: Vec<_> = logged.lines().collect();
                    let last =
                        lines.iter().rposition(|line| line.contains(" INFO ")).map_or(0, |i| i + 1);
                    let unusual = lines[last..].iter().filter(|line| !line.contains(" WARN "));
                    let end: Vec<_> = unusual.copied().take(8).collect();
                    bail!("a node stopped ({status}); from {}:\n{}", log.display(), end.join("\n"));
                }
            }
            sleep(POLL).await;
        }
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        for (child, _) in &mut self.0 {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl LocalNode {
    fn new(dir: &Path, index: u16, base_port: u16, distinct_ips: bool) -> LocalNode {
        let id = u32::from(index) + 1;
        let own_ip = Ipv4Addr::from_bits(Ipv4Addr::new(127, 0, 7, 0).to_bits() + id);
        let ip = if distinct_ips { own_ip } else { Ipv4Addr::LOCALHOST };
        let [sql, peer, http] =
            [0, 1, 2].map(|i| SocketAddr::from((ip, base_port + 3 * index + i)));
        LocalNode {
            id,
            pid: 0,
            peer,
            sql,
            http,
            data_dir: LocalNode::data_dir(dir, index),
            command: Vec::new(),
            is_cache: false,
        }
    }

    fn data_dir(dir: &Path, index: u16) -> PathBuf {
        dir.join(format!("node{}", u32::from(index) + 1))
    }

    fn log(&self) -> PathBuf {
        self.data_dir.with_extension("log")
    }

    fn flag(&self, flag: &str) -> Option<&String> {
        self.command.iter().skip_while(|word| *word != flag).nth(1)
    }

    /// Fails if it cannot have its ports or its cores.
    fn check(&self, is_running: bool) -> Result<()> {
        for address in [self.sql, self.peer, self.http].into_iter().filter(|_| !is_running) {
            crate::node::listen("--base-port", address)?;
        }
        if let Some(list) = self.flag("--cpu-list") {
            let tried = Command::new("taskset").args(["--cpu-list", list, "true"]).output();
            let fits = tried.context("cannot run taskset")?.status.success();
            ensure!(fits, "--cpus names cores that cannot be used here: {list}");
        }
        Ok(())
    }

    /// For a node that is running, and so cannot take other flags.
    fn check_runs_as(&self, planned: &LocalNode) -> Result<()> {
        for flag in [
            "--cpu-list",
            "--threads",
            "--cache-memory",
            "--storage-cache",
            "--max-staleness",
            "--allow",
        ] {
            ensure!(
                self.command.is_empty() || self.flag(flag) == planned.flag(flag),
                "node {} is running with another {}; to change that, run `tributary cluster down` first",
                self.id,
                flag.replace("--cpu-list", "--cpus")
            );
        }
        Ok(())
    }

    fn spawn(&mut self) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log())?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Whether a node is secure is up to its directory, not to the shell that starts it.
        command.env_remove("TRIBUTARY_CERTS_DIR");
        // In a group of its own, it outlives this command and the terminal's Ctrl-C.
        let child = command
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", self.command[0]))?;
        self.pid = child.id();
        Ok(child)
    }

    async fn await_answer(&self, path: &str, will_do: fn(&str) -> bool) {
        let get = async || {
            let mut stream = TcpStream::connect(self.http).await?;
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
            let mut response = String::new();
            stream.read_to_string(&mut response).await.map(|_| response)
        };
        while !get().await.is_ok_and(|response| will_do(&response)) {
            sleep(POLL).await;
        }
    }

    /// The node may have been restarted by hand, so its directory knows best who holds it.
    fn signal(&self, signal: Signal) {
        if let Some(pid) = data_dir::holder(&self.data_dir).and_then(Pid::from_raw) {
            _ = kill_process(pid, signal);
        }
    }
}

#[derive(clap::Args)]
pub struct Down {
    /// The directory that was given to `cluster up`
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

impl Down {
    pub async fn run(self) -> Result<()> {
        let manifest = Manifest::read(&self.dir)?;
        let nodes =
            manifest.with_context(|| format!("{} has no {MANIFEST}", self.dir.display()))?.nodes;
        stop(&nodes).await?;
        println!("stopped; the data is still in {}", self.dir.display());
        Ok(())
    }
}

async fn stop(nodes: &[LocalNode]) -> Result<()> {
    for signal in [Signal::TERM, Signal::KILL] {
        for node in nodes {
            node.signal(signal);
            node.signal(Signal::CONT);
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        while Instant::now() < deadline {
            if !nodes.iter().any(|node| data_dir::is_in_use(&node.data_dir)) {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }
    bail!("some nodes are still running")
}
