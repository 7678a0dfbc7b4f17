//! Finding out which other nodes have a key, before its reader is refused.
//!
//! Each node keeps what it finds worth its own memory, so a copy can outlast its owner's result, and no
//! node knows of it. All are asked, about many keys at once.
//!
//! Invariant: a node makes at most one such call in each [`SPACING`], on average, however many reads it refuses.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tributary_host::{Address, Lane, Message, Request, Responder};

use crate::keep::Keeping;
use crate::key::Key;

const SPACING: Duration = Duration::from_millis(1);
/// A node that is silent for this long is taken to have none of them.
const PATIENCE: Duration = Duration::from_millis(250);

/// The hashes of some keys.
#[derive(Serialize, Deserialize)]
struct WhichAreResident(Vec<u64>);

impl Message for WhichAreResident {
    const NAME: &'static str = "view.which_are_resident";
    const LANE: Lane = Lane::Reads;
}

impl Request for WhichAreResident {
    /// Their places in the question.
    type Response = Vec<usize>;
}

/// A key's hash, and whom to tell of each node that has it.
type Wanted = (u64, mpsc::UnboundedSender<Address>);

/// A client's read waits for each that is queued.
pub(super) struct Elsewhere(mpsc::UnboundedSender<Wanted>);

impl Elsewhere {
    /// Also starts answering the other nodes.
    pub fn start(keeping: Arc<Keeping>) -> Self {
        let (host, own) = (keeping.host.clone(), keeping.clone());
        host.on_request(move |_, WhichAreResident(hashes), responder: Responder<_>| {
            let has = |hash| own.residents.has_hash(hash) || own.pages.has_hash(hash);
            responder.reply((0..hashes.len()).filter(|at| has(hashes[*at])).collect())
        });
        let (sender, mut queue) = mpsc::unbounded_channel();
        host.spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, usize::MAX).await > 0 {
                keeping.host.spawn(ask_all(keeping.clone(), std::mem::take(&mut batch)));
                let others = keeping.cluster.membership().live_nodes().len().saturating_sub(1);
                sleep(SPACING * others as u32).await;
            }
        });
        Self(sender)
    }

    pub async fn has(&self, key: &Key) -> bool {
        self.holders(key).recv().await.is_some()
    }

    /// In the order in which they answer.
    pub fn holders(&self, key: &Key) -> mpsc::UnboundedReceiver<Address> {
        let (sender, found) = mpsc::unbounded_channel();
        _ = self.0.send((key.hash, sender));
        found
    }
}

async fn ask_all(keeping: Arc<Keeping>, batch: Vec<Wanted>) {
    let Keeping { host, cluster, .. } = &*keeping;
    let (hashes, readers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let (membership, patience) = (cluster.membership().clone(), PATIENCE + cluster.leeway());
    let others = membership.live_nodes().iter().filter(|node| **node != cluster.node_id());
    let mut calls: FuturesUnordered<_> = others
        .filter_map(|node| membership.address(*node))
        .map(|node| {
            host.call(node, WhichAreResident(hashes.clone()), patience).map(move |it| (node, it))
        })
        .collect();
    while let Some((node, places)) = calls.next().await {
        let found = places.into_iter().flatten().filter_map(|at| readers.get(at));
        found.for_each(|reader| _ = reader.send(node.clone()));
    }
}
