//! Whole clusters on an in-memory network, with a witness on every node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::*;
use tributary_fleet::{Config, *};
use tributary_host::memory::{Conditions, Network};
use tributary_host::{Address, Host};
use tributary_replica::{MemoryLog, Options, Replicas};
use tributary_schema::KeyHash;
use tributary_store::MemoryStore;

use crate::shard::{self, Append, Entry};

pub const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn address(node: usize) -> Address {
    format!("node{node}:1").into()
}

#[derive(Clone, Default)]
pub struct Disk(MemoryStore, MemoryLog);

impl Disk {
    pub fn set_latency(&self, latency: Duration) {
        self.1.set_latency(latency);
    }

    pub fn with_log_of(self, other: Disk) -> Disk {
        Disk(self.0, other.1)
    }

    pub fn crash_image(&self) -> Disk {
        Disk(self.0.crash_image(), self.1.crash_image())
    }
}

#[derive(Clone)]
pub struct Member {
    pub host: Host,
    pub disk: Disk,
    joined: Arc<Mutex<Option<Result<Cluster, Refusal>>>>,
}

/// Nodes are numbered from 1, like their ids.
pub struct Harness {
    pub network: Network,
    pub config: Config,
    pub nodes: Mutex<BTreeMap<usize, Member>>,
    /// Every frame that any node saw.
    pub frames: Arc<Mutex<BTreeMap<Epoch, Arc<Frame>>>>,
    pub operator: Host,
}

impl Drop for Harness {
    fn drop(&mut self) {
        self.network.shut_down();
        if !std::thread::panicking() {
            assert_eq!(self.network.failures(), [], "no node stops or panics");
        }
    }
}

impl Harness {
    pub fn new(seed: u64, config: Config) -> Harness {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let network = Network::new(seed);
        network.set_conditions(Conditions { delay: millis(1), ..Conditions::default() });
        let operator = network.start("operator");
        Harness { network, config, nodes: Mutex::default(), frames: Arc::default(), operator }
    }

    /// Every node names only the first in `--join`, so the first names only itself.
    pub async fn up(seed: u64, nodes: usize, mut config: Config) -> Harness {
        // So that a dozen nodes have relays.
        config.epochs.flat_nodes = 8;
        let harness = Harness::new(seed, Config { join: vec![address(1)], ..config });
        (1..=nodes).for_each(|node| harness.start(node, Disk::default()));
        within(20_000, harness.init(nodes, nodes)).await.unwrap();
        harness.all_up().await;
        harness
    }

    pub async fn init(&self, at: usize, nodes: usize) -> Result<Status, Refusal> {
        let request = Init { nodes, shards: Some(nodes.clamp(4, 16)), replicas: 3 };
        init(&self.operator, &address(at), request, |_| {}).await
    }

    pub fn start(&self, node: usize, disk: Disk) {
        let (host, joined) = (self.network.start(address(node)), Arc::default());
        let member = Member { host: host.clone(), disk: disk.clone(), joined: Arc::clone(&joined) };
        self.nodes.lock().insert(node, member);
        let (store, frames) = (Arc::new(disk.0), self.frames.clone());
        let present = frames.lock().keys().next_back().copied();
        let replicas =
            Replicas::start(host.clone(), store.clone(), Arc::new(disk.1), Options::default());
        let config = Config { zone: format!("zone{}", node % 3), ..self.config.clone() };
        let joining = Fleet::start(host.clone(), store.clone(), replicas.clone(), config);
        host.clone().spawn(async move {
            let fleet = async { joining?.joined().await }.await;
            *joined.lock() =
                Some(fleet.as_ref().map(|it| it.cluster().clone()).map_err(Clone::clone));
            let Ok(fleet) = fleet else { return };
            let cluster = fleet.cluster().clone();
            assert!(Some(cluster.floor()) > present, "a node never starts in the past");
            shard::serve(host, store, replicas, &fleet);
            witness(cluster, frames).await;
        });
    }

    /// Restarts a cluster of one with `second` in its `--join`, without which it admits nobody.
    pub fn name_in_join(&mut self, second: usize) {
        let disk = self.kill(1);
        self.config.join = vec![address(1), address(second)];
        self.start(1, disk);
    }

    /// Returns what a power loss leaves of its disk.
    pub fn kill(&self, node: usize) -> Disk {
        tracing::info!(node, "killed");
        self.network.kill(&address(node));
        self.nodes.lock().remove(&node).unwrap().disk.crash_image()
    }

    pub fn member(&self, node: usize) -> Member {
        self.nodes.lock()[&node].clone()
    }

    pub fn running(&self) -> Vec<usize> {
        self.nodes.lock().keys().copied().collect()
    }

    pub fn joined(&self, node: usize) -> Option<Result<Cluster, Refusal>> {
        self.nodes.lock().get(&node)?.joined.lock().clone()
    }

    pub fn cluster(&self, node: usize) -> Cluster {
        self.joined(node).unwrap().unwrap()
    }

    pub fn state(&self, at: usize, of: usize) -> Option<NodeState> {
        let cluster = self.joined(at)?.ok()?;
        Some(cluster.membership().node_at(&address(of))?.state)
    }

    /// Waits until every running node has joined, is in touch and knows itself to be up.
    pub async fn all_up(&self) {
        let up = |node: &usize| {
            self.state(*node, *node) == Some(NodeState::Up) && self.cluster(*node).lag().is_zero()
        };
        let deadline = Instant::now() + millis(30_000);
        while let Some(node) = self.running().into_iter().find(|node| !up(node)) {
            let status = || self.joined(node).map(|joined| joined.map(|cluster| cluster.status()));
            assert!(Instant::now() < deadline, "node {node} is not up: {:?}", status());
            sleep(millis(10)).await;
        }
    }

    pub fn sequencer_leader(&self, at: usize) -> usize {
        self.cluster(at).membership().sequencer().leader.unwrap().0 as usize
    }

    /// One attempt, at the leader that `node` knows of.
    pub async fn append(&self, node: usize, shard: ShardId, entry: Entry) -> Option<Position> {
        let membership = self.joined(node)?.ok()?.membership().clone();
        let leader = membership.address(membership.shard(shard)?.replication.leader?)?;
        self.member(node).host.call(leader, Append(shard, entry), millis(500)).await.ok()?
    }

    /// Writes as a gateway does, retrying until the write is settled on `node`.
    pub async fn write(&self, node: usize, shard: u32, key: u64) -> Epoch {
        loop {
            if let Some(at) = self.append(node, ShardId(shard), Entry::Write(KeyHash(key))).await {
                let cluster = self.cluster(node);
                let epoch = cluster.wait_covered(ShardId(shard), at).await;
                cluster.wait_settled(epoch).await;
                return epoch;
            }
            sleep(millis(10)).await;
        }
    }
}

/// Follows the frames as views do, and checks that all nodes see the same ones.
async fn witness(cluster: Cluster, frames: Arc<Mutex<BTreeMap<Epoch, Arc<Frame>>>>) {
    let (mut done, mut settled) = (cluster.newest(), cluster.floor());
    loop {
        cluster.report_done(done);
        match cluster.next_frame(done).await {
            Ok(frame) => {
                assert_eq!(frames.lock().entry(frame.epoch).or_insert(frame.clone()), &frame);
                done = frame.epoch;
            }
            Err(Gone) => done = cluster.newest(),
        }
        assert!(settled <= cluster.floor() && cluster.floor() <= cluster.newest());
        settled = cluster.floor();
        assert!(cluster.moment(ShardId(1), settled).is_ok(), "the settled epoch can be read");
    }
}

/// Deadlines are in simulated time.
pub async fn within<T>(deadline: u64, future: impl Future<Output = T>) -> T {
    timeout(millis(deadline), future).await.unwrap_or_else(|_| panic!("not within {deadline} ms"))
}

pub async fn until(deadline: u64, what: &str, mut condition: impl FnMut() -> bool) {
    let holds = async {
        while !condition() {
            sleep(millis(10)).await;
        }
    };
    timeout(millis(deadline), holds)
        .await
        .unwrap_or_else(|_| panic!("{what}: not in {deadline} ms"));
}
