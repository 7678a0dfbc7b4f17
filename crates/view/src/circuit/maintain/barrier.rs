//! Waiting until every node's views have reached an epoch.
//!
//! The settled epoch does not say that, since it leaves behind a node that lags. This costs a call
//! to each node, so it is only for an operator's commands.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Host, Lane, Message, Request};

use crate::circuit::maintain::inbox::Inbox;

/// A node that is silent for this long is about to count as down.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Reach(Epoch);

impl Message for Reach {
    const NAME: &'static str = "view.barrier";
    const LANE: Lane = Lane::Reads;
}

impl Request for Reach {
    type Response = ();
}

/// It gives up on a node that does not answer.
pub async fn wait_everywhere(host: &Host, cluster: &Cluster, epoch: Epoch) {
    let membership = cluster.membership().clone();
    let nodes = membership.live_nodes().iter().filter_map(|node| membership.address(*node));
    let calls: Vec<_> = nodes.map(|node| host.call(node, Reach(epoch), PATIENCE)).collect();
    join_all(calls).await;
}

pub fn answer(host: &Host, inbox: Arc<Inbox>) {
    let spawner = host.clone();
    host.on_request(move |_, Reach(epoch), responder| {
        let inbox = inbox.clone();
        spawner.spawn(async move {
            _ = tokio::time::timeout(PATIENCE, inbox.wait_done(epoch)).await;
            responder.reply(());
        });
    });
}
