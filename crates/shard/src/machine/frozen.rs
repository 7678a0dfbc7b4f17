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
use tributary_epoch::{Moment, Position};
use tributary_schema::TableId;
use tributary_store::{self as store, Order};
use tributary_value::{SqlError, key};

use super::layout::{BucketId, just_after};
use super::log::Member;
use super::reader::{Answer, Reader, Shared, check_whole};
use super::undo::Images;
use crate::{Page, ReadFailure};

/// The rows of committed prepares are kept in memory.
const MOST_PREPARED_BYTES: usize = 256 << 20;

/// One replica's tables at one moment, readable for as long as this is held.
pub struct Frozen {
    hashes: RangeInclusive<u32>,
    snapshot: Arc<dyn store::Reader>,
    /// The tables of which the snapshot has nothing that the moment has.
    wiped: Vec<TableId>,
    /// Those that had been dropped or emptied since the moment, and cannot be read.
    gone: Vec<TableId>,
    corrections: Images,
}

/// A replica's store as it was just before a split. With undo, that gives the moments at which it was whole.
pub(super) struct Undivided {
    pub positions: RangeInclusive<Position>,
    hashes: RangeInclusive<u32>,
    snapshot: Arc<dyn store::Reader>,
}

impl Shared {
    /// Before a split takes effect. It is kept for as long as the undo of those positions.
    pub(super) fn keep_undivided(&self) {
        let status = self.status.load();
        let positions = status.extent.since..=status.applied;
        let (hashes, snapshot) = (self.layout.hashes(), self.store.snapshot());
        self.undivided.lock().push(Undivided { positions, hashes, snapshot });
    }
}

impl Reader {
    /// `tables` are those of the catalog at the moment's epoch.
    pub fn freeze(&self, moment: &Moment, tables: &[TableId]) -> Answer<Frozen> {
        self.serve(moment.position, |status| {
            self.check_sound(moment, status)?;
            let (hashes, snapshot) = match check_whole(moment, status) {
                Ok(()) => (self.0.layout.hashes(), self.0.store.snapshot()),
                Err(failure) => {
                    let undivided = self.0.undivided.lock();
                    let then = undivided.iter().find(|it| it.positions.contains(&moment.position));
                    then.map(|it| (it.hashes.clone(), it.snapshot.clone())).ok_or(failure)?
                }
            };
            let (mut corrections, mut gone) = (Images::new(), Vec::new());
            let prepares = self.prepares(&moment.committed)?;
            let needed = || prepares.all().filter(|it| tables.iter().any(|id| it.may_change(id.0)));
            if needed().map(Member::bytes_to_open).sum::<usize>() > MOST_PREPARED_BYTES {
                let error = SqlError::refused("a very large write is still being stored");
                return Err(ReadFailure::Error(error));
            }
            let prepares = needed().map(|it| self.0.record_of(it)).collect::<Answer<Vec<_>>>()?;
            let prepares = || prepares.iter().flat_map(|record| &record.prepared);
            let wiped: Vec<TableId> = prepares().flat_map(|it| it.wiped.clone()).collect();
            for table in tables.iter().filter(|table| !wiped.contains(table)) {
                if table.0 <= status.catalog.last_id && !status.catalog.tables.contains_key(table) {
                    gone.push(*table);
                    continue;
                }
                match self.0.undo.images(&table.0.to_be_bytes(), moment.position, |_| true) {
                    Err(_) if self.0.undo.is_wiped_since(table.0, moment.position) => {
                        gone.push(*table)
                    }
                    images => corrections.extend(images?.unwrap_or_default()),
                }
            }
            corrections.extend(prepares().flat_map(|it| it.rows.iter().cloned()));
            Ok(Frozen { hashes, snapshot, wiped, gone, corrections })
        })
    }
}

impl Frozen {
    /// The shard hashes that the replica owned then.
    pub fn hashes(&self) -> &RangeInclusive<u32> {
        &self.hashes
    }

    /// The tables of which no page may be asked for.
    pub fn gone(&self) -> &[TableId] {
        &self.gone
    }

    /// About `bytes` of a table's rows as they are stored, from where the last page said. If there are `keys`, only
    /// the rows whose encoded keys start with one of those.
    pub fn page(
        &self,
        (table, keys): (TableId, &[Bytes]),
        from: Option<&[u8]>,
        bytes: usize,
    ) -> store::Result<Page> {
        assert!(!self.gone.contains(&table), "its rows of that moment were not kept");
        let of_key = |key: &Bytes| {
            store::KeyRange::prefix(
                &BucketId::new(table.0, key::shard_hash_encoded(key)).key(key, &[]),
            )
        };
        let mut ranges =
            Vec::from_iter(keys.iter().map(of_key).map(|it| (it.start.to_vec(), it.end.to_vec())));
        ranges.sort_unstable();
        if keys.is_empty() {
            let end = BucketId(BucketId::new(table.0, *self.hashes.end()).0 + 1);
            ranges.push((
                BucketId::new(table.0, *self.hashes.start()).key(&[], &[]),
                end.key(&[], &[]),
            ));
        }
        let (mut rows, mut read, mut next) = (Images::new(), 0, None);
        for (first, end) in &ranges {
            let start = from.unwrap_or_default().max(first);
            if *start >= end[..] || next.is_some() {
                continue;
            }
            let stored_end = if self.wiped.contains(&table) { start } else { end };
            self.snapshot.scan(start, stored_end, Order::Forward, &mut |key, row| {
                rows.insert(Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(row)));
                read += key.len() + row.len();
                if read < bytes {
                    return ControlFlow::Continue(());
                }
                next = Some(Bytes::from(just_after(key)));
                ControlFlow::Break(())
            })?;
            let covered = (Bound::Included(start), Bound::Excluded(next.as_deref().unwrap_or(end)));
            let corrections = self.corrections.range::<[u8], _>(covered);
            rows.extend(corrections.map(|(key, row)| (key.clone(), row.clone())));
        }
        Ok(Page { rows: rows.into_values().flatten().collect(), next })
    }
}
