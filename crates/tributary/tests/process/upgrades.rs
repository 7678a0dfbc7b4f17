//! A migration that is killed, and the directories that a node refuses.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use crate::cluster::{Cluster, succeed, tributary};
use crate::directories::Running;
use crate::fixtures::Fixture;

/// Loaded into a node, it lets the node make `SYNCS` syncs from that of a new label on, and kills it at the next.
const ASSASSIN: &str = r#"
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int made;
static int count(long call, int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_label = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/node.new");
    if ((made || is_label) && made++ == atoi(getenv("SYNCS"))) kill(getpid(), SIGKILL);
    return syscall(call, fd);
}
int fsync(int fd) { return count(SYS_fsync, fd); }
int fdatasync(int fd) { return count(SYS_fdatasync, fd); }
"#;

fn data_dir(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("node1")
}

/// The first node, by itself.
fn node(cluster: &Cluster) -> Command {
    let [sql, peer, http] = ["sql", "peer", "http"].map(|port| cluster.describe(0, port));
    let mut command =
        tributary(&format!("node --threads 2 --sql {sql} --peer {peer} --http {http}"));
    command.arg("--data-dir").arg(data_dir(cluster));
    command
}

fn label(cluster: &Cluster) -> serde_json::Value {
    serde_json::from_slice(&fs::read(data_dir(cluster).join("node.json")).unwrap()).unwrap()
}

#[cfg(target_os = "linux")]
#[test]
fn a_migration_that_is_killed_at_any_sync_loses_nothing() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("kill.c"), ASSASSIN).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "kill.c", "-okill.so"]).current_dir(&dir));
    for syncs in 0.. {
        let fixture = Fixture::unpack("bbb366f-alone-killed");
        let mut command = node(&fixture.cluster);
        command.env("LD_PRELOAD", dir.path().join("kill.so")).env("SYNCS", syncs.to_string());
        assert_eq!(command.stderr(Stdio::null()).status().unwrap().signal(), Some(9));
        let left = label(&fixture.cluster);
        // From the first change of its data on, the release that wrote it has to keep out.
        assert_eq!(left["format"], if syncs == 0 { 8 } else { 10 });
        fixture.cluster.up();
        fixture.replay(0, "answers.txt");
        assert!(label(&fixture.cluster)["migrating_from"].is_null());
        if syncs > 0 && left["migrating_from"].is_null() {
            assert!(syncs > 10, "the label, the logs, the store and the label again");
            break;
        }
    }
}

/// Every file and directory, with when it was last changed.
fn listing(path: &Path) -> BTreeMap<PathBuf, (SystemTime, u64)> {
    let metadata = fs::metadata(path).unwrap();
    let inner =
        fs::read_dir(path).into_iter().flatten().flat_map(|it| listing(&it.unwrap().path()));
    inner.chain([(path.into(), (metadata.modified().unwrap(), metadata.len()))]).collect()
}

fn refusal(cluster: &Cluster) -> String {
    let mut running = Running(node(cluster).stderr(Stdio::piped()).spawn().unwrap());
    for _ in 0..3000 {
        if let Some(status) = running.0.try_wait().unwrap() {
            assert_eq!(status.code(), Some(1));
            return std::io::read_to_string(running.0.stderr.take().unwrap()).unwrap();
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    panic!("it was not refused");
}

async fn stopped_with_a_row() -> Cluster {
    let cluster = Cluster::start(1);
    let table = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    cluster.connect(0).await.batch_execute(table).await.unwrap();
    cluster.down();
    cluster
}

async fn assert_has_its_row(cluster: &Cluster) {
    cluster.up();
    assert_eq!(cluster.connect(0).await.query("SELECT id FROM t", &[]).await.unwrap().len(), 1);
    cluster.down();
}

#[tokio::test]
async fn a_directory_of_unknown_format_is_refused_untouched() {
    const UNKNOWN: &str = "so its format is unknown";
    let cluster = stopped_with_a_row().await;
    let (dir, peer) = (data_dir(&cluster), cluster.describe(0, "peer"));
    let (path, with) = (dir.join("node.json"), |fields| format!(r#"{{{fields},"peer":"{peer}"}}"#));
    let sound = fs::read_to_string(&path).unwrap();
    fs::remove_file(dir.join("lock")).unwrap();
    let cases = [
        (Some(String::new()), UNKNOWN),
        (Some(sound[..sound.len() / 2].into()), UNKNOWN),
        (Some("\0".repeat(sound.len())), UNKNOWN),
        (Some(sound.repeat(2)), UNKNOWN),
        (Some(r#"{"format":9}"#.into()), UNKNOWN),
        (Some(with(r#""formal":9"#)), UNKNOWN),
        (Some(with(r#""format":"9""#)), UNKNOWN),
        (Some(with(r#""format":-9"#)), UNKNOWN),
        (Some(with(r#""format":8,"format":9"#)), UNKNOWN),
        (Some(with(r#""format":9,"migrating_fron":8"#)), UNKNOWN),
        (None, "has a `store`, and no node.json"),
        (
            Some(with(r#""format":11"#)),
            "newer than this version's 10; run the version that wrote it",
        ),
        (Some(r#"{"format":11,"identity":[1]}"#.into()), "newer than this version's 10"),
        (Some(with(r#""format":2"#)), "`tributary backup` with that version"),
        (Some(with(r#""format":9,"migrating_from":2"#)), "`tributary backup` with that version"),
        (Some(r#"{"format":8,"peer":"elsewhere:1"}"#.into()), "belongs to the node at elsewhere:1"),
    ];
    for (text, why) in cases {
        text.as_ref()
            .map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text))
            .unwrap();
        let before = listing(&dir);
        let said = refusal(&cluster);
        assert!(said.contains(why), "{text:?}: {said}");
        assert_eq!(listing(&dir), before, "{text:?}");
    }
    // As the message has it written, and as an editor may save that.
    fs::write(&path, format!("\u{feff}{}\r\n", with("\r\n\"format\": 9"))).unwrap();
    assert_has_its_row(&cluster).await;
    assert_eq!(label(&cluster)["format"], 10, "releases of format 9 must now keep out");
    // Earlier releases wrote their own format over a label that they could not read.
    fs::write(&path, with(r#""format":8"#)).unwrap();
    assert_has_its_row(&cluster).await;
    assert_eq!(label(&cluster)["format"], 10);
}

#[test]
fn a_label_that_gives_too_new_a_format_is_found_out() {
    let fixture = Fixture::unpack("bbb366f-alone-killed");
    let path = data_dir(&fixture.cluster).join("node.json");
    let sound = fs::read_to_string(&path).unwrap();
    fs::write(&path, sound.replace(r#""format":8"#, r#""format":9"#)).unwrap();
    let said = refusal(&fixture.cluster);
    assert!(said.contains("its store is of a format before 9"), "{said}");
    fs::write(&path, sound).unwrap();
    fixture.cluster.up();
    fixture.replay(0, "answers.txt");
}

/// As if its volume had not been mounted.
#[test]
fn a_log_is_not_converted_without_its_store() {
    let fixture = Fixture::unpack("bbb366f-alone-killed");
    let (dir, away) = (data_dir(&fixture.cluster), fixture.cluster.dir().join("away"));
    let (store, log) = (dir.join("store"), listing(&dir.join("raft")));
    fs::rename(&store, &away).unwrap();
    for _ in ["missing", "empty"] {
        let said = refusal(&fixture.cluster);
        assert!(said.contains("the store is missing"), "{said}");
        assert_eq!(listing(&dir.join("raft")), log);
        fs::create_dir_all(&store).unwrap();
    }
    fs::rename(&away, &store).unwrap();
    fixture.cluster.up();
    fixture.replay(0, "answers.txt");
}

#[test]
fn a_node_with_peers_does_not_put_its_log_aside_for_want_of_its_store() {
    let fixture = Fixture::unpack("bbb366f-killed");
    let dir = data_dir(&fixture.cluster);
    let log = listing(&dir.join("raft"));
    fs::remove_dir_all(dir.join("store")).unwrap();
    let said = fixture.cluster.up_command().output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("the store is missing"));
    assert_eq!(listing(&dir.join("raft")), log);
}

/// `pg_dump` reads this, so a copy would otherwise give out the same ids again.
#[tokio::test]
async fn a_sequence_that_cad0be8_drew_from_shows_where_it_stands() {
    let question = "SELECT t.is_called AND t.last_value >= 105, u.is_called AND u.last_value >= 12, \
        NOT n.is_called FROM tickets t, users_id_seq u, unused n";
    for name in ["cad0be8-stopped", "cad0be8-killed", "cad0be8-then-bbb366f-killed"] {
        let fixture = Fixture::unpack(name);
        fixture.cluster.up();
        for node in 0..fixture.cluster.nodes() {
            let row = fixture.cluster.connect(node).await.query_one(question, &[]).await.unwrap();
            assert_eq!([0, 1, 2].map(|at| row.get::<_, bool>(at)), [true; 3], "{name}");
        }
    }
}
