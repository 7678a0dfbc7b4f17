//! Which node owns a cache key: rendezvous hashing, remembered for each of a fixed number of slots.
//!
//! Invariant: a filled slot holds what hashing over the candidates gives, so every node agrees and
//! a node that leaves or returns moves only its own keys.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crate::NodeId;
use crate::ids::mix;

/// With 1,000 nodes each has about 65, so their shares differ by about an eighth.
const SLOTS: usize = 1 << 16;
/// Hashing over this many nodes costs less than a miss in the processor's cache.
const FEW_NODES: usize = 8;

/// Shared by the memberships that have the same candidates.
#[derive(Clone, Default)]
pub(crate) struct Owners(Arc<OnceLock<Table>>);

struct Table {
    candidates: Vec<NodeId>,
    /// None if the candidates are few. Zero marks an empty one.
    slots: Box<[AtomicU32]>,
}

fn slot_of(hash: u64) -> u64 {
    mix(hash) % SLOTS as u64
}

pub(crate) fn elect(hash: u64, candidates: &[NodeId]) -> Option<NodeId> {
    let slot = slot_of(hash);
    candidates.iter().copied().max_by_key(|node| mix(slot << 32 | u64::from(node.0)))
}

impl Owners {
    pub fn get(&self, hash: u64, candidates: impl FnOnce() -> Vec<NodeId>) -> Option<NodeId> {
        let Table { candidates, slots } = self.0.get_or_init(|| {
            let candidates = candidates();
            let slots = if candidates.len() > FEW_NODES { SLOTS } else { 0 };
            Table { candidates, slots: (0..slots).map(|_| AtomicU32::new(0)).collect() }
        });
        let Some(cell) = slots.get(slot_of(hash) as usize) else { return elect(hash, candidates) };
        match cell.load(Relaxed) {
            0 => elect(hash, candidates).inspect(|owner| cell.store(owner.0, Relaxed)),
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
