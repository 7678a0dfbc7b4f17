//! Takes the replicas' errands about their pledges to the sequencer.
//!
//! Invariant: an errand is repeated until it has an answer, or nobody waits for one.

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};
use tributary_epoch::Cluster;
use tributary_epoch::steering::HEARTBEAT;
use tributary_host::Host;
use tributary_replica::{Errand, Replicas};

/// With fewer, the two faults that a pledge is for also stop the sequencer, so it would be of no use.
const LEAST_NODES: usize = 4;

pub(crate) async fn run(host: Host, cluster: Cluster, replicas: Replicas) {
    _ = cluster
        .watch_membership()
        .wait_for(|it| it.nodes_with_disks().count() >= LEAST_NODES)
        .await;
    let mut calls = replicas.open_notary();
    while let Some((errand, mut reply)) = calls.recv().await {
        let cluster = cluster.clone();
        host.spawn(async move {
            tokio::select! {
                biased;
                () = reply.closed() => {}
                answer = pursue(&cluster, &errand) => { _ = reply.send(answer) }
            }
        });
    }
}

/// Attempts overlap, since the first may wait for a leader that is paused, and a shard waits meanwhile.
async fn pursue(cluster: &Cluster, errand: &Errand) -> bool {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(cluster.steering().notarize(errand));
        let next = Instant::now() + HEARTBEAT;
        while let Ok(Some(attempt)) = timeout_at(next, attempts.next()).await {
            if let Some(answer) = attempt {
                return answer;
            }
        }
        sleep_until(next).await;
    }
}
