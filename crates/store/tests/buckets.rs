//! Buckets of every size read like a sorted map, from the cache, the write buffer and many files.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tributary_store::{Batch, BucketCache, KeyRange, Order, Reader, RocksStore, Store};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const BUCKETS: u32 = 300;

fn key(bucket: u32, row: u16) -> Vec<u8> {
    // Some are too long for their length to fit in a byte.
    let padding = vec![7; if row % 50 == 3 { 300 } else { 0 }];
    [&[0, 0, 0, 1][..], &bucket.to_be_bytes(), &row.to_be_bytes(), &padding].concat()
}

/// The first few buckets are the busiest, and far too large to cache whole. The last have one row.
fn some_place(rng: &mut SmallRng) -> (u32, u16) {
    let among = *[3, 30, BUCKETS].choose(rng).unwrap();
    let bucket = rng.random_range(0..among);
    (bucket, rng.random_range(0..=2000 / (1 + bucket * bucket / 8)) as u16)
}

fn some_batch(rng: &mut SmallRng, model: &mut Model) -> Batch {
    // Only batches with few deletions begin a bulk write.
    let (mut batch, one_deletion_in) = (Batch::new(), *[3, 3, 40].choose(rng).unwrap());
    for _ in 0..*[1, 5, 40, 900].choose(rng).unwrap() {
        let (bucket, row) = some_place(rng);
        let written = key(bucket, row);
        if rng.random_ratio(1, 1500) {
            let range = KeyRange::new(written, key(bucket + rng.random_range(0..3), row + 20));
            model.retain(|key, _| !range.contains(key));
            batch.delete_range(range);
        } else if rng.random_ratio(1, one_deletion_in) {
            model.remove(&written);
            batch.delete(written);
        } else {
            let usual = *[0, 4, 4, 4, 30, 200].choose(rng).unwrap();
            let value = vec![rng.random(); if rng.random_ratio(1, 800) { 70_000 } else { usual }];
            model.insert(written.clone(), value.clone());
            batch.put(written, value);
        }
    }
    batch
}

fn check_some_read(rng: &mut SmallRng, reader: &dyn Reader, model: &Model) {
    let (bucket, row) = some_place(rng);
    if rng.random_ratio(1, 3) {
        let found = reader.get(&key(bucket, row)).unwrap();
        return assert!(found.as_deref() == model.get(&key(bucket, row)).map(Vec::as_slice));
    }
    let start = key(bucket, *[0, row].choose(rng).unwrap());
    let end = key(bucket, *[row + 1, row + 30, 3000].choose(rng).unwrap());
    let order = *[Order::Forward, Order::Reverse].choose(rng).unwrap();
    let mut expected: Vec<_> = model.range(start.clone()..end.clone()).collect();
    if order == Order::Reverse {
        expected.reverse();
    }
    let (limit, mut seen) = (*[1, 50, 5000].choose(rng).unwrap(), 0);
    let scan = reader.scan(&start, &end, order, &mut |key, value| {
        assert!(key == expected[seen].0 && value == expected[seen].1, "{bucket} {order:?}");
        seen += 1;
        if seen < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert_eq!(scan.map(|()| seen), Ok(expected.len().min(limit)), "{bucket} {order:?}");
}

#[test]
fn lookups_agree_with_a_map_through_writes_saves_and_evictions() {
    for (seed, cache_bytes) in [0, 60 << 10, 4 << 20, 0, 60 << 10, 4 << 20].into_iter().enumerate()
    {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(seed as u64));
        // With less memory, the largest batches are bulk writes.
        let disk = RocksStore::open(dir.path(), [1 << 20, 64 << 20][seed % 2]).unwrap();
        let (store, mut model) = (BucketCache::new(Arc::new(disk), cache_bytes), Model::new());
        let mut earlier = (store.snapshot(), model.clone());
        for round in 0..150 {
            store.write(&some_batch(rng, &mut model)).unwrap();
            if rng.random_ratio(1, 10) {
                store.flush().unwrap();
            }
            (0..60).for_each(|_| check_some_read(rng, store.for_lookups(), &model));
            (0..5).for_each(|_| check_some_read(rng, &store, &model));
            (0..5).for_each(|_| check_some_read(rng, &*earlier.0, &earlier.1));
            if round % 20 == 0 {
                earlier = (store.snapshot(), model.clone());
            }
        }
    }
}
