//! The flags of `tributary node`, and the configuration that they stand for.
//!
//! Invariant: a node listens beyond loopback only with certificates, or if told that it need not.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use tributary_epoch::NodeRole;
use tributary_fleet::Splitting;
use tributary_gateway::Risk;
use tributary_host::{Address, Bug};
use tributary_node::Config;
use tributary_replica::EntryName;
use tributary_security::{NodeSecrets, certs};

use crate::size::Size;

/// More would mostly wait for each other in the store.
const MAX_APPLY_THREADS: usize = 8;
/// What `--allow` takes. The last undoes what a local cluster was allowed before.
pub const RISKS: [&str; 3] = ["minority-writes", "unseen-libraries", "nothing"];

#[derive(Clone, Copy, clap::ValueEnum)]
enum Thrift {
    /// While keeping every key would take over a fiftieth of its time
    Auto,
    Always,
    Never,
}

#[derive(clap::Args)]
pub struct Options {
    /// A TOML file with any of these flags as its keys. Flags and variables override it
    #[arg(long, value_name = "FILE", env = "TRIBUTARY_CONFIG")]
    config: Option<PathBuf>,
    /// Where this node keeps its data; made if missing. A cache node needs none
    #[arg(long, value_name = "DIR", env = "TRIBUTARY_DATA_DIR")]
    pub(super) data_dir: Option<PathBuf>,
    /// Where to listen for other nodes
    #[arg(long, value_name = "IP:PORT", env = "TRIBUTARY_PEER")]
    pub(super) peer: SocketAddr,
    /// Where to listen for PostgreSQL clients
    #[arg(long, value_name = "IP:PORT", env = "TRIBUTARY_SQL")]
    pub(super) sql: SocketAddr,
    /// Where to serve the dashboard, /healthz, /readyz and /metrics
    #[arg(long, value_name = "IP:PORT", env = "TRIBUTARY_HTTP")]
    pub(super) http: SocketAddr,
    /// The peer addresses of a few nodes, which may include this one
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = host_and_port, env = "TRIBUTARY_JOIN")]
    pub(super) join: Vec<Address>,
    /// How other nodes reach this one, if not at --peer. It is the node's identity
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, env = "TRIBUTARY_ADVERTISE")]
    pub(super) advertise: Option<Address>,
    /// The budget for cached results and all that is kept to maintain them. A large result can pass it briefly
    #[arg(long, value_name = "SIZE", default_value = "256MiB", env = "TRIBUTARY_CACHE_MEMORY")]
    cache_memory: Size,
    /// When a node keeps only the replies of cheap keys, and runs their queries again for a change. That is
    /// faster under load, and takes less memory
    #[arg(long, value_name = "WHEN", default_value = "auto", env = "TRIBUTARY_THRIFT")]
    thrift: Thrift,
    /// Memory for caching the tables on disk, and for buffering writes to them
    #[arg(long, value_name = "SIZE", default_value = "256MiB", env = "TRIBUTARY_STORAGE_CACHE")]
    storage_cache: Size,
    /// Threads that serve requests [default: one for each core]
    #[arg(long, value_name = "N", env = "TRIBUTARY_THREADS")]
    threads: Option<NonZeroUsize>,
    /// Replicas are placed in different zones where possible
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new(), env = "TRIBUTARY_ZONE")]
    zone: Option<String>,
    /// A store holds shards. A cache node has no disk, and may come and go. A voter only helps the sequencer keep its majority
    #[arg(long, value_name = "store|cache|voter", default_value_t, env = "TRIBUTARY_ROLE")]
    pub(super) role: NodeRole,
    /// How long a node may be down before its replicas are rebuilt elsewhere
    #[arg(long, value_name = "SECONDS", default_value_t = Config::default().cluster.rebuild_after.as_secs(), env = "TRIBUTARY_REBUILD_AFTER")]
    rebuild_after: u64,
    /// Go on from what is left when a majority of a group's disks are lost. Read the runbook first
    #[arg(long, env = "TRIBUTARY_ACCEPT_DATA_LOSS")]
    pub accept_data_loss: bool,
    /// Leave out a log entry that every replica dies of. Read the runbook first
    #[arg(
        long,
        value_name = "GROUP:INDEX:CHECKSUM",
        value_delimiter = ',',
        env = "TRIBUTARY_SKIP_ENTRY"
    )]
    skip_entry: Vec<EntryName>,
    /// The least time between epochs under load. It lengthens --write-beat, if that is shorter
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0, env = "TRIBUTARY_EPOCH_SPACING")]
    epoch_spacing: u16,
    /// The longest that a write's reply waits for a node whose caches are late. Less makes writes
    /// quicker, and sends more of that node's reads elsewhere
    #[arg(long, value_name = "MILLISECONDS", default_value_t = Config::default().cluster.epochs.settle_deadline.as_millis() as u16, value_parser = clap::value_parser!(u16).range(10..), env = "TRIBUTARY_SETTLE_DEADLINE")]
    settle_deadline: u16,
    /// How long writes are gathered while several clients are writing. More saves CPU, and makes writes wait longer
    #[arg(long, value_name = "MILLISECONDS", default_value_t = Config::default().cluster.epochs.tick.as_millis() as u16, env = "TRIBUTARY_WRITE_BEAT")]
    write_beat: u16,
    /// Changes to a key of up to this size go to every node, and larger ones only to those that ask
    #[arg(long, value_name = "SIZE", default_value = "2KiB", env = "TRIBUTARY_INLINE_SIZE")]
    inline_size: Size,
    /// A shard splits once it takes this much disk [default: 2GiB, or 16GiB while every store holds every shard]
    #[arg(long, value_name = "SIZE", env = "TRIBUTARY_SPLIT_SIZE")]
    split_size: Option<Size>,
    /// If there are more stores than replicas, it also splits once it has a sixteenth of that, and keeps up
    /// this many operations a second and twice its share
    #[arg(long, value_name = "N", default_value_t = 20_000, env = "TRIBUTARY_SPLIT_LOAD")]
    split_load: u64,
    /// Split shards only on `tributary split`, not for size, load or new nodes
    #[arg(long, env = "TRIBUTARY_NO_AUTO_SPLIT")]
    no_auto_split: bool,
    /// Let workers sleep between reads even when busy: less CPU at middling load, but slower reads
    #[arg(long, env = "TRIBUTARY_NO_POLLING")]
    pub(super) no_polling: bool,
    /// Stay ready and keep all clients when overloaded. For a load balancer that has only some of the nodes of this role and zone
    #[arg(long, env = "TRIBUTARY_NO_BALANCING")]
    no_balancing: bool,
    /// Clients beyond this many are turned away
    #[arg(long, value_name = "N", default_value_t = Config::default().gateway.max_connections, env = "TRIBUTARY_MAX_CONNECTIONS")]
    pub(super) max_connections: usize,
    /// The most that a session's tributary.max_staleness can allow: how old an answer, or a role's
    /// rights, may be while this node is cut off. Such as 30s or 5min
    #[arg(long, value_name = "TIME", default_value = "0", value_parser = time, env = "TRIBUTARY_MAX_STALENESS")]
    max_staleness: Duration,
    /// In front of a PostgreSQL: relay writes while cut off from the other nodes, or answer from caches
    /// although nobody may list PostgreSQL's preloaded libraries
    #[arg(long, value_name = "RISK", value_delimiter = ',', value_parser = RISKS, env = "TRIBUTARY_ALLOW")]
    allow: Vec<String>,
    /// Require TLS, and passwords or certificates, on every port. `tributary certs` makes it
    #[arg(long, value_name = "DIR", env = "TRIBUTARY_CERTS_DIR")]
    pub(super) certs_dir: Option<PathBuf>,
    /// Listen on other addresses than loopback, with no encryption and no passwords
    #[arg(long, env = "TRIBUTARY_INSECURE")]
    pub(super) insecure: bool,
    /// Log one JSON object to a line. TRIBUTARY_LOG=debug logs more
    #[arg(long, env = "TRIBUTARY_LOG_JSON")]
    pub(super) log_json: bool,
    /// Have relays and words among more than this many nodes, to test them among few. It must be the same on all
    #[arg(long, hide = true, default_value_t = Config::default().cluster.epochs.flat_nodes, env = "TRIBUTARY_FLAT_NODES")]
    flat_nodes: usize,
    /// Break a promise on purpose, to test a checker. It needs the feature planted-bugs
    #[arg(long, hide = true, env = "TRIBUTARY_PLANTED_BUG")]
    pub(super) planted_bug: Option<Bug>,
}

pub fn host_and_port(text: &str) -> Result<Address, &'static str> {
    let text = text.trim();
    let is_named = |(host, port): (&str, &str)| certs::is_host(host) && port.parse::<u16>().is_ok();
    match text.parse::<SocketAddr>().is_ok() || text.rsplit_once(':').is_some_and(is_named) {
        true => Ok(text.into()),
        false => Err("expected a host and a port, such as 127.0.0.1:7401"),
    }
}

pub fn time(text: &str) -> Result<Duration, &'static str> {
    tributary_gateway::parse_staleness(text).ok_or("expected a time such as 30s or 5min")
}

impl Options {
    pub(super) fn check(&self) -> Result<()> {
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

    pub(super) fn threads(&self) -> NonZeroUsize {
        let cores = || std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.threads.unwrap_or_else(cores)
    }

    /// RocksDB's share of the storage cache, for its write buffer, indexes, filters and blocks.
    pub(super) fn block_cache(&self) -> usize {
        self.storage_cache.0 / 4
    }

    pub(super) fn config(&self, secrets: Option<Arc<NodeSecrets>>) -> Config {
        let lookup_memory = self.storage_cache.0 - self.block_cache();
        let mut config =
            Config { cache_memory: self.cache_memory.0, lookup_memory, ..Config::default() };
        match self.thrift {
            Thrift::Auto => {}
            Thrift::Always => config.thresholds.keeping_burst = Duration::ZERO,
            Thrift::Never => config.thresholds.keeping_burst = Duration::MAX,
        }
        config.cluster.join = self.join.clone();
        config.cluster.role = self.role;
        config.cluster.zone = self.zone.clone().unwrap_or_default();
        config.cluster.rebuild_after = Duration::from_secs(self.rebuild_after);
        config.cluster.epochs.tick =
            Duration::from_millis(self.write_beat.max(self.epoch_spacing).into());
        config.cluster.epochs.settle_deadline = Duration::from_millis(self.settle_deadline.into());
        config.replicas.accepts_loss = self.accept_data_loss;
        config.replicas.skipped.clone_from(&self.skip_entry);
        config.replicas.apply_threads = self.threads().get().min(MAX_APPLY_THREADS);
        config.cluster.epochs.flat_nodes = self.flat_nodes;
        config.cluster.epochs.inline_bytes = self.inline_size.0;
        let bytes = self.split_size.map(|size| size.0 as u64);
        let splitting = Splitting { bytes, operations: self.split_load };
        config.cluster.splitting = (!self.no_auto_split).then_some(splitting);
        config.gateway.max_connections = self.max_connections;
        config.gateway.balances = !self.no_balancing;
        config.gateway.max_staleness = self.max_staleness;
        let risks = RISKS.iter().zip([Risk::MinorityWrites, Risk::UnseenLibraries]);
        let allowed = risks.filter(|(name, _)| self.allow.iter().any(|it| it == *name));
        config.gateway.risks = allowed.map(|(_, risk)| risk).collect();
        config.gateway.secrets = secrets;
        config.gateway.spools = self.data_dir.clone().unwrap_or(config.gateway.spools);
        config
    }
}
