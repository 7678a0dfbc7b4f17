//! Running again, in time that is spare, the pages that would otherwise need a shard at their next read.
//!
//! A page holds the keys that it read from other nodes. But a new row may name a key that it never read, and a key that it
//! read from a mirror or a replica here may since have left. By its next read that key's shard may be lost. Neither
//! happens while a cache's sources stay at hand, and then none of its pages is visited.
//!
//! Invariant: no answer depends on this, and it takes a bounded share of the node's time.

use std::sync::Arc;

use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use tokio::time::sleep;
use tributary_epoch::Epoch;
use tributary_value::Row;

use super::direct::Direct;
use crate::cache::Caches;
use crate::circuit::resident::parking::Quarter;
use crate::keep::Keeping;
use crate::keep::allowance::Allowance;
use crate::keep::costs::{Saving, timed};
use crate::request::{At, Request};

/// So many pages fetch side by side.
const AT_ONCE: usize = 16;

/// Runs for as long as the node does.
pub async fn tend(direct: Arc<Direct>, caches: Arc<Caches>, time: Allowance) {
    let keeping = &direct.keeping;
    let Keeping { cluster, shards, pages, residents, .. } = &**keeping;
    let (mut distances, mut tended, mut due) = (FxHashMap::default(), Epoch(0), Vec::new());
    loop {
        due.clear();
        sleep(Quarter::LENGTH).await;
        let before = std::mem::take(&mut distances);
        let has_changes = std::mem::replace(&mut tended, cluster.floor()) < tended;
        for cache in caches.handles().iter().flat_map(|it| it.plans()) {
            let sources = &cache.definition.sources;
            distances.extend(sources.iter().map(|it| (*it, shards.calls_for(*it, 1))));
            let has_left =
                sources.iter().any(|id| before.get(id).is_some_and(|it| distances[id] > *it));
            let is_exposed = has_left || has_changes && keeping.probes_afar(cache);
            if is_exposed && cache.shelves.totals()[0] > 0 {
                due.push((cache.clone(), has_left));
            }
        }
        for stripe in (0..pages.stripes()).take_while(|_| !due.is_empty()) {
            while time.left(residents.quarter()).is_zero() || shards.admission().is_overloaded() {
                sleep(Quarter::LENGTH).await;
            }
            let (runs, took) = timed(async {
                let epoch = cluster.floor();
                keeping.stamp_frames(epoch);
                let keys = pages.neglected(stripe, &due, epoch, cluster).into_iter();
                let renew = async |(cache, args, formats): (_, Row, _)| {
                    let request = Request { cache, args: &args, formats, at: At::Exactly(epoch) };
                    direct.renew(&request, epoch).await
                };
                stream::iter(Vec::from_iter(keys.map(renew)))
                    .buffer_unordered(AT_ONCE)
                    .count()
                    .await
            })
            .await;
            let calls = Saving::of_hop(0).price().time() * runs as u32;
            time.spend(took.price().time() + calls, residents.quarter());
            tokio::task::yield_now().await;
        }
    }
}
