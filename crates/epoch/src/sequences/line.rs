//! Those who wait for a sequence's numbers on this node, and the task that gets them.
//!
//! Invariants: a line has one such task at most, and it takes the waiting before it does anything on their
//! behalf. A line has a [`Run`] only of an appointment that has settled.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tributary_host::{Bug, requests};
use tributary_schema::SequenceId;

use super::numbers::{Line, Numbers};
use super::run::{Grant, Run, block_size};
use crate::sequencer::command::{Answer, Request};
use crate::{Cluster, Epoch, Replication, Tenure, Unreachable};

/// A holder that does not answer in this time is replaced. That costs a gap, and a wait until it has
/// heard so or its lease has ended.
const HOLDER_PATIENCE: Duration = Duration::from_millis(500);
/// The same for one that a shard has just elected another in place of. An insert that has waited for that election draws
/// its numbers again, and would otherwise wait for the same node twice.
const DEPOSED_PATIENCE: Duration = Duration::from_millis(30);
/// After this, those who wait are refused. Several elections fit in it.
const PATIENCE: Duration = Duration::from_secs(10);

/// Asks the holder for numbers.
#[derive(Serialize, Deserialize)]
pub(super) struct Take {
    pub sequence: SequenceId,
    pub count: u64,
    /// What the caller knows, and an epoch that shows it.
    pub tenure: Tenure,
    pub epoch: Epoch,
}

requests! {
    Take("epoch.take_numbers", Control) -> Grant;
}

/// Who holds the sequence at this node's newest epoch, and that epoch.
pub(super) fn holder(cluster: &Cluster, sequence: SequenceId) -> (Option<Tenure>, Epoch) {
    let timeline = cluster.node().timeline.read();
    (timeline.state().holders.get(&sequence).copied(), timeline.state().epoch)
}

/// If this node is the holder, has the numbers, and nobody is ahead in the line.
pub(super) fn give_at_once(cluster: &Cluster, sequence: SequenceId, count: u64) -> Option<Grant> {
    let is_current =
        cluster.bound().is_some() || cluster.node().host.has_bug(Bug::HolderIgnoresLease);
    let tenure = holder(cluster, sequence).0.filter(|_| is_current)?;
    let mut lines = cluster.lines().lines.lock();
    let line = lines.get_mut(&sequence).filter(|line| !line.is_served)?;
    give(cluster, sequence, line.run.as_mut().filter(|run| run.tenure == tenure)?, count)
}

/// Also asks for the next block in time, so that nobody waits for the sequencer.
fn give(cluster: &Cluster, sequence: SequenceId, run: &mut Run, count: u64) -> Option<Grant> {
    let grant = run.give(count, cluster.node().timeline.read().state().schema.epoch)?;
    if run.is_low() && !std::mem::replace(&mut run.is_restocking, true) {
        let (this, held) = (cluster.clone(), (sequence, run.tenure));
        cluster.node().host.spawn(async move {
            _ = extend(&this, held, 0).await;
            this.lines().with_run(held, |run| run.is_restocking = false);
        });
    }
    Some(grant)
}

/// The sender is dropped if there are no numbers to be had.
pub(super) fn join(
    cluster: &Cluster,
    sequence: SequenceId,
    count: u64,
) -> oneshot::Receiver<Numbers> {
    let (sender, turn) = oneshot::channel();
    let mut lines = cluster.lines().lines.lock();
    if !lines.contains_key(&sequence) {
        // Each restart of a sequence gives it a new id, and leaves the old one with no holder.
        lines.retain(|id, line| line.is_served || holder(cluster, *id).0.is_some());
    }
    let line = lines.entry(sequence).or_default();
    line.waiting.push((count, sender));
    if !std::mem::replace(&mut line.is_served, true) {
        cluster.node().host.spawn(serve(cluster.clone(), sequence));
    }
    turn
}

async fn serve(cluster: Cluster, sequence: SequenceId) {
    loop {
        let mut batch = cluster.lines().with_served(sequence, |line| {
            line.waiting.retain(|(_, sender)| !sender.is_closed());
            line.is_served = !line.waiting.is_empty();
            std::mem::take(&mut line.waiting)
        });
        if batch.is_empty() {
            return;
        }
        // Only the last can give numbers back. So that is the likeliest to, and never one who only
        // looks where the sequence stands.
        batch.sort_by_key(|(count, _)| *count);
        let count = batch.iter().map(|(count, _)| *count).sum();
        let obtained = timeout(PATIENCE, obtain(&cluster, sequence, count)).await;
        let Ok(Ok(mut all)) = obtained else { continue };
        for (count, sender) in batch {
            let grant = all.split_off_first(count);
            _ = sender.send(cluster.lines().numbers(cluster.node(), sequence, grant));
        }
    }
}

/// From the holder, which this node may be or become.
async fn obtain(cluster: &Cluster, sequence: SequenceId, count: u64) -> Result<Grant, Unreachable> {
    loop {
        let (held, epoch) = holder(cluster, sequence);
        if let Some(tenure) = held.filter(|it| it.node != cluster.node_id())
            && let Some(grant) = ask_holder(cluster, Take { sequence, count, tenure, epoch }).await
        {
            cluster.wait_epoch(grant.schema).await;
            return Ok(grant);
        }
        cluster.find_bound().await?;
        if holder(cluster, sequence).0 != held {
            continue;
        }
        let give = |run: &mut Run| give(cluster, sequence, run, count);
        let own = held.and_then(|it| Some((it, cluster.lines().with_run((sequence, it), give)?)));
        match own {
            Some((_, Some(grant))) => return Ok(grant),
            Some((tenure, None)) => extend(cluster, (sequence, tenure), count).await?,
            None if held.is_none() && count == 0 => return Ok(standing(cluster, sequence)),
            None => {
                if let Some(grant) = succeed(cluster, sequence, held, count).await? {
                    return Ok(grant);
                }
            }
        }
    }
}

async fn ask_holder(cluster: &Cluster, take: Take) -> Option<Grant> {
    let (address, patience) = {
        let (membership, node) = (cluster.membership(), take.tenure.node);
        let is_deposed = |it: &Replication| {
            it.wanted_leader == Some(node) && it.leader.is_some_and(|leader| leader != node)
        };
        let is_deposed = membership.shards().any(|it| is_deposed(&it.replication));
        let address = membership.address(node).filter(|_| membership.is_live(node))?.clone();
        (address, if is_deposed { DEPOSED_PATIENCE } else { HOLDER_PATIENCE })
    };
    cluster.lines().requests.increment();
    cluster.node().host.call(&address, take, patience + cluster.leeway()).await.ok()
}

/// Where a sequence that has no holder goes on. A holder that has just been appointed began there.
fn standing(cluster: &Cluster, sequence: SequenceId) -> Grant {
    let timeline = cluster.node().timeline.read();
    let state = timeline.state();
    let begun = state.holders.get(&sequence).map(|tenure| &tenure.first);
    let next = begun.or(state.drawn.get(&sequence)).copied().unwrap_or(0);
    Grant { numbers: next..next, receipt: None, schema: state.schema.epoch }
}

/// The block for a holder that has `used` so many numbers.
fn next_block(cluster: &Cluster, sequence: SequenceId, used: u64) -> u64 {
    let timeline = cluster.node().timeline.read();
    let (drawn, catalog) = (&timeline.state().drawn, &timeline.state().schema.catalog);
    // One that a migration has made is not in the catalog yet.
    let length = catalog.sequences.get(&sequence).map_or(u64::MAX, |it| catalog.usable_length(it));
    block_size(used, length.saturating_sub(drawn.get(&sequence).copied().unwrap_or(0)))
}

/// Adds a block to this node's run, with `wanted` numbers more. Or else it learns of another holder.
async fn extend(
    cluster: &Cluster,
    held @ (sequence, tenure): (SequenceId, Tenure),
    wanted: u64,
) -> Result<(), Unreachable> {
    let used = cluster.lines().with_run(held, |run| run.used()).unwrap_or(0);
    let block = next_block(cluster, sequence, used + wanted);
    let count = wanted + block;
    if let Some(first) = take_block(cluster, Request::Extend { sequence, count, tenure }).await? {
        cluster.lines().with_run(held, |run| run.extend(first + count, block));
    }
    Ok(())
}

/// Makes this node the holder, in place of the one that it knows of. `None` if another has got there first.
async fn succeed(
    cluster: &Cluster,
    sequence: SequenceId,
    former: Option<Tenure>,
    wanted: u64,
) -> Result<Option<Grant>, Unreachable> {
    let (node, block) = (cluster.node_id(), next_block(cluster, sequence, wanted));
    let count = wanted + block;
    let appoint = Request::Appoint { sequence, count, node, former };
    let Some(first) = take_block(cluster, appoint).await? else { return Ok(None) };
    cluster.wait_settled(cluster.newest()).await;
    cluster.lines().appointments.increment();
    let mut run = Run::new(Tenure { node, first });
    run.extend(first + count, block);
    // Even if it has been replaced already: these were waiting before any later holder's first number.
    // So nodes that take a sequence from each other still get on.
    let give = |line: &mut Line| give(cluster, sequence, line.run.insert(run), wanted);
    Ok(cluster.lines().with_served(sequence, give))
}

/// Its first number, or `None` if the holder is not the one that the request names. This node has the
/// epoch that shows either.
async fn take_block(cluster: &Cluster, request: Request) -> Result<Option<u64>, Unreachable> {
    match cluster.ask(request).await? {
        Answer::Allocated(first) => Ok(Some(first)),
        Answer::Rejected(epoch) => {
            cluster.wait_epoch(epoch).await;
            Ok(None)
        }
        _ => Err(Unreachable),
    }
}
