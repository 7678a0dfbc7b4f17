//! The sources of a program that must not wait: this node's mirrors and replicas, and what its read has fetched.
//!
//! A lookup that needs another node is noted as *wanted*, and never ends. So a run stops with all the lookups of one step
//! noted, and those are fetched together before the next run.
//!
//! Invariant: all that is given is exact at one epoch, and one read's runs and fetches all have the same.

use std::future::pending;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tributary_epoch::Epoch;
use tributary_schema::{Change, Source, SourceId, SourceKind, Window};
use tributary_shard::{Haul, Hold, KeyRange, ReadClass, Shards};
use tributary_value::{SqlError, SqlResult};

use crate::cache::published::Published;
use crate::circuit::dataflow::Sources;

/// No lookup may be able to bring more entries than these, since it is counted only afterwards.
const MOST_LOOKED_UP: usize = 1 << 14;
/// A step that needs more calls than these is left to the general way, which rations them.
const MOST_CALLS: f32 = 3.0;

type Asked = (Epoch, ReadClass);
type Lookup = (Arc<Source>, Vec<KeyRange>);

/// What one read has got from other nodes, and what its last run has wanted of them.
#[derive(Default)]
pub struct Fetched {
    got: Vec<(Lookup, Vec<Window>)>,
    holds: Vec<Hold>,
    wanted: Mutex<Vec<Lookup>>,
}

impl Fetched {
    pub fn is_little_wanted(&self, shards: &Shards) -> bool {
        let calls = |(source, ranges): &Lookup| match source.definition.kind {
            SourceKind::Scattered => f32::INFINITY,
            SourceKind::Table if source.definition.key.is_empty() => f32::INFINITY,
            _ => shards.calls_for(source.id, ranges.len()),
        };
        self.wanted.lock().iter().map(calls).sum::<f32>() <= MOST_CALLS
    }

    pub async fn fetch(
        &mut self,
        shards: &Shards,
        cache: &Published,
        epoch: Epoch,
    ) -> SqlResult<()> {
        let (wanted, mut lookups) = (std::mem::take(self.wanted.get_mut()), Vec::new());
        for (source, ranges) in &wanted {
            cache.count_upqueries(source.id, ranges.len());
            lookups.push(shards.lookup_and_hold(source, epoch, ranges));
        }
        for (found, lookup) in try_join_all(lookups).await?.into_iter().zip(wanted) {
            self.got.push((lookup, found.0));
            self.holds.extend(found.1);
        }
        Ok(())
    }

    fn find(&self, source: SourceId, range: &KeyRange) -> Option<Window> {
        let mut own = self.got.iter().filter(|((it, _), _)| it.id == source);
        own.find_map(|((_, ranges), windows)| {
            windows.get(ranges.iter().position(|it| it == range)?)
        })
        .cloned()
    }
}

pub struct AtHand<'a> {
    shards: &'a Shards,
    cache: &'a Published,
    epoch: Epoch,
    /// A patch is no fill, so what it borrows counts as maintenance.
    class: ReadClass,
    fetched: &'a Fetched,
    /// On the keys of other nodes that it has lent, and whether it has given any that were only just fetched.
    holds: Mutex<(Vec<Hold>, bool)>,
}

impl<'a> AtHand<'a> {
    pub fn new(shards: &'a Shards, cache: &'a Published, at: Asked, fetched: &'a Fetched) -> Self {
        Self { shards, cache, epoch: at.0, class: at.1, fetched, holds: Mutex::default() }
    }

    fn count(&self, source: &Source, keys: usize) {
        self.cache.count_upqueries(source.id, if self.class == ReadClass::Fill { keys } else { 0 });
    }

    /// On the keys of other nodes that have been read.
    pub fn into_holds(self) -> Vec<Hold> {
        let (mut holds, has_used_fetched) = self.holds.into_inner();
        holds.extend(self.fetched.holds.iter().filter(|_| has_used_fetched).cloned());
        holds
    }
}

impl Sources for AtHand<'_> {
    async fn lookup(&self, source: &Arc<Source>, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let most = |it: &KeyRange| match source.definition.order.is_empty() {
            true => 1,
            false => it.limit.min(MOST_LOOKED_UP + 1),
        };
        if ranges.iter().map(most).sum::<usize>() > MOST_LOOKED_UP {
            return Err(SqlError::refused("that is too much to read on the spot"));
        }
        if let Some(windows) = ranges.iter().map(|it| self.fetched.find(source.id, it)).collect() {
            self.holds.lock().1 = true;
            return Ok(windows);
        }
        let Some(windows) = self.shards.lookup_at_once(source, self.epoch, ranges, self.class)
        else {
            self.fetched.wanted.lock().push((source.clone(), ranges.to_vec()));
            return pending().await;
        };
        self.count(source, ranges.len());
        Ok(windows)
    }

    fn lend(&self, source: &Source, haul: &mut Haul) -> SqlResult<()> {
        haul.holds = Some(Vec::new());
        self.shards.lend_nearby(source, self.epoch, haul, self.class);
        if let Some(mut holds) = haul.holds.take().filter(|it| !it.is_empty()) {
            self.holds.lock().0.append(&mut holds);
        }
        self.count(source, haul.hashes().len() - haul.lacking().len());
        Ok(())
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}
