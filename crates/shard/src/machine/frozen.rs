//! A replica's tables at one moment, for as long as a [`Snapshot`](crate::Snapshot) needs them.
//!
//! Undo lasts only seconds. So this takes a snapshot of the store, which may be further on than the
//! moment, and then copies out the few corrections that any read at that moment would make.
//!
//! Invariant: once made, it depends on nothing that the replica does later, and every replica of a
//! shard gives the same rows in the same order.

use std::ops::{Bound, ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use tributary_epoch::Moment;
use tributary_schema::TableId;
use tributary_store::{self as store, Order};

use super::layout::{BucketId, just_after};
use super::reader::{Answer, Reader, check_whole};
use super::undo::Images;
use crate::{Page, ReadFailure};

/// One replica's tables at one moment, readable for as long as this is held.
pub struct Frozen {
    hashes: RangeInclusive<u32>,
    snapshot: Arc<dyn store::Reader>,
    /// The tables of which the snapshot has nothing that the moment has.
    wiped: Vec<TableId>,
    corrections: Images,
}

impl Reader {
    /// `tables` are those of the catalog at the moment's epoch.
    pub fn freeze(&self, moment: &Moment, tables: &[TableId]) -> Answer<Frozen> {
        self.serve(moment.position, |status| {
            check_whole(moment, status)?;
            self.check_sound(moment, status)?;
            let snapshot = self.0.store.snapshot();
            let mut corrections = Images::new();
            let prepares = self.prepares(&moment.committed)?;
            let prepares = || prepares.iter().flat_map(|record| &record.prepared);
            let wiped: Vec<TableId> = prepares().flat_map(|it| it.wiped.clone()).collect();
            for table in tables.iter().filter(|table| !wiped.contains(table)) {
                if table.0 <= status.catalog.last_id && !status.catalog.tables.contains_key(table) {
                    return Err(ReadFailure::Gone);
                }
                let space = table.0.to_be_bytes();
                corrections.extend(
                    self.0.undo.images(&space, moment.position, |_| true)?.unwrap_or_default(),
                );
            }
            corrections.extend(prepares().flat_map(|it| it.rows.iter().cloned()));
            Ok(Frozen { hashes: self.0.layout.hashes(), snapshot, wiped, corrections })
        })
    }
}

impl Frozen {
    /// The shard hashes that the replica owned then.
    pub fn hashes(&self) -> &RangeInclusive<u32> {
        &self.hashes
    }

    /// About `bytes` of a table's rows as they are stored, from where the last page said.
    pub fn page(&self, table: TableId, from: Option<&[u8]>, bytes: usize) -> store::Result<Page> {
        let first = BucketId::new(table.0, *self.hashes.start()).key(&[], &[]);
        let start = from.unwrap_or_default().max(&first);
        let end = BucketId(BucketId::new(table.0, *self.hashes.end()).0 + 1).key(&[], &[]);
        if *start >= end[..] {
            return Ok(Page { rows: Vec::new(), next: None });
        }
        let (mut rows, mut read, mut next) = (Images::new(), 0, None);
        let stored_end = if self.wiped.contains(&table) { start } else { &end };
        self.snapshot.scan(start, stored_end, Order::Forward, &mut |key, row| {
            rows.insert(Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(row)));
            read += key.len() + row.len();
            if read < bytes {
                return ControlFlow::Continue(());
            }
            next = Some(Bytes::from(just_after(key)));
            ControlFlow::Break(())
        })?;
        let covered = (Bound::Included(start), Bound::Excluded(next.as_deref().unwrap_or(&end)));
        let corrections = self.corrections.range::<[u8], _>(covered);
        rows.extend(corrections.map(|(key, row)| (key.clone(), row.clone())));
        Ok(Page { rows: rows.into_values().flatten().collect(), next })
    }
}
