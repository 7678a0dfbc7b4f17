//! What recent entries overwrote, so that a reader can see the store as it was.
//!
//! A key's value at a position is the one kept by its first item after that position or, if there
//! is none, what the store holds. That is true whether or not the store has the later writes yet,
//! so a reader needs no snapshot, only this order: the writer records items *before* it writes the
//! store, and the reader consults them *after* it has read the store.
//!
//! Items are chained by the slot of their key's [`BucketId`], newest first, as in a hash table.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Bytes, BytesMut};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tributary_epoch::Position;
use tributary_store::PREFIX_LEN;

use super::layout::{BucketId, space_of};
use crate::ReadFailure;

/// Each replica has 48 KiB of slots. Buckets that share one only lengthen each other's walks.
const SLOT_BITS: u32 = 11;
/// Items are copied into blocks. Keeping the writer's own small allocations alive for seconds
/// would leave the allocator handing out cold memory to everything else.
const BLOCK_BYTES: usize = 16 << 10;

/// Values by key, where `None` says that the key is absent.
pub(super) type Images = BTreeMap<Bytes, Option<Bytes>>;

pub(super) struct Undo {
    /// The last position that wrote to each slot.
    touched: Box<[AtomicU64]>,
    /// The last of those. Unlike them, it is likely to be in the processor's cache.
    newest: AtomicU64,
    chains: RwLock<Chains>,
    max_bytes: usize,
}

struct Chains {
    items: VecDeque<Item>,
    /// The serial number of `items[0]`.
    first: u64,
    heads: Box<[Link]>,
    bytes: usize,
    /// Every overwrite after this position is still here, unless `lost` says otherwise.
    floor: Position,
    /// For each space, the last overwrite that is gone. A read of one table outlives the undo
    /// of writes to others.
    lost: FxHashMap<u32, Position>,
    /// For each space, the last entry that emptied it without keeping anything here.
    wiped: FxHashMap<u32, Position>,
    block: BytesMut,
}

struct Item {
    position: Position,
    /// The key, then the value that it had, if it `existed`.
    data: Bytes,
    key_length: u32,
    existed: bool,
    previous: Link,
}

/// It outlives the item that it points to, and so tells a reader whether it has missed anything.
#[derive(Clone, Copy, Default)]
struct Link {
    serial: u64,
    position: Position,
}

fn slot(bucket: BucketId) -> usize {
    (bucket.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_BITS)) as usize
}

impl Item {
    fn bytes(&self) -> usize {
        size_of::<Item>() + self.data.len()
    }
}

impl Undo {
    pub fn new(max_bytes: usize) -> Self {
        let chains = Chains {
            items: VecDeque::new(),
            first: 1,
            heads: vec![Link::default(); 1 << SLOT_BITS].into(),
            bytes: 0,
            floor: Position(0),
            lost: FxHashMap::default(),
            wiped: FxHashMap::default(),
            block: BytesMut::new(),
        };
        let touched = (0..1 << SLOT_BITS).map(|_| AtomicU64::new(0)).collect();
        Self { touched, newest: AtomicU64::new(0), chains: RwLock::new(chains), max_bytes }
    }

    /// Starts again, knowing only that nothing was overwritten after `position`.
    pub fn reset(&self, position: Position) {
        let mut chains = self.chains.write();
        chains.first += chains.items.len() as u64;
        chains.items = VecDeque::new();
        chains.heads.fill(Link { serial: 0, position });
        chains.bytes = 0;
        chains.floor = position;
        chains.lost.clear();
        chains.wiped.clear();
        self.newest.store(position.0, Ordering::SeqCst);
        self.touched.iter().for_each(|slot| slot.store(position.0, Ordering::SeqCst));
    }

    /// When full it forgets the oldest items, but never those of this position.
    pub fn record<'a>(
        &self,
        position: Position,
        overwritten: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) {
        let mut chains = self.chains.write();
        let last = chains.items.back().map(|item| item.position);
        assert!(last <= Some(position), "readers walk the items from the newest to the oldest");
        while chains.bytes > self.max_bytes && chains.items[0].position < position {
            chains.pop();
        }
        self.newest.store(position.0, Ordering::Release);
        for (key, before) in overwritten {
            let slot = slot(BucketId::of(key));
            chains.push(slot, position, key, before);
            self.touched[slot].store(position.0, Ordering::Release);
        }
    }

    /// From now on, a space cannot be read as it was before `position`.
    pub fn wipe(&self, space: u32, position: Position) {
        self.chains.write().wiped.insert(space, position);
        self.newest.store(position.0, Ordering::SeqCst);
        self.touched.iter().for_each(|slot| slot.store(position.0, Ordering::SeqCst));
    }

    /// Forgets what is only needed to read before `position`.
    pub fn release(&self, position: Position) {
        // In slices, so that apply never waits long for the lock.
        loop {
            let mut chains = self.chains.write();
            for _ in 0..1024 {
                if chains.items.front().is_none_or(|item| item.position > position) {
                    let keep = (chains.items.len() * 4).max(1024);
                    chains.items.shrink_to(keep);
                    return;
                }
                chains.pop();
            }
        }
    }

    /// The values at `position` of the keys that have changed since and that `wanted` accepts. They
    /// all start with `prefix`, which is at least a space. `None` is the quick way to say that none has.
    pub fn images(
        &self,
        prefix: &[u8],
        position: Position,
        wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Images>, ReadFailure> {
        let slot = (prefix.len() >= PREFIX_LEN).then(|| slot(BucketId::of(prefix)));
        let is_older = |last: &AtomicU64| last.load(Ordering::Acquire) <= position.0;
        if slot.is_some_and(|slot| is_older(&self.newest) || is_older(&self.touched[slot])) {
            return Ok(None);
        }
        let mut images = Images::new();
        let mut visit = |Item { data, key_length, existed, .. }: &Item| {
            let split = *key_length as usize;
            if data[..split].starts_with(prefix) && wanted(&data[..split]) {
                images.insert(data.slice(..split), existed.then(|| data.slice(split..)));
            }
        };
        let (chains, space) = (self.chains.read(), space_of(prefix));
        if chains.is_wiped_since(space, position) {
            return Err(ReadFailure::TooOld);
        }
        match slot {
            Some(slot) => chains.walk(space, slot, position, &mut visit)?,
            None => chains.walk_all(space, position, &mut visit)?,
        }
        Ok(Some(images))
    }

    /// Whether a space has been emptied since `position`, and no images were kept of that.
    pub fn is_wiped_since(&self, space: u32, position: Position) -> bool {
        self.chains.read().is_wiped_since(space, position)
    }
}

impl Chains {
    fn is_wiped_since(&self, space: u32, position: Position) -> bool {
        self.wiped.get(&space).is_some_and(|wiped| position < *wiped)
    }

    fn push(&mut self, slot: usize, position: Position, key: &[u8], before: Option<&[u8]>) {
        let value = before.unwrap_or_default();
        if self.block.capacity() < key.len() + value.len() {
            self.block = BytesMut::with_capacity(BLOCK_BYTES.max(key.len() + value.len()));
        }
        self.block.extend_from_slice(key);
        self.block.extend_from_slice(value);
        let link = Link { serial: self.first + self.items.len() as u64, position };
        let item = Item {
            position,
            data: self.block.split().freeze(),
            key_length: key.len().try_into().expect("a key came in one message"),
            existed: before.is_some(),
            previous: std::mem::replace(&mut self.heads[slot], link),
        };
        self.bytes += item.bytes();
        self.items.push_back(item);
    }

    fn pop(&mut self) {
        let item = self.items.pop_front().expect("only items take up bytes");
        self.first += 1;
        self.bytes -= item.bytes();
        self.lost.insert(space_of(&item.data), item.position);
    }

    fn walk(
        &self,
        space: u32,
        slot: usize,
        after: Position,
        visit: &mut impl FnMut(&Item),
    ) -> Result<(), ReadFailure> {
        let mut link = self.heads[slot];
        while link.position > after {
            // The rest of the chain is gone, but it may have had only other spaces' items.
            let Some(index) = link.serial.checked_sub(self.first) else {
                return self.check_kept(space, after);
            };
            let item = &self.items[index as usize];
            visit(item);
            link = item.previous;
        }
        Ok(())
    }

    fn walk_all(
        &self,
        space: u32,
        after: Position,
        visit: &mut impl FnMut(&Item),
    ) -> Result<(), ReadFailure> {
        self.check_kept(space, after)?;
        self.items.iter().rev().take_while(|item| item.position > after).for_each(visit);
        Ok(())
    }

    /// Fails unless every overwrite in `space` after that position is still here.
    fn check_kept(&self, space: u32, after: Position) -> Result<(), ReadFailure> {
        let lost = *self.lost.get(&space).unwrap_or(&self.floor);
        if after < lost { Err(ReadFailure::TooOld) } else { Ok(()) }
    }
}
