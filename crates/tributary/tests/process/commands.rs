//! The command line and the HTTP port, as an operator meets them.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::cluster::{Cluster, Ports, succeed, tributary};
use crate::directories::{status_of, until};

#[track_caller]
fn assert_fails(arguments: &str, complaint: &str) {
    let output = tributary(arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "{arguments}: {said}");
}

fn get(address: &str, path: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn a_node_says_why_it_cannot_start() {
    let (cluster, ports) = (Cluster::start(1), Ports::claim());
    let [sql, peer, http] = [0, 1, 2].map(|i| format!("127.0.0.1:{}", ports.base + i));
    let node = |dir: &str, sql: &str| {
        format!("node --data-dir {dir} --sql {sql} --peer {peer} --http {http}")
    };
    let (used, fresh) =
        (cluster.describe(0, "data_dir"), format!("{}/fresh", cluster.dir().display()));

    assert_fails(&node(&fresh, "0.0.0.0:1"), "--insecure");
    assert_fails(&node(&fresh, &cluster.describe(0, "sql")), "choose another --sql");
    assert_fails(&node(&used, &sql), "locked by another running node");
    assert_fails(
        &format!("cluster up --dir {fresh} --base-port {}", cluster.port(0)),
        "cannot listen",
    );
    cluster.down();
    assert_fails(&node(&used, &sql), "belongs to the node at");
    let old_label = format!(r#"{{"format": 2, "peer": "{peer}"}}"#);
    std::fs::write(format!("{used}/node.json"), old_label).unwrap();
    assert_fails(&node(&used, &sql), "`tributary backup` with that version");
    assert_fails(&format!("status --peer {peer}"), &peer);
}

#[test]
fn a_node_refuses_the_disk_of_another_cluster() {
    let cluster = Cluster::start(3);
    let (data_dir, keepsake) = (cluster.describe(1, "data_dir"), tempfile::tempdir().unwrap());
    cluster.down();
    std::fs::rename(&data_dir, keepsake.path().join("old")).unwrap();
    std::fs::remove_dir_all(cluster.dir()).unwrap();
    cluster.up();
    cluster.kill(1);
    std::fs::remove_dir_all(&data_dir).unwrap();
    std::fs::rename(keepsake.path().join("old"), &data_dir).unwrap();
    assert_fails(
        &format!("cluster up --dir {}", cluster.dir().display()),
        "belongs to another cluster",
    );
}

#[test]
fn idle_sockets_do_not_keep_a_probe_waiting() {
    let cluster = Cluster::start_secure(1);
    let http = cluster.describe(0, "http");
    let mut idle: Vec<_> = (0..600).map(|_| TcpStream::connect(&http).unwrap()).collect();
    assert!(get(&http, "/healthz").starts_with("HTTP/1.0 200"));
    // Had the probe waited its turn, this one would have timed out to make way.
    let (stream, mut response) = (&mut idle[400], String::new());
    write!(stream, "GET /healthz HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.0 200"));
}

#[test]
fn a_restarted_node_is_not_up_until_it_has_caught_up() {
    let cluster = Cluster::start(3);
    let probe = |path| status_of(&cluster.describe(0, "http"), path, "localhost");
    until("it is up", || probe("/upz") == Some(200));
    (0..3).for_each(|node| cluster.kill(node));
    let mut nodes = vec![cluster.start_node(0)];
    until("it runs", || probe("/healthz") == Some(200));
    assert_eq!(probe("/upz"), Some(503));
    nodes.extend([1, 2].map(|node| cluster.start_node(node)));
    until("it is up again", || probe("/upz") == Some(200));
    cluster.down();
    nodes.iter_mut().for_each(|node| _ = node.wait());
}

#[test]
fn status_and_metrics_describe_the_cluster() {
    let cluster = Cluster::start(3);
    let status =
        succeed(&mut tributary(&format!("status --json --peer {}", cluster.describe(1, "peer"))));
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["node"].to_string(), cluster.describe(1, "id"));
    assert_eq!(status["nodes"].as_array().unwrap().len(), 3);
    assert_eq!(status["shards"][0]["replicas"].to_string(), "[1,2,3]");

    let http = cluster.describe(2, "http");
    assert!(get(&http, "/readyz").starts_with("HTTP/1.0 200"));
    let metrics = get(&http, "/metrics");
    for name in [
        "cache_hits_total",
        "cache_misses_total",
        "upqueries_total",
        "evictions_total",
        "cache_bytes",
        "cache_budget_bytes",
        "writes_total",
        "lag_seconds",
    ] {
        assert!(metrics.contains(&format!("# TYPE tributary_{name} ")), "{name} is missing");
    }
}
