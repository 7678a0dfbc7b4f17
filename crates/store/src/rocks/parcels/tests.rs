//! Parcels between real stores, with files so small that a few thousand keys make many.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use tempfile::TempDir;

use super::*;
use crate::parcel::divide;
use crate::{Batch, BucketCache, KeyRange, MemoryStore, Order, Reader, RocksStore, Store};

const ROWS: u32 = 20_000;

fn key(space: u32, number: u32) -> Vec<u8> {
    [space.to_be_bytes(), number.to_be_bytes(), *b"rest"].concat()
}

fn space(space: u32) -> KeyRange {
    KeyRange::prefix(&space.to_be_bytes())
}

fn open(dir: &TempDir) -> RocksStore {
    RocksStore::open(dir.path(), 8 << 20).unwrap()
}

fn write(store: &dyn Store, fill: impl FnOnce(&mut Batch)) {
    let mut batch = Batch::new();
    fill(&mut batch);
    store.write(&batch).unwrap();
}

fn contents(store: &dyn Reader, range: &KeyRange) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut all = Vec::new();
    let mut push = |key: &[u8], value: &[u8]| {
        all.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    store.scan(&range.start, &range.end, Order::Forward, &mut push).unwrap();
    all
}

/// With keys in files and in the buffer, deleted ones, and long ones that the disk has out of order.
fn sender(dir: &TempDir) -> RocksStore {
    let store = open(dir);
    let long = |number: u32| [key(1, 7), vec![9; 5000], number.to_string().into()].concat();
    write(&store, |batch| (0..ROWS).for_each(|it| batch.put(key(1 + it % 3, it), [it as u8; 90])));
    store.flush().unwrap();
    write(&store, |batch| (0..20).for_each(|it| batch.put(long(it), [it as u8])));
    write(&store, |batch| (0..50).for_each(|it| batch.delete(key(3, it))));
    store
}

fn send(from: &dyn Store, to: &dyn Store) -> Box<dyn Packer> {
    let (snapshot, first) = (from.snapshot(), to.pack().unwrap());
    let runs = divide(from, vec![space(1), space(3)], 3, 1000);
    assert_eq!(runs.len(), 3);
    std::thread::scope(|scope| {
        for (mut ranges, mut packer) in runs.into_iter().map(|it| (it, first.fork())) {
            let snapshot = &snapshot;
            scope.spawn(move || {
                while !ranges.is_empty() {
                    packer.append(&snapshot.export(&mut ranges, 12_000).unwrap()).unwrap();
                }
                packer.close().unwrap();
            });
        }
    });
    first
}

#[test]
fn ranges_are_divided_evenly_with_no_gap_and_only_between_buckets() {
    let store = MemoryStore::new();
    write(&store, |batch| (0..3000).for_each(|it| batch.put(key(1 + it % 3, it / 6), [0; 88])));
    let one_bucket = KeyRange::prefix(&key(2, 7)[..8]);
    let ranges = vec![space(0), space(1), one_bucket, KeyRange::new(key(3, 0), key(3, 499))];
    let keys_of = |run: &VecDeque<_>| run.iter().flat_map(|it| contents(&store, it)).collect();
    for (most, least_bytes, count) in [(7, 100, 7), (7, 40_000, 2), (7, 1 << 20, 1), (1, 1, 1)] {
        let runs = divide(&store, ranges.clone(), most, least_bytes);
        let keys: Vec<Vec<_>> = runs.iter().map(keys_of).collect();
        assert_eq!((runs.len(), keys.concat()), (count, keys_of(&ranges.clone().into())));
        assert!(keys.iter().all(|it| it.len().abs_diff(1000 / count) <= count), "{runs:?}");
        assert!(runs[1..].iter().all(|run| run[0].start.len() == 8));
    }
}

#[test]
fn a_parcel_shows_only_once_installed_and_then_over_all_that_was_buffered_or_cached() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (from, to) = (sender(&dirs[0]), BucketCache::new(Arc::new(open(&dirs[1])), 1 << 20));
    write(&to, |batch| (1..=3).for_each(|space| batch.put(key(space, 1), "old")));
    let parcel = send(&from, &to).seal().unwrap();
    let files = names_in(&dirs[1].path().join(sealed(parcel))).unwrap();
    assert!(files.len() as u64 > CROWDED_FILES);

    let (before, ranges) = (to.snapshot(), [space(1), space(3)]);
    write(&to, |batch| ranges.iter().for_each(|range| batch.delete_range(range.clone())));
    assert_eq!(to.for_lookups().get(&key(1, 3)).unwrap(), None);
    to.install(parcel, &ranges).unwrap();
    assert_eq!(to.for_lookups().get(&key(1, 3)).unwrap().unwrap()[..], [3; 90]);
    assert!(ranges.iter().all(|range| contents(&to, range) == contents(&from, range)));
    assert_eq!(contents(&to, &space(2)), [(key(2, 1), b"old".to_vec())]);
    assert_eq!(contents(&*before, &space(1)), [(key(1, 1), b"old".to_vec())]);
}

#[test]
fn a_restart_keeps_a_sealed_parcel_to_be_installed_again_and_nothing_of_another() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (from, to) = (sender(&dirs[0]), open(&dirs[1]));
    let parcel = send(&from, &to).seal().unwrap();
    std::mem::forget(send(&from, &to));
    to.install(parcel, &[]).unwrap();
    drop(to);

    let to = open(&dirs[1]);
    assert_eq!(to.parcels().unwrap(), [parcel]);
    to.install(parcel, &[]).and_then(|()| to.discard(parcel)).unwrap();
    assert!(
        fs::read_dir(dirs[1].path()).unwrap().all(|it| it.unwrap().file_type().unwrap().is_file())
    );
    drop(to);
    assert!(contents(&open(&dirs[1]), &space(1)) == contents(&from, &space(1)));
}

#[test]
fn none_of_a_damaged_parcel_is_installed() {
    let flip = |file: &Path| {
        let mut bytes = fs::read(file).unwrap();
        bytes[100] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    let harms: [fn(&Path); 3] = [
        flip,
        |file| fs::remove_file(file).unwrap(),
        |file| fs::remove_dir_all(file.parent().unwrap()).unwrap(),
    ];
    let source = tempfile::tempdir().unwrap();
    let from = sender(&source);
    for harm in harms {
        let dir = tempfile::tempdir().unwrap();
        let to = open(&dir);
        let parcel = send(&from, &to).seal().unwrap();
        let files = dir.path().join(sealed(parcel));
        harm(&files.join(names_in(&files).unwrap().pop().unwrap()));
        assert!(matches!(to.install(parcel, &[]), Err(Error::Corrupt(_))));
        assert_eq!(contents(&to, &space(1)), []);
    }
}

#[test]
fn a_parcel_that_would_fill_the_disk_fails_alone() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    let mut packer = FilePacker::new(dir.path(), Hurry::default()).unwrap();
    packer.append(&Pairs::from_iter([(key(1, 1), "row")])).unwrap();
    packer.parcel.bytes.store(1 << 62, Relaxed);
    assert!(matches!(packer.append(&Pairs::from_iter([(key(1, 2), "row")])), Err(Error::Io(_))));
    let files = packer.parcel.dir.clone();
    drop(packer);
    assert!(!files.exists());
    write(&store, |batch| batch.put(key(1, 3), "row"));
    store.flush().unwrap();
}
