//! The log's files, as a power cut leaves them and as a bad disk does.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft::eraftpb::Entry;
use tokio::time::sleep;
use tributary_host::memory::Network;
use tributary_store::{Error, MemoryStore, Result};

use super::cluster::{SECOND, simulate};
use super::disk::append;
use super::replay::Fragile;
use crate::notes::Notes;
use crate::storage::LogState;
use crate::{DiskLog, EntryId, Goal, GroupId, Log, LogWrite, Options, Replicas, format};

const QUIET: GroupId = GroupId(1);
const BUSY: GroupId = GroupId(2);
const MARK: &str = "end";

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|it| it.extension() == Some(extension.as_ref())).collect();
    paths.sort();
    paths
}

fn newest(dir: &Path, extension: &str) -> (PathBuf, Vec<u8>) {
    let path = files(dir, extension).pop().unwrap();
    let bytes = std::fs::read(&path).unwrap();
    (path, bytes)
}

/// Writes each entry of the quiet group as a batch, and returns where in the file each begins.
async fn write_singly(dir: &Path, indexes: std::ops::Range<u64>) -> Vec<usize> {
    let mut starts = Vec::new();
    for index in indexes {
        drop(DiskLog::open(dir).unwrap());
        starts.push(newest(dir, "raftlog").1.len());
        DiskLog::open(dir).unwrap().write(vec![append(QUIET, 1, index..index + 1)]).await.unwrap();
    }
    starts
}

fn quiet_entries(dir: &Path) -> Result<usize> {
    let log = DiskLog::open(dir)?;
    let Some(last) = log.last_index(QUIET) else { return Ok(0) };
    Ok(log.read(QUIET, 1..last + 1, usize::MAX)?.len())
}

fn holding(group: GroupId, index: u64, data: Vec<u8>) -> LogWrite {
    let entries = vec![Entry { term: 1, index, data: data.into(), ..Entry::default() }];
    LogWrite { entries, ..append(group, 1, 0..0) }
}

/// Fills files with entries that are discarded, so that others are moved out of the oldest.
async fn churn(log: &DiskLog) {
    let first = log.last_index(BUSY).unwrap_or(0) + 1;
    for index in first..first + 12 {
        let write = holding(BUSY, index, vec![7; 32 << 20]);
        log.write(vec![LogWrite { discard_through: Some(index - 1), ..write }]).await.unwrap();
        log.reclaim().unwrap();
    }
}

#[tokio::test]
async fn damage_before_the_last_batch_is_an_error_and_cuts_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let starts = write_singly(dir.path(), 1..4).await;
    let (path, whole) = newest(dir.path(), "raftlog");
    for at in 0..starts[2] {
        let mut damaged = whole.clone();
        damaged[at] ^= 4;
        std::fs::write(&path, &damaged).unwrap();
        let found = quiet_entries(dir.path());
        assert!(matches!(found, Ok(3) | Err(Error::Corrupt(_))), "byte {at}: {found:?}");
        assert!(std::fs::read(&path).unwrap() == damaged, "byte {at}: the file has changed");
        _ = std::fs::remove_file(dir.path().join("CORRUPT"));
    }
}

#[tokio::test]
async fn damage_to_the_last_batches_is_an_error_once_they_have_been_synced() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    log.write(vec![holding(BUSY, 1, vec![7; 32 << 20])]).await.unwrap();
    for index in 1..4 {
        log.write(vec![append(QUIET, 1, index..index + 1)]).await.unwrap();
    }
    drop(log);
    let (path, whole) = newest(dir.path(), "raftlog");
    for at in (0..whole.len()).rev().step_by(12) {
        let (mut flipped, mut zeroed) = (whole.clone(), whole.clone());
        flipped[at] ^= 4;
        zeroed[at..].fill(0);
        for damaged in [flipped, zeroed, whole[..at].to_vec()].iter().filter(|it| **it != whole) {
            std::fs::write(&path, damaged).unwrap();
            let found = quiet_entries(dir.path());
            assert!(matches!(found, Err(Error::Corrupt(_))), "byte {at}: {found:?}");
            assert!(std::fs::read(&path).unwrap() == *damaged, "byte {at}: the file has changed");
            _ = std::fs::remove_file(dir.path().join("CORRUPT"));
        }
    }
    std::fs::remove_file(&path).unwrap();
    assert!(matches!(DiskLog::open_with(dir.path(), true), Err(Error::Corrupt(_))));
    std::fs::write(&path, whole).unwrap();
    assert_eq!(quiet_entries(dir.path()), Ok(3));
}

#[tokio::test]
async fn a_log_that_goes_on_without_its_last_batch_remembers_the_loss() {
    let dir = tempfile::tempdir().unwrap();
    let first = LogWrite { state: Some(vec![1]), ..append(QUIET, 1, 1..2) };
    DiskLog::open(dir.path()).unwrap().write(vec![first]).await.unwrap();
    let start = write_singly(dir.path(), 2..3).await[0];
    let open = || DiskLog::open_with(dir.path(), true).unwrap();
    assert!(!Notes::load(&open()).is_lost(QUIET));
    let (path, mut damaged) = newest(dir.path(), "raftlog");
    damaged[start + 20] ^= 4;
    std::fs::write(path, &damaged).unwrap();

    // The first start dies before it has written anything.
    drop(open());
    let (log, mut writes) = (open(), Vec::new());
    Notes::load(&log).add_to(&mut writes);
    log.write(writes).await.unwrap();
    drop(log);
    assert_eq!(quiet_entries(dir.path()), Ok(1));
    assert!(Notes::load(&open()).is_lost(QUIET));
    let kept = std::fs::read(dir.path().join(format!("damaged-1-{start}"))).unwrap();
    assert_eq!(kept, damaged[start..]);
}

#[tokio::test]
async fn a_torn_last_batch_is_dropped_whichever_part_of_it_is_missing() {
    let dir = tempfile::tempdir().unwrap();
    write_singly(dir.path(), 1..3).await;
    let mark = std::fs::read(dir.path().join(MARK)).unwrap();
    let start = write_singly(dir.path(), 3..4).await[0];
    // The power failed before the batch was synced.
    std::fs::write(dir.path().join(MARK), mark).unwrap();
    let (path, whole) = newest(dir.path(), "raftlog");
    for at in (start + 8..whole.len()).step_by(12) {
        let zeroed = |range: std::ops::Range<usize>| {
            let mut bytes = whole.clone();
            bytes[range].fill(0);
            [bytes, vec![0; 4096]].concat()
        };
        for torn in [whole[..at].to_vec(), zeroed(start..at), zeroed(at..whole.len())] {
            let is_whole = torn.starts_with(&whole);
            std::fs::write(&path, torn).unwrap();
            assert_eq!(quiet_entries(dir.path()), Ok(2 + usize::from(is_whole)), "byte {at}");
        }
    }
}

#[tokio::test]
async fn a_blank_log_in_the_place_of_another_falls_short_until_it_has_recorded_that() {
    let [first, second, store] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let open = |dir: &Path| DiskLog::open(dir).unwrap().marked_also_in(store.path()).unwrap();
    let write = || vec![LogWrite { state: Some(vec![0]), ..append(QUIET, 1, 1..2) }];
    open(first.path()).set_cluster(1).unwrap();
    assert!(!open(first.path()).fell_short());
    open(first.path()).write(write()).await.unwrap();
    assert!(!open(first.path()).fell_short());

    // Each opening is a boot that was killed early.
    assert!(open(second.path()).fell_short());
    open(second.path()).set_cluster(1).unwrap();
    assert!(open(second.path()).fell_short());
    open(second.path()).write(write()).await.unwrap();
    assert!(!open(second.path()).fell_short());
}

#[tokio::test]
async fn a_new_file_may_be_torn_too() {
    let dir = tempfile::tempdir().unwrap();
    write_singly(dir.path(), 1..4).await;
    // Empty, without its header, and still holding what it did before it was recycled.
    for bytes in [Vec::new(), vec![0; 4096], newest(dir.path(), "raftlog").1] {
        std::fs::write(dir.path().join("0000000000000002.raftlog"), bytes).unwrap();
        assert_eq!(quiet_entries(dir.path()), Ok(3));
    }
}

#[tokio::test]
async fn a_row_that_looks_like_a_batch_proves_nothing() {
    let [other, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    write_singly(other.path(), 1..3).await;
    write_singly(dir.path(), 1..3).await;
    let start = newest(dir.path(), "raftlog").1.len();
    let forged = holding(QUIET, 3, newest(other.path(), "raftlog").1);
    let mark = std::fs::read(dir.path().join(MARK)).unwrap();
    DiskLog::open(dir.path()).unwrap().write(vec![forged]).await.unwrap();
    std::fs::write(dir.path().join(MARK), mark).unwrap();
    let (path, mut torn) = newest(dir.path(), "raftlog");
    torn[start..start + 16].fill(0);
    std::fs::write(path, torn).unwrap();
    assert_eq!(quiet_entries(dir.path()), Ok(2));
}

#[tokio::test]
async fn entries_that_were_moved_are_checked_and_a_move_that_was_cut_short_is_dropped() {
    let dir = tempfile::tempdir().unwrap();
    write_singly(dir.path(), 1..4).await;
    let empty = newest(dir.path(), "rewrite").1.len();
    churn(&DiskLog::open(dir.path()).unwrap()).await;
    let (path, whole) = newest(dir.path(), "rewrite");
    assert!(whole.len() > empty + 300, "the entries have been moved");

    // Moves are not synced one by one, so a power cut can keep a later one alone.
    std::fs::write(&path, [&whole, &[0; 4096][..], &whole[empty..]].concat()).unwrap();
    assert_eq!(quiet_entries(dir.path()), Ok(3));

    for at in [0, empty + 9, empty + 50, whole.len() - 5] {
        let mut damaged = whole.clone();
        damaged[at] ^= 4;
        std::fs::write(&path, damaged).unwrap();
        assert!(matches!(quiet_entries(dir.path()), Err(Error::Corrupt(_))), "byte {at}");
        _ = std::fs::remove_file(dir.path().join("CORRUPT"));
    }
}

#[tokio::test]
async fn damage_at_the_end_of_an_older_file_and_a_missing_file_are_corruption() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    for index in 1..4 {
        log.write(vec![holding(QUIET, index, vec![7; 32 << 20])]).await.unwrap();
    }
    drop(log);
    let middle = files(dir.path(), "raftlog").remove(1);
    let mut damaged = std::fs::read(&middle).unwrap();
    damaged[1000] ^= 4;
    std::fs::write(&middle, &damaged).unwrap();
    assert!(matches!(quiet_entries(dir.path()), Err(Error::Corrupt(_))));
    assert!(std::fs::read(&middle).unwrap() == damaged, "the file has changed");

    _ = std::fs::remove_file(dir.path().join("CORRUPT"));
    std::fs::remove_file(middle).unwrap();
    assert!(matches!(DiskLog::open(dir.path()), Err(Error::Corrupt(_))));

    // In the directory of an earlier version, only a read can tell.
    std::fs::remove_file(dir.path().join("synced")).unwrap();
    assert!(matches!(quiet_entries(dir.path()), Err(Error::Corrupt(_))));
    assert!(matches!(DiskLog::open(dir.path()), Err(Error::Corrupt(_))), "it is remembered");
}

#[tokio::test]
async fn a_log_is_salvaged_up_to_its_damage_in_whichever_file() {
    for damaged in 1..4 {
        let dir = tempfile::tempdir().unwrap();
        let log = DiskLog::open(dir.path()).unwrap();
        for (index, bytes) in [(1, 100), (2, 32 << 20), (3, 100), (4, 100)] {
            let write = holding(QUIET, index, vec![index as u8; bytes]);
            log.write(vec![LogWrite { state: None, ..write }]).await.unwrap();
        }
        log.reclaim().unwrap();
        drop(log);
        let path = files(dir.path(), "raftlog").remove(usize::from(damaged > 2));
        let mut bytes = std::fs::read(&path).unwrap();
        let at = bytes.windows(100).position(|it| it == [damaged; 100]).unwrap();
        bytes[at + 50] ^= 4;
        std::fs::write(&path, bytes).unwrap();
        assert!(matches!(DiskLog::open_with(dir.path(), true), Err(Error::Corrupt(_))));

        assert_eq!(DiskLog::salvage(dir.path()), Ok(true));
        assert!(quiet_entries(dir.path()).is_err(), "the loss has yet to be recorded");
        let log = DiskLog::open_with(dir.path(), true).unwrap();
        assert!(log.fell_short());
        assert_eq!(log.last_index(QUIET).unwrap_or(0), u64::from(damaged) - 1);
        log.write(vec![holding(QUIET, damaged.into(), vec![9])]).await.unwrap();
        drop(log);
        assert_eq!(quiet_entries(dir.path()), Ok(damaged.into()));
    }
}

#[tokio::test]
async fn only_the_files_that_are_in_use_are_missed() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(dir.path()).unwrap();
    log.write(vec![append(QUIET, 1, 1..4)]).await.unwrap();
    churn(&log).await;
    // As in a crash: files that were purged keep their names until they are used again.
    std::mem::forget(log);
    std::fs::remove_file(dir.path().join("LOCK")).unwrap();
    let (logs, aside) = (files(dir.path(), "raftlog"), dir.path().join("aside"));
    for missing in logs.iter().rev().take(2).chain(&files(dir.path(), "rewrite")) {
        std::fs::rename(missing, &aside).unwrap();
        assert!(matches!(DiskLog::open(dir.path()), Err(Error::Corrupt(_))), "{missing:?}");
        std::fs::rename(&aside, missing).unwrap();
    }
    std::fs::remove_file(&logs[1]).unwrap();
    assert_eq!(quiet_entries(dir.path()), Ok(3));
}

/// Runs the quiet group alone, and returns the index of an entry that it commits.
async fn commit_one(store: &MemoryStore, log: &Arc<DiskLog>) -> u64 {
    let (network, address) = (Network::new(1), "a:1".into());
    let (host, store) = (network.start(&address), Arc::new(store.clone()));
    let replicas = Replicas::start(host, store, log.clone(), Options::default());
    let group = replicas.open(QUIET, &[address], Fragile);
    group.steer(Goal::default());
    sleep(5 * SECOND).await;
    assert_eq!(network.failures(), []);
    let index = group.propose(&false).await.unwrap();
    network.shut_down();
    index
}

#[test]
fn entries_that_come_back_after_they_were_discarded_leave_no_hole() {
    let (dir, store) = (tempfile::tempdir().unwrap(), MemoryStore::new());
    simulate(async {
        let log = Arc::new(DiskLog::open(dir.path()).unwrap());
        commit_one(&store, &log).await;
        churn(&log).await;
        let index = commit_one(&store, &log).await;
        let mut state = LogState::read(&*log, QUIET).unwrap();
        state.base = EntryId { term: state.term, index };
        let (state, discard_through) = (Some(format::encode(&state)), Some(index));
        let discard = LogWrite { discard_through, state, ..append(QUIET, 0, 0..0) };
        log.write(vec![discard]).await.unwrap();
        churn(&log).await;
    });
    simulate(async {
        let log = Arc::new(DiskLog::open(dir.path()).unwrap());
        let base = LogState::read(&*log, QUIET).unwrap().base.index;
        assert!(log.last_index(QUIET).is_some_and(|last| last < base), "some have come back");
        assert!(commit_one(&store, &log).await > base);
    });
}
