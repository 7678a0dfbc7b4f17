//! An operator's requests: `init`, `status`, `drain`, `split` and `resume`.
//!
//! Each is a call that takes one step and says how things stand, so the tool can be interrupted and
//! run again at any point.
//!
//! Invariant: `init` makes a new cluster only on the first node, by address, of all that can be
//! found, only if none of them knows of a cluster, and only once every `--join` peer has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::{
    Cluster, Epoch, Member, Membership, NodeId, NodeRole, NodeState, Refusal, Replication, ShardId,
    Status,
};
use tributary_host::{Address, Host, Lane, Message, Request, Versions};

use crate::charter::Charter;
use crate::join::Boot;
use crate::placement::may_hide_seats;
use crate::resume::{Boots, Inquiry, Resume, complaints};
use crate::{checking, placement, seats, upgrade};

/// Far more than the largest cluster needs. It stops a mistyped number.
const MAX_SHARDS: usize = 1 << 16;
/// Seven survive three failures, and each further one slows every write.
const MAX_REPLICAS: usize = 7;
/// A node that knows of no other waits this long for a cluster that has lost it to get in touch.
const SOLITUDE: Duration = Duration::from_millis(1500);
/// One step may wait for the sequencer through several elections, or greet every node.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a tool keeps trying a node that does not answer, since it may just be starting.
const CONNECT_PATIENCE: Duration = Duration::from_secs(30);
/// For this long after a node has started, `init` also waits for what may never come.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(10);
/// How long `resume` goes on while a group gives the same reason for staying stopped.
const RESUME_PATIENCE: Duration = Duration::from_secs(15);

const NO_SEQUENCER: &str = "waiting for the sequencer";

/// What an operator asks of a new cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Init {
    /// Cache nodes do not count.
    pub nodes: usize,
    /// By default, as few as keep every store equally busy.
    pub shards: Option<usize>,
    pub replicas: usize,
}

#[derive(Clone, Serialize, Deserialize)]
enum Operation {
    Init(Init),
    Status,
    Drain(NodeId),
    AwaitDrain(NodeId),
    CancelDrain(NodeId),
    /// With the last hash that the shard had when the operator asked.
    Split(ShardId, u32),
    InitAfresh(Init),
}

/// Why an operation is not finished.
#[derive(Serialize, Deserialize)]
enum Unfinished {
    Waiting(String),
    Refused(String),
}

type Verdict = Result<Status, Unfinished>;

impl Message for Operation {
    const NAME: &str = "epoch.admin";
    const LANE: Lane = Lane::Data;
    /// A node passes on only `init`, before any that it has found knows of a cluster.
    const IS_GREETING: bool = true;
}

impl Request for Operation {
    type Response = Verdict;
}

/// Initialises the cluster of the node at `peer`, unless that was done before. Waits until there
/// are enough nodes and they are up, telling `progress` what it is waiting for.
pub async fn init(
    host: &Host,
    peer: &Address,
    init: Init,
    progress: impl FnMut(&str),
) -> Result<Status, Refusal> {
    complete(host, peer, Operation::Init(init), progress).await
}

/// The same for nodes whose directories the caller has just made, so that no cluster can be missing one.
pub async fn init_afresh(host: &Host, peer: &Address, init: Init) -> Result<Status, Refusal> {
    complete(host, peer, Operation::InitAfresh(init), |_| {}).await
}

/// The cluster as the node at `peer` sees it.
pub async fn status(host: &Host, peer: &Address) -> Result<Status, Refusal> {
    match host.call(peer, Operation::Status, STEP_TIMEOUT / 6).await {
        Ok(step) => {
            step.map_err(|(Unfinished::Waiting(why) | Unfinished::Refused(why))| Refusal(why))
        }
        Err(error) => Err(Refusal(format!("no node answers at {peer}: {error}"))),
    }
}

/// Moves every replica off a node, and returns once it holds none and may be stopped for good.
pub async fn drain(host: &Host, peer: &Address, node: NodeId) -> Result<(), Refusal> {
    for operation in [Operation::Drain(node), Operation::AwaitDrain(node)] {
        complete(host, peer, operation, |news| tracing::info!("{news}")).await?;
    }
    Ok(())
}

/// Lets a running node that is being drained, or has been, take replicas again.
pub async fn cancel_drain(host: &Host, peer: &Address, node: NodeId) -> Result<(), Refusal> {
    complete(host, peer, Operation::CancelDrain(node), |_| {}).await.map(drop)
}

/// Halves a shard, and returns the new one once that has a leader.
pub async fn split(host: &Host, peer: &Address, shard: ShardId) -> Result<ShardId, Refusal> {
    let end = last_hash(&status(host, peer).await?.membership, shard)?;
    let done = complete(host, peer, Operation::Split(shard, end), |news| tracing::info!("{news}"));
    let membership = done.await?.membership;
    Ok(membership.shard_of(last_hash(&membership, shard)?.saturating_add(1)))
}

/// Which nodes are missing, and what the others wait for. It changes nothing.
pub async fn inquire(host: &Host, peer: &Address) -> Result<Inquiry, Refusal> {
    call_to_resume(host, peer, Boots::new()).await
}

/// Has every node that was running when the operator was `shown` an inquiry take its disk for current, and go on with a majority of each group.
/// Returns once all of them are up and take clients, or the others have stopped making progress.
pub async fn resume(host: &Host, peer: &Address, shown: &Inquiry) -> Result<Inquiry, Refusal> {
    let (mut waiting, mut changed) = (BTreeMap::new(), Instant::now());
    loop {
        let inquiry = call_to_resume(host, peer, shown.boots.clone()).await?;
        if inquiry.waiting != waiting {
            (waiting, changed) = (inquiry.waiting.clone(), Instant::now());
        }
        if waiting.is_empty() && inquiry.stopped.is_empty() || changed.elapsed() > RESUME_PATIENCE {
            return Ok(inquiry);
        }
        sleep(2 * HEARTBEAT).await;
    }
}

async fn call_to_resume(host: &Host, peer: &Address, trusted: Boots) -> Result<Inquiry, Refusal> {
    let inquiry = host.call(peer, Resume { trusted }, STEP_TIMEOUT / 6).await;
    inquiry.map_err(|error| Refusal(format!("no node answers at {peer}: {error}")))
}

fn last_hash(membership: &Membership, shard: ShardId) -> Result<u32, Refusal> {
    let end = membership.shard(shard).map(|info| *info.hashes.end());
    end.ok_or_else(|| Refusal(format!("there is no shard {}", shard.0)))
}

async fn complete(
    host: &Host,
    peer: &Address,
    operation: Operation,
    mut progress: impl FnMut(&str),
) -> Result<Status, Refusal> {
    let (mut said, mut answered) = (String::new(), Instant::now());
    loop {
        let news = match host.call(peer, operation.clone(), STEP_TIMEOUT).await {
            Ok(Ok(status)) => return Ok(status),
            Ok(Err(Unfinished::Refused(why))) => return Err(Refusal(why)),
            Ok(Err(Unfinished::Waiting(news))) => {
                answered = Instant::now();
                news
            }
            Err(_) if answered.elapsed() < CONNECT_PATIENCE => format!("waiting for {peer}"),
            Err(error) => return Err(Refusal(format!("no node answers at {peer}: {error}"))),
        };
        if news != said {
            progress(&news);
            said = news;
        }
        sleep(HEARTBEAT / 2).await;
    }
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let this = boot.clone();
    boot.host.on_request(move |_, operation: Operation, responder| {
        let boot = this.clone();
        this.host.spawn(async move {
            responder.reply(step(&boot, operation).await.map_err(|why| with_mismatch(&boot, why)));
        });
    });
}

/// A peer of another release may be all that a node outside the cluster waits for.
fn with_mismatch(boot: &Boot, why: Unfinished) -> Unfinished {
    match (why, boot.host.mismatch().filter(|_| boot.entrance.cluster().is_none())) {
        (Unfinished::Waiting(news), Some((peer, mismatch))) => {
            Unfinished::Waiting(format!("{news}. It cannot talk to {peer}: {mismatch}"))
        }
        (why, _) => why,
    }
}

async fn step(boot: &Boot, operation: Operation) -> Verdict {
    if let Operation::Init(init) | Operation::InitAfresh(init) = &operation {
        init.validate()?;
    }
    match (operation, boot.entrance.cluster()) {
        (Operation::Status, Some(cluster)) if cluster.is_cut_off() => Ok(cluster.status()),
        (Operation::Status, Some(cluster)) => {
            Ok(checking::canvass(&boot.host, cluster.status()).await)
        }
        (Operation::Init(_) | Operation::InitAfresh(_), Some(cluster)) => {
            // A cluster in which nothing has been defined yet begins at the latest version that it can.
            let Versions { current, latest } = boot.host.versions();
            if cluster.catalog_version() == 0 && current < latest {
                upgrade::raise(&boot.host, cluster, latest).await.map_err(Unfinished::Waiting)?;
            }
            when_serving(cluster.status(), cluster.steering().age() < FOUNDING_PATIENCE)
        }
        (Operation::Drain(node), Some(cluster)) => begin_drain(cluster, node).await,
        (Operation::AwaitDrain(node), Some(cluster)) => {
            when_drained(&boot.host, cluster, node).await
        }
        (Operation::CancelDrain(node), Some(cluster)) => end_drain(cluster, node).await,
        (Operation::Split(shard, end), Some(cluster)) => split_step(cluster, shard, end).await,
        (Operation::Init(init), None) if boot.rebuff.lock().is_none() => {
            init_step(boot, init, SOLITUDE).await
        }
        (Operation::InitAfresh(init), None) if boot.rebuff.lock().is_none() => {
            init_step(boot, init, Duration::ZERO).await
        }
        (_, None) if boot.registry.charter().is_some() || boot.host.mismatch().is_some() => {
            Err(Unfinished::Waiting(why_not_joined(boot)))
        }
        (_, None) => {
            Err(Unfinished::Refused("the node is in no cluster yet; run `tributary init`".into()))
        }
    }
}

fn why_not_joined(boot: &Boot) -> String {
    let waiting = "the node has not yet heard from the sequencer";
    let rebuff = boot.rebuff.lock().clone();
    match (rebuff, complaints(boot).first()) {
        (Some(rebuff), _) => rebuff,
        (None, Some(why)) => format!("{waiting} ({why}); if that lasts, see `tributary resume`"),
        (None, None) => waiting.into(),
    }
}

impl Init {
    fn validate(&self) -> Result<(), Unfinished> {
        let problem = if self.nodes == 0 {
            "--nodes must be at least 1".into()
        } else if self.shards.is_some_and(|shards| !(1..=MAX_SHARDS).contains(&shards)) {
            format!("--shards must be between 1 and {MAX_SHARDS}")
        } else if !(1..=MAX_REPLICAS).contains(&self.replicas) {
            format!("--replicas must be between 1 and {MAX_REPLICAS}")
        } else {
            return Ok(());
        };
        Err(Unfinished::Refused(problem))
    }
}

/// A busy machine can be slow enough to start that it is taken for down, and a shard's first leader
/// hands over to the one that was planned. While the cluster `is_young`, both are waited out.
fn when_serving(status: Status, is_young: bool) -> Verdict {
    let membership = &status.membership;
    let is_late = |state| state == NodeState::Recovering || is_young && state == NodeState::Down;
    let recovering = membership.nodes_with_disks().filter(|it| is_late(it.state)).count();
    let is_unled = |it: &Replication| {
        it.leader.is_none() || is_young && it.wanted_leader.is_some_and(|id| it.leader != Some(id))
    };
    let leaderless = membership.shards().filter(|it| is_unled(&it.replication)).count();
    match (leaderless, recovering) {
        (0, 0) => Ok(status),
        (0, _) => Err(Unfinished::Waiting("waiting for the nodes to catch up".into())),
        _ => Err(Unfinished::Waiting("waiting for the shards to elect leaders".into())),
    }
}

async fn begin_drain(cluster: &Cluster, node: NodeId) -> Verdict {
    let status = current_status(cluster).await?;
    let Some(member) = status.membership.node(node) else {
        return match node.0 > 0 && node < status.membership.next_node_id() {
            true => Ok(status),
            false => Err(Unfinished::Refused(format!("there is no node {}", node.0))),
        };
    };
    if member.draining || !member.has_disk() {
        return Ok(status);
    }
    // The drain of a running node does not count on one that is down.
    let is_live = |it: &Member| status.membership.is_live(it.id);
    let has_room = !is_live(member) || status.membership.can_spare(node, is_live);
    let answer = if has_room { cluster.steering().drain(node).await } else { Some(false) };
    concluded(
        cluster,
        answer,
        "too few nodes would be left to hold the replicas; add one first".into(),
    )
    .await
}

async fn end_drain(cluster: &Cluster, node: NodeId) -> Verdict {
    let status = current_status(cluster).await?;
    if status.membership.node(node).is_some_and(|it| !it.draining) {
        return Ok(status);
    }
    let answer = cluster.steering().keep(node).await;
    concluded(cluster, answer, format!("node {} is not running in this cluster", node.0)).await
}

/// A request that was granted is not made again, since another operator may have undone it on purpose.
async fn concluded(cluster: &Cluster, is_granted: Option<bool>, refusal: String) -> Verdict {
    match is_granted {
        Some(true) => current_status(cluster).await,
        Some(false) => Err(Unfinished::Refused(refusal)),
        None => Err(Unfinished::Waiting(NO_SEQUENCER.into())),
    }
}

/// Another node may just have begun a drain, or called it off.
async fn current_status(cluster: &Cluster) -> Verdict {
    let newest = cluster.confirmed_unsettled().await;
    cluster.wait_epoch(newest.map_err(|_| Unfinished::Waiting(NO_SEQUENCER.into()))?).await;
    Ok(cluster.status())
}

async fn when_drained(host: &Host, cluster: &Cluster, node: NodeId) -> Verdict {
    let status = cluster.status();
    let Some(member) = status.membership.node(node) else {
        return when_unseated(host, status, node).await;
    };
    if !member.has_disk() {
        return Ok(status);
    }
    if !member.draining {
        return Err(Unfinished::Refused(format!("the drain of node {} was called off", node.0)));
    }
    match status.membership.groups().filter(|(_, it)| it.involves(node)).count() {
        0 if may_hide_seats(&status.membership) => {
            Err(Unfinished::Waiting("waiting for a split, or a group that lacks a majority".into()))
        }
        0 => when_unseated(host, status, node).await,
        left => Err(Unfinished::Waiting(format!("node {} still holds {left} replicas", node.0))),
    }
}

async fn when_unseated(host: &Host, status: Status, node: NodeId) -> Verdict {
    match seats::are_rid_of(host, &status.membership, node).await {
        true => Ok(status),
        false => {
            Err(Unfinished::Waiting(format!("waiting for every group to forget node {}", node.0)))
        }
    }
}

async fn split_step(cluster: &Cluster, shard: ShardId, end: u32) -> Verdict {
    let status = cluster.status();
    let membership = &status.membership;
    let Some(info) = membership.shard(shard) else {
        return Err(Unfinished::Refused(format!("there is no shard {}", shard.0)));
    };
    if *info.hashes.end() < end {
        let child = membership.shard(membership.shard_of(info.hashes.end() + 1));
        return match child.and_then(|child| child.replication.leader) {
            Some(_) => Ok(status),
            None => Err(Unfinished::Waiting("waiting for the new shard to elect a leader".into())),
        };
    }
    if info.splitting.is_none() && !cluster.steering().split(shard, end).await {
        return Err(Unfinished::Refused(format!("shard {} is too narrow to split", shard.0)));
    }
    Err(Unfinished::Waiting(format!("shard {} is splitting", shard.0)))
}

async fn init_step(boot: &Boot, init: Init, solitude: Duration) -> Verdict {
    let (members, doubt) = canvass(boot).await;
    let fresh = boot.registry.charter().is_none_or(|charter| !charter.founders().is_empty());
    if fresh && members.len() < init.nodes {
        return Err(Unfinished::Waiting(format!(
            "found {} of {} nodes",
            members.len(),
            init.nodes
        )));
    }
    if fresh && members.iter().all(|it| it.role != NodeRole::Store) {
        return Err(Unfinished::Waiting("found no node with --role store".into()));
    }
    if boot.registry.charter().is_none() {
        if let Some(doubt) = doubt {
            return Err(Unfinished::Waiting(doubt));
        }
        if members.len() == 1 && boot.started.elapsed() < solitude {
            return Err(Unfinished::Waiting(
                "making sure that no cluster is missing this node".into(),
            ));
        }
        if members.len() == 1 && boot.config.epochs.has_lost_disk {
            return Err(Unfinished::Refused(
                "this node has put a cluster's data in damaged-*, which may be the only copy. Move \
                 that away if you want a new, empty cluster"
                    .into(),
            ));
        }
        if members[0].address != *boot.host.address() {
            let step =
                boot.host.call(&members[0].address, Operation::Init(init), STEP_TIMEOUT).await;
            return step.unwrap_or_else(|error| Err(Unfinished::Waiting(error.to_string())));
        }
        let voters = placement::first_voters(&members, init.replicas)
            .into_iter()
            .map(|it| it.address.clone());
        let (cluster, voters) = (boot.host.random().max(1), voters.collect());
        boot.registry.adopt(Charter {
            cluster,
            voters,
            epoch: Epoch(0),
            solos: Default::default(),
        });
        members.iter().for_each(|member| boot.registry.invite(member.address.clone()));
    }
    if let Some(charter) = boot.registry.charter() {
        if !fresh {
            return Err(Unfinished::Waiting(format!(
                "waiting for the cluster {:016x}, which this node knows of. For a new one, stop \
                 all nodes, and only then empty their directories",
                charter.cluster
            )));
        }
        found(boot, &init, &charter, &members).await;
    }
    Err(Unfinished::Waiting("starting the sequencer".into()))
}

/// Proposes the first membership, which the sequencer ignores if it has one.
async fn found(boot: &Boot, init: &Init, charter: &Charter, members: &[Member]) {
    let id = |voter: &Address| Some(members.iter().find(|it| it.address == *voter)?.id);
    if let Some(voters) = charter.voters.iter().map(id).collect() {
        let fewest = placement::fewest_shards(members, init.replicas);
        let shards = init.shards.unwrap_or(fewest.min(MAX_SHARDS));
        let amendments = placement::found(members, voters, shards, init.replicas);
        boot.entrance.found(&charter.voters, amendments).await;
    }
}

/// Every node with a disk that can be found from this one, numbered by address, and what to say of one that may know of a
/// cluster: it has a charter, or it is a `--join` peer and did not answer.
async fn canvass(boot: &Boot) -> (Vec<Member>, Option<String>) {
    let mut asked = BTreeSet::from([boot.host.address().clone()]);
    let mut next = Vec::from_iter(asked.iter().cloned());
    let (mut found, mut doubt) = (BTreeMap::new(), None);
    while !next.is_empty() {
        let peers = std::mem::take(&mut next);
        let greetings = join_all(peers.iter().map(|peer| boot.registry.greet(peer, true))).await;
        for (peer, greeting) in peers.into_iter().zip(greetings) {
            let Some(greeting) = greeting else {
                if boot.registry.seeds().contains(&peer) {
                    doubt.get_or_insert(format!("waiting for {peer}, which may know of a cluster"));
                }
                continue;
            };
            if let Some(Charter { cluster, .. }) = greeting.charter {
                doubt.get_or_insert(format!(
                    "{peer} is of the cluster {cluster:016x}. For a new cluster, stop that node"
                ));
            }
            next.extend(greeting.acquaintances.into_iter().filter(|it| asked.insert(it.clone())));
            // Shorter first, so that node9 comes before node10.
            found.insert(
                (greeting.address.as_str().len(), greeting.address),
                (greeting.zone, greeting.role),
            );
        }
    }
    found.retain(|_, (_, role)| *role != NodeRole::Cache);
    let members = found.into_iter().zip(1..).map(|(((_, address), (zone, role)), id)| Member {
        id: NodeId(id),
        address,
        zone,
        state: NodeState::Recovering,
        draining: false,
        role,
    });
    (members.collect(), doubt)
}
