//! Going on without the keys of a very large write, when those take too long to arrive.
//!
//! Writes wait for a node for under three seconds, and its hits would stop then. No coding makes millions of keys fit
//! every link. So a node that is kept waiting names the few keys that its readers are using, and learns only of
//! those. They are *salvaged*, and its other results of that source become [stale](super::stale).
//!
//! Invariant: a key is salvaged only if every span that was asked about has answered for it.

use std::cmp::Reverse;

use rustc_hash::FxHashSet;
use tributary_epoch::Span;
use tributary_schema::{KeyHash, SourceId};
use tributary_shard::{Abridged, Selection, Shards};

use super::inventory::Inventory;

/// They make a question of 40 KiB, which a link of 1 Mbit/s carries in a third of a second.
const MOST_KEYS: usize = 4096;

pub type Keys = FxHashSet<KeyHash>;

/// The keys of as many of the results that are being read as fit, the most read first.
pub fn keys_in_demand(inventory: &Inventory) -> Keys {
    let all = inventory.from(0).map(|(_, held)| held);
    let mut read = Vec::from_iter(all.filter(|it| inventory.is_in_demand(it)));
    // Readers raise the counts meanwhile.
    read.sort_by_cached_key(|held| Reverse(held.resident.reads.count.get()));
    let mut keys = Keys::default();
    for held in read.into_iter().take(MOST_KEYS) {
        if keys.len() + held.keys().count() <= MOST_KEYS {
            keys.extend(held.keys());
        }
    }
    keys
}

/// Which of `keys` a span changed. A pull by name does not wait behind the long answer, which has another lane.
pub async fn changed_among(
    shards: &Shards,
    span: &Span,
    source: SourceId,
    keys: &Keys,
) -> Option<Vec<KeyHash>> {
    let hashes = keys.iter().map(|hash| (source, *hash)).collect();
    let selection = Selection::Named { hashes, sources: Vec::new() };
    let Abridged { changes, left_out } = shards.abridged_changes(span, selection).await.ok()?;
    let told = changes.iter().map(|it| KeyHash::of(source, &it.key));
    Some(told.chain(left_out.iter().map(|(_, hash)| *hash)).collect())
}
