//! The tasks that keep a node's [witness](crate::witness) up to date, and have it heard.
//!
//! Invariant: but for a long run of DDL, a memento is never older than [`MEMENTO_INTERVAL`].

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Epoch;
use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::sequencer::command::{self, Answer};
use crate::witness::FORKED;

/// Well within the time for which shards remember their votes, so that the outcome of a prepare
/// is always in one place or the other.
const MEMENTO_INTERVAL: Duration = Duration::from_secs(10);
/// A long run of DDL on a large catalog writes no more mementos than this, after a first burst.
const BYTES_PER_SECOND: f64 = 1e6;
const BURST: Duration = Duration::from_secs(8);

pub(crate) async fn keep_mementos(node: Arc<Node>) {
    let mut paid_until = Instant::now();
    loop {
        let size = node.sequencer.witness.keep(&*node, Epoch(u64::MAX));
        let cost = Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND);
        paid_until = paid_until.max(Instant::now()) + cost;
        if paid_until > Instant::now() + BURST {
            sleep_until(paid_until - BURST).await;
        }
        _ = timeout(MEMENTO_INTERVAL, node.memorable.notified()).await;
    }
}

/// When the node meets epochs of another history, it lets the sequencer judge which one goes on.
/// Any request will do, since each carries the node's postmarks.
pub(crate) async fn report_forks(node: Arc<Node>) {
    loop {
        node.fork_found.notified().await;
        let reply = node.sequencer.ask(&node.voters(), &command::Request::Census).await;
        if reply.is_some_and(|reply| reply.answer == Answer::Forked) {
            return node.host.fail(FORKED);
        }
        sleep(5 * HEARTBEAT).await;
    }
}
