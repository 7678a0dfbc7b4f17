//! `FOR UPDATE` and its kin: locks rows as they are taken, so that a `LIMIT` above spares the rest.
//!
//! Invariant: each row that comes out was made of stored rows that are locked, as they are now.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tributary_schema::{RowLock, Table, WhenLocked};
use tributary_shard::LockMark;
use tributary_value::{Row, SqlResult, Value, key};

use super::recheck::Stale;
use super::{Cursor, Operator, batches, fetch};
use crate::locks::{Changed, Grip, Locking};
use crate::plan::{Access, Lock, Path, Plan, PlanNode};
use crate::scalar::pick;
use crate::tables::{Batches, table_of};

/// How many more rows than it needs `SKIP LOCKED` offers the shards at once.
const SPARE_ROWS: usize = 16;
/// How many times as many of its first rows it reads, if others have all that it has read.
const GROWTH: usize = 4;

impl<'a> Operator<'a, '_> {
    pub(super) fn lock(self, plan: &'a Lock, probe: &[Row]) -> Batches<'a> {
        let input = self.run(&plan.input, probe);
        let Some(locking) = self.statement().locking() else { return input };
        let input = match &plan.head {
            Some(head) if !locking.has_written(&plan.input.tables()) => {
                self.head_first(locking, head, head.1, input)
            }
            _ => input,
        };
        batches(Locked { operator: self, plan, locking, input, waiting: VecDeque::new(), given: 0 })
    }

    /// The first `count` rows of `head`, and then the others that were not among them. Ties may fall otherwise
    /// there. It reads further only if those are all taken, and `all` only if it must.
    fn head_first(
        self,
        locking: &'a Locking<'a>,
        head: &'a (Plan, usize),
        count: usize,
        all: Batches<'a>,
    ) -> Batches<'a> {
        let mut all = Some(all);
        let rest = move |first: Option<(Vec<Row>, bool)>| {
            let all = all.take().expect("there is one head");
            let Some((first, is_all)) = first else { return all };
            let mut given = FxHashMap::<Row, usize>::default();
            first.iter().for_each(|row| *given.entry(row.clone()).or_default() += 1);
            let more = self.head_first(locking, head, count.saturating_mul(GROWTH), all);
            let rest = self.each(more, move |row| {
                let copies = given.get_mut(&row).filter(|copies| **copies > 0);
                Ok(copies.map(|copies| *copies -= 1).is_none().then_some(row))
            });
            let rest = (!is_all).then_some(rest);
            stream::iter([Ok(first)]).chain(stream::iter(rest).flatten()).boxed()
        };
        stream::once(self.head(locking, head, count)).map_ok(rest).try_flatten().boxed()
    }

    /// Also whether those are all the rows, or `None` if it takes a sort of all to find so many. The higher
    /// levels have to see each row that is passed over.
    async fn head(
        self,
        locking: &Locking<'_>,
        (plan, planned): &'a (Plan, usize),
        count: usize,
    ) -> SqlResult<Option<(Vec<Row>, bool)>> {
        if let PlanNode::Sort { input, by, .. } = &plan.node
            && let PlanNode::Source(source) = &input.node
            && let PlanNode::Read(access @ Access { path: Path::Scan | Path::Index { .. }, .. }) =
                &source.input.node
            && locking.follows_changes()
            && let Some(head) = self.shortlisted(locking, (access, by), count).await?
        {
            return Ok(Some(head));
        } else if count > *planned && !matches!(plan.node, PlanNode::Read(_)) {
            return Ok(None);
        }
        let rows = self.collect(self.run(plan, &[]), count).await?;
        let is_all = rows.len() < count;
        Ok(Some((rows, is_all)))
    }
}

struct Locked<'a, 'e> {
    operator: Operator<'a, 'e>,
    plan: &'a Lock,
    locking: &'e Locking<'e>,
    input: Batches<'a>,
    waiting: VecDeque<Row>,
    given: usize,
}

/// `None` where an outer join found no row.
fn key_of(lock: &RowLock, row: &[Value]) -> Option<Vec<u8>> {
    let key = pick(row, &lock.key);
    (!key.iter().any(Value::is_null)).then(|| key::encode(&key))
}

impl Cursor for Locked<'_, '_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        if self.waiting.is_empty() {
            let Some(rows) = self.input.try_next().await? else { return Ok(None) };
            self.waiting = rows.into();
        }
        let mark = self.locking.mark();
        let rows = self.take().await?;
        let (mut keys, mut changes, mut saw_move) = (Vec::new(), Vec::new(), false);
        for lock in &self.plan.locks {
            let (table, own) = (
                self.table(lock)?,
                Vec::from_iter(rows.iter().filter_map(|row| key_of(lock, row))),
            );
            changes.push(self.locking.changes_at(table, &own, lock.strength).await?);
            saw_move |= self.locking.saw_move(table, &own, false);
            keys.push(own);
        }
        let may_differ = saw_move || !changes.iter().all(Changed::is_empty);
        let (taken, found) = (rows.len(), if may_differ { rows.clone() } else { Vec::new() });
        let mut kept = self.renew(rows, &changes).await?;
        if (saw_move || kept.len() < taken)
            && self.follow(&keys, &mut changes, mark).boxed().await?
        {
            kept = self.renew(found, &changes).await?;
        }
        self.given += kept.len();
        Ok(Some(kept))
    }
}

impl<'e> Locked<'_, 'e> {
    fn table(&self, lock: &RowLock) -> SqlResult<&'e Arc<Table>> {
        table_of(self.operator.statement().catalog, lock.table)
    }

    /// Follows the rows with each lock's `keys`, and frees those that have gone. Says whether any has moved.
    async fn follow(
        &mut self,
        keys: &[Vec<Vec<u8>>],
        changes: &mut [Changed],
        mark: LockMark,
    ) -> SqlResult<bool> {
        let (Lock { locks, .. }, locking, mut has_moved) = (self.plan, self.locking, false);
        for ((lock, keys), changed) in locks.iter().zip(keys).zip(changes) {
            // One side of a join must not give up a key that the other has followed its row to.
            let mark = if has_moved { locking.mark() } else { mark };
            if lock.when_locked == WhenLocked::Skip {
                // A row that is skipped for having moved might as well still be locked.
                let gone = changed.iter().filter(|(_, row)| row.is_none());
                let gone = Vec::from_iter(gone.map(|(key, _)| (lock.table, key.clone())));
                locking.release(mark, gone.into_iter()).await;
            } else {
                let (table, grip) =
                    (self.table(lock)?, Grip::Select(lock.strength, lock.when_locked));
                has_moved |= locking.follow(table, (keys, changed), (grip, mark)).await?;
            }
        }
        Ok(has_moved)
    }

    /// Locks as many of the waiting rows as are still wanted, and returns those.
    async fn take(&mut self) -> SqlResult<Vec<Row>> {
        let mut wanted =
            self.plan.rows.map_or(usize::MAX, |it| it.saturating_sub(self.given).max(1));
        // As in PostgreSQL, a join waits for a part of one row before it has any part of the next.
        if self.plan.locks.len() > 1
            && self.plan.locks.iter().any(|it| it.when_locked == WhenLocked::Wait)
        {
            wanted = wanted.min(self.waiting.len()).max(1);
            while wanted > 1 && !self.try_first(wanted).await? {
                wanted /= 2;
            }
        }
        let offered = wanted.saturating_add(SPARE_ROWS).min(self.waiting.len());
        let mut rows: Vec<Row> = self.waiting.drain(..offered).collect();
        for lock in &self.plan.locks {
            let taken = self.lock_first(lock, &rows, wanted).await?;
            let tried =
                taken.last().filter(|_| taken.len() == wanted).map_or(rows.len(), |it| it + 1);
            rows.drain(tried..).rev().for_each(|row| self.waiting.push_front(row));
            rows = taken.into_iter().map(|at| std::mem::take(&mut rows[at])).collect();
        }
        Ok(rows)
    }

    /// Locks all parts of the first `count` waiting rows, or else none.
    async fn try_first(&mut self, count: usize) -> SqlResult<bool> {
        let mark = self.locking.mark();
        for lock in &self.plan.locks {
            let keys =
                Vec::from_iter(self.waiting.range(..count).filter_map(|row| key_of(lock, row)));
            if !self.locking.try_lock_in(self.table(lock)?, &keys, lock.strength).await? {
                let parts = self.plan.locks.iter().flat_map(|lock| {
                    self.waiting
                        .range(..count)
                        .filter_map(|row| Some((lock.table, key_of(lock, row)?)))
                });
                self.locking.release(mark, Vec::from_iter(parts).into_iter()).await;
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The positions of the first `most` of `rows` that `lock` lets through.
    async fn lock_first(
        &mut self,
        lock: &RowLock,
        rows: &[Row],
        most: usize,
    ) -> SqlResult<Vec<usize>> {
        let (mut passed, mut places, mut keys) = (Vec::new(), Vec::new(), Vec::new());
        for (at, row) in rows.iter().enumerate() {
            match key_of(lock, row) {
                Some(key) => {
                    places.push(at);
                    keys.push(key);
                }
                None => passed.push(at),
            }
        }
        let (table, how) = (self.table(lock)?, (lock.strength, lock.when_locked));
        let taken = self.locking.select(table, &keys, how, most).await?;
        passed.extend(taken.into_iter().map(|nth| places[nth]));
        passed.sort_unstable();
        passed.truncate(most);
        Ok(passed)
    }

    /// What has become of `rows`, in their order.
    async fn renew(&mut self, rows: Vec<Row>, changes: &[Changed]) -> SqlResult<Vec<Row>> {
        let Lock { locks, input, recheck, .. } = self.plan;
        let (mut stale, mut fates) = (Vec::new(), FxHashMap::default());
        for (at, row) in rows.iter().enumerate() {
            let versions = locks.iter().zip(changes).map(|(lock, it)| it.get(&key_of(lock, row)?));
            let versions: Vec<Option<&Option<Row>>> = versions.collect();
            if versions.contains(&Some(&None)) {
                fates.insert(at, None);
            } else if versions.iter().any(Option::is_some) {
                let versions = versions.into_iter().map(|it| it.cloned().flatten()).collect();
                stale.push((at, Stale { row, versions }));
            }
        }
        let (positions, mut stale): (Vec<_>, Vec<_>) = stale.into_iter().unzip();
        if !stale.is_empty() {
            self.add_unchanged(&mut stale).await?;
            let keys = [&locks[0].key[..], &self.table(&locks[0])?.key];
            let remade = self.operator.recheck((input, recheck), keys, &stale);
            fates.extend(positions.into_iter().zip(Box::pin(remade).await?));
        }
        let renewed = rows
            .into_iter()
            .enumerate()
            .filter_map(|(at, row)| fates.remove(&at).unwrap_or(Some(row)));
        Ok(renewed.map(|row| recheck.narrow(row)).collect())
    }

    /// Fills in the locked rows that are as they were.
    async fn add_unchanged(&mut self, stale: &mut [Stale<'_>]) -> SqlResult<()> {
        for (nth, lock) in self.plan.locks.iter().enumerate() {
            let lacking = stale.iter_mut().filter(|it| it.versions[nth].is_none());
            let (keys, versions): (Vec<_>, Vec<_>) = lacking
                .filter_map(|it| Some((key_of(lock, it.row)?, &mut it.versions[nth])))
                .unzip();
            let rows = fetch(self.operator.execution.tables, self.table(lock)?, &keys).await?;
            versions.into_iter().zip(rows).for_each(|(version, row)| *version = row);
        }
        Ok(())
    }
}
