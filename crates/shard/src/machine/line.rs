//! Prepares that *follow* others: they build on rows that no epoch has committed yet.
//!
//! A hot row would otherwise take one write across shards for each epoch. A follower runs on the shard as it will be if
//! the prepares that have its keys commit, and its vote names those. The sequencer commits it only with or after them.
//! So a moment that has it has them too, and readers add a moment's prepares in the order of the log.
//!
//! Only prepares that are *in line* follow or are followed. The leader says which, since it knows whose rows are locked.
//!
//! Invariants: no refusal rests on rows that are only prepared, and no follower is stored before what it follows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_epoch::{Position, TransactionId};
use tributary_schema::TableId;
use tributary_store::{Batch, Result};

use super::allowance::Effort;
use super::apply::Applier;
use super::edits::Edits;
use super::lapse::Following;
use super::layout::{BucketId, Private, encode, space_of};
use super::ops;
use crate::Op;

/// Each follower derives them again, so it waits instead of building on more rows than this, or on more bytes.
const MOST: (usize, usize) = (4096, 1 << 20);

/// What a follower builds on.
#[derive(Default)]
pub(super) struct Ground {
    /// In order.
    pub prepares: Vec<Position>,
    /// See [`Terms::after`](super::Terms::after).
    pub after: Vec<TransactionId>,
    /// What they will store under the follower's shard hashes, and what sources derive of that.
    pub rows: Batch,
}

impl Applier<'_> {
    /// It is empty unless `ops` may follow every prepare that bars them.
    pub(super) fn ground_for(&self, ops: &[Op]) -> Result<Ground> {
        let (status, derivers) = (&self.state.status, &self.state.derivers);
        let holders = ops::holders(ops, (status, derivers));
        let hash = |op: &Op| op.shard_hash(status.catalog.tables.get(&op.table)?);
        let may_follow = !holders.is_empty()
            && status.takes_lines()
            && holders.iter().all(|(_, it)| it.terms.is_in_line);
        let hashes = may_follow.then(|| ops.iter().map(hash).collect::<Option<Vec<_>>>());
        let Some(hashes) = hashes.flatten() else { return Ok(Ground::default()) };

        let mut images = BTreeMap::new();
        for (position, _) in &holders {
            let record = self.record_of_pending(*position)?;
            let rows = record.prepared.iter().flat_map(|it| &it.rows);
            images.extend(rows.filter(|it| hashes.contains(&BucketId::of(&it.0).hash())).cloned());
        }
        let bytes =
            images.iter().map(|(key, row)| key.len() + row.as_ref().map_or(0, |it| it.len()));
        if images.len() > MOST.0 || bytes.sum::<usize>() > MOST.1 {
            return Ok(Ground::default());
        }
        let mut edits = Edits::new(self.batch, &*self.shared.store);
        for (key, row) in &images {
            if status.catalog.tables.contains_key(&TableId(space_of(key))) {
                edits.put(key, row.as_deref())?;
            }
        }
        let effort = &mut Effort::default();
        let mut following = Following::new(status, &mut edits, effort, self.shared.naming);
        following.follow_all(derivers, &self.shared.layout, |_| true, |_, _| false)?;
        if !following.missed.is_empty() {
            return Ok(Ground::default());
        }
        let mut rows = Batch::new();
        edits.all_changes().for_each(|(key, edit)| rows.set(key, edit.new, false));
        let implied = BTreeSet::from_iter(holders.iter().flat_map(|(_, it)| &it.terms.after));
        let ids = holders.iter().map(|(_, it)| it.transaction.id);
        let after = ids.filter(|id| !implied.contains(id)).collect();
        Ok(Ground { prepares: holders.iter().map(|(at, _)| *at).collect(), after, rows })
    }

    /// The pending prepares that the one at `position` follows, directly or not, in order.
    pub(super) fn ahead_of(&self, position: Position) -> Vec<(Position, TransactionId)> {
        let (pending, mut ahead) = (&self.state.status.pending, Vec::new());
        let mut wanted = pending[&position].terms.after.clone();
        let earlier = pending.range(..position).rev();
        for (at, it) in earlier.take(if wanted.is_empty() { 0 } else { usize::MAX }) {
            if wanted.contains(&it.transaction.id) {
                wanted.extend(&it.terms.after);
                ahead.push((*at, it.transaction.id));
            }
        }
        ahead.reverse();
        ahead
    }

    /// Notes an abort with its followers, for a sequencer that has lost it.
    pub(super) fn strand_followers(&mut self, aborted: TransactionId) {
        let pending = Arc::make_mut(&mut self.state.status.pending).iter_mut();
        for (at, follower) in pending.filter(|(_, it)| it.terms.after.contains(&aborted)) {
            Arc::make_mut(follower).terms.is_stranded = true;
            self.batch
                .put(self.shared.layout.private(Private::Terms(*at)), encode(&follower.terms));
        }
    }
}
