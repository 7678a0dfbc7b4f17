//! A replica's tables at one moment, for as long as a [`Snapshot`](crate::Snapshot) needs them.
//!
//! Undo lasts only seconds. So this takes a snapshot of the store, which may be further on than the
//! moment, and then copies out the few corrections that any read at that moment would make. The rounds of a large
//! write that is yet to be stored are too many for that. Each is read from the snapshot when a page comes to it.
//!
//! Invariant: once made, it depends on nothing that the replica does later, and every replica of a
//! shard gives the same rows in the same order.

use std::ops::{Bound, ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tributary_epoch::{Moment, Position};
use tributary_schema::TableId;
use tributary_store::{self as store, Order};
use tributary_value::key;

use super::layout::{BucketId, Private, corrupt, decode, just_after};
use super::log::{Logged, Member, Prepares, Record};
use super::reader::{Answer, Reader, Shared, check_whole};
use super::undo::Images;
use crate::Page;

/// One replica's tables at one moment, readable for as long as this is held.
pub struct Frozen {
    hashes: RangeInclusive<u32>,
    snapshot: Arc<dyn store::Reader>,
    /// The tables of which the snapshot has nothing that the moment has.
    wiped: Vec<TableId>,
    /// Those that had been dropped or emptied since the moment, and cannot be read.
    gone: Vec<TableId>,
    /// What the snapshot's later entries have overwritten.
    undone: Images,
    /// Their rows go on top of that, in order.
    committed: Prepares,
    /// Where the snapshot has the record of each of those.
    records: Vec<Bytes>,
    /// Those of the rounds that the last page met, by their places in `committed`. The next mostly meets the same.
    opened: Mutex<Vec<(usize, Arc<Logged>)>>,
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
            let (mut undone, mut gone) = (Images::new(), Vec::new());
            let committed = self.prepares(&moment.committed)?;
            let unusual = committed.unusual().flat_map(|record| &record.prepared);
            let wiped: Vec<TableId> = unusual.flat_map(|it| it.wiped.clone()).collect();
            for table in tables.iter().filter(|table| !wiped.contains(table)) {
                if table.0 <= status.catalog.last_id && !status.catalog.tables.contains_key(table) {
                    gone.push(*table);
                    continue;
                }
                match self.0.undo.images(&table.0.to_be_bytes(), moment.position, |_| true) {
                    Err(_) if self.0.undo.is_wiped_since(table.0, moment.position) => {
                        gone.push(*table)
                    }
                    images => undone.extend(images?.unwrap_or_default()),
                }
            }
            let key_of = |it| Bytes::copy_from_slice(&self.0.layout.private(Private::Record(it)));
            let (records, opened) = (committed.positions().map(key_of).collect(), Mutex::default());
            Ok(Frozen { hashes, snapshot, wiped, gone, undone, committed, records, opened })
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
            let stop = self.end_of_round(table, start).filter(|stop| keys.is_empty() && stop < end);
            let end = stop.as_ref().unwrap_or(end);
            next = stop.clone().map(Bytes::from);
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
            let end = next.as_deref().unwrap_or(end);
            let undone =
                self.undone.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
            rows.extend(undone.map(|(key, row)| (key.clone(), row.clone())));
            for record in self.committed_to(table, start, end)? {
                let all = record.prepared.as_ref().map_or(&[][..], |it| &it.rows);
                let rest = &all[all.partition_point(|(key, _)| key[..] < *start)..];
                rows.extend(rest.iter().take_while(|(key, _)| key[..] < *end).cloned());
            }
        }
        Ok(Page { rows: rows.into_values().flatten().collect(), next })
    }

    /// The first key past the round that ends soonest after `start`. A page that stops there opens few rounds, even
    /// where the snapshot has no rows to fill it.
    fn end_of_round(&self, table: TableId, start: &[u8]) -> Option<Vec<u8>> {
        let rounds = self.committed.with_hashes().filter(|(it, _)| matches!(it, Member::Round(_)));
        let ends = rounds.filter(|(it, _)| it.may_change(table.0)).map(|(_, hashes)| *hashes.end());
        let last = ends.filter(|last| *last >= BucketId::of(start).hash()).min()?;
        Some(BucketId(BucketId::new(table.0, last).0 + 1).key(&[], &[]))
    }

    /// The records of the committed prepares that may have rows of `table` in `start..end`, in order.
    fn committed_to(
        &self,
        table: TableId,
        start: &[u8],
        end: &[u8],
    ) -> store::Result<Vec<Arc<Logged>>> {
        let key_of = |hash| BucketId::new(table.0, hash).0.to_be_bytes();
        let (known, mut opened, mut records) = (self.opened.lock().clone(), Vec::new(), Vec::new());
        for (at, (prepare, hashes)) in self.committed.with_hashes().enumerate() {
            let meets =
                BucketId::of(start).hash() <= *hashes.end() && key_of(*hashes.start())[..] < *end;
            match prepare {
                _ if !meets || !prepare.may_change(table.0) => {}
                Member::Whole(record) => records.push(record.clone()),
                Member::Round(_) => {
                    let record = match known.iter().find(|(it, _)| *it == at) {
                        Some((_, record)) => record.clone(),
                        None => self.open(at)?,
                    };
                    opened.push((at, record.clone()));
                    records.push(record);
                }
            }
        }
        *self.opened.lock() = opened;
        Ok(records)
    }

    fn open(&self, round: usize) -> store::Result<Arc<Logged>> {
        let stored = self.snapshot.get(&self.records[round])?;
        let stored = stored.ok_or_else(|| corrupt("a snapshot lacks a committed round"))?;
        Ok(Arc::new(Logged::new(decode::<Record>(&stored)?)))
    }
}
