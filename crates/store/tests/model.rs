//! Both stores, their snapshots and unwritten batches all read like a plain sorted map.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use proptest::collection::vec;
use proptest::prelude::*;
use tributary_store::{
    Batch, BucketCache, Error, KeyRange, MemoryStore, Order, Reader, RocksStore, Store,
};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Debug)]
enum Write {
    Put(Vec<u8>, u8),
    Delete(Vec<u8>),
    DeleteRange(Vec<u8>, Vec<u8>),
}

/// Keys crowd around the prefix's length: some are shorter, some exact, most longer.
fn key() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop::sample::select(vec![0, 1, 0xff]);
    vec(byte, 0..5).prop_map(|tail| [&[0, 0, 0, 1, 0, 0], &tail[..]].concat())
}

/// One in eight is long enough for a disk to abridge it.
fn any_key() -> impl Strategy<Value = Vec<u8>> {
    let long = (key(), key()).prop_map(|(first, last)| [first, vec![7; 4090], last].concat());
    prop_oneof![7 => key(), 1 => long]
}

fn write() -> impl Strategy<Value = Write> {
    prop_oneof![
        12 => (any_key(), any::<u8>()).prop_map(|(key, value)| Write::Put(key, value)),
        4 => any_key().prop_map(Write::Delete),
        1 => (key(), key()).prop_map(|(start, end)| Write::DeleteRange(start, end)),
    ]
}

fn stage(writes: &[Write], model: &mut Model) -> Batch {
    let mut batch = Batch::new();
    for write in writes.iter().cloned() {
        match write {
            Write::Put(key, value) => {
                // Some are large, so that a cached bucket is cut short.
                let value = vec![value; if value < 128 { 1 } else { usize::from(value) * 40 }];
                let is_new = model.insert(key.clone(), value.clone()).is_none();
                // A writer need not say that a key is new.
                let is_new = is_new && value[0] % 4 != 0;
                batch.set(&key, Some(&value), is_new);
            }
            Write::Delete(key) => {
                model.remove(&key);
                batch.delete(key);
            }
            Write::DeleteRange(start, end) => {
                model.retain(|key, _| *key < start || *key >= end);
                batch.delete_range(KeyRange::new(start, end));
            }
        }
    }
    batch
}

fn assert_reads_as(reader: &dyn Reader, model: &Model, probes: &[(Vec<u8>, Vec<u8>, usize)]) {
    let keys = Vec::from_iter(probes.iter().flat_map(|(one, other, _)| [&one[..], &other[..]]));
    let values = reader.multi_get(&keys).unwrap();
    let expected = keys.iter().map(|key| model.get(*key).map(Vec::as_slice));
    assert!(values.iter().map(Option::as_deref).eq(expected));
    let mut cursor = reader.cursor();
    for (start, other, limit) in probes {
        assert_eq!(reader.get(start).unwrap().as_deref(), model.get(start).map(Vec::as_slice));
        let ends = [other.clone(), tributary_store::successor(start), [start, &[1][..]].concat()];
        for (end, order) in
            ends.iter().flat_map(|end| [(end, Order::Forward), (end, Order::Reverse)])
        {
            let mut expected: Vec<_> =
                model.clone().into_iter().filter(|(key, _)| start <= key && key < end).collect();
            if order == Order::Reverse {
                expected.reverse();
            }
            expected.truncate(*limit);
            let mut seen = Vec::new();
            let scan = cursor.scan(start, end, order, &mut |key, value| {
                seen.push((key.to_vec(), value.to_vec()));
                if seen.len() < *limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            assert_eq!(scan.map(|()| seen), Ok(expected), "{start:?}..{end:?} {order:?}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn stores_agree_with_a_map(
        rounds in vec((vec(write(), 0..30), vec(write(), 0..10), any::<bool>()), 1..8),
        probes in vec((any_key(), any_key(), 1..20usize), 30),
    ) {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        // The small one's buffer keeps filling, and some batches count as bulk writes.
        let [small, large] = [(0, 128 << 10), (1, 16 << 20)].map(|(n, bytes)| RocksStore::open(dirs[n].path(), bytes).unwrap());
        let cached = BucketCache::new(std::sync::Arc::new(MemoryStore::new()), 1 << 20);
        let stores: [&dyn Store; 4] = [&MemoryStore::new(), &cached, &small, &large];
        for store in stores {
            let mut model = Model::new();
            for (first, second, flush) in &rounds {
                let (snapshot, before) = (store.snapshot(), model.clone());
                let mut batch = stage(first, &mut model);
                batch.extend(stage(second, &mut model));
                assert_reads_as(&batch.over(store), &model, &probes);
                store.write(&batch).unwrap();
                if *flush {
                    store.flush().unwrap();
                }
                assert_reads_as(store, &model, &probes);
                assert_reads_as(store.for_lookups(), &model, &probes);
                assert_reads_as(&*snapshot, &before, &probes);
            }
        }
    }
}

/// A load that raced a write and won would leave its bucket stale for good.
#[test]
fn a_cached_bucket_never_misses_a_write() {
    let store = BucketCache::new(std::sync::Arc::new(MemoryStore::new()), 1 << 20);
    let key = |round: u32| [&[0, 0, 0, 1], &round.to_be_bytes()[..], b"key"].concat();
    let round = std::sync::atomic::AtomicU32::new(0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while let next @ ..20_000 = round.load(Relaxed) {
                store.for_lookups().get(&key(next + 1)).unwrap();
            }
        });
        let all_seen = (0..20_000).all(|next| {
            let mut batch = Batch::new();
            batch.put(key(next), "value");
            store.write(&batch).unwrap();
            round.store(next, Relaxed);
            store.for_lookups().get(&key(next)).unwrap().is_some()
        });
        round.store(u32::MAX, Relaxed);
        assert!(all_seen);
    });
}

fn put(store: &dyn Store, key: &'static str) {
    let mut batch = Batch::new();
    batch.put(key, vec![0xab; 100]);
    store.write(&batch).unwrap();
}

#[test]
fn a_crash_keeps_what_was_flushed() {
    let (dir, image) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (memory, rocks) = (MemoryStore::new(), RocksStore::open(dir.path(), 1 << 20).unwrap());
    for store in [&memory as &dyn Store, &rocks] {
        put(store, "flushed");
        store.flush().unwrap();
        put(store, "unflushed");
    }
    for file in std::fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        // An obsolete file may be deleted meanwhile.
        _ = std::fs::copy(file.path(), image.path().join(file.file_name()));
    }
    for store in
        [&memory.crash_image() as &dyn Store, &RocksStore::open(image.path(), 1 << 20).unwrap()]
    {
        let held = store.multi_get(&[b"flushed", b"unflushed"]).unwrap();
        assert!(matches!(held[..], [Some(_), None]));
    }
}

#[test]
fn a_flipped_bit_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path(), 1 << 20).unwrap();
    put(&store, "a key");
    store.flush().unwrap();
    drop(store);
    // Opening checks the files, so reads can only meet damage that comes afterwards.
    let store = RocksStore::open(dir.path(), 1 << 20).unwrap();
    let image = tempfile::tempdir().unwrap();
    for path in std::fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "sst") {
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[20] ^= 1;
            std::fs::write(&path, bytes).unwrap();
        }
        // An obsolete file may be deleted meanwhile.
        _ = std::fs::copy(&path, image.path().join(path.file_name().unwrap()));
    }
    assert!(matches!(RocksStore::open(image.path(), 1 << 20), Err(Error::Corrupt(_))));
    assert!(matches!(store.get(b"a key"), Err(Error::Corrupt(_))));
    let scan = store.scan(b"a", b"b", Order::Forward, &mut |_, _| ControlFlow::Continue(()));
    assert!(matches!(scan, Err(Error::Corrupt(_))));
}
