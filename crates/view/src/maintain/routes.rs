//! Which results a source key's changes must reach.
//!
//! Most keys have a few readers, each with a *route*, and a change is taken to every one. A key that
//! has many gets a *crowd*, which its further readers join. A change to it is only added to the
//! crowd's log, so it costs the same for a hundred members as for a million. A member sees from the
//! crowd's [`Signal`] that it is behind, and takes the changes when it is next read.
//!
//! Invariant: a result has a route from each key that it reads, or is in its crowd, but never both.
//! A log holds every change to its key after `complete_after`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::SeqCst;

use tributary_epoch::Epoch;
use tributary_schema::KeyHash;

use super::changes::{Changes, Dated, size_of_changes};
use super::inventory::Slot;
use crate::parking::Signal;

/// A member that is further behind than a log goes is filled again.
const MOST_LOG_BYTES: usize = 256 << 10;
/// A guess at what an empty crowd takes.
const CROWD_SIZE: usize = 160;

pub struct Routes {
    routes: BTreeSet<(KeyHash, u32)>,
    crowds: BTreeMap<KeyHash, Crowd>,
    /// About this many readers of one key get routes.
    most_routes: usize,
    longest_log: usize,
    /// Of the crowds.
    bytes: usize,
}

#[derive(Default)]
struct Crowd {
    signal: Signal,
    members: usize,
    log: VecDeque<Dated>,
    log_bytes: usize,
    complete_after: Epoch,
}

impl Crowd {
    /// Returns the bytes freed.
    fn trim(&mut self, length: usize) -> usize {
        let before = self.log_bytes;
        while (self.log.len() > length || self.log_bytes > MOST_LOG_BYTES)
            && let Some((epoch, changes)) = self.log.pop_front()
        {
            self.log_bytes -= size_of_changes(&changes);
            self.complete_after = self.complete_after.max(epoch);
        }
        before - self.log_bytes
    }
}

impl Routes {
    pub fn new(most_routes: usize, longest_log: usize) -> Self {
        let (routes, crowds) = Default::default();
        Self { routes, crowds, most_routes, longest_log, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The results that have routes from a key.
    pub fn readers(&self, hash: KeyHash) -> impl Iterator<Item = Slot> {
        self.routes.range((hash, 0)..=(hash, u32::MAX)).map(|(_, slot)| *slot as Slot)
    }

    pub fn is_read(&self, hash: KeyHash) -> bool {
        self.readers(hash).next().is_some() || self.has_crowd(hash)
    }

    /// Every key that [is read](Self::is_read), some several times, and how many that makes.
    pub fn keys(&self) -> (impl Iterator<Item = KeyHash>, usize) {
        let routed = self.routes.iter().map(|(hash, _)| *hash);
        (routed.chain(self.crowds.keys().copied()), self.routes.len() + self.crowds.len())
    }

    pub fn has_crowd(&self, hash: KeyHash) -> bool {
        self.crowds.contains_key(&hash)
    }

    /// Returns whether the result joined a crowd, and so got no route.
    pub fn add(&mut self, hash: KeyHash, slot: Slot) -> bool {
        // Counting a key's routes takes time, so only one newcomer in several does.
        let counts = (hash.0 as usize ^ slot).is_multiple_of(1 + self.most_routes / 4);
        let is_full =
            counts && self.readers(hash).take(self.most_routes).count() == self.most_routes;
        if is_full && let Entry::Vacant(vacancy) = self.crowds.entry(hash) {
            vacancy.insert(Crowd::default());
            self.bytes += CROWD_SIZE;
        }
        match self.crowds.get_mut(&hash) {
            Some(crowd) => crowd.members += 1,
            None => return !self.routes.insert((hash, slot as u32)),
        }
        true
    }

    /// Returns whether the result left a crowd.
    pub fn remove(&mut self, hash: KeyHash, slot: Slot) -> bool {
        if self.routes.remove(&(hash, slot as u32)) {
            return false;
        }
        let Entry::Occupied(mut crowd) = self.crowds.entry(hash) else {
            unreachable!("a reader without a route is in a crowd");
        };
        crowd.get_mut().members -= 1;
        if crowd.get().members == 0 {
            self.bytes -= CROWD_SIZE + crowd.remove().log_bytes;
        }
        true
    }

    /// Gives a member of a crowd a route instead.
    pub fn single_out(&mut self, hash: KeyHash, slot: Slot) {
        self.remove(hash, slot);
        self.routes.insert((hash, slot as u32));
    }

    pub fn signal(&self, hash: KeyHash) -> Signal {
        self.crowds[&hash].signal.clone()
    }

    /// Logs the changes that came after `start`, and returns the signals to [`raise`] for them.
    pub fn log(&mut self, changes: &Changes, start: Epoch, end: Epoch) -> Vec<(Signal, Epoch)> {
        let mut signals = Vec::new();
        if self.crowds.is_empty() {
            return signals;
        }
        for hash in changes.by_hash.keys() {
            let Some(crowd) = self.crowds.get_mut(hash) else { continue };
            for (epoch, changes) in changes.since(*hash, start) {
                crowd.log.push_back((*epoch, changes.clone()));
                crowd.log_bytes += size_of_changes(changes);
                self.bytes += size_of_changes(changes);
                signals.push((crowd.signal.clone(), *epoch));
            }
            self.bytes -= crowd.trim(self.longest_log);
        }
        for (_, hash) in &changes.lost_keys {
            let Some(crowd) = self.crowds.get_mut(hash) else { continue };
            self.bytes -= crowd.trim(0);
            crowd.complete_after = end;
            signals.push((crowd.signal.clone(), end));
        }
        signals
    }

    /// A crowd's changes after an epoch, or `None` if some are no longer known.
    pub fn logged(&self, hash: KeyHash, after: Epoch) -> Option<impl Iterator<Item = &Dated>> {
        let Crowd { log, complete_after, .. } = &self.crowds[&hash];
        let first = log.partition_point(|(epoch, _)| *epoch <= after);
        (*complete_after <= after).then(|| log.range(first..))
    }
}

/// Parks every member that lacks the changes. The later in a step, the longer they can be read.
pub fn raise(signals: Vec<(Signal, Epoch)>) {
    signals.into_iter().for_each(|(signal, epoch)| _ = signal.fetch_max(epoch.0, SeqCst));
}
