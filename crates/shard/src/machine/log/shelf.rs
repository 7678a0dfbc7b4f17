//! The decoded records that a node keeps for all its replicas, beyond the newest few of each.
//!
//! Invariant: they take no more than the budget, or there is only one. None outlasts two sweeps unread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tributary_epoch::Position;
use tributary_host::{Counter, Metrics};

use super::Logged;

/// Room for the largest transaction, even where one node has all its shards.
const BUDGET: usize = 512 << 20;

/// One replica's log, from one load of its store to the next.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct LogId(u64);

/// Decoded records of change logs. The replicas of one node share one.
pub struct Shelf {
    budget: usize,
    last_log: AtomicU64,
    items: Mutex<Items>,
    pub(super) decoded_bytes: Counter,
    pub(super) changes_read: Counter,
}

/// What readers of change logs have done so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogWork {
    /// Of records that had to come from the store.
    pub decoded_bytes: u64,
    /// How many changes and prepared rows they went through.
    pub changes_read: u64,
}

#[derive(Default)]
struct Items {
    by_position: FxHashMap<(LogId, Position), Item>,
    bytes: usize,
    /// Counts every use.
    clock: u64,
    swept_at: u64,
}

struct Item {
    record: Arc<Logged>,
    bytes: usize,
    used_at: u64,
}

impl Default for Shelf {
    fn default() -> Self {
        Self::with_budget(BUDGET)
    }
}

impl Shelf {
    /// One that keeps about this many bytes of memory at most.
    pub fn with_budget(budget: usize) -> Self {
        let (last_log, items, decoded_bytes, changes_read) = Default::default();
        Self { budget, last_log, items, decoded_bytes, changes_read }
    }

    pub(crate) fn publish(self: &Arc<Self>, metrics: &Metrics) {
        let help = "Bytes of change logs that were decoded, as they were no longer in memory.";
        metrics.enlist("tributary_change_log_decoded_bytes_total", help, &self.decoded_bytes);
        let help = "Changes that pulls and lookups read from change logs.";
        metrics.enlist("tributary_change_log_changes_read_total", help, &self.changes_read);
        let (help, this) = ("Memory of large or old records of change logs.", self.clone());
        metrics.gauge_fn("tributary_change_log_memory_bytes", help, move || this.bytes() as f64);
    }

    /// Since it was made.
    pub fn work(&self) -> LogWork {
        LogWork { decoded_bytes: self.decoded_bytes.get(), changes_read: self.changes_read.get() }
    }

    /// The memory of its records.
    pub fn bytes(&self) -> usize {
        self.items.lock().bytes
    }

    /// Frees what nobody has read since the last sweep. That can take many milliseconds.
    pub fn sweep(&self) {
        let mut items = self.items.lock();
        let now = items.clock;
        let last = std::mem::replace(&mut items.swept_at, now);
        let unread = items.take_through(last);
        drop(items);
        drop(unread);
    }

    pub(super) fn new_log(&self) -> LogId {
        LogId(self.last_log.fetch_add(1, Ordering::Relaxed) + 1)
    }

    pub(super) fn get(&self, log: LogId, position: Position) -> Option<Arc<Logged>> {
        let Items { by_position, clock, .. } = &mut *self.items.lock();
        let item = by_position.get_mut(&(log, position))?;
        *clock += 1;
        item.used_at = *clock;
        Some(item.record.clone())
    }

    /// `stored` is the record's size in the store.
    pub(super) fn put(&self, log: LogId, record: Arc<Logged>, stored: usize) {
        let (id, bytes, mut items) =
            ((log, record.position), record.memory(stored), self.items.lock());
        if items.by_position.contains_key(&id) {
            return;
        }
        let mut evicted = Vec::new();
        if items.bytes + bytes > self.budget {
            // More goes than must, so that the sort is seldom needed.
            evicted = items.shrink_to((self.budget - self.budget / 8).saturating_sub(bytes));
        }
        items.clock += 1;
        items.bytes += bytes;
        let used_at = items.clock;
        items.by_position.insert(id, Item { record, bytes, used_at });
        drop(items);
        drop(evicted);
    }
}

impl Items {
    /// Takes out those that were read longest ago.
    fn shrink_to(&mut self, most: usize) -> Vec<Item> {
        let mut uses = Vec::from_iter(self.by_position.values().map(|it| (it.used_at, it.bytes)));
        uses.sort_unstable();
        let mut kept = 0;
        let newest_to_go = uses.into_iter().rfind(|(_, bytes)| {
            kept += bytes;
            kept > most
        });
        newest_to_go.map_or(Vec::new(), |(used_at, _)| self.take_through(used_at))
    }

    fn take_through(&mut self, used_at: u64) -> Vec<Item> {
        let taken = self.by_position.extract_if(|_, it| it.used_at <= used_at);
        let taken = Vec::from_iter(taken.map(|(_, item)| item));
        self.bytes -= taken.iter().map(|it| it.bytes).sum::<usize>();
        self.by_position.shrink_to(2 * self.by_position.len());
        taken
    }
}
