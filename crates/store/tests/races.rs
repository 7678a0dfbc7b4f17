//! The stores on real threads: loads and evictions that race a writer, and writers that meet.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tributary_store::{
    Batch, BucketCache, KeyRange, MemoryStore, Order, Reader, RocksStore, Store,
};

const BUCKETS: u8 = 24;
const ROUNDS: u64 = 3000;

fn key(bucket: u8, suffix: u8) -> Vec<u8> {
    vec![0, 0, 0, 1, 0, 0, 0, bucket, suffix]
}

fn number(value: &[u8]) -> u64 {
    u64::from_be_bytes(value.try_into().unwrap())
}

/// Sets two keys of every bucket to `round`, and sometimes deletes them all first.
fn write(store: &BucketCache, round: u64) {
    let mut batch = Batch::default();
    if round.is_multiple_of(7) {
        batch.delete_range(KeyRange::prefix(&[0, 0, 0, 1]));
    }
    for key in (0..BUCKETS).flat_map(|bucket| [key(bucket, 1), key(bucket, 2)]) {
        batch.put(key, round.to_be_bytes());
    }
    store.write(&batch).unwrap();
}

fn read(store: &BucketCache, bucket: u8, order: Option<Order>) -> Vec<u64> {
    let (lookups, mut found) = (store.for_lookups(), Vec::new());
    let Some(order) = order else {
        return vec![number(&lookups.get(&key(bucket, 1)).unwrap().unwrap())];
    };
    let mut visit = |_: &[u8], value: &[u8]| {
        found.push(number(value));
        ControlFlow::Continue(())
    };
    lookups.cursor().scan(&key(bucket, 0), &key(bucket, 9), order, &mut visit).unwrap();
    assert_eq!(found.len(), 2);
    found
}

#[test]
fn no_lookup_lacks_a_write_that_has_returned() {
    // There is room for about half of the buckets.
    let (store, written) =
        (&BucketCache::new(Arc::new(MemoryStore::default()), 1400), &AtomicU64::new(0));
    write(store, 0);
    std::thread::scope(|scope| {
        for order in [None, Some(Order::Forward), Some(Order::Reverse)] {
            scope.spawn(move || {
                for bucket in (0..BUCKETS).cycle() {
                    let least = written.load(SeqCst);
                    let found = read(store, bucket, order);
                    assert!(found.iter().all(|round| *round >= least), "{found:?} after {least}");
                    if least == ROUNDS {
                        return;
                    }
                }
            });
        }
        for round in 1..=ROUNDS {
            write(store, round);
            written.store(round, SeqCst);
        }
    });
}

/// RocksDB inserts in parallel when writers meet, and keeps deleted ranges in a list of their own.
#[test]
fn writers_that_meet_lose_nothing_when_batches_also_delete_ranges() {
    let dir = tempfile::tempdir().unwrap();
    let store = &RocksStore::open(dir.path(), 1 << 20).unwrap();
    std::thread::scope(|scope| {
        for writer in 0..4 {
            scope.spawn(move || {
                let key = move |round: u64, n| [&key(writer, n)[..], &round.to_be_bytes()].concat();
                for round in 0..ROUNDS {
                    let mut batch = Batch::default();
                    if round.is_multiple_of(3) {
                        batch.delete_range(KeyRange::prefix(&key(round, 0)));
                    }
                    (1..9).for_each(|n| batch.put(key(round, n), vec![n]));
                    store.write(&batch).unwrap();
                    for n in 1..9 {
                        assert_eq!(store.get(&key(round, n)).unwrap().as_deref(), Some(&[n][..]));
                    }
                }
            });
        }
    });
}

/// Moves one entry along, as a ranking does, and leaves a trail that is trimmed. Some rounds come
/// with enough ballast to be bulk writes.
fn advance(store: &RocksStore, writer: u8, round: u64) {
    let key = |suffix, round: u64| [&key(writer, suffix)[..], &round.to_be_bytes()].concat();
    let mut batch = Batch::default();
    batch.set(&key(1, round), Some(&round.to_be_bytes()), true);
    batch.delete(key(1, round.wrapping_sub(1)));
    batch.put(self::key(writer, 0), round.to_be_bytes());
    batch.put(key(2, round), vec![0; if round % 1000 > 990 { 70 << 10 } else { 500 }]);
    if round % 400 == 399 {
        batch.delete_range(KeyRange::new(key(2, 0), key(2, round - 100)));
    }
    store.write(&batch).unwrap();
}

/// The round of `advance` that a reader shows, all of it.
fn round_of(reader: &dyn Reader, writer: u8, order: Order) -> u64 {
    let mut found = Vec::new();
    let mut visit = |_: &[u8], value: &[u8]| {
        found.push(number(value));
        ControlFlow::Continue(())
    };
    reader.scan(&key(writer, 0), &key(writer, 2), order, &mut visit).unwrap();
    assert!(matches!(found[..], [a, b] if a == b), "{found:?}");
    found[0]
}

#[test]
fn batches_stay_whole_while_buffers_are_saved() {
    const LAST: u64 = 4 * ROUNDS;
    let dir = tempfile::tempdir().unwrap();
    let store = &RocksStore::open(dir.path(), 1 << 20).unwrap();
    let written = [const { AtomicU64::new(0) }; 2];
    std::thread::scope(|scope| {
        for (writer, written) in (0..).zip(&written) {
            advance(store, writer, 0);
            scope.spawn(move || {
                for round in 1..=LAST {
                    advance(store, writer, round);
                    written.store(round, SeqCst);
                    if round % 700 == 0 {
                        store.flush().unwrap();
                    }
                }
            });
            scope.spawn(move || {
                while let least @ ..LAST = written.load(SeqCst) {
                    assert!(round_of(store, writer, Order::Forward) >= least);
                    assert!(round_of(store, writer, Order::Reverse) >= least);
                    assert!(round_of(&*store.snapshot(), writer, Order::Forward) >= least);
                    assert!(number(&store.get(&key(writer, 0)).unwrap().unwrap()) >= least);
                }
            });
        }
    });
}

#[test]
fn what_is_left_after_a_stop_is_a_prefix_of_the_batches() {
    let (dir, mut next) = (tempfile::tempdir().unwrap(), 0);
    for length in [300, 1200, 50, 2500, 995, 700] {
        let store = RocksStore::open(dir.path(), 1 << 20).unwrap();
        let flushed = next + length / 3;
        for round in next..next + length {
            (0..2).for_each(|writer| advance(&store, writer, round));
            if round == flushed {
                store.flush().unwrap();
            }
        }
        drop(store);
        let store = RocksStore::open(dir.path(), 1 << 20).unwrap();
        let [first, second] = [0, 1].map(|writer| round_of(&store, writer, Order::Forward));
        assert!(second >= flushed && (second..=second + 1).contains(&first), "{first} {second}");
        if second < first {
            advance(&store, 1, first);
            store.flush().unwrap();
        }
        next = first + 1;
    }
}
