//! What a leader measures of its shard's load, so that the fleet splits it only where that pays.
//!
//! Invariant: only speed depends on any of it.

use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::Load;
use tributary_schema::Catalog;

use super::Context;
use crate::{Command, Op};

/// One call in so many has its keys hashed.
const SAMPLING: u64 = 8;
/// A thread that applies for this share of the time is what limits its shard.
const FULL: f32 = 0.8;
/// A half with less than one part in so many of the operations would relieve the other of nothing.
const LEAST_PART: u64 = 5;

/// Operations, by where their writes would go after a split.
#[derive(Default)]
struct Halves {
    lower: u64,
    upper: u64,
    both: u64,
}

impl Halves {
    /// `upper` says of an op whether it is in that half, unless it is in both.
    fn add(&mut self, ops: &[Op], upper: impl Fn(&Op) -> Option<bool>) {
        // A load makes a batch for each shard, however many there are.
        let together = if ops.first().is_some_and(|op| op.loading) { 1 } else { ops.len().max(1) };
        ops.chunks(together).for_each(|ops| self.add_whole(ops, &upper));
    }

    fn add_whole(&mut self, ops: &[Op], upper: impl Fn(&Op) -> Option<bool>) {
        let mut sides = ops.iter().map(upper);
        let first = sides.next().flatten();
        *match first.filter(|_| sides.all(|side| side == first)) {
            Some(false) => &mut self.lower,
            Some(true) => &mut self.upper,
            None => &mut self.both,
        } += ops.len() as u64;
    }

    fn total(&self) -> u64 {
        self.lower + self.upper + self.both
    }

    fn are_both_busy(&self) -> bool {
        LEAST_PART * self.lower.min(self.upper) > self.total()
    }
}

/// All is since the last [reading](Scales::read).
pub(super) struct Scales {
    since: Instant,
    /// How long the replica had spent applying by then.
    applied_for: Duration,
    operations: u64,
    calls: u64,
    sampled: Halves,
    /// The sum of the node's idle cores at each sample.
    idle_cores: f32,
    /// A backfill takes whatever time the thread has left, and ends by itself.
    has_backfilled: bool,
}

impl Scales {
    pub fn new(context: &Context) -> Self {
        let (since, applied_for) = (Instant::now(), context.group.time_applying());
        let (operations, calls, sampled, idle_cores, has_backfilled) = Default::default();
        Self { since, applied_for, operations, calls, sampled, idle_cores, has_backfilled }
    }

    pub fn note_backfill(&mut self) {
        self.has_backfilled = true;
    }

    /// For each write or prepare that the leader admits.
    pub fn note(&mut self, command: &Command, catalog: &Catalog, context: &Context) {
        self.operations += command.writes().map(|ops| ops.len() as u64).sum::<u64>();
        self.calls += 1;
        if self.calls % SAMPLING != 1 {
            return;
        }
        let (first, last) = (*context.shard.hashes.start(), context.reader.status().extent.last);
        let upper = |op: &Op| {
            Some(
                op.shard_hash(catalog.tables.get(&op.table)?)?
                    >= first + (last - first).div_ceil(2),
            )
        };
        command.writes().for_each(|ops| self.sampled.add(ops, upper));
        self.idle_cores += context.host.traffic().idle * context.host.threads() as f32;
    }

    /// All but the size, which takes longer to learn.
    pub fn read(&mut self, context: &Context) -> Load {
        let past = std::mem::replace(self, Self::new(context));
        let seconds = (self.since - past.since).as_secs_f32().max(1.0);
        let is_full = (self.applied_for - past.applied_for).as_secs_f32() >= FULL * seconds;
        let has_idle_core = past.idle_cores >= past.calls.div_ceil(SAMPLING) as f32;
        let operations = (past.operations as f32 / seconds) as u64;
        Load {
            bytes: 0,
            operations,
            spanning: operations * past.sampled.both / past.sampled.total().max(1),
            needs_thread: is_full
                && !past.has_backfilled
                && has_idle_core
                && past.sampled.are_both_busy()
                && context.replicas.has_spare_thread(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tributary_schema::{Table, TableId};
    use tributary_value::Value;

    use super::*;
    use crate::Verb;

    /// Each write is its rows' keys. Those from 10 on are in the upper half, and 0 stands for the whole table.
    fn halves(writes: &[&[i64]]) -> Halves {
        halves_of(writes, false)
    }

    fn halves_of(writes: &[&[i64]], loading: bool) -> Halves {
        let (table, mut halves) = (Table::empty(TableId(1), "t"), Halves::default());
        let op =
            |key: &i64| Op::new(&table, Verb::Delete { key: vec![Value::Int(*key)], filter: None });
        let upper = |op: &Op| match op.key_prefix(None)?[..] {
            [Value::Int(key @ 1..)] => Some(*key >= 10),
            _ => None,
        };
        let op = |key| Op { loading, ..op(key) };
        writes.iter().for_each(|keys| halves.add(&Vec::from_iter(keys.iter().map(op)), upper));
        halves
    }

    #[test]
    fn a_write_with_rows_in_both_halves_counts_whole_as_spanning() {
        let Halves { lower, upper, both } = halves(&[&[1, 2], &[11], &[1, 2, 11], &[0], &[]]);
        assert_eq!((lower, upper, both), (2, 1, 4));
    }

    #[test]
    fn a_batch_of_a_load_would_span_nothing() {
        let Halves { lower, upper, both } = halves_of(&[&[1, 2, 11]], true);
        assert_eq!((lower, upper, both), (2, 1, 0));
    }

    #[test]
    fn one_hot_key_keeps_only_one_half_busy() {
        assert!(halves(&[&[1], &[1], &[11]]).are_both_busy());
        assert!(!halves(&[&[1; 9], &[11]]).are_both_busy());
        assert!(!halves(&[]).are_both_busy());
    }
}
