//! Makes sure that no group will wait for a drained node.
//!
//! The membership shows only voters. A move that was called off leaves a learner's seat until the
//! group has removed it, and replicas that restart wait to hear from every seat. So the groups are asked.
//!
//! Invariant: a group counts as rid of a node only once its leader and a majority have synced that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Group, Membership, NodeId, Replication};
use tributary_host::{Address, Host, Lane, Message, Request};

use crate::join::Boot;
use crate::links::ask_any_way;

/// A running node answers from memory.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a node which of its replicas are rid of this one.
#[derive(Clone, Serialize, Deserialize)]
struct RidOf(NodeId);

impl Message for RidOf {
    const NAME: &str = "epoch.rid";
    const LANE: Lane = Lane::Control;
}

impl Request for RidOf {
    type Response = Vec<Group>;
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let this = boot.clone();
    boot.host.on_request(move |_, RidOf(node), responder| responder.reply(rid_of(&this, node)));
}

fn rid_of(boot: &Boot, node: NodeId) -> Vec<Group> {
    let Some(cluster) = boot.entrance.cluster() else { return Vec::new() };
    let membership = cluster.membership();
    let is_rid = |(group, replication): &(Group, &Replication)| {
        // The node may have been forgotten by now, or have joined again under another id.
        let is_another = |seat: &Address| {
            let member = membership.node_at(seat).filter(|it| it.id != node);
            member.is_some_and(|it| !it.draining || replication.involves(it.id))
        };
        boot.replicas.seats(group.id()).is_some_and(|seats| seats.iter().all(is_another))
    };
    membership.groups().filter(is_rid).map(|(group, _)| group).collect()
}

/// Whether every group is rid of a node that the membership no longer gives a replica.
pub(crate) async fn are_rid_of(host: &Host, membership: &Membership, node: NodeId) -> bool {
    let others =
        membership.nodes_with_disks().filter(|it| it.id != node && membership.is_live(it.id));
    let ask = |id| async move {
        (id, ask_any_way(host, membership, id, RidOf(node), TIMEOUT).await.unwrap_or_default())
    };
    let answers = BTreeMap::from_iter(join_all(others.map(|it| ask(it.id))).await);
    membership.groups().all(|(group, it)| {
        let is_rid = |id: &&NodeId| answers.get(id).is_some_and(|groups| groups.contains(&group));
        2 * it.replicas.iter().filter(is_rid).count() > it.replicas.len()
            && it.leader.as_ref().filter(is_rid).is_some()
    })
}
