//! Holds an operator's `--skip-entry` against the group's other replicas.
//!
//! Invariant: a replica skips an entry only once every other voter has said that it skips it too, or one has. After
//! `tributary resume`, a majority will do. If one has applied the entry, a client may have been told of it, and
//! this node stops. A crash can make them all forget that, but a client is told only once the sequencer has
//! the entry. So that stops the node too, unless a replica had skipped the entry, which it never forgets.
//!
//! Once past such an entry, a replica discards its log through it. So a new one is given the state, and need not ask.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tributary_host::{Address, Responder};

use super::Job;
use super::own_keys::OwnKeys;
use super::replay::EntryName;
use crate::Evidence;
use crate::shared::{Node, Shared};

const TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct AskFate(EntryName);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Fate {
    Applied,
    Skipped,
    /// It has been told to skip it.
    Willing,
    Unknown,
}

tributary_host::requests! {
    AskFate("replica.fate", Data) -> Fate;
}

pub fn serve(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, AskFate(entry), responder: Responder<_>| {
        let node = this.clone();
        this.host.spawn(async move {
            responder.reply(node.host.clone().blocking(move || fate(&node, entry)).await);
        });
    });
}

fn fate(node: &Node, entry: EntryName) -> Fate {
    let group = node.groups.lock().get(&entry.group).cloned();
    // A replica knows of no voters until it has been loaded.
    let Some(group) = group.filter(|it| !it.status.borrow().voters.is_empty()) else {
        return Fate::Unknown;
    };
    if group.written.load(Acquire) < entry.index {
        return if node.options.skipped.contains(&entry) { Fate::Willing } else { Fate::Unknown };
    }
    match OwnKeys(entry.group).has_skipped(&*node.store, entry.index) {
        Ok(true) => Fate::Skipped,
        Ok(false) => Fate::Applied,
        Err(_) => Fate::Unknown,
    }
}

/// Tells the replica once it may skip the entry.
pub async fn seek_consent(
    node: Arc<Node>,
    group: Arc<Shared>,
    entry: EntryName,
    voters: Vec<Address>,
) {
    loop {
        // A new replica replays the log from when the group had other voters.
        let placed = group.goal.lock().as_ref().map(|it| it.holders.clone());
        let voters = placed.filter(|it| !it.is_empty()).unwrap_or_else(|| voters.clone());
        let calls = voters.iter().map(|voter| node.host.call(voter, AskFate(entry), TIMEOUT));
        let fates = Vec::from_iter(join_all(calls).await.into_iter().map(Result::ok));
        if let Some(at) = fates.iter().position(|it| *it == Some(Fate::Applied)) {
            return node.host.fail(format!(
                "{} has applied the entry {entry}, so skipping it would lose its writes. Remove \
                 --skip-entry. If this node then dies again, give it more memory, or start it empty",
                voters[at]
            ));
        }
        if fates.contains(&Some(Fate::Skipped)) {
            return group.enqueue(Job::Skip(entry));
        }
        let skipping = fates.iter().filter(|it| **it == Some(Fate::Willing));
        let needed =
            if group.is_trusted.load(Relaxed) { voters.len() / 2 + 1 } else { voters.len() };
        let evidence = group.goal.lock().as_ref().map(|it| it.evidence);
        if let Some(evidence) = evidence.filter(|_| skipping.count() >= needed) {
            let is_published = matches!(evidence, Evidence::Reached(it) if it.index >= entry.index);
            if is_published && !node.accepts_loss() {
                return node.host.fail(format!(
                    "the shard has survived the entry {entry} before, and clients may have been told \
                     of its writes. Remove --skip-entry, and give the nodes more memory. To go on \
                     without those writes, add --accept-data-loss"
                ));
            }
            return group.enqueue(Job::Skip(entry));
        }
        sleep(PAUSE).await;
    }
}
