//! Raises the cluster's [version](Version), once every node runs a release that speaks the next.
//!
//! The catalog has it, so the sequencer's log decides when, and a node that was away learns of it.
//!
//! Invariant: it is raised only as far as every node with a disk, and every live cache node, has just said
//! that it can go. One that goes back to an earlier release in that very moment is shut out, and loses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, Member, NodeId, Refusal};
use tributary_host::{Address, Host, Version};

use crate::admin::STEP_TIMEOUT;
use crate::checking::TIMEOUT;
use crate::join::Boot;

/// How far an upgrade has got.
#[derive(Debug, Serialize, Deserialize)]
pub struct Rollout {
    pub version: Version,
    /// The latest that each node's release speaks, if the node has answered.
    pub nodes: BTreeMap<NodeId, Option<Version>>,
}

impl Rollout {
    /// The version that [`upgrade`] would give, or the nodes that have to answer first.
    pub fn goal(&self) -> Result<Version, Vec<NodeId>> {
        let silent = Vec::from_iter(self.nodes.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
        let least = self.nodes.values().flatten().min().copied();
        least.filter(|_| silent.is_empty()).map(|it| it.max(self.version)).ok_or(silent)
    }
}

#[derive(Serialize, Deserialize)]
struct Latest;
#[derive(Serialize, Deserialize)]
struct Survey;
/// With the latest that the caller speaks, since it could not hear of any later one.
#[derive(Serialize, Deserialize)]
struct Raise(Version);

tributary_host::requests! {
    Latest("upgrade.latest", Control) -> Version;
    Survey("upgrade.survey", Data) -> Rollout;
    Raise("upgrade.raise", Data) -> Result<Rollout, String>;
}

/// As the node at `peer` finds it.
pub async fn rollout(host: &Host, peer: &Address) -> Option<Rollout> {
    host.call(peer, Survey, 3 * TIMEOUT).await.ok()
}

/// Raises the version to the latest that all nodes speak. There is no way back.
pub async fn upgrade(host: &Host, peer: &Address) -> Result<Rollout, Refusal> {
    let answer = host.call(peer, Raise(host.versions().latest), STEP_TIMEOUT).await;
    answer
        .map_err(|error| Refusal(format!("no member answers at {peer}: {error}")))?
        .map_err(Refusal)
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let host = boot.host.clone();
    boot.host.on_request(move |_, Latest, responder| responder.reply(host.versions().latest));
    let this = boot.clone();
    boot.host.on_request(move |_, Survey, responder| {
        let Some(cluster) = this.entrance.cluster().cloned() else { return };
        let host = this.host.clone();
        this.host.spawn(async move { responder.reply(survey(&host, &cluster).await) });
    });
    let this = boot.clone();
    boot.host.on_request(move |_, Raise(most), responder| {
        let Some(cluster) = this.entrance.cluster().cloned() else { return };
        let host = this.host.clone();
        this.host.spawn(async move { responder.reply(raise(&host, &cluster, most).await) });
    });
}

/// Has this node go by the catalog's version, or stop.
pub(crate) async fn follow(host: Host, cluster: Cluster) {
    let mut schemas = cluster.watch_schema();
    loop {
        let wanted = Version(schemas.borrow_and_update().catalog.cluster_version);
        if let Err(error) = host.raise_version(wanted) {
            return host.fail(error);
        }
        if schemas.changed().await.is_err() {
            return;
        }
    }
}

async fn survey(host: &Host, cluster: &Cluster) -> Rollout {
    let membership = Arc::clone(&cluster.membership());
    let ask = async |member: &Member| match membership.is_live(member.id) {
        true => (member.id, host.call(&member.address, Latest, TIMEOUT).await.ok()),
        false => (member.id, None),
    };
    let members = membership.nodes().filter(|it| it.has_disk() || membership.is_live(it.id));
    let nodes = join_all(members.map(ask)).await.into_iter().collect();
    Rollout { version: host.version(), nodes }
}

pub(crate) async fn raise(
    host: &Host,
    cluster: &Cluster,
    most: Version,
) -> Result<Rollout, String> {
    // So that a node which has just joined is asked too.
    let newest = cluster.confirmed_unsettled().await.map_err(|error| error.to_string())?;
    cluster.wait_epoch(newest).await;
    let goal = survey(host, cluster).await.goal().map_err(|silent| {
        let ids = Vec::from_iter(silent.iter().map(|id| id.0.to_string())).join(", ");
        format!("no answer from node {ids}, which may run an earlier release; start or drain it")
    })?;
    if goal > most {
        return Err(format!("every node speaks version {goal}; run this with their release"));
    }
    loop {
        let mut catalog = Arc::unwrap_or_clone(cluster.catalog());
        if goal <= Version(catalog.cluster_version).max(Version::EARLIEST) {
            break;
        }
        catalog.cluster_version = goal.0;
        match cluster.swap_catalog(catalog.version, catalog).await {
            Ok(_) | Err(tributary_epoch::CatalogError::Conflict) => {}
            Err(error) => return Err(format!("{error}; run this again")),
        }
    }
    host.raise_version(goal).map_err(|error| error.to_string())?;
    // The questions bring it to every node, so that none can go back once the operator has been told.
    Ok(survey(host, cluster).await)
}
