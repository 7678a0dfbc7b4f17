//! Dividing a large write into [rounds](tributary_epoch::TransactionId).
//!
//! A shard applies one log entry at a time, and a node's shards share its threads. So each round gives a node only
//! some milliseconds of work, and other writes go between the rounds.
//!
//! Invariant: the ops of one shard hash are in one round. Those of different hashes never see each other, just as if
//! they were on different shards.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use tributary_epoch::{Membership, Naming, NodeId, ShardId, TransactionId};
use tributary_host::{Chore, Host};

use crate::messages::encoded_size;
use crate::{Op, Verb};

/// An op counts as one more row for each so many of its bytes.
const ROW_BYTES: usize = 1024;
/// A write with so few ops that they would have to count as more rows than this each is not even weighed.
const WIDEST: usize = 64;

/// With nobody to go between them, rounds that are read from the disk are so many times larger.
const IDLE_FACTOR: usize = 4;

/// A rest goes on while requests wait this long for a worker, on average.
const QUEUEING: Duration = Duration::from_millis(1);
/// But for no more than so many times as long as its step took.
const LONGEST_REST: u32 = 5;
/// A shard rests for the steps of at most so many, itself included. More than that are on a node with more cores.
const MOST_TURNS: usize = 3;
/// About what mirrors and results take over one round's changes, and the most that is allowed for all.
const SHOWING: Duration = Duration::from_millis(10);
const LONGEST_SHOWING: Duration = Duration::from_secs(2);
/// Between two looks at that wait, which is measured ten times a second.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// How many narrow rows an op of so many bytes counts as.
pub(super) fn weight_of(bytes: usize) -> usize {
    1 + bytes / ROW_BYTES
}

/// Whether any node has clients that a large write could hold up.
fn has_others(host: &Host) -> bool {
    host.stride(Chore::Load).is_some()
}

/// Leaves the replicas alone after one step of a large write. Beside other clients the write has at most half of the
/// time, so that no follower falls behind, and less until this node has worked off their requests. It holds locks, so
/// it does not go by the node's budget, which one slow node of many can keep at its least.
#[derive(Clone, Copy)]
pub(crate) struct Rest {
    least: Instant,
    most: Instant,
}

impl Rest {
    /// It begins now, after a step that `took` so long.
    pub fn after(host: &Host, took: Duration) -> Self {
        let (now, took) = (Instant::now(), if has_others(host) { took } else { Duration::ZERO });
        Self { least: now + took, most: now + took * LONGEST_REST }
    }

    /// For when a write of so many `rounds` has just been committed. Each node's mirrors and results are taking it
    /// then, and readers wait for those, while they do without its outcomes and indexes.
    pub fn after_commit(host: &Host, rounds: usize, replicas: usize) -> Self {
        // A node with several has only some of the shards as a rule, and its mirrors pull from the others too.
        let times = if replicas > 1 { 2 } else { 1 };
        Self::after(host, SHOWING * rounds as u32 * times).at_most(LONGEST_SHOWING * times)
    }

    /// After one shard's step, on a node with so many `replicas`. Each of them is taking such steps.
    pub fn in_turn(host: &Host, took: Duration, replicas: usize) -> Self {
        Self::after(host, took * replicas.clamp(1, MOST_TURNS) as u32)
    }

    pub fn at_most(self, time: Duration) -> Self {
        let end = Instant::now() + time;
        Self { least: self.least.min(end), most: self.most.min(end) }
    }

    /// When to ask again, unless it is over.
    pub fn lasts_until(self, host: &Host) -> Option<Instant> {
        let now = Instant::now();
        let is_queueing = || host.traffic().queueing.is_some_and(|it| it > QUEUEING);
        match () {
            () if now < self.least => Some(self.least),
            () if now < self.most && is_queueing() => Some(self.most.min(now + LOOK_AGAIN)),
            () => None,
        }
    }

    pub async fn take(self, host: &Host) {
        while let Some(until) = self.lasts_until(host) {
            sleep_until(until).await;
        }
    }
}

fn most_on_a_node(membership: &Membership, shards: &BTreeMap<ShardId, usize>) -> usize {
    let mut nodes = BTreeMap::<NodeId, usize>::new();
    for (shard, rows) in shards {
        let replicas = membership.shard(*shard).into_iter().flat_map(|it| &it.replication.replicas);
        replicas.for_each(|node| *nodes.entry(*node).or_default() += rows);
    }
    nodes.into_values().max().unwrap_or(0)
}

/// For so many `rows` whose hashes are not at hand, and are taken to be spread evenly: each shard's hashes in each
/// round, in order of round. A shard with very few hashes has none in some.
pub(super) fn slice(
    (host, membership): (&Host, &Membership),
    rows: usize,
    naming: Naming,
) -> Vec<(usize, ShardId, Option<RangeInclusive<u32>>)> {
    let width = |hashes: &RangeInclusive<u32>| u64::from(hashes.end() - hashes.start()) + 1;
    let share = |hashes| ((rows as u64 * width(hashes)) >> 32) as usize;
    let shards = BTreeMap::from_iter(membership.shards().map(|it| (it.id, share(&it.hashes))));
    let most = naming.round * if has_others(host) { 1 } else { IDLE_FACTOR };
    let rounds = most_on_a_node(membership, &shards).div_ceil(most);
    let rounds = rounds.clamp(2, TransactionId::MOST_ROUNDS);
    let of_round = |round: usize| {
        shards.keys().flat_map(|id| membership.shard(*id)).map(move |shard| {
            let first = u64::from(*shard.hashes.start());
            let edge = |nth: usize| first + width(&shard.hashes) * nth as u64 / rounds as u64;
            let (start, end) = (edge(round), edge(round + 1));
            (round, shard.id, (start < end).then(|| start as u32..=(end - 1) as u32))
        })
    };
    (0..rounds).flat_map(of_round).collect()
}

/// The round of each op, which has these shard `hashes`. `None` if the write is better made whole.
pub(super) fn divide(
    (host, membership): (&Host, &Membership),
    ops: &[Op],
    hashes: &[Option<u32>],
    Naming { round: round_rows, whole, .. }: Naming,
) -> Option<Vec<usize>> {
    // A load paces itself, and nobody writes beside the holder of a lease.
    let needs_none = |op: &Op| op.loading || matches!(op.verb, Verb::Put { .. });
    if ops.len() < whole.0 / WIDEST || ops.iter().any(needs_none) {
        return None;
    }
    let weighed =
        ops.iter().zip(hashes).map(|(op, hash)| Some(((*hash)?, weight_of(encoded_size(op)))));
    let weighed: Vec<(u32, usize)> = weighed.collect::<Option<_>>()?;
    let mut shards = BTreeMap::<ShardId, usize>::new();
    weighed
        .iter()
        .for_each(|&(hash, rows)| *shards.entry(membership.shard_of(hash)).or_default() += rows);
    let rows = most_on_a_node(membership, &shards);
    if rows <= whole.0 || rows <= whole.1 && !has_others(host) {
        return None;
    }
    let wanted = rows.div_ceil(round_rows).min(TransactionId::MOST_ROUNDS);

    // Each round has a run of each shard's hashes, which lie together in the store.
    let mut order =
        Vec::from_iter(weighed.iter().zip(0..).map(|(&(hash, rows), at)| (hash, rows, at)));
    order.sort_unstable_by_key(|(hash, ..)| *hash);
    let (mut rounds, mut before) = (vec![0; ops.len()], BTreeMap::<ShardId, usize>::new());
    for same in order.chunk_by(|a, b| a.0 == b.0) {
        let shard = membership.shard_of(same[0].0);
        let before = before.entry(shard).or_default();
        let round = *before * wanted / shards[&shard];
        for &(_, rows, at) in same {
            (rounds[at], *before) = (round, *before + rows);
        }
    }
    // One hash may have had the share of several.
    let mut numbers = vec![None; wanted];
    rounds.iter().for_each(|round| numbers[*round] = Some(0));
    let count = numbers.iter_mut().flatten().enumerate().map(|(at, number)| *number = at).count();
    (count > 1).then(|| rounds.into_iter().filter_map(|round| numbers[round]).collect())
}
