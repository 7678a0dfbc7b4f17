//! A node's files are copies, are damaged, lie on a volume of their own, or cannot be read.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cluster::{Cluster, succeed, tributary};
use crate::directories::{Running, status_of, until};

/// Loaded into a node. It lists what is synced, and while a file `hang` exists, appliers' reads do not end.
/// Nor do the syncs of the store's tables, while `stall` does.
const SHIM: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static int hangs(void) {
    char thread[16];
    prctl(PR_GET_NAME, thread);
    return strstr(thread, "apply") && !access("hang", F_OK);
}
ssize_t preadv2(int fd, const void *parts, int count, off_t at, int flags) {
    if (hangs()) return errno = EAGAIN, -1;
    return syscall(SYS_preadv2, fd, parts, count, at, 0, flags);
}
ssize_t pread64(int fd, void *into, size_t most, off64_t at) {
    while (hangs()) usleep(10000);
    return syscall(SYS_pread64, fd, into, most, at);
}
int fdatasync(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "%s\n", path);
    while (strstr(path, ".sst") && !access("stall", F_OK)) usleep(10000);
    return syscall(SYS_fdatasync, fd);
}
"#;

fn part(cluster: &Cluster, node: usize, name: &str) -> PathBuf {
    Path::new(&cluster.describe(node, "data_dir")).join(name)
}

/// The first node's command line, as its own supervisor would run it. It writes to [`said`].
fn first_node(cluster: &Cluster, flags: &str) -> Command {
    let [sql, peer, http, dir] =
        ["sql", "peer", "http", "data_dir"].map(|it| cluster.describe(0, it));
    let join = cluster.describe(cluster.nodes() - 1, "peer");
    let mut command = tributary(&format!(
        "node --threads 2 --sql {sql} --peer {peer} --http {http} --data-dir {dir} --join {join} {flags}"
    ));
    command
        .current_dir(cluster.dir())
        .stderr(fs::File::create(cluster.dir().join("said")).unwrap());
    command
}

fn said(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.dir().join("said")).unwrap()
}

fn is_ok(cluster: &Cluster, node: usize, probe: &str) -> bool {
    status_of(&cluster.describe(node, "http"), probe, "localhost") == Some(200)
}

/// Returns it once it is up, or `None` once it has ended.
fn start(cluster: &Cluster, command: &mut Command) -> Option<Running> {
    let mut node = Running(command.spawn().unwrap());
    until("it decides", || is_ok(cluster, 0, "/upz") || node.0.try_wait().unwrap().is_some());
    node.0.try_wait().unwrap().is_none().then_some(node)
}

fn start_with_shim(cluster: &Cluster, flags: &str) -> Running {
    fs::write(cluster.dir().join("shim.c"), SHIM).unwrap();
    succeed(
        Command::new("cc")
            .args(["-shared", "-fPIC", "shim.c", "-oshim.so"])
            .current_dir(cluster.dir()),
    );
    start(cluster, first_node(cluster, flags).env("LD_PRELOAD", cluster.dir().join("shim.so")))
        .unwrap()
}

async fn stopped_with_rows(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes);
    let fill = "CREATE TABLE t (id int PRIMARY KEY, pad text);
        INSERT INTO t SELECT i, repeat(i::text, 50) FROM generate_series(1, 2000) i";
    cluster.connect(0).await.batch_execute(fill).await.unwrap();
    cluster.down();
    cluster
}

async fn rows(cluster: &Cluster) -> i64 {
    cluster.connect(0).await.query_one("SELECT count(*) FROM t", &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn a_copy_of_a_lone_nodes_directory_waits_for_an_operator_however_often_it_starts() {
    let cluster = stopped_with_rows(1).await;
    let (original, copy) = (part(&cluster, 0, ""), cluster.dir().join("copy"));
    if fs::metadata(&original).unwrap().created().is_err() {
        return eprintln!("skipped: this file system keeps no times of birth");
    }
    drop(start(&cluster, &mut first_node(&cluster, "")).expect("the original starts by itself"));
    succeed(Command::new("cp").arg("-a").args([&original, &copy]));
    fs::remove_dir_all(&original).and_then(|()| fs::rename(&copy, &original)).unwrap();
    for is_last in [false, true] {
        let _node = Running(first_node(&cluster, "").spawn().unwrap());
        until("it decides", || {
            said(&cluster).contains("is a copy") || is_ok(&cluster, 0, "/readyz")
        });
        assert!(!is_ok(&cluster, 0, "/readyz"), "it runs by itself");
        if is_last {
            succeed(
                tributary("resume --disks-are-current --peer").arg(cluster.describe(0, "peer")),
            );
            until("it serves", || is_ok(&cluster, 0, "/readyz"));
            assert_eq!(rows(&cluster).await, 2000);
        }
    }
    start(&cluster, &mut first_node(&cluster, "")).expect("it is no longer a copy");
}

#[tokio::test]
async fn a_flag_that_was_left_on_a_lone_node_accepts_no_later_loss() {
    let cluster = stopped_with_rows(1).await;
    let start = |flags| start(&cluster, &mut first_node(&cluster, flags));
    until("the flag is spent", || {
        let _node = start("--accept-data-loss").unwrap();
        cluster.down();
        said(&cluster).contains("is left over")
    });
    fs::remove_dir_all(part(&cluster, 0, "raft")).unwrap();
    for flags in ["--accept-data-loss", ""] {
        let mut node = Running(first_node(&cluster, flags).spawn().unwrap());
        until("it decides", || {
            node.0.try_wait().unwrap().is_some() || said(&cluster).contains("waiting to join")
        });
        assert!(said(&cluster).contains("the log is missing"), "it has replaced its log");
    }
    start("--accept-data-loss").expect("this flag is for the new loss");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_lone_node_syncs_where_its_log_ends_after_each_sync_of_the_log() {
    let cluster = stopped_with_rows(1).await;
    let _node = start_with_shim(&cluster, "");
    let (client, before) = (cluster.connect(0).await, said(&cluster).len());
    for id in 1..=20 {
        client.batch_execute(&format!("DELETE FROM t WHERE id = {id}")).await.unwrap();
    }
    let said = said(&cluster);
    let syncs = |file| said[before..].lines().filter(|it| it.ends_with(file)).count();
    assert!(syncs(".raftlog") >= 20 && syncs("raft/end") + 1 >= syncs(".raftlog"), "{said}");
}

#[tokio::test]
async fn a_damaged_store_stays_on_its_own_volume_and_so_does_the_next() {
    let cluster = stopped_with_rows(3).await;
    let (store, volume) = (part(&cluster, 0, "store"), cluster.dir().join("volume"));
    fs::rename(&store, &volume).and_then(|()| std::os::unix::fs::symlink(&volume, &store)).unwrap();
    fs::write(volume.join("CURRENT"), "garbage").unwrap();
    cluster.up();
    assert_eq!(fs::read(part(&cluster, 0, "damaged-1/store/CURRENT")).unwrap(), b"garbage");
    assert!(fs::read(volume.join("CURRENT")).unwrap().starts_with(b"MANIFEST"));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn writes_go_on_beside_a_node_whose_read_of_its_store_hangs() {
    write_beside_a_hang("hang", "", "UPDATE t SET pad = pad || 'x' WHERE id % 10 = 0").await;
}

/// A few of these fill the store's buffer, and the applier then has to wait until that is saved.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn writes_go_on_beside_a_node_whose_write_of_its_store_hangs() {
    let write = "UPDATE t SET pad = repeat(random()::text, 200) WHERE id % 10 = 0";
    write_beside_a_hang("stall", "--storage-cache 1MiB", write).await;
}

async fn write_beside_a_hang(file: &str, flags: &str, write: &str) {
    let cluster = stopped_with_rows(3).await;
    let _others = [1, 2].map(|node| Running(cluster.start_node(node)));
    let _node = start_with_shim(&cluster, flags);
    until("all are up", || (0..3).all(|node| is_ok(&cluster, node, "/upz")));
    let (client, hang) = (cluster.connect(1).await, cluster.dir().join(file));
    fs::write(&hang, "").unwrap();
    // The probe also fails while a lease has lapsed, which may be before any write has met the hang.
    let has_given_up = || said(&cluster).contains("does not end") && !is_ok(&cluster, 0, "/upz");
    let write_to_every_shard =
        async { while !has_given_up() | client.batch_execute(write).await.is_err() {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), write_to_every_shard).await.unwrap();
    fs::remove_file(hang).unwrap();
    until("it is up again", || is_ok(&cluster, 0, "/upz"));
}

/// Kills a lone node after ten more rows. Returns how many of those it has, once the loss that `harm` does to its log is accepted.
async fn rows_kept_after(harm: fn(&Path)) -> i64 {
    let cluster = stopped_with_rows(1).await;
    cluster.up();
    let client = cluster.connect(0).await;
    for id in 1..=10 {
        client.batch_execute(&format!("INSERT INTO t VALUES (-{id}, 'row {id}.')")).await.unwrap();
    }
    cluster.kill(0);
    harm(&part(&cluster, 0, "raft/0000000000000001.raftlog"));
    assert!(start(&cluster, &mut first_node(&cluster, "")).is_none(), "nobody accepted a loss");
    let kept = {
        let node = start(&cluster, &mut first_node(&cluster, "--accept-data-loss"));
        assert!(node.is_some(), "{}", said(&cluster));
        cluster.connect(0).await.batch_execute("DELETE FROM t WHERE id > 0").await.unwrap();
        rows(&cluster).await
    };
    let _node = start(&cluster, &mut first_node(&cluster, "")).expect("it needs the flag once");
    assert_eq!(rows(&cluster).await, kept);
    kept
}

#[tokio::test]
async fn a_lone_node_that_accepts_damage_in_the_middle_of_its_log_keeps_what_came_before() {
    let flip_a_bit = |file: &Path| {
        let mut bytes = fs::read(file).unwrap();
        let at = bytes.windows(6).position(|it| it == b"row 7.").unwrap();
        bytes[at] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    assert!(rows_kept_after(flip_a_bit).await >= 6);
}

#[tokio::test]
async fn a_lone_node_that_accepts_the_loss_of_its_logs_first_file_goes_on_from_its_store() {
    assert!(rows_kept_after(|file| fs::remove_file(file).unwrap()).await <= 10);
}
