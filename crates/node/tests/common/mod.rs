//! What several of these tests start from.

use std::sync::Arc;
use std::time::Duration;

use tributary_fleet::Init;
use tributary_host::memory::{Conditions, Network};
use tributary_node::{Config, Node};
use tributary_replica::MemoryLog;
use tributary_store::MemoryStore;

/// Three nodes with four shards, in memory and with no tables.
pub async fn start(seed: u64) -> (Network, Vec<Node>) {
    start_with(seed, Init { nodes: 3, shards: Some(4), replicas: 3 }).await
}

/// The same for up to five nodes.
pub async fn start_with(seed: u64, init: Init) -> (Network, Vec<Node>) {
    start_tuned(seed, init, |_| {}).await
}

/// The same, with each node's configuration changed.
pub async fn start_tuned(seed: u64, init: Init, tune: fn(&mut Config)) -> (Network, Vec<Node>) {
    let network = Network::new(seed);
    let jitter = Duration::from_millis(3);
    network.set_conditions(Conditions { jitter, ..Conditions::default() });
    let addresses = ["a:1", "b:1", "c:1", "d:1", "e:1"].into_iter().take(init.nodes);
    let starting = addresses.map(|address| {
        let host = network.start(address);
        let mut config = Config::default();
        config.gateway.max_staleness = Duration::MAX;
        config.cluster.join = vec!["a:1".into()];
        tune(&mut config);
        let (store, log) = (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
        host.run(Node::start(host.clone(), store, log, config))
    });
    let starting: Vec<_> = starting.collect();
    tributary_fleet::init(&network.start("operator"), &"a:1".into(), init, |_| {}).await.unwrap();
    let mut nodes = Vec::new();
    for node in starting {
        nodes.push(node.await.unwrap().unwrap());
    }
    (network, nodes)
}
