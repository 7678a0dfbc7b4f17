//! Showing entries where they lie in this node's mirror, so that a reader copies only those that it keeps.
//!
//! A feed looks at some 200 of its authors' posts to show 50. A [lookup](crate::Shards::lookup) would copy
//! them all into windows, which costs several times as much as finding them.
//!
//! Invariant: a key is lent only if it is exact at the epoch as it lies. Whatever would need rolling, a
//! call or a repair is left to a lookup.

use std::ops::ControlFlow;

use smallvec::SmallVec;
use tributary_epoch::{Cluster, Epoch};
use tributary_schema::SourceId;
use tributary_value::key;

use super::{Mirrors, block};
use crate::KeyRange;
use crate::client::epochs::is_unchanged;

/// Is shown the entries of one range after another, each range's in order.
pub trait Taker {
    /// Breaks once it wants no more of this range. It must be quick.
    fn take(&mut self, place: &[u8], row: &[u8]) -> ControlFlow<()>;

    /// Ends the range at this position. Unless it `is_exact`, what was shown of it has to be thrown away.
    /// Returns whether it was kept.
    fn end(&mut self, slot: usize, is_exact: bool) -> bool;
}

/// The positions of the ranges that have yet to be read, in order.
pub type Lacking = SmallVec<[usize; 8]>;

impl Mirrors {
    /// The feeder cannot change the mirror meanwhile.
    pub(in crate::client) fn lend(
        &self,
        cluster: &Cluster,
        (source, epoch): (SourceId, Epoch),
        ranges: &[KeyRange],
        taker: &mut impl Taker,
    ) -> Lacking {
        let held = self.held.load();
        let Some(mirror) = held.get(&source) else { return (0..ranges.len()).collect() };
        let hashes: SmallVec<[u32; 64]> =
            ranges.iter().map(|range| key::shard_hash_encoded(&range.key)).collect();
        let (copy, mut lacking) = (mirror.copy.read(), Lacking::new());
        // A lookup will ask the other slices, and this one with them.
        if !hashes.iter().all(|hash| copy.covers(*hash)) {
            return (0..ranges.len()).collect();
        }
        copy.prefetch(&hashes);
        for (slot, (range, hash)) in ranges.iter().zip(hashes).enumerate() {
            let is_exact = is_unchanged(cluster, source, &range.key, (copy.label.of(hash), epoch))
                && copy
                    .block_for(hash)
                    .is_some_and(|it| block::visit(it, range, |place, row| taker.take(place, row)));
            if !taker.end(slot, is_exact) {
                lacking.push(slot);
            }
        }
        self.meters.lookups.add((ranges.len() - lacking.len()) as u64);
        lacking
    }
}
