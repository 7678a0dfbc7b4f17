//! Shared inputs: partial state for the source keys that many results read.
//!
//! Each holds the start of one key, once for the whole node, and takes that key's changes once. Fills
//! and steps read it in place of the shards, and joins keep no right rows of their own.
//!
//! Invariant: an input is exact at every epoch from its `since` to the table's `through`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tributary_epoch::Epoch;
use tributary_schema::{Blob, Change, Entries, Entry, KeyHash, Source, Window};
use tributary_shard::{KeyRange, ReadClass, ReadError, Shards};

use crate::policy::Frequency;

/// A key is shared once so many lookups have lately asked for it.
const COMMON: u8 = 4;
const MOST_ENTRIES: usize = 64;
const MOST_WANTED: usize = 256;
const OVERHEAD: usize = 224;

pub struct Inputs {
    table: papaya::HashMap<KeyHash, Input, FxBuildHasher>,
    through: AtomicU64,
    demand: Box<[Frequency]>,
    recorded: AtomicUsize,
    wanted: Mutex<Vec<(Arc<Source>, Blob)>>,
    /// The keys, in the order in which eviction considers them.
    clock: Mutex<VecDeque<KeyHash>>,
    bytes: AtomicUsize,
    budget: usize,
}

struct Input {
    source: Arc<Source>,
    key: Blob,
    since: Epoch,
    window: Window,
    is_used: AtomicBool,
}

impl Input {
    fn size(&self) -> usize {
        let size = |entry: &Entry| size_of::<Entry>() + entry.place.len() + entry.row.len();
        OVERHEAD + self.window.entries.iter().map(size).sum::<usize>()
    }

    /// None if the range runs past what it holds.
    fn read(&self, range: &KeyRange) -> Option<Window> {
        let all = &self.window.entries;
        let start =
            all.partition_point(|it| range.after.as_ref().is_some_and(|at| it.place <= *at));
        let within = |it: &&Entry| range.through.as_ref().is_none_or(|end| it.place <= *end);
        let entries: Entries =
            all[start..].iter().take_while(within).take(range.limit).cloned().collect();
        let is_whole = self.window.boundary.is_none()
            || range.through.as_ref().is_some_and(|end| self.window.covers(end));
        let last = entries.last().filter(|_| entries.len() == range.limit);
        let boundary = last.map(|last| last.place.clone());
        (is_whole || boundary.is_some()).then_some(Window { entries, boundary })
    }
}

impl Inputs {
    pub fn new(budget: usize, done: Epoch) -> Self {
        let demand = std::iter::repeat_with(Frequency::default).take(1024 + budget / 64).collect();
        let (table, recorded, wanted, clock, bytes) = Default::default();
        Self { table, through: done.0.into(), demand, recorded, wanted, clock, bytes, budget }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed) + self.demand.len()
    }

    pub fn holds(&self, hash: KeyHash) -> bool {
        self.table.pin().contains_key(&hash)
    }

    /// As [`Shards::lookup`], which is asked only for what is not here.
    pub async fn lookup(
        &self,
        shards: &Shards,
        source: &Arc<Source>,
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
    ) -> Result<Vec<Window>, ReadError> {
        let held = self.read(source, epoch, ranges);
        let lacking = ranges.iter().zip(&held).filter(|(_, held)| held.is_none());
        let rest: Vec<_> = lacking.map(|(range, _)| range.clone()).collect();
        let mut found = match rest.is_empty() {
            true => Vec::new().into_iter(),
            false => shards.lookup(source, epoch, &rest, class).await?.into_iter(),
        };
        Ok(held.into_iter().filter_map(|held| held.or_else(|| found.next())).collect())
    }

    fn read(&self, source: &Arc<Source>, epoch: Epoch, ranges: &[KeyRange]) -> Vec<Option<Window>> {
        let (is_reached, table) = (epoch.0 <= self.through.load(Acquire), self.table.pin());
        self.recorded.fetch_add(ranges.len(), Relaxed);
        let read = |range: &KeyRange| {
            let hash = KeyHash::of(source.id, &range.key);
            let Some(input) = table.get(&hash) else {
                // A key that is read alone is one result's own.
                if ranges.len() > 1 {
                    self.note_demand(source, &range.key, hash);
                }
                return None;
            };
            if !input.is_used.load(Relaxed) {
                input.is_used.store(true, Relaxed);
            }
            let is_ours = input.source.id == source.id && input.key == range.key;
            (is_ours && is_reached && input.since <= epoch).then(|| input.read(range))?
        };
        ranges.iter().map(read).collect()
    }

    fn note_demand(&self, source: &Arc<Source>, key: &Blob, hash: KeyHash) {
        let count = &self.demand[hash.0 as u32 as usize % self.demand.len()];
        if count.record() >= COMMON {
            count.halve();
            let mut wanted = self.wanted.lock();
            if wanted.len() < MOST_WANTED {
                wanted.push((source.clone(), Blob::copy(key)));
            }
        }
    }

    /// Takes one key's changes, the last of which are of `epoch`.
    pub fn apply<'a>(
        &self,
        hash: KeyHash,
        epoch: Epoch,
        changes: impl Iterator<Item = (&'a [u8], &'a Change)>,
    ) {
        let table = self.table.pin();
        let Some(old) = table.get(&hash) else { return };
        let mut window = old.window.clone();
        for (_, change) in changes.filter(|(key, _)| **key == *old.key) {
            window.apply(&old.source.definition, change);
        }
        self.put(hash, old.source.clone(), old.key.clone(), epoch, window);
    }

    fn put(&self, hash: KeyHash, source: Arc<Source>, key: Blob, since: Epoch, mut window: Window) {
        if window.entries.len() > MOST_ENTRIES {
            window.entries.truncate(MOST_ENTRIES);
            window.boundary = window.entries.last().map(|last| last.place.clone());
        }
        // A row must not keep alive the buffer that it came in.
        for Entry { place, row } in &mut window.entries {
            (*place, *row) = (Blob::copy(place), Blob::copy(row));
        }
        let input = Input { source, key, since, window, is_used: true.into() };
        self.bytes.fetch_add(input.size(), Relaxed);
        match self.table.pin().insert(hash, input) {
            Some(old) => _ = self.bytes.fetch_sub(old.size(), Relaxed),
            None => self.clock.lock().push_back(hash),
        }
    }

    pub fn remove(&self, hash: KeyHash) {
        self.bytes.fetch_sub(self.table.pin().remove(&hash).map_or(0, Input::size), Relaxed);
    }

    pub fn clear(&self) {
        std::mem::take(&mut *self.clock.lock()).into_iter().for_each(|hash| self.remove(hash));
    }

    /// Every input has taken its changes through `epoch`.
    pub fn reach(&self, epoch: Epoch) {
        self.through.store(epoch.0, Release);
    }

    /// Brings in the keys that have become common, and evicts to fit. `epoch` must be the last reached.
    pub async fn admit(&self, shards: &Shards, epoch: Epoch) {
        let mut wanted = std::mem::take(&mut *self.wanted.lock());
        wanted.sort_by_key(|(source, _)| source.id);
        for keys in wanted.chunk_by(|a, b| a.0.id == b.0.id) {
            let range = |(_, key): &(_, Blob)| KeyRange {
                limit: MOST_ENTRIES,
                ..KeyRange::all(key.clone())
            };
            let (source, ranges) = (&keys[0].0, keys.iter().map(range).collect::<Vec<_>>());
            let windows = shards.lookup(source, epoch, &ranges, ReadClass::Maintenance).await;
            for (range, window) in ranges.into_iter().zip(windows.into_iter().flatten()) {
                self.put(
                    KeyHash::of(source.id, &range.key),
                    source.clone(),
                    range.key,
                    epoch,
                    window,
                );
            }
        }
        self.evict();
    }

    fn evict(&self) {
        if self.recorded.load(Relaxed) > self.demand.len() {
            self.recorded.store(0, Relaxed);
            self.demand.iter().for_each(|count| _ = count.halve());
        }
        let (mut clock, table) = (self.clock.lock(), self.table.pin());
        while self.bytes.load(Relaxed) > self.budget
            && let Some(hash) = clock.pop_front()
        {
            match table.get(&hash).is_some_and(|input| input.is_used.swap(false, Relaxed)) {
                true => clock.push_back(hash),
                false => self.remove(hash),
            }
        }
    }
}
