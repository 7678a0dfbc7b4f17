//! Real disks: the log agrees with the one in memory and notices damage, and groups run on them.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use raft::eraftpb::Entry;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tributary_store::{Error, RocksStore};

use super::cluster::{Cluster, SECOND, simulate};
use super::history::{Recorder, stored_commands};
use crate::{DiskLog, GroupId, Log, LogWrite, MemoryLog, Replicas};

pub fn append(group: GroupId, term: u64, indexes: std::ops::Range<u64>) -> LogWrite {
    let entry = |index| Entry { term, index, data: vec![0xab; 100].into(), ..Entry::default() };
    let (entries, state) = (indexes.map(entry).collect(), Some(term.to_be_bytes().to_vec()));
    LogWrite { group, clear: false, discard_through: None, entries, state }
}

/// The next write to a log that holds `base + 1..=last`.
fn random_write(
    rng: &mut StdRng,
    group: GroupId,
    term: u64,
    (base, last): &mut (u64, u64),
) -> LogWrite {
    let (mut clear, mut discard_through) = (false, None);
    match rng.random_range(0..8) {
        0 => {
            *base = rng.random_range(0..*last + 20);
            (clear, *last) = (true, *base);
        }
        1 => {
            *base = rng.random_range(*base..=*last);
            discard_through = Some(*base);
        }
        _ => {}
    }
    let first = rng.random_range(*base.max(&mut last.saturating_sub(2))..=*last) + 1;
    let count = rng.random_range(0..6);
    if count > 0 {
        *last = first + count - 1;
    }
    LogWrite { clear, discard_through, ..append(group, term, first..first + count) }
}

#[tokio::test]
async fn the_disk_agrees_with_memory_across_reopening() {
    let dir = tempfile::tempdir().unwrap();
    let (mut disk, memory) = (DiskLog::open(dir.path()).unwrap(), MemoryLog::new());
    let (mut rng, mut spans) = (StdRng::seed_from_u64(1), [(0, 0); 3]);
    for term in 1..300 {
        let writes = |rng: &mut StdRng, spans: &mut [(u64, u64); 3]| {
            let groups: Vec<usize> = (0..4).map(|_| rng.random_range(0..3)).collect();
            groups
                .into_iter()
                .map(|n| random_write(rng, GroupId(n as u32), term, &mut spans[n]))
                .collect()
        };
        disk.write(writes(&mut rng.clone(), &mut spans.clone())).await.unwrap();
        memory.write(writes(&mut rng, &mut spans)).await.unwrap();
        if term % 10 == 0 {
            disk.reclaim().unwrap();
            drop(disk);
            disk = DiskLog::open(dir.path()).unwrap();
        }
        assert_eq!(disk.groups(), memory.groups());
        for (group, (base, last)) in (0..).map(GroupId).zip(spans) {
            let view = |log: &dyn Log| {
                let entries =
                    (base < last).then(|| log.read(group, base + 1..last + 1, usize::MAX));
                (log.state(group), log.last_index(group), entries)
            };
            assert_eq!(view(&disk), view(&memory), "term {term}");
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    for index in 1..5 {
        log.write(vec![append(GroupId(1), 1, index..index + 1)]).await.unwrap();
    }
    drop(log);
    flip_a_bit_of_the_first_entry(dir.path());
    let read = DiskLog::open(dir.path()).and_then(|log| log.read(GroupId(1), 1..5, usize::MAX));
    assert!(matches!(read, Err(Error::Corrupt(_))), "{read:?}");
}

fn flip_a_bit_of_the_first_entry(dir: &Path) {
    for file in std::fs::read_dir(dir).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(50).position(|run| run == [0xab; 50]) {
            bytes[at] ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
    }
}

/// One replica is on real files. It comes back by its own log, by the leader's, and by snapshot.
#[test]
fn a_replica_on_real_files_restarts_and_catches_up() {
    simulate(async {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), Cluster::settled(1, 3).await);
        let (address, history) = (cluster.address(0), &cluster.histories[0]);
        let mut snapshots = Vec::new();
        for missed in [0, 0, 5, 300, 0] {
            cluster.network.kill(address);
            sleep(3 * SECOND).await;
            cluster.write(missed).await;
            let store = Arc::new(RocksStore::open(&dir.path().join("store"), 1 << 20).unwrap());
            let log = Arc::new(DiskLog::open(&dir.path().join("log")).unwrap());
            let host = cluster.network.start(address);
            let replicas =
                Replicas::start(host.clone(), store.clone(), log, cluster.options.clone());
            let machine =
                Recorder::new(address.clone(), GroupId(0), store.clone(), history.clone());
            replicas.open(GroupId(0), &[], machine);
            cluster.write(50).await;
            let whole =
                || history.lock().commands(u64::MAX).eq(stored_commands(&*store, GroupId(0)));
            cluster.until("agreement", |_| !replicas.recovering() && whole()).await;
            snapshots.push(host.metrics().total("tributary_raft_snapshots_total"));
        }
        assert_eq!(snapshots, [0.0, 0.0, 0.0, 1.0, 0.0]);
    });
}

/// One group keeps a few old entries, as for a follower that lags. Another writes enough that they are moved.
#[test]
fn a_read_that_overlaps_a_reclaiming_finds_its_entries() {
    const PURGES: usize = 6;
    let (dir, (lagging, busy)) = (tempfile::tempdir().unwrap(), (GroupId(1), GroupId(2)));
    let (log, mut next) = (DiskLog::open(dir.path()).unwrap(), 1);
    let write = |group, index: u64, bytes, discard_through| {
        let entries =
            vec![Entry { index, term: 1, data: vec![7; bytes].into(), ..Entry::default() }];
        drop(log.write(vec![LogWrite {
            group,
            clear: false,
            discard_through,
            entries,
            state: None,
        }]));
    };
    for first in (1..).step_by(20).take(PURGES) {
        (first..first + 20).for_each(|index| write(lagging, index, 4096, Some(first - 1)));
        for index in next..next + 70 {
            write(busy, index, 4 << 20, Some(index - 1));
        }
        next += 70;
        let is_done = AtomicBool::new(false);
        let read = || {
            while !is_done.load(SeqCst) {
                assert_eq!(log.read(lagging, first..first + 20, 256 << 10).unwrap().len(), 20);
            }
        };
        std::thread::scope(|scope| {
            // More readers than cores, so that some are stopped in the middle.
            (0..4 * std::thread::available_parallelism().unwrap().get())
                .for_each(|_| _ = scope.spawn(read));
            let reclaimed = log.reclaim();
            is_done.store(true, SeqCst);
            reclaimed.unwrap();
        });
    }
    drop(log);
    DiskLog::open(dir.path()).unwrap();
}

#[test]
fn what_is_put_aside_is_found_again_and_may_be_taken_away() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    assert_eq!(log.aside().unwrap(), []);
    log.put_aside("lost-1.jsonl", b"a row").unwrap();
    drop(log);
    let log = DiskLog::open(dir.path()).unwrap();
    assert_eq!(log.aside().unwrap(), [("lost-1.jsonl".into(), 5)]);
    assert_eq!(std::fs::read(dir.path().join("set-aside/lost-1.jsonl")).unwrap(), b"a row");
    std::fs::remove_dir_all(dir.path().join("set-aside")).unwrap();
    log.delete_aside("lost-1.jsonl").unwrap();
    log.put_aside("lost-2.jsonl", b"").unwrap();
    assert_eq!(log.aside().unwrap().len(), 1);
}
