//! Collecting every node's reading.
//!
//! Invariant: no node calls more than [`FAN_OUT`] others, whatever the size of the cluster. One that
//! does not answer in time is left out, and so are those that it was to ask.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tributary_epoch::NodeId;
use tributary_host::{Lane, Message, Request};

use crate::Parts;
use crate::rates::{self, Reading};

const FAN_OUT: usize = 32;
const PATIENCE_PER_LEVEL: Duration = Duration::from_millis(600);

/// Asks for a node's reading, merged with those of some others.
#[derive(Serialize, Deserialize)]
struct Gather(Vec<NodeId>);

impl Message for Gather {
    const NAME: &'static str = "dashboard.gather";
    const LANE: Lane = Lane::Reads;
}

impl Request for Gather {
    type Response = Reading;
}

pub fn serve(parts: &Arc<Parts>) {
    let this = parts.clone();
    parts.host.on_request(move |_, Gather(others), responder| {
        let parts = this.clone();
        this.host.spawn(async move { responder.reply(from(&parts, &others).await) });
    });
}

pub async fn from_all(parts: &Parts) -> Reading {
    let mut others = parts.cluster.membership().live_nodes().to_vec();
    others.retain(|node| *node != parts.cluster.node_id());
    from(parts, &others).await
}

async fn from(parts: &Parts, others: &[NodeId]) -> Reading {
    let membership = Arc::clone(&parts.cluster.membership());
    let calls = others.chunks(others.len().div_ceil(FAN_OUT).max(1)).filter_map(|branch| {
        let (head, rest) = branch.split_first()?;
        let levels = rest.len().checked_ilog(FAN_OUT).map_or(1, |below| below + 2);
        let address = membership.address(*head)?;
        Some(parts.host.call(address, Gather(rest.to_vec()), PATIENCE_PER_LEVEL * levels))
    });
    let (mut reading, branches) =
        join(rates::read(parts), join_all(calls.collect::<Vec<_>>())).await;
    branches.into_iter().flatten().for_each(|branch| reading.merge(branch));
    reading
}
