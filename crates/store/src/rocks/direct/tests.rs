//! Direct reads against RocksDB's own, over every kind of file that we have it write.
//!
//! They count how many reads were direct, so a RocksDB that writes another format fails them.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::super::buffer::Buffer;
use super::super::disk::Filters;
use super::super::pace::Hurry;
use super::*;
use crate::{Batch, KeyRange, Reader, RocksStore, Store};

const BUCKETS: u32 = 400;

fn key(bucket: u32, row: u32) -> Vec<u8> {
    [1, bucket, row].map(u32::to_be_bytes).concat()
}

/// Half of the buckets have one row, and a few have too many.
fn rows(bucket: u32) -> u32 {
    if bucket.is_multiple_of(100) { 3000 } else { 1 + bucket % 2 * (bucket % 70) }
}

fn some_batch(rng: &mut SmallRng) -> Batch {
    let mut batch = Batch::new();
    let (bucket, share) = (rng.random_range(0..BUCKETS), rng.random_range(0.02..0.7));
    batch.delete_range(KeyRange::new(key(bucket, 3), key(bucket + 4, 1)));
    for key in (0..BUCKETS).flat_map(|it| (0..rows(it)).map(move |row| key(it, row))) {
        match rng.random_bool(share).then(|| rng.random_range(0..200)) {
            Some(length @ ..150) => batch.put(key, vec![rng.random(); length]),
            Some(_) => batch.delete(key),
            None => {}
        }
    }
    batch
}

fn charted(atlas: &Atlas, disk: &Disk) -> Arc<Files> {
    loop {
        let files = atlas.list(disk).unwrap();
        files.each().for_each(|file| file.wanted.store(1000, Relaxed));
        while atlas.draw_next(1 << 20, &mut Hurry::default().pace()) {}
        // Only a compaction that has just deleted a file may keep it from being charted.
        let failed = files.each().find(|file| !matches!(file.chart.get(), Some(Some(_)))).cloned();
        match failed {
            Some(file) => assert!(!file.path.exists() || file.chart.get().is_none()),
            None => return files,
        }
    }
}

fn scanned(cursor: &mut dyn Cursor, range: &[Vec<u8>; 2], order: Order) -> Vec<[Vec<u8>; 2]> {
    let mut seen = Vec::new();
    let mut visit = |key: &[u8], value: &[u8]| {
        seen.push([key.to_vec(), value.to_vec()]);
        ControlFlow::Continue(())
    };
    cursor.scan(&range[0], &range[1], order, &mut visit).unwrap();
    seen
}

/// Returns how many scans and how many single keys were read directly.
fn compare(files: &Files, disk: &Disk, rng: &mut SmallRng) -> (u32, u32) {
    let (mut scans, mut keys) = (0, 0);
    for bucket in 0..BUCKETS + 10 {
        let row = rng.random_range(0..rows(bucket));
        let (mut ours, mut theirs) = (None, None);
        if files.peek(&key(bucket, row), &mut |it| ours = Some(it.to_vec())).is_some() {
            disk.peek(&key(bucket, row), &mut |it| theirs = Some(it.to_vec())).unwrap();
            assert_eq!(ours, theirs, "bucket {bucket}");
            keys += 1;
        }
        let Some(mut cursor) = files.cursor(&key(bucket, 0)) else { continue };
        for range in [[0, 9999], [row, row + 9]].map(|rows| rows.map(|row| key(bucket, row))) {
            for order in [Order::Forward, Order::Reverse] {
                let theirs = scanned(&mut disk.cursor(&range[0], &range[1]), &range, order);
                assert!(scanned(&mut cursor, &range, order) == theirs, "bucket {bucket}");
            }
        }
        scans += 1;
    }
    (scans, keys)
}

#[test]
fn most_buckets_are_read_directly_and_just_as_rocksdb_reads_them() {
    for (seed, filters) in (0..).zip([Filters::Exact, Filters::Lean, Filters::Paged]) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(seed));
        let disk = Disk::open(dir.path(), 8 << 20, &Hurry::default()).unwrap();
        disk.set_filters(filters).unwrap();
        disk.compress_every_level();
        // Snapshots make a file keep several versions of a key.
        let (atlas, mut snapshots) = (Atlas::default(), BTreeMap::new());
        for round in 0..14 {
            let (batch, mut buffer) = (some_batch(rng), Buffer::default());
            buffer.absorb(&batch);
            if rng.random() {
                disk.ingest(&buffer, &mut Hurry::default().pace()).unwrap();
            } else {
                disk.write(buffer.ranges(), buffer.keys(), 0).unwrap();
                assert!(atlas.list(&disk).is_none(), "the files lack what the memtable has");
                disk.flush().unwrap();
            }
            snapshots.insert(round % 2, disk.snapshot());
            if round % 6 == 3 {
                disk.compact(&KeyRange::new(key(0, 0), key(BUCKETS, 0)));
            }
            let (scans, keys) = compare(&charted(&atlas, &disk), &disk, rng);
            assert!(scans > BUCKETS * 3 / 4 && keys > BUCKETS / 10, "{scans} and {keys}");
        }
    }
}

#[test]
fn a_page_that_is_damaged_is_left_to_rocksdb() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(1));
    let store = RocksStore::open(dir.path(), 64 << 20).unwrap();
    store.write(&some_batch(rng)).unwrap();
    store.flush().unwrap();
    let files = charted(&Atlas::default(), &store.shared.disk);
    let direct = || (0..BUCKETS).filter(|it| files.cursor(&key(*it, 0)).is_some()).count();
    let (before, file) = (direct(), files.each().next().unwrap());
    let damaged = std::fs::File::options().write(true).open(&file.path).unwrap();
    for offset in (0..file.bytes as u64 / 2).step_by(3000) {
        damaged.write_all_at(b"damage", offset).unwrap();
    }
    assert!(direct() < before * 3 / 4);
    assert!(Chart::draw(&file.path, file.bytes, &mut Hurry::default().pace()).is_none());
}

#[test]
fn a_store_reads_directly_except_while_a_bulk_write_is_in_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path(), 1 << 20).unwrap();
    for (round, ballast) in (0u8..).zip([0, 1 << 20, 0, 0, 1 << 20, 1 << 20]) {
        let mut batch = Batch::new();
        batch.put(key(1, 0), [round]);
        (0..ballast >> 10).for_each(|row| batch.put(key(2, row), [0; 1 << 10]));
        store.write(&batch).unwrap();
        assert_eq!(store.get(&key(1, 0)).unwrap().unwrap()[..], [round]);
        store.flush().unwrap();
        let files = charted(&store.shared.atlas, &store.shared.disk);
        store.shared.renew_access();
        assert!(files.peek(&key(1, 0), &mut |_| ()).is_some());
        assert_eq!(store.get(&key(1, 0)).unwrap().unwrap()[..], [round]);
    }
}

#[test]
fn large_batches_that_move_entries_stay_in_the_buffer() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path(), 8 << 20).unwrap();
    for round in 0..40 {
        let mut batch = Batch::new();
        for entry in 0..1000 {
            batch.set(&key(entry, round + 1), Some(&[0; 20]), true);
            batch.delete(key(entry, round));
        }
        store.write(&batch).unwrap();
    }
    assert!(store.shared.disk.version_in_files().is_some(), "a memtable has them");
    assert_eq!(store.get(&key(7, 40)).unwrap().unwrap()[..], [0; 20]);
}

#[test]
fn charts_are_shed_to_fit_and_the_next_list_still_has_every_file() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(2));
    let (disk, atlas) =
        (Disk::open(dir.path(), 8 << 20, &Hurry::default()).unwrap(), Atlas::default());
    disk.set_file_bytes(64 << 10).unwrap();
    for _ in 0..4 {
        let batch = some_batch(rng);
        disk.write(std::iter::empty(), batch.entries(), 0).unwrap();
        disk.flush().unwrap();
    }
    disk.compact(&KeyRange::new(key(0, 0), key(BUCKETS, 0)));
    let (files, most) = (charted(&atlas, &disk).each().count(), atlas.bytes() / 2);
    atlas.shed(most);
    assert!((for_last_run(most)..=most).contains(&atlas.bytes()));

    let listed = atlas.list(&disk).unwrap();
    assert_eq!(listed.each().count(), files);
    let (scans, _) = compare(&listed, &disk, rng);
    assert!(scans > 0 && scans < BUCKETS * 3 / 4, "{scans}");
    assert!(!atlas.draw_next(most, &mut Hurry::default().pace()), "nothing is drawn in vain");
}
