//! The instances of subplans that several results [share](crate::circuit::dataflow::shared), and what they weigh.
//!
//! A result holds only an instance's rows, and can open it again. So an instance may go at any time, and
//! nobody counts its readers: it goes once no result reads its source keys, or to make room for others.
//!
//! Invariant: whatever is in the table is charged to the node and to its cache, until it is freed.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Bug, Host};
use tributary_schema::{Cache, KeyHash};

/// Instances take at most this share of the budget.
const SHARE: usize = 4;
/// So many heavy instances are remembered, in case another key opens one of them too.
const SIGHTINGS: usize = 4096;
/// The result that last used an instance may take this long to be let in.
const GRACE: Duration = Duration::from_secs(2);

/// Where an operator lies in its plan, and the values that it reads of its environment, encoded.
pub type Name = (usize, Vec<u8>);

/// Its holder steps it. It is empty if that has failed.
pub type Seat<T> = Arc<tokio::sync::Mutex<Option<Instance<T>>>>;

pub struct Instance<T> {
    pub state: T,
    /// It is exact at every epoch from the one to the other.
    pub epoch: Epoch,
    pub through: Epoch,
    /// Once for each scan that reads it, in order.
    pub keys: Vec<KeyHash>,
    pub charge: Charge,
}

/// Bytes that count for a node and for a cache.
pub struct Charge(usize, [Arc<AtomicUsize>; 2]);

impl Charge {
    fn set(&mut self, bytes: usize) {
        let growth = bytes.wrapping_sub(std::mem::replace(&mut self.0, bytes));
        self.1.iter().for_each(|total| _ = total.fetch_add(growth, Relaxed));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

struct Entry<T> {
    /// It keeps the plan where the name says.
    cache: Arc<Cache>,
    seat: Seat<T>,
    /// When, and as which use of the table.
    used: (Instant, u64),
}

struct Table<T> {
    entries: FxHashMap<Name, Entry<T>>,
    /// By the hash of a name's values: that of the key which last opened it alone.
    sightings: FxHashMap<(usize, u64), u64>,
    uses: u64,
}

pub struct Subplans<T> {
    host: Host,
    cluster: Cluster,
    table: Mutex<Table<T>>,
    bytes: Arc<AtomicUsize>,
    most_bytes: usize,
    /// See [`Thresholds::least_shared`](crate::Thresholds::least_shared).
    pub least_bytes: usize,
}

impl<T> Subplans<T> {
    pub fn new(host: Host, cluster: Cluster, budget: usize, least_bytes: usize) -> Self {
        let (entries, sightings, uses, bytes) = Default::default();
        let table = Mutex::new(Table { entries, sightings, uses });
        Self { host, cluster, table, bytes, most_bytes: budget / SHARE, least_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// None if there is no room, in which case its result keeps the instance to itself.
    pub fn charge(&self, cache: &Arc<AtomicUsize>, bytes: usize) -> Option<Charge> {
        let mut charge = Charge(0, [self.bytes.clone(), cache.clone()]);
        self.recharge(&mut charge, bytes).then_some(charge)
    }

    /// The same for an instance that has been stepped. Returns whether there is room.
    pub fn recharge(&self, charge: &mut Charge, bytes: usize) -> bool {
        let fits = bytes <= charge.0 || self.bytes() + (bytes - charge.0) <= self.most_bytes;
        if fits {
            charge.set(bytes);
        }
        fits
    }

    pub fn find(&self, name: &Name) -> Option<Seat<T>> {
        let Table { entries, uses, .. } = &mut *self.table.lock();
        let entry = entries.get_mut(name)?;
        *uses += 1;
        entry.used = (Instant::now(), *uses);
        Some(entry.seat.clone())
    }

    /// Notes that a `key` has opened a heavy instance, and returns whether another has lately.
    pub fn is_wanted_by_two(&self, (place, values): &Name, key: u64) -> bool {
        let sightings = &mut self.table.lock().sightings;
        if sightings.len() == SIGHTINGS {
            sightings.clear();
        }
        *sightings.entry((*place, xxhash_rust::xxh3::xxh3_64(values))).or_insert(key) != key
    }

    pub fn seat(&self, cache: &Arc<Cache>, name: Name) -> Seat<T> {
        let Table { entries, uses, .. } = &mut *self.table.lock();
        *uses += 1;
        let new =
            || Entry { cache: cache.clone(), seat: Seat::default(), used: (Instant::now(), *uses) };
        entries.entry(name).or_insert_with(new).seat.clone()
    }

    /// `true` proves that an instance is exact at `epoch`, by what the frames say of its keys.
    pub fn is_exact(&self, cache: &Cache, instance: &mut Instance<T>, epoch: Epoch) -> bool {
        let (after, through) = match epoch {
            _ if epoch < instance.epoch => (epoch, instance.epoch),
            _ if epoch > instance.through && !self.host.has_bug(Bug::SubplanGoesStale) => {
                (instance.through, epoch)
            }
            _ => return true,
        };
        let is_same = |source: &_| {
            let touches = |hash: &KeyHash| self.cluster.touches(*source, *hash, after, through);
            // The frames after a source was dropped are silent about it, whatever changed.
            instance.keys.iter().all(|hash| touches(hash).is_ok_and(|all| all.is_empty()))
                && self.cluster.schema().sources.contains_key(source)
        };
        let is_exact = cache.sources.iter().all(is_same);
        if is_exact {
            instance.through = instance.through.max(epoch);
        }
        is_exact
    }

    /// Takes out the instances of some caches. They may take long to free.
    pub fn remove(&self, is_doomed: impl Fn(&Cache) -> bool) -> Vec<Seat<T>> {
        self.remove_if(|entry| is_doomed(&entry.cache))
    }

    /// The same for those that no result can be reading, and for the one least used if room is short.
    pub fn remove_unused(&self, is_read: impl Fn(KeyHash) -> bool) -> Vec<Seat<T>> {
        let (now, is_short) =
            (Instant::now(), self.bytes() > self.most_bytes - self.most_bytes / 8);
        let oldest =
            self.table.lock().entries.values().map(|it| it.used).min().filter(|_| is_short);
        let is_unread = |it: &Instance<T>| !it.keys.first().is_some_and(|hash| is_read(*hash));
        let is_idle =
            |it: &Entry<T>| it.seat.try_lock().is_ok_and(|it| it.as_ref().is_none_or(is_unread));
        self.remove_if(|it| it.used.0 + GRACE <= now && (Some(it.used) == oldest || is_idle(it)))
    }

    fn remove_if(&self, goes: impl Fn(&Entry<T>) -> bool) -> Vec<Seat<T>> {
        let gone = Vec::from_iter(
            self.table.lock().entries.extract_if(|_, it| goes(it)).map(|(_, it)| it.seat),
        );
        for mut held in gone.iter().filter_map(|seat| seat.try_lock().ok()) {
            held.iter_mut().for_each(|instance| instance.charge.set(0));
        }
        gone
    }
}
