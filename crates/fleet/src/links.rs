//! Finds the links that are broken between the replicas of a group, for an operator who wants to stop a node,
//! and for the placement, whose moves they hold up.
//!
//! Two replicas that cannot reach each other both look well while a third leads them.
//!
//! Invariant: a link counts as whole only if each end has just had an answer over it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Member, Membership, NodeId, NodeState, Refusal, Status};
use tributary_host::{Address, Host, Lane, Message, Request};

use crate::checking::{IsVerified, TIMEOUT};
use crate::join::Boot;
use crate::status;

/// From an operator, who may reach only one node.
#[derive(Serialize, Deserialize)]
struct FindBroken;

impl Message for FindBroken {
    const NAME: &str = "epoch.links";
    const LANE: Lane = Lane::Data;
    const IS_GREETING: bool = true;
}

impl Request for FindBroken {
    type Response = BTreeSet<(NodeId, NodeId)>;
}

/// Asks a node which of those that it shares a group with answer it.
#[derive(Clone, Serialize, Deserialize)]
struct TryLinks;

tributary_host::requests! {
    TryLinks("epoch.try_links", Control) -> BTreeSet<NodeId>;
}

/// [`status`], with [`Status::broken_links`].
pub async fn status_with_links(host: &Host, peer: &Address) -> Result<Status, Refusal> {
    let (status, broken) =
        tokio::join!(biased; status(host, peer), host.call(peer, FindBroken, 3 * TIMEOUT));
    let mut status = status?;
    match broken {
        Ok(broken) => status.broken_links = broken,
        Err(_) => status.unheard.extend(status.membership.nodes_with_disks().map(|it| it.id)),
    }
    Ok(status)
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let this = boot.clone();
    boot.host.on_request(move |_, FindBroken, responder| {
        let Some((host, membership)) = view_of(&this) else { return };
        this.host.spawn(async move { responder.reply(find_broken(&host, &membership).await) });
    });
    let this = boot.clone();
    boot.host.on_request(move |_, TryLinks, responder| {
        let Some((host, membership)) = view_of(&this) else { return };
        this.host.spawn(async move { responder.reply(try_links(&host, &membership).await) });
    });
}

fn view_of(boot: &Boot) -> Option<(Host, Arc<Membership>)> {
    Some((boot.host.clone(), Arc::clone(&boot.entrance.cluster()?.membership())))
}

/// The other nodes that run, and share a group with `node`, or are to.
fn mates(membership: &Membership, node: NodeId) -> Vec<&Member> {
    let groups = membership.groups().filter(|(_, group)| group.involves(node));
    let mates = BTreeSet::from_iter(groups.flat_map(|(_, group)| &group.replicas));
    let mates = mates.into_iter().filter_map(|id| membership.node(*id));
    mates.filter(|it| it.id != node && membership.is_live(it.id)).collect()
}

/// `None` if the node gives no answer, even by way of others.
pub(crate) async fn ask_any_way<R: Request + Clone>(
    host: &Host,
    membership: &Membership,
    node: NodeId,
    request: R,
    timeout: Duration,
) -> Option<R::Response> {
    let live =
        Vec::from_iter(membership.live_nodes().iter().filter_map(|id| membership.address(*id)));
    host.call_any_way(membership.address(node)?, &live, request, timeout).await.ok()
}

/// Those of its mates that a node says that it cannot reach.
pub(crate) async fn unreached_by(
    host: &Host,
    membership: &Membership,
    node: NodeId,
) -> Vec<NodeId> {
    let reached = ask_any_way(host, membership, node, TryLinks, 2 * TIMEOUT).await;
    let mates = mates(membership, node).into_iter().map(|mate| mate.id);
    mates.filter(|mate| reached.as_ref().is_some_and(|it| !it.contains(mate))).collect()
}

async fn find_broken(host: &Host, membership: &Membership) -> BTreeSet<(NodeId, NodeId)> {
    let up = Vec::from_iter(membership.nodes_with_disks().filter(|it| it.state == NodeState::Up));
    let calls = Vec::from_iter(up.iter().map(|it| host.call(&it.address, TryLinks, 2 * TIMEOUT)));
    let (answers, mut broken) = (join_all(calls).await, BTreeSet::new());
    for (node, reached) in up.iter().zip(answers) {
        let reached = reached.unwrap_or_default();
        let mates = mates(membership, node.id).into_iter().map(|mate| mate.id);
        broken.extend(mates.filter(|mate| !reached.contains(mate)).map(|mate| (node.id, mate)));
    }
    broken
}

async fn try_links(host: &Host, membership: &Membership) -> BTreeSet<NodeId> {
    let mates =
        membership.node_at(host.address()).map_or(Vec::new(), |it| mates(membership, it.id));
    let calls = Vec::from_iter(mates.iter().map(|it| host.call(&it.address, IsVerified, TIMEOUT)));
    let answers = join_all(calls).await;
    mates.iter().zip(answers).filter(|(_, answer)| answer.is_ok()).map(|(it, _)| it.id).collect()
}
