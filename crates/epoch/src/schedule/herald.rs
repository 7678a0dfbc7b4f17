//! How the root's promises get to the voters, and their words to the tree.
//!
//! Invariant: a word leaves only once a majority of the voters have noted its promise, and the epochs that it lists.
//! So any later root hears of that promise from one of them, and whoever asks them hears of those epochs.

use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until};
use tributary_host::{Address, Bug};

use super::clock::Stamp;
use super::{LONGEST_PROMISE, Word, words};
use crate::lease::register::Promise;
use crate::node::Node;

pub(crate) fn start(node: &Arc<Node>) {
    let this = Arc::downgrade(node);
    let help = "How long this node's promises are, which is about what they add to a write. NaN unless it leads the sequencer.";
    node.host.metrics().gauge_fn("tributary_promise_seconds", help, move || {
        let root = this.upgrade().filter(|node| node.term_as_root().is_some());
        root.map_or(f64::NAN, |node| node.timetable.lock().length(&node.host).as_secs_f64())
    });
    node.host.spawn_punctual(keep_promising(node.clone()));
}

/// No promise waits for an earlier one, so a voter that is paused holds nothing up.
async fn keep_promising(node: Arc<Node>) {
    let mut due = Instant::now();
    loop {
        let made = node.timetable.lock().promise(node.id, Stamp::read(&node.host), &node.host);
        let Some((promise, word)) = made else {
            node.promises_wanted.notified().await;
            continue;
        };
        due = (due + word.gap).max(Instant::now() + word.gap / 2);
        node.host.spawn_punctual(announce(node.clone(), promise, word));
        sleep_until(due).await;
    }
}

async fn announce(node: Arc<Node>, promise: Promise, word: Word) {
    let Node { host, sequencer, .. } = &*node;
    let ask = |voter: &Address| match voter == host.address() {
        // A call to this node would wait for a worker.
        true => std::future::ready(Ok(sequencer.note_promise(&promise))).left_future(),
        false => host.call(voter, promise.clone(), 4 * LONGEST_PROMISE).right_future(),
    };
    let answers = FuturesUnordered::from_iter(promise.voters.iter().map(ask));
    let notes = answers.filter(|answer| std::future::ready(*answer == Ok(true)));
    let majority =
        if host.has_bug(Bug::WordBeforeMajority) { 0 } else { promise.voters.len() / 2 + 1 };
    if notes.take(majority).count().await == majority {
        words::hear(&node, word);
    }
}
