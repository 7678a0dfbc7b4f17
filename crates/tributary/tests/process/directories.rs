//! Whose directory and whose name a node runs on, and who else on the machine can get at it.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::{Cluster, Ports, succeed, tributary};

const PATIENCE: Duration = Duration::from_secs(60);

/// A process that ends with the test.
pub struct Running(pub Child);

impl Running {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "{what}: not in time");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn status_of(address: &str, path: &str, host: &str) -> Option<u16> {
    let (mut stream, mut response) = (TcpStream::connect(address).ok()?, String::new());
    write!(stream, "GET {path} HTTP/1.0\r\nHost: {host}\r\n\r\n").ok()?;
    stream.read_to_string(&mut response).ok()?;
    response.split(' ').nth(1)?.parse().ok()
}

/// The arguments of a node on these ports, and its HTTP address.
pub fn node_on(ports: &Ports, data_dir: &Path) -> (String, String) {
    let [sql, peer, http] = [0, 1, 2].map(|i| format!("127.0.0.1:{}", ports.base + i));
    let dir = data_dir.display();
    (format!("node --threads 2 --data-dir {dir} --sql {sql} --peer {peer} --http {http}"), http)
}

#[tokio::test]
async fn a_copy_of_a_cluster_runs_on_its_own_data() {
    let (original, copy) = (Cluster::start(1), Cluster::stopped(1));
    original.connect(0).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    original.down();
    succeed(Command::new("cp").arg("-a").arg(original.dir().join(".")).arg(copy.dir()));
    succeed(tributary("cluster up --dir").arg(copy.dir()));
    original.connect(0).await.batch_execute("DROP TABLE t").await.unwrap();
    copy.down();
    original.up();
    // Nor does stopping the copy stop the original.
    fs::copy(original.dir().join("cluster.json"), copy.dir().join("cluster.json")).unwrap();
    copy.down();
    original.connect(0).await.batch_execute("SELECT * FROM t").await.unwrap();
}

/// Starts a stopped cluster of one, which has to refuse, and to say `why`.
fn expect_refusal(cluster: &Cluster, why: &str) {
    let output = cluster.up_command().output().unwrap();
    assert!(!output.status.success(), "it started without its last writes");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(why), "{said}");
}

#[tokio::test]
async fn a_node_alone_does_not_start_without_its_log_or_with_an_older_one() {
    let cluster = Cluster::start(1);
    let [log, old, new] = ["node1/raft", "old", "new"].map(|name| cluster.dir().join(name));
    cluster.connect(0).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    cluster.down();
    succeed(Command::new("cp").arg("-a").arg(&log).arg(&old));
    cluster.up();
    cluster.connect(0).await.batch_execute("INSERT INTO t VALUES (1)").await.unwrap();
    cluster.down();
    cluster.up();
    cluster.connect(0).await.batch_execute("INSERT INTO t VALUES (2)").await.unwrap();
    cluster.kill(0);

    fs::rename(&log, &new).unwrap();
    expect_refusal(&cluster, "the log is missing");
    // As a volume that was not mounted leaves it.
    fs::create_dir(&log).unwrap();
    expect_refusal(&cluster, "the log is missing");
    fs::rename(&old, &log).unwrap();
    expect_refusal(&cluster, "from different times");

    fs::remove_dir_all(&log).unwrap();
    fs::rename(&new, &log).unwrap();
    cluster.up();
    assert_eq!(cluster.connect(0).await.query("SELECT id FROM t", &[]).await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_node_alone_does_not_take_another_name_of_its_own_for_a_peer() {
    let cluster = Cluster::start(1);
    cluster.connect(0).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    cluster.kill(0);
    fs::remove_dir_all(cluster.dir().join("node1/raft")).unwrap();
    let [sql, peer, http] = ["sql", "peer", "http"].map(|it| cluster.describe(0, it));
    let alias = peer.replace("127.0.0.1", "localhost");
    let mut node =
        tributary(&format!("node --sql {sql} --peer {peer} --http {http} --join {alias}"));
    node.args(["--data-dir", &cluster.describe(0, "data_dir")]).stderr(Stdio::piped());
    let mut node = Running(node.spawn().unwrap());
    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let verdict =
        lines.find(|it| it.contains("the log is missing") || it.contains("waiting to join"));
    assert!(verdict.unwrap().contains("the log is missing"), "it waits for a peer to refill it");
}

#[tokio::test]
async fn a_node_alone_notices_an_older_log_that_has_all_that_its_store_has() {
    let cluster = Cluster::start(1);
    let [log, old, new] = ["node1/raft", "old", "new"].map(|name| cluster.dir().join(name));
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    cluster.down();
    succeed(Command::new("cp").arg("-a").arg(&log).arg(&old));
    let (store, old_store) = (cluster.dir().join("node1/store"), cluster.dir().join("old-store"));
    succeed(Command::new("cp").arg("-a").arg(&store).arg(&old_store));
    cluster.up();
    cluster.connect(0).await.batch_execute("INSERT INTO t VALUES (1)").await.unwrap();
    cluster.kill(0);

    fs::rename(&log, &new).unwrap();
    fs::rename(&old, &log).unwrap();
    expect_refusal(&cluster, "from different times");

    // Both together are a copy that somebody has chosen to go back to.
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&old_store, &store).unwrap();
    cluster.up();
    assert!(cluster.connect(0).await.query("SELECT id FROM t", &[]).await.unwrap().is_empty());
}

/// An open bug, in docs/known-issues.md. The same files are left by a power cut just before the insert.
#[tokio::test]
#[should_panic(expected = "it started without its last writes")]
async fn a_node_alone_notices_an_older_log_beside_a_store_that_has_no_mark_of_it() {
    let cluster = Cluster::start(1);
    let [data, old] = ["node1", "old"].map(|name| cluster.dir().join(name));
    cluster.connect(0).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    cluster.down();
    succeed(Command::new("cp").arg("-a").arg(&data).arg(&old));
    cluster.up();
    cluster.connect(0).await.batch_execute("INSERT INTO t VALUES (1)").await.unwrap();
    cluster.kill(0);

    // The log is put back, and the store had saved nothing since. Earlier releases left no mark there.
    for part in ["raft", "store"] {
        fs::remove_dir_all(data.join(part)).unwrap();
        fs::rename(old.join(part), data.join(part)).unwrap();
    }
    fs::remove_file(data.join("store/log-end")).unwrap();
    expect_refusal(&cluster, "from different times");
}

#[tokio::test]
async fn a_machine_that_was_replaced_stops_when_it_comes_back() {
    let (cluster, ports) = (Cluster::start(3), Ports::claim());
    cluster.kill(2);
    let (node, http) = node_on(&ports, &cluster.dir().join("replaced"));
    let [first, second, name] = [0, 1, 2].map(|node| cluster.describe(node, "peer"));
    let mut command = tributary(&format!("{node} --advertise {name} --join {first},{second}"));
    let log = cluster.dir().join("replaced.log");
    let mut old = Running(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    until("it joins", || status_of(&http, "/readyz", "localhost") == Some(200));

    old.signal(Signal::STOP);
    cluster.up();
    old.signal(Signal::CONT);
    until("it stops", || old.0.try_wait().unwrap().is_some());
    assert_eq!(old.0.wait().unwrap().code(), Some(3));
    assert!(fs::read_to_string(log).unwrap().contains("another machine has since joined"));
    cluster.connect(2).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
}

/// Loaded into a node, it lists what is synced.
const SYNC_SPY: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(1, "%s\n", path);
    return syscall(SYS_fsync, fd);
}
"#;

#[cfg(target_os = "linux")]
#[test]
fn every_name_that_leads_to_the_log_is_synced_before_it_is_used() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
    let top = dir.path().canonicalize().unwrap();
    fs::write(top.join("spy.c"), SYNC_SPY).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "spy.c", "-ospy.so"]).current_dir(&top));
    let data = top.join("new/data");
    let [synced, log] = ["synced", "log"].map(|name| top.join(name));
    let mut command = tributary(&node_on(&ports, &data).0);
    command.env("LD_PRELOAD", top.join("spy.so")).stdout(fs::File::create(&synced).unwrap());
    let _node = Running(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    until("it opens", || fs::read_to_string(&log).unwrap().contains("waiting to join"));

    let synced = fs::read_to_string(synced).unwrap();
    let last = |path: &Path| Vec::from_iter(synced.lines()).iter().rposition(|it| path == *it);
    let first = |path: &Path| synced.lines().position(|it| path == it);
    for dir in [&top, &top.join("new"), &data.join("store"), &data.join("raft")] {
        assert!(last(dir).is_some(), "{} is not among\n{synced}", dir.display());
    }
    assert!(last(&data) > first(&data.join("store")), "not again once it has the log:\n{synced}");
}

#[test]
fn other_users_cannot_read_the_data() {
    let cluster = Cluster::start(1);
    let data = cluster.dir().join("node1");
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(&data), 0o700);
    cluster.down();
    let parts = [data.join("store"), data.join("raft")];
    parts
        .iter()
        .try_for_each(|it| fs::set_permissions(it, PermissionsExt::from_mode(0o755)))
        .unwrap();
    cluster.up();
    assert_eq!(parts.map(|part| mode(&part)), [0o700; 2]);
}

#[test]
fn a_web_page_cannot_read_the_dashboard_by_a_name_of_its_own() {
    let cluster = Cluster::start(1);
    let http = cluster.describe(0, "http");
    for path in ["/", "/dashboard/overview", "/metrics"] {
        for host in ["attacker.example:80", "localhost.attacker.example", "127.0.0.1.example"] {
            assert_eq!(status_of(&http, path, host), Some(403), "{host}{path}");
        }
        for host in [&http, "localhost:80", "LOCALHOST", "[::1]:80"] {
            assert_eq!(status_of(&http, path, host), Some(200), "{host}{path}");
        }
    }
    assert_eq!(status_of(&http, "/readyz", "anything.example"), Some(200));
}

#[cfg(target_os = "linux")]
#[test]
fn silent_strangers_leave_a_node_descriptors_for_its_files() {
    const LIMIT: usize = 256;
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
    let (node, http) = node_on(&ports, dir.path());
    let program = tributary("").get_program().to_owned();
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("ulimit -n {LIMIT} && exec \"$0\" {node}")).arg(program);
    let node = Running(command.stderr(Stdio::null()).spawn().unwrap());
    until("it listens", || status_of(&http, "/healthz", "localhost") == Some(200));
    let flood = |port| (0..LIMIT).map(move |_| TcpStream::connect(("127.0.0.1", port)).unwrap());
    let _strangers: Vec<_> = flood(ports.base + 1).chain(flood(ports.base + 2)).collect();
    // The probe is accepted after all the others at its port.
    assert_eq!(status_of(&http, "/healthz", "localhost"), Some(200));
    let open = fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count();
    assert!(open < LIMIT / 2, "{open} are open");
}

#[test]
fn an_authoritys_key_is_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    succeed(tributary("certs --dir").arg(dir.path()));
    let key = fs::read(dir.path().join("ca.key")).unwrap();
    for name in ["ca.crt", "node.crt", "admin.crt"] {
        fs::remove_file(dir.path().join(name)).unwrap();
    }
    succeed(tributary("certs --dir").arg(dir.path()));
    assert!(fs::read(dir.path().join("ca.key")).unwrap() == key);
}
