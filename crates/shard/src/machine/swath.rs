//! The stored rows among which a round of a very large write falls, read with one scan of each table.
//!
//! Such a round has a narrow range of hashes, and mostly all or none of the rows in it. A search for each of its keys
//! would ask every file of the store, once for the prepare and again for the outcome.
//!
//! Invariant: it answers as the store does, which must not be written meanwhile. What it knows changes only how long
//! applying takes.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use tributary_epoch::TransactionId;
use tributary_schema::{Stretch, Strip};
use tributary_store::{Cursor, Order, Reader, Result, Visitor};

use super::layout::BucketId;

/// With fewer, a round's range may be full of deleted rows, which a scan passes without counting them.
const MANY_ROUNDS: usize = 32;
/// A scan stops after so many rows for each that is wanted, which is about what a search costs.
const ROWS_FOR_EACH: usize = 4;
/// Or once it holds so much.
const MOST_BYTES: usize = 4 << 20;

pub(super) struct Swath<'a> {
    store: &'a dyn Reader,
    /// The buckets of which it has every row.
    known: Vec<Range<u64>>,
    /// Keys and rows, in order.
    rows: Vec<(Stretch, Stretch)>,
    strip: Strip,
}

impl<'a> Swath<'a> {
    /// For a transaction that is about to read one row in each of the `wanted` buckets.
    pub fn new(
        store: &'a dyn Reader,
        transaction: TransactionId,
        wanted: impl Iterator<Item = BucketId>,
    ) -> Result<Self> {
        let mut swath =
            Self { store, known: Vec::new(), rows: Vec::new(), strip: Strip::default() };
        if !transaction.is_round() || transaction.rounds().len() < MANY_ROUNDS {
            return Ok(swath);
        }
        let mut tables = BTreeMap::<u64, (Range<u64>, usize)>::new();
        for BucketId(bucket) in wanted {
            let (range, count) = tables.entry(bucket >> 32).or_insert((bucket..bucket, 0));
            (*range, *count) = (range.start.min(bucket)..range.end.max(bucket + 1), *count + 1);
        }
        tables.into_values().try_for_each(|(range, count)| swath.read(range, count))?;
        Ok(swath)
    }

    fn read(&mut self, mut buckets: Range<u64>, wanted: usize) -> Result<()> {
        let [start, end] = [buckets.start, buckets.end].map(u64::to_be_bytes);
        let most = self.rows.len() + ROWS_FOR_EACH * wanted;
        self.store.scan(&start, &end, Order::Forward, &mut |key, row| {
            if self.rows.len() == most || self.strip.bytes() + row.len() > MOST_BYTES {
                buckets.end = BucketId::of(key).0;
                return ControlFlow::Break(());
            }
            self.rows.push((self.strip.copy(key), self.strip.copy(row)));
            ControlFlow::Continue(())
        })?;
        self.known.push(buckets);
        Ok(())
    }

    /// A key's row or its absence, if it knows.
    fn find(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.known.iter().any(|it| it.contains(&BucketId::of(key).0)).then(|| {
            let at = self.rows.binary_search_by(|(it, _)| self.strip[*it].cmp(key)).ok()?;
            Some(&self.strip[self.rows[at].1])
        })
    }
}

impl Reader for Swath<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.find(key)
            .map_or_else(|| self.store.get(key), |row| Ok(row.map(Bytes::copy_from_slice)))
    }

    fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        match self.find(key) {
            Some(row) => row.into_iter().for_each(visit),
            None => self.store.peek(key, visit)?,
        }
        Ok(())
    }

    fn multi_get(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>> {
        match self.known.is_empty() {
            true => self.store.multi_get(keys),
            false => keys.iter().map(|key| self.get(key)).collect(),
        }
    }

    fn prefetch(&self, prefixes: &[u64]) {
        self.store.prefetch(prefixes);
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        self.store.cursor()
    }

    fn scan(&self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        self.store.scan(start, end, order, visit)
    }
}
