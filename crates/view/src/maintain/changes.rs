//! The changes of a step, and those that one result has yet to take, as its operators see them.
//!
//! Invariant: each change keeps its epoch, so they apply in order however they were put together.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_schema::{Change, KeyHash, Source, SourceId, Window};
use tributary_shard::{KeyChanges, KeyRange, ReadClass, ReadError, Shards};
use tributary_value::{SqlError, SqlResult, meter};

use crate::dataflow::{Sources, count_read};

/// What a row that was looked up may keep alive beside itself.
const LOOKUP_BUFFER: usize = 2048;
/// A result is evicted if one of its job's lookups takes longer. The job as a whole has no deadline,
/// since it may spend any time waiting for its thread.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(1);
/// How long a job waits for lookups that it can do without.
const ATTEMPT_PATIENCE: Duration = Duration::from_millis(250);

pub type Dated = (Epoch, Arc<KeyChanges>);

#[derive(Default)]
pub struct Changes {
    /// Oldest first.
    pub by_hash: FxHashMap<KeyHash, SmallVec<[Dated; 1]>>,
    /// Keys, and whole sources, that changed in ways that could not be learned in time.
    pub lost_keys: FxHashSet<(SourceId, KeyHash)>,
    pub lost_sources: FxHashSet<SourceId>,
}

impl Changes {
    /// A ranking changes on hundreds of shards in one epoch. To its readers that is one piece of news.
    pub fn add(&mut self, hash: KeyHash, epoch: Epoch, changes: KeyChanges) {
        let known = self.by_hash.entry(hash).or_default();
        match known.last_mut() {
            Some((at, last))
                if (*at, last.source, &last.key) == (epoch, changes.source, &changes.key) =>
            {
                Arc::make_mut(last).changes.extend(changes.changes)
            }
            _ => known.push((epoch, Arc::new(changes))),
        }
    }

    /// Puts before these the changes of earlier epochs, but for keys that have lost some of theirs.
    pub fn put_after(&mut self, earlier: Changes) {
        let Changes { by_hash, lost_keys, lost_sources } = earlier;
        for (hash, mut all) in by_hash {
            all.retain(|(_, it)| {
                !lost_keys.contains(&(it.source, hash)) && !lost_sources.contains(&it.source)
            });
            self.by_hash.entry(hash).or_default().insert_many(0, all);
        }
    }

    /// The source and the hash of each change.
    pub fn names(&self) -> impl Iterator<Item = (SourceId, KeyHash)> {
        self.by_hash.iter().flat_map(|(hash, all)| all.iter().map(|(_, it)| (it.source, *hash)))
    }

    pub fn has(&self, (source, hash): (SourceId, KeyHash)) -> bool {
        self.by_hash.get(&hash).into_iter().flatten().any(|(_, it)| it.source == source)
    }

    pub fn since(&self, hash: KeyHash, after: Epoch) -> impl Iterator<Item = &Dated> {
        self.by_hash.get(&hash).into_iter().flatten().filter(move |(epoch, _)| *epoch > after)
    }
}

/// The changes that one result has yet to apply. They come from its routes, its crowds and its fill,
/// in no one order, so each keeps its epoch. Those of one key and epoch are in order.
#[derive(Default)]
pub struct Backlog {
    changes: Vec<(KeyHash, Dated)>,
    rows: usize,
    bytes: usize,
}

impl Backlog {
    pub fn push(&mut self, hash: KeyHash, dated @ (_, changes): &Dated) {
        self.rows += changes.changes.len();
        // The rows may be shared with other readers of the key, but any of them may be the last.
        self.bytes += size_of_changes(changes);
        self.changes.push((hash, dated.clone()));
    }

    pub fn append(&mut self, more: Backlog) {
        match self.is_empty() {
            true => self.changes = more.changes,
            false => self.changes.extend(more.changes),
        }
        (self.rows, self.bytes) = (self.rows + more.rows, self.bytes + more.bytes);
    }

    /// By hash, and then oldest first.
    fn into_sorted(mut self) -> Vec<(KeyHash, Dated)> {
        self.changes.sort_by_key(|(hash, (epoch, _))| (*hash, *epoch));
        self.changes
    }

    /// One for each key and epoch.
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// All that they keep alive.
pub fn size_of_changes(all: &KeyChanges) -> usize {
    let parts = all.changes.iter().flat_map(|it| it.old.iter().chain(&it.new).chain([&it.place]));
    128 + all.key.len() + size_of_val(&all.changes[..]) + parts.map(|it| it.len()).sum::<usize>()
}

type Lookup = Shared<BoxFuture<'static, Result<Vec<Window>, ReadError>>>;

/// The upqueries of one step. When a write reaches many results they all ask the same thing, such
/// as who wrote a new post, so equal upqueries that may leave the node are made once.
pub struct Upqueries {
    shards: Shards,
    epoch: Epoch,
    made: Mutex<FxHashMap<(SourceId, Vec<KeyRange>), Lookup>>,
}

impl Upqueries {
    pub fn new(shards: Shards, epoch: Epoch) -> Self {
        Self { shards, epoch, made: Mutex::default() }
    }

    /// Whether some answer has yet to come from another node.
    pub fn are_away(&self) -> bool {
        self.made.lock().values().any(|lookup| lookup.peek().is_none())
    }

    pub async fn lookup(
        &self,
        source: &Arc<Source>,
        ranges: &[KeyRange],
    ) -> SqlResult<Vec<Window>> {
        if self.shards.calls_for(source.id, ranges.len()) == 0.0 {
            return Ok(self
                .shards
                .lookup(source, self.epoch, ranges, ReadClass::Maintenance)
                .await?);
        }
        let make = |(_, ranges): &(SourceId, Vec<KeyRange>)| {
            let (shards, source, epoch, ranges) =
                (self.shards.clone(), source.clone(), self.epoch, ranges.clone());
            async move { shards.lookup(&source, epoch, &ranges, ReadClass::Maintenance).await }
                .boxed()
                .shared()
        };
        let lookup =
            self.made.lock().entry((source.id, ranges.to_vec())).or_insert_with_key(make).clone();
        Ok(lookup.await?)
    }
}

/// A step as one result sees it.
pub struct Since<'a> {
    /// By hash, and then oldest first.
    backlog: Vec<(KeyHash, Dated)>,
    changed: Vec<KeyHash>,
    upqueries: &'a Upqueries,
}

impl<'a> Since<'a> {
    pub fn new(backlog: Backlog, upqueries: &'a Upqueries) -> Self {
        let backlog = backlog.into_sorted();
        let mut changed: Vec<_> = backlog.iter().map(|(hash, _)| *hash).collect();
        changed.dedup();
        Self { backlog, changed, upqueries }
    }

    fn of(&self, hash: KeyHash) -> impl Iterator<Item = &KeyChanges> {
        let from = &self.backlog[self.backlog.partition_point(|(other, _)| *other < hash)..];
        from.iter().take_while(move |(other, _)| *other == hash).map(|(_, (_, changes))| &**changes)
    }
}

impl Sources for Since<'_> {
    async fn lookup(&self, source: &Arc<Source>, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let windows = tokio::time::timeout(LOOKUP_PATIENCE, self.upqueries.lookup(source, ranges));
        let windows = windows.await.map_err(|_| SqlError::refused("a shard does not answer"))??;
        count_read(&windows)?;
        meter::make(LOOKUP_BUFFER)?;
        if meter::is_turn_over() {
            tokio::task::yield_now().await;
        }
        Ok(windows)
    }

    async fn attempt<T>(&self, work: impl Future<Output = SqlResult<T>> + Send) -> Option<T> {
        tokio::time::timeout(ATTEMPT_PATIENCE, work).await.ok()?.ok()
    }

    fn changes(&self, source: SourceId, key: &[u8]) -> impl Iterator<Item = &Change> {
        let all = self.of(KeyHash::of(source, key));
        all.filter(move |c| c.source == source && c.key == key).flat_map(|c| &c.changes)
    }

    fn changed(&self) -> &[KeyHash] {
        &self.changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_charged_for_every_row_and_key() {
        let long = || vec![0; 30_000].into();
        let short = Change { place: Default::default(), old: None, new: None };
        let changes = vec![short, Change { place: long(), old: Some(long()), new: Some(long()) }];
        let changes = Arc::new(KeyChanges { source: SourceId(1), key: long(), changes });
        let mut backlog = Backlog::default();
        backlog.push(KeyHash(7), &(Epoch(1), changes));
        assert!(backlog.bytes() > 4 * 30_000);
    }

    #[test]
    fn a_backlog_is_applied_oldest_first_however_it_was_put_together() {
        let (source, key) = (SourceId(1), Default::default());
        let changes = Arc::new(KeyChanges { source, key, changes: Vec::new() });
        let mut all = Backlog::default();
        for epoch in [3, 1, 2] {
            let mut part = Backlog::default();
            part.push(KeyHash(7), &(Epoch(epoch), changes.clone()));
            all.append(part);
        }
        assert!(all.into_sorted().iter().map(|(_, (epoch, _))| epoch.0).eq([1, 2, 3]));
    }
}
