//! How a node without a lease still shows every acknowledged write: it asks the root what has settled, and
//! raises its floor to that.
//!
//! Invariant: the root answers only once a majority of the voters have noted a roll that it sent after the
//! question came. One that has been replaced would not know what its successor has let settle.

use std::sync::Arc;

use tokio::time::sleep;
use tributary_host::Responder;

use super::{HowFar, LONGEST_QUIET, Lease};
use crate::node::Node;
use crate::relay::{CUT_OFF, HEARTBEAT};
use crate::{Unreachable, confirm};

pub(crate) fn start(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, question, responder| answer(&this, question, responder));
    let this = node.clone();
    node.host.spawn(async move {
        let ask = |voter| {
            let call = this.host.call(&voter, HowFar { is_forwarded: false }, CUT_OFF);
            async { call.await.ok() }
        };
        confirm::run(&this, &this.lease.questions, ask).await
    });
    node.host.spawn(keep_asking(node.clone()));
}

fn answer(node: &Node, HowFar { is_forwarded }: HowFar, responder: Responder<HowFar>) {
    let root = node.pulse().root;
    if root == node.id {
        node.askers.lock().push(responder);
        return node.roll_changed.notify_one();
    }
    let root = node.membership.current.load().address(root).cloned();
    let Some(root) = root.filter(|_| !is_forwarded) else { return };
    let call = node.host.call(&root, HowFar { is_forwarded: true }, CUT_OFF);
    node.host.spawn(async move { _ = call.await.map(|floor| responder.reply(floor)) });
}

/// See [`Cluster::assure`](crate::Cluster::assure).
pub(crate) async fn assure(node: &Node) -> Result<(), Unreachable> {
    tokio::select! {
        biased;
        outcome = node.lease.regained(Lease::is_adrift) => outcome,
        () = ask_root(node) => Ok(()),
    }
}

async fn ask_root(node: &Node) {
    node.lease.asked.increment();
    loop {
        let asked = node.host.boot_clock();
        if let Ok((floor, root)) = node.lease.questions.next().await {
            node.obtain(&root, floor).await;
            node.raise_floor(floor);
            return node.lease.note_assured(asked);
        }
        // A node that has just woken takes itself to be cut off until it has read its sockets.
        sleep(HEARTBEAT / 10).await;
    }
}

/// Tells a node that is only slow from one that is cut off, whether or not anyone reads there.
async fn keep_asking(node: Arc<Node>) {
    loop {
        node.lease.should_ask.notified().await;
        if node.lease.adrift.get() >= LONGEST_QUIET {
            tokio::select! {
                biased;
                _ = node.lease.regained(|_| false) => {}
                () = ask_root(&node) => {}
            }
        }
    }
}
