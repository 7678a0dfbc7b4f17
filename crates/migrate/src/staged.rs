//! Makes a [parcel](tributary_store::parcel) of a snapshot that format 8 had staged as values in the store.
//!
//! Those *chunks* have each space's keys in order, but not the spaces. So they are read once to find the spaces,
//! and then for each space in turn.
//!
//! Invariant: the chunks go in the batch that names the parcel. One that a crash leaves unnamed is discarded when the node starts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use tributary_replica::stored::{Applied, Manifest, encode};
use tributary_store::{Batch, Error, KeyRange, Pairs, Reader, Result, Store};

use crate::v8::replica::own;

pub struct Staged {
    /// What the keys of the replica's own records begin with.
    prefix: Vec<u8>,
    applied: Applied,
    pub chunks: u32,
    /// What it is to have in space 0.
    pub private: BTreeMap<Vec<u8>, Vec<u8>>,
}

fn space(key: &[u8]) -> u32 {
    key.first_chunk().map_or(0, |space| u32::from_be_bytes(*space))
}

fn unpack(mut bytes: Bytes) -> Option<Vec<(Bytes, Bytes)>> {
    fn field(bytes: &mut Bytes) -> Option<Bytes> {
        let length = bytes.try_get_u32_le().ok()? as usize;
        (length <= bytes.len()).then(|| bytes.split_to(length))
    }
    let mut pairs = Vec::new();
    while !bytes.is_empty() {
        pairs.push((field(&mut bytes)?, field(&mut bytes)?));
    }
    Some(pairs)
}

impl Staged {
    pub fn new(prefix: Vec<u8>, applied: Applied, chunks: u32) -> Self {
        Self { prefix, applied, chunks, private: BTreeMap::new() }
    }

    fn pairs(&self, store: &dyn Reader, chunk: u32) -> Result<Vec<(Bytes, Bytes)>> {
        let stored = store.get(&[&self.prefix, own::CHUNKS, &chunk.to_be_bytes()].concat())?;
        stored
            .and_then(unpack)
            .ok_or_else(|| Error::Corrupt("its staged snapshot is damaged".into()))
    }

    /// What a chunk has in space 0.
    pub fn private_pairs(&self, store: &dyn Reader, chunk: u32) -> Result<Vec<(Bytes, Bytes)>> {
        Ok(self.pairs(store, chunk)?.into_iter().filter(|(key, _)| space(key) == 0).collect())
    }

    pub fn repack(mut self, store: &dyn Store, batch: &mut Batch) -> Result<()> {
        let (mut packer, mut places) = (store.pack()?, BTreeSet::new());
        // These do not go where the chunks have them.
        let mut moved = std::mem::take(&mut self.private);
        for chunk in 0..self.chunks {
            for (key, value) in self.pairs(store, chunk)?.iter().filter(|it| space(&it.0) > 0) {
                moved.extend(packer.exported_as(key, value));
                places.insert((space(key), chunk));
            }
        }
        for (wanted, chunk) in places {
            let stays = |(key, value): &(Bytes, Bytes)| {
                space(key) == wanted && packer.exported_as(key, value).is_none()
            };
            let pairs = self.pairs(store, chunk)?.into_iter().filter(stays);
            let mut pairs = BTreeMap::from_iter(pairs.map(|(key, it)| (key.to_vec(), it.to_vec())));
            let Some((last, _)) = pairs.last_key_value() else { continue };
            let later = moved.split_off(last);
            pairs.extend(std::mem::replace(&mut moved, later));
            packer.append(&Pairs::from_iter(pairs))?;
        }
        packer.append(&Pairs::from_iter(moved))?;
        let everywhere = KeyRange::new(Vec::new(), vec![0xff; 4]);
        let manifest =
            Manifest { applied: self.applied, parcel: packer.seal()?, ranges: vec![everywhere] };
        batch.delete_range(KeyRange::prefix(&[&self.prefix, own::CHUNKS].concat()));
        batch.put([&self.prefix, own::MANIFEST].concat(), encode(&manifest));
        Ok(())
    }
}
