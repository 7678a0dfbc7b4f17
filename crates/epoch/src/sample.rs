//! The whole state at one epoch, for whoever records the cluster from outside.

use crate::{Cluster, State};

impl Cluster {
    /// All that this node knows at its newest epoch.
    pub fn state(&self) -> State {
        self.node().timeline.read().state().clone()
    }
}
