//! Finding out that a leader has stopped, well before its silence alone would show it.
//!
//! Two things raise a doubt: the leader's connection ends, or two of its heartbeats are missing. Neither is
//! proof, since connections break and workers are busy. So the node [examines](tributary_host::Host::examine)
//! the leader, once for all its groups. Only if that finds it gone or silent too do they give it up, and stand for
//! election in turns. A leader that answers keeps the usual timeout.
//!
//! Nothing here matters for safety. And a follower that is wrong deposes nobody, since a majority has to agree.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_host::{Address, Vitals};

use crate::driver::Event;
use crate::shared::Node;

/// One for each group of a large node. A doubt that is dropped leaves the usual timeout.
pub const MOST_DOUBTS: usize = 1024;
/// Many times what a thread that does nothing else waits for a core.
const PATIENCE: Duration = Duration::from_millis(150);
/// Between one follower's turn to stand and the next's. It is time for a round trip, and a vote's sync.
const TURN: Duration = Duration::from_millis(15);
/// They go on until followers whose ticks come later have given the leader up too.
const TURNS: usize = 12;

/// `doubts` names the peers that may have stopped.
pub fn start(node: Arc<Node>, mut doubts: mpsc::Receiver<Address>) {
    node.host.report_hang_ups(node.doubts.clone());
    node.host.clone().spawn(async move {
        let (mut inquiries, mut doubted) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            tokio::select! {
                biased;
                Some(peer) = inquiries.next() => {
                    doubted.remove(&peer);
                }
                Some(peer) = doubts.recv() => {
                    if leads_any(&node, &peer) && doubted.insert(peer.clone()) {
                        inquiries.push(inquire(&node, peer));
                    }
                }
            }
        }
    });
}

fn leads_any(node: &Node, peer: &Address) -> bool {
    node.groups.lock().values().any(|group| group.status.borrow().leader.as_ref() == Some(peer))
}

async fn inquire(node: &Node, peer: Address) -> Address {
    let (patience, began) = (PATIENCE + *node.leeway.lock(), Instant::now());
    let vitals = node.host.examine(&peer, patience).await;
    // If the wait overran, this node stood still itself, and the answer may be in its socket.
    let has_stood_still = began.elapsed() > patience + PATIENCE / 2;
    if vitals == Vitals::Gone || vitals == Vitals::Silent && !has_stood_still {
        tracing::info!(%peer, ?vitals, "giving up a leader");
        for _ in 0..TURNS {
            _ = node.events.send(Event::Lost(peer.clone(), vitals));
            sleep(TURN).await;
        }
    }
    peer
}
