//! The durable half of a whole cluster, in memory, for tests.
//!
//! Invariant: on a current-thread runtime with paused time, a run depends only on its seed.

use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::{Cluster, NodeState};
use tributary_fleet::{Config, Fleet, Init};
use tributary_host::memory::Network;
use tributary_host::watch;
use tributary_host::{Address, Host};
use tributary_replica::{MemoryLog, Options, Replicas};
use tributary_schema::Catalog;
use tributary_store::MemoryStore;

use crate::{MirrorConfig, Shards};

/// What to start.
#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub nodes: usize,
    pub shards: usize,
    pub replicas: usize,
    /// Its `join` is filled in.
    pub config: Config,
    pub options: Options,
    /// One read of the store in so many needs the disk, or none if it is zero.
    pub cold_one_in: u64,
    pub mirrors: MirrorConfig,
}

impl Default for Setup {
    fn default() -> Self {
        let (config, options, mirrors) = Default::default();
        Self { seed: 0, nodes: 3, shards: 4, replicas: 3, config, options, cold_one_in: 0, mirrors }
    }
}

/// One boot of a node that has joined. Work that should die with it goes through `host`.
#[derive(Clone)]
pub struct TestNode {
    pub host: Host,
    pub cluster: Cluster,
    pub shards: Shards,
}

/// Nodes are numbered from 0. Dropping this kills them all, and checks that none had failed.
pub struct TestCluster {
    /// For faults other than restarts.
    pub network: Network,
    setup: Setup,
    slots: Vec<Slot>,
}

struct Slot {
    store: Arc<MemoryStore>,
    log: Arc<MemoryLog>,
    node: watch::Receiver<Option<TestNode>>,
}

impl TestCluster {
    /// Returns once every node is up.
    pub async fn start(mut setup: Setup) -> Self {
        setup.config.join = (0..setup.nodes.min(3)).map(Self::address).collect();
        let mut this = Self { network: Network::new(setup.seed), setup, slots: Vec::new() };
        this.slots = (0..this.setup.nodes).map(|node| this.boot_blank(node)).collect();
        let Setup { nodes, shards, replicas, .. } = this.setup;
        let init = Init { nodes, shards: Some(shards), replicas };
        let operator = this.network.start("operator");
        let initialised = tributary_fleet::init(&operator, &Self::address(0), init, |_| {}).await;
        initialised.expect("a healthy cluster can be initialised");
        this.wait_up().await;
        this
    }

    pub fn address(node: usize) -> Address {
        Address::new(format!("node{node}:1"))
    }

    /// The node's latest boot, once that has joined.
    pub async fn node(&self, node: usize) -> TestNode {
        let mut joined = self.slots[node].node.clone();
        let joined = joined.wait_for(Option::is_some).await.ok().and_then(|node| node.clone());
        joined.expect("the node was killed before it joined")
    }

    /// Kills the node if it runs, and starts it on what a power loss leaves of its disk.
    pub fn restart(&mut self, node: usize) {
        self.network.kill(&Self::address(node));
        let Slot { store, log, .. } = &self.slots[node];
        self.slots[node] = self.boot(node, store.crash_image(), log.crash_image());
    }

    /// Kills the node if it runs, and starts it on an empty disk.
    pub fn replace(&mut self, node: usize) {
        self.slots[node] = self.boot_blank(node);
    }

    /// Waits until every node takes every node to be up.
    pub async fn wait_up(&self) {
        for node in 0..self.setup.nodes {
            let cluster = self.node(node).await.cluster;
            let all_up = || cluster.membership().nodes().all(|it| it.state == NodeState::Up);
            while cluster.is_cut_off() || !all_up() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    }

    /// Makes `catalog` the next version, and waits until all its sources can be read.
    pub async fn define(&self, catalog: Catalog) -> Arc<Catalog> {
        let cluster = self.node(0).await.cluster;
        let sources: Vec<_> = catalog.sources.keys().copied().collect();
        let swapped = cluster.swap_catalog(cluster.catalog().version, catalog).await;
        swapped.expect("nothing else is changing the catalog");
        cluster.wait_published(&sources).await.expect("nothing drops the sources");
        cluster.catalog()
    }

    fn boot_blank(&self, node: usize) -> Slot {
        self.boot(node, MemoryStore::new(), MemoryLog::new())
    }

    fn boot(&self, node: usize, store: MemoryStore, log: MemoryLog) -> Slot {
        store.set_cold(self.setup.cold_one_in);
        let host = self.network.start(Self::address(node));
        let (joined, node) = watch::channel(None);
        let slot = Slot { store: Arc::new(store), log: Arc::new(log), node };
        let (store, log, setup) = (slot.store.clone(), slot.log.clone(), self.setup.clone());
        host.clone().spawn(async move {
            let replicas = Replicas::start(host.clone(), store.clone(), log, setup.options);
            let joining = Fleet::start(host.clone(), store.clone(), replicas.clone(), setup.config);
            let fleet = joining.expect("the disk is sound").joined().await.expect("it is welcome");
            let shards = Shards::start(host.clone(), &fleet, store, replicas, setup.mirrors);
            joined.send_replace(Some(TestNode { host, cluster: fleet.cluster().clone(), shards }));
        });
        slot
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.network.shut_down();
        if !std::thread::panicking() {
            assert_eq!(self.network.failures(), [], "no node should have failed");
        }
    }
}
