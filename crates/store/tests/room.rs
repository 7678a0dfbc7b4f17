//! What is deleted in bulk leaves the disk, although nothing else is written.

use std::time::{Duration, Instant};

use rand::prelude::*;
use tributary_store::{Batch, KeyRange, Reader, RocksStore, Store};

fn key(space: u32, number: u32) -> Vec<u8> {
    [space.to_be_bytes(), number.to_be_bytes()].concat()
}

#[test]
fn a_deleted_range_gives_its_room_back_and_keeps_what_was_written_since() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path(), 64 << 20).unwrap();
    let (mut batch, mut rng) = (Batch::new(), StdRng::seed_from_u64(1));
    for number in 0..8000 {
        batch.put(key(1, number), (0..1000).map(|_| rng.random()).collect::<Vec<u8>>());
    }
    batch.put(key(2, 0), "other");
    store.write(&batch).unwrap();
    store.flush().unwrap();
    let table = KeyRange::prefix(&1_u32.to_be_bytes());
    let room = || store.approximate_bytes(std::slice::from_ref(&table));
    assert!(room() > 7 << 20);

    batch.clear();
    batch.delete_range(table.clone());
    batch.put(key(1, 5), "since");
    store.write(&batch).unwrap();
    let started = Instant::now();
    while room() > 1 << 20 {
        assert!(started.elapsed() < Duration::from_secs(60), "{} bytes are left", room());
        std::thread::sleep(Duration::from_millis(50));
    }
    let found = [key(1, 4), key(1, 5), key(2, 0)].map(|key| store.get(&key).unwrap());
    assert_eq!(found, [None, Some("since".into()), Some("other".into())]);
}
