//! Lending a [haul](crate::Haul) the entries that lie in this node's memory: in a mirror, its past, or excerpts.
//!
//! Invariant: a key is lent only if it is exact at the epoch as it lies. Whatever would need rolling, a
//! call or a repair is left to a lookup.

use tributary_epoch::{Cluster, Epoch};
use tributary_schema::SourceId;

use super::{Mirrors, block};
use crate::{Haul, Sought};

impl Mirrors {
    /// Returns how many keys it has lent.
    pub(in crate::client) fn lend(
        &self,
        cluster: &Cluster,
        at: (SourceId, Epoch),
        haul: &mut Haul,
    ) -> usize {
        let mirrored = self.lend_mirror(cluster, at, haul);
        if haul.is_complete() {
            return mirrored;
        }
        let excerpted = self.excerpts.lend(cluster, at, haul);
        self.meters.excerpt_loans.add(excerpted as u64);
        mirrored + excerpted
    }

    /// The feeder cannot change the mirror meanwhile.
    fn lend_mirror(
        &self,
        cluster: &Cluster,
        (source, epoch): (SourceId, Epoch),
        haul: &mut Haul,
    ) -> usize {
        let held = self.held.load();
        let Some(mirror) = held.get(&source) else { return 0 };
        let copy = mirror.copy.read();
        copy.prefetch(haul.hashes().map(|hash| hash.shard_hash()));
        // The frames after a source was dropped are silent about it, whatever changed. The schema is at least as
        // new as the newest frame, so it is read after that.
        let is_heard = || {
            epoch.max(copy.label.ahead) <= cluster.newest()
                && cluster.schema().sources.contains_key(&source)
        };
        if (copy.label.behind, copy.label.ahead) != (epoch, epoch) && !is_heard() {
            return 0;
        }
        let lent = haul.borrow(|&Sought { key, hash, .. }| {
            let label = copy.label.of(hash.shard_hash());
            let is_exact = label == epoch
                || epoch < label && copy.past.is_unchanged(epoch, hash.shard_hash())
                || cluster.is_untouched(source, hash, label.min(epoch), label.max(epoch));
            let earlier = match is_exact {
                true => None,
                false if epoch < label => copy.past.body((epoch, hash.shard_hash()), key).ok()?,
                false => return None,
            };
            block::run(copy.block_for(hash.shard_hash())?, key, earlier)
        });
        self.meters.lookups.add(lent as u64);
        lent
    }
}
