//! A cluster goes to the next version node by node, under load.

use std::collections::BTreeSet;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::sync::watch;
use tributary_host::Version;

use crate::cluster::{Cluster, succeed, tributary};
use crate::restart::{Record, await_more_writes, write};

const OLD: u32 = Version::LATEST.0;
const NEW: u32 = OLD + 1;
const PATIENCE: Duration = Duration::from_secs(60);

/// The release that a command starts nodes of.
fn of_release(mut command: Command, latest: u32) -> Command {
    command.env("TRIBUTARY_PRETEND_VERSION", latest.to_string());
    command
}

fn admin(cluster: &Cluster, node: usize, command: &str) -> Output {
    tributary(command).args(["--peer", &cluster.describe(node, "peer")]).output().unwrap()
}

fn said(output: Output) -> String {
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn until(what: &str, mut has_happened: impl FnMut() -> bool) {
    let started = Instant::now();
    while !has_happened() {
        assert!(started.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn format(cluster: &Cluster, node: usize) -> Value {
    let label = std::fs::read(cluster.describe(node, "data_dir") + "/node.json").unwrap();
    serde_json::from_slice::<Value>(&label).unwrap()["format"].take()
}

/// As the manual says. The `status` of this release works until the version is raised.
fn replace(cluster: &Cluster, node: usize, latest: u32) {
    until("the node to be safe to stop", || {
        let status = serde_json::from_slice::<Value>(&admin(cluster, node, "status --json").stdout);
        status.is_ok_and(|it| it["nodes"][node]["safe_to_stop"] == true)
    });
    cluster.terminate(node);
    succeed(&mut of_release(cluster.up_command(), latest));
}

struct Stray(Child);

impl Drop for Stray {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_can_go_back_until_the_version_is_raised_and_no_write_is_lost() {
    let cluster = Cluster::start(3);
    let tables = "CREATE TABLE t (id bigint PRIMARY KEY)";
    cluster.connect(0).await.batch_execute(tables).await.unwrap();
    let (sender, mut record) = watch::channel(Record::default());
    let writer =
        |i: usize| tokio::spawn(write(cluster.url(i % 3), (i as i64) << 32, sender.clone()));
    let writers = Vec::from_iter((0..6).map(writer));

    for (node, latest) in [(0, NEW), (1, NEW), (0, OLD)] {
        replace(&cluster, node, latest);
        await_more_writes(&mut record).await;
    }
    let waits = format!("version {NEW} waits for the new release on node 1, 3");
    until("status to name the others", || said(admin(&cluster, 2, "status")).contains(&waits));
    until("upgrade to name them", || said(admin(&cluster, 2, "upgrade")).contains(&waits));
    assert_eq!(format(&cluster, 1), json!(OLD));

    for node in [0, 2] {
        replace(&cluster, node, NEW);
        await_more_writes(&mut record).await;
    }
    let too_early = "run this with their release";
    until("an earlier command to decline", || {
        said(admin(&cluster, 0, "upgrade")).contains(too_early)
    });
    until("the version to be raised", || {
        let mut upgrade = of_release(tributary("upgrade --peer"), NEW);
        upgrade.arg(cluster.describe(0, "peer")).output().unwrap();
        (0..3).all(|node| format(&cluster, node) == json!(NEW))
    });
    await_more_writes(&mut record).await;
    for writer in writers {
        writer.abort();
        assert!(writer.await.unwrap_err().is_cancelled());
    }
    let acknowledged = record.borrow().acknowledged.clone();
    let rows = cluster.connect(1).await.query("SELECT id FROM t", &[]).await.unwrap();
    let stored = BTreeSet::from_iter(rows.iter().map(|row| row.get::<_, i64>(0)));
    assert_eq!(acknowledged.difference(&stored).next(), None, "lost");

    // The earlier release now stays out, with the node's disk or without.
    cluster.terminate(2);
    assert!(!cluster.start_node(2).wait().unwrap().success());
    assert_eq!(format(&cluster, 2), json!(NEW));
    std::fs::remove_dir_all(cluster.describe(2, "data_dir")).unwrap();
    let _blank = Stray(cluster.start_node(2));
    let too_old =
        format!("the cluster is at version {NEW}, and this release speaks only up to {OLD}");
    until("the node to say why", || said(admin(&cluster, 2, "status")).contains(&too_old));
    assert!(said(admin(&cluster, 0, "status")).contains(&too_old));
}

#[test]
fn a_new_cluster_begins_at_the_latest_version() {
    let cluster = Cluster::stopped(1);
    succeed(&mut of_release(cluster.up_command(), NEW));
    assert_eq!(format(&cluster, 0), json!(NEW));
}
