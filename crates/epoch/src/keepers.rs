//! Makes an epoch outlive the sequencer's disks, before a client is told of what only that epoch did.
//!
//! Rows rest on their shards. A change of the catalog, or a block of a sequence, rests on the sequencer
//! and on the nodes' [mementos](crate::witness), for which nothing else waits. Where most voters can
//! lose their disks and still be a minority of every shard, such an epoch is first given to *keepers*.
//!
//! Invariant: the keepers are a majority of some shard, so one of them keeps its disk. If no shard has
//! a majority, they are all the nodes with disks that are running.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tributary_host::{Lane, Message, Request};

use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::{Epoch, Membership, NodeId};

/// After this, another shard is tried. It doubles, since all disks may be slow.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);

/// Asks a node to sync a memento of this epoch or a later one.
#[derive(Serialize, Deserialize)]
struct Remember(Epoch);

impl Message for Remember {
    const NAME: &str = "epoch.remember";
    const LANE: Lane = Lane::Control;
}

impl Request for Remember {
    type Response = ();
}

pub(crate) fn serve(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, Remember(epoch), responder| {
        let node = this.clone();
        this.host.spawn(async move {
            let remembered = async {
                node.newest.reach(epoch).await;
                node.sequencer.witness.remember(&*node, epoch).await
            };
            if timeout(LONGEST_TIMEOUT, remembered).await.is_ok() {
                responder.reply(());
            }
        });
    });
}

/// Returns once the epoch, which this node has, no longer rests on the sequencer alone.
pub(crate) async fn secure(node: &Node, epoch: Epoch) {
    let mut patience = FIRST_TIMEOUT;
    for turn in 0.. {
        let membership = node.membership.current.load_full();
        if !is_exposed(&membership) {
            return;
        }
        let (keepers, mut needed) = keepers(&membership, turn);
        let addresses = keepers.iter().filter_map(|id| membership.address(*id));
        let mut calls: FuturesUnordered<_> =
            addresses.map(|it| node.host.call(it, Remember(epoch), patience)).collect();
        while needed > 0
            && needed <= calls.len()
            && let Some(answer) = calls.next().await
        {
            needed -= usize::from(answer.is_ok());
        }
        if needed == 0 {
            return;
        }
        patience = LONGEST_TIMEOUT.min(2 * patience);
        sleep(HEARTBEAT / 2).await;
    }
}

/// Whom to ask, and how many of them must answer.
fn keepers(membership: &Membership, turn: usize) -> (Vec<NodeId>, usize) {
    let available = membership.shards().filter(|it| membership.is_available(it.id));
    let shard =
        turn.checked_rem(available.clone().count()).and_then(|at| available.clone().nth(at));
    match shard.map(|it| &it.replication.replicas) {
        Some(replicas) => (replicas.clone(), replicas.len() / 2 + 1),
        None => {
            let all = membership.nodes_with_disks().map(|it| it.id);
            let live = all.filter(|it| membership.is_live(*it));
            (live.clone().collect(), live.count())
        }
    }
}

/// Whether some majority of the voters, of whom there are few, is a minority of every shard.
pub(crate) fn is_exposed(membership: &Membership) -> bool {
    let voters = &membership.sequencer().replicas;
    let mut majorities =
        (0_u32..1 << voters.len()).filter(|set| set.count_ones() as usize == voters.len() / 2 + 1);
    majorities.any(|set| {
        let is_lost = |id: &&NodeId| voters.binary_search(id).is_ok_and(|at| set >> at & 1 == 1);
        let mut shards = membership.shards().map(|it| &it.replication.replicas);
        shards.all(|it| 2 * it.iter().filter(is_lost).count() <= it.len())
    })
}
