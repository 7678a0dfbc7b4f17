//! What a replica of the sequencer needs of the node that it is on.
//!
//! Invariant: the sequencer runs before that node can join, so it has to do without one at first.

use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use tributary_host::Address;

use crate::timeline::Timeline;
use crate::{ClusterTime, Epoch, Frame, NodeId};

pub(crate) trait Local: Send + Sync {
    fn id(&self) -> NodeId;

    fn timeline(&self) -> RwLockReadGuard<'_, Timeline>;

    /// The sequencer's, as far as the node has heard.
    fn clock(&self) -> ClusterTime;

    /// See [`Cluster::steady_now`](crate::Cluster::steady_now).
    fn steady_clock(&self) -> (u64, ClusterTime);

    fn is_cut_off(&self) -> bool;

    /// This replica leads in that term, and has made that epoch.
    fn lead(
        &self,
        term_and_newest: (u64, Epoch),
        clock: ClusterTime,
        everywhere: Epoch,
        voters: Vec<Address>,
    );

    fn resign(&self);

    /// Takes a frame that this replica has just made.
    fn publish(&self, frame: Arc<Frame>);
}
