//! How the sequencer's state is laid out in the store.
//!
//! A record's key is its kind and a big-endian id, and its value is `postcard`. The
//! [`State`](crate::state::State) is stored only now and then, and brought up to date on loading
//! from the frames after it, so that an epoch writes little besides its frame.

use std::ops::ControlFlow;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tributary_store::{Batch, Error, KeyRange, Order, Reader, Result};

use super::GROUP;

/// Part of the disk format: never renumber.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Counters = 1,
    Checkpoint = 2,
    Frame = 3,
    Mark = 4,
    Transaction = 5,
    Backfill = 6,
    Sequence = 7,
    Swaps = 8,
    Doubt = 9,
    Lines = 10,
}

impl Kind {
    fn key(self, id: u128) -> Vec<u8> {
        GROUP.key(&[&[self as u8][..], &id.to_be_bytes()].concat())
    }

    /// Returns the size of the value.
    pub fn put(self, batch: &mut Batch, id: impl Into<u128>, value: &impl Serialize) -> usize {
        let value = postcard::to_stdvec(value).expect("records can be encoded");
        let size = value.len();
        batch.put(self.key(id.into()), value);
        size
    }

    pub fn delete(self, batch: &mut Batch, id: impl Into<u128>) {
        batch.delete(self.key(id.into()));
    }

    /// The only record of its kind.
    pub fn single<T: DeserializeOwned + Default>(self, store: &dyn Reader) -> Result<T> {
        store.get(&self.key(0))?.map_or_else(|| Ok(T::default()), |value| decode(&value))
    }

    pub fn clear(self, batch: &mut Batch) {
        batch.delete_range(KeyRange::prefix(&GROUP.key(&[self as u8])));
    }

    pub fn all<T: DeserializeOwned>(self, store: &dyn Reader) -> Result<Vec<T>> {
        self.from(store, 0, usize::MAX)
    }

    /// The records from the id `first` on, until their stored size reaches `limit`.
    pub fn from<T: DeserializeOwned>(
        self,
        store: &dyn Reader,
        first: u128,
        limit: usize,
    ) -> Result<Vec<T>> {
        let (mut records, mut size) = (Vec::new(), 0);
        let end = GROUP.key(&[self as u8 + 1]);
        store.scan(&self.key(first), &end, Order::Forward, &mut |_, value| {
            records.push(decode(value));
            size += value.len();
            if size < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        records.into_iter().collect()
    }
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    postcard::from_bytes(value)
        .map_err(|error| Error::Corrupt(format!("sequencer record: {error}")))
}
