//! How a node *stands aside*, so that no write waits for it: because it is about to stop, or is
//! [late](crate::slowness), or has a narrow or [slow](super::distance) link.
//!
//! It says so in its pleas, which no other traffic holds up, and the voters tell the root. The sequencer then
//! calls it slow, so that it relays nothing, owns no keys and is struck off the roll. It goes on reporting epochs
//! done while its lease runs out, so writes do not have to wait that out. A cache node that stops has itself
//! forgotten instead, to the same effect, which any number can do at once.
//!
//! Nothing here matters for safety: the lease ends as any other does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::RENEWAL;
use crate::node::Node;
use crate::relay::HEARTBEAT;

/// Enough for a plea, a roll and a review. The sequencer calls nobody slow if too many ask, as when all stop.
const PATIENCE: Duration = Duration::from_millis(500);
/// Several times what it takes in a small cluster.
const SLOW_TO_SETTLE: Duration = Duration::from_millis(30);
const STRIKES: u32 = 3;
/// In a larger cluster all would measure their links for one's sake. Its parent reproaches it in any case.
const MOST_NODES: usize = 16;

pub(super) fn is_wanted(node: &Node) -> bool {
    node.lease.is_leaving()
        || node.lease.is_far.load(Relaxed)
        || node.sequencer.replicas.is_hampered()
}

/// See [`Cluster::stand_aside`](crate::Cluster::stand_aside).
pub(crate) async fn leave(node: &Node, goodbye: impl Future) {
    node.lease.is_leaving.store(true, Relaxed);
    let mut membership = node.membership.watchers.subscribe();
    if membership.borrow().is_cache_node(node.id) {
        _ = timeout(PATIENCE, goodbye).await;
    } else if membership.borrow().live_nodes().len() < 3 {
        // The rest would be no majority.
        return;
    }
    let is_relieved = membership.wait_for(|it| it.is_slow(node.id) || it.node(node.id).is_none());
    if timeout(PATIENCE, is_relieved).await.is_err() {
        return;
    }
    while node.lease.is_held() {
        sleep(RENEWAL / 4).await;
    }
    // Its relay takes a heartbeat and a half to notice, and one more to tell its parent.
    sleep(HEARTBEAT * 5 / 2).await;
}

/// Has the node measure its link whenever epochs keep being slow to settle. It cannot tell whose fault that is.
pub(crate) async fn suspect_link(node: Arc<Node>) {
    let mut strikes = 0;
    loop {
        sleep(2 * HEARTBEAT).await;
        let unsettled = node.timeline.read().arrival(node.settled.get().next());
        let is_slow = unsettled.is_some_and(|since| since.elapsed() > SLOW_TO_SETTLE);
        strikes = if is_slow { STRIKES.min(strikes + 1) } else { strikes.saturating_sub(1) };
        let membership = node.membership.current.load_full();
        let live = membership.live_nodes();
        if is_slow && live.len() <= MOST_NODES {
            super::distance::suspect(&node);
        }
        if strikes == STRIKES && live.len() <= MOST_NODES {
            let (before, after) = live.split_at(live.partition_point(|it| *it < node.id));
            let others = after.iter().chain(before).filter(|it| **it != node.id);
            node.sequencer
                .replicas
                .sound(others.filter_map(|it| membership.address(*it)).cloned().collect());
        }
    }
}
