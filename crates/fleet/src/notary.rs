//! Takes the replicas' errands about their pledges to the sequencer.
//!
//! Invariant: an errand is repeated until it has an answer, or nobody waits for one.

use tokio::time::sleep;
use tributary_epoch::Cluster;
use tributary_epoch::steering::HEARTBEAT;
use tributary_host::Host;
use tributary_replica::Replicas;

/// With fewer, the two faults that a pledge is for also stop the sequencer, so it would be of no use.
const LEAST_NODES: usize = 4;

pub(crate) async fn run(host: Host, cluster: Cluster, replicas: Replicas) {
    _ = cluster.watch_membership().wait_for(|it| it.nodes().len() >= LEAST_NODES).await;
    let mut calls = replicas.open_notary();
    while let Some((errand, reply)) = calls.recv().await {
        let cluster = cluster.clone();
        host.spawn(async move {
            while !reply.is_closed() {
                if let Some(answer) = cluster.steering().notarize(&errand).await {
                    _ = reply.send(answer);
                    return;
                }
                sleep(HEARTBEAT).await;
            }
        });
    }
}
