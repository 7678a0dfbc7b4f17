//! Reading what this node has at hand, in its mirrors and its replicas, without a future or a window.
//!
//! Invariant: nothing here waits, and nothing is given that is not exact at the epoch.

use smallvec::SmallVec;
use tributary_epoch::{Epoch, Moment, ShardId};
use tributary_schema::{Definition, Source, SourceKind};

use super::epochs::is_unchanged;
use super::fetch::Fetcher;
use super::haul::{Haul, Sought, Visitor};
use super::lookup::Lookups;
use crate::ReadClass;

/// Those of the shards that one loan has read so far.
type Moments = SmallVec<[(ShardId, Moment); 4]>;

impl Lookups {
    /// See [`Shards::lend`](super::Shards::lend).
    pub fn lend(&self, source: &Source, epoch: Epoch, haul: &mut Haul, class: ReadClass) {
        if !haul.may_borrow() {
            return;
        }
        let (cluster, at) = (&self.fetcher.cluster, (source.id, epoch));
        let lent = self.mirrors.lend(cluster, at, haul);
        if lent > 0 {
            self.note_demand(source, haul, lent);
            self.fetcher.service.count_lookups(class, lent);
        }
    }

    /// See [`Shards::lend_nearby`](super::Shards::lend_nearby).
    pub fn lend_nearby(
        &self,
        source: &Source,
        epoch: Epoch,
        haul: &mut Haul,
        class: ReadClass,
    ) -> Option<()> {
        self.lend(source, epoch, haul, class);
        if haul.may_borrow() && !is_on_every_shard(&source.definition) {
            let mut moments = Moments::new();
            let lent =
                haul.visit(|it, take| self.visit((source, epoch, class), it, &mut moments, take))?;
            self.note_demand(source, haul, lent);
        }
        Some(())
    }

    /// Shows one key of a replica, and returns whether that was exact. One that no replica here has never is.
    fn visit(
        &self,
        (source, epoch, class): (&Source, Epoch, ReadClass),
        &Sought { key, hash, after, through }: &Sought,
        moments: &mut Moments,
        take: &mut Visitor,
    ) -> Option<bool> {
        let Fetcher { cluster, service, .. } = &*self.fetcher;
        let shard = cluster.membership().shard_of(hash.shard_hash());
        if !service.has_replica(shard) {
            return Some(false);
        }
        service.look_up(shard, class, 1, |reader| {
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
    fn note_demand(&self, source: &Source, haul: &Haul, keys: usize) {
        if haul.hashes().len() > 1 {
            self.mirrors.note_demand(source.id, keys as u64);
        }
    }
}

fn is_on_every_shard(definition: &Definition) -> bool {
    definition.kind == SourceKind::Scattered
        || definition.kind == SourceKind::Table && definition.key.is_empty()
}
