//! A small store that is damaged does not open, wherever in its files the damage is.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tributary_store::{Batch, Error, KeyRange, RocksStore, Store};

const MEMORY: usize = 64 << 20;

/// In space 0, whose deleted ranges are left for the next compaction.
fn key(number: u32) -> Vec<u8> {
    [[0; 4], number.to_be_bytes()].concat()
}

fn damage_largest_file(dir: &Path) {
    let files = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|path| path.extension().is_some_and(|it| it == "sst"));
    let path = tables.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// No read would meet it there. A compaction would, at a time when the node may be needed.
#[test]
fn damage_under_a_deleted_range_is_found_at_opening() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path(), MEMORY).unwrap();
    let (mut rows, mut deletion) = (Batch::new(), Batch::new());
    (0..2000).for_each(|number| rows.put(key(number), number.to_le_bytes().repeat(25)));
    deletion.delete_range(KeyRange { start: key(10).into(), end: key(1990).into() });
    for batch in [rows, deletion] {
        store.write(&batch).and_then(|()| store.flush()).unwrap();
    }
    drop(store);
    damage_largest_file(dir.path());
    assert!(matches!(RocksStore::open(dir.path(), MEMORY), Err(Error::Corrupt(_))));
}

#[test]
fn a_store_that_has_lost_its_list_of_files_is_corrupt_and_keeps_them() {
    let harms: [fn(&Path, &str); 4] = [
        |dir, manifest| fs::remove_file(dir.join(manifest)).unwrap(),
        |dir, _| fs::write(dir.join("CURRENT"), "MANIFEST-900005\n").unwrap(),
        |dir, _| fs::write(dir.join("CURRENT"), [0xff; 16]).unwrap(),
        |dir, _| fs::remove_file(dir.join("CURRENT")).unwrap(),
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let dir = tempfile::tempdir().unwrap();
        let (store, mut batch) = (RocksStore::open(dir.path(), 1 << 20).unwrap(), Batch::new());
        batch.put(key(1), "row");
        store.write(&batch).and_then(|()| store.flush()).unwrap();
        drop(store);
        harm(dir.path(), fs::read_to_string(dir.path().join("CURRENT")).unwrap().trim());
        let opened = RocksStore::open(dir.path(), 1 << 20).map(drop);
        assert!(matches!(opened, Err(Error::Corrupt(_))), "harm {number}: {opened:?}");
        let mut files = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
        assert!(files.any(|path| path.extension() == Some("sst".as_ref())));
    }
}

/// Opening reads only the first 256 MB.
#[test]
fn a_large_store_is_verified_only_once_it_has_all_been_read() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path(), MEMORY).unwrap();
    assert!(store.is_verified());
    for number in 0..280 {
        let mut batch = Batch::new();
        batch.put(key(number), vec![0; 1 << 20]);
        store.write(&batch).unwrap();
    }
    store.flush().unwrap();
    drop(store);
    let store = RocksStore::open(dir.path(), MEMORY).unwrap();
    store.verify(Duration::ZERO).unwrap();
    assert!(!store.is_verified());
    store.verify(Duration::from_secs(3600)).unwrap();
    assert!(store.is_verified());
}
