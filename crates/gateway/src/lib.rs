//! Sessions and the PostgreSQL protocol.
//!
//! A [`Gateway`] is what one node's connections share. A [`Session`] is one client's state and runs
//! its statements; it knows nothing of sockets. `wire` speaks the protocol over any byte stream. In
//! a cluster that follows a PostgreSQL, clients are served by `relay` instead. All three read and
//! write messages with `codec`.
//!
//! Invariant: whatever a client sends, or fails to read, costs only that client its connection.

#![recursion_limit = "256"]

mod activity;
mod advice;
mod automatic;
mod balance;
mod cancel;
mod claims;
mod codec;
mod formats;
mod leases;
mod ledger;
mod prepared;
mod queries;
mod relay;
mod sampler;
mod session;
mod staleness;
mod watching;
mod wire;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::Cluster;
use tributary_follow::Follow;
use tributary_host::{Counter, Histogram, Host, MetricName};
use tributary_query::Engine;
use tributary_security::NodeSecrets;
use tributary_shard::Shards;
use tributary_view::Views;

pub use ledger::{Account, Usages, merge_usages};
pub use queries::report_queries;
pub use sampler::{KeyReads, Totals};
pub use session::{Answer, Session, verifier_of};
pub use staleness::parse as parse_staleness;
pub use wire::refuse;

/// What a node in front of a PostgreSQL does only if it is allowed to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Risk {
    /// Relaying writes while it is cut off, when the rest may have moved to another primary.
    MinorityWrites,
    /// Answering a session whose preloaded libraries cannot be listed, and might audit or mask its reads.
    UnseenLibraries,
}

/// Who may connect, and how many.
#[derive(Clone, Debug)]
pub struct Config {
    pub max_connections: usize,
    /// Whether an overloaded node sends its clients to others, by way of their load balancer.
    pub balances: bool,
    /// The most that `tributary.max_staleness` can allow a session.
    pub max_staleness: Duration,
    /// What the operator accepts in front of a PostgreSQL.
    pub risks: Vec<Risk>,
    /// With these, clients need TLS and a password. Without, they are the built-in administrator.
    pub secrets: Option<Arc<NodeSecrets>>,
    /// The directory for changes that wait while a PostgreSQL's table is copied.
    pub spools: PathBuf,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            max_connections: 10_000,
            balances: true,
            max_staleness: Duration::ZERO,
            risks: Vec::new(),
            secrets: None,
            spools: std::env::temp_dir(),
        }
    }
}

/// One node's door for clients. Cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    engine: Engine,
    views: Views,
    relaying: relay::Relaying,
    statements: prepared::Statements,
    ledger: ledger::Ledger,
    /// For the keys that their caches cannot fill.
    unfillable: session::Unfillable,
    sampler: sampler::Sampler,
    connections: wire::Connections,
    pids: activity::peers::Pids,
    balance: balance::Balance,
    /// For the large results that clients have yet to take.
    results: Arc<codec::Pool>,
    /// DDL from one node takes turns, rather than lose races for the catalog to itself.
    ddl_turn: tokio::sync::Mutex<()>,
    /// Large statements take turns to be parsed, which takes a core and much memory.
    parsing_turns: Arc<tokio::sync::Semaphore>,
    /// And to be bound. That frees their trees, so it must not queue behind the parsing of more.
    binding_turns: Arc<tokio::sync::Semaphore>,
    tenants: Arc<leases::Tenants>,
    max_staleness: Duration,
    secrets: Option<Arc<NodeSecrets>>,
    metrics: Metrics,
}

impl Shared {
    fn random_bytes(&self) -> [u8; 16] {
        (u128::from(self.host.random()) << 64 | u128::from(self.host.random())).to_be_bytes()
    }
}

/// Counts the wrong passwords given at one of a node's ports.
pub fn failed_logins(host: &Host, port: &str) -> Counter {
    let name = MetricName::labelled("tributary_failed_logins_total", &[("port", port)]);
    host.metrics().counter(name, "Logins with a wrong password or an unknown role.")
}

struct Metrics {
    errors: Counter,
    refusals: Counter,
    failed_logins: Counter,
    slow_reads: Histogram,
    uncached_reads: Histogram,
    writes: Histogram,
}

impl Gateway {
    /// It listens on nothing. The caller passes each client to [`Gateway::serve`].
    pub fn new(host: Host, cluster: Cluster, shards: Shards, views: Views, config: Config) -> Self {
        let registry = host.metrics();
        let errors = |kind: &str| {
            let name = MetricName::labelled("tributary_sql_errors_total", &[("kind", kind)]);
            registry.counter(name, "Errors sent to clients. Refusals are 40001 and 40003.")
        };
        let latency = |kind: &str| {
            let name = MetricName::labelled("tributary_statement_seconds", &[("kind", kind)]);
            registry.histogram(name, "Time taken by statements, other than hits on this node.")
        };
        let metrics = Metrics {
            errors: errors("other"),
            refusals: errors("refusal"),
            failed_logins: failed_logins(&host, "sql"),
            slow_reads: latency("cached_read"),
            uncached_reads: latency("uncached_read"),
            writes: latency("write"),
        };
        let follow =
            Follow::start(host.clone(), cluster.clone(), shards.clone(), config.spools.clone());
        session::SessionClock::serve(&host);
        host.spawn(session::renew_older_plans(cluster.clone()));
        host.spawn(session::part_read_caches(cluster.clone(), views.clone()));
        let shared = Arc::new(Shared {
            engine: Engine::new(host.clone(), cluster.clone(), shards.clone()),
            relaying: relay::Relaying::new(
                &host,
                cluster.clone(),
                follow,
                views.clone(),
                config.risks,
            ),
            statements: prepared::Statements::default(),
            ledger: ledger::Ledger::default(),
            unfillable: Default::default(),
            sampler: sampler::Sampler::default(),
            connections: wire::Connections::new(&host, config.max_connections),
            pids: activity::peers::Pids::new(cluster.node_id(), host.random()),
            balance: balance::Balance::new(&host),
            results: Arc::default(),
            ddl_turn: tokio::sync::Mutex::new(()),
            parsing_turns: Arc::new(tokio::sync::Semaphore::new(2)),
            binding_turns: Arc::new(tokio::sync::Semaphore::new(2)),
            tenants: leases::Tenants::start(&host, &cluster),
            max_staleness: config.max_staleness,
            secrets: config.secrets,
            metrics,
            host,
            cluster,
            shards,
            views,
        });
        shared.host.spawn(claims::mend_after_losses(shared.cluster.clone(), shared.engine.clone()));
        balance::start(&shared, config.balances);
        cancel::answer_peers(&shared);
        activity::peers::answer(&shared);
        ledger::answer_peers(&shared);
        shared.host.spawn(automatic::tend(shared.clone()));
        Gateway(shared)
    }

    /// This node's part in following a PostgreSQL, if the cluster does.
    pub fn follow(&self) -> &Follow {
        &self.0.relaying.follow
    }

    /// A client without a connection.
    pub fn session(&self) -> Session {
        Session::new(self.0.clone())
    }
}
