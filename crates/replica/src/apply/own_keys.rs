//! A group's bookkeeping in the store, and the staging of snapshots there.
//!
//! A snapshot is staged whole, and flushed, before Raft hears of it; the replica works as usual
//! meanwhile. It is then copied into place. From the batch that deletes the old state to the one
//! that ends the copy, the record says [`Record::Replacing`], and a restart copies again. So a
//! replica always has either its old state and log, or all that it needs to build the new.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tributary_store::{Batch, Error, KeyRange, Order, Result, Store};

use crate::leaps::Leap;
use crate::snapshot::{self, Applied, Chunk};
use crate::{EntryId, GroupId, format};

const RECORD: &[u8] = &[0];
const STAGING: &[u8] = &[1];
const MANIFEST: &[u8] = &[1, 0];
const CHUNKS: &[u8] = &[1, 1];
const BIRTHS: &[u8] = &[2];
const LEAPS: &[u8] = &[3];

/// Written in the same batch as what it describes.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Applied(Applied),
    Replacing,
}

/// Present once all of a snapshot's chunks are.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub applied: Applied,
    pub chunks: u32,
}

/// The keys that belong to a replica, rather than to its machine.
#[derive(Clone, Copy)]
pub struct OwnKeys(pub GroupId);

impl OwnKeys {
    /// The groups of which the store holds a state, be it only a snapshot that is staged whole:
    /// a crash may have undone its copying, and opening the group then copies it again.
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

    fn key(self, suffix: &[u8]) -> Vec<u8> {
        GroupId(u32::MAX).key(&[&self.0.0.to_be_bytes(), suffix].concat())
    }

    fn chunk_key(self, sequence: u32) -> Vec<u8> {
        self.key(&[CHUNKS, &sequence.to_be_bytes()].concat())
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

    pub fn delete_leaps(self, batch: &mut Batch) {
        batch.delete(self.key(LEAPS));
    }

    /// Unlike the other keys, these are part of a snapshot.
    pub fn range_of_leaps(self) -> KeyRange {
        KeyRange::prefix(&self.key(LEAPS))
    }

    /// Those of the snapshot that is staged, which begins with them.
    pub fn staged_leaps(self, store: &dyn Store) -> Result<Vec<Leap>> {
        let pairs = store.get(&self.chunk_key(0))?.and_then(snapshot::unpack);
        let pairs = pairs.ok_or_else(|| self.damaged())?;
        let leaps = pairs.first().filter(|(key, _)| *key == self.key(LEAPS));
        leaps.map_or(Ok(Vec::new()), |(_, bytes)| format::decode(bytes))
    }

    pub fn put_record(self, record: &Record, batch: &mut Batch) {
        batch.put(self.key(RECORD), format::encode(record));
    }

    pub fn delete_record(self, batch: &mut Batch) {
        batch.delete(self.key(RECORD));
        batch.delete(self.key(BIRTHS));
    }

    pub fn delete_staging(self, store: &dyn Store, batch: &mut Batch) -> Result<()> {
        if store.get(&self.chunk_key(0))?.is_some() {
            batch.delete_range(KeyRange::prefix(&self.key(STAGING)));
        }
        Ok(())
    }

    /// The first chunk replaces whatever was staged.
    pub fn stage(self, store: &dyn Store, chunk: &Chunk, mut batch: Batch) -> Result<()> {
        if chunk.sequence == 0 {
            self.delete_staging(store, &mut batch)?;
        }
        batch.put(self.chunk_key(chunk.sequence), chunk.pairs.clone());
        if let Some(applied) = chunk.completes.clone() {
            let manifest = Manifest { applied, chunks: chunk.sequence + 1 };
            batch.put(self.key(MANIFEST), format::encode(&manifest));
        }
        store.write(&batch)
    }

    pub fn copy_chunk(self, store: &dyn Store, sequence: u32, batch: &mut Batch) -> Result<()> {
        let pairs = store.get(&self.chunk_key(sequence))?.and_then(snapshot::unpack);
        for (key, value) in pairs.ok_or_else(|| self.damaged())? {
            batch.put(key, value);
        }
        Ok(())
    }

    pub fn damaged(self) -> Error {
        Error::Corrupt(format!("the staged snapshot of {:?} is incomplete", self.0))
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
        let manifest = Manifest { applied: Applied::default(), chunks: 1 };
        let steps = [
            (keys.chunk_key(0), Default::default(), vec![]),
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
