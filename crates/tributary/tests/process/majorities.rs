//! Real processes with one of them missing, and a cluster of one that is asked to grow.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Ports, connect, succeed, tributary};

const PATIENCE: Duration = Duration::from_secs(60);

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("it happens in the end");
}

/// Writes twenty more rows, which reach every shard, and returns how many there are.
async fn write_and_count(cluster: &Cluster, node: usize, batch: i32) -> i64 {
    let rows: Vec<_> = (0..20).map(|row| format!("({})", 20 * batch + row)).collect();
    let insert = format!("INSERT INTO t VALUES {} ON CONFLICT DO NOTHING", rows.join(","));
    let mut count = None;
    let mut attempt = async || {
        let client = connect(&cluster.url(node)).await.ok()?;
        client.batch_execute(&insert).await.ok()?;
        count = Some(client.query_one("SELECT count(*) FROM t", &[]).await.ok()?.get(0));
        count
    };
    eventually(async || attempt().await.is_some()).await;
    count.unwrap()
}

async fn with_table(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes);
    cluster.connect(0).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    cluster
}

fn safe_to_stop(peer: &str) -> usize {
    let status = succeed(&mut tributary(&format!("status --json --peer {peer}")));
    status.matches("\"safe_to_stop\": true").count()
}

#[tokio::test]
async fn two_of_three_serve_after_a_clean_restart_and_on_request_after_a_power_cut() {
    let cluster = with_table(3).await;
    let peer = cluster.describe(0, "peer");
    eventually(async || safe_to_stop(&peer) == 3).await;
    cluster.kill(2);
    assert_eq!(write_and_count(&cluster, 0, 0).await, 20);
    eventually(async || safe_to_stop(&peer) == 0).await;

    cluster.terminate(1);
    let mut second = cluster.start_node(1);
    assert_eq!(write_and_count(&cluster, 1, 1).await, 40);

    cluster.kill(0);
    second.kill().and_then(|()| second.wait()).unwrap();
    let nodes = [0, 1].map(|node| cluster.start_node(node));
    let resume = format!("resume --peer {peer}");
    let waits = format!("waiting to hear from {}", cluster.describe(2, "peer"));
    eventually(async || {
        let dry_run = tributary(&resume).output().unwrap();
        let said = String::from_utf8(dry_run.stdout).unwrap();
        assert!(!dry_run.status.success());
        said.matches(&waits).count() == 2 && said.contains("This assumes")
    })
    .await;
    succeed(tributary(&resume).arg("--disks-are-current"));
    assert_eq!(write_and_count(&cluster, 1, 2).await, 60);
    cluster.up();
    assert_eq!(write_and_count(&cluster, 2, 3).await, 80);
    cluster.down();
    nodes.into_iter().for_each(|mut node| _ = node.wait());
}

#[tokio::test]
async fn a_node_that_wakes_from_a_history_that_was_given_up_stops_nobody_else() {
    let cluster = with_table(3).await;
    let disks = [0, 1].map(|node| cluster.describe(node, "data_dir"));
    cluster.down();
    for disk in &disks {
        succeed(Command::new("cp").args(["-a", disk, &format!("{disk}.old")]));
    }
    cluster.up();
    // The third node will remember a boot of the first that was admitted after all these epochs.
    let client = cluster.connect(2).await;
    for id in 0..200 {
        let insert = format!("INSERT INTO t VALUES ({id}) ON CONFLICT DO NOTHING");
        while client.batch_execute(&insert).await.is_err() {
            assert!(!client.is_closed());
        }
    }
    cluster.kill(0);
    cluster.up();
    cluster.signal(2, Signal::STOP);
    for (node, disk) in disks.iter().enumerate() {
        cluster.kill(node);
        fs::remove_dir_all(disk).and_then(|()| fs::rename(format!("{disk}.old"), disk)).unwrap();
    }

    let mut nodes = [0, 1].map(|node| cluster.start_node(node));
    let resume = format!("resume --disks-are-current --peer {}", cluster.describe(0, "peer"));
    eventually(async || tributary(&resume).output().unwrap().status.success()).await;
    assert_eq!(write_and_count(&cluster, 0, 0).await, 20);
    cluster.signal(2, Signal::CONT);
    let lock = File::open(Path::new(&cluster.describe(2, "data_dir")).join("lock")).unwrap();
    eventually(async || {
        assert!(nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()));
        lock.try_lock_shared().is_ok()
    })
    .await;
    assert_eq!(write_and_count(&cluster, 0, 1).await, 40);
    cluster.down();
    nodes.into_iter().for_each(|mut node| _ = node.wait());
}

/// Kills all three nodes and harms their logs. They must then stop, and say why, however often they start.
async fn expect_a_stop_after(harm: fn(&Path)) {
    expect_a_stop_of(with_table(3).await, harm).await;
}

async fn expect_a_stop_of(cluster: Cluster, harm: fn(&Path)) {
    for batch in 0..20 {
        write_and_count(&cluster, 0, batch).await;
    }
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| harm(&Path::new(&cluster.describe(node, "data_dir")).join("raft")));
    let resume = format!("resume --peer {}", cluster.describe(0, "peer"));
    for _ in 0..2 {
        let nodes = [0, 1, 2].map(|node| cluster.start_node(node));
        eventually(async || {
            assert!(connect(&cluster.url(0)).await.is_err(), "it serves without the last writes");
            let said = tributary(&resume).output().unwrap().stdout;
            String::from_utf8_lossy(&said).contains("lost writes that they had synced")
        })
        .await;
        nodes.into_iter().for_each(|mut node| _ = node.kill().and_then(|()| node.wait()));
    }
}

#[tokio::test]
async fn nodes_that_have_all_lost_the_ends_of_their_logs_do_not_go_on() {
    expect_a_stop_after(|log| {
        let file = log.join("0000000000000001.raftlog");
        let written = fs::read(&file).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
        File::options().write(true).open(file).unwrap().set_len(written as u64 * 3 / 4).unwrap();
    })
    .await;
}

#[tokio::test]
async fn nodes_that_have_all_lost_their_logs_do_not_go_on() {
    expect_a_stop_after(|log| fs::remove_dir_all(log).unwrap()).await;
}

#[tokio::test]
async fn nodes_that_all_have_older_logs_beside_their_stores_do_not_go_on() {
    let cluster = with_table(3).await;
    cluster.down();
    for node in 0..3 {
        let log = Path::new(&cluster.describe(node, "data_dir")).join("raft");
        succeed(Command::new("cp").arg("-a").arg(&log).arg(log.with_extension("old")));
    }
    cluster.up();
    expect_a_stop_of(cluster, |log| {
        fs::remove_dir_all(log).unwrap();
        fs::rename(log.with_extension("old"), log).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_cluster_of_one_refuses_a_node_that_it_does_not_name_and_says_what_to_change() {
    let (mut cluster, ports) = (with_table(1).await, Ports::claim());
    let [sql, peer, http] = [0, 1, 2].map(|i| format!("127.0.0.1:{}", ports.base + i));
    let founder = cluster.describe(0, "peer");
    let mut node = tributary(&format!("node --sql {sql} --peer {peer} --http {http} --threads 1"));
    node.args(["--join", &founder, "--data-dir"]).arg(cluster.dir().join("stranger"));
    let mut stranger = node.stderr(Stdio::null()).spawn().unwrap();
    let advice = format!("restart {founder} with --join {founder},{peer}");
    let is_advised = async || {
        let status = tributary(&format!("status --peer {peer}")).output().unwrap();
        String::from_utf8_lossy(&status.stderr).contains(&advice)
    };
    eventually(is_advised).await;
    stranger.kill().and_then(|()| stranger.wait()).unwrap();

    assert_eq!(write_and_count(&cluster, 0, 0).await, 20);
    cluster.grow(3);
    assert_eq!(write_and_count(&cluster, 2, 1).await, 40);
}

#[tokio::test]
async fn a_cluster_that_has_just_grown_from_one_node_to_three_outlives_the_first() {
    let mut cluster = with_table(1).await;
    assert_eq!(write_and_count(&cluster, 0, 0).await, 20);
    cluster.grow(3);
    cluster.kill(0);
    let is_whole = async || {
        let Ok(client) = connect(&cluster.url(1)).await else { return false };
        client.query("SELECT * FROM t", &[]).await.is_ok_and(|rows| rows.len() == 20)
    };
    eventually(is_whole).await;
}
