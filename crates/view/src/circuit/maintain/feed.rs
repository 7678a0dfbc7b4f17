//! One log of changes for each source key that some reader is behind on, and that reader's place in it.
//!
//! A reader's *cursor* on a key is the epoch through which it has taken that key's
//! changes. What follows the cursor is [known](Standing), or has a *hole* where a pull is late or has failed.
//! That is all there is to being parked, waiting for a shard, and having lost a change.
//!
//! Most cursors *pin* their log, and it goes with the last of them. The members of a *crowd* are too many to
//! visit, so theirs do not. A crowd's log keeps a bounded tail instead, and a [`Signal`] tells them of a change.
//!
//! The feed does no I/O, reads no clock, and knows nothing of its readers.
//!
//! Invariant: after a pinned cursor, and after a log's `gap`, the log has every change that it was told of, or a hole in its place.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_schema::{KeyHash, SourceId};

use super::changes::{Backlog, Changes, Dated, Name, Weight, size_of_changes};
use crate::circuit::resident::parking::Signal;

/// A member that is further behind than its crowd's log goes is filled again.
const MOST_CROWD_BYTES: usize = 256 << 10;
/// An empty log in a table that is half full, and its first few places.
const LOG_SIZE: usize = 320;
/// An entry of a hash table that is half full.
const CURSOR_SIZE: usize = 48;

/// A stretch of epochs that has logs of its own. The changes that a step's newcomers have missed are gathered
/// again, apart from all others, so that no other reader waits for those or is lost with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Run(u64);

impl Run {
    /// That of the steps themselves, which has no end.
    pub const CURRENT: Run = Run(0);
}

/// A log, and an epoch through which its changes have been taken.
pub type Cursor = ((Run, KeyHash), Epoch);

/// What is known of the changes after some cursors. A worse one is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Known,
    /// Some are still being pulled. The reader stays behind, and so is not read.
    NotYet,
    /// Some could not be learned, or have been forgotten. The reader has to go.
    Gone,
}

/// What was gathered of one run, up to an epoch.
pub struct News<'a> {
    pub run: Run,
    pub through: Epoch,
    pub changes: &'a Changes,
    /// The hashes of the keys that are late or lost.
    unknown: FxHashSet<KeyHash>,
}

impl<'a> News<'a> {
    pub fn new(run: Run, through: Epoch, changes: &'a Changes) -> Self {
        let unknown = changes.late_keys.iter().chain(&changes.lost_keys).map(|(_, hash)| *hash);
        Self { run, through, changes, unknown: unknown.collect() }
    }

    /// Each key that it says anything of, once, in no order.
    pub fn hashes(&self) -> impl Iterator<Item = KeyHash> {
        let known = self.changes.by_hash.keys().filter(|hash| !self.unknown.contains(hash));
        known.chain(&self.unknown).copied()
    }

    pub fn has_after(&self, hash: KeyHash, after: Epoch) -> bool {
        self.changes.since(hash, after).next().is_some() || self.has_hole(hash, after)
    }

    fn has_hole(&self, hash: KeyHash, after: Epoch) -> bool {
        after < self.through && self.unknown.contains(&hash)
    }

    /// A hole counts as one change.
    fn weigh(&self, hash: KeyHash, after: Epoch) -> Weight {
        let mut weight = Weight::default();
        self.changes.since(hash, after).for_each(|(_, changes)| weight.add(changes));
        weight.changes += usize::from(self.has_hole(hash, after));
        weight
    }
}

/// The pulls of some [`News`] that were late, now that they have ended.
pub struct Delivery {
    pub run: Run,
    pub through: Epoch,
    pub names: FxHashSet<Name>,
    pub changes: Changes,
}

/// One reader's pinned cursors. They have to be [released](Feed::release).
#[derive(Default)]
pub struct Cursors {
    pinned: FxHashMap<(Run, KeyHash), Epoch>,
    /// Of the changes after them.
    pub weight: Weight,
}

impl Cursors {
    pub fn iter(&self) -> impl Iterator<Item = Cursor> + Clone {
        self.pinned.iter().map(|(log, after)| (*log, *after))
    }
}

/// Stands for one source's changes up to an epoch, and after the end of the news before.
struct Hole {
    source: SourceId,
    through: Epoch,
    standing: Standing,
}

#[derive(Default)]
struct Log {
    /// Oldest first.
    changes: VecDeque<Dated>,
    bytes: usize,
    holes: Vec<Hole>,
    /// Changes through this epoch may have been dropped.
    gap: Epoch,
    /// How many cursors are at each epoch, in order.
    pins: SmallVec<[(Epoch, u32); 1]>,
    /// With the number of its members.
    crowd: Option<(Signal, usize)>,
}

impl Log {
    fn size(&self) -> usize {
        LOG_SIZE + self.bytes + self.holes.len() * size_of::<Hole>()
    }

    fn push(&mut self, dated: &Dated) {
        self.bytes += size_of_changes(&dated.1);
        self.changes.push_back(dated.clone());
    }

    fn pin(&mut self, epoch: Epoch) {
        match self.pins.binary_search_by_key(&epoch, |pin| pin.0) {
            Ok(at) => self.pins[at].1 += 1,
            Err(at) => self.pins.insert(at, (epoch, 1)),
        }
    }

    fn unpin(&mut self, epoch: Epoch) {
        let at = self.pins.binary_search_by_key(&epoch, |pin| pin.0).expect("it was pinned");
        self.pins[at].1 -= 1;
        if self.pins[at].1 == 0 {
            self.pins.remove(at);
        }
    }

    /// Drops what no pinned cursor needs, but for a crowd's tail of at most `longest` changes.
    fn trim(&mut self, longest: usize) {
        let (floor, longest) =
            (self.pins.first().map(|pin| pin.0), self.crowd.as_ref().map_or(0, |_| longest));
        let is_free = |epoch| floor.is_none_or(|floor| epoch <= floor);
        let is_over = |hole: &Hole| longest == 0 || hole.standing == Standing::Gone;
        for hole in self.holes.extract_if(.., |hole| is_free(hole.through) && is_over(hole)) {
            self.gap = self.gap.max(hole.through);
        }
        while let Some(&(epoch, ref changes)) = self.changes.front()
            && is_free(epoch)
            && (self.changes.len() > longest || self.bytes > MOST_CROWD_BYTES || epoch <= self.gap)
        {
            self.bytes -= size_of_changes(changes);
            self.gap = self.gap.max(epoch);
            self.changes.pop_front();
        }
    }

    fn standing(&self, after: Epoch, is_read: &impl Fn(SourceId) -> bool) -> Standing {
        let holes = self.holes.iter().filter(|hole| hole.through > after && is_read(hole.source));
        let least = if after < self.gap { Standing::Gone } else { Standing::Known };
        holes.map(|hole| hole.standing).fold(least, Standing::max)
    }
}

pub struct Feed {
    logs: BTreeMap<(Run, KeyHash), Log>,
    /// The longest tail of a crowd.
    longest: usize,
    last_run: Run,
    holes: usize,
    bytes: usize,
}

impl Feed {
    pub fn new(longest: usize) -> Self {
        Self { logs: BTreeMap::new(), longest, last_run: Run::CURRENT, holes: 0, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn new_run(&mut self) -> Run {
        self.last_run.0 += 1;
        self.last_run
    }

    /// Changes a log, which exists for as long as it has a pin or a crowd.
    fn edit<T>(&mut self, id: (Run, KeyHash), change: impl FnOnce(&mut Log) -> T) -> T {
        let log = self.logs.entry(id).or_insert_with(|| {
            self.bytes += LOG_SIZE;
            Log::default()
        });
        (self.bytes, self.holes) = (self.bytes - log.size(), self.holes - log.holes.len());
        let result = change(log);
        if log.pins.is_empty() && log.crowd.is_none() {
            self.logs.remove(&id);
        } else {
            (self.bytes, self.holes) = (self.bytes + log.size(), self.holes + log.holes.len());
        }
        result
    }

    /// Has a reader, which is exact at `after` or has a cursor there already, follow a key through the
    /// `news` that the feed is about to [hear](Self::hear). Returns whether those have anything for it.
    pub fn follow(
        &mut self,
        cursors: &mut Cursors,
        news: &News,
        hash: KeyHash,
        after: Epoch,
    ) -> bool {
        let weight = news.weigh(hash, after);
        if weight.changes > 0
            && let Entry::Vacant(vacancy) = cursors.pinned.entry((news.run, hash))
        {
            vacancy.insert(after);
            self.bytes += CURSOR_SIZE;
            self.edit((news.run, hash), |log| log.pin(after));
        }
        cursors.weight += weight;
        weight.changes > 0
    }

    /// Logs the changes of the keys that are followed or have crowds. Returns the crowds' signals, each with
    /// the epoch to which it has to be raised.
    pub fn hear(&mut self, news: &News) -> Vec<(Signal, Epoch)> {
        let Changes { late_keys, lost_keys, .. } = news.changes;
        let late = late_keys.iter().map(|name| (name, Standing::NotYet));
        for (&(source, hash), standing) in
            late.chain(lost_keys.iter().map(|it| (it, Standing::Gone)))
        {
            let hole = Hole { source, through: news.through, standing };
            self.edit((news.run, hash), |log| log.holes.push(hole));
        }
        let (mut signals, longest) = (Vec::new(), self.longest);
        for hash in news.hashes() {
            if !self.logs.contains_key(&(news.run, hash)) {
                continue;
            }
            self.edit((news.run, hash), |log| {
                news.changes.since(hash, Epoch(0)).for_each(|dated| log.push(dated));
                if let Some((signal, _)) = &log.crowd {
                    let last = log.changes.back().filter(|_| !news.unknown.contains(&hash));
                    signals.push((signal.clone(), last.map_or(news.through, |last| last.0)));
                }
                log.trim(longest);
            });
        }
        signals
    }

    /// Fills the holes that waited for these pulls, or gives them up.
    pub fn deliver(&mut self, Delivery { run, through, names, changes }: &Delivery) {
        let longest = self.longest;
        for name @ &(source, hash) in names {
            self.edit((*run, hash), |log| {
                let is_it = |it: &Hole| {
                    (it.source, it.through, it.standing) == (source, *through, Standing::NotYet)
                };
                let Some(at) = log.holes.iter().position(is_it) else { return };
                if changes.lost_keys.contains(name) {
                    log.holes[at].standing = Standing::Gone;
                } else {
                    log.holes.swap_remove(at);
                    let own = changes.since(hash, log.gap).filter(|it| it.1.source == source);
                    own.for_each(|dated| log.push(dated));
                    log.changes.make_contiguous().sort_by_key(|(epoch, _)| *epoch);
                }
                log.trim(longest);
            });
        }
    }

    /// Whether some log has a hole. If none has, all pinned cursors are [`Standing::Known`].
    pub fn has_holes(&self) -> bool {
        self.holes > 0
    }

    /// For a reader that reads only some sources: another's key may have the same hash.
    pub fn standing(
        &self,
        cursors: impl Iterator<Item = Cursor>,
        is_read: impl Fn(SourceId) -> bool,
    ) -> Standing {
        let each = cursors.map(|(id, after)| self.log(id).standing(after, &is_read));
        each.fold(Standing::Known, Standing::max)
    }

    /// The changes after the cursors, which are all of them only if those are [`Standing::Known`].
    pub fn read(&self, cursors: impl Iterator<Item = Cursor>) -> Backlog {
        let mut backlog = Backlog::default();
        for (id, after) in cursors {
            let changes = &self.log(id).changes;
            let first = changes.partition_point(|(epoch, _)| *epoch <= after);
            changes.range(first..).for_each(|dated| backlog.push(id.1, dated));
        }
        backlog
    }

    fn log(&self, id: (Run, KeyHash)) -> &Log {
        self.logs.get(&id).expect("a cursor pins its log, or is in its crowd")
    }

    pub fn release(&mut self, cursors: Cursors) {
        cursors.iter().for_each(|cursor| self.unpin(cursor));
    }

    /// For a reader that no longer reads a key. Nobody would tell it how long that log has grown.
    pub fn release_key(&mut self, cursors: &mut Cursors, hash: KeyHash) {
        if let Some(cursor) = cursors.pinned.remove_entry(&(Run::CURRENT, hash)) {
            self.unpin(cursor);
        }
    }

    fn unpin(&mut self, (id, after): Cursor) {
        let longest = self.longest;
        self.bytes -= CURSOR_SIZE;
        self.edit(id, |log| {
            log.unpin(after);
            log.trim(longest);
        });
    }

    /// A key's signal, if it has a crowd.
    pub fn signal(&self, hash: KeyHash) -> Option<&Signal> {
        Some(&self.logs.get(&(Run::CURRENT, hash))?.crowd.as_ref()?.0)
    }

    /// Every key that has a crowd and some others, and how many they are.
    pub fn keys(&self) -> (impl Iterator<Item = KeyHash>, usize) {
        (self.logs.keys().map(|(_, hash)| *hash), self.logs.len())
    }

    /// The new member must have taken the key's changes in all the news so far.
    pub fn join_crowd(&mut self, hash: KeyHash) {
        self.edit((Run::CURRENT, hash), |log| log.crowd.get_or_insert_default().1 += 1);
    }

    pub fn leave_crowd(&mut self, hash: KeyHash) {
        let longest = self.longest;
        self.edit((Run::CURRENT, hash), |log| {
            let (signal, members) =
                log.crowd.take().expect("a reader without a route is in a crowd");
            log.crowd = (members > 1).then_some((signal, members - 1));
            log.trim(longest);
        });
    }
}

#[cfg(test)]
mod tests;
