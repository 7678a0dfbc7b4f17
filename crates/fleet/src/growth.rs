//! What each shard weighs, and which should split next.
//!
//! Only the sequencer's leader keeps this, and nothing here matters for safety. Splits cannot be
//! undone, so every trigger is slow to fire and has a limit.
//!
//! A shard costs by existing: it has log entries, messages and reports of its own, and a write that spans two costs
//! about three times as much. So a split has to buy something. It can let work move to other nodes, unless every store
//! holds every shard anyway. Or it can bring a second thread to apply the writes. journal/few-shards.md has the figures.

use std::collections::BTreeMap;

use tributary_epoch::{Amendment, Load, Membership, NodeRole, NodeState, ShardId, ShardInfo};

use crate::Splitting;

/// What a shard weighs if it is empty and idle, and what an average size or load adds.
pub(crate) const UNIT: usize = 4;
/// Sizes and loads far below these are noise.
const SMALL: Load = Load { bytes: 64 << 20, operations: 1000, spanning: 0, needs_thread: false };
/// The default size at which a shard splits, so that it is quick to move.
const LARGE: u64 = 2 << 30;
/// The same while it has nowhere to move to. A replica that has been away still has to be sent it whole.
const LARGE_IN_PLACE: u64 = 16 << 30;
/// No load splits a shard if more than one part in so many of it would then span the halves. That much
/// adds a quarter to its CPU.
const MOST_SPANNING: u64 = 8;
/// How many reports in a row make a shard hot.
const SUSTAINED: u32 = 3;
/// A shard is weighed by about this many reports.
const STEADY_REPORTS: u64 = 8;
/// With only one each, a cluster that has grown could not be evened out by moving shards.
const MIN_SHARDS_PER_NODE: usize = 2;
/// One key cannot be split, so splitting stops at this many shards' worth of hashes for each node.
const FINEST_HOT: u64 = 64;
/// The same for a shard that is too large. That is worse than being hot, so it may go much finer.
const FINEST_LARGE: u64 = 4096;
/// A split reads the shard and then moves half of it, so only one is under way for this many nodes.
const NODES_PER_SPLIT: usize = 8;

/// By shard. One that is missing weighs [`UNIT`].
pub(crate) type Weights = BTreeMap<ShardId, usize>;

struct Reading {
    load: Load,
    /// Its operations over the last minute or two. Moving a shard takes about as long.
    steady_operations: u64,
    /// The shard's last hash when this was taken.
    end: u32,
    busy_reports: u32,
    /// See [`MOST_SPANNING`].
    would_span: bool,
}

impl Reading {
    fn steady(&self) -> Load {
        Load { operations: self.steady_operations, ..self.load }
    }
}

#[derive(Default)]
pub(crate) struct Growth {
    readings: BTreeMap<ShardId, Reading>,
}

fn width(shard: &ShardInfo) -> u64 {
    u64::from(shard.hashes.end() - shard.hashes.start()) + 1
}

impl Growth {
    pub fn note(&mut self, shard: ShardId, end: u32, mut load: Load, limits: Option<Splitting>) {
        let earlier = self.readings.get(&shard).filter(|it| it.end == end);
        let busy = limits.is_some_and(|limits| load.operations >= limits.operations);
        let busy_reports = if busy { earlier.map_or(0, |it| it.busy_reports) + 1 } else { 0 };
        let mut steady_operations = load.operations;
        // So few writes are not what fills it.
        load.needs_thread &= load.operations >= SMALL.operations;
        let would_span = load.spanning > load.operations / MOST_SPANNING;
        if let Some(earlier) = earlier {
            let before = earlier.steady_operations;
            steady_operations = before - before / STEADY_REPORTS + load.operations / STEADY_REPORTS;
            load.operations = load.operations.midpoint(earlier.load.operations);
        }
        let reading = Reading { load, steady_operations, end, busy_reports, would_span };
        self.readings.insert(shard, reading);
    }

    /// Unless the shard has split since.
    fn reading(&self, shard: &ShardInfo) -> Option<&Reading> {
        self.readings.get(&shard.id).filter(|it| it.end == *shard.hashes.end())
    }

    fn total(&self, membership: &Membership, of: fn(&Reading) -> Load) -> (Load, u64) {
        let loads = membership.shards().filter_map(|it| Some((of(self.reading(it)?), width(it))));
        loads.fold((Load::default(), 0), |(sum, hashes), (load, width)| {
            let bytes = sum.bytes.saturating_add(load.bytes);
            let operations = sum.operations.saturating_add(load.operations);
            (Load { bytes, operations, ..sum }, hashes + width)
        })
    }

    /// A shard that has not reported is taken to be like the others, hash for hash.
    pub fn weights(&self, membership: &Membership) -> Weights {
        let ((total, hashes), count) =
            (self.total(membership, Reading::steady), membership.shards().len());
        let part = |own: Option<u64>, total: u64, small: u64, shard| {
            let per_hash = total as f64 / hashes.max(1) as f64;
            let mean = (per_hash * (1_u64 << 32) as f64 / count as f64).max(small as f64);
            let own = own.map_or(per_hash * width(shard) as f64, |own| own as f64);
            (UNIT as f64 * own / mean).round() as usize
        };
        let weigh = |shard| {
            let own = self.reading(shard).map(Reading::steady);
            let size = part(own.map(|it| it.bytes), total.bytes, SMALL.bytes, shard);
            let load = part(own.map(|it| it.operations), total.operations, SMALL.operations, shard);
            (shard.id, UNIT + size + load)
        };
        membership.shards().map(weigh).collect()
    }

    /// Only a few shards split at once, and only healthy ones.
    pub fn next_split(&self, membership: &Membership, limits: Splitting) -> Option<Amendment> {
        let staying = membership.nodes_with_disks().filter(|it| !it.draining);
        let stores = staying.clone().filter(|it| it.role == NodeRole::Store);
        let nodes = stores.clone().count().max(1);
        // One that takes the place of a dead node gives the shards no more room than they had.
        let can_spread = stores.filter(|it| it.state != NodeState::Down).count()
            > membership.replication_factor();
        let large = limits.bytes.unwrap_or(if can_spread { LARGE } else { LARGE_IN_PLACE });
        let splitting = membership.shards().filter(|it| it.splitting.is_some()).count();
        if splitting >= nodes.div_ceil(NODES_PER_SPLIT) {
            return None;
        }
        let count = membership.shards().len() + splitting;
        let too_few = can_spread
            && staying.count() > membership.founders()
            && count < MIN_SHARDS_PER_NODE * nodes;
        let widest = membership.shards().map(width).max()?;
        // Once every node has a shard, splitting those that are equally busy relieves none. Shards
        // that have just split have no reading, and are taken to be like the others.
        let (total, hashes) = self.total(membership, |it| it.load);
        let operations = (u128::from(total.operations) << 32) / u128::from(hashes.max(1));
        let share = u64::try_from(operations).unwrap_or(u64::MAX) / count.max(nodes) as u64;
        let is_due = |shard: &&ShardInfo| {
            let coarser = |finest: u64| width(shard) * finest * nodes as u64 > 1 << 32;
            let outgrown = self.reading(shard).is_some_and(|reading| {
                let Reading { load, busy_reports, would_span, .. } = reading;
                let is_hot = *busy_reports >= SUSTAINED && load.operations / 2 >= share;
                let needs_node = is_hot && can_spread && load.bytes >= large / 16;
                (load.bytes >= large && coarser(FINEST_LARGE))
                    || ((needs_node || load.needs_thread) && !would_span && coarser(FINEST_HOT))
            });
            outgrown || (too_few && 2 * width(shard) > widest + 1)
        };
        let is_healthy = |shard: &&ShardInfo| {
            let up = |id| membership.node(id).is_some_and(|it| it.state == NodeState::Up);
            let it = &shard.replication;
            it.leader.is_some() && !it.is_moving() && it.replicas.iter().copied().all(up)
        };
        membership.shards().filter(is_due).filter(is_healthy).find_map(|it| membership.halve(it.id))
    }
}
