//! `tributary node`: binds the ports, opens the disks, and runs a node until it is told to stop.
//!
//! Invariant: stopping is always as safe as crashing, and a panic in any thread is a crash. A node
//! that limped on without one of its parts could answer wrongly.

mod clients;
mod options;
mod polling;
mod traffic;

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::pin::pin;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{OptionFuture, join_all};
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tracing_subscriber::EnvFilter;
use tributary_epoch::NodeRole;
use tributary_host::workers::Workers;
use tributary_host::{Address, Chore, Counter, Host, Ousted, tcp};
use tributary_node::Node;
use tributary_replica::{DiskLog, Log, MemoryLog, Replicas};
use tributary_security::NodeSecrets;
use tributary_store::{MemoryStore, RocksStore, Store};

pub use self::options::{Options, RISKS, host_and_port, time};
use crate::data_dir::{self, DataDir};
use crate::http::{self, Process};
use crate::{gauges, provenance, upgrade};

/// Parsing, binding and evaluating recurse over a statement, whose depth is limited but not small.
const STACK_BYTES: usize = 16 << 20;
const BACKLOG: u32 = 4096;
/// `raft_engine` warns of corruption whenever it finds the unwritten end of its log.
const DEFAULT_LOGS: &str = "warn,tributary=info,raft_engine=error";
const PROBE_PERIOD: Duration = Duration::from_millis(250);
/// A hand-over takes a tenth of a second, unless there is nobody to hand over to.
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(1);
/// A farewell takes two round trips, unless the leader is stopping too.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(500);
const STATEMENT_PATIENCE: Duration = Duration::from_secs(2);
/// The scrub takes 0.2% of a core, in turns too short to hold up a read.
const SCRUB_TURN: Duration = Duration::from_micros(400);
const SCRUB_PAUSE: Duration = Duration::from_millis(250);
/// About what a chunk of a snapshot takes, since it gives way in the same manner.
const FIRST_SCRUB_TURN: Duration = Duration::from_millis(10);
/// A power cut forgets that the log's writes of this long before it were synced.
const MARK_PERIOD: Duration = Duration::from_millis(250);
const FLUSH_PATIENCE: Duration = Duration::from_secs(5);
/// So that a supervisor can leave the node off. Started again, it would replace its successor.
const SUPERSEDED_STATUS: i32 = 3;

#[derive(Debug, thiserror::Error)]
#[error(
    "another machine has since joined as {0}, and the cluster now ignores this one; leave it off, or \
     stop the other before starting it again"
)]
struct Superseded(Address);

pub fn run(options: Options) -> Result<()> {
    options.check()?;
    let secrets = options.certs_dir.as_deref().map(NodeSecrets::load).transpose()?.map(Arc::new);
    start_logging(options.log_json);
    abort_on_panics();
    clients::reserve_descriptors(options.max_connections);

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    // Tasks run on the workers. This drives timers and listeners, and has the blocking threads.
    runtime.worker_threads(1).thread_name("runtime").thread_stack_size(STACK_BYTES);
    runtime.on_thread_start(tributary_host::workers::use_any_core);
    let runtime = runtime.enable_all().build()?;
    runtime.spawn(async { tributary_host::workers::interrupt_workers() });
    let address = options.advertise.clone().unwrap_or_else(|| options.peer.to_string().into());
    let (directory, _lock) = match (options.role, options.data_dir.as_deref()) {
        (NodeRole::Cache, path) => (None, path.map(data_dir::lock_only).transpose()?),
        (_, Some(path)) => (Some(DataDir::open(path, &address, upgrade::latest()?)?), None),
        (role, None) => bail!("--data-dir is required for a {role}"),
    };
    let result = runtime.block_on(serve(&options, address, secrets, directory.as_ref()));
    exit(result)
}

/// How many panics have ended only their statement's connection.
static CONTAINED_PANICS: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Any other panic may have left what the threads share half changed.
fn abort_on_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !tributary_value::panics::claim() {
            std::process::abort();
        }
        CONTAINED_PANICS.increment();
        tracing::error!(%panic, "a statement met a bug; only its connection is ended");
    }));
}

/// Ends the process without waiting for threads that are using the disks, or pulling their runtime
/// and RocksDB's static state from under them.
fn exit(result: Result<()>) -> ! {
    if let Err(error) = &result {
        eprintln!("error: {error:#}");
    }
    #[cfg(records_profile)]
    __llvm_profile_write_file();
    signal_hook::low_level::exit(match result {
        Err(error) if error.is::<Superseded>() => SUPERSEDED_STATUS,
        result => result.is_err().into(),
    })
}

// SAFETY: a build for `scripts/train` has this function, which an ordinary exit would call.
#[cfg(records_profile)]
unsafe extern "C" {
    safe fn __llvm_profile_write_file() -> i32;
}

/// Replaces this process with a fresh one, which will set any damaged data aside. To the cluster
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
    directory: Option<&DataDir>,
) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let peers = listen("--peer", options.peer)?;
    let sql = listen("--sql", options.sql)?;
    let probes = listen("--http", options.http)?;
    let has_peers = options.join.iter().any(|peer| *peer != address);
    let data_dir = directory.map(|it| it.path().to_owned());
    let workers = Workers::start(options.threads(), STACK_BYTES)?;
    let host = tcp::serve_with(peers, address, secrets.as_deref(), Some(workers), move || {
        if has_peers && data_dir.as_deref().is_some_and(data_dir::is_known_corrupt) {
            restart();
        }
    })?;
    options.planted_bug.into_iter().for_each(|bug| host.plant(bug));
    host.speak_up_to(upgrade::latest()?);
    directory.map_or(Ok(()), |it| it.keep_version_of(&host))?;
    gauges::of_process(&host, secrets.as_deref());
    let help = "Bugs that a statement met, which ended only its connection.";
    host.metrics().enlist("tributary_statement_panics_total", help, &CONTAINED_PANICS);
    let process = Arc::new(Process::new(host.clone(), secrets.clone()));
    host.spawn(http::serve(probes, process.clone(), options.insecure));
    let accepting =
        host.spawn(clients::accept(sql, workers, process.clone(), options.max_connections));

    let (store, log) = open_disks(&host, directory, options, has_peers).await?;
    host.spawn(traffic::measure(host.clone(), workers));
    if !options.no_polling {
        host.spawn(polling::poll_while_busy(host.clone(), workers));
    }
    tracing::info!(peer = %host.address(), version = env!("CARGO_PKG_VERSION"), "waiting to join a cluster");
    let replicas = Arc::new(OnceLock::new());
    let run = async {
        let mut config = options.config(secrets.clone());
        config.cluster.epochs.has_lost_disk = directory.is_some_and(DataDir::has_set_aside);
        let store_dir = directory.map(|it| it.path().join(data_dir::STORE));
        if let Some(store_dir) = &store_dir {
            config.cluster.provenance = provenance::of(store_dir);
        }
        let slot = replicas.clone();
        let admitted = move |replicas| _ = slot.set(replicas);
        let starting =
            Node::start_telling(host.clone(), store.clone(), log, config, Box::new(admitted));
        let node = join(host.run(starting), &process, options).await?;
        store_dir.as_deref().map_or(Ok(()), provenance::stamp).context("disk error")?;
        tracing::info!(node = node.cluster.node_id().0, sql = %options.sql, http = %options.http, "serving");
        gauges::of_cluster(&node);
        process.node.get_or_init(|| node);
        std::future::pending::<Result<()>>().await
    };
    tokio::select! {
        biased;
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        ousted = host.superseded() => {
            if ousted == Ousted::ByAbsentee {
                tracing::warn!("a node that was away knows of another boot of this one; restarting");
                restart();
            }
            return Err(Superseded(host.address().clone()).into());
        }
        failure = run => return failure,
    }
    tracing::info!("stopping");
    process.stopping.get_or_init(|| ());
    accepting.abort();
    match process.node.get().filter(|_| options.role == NodeRole::Cache) {
        Some(node) => say_goodbye(node).await,
        None => stop(&process, replicas.get(), store).await,
    }
    Ok(())
}

/// Those of a cache node are in memory, and hold only what it knows of the cluster.
async fn open_disks(
    host: &Host,
    directory: Option<&DataDir>,
    options: &Options,
    has_peers: bool,
) -> Result<(Arc<dyn Store>, Arc<dyn Log>)> {
    let Some(directory) = directory else {
        return Ok((Arc::new(MemoryStore::default()), Arc::new(MemoryLog::default())));
    };
    gauges::of_disk(host, directory.path());
    let (store, log) =
        directory.open_disks(options.block_cache(), has_peers, options.accept_data_loss).await?;
    let (store, log) = (Arc::new(store), Arc::new(log));
    host.spawn(scrub(host.clone(), store.clone()));
    host.spawn(sync_marks(host.clone(), log.clone()));
    Ok((store, log))
}

/// Waits for the node to have started, unless it turns out to be joining the wrong cluster.
async fn join<E: Into<anyhow::Error>>(
    starting: impl Future<Output = Option<Result<Node, E>>>,
    process: &Process,
    options: &Options,
) -> Result<Node> {
    let mut starting = pin!(starting);
    loop {
        let started = timeout(PROBE_PERIOD, &mut starting).await;
        check_cluster(process, options).await?;
        if let Ok(started) = started {
            return started.context("the node stopped while starting")?.map_err(E::into);
        }
    }
}

/// Its statements end first, since the writes and locks of a node that is forgotten are given up.
async fn say_goodbye(node: &Node) {
    _ = timeout(STATEMENT_PATIENCE, node.gateway.shut_down()).await;
    _ = timeout(2 * HAND_OVER_PATIENCE, node.cluster.stand_aside()).await;
}

async fn stop(process: &Process, replicas: Option<&Replicas>, store: Arc<dyn Store>) {
    if let Some(replicas) = replicas {
        let statements = OptionFuture::from(process.node.get().map(|it| it.gateway.shut_down()));
        // In this order, since a new root would make writes wait out the lease that is running out.
        let relieved = async {
            timeout(HAND_OVER_PATIENCE, replicas.resign()).await.ok()?;
            timeout(2 * HAND_OVER_PATIENCE, process.node.get()?.cluster.stand_aside()).await.ok()
        };
        _ = tokio::join!(relieved, timeout(STATEMENT_PATIENCE, statements),);
        _ = timeout(FAREWELL_PATIENCE, replicas.depart()).await;
    }
    // The log has everything. Flushing only spares the next start from replaying it.
    _ = timeout(FLUSH_PATIENCE, process.host.blocking(move || store.flush())).await;
}

/// Reads the store round and round, so that damage is found while the other copies are still good.
/// No other node is safe to stop before the first round has ended, so that one pauses only for readers.
async fn scrub(host: Host, store: Arc<RocksStore>) {
    if !store.is_verified() {
        tracing::info!("reading the rest of the store for damage, in the background");
    }
    loop {
        let store = store.clone();
        let turn = if store.is_verified() {
            tokio::time::sleep(SCRUB_PAUSE).await;
            SCRUB_TURN
        } else {
            host.spend(Chore::Rebuild, FIRST_SCRUB_TURN).await;
            FIRST_SCRUB_TURN
        };
        if let Err(error) = host.blocking(move || store.verify(turn)).await {
            return host.fail(error);
        }
    }
}

/// So that damage to the end of the log is told from a torn write after a power cut too.
async fn sync_marks(host: Host, log: Arc<DiskLog>) {
    loop {
        tokio::time::sleep(MARK_PERIOD).await;
        let log = log.clone();
        if let Err(error) = host.blocking(move || log.sync_mark()).await {
            return host.fail(error);
        }
    }
}

/// Fails if most of the nodes to be joined are of another cluster than this node's data. If fewer
/// are, it is they that are misplaced.
async fn check_cluster(process: &Process, options: &Options) -> Result<()> {
    let (host, tls) = (&process.host, process.secrets.as_ref().map(|secrets| &secrets.to_peers));
    let Some((ours, data_dir)) = host.cluster_id().zip(options.data_dir.as_ref()) else {
        return Ok(());
    };
    let probes =
        options.join.iter().map(|peer| timeout(PROBE_PERIOD, tcp::cluster_of(host, peer, tls)));
    let clusters = join_all(probes).await.into_iter().flatten().flatten().flatten();
    ensure!(
        2 * clusters.filter(|theirs| *theirs != ours).count() <= options.join.len(),
        "the data directory {} belongs to another cluster than the nodes of --join; use an empty one",
        data_dir.display()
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
