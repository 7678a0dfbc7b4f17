//! Finding out which other nodes have a key, before its reader is refused.
//!
//! Each node keeps what it finds worth its own memory, so a copy can outlast its owner's result, and no
//! node knows of it. All are asked, about many keys at once. In a large cluster that would itself be an overload, so
//! only a few are, drawn anew each time. Those have the keys that are much read.
//!
//! Invariant: a node makes at most one such call in each [`SPACING`], on average, however many reads it refuses.
//! In a large cluster it makes far fewer, however large that is.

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
/// With more other nodes than these, only a sample of them is asked, and only so often.
const MOST_ASKED: usize = 64;
const SAMPLE: usize = 8;
const BETWEEN_SAMPLES: Duration = Duration::from_millis(250);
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
                let (membership, own) =
                    (keeping.cluster.membership().clone(), keeping.cluster.node_id());
                let others = membership.live_nodes().iter().filter(|node| **node != own);
                let others = others.filter_map(|node| membership.address(*node)).collect();
                let (asked, pause) = choose(others, || keeping.host.random());
                let asked = asked.into_iter().cloned().collect();
                keeping.host.spawn(ask(keeping.clone(), asked, std::mem::take(&mut batch)));
                sleep(pause).await;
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

/// Which of the `others` to ask, and how long to wait before asking again.
fn choose<T>(mut others: Vec<T>, mut random: impl FnMut() -> u64) -> (Vec<T>, Duration) {
    if others.len() <= MOST_ASKED {
        let pause = SPACING * others.len() as u32;
        return (others, pause);
    }
    let draw = |_| others.swap_remove(random() as usize % others.len());
    ((0..SAMPLE).map(draw).collect(), BETWEEN_SAMPLES)
}

async fn ask(keeping: Arc<Keeping>, nodes: Vec<Address>, batch: Vec<Wanted>) {
    let (host, patience) = (&keeping.host, PATIENCE + keeping.cluster.leeway());
    let (hashes, readers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let call = |node| {
        host.call(node, WhichAreResident(hashes.clone()), patience).map(move |it| (node, it))
    };
    let mut calls: FuturesUnordered<_> = nodes.iter().map(call).collect();
    while let Some((node, places)) = calls.next().await {
        let found = places.into_iter().flatten().filter_map(|at| readers.get(at));
        found.for_each(|reader| _ = reader.send(node.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_cluster_is_asked_whole_and_a_larger_one_no_more_often_for_its_size() {
        let asked = |others: usize| choose(Vec::from_iter(0..others), || 7);
        assert_eq!(asked(MOST_ASKED).0, Vec::from_iter(0..MOST_ASKED));
        let rate = |(nodes, pause): (Vec<_>, Duration)| nodes.len() as f64 / pause.as_secs_f64();
        assert_eq!([100, 1000].map(asked).map(rate), [32.0; 2]);
    }
}
