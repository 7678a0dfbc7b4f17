//! `tributary resume`: serving again while a node is missing that restarted replicas wait for.
//!
//! They wait because their own disks might be old. The operator says that they are not, which makes
//! them ordinary Raft replicas. So nothing is assumed of the missing node, and it may come back.
//!
//! Invariant: the operator's word covers only the boots that were running before it was given, and ends with them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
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
    /// The groups that take no writes, as the node that was asked sees them.
    pub stopped: Vec<String>,
    /// Of those that answered.
    pub boots: Boots,
}

impl Inquiry {
    /// A node that waits, and whose boot was not among those `shown`.
    pub fn started_since(&self, shown: &Inquiry) -> Option<&Address> {
        self.waiting.keys().find(|node| self.boots.get(*node) != shown.boots.get(*node))
    }
}

/// Nodes, each with the random number of one of its boots.
pub type Boots = BTreeMap<Address, u64>;

#[derive(Serialize, Deserialize)]
struct Inquire {
    /// The boot whose disk is current, by the operator's word.
    trusted: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Account {
    boot: u64,
    /// `None` if the node is up, and takes clients.
    awaited: Option<Vec<String>>,
    /// If it is a voter of the sequencer that has yet to join: the nodes that wait to join through it.
    callers: Vec<Address>,
}

impl Message for Inquire {
    const NAME: &str = "epoch.inquire";
    const LANE: Lane = Lane::Control;
}

impl Request for Inquire {
    type Response = Account;
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let (this, number) = (boot.clone(), OnceLock::new());
    boot.host.on_request(move |_, Inquire { trusted }, responder| {
        let boot = *number.get_or_init(|| this.host.random());
        if trusted == Some(boot) {
            this.registry.trust_disk();
            this.replicas.trust_disk();
        }
        let sequencer = this.entrance.sequencer();
        let is_stuck = this.entrance.cluster().is_none() && sequencer.replica().is_some();
        let callers = if is_stuck { this.registry.callers() } else { Vec::new() };
        responder.reply(Account { boot, awaited: awaited(&this), callers });
    });
    let this = boot.clone();
    boot.host.on_request(move |_, Resume { trusted }, responder| {
        let boot = this.clone();
        this.host.spawn(async move { responder.reply(canvass(&boot, &trusted).await) });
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
    groups
        .into_iter()
        .map(line)
        .chain(inquest)
        .chain(boot.registry.complaint())
        .chain(boot.rebuff.lock().clone())
        .collect()
}

fn name(group: GroupId) -> String {
    match group {
        SEQUENCER => "the sequencer".into(),
        GroupId(shard) => format!("shard {shard}"),
    }
}

/// Asks every node that this one knows of, and any other that is trying to join.
async fn canvass(boot: &Boot, trusted: &Boots) -> Inquiry {
    let mut known = BTreeSet::from([boot.host.address().clone()]);
    known.extend(boot.registry.charter().into_iter().flat_map(|charter| charter.voters));
    known.extend(boot.entrance.sequencer().known_nodes());
    let (mut asked, mut inquiry) = (known.clone(), Inquiry::default());
    let mut next = Vec::from_iter(known.iter().cloned());
    while !next.is_empty() {
        let nodes = std::mem::take(&mut next);
        let ask = |it| boot.host.call(it, Inquire { trusted: trusted.get(it).copied() }, TIMEOUT);
        let answers = join_all(nodes.iter().map(ask)).await;
        for (node, answer) in nodes.into_iter().zip(answers) {
            let Ok(Account { boot, awaited, callers }) = answer else {
                inquiry.missing.extend(known.take(&node));
                continue;
            };
            inquiry.waiting.extend(awaited.map(|it| (node.clone(), it)));
            inquiry.boots.insert(node, boot);
            next.extend(callers.into_iter().filter(|it| asked.insert(it.clone())));
        }
    }
    let stoppages = boot.entrance.cluster().into_iter().flat_map(|it| it.status().stoppages);
    inquiry.stopped = stoppages.map(|it| it.to_string()).collect();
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
    pub trusted: Boots,
}

impl Message for Resume {
    const NAME: &str = "epoch.resume";
    const LANE: Lane = Lane::Data;
}

impl Request for Resume {
    type Response = Inquiry;
}
