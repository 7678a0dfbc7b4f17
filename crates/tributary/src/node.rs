//! `tributary node`: binds the ports, opens the disks, and runs a node until it is told to stop.
//!
//! Invariant: stopping is always as safe as crashing, and a panic in any thread is a crash. A node
//! that limped on without one of its parts could answer wrongly.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tracing_subscriber::EnvFilter;
use tributary_epoch::Splitting;
use tributary_host::workers::{Socket, Workers};
use tributary_host::{Address, Bug, Host, tcp};
use tributary_node::{Config, Node};
use tributary_security::NodeSecrets;
use tributary_store::{RocksStore, Store};
use tributary_value::{SqlError, SqlState};

use crate::data_dir::{self, DataDir};
use crate::gauges;
use crate::http::{self, Process};
use crate::size::Size;

/// Parsing, binding and evaluating recurse over a statement, whose depth is limited but not small.
const STACK_BYTES: usize = 16 << 20;
/// More would mostly wait for each other in the store.
const MAX_APPLY_THREADS: usize = 8;
const BACKLOG: u32 = 4096;
/// Sockets beyond the limit on connections, for clients that are cancelling or being turned away.
const STARTING_CLIENTS: usize = 1024;
/// A guess at how many files and connections to peers are open.
const OTHER_DESCRIPTORS: usize = 4096;
const MOST_RESERVED_DESCRIPTORS: u64 = 1 << 17;
/// `raft_engine` warns of corruption whenever it finds the unwritten end of its log.
const DEFAULT_LOGS: &str = "warn,tributary=info,raft_engine=error";
const PROBE_PERIOD: Duration = Duration::from_millis(250);
/// A hand-over takes a tenth of a second, unless there is nobody to hand over to.
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(1);
const STATEMENT_PATIENCE: Duration = Duration::from_secs(2);
/// The scrub takes 0.2% of a core, in turns too short to hold up a read.
const SCRUB_TURN: Duration = Duration::from_micros(400);
const SCRUB_PAUSE: Duration = Duration::from_millis(250);
const FLUSH_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// A TOML file with any of these flags as its keys. Flags and variables override it
    #[arg(long, value_name = "FILE", env = "TRIBUTARY_CONFIG")]
    config: Option<PathBuf>,
    /// Where this node keeps its data; made if missing
    #[arg(long, value_name = "DIR", env = "TRIBUTARY_DATA_DIR")]
    data_dir: PathBuf,
    /// Where to listen for other nodes
    #[arg(long, value_name = "IP:PORT", env = "TRIBUTARY_PEER")]
    peer: SocketAddr,
    /// Where to listen for PostgreSQL clients
    #[arg(long, value_name = "IP:PORT", env = "TRIBUTARY_SQL")]
    sql: SocketAddr,
    /// Where to serve the dashboard, /healthz, /readyz and /metrics
    #[arg(long, value_name = "IP:PORT", env = "TRIBUTARY_HTTP")]
    http: SocketAddr,
    /// The peer addresses of a few nodes, which may include this one
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = host_and_port, env = "TRIBUTARY_JOIN")]
    join: Vec<Address>,
    /// How other nodes reach this one, if not at --peer. It is the node's identity
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, env = "TRIBUTARY_ADVERTISE")]
    advertise: Option<Address>,
    /// The hard budget for cached results and all that is kept to maintain them
    #[arg(long, value_name = "SIZE", default_value = "256MiB", env = "TRIBUTARY_CACHE_MEMORY")]
    cache_memory: Size,
    /// Memory for caching the tables on disk
    #[arg(long, value_name = "SIZE", default_value = "256MiB", env = "TRIBUTARY_STORAGE_CACHE")]
    storage_cache: Size,
    /// Threads that serve requests [default: one for each core]
    #[arg(long, value_name = "N", env = "TRIBUTARY_THREADS")]
    threads: Option<NonZeroUsize>,
    /// Replicas are placed in different zones where possible
    #[arg(long, value_name = "NAME", env = "TRIBUTARY_ZONE")]
    zone: Option<String>,
    /// How long a node may be down before its replicas are rebuilt elsewhere
    #[arg(long, value_name = "SECONDS", default_value_t = Config::default().cluster.rebuild_after.as_secs(), env = "TRIBUTARY_REBUILD_AFTER")]
    rebuild_after: u64,
    /// Go on from what is left when a majority of a group's disks are lost. Read the runbook first
    #[arg(long, env = "TRIBUTARY_ACCEPT_DATA_LOSS")]
    accept_data_loss: bool,
    /// The least time between epochs under load. More saves CPU, and makes writes wait longer
    #[arg(long, value_name = "MILLISECONDS", default_value_t = Config::default().cluster.epoch_spacing.as_millis() as u16, env = "TRIBUTARY_EPOCH_SPACING")]
    epoch_spacing: u16,
    /// How long writes are gathered while several clients are writing. More saves CPU too
    #[arg(long, value_name = "MILLISECONDS", default_value_t = Config::default().replicas.beat.as_millis() as u16, env = "TRIBUTARY_WRITE_BEAT")]
    write_beat: u16,
    /// Changes to a key of up to this size go to every node, and larger ones only to those that ask
    #[arg(long, value_name = "SIZE", default_value = "2KiB", env = "TRIBUTARY_INLINE_SIZE")]
    inline_size: Size,
    /// A shard splits once it takes this much disk
    #[arg(long, value_name = "SIZE", default_value = "2GiB", env = "TRIBUTARY_SPLIT_SIZE")]
    split_size: Size,
    /// Or once it has a sixteenth of that, and keeps up this many operations a second and twice
    /// its share
    #[arg(long, value_name = "N", default_value_t = 20_000, env = "TRIBUTARY_SPLIT_LOAD")]
    split_load: u64,
    /// Split shards only on `tributary split`, not for size, load or new nodes
    #[arg(long, env = "TRIBUTARY_NO_AUTO_SPLIT")]
    no_auto_split: bool,
    /// Let workers sleep between reads even when busy: less CPU at middling load, but slower reads
    #[arg(long, env = "TRIBUTARY_NO_POLLING")]
    no_polling: bool,
    /// Clients beyond this many are turned away
    #[arg(long, value_name = "N", default_value_t = Config::default().gateway.max_connections, env = "TRIBUTARY_MAX_CONNECTIONS")]
    max_connections: usize,
    /// Require TLS, and passwords or certificates, on every port. `tributary certs` makes it
    #[arg(long, value_name = "DIR", env = "TRIBUTARY_CERTS_DIR")]
    certs_dir: Option<PathBuf>,
    /// Listen on other addresses than loopback, with no encryption and no passwords
    #[arg(long, env = "TRIBUTARY_INSECURE")]
    insecure: bool,
    /// Log one JSON object to a line. TRIBUTARY_LOG=debug logs more
    #[arg(long, env = "TRIBUTARY_LOG_JSON")]
    log_json: bool,
    /// Break a promise on purpose, to test a checker. It needs the feature planted-bugs
    #[arg(long, hide = true, env = "TRIBUTARY_PLANTED_BUG")]
    planted_bug: Option<Bug>,
}

pub fn host_and_port(text: &str) -> Result<Address, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("expected a host and a port, such as 127.0.0.1:7401"),
    }
}

impl Options {
    fn check(&self) -> Result<()> {
        for (flag, address) in [("--peer", self.peer), ("--sql", self.sql), ("--http", self.http)] {
            ensure!(
                address.ip().is_loopback() || self.insecure || self.certs_dir.is_some(),
                "{flag} {address} is not a loopback address, and anyone who can reach it could read \
                 and change all data; pass --certs-dir (see `tributary certs`), or --insecure if \
                 the network is trusted"
            );
        }
        ensure!(!self.insecure || self.certs_dir.is_none(), "choose --certs-dir or --insecure");
        ensure!(
            self.advertise.is_some() || !(self.peer.ip().is_unspecified() || self.peer.port() == 0),
            "other nodes cannot reach this one at {}; say where they can with --advertise",
            self.peer
        );
        Ok(())
    }

    fn threads(&self) -> NonZeroUsize {
        let cores = || std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.threads.unwrap_or_else(cores)
    }

    /// RocksDB's share of the storage cache, for its write buffer, indexes, filters and blocks.
    fn block_cache(&self) -> usize {
        self.storage_cache.0 / 8 * 3
    }

    fn config(&self, secrets: Option<Arc<NodeSecrets>>) -> Config {
        let bucket_cache = self.storage_cache.0 - self.block_cache();
        let mut config =
            Config { cache_memory: self.cache_memory.0, bucket_cache, ..Config::default() };
        config.cluster.join = self.join.clone();
        config.cluster.zone = self.zone.clone().unwrap_or_default();
        config.cluster.rebuild_after = Duration::from_secs(self.rebuild_after);
        config.cluster.epoch_spacing = Duration::from_millis(self.epoch_spacing.into());
        config.replicas.beat = Duration::from_millis(self.write_beat.into());
        config.replicas.accepts_loss = self.accept_data_loss;
        config.replicas.apply_threads = self.threads().get().min(MAX_APPLY_THREADS);
        config.cluster.inline_bytes = self.inline_size.0;
        let splitting = Splitting { bytes: self.split_size.0 as u64, operations: self.split_load };
        config.cluster.splitting = (!self.no_auto_split).then_some(splitting);
        config.gateway.max_connections = self.max_connections;
        config.gateway.secrets = secrets;
        config
    }
}

pub fn run(options: Options) -> Result<()> {
    options.check()?;
    let secrets = options.certs_dir.as_deref().map(NodeSecrets::load).transpose()?.map(Arc::new);
    start_logging(options.log_json);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    // Each connection takes a descriptor, and the usual soft limit is a thousand.
    let limit = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit });
    reserve_descriptors(options.max_connections.saturating_add(OTHER_DESCRIPTORS), limit);

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    // Tasks run on the workers. This drives timers and listeners, and has the blocking threads.
    runtime.worker_threads(1).thread_name("runtime").thread_stack_size(STACK_BYTES);
    let runtime = runtime.enable_all().build()?;
    let address = options.advertise.clone().unwrap_or_else(|| options.peer.to_string().into());
    let directory = DataDir::open(&options.data_dir, &address)?;
    let result = runtime.block_on(serve(&options, address, secrets, &directory));
    exit(result)
}

/// Once a process has threads, Linux takes some 35 ms to double its table of descriptors, and stalls
/// every thread that opens one. That would come just as the clients of a dead node move here.
fn reserve_descriptors(count: usize, limit: Option<u64>) {
    let count = (count as u64).min(limit.unwrap_or(u64::MAX)).min(MOST_RESERVED_DESCRIPTORS);
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1);
}

/// Ends the process without waiting for threads that are using the disks, or pulling their runtime
/// and RocksDB's static state from under them.
fn exit(result: Result<()>) -> ! {
    if let Err(error) = &result {
        eprintln!("error: {error:#}");
    }
    signal_hook::low_level::exit(result.is_err().into())
}

/// Replaces this process with a fresh one, which will set the damaged data aside. To the cluster
/// this is a crash and a restart. Returns only if that is impossible.
fn restart() {
    let Ok(program) = std::env::current_exe() else { return };
    let error = std::process::Command::new(program).args(std::env::args_os().skip(1)).exec();
    tracing::error!(%error, "cannot restart");
}

fn start_logging(json: bool) {
    let filter = EnvFilter::try_from_env("TRIBUTARY_LOG").unwrap_or_else(|_| DEFAULT_LOGS.into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // A full disk or a closed pipe under the log is no reason to stop.
    let logs = logs.log_internal_errors(false);
    if json { logs.json().init() } else { logs.with_ansi(std::io::stderr().is_terminal()).init() }
}

async fn serve(
    options: &Options,
    address: Address,
    secrets: Option<Arc<NodeSecrets>>,
    directory: &DataDir,
) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let peers = listen("--peer", options.peer)?;
    let clients = listen("--sql", options.sql)?;
    let probes = listen("--http", options.http)?;
    let has_peers = options.join.iter().any(|peer| *peer != address);
    let data_dir = options.data_dir.clone();
    let workers = Workers::start(options.threads(), STACK_BYTES)?;
    let host = tcp::serve_with(peers, address, secrets.as_deref(), Some(workers), move || {
        if has_peers && data_dir::is_known_corrupt(&data_dir) {
            restart();
        }
    })?;
    options.planted_bug.into_iter().for_each(|bug| host.plant(bug));
    gauges::of_process(&host, &options.data_dir, secrets.as_deref());
    let process = Arc::new(Process::new(host.clone(), secrets.clone()));
    host.spawn(http::serve(probes, process.clone()));
    let accepting =
        host.spawn(accept_clients(clients, workers, process.clone(), options.max_connections));

    let (store, log) = directory.open_disks(options.block_cache(), has_peers)?;
    let (store, log) = (Arc::new(store), Arc::new(log));
    if !options.no_polling {
        host.spawn(crate::polling::poll_while_busy(host.clone(), workers));
    }
    host.spawn(scrub(host.clone(), store.clone()));
    tracing::info!(peer = %host.address(), version = env!("CARGO_PKG_VERSION"), "waiting to join a cluster");
    let run = async {
        let starting =
            Node::start(host.clone(), store.clone(), log, options.config(secrets.clone()));
        let mut starting = std::pin::pin!(host.run(starting));
        let node = loop {
            let started = timeout(PROBE_PERIOD, &mut starting).await;
            check_cluster(&process, options).await?;
            if let Ok(started) = started {
                break started.context("the node stopped while starting")??;
            }
        };
        tracing::info!(node = node.cluster.node_id().0, sql = %options.sql, http = %options.http, "serving");
        gauges::of_cluster(&node);
        process.node.get_or_init(|| node);
        std::future::pending::<Result<()>>().await
    };
    tokio::select! {
        biased;
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        failure = run => return failure,
    }
    tracing::info!("stopping");
    process.stopping.get_or_init(|| ());
    accepting.abort();
    if let Some(node) = process.node.get() {
        _ = tokio::join!(
            timeout(HAND_OVER_PATIENCE, node.replicas.resign()),
            timeout(STATEMENT_PATIENCE, node.gateway.shut_down()),
        );
    }
    // The log has everything. Flushing only spares the next start from replaying it.
    _ = timeout(FLUSH_PATIENCE, host.blocking(move || store.flush())).await;
    Ok(())
}

/// Reads the store round and round, so that damage is found while the other copies are still good.
async fn scrub(host: Host, store: Arc<RocksStore>) {
    let mut next = Vec::new();
    loop {
        tokio::time::sleep(SCRUB_PAUSE).await;
        let store = store.clone();
        match host.blocking(move || store.verify(&next, SCRUB_TURN)).await {
            Ok(following) => next = following,
            Err(error) => return host.fail(error),
        }
    }
}

/// Fails if most of the nodes to be joined are of another cluster than this node's data. If fewer
/// are, it is they that are misplaced.
async fn check_cluster(process: &Process, options: &Options) -> Result<()> {
    let (host, tls) = (&process.host, process.secrets.as_ref().map(|secrets| &secrets.to_peers));
    let Some(ours) = host.cluster_id() else { return Ok(()) };
    let probes =
        options.join.iter().map(|peer| timeout(PROBE_PERIOD, tcp::cluster_of(host, peer, tls)));
    let clusters = join_all(probes).await.into_iter().flatten().flatten().flatten();
    ensure!(
        2 * clusters.filter(|theirs| *theirs != ours).count() <= options.join.len(),
        "the data directory {} belongs to another cluster than the nodes of --join; use an empty one",
        options.data_dir.display()
    );
    Ok(())
}

pub fn listen(flag: &str, address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}; free it, or choose another {flag}"))
}

/// Clients get at most half of the descriptors, since a node that cannot open a file has to stop.
async fn accept_clients(
    listener: TcpListener,
    workers: &'static Workers,
    process: Arc<Process>,
    max_connections: usize,
) {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize;
    let sockets = max_connections.saturating_add(STARTING_CLIENTS).min(descriptors / 2);
    let sockets = Arc::new(Semaphore::new(sockets));
    while let Ok(socket) = sockets.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => workers.spawn_client(serve_client(stream, process.clone(), socket)),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve_client(stream: TcpStream, process: Arc<Process>, _socket: OwnedSemaphorePermit) {
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
    if stream.set_nodelay(true).and(SockRef::from(&stream).set_tcp_keepalive(&keepalive)).is_err() {
        return;
    }
    let Ok(stream) = Socket::adopt(stream) else { return };
    match process.node.get() {
        Some(node) => node.gateway.serve(stream).await,
        None => {
            let error =
                SqlError::new(SqlState::CANNOT_CONNECT_NOW, "the database system is starting up")
                    .with_hint(
                        "The node is waiting to join a cluster. A new one needs `tributary init`.",
                    );
            tributary_gateway::refuse(stream, process.secrets.as_deref(), &error).await;
        }
    }
}
