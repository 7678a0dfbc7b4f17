//! Makes an epoch outlive the sequencer's disks, before a client is told of what only that epoch did.
//!
//! Rows rest on their shards. A change of the catalog, or a block of a sequence, rests on the sequencer
//! and on the nodes' [mementos](crate::witness), for which nothing else waits. Where most voters can
//! lose their disks and still be a minority of every shard, such an epoch is first given to *keepers*.
//!
//! Invariant: the keepers are all of some shard, or a majority of every shard. A sequencer that restarts hears a
//! majority of every shard and all of one, so either way it hears a keeper whose disk is not old.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tributary_host::{Lane, Message, Request};

use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::{Epoch, Membership, NodeId};

/// After this, a node is asked again. It grows, since all disks may be slow.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);
/// So many that a node which has just fallen silent holds nobody up.
const SHARDS_AT_FIRST: usize = 8;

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
    let (mut asked, mut kept) = (BTreeSet::new(), BTreeSet::new());
    let (mut calls, began) = (FuturesUnordered::new(), Instant::now());
    for round in 0.. {
        let membership = node.membership.current.load_full();
        if !is_exposed(&membership) || are_enough(&membership, &kept) {
            return;
        }
        let patience = began.elapsed().clamp(FIRST_TIMEOUT, LONGEST_TIMEOUT);
        for id in candidates(&membership, round).into_iter().filter(|id| asked.insert(*id)) {
            let call =
                membership.address(id).map(|it| node.host.call(it, Remember(epoch), patience));
            calls.extend(call.map(|call| call.map(move |answer| (id, answer.is_ok()))));
        }
        let next = Instant::now() + HEARTBEAT / 2;
        while let Ok(Some((id, has_kept))) = timeout_at(next, calls.next()).await {
            if !has_kept {
                asked.remove(&id);
            } else if kept.insert(id) && are_enough(&membership, &kept) {
                return;
            }
        }
        sleep_until(next).await;
    }
}

fn are_enough(membership: &Membership, keepers: &BTreeSet<NodeId>) -> bool {
    let count = |it: &Vec<NodeId>| it.iter().filter(|id| keepers.contains(id)).count();
    let mut shards = membership.shards().map(|it| &it.replication.replicas);
    shards.clone().any(|it| count(it) == it.len()) || shards.all(|it| 2 * count(it) > it.len())
}

/// The running nodes of some shards, whole ones first, and of many more in each further round.
fn candidates(membership: &Membership, round: u32) -> Vec<NodeId> {
    let is_live = |id: &NodeId| membership.is_live(*id);
    let mut shards = Vec::from_iter(membership.shards().map(|it| &it.replication.replicas));
    shards.sort_by_cached_key(|it| !it.iter().all(is_live));
    shards
        .into_iter()
        .take(SHARDS_AT_FIRST.saturating_pow(round + 1))
        .flatten()
        .copied()
        .filter(is_live)
        .collect()
}

pub(crate) fn is_exposed(membership: &Membership) -> bool {
    need_keepers(&membership.sequencer().replicas, membership)
}

/// Whether some majority of these voters of the sequencer, of whom there are few, is a minority of every shard.
pub fn need_keepers(voters: &[NodeId], membership: &Membership) -> bool {
    let mut majorities =
        (0_u32..1 << voters.len()).filter(|set| set.count_ones() as usize == voters.len() / 2 + 1);
    majorities.any(|set| {
        let is_lost = |id: &&NodeId| {
            voters.iter().position(|it| it == *id).is_some_and(|at| set >> at & 1 == 1)
        };
        let mut shards = membership.shards().map(|it| &it.replication.replicas);
        shards.all(|it| 2 * it.iter().filter(is_lost).count() <= it.len())
    })
}
