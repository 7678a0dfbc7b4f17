//! Proving many keys absent with one read of the store.
//!
//! An insert has to know that its key is free, and a search for an absent key asks every file. But the inserts of one
//! entry often share a shard key, and their ids are often later than all that it has. So for each bucket that gets several,
//! whichever writes they are in, one seek from the least of them finds how far it has no rows.
//!
//! Invariant: the store has no row in a vacancy. Whether one is known changes only how long applying takes.

use std::ops::ControlFlow;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tributary_schema::Catalog;
use tributary_store::{KeyRange, Order, PREFIX_LEN, Reader, Result, successor};

use super::layout::{BucketId, write_row_key};
use super::run::Key;
use crate::{Op, Verb};

/// For this many inserts, one seek is cheaper than a search for each.
const SEVERAL: usize = 4;

#[derive(Default)]
pub(super) struct Vacancies(FxHashMap<u64, KeyRange>);

impl Vacancies {
    /// Those in which the inserts among `ops` are likely to fall.
    pub fn find<'o>(
        ops: impl Iterator<Item = &'o Op> + Clone,
        catalog: &Catalog,
        store: &dyn Reader,
    ) -> Result<Self> {
        let mut found = Self::default();
        if ops.clone().nth(SEVERAL - 1).is_none() {
            return Ok(found);
        }
        for (bucket, (count, least)) in inserts_by_bucket(ops, catalog) {
            if count >= SEVERAL {
                found.0.insert(bucket, vacancy_from(&least, store)?);
            }
        }
        Ok(found)
    }

    pub fn contain(&self, key: &[u8]) -> bool {
        self.0.get(&BucketId::of(key).0).is_some_and(|range| range.contains(key))
    }
}

/// How many each bucket gets, and the least of their keys.
fn inserts_by_bucket<'o>(
    ops: impl Iterator<Item = &'o Op>,
    catalog: &Catalog,
) -> FxHashMap<u64, (usize, Key)> {
    let (mut buckets, mut key) = (FxHashMap::<_, (usize, Key)>::default(), Vec::new());
    for op in ops {
        let Verb::Insert { row, .. } = &op.verb else { continue };
        let table = catalog.tables.get(&op.table);
        let Some(table) = table.filter(|table| table.columns.len() == row.len()) else { continue };
        key.clear();
        write_row_key(&mut key, table, table.key.iter().map(|&column| &row[column]));
        let (count, least) = buckets.entry(BucketId::of(&key).0).or_default();
        if *count == 0 || key[..] < least[..] {
            *least = Key::from_slice(&key);
        }
        *count += 1;
    }
    buckets
}

fn vacancy_from(key: &[u8], store: &dyn Reader) -> Result<KeyRange> {
    let mut vacancy = KeyRange::new(Bytes::copy_from_slice(key), successor(&key[..PREFIX_LEN]));
    store.scan(key, &vacancy.end.clone(), Order::Forward, &mut |stored, _| {
        vacancy.end = Bytes::copy_from_slice(stored);
        ControlFlow::Break(())
    })?;
    Ok(vacancy)
}
