//! Keeps a cache node a member for as long as it runs.
//!
//! The sequencer cannot tell one that is paused or cut off from one that is gone, and forgets both.
//!
//! Invariant: of two cache nodes that run under one address, the one that the cluster has not called up stops.

use tokio::time::timeout;
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::{Cluster, NodeState};
use tributary_host::Host;

const REPLACED: &str = "another node has taken this cache node's place in the cluster; give each \
    node an --advertise of its own, and start this one again";

pub(crate) async fn stay(host: Host, cluster: Cluster, zone: String) {
    let (me, mut memberships) = (cluster.node_id(), cluster.watch_membership());
    while memberships.wait_for(|it| it.address(me) != Some(host.address())).await.is_ok() {
        let membership = memberships.borrow_and_update().clone();
        if cluster.steering().is_leaving() {
            return;
        }
        let rival = membership.node_at(host.address()).filter(|it| it.id != me);
        // A sequencer that has lost the epoch of its admission gives its id to another.
        let has_lost_id = me >= membership.next_node_id()
            || membership.address(me).is_some_and(|it| it != host.address());
        if has_lost_id || rival.is_some_and(|it| it.state == NodeState::Up) {
            return host.fail(REPLACED);
        }
        tracing::warn!("the cluster has forgotten this cache node; joining again");
        cluster.steering().come_back(zone.clone()).await;
        _ = timeout(5 * HEARTBEAT, memberships.changed()).await;
    }
}
