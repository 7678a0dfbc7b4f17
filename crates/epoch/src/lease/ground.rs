//! What a read may show, so that no later read on any node shows less.
//!
//! Nodes cannot switch to an epoch at one instant. So an answer that has a change is held until that has settled.
//! If settling is late, the root is asked how far it has come, and the read goes back to there.
//!
//! Invariant: while the root answers, the ground is an epoch that has settled, and is no earlier than any that
//! had when it was asked for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use crate::node::Node;
use crate::{Cluster, Epoch};

/// Settling usually takes a round trip. After this long, a node has probably failed or fallen behind.
const LATE: Duration = Duration::from_millis(40);
/// No read waits for an election, so a root that says nothing for this long is done without.
const SILENT: Duration = Duration::from_millis(100);

impl Cluster {
    /// Whether this node knows that every node which may answer shows `epoch`. An atomic load.
    #[inline]
    pub fn has_settled(&self, epoch: Epoch) -> bool {
        epoch <= self.node().settled.get()
    }

    /// The latest epoch, up to one that this node has, that a read which has begun may show.
    pub async fn common_ground(&self, epoch: Epoch) -> Epoch {
        let node = self.node();
        let settled = node.settled.get();
        if epoch <= settled || node.lease.silent_at.load(Relaxed) == settled.0 {
            return epoch;
        }
        let ask = async {
            let arrival = node.timeline.read().arrival(settled.next());
            sleep_until(arrival.map_or(Instant::now(), |it| it + LATE + node.leeway())).await;
            let (sender, floor) = oneshot::channel();
            // It outlives a read that gives up, for the sake of those that follow.
            node.host.spawn(ask_root(node.clone(), settled, sender));
            floor.await.map_or(epoch, |floor| floor.max(node.floor()).min(epoch))
        };
        tokio::select! {
            biased;
            () = node.wait_settled(epoch) => epoch,
            ground = ask => ground,
        }
    }
}

async fn ask_root(node: Arc<Node>, settled: Epoch, floor: oneshot::Sender<Epoch>) {
    let patience = SILENT + (node.lease.length() - super::LEASE);
    match timeout(patience, node.lease.questions.next()).await {
        Ok(Ok((epoch, _))) => _ = floor.send(epoch),
        _ => node.lease.silent_at.store(settled.0, Relaxed),
    }
}
