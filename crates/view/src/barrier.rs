//! Waiting until every node's views have reached an epoch.
//!
//! The settled epoch does not say that, since it leaves behind a node that lags. This costs a call
//! to each node, so it is only for an operator's commands.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::Epoch;
use tributary_host::{Lane, Message, Request};

use crate::Views;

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

impl Views {
    pub(crate) async fn wait_done_everywhere(&self, epoch: Epoch) {
        let membership = self.0.cluster.membership().clone();
        let nodes = membership.live_nodes().iter().filter_map(|node| membership.address(*node));
        let calls: Vec<_> =
            nodes.map(|node| self.0.host.call(node, Reach(epoch), PATIENCE)).collect();
        join_all(calls).await;
        self.0.inbox.wait_done(epoch).await;
    }

    pub(crate) fn answer_barriers(&self) {
        let views = self.clone();
        self.0.host.on_request(move |_, Reach(epoch), responder| {
            let waiting = views.clone();
            views.0.host.spawn(async move {
                _ = tokio::time::timeout(PATIENCE, waiting.0.inbox.wait_done(epoch)).await;
                responder.reply(());
            });
        });
    }
}
