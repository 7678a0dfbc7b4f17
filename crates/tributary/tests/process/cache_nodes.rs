//! Real cache nodes.

use std::process::Stdio;

use crate::cluster::{Cluster, connect, succeed, tributary};
use crate::follow::{Pair, answer, run, until};

const SCHEMA: [&str; 2] = [
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)",
    "CREATE CACHE c AS SELECT n FROM t WHERE id = $1",
];
const READ: &str = "SELECT n FROM t WHERE id = 1";
const MEMBERS: &str = "SELECT id, role FROM tributary.nodes";

/// The command of a cache node on the ports after the cluster's.
fn cache_node(cluster: &Cluster) -> tokio::process::Command {
    let [sql, peer, http] = [0, 1, 2].map(|it| cluster.port(cluster.nodes()) + it);
    let ports = format!("--sql 127.0.0.1:{sql} --peer 127.0.0.1:{peer} --http 127.0.0.1:{http}");
    let join = cluster.describe(0, "peer");
    let mut command = tokio::process::Command::from(tributary(&format!(
        "node --role cache --threads 2 {ports} --join {join}"
    )));
    command.kill_on_drop(true);
    command
}

#[tokio::test]
async fn a_cache_node_needs_no_directory_and_is_forgotten_once_it_is_killed() {
    let cluster = Cluster::start(2);
    let mut process = cache_node(&cluster).stderr(Stdio::null()).spawn().unwrap();
    until("it to serve", async || connect(&cluster.url(2)).await.is_ok()).await;
    let (store, cache) = (cluster.connect(0).await, cluster.connect(2).await);
    for statement in SCHEMA {
        run(&cache, statement).await;
    }
    assert_eq!(answer(&cache, READ).await, "0");
    run(&store, "UPDATE t SET n = 1").await;
    assert_eq!(answer(&cache, READ).await, "1");
    assert_eq!(answer(&store, MEMBERS).await, "1|store;2|store;3|cache");
    process.kill().await.unwrap();
    until("it to be forgotten", async || answer(&store, MEMBERS).await == "1|store;2|store").await;
}

#[tokio::test]
async fn a_cache_node_refuses_the_directory_of_a_store() {
    let cluster = Cluster::start(1);
    cluster.down();
    let directory = cluster.describe(0, "data_dir");
    let output = cache_node(&cluster).args(["--data-dir", &directory]).output().await.unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("Drain that node"), "{complaint}");
}

#[test]
fn a_secure_cluster_restarts_with_its_cache_node_under_a_new_id() {
    let cluster = Cluster::stopped(2);
    succeed(cluster.sharded_up_command().args(["--secure", "--cache-nodes=1"]));
    assert_eq!(cluster.describe(2, "id"), "3");
    cluster.down();
    cluster.up();
    assert!(cluster.describe(2, "id").parse::<u32>().unwrap() > 3);
    let files = std::fs::read_dir(cluster.describe(2, "data_dir")).unwrap();
    assert_eq!(Vec::from_iter(files.map(|it| it.unwrap().file_name())), ["lock"]);
}

#[tokio::test]
async fn a_cache_node_answers_in_front_of_postgresql() {
    let pair = Pair::start_with(2, &["--cache-nodes=1"]).await;
    let client = pair.through(2, "app").await;
    for statement in SCHEMA {
        run(&client, statement).await;
    }
    for n in ["1", "2"] {
        run(&client, &format!("UPDATE t SET n = {n}")).await;
        let before = pair.cached_reads(2);
        until("its cache to answer", async || {
            assert_eq!(answer(&client, READ).await, n);
            pair.cached_reads(2) > before
        })
        .await;
    }
}
