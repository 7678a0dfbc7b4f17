//! Follows the rows that a statement has found and locked to their new keys, as PostgreSQL does.
//!
//! Invariant: a row is taken to be at a key only once that is locked, and its shard has said that the row has not
//! moved on. If that cannot be shown, the statement [starts again](super::restart) if it may.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use tributary_epoch::Epoch;
use tributary_schema::{Strength, Table, WhenLocked};
use tributary_shard::{LockMark, LockName, Mode};
use tributary_value::SqlResult;

use super::restart::overtaken;
use super::statement::decoded;
use super::{Changed, Locking};
use crate::cut::Cut;
use crate::exec::fetch;

/// How a statement locks its rows.
#[derive(Clone, Copy)]
pub(crate) enum Grip<'a> {
    Write(&'a [Mode]),
    Select(Strength, WhenLocked),
}

/// Where a row that was found under `origin` is known to have been `since` an epoch. `None` if it was deleted.
struct Trail<'k> {
    origin: &'k Vec<u8>,
    key: Option<Vec<u8>>,
    since: Epoch,
}

impl Locking<'_> {
    /// Whether one of these locked keys is known to have been given up for another, whatever has it now. See
    /// [`tributary_shard::Locker::was_vacated`].
    pub fn saw_move(&self, table: &Table, keys: &[Vec<u8>], only_awaited: bool) -> bool {
        let was_vacated = |key: &Vec<u8>| {
            let row = LockName::encoded(table.id, key);
            self.locks.locker.was_vacated(&row, self.found_at, only_awaited)
        };
        self.follows_changes() && keys.iter().any(was_vacated)
    }

    /// Notes in `changed` what has become of those of the locked rows with `keys` that have moved, and says whether
    /// any has. It gives up the keys at which no row is left, if it has locked them since `mark`.
    pub async fn follow(
        &self,
        table: &Arc<Table>,
        (keys, changed): (&[Vec<u8>], &mut Changed),
        (grip, mark): (Grip<'_>, LockMark),
    ) -> SqlResult<bool> {
        let stored =
            BTreeSet::from_iter(keys.iter().filter(|it| !self.overlay.hides(table.id, it)));
        let start = |origin| Trail { origin, key: Some(Vec::clone(origin)), since: self.found_at };
        let mut trails = Vec::from_iter(stored.into_iter().map(start));
        let is_suspect = |it: &&Trail| {
            it.since > self.found_at
                || changed.contains_key(it.origin)
                || self.saw_move(table, std::slice::from_ref(it.origin), false)
        };
        while !self.have_stayed(table, Vec::from_iter(trails.iter().filter(is_suspect))).await {
            // Others may keep moving its row.
            self.wait.deadline.check()?;
            let (left, reached) = self.hop(table, &mut trails).await?;
            self.leave(table, left, &trails, mark).await;
            match grip {
                Grip::Write(modes) => {
                    self.lock(&Vec::from_iter(reached.into_iter().map(|it| (table, it))), modes)
                        .await?
                }
                Grip::Select(strength, when_locked) => {
                    self.select(table, &reached, (strength, when_locked), reached.len()).await?;
                }
            }
        }
        self.is_behind(table, self.found_at)?;
        let moved = Vec::from_iter(trails.iter().filter_map(|it| self.new_key(it).cloned()));
        let rows = fetch(&self.latest(), table, &moved).await?;
        let mut rows = BTreeMap::from_iter(moved.into_iter().zip(rows));
        let (mut left, mut has_moved) = (Vec::new(), false);
        for trail in &mut trails {
            if trail.since > self.found_at {
                let row = trail.key.as_ref().and_then(|key| rows.remove(key)).flatten();
                let is_replaced = self.was_deleted_on(table, trail)?;
                changed.insert(trail.origin.clone(), row.filter(|_| !is_replaced));
                has_moved = true;
            }
            if changed.get(trail.origin) == Some(&None) {
                left.extend(trail.key.take());
            }
        }
        self.leave(table, left, &trails, mark).await;
        Ok(has_moved)
    }

    fn new_key<'t>(&self, trail: &'t Trail) -> Option<&'t Vec<u8>> {
        trail.key.as_ref().filter(|_| trail.since > self.found_at)
    }

    fn was_deleted_on(&self, table: &Table, Trail { key, since, .. }: &Trail) -> SqlResult<bool> {
        let Some(key) = key else { return Ok(true) };
        Ok(self.locks.locker.was_deleted(&LockName::encoded(table.id, key), *since, false)?)
    }

    /// Whether their shards know that none has moved on. The rows cannot show that.
    async fn have_stayed(&self, table: &Table, trails: Vec<&Trail<'_>>) -> bool {
        let mut cuts = BTreeMap::from([(self.found_at, self.cut.lock().clone())]);
        let guard = |Trail { key, since, .. }: &Trail| {
            let cut = cuts.entry(*since).or_insert_with(|| Cut::new(self.engine.cluster(), *since));
            Some(cut.forbid_move(table, decoded(key.as_ref()?)))
        };
        let guards = Vec::from_iter(trails.into_iter().filter_map(guard));
        let (shards, deadline) = (self.engine.shards(), self.wait.deadline.at());
        guards.is_empty()
            || shards.write(self.catalog, guards, deadline).boxed().await.result.is_ok()
    }

    /// Takes each of the `trails` through its next move. Returns the keys that they have left, and reached.
    async fn hop(
        &self,
        table: &Table,
        trails: &mut [Trail<'_>],
    ) -> SqlResult<(Vec<Vec<u8>>, Vec<Vec<u8>>)> {
        // The mover may have been a migration, under which the rest of the statement means something else.
        if !self.engine.cluster().describes(self.catalog.version, self.epoch()) {
            return Err(overtaken());
        }
        let moves = self.locks.moves.gather(table.id, self.found_at).await.ok_or_else(overtaken)?;
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (epoch, it) in moves.into_iter().filter(|(epoch, _)| *epoch <= self.epoch()) {
            by_key.entry(it.from).or_default().push((epoch, it.to));
        }
        let (mut left, mut reached) = (Vec::new(), BTreeSet::new());
        for trail in trails {
            let moves = trail.key.as_ref().and_then(|key| by_key.get(key)).into_iter().flatten();
            let Some((epoch, to)) = moves.into_iter().find(|it| it.0 > trail.since) else {
                continue;
            };
            // Nobody knows which came first.
            if self.was_deleted_on(table, trail)? {
                return Err(overtaken());
            }
            left.extend(std::mem::replace(&mut trail.key, to.clone()));
            reached.extend(to.clone());
            trail.since = *epoch;
        }
        if left.is_empty() { Err(overtaken()) } else { Ok((left, Vec::from_iter(reached))) }
    }

    /// Gives up those of `keys` at which none of the `trails` is.
    async fn leave(&self, table: &Table, keys: Vec<Vec<u8>>, trails: &[Trail<'_>], mark: LockMark) {
        let kept = BTreeSet::from_iter(trails.iter().flat_map(|it| &it.key));
        let free = keys.into_iter().filter(|key| !kept.contains(key));
        self.release(mark, Vec::from_iter(free.map(|key| (table.id, key))).into_iter()).await;
    }
}
