//! The sequencer as the replicas' notary (`replica/src/notary.rs`): a withdrawal is an event in a frame.
//!
//! Invariant: a pledge stands only if this node has seen every frame since it was given, through one
//! that was the newest after the question came, of a sequencer that is sure to have lost none.

use std::collections::BTreeMap;

use crate::{Epoch, Event, Frame, NodeId};

/// When each node last withdrew.
pub(crate) struct Withdrawals {
    /// Any may have, up to this epoch.
    unknown_through: Epoch,
    latest: BTreeMap<NodeId, Epoch>,
}

impl Withdrawals {
    pub fn after(unknown_through: Epoch) -> Self {
        Self { unknown_through, latest: BTreeMap::new() }
    }

    pub fn note(&mut self, frame: &Frame) {
        for event in &frame.events {
            if let Event::Withdrawn(node) = event {
                self.latest.insert(*node, frame.epoch);
            }
        }
    }

    pub fn latest(&self, node: NodeId) -> Epoch {
        self.latest.get(&node).copied().unwrap_or(self.unknown_through)
    }
}
