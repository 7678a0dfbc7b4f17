//! A group's bookkeeping in the store: how far its state has got, and which snapshot is staged.
//!
//! Invariant: each record is written in the same batch as what it describes.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tributary_store::{Batch, KeyRange, Order, ParcelId, Result, Store};

use crate::leaps::Leap;
use crate::pedigree::Pedigree;
use crate::snapshot::Applied;
use crate::{EntryId, GroupId, format};

const RECORD: &[u8] = &[0];
const MANIFEST: &[u8] = &[1, 0];
const BIRTHS: &[u8] = &[2];
const LEAPS: &[u8] = &[3];
const PEDIGREE: &[u8] = &[4];
const SKIPPED: &[u8] = &[5];

/// What the machine's keys hold.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Applied(Applied),
    Replacing,
}

/// A snapshot that is staged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub applied: Applied,
    pub parcel: ParcelId,
    /// Where its keys are, in order.
    pub ranges: Vec<KeyRange>,
}

/// The keys that belong to a replica, rather than to its machine.
#[derive(Clone, Copy)]
pub struct OwnKeys(pub GroupId);

impl OwnKeys {
    /// The groups of which the store holds a state, be it only a snapshot that is staged whole:
    /// a crash may have undone its installing, and opening the group then installs it again.
    pub fn groups(store: &dyn Store) -> Result<Vec<GroupId>> {
        let all = GroupId(u32::MAX).range();
        let (mut groups, mut start, mut cursor) = (Vec::new(), all.start.to_vec(), store.cursor());
        loop {
            let mut found = None;
            cursor.scan(&start, &all.end, Order::Forward, &mut |key, _| {
                found = key[all.start.len()..].split_first_chunk().map(|(id, suffix)| {
                    (GroupId(u32::from_be_bytes(*id)), suffix == RECORD || suffix == MANIFEST)
                });
                ControlFlow::Break(())
            })?;
            let Some((group, has_state)) = found else { return Ok(groups) };
            groups.extend(has_state.then_some(group));
            start = tributary_store::successor(&OwnKeys(group).key(&[]));
        }
    }

    /// A crash can leave a parcel from before its manifest was flushed, or from after that was deleted.
    pub fn discard_unclaimed_parcels(store: &dyn Store) -> Result<()> {
        let mut parcels = store.parcels()?;
        if parcels.is_empty() {
            return Ok(());
        }
        for group in Self::groups(store)? {
            let claimed = OwnKeys(group).manifest(store)?.map(|it| it.parcel);
            parcels.retain(|parcel| Some(*parcel) != claimed);
        }
        store.flush()?;
        parcels.into_iter().try_for_each(|parcel| store.discard(parcel))
    }

    fn key(self, suffix: &[u8]) -> Vec<u8> {
        GroupId(u32::MAX).key(&[&self.0.0.to_be_bytes(), suffix].concat())
    }

    fn read<T: DeserializeOwned>(self, store: &dyn Store, suffix: &[u8]) -> Result<Option<T>> {
        store.get(&self.key(suffix))?.map(|bytes| format::decode(&bytes)).transpose()
    }

    pub fn record(self, store: &dyn Store) -> Result<Record> {
        Ok(self.read(store, RECORD)?.unwrap_or(Record::Applied(Applied::default())))
    }

    pub fn manifest(self, store: &dyn Store) -> Result<Option<Manifest>> {
        self.read(store, MANIFEST)
    }

    pub fn births(self, store: &dyn Store) -> Result<BTreeSet<EntryId>> {
        Ok(self.read(store, BIRTHS)?.unwrap_or_default())
    }

    pub fn put_births(self, births: &BTreeSet<EntryId>, batch: &mut Batch) {
        batch.put(self.key(BIRTHS), format::encode(births));
    }

    pub fn leaps(self, store: &dyn Store) -> Result<Vec<Leap>> {
        Ok(self.read(store, LEAPS)?.unwrap_or_default())
    }

    pub fn put_leaps(self, leaps: &[Leap], batch: &mut Batch) {
        batch.put(self.key(LEAPS), format::encode(&leaps));
    }

    /// Of this state. A group that is blank or has just been born has none yet. Any other state that lacks its
    /// last reign was left by a release that kept none.
    pub fn pedigree(self, store: &dyn Store, applied: &Applied) -> Result<Pedigree> {
        Ok(match self.read::<Pedigree>(store, PEDIGREE)? {
            Some(stored) if stored.last_term() == Some(applied.entry.term) => stored,
            _ if applied.entry == applied.membership.entry => Pedigree::default(),
            _ => Pedigree::unmarked(applied.entry),
        })
    }

    pub fn put_pedigree(self, pedigree: &Pedigree, batch: &mut Batch) {
        batch.put(self.key(PEDIGREE), format::encode(pedigree));
    }

    fn key_of_skip(self, index: u64) -> Vec<u8> {
        self.key(&[SKIPPED, &index.to_be_bytes()].concat())
    }

    pub fn has_skipped(self, store: &dyn Store, index: u64) -> Result<bool> {
        Ok(store.get(&self.key_of_skip(index))?.is_some())
    }

    pub fn put_skipped(self, index: u64, batch: &mut Batch) {
        batch.put(self.key_of_skip(index), format::encode(&()));
    }

    pub fn delete_history(self, batch: &mut Batch) {
        batch.delete_range(self.range_of_history());
    }

    /// The leaps, the pedigree and the entries that were skipped. Unlike the other keys, these are part of a snapshot.
    pub fn range_of_history(self) -> KeyRange {
        KeyRange { start: self.key(LEAPS).into(), ..KeyRange::prefix(&self.key(SKIPPED)) }
    }

    pub fn put_record(self, record: &Record, batch: &mut Batch) {
        batch.put(self.key(RECORD), format::encode(record));
    }

    pub fn delete_record(self, batch: &mut Batch) {
        batch.delete(self.key(RECORD));
        batch.delete(self.key(BIRTHS));
    }

    pub fn put_manifest(self, manifest: &Manifest, batch: &mut Batch) {
        batch.put(self.key(MANIFEST), format::encode(manifest));
    }

    pub fn delete_manifest(self, batch: &mut Batch) {
        batch.delete(self.key(MANIFEST));
    }
}

#[cfg(test)]
mod tests {
    use tributary_store::MemoryStore;

    use super::*;

    /// Otherwise a descendant could open first, and the group would then replay its birth over it.
    #[test]
    fn a_group_is_in_the_store_once_its_snapshot_is_staged_whole() {
        let (store, keys) = (MemoryStore::new(), OwnKeys(GroupId(3)));
        let parcel = store.pack().unwrap().seal().unwrap();
        let manifest = Manifest { applied: Applied::default(), parcel, ranges: Vec::new() };
        let steps = [
            (keys.key(BIRTHS), Default::default(), vec![]),
            (keys.key(MANIFEST), format::encode(&manifest), vec![keys.0]),
        ];
        for (key, value, groups) in steps {
            let mut batch = Batch::new();
            batch.put(key, value);
            store.write(&batch).unwrap();
            assert_eq!(OwnKeys::groups(&store).unwrap(), groups);
        }
    }
}
