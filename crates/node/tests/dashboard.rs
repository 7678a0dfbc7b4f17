//! What the dashboard gathers from more nodes than one asks directly.

use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tokio::time::sleep;
use tributary_fleet::Init;
use tributary_host::memory::{Conditions, Network};
use tributary_node::{Config, Node};
use tributary_replica::MemoryLog;
use tributary_store::MemoryStore;

const NODES: usize = 70;
/// A whole number of samples.
const READS: usize = 122;

async fn overview(node: &Node) -> Value {
    serde_json::from_str(&node.dashboard.overview().await).unwrap()
}

async fn start(network: &Network, count: usize) -> Vec<Node> {
    let start = |node| {
        let (host, mut config) = (network.start(format!("n{node}:1")), Config::default());
        config.cluster.join = vec!["n0:1".into()];
        let (store, log) = (Arc::new(MemoryStore::new()), Arc::new(MemoryLog::new()));
        host.run(Node::start(host.clone(), store, log, config))
    };
    let starting: Vec<_> = (0..count).map(start).collect();
    let init = Init { nodes: count, shards: Some(4), replicas: 3 };
    tributary_fleet::init(&network.start("operator"), &"n0:1".into(), init, |_| {}).await.unwrap();
    let mut nodes = Vec::new();
    for node in starting {
        nodes.push(node.await.unwrap().unwrap());
    }
    nodes
}

#[tokio::test(start_paused = true)]
async fn every_node_is_counted_once_and_sampled_only_while_somebody_looks() {
    let network = Network::new(1);
    let nodes = start(&network, NODES).await;
    for sql in
        ["CREATE TABLE t (k int PRIMARY KEY)", "CREATE CACHE c AS SELECT k FROM t WHERE k = $1"]
    {
        nodes[0].gateway.session().execute(sql, &[]).await.unwrap();
    }
    let read = async |node: &Node| {
        let mut session = node.gateway.session();
        for _ in 0..READS {
            session.execute("SELECT k FROM t WHERE k = 7", &[]).await.unwrap();
        }
    };

    assert_eq!(overview(&nodes[0]).await["totals"]["reads"], Value::Null);
    let started = tokio::time::Instant::now();
    let reading: Vec<_> = nodes.iter().map(read).collect();
    futures::future::join_all(reading).await;
    sleep(Duration::from_secs(5)).await;
    let expected = (NODES * READS) as f64 / started.elapsed().as_secs_f64();
    let seen = overview(&nodes[0]).await;
    let is_close = |rate: &Value| (rate.as_f64().unwrap() / expected - 1.0).abs() < 0.01;
    assert!(is_close(&seen["totals"]["reads"]), "{expected} {}", seen["totals"]);
    assert!(is_close(&seen["hotKeys"][0]["reads"]), "{expected} {}", seen["hotKeys"]);
    assert_eq!(seen["hotKeys"][0]["key"], "7");
    assert!(seen["nodes"].as_array().unwrap().iter().all(|node| node["vitals"].is_object()));

    sleep(Duration::from_secs(11)).await;
    read(&nodes[1]).await;
    assert!(nodes[1].gateway.sample_for(Duration::ZERO).is_empty());
}

#[tokio::test(start_paused = true)]
async fn freshness_is_how_long_writes_take_to_show_even_if_none_is_under_way() {
    let (network, delay) = (Network::new(1), Duration::from_millis(5));
    network.set_conditions(Conditions { delay, ..Conditions::default() });
    let nodes = start(&network, 3).await;
    let mut session = nodes[0].gateway.session();
    session.execute("CREATE TABLE t (k int PRIMARY KEY)", &[]).await.unwrap();
    overview(&nodes[0]).await;
    for k in 0..20 {
        session.execute(&format!("INSERT INTO t VALUES ({k})"), &[]).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    let freshness = overview(&nodes[0]).await["totals"]["freshness"].as_f64().unwrap();
    // An epoch is committed, sent down, reported done and settled.
    assert!((4 * delay..16 * delay).contains(&Duration::from_secs_f64(freshness)), "{freshness}");
}
