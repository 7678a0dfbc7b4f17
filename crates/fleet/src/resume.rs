//! `tributary resume`: serving again while a node is missing that restarted replicas wait for.
//!
//! They wait because their own disks might be old. The operator says that they are not, which makes
//! them ordinary Raft replicas. So nothing is assumed of the missing node, and it may come back.
//!
//! Invariant: the operator's word covers only replicas that are open when it arrives, and ends with
//! their boot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::NodeState;
use tributary_epoch::steering::SEQUENCER;
use tributary_host::{Address, Lane, Message, Request};
use tributary_replica::{GroupId, Obstacle};

use crate::join::Boot;

/// A running node answers from memory, so one that takes longer is reported as missing.
const TIMEOUT: Duration = Duration::from_secs(1);

/// What is known of the nodes that are running.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inquiry {
    /// Those that did not answer.
    pub missing: Vec<Address>,
    /// Those that are not yet up, and what each of them waits for.
    pub waiting: BTreeMap<Address, Vec<String>>,
}

#[derive(Serialize, Deserialize)]
struct Inquire {
    trusts_disks: bool,
}

impl Message for Inquire {
    const NAME: &str = "epoch.inquire";
    const LANE: Lane = Lane::Control;
}

impl Request for Inquire {
    /// `None` if the node is up, and takes clients.
    type Response = Option<Vec<String>>;
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let this = boot.clone();
    boot.host.on_request(move |_, Inquire { trusts_disks }, responder| {
        if trusts_disks {
            this.replicas.trust_disk();
        }
        responder.reply(awaited(&this));
    });
    let this = boot.clone();
    boot.host.on_request(move |_, Resume { trusts_disks }, responder| {
        let boot = this.clone();
        this.host.spawn(async move { responder.reply(canvass(&boot, trusts_disks).await) });
    });
}

/// What the node waits for before it is up and takes clients, if anything.
fn awaited(boot: &Boot) -> Option<Vec<String>> {
    if !is_up(boot) {
        return Some(reasons(boot));
    }
    let is_admitted = boot.entrance.cluster().is_some_and(|cluster| cluster.is_admitted());
    (!is_admitted).then(|| vec!["it is still starting, and takes no clients yet".into()])
}

fn is_up(boot: &Boot) -> bool {
    boot.entrance.cluster().is_some_and(|cluster| {
        let state = cluster.membership().node(cluster.node_id()).map(|it| it.state);
        state == Some(NodeState::Up) && !cluster.is_cut_off()
    })
}

/// Why the node is not up, as far as it knows.
fn reasons(boot: &Boot) -> Vec<String> {
    let mut reasons = complaints(boot);
    if reasons.is_empty() {
        let reason = match boot.entrance.cluster().is_some_and(|it| !it.is_cut_off()) {
            true => "some of its replicas have yet to catch up",
            false => "it does not hear from the sequencer",
        };
        reasons.push(reason.into());
    }
    reasons
}

/// What keeps this node's replicas from voting, one line for each cause.
pub(crate) fn complaints(boot: &Boot) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (group, obstacle) in boot.replicas.obstacles() {
        groups.entry(obstacle).or_default().push(name(group));
    }
    let line =
        |(obstacle, groups): (Obstacle, Vec<_>)| format!("{}: {obstacle}", groups.join(", "));
    let inquest = boot.entrance.sequencer().complaint();
    let inquest = inquest.map(|why| format!("the sequencer has lost the end of its log: {why}"));
    groups.into_iter().map(line).chain(inquest).chain(boot.rebuff.lock().clone()).collect()
}

fn name(group: GroupId) -> String {
    match group {
        SEQUENCER => "the sequencer".into(),
        GroupId(shard) => format!("shard {shard}"),
    }
}

/// Asks every node that this one knows of. Until it has joined, that is the sequencer's voters.
async fn canvass(boot: &Boot, trusts_disks: bool) -> Inquiry {
    let mut nodes = BTreeSet::from([boot.host.address().clone()]);
    nodes.extend(boot.registry.charter().into_iter().flat_map(|charter| charter.voters));
    if let Some(cluster) = boot.entrance.cluster() {
        nodes.extend(cluster.membership().nodes_with_disks().map(|member| member.address.clone()));
    }
    let calls = nodes.iter().map(|node| boot.host.call(node, Inquire { trusts_disks }, TIMEOUT));
    let (answers, mut inquiry) = (join_all(calls).await, Inquiry::default());
    for (node, answer) in nodes.into_iter().zip(answers) {
        match answer {
            Ok(complaints) => inquiry.waiting.extend(complaints.map(|it| (node, it))),
            Err(_) => inquiry.missing.push(node),
        }
    }
    let voters = boot.registry.charter().map(|charter| charter.voters).unwrap_or_default();
    let gone = voters.iter().filter(|it| inquiry.missing.contains(it)).map(Address::as_str);
    let gone: Vec<_> = gone.collect();
    if 2 * gone.len() >= voters.len().max(1) {
        let advice = format!(
            "the sequencer has no majority without {}. Start them, with empty data directories if \
             theirs are gone; see \"A lost majority\" in the runbook",
            gone.join(", ")
        );
        inquiry.waiting.values_mut().for_each(|reasons| reasons.push(advice.clone()));
    }
    inquiry
}

/// An operator's call for [`canvass`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Resume {
    pub trusts_disks: bool,
}

impl Message for Resume {
    const NAME: &str = "epoch.resume";
    const LANE: Lane = Lane::Data;
}

impl Request for Resume {
    type Response = Inquiry;
}
