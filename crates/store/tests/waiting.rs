//! Reads that must not wait for the disk, on a real one.

#![cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]

use std::fs::File;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Advice, fadvise};
use tributary_store::{Batch, BucketCache, MemoryStore, Order, Reader, RocksStore, Store};
use tributary_store::{disk_reads, read_each, without_waiting};

const BUCKETS: u32 = 200;
/// A bucket spans several blocks, so a scan can be refused halfway.
const ROWS: u8 = 40;

fn key(bucket: u32, row: u8) -> Vec<u8> {
    [&[0, 0, 0, 1], &bucket.to_be_bytes()[..], &[row]].concat()
}

fn rows(reader: &dyn Reader, bucket: u32) -> Option<u8> {
    let (mut rows, start, end) = (0, key(bucket, 0), key(bucket, ROWS));
    let mut count = |_: &[u8], _: &[u8]| {
        rows += 1;
        ControlFlow::Continue(())
    };
    reader.scan(&start, &end, Order::Forward, &mut count).ok().map(|()| rows)
}

fn drop_from_page_cache(dir: &Path) {
    for entry in dir.read_dir().unwrap() {
        _ = File::open(entry.unwrap().path()).map(|it| fadvise(it, 0, None, Advice::DontNeed));
    }
}

#[test]
fn a_read_that_needs_the_disk_is_refused_and_leaves_nothing_wrong_behind() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store =
        BucketCache::new(Arc::new(RocksStore::open(dir.path(), 64 << 20).unwrap()), 8 << 20);
    for bucket in 0..BUCKETS {
        let mut batch = Batch::default();
        (0..ROWS).for_each(|row| batch.put(key(bucket, row), vec![row; 300]));
        store.write(&batch).unwrap();
    }
    store.flush().unwrap();
    let mut refusals = 0;
    for bucket in 0..BUCKETS {
        drop_from_page_cache(dir.path());
        let hasty = without_waiting(|| rows(store.for_lookups(), bucket));
        assert!(hasty.is_none_or(|rows| rows == Some(ROWS)));
        refusals += u32::from(hasty.is_none());
        assert_eq!(rows(store.for_lookups(), bucket), Some(ROWS));
        assert_eq!(without_waiting(|| rows(store.for_lookups(), bucket)), Some(Some(ROWS)));
    }
    let is_in_memory = rustix::fs::statfs(dir.path()).unwrap().f_type == libc::TMPFS_MAGIC;
    assert!(refusals > 0 || is_in_memory, "RocksDB does not read its files by our `pread`");
    drop(store);
    RocksStore::open(dir.path(), 64 << 20).expect("a refusal is not taken for corruption");
}

#[test]
fn a_refusal_fails_a_batch_but_the_rest_of_it_is_still_asked_for() {
    let store = MemoryStore::new();
    store.set_cold(2);
    let (before, mut found) = (disk_reads(), 0);
    let mut read = |row| store.get(&key(0, row)).map(|_| found += 1);
    assert_eq!(without_waiting(|| read_each(0..9, &mut read)), None);
    assert_eq!(read_each(0..9, &mut read), Ok(()));
    assert_eq!((found, disk_reads() - before), (5 + 9, 9));
}
