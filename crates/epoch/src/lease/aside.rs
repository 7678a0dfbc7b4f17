//! How a node *stands aside*, so that no write waits for it: because it is about to stop, or keeps being
//! stopped, or has a narrow link.
//!
//! It says so in its pleas, which no other traffic holds up, and the voters tell the root. The sequencer then
//! calls it slow, so that it relays nothing, owns no keys and is struck off the roll. It goes on reporting epochs
//! done while its lease runs out, so writes do not have to wait that out.
//!
//! Nothing here matters for safety: the lease ends as any other does.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::RENEWAL;
use crate::node::Node;
use crate::relay::HEARTBEAT;

/// Enough for a plea, a roll and a review. The sequencer calls nobody slow if too many ask, as when all stop.
const PATIENCE: Duration = Duration::from_millis(500);
/// Awaited at so many renewals in a row, a node is not merely finding a new root.
const LATE_RENEWALS: u32 = 4;
/// With how many others a late node compares its link.
const NEIGHBOURS: usize = 4;

pub(super) fn is_wanted(node: &Node) -> bool {
    node.lease.is_leaving.load(Relaxed) || node.sequencer.replicas.is_hampered()
}

/// See [`Cluster::stand_aside`](crate::Cluster::stand_aside).
pub(crate) async fn leave(node: &Node) {
    node.lease.is_leaving.store(true, Relaxed);
    let mut membership = node.membership.watchers.subscribe();
    // The rest would be no majority.
    if membership.borrow().live_nodes().len() < 3 {
        return;
    }
    if timeout(PATIENCE, membership.wait_for(|it| it.is_slow(node.id))).await.is_err() {
        return;
    }
    while node.lease.is_held() {
        sleep(RENEWAL / 4).await;
    }
    // Its relay takes a heartbeat and a half to notice, and one more to tell its parent.
    sleep(HEARTBEAT * 5 / 2).await;
}

/// Takes the voters' word on whether epochs are waiting for this node. If they keep doing so, it may be its link.
pub(super) fn note_awaited(node: &Node, is_awaited: bool) {
    let times = &node.lease.times_awaited;
    if !is_awaited {
        times.store(0, Relaxed);
    } else if times.fetch_add(1, Relaxed) + 1 >= LATE_RENEWALS {
        let membership = node.membership.current.load();
        let live = membership.live_nodes();
        let (before, after) = live.split_at(live.partition_point(|it| *it < node.id));
        let others = after.iter().chain(before).filter(|it| **it != node.id).take(NEIGHBOURS);
        node.sequencer
            .replicas
            .sound(others.filter_map(|it| membership.address(*it)).cloned().collect());
    }
}
