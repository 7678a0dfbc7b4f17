//! A store in memory, with the failures of a disk, for tests and the simulator.
//!
//! Invariant: `flushed` is what `live` was at the last flush. Both are persistent maps, so that
//! snapshots and copies of the whole disk cost nothing.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;

use crate::block::Entry;
use crate::waiting::need_disk;
use crate::{
    Batch, Cursor, Error, KeyRange, Order, Packer, Pairs, ParcelId, Reader, Result, Store, Visitor,
};

/// A handle to an imaginary disk. Clones share it.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Disk>>);

#[derive(Default)]
struct Disk {
    live: Contents,
    flushed: Contents,
    /// These are durable as soon as they are sealed, and gone as soon as they are discarded.
    parcels: OrdMap<ParcelId, Contents>,
    sealed: u64,
    fault: Option<Error>,
    /// See [`MemoryStore::set_cold`].
    cold_one_in: u64,
    reads: u64,
    is_unverified: bool,
    is_nearly_full: bool,
}

impl Disk {
    fn read(&mut self) -> Result<()> {
        self.reads += 1;
        if self.reads.is_multiple_of(self.cold_one_in) { need_disk() } else { Ok(()) }
    }
}

impl MemoryStore {
    /// It is empty.
    pub fn new() -> Self {
        Self::default()
    }

    /// A separate disk that holds what a power loss now would leave of this one. Restart on it to
    /// simulate a crash, or keep it for later as an old disk.
    pub fn crash_image(&self) -> Self {
        let Disk { flushed, parcels, sealed, .. } = &*self.0.lock();
        let (live, flushed, parcels) = (flushed.clone(), flushed.clone(), parcels.clone());
        let image = Disk { live, flushed, parcels, sealed: *sealed, ..Disk::default() };
        Self(Arc::new(Mutex::new(image)))
    }

    /// Makes one read in so many need the disk, or none if it is zero.
    pub fn set_cold(&self, one_in: u64) {
        self.0.lock().cold_one_in = one_in;
    }

    /// Decides what [`Store::is_verified`] says.
    pub fn set_verified(&self, is_verified: bool) {
        self.0.lock().is_unverified = !is_verified;
    }

    /// Leaves room for writes but none for a parcel, or for both again.
    pub fn set_nearly_full(&self, is_nearly_full: bool) {
        self.0.lock().is_nearly_full = is_nearly_full;
    }

    /// Makes every write and flush fail from now on, or work again.
    pub fn set_fault(&self, fault: Option<Error>) {
        self.0.lock().fault = fault;
    }
}

impl Reader for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let mut disk = self.0.lock();
        disk.read()?;
        disk.live.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        self.0.lock().read()?;
        self.cursor().scan(start, end, order, visit)
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(self.0.lock().live.clone())
    }
}

impl Store for MemoryStore {
    fn write(&self, batch: &Batch) -> Result<()> {
        let mut disk = self.0.lock();
        disk.fault.clone().map_or(Ok(()), Err)?;
        let map = &mut disk.live.0;
        for range in &batch.ranges {
            for (key, _) in map.clone().range(range.start.clone()..range.end.clone()) {
                map.remove(key);
            }
        }
        for Entry { key, value, is_new } in batch.entries() {
            let old = match value {
                Some(value) => map.insert(key.to_vec().into(), value.to_vec().into()),
                None => map.remove(key),
            };
            assert!(!is_new || old.is_none(), "{key:?} was promised to be new");
        }
        Ok(())
    }

    fn for_lookups(&self) -> &dyn Reader {
        self
    }

    fn snapshot(&self) -> Arc<dyn Reader> {
        Arc::new(self.0.lock().live.clone())
    }

    fn approximate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        let map = self.0.lock().live.0.clone();
        let pairs = ranges.iter().flat_map(|it| map.range(it.start.clone()..it.end.clone()));
        pairs.map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn pack(&self) -> Result<Box<dyn Packer>> {
        Ok(Box::new(MemoryPacker {
            store: self.clone(),
            contents: Contents::default(),
            closed: Arc::default(),
        }))
    }

    fn install(&self, parcel: ParcelId, ranges: &[KeyRange]) -> Result<()> {
        let mut disk = self.0.lock();
        disk.fault.clone().map_or(Ok(()), Err)?;
        let missing = || Error::Corrupt(format!("{parcel:?} is missing"));
        for (key, value) in disk.parcels.get(&parcel).ok_or_else(missing)?.0.clone() {
            assert!(ranges.iter().any(|it| it.contains(&key)), "{key:?} is out of its ranges");
            disk.live.0.insert(key, value);
        }
        disk.flushed = disk.live.clone();
        Ok(())
    }

    fn discard(&self, parcel: ParcelId) -> Result<()> {
        self.0.lock().parcels.remove(&parcel);
        Ok(())
    }

    fn parcels(&self) -> Result<Vec<ParcelId>> {
        Ok(self.0.lock().parcels.keys().copied().collect())
    }

    fn is_verified(&self) -> bool {
        !self.0.lock().is_unverified
    }

    fn flush(&self) -> Result<()> {
        let mut disk = self.0.lock();
        disk.fault.clone().map_or(Ok(()), Err)?;
        disk.flushed = disk.live.clone();
        Ok(())
    }
}

struct MemoryPacker {
    store: MemoryStore,
    contents: Contents,
    /// What the parcel's packers have left in it.
    closed: Arc<Mutex<Contents>>,
}

impl Packer for MemoryPacker {
    fn append(&mut self, pairs: &Pairs) -> Result<()> {
        if self.store.0.lock().is_nearly_full {
            return Err(Error::Io("too little room is left".into()));
        }
        pairs.try_for_each(|key, value| {
            let map = &mut self.contents.0;
            assert!(map.get_max().is_none_or(|(last, _)| **last < *key), "keys come in order");
            map.insert(key.to_vec().into(), value.to_vec().into());
            Ok(())
        })
    }

    fn fork(&self) -> Box<dyn Packer> {
        let (store, closed) = (self.store.clone(), self.closed.clone());
        Box::new(Self { store, contents: Contents::default(), closed })
    }

    fn close(self: Box<Self>) -> Result<()> {
        let closed = &mut self.closed.lock().0;
        for (key, value) in self.contents.0 {
            assert!(closed.insert(key, value).is_none(), "two packers have no key in common");
        }
        Ok(())
    }

    fn seal(self: Box<Self>) -> Result<ParcelId> {
        let (store, closed) = (self.store.clone(), self.closed.clone());
        self.close()?;
        let contents = Arc::into_inner(closed).expect("the others are closed").into_inner();
        let mut disk = store.0.lock();
        disk.sealed += 1;
        let parcel = ParcelId(disk.sealed);
        disk.parcels.insert(parcel, contents);
        Ok(parcel)
    }
}

#[derive(Clone, Default)]
struct Contents(OrdMap<Bytes, Bytes>);

impl Reader for Contents {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        Box::new(self.clone())
    }
}

impl Cursor for Contents {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        if start < end {
            let mut pairs = self.0.range::<_, [u8]>((Bound::Included(start), Bound::Excluded(end)));
            let _ = match order {
                Order::Forward => pairs.try_for_each(|(key, value)| visit(key, value)),
                Order::Reverse => pairs.rev().try_for_each(|(key, value)| visit(key, value)),
            };
        }
        Ok(())
    }
}
