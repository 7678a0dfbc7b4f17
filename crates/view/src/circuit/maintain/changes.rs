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

use crate::circuit::dataflow::shared::Sharing;
use crate::circuit::dataflow::{Sources, count_read};

/// What a row that was looked up may keep alive beside itself.
const LOOKUP_BUFFER: usize = 2048;
/// A result is evicted if one of its job's lookups takes longer. The job as a whole has no deadline,
/// since it may spend any time waiting for its thread.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(1);
/// How long a job waits for lookups that it can do without.
const ATTEMPT_PATIENCE: Duration = Duration::from_millis(250);

pub type Dated = (Epoch, Arc<KeyChanges>);
pub type Name = (SourceId, KeyHash);

#[derive(Default)]
pub struct Changes {
    /// Oldest first.
    pub by_hash: FxHashMap<KeyHash, SmallVec<[Dated; 1]>>,
    /// Keys whose changes are all still on their way.
    pub late_keys: FxHashSet<Name>,
    /// Keys, and whole sources, that changed in ways that could not be learned.
    pub lost_keys: FxHashSet<Name>,
    pub lost_sources: FxHashSet<SourceId>,
    /// Keys of those sources whose changes are [known all the same](super::salvage).
    pub salvaged: FxHashSet<KeyHash>,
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

    pub fn since(&self, hash: KeyHash, after: Epoch) -> impl Iterator<Item = &Dated> {
        self.by_hash.get(&hash).into_iter().flatten().filter(move |(epoch, _)| *epoch > after)
    }
}

/// How much there is of some changes.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    /// One for each key and epoch.
    pub changes: usize,
    pub rows: usize,
    pub bytes: usize,
}

impl Weight {
    pub fn add(&mut self, more: &KeyChanges) {
        *self += Weight { changes: 1, rows: more.changes.len(), bytes: size_of_changes(more) };
    }
}

impl std::ops::AddAssign for Weight {
    fn add_assign(&mut self, more: Weight) {
        self.changes += more.changes;
        self.rows += more.rows;
        self.bytes += more.bytes;
    }
}

/// The changes that one reader is to apply. They come from several logs, in no one order, so each keeps its
/// epoch. Those of one key and epoch are in order.
#[derive(Default)]
pub struct Backlog(Vec<(KeyHash, Dated)>);

impl Backlog {
    pub fn push(&mut self, hash: KeyHash, dated: &Dated) {
        self.0.push((hash, dated.clone()));
    }

    /// By hash, and then oldest first.
    pub fn into_sorted(mut self) -> Vec<(KeyHash, Dated)> {
        self.0.sort_by_key(|(hash, (epoch, _))| (*hash, *epoch));
        self.0
    }

    /// None if it is empty.
    pub fn first_epoch(&self) -> Option<Epoch> {
        self.0.iter().map(|(_, (epoch, _))| *epoch).min()
    }

    pub fn rows(&self) -> usize {
        self.0.iter().map(|(_, (_, it))| it.changes.len()).sum()
    }

    pub fn weight(&self) -> Weight {
        let mut weight = Weight::default();
        self.0.iter().for_each(|(_, (_, changes))| weight.add(changes));
        weight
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
            let lookup = self.shards.lookup(source, self.epoch, ranges, ReadClass::Maintenance);
            return Ok(lookup.await?);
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
    sharing: Sharing<'a>,
}

impl<'a> Since<'a> {
    pub fn new(backlog: Backlog, upqueries: &'a Upqueries, sharing: Sharing<'a>) -> Self {
        let backlog = backlog.into_sorted();
        let mut changed: Vec<_> = backlog.iter().map(|(hash, _)| *hash).collect();
        changed.dedup();
        Self { backlog, changed, upqueries, sharing }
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

    fn after(&self, epoch: Epoch) -> Option<Self> {
        let later = self.backlog.iter().filter(|(_, (at, _))| *at > epoch);
        Some(Self::new(Backlog(later.cloned().collect()), self.upqueries, self.sharing))
    }

    fn sharing(&self) -> Option<Sharing<'_>> {
        Some(self.sharing)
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
        assert!(backlog.weight().bytes > 4 * 30_000);
    }

    #[test]
    fn a_backlog_is_applied_oldest_first_however_it_was_put_together() {
        let (source, key) = (SourceId(1), Default::default());
        let changes = Arc::new(KeyChanges { source, key, changes: Vec::new() });
        let mut all = Backlog::default();
        for epoch in [3, 1, 2] {
            all.push(KeyHash(7), &(Epoch(epoch), changes.clone()));
        }
        assert!(all.into_sorted().iter().map(|(_, (epoch, _))| epoch.0).eq([1, 2, 3]));
    }
}
