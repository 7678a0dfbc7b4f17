//! How the root's [roll](super::holders) gets to the voters, and their notes come back.
//!
//! Invariant: whoever asked what has settled is answered only by a roll that was sent after the question came.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout_at};
use tributary_host::{Address, Bug, Responder};

use super::HowFar;
use super::register::Roll;
use crate::node::Node;
use crate::relay::CUT_OFF;

/// The least time between two calls of the roll, however many nodes ask what has settled.
const SPACING: Duration = Duration::from_millis(1);

/// Tells the voters the roll, whenever this node is the root. Their notes also show [that it still is](super::floor).
pub(crate) async fn call_rolls(node: Arc<Node>) {
    loop {
        let askers = std::mem::take(&mut *node.askers.lock());
        let Some((roll, next)) = node.roll() else {
            drop(askers);
            node.roll_changed.notified().await;
            continue;
        };
        let is_asked = !askers.is_empty();
        node.host.spawn(call_roll(node.clone(), roll, askers));
        if is_asked {
            sleep(SPACING).await;
        }
        _ = timeout_at(next, node.roll_changed.notified()).await;
    }
}

async fn call_roll(node: Arc<Node>, roll: Roll, mut askers: Vec<Responder<HowFar>>) {
    let call = |voter: &Address| {
        let (voter, call) = (voter.clone(), node.host.call(voter, roll.clone(), CUT_OFF));
        async { (voter, call.await) }
    };
    let (mut calls, mut noted) = (FuturesUnordered::from_iter(roll.voters.iter().map(call)), 0);
    while let Some((voter, answer)) = calls.next().await {
        let Ok(Some(note)) = answer else { continue };
        node.take_note(voter, &roll, note);
        noted += 1;
        if 2 * noted > roll.voters.len() || node.host.has_bug(Bug::FloorFromAnyRoot) {
            askers.drain(..).for_each(|it| it.reply((roll.floor, node.host.address().clone())));
        }
    }
}
