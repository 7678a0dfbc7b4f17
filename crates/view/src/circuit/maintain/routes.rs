//! Which results a source key's changes must reach.
//!
//! Most keys have a few readers, each with a *route*, and a step visits every one. A key that has many gets
//! a [crowd](super::feed), which its further readers join. A change to it then costs the same for a hundred
//! members as for a million: each sees from the crowd's [`Signal`] that it is behind, when it is next read.
//!
//! Invariant: a result has a route from each key that it reads, or is in its crowd, but never both.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use tributary_epoch::Epoch;
use tributary_schema::KeyHash;

use super::feed::Feed;
use super::inventory::Slot;
use crate::circuit::resident::parking::Signal;

pub struct Routes {
    routes: BTreeSet<(KeyHash, Slot)>,
    /// About this many readers of one key get routes.
    most_routes: usize,
    pub feed: Feed,
}

impl Routes {
    pub fn new(most_routes: usize, feed: Feed) -> Self {
        Self { routes: BTreeSet::new(), most_routes, feed }
    }

    /// The results that have routes from a key.
    pub fn readers(&self, hash: KeyHash) -> impl Iterator<Item = Slot> {
        self.routes.range((hash, 0)..=(hash, Slot::MAX)).map(|(_, slot)| *slot)
    }

    pub fn is_read(&self, hash: KeyHash) -> bool {
        self.readers(hash).next().is_some() || self.has_crowd(hash)
    }

    /// Every key that [is read](Self::is_read), some several times, and how many that makes.
    pub fn keys(&self) -> (impl Iterator<Item = KeyHash>, usize) {
        let (routed, (logged, logs)) =
            (self.routes.iter().map(|(hash, _)| *hash), self.feed.keys());
        (routed.chain(logged), self.routes.len() + logs)
    }

    pub fn has_crowd(&self, hash: KeyHash) -> bool {
        self.feed.signal(hash).is_some()
    }

    /// Returns whether the result joined a crowd, and so got no route.
    pub fn add(&mut self, hash: KeyHash, slot: Slot) -> bool {
        // Counting a key's routes takes time, so only one newcomer in several does.
        let counts = (hash.0 ^ slot).is_multiple_of(1 + self.most_routes as u64 / 4);
        let is_full = || self.readers(hash).take(self.most_routes).count() == self.most_routes;
        let joins = self.has_crowd(hash) || counts && is_full();
        match joins {
            true => self.feed.join_crowd(hash),
            false => _ = self.routes.insert((hash, slot)),
        }
        joins
    }

    /// Returns whether the result left a crowd.
    pub fn remove(&mut self, hash: KeyHash, slot: Slot) -> bool {
        let was_member = !self.routes.remove(&(hash, slot));
        if was_member {
            self.feed.leave_crowd(hash);
        }
        was_member
    }

    /// Gives a member of a crowd a route instead.
    pub fn single_out(&mut self, hash: KeyHash, slot: Slot) {
        self.remove(hash, slot);
        self.routes.insert((hash, slot));
    }
}

/// Parks every member that lacks the changes. The later in a step, the longer they can be read.
pub fn raise(signals: Vec<(Signal, Epoch)>) {
    signals.into_iter().for_each(|(signal, epoch)| _ = signal.fetch_max(epoch.0, SeqCst));
}
