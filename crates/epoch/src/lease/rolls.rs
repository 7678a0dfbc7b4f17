//! How the root's [roll](super::holders) gets to the voters, and their notes come back.
//!
//! Invariant: no call waits for an earlier one, so a voter that is paused holds nothing up.

use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout_at;
use tributary_host::Address;

use super::register::Roll;
use crate::node::Node;
use crate::relay::CUT_OFF;

/// Tells the voters the roll, whenever this node is the root.
pub(crate) async fn call_rolls(node: Arc<Node>) {
    loop {
        let Some((roll, next)) = node.roll() else {
            node.roll_changed.notified().await;
            continue;
        };
        node.host.spawn_control(call_roll(node.clone(), roll));
        _ = timeout_at(next, node.roll_changed.notified()).await;
    }
}

async fn call_roll(node: Arc<Node>, roll: Roll) {
    let call = |voter: &Address| {
        let call = match voter == node.host.address() {
            // A call to this node would wait for a worker.
            true => std::future::ready(Ok(node.sequencer.note_roll(roll.clone()))).left_future(),
            false => node.host.call(voter, roll.clone(), CUT_OFF).right_future(),
        };
        let voter = voter.clone();
        async { (voter, call.await) }
    };
    let mut calls = FuturesUnordered::from_iter(roll.voters.iter().map(call));
    while let Some((voter, answer)) = calls.next().await {
        if let Ok(Some(note)) = answer {
            node.take_note(voter, &roll, note);
        }
    }
}
