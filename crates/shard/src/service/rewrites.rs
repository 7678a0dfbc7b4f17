//! Which rows have been updated, deleted, moved or referred to lately, and when: what decides
//! [`Expect::Unwritten`] and [`Expect::Undisturbed`].
//!
//! Rows have no versions, so the store cannot tell that one was changed and changed back. But every
//! write passes its shard's leader, which remembers this much in memory. It judges each op as it
//! proposes it, and logs one that fails with an expectation that cannot hold. So the replicas need
//! no such memory to agree, and a repeated request is still answered as it was the first time.
//!
//! Invariant: an op passes only if no write that its snapshot lacks, and that is earlier in the log,
//! has disturbed its row. Whatever is unknown or forgotten counts as such a write, and so does one
//! whose key has the same hash.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tributary_epoch::{
    ClusterTime, Epoch, Outcome, Position, ShardId, Transaction, TransactionId, Unresolved,
};
use tributary_schema::{Catalog, TableId};
use tributary_value::{Value, key};

use crate::{
    Command, Disturbance, Expect, LockName, Op, Since, Space, Status, WriteResult, is_refused,
};

/// One to two times this many rows are remembered, in about 5 MB. That is seconds of a busy shard's
/// updates, which is as long as a snapshot can be read there anyway.
const GENERATION: usize = 28_000;

/// With so many prepares, a further round's rows are not kept. They would be forgotten with its outcome anyway.
const MANY_PREPARES: usize = 64;

/// The rows of a table whose keys start with some values, by the hash of those, and what was done
/// to them.
type RowRange = (TableId, Disturbance, u64);

/// A plain write shows from a position on, and one that spans shards from an epoch on.
#[derive(Clone, Copy, Default)]
struct ShownFrom {
    position: Position,
    epoch: Epoch,
}

impl ShownFrom {
    fn raise(&mut self, other: ShownFrom) {
        self.position = self.position.max(other.position);
        self.epoch = self.epoch.max(other.epoch);
    }
}

/// An op of a request that is proposed, by its place among the request's writes and their ops.
struct ProposedOp {
    write: usize,
    op: usize,
    rows: RowRange,
    /// What it does to them instead, if it counts none.
    otherwise: Option<Disturbance>,
}

pub(super) struct Rewrites {
    shard: ShardId,
    young: FxHashMap<RowRange, ShownFrom>,
    old: FxHashMap<RowRange, ShownFrom>,
    /// The last rewrite of each table that is in neither.
    forgotten: FxHashMap<(TableId, Disturbance), ShownFrom>,
    /// The last write whose rows this leader never knew.
    unknown: ShownFrom,
    /// For each request whose reply is awaited, oldest first, and how often they name each range.
    proposed: VecDeque<Vec<ProposedOp>>,
    in_flight: FxHashMap<RowRange, usize>,
    /// With their deadlines. Until one is resolved, its locks keep other ops from its rows, and
    /// those are judged again when they are proposed again. Its followers' ops watch nothing.
    prepared: BTreeMap<TransactionId, (ClusterTime, Prepared)>,
}

/// What a prepare disturbs.
enum Prepared {
    Rows(Vec<RowRange>),
    Tables(BTreeSet<(TableId, Disturbance)>),
}

fn hash<'a>(prefix: impl IntoIterator<Item = &'a Value>) -> u64 {
    FxBuildHasher.hash_one(key::encode(prefix))
}

fn prefix_of<'a>(op: &'a Op, catalog: &Catalog) -> Option<SmallVec<[&'a Value; 4]>> {
    op.key_prefix(catalog.tables.get(&op.table).map(|table| &**table))
}

/// The rows that `op` may disturb, and the most that it may do to them. A row that it cannot
/// fail to delete or move is there a second time, for [`Rewrites::last_deletion`].
fn rewritten_by(op: &Op, catalog: &Catalog) -> impl Iterator<Item = RowRange> + use<> {
    let disturbed = || Some((op.table, op.disturbance(true)?, hash(prefix_of(op, catalog)?)));
    let deleted = LockName::emptied_by(op).and_then(|(row, by)| deletion_of(&row, by));
    disturbed().into_iter().chain(deleted)
}

fn deletion_of(row: &LockName, by: Disturbance) -> Option<RowRange> {
    let Space::Table(table) = row.space() else { return None };
    Some((table, by, FxBuildHasher.hash_one(row)))
}

impl Rewrites {
    /// For a leader that has applied all that earlier ones wrote, which shows from `visible` on.
    pub fn new(shard: ShardId, visible: Position) -> Self {
        let unknown = ShownFrom { position: visible, epoch: Epoch(0) };
        let (young, old, forgotten, proposed, in_flight, prepared) = Default::default();
        Self { shard, young, old, forgotten, unknown, proposed, in_flight, prepared }
    }

    /// Judges the ops of a command that is about to be proposed, and notes what they rewrite. Each
    /// [`Command::Write`] must be followed by [`Rewrites::replied`], in the same order.
    pub fn propose(&mut self, command: &mut Command, catalog: &Catalog) {
        match command {
            Command::Write(requests) => {
                let mut proposed = Vec::new();
                for (write, ops) in requests.iter_mut().flat_map(|it| &mut it.writes).enumerate() {
                    if is_refused(ops) || !self.judge(ops, catalog) {
                        continue;
                    }
                    for (at, op) in ops.iter().enumerate() {
                        for rows in rewritten_by(op, catalog) {
                            *self.in_flight.entry(rows).or_default() += 1;
                            let otherwise = op.disturbance(false);
                            proposed.push(ProposedOp { write, op: at, rows, otherwise });
                        }
                    }
                }
                self.proposed.push_back(proposed);
            }
            Command::PrepareByTable { prepare, .. } => {
                // Before it is judged: it may fail now, and pass when it is sent again.
                let Transaction { id, deadline, .. } = prepare.transaction;
                let rows = prepare.ops.iter().flat_map(|op| rewritten_by(op, catalog));
                let is_vague = id.is_round() && self.prepared.len() >= MANY_PREPARES;
                self.prepared.entry(id).or_insert_with(|| match is_vague {
                    true => (deadline, Prepared::Tables(rows.map(|it| (it.0, it.1)).collect())),
                    false => (deadline, Prepared::Rows(rows.collect())),
                });
                self.judge(&mut prepare.ops, catalog);
            }
            _ => {}
        }
    }

    /// The oldest request has these results, which show from `position` on. One that was never
    /// logged has none.
    pub fn replied(&mut self, position: Position, results: &[WriteResult]) {
        for ProposedOp { write, op, rows, otherwise } in self.take_oldest() {
            let count = self.in_flight.get_mut(&rows).expect("it was counted when proposed");
            *count -= 1;
            if *count == 0 {
                self.in_flight.remove(&rows);
            }
            let Some(Ok(replies)) = results.get(write) else { continue };
            let (table, counted, hash) = rows;
            let counts = replies.get(op).is_none_or(|reply| reply.count > 0);
            if let Some(done) = if counts { Some(counted) } else { otherwise } {
                self.note((table, done, hash), ShownFrom { position, epoch: Epoch(0) });
            }
        }
    }

    /// The oldest request may or may not be applied, so its rows stay in flight for this term.
    pub fn lost(&mut self) {
        self.take_oldest();
    }

    /// Before an outcome is proposed.
    pub fn resolve(&mut self, unresolved: &Unresolved) {
        let prepared = self.prepared.remove(&unresolved.transaction);
        let Outcome::Committed(epoch) = unresolved.outcome else { return };
        let shown = ShownFrom { position: Position(0), epoch };
        match prepared {
            Some((_, Prepared::Rows(all))) => all.into_iter().for_each(|it| self.note(it, shown)),
            Some((_, Prepared::Tables(all))) => {
                all.into_iter().for_each(|it| self.forgotten.entry(it).or_default().raise(shown))
            }
            None => self.unknown.raise(shown),
        }
    }

    /// From where the last removal or move of a row shows, if this leader is certain of one.
    pub fn last_deletion(&self, row: &LockName, by: Disturbance) -> Option<(Position, Epoch)> {
        let rows = deletion_of(row, by)?;
        let shown = self.young.get(&rows).or(self.old.get(&rows))?;
        Some((shown.position, shown.epoch))
    }

    /// Forgets the prepares that never took their locks.
    pub fn prune(&mut self, now: ClusterTime, status: &Status) {
        let is_pending = |id| status.pending.values().any(|it| it.transaction.id == id);
        self.prepared.retain(|id, (deadline, _)| *deadline >= now || is_pending(*id));
    }

    fn take_oldest(&mut self) -> Vec<ProposedOp> {
        self.proposed.pop_front().expect("a reply follows a proposal")
    }

    /// Makes the first op fail whose row has been disturbed since its snapshot. `true` if none has.
    fn judge(&self, ops: &mut [Op], catalog: &Catalog) -> bool {
        let first = ops.iter_mut().find(|op| self.is_outdated(op, catalog));
        first.map(|op| op.expect = Some(Expect::Never)).is_none()
    }

    fn is_outdated(&self, op: &Op, catalog: &Catalog) -> bool {
        match op.watch() {
            Some(watch) => self.is_disturbed(op, watch, catalog),
            None => op.expect == Some(Expect::Never),
        }
    }

    fn is_disturbed(&self, op: &Op, watch: (Since, Disturbance), catalog: &Catalog) -> bool {
        let (Since { shard, position, epoch }, least) = watch;
        let Some(key) = prefix_of(op, catalog) else { return true };
        let is_later = |shown: &ShownFrom| shown.position > position || shown.epoch > epoch;
        let is_rewritten = |rows| {
            self.in_flight.contains_key(&rows)
                || [&self.young, &self.old].iter().any(|it| it.get(&rows).is_some_and(is_later))
        };
        let watched = || least.and_graver();
        let mut hashes = (0..=key.len()).map(|length| hash(key[..length].iter().copied()));
        shard != self.shard
            || is_later(&self.unknown)
            || watched().any(|done| self.forgotten.get(&(op.table, done)).is_some_and(is_later))
            || hashes.any(|hash| watched().any(|done| is_rewritten((op.table, done, hash))))
    }

    fn note(&mut self, rows: RowRange, shown: ShownFrom) {
        if self.young.len() == GENERATION {
            for ((table, done, _), shown) in self.old.drain() {
                self.forgotten.entry((table, done)).or_default().raise(shown);
            }
            std::mem::swap(&mut self.young, &mut self.old);
        }
        self.young.entry(rows).or_default().raise(shown);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Verb;

    fn guard(table: u32, key: i64, position: u64) -> Op {
        let (shard, position, epoch) = (ShardId(1), Position(position), Epoch(1));
        Op {
            table: TableId(table),
            revision: 0,
            verb: Verb::Read { key: vec![Value::Int(key)], filter: None },
            returning: false,
            expect: Some(Expect::Unwritten { shard, position, epoch }),
            loading: false,
        }
    }

    #[test]
    fn what_is_forgotten_or_was_never_known_counts_as_rewritten() {
        let mut rewrites = Rewrites::new(ShardId(1), Position(5));
        assert!(rewrites.is_outdated(&guard(1, -1, 4), &Catalog::default()));
        assert!(!rewrites.is_outdated(&guard(1, -1, 5), &Catalog::default()));
        for key in 0..=2 * GENERATION as i64 {
            let shown = ShownFrom { position: Position(6), epoch: Epoch(0) };
            rewrites.note((TableId(1), Disturbance::Write, hash([&Value::Int(key)])), shown);
        }
        assert!(rewrites.is_outdated(&guard(1, 0, 5), &Catalog::default()));
        assert!(!rewrites.is_outdated(&guard(1, 0, 6), &Catalog::default()));
        assert!(!rewrites.is_outdated(&guard(2, 0, 5), &Catalog::default()));
    }

    #[test]
    fn an_earlier_leaders_transaction_may_have_rewritten_any_row() {
        let mut rewrites = Rewrites::new(ShardId(1), Position(5));
        let (transaction, prepare) = (TransactionId(9), Position(5));
        rewrites.resolve(&Unresolved { transaction, prepare, outcome: Outcome::Aborted });
        assert!(!rewrites.is_outdated(&guard(1, 0, 5), &Catalog::default()));
        let outcome = Outcome::Committed(Epoch(2));
        rewrites.resolve(&Unresolved { transaction, prepare, outcome });
        assert!(rewrites.is_outdated(&guard(1, 0, 5), &Catalog::default()));
    }
}
