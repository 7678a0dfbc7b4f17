//! Scans of RocksDB. One that stays within a prefix borrows an iterator, and any other makes its own.
//!
//! Invariant: an iterator that has failed is not lent again.

use std::sync::Arc;

use parking_lot::Mutex;
use rocksdb::{DB, DBRawIterator, ReadOptions};

use super::disk::stop_counting;
use crate::corruption::noting;
use crate::{Cursor, Order, PREFIX_LEN, Result, Visitor};

/// An iterator's bounds are fixed, so one that has them serves no other scan.
pub struct Bounded<'a>(&'a DB, DBRawIterator<'a>);

impl<'a> Bounded<'a> {
    pub fn new(db: &'a DB, mut options: ReadOptions, start: &[u8], end: &[u8]) -> Self {
        options.set_total_order_seek(true);
        options.set_iterate_range(start..end);
        Self(db, db.raw_iterator_opt(options))
    }
}

impl Cursor for Bounded<'_> {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        noting(self.0.path(), walk(&mut self.1, start, end, order, visit))
    }
}

self_cell::self_cell!(
    /// It skips files by their prefix filters, and stops at the prefix's end.
    struct PrefixIterator {
        owner: Arc<DB>,
        #[covariant]
        dependent: DBRawIterator,
    }
);

/// Iterators between scans, at most one for each thread. Making one costs about as much as a seek.
#[derive(Default)]
pub struct Iterators(Mutex<Vec<PrefixIterator>>);

pub struct Borrowed {
    iterator: Option<PrefixIterator>,
    owner: Arc<Iterators>,
}

impl Borrowed {
    pub fn new(db: &Arc<DB>, idle: &Arc<Iterators>) -> Self {
        let iterator = idle.0.lock().pop();
        let iterator = iterator.unwrap_or_else(|| {
            stop_counting();
            let mut options = ReadOptions::default();
            options.set_prefix_same_as_start(true);
            PrefixIterator::new(db.clone(), |db| db.raw_iterator_opt(options))
        });
        Self { iterator: Some(iterator), owner: idle.clone() }
    }
}

impl Cursor for Borrowed {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        let mut iterator = self.iterator.take().expect("a cursor is not used after it has failed");
        iterator
            .with_dependent_mut(|db, it| noting(db.path(), walk(it, start, end, order, visit)))?;
        self.iterator = Some(iterator);
        Ok(())
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        self.owner.0.lock().extend(self.iterator.take());
    }
}

/// Whether all of `start..end` has the prefix of the key that the scan seeks to.
pub fn seeks_within_prefix(start: &[u8], end: &[u8], order: Order) -> bool {
    let Some(prefix) = start.get(..PREFIX_LEN) else { return false };
    end.starts_with(prefix)
        || order == Order::Forward && prefix[0] != 0xff && *end <= *crate::successor(prefix)
}

fn walk(
    iterator: &mut DBRawIterator,
    start: &[u8],
    end: &[u8],
    order: Order,
    visit: &mut Visitor,
) -> Result<()> {
    match order {
        Order::Forward => iterator.seek(start),
        Order::Reverse => {
            iterator.seek_for_prev(end);
            if iterator.key() == Some(end) {
                iterator.prev();
            }
        }
    }
    while let Some((key, value)) = iterator.item() {
        if key < start || key >= end || visit(key, value).is_break() {
            break;
        }
        match order {
            Order::Forward => iterator.next(),
            Order::Reverse => iterator.prev(),
        }
    }
    Ok(iterator.status()?)
}
