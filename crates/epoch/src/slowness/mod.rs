//! How a node finds that it is slow beside its peers, so that it can [stand aside](crate::lease::aside).
//!
//! Each node has one [`Judge`], which keeps an account of the time that the node has lost:
//!
//! | what is charged | who sees it |
//! | --- | --- |
//! | the process stood still: it was paused, or had used up a quota | the punctual thread, which has no queue, by how late it wakes |
//! | its workers waited for cores that other processes had | the kernel, as a [`Shortage`](tributary_host::Shortage) |
//! | among [enough nodes](FEWEST_TO_COMPARE), its epochs were late for any reason | its own [relay](crate::relay), and its parent's |
//!
//! Its pleas carry that account to the voters, and their answers bring back the peers' standard. So the verdict needs
//! neither the root nor a worker. A node that is late hands over what it leads, and says so in its pleas.
//!
//! Invariant: nothing here matters for safety.

mod judge;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use tributary_host::{Lane, Message};

pub(crate) use self::judge::{Judge, Record};
use crate::node::Node;
use crate::relay::HEARTBEAT;

/// Among fewer, a node that is behind may only be the one that has clients. It is worth a wait, and they would pay.
pub(crate) const FEWEST_TO_COMPARE: usize = 5;
/// Half of the usual period of a quota, so that a nap which begins as a pause ends is over within the next.
const NAP: Duration = Duration::from_millis(50);
/// A nap shows only the part of a stall that follows it. So after one has, they are shorter for a while.
const SHORT_NAP: Duration = Duration::from_millis(8);
const VIGIL: Duration = Duration::from_secs(3);
/// A shorter delay is what the timers and a busy machine's scheduler do.
const NOISE: Duration = Duration::from_millis(6);

/// From a parent: this node's link has for a tenth of a second been far slower than its siblings'.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reproach;

impl Message for Reproach {
    const NAME: &str = "epoch.reproach";
    const LANE: Lane = Lane::Lease;
}

pub(crate) fn start(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_message(move |_, Reproach| this.judge.lock().note_behind(Instant::now()));
    let (this, help) =
        (Arc::downgrade(node), "Whether this node finds itself far slower than its peers.");
    let is_late = move || this.upgrade().is_some_and(|node| node.judge.lock().is_late()).into();
    node.host.metrics().gauge_fn("tributary_late", help, is_late);
    node.host.spawn_punctual(keep_watch(node.clone()));
}

async fn keep_watch(node: Arc<Node>) {
    let (mut vigil_until, mut measured) = (Instant::now(), Instant::now());
    loop {
        let due = Instant::now() + if Instant::now() < vigil_until { SHORT_NAP } else { NAP };
        sleep_until(due).await;
        let now = Instant::now();
        if now > due + NOISE {
            node.judge.lock().note_stall(now - due - NOISE, now);
            vigil_until = now + VIGIL;
        }
        if now >= measured + HEARTBEAT {
            let shortage = node.host.shortage();
            node.judge.lock().note_shortage(shortage, now);
            measured = now;
        }
    }
}

/// Takes the standard that came with the voters' answer to a plea.
pub(crate) fn hear(node: &Node, standard: Record) {
    let mut judge = node.judge.lock();
    let was_late = judge.is_late();
    judge.hear(standard, node.term_as_root().is_some(), Instant::now());
    let (is_late, own) = (judge.is_late(), judge.record());
    drop(judge);
    node.sequencer.replicas.set_late(is_late);
    if is_late && !was_late {
        tracing::warn!(?own, ?standard, "this node is far slower than its peers, and stands aside");
    }
}
