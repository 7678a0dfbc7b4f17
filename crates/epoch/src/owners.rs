//! Which node owns a cache key: rendezvous hashing, remembered for each of a fixed number of slots.
//!
//! Invariant: a filled slot holds what hashing over the live nodes gives, so every node agrees and
//! a node that leaves or returns moves only its own keys.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crate::NodeId;
use crate::membership::mix;

/// With 1,000 nodes each has about 65, so their shares differ by about an eighth.
const SLOTS: usize = 1 << 16;
/// Hashing over this many nodes costs less than a miss in the processor's cache.
const FEW_NODES: usize = 8;

/// Shared by the memberships that have the same live nodes. Zero marks an empty slot.
#[derive(Clone, Default)]
pub(crate) struct Owners(Arc<OnceLock<Box<[AtomicU32]>>>);

impl Owners {
    /// A node that is no store wins only if none is.
    pub fn get(
        &self,
        hash: u64,
        live: &[NodeId],
        is_store: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let slot = mix(hash) % SLOTS as u64;
        let score = |node: &NodeId| mix(slot << 32 | u64::from(node.0));
        let elect = || {
            let first = live.iter().copied().max_by_key(score).filter(|it| is_store(*it));
            first.or_else(|| live.iter().copied().max_by_key(|it| (is_store(*it), score(it))))
        };
        if live.len() <= FEW_NODES {
            return elect();
        }
        let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| AtomicU32::new(0)).collect());
        let cell = &slots[slot as usize];
        match cell.load(Relaxed) {
            0 => elect().inspect(|owner| cell.store(owner.0, Relaxed)),
            owner => Some(NodeId(owner)),
        }
    }
}

/// It only remembers what follows from the rest of a membership.
impl PartialEq for Owners {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl std::fmt::Debug for Owners {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}
