//! One node, assembled from its parts.
//!
//! Nothing here does I/O of its own. The `tributary` command passes in sockets and disks; tests and
//! the simulator pass in their counterparts in memory, and get the same node.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tributary_dashboard::Dashboard;
use tributary_epoch::{Cluster, Refusal};
use tributary_fleet::Fleet;
use tributary_gateway::Gateway;
use tributary_host::{Bug, Host};
use tributary_migrate::rederive;
use tributary_replica::{Log, Replicas};
use tributary_shard::{MirrorConfig, Shards};
use tributary_store::{BucketCache, Store};
use tributary_view::Views;

/// All that can be set of a node, apart from its sockets and disks.
#[derive(Clone, Debug)]
pub struct Config {
    /// The budget for all view state, in bytes.
    pub cache_memory: usize,
    /// See [`tributary_view::Config`].
    pub eager_results: usize,
    pub thresholds: tributary_view::Thresholds,
    /// The memory that serves lookups, in bytes. Mirrors take what they need of it, and the rest
    /// caches whole buckets of the store.
    pub lookup_memory: usize,
    /// See [`MirrorConfig`].
    pub survey_every: Duration,
    pub keys_in_a_turn: usize,
    pub cluster: tributary_fleet::Config,
    pub replicas: tributary_replica::Options,
    pub gateway: tributary_gateway::Config,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            cache_memory: 256 << 20,
            eager_results: 24,
            thresholds: Default::default(),
            lookup_memory: 256 << 10,
            survey_every: MirrorConfig::default().survey_every,
            keys_in_a_turn: MirrorConfig::default().keys_in_a_turn,
            cluster: Default::default(),
            replicas: Default::default(),
            gateway: Default::default(),
        }
    }
}

/// A node that has joined its cluster and serves SQL. It runs for as long as its host does.
#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub cluster: Cluster,
    pub replicas: Replicas,
    pub shards: Shards,
    pub gateway: Gateway,
    pub dashboard: Dashboard,
}

impl Node {
    /// Returns once the cluster has been initialised and has admitted this node. Until then, the
    /// node answers `init` and `status`. In a simulation, run this as one of the host's tasks.
    pub async fn start(
        host: Host,
        store: Arc<dyn Store>,
        log: Arc<dyn Log>,
        config: Config,
    ) -> Result<Node, Refusal> {
        Self::start_telling(host, store, log, config, Box::new(drop)).await
    }

    /// The same, and `admitted` is given the replicas before an upgrade can hold the node up. They
    /// may lead by then, so whoever stops the node has to take their leave.
    ///
    /// An `async fn` is compiled in each crate that awaits it, and this one reaches most of the program.
    /// Behind a box it is compiled once, here, and not again for every suite of tests.
    #[inline(never)]
    pub fn start_telling<'a>(
        host: Host,
        store: Arc<dyn Store>,
        log: Arc<dyn Log>,
        config: Config,
        admitted: Box<dyn FnOnce(Replicas) + Send + 'a>,
    ) -> Pin<Box<dyn Future<Output = Result<Node, Refusal>> + Send + 'a>> {
        Box::pin(Self::assemble(host, store, log, config, admitted))
    }

    async fn assemble(
        host: Host,
        store: Arc<dyn Store>,
        log: Arc<dyn Log>,
        config: Config,
        admitted: impl FnOnce(Replicas),
    ) -> Result<Node, Refusal> {
        let uncached = host.has_bug(Bug::BlockGoesStale).then(|| store.clone());
        let store: Arc<dyn Store> = Arc::new(BucketCache::new(store, config.lookup_memory));
        let written = uncached.unwrap_or_else(|| store.clone());
        let replicas = Replicas::start(host.clone(), written, log, config.replicas);
        let joining = Fleet::start(host.clone(), store.clone(), replicas.clone(), config.cluster)?;
        let fleet = joining.joined().await?;
        let cluster = fleet.cluster().clone();
        // The cache's own table takes a sixteenth. It also gets the room that mirrors leave to grow in.
        let memory = config.lookup_memory / 16 * 15;
        let mirrors = MirrorConfig {
            memory,
            survey_every: config.survey_every,
            keys_in_a_turn: config.keys_in_a_turn,
        };
        let shards = Shards::start(host.clone(), &fleet, store, replicas.clone(), mirrors);
        cluster.admitted().await;
        admitted(replicas.clone());
        let views = tributary_view::Config {
            budget: config.cache_memory,
            eager_results: config.eager_results,
            thresholds: config.thresholds,
        };
        let views = Views::start(host.clone(), cluster.clone(), shards.clone(), views);
        rederive::begin(&cluster).await;
        let gateway = Gateway::new(
            host.clone(),
            cluster.clone(),
            shards.clone(),
            views.clone(),
            config.gateway,
        );
        rederive::await_end(&cluster).await;
        cluster.take_clients();
        let dashboard = Dashboard::start(host.clone(), cluster.clone(), views, gateway.clone());
        tributary_backup::serve(host.clone(), cluster.clone(), shards.clone());
        Ok(Node { host, cluster, replicas, shards, gateway, dashboard })
    }
}
