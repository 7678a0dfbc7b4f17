//! How a node that writes do not wait for still shows a pool its own writes.
//!
//! A write may be acknowledged elsewhere before this node has even heard of its epoch. But its
//! parent was waited for. So a read first asks the parent how far it is, and raises the floor to
//! that. All reads that began before a question was sent share its answer.
//!
//! Nothing here matters for safety, and a parent that does not answer costs the reads a short wait.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;
use tributary_host::{Lane, Message, Request, watch};

use crate::Epoch;
use crate::node::Node;

#[derive(Serialize, Deserialize)]
struct HowFar;

impl Message for HowFar {
    const NAME: &str = "epoch.how_far";
    const LANE: Lane = Lane::Control;
}

impl Request for HowFar {
    /// No later epoch has settled.
    type Response = Epoch;
}

#[derive(Default)]
pub(crate) struct Questions {
    asked: AtomicU64,
    is_wanted: Notify,
    /// How many have been answered, or given up.
    over: watch::Sender<u64>,
}

impl Questions {
    /// Waits for the next question to be asked and answered.
    pub async fn next(&self) {
        let number = self.asked.load(SeqCst) + 1;
        self.is_wanted.notify_one();
        _ = self.over.subscribe().wait_for(|over| *over >= number).await;
    }
}

pub(crate) async fn run(node: Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, HowFar, responder| responder.reply(this.furthest_settled()));
    let (questions, patience) = (&node.questions, node.config.settle_deadline);
    loop {
        questions.is_wanted.notified().await;
        let number = questions.asked.fetch_add(1, SeqCst) + 1;
        let ask = async {
            let epoch = node.host.call(&node.reachable_parent()?, HowFar, patience).await.ok()?;
            node.newest.reach(epoch).await;
            Some(epoch)
        };
        if let Ok(Some(epoch)) = timeout(patience, ask).await {
            node.raise_floor(epoch);
        }
        questions.over.send_replace(number);
    }
}
