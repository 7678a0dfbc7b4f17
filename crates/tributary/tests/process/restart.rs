//! No acknowledged write is lost when nodes are killed or stopped under load.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, connect};

const WRITERS: usize = 12;
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Record {
    pub acknowledged: BTreeSet<i64>,
    refused: BTreeSet<i64>,
}

/// Inserts ids from `first` on, for ever, through whatever happens to the node.
pub async fn write(url: String, first: i64, record: watch::Sender<Record>) {
    let mut ids = first..;
    loop {
        let Ok(client) = connect(&url).await else {
            sleep(Duration::from_millis(20)).await;
            continue;
        };
        for id in ids.by_ref() {
            let Err(error) = client.batch_execute(&format!("INSERT INTO t VALUES ({id})")).await
            else {
                record.send_modify(|record| _ = record.acknowledged.insert(id));
                continue;
            };
            match error.code() {
                None | Some(&SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN) => break,
                Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {
                    record.send_modify(|record| _ = record.refused.insert(id));
                }
                Some(&SqlState::ADMIN_SHUTDOWN) => {
                    record.send_modify(|record| _ = record.refused.insert(id));
                    break;
                }
                Some(_) => panic!("{error:?}"),
            }
        }
    }
}

pub async fn await_more_writes(record: &mut watch::Receiver<Record>) {
    let wanted = record.borrow().acknowledged.len() + 300;
    let more = record.wait_for(|record| record.acknowledged.len() >= wanted);
    timeout(PATIENCE, more).await.expect("writes resume").unwrap();
}

async fn survive(nodes: usize, faults: &[fn(&Cluster)]) {
    let cluster = Cluster::start(nodes);
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY)").await.unwrap();
    client.batch_execute("CREATE CACHE total AS SELECT count(*) FROM t").await.unwrap();
    let (sender, mut record) = watch::channel(Record::default());
    let writer = |i| tokio::spawn(write(cluster.url(i % nodes), (i as i64) << 32, sender.clone()));
    let writers: Vec<_> = (0..WRITERS).map(writer).collect();
    await_more_writes(&mut record).await;
    for fault in faults {
        fault(&cluster);
        await_more_writes(&mut record).await;
    }
    for writer in writers {
        writer.abort();
        assert!(writer.await.unwrap_err().is_cancelled());
    }

    for node in 0..nodes {
        let client = cluster.connect(node).await;
        // A write of its own takes this session past every write that was acknowledged before.
        client.execute("INSERT INTO t VALUES ($1)", &[&(-1 - node as i64)]).await.unwrap();
        let count = async || {
            client.query_one("SELECT count(*) FROM t", &[]).await.unwrap().get::<_, i64>(0)
        };
        let before = count().await;
        let rows = client.query("SELECT id FROM t", &[]).await.unwrap();
        assert!((before..=count().await).contains(&(rows.len() as i64)), "the cache disagrees");
        let stored: BTreeSet<i64> = rows.iter().map(|row| row.get(0)).collect();
        assert_eq!(record.borrow().acknowledged.difference(&stored).next(), None, "lost");
        assert_eq!(
            record.borrow().refused.intersection(&stored).next(),
            None,
            "refused, yet applied"
        );
    }
}

fn stop_all(cluster: &Cluster) {
    cluster.down();
    cluster.up();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node() {
    let kill = |cluster: &Cluster| {
        cluster.kill(0);
        cluster.up();
    };
    survive(1, &[kill, stop_all]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes() {
    let kill_and_wipe = |cluster: &Cluster| {
        cluster.kill(1);
        std::fs::remove_dir_all(cluster.describe(1, "data_dir")).unwrap();
    };
    let kill_all = |cluster: &Cluster| {
        (0..3).for_each(|node| cluster.kill(node));
        cluster.up();
    };
    let kill_first = |cluster: &Cluster| cluster.kill(0);
    survive(3, &[kill_first, Cluster::up, kill_and_wipe, Cluster::up, kill_all, stop_all]).await;
}

fn files(cluster: &Cluster, node: usize, part: &str) -> PathBuf {
    Path::new(&cluster.describe(node, "data_dir")).join(part)
}

/// Overwrites some bytes in the middle of each file with this extension.
fn corrupt(dir: &Path, extension: &str) {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|e| e == extension)).collect();
    assert!(!paths.is_empty(), "{} has no such files", dir.display());
    for path in paths {
        let mut bytes = std::fs::read(&path).unwrap();
        let written = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        bytes[written / 3..].iter_mut().take(16).for_each(|byte| *byte ^= 0xff);
        std::fs::write(path, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_half_of_its_disk_catches_up() {
    let lose_log = |cluster: &Cluster| {
        cluster.kill(0);
        std::fs::remove_dir_all(files(cluster, 0, "raft")).unwrap();
        cluster.up();
    };
    let lose_store = |cluster: &Cluster| {
        cluster.kill(1);
        std::fs::remove_dir_all(files(cluster, 1, "store")).unwrap();
        cluster.up();
    };
    survive(3, &[stop_all, lose_log, lose_store]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_corrupt_file_catches_up() {
    let corrupt_log = |cluster: &Cluster| {
        cluster.kill(0);
        corrupt(&files(cluster, 0, "raft"), "raftlog");
        cluster.up();
    };
    let corrupt_store = |cluster: &Cluster| {
        cluster.kill(1);
        corrupt(&files(cluster, 1, "store"), "sst");
        // A bad block stops the node when it is first read, and its supervisor starts it again.
        _ = cluster.up_command().output();
        cluster.up();
    };
    survive(3, &[stop_all, corrupt_log, corrupt_store]).await;
}

#[tokio::test]
async fn a_node_that_meets_corruption_while_running_heals_itself() {
    let cluster = Cluster::start(3);
    let rows: Vec<_> = (0..20_000).map(|id| format!("({id})")).collect();
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    client.batch_execute(&format!("INSERT INTO t VALUES {}", rows.join(","))).await.unwrap();
    // The second stop flushes the rows that the first caught still in their transaction's record.
    stop_all(&cluster);
    stop_all(&cluster);
    // Every block, since one alone may hold nothing that is still in use.
    for entry in std::fs::read_dir(files(&cluster, 1, "store")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "sst") {
            let mut bytes = std::fs::read(&path).unwrap();
            bytes.iter_mut().step_by(512).for_each(|byte| *byte ^= 0xff);
            std::fs::write(path, bytes).unwrap();
        }
    }
    let healed = async {
        loop {
            let was_set_aside = files(&cluster, 1, "damaged-1").exists();
            let read =
                async { connect(&cluster.url(1)).await?.query("SELECT id FROM t", &[]).await };
            match read.await {
                Ok(read) if was_set_aside => return read.len(),
                Ok(read) => assert_eq!(read.len(), rows.len()),
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    assert_eq!(timeout(PATIENCE, healed).await, Ok(rows.len()));
}
