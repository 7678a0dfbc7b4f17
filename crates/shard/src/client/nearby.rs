//! Reading what this node has at hand, in its mirrors and its replicas, without a future or a window.
//!
//! Invariant: nothing here waits, and nothing is given that is not exact at the epoch.

use futures::FutureExt;
use smallvec::SmallVec;
use tributary_epoch::{Epoch, Moment, ShardId};
use tributary_schema::{Definition, Source, SourceKind, Window};
use tributary_value::key;

use super::epochs::is_unchanged;
use super::fetch::Fetcher;
use super::lookup::Lookups;
use super::mirror::{Lacking, Taker};
use crate::{KeyRange, ReadClass};

/// Those of the shards that one loan has read so far.
type Moments = SmallVec<[(ShardId, Moment); 4]>;

impl Lookups {
    /// See [`Shards::lend`](super::Shards::lend).
    pub fn lend(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
        taker: &mut impl Taker,
    ) -> Lacking {
        let (cluster, at) = (&self.fetcher.cluster, (source.id, epoch));
        let mut lacking = self.mirrors.lend(cluster, at, ranges, taker);
        if let [range] = ranges {
            lacking.retain(|_| !self.mirrors.lend_excerpt(cluster, at, range, taker));
        }
        if let lent @ 1.. = ranges.len() - lacking.len() {
            self.note_demand(source, ranges, lent);
            self.fetcher.service.count_lookups(ReadClass::Fill, lent);
        }
        lacking
    }

    /// See [`Shards::lend_nearby`](super::Shards::lend_nearby).
    pub fn lend_nearby(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
        taker: &mut impl Taker,
    ) -> Option<Lacking> {
        let unmirrored = self.lend(source, epoch, ranges, taker);
        if unmirrored.is_empty() || is_on_every_shard(&source.definition) {
            return Some(unmirrored);
        }
        let (mut lacking, mut moments) = (Lacking::new(), Moments::new());
        for &slot in &unmirrored {
            let is_exact = self.visit((source, epoch), &ranges[slot], &mut moments, taker)?;
            if !taker.end(slot, is_exact) {
                lacking.push(slot);
            }
        }
        self.note_demand(source, ranges, unmirrored.len() - lacking.len());
        Some(lacking)
    }

    /// Shows one range of a replica, and returns whether that was exact.
    fn visit(
        &self,
        (source, epoch): (&Source, Epoch),
        KeyRange { key, after, through, .. }: &KeyRange,
        moments: &mut Moments,
        taker: &mut impl Taker,
    ) -> Option<bool> {
        let Fetcher { cluster, service, .. } = &*self.fetcher;
        let shard = cluster.membership().shard_of(key::shard_hash_encoded(key));
        let (after, through) = (after.as_deref(), through.as_deref());
        let take = &mut |place: &[u8], row: &[u8]| taker.take(place, row);
        service.look_up(shard, ReadClass::Fill, 1, |reader| {
            if source.definition.kind == SourceKind::Index {
                let label = reader.visit_index(source.id, key, after, through, take).ok()?;
                let is_built = label >= cluster.schema().sources.get(&source.id)?.backfilled?;
                return Some(is_built && is_unchanged(cluster, source.id, key, (label, epoch)));
            }
            if moments.iter().all(|(known, _)| *known != shard) {
                moments.push((shard, cluster.moment(shard, epoch).ok()?));
            }
            let (_, moment) = moments.iter().find(|(known, _)| *known == shard)?;
            reader.visit(source.id, moment, key, after, through, take).ok().map(|()| true)
        })
    }

    /// Only keys that are read together with others speak for a mirror.
    fn note_demand(&self, source: &Source, ranges: &[KeyRange], keys: usize) {
        if ranges.len() > 1 {
            self.mirrors.note_demand(source.id, keys as u64);
        }
    }

    /// See [`Shards::lookup_at_once`](super::Shards::lookup_at_once).
    pub fn lookup_at_once(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
    ) -> Option<Vec<Window>> {
        let Fetcher { cluster, service, .. } = &*self.fetcher;
        let membership = cluster.membership();
        let home = |range: &KeyRange| membership.shard_of(key::shard_hash_encoded(&range.key));
        // Or its first poll would send calls that nobody waits for.
        let is_here = match is_on_every_shard(&source.definition) {
            true => membership.shards().all(|shard| service.has_replica(shard.id)),
            false => ranges.iter().all(|range| service.has_replica(home(range))),
        };
        is_here.then(|| self.lookup(source, epoch, ranges, ReadClass::Fill).now_or_never())??.ok()
    }
}

fn is_on_every_shard(definition: &Definition) -> bool {
    definition.kind == SourceKind::Scattered
        || definition.kind == SourceKind::Table && definition.key.is_empty()
}
